//! Writing and freeing records.

use std::collections::{BTreeSet, VecDeque};
use std::mem;
use std::path::Path;
use std::sync::{Arc, Mutex};

use retune_buffer::{Buffer, PAGE};

use crate::canary::Pattern;
use crate::disk::{self, Disk, Writes};
use crate::file_name::FileName;
use crate::headroom::Headroom;
use crate::journal::{Entry, FIRST_EXTENT, Head, PAGES_PER_LEAF, deal};
use crate::lock::{Lock, sync_folder};
use crate::payload::{Paged, Place, pages_for};
use crate::reader::Reader;
use crate::recover::{Found, Recovered, recover};
use crate::space::{Extent, Space, pages};
use crate::witness::{JournalEnd, Witness};
use crate::{Error, Label, MAX_LABEL, MAX_MEMO, Record, Result};

/// The journal has a leaf for this many pages in use, so that a busy store seldom has to begin a new one.
const PAGES_IN_USE_PER_LEAF: u64 = 512;
/// How many extents that a write failed on are avoided, in case the fault lies in that part of the disk.
const SHUNNED: usize = 64;
/// The headroom is allocated only while the file system keeps so many times its size free.
const FREE_PER_HEADROOM: u64 = 4;
/// It is allocated in so many steps, since other stores on the file system take theirs at the same moment.
const HEADROOM_STEPS: u64 = 64;
/// A probe writes and reads so many pages at a time.
const PROBE_PAGES: u64 = 256;

/// The writing half of a store. Every call blocks.
pub struct Store {
    reader: Reader,
    /// It reaches beyond the allowance if the file does, having had a larger one.
    space: Space,
    allowed_pages: u64,
    headroom: Headroom,
    head: Head,
    /// The next leaf of the journal, or `None` if its tail is in doubt.
    next_leaf: Option<u64>,
    /// How far the journal is synced. `None` if it was found damaged, until a new one has been begun.
    synced_end: Option<JournalEnd>,
    witness: Option<Witness>,
    /// Records that were freed since the last sync, and their pages, which the journal on disk still claims.
    freed: Vec<(Label, Vec<Extent>)>,
    memo: Option<Vec<u8>>,
    /// Whether the memo is synced, and a later leaf shows that the last records were. Until then they could pass for
    /// torn ones.
    is_proven: bool,
    shunned: VecDeque<Extent>,
    live_pages: u64,
    /// The end of the highest page written since the last [`Store::shrink`].
    high_water: u64,
    /// So many pages are never handed back.
    reserved: u64,
    /// The leaf of the journal that was last read again.
    scrubbed: u64,
    name: Option<FileName>,
    _lock: Option<Lock>,
}

/// An estimate of the pages that a store can still fill, within its allowance and its file system.
pub(crate) struct Room {
    pub free: i64,
    /// So many of them are headroom.
    pub kept: i64,
    /// Whether the file system has less than the allowance.
    pub is_cramped: bool,
}

impl Store {
    /// Opens or creates the store in `dir`, which it locks. Its file never grows beyond `allowance` bytes, or
    /// the 256 KiB of an empty one. The journal takes about 1% of that, and more if records are tiny.
    pub fn open(dir: &Path, allowance: u64) -> Result<(Store, Found)> {
        let lock = Lock::take(dir)?;
        let path = dir.join("blocks");
        let open = || Store::on(Arc::new(disk::open(&path)?), allowance);
        let (mut store, mut found) = open()?;
        // With no journal every page would count as free, though the payloads may be the last copies.
        if found.damaged && store.head.extents.is_empty() {
            let aside = dir.join(format!("blocks.unreadable-{:08x}", rand::random::<u32>()));
            std::fs::rename(&path, &aside)?;
            (store, found.set_aside) = (open()?.0, Some(aside));
        }
        sync_folder(dir)?;
        Ok((Store { name: Some(FileName::of(dir, "blocks")?), _lock: Some(lock), ..store }, found))
    }

    pub(crate) fn on(disk: Arc<dyn Disk>, allowance: u64) -> Result<(Store, Found)> {
        let Recovered { head, places, memo, end, damaged } = recover(&*disk)?;
        let head = head.unwrap_or(Head { generation: 0, nonce: 0, first_group: 1, extents: Vec::new() });
        let live: Vec<_> = places.values().flat_map(|place| place.extents.clone()).collect();
        let labels = places.iter().map(|(label, place)| (label.clone(), place.len)).collect();
        let allowed_pages = allowance / PAGE as u64;
        let limit = allowed_pages.max(disk.pages()?);
        let store = Store {
            is_proven: places.is_empty(),
            reader: Reader { disk, places: Arc::new(Mutex::new(places)) },
            live_pages: pages(&live),
            space: Space::around([&live[..], &head.extents, &[FIRST_EXTENT]].concat(), limit),
            allowed_pages,
            headroom: Headroom { is_favoured: |_| false, pages: 0, urgent_pages: 0, used: 0 },
            head,
            next_leaf: None,
            synced_end: (!damaged).then_some(end),
            witness: None,
            freed: Vec::new(),
            memo: memo.clone(),
            shunned: VecDeque::new(),
            high_water: 0,
            reserved: 0,
            scrubbed: 0,
            name: None,
            _lock: None,
        };
        Ok((store, Found { labels, memo, damaged, set_aside: None }))
    }

    /// Has every sync noted in `witness` from now on. Call it before the first write.
    ///
    /// Returns the number of the last process that did so, if the store is proven to have all that it synced.
    pub fn attach_witness(&mut self, witness: Witness) -> Option<u64> {
        let (witness, end) = (self.witness.insert(witness), self.synced_end?);
        witness.record(end);
        witness.proven_writer(end)
    }

    #[cfg(test)]
    pub(crate) fn generation(&self) -> u64 {
        self.head.generation
    }

    pub fn reader(&self) -> Reader {
        self.reader.clone()
    }

    pub fn read(&self, label: &[u8]) -> Result<Record> {
        self.reader.read(label)
    }

    /// Writes a group of records, and returns once all are synced. A record replaces any with its label.
    ///
    /// After an error none of them is in the store, and writing them again starts from nothing.
    pub fn write(&mut self, group: &[Record]) -> Result<()> {
        self.write_group(group, false)
    }

    /// The same, but into the room of [`Store::keep_urgent_room`]. It is for when the file system is full.
    pub fn write_urgently(&mut self, group: &[Record]) -> Result<()> {
        self.write_group(group, true)
    }

    fn write_group(&mut self, group: &[Record], is_urgent: bool) -> Result<()> {
        assert!(group.iter().all(|record| record.label.len() <= MAX_LABEL), "a label is too long");
        self.check_name()?;
        // Only the last record of a label counts. An earlier one must not outlive it in a torn group.
        let mut seen = BTreeSet::new();
        let mut group: Vec<_> = group.iter().rev().filter(|record| seen.insert(&record.label)).collect();
        group.reverse();
        let group = &group[..];
        if self.next_leaf.is_none() {
            self.begin_journal(0)?;
        }
        let places = self.find_room(group, is_urgent)?;
        let result = self.commit(group, &places);
        let extents = places.iter().flat_map(|place| place.extents.clone());
        match result {
            Ok(()) => group.iter().zip(places).for_each(|(record, place)| self.insert(&record.label, place)),
            Err(Error::Full | Error::OverAllowance) => {
                extents.for_each(|extent| self.space.give_back(extent))
            }
            Err(_) => self.shun(extents),
        }
        result
    }

    /// Fails if the store's file is no longer in its folder. Every write and probe then fails too, but reads go on.
    fn check_name(&self) -> Result<()> {
        Ok(self.name.as_ref().map_or(Ok(()), FileName::check)?)
    }

    /// Checks that a restart would find the records, and writes a new journal if it finds this one damaged.
    ///
    /// Each call reads the journal's head, and then further leaves in turn for as long as it `may_go_on`.
    /// Returns whether it found damage.
    pub fn scrub_journal(&mut self, mut may_go_on: impl FnMut() -> bool) -> Result<bool> {
        self.check_name()?;
        let Some(end) = self.next_leaf else { return Ok(false) };
        let next = end.min(self.scrubbed + 1);
        let mut leaves =
            (next..end).chain(1..next).take_while(|_| may_go_on()).inspect(|&index| self.scrubbed = index);
        let is_intact = |index| self.head.is_intact(&*self.reader.disk, index);
        if is_intact(0) && leaves.all(is_intact) { Ok(false) } else { self.begin_journal(0).map(|()| true) }
    }

    /// Replaces the memo, which is up to [`MAX_MEMO`] bytes of the caller's. It reaches the disk with the next write or
    /// proof, and takes no room and no sync of its own.
    pub fn set_memo(&mut self, memo: Vec<u8>) {
        assert!(memo.len() <= MAX_MEMO, "the memo is too long");
        (self.memo, self.is_proven) = (Some(memo), false);
    }

    /// Syncs the memo and notes in the journal that the last group was synced, as the next write would. From then on
    /// its records are kept at a restart, even if they cannot be read.
    pub fn prove(&mut self) -> Result<()> {
        if self.is_proven { Ok(()) } else { self.write(&[]) }
    }

    pub(crate) fn is_proven(&self) -> bool {
        self.is_proven
    }

    /// Whether a restart could find records that were freed, or whose write failed.
    pub(crate) fn has_unsynced_frees(&self) -> bool {
        !self.freed.is_empty() || self.next_leaf.is_none()
    }

    /// Whether it has never had a journal, so that a restart would find nothing.
    pub(crate) fn is_blank(&self) -> bool {
        self.head.extents.is_empty()
    }

    pub(crate) fn room(&self) -> Room {
        let disk = &self.reader.disk;
        let reach = disk.free_pages().unwrap_or(0).saturating_add(disk.rewritable_pages());
        let in_use = self.live_pages + pages(&self.head.extents).max(FIRST_EXTENT.end);
        Room {
            is_cramped: reach < self.allowed_pages,
            free: reach.min(self.allowed_pages).cast_signed() - in_use.cast_signed(),
            kept: self.headroom.unused_pages().min(self.allowed_pages).cast_signed(),
        }
    }

    /// Whether its file has been deleted or replaced. The records can still be read, but would be lost with the process.
    pub fn is_deleted(&self) -> bool {
        let error = self.name.as_ref().and_then(|name| name.check().err());
        error.is_some_and(|error| error.kind() == std::io::ErrorKind::NotFound)
    }

    /// Tests the disk: writes to free pages, syncs them and reads them back. No record is changed.
    ///
    /// It takes as many as a record of `bytes` would, or fewer if the allowance has no more.
    pub fn probe(&mut self, bytes: usize) -> Result<()> {
        self.write(&[])?;
        let wanted = bytes.div_ceil(PAGE).max(1) as u64;
        let extents = self.take(wanted).or_else(|| self.take(1)).unwrap_or_default();
        let (disk, pattern) = (&*self.reader.disk, Pattern::new(wanted.min(PROBE_PAGES)));
        let stretches = || {
            extents.iter().flat_map(|extent| {
                let starts = extent.clone().step_by(PROBE_PAGES as usize);
                starts.map(|page| (page, PROBE_PAGES.min(extent.end - page)))
            })
        };
        let written = stretches().try_for_each(|(page, count)| disk.write(page, &[pattern.pages(count)]));
        let result = match written.and_then(|()| disk.sync()) {
            Ok(()) => stretches().try_for_each(|(page, count)| pattern.check(disk, page, count)),
            Err(error) => Err(error.into()),
        };
        extents.into_iter().for_each(|extent| self.space.give_back(extent));
        result
    }

    /// Forgets a record, if it is there. That reaches the disk with the next write.
    pub fn free(&mut self, label: &[u8]) {
        if let Some((label, place)) = self.reader.places().remove_entry(label) {
            self.live_pages -= pages(&place.extents);
            self.freed.push((label, place.extents));
        }
    }

    /// Keeps `bytes` of the file for good. In memory they are written now, as a first touch costs several times a
    /// later one. A disk gains nothing by that, and may stall for seconds after such a burst.
    pub fn reserve(&mut self, bytes: u64) -> Result<()> {
        self.reserved = bytes / PAGE as u64;
        if !self.reader.disk.is_in_memory() {
            return Ok(());
        }
        self.write(&[])?;
        let end = self.reader.disk.pages()?;
        // Records lie above the headroom. The file includes that only if the file system had plenty of room.
        self.reserved = (self.reserved + self.headroom.unused_pages().min(end)).min(self.allowed_pages);
        for gap in self.space.gaps_within(end..self.reserved) {
            self.reader.disk.warm(gap)?;
        }
        Ok(self.reader.disk.sync()?)
    }

    /// Keeps room for `bytes` of the favoured records, and has the file system set it aside if that has plenty.
    /// They can then be written when it is full, or when the store is opened with less allowance than it holds.
    ///
    /// Other records take that room only when the allowance has no other. After a restart, call this before
    /// [`Store::write`] or [`Store::shrink`].
    pub fn keep_headroom(&mut self, bytes: u64, is_favoured: fn(&[u8]) -> bool) {
        let headroom = Headroom { is_favoured, pages: bytes.div_ceil(PAGE as u64), ..self.headroom };
        let live: u64 =
            self.reader.places().iter().map(|(label, it)| headroom.share_of(label, &it.extents)).sum();
        let freed: u64 = self.freed.iter().map(|(label, extents)| headroom.share_of(label, extents)).sum();
        self.headroom = Headroom { used: live + freed, ..headroom };
        self.allocate_headroom();
    }

    /// Adds `bytes` to the headroom, for [`Store::write_urgently`].
    pub fn keep_urgent_room(&mut self, bytes: u64) {
        self.headroom.urgent_pages = bytes.div_ceil(PAGE as u64);
        self.allocate_headroom();
    }

    /// Whether records of so many bytes would take room that the headroom needs, because the file system has not set it
    /// aside. Those that can wait should then not be written.
    pub fn would_crowd_headroom(&self, bytes: usize) -> bool {
        let (disk, wanted) = (&self.reader.disk, bytes.div_ceil(PAGE) as u64);
        let in_use = self.live_pages + pages(&self.head.extents);
        let set_aside = disk.rewritable_pages().saturating_sub(in_use);
        if set_aside >= self.headroom.unused_pages() {
            return false;
        }
        // If all of the allowance fits, the caller's own sums protect the headroom.
        let needed = self.headroom.pages_to_leave(self.live_pages).saturating_add(wanted);
        let needed = needed.min(self.allowed_pages.saturating_sub(in_use));
        // On a file system that is quite full, the write itself must say so.
        disk.free_pages().is_ok_and(|free| free >= wanted && free.saturating_add(set_aside) < needed)
    }

    /// Hands free space that no write since the last call has come near back to the file system.
    ///
    /// Writing there again is slower, so call this only every so many seconds.
    pub fn shrink(&mut self) -> Result<()> {
        if self.has_unsynced_frees() {
            self.write(&[])?;
        }
        // The file system may have had no room before.
        self.allocate_headroom();
        let in_use = self.reserved.max(2 * mem::take(&mut self.high_water)).min(self.allowed_pages);
        let spare = self.space.gaps_within(in_use.max(self.headroom_end())..self.reader.disk.pages()?);
        spare.for_each(|extent| self.reader.disk.discard(extent));
        Ok(())
    }

    /// The free pages below this one are kept for the favoured records.
    fn favoured_end(&self) -> u64 {
        self.space.end_of_lowest(self.headroom.pages.saturating_sub(self.headroom.used))
    }

    /// The free pages below this one are the headroom.
    fn headroom_end(&self) -> u64 {
        let end = self.space.end_of_lowest(self.headroom.unused_pages());
        end.min(self.allowed_pages).max(self.favoured_end())
    }

    /// Most stores never use their headroom, so it must not take the room that all need for other records.
    fn allocate_headroom(&self) {
        let Headroom { pages, urgent_pages, .. } = self.headroom;
        self.allocate_if_plenty(0..self.favoured_end(), pages);
        self.allocate_if_plenty(self.favoured_end()..self.headroom_end(), pages.saturating_add(urgent_pages));
    }

    fn allocate_if_plenty(&self, within: Extent, pages: u64) {
        let (disk, step) = (&self.reader.disk, pages.div_ceil(HEADROOM_STEPS).max(1));
        let spare = pages.saturating_mul(FREE_PER_HEADROOM);
        let gaps = self.space.gaps_within(within);
        gaps.flat_map(|gap| gap.clone().step_by(step as usize).map(move |at| at..gap.end.min(at + step)))
            .take_while(|_| disk.free_pages().is_ok_and(|free| free > spare))
            .for_each(|extent| disk.allocate(extent));
    }

    /// Takes pages within the allowance, from outside the headroom if it can.
    fn take(&mut self, pages: u64) -> Option<Vec<Extent>> {
        self.take_beside_headroom(pages).or_else(|| self.space.take(pages, 0..self.allowed_pages))
    }

    fn take_beside_headroom(&mut self, pages: u64) -> Option<Vec<Extent>> {
        self.space.take(pages, self.headroom_end()..self.allowed_pages)
    }

    fn find_room(&mut self, group: &[&Record], is_urgent: bool) -> Result<Vec<Place>> {
        if let Some(places) = self.take_places(group, is_urgent) {
            return Ok(places);
        }
        if !self.freed.is_empty() {
            self.commit(&[], &[])?;
        }
        self.shunned.drain(..).for_each(|extent| self.space.give_back(extent));
        self.take_places(group, is_urgent).ok_or(Error::OverAllowance)
    }

    fn take_places(&mut self, group: &[&Record], is_urgent: bool) -> Option<Vec<Place>> {
        let mut places = Vec::<Place>::new();
        let (favoured_end, headroom_end) = (self.favoured_end(), self.headroom_end());
        let lowest = if is_urgent { favoured_end } else { headroom_end };
        for Record { label, payload, checksum } in group {
            let (pages, allowed) = (pages_for(payload), self.allowed_pages);
            let first_choice =
                if (self.headroom.is_favoured)(label) { 0..headroom_end } else { lowest..allowed };
            let extents = match pages {
                0 => Some(Vec::new()),
                _ => [first_choice, favoured_end..allowed, 0..allowed]
                    .into_iter()
                    .find_map(|within| self.space.take(pages, within)),
            };
            let Some(extents) = extents else {
                places
                    .into_iter()
                    .flat_map(|place| place.extents)
                    .for_each(|extent| self.space.give_back(extent));
                return None;
            };
            places.push(Place { extents, len: payload.len() as u64, checksum: *checksum });
        }
        Some(places)
    }

    /// One sync for the payloads, their entries, and the notes of what was freed.
    fn commit(&mut self, group: &[&Record], places: &[Place]) -> Result<()> {
        let written =
            || group.iter().zip(places).map(|(new, place)| Entry::Written(new.label.clone(), place.clone()));
        let mut leaves =
            deal(self.freed.iter().map(|(label, _)| Entry::Freed(label.clone())).chain(written()));
        if leaves.is_empty() && !self.is_proven {
            leaves.push(Vec::new());
        }
        if self.next_leaf.is_none_or(|next| next + leaves.len() as u64 > self.head.capacity()) {
            leaves = deal(written());
            self.begin_journal(leaves.len() as u64)?;
        }
        let first = self.next_leaf.take().expect("a journal was begun");
        let leaves = self.head.seal_group(first, leaves, self.memo.as_deref());
        let payloads: Vec<_> = group.iter().map(|record| Paged::of(&record.payload)).collect();

        let mut writes = Writes::default();
        payloads.iter().zip(places).for_each(|(payload, place)| writes.lay(&place.extents, payload.slices()));
        leaves.iter().for_each(|leaf| leaf.add_to(&mut writes));
        writes.write_and_sync(&*self.reader.disk)?;
        self.check_name()?;
        self.synced(first + leaves.len() as u64);
        self.is_proven = group.is_empty();
        Ok(())
    }

    /// Lists the live records in the other journal, with room for `spare` leaves after them.
    fn begin_journal(&mut self, spare: u64) -> Result<()> {
        let in_doubt = self.next_leaf.take().is_none();
        let places = self.reader.places().clone();
        let mut leaves = deal(places.into_iter().map(|(label, place)| Entry::Written(label, place)));
        // An empty list frees records too, so the memo needs a leaf.
        if leaves.is_empty() && self.memo.is_some() {
            leaves.push(Vec::new());
        }
        let first_group = 1 + leaves.len() as u64;
        // While the old journal names torn records, no other page may change, or one might come to look whole.
        if !in_doubt || first_group + spare > self.head.capacity() {
            self.grow_journal(first_group + spare)?;
        }

        let (generation, extents) = (self.head.generation + 1, self.head.extents.clone());
        let head = Head { generation, nonce: rand::random(), first_group, extents };
        let mut sealed = head.seal_group(1, leaves, self.memo.as_deref());
        sealed.push(head.seal_head()?);
        let mut writes = Writes::default();
        sealed.iter().for_each(|leaf| leaf.add_to(&mut writes));
        // A store that was found damaged has no note yet, and gets none before the sync.
        if let (Some(witness), Some(_)) = (&mut self.witness, self.synced_end) {
            witness.announce(JournalEnd { nonce: head.nonce, leaves: first_group });
        }
        writes.write_and_sync(&*self.reader.disk)?;
        self.head = head;
        self.synced(first_group);
        Ok(())
    }

    /// Makes room for `needed` leaves, and if it can for several times as many.
    fn grow_journal(&mut self, needed: u64) -> Result<()> {
        if self.head.extents.is_empty() {
            self.extend_journal(vec![FIRST_EXTENT])?;
        }
        let capacity = self.head.capacity();
        let wanted = (3 * needed).max(self.live_pages / PAGES_IN_USE_PER_LEAF);
        if wanted <= capacity {
            return Ok(());
        }
        let more = (wanted.max(2 * capacity) - capacity) * PAGES_PER_LEAF;
        let extents = if needed <= capacity { self.take_beside_headroom(more) } else { self.take(more) };
        let Some(extents) = extents else {
            return if needed <= capacity { Ok(()) } else { Err(Error::OverAllowance) };
        };
        let result = self.extend_journal(extents.clone());
        if result.is_err() {
            extents.into_iter().for_each(|extent| self.space.give_back(extent));
        }
        match result {
            Err(Error::Full | Error::OverAllowance) if needed <= capacity => Ok(()),
            result => result,
        }
    }

    /// The pages are written now, so that records can still be freed when the file system is full.
    fn extend_journal(&mut self, extents: Vec<Extent>) -> Result<()> {
        let head = Head { extents: [&self.head.extents[..], &extents].concat(), ..self.head };
        head.seal_head()?;
        let zeros = Buffer::zeroed(pages(&extents) as usize * PAGE);
        let mut writes = Writes::default();
        writes.lay(&extents, [&zeros[..]]);
        writes.write_and_sync(&*self.reader.disk)?;
        self.head = head;
        Ok(())
    }

    fn synced(&mut self, next_leaf: u64) {
        self.next_leaf = Some(next_leaf);
        let end = *self.synced_end.insert(JournalEnd { nonce: self.head.nonce, leaves: next_leaf });
        self.witness.iter_mut().for_each(|witness| witness.record(end));
        mem::take(&mut self.freed).into_iter().for_each(|(label, extents)| self.release(&label, extents));
    }

    fn release(&mut self, label: &[u8], extents: Vec<Extent>) {
        self.headroom.used -= self.headroom.share_of(label, &extents);
        extents.into_iter().for_each(|extent| self.space.give_back(extent));
    }

    fn insert(&mut self, label: &Label, place: Place) {
        self.live_pages += pages(&place.extents);
        self.high_water = place.extents.iter().map(|extent| extent.end).fold(self.high_water, u64::max);
        self.headroom.used += self.headroom.share_of(label, &place.extents);
        let replaced = self.reader.places().insert(label.clone(), place);
        if let Some(replaced) = replaced {
            self.live_pages -= pages(&replaced.extents);
            self.release(label, replaced.extents);
        }
    }

    fn shun(&mut self, extents: impl Iterator<Item = Extent>) {
        self.shunned.extend(extents);
        let pardoned = self.shunned.len().saturating_sub(SHUNNED);
        self.shunned.drain(..pardoned).for_each(|extent| self.space.give_back(extent));
    }
}
