//! Every variant of every kernel gives the plain definitions' bytes.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use retune_graph::Worker;
use retune_stages::chain::Variant;

use super::Sizes;
use super::case::{Case, LEVELS, Level};

/// The stretches of `search.toml` that have a kernel.
const STRETCHES: [Range<usize>; 10] = [0..1, 1..2, 2..3, 3..4, 0..2, 2..4, 0..3, 0..4, 4..5, 5..6];

pub fn check(case: &Case, rng: &mut ChaCha8Rng, what: &str) {
    let expected = case.plain();
    for variant in Variant::supported() {
        assert!(case.fast(variant, &|| false, rng) == expected, "{variant:?} is wrong on {what}");
    }
}

fn check_random(stages: Range<usize>) {
    for seed in 0..200 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let sizes = Sizes {
            antennas: rng.random_range(1..=70),
            channels: 1 << rng.random_range(0..=7),
            taps: rng.random_range(1..=11),
            beams: rng.random_range(1..=70),
            integrate: *[1, 2, 3, 5, 8, 16, 27, 64, 75].choose(rng).unwrap(),
        };
        let first = *[0, 1, 7, 1 << 40].choose(rng).unwrap();
        let most = if stages.contains(&3) { 150 / sizes.integrate as u64 } else { 80 };
        let firings = first..first + rng.random_range(1..=most);
        let levels = [(); 2].map(|()| if rng.random() { Level::Usual } else { *LEVELS.choose(rng).unwrap() });
        let what = format!("seed {seed}: {sizes:?}, firings {firings:?}, {levels:?}");
        check(&Case::new(sizes, stages.clone(), firings, levels, rng.random(), rng), rng, &what);
    }
}

macro_rules! on_random_shapes_slices_and_parts {
    ($($name:ident: $stages:expr,)*) => {$(
        #[test]
        fn $name() {
            check_random($stages);
        }
    )*};
}

on_random_shapes_slices_and_parts! {
    channelize: 0..1,
    correct: 1..2,
    beamform: 2..3,
    detect: 3..4,
    channelize_and_correct: 0..2,
    beamform_and_detect: 2..4,
    channelize_to_beamform: 0..3,
    channelize_to_detect: 0..4,
    baseline: 4..5,
    peak: 5..6,
}

#[test]
fn every_size_of_fft() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    for channels in (0..=14).map(|bits| 1 << bits) {
        let sizes = Sizes { antennas: 17, channels, taps: 4, beams: 3, integrate: 5 };
        for stages in [0..1, 0..2, 2..3, 0..4] {
            let what = format!("{channels} channels, stages {stages:?}");
            check(&Case::new(sizes, stages, 1..2, [Level::Usual; 2], true, rng), rng, &what);
        }
    }
}

#[test]
fn batches_of_less_than_a_run_of_spectra_are_exact() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    for (spectra, beams) in (1..=17).flat_map(|spectra| [(spectra, 1), (spectra, 40)]) {
        let sizes = Sizes { antennas: 37, channels: 256, taps: 3, beams, integrate: 1 };
        for stages in [0..2, 2..3, 2..4, 0..3, 0..4] {
            let what = format!("{spectra} spectra, {beams} beams, stages {stages:?}");
            check(&Case::new(sizes, stages, 0..spectra, [Level::Usual; 2], true, rng), rng, &what);
        }
    }
}

#[test]
fn a_batch_of_few_spectra_needs_little_scratch() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let sizes = Sizes { antennas: 128, channels: 2048, taps: 8, beams: 1, integrate: 1 };
    for stages in [0..2, 2..4, 0..4] {
        let recipe = Case::new(sizes, stages, 0..1, [Level::Usual; 2], true, rng).recipe(Variant::in_use());
        assert!(2 * recipe.scratch_bytes(4) < recipe.scratch_bytes(16));
    }
}

#[test]
fn the_standard_array_at_every_level() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let sizes = Sizes { antennas: 512, channels: 4, taps: 8, beams: 256, integrate: 64 };
    for levels in LEVELS.into_iter().flat_map(|input| LEVELS.map(|tables| [input, tables])) {
        for stages in [2..4, 0..4] {
            check(&Case::new(sizes, stages, 0..1, levels, true, rng), rng, &format!("{levels:?}"));
        }
    }
}

#[test]
fn the_greatest_beams_and_powers_are_exact() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    // The first has powers just short of 2⁶⁴, and the second the greatest beams that fit 32 bits.
    for (antennas, integrate) in [(8192, 255), (65_535, 4)] {
        let sizes = Sizes { antennas, channels: 1, taps: 1, beams: 2, integrate };
        check(&Case::new(sizes, 2..4, 0..1, [Level::Least; 2], true, rng), rng, &format!("{sizes:?}"));
    }
}

#[test]
fn powers_beyond_64_bits_are_left_to_detect() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let sizes = Sizes { antennas: 8192, channels: 1, taps: 1, beams: 2, integrate: 256 };
    let case = Case::new(sizes, 2..4, 0..1, [Level::Least; 2], true, rng);
    assert_eq!(case.recipe(Variant::in_use()).stages(), 1);
}

#[test]
fn an_abandoned_batch_stops_at_once() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let sizes = Sizes { antennas: 70, channels: 16, taps: 2, beams: 3, integrate: 2 };
    for stages in STRETCHES {
        let case = Case::new(sizes, stages, 0..40, [Level::Usual; 2], true, rng);
        let polls = AtomicUsize::new(0);
        case.fast(Variant::in_use(), &|| polls.fetch_add(1, Ordering::Relaxed) >= 2, rng);
        assert_eq!(polls.into_inner(), 3);
    }
}

/// Shares all work among three threads, however little it is.
pub struct ThreeCores;

impl Worker for ThreeCores {
    fn is_abandoned(&self) -> bool {
        false
    }

    fn cores_for(&self, _: f64) -> usize {
        3
    }

    fn share(&self, helpers: usize, work: &(dyn Fn(&dyn Worker) + Sync)) {
        // Each poll gives way, so that the tiles are spread even on one core.
        let worker = || {
            std::thread::yield_now();
            false
        };
        std::thread::scope(|scope| (0..=helpers).for_each(|_| drop(scope.spawn(|| work(&worker)))));
    }
}

#[test]
fn cores_that_share_a_batch_give_the_same_bits() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let sizes = Sizes { antennas: 70, channels: 64, taps: 3, beams: 37, integrate: 27 };
    for stages in STRETCHES {
        let firings = if stages.contains(&3) { 1..6 } else { 1..71 };
        let case = Case::new(sizes, stages.clone(), firings, [Level::Usual; 2], false, rng);
        for variant in Variant::supported() {
            assert!(case.fast(variant, &ThreeCores, rng) == case.plain(), "{variant:?}, stages {stages:?}");
        }
    }
}
