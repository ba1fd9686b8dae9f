//! Every variant of `fft` and `ifft` gives the plain definition's bytes. `tests/programs` compares that with NumPy.

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use retune_graph::{Graph, Program};
use retune_stages::chain::Variant;

use super::case::{Case, LEVELS, Level};
use super::kernels::check;

fn graph(kind: &str, elem: &str, [before, points, after]: [usize; 3]) -> Graph {
    let text = format!(
        "inputs.x = '{elem}[antenna={before}, sample={points}, beam={after}]'\noutputs.y = '{kind}'
        stages.{kind} = {{ from = 'x', axis = 'sample' }}"
    );
    retune_stages::build(&Program { text, ..Program::default() }).unwrap()
}

#[test]
fn transforms_match_on_random_shapes_slices_and_parts() {
    for seed in 0..350 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let points = 1 << (seed % 14);
        let after = *[1, 1, 1, 2, 3, 9, 16, 21, 70].choose(rng).unwrap();
        let after = after.min((1 << 17) / points);
        let most = (20_000 / (points * after)).clamp(1, 20);
        let lengths = [rng.random_range(1..=most), points, after];
        let kind = ["fft", "ifft"].choose(rng).unwrap();
        let elem = ["cf32", "cf32", "cf32", "ci8", "f32", "i32"].choose(rng).unwrap();
        let firings = 7..7 + rng.random_range(1..=most.min(3) as u64);
        let level = if rng.random() { Level::Usual } else { *LEVELS.choose(rng).unwrap() };
        let case = Case::of(graph(kind, elem, lengths), 0..1, firings, [level; 2], rng.random(), rng);
        check(&case, rng, &format!("seed {seed}: {kind} of {elem} {lengths:?}, {level:?}"));
    }
}

#[test]
fn long_transforms_match() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    for bits in [14, 15, 16, 17, 19, 22] {
        let graph = graph(["fft", "ifft"][bits % 2], "cf32", [1, 1 << bits, 1]);
        let case = Case::of(graph, 0..1, 0..1, [Level::Usual; 2], true, rng);
        let expected = case.plain();
        // Without fused multiply-add the longest would take seconds, and it takes no other path.
        for variant in Variant::supported().into_iter().filter(|it| bits < 22 || it.name() != "portable") {
            assert!(
                case.fast(variant, &|| false, rng) == expected,
                "{variant:?} is wrong on 2^{bits} points"
            );
        }
    }
}

#[test]
fn the_bits_never_change() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let mut digest = blake3::Hasher::new();
    for (kind, points) in [("fft", 4), ("ifft", 64), ("fft", 8192), ("ifft", 8192)] {
        let case = Case::of(graph(kind, "ci16", [2, points, 3]), 0..1, 0..1, [Level::Full; 2], true, rng);
        digest.update(&case.plain().0);
    }
    assert_eq!(&digest.finalize().to_hex()[..16], "0090e3c96c82c7ad");
}
