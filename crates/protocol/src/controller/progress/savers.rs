//! Finds the nodes that are slow to save snapshots. The floor waits for both savers, so one such node would fill the disks.

use std::collections::BTreeMap;
use std::time::Duration;

use retune_compiler::NodeId;
use retune_graph::Position;

use crate::Time;
use crate::machine::ms;

/// Once one saver has a snapshot, the other gets this long, and so many times what the first took.
const MIN_PATIENCE: Duration = ms(1000);
const PATIENCE_FACTOR: u32 = 3;
/// A node that has overrun that is passed over for this long.
const LATE_FOR: Duration = ms(30_000);

type Saving = (Position, Vec<NodeId>);

#[derive(Default)]
pub struct Savers {
    /// The snapshot that is being saved, and since when.
    saving: Option<(Saving, Time)>,
    deadline: Option<Time>,
    late_until: BTreeMap<NodeId, Time>,
}

impl Savers {
    /// `done` are the savers that have the snapshot. At most half of the `serving` nodes count as late, and two never do.
    pub fn follow(&mut self, now: Time, saving: Option<&Saving>, done: &[NodeId], serving: usize) {
        let most = (serving / 2).min(serving.saturating_sub(2));
        let are_too_many = self.late_until.len() > most;
        self.late_until.retain(|_, until| now < *until && !are_too_many);
        if self.saving.as_ref().map(|(old, _)| old) != saving {
            (self.saving, self.deadline) = (saving.map(|it| (it.clone(), now)), None);
        }
        let Some(((_, nodes), since)) = self.saving.as_ref().filter(|_| !done.is_empty()) else { return };
        if now > *self.deadline.get_or_insert(now + MIN_PATIENCE.max((now - *since) * PATIENCE_FACTOR)) {
            let late = nodes.iter().filter(|node| !done.contains(node)).take(most - self.late_until.len());
            self.late_until.extend(late.map(|&node| (node, now + LATE_FOR)));
        }
    }

    pub fn is_late(&self, node: NodeId) -> bool {
        self.late_until.contains_key(&node)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The times, in tenths of a second, at which the second saver counts as late. It is replaced as soon as it does.
    fn late(first_takes: u64, serving: usize) -> Vec<u64> {
        let (mut savers, mut saving) = (Savers::default(), Some((Position(8), vec![NodeId(0), NodeId(1)])));
        Vec::from_iter((0..600).filter(|&tenth| {
            let done = Vec::from_iter((tenth >= first_takes).then_some(NodeId(0)));
            savers.follow(ms(100 * tenth), saving.as_ref(), &done, serving);
            saving.take_if(|_| savers.is_late(NodeId(1)));
            savers.is_late(NodeId(1))
        }))
    }

    #[test]
    fn a_saver_is_late_only_beside_the_other_and_only_if_it_can_be_replaced() {
        assert_eq!(late(2, 5), Vec::from_iter(13..313));
        assert_eq!(late(50, 5), Vec::from_iter(201..501));
        assert!(late(600, 5).is_empty() && late(2, 2).is_empty());
    }
}
