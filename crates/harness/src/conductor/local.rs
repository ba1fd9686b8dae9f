//! One whole trial on this machine, from an empty folder to a finished record.

use std::cell::Cell;
use std::collections::VecDeque;
use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, bail};
use futures_util::future::try_join_all;
use retune_client::status::Status;
use retune_client::{Client, SourceOptions};

use super::follower::Follower;
use super::overtime::Overtime;
use super::{Conductor, submit};
use crate::clients::gate::Gate;
use crate::progress::{Observer, Progress};
use crate::record::{CONDUCTOR, Event, Log};
use crate::rig::{Machine, Rig, Saboteur};
use crate::timetable::{Clock, sleep, unix_now};
use crate::trial::Trial;
use crate::who::Role;

/// Seconds for the cluster to assemble and take the program.
const STARTING_PATIENCE: f64 = 180.0;
/// Seconds between readings of processor time and memory.
const READING: f64 = 0.25;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Manner {
    /// To the end of the stream, however late.
    Complete,
    /// Only for as long as the rate might still be sustained.
    Hopeful,
    /// With sources that keep about a second ahead of the output, whatever the clock says.
    Probe,
}

/// Leaves the record in `records`, where the trial's scenario must already be. Returns the hold, with any overtime.
pub fn conduct(
    trial: &Trial,
    manner: Manner,
    machine: &Machine,
    records: &Path,
    observer: &Observer,
) -> Result<f64> {
    let work = || {
        let rig = Rig::new(trial, machine, records)?;
        let local = Local { trial, manner, rig: &rig, records, observer };
        crate::runtime()?.block_on(local.run())
    };
    // The rig changes the cores and the network of its thread, and its processes die with that thread.
    std::thread::scope(|scope| scope.spawn(work).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

struct Local<'a> {
    trial: &'a Trial,
    manner: Manner,
    rig: &'a Rig<'a>,
    records: &'a Path,
    observer: &'a Observer<'a>,
}

impl Local<'_> {
    async fn run(&self) -> Result<f64> {
        self.rig.start_cluster()?;
        let client = tokio::select! {
            client = self.assemble() => client?,
            Err(failure) = self.guard_start() => return Err(failure),
        };
        if self.manner == Manner::Probe {
            Gate::of(self.records).open_to(0)?;
        }
        let job = &self.trial.job;
        let start = unix_now() + 1.0 + 0.02 * (job.sources.len() + job.consumers.len()) as f64;
        let log = Log::open(self.records, CONDUCTOR, Clock::starting_at(start))?;
        log.note(Event::Began { unix_time: start });
        log.note(self.rig.setting());
        let mut overtime = Overtime::new(self.trial, self.records)?;
        self.rig.start_clients(start)?;

        let conductor = Conductor::new(self.trial, &client, &log);
        let (switched, updated, struck) = (Cell::new(None), Cell::new(None), Cell::new(None));
        let agenda = async {
            let switches =
                async { conductor.request_switches().await.map(|()| switched.set(Some(log.clock.now()))) };
            let faults = try_join_all(self.rig.saboteurs().map(|saboteur| saboteur.run(&conductor)));
            let faults = async { faults.await.map(|_| struck.set(Some(log.clock.now()))) };
            let updates = async { conductor.request_updates().await.map(|last| updated.set(Some(last))) };
            tokio::try_join!(switches, updates, faults, self.rig.disturb(&log))?;
            std::future::pending().await
        };
        let statuses = File::create(self.records.join("statuses.ndjson"))?;
        let keep = |status: &Status| {
            let line = serde_json::json!({ "at": log.clock.now(), "status": status }).to_string() + "\n";
            (&statuses).write_all(line.as_bytes()).expect("the record is being written to the same folder");
        };
        let outcome = tokio::select! {
            failure = agenda => failure,
            outcome = self.follow(&conductor, &mut overtime, &switched, &updated, &struck) => outcome,
            () = conductor.observe(keep) => Ok(()),
        };
        self.keep_last_words(&client).await?;
        outcome.map(|()| overtime.load().hold)
    }

    async fn assemble(&self) -> Result<Client> {
        let client = loop {
            if let Ok(client) = Client::open(self.rig.cluster_file()).await {
                break client;
            }
            sleep(0.05).await;
        };
        let up = |status: Status| status.nodes.iter().filter(|node| node.state == "up").count();
        while client.status().await.map_or(0, up) < self.trial.scenario.cluster.nodes {
            sleep(0.05).await;
        }
        if self.rig.saboteurs().any(|saboteur| saboteur.wants_earlier_run()) {
            self.earlier_run(&client).await.context("in the earlier run")?;
        }
        submit(self.trial, &client).await?;
        Ok(client)
    }

    /// The same program on other samples, so that the disks hold other bytes for the same positions.
    async fn earlier_run(&self, client: &Client) -> Result<()> {
        const FRAMES: u64 = 8;
        let other = self.trial.with_other_samples();
        submit(&other, client).await?;
        let feed = async |tap: &crate::job::Tap| {
            let options = SourceOptions { range: tap.range(), ..SourceOptions::default() };
            let mut source = client.source(&other.job.graph().inputs[tap.endpoint].name, options).await?;
            source.send(other.block(tap, 0..other.job.tokens_in(tap, FRAMES).start)).await?;
            source.flush().await
        };
        try_join_all(other.job.sources.iter().map(feed)).await?;
        for saboteur in self.rig.saboteurs().filter(Saboteur::wants_earlier_run) {
            saboteur.save_disks().await?;
        }
        Ok(client.stop_discarding_unread().await?)
    }

    /// Returns only if the start goes wrong.
    async fn guard_start(&self) -> Result<()> {
        let clock = Clock::starting_at(unix_now());
        while clock.now() < STARTING_PATIENCE {
            self.observer.check_for_interruption()?;
            if let Some(death) = self.rig.deaths().first().and_then(Event::news) {
                bail!("the cluster did not start: {death}");
            }
            sleep(0.05).await;
        }
        bail!("the cluster was not ready after {STARTING_PATIENCE} s")
    }

    /// Returns when the trial is over. The cells say when the switches and the faults were all done, and from where the
    /// last update holds.
    async fn follow(
        &self,
        conductor: &Conductor<'_>,
        overtime: &mut Overtime,
        switched: &Cell<Option<f64>>,
        updated: &Cell<Option<u64>>,
        struck: &Cell<Option<f64>>,
    ) -> Result<()> {
        let log = conductor.log;
        let mut follower = Follower::new(self.trial, self.records);
        let (mut pacer, mut read) = (Pacer::default(), f64::MIN);
        loop {
            self.observer.check_for_interruption()?;
            self.rig.deaths().into_iter().for_each(|death| log.note(death));
            let now = log.clock.now();
            let may_be_late = self.trial.scenario.faults.iter().any(|fault| fault.when_safe);
            let is_struck = !may_be_late || struck.get().is_some();
            overtime.review(now, switched.get().and(updated.get()).filter(|_| is_struck))?;
            let load = overtime.load();
            for event in follower.catch_up()? {
                if let Event::Received { .. } = event {
                    conductor.output_came();
                }
                event.news().into_iter().for_each(|news| self.observer.tell(Progress::News(now, news)));
            }
            if now >= read + READING {
                read = now;
                self.rig.measure(log);
                let delivered =
                    follower.position(Role::Consumer) as f64 * self.trial.job.bytes_per_position();
                let delay = (self.manner != Manner::Probe).then(|| follower.lag(Role::Consumer, now));
                self.observer.tell(Progress::Running { now, end: load.window().end, delivered, delay });
            }
            let abandoned = match self.manner {
                Manner::Complete => None,
                Manner::Hopeful => follower.lost_cause(now),
                Manner::Probe => {
                    Gate::of(self.records).open_to(pacer.frames(
                        self.trial,
                        now,
                        follower.position(Role::Consumer),
                        conductor.unit_frames(),
                    ))?;
                    (now > load.window().end).then_some("it was a probe")
                }
            };
            abandoned.into_iter().for_each(|why| log.note(Event::Abandoned { why: why.into() }));
            // A fault that waits for a switch that never comes must not keep the trial going for ever.
            let calm = struck.get().unwrap_or(self.trial.scenario.latest_fault()).max(load.window().end);
            let finished = follower.is_finished() && (switched.get().is_some() || now > follower.moved + 2.0);
            if abandoned.is_some() || finished || now > follower.moved.max(calm) + load.patience {
                self.rig.measure(log);
                return Ok(());
            }
            sleep(0.005).await;
        }
    }

    /// What the cluster had to say for itself, for whoever looks into a failure.
    async fn keep_last_words(&self, client: &Client) -> Result<()> {
        let words =
            async { client.overview().await.map_or((None, None), |(status, why)| (Some(status), why)) };
        let (status, why) = tokio::time::timeout(super::STATUS_PATIENCE, words).await.unwrap_or_default();
        std::fs::write(self.records.join("status.json"), serde_json::to_string_pretty(&status)?)?;
        Ok(std::fs::write(self.records.join("why.json"), serde_json::to_string_pretty(&why)?)?)
    }
}

/// Keeps as much in flight as came out in the last second: enough to fill the cluster, and too little for
/// ingress to crowd out the arithmetic.
#[derive(Default)]
struct Pacer(VecDeque<(f64, u64)>);

impl Pacer {
    fn frames(&mut self, trial: &Trial, now: f64, delivered: u64, unit_frames: u64) -> u64 {
        let (cluster, frame) = (&trial.scenario.cluster, delivered / trial.job.graph().frame);
        self.0.push_back((now, frame));
        while self.0.pop_front_if(|(time, _)| *time < now - 1.0).is_some() {}
        let units = 2 * (cluster.nodes * cluster.cores) as u64 + 4;
        frame + frame.saturating_sub(self.0[0].1).max(units * unit_frames)
    }
}
