//! A scenario's slowdowns and pauses, with the production state machines on a model of the processors.
//!
//! Nothing is computed and nothing is checked, so its figures are never results. It shows without noise, and in
//! seconds, how a change to ingress, dealing or the tuner moves the delay.
//!
//!     cargo run --release -p retune-sim --example drift -- scenarios/main.toml --rates 2.4,2.6 --seeds 8

mod cluster;
mod links;
mod node;
mod recorder;
mod updates;
mod wires;

use std::path::PathBuf;

use clap::Parser;
use rayon::prelude::*;
use retune_harness::scenario::Scenario;
use retune_protocol::view::Dealing;

use crate::cluster::{Cluster, Figures};

#[derive(Parser)]
pub struct Options {
    scenario: PathBuf,
    /// In GB/s.
    #[arg(long, value_delimiter = ',')]
    rates: Vec<f64>,
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    #[arg(long, default_value_t = 1)]
    first_seed: u64,
    // These two and `--dealing` are as for `retune bench`. `--disk`, `--noise`, `--link`, `--odd-links` and
    // `--spread` each add a limit to the model, and have no gain to measure. They are off so that only the
    // processors limit it. Turn them on to match a real machine. See journal/drift.md and journal/dealing.md.
    #[arg(long)]
    undisturbed: bool,
    #[arg(long)]
    no_tuner: bool,
    /// GB/s of one disk that all nodes share. Without it, data folders are in memory.
    #[arg(long)]
    disk: Option<f64>,
    /// How many times longer the arithmetic takes than with AVX-512. For AVX2 it is about 3.6.
    #[arg(long, default_value_t = 1.0)]
    kernels: f64,
    /// Neighbours take up to this part of each core, by an amount that changes four times a second.
    #[arg(long, default_value_t = 0.0)]
    noise: f64,
    /// GB/s of a machine's link, each way. Each node then has a machine, and the sources are dealt over those.
    #[arg(long)]
    link: Option<f64>,
    /// GB/s of the last few machines' links, which differ.
    #[arg(long, value_delimiter = ',', requires = "link")]
    odd_links: Vec<f64>,
    /// Each link is faster or slower by up to this part.
    #[arg(long, default_value_t = 0.0, requires = "link")]
    spread: f64,
    #[arg(long)]
    dealing: Option<Dealing>,
    /// A line for each half second, and the controller's decisions.
    #[arg(long)]
    timeline: bool,
    /// Leave each trial's record in a new folder under this one, for `bench/late-outputs.py`.
    #[arg(long)]
    records: Option<PathBuf>,
}

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let mut scenario = Scenario::read(&options.scenario)?;
    scenario.cluster.tuner &= !options.no_tuner;
    scenario.cluster.dealing = options.dealing.unwrap_or(scenario.cluster.dealing);
    if options.undisturbed {
        (scenario.slowdowns, scenario.pauses) = (Vec::new(), None);
    }
    let lines = options.rates.par_iter().map(|&rate| {
        let seeds = (options.first_seed..options.first_seed + options.seeds).into_par_iter();
        let trials: Vec<_> =
            seeds.map(|seed| Cluster::new(&scenario, &options, rate * 1e9, seed).run()).collect();
        summary(rate, &trials)
    });
    lines.collect::<Vec<_>>().iter().for_each(|line| println!("{line}"));
    Ok(())
}

fn summary(rate: f64, trials: &[Figures]) -> String {
    let mean = |figure: fn(&Figures) -> f64| trials.iter().map(figure).sum::<f64>() / trials.len() as f64;
    let held = trials.iter().filter(|trial| trial.p99 <= 2.0 && trial.slowest_receipt <= 2.0).count();
    let delays: Vec<_> = trials.iter().map(|trial| format!("{:5.2}", trial.p99)).collect();
    format!(
        "{rate:.2} GB/s: {:.2} delivered, {held} held; p99 {}, mean {:.2}; p50 {:.2}, \
         {:.2} network bytes, {:.1}% repeated, {:.1} switches, {} updates refused",
        mean(|trial| trial.delivered / 1e9),
        delays.join(" "),
        mean(|trial| trial.p99),
        mean(|trial| trial.p50),
        mean(|trial| trial.network),
        mean(|trial| trial.repeated * 100.0),
        mean(|trial| trial.switches),
        trials.iter().map(|trial| trial.refused_updates).sum::<usize>(),
    )
}
