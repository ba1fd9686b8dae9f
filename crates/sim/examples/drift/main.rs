//! A scenario's slowdowns, pauses and faults, with the production state machines on a model of the processors.
//!
//! Nothing is computed and nothing is checked, so its figures are never results. It shows without noise, and in
//! seconds, how a change to ingress, dealing or the tuner moves the delay.
//!
//!     cargo run --release -p retune-sim --example drift -- scenarios/main.toml --rates 2.4,2.6 --seeds 8

mod clients;
mod cluster;
mod faults;
mod links;
mod node;
mod recorder;
#[cfg(test)]
mod tests;
mod updates;
mod wires;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use clap::Parser;
use rayon::prelude::*;
use retune_graph::{Graph, Program};
use retune_harness::job::Job;
use retune_harness::scenario::{ByteRate, Offer, Scenario};
use retune_protocol::view::Dealing;
use retune_stages::chain::KernelCosts;

use crate::cluster::{Cluster, Figures};

#[derive(Parser)]
pub struct Options {
    scenario: PathBuf,
    /// In GB/s. Without them it runs at the scenario's fixed rate, or else flat out.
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
    /// The first plan: a layout, or a plan file.
    #[arg(long)]
    plan: Option<String>,
    /// Also give the rate between each of these times and the next.
    #[arg(long, value_delimiter = ',')]
    phases: Vec<f64>,
    /// A line for each half second, and the controller's decisions.
    #[arg(long)]
    timeline: bool,
    /// Leave each trial's record in a new folder under this one, for `bench/late-outputs.py`.
    #[arg(long)]
    records: Option<PathBuf>,
}

/// With the costs of the fastest kernels, whichever this processor has.
fn build(program: &Program) -> Result<Arc<Graph>, String> {
    let graph = retune_stages::build(program).map_err(|diagnostic| diagnostic.to_string())?;
    Ok(Arc::new(KernelCosts::all()[0].1.pin(graph)))
}

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let mut scenario = Scenario::read(&options.scenario)?;
    scenario.cluster.tuner &= !options.no_tuner;
    scenario.cluster.dealing = options.dealing.unwrap_or(scenario.cluster.dealing);
    if options.undisturbed {
        (scenario.slowdowns, scenario.pauses) = (Vec::new(), None);
    }
    scenario.cluster.plan = options.plan.clone().or(scenario.cluster.plan);
    let rates = match (&options.rates[..], scenario.load.rate) {
        ([], Offer::Fixed(ByteRate(rate))) => vec![Some(rate)],
        ([], _) => vec![None],
        (rates, _) => rates.iter().map(|rate| Some(rate * 1e9)).collect(),
    };
    let job = Job::new(&scenario)?;
    let lines = rates.par_iter().map(|&rate| {
        let seeds = (options.first_seed..options.first_seed + options.seeds).into_par_iter();
        let trials: Vec<_> =
            seeds.map(|seed| Cluster::new(&scenario, &job, &options, seed).run(rate)).collect();
        trials.iter().filter(|_| options.timeline).for_each(|trial| println!("{}", trial.decisions));
        summary(rate, scenario.load.window(), &options.phases, &trials)
    });
    lines.collect::<Vec<_>>().iter().for_each(|line| println!("{line}"));
    Ok(())
}

fn summary(rate: Option<f64>, measured: Range<f64>, phases: &[f64], trials: &[Figures]) -> String {
    let mean =
        |figure: &dyn Fn(&Figures) -> f64| trials.iter().map(figure).sum::<f64>() / trials.len() as f64;
    let each = |figure: &dyn Fn(&Figures) -> f64| {
        Vec::from_iter(trials.iter().map(|trial| format!("{:.2}", figure(trial)))).join(" ")
    };
    let delivered = |times: Range<f64>| mean(&|trial| trial.course.rate(times.clone())) / 1e6;
    let delay = |trial: &Figures, part| trial.course.quantile(measured.clone(), part, |it| it.delay);
    let mut text = format!("{:.1} MB/s delivered", delivered(measured.clone()));
    text.extend(phases.windows(2).map(|it| format!(", {:.1} from {} s", delivered(it[0]..it[1]), it[0])));
    if let Some(rate) = rate {
        let receipt = |trial: &Figures| trial.course.quantile(measured.clone(), 1.0, |it| it.receipt);
        text += &format!(
            "; {} held {:.0} MB/s; p99 {}, mean {:.2}; p50 {:.2}; longest slumps {}",
            trials.iter().filter(|trial| delay(trial, 0.99) <= 2.0 && receipt(trial) <= 2.0).count(),
            rate / 1e6,
            each(&|trial| delay(trial, 0.99)),
            mean(&|trial| delay(trial, 0.99)),
            mean(&|trial| delay(trial, 0.5)),
            each(&|trial| trial.course.longest_slump(measured.clone(), rate)),
        );
    }
    format!(
        "{text}; {:.2} network bytes, {:.1}% repeated, {:.1} switches, {} updates refused",
        mean(&|trial| trial.network),
        mean(&|trial| trial.repeated * 100.0),
        mean(&|trial| trial.switches.len() as f64),
        trials.iter().map(|trial| trial.refused_updates).sum::<usize>(),
    )
}
