//! Every variant of the burst search gives the plain definitions' bytes. `tests/programs` compares those with NumPy.

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use retune_graph::{Graph, Program};
use retune_stages::chain::Variant;

use super::case::{Case, LEVELS, Level};
use super::kernels::{ThreeCores, check};

fn graph(token: &str, stages: &str) -> Graph {
    let text = format!("frame = 4096\ninputs.x = '{token}'\noutputs.y = 'y'\n[stages]\n{stages}");
    retune_stages::build(&Program { text, ..Program::default() }).unwrap()
}

fn whiten(more: &str, rng: &mut ChaCha8Rng) -> Graph {
    let (beams, channels) = (rng.random_range(1..=5), [1, 2, 7, 64, 131, 3000].choose(rng).unwrap());
    let (block, fft_order) = (rng.random_range(1..=9), rng.random::<bool>());
    graph(
        &format!("f32[beam={beams}, channel={channels}]"),
        &format!("y = {{ kind = 'whiten', from = 'x', block = {block}, fft_order = {fft_order}{more} }}"),
    )
}

/// `dedisperse`, `boxcar` or both.
fn search(dedisperses: bool, has_boxcar: bool, rng: &mut ChaCha8Rng) -> Graph {
    let (beams, channels) = (rng.random_range(1..=3), [1, 2, 3, 16, 17, 45].choose(rng).unwrap());
    let (trials, block) =
        ([1, 2, 9, 33, 70].choose(rng).unwrap(), [1, 7, 100, 256, 300].choose(rng).unwrap());
    let dedisperse = format!("{{ kind = 'dedisperse', from = 'x', trials = {trials}, lag = 0 }}");
    let boxcar = |from| format!("y = {{ kind = 'boxcar', from = '{from}', block = {block} }}");
    let spectra = format!("i8[beam={beams}, channel={channels}]");
    match (dedisperses, has_boxcar) {
        (true, true) => graph(&spectra, &format!("sums = {dedisperse}\n{}", boxcar("sums"))),
        (true, false) => graph(&spectra, &format!("y = {dedisperse}")),
        (false, _) => graph(&format!("i16[beam={beams}, trial={trials}]"), &boxcar("x")),
    }
}

/// Tables hold anything, so `lag` seldom rises. `tests/programs` has the dispersion law, and the delayed reads.
fn check_random(max_firings: u64, graph: impl Fn(&mut ChaCha8Rng) -> Graph) {
    for seed in 0..60 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (graph, first) = (graph(rng), *[0, 1, 1 << 40].choose(rng).unwrap());
        let (stages, firings) = (0..graph.stages.len(), first..first + rng.random_range(1..=max_firings));
        let levels = [*LEVELS.choose(rng).unwrap(), *[Level::Full, Level::Extreme].choose(rng).unwrap()];
        let case = Case::of(graph, stages, firings, levels, rng.random(), rng);
        check(&case, rng, &format!("seed {seed}"));
        assert!(case.fast(Variant::in_use(), &ThreeCores, rng) == case.plain(), "seed {seed} on three cores");
    }
}

#[test]
fn whiten_matches() {
    check_random(3, |rng| whiten("", rng));
    check_random(3, |rng| whiten(", recover = true", rng));
}

#[test]
fn dedisperse_matches() {
    check_random(400, |rng| search(true, false, rng));
}

#[test]
fn boxcar_matches() {
    check_random(3, |rng| search(false, true, rng));
}

#[test]
fn dedisperse_fused_with_boxcar_matches() {
    check_random(3, |rng| search(true, true, rng));
}
