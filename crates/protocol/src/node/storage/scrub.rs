//! Scrubbing: every block is read again from time to time, so that rot is found while the other copy still exists.
//!
//! It also finds a disk that has died under an idle node. `quarantine` deals with a block that cannot be read.
//!
//! Damage seldom comes alone: the file may have been emptied or overwritten. So after one bad block a few more are read
//! at once. After a second, or damage to the journal, all are, and none counts as a copy until it has been.

use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use super::block_index::BlockIndex;
use crate::Time;
use crate::machine::ms;
use crate::model::block::Key;

/// At this rate a terabyte takes a day and a half, if its blocks are large enough.
const BYTES_PER_SECOND: f64 = 8e6;
const MIN_INTERVAL: Duration = ms(100);
/// For a node among a crowd on its host, who may all share one disk.
const MIN_CROWDED_INTERVAL: Duration = ms(2000);

/// So many blocks are read at once after a bad one.
const SAMPLE_BLOCKS: usize = 8;
/// Two bad blocks within this time put all in doubt.
const RELATED_WITHIN: Duration = ms(60_000);

#[derive(Default)]
pub(super) struct Scrub {
    last: Option<Key>,
    next: Time,
    last_failure: Option<Time>,
    /// How many blocks are still to be read without a pause.
    hurried: usize,
    /// Whether that goes on to the end of the lap, however many blocks have come or gone.
    doubts_all: bool,
}

impl Scrub {
    /// A block that was thought sound could not be read.
    pub fn failed(&mut self, now: Time, block_index: &BlockIndex) {
        let is_second = self.last_failure.replace(now).is_some_and(|last| now < last + RELATED_WITHIN);
        match (self.doubts_all, is_second) {
            (true, _) => {}
            (false, true) => self.doubt_all(block_index),
            (false, false) => self.hurried = SAMPLE_BLOCKS.min(block_index.held.len()),
        }
    }

    /// Begins a new lap, at full speed.
    pub fn doubt_all(&mut self, block_index: &BlockIndex) {
        (self.last, self.hurried, self.doubts_all) = (None, block_index.held.len(), true);
    }

    /// About how many blocks are in doubt, and have yet to be read.
    pub fn unverified(&self) -> u64 {
        self.hurried.max(usize::from(self.doubts_all)) as u64
    }

    /// Reads the next block, if it is time and no other read is under way.
    pub fn tick(&mut self, now: Time, block_index: &mut BlockIndex, is_host_crowded: bool) {
        if (now < self.next && self.unverified() == 0) || block_index.is_reading() {
            return;
        }
        // From the newest to the oldest, since new input could outrun a lap that went the other way.
        let mut rest = block_index.held.range((Unbounded, self.last.map_or(Unbounded, Excluded)));
        let next = rest.next_back();
        self.hurried = self.hurried.saturating_sub(1);
        if next.is_none() && std::mem::take(&mut self.doubts_all) {
            (self.hurried, self.last_failure) = (0, None);
            return;
        }
        let Some((_, held)) = next.or(block_index.held.last_key_value()) else { return };
        let label = held.item.label;
        block_index.check(label);
        self.last = Some(label.key);
        let interval = if is_host_crowded { MIN_CROWDED_INTERVAL } else { MIN_INTERVAL };
        self.next = now + interval.max(Duration::from_secs_f64(label.len as f64 / BYTES_PER_SECOND));
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::Incarnation;
    use crate::model::block::Label;
    use crate::model::view::RunId;
    use crate::node::Effect;

    #[test]
    fn every_block_gets_its_turn_although_input_comes_faster_and_none_stays_in_memory() {
        let (mut scrub, mut block_index, mut read) = (Scrub::default(), BlockIndex::default(), Vec::new());
        let label = |frame| Label::new(RunId(1), Key::Input { frame, source: 0 }, Incarnation(1), b"x");
        for step in 0..4 {
            block_index.recover((3 * step..3 * step + 3).map(|frame| (label(frame), 1)).collect());
            (0..2).for_each(|_| scrub.tick(MIN_INTERVAL * step as u32, &mut block_index, false));
            while let Some(Effect::Read(label)) = block_index.out.pop_front() {
                block_index.read_succeeded(label, Bytes::from_static(b"x"));
                read.push(label);
            }
        }
        assert_eq!((read, block_index.cached_bytes), ([2, 1, 0, 11].map(label).to_vec(), 0));
    }

    #[test]
    fn one_bad_block_has_a_few_read_at_once_and_a_second_has_all() {
        let (mut scrub, mut block_index) = (Scrub::default(), BlockIndex::default());
        let label = |frame| Label::new(RunId(1), Key::Input { frame, source: 0 }, Incarnation(1), b"x");
        block_index.recover((0..100).map(|frame| (label(frame), 1)).collect());
        let reads_after_a_failure = |()| {
            scrub.failed(Time::ZERO, &block_index);
            let mut reads = 0;
            while scrub.unverified() > 0 {
                scrub.tick(Time::ZERO, &mut block_index, false);
                while let Some(Effect::Read(label)) = block_index.out.pop_front() {
                    block_index.read_succeeded(label, Bytes::from_static(b"x"));
                    reads += 1;
                }
            }
            reads
        };
        assert_eq!([(); 2].map(reads_after_a_failure), [SAMPLE_BLOCKS, 100]);
    }
}
