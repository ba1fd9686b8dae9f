//! Scrubbing: every block is read again from time to time, so that rot is found while the other copy still exists.
//!
//! It also finds a disk that has died under an idle node. `quarantine` deals with a block that cannot be read.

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

#[derive(Default)]
pub(super) struct Scrub {
    last: Option<Key>,
    next: Time,
}

impl Scrub {
    /// Reads the next block, if it is time and no other read is under way.
    pub fn tick(&mut self, now: Time, block_index: &mut BlockIndex, is_host_crowded: bool) {
        if now < self.next || block_index.is_reading() {
            return;
        }
        // From the newest to the oldest, since new input could outrun a lap that went the other way.
        let mut rest = block_index.held.range((Unbounded, self.last.map_or(Unbounded, Excluded)));
        let Some((_, held)) = rest.next_back().or(block_index.held.last_key_value()) else { return };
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
}
