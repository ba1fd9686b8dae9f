//! One kernel, chosen and built just as a node would.

use std::cell::RefCell;
use std::ops::Range;

use retune_buffer::Buffer;
use retune_compiler::{Segment, segments};
use retune_graph::{Batch, Graph, Kernel, Name, Part, Slice, StageId, StreamId, Window};
use retune_stages::Loaded;

thread_local! {
    static SCRATCH: RefCell<Buffer> = RefCell::new(Buffer::new(0));
}

pub struct Step {
    segment: Segment,
    slice: Slice,
    kernel: Box<dyn Kernel>,
    /// Of the last stage, in each unit.
    firings: u64,
    scratch_bytes: usize,
}

impl Step {
    pub fn new(loaded: &Loaded, stages: Range<usize>, slice: Slice) -> Step {
        let (graph, stages) = (&loaded.graph, Vec::from_iter(stages.map(StageId)));
        let segment = segments(graph, &stages, &slice, &[]).remove(0);
        assert_eq!(segment.stages, stages, "one kernel should cover these stages");
        let tables = stages.iter().flat_map(|&stage| &graph[stage].tables).map(|&table| {
            let (shape, name) =
                (&graph[table].shape, |region| Name { stream: StreamId(0), tokens: 0..1, region });
            let whole = Part { name: name(shape.whole()), bytes: loaded.table(table).unwrap() };
            whole.extract(&name(shape.region(&slice))).bytes
        });
        let (recipe, firings) = (segment.recipe.as_ref().unwrap(), segment.firings_in(graph, graph.frame));
        let (kernel, scratch_bytes) = (recipe.build(&Vec::from_iter(tables)), recipe.scratch_bytes(firings));
        Step { segment, slice, kernel, firings, scratch_bytes }
    }

    pub fn needs(&self, graph: &Graph, unit: u64) -> Name {
        let read = &graph[self.segment.first()].reads[0];
        self.name(graph, read.stream, read.tokens(&self.segment.firings_at(graph, 0, self.firings(unit))))
    }

    pub fn makes(&self, graph: &Graph, unit: u64) -> Name {
        self.name(graph, graph[self.segment.last()].writes[0].stream, self.firings(unit))
    }

    pub fn run(&self, graph: &Graph, unit: u64, parts: &[Part], into: &mut [u8]) {
        SCRATCH.with_borrow_mut(|scratch| {
            if scratch.len() < self.scratch_bytes {
                *scratch = Buffer::new(self.scratch_bytes);
            }
            let batch = Batch {
                firings: self.firings(unit),
                reads: &[Window::new(self.needs(graph, unit), parts)],
                writes: &mut [into],
                state: &mut [],
                scratch,
                worker: &|| false,
            };
            self.kernel.run(batch).unwrap();
        });
    }

    fn firings(&self, unit: u64) -> Range<u64> {
        unit * self.firings..(unit + 1) * self.firings
    }

    fn name(&self, graph: &Graph, stream: StreamId, tokens: Range<u64>) -> Name {
        Name { stream, tokens, region: graph[stream].shape.region(&self.slice) }
    }
}
