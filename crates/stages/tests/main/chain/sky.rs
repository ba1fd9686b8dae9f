//! The kernels for other samples, filters, delays and polarisations give the plain definitions' bytes.

use std::collections::BTreeSet;
use std::ops::Range;

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use retune_graph::{Graph, Program};

use super::case::{Case, LEVELS, Level};
use super::kernels::check;

/// The type of each kind of sample, and the argument that it needs.
const SAMPLES: [(&str, &str); 6] = [
    ("ci8", ""),
    ("ci16", ""),
    ("i8", ""),
    ("i16", ""),
    ("u8", ", packed = 'ci4'"),
    ("u8", ", packed = 'i4'"),
];

fn random_program(rng: &mut ChaCha8Rng, max_channel_bits: u32) -> (String, u64) {
    let mut choose = |options: &[&'static str]| *options.choose(rng).unwrap();
    let stokes = choose(&["", ", stokes = 'I'", ", stokes = 'IQUV'"]);
    let filter = choose(&["", ", filter = 'default'"]);
    let delays = choose(&["", ", max_delay = 3", ", max_delay = 200"]);
    let (pol, (elem, packed)) =
        (if stokes.is_empty() { "" } else { ", pol=2" }, SAMPLES.choose(rng).unwrap());
    let channels = 1 << rng.random_range(0..=max_channel_bits);
    let [antennas, taps, beams] = [40, 9, 40].map(|most| rng.random_range(1..=most));
    let integrate = *[1, 3, 8, 27, 64, 75].choose(rng).unwrap();
    let text = format!(
        "inputs.x = '{elem}[antenna={antennas}{pol}]'
         stages.channelize = {{ from = 'x', channels = {channels}, taps = {taps}{packed}{filter}{delays} }}
         stages.correct = {{ from = 'channelize' }}
         stages.beamform = {{ from = 'correct', beams = {beams} }}
         stages.detect = {{ from = 'beamform', integrate = {integrate}{stokes} }}
         outputs.y = 'detect'"
    );
    (text, integrate)
}

fn graph(text: &str) -> Graph {
    retune_stages::build(&Program { text: text.into(), ..Program::default() }).unwrap()
}

fn check_random(stages: Range<usize>) {
    let mut seen = BTreeSet::new();
    for seed in 0..100 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (text, integrate) = random_program(rng, 7);
        let first = *[0, 1, 7, 50].choose(rng).unwrap();
        let firings =
            first..first + rng.random_range(1..=if stages.contains(&3) { 150 / integrate } else { 80 });
        let levels = [(); 2].map(|()| if rng.random() { Level::Usual } else { *LEVELS.choose(rng).unwrap() });
        let what = format!("seed {seed}, firings {firings:?}, {levels:?}:\n{text}");
        check(&Case::of(graph(&text), stages.clone(), firings, levels, rng.random(), rng), rng, &what);
        seen.extend(
            ["'i4'", "ci16", "IQUV", "max_delay", "filter"].into_iter().filter(|it| text.contains(it)),
        );
    }
    assert_eq!(seen.len(), 5);
}

#[test]
fn channelize() {
    check_random(0..1);
    check_random(0..2);
}

#[test]
fn beamform() {
    check_random(2..3);
    check_random(2..4);
}

#[test]
fn the_whole_chain() {
    check_random(0..4);
}

#[test]
fn large_ffts() {
    for seed in 0..40 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (text, _) = random_program(rng, 12);
        check(&Case::of(graph(&text), 0..1, 62..67, [Level::Usual; 2], true, rng), rng, &text);
    }
}

/// Their powers come from the antennas' covariance.
#[test]
fn few_antennas_with_many_beams() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    for (pol, stokes) in [("", ""), ("pol=2, ", ", stokes = 'I'"), ("pol=2, ", ", stokes = 'IQUV'")] {
        for (antennas, level) in
            [1, 2, 3, 4, 5, 9, 14, 25, 40].into_iter().flat_map(|it| LEVELS.map(|level| (it, level)))
        {
            let (channels, beams) = (*[1, 7, 16, 18].choose(rng).unwrap(), rng.random_range(60..=130));
            let (integrate, frame) =
                *[(32, 32), (64, 64), (64, 64), (150, 150), (5000, 100)].choose(rng).unwrap();
            let text = format!(
                "frame = {frame}
                 inputs.x = 'ci8[antenna={antennas}, {pol}channel={channels}]'
                 stages.beamform = {{ from = 'x', beams = {beams} }}
                 stages.detect = {{ from = 'beamform', integrate = {integrate}{stokes} }}
                 outputs.y = 'detect'"
            );
            for weights in [level, *LEVELS.choose(rng).unwrap()] {
                check(&Case::of(graph(&text), 0..2, 1..3, [level, weights], true, rng), rng, &text);
            }
        }
    }
}
