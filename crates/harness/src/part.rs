//! The parts of a trial, to be started one by one against a cluster that may span many machines.
//!
//! All are given the same scenario, seed and start time, and never talk to each other. Their records
//! are then put in one folder, from which the report is made.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use retune_client::status::Status;
use retune_client::{Client, ClusterFile};
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};

use crate::clients::{consumer, source::Sender};
use crate::conductor::{Conductor, submit};
use crate::disturbance::Disturbance;
use crate::judge::Audit;
use crate::outside::cores::Cores;
use crate::outside::usage;
use crate::record::{self, CONDUCTOR, Entry, Event, Log};
use crate::report::Report;
use crate::scenario::Load;
use crate::signalled::SignalledNodes;
use crate::timetable::{Clock, sleep};
use crate::trial::Trial;
use crate::who::{Role, Who};

/// The bytes a second that one thread can encrypt and send with half of its time to spare.
const RATE_A_THREAD: f64 = 500e6;
const MAX_THREADS: usize = 8;

pub struct Part<'a> {
    pub trial: &'a Trial,
    pub records: &'a Path,
    /// The Unix time at which the first sample falls due.
    pub start: f64,
}

impl Part<'_> {
    /// A source or a consumer. With `other_bytes`, a source first tries to replace what it sent before.
    pub fn client(
        &self,
        who: Who,
        cluster: &ClusterFile,
        host: Option<&str>,
        other_bytes: bool,
    ) -> Result<()> {
        let Part { trial, records, .. } = *self;
        let known = who.role.is_client() && trial.everyone(who.role).any(|other| other == who);
        ensure!(known, "the scenario has no source or consumer called {who}");
        let log = &self.log(who)?;
        let work = async {
            if who.role == Role::Consumer {
                return consumer::run(trial, who.number, cluster, records, log).await;
            }
            let sender = Sender { trial, number: who.number, cluster, host, records, log };
            if other_bytes {
                sender.forge().await?;
            }
            if trial.scenario.cluster.suppliers > 0 { sender.supply().await } else { sender.run().await }
        };
        let outcome = self.runtime_for(who)?.block_on(work);
        outcome.inspect_err(|error| log.note(Event::Rejected { client: who, why: format!("{error:#}") }))
    }

    /// A fast source sends on several links at once. A slow one is cheaper on one thread.
    fn runtime_for(&self, who: Who) -> std::io::Result<Runtime> {
        let may_send = |number| {
            who.role == Role::Source && (number == who.number || self.trial.scenario.cluster.suppliers > 0)
        };
        let taps = self.trial.job.sources.iter().enumerate().filter(|&(number, _)| may_send(number));
        match taps
            .map(|(_, tap)| (self.trial.rate_of(tap) / RATE_A_THREAD).ceil() as usize)
            .max()
            .unwrap_or(0)
        {
            0 | 1 => crate::runtime(),
            threads => {
                Builder::new_multi_thread().worker_threads(threads.min(MAX_THREADS)).enable_all().build()
            }
        }
    }

    /// Submits the program unless it `is_submitted`, asks for the switches and notes every new plan, until the run has ended.
    pub fn conductor(&self, cluster: &ClusterFile, is_submitted: bool) -> Result<()> {
        let advice = "pass --undisturbed, and impose them by other means";
        ensure!(self.trial.scenario.faults.is_empty(), "faults need a cluster of our own; {advice}");
        let log = self.log(CONDUCTOR)?;
        crate::runtime()?.block_on(async {
            let client = Client::connect(cluster).await?;
            if !is_submitted {
            let began = log.clock.now();
            submit(self.trial, &client).await?;
            let took = log.clock.now() - began;
            ensure!(log.clock.now() < 0.0, "submitting took {took:.1} s; give a later --start");
            log.note(Event::Setting { cores: 0, notes: vec![format!("submitting took {took:.1} s")] });
}
ensure!(client.status().await?.run.is_some(), "no program is running; leave out --submitted");
            let (conductor, load) = (Conductor::new(self.trial, &client, &log), &self.trial.scenario.load);
            let agenda = async {
                tokio::try_join!(conductor.request_switches(), conductor.request_updates())?;
                log.clock.until(load.window().end).await;
                while !client.status().await.is_ok_and(|status| is_over(&status)) {
                    sleep(0.25).await;
                }
                Ok(())
            };
            tokio::select! {
                outcome = agenda => outcome,
                () = conductor.observe(|_| ()) => Ok(()),
                () = until_stuck(&client, &log, load) => bail!("the run has stopped moving, short of its end"),
            }
        })
    }

    /// Measures these processes and this machine's network, until the measured part is over. The machine's
    /// cores count as the cluster's unless all the processes are clients.
    pub fn meter(&self, processes: &[(Who, u32)], interface: Option<&str>) -> Result<()> {
        ensure!(!processes.is_empty(), "name the processes to measure, as in --watch node3=PID");
        let machine = processes[0].0.to_string();
        let log = self.log(format_args!("meter-{machine}"))?;
        let serves = processes.iter().any(|(who, _)| !who.role.is_client());
        log.note(Event::Setting {
            cores: if serves { Cores::inherited()?.0.len() } else { 0 },
            notes: vec![],
        });
        while log.clock.now() < self.trial.scenario.load.window().end + 1.0 {
            for &(who, pid) in processes {
                usage::of_process(pid).into_iter().for_each(|usage| log.note(Event::usage(who, usage)));
            }
            let counts = |name: &str| interface.is_none_or(|only| only == name);
            log.note(Event::Network { machine: machine.clone(), bytes: usage::of_network(counts) });
            let bytes = usage::of_network(|name| counts(name) && name != "lo");
            log.note(Event::Crossing { machine: machine.clone(), bytes });
            std::thread::sleep(std::time::Duration::from_millis(250));
        }
        Ok(())
    }

    /// Plays the scenario's slowdowns and pauses on the nodes among these processes, until the measured part is over.
    pub fn disturber(&self, processes: &[(Who, u32)]) -> Result<()> {
        ensure!(!processes.is_empty(), "name the nodes to disturb, as in --watch node3=PID");
        let log = self.log(format_args!("disturber-{}", processes[0].0))?;
        let disturbance = Disturbance { trial: self.trial, brakes: &SignalledNodes::among(processes)? };
        crate::runtime()?.block_on(async {
            // A signal that ended this process at once could leave a node stopped.
            let (mut interrupt, mut terminate) =
                (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
            tokio::select! {
                outcome = async { log.clock.until(0.0).await; disturbance.play(&log).await } => outcome,
                () = log.clock.until(self.trial.scenario.load.window().end) => Ok(()),
                _ = interrupt.recv() => bail!("interrupted"),
                _ = terminate.recv() => bail!("terminated"),
            }
        })
    }

    fn log(&self, writer: impl std::fmt::Display) -> Result<Log> {
        Log::open(self.records, writer, Clock::starting_at(self.start))
    }
}

/// Only submits the program, so that the start can be chosen once the tables have spread.
pub fn submitter(trial: &Trial, cluster: &ClusterFile) -> Result<()> {
    crate::runtime()?.block_on(async { submit(trial, &Client::connect(cluster).await?).await })
}

/// A run has ended with its input, but its consumers may still be reading.
fn is_over(status: &Status) -> bool {
    let mut subscriptions = status.run.iter().flat_map(|run| &run.subscriptions);
    status.state == "ended" && !subscriptions.any(|subscription| subscription.connected)
}

/// Returns once the floor has stood still for the scenario's patience, after the load has ended.
async fn until_stuck(client: &Client, log: &Log, load: &Load) {
    log.clock.until(load.window().end).await;
    loop {
        let floor = client.view().marks.floor;
        sleep(load.patience).await;
        if client.view().marks.floor == floor {
            return;
        }
    }
}

/// The report on all the records under a folder, the checkers' among them.
pub fn report(trial: &Trial, records: &Path) -> Result<Report> {
    let mut record = record::merge(records)?;
    let (sources, consumers) = (trial.job.sources.len(), trial.job.consumers.len());
    let fits = record.iter().all(|entry| match entry.event {
        Event::Acknowledged { source, .. } | Event::Adopted { source, .. } => source < sources,
        Event::Received { consumer, .. } => consumer < consumers,
        _ => true,
    });
    ensure!(fits, "the records under {} are of another scenario", records.display());
    let was_disturbed =
        record.iter().any(|it| matches!(it.event, Event::Slowed { .. } | Event::Paused { .. }));
    if !was_disturbed && (!trial.scenario.slowdowns.is_empty() || trial.scenario.pauses.is_some()) {
        let notes = vec!["none of the scenario's slowdowns and pauses took place".into()];
        record.push(Entry { at: 0.0, event: Event::Setting { cores: 0, notes } });
    }
    Ok(Report::new(trial, &record, &record, Audit::default()))
}
