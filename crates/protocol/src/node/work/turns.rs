//! Subscriptions take turns. With the oldest task always first, a consumer that is ahead would get nothing
//! from this node while another caught up on it, or while state did for a snapshot.
//!
//! So whatever time an oldest task takes is owed to each subscription that it kept waiting.

use std::collections::BTreeMap;
use std::time::Duration;

use retune_graph::Slice;

use super::Work;
use crate::Job;
use crate::awaited::Awaited;
use crate::uplink::Uplink;

/// The seconds for which a subscription lets older work go first, beyond the length of its own last task.
const PATIENCE: f64 = 0.05;

#[derive(Default)]
pub(super) struct Turns {
    /// Seconds, for each subscription.
    owed: Vec<f64>,
    /// Each subscription's output and slice, and by epoch what it waits for.
    read: Vec<(usize, Slice)>,
    awaited: BTreeMap<u64, Vec<Awaited>>,
}

impl Turns {
    /// Must be called for each new view.
    pub fn follow(&mut self, up: &Uplink) {
        let Some(run) = &up.outlook.run else { return };
        let read = up.view().subscriptions.iter().map(|it| (it.output, it.slice.clone())).collect();
        if std::mem::replace(&mut self.read, read) != self.read {
            self.awaited.clear();
        }
        self.awaited.retain(|epoch, _| run.plans.contains_key(epoch));
        for (&epoch, plan) in &run.plans {
            let awaited =
                |(output, slice): &(usize, _)| Awaited::new(plan, run.graph.outputs[*output].stream, slice);
            self.awaited.entry(epoch).or_insert_with(|| self.read.iter().map(awaited).collect());
        }
    }
}

impl Work {
    fn leads_to(&self, job: Job, subscription: usize) -> bool {
        let awaited = self.turns.awaited.get(&job.epoch).and_then(|all| all.get(subscription));
        awaited.is_some_and(|awaited| awaited.includes(job.task.piece, &self.entries[&job].task.slice))
    }

    /// If not, the task is wanted only for a snapshot or a cut.
    pub(super) fn is_read(&self, up: &Uplink, job: Job) -> bool {
        (0..up.view().subscriptions.len()).any(|subscription| self.leads_to(job, subscription))
    }

    /// Whether the task leads to output that the subscription has yet to confirm.
    pub(super) fn serves(&self, up: &Uplink, job: Job, index: usize) -> bool {
        let (entry, subscription) = (&self.entries[&job], &up.view().subscriptions[index]);
        let graph = &entry.plan.graph;
        self.leads_to(job, index)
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
