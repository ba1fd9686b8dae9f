//! One [`Store`] on each of several drives, which together behave as one.
//!
//! A record lies whole on one drive, and each drive has its own journal. So a drive that is lost takes only its own
//! records with it, and a folder that was used alone can be given others.
//!
//! The drives move in step: each writes its share of a group at the same time, and the group is stored once all have
//! synced. No free can then be overtaken by a later group, which is the order that one store keeps.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::{io, thread};

use retune_buffer::PAGE;

use crate::payload::pages_for;
use crate::store::Room;
use crate::{Error, Found, Label, Reader, Record, Result, Store, Witness};

/// The writing half. Every call blocks, and does on all drives what the [`Store`]'s method of that name does on one.
pub struct Drives(Vec<Drive>);

struct Drive {
    dir: PathBuf,
    store: Store,
    meter: Arc<DriveMeter>,
}

/// Shows other threads how the writing of one drive goes.
#[derive(Default)]
pub struct DriveMeter {
    /// Counts the beginnings and the ends of calls.
    steps: AtomicU64,
    is_cramped: AtomicBool,
}

impl DriveMeter {
    /// The number of the call that is under way, if one is.
    pub fn call(&self) -> Option<u64> {
        Some(self.steps.load(Relaxed)).filter(|steps| steps % 2 == 1)
    }

    /// Whether, at the last write, its file system had less room than was left of its allowance.
    pub fn is_cramped(&self) -> bool {
        self.is_cramped.load(Relaxed)
    }
}

/// Reads records from any thread, whichever drive they are on.
#[derive(Clone)]
pub struct DrivesReader(Vec<Reader>);

impl Drives {
    /// Joins stores that have just been opened, each in its folder. Also lists their records, with their lengths.
    ///
    /// A label is on two drives if its free was cut short, or if one drive was away. One that reads well is kept.
    pub fn join(opened: Vec<(PathBuf, Store, &Found)>) -> (Drives, Vec<(Label, u64)>) {
        assert!(!opened.is_empty(), "records need a drive");
        let (mut drives, mut labels) = (Vec::<Drive>::new(), BTreeMap::<Label, (usize, u64)>::new());
        for (dir, mut store, found) in opened {
            for (label, len) in &found.labels {
                match labels.get(label).map(|&(earlier, _)| &mut drives[earlier].store) {
                    Some(earlier) if earlier.read(label).is_ok() => store.free(label),
                    earlier => {
                        earlier.into_iter().for_each(|earlier| earlier.free(label));
                        labels.insert(label.clone(), (drives.len(), *len));
                    }
                }
            }
            drives.push(Drive { dir, store, meter: Arc::default() });
        }
        (Drives(drives), labels.into_iter().map(|(label, (_, len))| (label, len)).collect())
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn reader(&self) -> DrivesReader {
        DrivesReader(self.0.iter().map(|drive| drive.store.reader()).collect())
    }

    /// Each drive's folder and meter, in the order of their numbers.
    pub fn meters(&self) -> impl Iterator<Item = (&Path, Arc<DriveMeter>)> {
        self.0.iter().map(|drive| (drive.dir.as_path(), drive.meter.clone()))
    }

    /// Gives each drive a [`Witness`] in `folder`. Returns the last process if it had these very drives, and each is
    /// proven to have all that it synced.
    pub fn attach_witnesses(&mut self, folder: &Path, name: &str, writer: u64) -> Result<Option<u64>> {
        // The witnesses of one set of drives must not vouch for a part of it.
        let others = if self.count() > 1 { &self.0[..] } else { &[] };
        let dirs = BTreeSet::from_iter(others.iter().map(|drive| format!("\0{}", drive.dir.display())));
        let name = name.to_owned() + &String::from_iter(dirs);
        let mut writers = BTreeSet::new();
        for Drive { dir, store, .. } in &mut self.0 {
            writers.insert(store.attach_witness(Witness::open(folder, dir, &name, writer)?));
        }
        Ok(writers.pop_first().flatten().filter(|_| writers.is_empty()))
    }

    /// After an error no new label is in the stores. A record that had one of the labels may have been replaced.
    pub fn write(&mut self, group: &[Record]) -> Result<()> {
        self.write_with(group, Store::write)
    }

    pub fn write_urgently(&mut self, group: &[Record]) -> Result<()> {
        self.write_with(group, Store::write_urgently)
    }

    fn write_with(&mut self, group: &[Record], write: fn(&mut Store, &[Record]) -> Result<()>) -> Result<()> {
        if let [only] = &mut self.0[..] {
            return write(&mut only.store, group);
        }
        let reader = self.reader();
        let homes = Vec::from_iter(group.iter().map(|record| reader.holder(&record.label)));
        let shares = self.deal(group, &homes);
        let has_work = |index: usize, store: &Store| {
            !shares[index].is_empty() || (store.has_unsynced_frees() && !store.is_blank())
        };
        let result = self.at_once(has_work, |index, store| write(store, &shares[index]));
        let homes = BTreeMap::from_iter(group.iter().map(|record| &record.label).zip(homes));
        for (index, share) in shares.iter().enumerate() {
            for Record { label, .. } in share.iter().filter(|record| homes[&record.label] != Some(index)) {
                if let Some(needless) = if result.is_ok() { homes[label] } else { Some(index) } {
                    self.0[needless].store.free(label);
                }
            }
        }
        result
    }

    /// Shares a group evenly among the drives that have room. A label that has a home stays there if it fits.
    fn deal(&self, group: &[Record], homes: &[Option<usize>]) -> Vec<Vec<Record>> {
        let rooms = Vec::from_iter(self.0.iter().map(Drive::room));
        let (mut shares, mut dealt) = (vec![Vec::new(); self.count()], vec![0; self.count()]);
        let mut chosen = BTreeMap::new();
        for (record, home) in group.iter().zip(homes) {
            let pages = pages_for(&record.payload).cast_signed();
            let unfitness = |&index: &usize| {
                let free = rooms[index].free - dealt[index];
                (if free - rooms[index].kept >= pages { dealt[index] } else { i64::MAX }, -free)
            };
            let home = home.filter(|&home| rooms[home].free - dealt[home] >= pages);
            let best = home.or((0..self.count()).min_by_key(unfitness)).expect("there is a drive");
            let index = *chosen.entry(&record.label).or_insert(best);
            dealt[index] += pages;
            shares[index].push(record.clone());
        }
        shares
    }

    /// Runs `work` on the stores that have some, side by side. A fault is reported before a lack of room.
    fn at_once(
        &mut self,
        has_work: impl Fn(usize, &Store) -> bool,
        work: impl Fn(usize, &mut Store) -> Result<()> + Sync,
    ) -> Result<()> {
        let is_alone = self.count() == 1;
        let run = |(index, drive): (usize, &mut Drive)| {
            drive.meter.steps.fetch_add(1, Relaxed);
            let result = work(index, &mut drive.store);
            drive.meter.steps.fetch_add(1, Relaxed);
            result.map_err(|error| if is_alone { error } else { drive.blame(error) })
        };
        let busy = self.0.iter_mut().enumerate().filter(|(index, drive)| has_work(*index, &drive.store));
        let errors = side_by_side(busy, run).into_iter().filter_map(Result::err);
        errors.min_by_key(|error| matches!(error, Error::Full | Error::OverAllowance)).map_or(Ok(()), Err)
    }

    pub fn prove(&mut self) -> Result<()> {
        self.at_once(|_, store| !store.is_proven(), |_, store| store.prove())
    }

    pub fn shrink(&mut self) -> Result<()> {
        self.at_once(|_, _| true, |_, store| store.shrink())
    }

    /// Each drive keeps an equal part.
    pub fn reserve(&mut self, bytes: u64) -> Result<()> {
        let part = bytes / self.count() as u64;
        self.at_once(|_, _| true, |_, store| store.reserve(part))
    }

    /// It fails if any drive does. One whose file system is full passes, as long as it can sync its frees and
    /// another has room.
    pub fn probe(&mut self, bytes: usize) -> Result<()> {
        let roomiest = (0..self.count()).max_by_key(|&index| self.0[index].room().free);
        self.at_once(
            |_, _| true,
            |index, store| match store.probe(bytes) {
                Err(Error::Full | Error::OverAllowance) if Some(index) != roomiest => {
                    if store.is_blank() {
                        Ok(())
                    } else {
                        store.write(&[])
                    }
                }
                result => result,
            },
        )
    }

    /// Returns whether it found damage, and apart from that whether a drive failed.
    /// `may_go_on` is given the number of leaves that one drive has read so far.
    pub fn scrub_journals(&mut self, may_go_on: impl Fn(usize) -> bool + Sync) -> (bool, Result<()>) {
        let is_damaged = std::sync::OnceLock::new();
        let scrub = |_, store: &mut Store| {
            let mut leaves = 0..;
            if store.scrub_journal(|| leaves.next().is_some_and(&may_go_on))? {
                is_damaged.get_or_init(|| ());
            }
            Ok(())
        };
        let result = self.at_once(|_, _| true, scrub);
        (is_damaged.get().is_some(), result)
    }

    pub fn set_memo(&mut self, memo: &[u8]) {
        self.stores().for_each(|store| store.set_memo(memo.to_vec()));
    }

    pub fn free(&mut self, label: &[u8]) {
        self.stores().for_each(|store| store.free(label));
    }

    /// Each drive keeps all of it, since one record may need it all.
    pub fn keep_headroom(&mut self, bytes: u64, is_favoured: fn(&[u8]) -> bool) {
        self.stores().for_each(|store| store.keep_headroom(bytes, is_favoured));
    }

    pub fn keep_urgent_room(&mut self, bytes: u64) {
        self.stores().for_each(|store| store.keep_urgent_room(bytes));
    }

    /// Whether that is so on every drive.
    ///
    /// The caller's sums count on all the allowances. If one drive cannot reach its own, they protect the headroom of
    /// none, so the others must do that themselves.
    pub fn would_crowd_headroom(&self, bytes: usize) -> bool {
        if let [only] = &self.0[..] {
            return only.store.would_crowd_headroom(bytes);
        }
        let rooms = Vec::from_iter(self.0.iter().map(Drive::room));
        let wanted = (bytes.div_ceil(PAGE) as u64).cast_signed();
        // If the drives are quite full, the write itself must say so.
        let is_cramped = rooms.iter().any(|room| room.is_cramped)
            && rooms.iter().map(|room| room.free.max(0)).sum::<i64>() >= wanted;
        let is_crowded = |(drive, room): (&Drive, &Room)| {
            (is_cramped && room.free - room.kept < wanted) || drive.store.would_crowd_headroom(bytes)
        };
        self.0.iter().zip(&rooms).all(is_crowded)
    }

    /// Whether any drive's file is.
    pub fn is_deleted(&self) -> bool {
        self.0.iter().any(|drive| drive.store.is_deleted())
    }

    fn stores(&mut self) -> impl Iterator<Item = &mut Store> {
        self.0.iter_mut().map(|drive| &mut drive.store)
    }
}

impl Drive {
    fn room(&self) -> Room {
        let room = self.store.room();
        self.meter.is_cramped.store(room.is_cramped, Relaxed);
        room
    }

    /// Names the drive, so that the operator knows which to replace.
    fn blame(&self, error: Error) -> Error {
        match error {
            Error::Io(error) => {
                Error::Io(io::Error::new(error.kind(), format!("{}: {error}", self.dir.display())))
            }
            other => other,
        }
    }
}

impl DrivesReader {
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// The number of the drive that has the record.
    pub fn holder(&self, label: &[u8]) -> Option<usize> {
        self.0.iter().position(|reader| reader.holds(label))
    }

    pub fn read(&self, label: &[u8]) -> Result<Record> {
        self.0[self.holder(label).ok_or(Error::Missing)?].read(label)
    }

    /// Fails if this drive cannot be read at all.
    pub fn check(&self, drive: usize) -> io::Result<()> {
        self.0[drive].check()
    }

    /// See [`Reader::unreadable`].
    pub fn unreadable(&self) -> BTreeSet<Label> {
        side_by_side(self.0.iter(), Reader::unreadable).into_iter().flatten().collect()
    }
}

/// Maps each item on a thread of its own. The first is left to the caller's, so one item needs no other.
fn side_by_side<I: Send, T: Send>(mut items: impl Iterator<Item = I>, map: impl Fn(I) -> T + Sync) -> Vec<T> {
    thread::scope(|scope| {
        let (first, map) = (items.next(), &map);
        let others = Vec::from_iter(items.map(|item| scope.spawn(move || map(item))));
        let others = others.into_iter().map(|thread| thread.join().expect("a drive's thread panicked"));
        first.map(map).into_iter().chain(others).collect()
    })
}
