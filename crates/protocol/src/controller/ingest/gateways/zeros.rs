//! The stretches that reached a gateway as all zeros, and whose flags are not stored yet.
//!
//! An entry stays true whoever writes the slice later. So lists are merged, and a deposed gateway's does no harm.

use std::collections::BTreeMap;

use crate::model::block::SourceId;
use crate::wire::gateway::RealZeros;

/// It lasts for one run and one term of leadership. Each list of a gateway repeats all that is still needed.
#[derive(Default)]
pub struct PendingZeros {
    /// By the source of the flags.
    lists: BTreeMap<SourceId, Vec<RealZeros>>,
}

impl PendingZeros {
    pub fn of(&self, source: SourceId) -> Vec<RealZeros> {
        self.lists.get(&source).cloned().unwrap_or_default()
    }

    /// The flags before stretch `flagged` are stored. Of too long a list, the newest entries are kept.
    pub fn add(&mut self, source: SourceId, mut told: Vec<RealZeros>, flagged: u64) {
        let list = self.lists.entry(source).or_default();
        told.append(list);
        told.retain(|it| it.stretches.end > flagged);
        told.sort_by_key(|it| (it.flag, it.stretches.start));
        told.dedup_by(|next, kept| {
            let joins = next.flag == kept.flag && next.stretches.start <= kept.stretches.end;
            if joins {
                kept.stretches.end = kept.stretches.end.max(next.stretches.end);
            }
            joins
        });
        *list = RealZeros::newest(told);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_are_merged_without_covering_a_loss_and_kept_until_their_flags_are_stored() {
        let (mut pending, source) = (PendingZeros::default(), 0);
        let zeros = |flag, stretches| RealZeros { flag, stretches };
        pending.add(source, vec![zeros(0, 0..2), zeros(1, 2..6), zeros(1, 7..9)], 0);
        pending.add(source, vec![zeros(1, 1..4), zeros(2, 4..5)], 2);
        assert_eq!(pending.of(source), [zeros(1, 7..9), zeros(1, 1..6), zeros(2, 4..5)]);
    }
}
