//! Gives each free core the oldest task that can run, and keeps count of how the work went.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use retune_compiler::Task;
use retune_graph::{Fault, Part, Position};

use super::choice::Choice;
use super::pace::Kind;
use super::{Phase, Work};
use crate::node::serve::Asker;
use crate::node::tables::Tables;
use crate::node::{self, Effect, Outcome};
use crate::report::{PieceUsage, RunningTask, WorkerTime};
use crate::uplink::Uplink;
use crate::{Job, Time};

/// Frames that each finished task lets us fetch, and the most that can be saved up. Overload must not breed traffic.
const FETCH_RATE: f64 = 0.08;
const FETCH_BURST: f64 = 3.0;

pub(super) struct Started {
    pub job: Job,
    pub overtakes: bool,
    kind: Kind,
    work: f64,
    /// What the pace had served when it began.
    served: Duration,
    /// It did not go ahead of an older task.
    was_oldest: bool,
}

#[derive(Default)]
pub(in crate::node) struct Tally {
    pub pieces: BTreeMap<(u64, usize), PieceUsage>,
    pub busy: Duration,
    pub wasted: Duration,
    pub fault: Option<Fault>,
}

pub(in crate::node) struct Made {
    pub job: Job,
    pub task: Arc<Task>,
    pub parts: Vec<Part>,
    pub askers: Vec<Asker>,
}

impl Work {
    pub fn start(&mut self, up: &mut Uplink, tables: &Tables, most_bytes: usize) {
        let view = up.view();
        // Unlike a stale plan, a stale table would be wrong.
        let horizon =
            view.run.as_ref().and_then(|run| run.lead).map_or(Position(u64::MAX), |_| view.marks.horizon);
        let known_until = horizon.min(tables.missing_from.unwrap_or(horizon));
        loop {
            let task = |job| &self.entries[&job].task;
            let can_run = |job| task(job).table_positions.as_ref().is_none_or(|uses| uses.end <= known_until);
            let fits = |job| self.lanes.is_empty() || self.bytes() + self.entries[&job].bytes <= most_bytes;
            let may_take = self.taken() < self.cores;
            let is_free = self.running.len() < self.cores;

            if let Some(job) = self.overtaker(up, can_run) {
                self.run(up, job, tables);
                continue;
            }
            match self.choose(up, can_run, |job| may_take && fits(job)) {
                Some(Choice::Run(job)) if is_free => self.run(up, job, tables),
                Some(Choice::Take(job)) => self.take(up, job),
                _ => return,
            }
        }
    }

    /// Until a core is free.
    pub(super) fn wait(&self) -> Duration {
        let on_cores = self.running.values().filter(|started| !started.overtakes);
        let left = on_cores.map(|started| self.pace.left(started.kind, started.served));
        left.min().filter(|_| self.running.len() >= self.cores).unwrap_or_default()
    }

    /// Until a task that we have claimed will be done.
    pub(super) fn left(&self, job: Job) -> Duration {
        let started = self.running.values().rfind(|started| started.job == job);
        // Reckoned alike before and after the start, or of two claims that cross each could seem the later.
        let unstarted = || self.wait() + self.pace.left(self.entries[&job].kind, self.pace.served);
        started.map_or_else(unstarted, |started| self.pace.left(started.kind, started.served))
    }

    /// The wanted task that has been running for longest.
    pub fn longest_task(&self, now: Time) -> Option<RunningTask> {
        self.running.iter().find_map(|(&ticket, &Started { job, .. })| {
            let entry = self.entries.get(&job).filter(|entry| entry.phase == Phase::Running { ticket })?;
            let (position, elapsed) = (entry.task.positions.start, now.saturating_sub(entry.since));
            Some(RunningTask { epoch: job.epoch, piece: job.task.piece, position, elapsed })
        })
    }

    pub fn meter(&mut self, workers: WorkerTime) {
        self.pace.meter(workers, self.running.len());
    }

    fn run(&mut self, up: &mut Uplink, job: Job, tables: &Tables) {
        self.next_ticket += 1;
        let (ticket, overtakes) = (self.next_ticket, self.running.len() >= self.cores);
        let was_oldest = !self.due(up).into_iter().any(|subscription| self.serves(up, job, subscription))
            || self.ready.first().is_some_and(|&(_, oldest)| oldest == job);
        self.enter(up, job, Phase::Running { ticket });
        self.claim(up, job);
        let entry = &self.entries[&job];
        let (plan, task) = (entry.plan.clone(), entry.task.clone());
        let stage = &plan.graph[plan.plan.pieces[job.task.piece].stages[0]];
        let shape = &plan.graph[stage.writes[0].stream].shape;
        let fraction = shape.region(&task.slice).elements() as f64 / shape.elements() as f64;
        self.running.insert(
            ticket,
            Started {
                job,
                overtakes,
                kind: entry.kind,
                work: (task.positions.end.0 - task.positions.start.0) as f64 * fraction,
                served: self.pace.served,
                was_oldest,
            },
        );
        let given = entry.needs.iter().chain(&entry.carry).cloned().collect();
        let run = up.view().run_id().expect("tasks belong to a run");
        self.out.push_back(Effect::Run(node::Assignment {
            ticket,
            overtakes,
            run,
            plan,
            task,
            given,
            tables: tables.index.clone(),
        }));
    }

    pub fn finished(
        &mut self,
        up: &mut Uplink,
        ticket: u64,
        outcome: Outcome,
        elapsed: Duration,
        processor: Duration,
    ) -> Option<Made> {
        let Started { job, work, was_oldest, .. } =
            self.running.remove(&ticket).expect("only tasks that were started finish");
        self.tally.busy += elapsed;
        if self.entries.get(&job).is_none_or(|entry| entry.phase != Phase::Running { ticket }) {
            self.tally.wasted += elapsed;

            return None;
        }
        match outcome {
            Outcome::Made(parts) => {
                let (epoch, piece) = (job.epoch, job.task.piece);
                let usage = self.tally.pieces.entry((epoch, piece)).or_insert(PieceUsage {
                    epoch,
                    piece,
                    ..Default::default()
                });
                (usage.tasks, usage.work) = (usage.tasks + 1, usage.work + work);
                (usage.elapsed, usage.processor) = (usage.elapsed + elapsed, usage.processor + processor);
                self.book_turn(up, job, processor, was_oldest);
                self.hold_off_others(up, job);
                let entry = self.remove(up, job);
                self.pace.finished(entry.kind, processor);
                if let Some(home) = &entry.home {
                    self.finished.push(home.frame);
                    self.fetches = FETCH_BURST.min(self.fetches + FETCH_RATE);
                }
                return Some(Made {
                    job,
                    task: entry.task,
                    parts,
                    askers: entry.askers.into_iter().collect(),
                });
            }
            Outcome::Fault(fault) => {
                self.tally.fault.get_or_insert(fault);
                self.enter(up, job, Phase::Failed);
                up.hurry();
            }
            Outcome::Abandoned | Outcome::Unreadable(_) => self.enter(up, job, Phase::Ready),
        }
        None
    }
}
