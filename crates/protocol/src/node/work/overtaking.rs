//! Lets a short task that output waits for run beside a long one that it does not wait for yet.
//!
//! A whole frame can keep a core for half a second. A shard of a stateful stage, or the old plan's last
//! tasks in a switch, take a few hundredths of that, and would stall every output behind them meanwhile.

use retune_graph::Position;

use super::Work;
use crate::Job;
use crate::uplink::Uplink;

impl Work {
    /// The task to start now although every core is busy. There is at most one such at a time.
    pub(super) fn overtaker(&self, up: &Uplink, can_run: impl Fn(Job) -> bool) -> Option<Job> {
        if self.running.len() < self.cores || self.running.values().any(|started| started.overtakes) {
            return None;
        }
        // A holder's task could be left to another holder, unless a new plan has all their cores at once.
        let is_superseded = |job: &Job| self.running.values().any(|started| started.job.epoch > job.epoch);
        let is_urgent =
            |job: &Job| (self.entries[job].home.is_none() || is_superseded(job)) && self.is_read(up, *job);
        let (start, job) = self.ready.iter().copied().find(|(_, job)| is_urgent(job) && can_run(*job))?;
        self.running.values().any(|started| self.gives_way(started.job, job, start)).then_some(job)
    }

    /// Shards of one plan's stateless pieces are much of a size, so they gain nothing by sharing a core.
    fn gives_way(&self, running: Job, to: Job, start: Position) -> bool {
        self.entries.get(&running).is_some_and(|entry| {
            let is_sequential = |job: Job| entry.plan.is_sequential(job.task.piece);
            let is_longer = entry.home.is_some()
                || running.epoch != to.epoch
                || (is_sequential(to) && !is_sequential(running));
            is_longer && entry.task.positions.start > start
        })
    }
}
