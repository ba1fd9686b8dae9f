//! One segment within one task: where its reads come from, and how far it has got.

use std::ops::{Index, IndexMut, Range};
use std::sync::Arc;

use retune_buffer::Buffer;
use retune_compiler::{Segment, Task};
use retune_graph::{
    Batch, Fault, Graph, Kernel, Numbered, StageId, StreamId, Stride, Window, Worker, Write, gather,
};

use crate::given::Given;
use crate::inlet::Inlet;
use crate::plain::{Plain, Ports};
use crate::tape::Tape;
use crate::workshop::Tool;

pub(crate) struct Step<'a> {
    pub segment: &'a Segment,
    /// The firings of the last stage in the whole task, and the next one to run.
    pub firings: Range<u64>,
    pub next: u64,
    /// Where it stops for now, because a subgraph's loop takes over from there.
    pub limit: u64,
    /// That loop needs what the firings from here on read, even if they are done.
    pub oldest: u64,
    pub state: Option<Buffer>,
    /// These two are empty until it first runs, which a member of a subgraph may never do.
    tools: Tools,
    inlets: Vec<Inlet>,
}

/// Each with the firing at which the next takes over.
pub(crate) type Tools = Vec<(u64, Arc<Tool>)>;

/// The steps of a task, in the order of their first stages, by which they are also found.
pub(crate) struct Steps<'a> {
    pub all: Vec<Step<'a>>,
    places: Numbered<Option<usize>>,
}

/// What a batch reads and writes besides the task's given parts.
pub(crate) struct Bench<'a> {
    /// For each stream.
    pub tapes: &'a mut Numbered<Option<Tape>>,
    pub scratch: &'a mut Option<Buffer>,
    pub worker: &'a dyn Worker,
}

/// Every port's share of the scratch buffer starts on a multiple of this.
pub(crate) const ALIGNMENT: usize = 64;

impl<'a> Steps<'a> {
    pub fn new(graph: &Graph, all: Vec<Step<'a>>) -> Steps<'a> {
        let mut places = graph.stages.filled(None);
        all.iter().enumerate().for_each(|(place, step)| places[step.segment.first().0] = Some(place));
        Steps { all, places }
    }

    /// The first token of `stream` that some step has yet to read, or else `u64::MAX`.
    pub fn first_read(&self, graph: &Graph, stream: StreamId) -> u64 {
        let readers = graph[stream].readers.iter().filter_map(|reader| self.places[reader.0]);
        readers.filter_map(|place| self.all[place].first_read(graph, stream)).min().unwrap_or(u64::MAX)
    }
}

impl<'a> Index<StageId> for Steps<'a> {
    type Output = Step<'a>;

    fn index(&self, first: StageId) -> &Step<'a> {
        &self.all[self.places[first.0].expect("a segment starts with this stage")]
    }
}

impl<'a> IndexMut<StageId> for Steps<'a> {
    fn index_mut(&mut self, first: StageId) -> &mut Step<'a> {
        &mut self.all[self.places[first.0].expect("a segment starts with this stage")]
    }
}

impl<'a> Step<'a> {
    pub fn new(
        graph: &Graph,
        segment: &'a Segment,
        firings: Range<u64>,
        task: &Task,
        given: Given,
    ) -> Step<'a> {
        let stage = &graph[segment.first()];
        let is_skipping = firings.is_empty()
            && stage.reads.iter().any(|read| matches!(read.stride, Stride::Parts(parts) if parts.skips()));
        let state =
            stage.state.and_then(|state| match task.carry_in.iter().find(|name| name.stream == state) {
                None => Some(Buffer::zeroed(graph[state].shape.sliced(&task.slice).bytes())),
                // The task passes this total on as it came, so it needs no copy.
                Some(_) if is_skipping => None,
                Some(name) => {
                    let mut buffer = Buffer::new(graph.bytes(name));
                    gather(given.parts, name, &mut buffer);
                    Some(buffer)
                }
            });
        Step {
            next: firings.start,
            limit: firings.end,
            oldest: u64::MAX,
            segment,
            firings,
            state,
            tools: vec![],
            inlets: vec![],
        }
    }

    pub fn is_open(&self) -> bool {
        !self.tools.is_empty()
    }

    pub fn open(&mut self, graph: &Graph, tools: Tools, task: &Task, given: Given) {
        let stage = &graph[self.segment.first()];
        let reads_strips = self.segment.recipe.as_ref().is_some_and(|recipe| recipe.reads_strips());
        let inlets = stage.reads.iter().map(|read| {
            let is_own = stage.writes.iter().any(|write| write.stream == read.stream);
            Inlet::new(graph, read, is_own, task, given, reads_strips)
        });
        (self.tools, self.inlets) = (tools, inlets.collect());
    }

    /// The first token of `stream` that this segment has yet to read, if there is one.
    fn first_read(&self, graph: &Graph, stream: StreamId) -> Option<u64> {
        let next = self.next.min(self.oldest);
        let firings = self.segment.firings_at(graph, 0, next..self.firings.end);
        let reads = graph[self.segment.first()].reads.iter();
        let reads = reads.filter(|read| read.stream == stream && next < self.firings.end);
        reads.map(|read| read.tokens(&firings).start).min()
    }

    /// How far the segment should have got once the schedule has covered this many positions.
    pub fn goal(&self, graph: &Graph, positions: u64) -> u64 {
        self.firings.start.saturating_add(self.segment.firings_in(graph, positions))
    }

    /// The next batch, which stops at `goal`, at the end of what has been written, or at a new table.
    pub fn batch(&self, graph: &Graph, tapes: &Numbered<Option<Tape>>, goal: u64) -> Range<u64> {
        let reads = graph[self.segment.first()].reads.iter();
        let written = reads.filter_map(|read| Some(read.firings_given(tapes[read.stream.0].as_ref()?.end())));
        let possible = written.min().map_or(goal, |firings| self.segment.firings_given(graph, 0, firings));
        let same_tool = self.tools.iter().map(|(end, _)| *end).find(|&end| end > self.next);
        self.next..goal.min(possible).min(same_tool.unwrap_or(self.limit)).min(self.limit)
    }

    /// Runs a [`Step::batch`], for whose writes the tapes have room.
    pub fn run(&mut self, graph: &Graph, firings: Range<u64>, bench: Bench<'_>) -> Result<(), Fault> {
        let (first, last) = (&graph[self.segment.first()], &graph[self.segment.last()]);
        let first_firings = self.segment.firings_at(graph, 0, firings.clone());
        for (inlet, read) in self.inlets.iter_mut().zip(&first.reads) {
            inlet.window.tokens = read.items(&first_firings);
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
        let Bench { tapes, scratch, worker } = bench;
        let count = firings.end - firings.start;
        let ports = self.inlets.iter().zip(&graph[self.segment.first()].reads);
        let seen: Ports<_> =
            ports.map(|(inlet, read)| inlet.parts(read, tapes[read.stream.0].as_ref())).collect();
        let windows = self.inlets.iter().zip(&seen);
        let reads: &Ports<_> = &windows
            .map(|(inlet, parts)| Window { name: inlet.window.clone(), parts, packed: &inlet.packed })
            .collect();
        let scratch =
            room(scratch, self.segment.recipe.as_ref().map_or(0, |recipe| recipe.scratch_bytes(count)));
        let state = self.state.as_deref_mut().unwrap_or_default();
        writing(&graph[self.segment.last()].writes, count, tapes, |writes, _| {
            // A batch borrows its list of writes for good, which only a plain array or vector allows.
            let writes: &mut [&mut [u8]] = match writes {
                [only] => &mut [&mut **only],
                many => &mut many.iter_mut().map(|bytes| &mut **bytes).collect::<Vec<_>>(),
            };
            kernel.run(Batch { firings, reads, writes, state, scratch, worker })
        })
    }

    fn run_plain(
        &mut self,
        graph: &Graph,
        plain: &Plain,
        firings: Range<u64>,
        bench: Bench<'_>,
    ) -> Result<(), Fault> {
        let Bench { tapes, scratch, worker } = bench;
        let stage = &graph[self.segment.first()];
        let ports = || self.inlets.iter().zip(&stage.reads);
        let sizes: Ports<usize> = ports().map(|(inlet, read)| inlet.bytes_to_copy(read, tapes)).collect();
        let mut scratch = room(scratch, sizes.iter().sum());
        let copies = ports().zip(sizes).map(|((inlet, read), bytes)| {
            let place = scratch.split_off_mut(..bytes).filter(|place| !place.is_empty())?;
            Some(inlet.copy(read, tapes[read.stream.0].as_ref(), place))
        });
        let copies: Ports<_> = copies.collect();
        let state = self.state.as_deref_mut().unwrap_or_default();
        writing(&stage.writes, firings.end - firings.start, tapes, |writes, tapes| {
            let reads = ports()
                .zip(copies)
                .filter_map(|((inlet, read), copy)| copy.or_else(|| inlet.in_place(read, tapes)));
            plain.run(graph, firings, &reads.collect::<Ports<_>>(), writes, state, &|| worker.is_abandoned())
        })
    }
}

/// Calls `work` with the places for this many firings' writes, and with the other tapes to read.
fn writing<T>(
    writes: &[Write],
    firings: u64,
    tapes: &mut Numbered<Option<Tape>>,
    work: impl FnOnce(&mut [&mut [u8]], &Numbered<Option<Tape>>) -> T,
) -> T {
    let taken = writes.iter().map(|write| tapes[write.stream.0].take().expect("every write has a tape"));
    let mut taken: Ports<Tape> = taken.collect();
    let places = taken.iter_mut().zip(writes).map(|(tape, write)| tape.extend(firings * write.push));
    let result = work(&mut places.collect::<Ports<_>>(), tapes);
    for (tape, write) in taken.into_iter().zip(writes) {
        tapes[write.stream.0] = Some(tape);
    }
    result
}

/// `bytes` of scratch, from a buffer that only grows.
pub(crate) fn room(scratch: &mut Option<Buffer>, bytes: usize) -> &mut [u8] {
    scratch.take_if(|buffer| buffer.len() < bytes);
    &mut scratch.get_or_insert_with(|| Buffer::new(bytes))[..bytes]
}
