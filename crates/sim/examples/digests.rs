//! Prints the digest of each seed's simulation, one a line. `cargo xtask same` compares these lines.

use clap::Parser;
use rayon::prelude::*;
use retune_sim::Scenario;

#[derive(Parser)]
struct Seeds {
    /// How many seeds to run as they are drawn
    plain: u64,
    /// How many to run with amendments, and how many with sources that need no juries
    varied: u64,
}

fn main() {
    let Seeds { plain, varied } = Seeds::parse();
    print_digests("plain", plain, |drawn| drawn);
    print_digests("amend", varied, Scenario::with_changes);
    print_digests("trusts_sources", varied, |drawn| Scenario { trusts_sources: true, ..drawn });
}

fn print_digests(kind: &str, seeds: u64, vary: fn(Scenario) -> Scenario) {
    let digest = |seed| vary(Scenario::draw(seed, None)).digest();
    let digests: Vec<u64> = (0..seeds).into_par_iter().map(digest).collect();
    for (seed, digest) in digests.iter().enumerate() {
        println!("{kind} {seed} {digest:016x}");
    }
}
