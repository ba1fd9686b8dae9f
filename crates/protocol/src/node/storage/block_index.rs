//! The blocks that a node has: which are on disk, which are on their way there, and which are also in memory.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use retune_compiler::NodeId;

use super::hedged_reads::Purpose;
use super::quarantine::Quarantine;
use crate::agent::Agent;
use crate::model::block::{Holder, Item, Key, Label, Refusal};
use crate::node::{Effect, ReadError};
use crate::{Footprint, Link, Time, ViewVersion};

#[derive(Default)]
pub(in crate::node) struct BlockIndex {
    footprint: Footprint,
    pub held: BTreeMap<Key, Held>,
    writing: BTreeMap<Key, Vec<Writing>>,
    /// Blocks that could not be read. They are still reported, so that nobody concludes that they never existed.
    quarantine: Quarantine,
    /// With whether anybody wants the body. If not, the read only checks the block.
    reading: BTreeMap<Label, Purpose>,
    /// The most memory that those take when they arrive.
    pub reading_bytes: usize,
    cache: BTreeMap<Key, Bytes>,
    /// These three count whole pages.
    pub cached_bytes: usize,
    pub writing_bytes: usize,
    pub held_bytes: u64,
    /// What that would be if no block were packed.
    unpacked_bytes: u64,
    /// The disk that the blocks being written will take. Their journal entries make it more than their memory.
    unsynced_disk_bytes: u64,
    pub out: VecDeque<Effect>,
}

#[derive(Clone, Copy)]
pub(in crate::node) struct Held {
    pub item: Item,
    /// Another node that has it.
    pub partner: Option<Holder>,
    /// The version of our roster when it was synced, or when the first block was that it has replaced.
    pub arrived: ViewVersion,
    /// Of the form in which it rests, which may be packed.
    pub(super) body_len: usize,
    /// Whether it came as a [head](crate::model::heads), and so says nothing of where its frame has gone.
    pub(super) is_head: bool,
}

impl Held {
    pub fn new(item: Item, body_len: usize) -> Held {
        Held {
            item,
            partner: None,
            arrived: ViewVersion(0),
            body_len: body_len.min(item.label.plain_body_len()),
            is_head: false,
        }
    }

    /// The partner, if its word still stands.
    pub fn live_partner(&self, agent: &Agent) -> Option<NodeId> {
        self.partner.filter(|&partner| agent.view().roster.vouches_for(partner)).map(|partner| partner.node)
    }
}

struct Writing {
    held: Held,
    bytes: Bytes,
    /// Who is owed a receipt.
    owed: Vec<Link>,
    /// The block that is being read in order to compare the two. The write begins only if they agree.
    awaits: Option<Binding>,
}

/// An earlier block, and how many of its bytes any later one must repeat, with their flags.
#[derive(Clone, Copy)]
struct Binding {
    label: Label,
    len: usize,
}

impl Binding {
    /// Goes by lengths and checksums, which is all there is of a block that cannot be read.
    fn may_allow(self, label: Label, body: &Bytes) -> bool {
        label.len >= self.len
            && (self.len < self.label.len || self.label.describes(&label.content(body, self.len)))
    }

    /// Goes by the bytes, since others with the same checksum are easy to make.
    fn allows(self, own_body: &Bytes, label: Label, body: &Bytes) -> bool {
        label.len >= self.len && self.label.content(own_body, self.len) == label.content(body, self.len)
    }
}

impl BlockIndex {
    pub fn new(footprint: Footprint) -> BlockIndex {
        BlockIndex { footprint, ..BlockIndex::default() }
    }

    /// Takes in what was found on disk. None of it is known to be replicated until a partner says so.
    pub fn recover(&mut self, mut found: Vec<(Label, usize)>) {
        found.sort_unstable();
        for (label, body_len) in found {
            let held = Held::new(Item { label, replicated: 0 }, body_len);
            if self.held.contains_key(&label.key) {
                // The later of two blocks replaces the earlier only once it has been read, as it may be damaged.
                self.quarantine.insert(held);
            } else {
                self.keep(held);
            }
        }
    }

    /// The disk that packing saves.
    pub fn saved_bytes(&self) -> u64 {
        self.unpacked_bytes - self.held_bytes
    }

    pub fn quarantine(&self) -> &Quarantine {
        &self.quarantine
    }

    /// Whether exactly this block is on the disk, readable or not.
    pub fn has(&self, label: Label) -> bool {
        let held = self.held.get(&label.key).map(|held| held.item);
        held.into_iter().chain(self.quarantine.under(label.key)).any(|item| item.label == label)
    }

    /// Whether exactly this block is synced and readable.
    pub fn holds(&self, label: Label) -> bool {
        self.held.get(&label.key).is_some_and(|held| held.item.label == label)
    }

    /// The latest block under `key`, synced or not.
    pub fn latest(&self, key: Key) -> Option<Item> {
        let writing = self.writing.get(&key).and_then(|writes| writes.last());
        writing.map(|write| &write.held).or(self.held.get(&key)).map(|held| held.item)
    }

    /// The latest block under `key`, and any that cannot be read.
    pub fn all_under(&self, key: Key) -> impl Iterator<Item = Item> {
        self.latest(key).into_iter().chain(self.quarantine.under(key))
    }

    /// The disk that blocks take, whether they are synced yet or not.
    pub fn disk_bytes(&self) -> u64 {
        self.held_bytes + self.unsynced_disk_bytes
    }

    /// How much disk would be in use with this block. `None` if it needs no more, as it is here already or
    /// replaces an unreadable copy.
    pub fn bytes_with(&self, label: Label) -> Option<u64> {
        let mut known = self.all_under(label.key);
        let total = self.disk_bytes() + self.footprint.on_disk(label.plain_body_len());
        known.all(|old| label.supersedes(&old.label)).then_some(total)
    }

    /// The readable blocks under these keys, with the disk that each takes.
    pub fn sizes_under(&self, keys: Range<Key>) -> impl Iterator<Item = (Key, u64)> {
        self.held.range(keys).map(|(&key, held)| (key, self.footprint.on_disk(held.body_len)))
    }

    pub fn writing(&self) -> impl Iterator<Item = Item> + '_ {
        self.writing.values().flatten().map(|write| write.held.item)
    }

    /// The latest block under `key` that waits to be synced, with its body.
    pub fn unsynced(&self, key: Key) -> Option<(Item, Bytes)> {
        self.writing
            .get(&key)?
            .iter()
            .rfind(|write| write.awaits.is_none())
            .map(|write| (write.held.item, write.bytes.clone()))
    }

    /// [`Self::put_over`], for a block of which no part can be overruled.
    pub fn put(&mut self, item: Item, bytes: Bytes, from: Option<Link>) -> Result<Option<Label>, Refusal> {
        self.put_over(item, bytes, from, |old| old.label.len)
    }

    /// Starts to store a block. Returns a label if that, or something later, is synced already.
    /// It must repeat as many bytes of an earlier incarnation's block as are `standing`.
    pub fn put_over(
        &mut self,
        item: Item,
        bytes: Bytes,
        from: Option<Link>,
        standing: impl Fn(Item) -> usize,
    ) -> Result<Option<Label>, Refusal> {
        let Item { label, replicated } = item;
        // A write from the last run may still be under way, and says nothing of this one.
        if self.latest(label.key).is_some_and(|old| old.label.run != label.run) {
            return Err(Refusal::NotNow);
        }
        let binding = |old: Item| {
            let len = if old.label.incarnation == label.incarnation { old.label.len } else { standing(old) };
            let binds =
                len > 0 && old.label.run == label.run && old.label != label && !old.label.supersedes(&label);
            binds.then_some(Binding { label: old.label, len })
        };
        if !self.all_under(label.key).filter_map(binding).all(|old| old.may_allow(label, &bytes)) {
            return Err(Refusal::Different);
        }
        let held = self.held.get(&label.key).map(|held| held.item);
        if let Some(held) = held.filter(|held| !label.supersedes(&held.label)) {
            return Ok(Some(held.label));
        }
        let mut writes = self.writing.get_mut(&label.key).into_iter().flatten();
        if let Some(write) = writes.find(|write| !label.supersedes(&write.held.item.label)) {
            write.owed.extend(from);
            return Ok(None);
        }
        let cached = self.cache.get(&label.key);
        let writes = self.writing.get(&label.key).into_iter().flatten();
        let mut in_memory = writes.map(|write| (write.held.item, &write.bytes)).chain(held.zip(cached));
        if !in_memory.all(|(old, body)| binding(old).is_none_or(|old| old.allows(body, label, &bytes))) {
            return Err(Refusal::Different);
        }
        let awaits = held.filter(|_| cached.is_none()).and_then(binding);
        match awaits {
            Some(old) => self.read(old.label),
            None => self.out.push_back(Effect::Write(label, bytes.clone())),
        }
        self.writing_bytes += self.footprint.in_memory(bytes.len());
        self.unsynced_disk_bytes += self.footprint.on_disk(bytes.len());
        let held = Held::new(Item { label, replicated: replicated.min(label.len) }, bytes.len());
        let write = Writing { held, bytes, owed: from.into_iter().collect(), awaits };
        self.writing.entry(label.key).or_default().push(write);
        Ok(None)
    }

    /// Begins the writes that waited for `old` to be read, which gave `body` unless it failed.
    /// Returns those that differ from it instead, or may, each with who is owed word of that.
    pub fn resume_writes(&mut self, old: Label, body: Option<&Bytes>) -> Vec<(Label, Vec<Link>)> {
        let mut different = Vec::new();
        for write in self.writing.get_mut(&old.key).into_iter().flatten() {
            let Some(binding) = write.awaits.take_if(|it| it.label == old) else { continue };
            let label = write.held.item.label;
            // A source that needs a digest could have forged the checksum, which is all that is left to go by.
            let is_trusted = label.digest.is_none();
            match body.map_or(is_trusted, |body| binding.allows(body, label, &write.bytes)) {
                true => self.out.push_back(Effect::Write(label, write.bytes.clone())),
                false => different.push(label),
            }
        }
        different.into_iter().map(|label| (label, self.written(label, false, ViewVersion(0)))).collect()
    }

    /// Returns who is owed word of how the write went.
    pub fn written(&mut self, label: Label, is_synced: bool, roster: ViewVersion) -> Vec<Link> {
        let writes = self.writing.entry(label.key).or_default();
        let write =
            writes.iter().position(|write| write.held.item.label == label).map(|index| writes.remove(index));
        if writes.is_empty() {
            self.writing.remove(&label.key);
        }
        let write = write.expect("only what was being written is reported");
        self.writing_bytes -= self.footprint.in_memory(write.bytes.len());
        self.unsynced_disk_bytes -= self.footprint.on_disk(write.bytes.len());
        if is_synced && self.keep(Held { arrived: roster, ..write.held }) {
            self.cache(label.key, write.bytes);
        }
        write.owed
    }

    /// Returns false if something later is held already.
    fn keep(&mut self, mut new: Held) -> bool {
        let label = new.item.label;
        if let Some(&Held { item: old, arrived, .. }) = self.held.get(&label.key) {
            if old.label == label {
                return false;
            }
            if old.label.run == label.run && !label.supersedes(&old.label) {
                self.out.push_back(Effect::Free(label));
                return false;
            }
            new.item.replicated = new.item.replicated.max(old.replicated.min(label.len));
            new.arrived = new.arrived.min(arrived);
            self.free(old.label);
        }
        // In place of an unreadable copy it is as old as that, or repair would not wait for its second copy.
        new.arrived = self.quarantine.arrivals(label.key).fold(new.arrived, Ord::min);
        self.held_bytes += self.footprint.on_disk(new.body_len);
        self.unpacked_bytes += self.footprint.on_disk(label.plain_body_len());
        self.held.insert(label.key, new);
        // The store has replaced an unreadable copy of this very block, so that one must not be freed.
        self.quarantine.remove(label);
        let earlier =
            self.quarantine.under(label.key).map(|old| old.label).filter(|old| label.supersedes(old));
        earlier.collect::<Vec<_>>().into_iter().for_each(|old| self.free(old));
        true
    }

    /// Deletes a block from the disk, whether it is readable or not.
    pub fn free(&mut self, label: Label) {
        if self.take(label).or_else(|| self.quarantine.remove(label)).is_some() {
            self.out.push_back(Effect::Free(label));
        }
    }

    /// Stops counting on a block, and leaves it on the disk.
    fn take(&mut self, label: Label) -> Option<Held> {
        let body_len = self.held.get(&label.key).filter(|held| held.item.label == label)?.body_len;
        self.uncache(label.key);
        self.held_bytes -= self.footprint.on_disk(body_len);
        self.unpacked_bytes -= self.footprint.on_disk(label.plain_body_len());
        self.held.remove(&label.key)
    }

    /// Our block, if `label` is the same or a later one.
    pub fn covered_by(&self, label: Label) -> Option<&Held> {
        let is_covered = |ours: Label| ours == label || (ours.run == label.run && label.supersedes(&ours));
        self.held.get(&label.key).filter(|held| is_covered(held.item.label))
    }

    /// The record of exactly this block, synced or not.
    pub fn record(&mut self, label: Label) -> Option<&mut Held> {
        let writing = self.writing.get_mut(&label.key).into_iter().flatten().map(|write| &mut write.held);
        self.held.get_mut(&label.key).into_iter().chain(writing).find(|held| held.item.label == label)
    }

    /// The body of a held block if it is in memory. If not it is read, and the caller tries again then.
    pub fn body(&mut self, key: Key) -> Option<Bytes> {
        self.body_for(key, Purpose::Body)
    }

    pub(super) fn body_for(&mut self, key: Key, purpose: Purpose) -> Option<Bytes> {
        let label = self.held.get(&key)?.item.label;
        let bytes = self.cache.get(&key).cloned();
        if bytes.is_none() {
            self.read_for(label, purpose);
        }
        bytes
    }

    pub fn read(&mut self, label: Label) {
        self.read_for(label, Purpose::OwnCopy);
    }

    /// Reads a block from the disk, even if it is in memory, only to see that it is sound.
    pub fn check(&mut self, label: Label) {
        self.read_for(label, Purpose::Check);
    }

    fn read_for(&mut self, label: Label, purpose: Purpose) {
        let purpose = self.purpose_of_read(label).map_or(purpose, |old| old.max(purpose));
        let old = self.reading.insert(label, purpose);
        self.reading_bytes +=
            if old.is_none() { self.footprint.in_memory(label.plain_body_len()) } else { 0 };
        if old.is_none_or(|old| old == Purpose::Request && purpose > old) {
            self.out.push_back(Effect::Read(label));
        }
    }

    fn end_read(&mut self, label: Label) -> Option<Purpose> {
        self.reading
            .remove(&label)
            .inspect(|_| self.reading_bytes -= self.footprint.in_memory(label.plain_body_len()))
    }

    pub fn is_cached(&self, key: Key) -> bool {
        self.cache.contains_key(&key)
    }

    pub fn is_being_read(&self, label: Label) -> bool {
        self.reading.contains_key(&label)
    }

    pub fn is_reading(&self) -> bool {
        !self.reading.is_empty()
    }

    pub fn is_only_checking(&self, label: Label) -> bool {
        self.purpose_of_read(label) == Some(Purpose::Check)
    }

    pub(super) fn purpose_of_read(&self, label: Label) -> Option<Purpose> {
        self.reading.get(&label).copied()
    }

    /// Returns whether this brought the block back from quarantine.
    pub fn read_succeeded(&mut self, label: Label, bytes: Bytes) -> bool {
        let is_wanted = self.end_read(label) != Some(Purpose::Check);
        let is_restored = self.quarantine.remove(label).is_some_and(|held| self.keep(held));
        if is_wanted && self.held.get(&label.key).is_some_and(|held| held.item.label == label) {
            self.cache(label.key, bytes);
        }
        is_restored
    }

    /// Returns whether this put the block in quarantine.
    pub fn read_failed(&mut self, label: Label, error: ReadError, is_disk_sound: bool) -> bool {
        self.end_read(label);
        let (body, held) = (self.cache.get(&label.key).cloned(), self.take(label));
        held.into_iter().for_each(|held| self.quarantine.insert(held));
        self.quarantine.failed(label, error, is_disk_sound);
        // The body in memory may be the last good one. It is refused only if a later block is on its way.
        if let Some((held, body)) = held.zip(body) {
            let _ = self.put(held.item, body, None);
        }
        held.is_some()
    }

    /// Reads the blocks in quarantine whose turn it is, and returns them.
    pub fn retry_reads(&mut self, now: Time) -> Vec<Label> {
        let labels = self.quarantine.due(now);
        labels.iter().for_each(|&label| self.read(label));
        labels
    }

    fn cache(&mut self, key: Key, bytes: Bytes) {
        self.uncache(key);
        self.cached_bytes += self.footprint.in_memory(bytes.len());
        self.cache.insert(key, bytes);
    }

    pub fn uncache(&mut self, key: Key) {
        self.cached_bytes -= self.cache.remove(&key).map_or(0, |bytes| self.footprint.in_memory(bytes.len()));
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
        let is_plain =
            |(key, body): &(&Key, &Bytes)| self.held[key].item.label.plain_body_len() == body.len();
        self.cache.range(keys(frame..frame + 1)).filter(is_plain).map(|(_, body)| body.len()).sum()
    }

    pub fn uncache_frames(&mut self, frames: Range<u64>) {
        let dropped = self.cache.extract_if(keys(frames), |_, _| true);
        self.cached_bytes -= dropped.map(|(_, bytes)| self.footprint.in_memory(bytes.len())).sum::<usize>();
    }

    /// Its blocks, without the heads.
    pub fn frame(&self, frame: u64) -> impl Iterator<Item = &Held> {
        self.held.range(keys(frame..frame + 1)).map(|(_, held)| held).filter(|held| !held.is_head)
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

pub(super) fn keys(frames: Range<u64>) -> Range<Key> {
    Key::Input { frame: frames.start, source: 0 }..Key::Input { frame: frames.end, source: 0 }
}

#[cfg(test)]
mod tests;
