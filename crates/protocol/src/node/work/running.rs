//! Gives each free core the oldest task that can run, and keeps count of how the work went.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use retune_compiler::Task;
use retune_graph::{Fault, Part, Position};

use super::{Phase, Work};
use crate::Job;
use crate::node::serve::Asker;
use crate::node::tables::Tables;
use crate::node::{self, Effect, Outcome};
use crate::report::PieceUsage;
use crate::uplink::Uplink;

pub(super) struct Started {
    job: Job,
    work: f64,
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
        let can_run = |work: &Work, job: &Job| {
            work.entries[job].task.table_positions.as_ref().is_none_or(|uses| uses.end <= known_until)
        };
        while self.running.len() < self.cores {
            // Unread state catches up in bursts and is always the oldest, so it must not have every turn.
            let mut read = self.ready.iter().map(|&(_, job)| job).filter(|job| !self.entries[job].is_unread);
            if self.ready.first().is_some_and(|(_, job)| self.entries[job].is_unread)
                && self.next_ticket.is_multiple_of(2)
                && let Some(job) = read.find(|job| can_run(self, job))
            {
                self.run(up, job, tables);
                continue;
            }
            let own = self.ready.iter().copied().find(|(_, job)| can_run(self, job));
            if self.running.len() + self.cores_reserved(up) >= self.cores
                && !own.is_some_and(|(_, job)| self.is_taken(job))
            {
                return;
            }
            let spare = self.spare.iter().copied().find(|(_, job)| can_run(self, job));
            let fits = |job| self.lanes.is_empty() || self.bytes() + self.entries[&job].bytes <= most_bytes;
            let spare = spare.filter(|&(_, job)| !self.pace.is_crawling(up.now) && fits(job));
            match (own, spare) {
                (own, Some((_, job)))
                    if own.is_none_or(|(start, _)| self.is_worth_taking(up, job, start)) =>
                {
                    self.take(up, job)
                }
                (Some((_, job)), _) => self.run(up, job, tables),
                _ => return,
            }
        }
    }

    fn run(&mut self, up: &mut Uplink, job: Job, tables: &Tables) {
        self.next_ticket += 1;
        let ticket = self.next_ticket;
        self.enter(up, job, Phase::Running { ticket });
        self.claim(up, job);
        let entry = &self.entries[&job];
        let (plan, task) = (entry.plan.clone(), entry.task.clone());
        let stage = &plan.graph[plan.plan.pieces[job.task.piece].stages[0]];
        let shape = &plan.graph[stage.writes[0].stream].shape;
        let fraction = shape.region(&task.slice).elements() as f64 / shape.elements() as f64;
        self.running.insert(
            ticket,
            Started { job, work: (task.positions.end.0 - task.positions.start.0) as f64 * fraction },
        );
        let given = entry.needs.iter().chain(&entry.carry).cloned().collect();
        let run = up.view().run_id().expect("tasks belong to a run");
        self.out.push_back(Effect::Run(node::Work {
            ticket,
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
        let Started { job, work } =
            self.running.remove(&ticket).expect("only tasks that were started finish");
        self.tally.busy += elapsed;
        if self.entries.get(&job).is_none_or(|entry| entry.phase != Phase::Running { ticket }) {
            self.tally.wasted += elapsed;
            self.pace.record_waste(up.now, elapsed);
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
                self.hold_off_others(up, job);
                let entry = self.remove(up, job);
                if let Some(home) = &entry.home {
                    self.finished.push(home.frame);
                    self.pace.record(up.now, elapsed, processor);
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
