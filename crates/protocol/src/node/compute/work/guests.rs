//! Keeps a guest's tasks from holding up its *seniors*: the host, and the guests that were added before it.
//!
//! A guest has pieces of its own, so no senior's output needs its tasks. But they share the cores, and no forecast
//! bounds how long they take. They start in the usual order. Once one has proved long, the live tasks of its seniors
//! pass it, one at a time, in the one place that a node has beyond its cores.

use std::time::Duration;

use super::{Class, Priority, Work};
use crate::machine::ms;
use crate::{Job, Time};

/// A guest's task is passed once it has run for this long.
const PASSING_TIMEOUT: Duration = ms(100);
/// It keeps this part of the time even then, so that it gets on beside a senior that has a backlog.
const KEPT_SHARE: f64 = 0.25;

/// Where a task that has started stands against the others.
#[derive(Clone, Copy)]
pub(super) struct Precedence {
    /// The workers go by this. They leave a guest's task for a senior's live one, whichever is older.
    pub rank: Priority,
    joining_order: usize,
    started: Time,
    /// For how long its seniors have had the cores since.
    lent: Duration,
}

impl Precedence {
    /// `other` has ended, and has had the cores for `time`.
    pub fn ran_beside(&mut self, other: &Precedence, time: Duration) {
        if other.joining_order < self.joining_order {
            self.lent += time;
        }
    }

    fn must_give_way(&self, now: Time) -> bool {
        now > self.started + PASSING_TIMEOUT + self.lent.div_f64(1.0 - KEPT_SHARE)
    }
}

impl Work {
    /// For a task that starts now, and has been chosen with this priority.
    pub(super) fn precedence(&self, now: Time, job: Job, priority: Priority) -> Precedence {
        let (rank, joining_order) = (self.rank(job, priority), self.joining_order(job));
        Precedence { rank, joining_order, started: now, lent: Duration::ZERO }
    }

    /// Whether a task may start beyond the cores, ahead of `other`. A guest's long one would keep that place from the host.
    pub(super) fn can_pass(&self, job: Job, priority: Priority, other: &Precedence) -> bool {
        self.rank(job, priority) < other.rank && (self.joining_order(job) == 0 || self.is_short(job))
    }

    /// The live tasks that are ready, and to which a guest's task must give way.
    pub(super) fn held_up_by_guests(&self, now: Time) -> impl Iterator<Item = &(Priority, Job)> {
        let running = self
            .running
            .values()
            .filter(|it| it.priority.class != Class::BestEffort)
            .map(|it| &it.precedence);
        let guests = running.filter(|it| it.joining_order > 0 && it.must_give_way(now));
        let latest = guests.max_by_key(|it| it.joining_order).filter(|_| self.running.len() >= self.cores);
        latest.into_iter().flat_map(|guest| {
            let live = self.ready.iter().take_while(|(priority, _)| priority.class == Class::Live);
            live.filter(|&&(priority, job)| {
                self.joining_order(job) < guest.joining_order && self.can_pass(job, priority, guest)
            })
        })
    }

    /// The task to give up for `job`, if a guest took the place beyond the cores and is overstaying. It is the one that
    /// the workers would come to last. Were it the one that they are busy with, neither might ever end.
    pub(super) fn guest_to_abandon(&self, now: Time, job: Job) -> Option<Job> {
        let juniors =
            self.running.values().filter(|it| it.precedence.joining_order > self.joining_order(job));
        let (_, newest) = self.running.last_key_value()?;
        let due = newest.precedence.started + self.processor.time_for(self.cost(newest.job));
        let is_overstaying = newest.precedence.joining_order > self.joining_order(job)
            && (!self.is_short(newest.job) || now > due + PASSING_TIMEOUT);
        juniors.max_by_key(|it| it.precedence.rank).filter(|_| is_overstaying).map(|it| it.job)
    }

    fn rank(&self, job: Job, priority: Priority) -> Priority {
        match self.joining_order(job) {
            0 => priority,
            order => Priority { class: priority.class.max(Class::Guest(order)), ..priority },
        }
    }

    fn joining_order(&self, job: Job) -> usize {
        self.entries[&job].plan.joining_order(job.task.piece)
    }
}
