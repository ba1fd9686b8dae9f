//! Blocks that are on disk but cannot be relied on, because the last attempt to read them failed.
//!
//! A failed read proves little. An I/O error says nothing about the bytes, and even a wrong checksum can come from
//! a cable or a controller, on every node at once. So such a block is not freed. It is read again with exponential
//! backoff until it reads well, a good copy has been synced in its place, or the floor has passed it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::block_index::Held;
use crate::machine::ms;
use crate::model::block::{Item, Key, Label};
use crate::node::ReadError;
use crate::{Time, ViewVersion};

const MIN_RETRY_DELAY: Duration = ms(125);
const MAX_RETRY_DELAY: Duration = ms(2000);
/// Keeps a disk that fails as a whole from flooding its node and the network with retries.
const MAX_RETRIES_PER_TICK: usize = 16;
/// A block counts as damaged after this many failed reads in a row for which the disk as a whole is not to blame.
/// That takes more than ten seconds.
const DAMAGED_AFTER_READS: u32 = 11;

#[derive(Default)]
pub(in crate::node) struct Quarantine {
    blocks: BTreeMap<Key, Vec<Suspect>>,
    retries: BTreeSet<(Time, Label)>,
}

struct Suspect {
    held: Held,
    retry_at: Time,
    retry_delay: Duration,
    bad_reads: u32,
}

impl Quarantine {
    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    /// Adds a block, whose first retry is due at once.
    pub fn insert(&mut self, held: Held) {
        let label = held.item.label;
        self.remove(label);
        let suspect = Suspect { held, retry_at: Time::ZERO, retry_delay: MIN_RETRY_DELAY, bad_reads: 0 };
        self.retries.insert((suspect.retry_at, label));
        self.blocks.entry(label.key).or_default().push(suspect);
    }

    pub fn remove(&mut self, label: Label) -> Option<Held> {
        let suspects = self.blocks.get_mut(&label.key)?;
        let suspect = suspects.remove(suspects.iter().position(|it| it.held.item.label == label)?);
        if suspects.is_empty() {
            self.blocks.remove(&label.key);
        }
        self.retries.remove(&(suspect.retry_at, label));
        Some(suspect.held)
    }

    /// Records another failed read of a block, if it is here. An I/O error of a sound disk is that of a bad sector.
    pub fn failed(&mut self, label: Label, error: ReadError, is_disk_sound: bool) {
        if let Some(suspect) = self.find(label) {
            let counts = matches!(error, ReadError::Checksum) || is_disk_sound;
            suspect.bad_reads = if counts { suspect.bad_reads.saturating_add(1) } else { 0 };
        }
    }

    /// Returns the blocks that should be tried again now, and schedules the try after that.
    pub fn due(&mut self, now: Time) -> Vec<Label> {
        let due = self.retries.iter().take_while(|(at, _)| *at <= now).take(MAX_RETRIES_PER_TICK);
        let due: Vec<(Time, Label)> = due.copied().collect();
        for &(at, label) in &due {
            let suspect = self.find(label).expect("each retry has its block");
            let next = now + suspect.retry_delay;
            (suspect.retry_at, suspect.retry_delay) = (next, MAX_RETRY_DELAY.min(2 * suspect.retry_delay));
            self.retries.remove(&(at, label));
            self.retries.insert((next, label));
        }
        due.into_iter().map(|(_, label)| label).collect()
    }

    pub fn items(&self) -> impl Iterator<Item = Item> {
        self.suspects().map(|it| it.held.item)
    }

    pub fn under(&self, key: Key) -> impl Iterator<Item = Item> {
        self.blocks.get(&key).into_iter().flatten().map(|it| it.held.item)
    }

    /// When each block under `key` [arrived](Held::arrived).
    pub fn arrivals(&self, key: Key) -> impl Iterator<Item = ViewVersion> {
        self.blocks.get(&key).into_iter().flatten().map(|it| it.held.arrived)
    }

    /// The blocks whose bytes are most probably lost.
    pub fn damaged(&self) -> impl Iterator<Item = Item> {
        self.suspects().filter(|it| it.bad_reads >= DAMAGED_AFTER_READS).map(|it| it.held.item)
    }

    /// All the others, whose bytes may well be sound.
    pub fn undecided(&self) -> impl Iterator<Item = Item> {
        self.suspects().filter(|it| it.bad_reads < DAMAGED_AFTER_READS).map(|it| it.held.item)
    }

    fn suspects(&self) -> impl Iterator<Item = &Suspect> {
        self.blocks.values().flatten()
    }

    fn find(&mut self, label: Label) -> Option<&mut Suspect> {
        self.blocks.get_mut(&label.key)?.iter_mut().find(|it| it.held.item.label == label)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Incarnation;
    use crate::model::view::RunId;

    /// Fails every read of one block. Returns when it came to count as damaged, and how often it was read.
    fn fail_for_a_minute(error: ReadError, is_disk_sound: bool) -> (Option<Time>, usize) {
        let label = Label::new(RunId(1), Key::Input { frame: 0, source: 0 }, Incarnation(1), b"samples");
        let (mut quarantine, mut damaged_at, mut reads) = (Quarantine::default(), None, 0);
        quarantine.insert(Held::new(Item { label, replicated: 0 }, label.len));
        for now in (0..60_000).step_by(25).map(ms) {
            for label in quarantine.due(now) {
                reads += 1;
                quarantine.failed(label, error, is_disk_sound);
            }
            damaged_at = damaged_at.or(quarantine.damaged().next().map(|_| now));
        }
        assert_eq!(quarantine.items().count(), 1);
        (damaged_at, reads)
    }

    #[test]
    fn io_errors_of_a_failing_disk_never_make_a_block_damaged_and_are_retried_with_backoff() {
        assert_eq!(fail_for_a_minute(ReadError::Io, false), (None, 34));
    }

    #[test]
    fn wrong_checksums_and_bad_sectors_that_last_make_a_block_damaged() {
        assert!(fail_for_a_minute(ReadError::Io, true).0.is_some_and(|at| at > ms(10_000)));
        assert!(fail_for_a_minute(ReadError::Checksum, false).0.is_some_and(|at| at > ms(10_000)));
    }
}
