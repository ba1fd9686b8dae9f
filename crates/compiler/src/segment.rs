//! Segments: the runs of a piece's stages that one kernel, or one plain definition, carries out.

use std::collections::HashSet;
use std::ops::Range;

use retune_graph::{Chain, Graph, Recipe, Slice, StageId, StreamId};

use crate::Piece;
use crate::check::is_output;
use crate::waits::ratio;

/// No kernel covers more stages than this, so none is offered more.
const MAX_CHAIN: usize = 32;

pub struct Segment {
    /// A [`Chain`]. Without a recipe there is one.
    pub stages: Vec<StageId>,
    pub recipe: Option<Box<dyn Recipe>>,
}

/// The fewest positions in a tile with which every kernel reaches its speed, and something fires.
pub fn least_tile(graph: &Graph, segments: &[Segment]) -> u64 {
    let for_kernels = segments.iter().filter_map(|segment| {
        // A kernel that is content with one firing can just as well fire in one tile of several.
        let batch = Some(segment.recipe.as_ref()?.best_batch()).filter(|&batch| batch > 1)?;
        Some((batch as f64 / ratio(graph[segment.last()].rate)).round() as u64)
    });
    let one_firing =
        segments.iter().map(|segment| graph[segment.last()].rate).map(|rate| rate.per / rate.count).min();
    for_kernels.chain(one_firing).fold(1, u64::max)
}

/// See [`crate::Compiled::resident_bytes`].
pub(crate) fn resident_bytes(graph: &Graph, piece: &Piece, slice: &Slice, segments: &[Segment]) -> usize {
    segments.iter().map(|it| it.table_bytes(graph, slice) + it.worker_bytes(graph, slice, piece)).sum()
}

/// The tokens of a stream that its tape has room for because readers within the piece look back. `None` if it has no
/// reader there. That is their history twice over, but a carry that is longer than a unit is there once, with the unit.
pub(crate) fn history_on_tape(graph: &Graph, piece: &Piece, stream: StreamId) -> Option<u64> {
    let ours = graph[stream].readers.iter().filter(|it| piece.stages.binary_search(it).is_ok());
    let reads = ours.flat_map(|&stage| &graph[stage].reads);
    let history = reads.filter(|read| read.stream == stream).map(|read| read.peek + read.delay).max()?;
    let is_carried = graph.writer(stream).is_some_and(|stage| graph[stage].is_sequential());
    let unit = if is_carried { graph[stream].rate.count_in(piece.span).saturating_add(1) } else { u64::MAX };
    Some(history.saturating_add(history.min(unit)))
}

/// Covers a piece's stages with the longest kernels on offer, writers before readers. None goes on past
/// a stage of `breaks`. Both lists are in order.
pub fn segments(graph: &Graph, stages: &[StageId], slice: &Slice, breaks: &[StageId]) -> Vec<Segment> {
    let mut segments: Vec<Segment> = Vec::new();
    let mut covered = HashSet::new();
    for &first in stages {
        if covered.contains(&first) {
            continue;
        }
        let next = |&stage: &StageId| {
            follower(graph, stage)
                .filter(|next| stages.binary_search(next).is_ok() && breaks.binary_search(&stage).is_err())
        };
        let mut chain: Vec<StageId> = std::iter::successors(Some(first), next).take(MAX_CHAIN).collect();
        let recipe = graph[first].op.recipe(&Chain { graph, stages: &chain, slice });
        chain.truncate(recipe.as_ref().map_or(1, |recipe| recipe.stages()));
        covered.extend(chain[1..].iter().copied());
        segments.push(Segment { stages: chain, recipe });
    }
    segments
}

/// The stage that can follow `id` in a chain.
fn follower(graph: &Graph, id: StageId) -> Option<StageId> {
    let [write] = &graph[id].writes[..] else { return None };
    let [next] = graph[write.stream].readers[..] else { return None };
    let [read] = &graph[next].reads[..] else { return None };
    let sequential = graph[id].is_sequential() || graph[next].is_sequential();
    let is_direct = read.delay == 0 || graph.is_tied(write.stream, &graph[next]);
    (is_direct && !sequential && !is_output(graph, write.stream)).then_some(next)
}

impl Segment {
    pub fn first(&self) -> StageId {
        self.stages[0]
    }

    pub fn last(&self) -> StageId {
        self.stages[self.stages.len() - 1]
    }

    /// The firings of `self.stages[index]` that these firings of the last stage need.
    pub fn firings_at(&self, graph: &Graph, index: usize, last: Range<u64>) -> Range<u64> {
        self.stages[index..].windows(2).rev().fold(last, |firings, pair| {
            let (push, tokens) = (graph[pair[0]].writes[0].push, graph[pair[1]].reads[0].tokens(&firings));
            tokens.start / push..tokens.end.div_ceil(push)
        })
    }

    /// How many firings of the last stage this many firings of `self.stages[index]` allow.
    pub fn firings_given(&self, graph: &Graph, index: usize, firings: u64) -> u64 {
        self.stages[index..].windows(2).fold(firings, |firings, pair| {
            graph[pair[1]].reads[0].firings_given(firings.saturating_mul(graph[pair[0]].writes[0].push))
        })
    }

    /// The firings of the last stage in this many positions, rounded up.
    pub fn firings_in(&self, graph: &Graph, positions: u64) -> u64 {
        graph[self.last()].rate.count_in(positions)
    }

    /// The memory that all workers share.
    pub fn table_bytes(&self, graph: &Graph, slice: &Slice) -> usize {
        match &self.recipe {
            Some(recipe) => recipe.resident_bytes(),
            None => {
                graph[self.first()].tables.iter().map(|&table| graph[table].shape.sliced(slice).bytes()).sum()
            }
        }
    }

    /// The memory that each worker needs for one tile: scratch, and room for what the segment writes.
    pub fn worker_bytes(&self, graph: &Graph, slice: &Slice, piece: &Piece) -> usize {
        let firings = self.firings_in(graph, piece.tile.min(piece.span));
        let bytes = |stream: StreamId, tokens: u64| {
            (tokens as usize).saturating_mul(graph[stream].shape.sliced(slice).bytes())
        };
        let scratch = match &self.recipe {
            Some(recipe) => recipe.scratch_bytes(firings),
            None => {
                let reads = graph[self.first()].reads.iter();
                let gathered =
                    reads.map(|read| bytes(read.stream, read.items(&(0..firings)).end - read.first_item(0)));
                gathered.fold(graph[self.first()].op.working_bytes(), usize::saturating_add)
            }
        };
        let tapes = graph[self.last()].writes.iter().map(|write| {
            history_on_tape(graph, piece, write.stream).map_or(0, |history| {
                bytes(write.stream, firings.saturating_mul(write.push).saturating_add(history))
            })
        });
        tapes.fold(scratch, usize::saturating_add)
    }
}
