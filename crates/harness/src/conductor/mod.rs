//! Plays the operator: submits the program, asks for switches and updates, and writes down what the cluster shows.

mod follower;
mod local;
mod overtime;

use std::cell::Cell;
use std::collections::{BTreeSet, HashMap};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use retune_client::status::Status;
use retune_client::{Client, DEFAULT_SUBSCRIPTION, NodeSelection, SubmitOptions, Switch, Target};
use retune_compiler::Epoch;
use retune_compiler::{Crew, Plan};
use retune_graph::Position;
use tokio::sync::watch;

pub use local::{Manner, conduct};

use crate::record::{Event, Log};
use crate::scenario::{Moment, SwitchStep};
use crate::timetable::{FaultClock, sleep};
use crate::trial::Trial;
use crate::who::{Role, Who};

const STATUS_PATIENCE: Duration = Duration::from_secs(1);

pub struct Conductor<'a> {
    trial: &'a Trial,
    client: &'a Client,
    pub log: &'a Log,
    pub fault_clock: FaultClock,
    /// The latest requested switch, and how far it has come.
    moment: watch::Sender<(usize, SwitchStep)>,
    leader: Cell<u32>,
}

pub async fn submit(trial: &Trial, client: &Client) -> Result<()> {
    let cluster = &trial.scenario.cluster;
    let options = SubmitOptions {
        fixed_tables: cluster.fixed_tables,
        lead: Duration::from_secs_f64(cluster.lead),
        dealing: cluster.dealing,
        tune: cluster.tuner,
        first_plan: Switch { to: target(trial, client, cluster.plan.as_deref())?, ..Switch::default() },
        ..SubmitOptions::default()
    };
    client
        .submit(&trial.program()?, options)
        .await
        .map(drop)
        .context("the cluster would not take the program")
}

/// A plan file, a layout by name, or else the cluster's own choice.
fn target(trial: &Trial, client: &Client, plan: Option<&str>) -> Result<Target> {
    Ok(match plan {
        Some(file) if Path::new(file).is_file() => {
            let plan = Plan::parse(&std::fs::read_to_string(file)?, trial.job.graph());
            Target::Plan(by_name(plan.with_context(|| format!("cannot use the plan {file}"))?, client))
        }
        Some(layout) => Target::Layout(layout.into()),
        None => Target::Best,
    })
}

/// In a scenario's plan file, 3 is `node3`, as in its faults. The cluster numbers nodes in the order in which they joined.
fn by_name(mut plan: Plan, client: &Client) -> Plan {
    let view = client.view();
    for piece in &mut plan.pieces {
        let Crew::Teams(teams) = &mut piece.crew else { continue };
        for node in teams.iter_mut().flat_map(|team| &mut team.shards).flat_map(|shard| &mut shard.nodes) {
            *node = view.roster.find(&Role::Node.number(node.0 as usize).to_string()).unwrap_or(*node);
        }
    }
    plan
}

impl<'a> Conductor<'a> {
    pub fn new(trial: &'a Trial, client: &'a Client, log: &'a Log) -> Conductor<'a> {
        Conductor {
            trial,
            client,
            log,
            fault_clock: FaultClock::new(log.clock),
            moment: watch::Sender::new((0, SwitchStep::Retire)),
            leader: Cell::new(0),
        }
    }

    /// Goes on for as long as it is awaited. `keep` sees every status that is read.
    pub async fn observe(&self, keep: impl Fn(&Status)) {
        tokio::join!(self.watch_plans(), self.watch_status(keep));
    }

    /// The view is pushed to every client, so looking often costs the cluster nothing.
    async fn watch_plans(&self) {
        let mut seen = self.client.view().plans.log.last().map_or(Epoch(0), |plan| plan.epoch);
        let mut in_force = BTreeSet::from([seen]);
        loop {
            let view = self.client.view();
            for plan in &view.plans.log {
                if plan.epoch > seen {
                    seen = plan.epoch;
                    in_force.insert(seen);
                    self.log.note(Event::Epoch { epoch: plan.epoch, cut: plan.cut.0 });
                    self.advance(SwitchStep::Prepare, SwitchStep::Commit);
                }
            }
            let is_gone = |&epoch: &Epoch| view.plans.log.iter().all(|plan| plan.epoch != epoch);
            in_force.extract_if(.., is_gone).for_each(|epoch| self.log.note(Event::Retired { epoch }));
            sleep(0.003).await;
        }
    }

    async fn watch_status(&self, keep: impl Fn(&Status)) {
        let mut work = WorkCount::default();
        loop {
            if let Ok(Ok(status)) = tokio::time::timeout(STATUS_PATIENCE, self.client.latest_status()).await {
                self.leader.set(status.controller_pid);
                self.log.note(work.add(&status));
                keep(&status);
                let (single_copies, waiting_for) = (status.single_copies, status.waiting_for.clone());
                self.log.note(Event::Status { single_copies, waiting_for });
                let subscriptions = status.run.iter().flat_map(|run| &run.subscriptions);
                let has = |name: &str| subscriptions.clone().any(|subscription| subscription.name == name);
                let mut consumers = Role::Consumer.first(self.trial.job.consumers.len());
                if has(DEFAULT_SUBSCRIPTION) && consumers.all(|who| has(&who.to_string())) {
                    // It has held the output until each had its own. If this fails, the next round tries again.
                    let _ =
                        tokio::time::timeout(STATUS_PATIENCE, self.client.unsubscribe(DEFAULT_SUBSCRIPTION))
                            .await;
                }
            }
            sleep(0.25).await;
        }
    }

    pub async fn request_switches(&self) -> Result<()> {
        let Some(switches) = &self.trial.scenario.switches else { return Ok(()) };
        let mut plans = switches.plans.iter().cycle();
        for number in 1..=switches.count {
            let to = target(self.trial, self.client, plans.next().map(String::as_str))?;
            let switch = Switch {
                to,
                stop_the_world: switches.stop_the_world,
                force: !switches.refusable,
                without: Vec::new(),
            };
            self.log.clock.until(switches.first + (number - 1) as f64 * switches.every).await;
            self.enter(number, SwitchStep::Prepare);
            match self.client.switch(switch).await {
                Ok(_) => {
                    // The reply may overtake the view, whose news must be put down to this switch.
                    let commit = self.reach(Moment { switch: number, step: SwitchStep::Commit });
                    let _ = tokio::time::timeout(STATUS_PATIENCE, commit).await;
                    self.enter(number, SwitchStep::Retire);
                }
                Err(error) => self.failed(format!("switch {number}"), error),
            }
        }
        Ok(())
    }

    /// Returns the furthest position from which one holds.
    pub async fn request_updates(&self) -> Result<u64> {
        let Some(updates) = &self.trial.scenario.updates else { return Ok(0) };
        let mut furthest = 0;
        for number in 1..=updates.count {
            let trial = self.trial.clone();
            let (table, bytes) = tokio::task::spawn_blocking(move || trial.update(number)).await??;
            self.log.clock.until(updates.first + (number - 1) as f64 * updates.every).await;
            let asked = self.log.clock.now();
            let at = updates.ahead.map(|ahead| Position(self.trial.timetable.position(asked + ahead) as u64));
            match self.client.set_table(&self.trial.job.graph()[table].name, bytes, "a scenario", at).await {
                Ok(from) => {
                    let from = at.unwrap_or(from).0;
                    furthest = furthest.max(from);
                    self.log.note(Event::Updated { number, asked, from });
                }
                Err(error) => self.failed(format!("update {number}"), error),
            }
        }
        Ok(furthest)
    }

    /// Returns once the switches have come so far, or further.
    pub async fn reach(&self, moment: Moment) {
        let _ = self.moment.subscribe().wait_for(|&now| now >= (moment.switch, moment.step)).await;
    }

    /// Tells it that a consumer has just got something.
    pub fn output_came(&self) {
        self.advance(SwitchStep::Commit, SwitchStep::Overlap);
    }

    /// How many frames the longest unit of the newest plan spans.
    pub fn unit_frames(&self) -> u64 {
        let view = self.client.view();
        let spans = view.plans.log.last().into_iter().flat_map(|it| &it.plan.pieces).map(|piece| piece.span);
        spans.max().map_or(1, |span| span.div_ceil(self.trial.job.graph().frame))
    }

    /// The process of the controller that last answered.
    pub fn leader(&self) -> u32 {
        self.leader.get()
    }

    /// Never older than this call.
    pub async fn status(&self) -> Option<Status> {
        self.client.status().await.ok()
    }

    /// Takes a node out of service, or puts it back.
    pub async fn drain(&self, node: Who, out: bool) {
        let name = node.to_string();
        let selection = NodeSelection::node(&name);
        let outcome =
            if out { self.client.drain(selection).await } else { self.client.undrain(selection).await };
        outcome.unwrap_or_else(|error| self.failed(format!("the drain of {node}"), error));
    }

    fn advance(&self, from: SwitchStep, to: SwitchStep) {
        let (number, step) = *self.moment.borrow();
        if step == from {
            self.enter(number, to);
        }
    }

    fn enter(&self, number: usize, step: SwitchStep) {
        self.log.note(Event::Switch { number, step });
        self.moment.send_replace((number, step));
    }

    fn failed(&self, what: String, error: retune_client::Error) {
        self.log.note(Event::RequestFailed { what, why: error.to_string() });
    }
}

/// Busy and wasted seconds of each life of each node, since a node's counters restart with it.
#[derive(Default)]
struct WorkCount(HashMap<(String, u32), (Duration, Duration)>);

impl WorkCount {
    fn add(&mut self, status: &Status) -> Event {
        for node in &status.nodes {
            let (busy, wasted) = self.0.entry((node.name.clone(), node.pid)).or_default();
            (*busy, *wasted) = (node.usage.busy.max(*busy), node.usage.wasted.max(*wasted));
        }
        let done = self.0.values().map(|life| life.0.as_secs_f64()).sum();
        Event::Work { done, repeated: self.0.values().map(|life| life.1.as_secs_f64()).sum() }
    }
}
