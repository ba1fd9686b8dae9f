//! Every variant of the correlator gives the plain definition's bytes. `tests/programs` compares that with NumPy.

use std::collections::BTreeSet;

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use retune_graph::Program;
use retune_stages::chain::Variant;

use super::case::{Case, LEVELS, Level};
use super::kernels::{ThreeCores, check};

fn graph(antennas: u64, channels: u64, integrate: u64, every: u64, frame: u64) -> retune_graph::Graph {
    let text = format!(
        "frame = {frame}\ninputs.x = 'ci8[antenna={antennas}, channel={channels}]'\noutputs.y = 'correlate'
        stages.correlate = {{ from = 'x', integrate = {integrate}, every = {every} }}"
    );
    retune_stages::build(&Program { text, ..Program::default() }).unwrap()
}

#[test]
fn whole_firings_and_their_short_steps_match_on_random_shapes_slices_and_parts() {
    let mut seen = BTreeSet::new();
    for seed in 0..200 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (antennas, channels) =
            (rng.random_range(1..=[5, 70][seed as usize % 2]), rng.random_range(1..=40));
        let integrate = *[1, 2, 3, 17, 64, 75, 257, 530].choose(rng).unwrap();
        let every = integrate + [0, 0, 1, 2, 100].choose(rng).unwrap();
        let graph = graph(antennas, channels, integrate, every, *[1, 5, 15, 30, 1000].choose(rng).unwrap());
        seen.insert((graph.stages[0].name.clone(), every > integrate));
        let first = *[0, 1, 7, 1 << 40].choose(rng).unwrap();
        let firings = first..first + rng.random_range(1..=2 * graph.stages[0].reads[0].firings_per_pop());
        let levels = [*LEVELS.choose(rng).unwrap(); 2];
        check(&Case::of(graph, 0..1, firings, levels, rng.random(), rng), rng, &format!("seed {seed}"));
    }
    assert_eq!(seen.len(), 6, "not each of the three roles ran both with and without skipping: {seen:?}");
}

#[test]
fn the_longest_sum_that_is_allowed_matches() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    for level in [Level::Least, Level::Extreme] {
        let case = Case::of(graph(3, 1, 65_535, 65_535, 65_535), 0..1, 0..1, [level; 2], true, rng);
        check(&case, rng, &format!("{level:?}"));
    }
}

#[test]
fn cores_that_share_a_total_give_the_same_bits() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let graph = graph(37, 100, 90, 120, 5);
    assert_eq!(graph.stages[0].name, "correlate:total");
    let case = Case::of(graph, 0..1, 3..30, [Level::Full; 2], true, rng);
    for variant in Variant::supported() {
        assert!(case.fast(variant, &ThreeCores, rng) == case.plain(), "{variant:?}");
    }
}
