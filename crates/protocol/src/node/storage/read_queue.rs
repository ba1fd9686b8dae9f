//! The order in which blocks are read for requests: the oldest frame first.
//!
//! A disk reads in the order in which it is told. Behind a backlog a whole window of frames is wanted at once, and the
//! next output would wait for all that was asked for before it. So the reads wait here, and the disk has only as many as
//! keep it busy. That number follows from how many it has lately ended, so it suits a disk of any speed.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use crate::Time;
use crate::machine::ms;
use crate::model::block::Label;

/// The disk is given about this much work, which is the longest that an older frame waits for younger ones.
const DISK_QUEUE_TIME: Duration = ms(50);
/// With fewer, the disk would rest between the end of one read and our word of the next.
const MIN_DISK_READS: usize = 2;

/// Its length is bounded by the memory for reads.
#[derive(Default)]
pub(super) struct ReadQueue {
    waiting: BTreeSet<Label>,
    /// When the disk's latest reads ended.
    ended: VecDeque<Time>,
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
        self.ended.push_back(now);
    }

    /// The next block to read, if a disk that has so many reads already needs another.
    pub fn take(&mut self, now: Time, on_disk: usize) -> Option<Label> {
        while self.ended.pop_front_if(|ended| *ended + DISK_QUEUE_TIME < now).is_some() {}
        (on_disk < self.ended.len() + MIN_DISK_READS).then(|| self.waiting.pop_first())?
    }
}
