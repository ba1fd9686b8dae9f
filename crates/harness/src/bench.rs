//! A whole benchmark on this machine: the trials that it takes, the check of them all, and the report.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;

use crate::checker::Checker;
use crate::conductor::{Manner, conduct};
use crate::job::Job;
use crate::judge::{Audit, History, Measures};
use crate::outside::folder;
use crate::progress::{Observer, Progress};
use crate::record::{self, Entry, Event};
use crate::report::{Attempt, Report, speed};
use crate::rig::{IN_MEMORY, Machine};
use crate::scenario::{BOUNDLESS, ByteRate, Load, Offer, Scenario};
use crate::search;
use crate::trial::Trial;

/// Seconds of warm-up and of measurement, in a probe and in a trial that only narrows the search.
const PROBE: (f64, f64) = (3.0, 6.0);
const SHORT: (f64, f64) = (5.0, 15.0);

pub struct Bench<'a> {
    machine: &'a Machine,
    observer: &'a Observer<'a>,
    /// Each trial has a folder in it.
    records: &'a Path,
    job: Arc<Job>,
    seed: u64,
    done: Vec<Finished>,
}

struct Finished {
    trial: Trial,
    record: Vec<Entry>,
    attempt: Attempt,
}

impl<'a> Bench<'a> {
    pub fn run(
        scenario: &Scenario,
        seed: u64,
        machine: &'a Machine,
        records: &'a Path,
        observer: &'a Observer<'a>,
    ) -> Result<Report> {
        // Updates fall at other positions in each trial, so one check would not do for all.
        let is_one_trial = matches!(scenario.load.rate, Offer::Fixed(_));
        ensure!(is_one_trial || scenario.updates.is_none(), "updates need a fixed rate, as in --rate 1GB/s");
        let job = Arc::new(Job::new(scenario)?);
        let mut bench = Bench { machine, observer, records, job, seed, done: vec![] };
        let mut sustained = None;
        match scenario.load.rate {
            Offer::Fixed(rate) => bench.attempt(scenario, rate, Manner::Complete).map(drop)?,
            Offer::FlatOut => bench.attempt(scenario, BOUNDLESS, Manner::Probe).map(drop)?,
            Offer::Share(share) => {
                let rate = ByteRate(share * bench.undisturbed_rate(scenario)?);
                bench.attempt(scenario, rate, Manner::Complete)?;
            }
            Offer::Sustained => {
                if let Some(guess) = scenario.load.guess {
                    sustained = search::around(guess.0, |rate| bench.holds(scenario, rate))?;
                } else if let Some(rate) = bench.narrow(scenario)? {
                    sustained = search::confirm(rate, |rate| bench.holds(scenario, rate))?;
                }
            }
        }
        let mut report = bench.judge(sustained)?;
        report.searched = scenario.load.rate == Offer::Sustained;
        report.passed &= report.rate.is_some() || !report.searched;
        Ok(report)
    }

    /// Where trial number `index` leaves its record.
    pub fn folder(records: &Path, index: usize) -> PathBuf {
        records.join(format!("trial{index}"))
    }

    /// With switches among named plans, that of the slowest plan.
    fn undisturbed_rate(&mut self, scenario: &Scenario) -> Result<f64> {
        let mut calm = Scenario { switches: None, ..scenario.undisturbed() };
        calm.load.steps.clear();
        let mut plans: Vec<_> =
            scenario.switches.iter().flat_map(|it| it.plans.iter().cloned().map(Some)).collect();
        plans.sort();
        plans.dedup();
        calm.cluster.tuner &= plans.is_empty();
        plans.extend(plans.is_empty().then(|| scenario.cluster.plan.clone()));
        plans.into_iter().try_fold(f64::MAX, |slowest, plan| {
            calm.cluster.plan = plan;
            Ok(slowest.min(self.narrow(&calm)?.context("the undisturbed cluster held no rate at all")?))
        })
    }

    /// The highest rate that short trials hold.
    fn narrow(&mut self, scenario: &Scenario) -> Result<Option<f64>> {
        let probe = self.attempt(&shortened(scenario, PROBE), BOUNDLESS, Manner::Probe)?.delivered_rate;
        let short = shortened(scenario, SHORT);
        search::narrow(probe, |rate| self.holds(&short, rate))
    }

    fn holds(&mut self, scenario: &Scenario, rate: f64) -> Result<bool> {
        Ok(self.attempt(scenario, ByteRate(rate), Manner::Hopeful)?.shortfalls.is_empty())
    }

    fn attempt(&mut self, scenario: &Scenario, rate: ByteRate, manner: Manner) -> Result<&Attempt> {
        let offered_rate = (manner != Manner::Probe).then_some(rate.0);
        let heading = offered_rate.map_or("probing".into(), |rate| format!("offering {}", speed(rate)));
        self.observer.tell(Progress::Heading(heading));

        // Clients read the scenario from a file, so the trial is made from that same file.
        let folder = Bench::folder(self.records, self.done.len());
        let overtime = if manner == Manner::Complete { scenario.load.overtime } else { 0.0 };
        let load = Load { rate: Offer::Fixed(rate), overtime, ..scenario.load.clone() };
        std::fs::create_dir_all(self.records)?;
        std::fs::create_dir(&folder)
            .with_context(|| format!("cannot make {}; name a new folder", folder.display()))?;
        let write_trial = |load| {
            let file = record::scenario_file(&folder);
            std::fs::write(&file, toml::to_string(&Scenario { load, ..scenario.clone() })?)?;
            Trial::new(Scenario::read(&file)?, self.job.clone(), self.seed)
        };
        let trial = write_trial(load.clone())?;

        // The nodes may swamp the disk, and a client that waited for it to take a line would spoil the timing.
        let live = TempDir::with_prefix_in("retune-live-", IN_MEMORY).or_else(|_| TempDir::new())?;
        folder::copy(&folder, live.path())?;
        let outcome = conduct(&trial, manner, self.machine, live.path(), self.observer);
        let hold = folder::copy(live.path(), &folder).and(outcome)?;
        let trial = write_trial(Load { hold, ..load })?;
        let record = record::merge(&folder)?;
        let history = History::new(&trial, &record);
        let delivered_rate = history.delivered_rate();
        let shortfalls = if manner == Manner::Probe { vec![] } else { Measures::of(&history).shortfalls };
        let attempt = Attempt { offered_rate, delivered_rate, hold, shortfalls };
        self.observer.tell(Progress::Outcome(attempt.to_string()));
        self.done.push(Finished { trial, record, attempt });
        Ok(&self.done[self.done.len() - 1].attempt)
    }

    /// All trials have the same samples, so one run in this process checks every output of them all.
    /// The figures are those of the trial that `sustained` a rate, or else of the last.
    fn judge(&self, sustained: Option<f64>) -> Result<Report> {
        self.observer.tell(Progress::Heading("checking every output".into()));
        let mut others: Vec<&Finished> = self.done.iter().collect();
        let chosen =
            others.iter().rposition(|it| sustained.is_none() || it.attempt.offered_rate == sustained);
        let chosen = others.remove(chosen.expect("there was a trial"));
        let reached = self.done.iter().flat_map(|it| &it.record).filter_map(|entry| match &entry.event {
            Event::Got(got) => {
                Some(self.job.frame_of(&self.job.consumers[got.consumer], got.tokens.start) + 1)
            }
            _ => None,
        });
        let folder = self.records.join("answers");
        let checker =
            Checker { trial: &chosen.trial, frames: reached.max().unwrap_or(0), record: &chosen.record };
        checker.run(Default::default(), &self.machine.cores, &folder, self.observer)?;
        let answers = record::merge(&folder)?;

        let mut audit = Audit::default();
        others.iter().for_each(|it| audit.absorb(Audit::of(&History::new(&it.trial, &it.record), &answers)));
        let trials = self.done.iter().map(|it| it.attempt.clone()).collect();
        Ok(Report { trials, ..Report::new(&chosen.trial, &chosen.record, &answers, audit) })
    }
}

fn shortened(scenario: &Scenario, (warm_up, hold): (f64, f64)) -> Scenario {
    let (warm_up, hold) = (warm_up.min(scenario.load.warm_up), hold.min(scenario.load.hold));
    Scenario { load: Load { warm_up, hold, ..scenario.load.clone() }, ..scenario.clone() }
}
