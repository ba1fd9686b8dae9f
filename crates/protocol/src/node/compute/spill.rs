//! Copies of results on the disk. They are made for two [`Reason`]s.
//!
//! Most values cost one task to make again, but one from state costs a replay of its chain, and of every chain
//! that feeds that. So once pinned results no longer fit, the node *spills*: for a while it copies all such values to
//! its disk, ahead of their eviction, and reads them back when they are wanted. They go when the floor passes them.
//!
//! While a reader trails, the node also spills what is owed to that reader (see [`super::trailing`]).
//!
//! It is only a cache. It takes room that blocks are far from needing, and gives that back before they are written.
//! Whatever goes wrong with it, the value is computed again. Nothing of it outlives the process.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use retune_compiler::NodeId;
use retune_graph::{Name, Numbered, Part};

use super::results::{NEIGHBOURS, Place, places_for};
use super::serve::Asker;
use crate::machine::ms;
use crate::model::block::{Key, Label};
use crate::model::view::{Profile, RunId};
use crate::node::Effect;
use crate::settings::DISK_TIMEOUT;
use crate::{Footprint, Incarnation, Job, Link, Time};

/// Spilling goes on for so long after memory was last short, and pauses for so long after the disk has failed it.
const PERIOD: Duration = ms(10_000);
/// A block that comes just after some copies waits for their sync, so no more are begun beyond this.
const MAX_WRITING_BYTES: usize = 8 << 20;
/// The copies leave one of so many parts of the disk free.
const FREE_DISK_PARTS: u64 = 12;
/// Keeping track of them may take one of so many parts of the memory.
const INDEX_MEMORY_PARTS: usize = 32;
const FIRST_ASKER: Asker = (Link::Node(NodeId(0)), 0);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Reason {
    /// State has made it, and memory is short. Live output may need it, so it takes the place of other copies.
    Shortage,
    /// It is owed to a reader that trails. Of these the oldest stay: once the reader has them, their input is freed,
    /// which makes room for more.
    Owed,
}

#[derive(Default)]
pub(super) struct Spill {
    footprint: Footprint,
    allowed_disk_bytes: u64,
    max_values: usize,
    /// By number, which is by age.
    values: BTreeMap<u64, Value>,
    by_name: BTreeSet<Place>,
    /// Those that are kept only for [`Reason::Owed`].
    owed: BTreeSet<u64>,
    next_number: u64,
    disk_bytes: u64,
    /// What the disk has yet to answer. A value may have been dropped meanwhile.
    writing: BTreeMap<u64, Bytes>,
    reading: BTreeMap<u64, Time>,
    writing_bytes: usize,
    reading_bytes: usize,
    /// The requests that wait for a read, both ways round.
    waiting: BTreeSet<(u64, Asker)>,
    awaited: BTreeMap<Asker, u64>,
    /// Wants that have waited in vain, and must be considered again.
    orphans: Vec<Asker>,
    needed_until: Time,
    paused_until: Time,
    /// These must reach the disk before the writes of any blocks that were taken on at the same time.
    pub out: VecDeque<Effect>,
}

struct Value {
    name: Name,
    job: Job,
    label: Label,
}

impl Spill {
    pub fn new(profile: &Profile) -> Spill {
        let index_bytes = profile.memory_bytes as usize / INDEX_MEMORY_PARTS;
        Spill {
            footprint: profile.footprint,
            allowed_disk_bytes: profile.disk_bytes,
            max_values: index_bytes.checked_div(profile.footprint.index_bytes as usize).unwrap_or(usize::MAX),
            ..Spill::default()
        }
    }

    /// All the memory that it takes.
    pub fn bytes(&self) -> usize {
        self.writing_bytes + self.reading_bytes + self.values.len() * self.footprint.index_bytes as usize
    }

    pub fn writing_bytes(&self) -> usize {
        self.writing_bytes
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty() && self.orphans.is_empty()
    }

    /// What readers need from state does not all fit in memory, or soon will not.
    pub fn note_shortage(&mut self, now: Time) {
        self.needed_until = now + PERIOD;
    }

    /// Whether more copies should be begun now.
    pub fn wants_more(&self, now: Time) -> bool {
        now < self.needed_until && self.can_write(now)
    }

    pub fn can_write(&self, now: Time) -> bool {
        now >= self.paused_until && self.writing_bytes < MAX_WRITING_BYTES
    }

    /// Whether a value of `len` bytes fits beside the other copies.
    pub fn has_room(&self, len: usize, block_bytes: u64) -> bool {
        self.disk_bytes + self.footprint.on_disk(len) <= self.disk_room(block_bytes)
            && self.values.len() < self.max_values
    }

    /// The disk that copies may take, while blocks take `block_bytes`.
    fn disk_room(&self, block_bytes: u64) -> u64 {
        (self.allowed_disk_bytes - self.allowed_disk_bytes / FREE_DISK_PARTS).saturating_sub(block_bytes)
    }

    /// Drops copies, as far as blocks have come near their room.
    pub fn give_way(&mut self, block_bytes: u64) {
        self.shrink(self.disk_room(block_bytes), self.max_values);
    }

    fn shrink(&mut self, disk_bytes: u64, values: usize) {
        while (self.disk_bytes > disk_bytes || self.values.len() > values)
            && let Some(&number) = self.owed.last().or(self.values.keys().next())
        {
            self.remove(number);
        }
    }

    pub fn clear(&mut self) {
        self.shrink(0, 0);
    }

    /// Drops what lies wholly before the first needed token of its stream.
    pub fn drop_before(&mut self, first_needed: &Numbered<u64>) {
        for old in super::pins::unneeded(first_needed) {
            while let Some(&(.., number)) = self.by_name.range(old.clone()).next() {
                self.remove(number);
            }
        }
    }

    fn remove(&mut self, number: u64) {
        let Some(Value { name, label, .. }) = self.values.remove(&number) else { return };
        self.by_name.remove(&(name.stream, name.tokens.end, number));
        self.owed.remove(&number);
        self.disk_bytes -= self.footprint.on_disk(label.len);
        self.out.push_back(Effect::Free(label));
        let askers = self.take_askers(number);
        self.orphans.extend(askers);
    }

    /// Begins to copy a value. Returns false if there is no room for it.
    pub fn write(&mut self, run: RunId, part: &Part, job: Job, reason: Reason, block_bytes: u64) -> bool {
        if let Some(number) = self.find(&part.name) {
            if reason == Reason::Shortage {
                self.owed.remove(&number);
            }
            return true;
        }
        if reason == Reason::Owed && !self.has_room(part.bytes.len(), block_bytes) {
            return false;
        }
        let size = self.footprint.on_disk(part.bytes.len());
        let Some((room, values)) =
            self.disk_room(block_bytes).checked_sub(size).zip(self.max_values.checked_sub(1))
        else {
            return false;
        };
        self.shrink(room, values);
        self.next_number += 1;
        let number = self.next_number;
        let label = Label::new(run, Key::Spill { number }, Incarnation(0), &part.bytes);
        self.values.insert(number, Value { name: part.name.clone(), job, label });
        self.by_name.insert((part.name.stream, part.name.tokens.end, number));
        self.owed.extend((reason == Reason::Owed).then_some(number));
        self.disk_bytes += size;
        self.writing.insert(number, part.bytes.clone());
        self.writing_bytes += self.footprint.in_memory(label.len);
        self.out.push_back(Effect::Write(label, part.bytes.clone()));
        true
    }

    pub fn written(&mut self, now: Time, number: u64, is_synced: bool) {
        let bytes = self.writing.remove(&number).expect("only what was being written is reported");
        self.writing_bytes -= self.footprint.in_memory(bytes.len());
        if !is_synced {
            self.paused_until = now + PERIOD;
            self.remove(number);
        }
    }

    fn find(&self, name: &Name) -> Option<u64> {
        let near = self.by_name.range(places_for(name)).take(NEIGHBOURS);
        near.map(|&(.., number)| number).find(|number| self.values[number].name.contains(name))
    }

    pub fn has(&self, name: &Name) -> bool {
        self.find(name).is_some()
    }

    /// A value that contains `name`, if it is still on its way to the disk.
    pub fn unwritten(&self, name: &Name) -> Option<(Part, Job)> {
        let number = self.find(name)?;
        Some(self.values[&number].with(self.writing.get(&number)?.clone()))
    }

    /// Has a request wait for `name` to be read, if that can be done. Only for one that is not [`Spill::unwritten`].
    pub fn request(&mut self, now: Time, name: &Name, asker: Asker) -> bool {
        let Some(number) = self.find(name).filter(|_| !self.is_stuck(now)) else { return false };
        if !self.owed.contains(&number) {
            self.note_shortage(now);
        }
        self.withdraw(asker);
        self.waiting.insert((number, asker));
        self.awaited.insert(asker, number);
        true
    }

    pub fn withdraw(&mut self, asker: Asker) {
        if let Some(number) = self.awaited.remove(&asker) {
            self.waiting.remove(&(number, asker));
        }
    }

    fn is_stuck(&self, now: Time) -> bool {
        self.reading.values().any(|&since| now > since + DISK_TIMEOUT)
    }

    /// The first value from `number` on that a request waits for.
    fn next_awaited(&self, number: u64) -> Option<u64> {
        self.waiting.range((number, FIRST_ASKER)..).next().map(|&(number, _)| number)
    }

    fn take_askers(&mut self, number: u64) -> Vec<Asker> {
        let taken = self.waiting.extract_if((number, FIRST_ASKER)..(number + 1, FIRST_ASKER), |_| true);
        taken.map(|(_, asker)| asker).inspect(|asker| _ = self.awaited.remove(asker)).collect()
    }

    /// Reads the oldest values that are wanted: one, or as many as fit in `most_bytes`.
    pub fn read_more(&mut self, now: Time, most_bytes: usize) {
        let mut from = 0;
        while let Some(number) = self.next_awaited(from) {
            from = number + 1;
            if self.reading.contains_key(&number) {
                continue;
            }
            let label = self.values[&number].label;
            let bytes = self.reading_bytes + self.footprint.in_memory(label.len);
            if bytes > most_bytes && !self.reading.is_empty() {
                return;
            }
            self.reading_bytes = bytes;
            self.reading.insert(number, now);
            self.out.push_back(Effect::Read(label));
        }
    }

    /// Ends the read of a copy of `len` bytes. Returns the value and who waits for it, unless it failed or is void.
    pub fn was_read(
        &mut self,
        number: u64,
        len: usize,
        bytes: Option<Bytes>,
    ) -> Option<(Part, Job, Vec<Asker>)> {
        self.reading.remove(&number).expect("only what was being read is reported");
        self.reading_bytes -= self.footprint.in_memory(len);
        let Some(bytes) = bytes else {
            self.remove(number);
            return None;
        };
        let (part, job) = self.values.get(&number)?.with(bytes);
        Some((part, job, self.take_askers(number)))
    }

    /// The requests whose values have gone, or lie on a disk that does not answer.
    pub fn take_orphans(&mut self, now: Time) -> Vec<Asker> {
        if self.is_stuck(now) {
            self.waiting.clear();
            self.orphans.extend(std::mem::take(&mut self.awaited).into_keys());
        }
        std::mem::take(&mut self.orphans)
    }
}

impl Value {
    fn with(&self, bytes: Bytes) -> (Part, Job) {
        (Part { name: self.name.clone(), bytes }, self.job)
    }
}

#[cfg(test)]
mod tests {
    use retune_compiler::TaskId;
    use retune_graph::Region;

    use super::*;
    use crate::Epoch;

    const JOB: Job = Job { epoch: Epoch(1), task: TaskId { piece: 0, unit: 0, shard: 0 } };
    const ASKER: Asker = (Link::Caller(1), 7);

    fn name(token: u64) -> Name {
        Name { stream: retune_graph::StreamId(0), tokens: token..token + 1, region: Region::default() }
    }

    fn write(spill: &mut Spill, token: u64, reason: Reason, block_bytes: u64) -> bool {
        spill.write(
            RunId(1),
            &Part { name: name(token), bytes: vec![7; 100].into() },
            JOB,
            reason,
            block_bytes,
        )
    }

    /// On a disk of 1,200 bytes, of which blocks take 800. Each token has 100, and is synced as the number after its own.
    fn with_tokens(count: u64) -> Spill {
        let mut spill = Spill::new(&Profile { disk_bytes: 1200, ..Profile::default() });
        for token in 0..count {
            assert!(write(&mut spill, token, Reason::Shortage, 800));
            spill.written(Time::ZERO, token + 1, true);
        }
        spill
    }

    fn tokens(spill: &Spill) -> Vec<u64> {
        (0..9).filter(|&token| spill.has(&name(token))).collect()
    }

    #[test]
    fn the_newest_copies_leave_a_twelfth_of_the_disk_free_and_give_way_to_blocks() {
        let mut spill = with_tokens(5);
        assert_eq!(tokens(&spill), [2, 3, 4]);
        spill.give_way(950);
        assert_eq!(tokens(&spill), [4]);
        spill.give_way(1001);
        assert!(!write(&mut spill, 5, Reason::Shortage, 1001));
        assert_eq!(spill.out.iter().filter(|it| matches!(it, Effect::Free(_))).count(), 5);
        assert_eq!((spill.disk_bytes, spill.bytes()), (0, 0));
    }

    #[test]
    fn owed_copies_displace_nothing_and_the_newest_of_them_go_first() {
        let mut spill = with_tokens(1);
        let taken = [1, 2, 3, 4].map(|token| write(&mut spill, token, Reason::Owed, 700));
        assert_eq!(taken, [true, true, true, false]);
        assert!(write(&mut spill, 5, Reason::Shortage, 700));
        spill.give_way(800);
        assert_eq!(tokens(&spill), [0, 1, 5]);
    }

    #[test]
    fn a_want_is_handed_back_if_its_copy_is_dropped_or_unreadable_or_the_disk_hangs() {
        let later = DISK_TIMEOUT + ms(1);
        type Mishap = fn(&mut Spill);
        let mishaps: [(Mishap, Time); 3] = [
            (Spill::clear, Time::ZERO),
            (|spill| assert!(spill.was_read(1, 100, None).is_none()), Time::ZERO),
            (|_| (), later),
        ];
        for (mishap, now) in mishaps {
            let mut spill = with_tokens(1);
            assert!(spill.request(Time::ZERO, &name(0), ASKER));
            spill.read_more(Time::ZERO, 0);
            assert_eq!(spill.take_orphans(Time::ZERO), []);
            mishap(&mut spill);
            assert_eq!(spill.take_orphans(now), [ASKER]);
            assert!(!spill.request(now, &name(0), ASKER) && spill.is_idle());
        }
    }

    #[test]
    fn a_read_that_ends_after_its_value_became_void_gives_nothing() {
        let mut spill = with_tokens(1);
        spill.request(Time::ZERO, &name(0), ASKER);
        spill.read_more(Time::ZERO, 0);
        spill.clear();
        assert!(spill.was_read(1, 100, Some(vec![7; 100].into())).is_none());
    }
}
