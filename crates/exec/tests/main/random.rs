//! Any graph, under any plans, cut anywhere, gives the reference's bytes.

use std::sync::Arc;

use bytes::Bytes;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use retune_compiler::{Compiled, Machines, NodeId, SNAPSHOT_FRAMES, compile, random_plan, sensible_choices};
use retune_exec::Stretch;
use retune_graph::{Graph, Position, TableVersion};
use retune_stages::random::{Case, LONG_SEEDS};

use crate::cluster::{Cluster, lengths};
use crate::fusing::offer_fused_kernels;

pub const NODES: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];

/// A random program with inputs that end at unrelated points, and what the reference makes of them.
pub struct Trial {
    pub graph: Arc<Graph>,
    pub inputs: Vec<Bytes>,
    pub tables: Vec<Vec<TableVersion>>,
    pub expected: Vec<Vec<u8>>,
    pub rng: ChaCha8Rng,
}

impl Trial {
    pub fn new(seed: u64) -> Trial {
        let (mut case, mut rng) = (Case::new(seed), ChaCha8Rng::seed_from_u64(seed));
        let snapshots = if seed < LONG_SEEDS { 4 } else { 10 };
        let positions = rng.random_range(0..snapshots * SNAPSHOT_FRAMES * case.graph.frame);
        let shorter = |index| {
            case.inputs(positions.saturating_sub(rng.random_range(0..case.graph.frame))).swap_remove(index)
        };
        let inputs: Vec<Bytes> = (0..case.graph.inputs.len()).map(shorter).collect();
        let tables = case.changing_tables(positions);
        let expected = retune_reference::run(&case.graph, &tables, &inputs).unwrap();
        if seed.is_multiple_of(3) {
            offer_fused_kernels(&mut case.graph);
        }
        Trial { graph: Arc::new(case.graph), inputs, tables, expected, rng }
    }

    pub fn whole(&self) -> Stretch {
        Stretch::whole(&self.graph, lengths(&self.graph, &self.inputs))
    }
}

/// Runs `check` for each seed, and names the seed of a failure. `RETUNE_SEEDS=n` tries that many instead.
pub fn for_seeds(count: u64, check: impl Fn(u64) + Sync) {
    for_seeds_from(0, count, check);
}

pub fn for_seeds_from(first: u64, count: u64, check: impl Fn(u64) + Sync) {
    let count = std::env::var("RETUNE_SEEDS").map_or(count, |count| count.parse().unwrap());
    let fails = |&seed: &u64| std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| check(seed))).is_err();
    if let Some(seed) = (first..first + count).into_par_iter().find_first(fails) {
        panic!("seed {seed} fails");
    }
}

#[test]
fn random_graphs_cut_into_random_plans_match_the_reference() {
    for_seeds(4000, match_the_reference);
}

#[test]
fn long_firings_in_short_steps_match_the_program_as_written() {
    for_seeds_from(LONG_SEEDS, 1000, match_the_reference);
}

fn match_the_reference(seed: u64) {
    check_random_plans(Trial::new(seed), seed);
}

pub fn check_random_plans(mut trial: Trial, seed: u64) {
    let end = trial.whole().positions.end.0;
    let (graph, rng) = (&trial.graph, &mut trial.rng);

    let mut cuts: Vec<u64> =
        (0..rng.random_range(0..4)).map(|_| rng.random_range(0..end)).chain([0]).collect();
    cuts.sort_unstable();
    let log = cuts.into_iter().map(|cut| {
        let plan = if rng.random_ratio(1, 8) {
            let machines = Machines::alike(rng.random_range(1..6));
            compile(graph, &sensible_choices(graph, &machines).choose(rng).unwrap().1, &machines).unwrap()
        } else {
            random_plan(graph, &NODES, rng.random())
        };
        (Position(cut), Compiled::new(graph.clone(), plan).unwrap())
    });
    let log: Vec<_> = log.collect();

    let mut cluster = Cluster::new(&log, &trial.inputs, &trial.tables, seed);
    let mut outputs = vec![Vec::new(); graph.outputs.len()];
    let grid = if graph.is_sequential() { SNAPSHOT_FRAMES * graph.frame } else { 1 };
    let mut read = 0;
    while read < end {
        let next = read + rng.random_range(1..=12 * graph.frame);
        for (index, output) in outputs.iter_mut().enumerate() {
            output.extend(cluster.read(index, Position(read)..Position(next)));
        }
        read = next;
        if rng.random() && read >= grid {
            cluster.raise_floor(Position(read - read % grid));
        }
    }
    assert!(outputs == trial.expected, "{}", trial.graph);
}

/// Otherwise the test above could pass without ever meeting the hard cases.
#[test]
fn random_plans_reach_every_kind_of_piece() {
    let (mut cut_loops, mut split_states, mut two_axes, mut fused) = (0, 0, 0, 0);
    for seed in 0..1000 {
        let graph = Arc::new(Case::new(seed).graph);
        let plan = Compiled::new(graph.clone(), random_plan(&graph, &NODES, seed)).unwrap();
        for (index, piece) in plan.plan.pieces.iter().enumerate() {
            let shards = || piece.crew.teams().iter().flat_map(|team| &team.shards);
            let mut loops = piece.stages.iter().filter_map(|&stage| graph[stage].on_loop);
            cut_loops += usize::from(loops.any(|first| !piece.stages.contains(&first)));
            split_states += usize::from(plan.is_sequential(index) && shards().count() > 1);
            two_axes += usize::from(shards().any(|shard| shard.slice.0.len() > 1));
            fused += usize::from(piece.stages.len() > 2);
        }
    }
    let counts = [cut_loops, split_states, two_axes, fused];
    assert!(counts.iter().all(|&count| count >= 10), "{counts:?}");
}
