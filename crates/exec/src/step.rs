//! One link within one task: where its reads come from, and how far it has got.

use std::ops::Range;
use std::sync::Arc;

use retune_buffer::Buffer;
use retune_compiler::{Link, Task};
use retune_graph::{Batch, Fault, Graph, Kernel, Part, Read, StreamId, Window, Write, gather};

use crate::lane::Lane;
use crate::plain::{Plain, Ports};
use crate::source::Source;
use crate::workshop::Tool;

pub(crate) struct Step {
    pub link: Link,
    /// The firings of the last stage in the whole task, and the next one to run.
    pub firings: Range<u64>,
    pub next: u64,
    pub state: Option<Buffer>,
    /// Each with the firing at which the next takes over.
    tools: Vec<(u64, Arc<Tool>)>,
    sources: Vec<Source>,
}

/// What a batch reads and writes besides the task's given parts.
pub(crate) struct Bench<'a> {
    /// For each stream.
    pub lanes: &'a mut [Option<Lane>],
    pub scratch: &'a mut Option<Buffer>,
    pub abandoned: &'a (dyn Fn() -> bool + Sync),
}

/// Every port's share of the scratch buffer starts on a multiple of this.
const ALIGNMENT: usize = 64;

impl Step {
    pub fn new(
        graph: &Graph,
        link: Link,
        firings: Range<u64>,
        tools: Vec<(u64, Arc<Tool>)>,
        task: &Task,
        given: &[Part],
    ) -> Step {
        let stage = &graph[link.first()];
        let state = stage.state.map(|state| match task.carry_in.iter().find(|name| name.stream == state) {
            None => Buffer::zeroed(graph[state].shape.sliced(&task.slice).bytes()),
            Some(name) => {
                let mut buffer = Buffer::new(graph.bytes(name));
                gather(given, name, &mut buffer);
                buffer
            }
        });
        let sources = stage.reads.iter().map(|read| Source::new(graph, stage, read, task, given)).collect();
        Step { next: firings.start, link, firings, state, tools, sources }
    }

    /// The first token of `stream` that this link has yet to read, if there is one.
    pub fn first_read(&self, graph: &Graph, stream: StreamId) -> Option<u64> {
        let firings = self.link.firings_at(graph, 0, self.next..self.firings.end);
        let reads = graph[self.link.first()].reads.iter();
        let reads = reads.filter(|read| read.stream == stream && self.next < self.firings.end);
        reads.map(|read| read.tokens(&firings).start).min()
    }

    /// How far the link should have got once the schedule has covered this many positions.
    pub fn goal(&self, graph: &Graph, positions: u64) -> u64 {
        self.firings.start.saturating_add(self.link.firings_in(graph, positions))
    }

    /// The next batch, which stops at `goal`, at the end of what has been written, or at a new table.
    pub fn batch(&self, graph: &Graph, lanes: &[Option<Lane>], goal: u64) -> Range<u64> {
        let reads = graph[self.link.first()].reads.iter();
        let written = reads.filter_map(|read| Some(read.firings_given(lanes[read.stream.0].as_ref()?.end())));
        let possible = written.min().map_or(goal, |firings| self.link.firings_given(graph, 0, firings));
        let same_tool = self.tools.iter().map(|(end, _)| *end).find(|&end| end > self.next);
        self.next..goal.min(possible).min(same_tool.unwrap_or(self.next))
    }

    /// Runs a [`Step::batch`], for whose writes the lanes have room.
    pub fn run(&mut self, graph: &Graph, firings: Range<u64>, bench: Bench<'_>) -> Result<(), Fault> {
        let (first, last) = (&graph[self.link.first()], &graph[self.link.last()]);
        let first_firings = self.link.firings_at(graph, 0, firings.clone());
        for (source, read) in self.sources.iter_mut().zip(&first.reads) {
            source.window.tokens = read.items(&first_firings);
        }
        self.next = firings.end;
        let (_, tool) =
            self.tools.iter().find(|(end, _)| *end > firings.start).expect("tools cover all firings");
        let result = match &*tool.clone() {
            Tool::Kernel(kernel) => self.run_kernel(graph, &**kernel, firings, bench),
            Tool::Plain(plain) => self.run_plain(graph, plain, firings, bench),
        };
        result.map_err(|fault| graph.locate(fault, last))
    }

    fn run_kernel(
        &mut self,
        graph: &Graph,
        kernel: &dyn Kernel,
        firings: Range<u64>,
        bench: Bench<'_>,
    ) -> Result<(), Fault> {
        let Bench { lanes, scratch, abandoned } = bench;
        let count = firings.end - firings.start;
        let ports = self.sources.iter().zip(&graph[self.link.first()].reads);
        let seen: Ports<_> =
            ports.map(|(source, read)| source.parts(read, lanes[read.stream.0].as_ref())).collect();
        let windows = self.sources.iter().zip(&seen);
        let reads: &Ports<_> =
            &windows.map(|(source, parts)| Window { name: source.window.clone(), parts }).collect();
        let scratch =
            room(scratch, self.link.recipe.as_ref().map_or(0, |recipe| recipe.scratch_bytes(count)));
        let state = self.state.as_deref_mut().unwrap_or_default();
        writing(&graph[self.link.last()].writes, count, lanes, |writes, _| {
            // A batch borrows its list of writes for good, which only a plain array or vector allows.
            let writes: &mut [&mut [u8]] = match writes {
                [only] => &mut [&mut **only],
                many => &mut many.iter_mut().map(|bytes| &mut **bytes).collect::<Vec<_>>(),
            };
            kernel.run(Batch { firings, reads, writes, state, scratch, abandoned })
        })
    }

    fn run_plain(
        &mut self,
        graph: &Graph,
        plain: &Plain,
        firings: Range<u64>,
        bench: Bench<'_>,
    ) -> Result<(), Fault> {
        let Bench { lanes, scratch, abandoned } = bench;
        let stage = &graph[self.link.first()];
        let ports = || self.sources.iter().zip(&stage.reads);
        let copy_bytes = |(source, read): (&Source, &Read)| match source.in_place(read, lanes) {
            Some(_) => 0,
            None => source.bytes().next_multiple_of(ALIGNMENT),
        };
        let sizes: Ports<usize> = ports().map(copy_bytes).collect();
        let mut scratch = room(scratch, sizes.iter().sum());
        let copies = ports().zip(sizes).map(|((source, read), bytes)| {
            let place = scratch.split_off_mut(..bytes).filter(|place| !place.is_empty())?;
            Some(source.copy(read, lanes[read.stream.0].as_ref(), place))
        });
        let copies: Ports<_> = copies.collect();
        let state = self.state.as_deref_mut().unwrap_or_default();
        writing(&stage.writes, firings.end - firings.start, lanes, |writes, lanes| {
            let reads = ports()
                .zip(copies)
                .filter_map(|((source, read), copy)| copy.or_else(|| source.in_place(read, lanes)));
            plain.run(graph, firings, &reads.collect::<Ports<_>>(), writes, state, abandoned)
        })
    }
}

/// Calls `work` with the places for this many firings' writes, and with the other lanes to read.
fn writing<T>(
    writes: &[Write],
    firings: u64,
    lanes: &mut [Option<Lane>],
    work: impl FnOnce(&mut [&mut [u8]], &[Option<Lane>]) -> T,
) -> T {
    let taken = writes.iter().map(|write| lanes[write.stream.0].take().expect("every write has a lane"));
    let mut taken: Ports<Lane> = taken.collect();
    let places = taken.iter_mut().zip(writes).map(|(lane, write)| lane.extend(firings * write.push));
    let result = work(&mut places.collect::<Ports<_>>(), lanes);
    for (lane, write) in taken.into_iter().zip(writes) {
        lanes[write.stream.0] = Some(lane);
    }
    result
}

/// `bytes` of scratch, from a buffer that only grows.
fn room(scratch: &mut Option<Buffer>, bytes: usize) -> &mut [u8] {
    scratch.take_if(|buffer| buffer.len() < bytes);
    &mut scratch.get_or_insert_with(|| Buffer::new(bytes))[..bytes]
}
