//! Subscriptions take turns. With the oldest task always first, a consumer that is ahead would get nothing
//! from this node while another caught up on it, or while state did for a snapshot.
//!
//! So whatever time an oldest task takes is owed to each subscription that it kept waiting.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Work;
use crate::Job;
use crate::route::awaited;
use crate::uplink::Uplink;

/// The seconds for which a subscription lets older work go first, beyond the length of its own last task.
const PATIENCE: f64 = 0.05;

#[derive(Default)]
pub(super) struct Turns {
    /// Seconds, for each subscription.
    owed: Vec<f64>,
    /// The outputs that wait for each piece of each plan.
    outputs: BTreeMap<(u64, usize), BTreeSet<usize>>,
}

impl Work {
    /// Must be called for each new task.
    pub(super) fn trace_outputs(&mut self, up: &Uplink, job: Job) {
        let (plan, key) = (&self.entries[&job].plan, (job.epoch, job.task.piece));
        if self.turns.outputs.contains_key(&key) {
            return;
        }
        let is_live = |epoch| up.outlook.run.as_ref().is_some_and(|run| run.plans.contains_key(&epoch));
        self.turns.outputs.retain(|&(epoch, _), _| is_live(epoch));
        let (outputs, stage) = (&plan.graph.outputs, plan.plan.pieces[job.task.piece].stages[0]);
        let waits = |&output: &usize| awaited(plan, outputs[output].stream).contains(&stage);
        self.turns.outputs.insert(key, (0..outputs.len()).filter(waits).collect());
    }

    fn leads_to(&self, job: Job, output: usize) -> bool {
        self.turns.outputs.get(&(job.epoch, job.task.piece)).is_some_and(|outputs| outputs.contains(&output))
    }

    /// If not, the task is wanted only for a snapshot or a cut.
    pub(super) fn is_read(&self, up: &Uplink, job: Job) -> bool {
        up.view().subscriptions.iter().any(|subscription| self.leads_to(job, subscription.output))
    }

    /// Whether the task leads to output that the subscription has yet to confirm.
    pub(super) fn serves(&self, up: &Uplink, job: Job, subscription: usize) -> bool {
        let (entry, subscription) = (&self.entries[&job], &up.view().subscriptions[subscription]);
        let graph = &entry.plan.graph;
        self.leads_to(job, subscription.output)
            && graph.position_of(graph.outputs[subscription.output].stream, subscription.confirmed)
                < entry.task.positions.end
    }

    /// The subscriptions whose turn it is, the one that is owed most first.
    pub(super) fn due(&self, up: &Uplink) -> Vec<usize> {
        let owed = &self.turns.owed;
        let all = 0..owed.len().min(up.view().subscriptions.len());
        let mut due: Vec<usize> = all.filter(|&index| owed[index] > 0.0).collect();
        due.sort_by(|&a, &b| owed[b].total_cmp(&owed[a]));
        due
    }

    /// Books the time of a task that has just finished.
    pub(super) fn book_turn(&mut self, up: &Uplink, job: Job, time: Duration, was_oldest: bool) {
        let (mut owed, time) = (std::mem::take(&mut self.turns.owed), time.as_secs_f64());
        owed.resize(up.view().subscriptions.len(), -PATIENCE);
        for (index, owed) in owed.iter_mut().enumerate() {
            let waiting = self.ready.iter().find(|&&(_, other)| self.serves(up, other, index));
            if !self.serves(up, job, index) {
                *owed += if was_oldest && waiting.is_some() { time } else { 0.0 };
            } else if waiting.is_none_or(|&(start, _)| start >= self.entries[&job].task.positions.start) {
                // What it shares with others further on is no turn of its own while an older task of its waits.
                *owed = (*owed - time).max(-PATIENCE - time).min(*owed);
            }
        }
        self.turns.owed = owed;
    }
}
