//! The memory that a piece's tasks take at the worst position, which can be thousands of times that of a usual unit.
//!
//! The first unit makes all that follows from initial tokens. A rare firing passes on its whole push within one unit,
//! and so does every stage after it. And the carry grows until each delay has filled.

use std::cmp::Reverse;

use retune_graph::{Graph, Position, Slice, Stage, StageId, StreamId};

use super::unit::{Sampler, fraction, steady_position};
use crate::segment::history_on_tape;
use crate::{Compiled, Piece};

/// Each costs a few passes over the graph, so only the largest are looked at.
const MAX_RARE_FIRINGS: usize = 16;

/// The units of one piece that may be larger than usual.
pub(super) struct Peaks {
    /// For each, how many tokens of which streams it needs and makes.
    units: Vec<Vec<(StreamId, u64)>>,
}

/// Where many tokens may come at once, from `floor` on.
pub(super) fn bursts(plan: &Compiled, floor: Position) -> Vec<Position> {
    let graph = &*plan.graph;
    let spans = || plan.plan.pieces.iter().map(|piece| piece.span);
    let (shortest, longest) = (spans().min().unwrap_or(1), spans().max().unwrap_or(1));
    let stages = || graph.planned_stages().map(|stage| &graph[stage]);
    let starts =
        stages().map(|stage| stage.life.from).filter(|from| from.0.saturating_add(longest) > floor.0);

    let mut rare: Vec<&Stage> =
        stages().filter(|stage| stage.rate.per / stage.rate.count > shortest).collect();
    rare.sort_by_key(|stage| Reverse(firing_bytes(graph, stage)));
    let steady = graph.steady_front(steady_position(graph));
    let firings = rare.iter().take(MAX_RARE_FIRINGS).map(|stage| stage.writes[0].stream);
    let firings = firings.map(|stream| graph.position_of(stream, graph.written(&steady, stream)));

    let mut positions: Vec<Position> = starts.chain(firings).collect();
    positions.sort_unstable();
    positions.dedup();
    positions
}

/// The most that one firing has on a port.
fn firing_bytes(graph: &Graph, stage: &Stage) -> u64 {
    let reads = stage.reads.iter().map(|read| (read.stream, read.peek));
    let ports = reads.chain(stage.writes.iter().map(|write| (write.stream, write.push)));
    ports.map(|(stream, tokens)| tokens.saturating_mul(graph[stream].shape.bytes() as u64)).max().unwrap_or(0)
}

impl Peaks {
    pub fn sample(sampler: &mut Sampler<'_>, piece: usize, span: u64, bursts: &[Position]) -> Peaks {
        let units = bursts.iter().filter_map(|at| sampler.real_work(piece, at.0 / span)).map(|work| {
            let names = work.needs.into_iter().chain(work.makes);
            names.map(|(stream, tokens)| (stream, tokens.end - tokens.start)).collect()
        });
        Peaks { units: units.collect() }
    }

    /// What one shard of the largest needs and makes.
    pub fn bytes(&self, graph: &Graph, slice: &Slice) -> f64 {
        let sum = |unit: &Vec<(StreamId, u64)>| {
            unit.iter().map(|&(stream, tokens)| bytes(graph, stream, tokens, slice)).sum()
        };
        self.units.iter().map(sum).fold(0.0, f64::max)
    }
}

/// The most that one shard of a task has of a stage's carry, beyond the tapes that its worker is known to need.
pub(super) fn carry_bytes(graph: &Graph, piece: &Piece, id: StageId, slice: &Slice) -> f64 {
    let stage = &graph[id];
    let state = stage.state.map_or(0.0, |state| bytes(graph, state, 2, slice));
    let written = stage.writes.iter().filter(|_| stage.is_sequential()).map(|write| {
        let most = graph[write.stream].most_kept;
        // Held tokens are passed on in chunks. Others are copied from the carry to a tape, and from there to the next.
        // The tape lasts only while the task runs, so half of it is left to the node's reserve.
        let on_tape = history_on_tape(graph, piece, write.stream).unwrap_or(0);
        let copied = (most.saturating_mul(5) / 2).saturating_sub(on_tape);
        let tokens = if stage.is_held { most.max(stage.tokens_held) } else { copied };
        bytes(graph, write.stream, tokens, slice)
    });
    state + written.sum::<f64>()
}

fn bytes(graph: &Graph, stream: StreamId, tokens: u64, slice: &Slice) -> f64 {
    tokens as f64 * graph[stream].shape.bytes() as f64 * fraction(graph, stream, slice)
}
