//! Which tasks of a local run can start, and which results are still wanted.
//!
//! Only tasks within a window of the oldest unfinished one are admitted, which is what bounds memory.

use std::collections::{BTreeMap, BTreeSet};

use retune_buffer::Buffer;
use retune_compiler::{Bounds, Compiled, Task, TaskId};
use retune_graph::{Graph, Name, Part, Position, StreamId, assemble};

use super::Stretch;

pub(super) struct Job {
    pub task: Task,
    /// What the task needs of the inputs, and all else.
    pub inputs: Vec<Name>,
    pub given: Vec<Part>,
}

pub(super) struct Agenda<'a> {
    plan: &'a Compiled,
    bounds: Bounds,
    stretch: &'a Stretch,
    /// The tokens of each stream that lie before the stretch.
    before: Vec<u64>,
    window: u64,
    pieces: Vec<Progress>,
    waiting: BTreeMap<TaskId, Waiting>,
    /// For each unfinished task, those that wait for it.
    waiters: BTreeMap<TaskId, Vec<TaskId>>,
    /// Oldest first, because those hold the window back.
    ready: BTreeSet<(Position, TaskId)>,
    done: BTreeMap<TaskId, Done>,
}

/// Units of one piece.
struct Progress {
    /// All before this are done and their output has been handed over.
    settled: u64,
    admitted: u64,
    end: u64,
}

struct Waiting {
    task: Task,
    makers: Vec<TaskId>,
    unfinished: usize,
}

struct Done {
    end: Position,
    makes: Vec<Part>,
    carry: Vec<Part>,
}

impl<'a> Agenda<'a> {
    /// `None` if the stretch does not start where units do, or lacks some of its carry.
    pub fn new(plan: &'a Compiled, bounds: Bounds, stretch: &'a Stretch, threads: usize) -> Option<Self> {
        let graph = &*plan.graph;
        let start = graph.front(bounds.floor, &bounds.ends);
        let covered = |name: &Name| {
            stretch
                .carry
                .iter()
                .filter_map(|part| part.name.overlap(name))
                .map(|shared| shared.elements())
                .sum::<usize>()
                == name.elements()
        };
        if bounds.floor.0 > 0 && !graph.carry(&start).iter().all(covered) {
            return None;
        }
        let first_needed = graph.first_needed(&start);
        let mut pieces = Vec::new();
        for (index, piece) in plan.plan.pieces.iter().enumerate() {
            let history =
                plan.exports(index).iter().map(|&stream| graph.position_of(stream, first_needed[stream.0]));
            let first = match plan.is_sequential(index) {
                true => Some(bounds.floor).filter(|floor| floor.0.is_multiple_of(piece.span))?,
                false => history.fold(bounds.floor, Position::min),
            };
            let (first, end) = (first.0 / piece.span, stretch.positions.end.0.div_ceil(piece.span));
            pieces.push(Progress { settled: first, admitted: first, end });
        }
        // A task waits for others that reach up to one span further for each piece on the way.
        let spans = || plan.plan.pieces.iter().map(|piece| piece.span);
        let window = spans().sum::<u64>() + 2 * threads as u64 * spans().max().unwrap_or(0);
        let before = (0..graph.streams.len()).map(|stream| graph.written(&start, StreamId(stream)));
        let (waiting, waiters, ready, done) = Default::default();
        let mut agenda = Agenda {
            plan,
            bounds,
            stretch,
            before: before.collect(),
            window,
            pieces,
            waiting,
            waiters,
            ready,
            done,
        };
        agenda.advance();
        Some(agenda)
    }

    pub fn next_job(&mut self) -> Option<Job> {
        let (_, id) = self.ready.pop_first()?;
        let Waiting { task, makers, .. } = self.waiting.remove(&id).expect("a ready task was waiting");
        let inputs =
            task.needs.iter().filter(|need| self.plan.piece_of(need.stream).is_none()).cloned().collect();
        let parts = makers.iter().flat_map(|maker| {
            let done = &self.done[maker];
            if maker.piece == id.piece { &done.carry } else { &done.makes }
        });
        let wanted = |part: &&Part| task.needs.iter().any(|need| need.overlap(&part.name).is_some());
        let first = task.positions.start == self.bounds.floor;
        let given =
            parts.chain(self.stretch.carry.iter().filter(|part| first || wanted(part))).cloned().collect();
        Some(Job { task, inputs, given })
    }

    pub fn finish(&mut self, task: &Task, mut makes: Vec<Part>) {
        let carry = makes.split_off(task.makes.len());
        self.done.insert(task.id, Done { end: task.positions.end, makes, carry });
        for id in self.waiters.remove(&task.id).unwrap_or_default() {
            let waiting = self.waiting.get_mut(&id).expect("a waiter is waiting");
            waiting.unfinished -= 1;
            if waiting.unfinished == 0 {
                self.ready.insert((waiting.task.positions.start, id));
            }
        }
    }

    /// Settles a unit whose shards are all done, if there is one, and returns what it has for the outputs.
    pub fn next_outputs(&mut self) -> Option<Vec<(usize, Part)>> {
        let graph = &*self.plan.graph;
        let (piece, shards) = (0..self.pieces.len())
            .find_map(|piece| Some((piece, self.unit(piece, self.pieces[piece].settled)?)))?;
        let outputs = graph.outputs.iter().enumerate().filter_map(|(index, output)| {
            let parts =
                shards.iter().flat_map(|done| &done.makes).filter(|part| part.name.stream == output.stream);
            let parts: Vec<Part> = parts.cloned().collect();
            let made = &parts.first()?.name.tokens;
            let tokens = made.start.max(self.before[output.stream.0])..made.end;
            let name = Name { stream: output.stream, tokens, region: graph[output.stream].shape.whole() };
            (!name.tokens.is_empty()).then(|| (index, whole(name, &parts)))
        });
        let outputs = outputs.collect();
        self.pieces[piece].settled += 1;
        self.advance();
        Some(outputs)
    }

    /// The carry at the end, once all is done.
    pub fn carry(&self) -> Vec<Part> {
        assert!(self.waiting.is_empty(), "the tasks of a checked plan never wait in a cycle");
        if self.stretch.positions.is_empty() {
            return self.stretch.carry.clone();
        }
        let graph = &*self.plan.graph;
        let last =
            self.pieces.iter().enumerate().filter_map(|(piece, progress)| self.unit(piece, progress.end - 1));
        let parts: Vec<Part> = last.flatten().flat_map(|done| done.carry.clone()).collect();
        // The last units of a run reach beyond its end, and so keep nothing for stages that will never fire again.
        let sequential = (0..self.pieces.len()).filter(|&piece| self.plan.is_sequential(piece));
        let end = sequential.map(|piece| self.pieces[piece].end * self.plan.plan.pieces[piece].span).max();
        let names = graph.carry(&graph.front(Position(end.unwrap_or(0)), &self.bounds.ends));
        names.into_iter().map(|name| whole(name, &parts)).collect()
    }

    /// The results of a unit, if it has them all.
    fn unit(&self, piece: usize, unit: u64) -> Option<Vec<&Done>> {
        (0..self.plan.shard_count(piece, unit))
            .map(|shard| self.done.get(&TaskId { piece, unit, shard }))
            .collect()
    }

    /// Moves the window up to the oldest unsettled unit.
    fn advance(&mut self) {
        let (plan, graph) = (self.plan, &*self.plan.graph);
        let unsettled =
            self.pieces.iter().zip(&plan.plan.pieces).filter(|(progress, _)| progress.settled < progress.end);
        let Some(oldest) = unsettled.map(|(progress, piece)| progress.settled * piece.span).min() else {
            return;
        };
        let first_needed = graph.first_needed(&graph.front(Position(oldest), &self.bounds.ends));
        let needed = |part: &Part| part.name.tokens.end > first_needed[part.name.stream.0];
        self.done.retain(|_, done| done.end.0 >= oldest || done.makes.iter().any(needed));

        for (piece, span) in plan.plan.pieces.iter().map(|piece| piece.span).enumerate() {
            let Progress { admitted, end, .. } = self.pieces[piece];
            for unit in admitted..end.min(oldest.saturating_add(self.window).div_ceil(span)) {
                (0..plan.shard_count(piece, unit))
                    .for_each(|shard| self.admit(TaskId { piece, unit, shard }));
                self.pieces[piece].admitted = unit + 1;
            }
        }
    }

    fn admit(&mut self, id: TaskId) {
        let task = self.plan.task(id, &self.bounds).expect("no sequential unit starts below the floor");
        let graph = &*self.plan.graph;
        let is_unwanted = !task.makes.is_empty() && task.makes.iter().all(|name| is_skipped(graph, name));
        // A reader with longer units could need what lies on both sides of these tokens, as one range.
        let is_in_step = || self.plan.plan.pieces.windows(2).all(|pair| pair[0].span == pair[1].span);
        if is_unwanted && is_in_step() && !self.plan.is_sequential(id.piece) {
            self.done.insert(id, Done { end: task.positions.end, makes: vec![], carry: vec![] });
            return;
        }
        let makers = task.needs.iter().flat_map(|need| self.plan.makers(need)).map(|(maker, _)| maker);
        let previous = id
            .unit
            .checked_sub(1)
            .filter(|_| self.plan.is_sequential(id.piece))
            .map(|unit| TaskId { unit, ..id });
        // What sequential units before the stretch made is in its carry.
        let ours = |maker: &TaskId| {
            !self.plan.is_sequential(maker.piece)
                || maker.unit * self.plan.plan.pieces[maker.piece].span >= self.bounds.floor.0
        };
        let makers: BTreeSet<TaskId> = makers.chain(previous).filter(ours).collect();
        let mut unfinished = 0;
        for maker in makers.iter().filter(|maker| !self.done.contains_key(maker)) {
            self.waiters.entry(*maker).or_default().push(id);
            unfinished += 1;
        }
        if unfinished == 0 {
            self.ready.insert((task.positions.start, id));
        }
        self.waiting.insert(id, Waiting { task, makers: makers.into_iter().collect(), unfinished });
    }
}

/// Whether every reader passes over these tokens. A cluster never computes them, since nobody asks for them.
fn is_skipped(graph: &Graph, name: &Name) -> bool {
    let reads = graph[name.stream].readers.iter().flat_map(|&reader| &graph[reader].reads);
    graph.outputs.iter().all(|output| output.stream != name.stream)
        && reads.filter(|read| read.stream == name.stream).all(|read| {
            read.first_item(read.firings_given(name.tokens.start)) >= name.tokens.end + read.delay
        })
}

fn whole(name: Name, parts: &[Part]) -> Part {
    Part { bytes: assemble(parts, &name, Buffer::new), name }
}
