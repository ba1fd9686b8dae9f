//! The blocks that a node has: which are on disk, which are on their way there, and which are also in memory.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use retune_compiler::NodeId;

use super::Effect;
use crate::Link;
use crate::block::{Holder, Item, Key, Label, Refusal};
use crate::uplink::Uplink;

#[derive(Default)]
pub(super) struct Holdings {
    pub held: BTreeMap<Key, Held>,
    writing: BTreeMap<Key, Vec<Writing>>,
    /// Blocks that the disk gave back wrong. They are still owned up to, so that nobody thinks they never were.
    pub damaged: BTreeMap<Key, Item>,
    reading: BTreeSet<Label>,
    cache: BTreeMap<Key, Bytes>,
    pub cached_bytes: usize,
    pub writing_bytes: usize,
    pub held_bytes: u64,
    pub out: VecDeque<Effect>,
}

#[derive(Clone, Copy)]
pub(super) struct Held {
    pub item: Item,
    /// Another node that has it.
    pub partner: Option<Holder>,
    /// The version of our roster when it was synced.
    pub arrived: u64,
}

impl Held {
    /// The partner, if its word still stands.
    pub fn live_partner(&self, up: &Uplink) -> Option<NodeId> {
        self.partner.filter(|&partner| up.view().roster.vouches_for(partner)).map(|partner| partner.node)
    }
}

struct Writing {
    held: Held,
    bytes: Bytes,
    /// Who is owed a receipt.
    owed: Vec<Link>,
}

impl Holdings {
    /// Nothing that was on disk is known to be settled until a partner says so.
    pub fn recover(&mut self, label: Label) {
        self.keep(Held { item: Item { label, settled: 0 }, partner: None, arrived: 0 });
    }

    /// The latest block under `key`, synced or not.
    pub fn latest(&self, key: Key) -> Option<Item> {
        let writing = self.writing.get(&key).and_then(|writes| writes.last());
        writing.map(|write| &write.held).or(self.held.get(&key)).map(|held| held.item)
    }

    pub fn writing(&self) -> impl Iterator<Item = Item> + '_ {
        self.writing.values().flatten().map(|write| write.held.item)
    }

    /// Starts to store a block. Returns a label if that, or something later, is synced already.
    pub fn put(&mut self, item: Item, bytes: Bytes, from: Option<Link>) -> Result<Option<Label>, Refusal> {
        let Item { label, settled } = item;
        // A write from the last run may still be under way, and says nothing of this one.
        if self.latest(label.key).is_some_and(|old| old.label.run != label.run) {
            return Err(Refusal::NotNow);
        }
        if let Some(old) = self.latest(label.key).or(self.damaged.get(&label.key).copied()) {
            let is_fixed = old.settled == old.label.len || old.label.incarnation == label.incarnation;
            let begins_alike =
                || old.label.len <= label.len && old.label.describes(&label.unpack(&bytes, 0..old.label.len));
            if old.label != label
                && !old.label.supersedes(&label)
                && (label.len < old.settled || (is_fixed && !begins_alike()))
            {
                return Err(Refusal::Different);
            }
        }
        if let Some(held) = self.held.get(&label.key).filter(|held| !label.supersedes(&held.item.label)) {
            return Ok(Some(held.item.label));
        }
        let writes = self.writing.entry(label.key).or_default();
        match writes.iter_mut().find(|write| !label.supersedes(&write.held.item.label)) {
            Some(write) => write.owed.extend(from),
            None => {
                self.writing_bytes += bytes.len();
                self.out.push_back(Effect::Write(label, bytes.clone()));
                let held =
                    Held { item: Item { label, settled: settled.min(label.len) }, partner: None, arrived: 0 };
                writes.push(Writing { held, bytes, owed: from.into_iter().collect() });
            }
        }
        Ok(None)
    }

    /// Returns who is owed word of how the write went.
    pub fn written(&mut self, label: Label, is_synced: bool, roster: u64) -> Vec<Link> {
        let writes = self.writing.entry(label.key).or_default();
        let write =
            writes.iter().position(|write| write.held.item.label == label).map(|index| writes.remove(index));
        if writes.is_empty() {
            self.writing.remove(&label.key);
        }
        let write = write.expect("only what was being written is reported");
        self.writing_bytes -= write.bytes.len();
        if is_synced && self.keep(Held { arrived: roster, ..write.held }) {
            self.damaged.remove(&label.key);
            self.cache(label.key, write.bytes);
        }
        write.owed
    }

    /// Returns false if something later is held already.
    fn keep(&mut self, mut new: Held) -> bool {
        let label = new.item.label;
        if let Some(old) = self.held.get(&label.key).map(|old| old.item) {
            if old.label == label {
                return false;
            }
            if old.label.run == label.run && !label.supersedes(&old.label) {
                self.out.push_back(Effect::Free(label));
                return false;
            }
            new.item.settled = new.item.settled.max(old.settled.min(label.len));
            self.remove(label.key);
        }
        self.held_bytes += label.len as u64;
        self.held.insert(label.key, new);
        true
    }

    pub fn remove(&mut self, key: Key) -> Option<Held> {
        self.uncache(key);
        self.damaged.remove(&key);
        let held = self.held.remove(&key)?;
        self.held_bytes -= held.item.label.len as u64;
        self.out.push_back(Effect::Free(held.item.label));
        Some(held)
    }

    /// The record of exactly this block, synced or not.
    pub fn record(&mut self, label: Label) -> Option<&mut Held> {
        let writing = self.writing.get_mut(&label.key).into_iter().flatten().map(|write| &mut write.held);
        self.held.get_mut(&label.key).into_iter().chain(writing).find(|held| held.item.label == label)
    }

    /// The body of a held block if it is in memory. If not it is read, and the caller tries again then.
    pub fn body(&mut self, key: Key) -> Option<Bytes> {
        let label = self.held.get(&key)?.item.label;
        let bytes = self.cache.get(&key).cloned();
        if bytes.is_none() {
            self.read(label);
        }
        bytes
    }

    pub fn read(&mut self, label: Label) {
        if self.reading.insert(label) {
            self.out.push_back(Effect::Read(label));
        }
    }

    /// Returns whether the block turned out to be damaged.
    pub fn was_read(&mut self, label: Label, bytes: Option<Bytes>) -> bool {
        self.reading.remove(&label);
        if self.held.get(&label.key).is_none_or(|held| held.item.label != label) {
            return false;
        }
        let is_damaged = bytes.is_none();
        match bytes {
            Some(bytes) => self.cache(label.key, bytes),
            None => drop(self.remove(label.key).map(|held| self.damaged.insert(label.key, held.item))),
        }
        is_damaged
    }

    fn cache(&mut self, key: Key, bytes: Bytes) {
        self.uncache(key);
        self.cached_bytes += bytes.len();
        self.cache.insert(key, bytes);
    }

    pub fn uncache(&mut self, key: Key) {
        self.cached_bytes -= self.cache.remove(&key).map_or(0, |bytes| bytes.len());
    }

    /// Drops from memory the frames before `cold`, and then the youngest, which will be wanted last.
    pub fn shrink_cache(&mut self, most_bytes: usize, cold: u64) {
        while self.cached_bytes > most_bytes {
            let oldest = self.cache.keys().next().filter(|&&key| key < Key::Input { frame: cold, source: 0 });
            let Some(&key) = oldest.or(self.cache.keys().next_back()) else { return };
            self.uncache(key);
        }
    }

    /// What a task reads of the frame where it lies, with no room of its own to unpack it in.
    pub fn cached_plain_in(&self, frame: u64) -> usize {
        let is_plain = |(key, body): &(&Key, &Bytes)| self.held[key].item.label.len == body.len();
        self.cache.range(keys(frame..frame + 1)).filter(is_plain).map(|(_, body)| body.len()).sum()
    }

    pub fn uncache_frames(&mut self, frames: Range<u64>) {
        let dropped = self.cache.extract_if(keys(frames), |_, _| true);
        self.cached_bytes -= dropped.map(|(_, bytes)| bytes.len()).sum::<usize>();
    }

    pub fn frame(&self, frame: u64) -> impl Iterator<Item = &Held> {
        self.held.range(keys(frame..frame + 1)).map(|(_, held)| held)
    }

    pub fn newest_frame(&self) -> u64 {
        match self.held.range(keys(0..u64::MAX)).next_back() {
            Some((&Key::Input { frame, .. }, _)) => frame,
            _ => 0,
        }
    }

    pub fn has_frames_from(&self, frame: u64) -> bool {
        matches!(self.held.range(Key::Input { frame, source: 0 }..).next(), Some((Key::Input { .. }, _)))
    }
}

fn keys(frames: Range<u64>) -> Range<Key> {
    Key::Input { frame: frames.start, source: 0 }..Key::Input { frame: frames.end, source: 0 }
}
