//! Runs each target on its first inputs, and on some fixed mutations of them.

use retune_fuzz::{cluster, handlers, script, wire};

/// The seed itself, and the seed with every `stride`th byte in turn set to a number that is apt to be awkward.
fn variants(seed: &[u8], stride: usize) -> impl Iterator<Item = Vec<u8>> {
    let awkward = [&[0][..], &[1], &[0x7f], &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1]];
    let places = (2 + seed.len() % stride..seed.len()).step_by(stride);
    let mutants = places.map(move |at| [&seed[..at], awkward[at % awkward.len()], &seed[at + 1..]].concat());
    [seed.to_vec()].into_iter().chain(mutants.take(400 / stride))
}

#[test]
fn the_decoder_survives_its_corpus() {
    let seeds = wire::seeds();
    assert!(seeds.len() >= 20, "too few kinds of message were recorded");
    seeds.iter().flat_map(|seed| variants(seed, 1)).for_each(|input| wire::run(&input));
}

#[test]
fn the_handlers_survive_their_corpus() {
    let seeds = script::seeds();
    assert!(seeds.len() >= 80, "too few kinds of message were recorded");
    seeds.iter().flat_map(|seed| variants(seed, 5)).for_each(|input| handlers::run(&input));
}

#[test]
fn a_cluster_survives_its_corpus() {
    script::seeds().iter().for_each(|input| cluster::run(input));
}
