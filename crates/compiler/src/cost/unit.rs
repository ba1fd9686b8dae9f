//! What an average unit of a piece does, found by naming real tasks, so that history and look-ahead count.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::rc::Rc;

use retune_graph::{Front, Graph, Position, Slice, StageId, StreamId};

use crate::segment::least_tile;
use crate::task::Work;
use crate::waits::ratio;
use crate::{Compiled, Crew, Machines, Piece, Segment, TaskId, segments};

/// Enough to average over units that are shorter than a firing, or out of step with the frames.
const SAMPLES: u64 = 16;

/// Far enough on that initial tokens are used up.
const SAMPLED_FRAME: u64 = 1 << 12;

/// What passes between segments beyond this many bytes in a tile does not stay in cache.
const CACHE_BYTES: f64 = (1 << 20) as f64;

/// A tile that touches more than half of that, and is longer than its kernels need, is slower than they claim:
/// by so many copies of what it touches for each doubling, until all of it comes from memory.
const COPIES_A_DOUBLING: f64 = 2.0;
const MOST_DOUBLINGS: f64 = 4.0;

/// The part of a kernel's time, at its best batch, that a smaller batch does not save.
const FIXED_PART: f64 = 0.03;

pub(super) struct Unit {
    /// The fraction of units that have anything to do.
    pub busy: f64,
    /// For each of the piece's stages.
    firings: Vec<f64>,
    pub needs: Vec<Need>,
}

pub(super) struct Need {
    pub stream: StreamId,
    pub tokens: f64,
    /// How many frames, or units of their writer, the tokens come from.
    pub origins: f64,
    /// Those of both that are sure to be on the same node, because reader and origin follow one frame.
    pub tokens_at_home: f64,
    pub origins_at_home: f64,
}

/// A position from which units are typical: all stages have begun, and initial tokens are used up.
pub(crate) fn steady_position(graph: &Graph) -> Position {
    Position(SAMPLED_FRAME.saturating_mul(graph.frame).saturating_add(graph.last_arrival().0))
}

pub(crate) fn bytes_per_position(graph: &Graph, stream: StreamId) -> f64 {
    ratio(graph[stream].rate) * graph[stream].shape.bytes() as f64
}

/// A first guess at the arithmetic of whole stages, for choices that are made before there is a plan.
pub(crate) fn seconds_per_position(graph: &Graph, stages: &[StageId], machines: &Machines) -> f64 {
    seconds_of_slice(graph, stages, &Slice::default(), machines)
}

pub(crate) fn seconds_of_slice(graph: &Graph, stages: &[StageId], slice: &Slice, machines: &Machines) -> f64 {
    let seconds = |segment: &Segment| {
        firing_seconds(graph, segment, slice, machines) * ratio(graph[segment.last()].rate)
    };
    segments(graph, stages, slice, &[]).iter().map(seconds).sum()
}

/// The same for each stage of one slice of a piece.
pub fn seconds_by_stage(
    graph: &Graph,
    stages: &[StageId],
    slice: &Slice,
    machines: &Machines,
) -> BTreeMap<StageId, f64> {
    let mut all = BTreeMap::new();
    for segment in segments(graph, stages, slice, &[]) {
        let rate = ratio(graph[segment.last()].rate);
        all.extend(firing_parts(graph, &segment, slice, machines).map(|(stage, part)| (stage, part * rate)));
    }
    all
}

fn firing_seconds(graph: &Graph, segment: &Segment, slice: &Slice, machines: &Machines) -> f64 {
    firing_parts(graph, segment, slice, machines).map(|(_, seconds)| seconds).sum()
}

/// One kernel's time cannot be measured stage by stage, so each correction counts by its stage's size.
fn firing_parts(
    graph: &Graph,
    segment: &Segment,
    slice: &Slice,
    machines: &Machines,
) -> impl Iterator<Item = (StageId, f64)> {
    let last = &graph[segment.last()];
    let fraction = last.writes.first().map_or(1.0, |write| fraction(graph, write.stream, slice));
    let claimed = segment.recipe.as_ref().map_or(last.op.seconds() * fraction, |recipe| recipe.seconds());
    let size = |stage: StageId| (graph[stage].op.seconds() * ratio(graph[stage].rate)).max(f64::MIN_POSITIVE);
    let total: f64 = segment.stages.iter().map(|&stage| size(stage)).sum();
    segment
        .stages
        .iter()
        .map(move |&stage| (stage, claimed * (size(stage) / total) * machines.correction(stage)))
}

/// How much of each token of `stream` a slice covers.
pub(super) fn fraction(graph: &Graph, stream: StreamId, slice: &Slice) -> f64 {
    let axes = graph[stream].shape.axes.iter();
    axes.filter_map(|axis| Some(slice.0.get(&axis.name)?.len() as f64 / axis.len as f64)).product()
}

impl Unit {
    pub fn sample(sampler: &mut Sampler<'_>, index: usize) -> Unit {
        let plan = sampler.plan;
        let piece = &plan.plan.pieces[index];
        let mut unit = Unit { busy: 0.0, firings: vec![0.0; piece.stages.len()], needs: Vec::new() };
        let first = steady_position(&plan.graph).0 / piece.span + 1;
        // However short the span, the samples must take in a firing of the slowest stage.
        let slowest =
            piece.stages.iter().map(|&stage| 1.0 / ratio(plan.graph[stage].rate)).fold(1.0, f64::max);
        let count = ((slowest / piece.span as f64).ceil() as u64).min(256 * SAMPLES);
        let count = count * SAMPLES.div_ceil(count);
        let weight = 1.0 / count as f64;
        for number in first..first.saturating_add(count) {
            let Some(work) = sampler.work(index, number) else { break };
            let busy = plan.is_sequential(index) || !work.makes.is_empty();
            unit.busy += if busy { weight } else { 0.0 };
            for (sum, firings) in unit.firings.iter_mut().zip(&work.firings) {
                *sum += weight * (firings.end - firings.start) as f64;
            }
            let home = sampler.home(index, number).filter(|_| busy);
            for (stream, tokens) in work.needs {
                let need = unit.need(stream);
                for (count, at_home) in sampler.origins(stream, tokens, number * piece.span, home) {
                    let at_home = if at_home { weight } else { 0.0 };
                    need.tokens += weight * count as f64;
                    need.origins += weight;
                    need.tokens_at_home += at_home * count as f64;
                    need.origins_at_home += at_home;
                }
            }
        }
        unit
    }

    /// The seconds that the kernels of one shard take on a core of speed 1.
    pub fn seconds(
        &self,
        plan: &Compiled,
        index: usize,
        slice: &Slice,
        segments: &[Segment],
        machines: &Machines,
    ) -> f64 {
        let (graph, piece) = (&*plan.graph, &plan.plan.pieces[index]);
        let segment_seconds = |segment: &Segment| {
            let place = piece.stages.binary_search(&segment.last()).expect("a segment lies in its piece");
            let firings = self.firings[place];
            let batch = (segment.firings_in(graph, piece.tile) as f64).min(firings / self.busy).max(1.0);
            let best = segment.recipe.as_ref().map_or(1.0, |recipe| recipe.best_batch() as f64);
            let slowdown = 1.0 + FIXED_PART * (best / batch - 1.0).max(0.0);
            // A kernel's own guess counts the memory that it writes.
            let written =
                graph[segment.last()].writes.iter().filter(|_| segment.recipe.is_none()).map(|write| {
                    let bytes = write.push as f64
                        * graph[write.stream].shape.bytes() as f64
                        * fraction(graph, write.stream, slice);
                    let cached = bytes * batch <= CACHE_BYTES && !plan.exports(index).contains(&write.stream);
                    if cached { 0.0 } else { bytes * machines.prices.copy }
                });
            firings * (firing_seconds(graph, segment, slice, machines) * slowdown + written.sum::<f64>())
        };
        let spilt = self.spilt_bytes(graph, piece, slice, segments);
        segments.iter().map(segment_seconds).sum::<f64>() + spilt * machines.prices.copy
    }

    fn spilt_bytes(&self, graph: &Graph, piece: &Piece, slice: &Slice, segments: &[Segment]) -> f64 {
        let written =
            segments.iter().flat_map(|segment| &graph[segment.last()].writes).map(|write| write.stream);
        let streams = self.needs.iter().map(|need| need.stream).chain(written);
        let bytes: f64 =
            streams.map(|stream| bytes_per_position(graph, stream) * fraction(graph, stream, slice)).sum();
        let longest = (CACHE_BYTES / 2.0 / bytes).max(least_tile(graph, segments) as f64);
        let doublings = (piece.tile.min(piece.span) as f64 / longest).log2().clamp(0.0, MOST_DOUBLINGS);
        bytes * piece.span as f64 * doublings * COPIES_A_DOUBLING
    }

    fn need(&mut self, stream: StreamId) -> &mut Need {
        let place = self.needs.iter().position(|need| need.stream == stream).unwrap_or_else(|| {
            self.needs.push(Need {
                stream,
                tokens: 0.0,
                origins: 0.0,
                tokens_at_home: 0.0,
                origins_at_home: 0.0,
            });
            self.needs.len() - 1
        });
        &mut self.needs[place]
    }
}

/// Names units of a plan. It keeps the fronts that it works out, since each takes a pass over the whole graph and
/// all pieces ask for the same few.
pub(super) struct Sampler<'a> {
    plan: &'a Compiled,
    fronts: HashMap<Position, Rc<Front>>,
    real_fronts: HashMap<Position, Rc<Front>>,
}

impl<'a> Sampler<'a> {
    pub fn new(plan: &'a Compiled) -> Self {
        Sampler { plan, fronts: HashMap::new(), real_fronts: HashMap::new() }
    }

    fn front(&mut self, position: Position) -> Rc<Front> {
        let graph = &*self.plan.graph;
        self.fronts.entry(position).or_insert_with(|| Rc::new(graph.steady_front(position))).clone()
    }

    fn work(&mut self, piece: usize, unit: u64) -> Option<Work> {
        let positions = self.plan.positions(piece, unit)?;
        Some(self.plan.work(piece, &self.front(positions.start), &self.front(positions.end), None))
    }

    /// The same with stages beginning where they really do, so that the unit in which they begin has their initial tokens.
    pub fn real_work(&mut self, piece: usize, unit: u64) -> Option<Work> {
        let (graph, positions) = (&*self.plan.graph, self.plan.positions(piece, unit)?);
        let [from, to] = [positions.start, positions.end].map(|at| {
            self.real_fronts.entry(at).or_insert_with(|| Rc::new(graph.front(at, &graph.open_ends()))).clone()
        });
        Some(self.plan.work(piece, &from, &to, None))
    }

    /// The frame whose first holder runs a unit, if the piece goes to holders.
    fn home(&self, piece: usize, unit: u64) -> Option<u64> {
        let is_held = self.plan.plan.pieces[piece].crew == Crew::Holders;
        is_held.then(|| self.plan.home_frame(TaskId { piece, unit, shard: 0 }))
    }

    /// How many tokens of `stream` lie before the start of a frame or unit.
    fn written_before(&mut self, stream: StreamId, number: u64, span: u64) -> u64 {
        let front = self.front(Position(number.saturating_mul(span)));
        self.plan.graph.written(&front, stream)
    }

    /// How many of these tokens each frame or unit has, and whether they are on the first holder of `home`.
    /// Their reader's unit starts at `near`.
    fn origins(
        &mut self,
        stream: StreamId,
        tokens: Range<u64>,
        near: u64,
        home: Option<u64>,
    ) -> Vec<(u64, bool)> {
        /// The rest count as one, so that an absurd plan cannot stall the model.
        const MOST: usize = 1024;
        let (plan, graph) = (self.plan, &*self.plan.graph);
        let writer = plan.piece_of(stream);
        let span = writer.map_or(graph.frame, |piece| plan.plan.pieces[piece].span);
        let (mut next, mut number, mut origins) = (tokens.start, near / span, Vec::new());
        while next < tokens.end {
            let mut has_next = |&number: &u64| {
                (self.written_before(stream, number, span)..self.written_before(stream, number + 1, span))
                    .contains(&next)
            };
            let nearby = [number, number + 1, number.saturating_sub(1)].into_iter().find(&mut has_next);
            number = nearby.unwrap_or_else(|| graph.position_of(stream, next).0 / span);
            let end =
                if origins.len() < MOST { self.written_before(stream, number + 1, span) } else { tokens.end };
            let end = end.clamp(next + 1, tokens.end);
            let at_home = home.is_some_and(|home| match writer {
                // The first holder of a frame holds the next one too.
                None => number == home || number == home + 1,
                Some(piece) => self.home(piece, number) == Some(home),
            });
            origins.push((end - next, at_home));
            next = end;
        }
        origins
    }
}
