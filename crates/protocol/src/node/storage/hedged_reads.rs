//! Hedged reads: while this node's disk reads slowly, it fetches its blocks of input from their other holders.
//!
//! Those who ask the node for a block, or for a task, then wait no longer than they would for a sound one. The disk is
//! still given one read at a time, which shows when it has recovered. A fetch that fails or is late goes to the disk
//! after all.
//!
//! A disk that is merely busy seems slow too, and then so do all the others. So a holder is asked for one block at first,
//! and for one more at a time whenever it has been quicker than our disk. One that has not is left alone for a while.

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
    fetching: BTreeMap<Label, Fetch>,
    holders: BTreeMap<NodeId, Holder>,
}

struct Fetch {
    holder: NodeId,
    /// When our own disk would have read the block, and when the fetch is given up.
    due: Time,
    deadline: Time,
}

#[derive(Default)]
struct Holder {
    /// The fetches that are under way, and how many more than one it has earned.
    fetches: usize,
    earned: usize,
    resting_until: Time,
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

    /// The reads that wait for the disk alone, if it has stalled. They cannot be called back, so a hedge reads them twice.
    pub fn stalled(&self, now: Time) -> impl Iterator<Item = Label> {
        let has_stalled = now >= self.began + FETCH_TIMEOUTS.0;
        let labels = self.on_disk.iter().map(|&(label, _)| label);
        labels.filter(move |label| has_stalled && !self.fetching.contains_key(label))
    }

    /// Returns whether to fetch the block from `holder`.
    pub fn begin_fetch(&mut self, now: Time, label: Label, holder: NodeId) -> bool {
        let Some(took) = self.slowness(now).filter(|_| !self.fetching.contains_key(&label)) else {
            return self.fetching.contains_key(&label);
        };
        let known = self.holders.entry(holder).or_default();
        let may_ask = now >= known.resting_until && known.fetches <= known.earned;
        if may_ask {
            known.fetches += 1;
            let deadline = now + took.clamp(FETCH_TIMEOUTS.0, FETCH_TIMEOUTS.1);
            self.fetching.insert(label, Fetch { holder, due: deadline.min(now + took), deadline });
        }
        may_ask
    }

    /// Returns whether the block had been asked for.
    pub fn end_fetch(&mut self, now: Time, label: Label) -> bool {
        let Some(Fetch { holder, due, .. }) = self.fetching.remove(&label) else { return false };
        let known = self.holders.get_mut(&holder).expect("it was asked");
        known.fetches -= 1;
        match now < due {
            true => known.earned += 1,
            false => (known.earned, known.resting_until) = (0, now + HOLDER_REST),
        }
        true
    }

    /// Gives up the fetches that are late, and returns their blocks.
    pub fn take_late(&mut self, now: Time) -> Vec<Label> {
        let late = self.fetching.iter().filter(|(_, fetch)| now >= fetch.deadline);
        let late = Vec::from_iter(late.map(|(&label, _)| label));
        late.iter().for_each(|&label| _ = self.end_fetch(now, label));
        late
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

    #[test]
    fn a_holder_is_asked_for_more_blocks_at_once_only_while_it_is_quicker_than_the_disk() {
        let mut reads = HedgedReads::default();
        reads.begin_read(Time::ZERO, label(0), 8);
        let mut round = |now, took| {
            let asked =
                (1..10).take_while(|&frame| reads.begin_fetch(ms(now), label(frame), NodeId(1))).count();
            (1..10).for_each(|frame| _ = reads.end_fetch(ms(now + took), label(frame)));
            asked
        };
        assert_eq!(
            [round(100, 10), round(110, 10), round(120, 150), round(300, 10), round(2300, 10)],
            [1, 2, 4, 0, 1]
        );
    }
}
