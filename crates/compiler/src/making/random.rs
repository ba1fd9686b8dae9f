//! Sound plans drawn at random, with no regard for speed, for tests and the simulator.

use std::sync::Arc;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use retune_graph::{Axis, Graph, Slice, StageId};

use super::choices::on_one_node;
use super::fuse::{Groups, is_sequential};
use crate::{Crew, NodeId, Piece, Plan, SNAPSHOT_FRAMES, Shard, Team, independent_axes};

/// Spans stay within this factor of a frame, so that a simulated run neither crawls nor ends within one unit.
const SPREAD: u64 = 4;

/// Any fusion, split, span and tile may come up. `nodes` must not be empty.
pub fn random_plan(graph: &Arc<Graph>, nodes: &[NodeId], seed: u64) -> Plan {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let stages: Vec<StageId> = graph.planned_stages().collect();
    let count = stages.len();
    let mut groups = Groups::new(graph);
    for _ in 0..rng.random_range(0..=2 * count) {
        let a = rng.random_range(0..count);
        let b = if rng.random() { (a + 1) % count } else { rng.random_range(0..count) };
        groups.join(stages[a], stages[b], |_| true);
    }
    let mut pieces: Vec<_> =
        groups.list().into_iter().map(|stages| (stages.clone(), span(graph, &stages, rng))).collect();
    for index in (0..pieces.len()).rev() {
        cut_loop(graph, &mut pieces, index, rng);
    }
    let pieces = pieces.into_iter().map(|(stages, span)| {
        let tile = (rng.random_range(1..=span) >> rng.random_range(0..4)).max(1);
        Piece { crew: crew(graph, &stages, nodes, rng), stages, span, tile }
    });
    Plan { pieces: pieces.collect() }
}

fn span(graph: &Graph, stages: &[StageId], rng: &mut ChaCha8Rng) -> u64 {
    let between_snapshots = SNAPSHOT_FRAMES * graph.frame;
    if is_sequential(graph, stages) || rng.random() {
        let parts = (SNAPSHOT_FRAMES / SPREAD..=SNAPSHOT_FRAMES * SPREAD)
            .filter(|&parts| between_snapshots.is_multiple_of(parts));
        between_snapshots / parts.collect::<Vec<_>>().choose(rng).expect("a frame is among them")
    } else {
        rng.random_range(graph.frame.div_ceil(SPREAD)..=graph.frame * SPREAD)
    }
}

/// Tries a few ways to cut a piece that has a loop in two, and takes the first that is sound.
fn cut_loop(graph: &Arc<Graph>, pieces: &mut Vec<(Vec<StageId>, u64)>, index: usize, rng: &mut ChaCha8Rng) {
    let stages = pieces[index].0.clone();
    if stages.len() == 1 || stages.iter().all(|&stage| graph[stage].on_loop.is_none()) {
        return;
    }
    for _ in 0..rng.random_range(0..6) {
        let (before, after) = stages.split_at(rng.random_range(1..stages.len()));
        let span = span(graph, &stages, rng);
        let mut cut = pieces.clone();
        cut.splice(index..=index, [(before.to_vec(), span), (after.to_vec(), span)]);
        if on_one_node(graph, cut.iter().cloned()).is_ok() {
            *pieces = cut;
            return;
        }
    }
}

fn crew(graph: &Graph, stages: &[StageId], nodes: &[NodeId], rng: &mut ChaCha8Rng) -> Crew {
    let sequential = is_sequential(graph, stages);
    if !sequential && rng.random_ratio(1, 3) {
        return Crew::Holders;
    }
    let axes = independent_axes(graph, stages);
    let teams = (0..if sequential { 1 } else { rng.random_range(1..=3) }).map(|_| {
        let shards = slices(&axes, rng)
            .into_iter()
            .map(|slice| Shard { slice, nodes: nodes.choose_multiple(rng, 2).copied().collect() });
        Team { shards: shards.collect(), share: rng.random_range(1..=5) }
    });
    Crew::Teams(teams.collect())
}

/// Starts from the whole, and a few times cuts one slice in two along one axis.
fn slices(axes: &[Axis], rng: &mut ChaCha8Rng) -> Vec<Slice> {
    let mut slices = vec![Slice::default()];
    for _ in 0..rng.random_range(0..4) {
        let Some(axis) = axes.choose(rng) else { break };
        let index = rng.random_range(0..slices.len());
        let range = slices[index].0.get(&axis.name).cloned().unwrap_or(0..axis.len);
        if range.len() > 1 {
            let middle = rng.random_range(range.start + 1..range.end);
            let mut second = slices[index].clone();
            second.0.insert(axis.name.clone(), middle..range.end);
            slices[index].0.insert(axis.name.clone(), range.start..middle);
            slices.push(second);
        }
    }
    slices
}
