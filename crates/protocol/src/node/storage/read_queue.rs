//! The order in which blocks are read for requests: the oldest live frame first.
//!
//! A disk reads in the order in which it is told. Behind a backlog a whole window of frames is wanted at once, and the
//! next output would wait for all that was asked for before it. So the reads wait here, and the disk has only as many as
//! keep it busy. Frames that only a trailing reader wants are older still, and get a share of the turns.

use std::collections::BTreeSet;
use std::time::Duration;

use super::pace::Pace;
use crate::Time;
use crate::machine::ms;
use crate::model::block::{Key, Label};
use crate::settings::REPLAY_TURN;

/// The disk is given about this much work, which is the longest that an older frame waits for younger ones.
const DISK_QUEUE_TIME: Duration = ms(50);
/// With fewer, the disk would rest between the end of one read and our word of the next.
const MIN_DISK_READS: usize = 2;

/// Its length is bounded by the memory for reads.
#[derive(Default)]
pub(super) struct ReadQueue {
    waiting: BTreeSet<Label>,
    pace: Pace,
    taken: u64,
}

impl ReadQueue {
    pub fn add(&mut self, label: Label) {
        self.waiting.insert(label);
    }

    pub fn remove(&mut self, label: Label) {
        self.waiting.remove(&label);
    }

    pub fn waiting(&self) -> impl Iterator<Item = Label> {
        self.waiting.iter().copied()
    }

    pub fn note_end(&mut self, now: Time) {
        self.pace.note_end(now);
    }

    /// The next block to read, if a disk that has so many reads already needs another. Input before the frame `live`
    /// is for replay.
    pub fn take(&mut self, now: Time, on_disk: usize, live: u64) -> Option<Label> {
        let has_room = on_disk < self.pace.items_in(now, DISK_QUEUE_TIME) + MIN_DISK_READS;
        let oldest = self.waiting().next().filter(|_| has_room)?;
        self.taken += 1;
        let is_live = |label: &Label| !matches!(label.key, Key::Input { frame, .. } if frame < live);
        let next = self.waiting().find(is_live).filter(|_| !self.taken.is_multiple_of(REPLAY_TURN));
        self.waiting.take(&next.unwrap_or(oldest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Incarnation;
    use crate::model::view::RunId;

    fn queue(frames: impl IntoIterator<Item = u64>) -> ReadQueue {
        let label = |frame| Label::new(RunId(1), Key::Input { frame, source: 0 }, Incarnation(1), &[]);
        ReadQueue { waiting: frames.into_iter().map(label).collect(), ..ReadQueue::default() }
    }

    #[test]
    fn the_oldest_live_frame_is_read_first_and_replay_gets_a_quarter_of_the_turns() {
        let mut queue = queue([54, 2, 50, 1, 53, 3, 52, 51]);
        let taken = std::iter::from_fn(|| queue.take(Time::ZERO, 0, 50)).map(|label| label.key);
        assert!(taken.eq([50, 51, 52, 1, 53, 54, 2, 3].map(|frame| Key::Input { frame, source: 0 })));
    }

    #[test]
    fn a_disk_is_given_as_many_more_reads_as_it_has_lately_ended() {
        let mut queue = queue(0..100);
        (0..10).for_each(|millis| queue.note_end(ms(millis)));
        let mut given =
            |now| (0..100).take_while(|&on_disk| queue.take(ms(now), on_disk, 0).is_some()).count();
        assert_eq!([given(10), given(100)], [12, 2]);
    }
}
