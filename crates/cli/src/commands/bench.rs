//! `retune bench`

use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;

use anyhow::Context;
use miette::{IntoDiagnostic, Result, bail};
use retune_client::view::Dealing;
use retune_harness::checker::{Checker, Share};
use retune_harness::job::Job;
use retune_harness::outside::cores::Cores;
use retune_harness::part::{self, Part};
use retune_harness::report::Report;
use retune_harness::scenario::{ByteRate, Offer, Scenario};
use retune_harness::trial::Trial;
use retune_harness::who::{self, Who};
use retune_harness::{Machine, bench, record};
use tempfile::TempDir;

use crate::cluster::ClusterArgs;
use crate::display::{explain, watching};
use crate::log::{note, say};
use crate::program::{assignment, expect_one_value_each};
use crate::text::print;

#[derive(clap::Args)]
pub struct Bench {
    /// The scenario file
    scenario: PathBuf,
    /// Picks the samples, the victims and every schedule [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
    /// Report every second as well
    #[arg(long)]
    timeline: bool,
    /// Keep the records and logs in this folder [default: only after a failure]
    #[arg(long, value_name = "DIR")]
    records: Option<PathBuf>,
    /// Use only these cores, as in 0-15 [default: all that this process may]
    #[arg(long)]
    cores: Option<Cores>,
    /// Put data folders on disk under this one [default: the temporary folder]
    #[arg(long, value_name = "DIR")]
    scratch: Option<PathBuf>,
    #[command(flatten)]
    changes: Changes,
    #[command(flatten)]
    apart: Apart,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Variants of the scenario")]
struct Changes {
    /// Such as 500MB/s, or 70% of the undisturbed rate, `flat-out`, or `sustained` to search for it
    #[arg(long)]
    rate: Option<Offer>,
    /// Start the search at this rate, with trials of full length only. A guess within 5% takes two
    #[arg(long, value_name = "RATE")]
    guess: Option<ByteRate>,
    /// The most p99 delay at which a rate counts as held [default: 2]
    #[arg(long, value_name = "SECONDS")]
    max_p99: Option<f64>,
    /// Leave out slowdowns, pauses and faults
    // Shows what the disturbances cost: in memory, the main job sustained 3.34 GB/s without them and 2.21
    // with (docs/performance.md). Off because they are what a scenario tests. Turn it on to find the most
    // that the nodes carry. journal/harness.md describes the drift that it leaves out.
    #[arg(long)]
    undisturbed: bool,
    /// Keep data folders in memory
    // The fields of `Cluster` in crates/harness/src/scenario/mod.rs say when to use these three.
    #[arg(long)]
    in_memory: bool,
    /// Encrypt every link, as a cluster from `retune init` does
    #[arg(long)]
    encrypted: bool,
    /// Encrypt every link, and let sources only feed and consumers only read
    #[arg(long)]
    least_rights: bool,
    /// Seconds to measure for. Under 60, a rate does not count as sustained
    #[arg(long, value_name = "SECONDS")]
    hold: Option<f64>,
    /// Seconds before the measured part
    #[arg(long, value_name = "SECONDS")]
    warm_up: Option<f64>,
    /// Use so many nodes
    #[arg(long)]
    nodes: Option<usize>,
    /// Have so many suppliers send the sources' slices, wherever the cluster places them. 0 pins the sources
    #[arg(long)]
    suppliers: Option<usize>,
    /// Start from this layout or plan file
    #[arg(long)]
    plan: Option<String>,
    /// Freeze the plan
    // `no_tune` in submit.rs says when to use this.
    #[arg(long)]
    no_tuner: bool,
    /// How input finds its holders: queue, or ring (without a dealer)
    #[arg(long, value_name = "HOW")]
    dealing: Option<Dealing>,
    /// Send and store all eight bits of every byte, as if the input were too loud to pack
    // Gains nothing but a figure for input that does not pack. Off because the main job sustained 1.61 GB/s
    // on disk with packing, and 1.37 without, in one pair of searches. Turn it on if your input is loud, or
    // floats. See journal/packing.md.
    #[arg(long)]
    no_packing: bool,
    /// Switch by stopping, draining and restarting, as a yardstick
    // `stop_the_world` in switch.rs has its figures.
    #[arg(long)]
    stop_the_world: bool,
    /// Set a parameter of the program
    #[arg(short = 'D', value_name = "NAME=VALUE", value_parser = assignment)]
    defines: Vec<(String, String)>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "One part at a time, against the cluster that -c names")]
struct Apart {
    /// source0, consumer0 and so on, which `clients` lists; submitter, conductor, meter, disturber, checker or report
    #[arg(long, requires_all = ["seed", "records"])]
    role: Option<Role>,
    /// When the first sample falls due, in seconds since 1970
    #[arg(long, requires = "role", value_name = "TIME")]
    start: Option<f64>,
    /// For the conductor: a submitter has submitted the program already
    #[arg(long, requires = "role")]
    submitted: bool,
    /// For a source: the `--host` of the node beside it [default: this machine's name]
    #[arg(long, requires = "role", value_name = "NAME")]
    host: Option<String>,
    /// For a checker: which of how many shares to check, as in 3/8
    #[arg(long, requires = "role")]
    share: Option<Share>,
    /// For a meter or a disturber: a process on this machine, as in node3=4711
    #[arg(long, requires = "role", value_name = "NAME=PID", value_parser = watched)]
    watch: Vec<(Who, u32)>,
    /// For a meter: count only this interface, as a tunnel or a bond shows each byte twice [default: all]
    #[arg(long, requires = "role", value_name = "NAME")]
    interface: Option<String>,
    // The source first tries to replace what was acknowledged, which tests that it cannot. There is nothing
    // to measure. Off because it is a fault, which the conductor turns on when a scenario asks for it. No
    // journal entry covers the flag; journal/one-content-for-ever.md has the rule that it tests.
    #[arg(long, requires = "role", hide = true)]
    other_bytes: bool,
}

#[derive(Clone, Copy)]
enum Role {
    Clients,
    Submitter,
    Conductor,
    Client(Who),
    Meter,
    Disturber,
    Checker,
    Report,
}

impl Bench {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        expect_one_value_each(&self.changes.defines)?;
        let scenario =
            Scenario::read(&self.scenario).and_then(|it| self.changes.apply(it)).map_err(explain)?;
        let seed = self.seed.unwrap_or_else(new_seed);
        let mut machine = Machine::this().map_err(explain)?;
        machine.cores = self.cores.clone().unwrap_or(machine.cores);
        machine.scratch = self.scratch.clone().unwrap_or(machine.scratch);
        if let Some((role, records)) = self.apart.role.zip(self.records.as_deref()) {
            let job = Job::new(&scenario).map_err(explain)?;
            let trial = Trial::new(scenario, Arc::new(job), seed).map_err(explain)?;
            return self.play(role, &trial, records, &machine, cluster);
        }

        let mut temporary = TempDir::with_prefix("retune-records-").into_diagnostic()?;
        let records =
            std::path::absolute(self.records.as_deref().unwrap_or(temporary.path())).into_diagnostic()?;
        let outcome = watching(|observer| bench::Bench::run(&scenario, seed, &machine, &records, observer));
        outcome.and_then(|report| self.print(report)).inspect_err(|_| {
            if bench::Bench::folder(&records, 0).exists() {
                temporary.disable_cleanup(self.records.is_none());
                note!("seed {seed}; records and logs are in {}", records.display());
            }
        })
    }

    fn play(
        &self,
        role: Role,
        trial: &Trial,
        records: &Path,
        machine: &Machine,
        cluster: &ClusterArgs,
    ) -> Result<()> {
        let part = || {
            let start = self.apart.start.context("this role needs --start");
            start.map(|start| Part { trial, records, start }).map_err(explain)
        };
        match role {
            Role::Clients => {
                let clients = who::Role::ALL.into_iter().filter(|role| role.is_client());
                clients.flat_map(|role| trial.everyone(role)).for_each(|who| say!("{who}"));
                Ok(())
            }
            Role::Submitter => part::submitter(trial, &cluster.file()?).map_err(explain),
            Role::Conductor => part()?.conductor(&cluster.file()?, self.apart.submitted).map_err(explain),
            Role::Client(who) => part()?
                .client(who, &cluster.file()?, self.apart.host.as_deref(), self.apart.other_bytes)
                .map_err(explain),
            Role::Meter => part()?.meter(&self.apart.watch, self.apart.interface.as_deref()).map_err(explain),
            Role::Disturber => part()?.disturber(&self.apart.watch).map_err(explain),
            Role::Checker => watching(|observer| {
                std::fs::create_dir_all(records)?;
                let checker = Checker { trial, frames: trial.frames(), record: &record::merge(records)? };
                checker.run(self.apart.share.unwrap_or_default(), &machine.cores, records, observer)
            }),
            Role::Report => self.print(part::report(trial, records).map_err(explain)?),
        }
    }

    fn print(&self, mut report: Report) -> Result<()> {
        report.timeline.retain(|_| self.timeline);
        match self.json {
            true => print(&(serde_json::to_string_pretty(&report).into_diagnostic()? + "\n"))?,
            false => print(&report.to_string())?,
        }
        if !report.passed {
            bail!("a promise was broken, an expectation was missed, or no rate was sustained");
        }
        Ok(())
    }
}

impl Changes {
    fn apply(&self, scenario: Scenario) -> anyhow::Result<Scenario> {
        let mut scenario = if self.undisturbed { scenario.undisturbed() } else { scenario };
        let Scenario { cluster, load, define, switches, .. } = &mut scenario;
        load.rate = self.rate.unwrap_or(load.rate);
        load.guess = self.guess.or(load.guess);
        load.max_p99 = self.max_p99.unwrap_or(load.max_p99);
        load.hold = self.hold.unwrap_or(load.hold);
        load.warm_up = self.warm_up.unwrap_or(load.warm_up);
        cluster.nodes = self.nodes.unwrap_or(cluster.nodes);
        cluster.suppliers = self.suppliers.unwrap_or(cluster.suppliers);
        cluster.plan = self.plan.clone().or(cluster.plan.take());
        cluster.in_memory |= self.in_memory;
        cluster.encrypted |= self.encrypted;
        cluster.least_rights |= self.least_rights;
        cluster.tuner &= !self.no_tuner;
        cluster.dealing = self.dealing.unwrap_or(cluster.dealing);
        cluster.packing &= !self.no_packing;
        anyhow::ensure!(
            switches.is_some() || !self.stop_the_world,
            "--stop-the-world needs a scenario with `switches`"
        );
        switches.iter_mut().for_each(|switches| switches.stop_the_world |= self.stop_the_world);
        define.extend(self.defines.iter().map(|(name, value)| (name.clone(), value.as_str().into())));
        scenario.validate().map(|()| scenario)
    }
}

impl FromStr for Role {
    type Err = &'static str;

    fn from_str(word: &str) -> Result<Role, Self::Err> {
        Ok(match word {
            "clients" => Role::Clients,
            "submitter" => Role::Submitter,
            "conductor" => Role::Conductor,
            "meter" => Role::Meter,
            "disturber" => Role::Disturber,
            "checker" => Role::Checker,
            "report" => Role::Report,
            _ => Role::Client(word.parse().map_err(|_| "see --help for the roles")?),
        })
    }
}

fn watched(word: &str) -> Result<(Who, u32), String> {
    let (name, pid) = assignment(word)?;
    Ok((name.parse()?, pid.parse().map_err(|_| format!("`{pid}` is no process id"))?))
}

/// Short enough to type again.
pub fn new_seed() -> u64 {
    rand::random_range(0..1_000_000)
}
