//! Keeps the tasks in step with the view. A task that a new plan has unchanged is renamed, and keeps its askers, its own
//! requests, all that it has gathered and its core. One that the view has changed is dropped, and asked for again.

use std::collections::BTreeSet;
use std::sync::Arc;

use retune_compiler::{Bounds, Compiled, Task};
use retune_graph::{Name, Position};

use super::{Entry, Phase, Priority, Tag, Work};
use crate::Job;
use crate::agent::Agent;
use crate::limits::MAX_TOKEN;
use crate::node::TableIndex;
use crate::node::compute::serve::Asker;

impl Entry {
    /// Whether it will do for the task as that is defined now. A rising floor trims the task in which it lies, and
    /// that is the very task that output waits for. If it has all its input, it must not be begun again.
    /// But one that has yet to start needs its tables too, and the floor may have expired those of the trimmed part.
    fn stands_for(&self, task: &Task, tables: &TableIndex) -> bool {
        let is_made = |name: &Name| self.task.makes.iter().any(|made| made.contains(name));
        let has_input = match self.phase {
            Phase::Ready => tables.reaches_back_to(&self.plan, &self.task),
            phase => matches!(phase, Phase::Running { .. }),
        };
        *self.task == *task
            || (has_input && self.task.carry_out == task.carry_out && task.makes.iter().all(is_made))
    }
}

impl Work {
    /// Gives every task the name that it has under the present plans. Returns who wants those whose names have changed.
    pub fn rename_unchanged(&mut self, agent: &mut Agent) -> Vec<Asker> {
        let names = self.entries.keys().map(|&job| (job, agent.resolved.canonical(job)));
        let mut askers = Vec::new();
        for (old, new) in Vec::from_iter(names.filter(|(old, new)| old != new)) {
            askers.extend(self.askers(old));
            if self.entries.contains_key(&new) {
                self.remove(agent, old);
            } else {
                self.rename(agent, old, new);
            }
        }
        askers
    }

    fn rename(&mut self, agent: &Agent, old: Job, new: Job) {
        let time = Some(self.processor.time_for(self.cost(old)));
        let mut entry = self.entries.remove(&old).expect("only tasks that exist are renamed");
        let (before, lane, start) =
            (self.best_effort.for_a_core(old, &entry), entry.lane(old), entry.task.positions.start);
        let position = Priority::new(agent.view(), new.epoch, &entry.task.positions, time, None).position;
        (entry.priority.position, entry.served_epoch) = (position, new.epoch);
        let after = self.best_effort.for_a_core(new, &entry);
        rekey(&mut self.by_start, (start, old), (start, new));
        rekey(&mut self.ready, (before, old), (after, new));
        rekey(&mut self.speculative, (before, old), (after, new));
        if let Some(speculation) = &entry.speculation {
            rekey(&mut self.by_frame, (speculation.frame, old), (speculation.frame, new));
        }
        self.running.values_mut().filter(|started| started.job == old).for_each(|started| started.job = new);
        self.chains.rename(old, new);
        self.puller.promote(Tag::Needs(old), Tag::Needs(new), entry.needs_origin());
        self.puller.promote(Tag::Carry(old), Tag::Carry(new), entry.carry_origin(new));
        self.entries.insert(new, entry);
        self.change_lane(new, lane, agent.view().marks.delivered);
    }

    /// Drops the tasks that the view has changed or retired, and returns who wanted them.
    /// Unless `all`, only the floor has moved, which can change only tasks that start before it.
    pub fn revise(&mut self, agent: &mut Agent, all: bool, tables: &TableIndex) -> Vec<Asker> {
        self.chains.review_all();
        let floor = agent.view().marks.floor;
        let suspects =
            self.by_start.iter().take_while(|&&(start, _)| all || start <= floor).map(|&(_, job)| job);
        let is_changed = |job: &Job| {
            let entry = &self.entries[job];
            entry.served_epoch != agent.resolved.served_epoch(*job)
                || task_of(agent, *job).is_none_or(|(_, task)| !entry.stands_for(&task, tables))
        };
        let changed: Vec<Job> = suspects.filter(is_changed).collect();
        changed.into_iter().flat_map(|job| self.remove(agent, job).askers).collect()
    }

    /// Drops the tasks that an amendment has changed, even those that are running, as a guest may have hung in one.
    /// Those that failed are dropped too, and fail again if they are still the same. Returns who wanted them.
    pub fn follow_amendment(&mut self, agent: &mut Agent) -> Vec<Asker> {
        self.tally.fault = None;
        agent.resolved.run.iter().for_each(|run| self.processor.forget_stages(&run.graph));
        let is_changed = |&(&job, entry): &(&Job, &Entry)| {
            entry.phase == Phase::Failed || task_of(agent, job).is_none_or(|(_, task)| *entry.task != task)
        };
        let changed: Vec<Job> = self.entries.iter().filter(is_changed).map(|(&job, _)| job).collect();
        changed.into_iter().flat_map(|job| self.remove(agent, job).askers).collect()
    }

    /// For a new run. Tasks that are running still count against the cores until they stop.
    pub fn clear(&mut self, agent: &mut Agent) {
        for job in self.entries.keys().copied().collect::<Vec<_>>() {
            self.remove(agent, job);
        }
        self.puller.clear(agent);
        self.processor.forget_costs();
        self.tally.pieces.clear();
        self.tally.state_reached = Position(0);
        self.tally.fault = None;
    }
}

fn rekey<T: Ord>(set: &mut BTreeSet<T>, old: T, new: T) {
    if set.remove(&old) {
        set.insert(new);
    }
}

pub(in crate::node::compute) fn task_of(agent: &Agent, job: Job) -> Option<(Arc<Compiled>, Task)> {
    let run = agent.resolved.run.as_ref()?;
    // A guest that is only proposed may never join, and its names would then mean the next one's values.
    let plan = run.plans.get(&job.epoch).filter(|plan| plan.graph.stages.len() <= run.graph.stages.len())?;
    // Nobody gets so far honestly, and beyond it the arithmetic could overflow.
    job.task
        .unit
        .checked_mul(plan.plan.pieces.get(job.task.piece)?.span)
        .filter(|&start| start < MAX_TOKEN)?;
    Some((
        plan.clone(),
        plan.task(
            job.task,
            &Bounds {
                floor: agent.resolved.base(agent.resolved.served_epoch(job)),
                ends: run.bounds.ends.clone(),
            },
        )?,
    ))
}
