//! Hedged reads: while this node's disk reads slowly, it fetches its blocks of input from their other holders.
//!
//! Those who ask the node for a block, or for a task, then wait no longer than they would for a sound one. The disk is
//! still given one read at a time, which shows when it has recovered. A fetch that fails or is late goes to the disk
//! after all, and its holder is left alone for a while. So if all disks are equally slow, few blocks cross the network.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use retune_compiler::NodeId;

use crate::Time;
use crate::machine::ms;
use crate::model::block::Label;

/// A read is slow if it takes longer than a poor hard disk would: this, and its bytes at that rate.
const SEEK: Duration = ms(40);
const BYTES_PER_SECOND: f64 = 20e6;
/// The disk counts as slow for so long after such a read, since others may come from the system's cache meanwhile.
const SLOW_MEMORY: Duration = ms(1000);
/// A fetch is late after as long as the disk's slow read took, within these bounds.
const FETCH_TIMEOUTS: (Duration, Duration) = (ms(200), ms(1000));
const HOLDER_REST: Duration = ms(2000);

/// Why a block is being read. A read for two reasons has the greater.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Purpose {
    /// Only to see that our copy is sound.
    Check,
    /// For a request for its tokens, which any holder can supply. It waits its turn in the queue.
    Request,
    /// The same for a copy or a fetch. Those are few, and must not wait for a whole backlog of older frames.
    Body,
    /// For the bytes of our own copy.
    OwnCopy,
}

/// The reads that are under way, on the disk and elsewhere. Their number is bounded by the memory for reads.
#[derive(Default)]
pub(super) struct HedgedReads {
    /// With the length of each body, in the order in which the disk ends them.
    on_disk: VecDeque<(Label, usize)>,
    /// When the disk began the first of those.
    began: Time,
    /// When the last slow read ended, and how long it had taken.
    last_slow: Option<(Time, Duration)>,
    /// Whom each block has been asked of, and when that is late.
    fetching: BTreeMap<Label, (NodeId, Time)>,
    resting_until: BTreeMap<NodeId, Time>,
}

impl HedgedReads {
    pub fn is_idle(&self) -> bool {
        self.fetching.is_empty()
    }

    pub fn is_disk_busy(&self) -> bool {
        !self.on_disk.is_empty()
    }

    pub fn on_disk(&self) -> usize {
        self.on_disk.len()
    }

    /// Returns whether the disk is to be told, which it is not if it is reading that block already.
    pub fn begin_read(&mut self, now: Time, label: Label, bytes: usize) -> bool {
        if self.on_disk.is_empty() {
            self.began = now;
        }
        let is_new = self.on_disk.iter().all(|&(other, _)| other != label);
        self.on_disk.extend(is_new.then_some((label, bytes)));
        is_new
    }

    pub fn end_read(&mut self, now: Time, label: Label) {
        self.last_slow = self.overrun(now).map(|took| (now, took)).or(self.last_slow);
        self.on_disk.retain(|&(other, _)| other != label);
        self.began = now;
    }

    /// How long the disk's present read has taken, if that is too long.
    fn overrun(&self, now: Time) -> Option<Duration> {
        let allowed = SEEK + Duration::from_secs_f64(self.on_disk.front()?.1 as f64 / BYTES_PER_SECOND);
        Some(now.saturating_sub(self.began)).filter(|&took| took > allowed)
    }

    /// How long a read takes, if the disk is slow.
    pub fn slowness(&self, now: Time) -> Option<Duration> {
        let recent = self.last_slow.filter(|&(ended, _)| now < ended + SLOW_MEMORY);
        self.overrun(now).max(recent.map(|(_, took)| took))
    }

    /// The reads that wait for the disk alone.
    pub fn unhedged(&self) -> impl Iterator<Item = Label> {
        self.on_disk.iter().map(|&(label, _)| label).filter(|label| !self.fetching.contains_key(label))
    }

    /// Returns whether to fetch the block from `holder`.
    pub fn begin_fetch(&mut self, now: Time, label: Label, holder: NodeId) -> bool {
        self.resting_until.retain(|_, until| now < *until);
        let Some(took) = self.slowness(now).filter(|_| !self.resting_until.contains_key(&holder)) else {
            return false;
        };
        self.fetching.insert(label, (holder, now + took.clamp(FETCH_TIMEOUTS.0, FETCH_TIMEOUTS.1)));
        true
    }

    /// Returns whether the block had been asked for.
    pub fn end_fetch(&mut self, label: Label) -> bool {
        self.fetching.remove(&label).is_some()
    }

    /// Gives up the fetches that are late, and returns their blocks.
    pub fn take_late(&mut self, now: Time) -> Vec<Label> {
        let late = Vec::from_iter(self.fetching.extract_if(.., |_, &mut (_, deadline)| now >= deadline));
        self.resting_until.extend(late.iter().map(|&(_, (holder, _))| (holder, now + HOLDER_REST)));
        late.into_iter().map(|(label, _)| label).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::block::Key;
    use crate::{Incarnation, fixture};

    fn label(frame: u64) -> Label {
        Label::new(
            fixture::view().run_id().unwrap(),
            Key::Input { frame, source: 0 },
            Incarnation(1),
            &[0; 8],
        )
    }

    #[test]
    fn a_long_queue_of_quick_reads_is_not_slowness() {
        let mut reads = HedgedReads::default();
        (0..100).for_each(|frame| assert!(reads.begin_read(Time::ZERO, label(frame), 8)));
        for frame in 0..100 {
            assert!(!reads.begin_fetch(ms(10 * frame + 10), label(99), NodeId(1)));
            reads.end_read(ms(10 * frame + 10), label(frame));
        }
        assert!(!reads.is_disk_busy());
    }

    #[test]
    fn a_holder_that_is_no_quicker_than_the_disk_is_left_alone_for_a_while() {
        let mut reads = HedgedReads::default();
        reads.begin_read(Time::ZERO, label(0), 8);
        assert!(reads.begin_fetch(ms(500), label(1), NodeId(1)));
        assert_eq!([999, 1000].map(|now| reads.take_late(ms(now))), [vec![], vec![label(1)]]);
        assert_eq!([1, 2].map(|node| reads.begin_fetch(ms(1500), label(2), NodeId(node))), [false, true]);
        assert!(reads.begin_fetch(ms(3000), label(3), NodeId(1)));
    }
}
