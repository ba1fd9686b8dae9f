//! Random histories on a frail disk, judged against a map of what was acknowledged.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::frail_disk::{BadReads, FrailDisk};
use super::record;
use crate::disk::Disk;
use crate::{Error, Found, Label, MAX_LABEL, MAX_MEMO, Record, Store};

struct History {
    random: StdRng,
    disk: Arc<FrailDisk>,
    store: Store,
    allowance: u64,
    synced: BTreeMap<Label, Record>,
    /// Records that may come back: freed ones, and those whose write failed but may have arrived whole.
    ghosts: Vec<Record>,
    /// Whether its work includes probes and proofs.
    probes: bool,
}

impl History {
    fn new(seed: u64) -> History {
        let mut random = StdRng::seed_from_u64(seed);
        let (disk, allowance) = (Arc::new(FrailDisk::default()), random.random_range(400_000..3_000_000));
        let (store, _) = Store::on(disk.clone(), allowance).unwrap();
        History { random, disk, store, allowance, synced: BTreeMap::new(), ghosts: Vec::new(), probes: false }
    }

    /// A store with a past. Every version of every record counts as a ghost, as lost leaves can revive any.
    fn before_harm(seed: u64) -> History {
        let (mut history, mut versions) = (History::new(seed), Vec::new());
        for _ in 0..40 {
            history.work(1);
            versions.extend(history.synced.values().cloned());
        }
        history.ghosts.extend(versions);
        history
    }

    fn write(&mut self) {
        let (count, longest) = if self.random.random_bool(0.2) { (60, 100) } else { (5, 60_000) };
        let random = &mut self.random;
        let group: Vec<_> = (0..random.random_range(1..count))
            .map(|_| record(random.random_range(0..400), random.random_range(1..longest), random.random()))
            .collect();
        match self.store.write(&group) {
            Ok(()) => {
                for new in group {
                    self.ghosts.retain(|ghost| ghost.label != new.label);
                    self.synced.insert(new.label.clone(), new);
                }
            }
            Err(_) => self.ghosts.extend(group),
        }
        assert!(self.disk.state().cache.len() as u64 <= self.allowance);
    }

    fn free(&mut self) {
        for label in self.synced.keys().cloned().choose_multiple(&mut self.random, 12) {
            self.store.free(&label);
            self.ghosts.extend(self.synced.remove(&label));
        }
    }

    fn work(&mut self, steps: usize) {
        for _ in 0..steps {
            match self.random.random_range(0..if self.probes { 26 } else { 20 }) {
                0 => drop(self.store.shrink()),
                1..6 => self.free(),
                20..23 => drop(self.store.prove()),
                23.. => drop(self.store.probe(self.random.random_range(0..200_000))),
                _ => self.write(),
            }
        }
    }

    fn work_while_failing(&mut self) {
        self.disk.state().calls_left = Some(self.random.random_range(0..12));
        self.work(4);
        self.disk.state().calls_left = None;
    }

    fn reopen(&mut self) -> Found {
        let found;
        (self.store, found) = Store::on(self.disk.clone(), self.allowance).unwrap();
        found
    }

    fn was_written(&self, read: &Record) -> bool {
        self.synced.get(&read.label) == Some(read) || self.ghosts.contains(read)
    }

    /// Nothing synced is missing, and all that is listed reads back as it was written.
    fn reopen_and_check(&mut self) {
        let found = self.reopen();
        let read = found.labels.iter().map(|(label, _)| (label.clone(), self.store.read(label).unwrap()));
        let read: BTreeMap<_, _> = read.collect();
        assert!(!found.damaged);
        assert!(read.values().all(|record| self.was_written(record)));
        assert!(self.synced.keys().all(|label| read.contains_key(label)));
        (self.synced, self.ghosts) = (read, Vec::new());
    }

    /// Whatever the harm, no read gives wrong bytes, and the store goes on working.
    fn check_after_harm(&mut self, found: Found) {
        let mut intact = BTreeMap::new();
        for (label, _) in found.labels {
            match self.store.read(&label) {
                Ok(read) => drop(intact.insert(label, read)),
                Err(Error::Corrupt) => self.store.free(&label),
                Err(error) => panic!("{error}"),
            }
        }
        assert!(intact.values().all(|record| self.was_written(record)));
        self.synced = intact;
        self.work(30);
        assert!(self.synced.values().all(|record| self.store.read(&record.label).unwrap() == *record));
    }

    fn spoil_a_page(&mut self, below: usize) {
        let cache = &mut self.disk.state().cache;
        let [from, to] = [(); 2].map(|()| self.random.random_range(0..below.min(cache.len()) / 4096) * 4096);
        match self.random.random_range(0..3) {
            0 => cache.copy_within(from..from + 4096, to),
            1 => cache[to..to + 4096].fill(0),
            _ => self.random.fill(&mut cache[to..to + 4096]),
        }
    }

    fn flip_a_bit(&mut self, below: usize) {
        let cache = &mut self.disk.state().cache;
        // Journal pages are mostly padding, so aim at the start of a page.
        let page = self.random.random_range(0..below.min(cache.len()) / 4096);
        cache[page * 4096 + self.random.random_range(0..40)] ^= 1 << self.random.random_range(0..8);
    }
}

proptest! {
    #[test]
    fn power_cuts_crashes_and_failed_syncs_lose_nothing_that_was_synced(seed: u64) {
        for probes in [false, true] {
            let mut history = History { probes, ..History::new(seed) };
            for _ in 0..12 {
                let steps = history.random.random_range(0..3usize).pow(4);
                history.work(steps);
                history.work_while_failing();
                match history.random.random_range(0..3) {
                    0 => {
                        history.disk.state().lose_unsynced(&mut history.random);
                        continue;
                    }
                    1 => history.disk.state().cut_power(&mut history.random),
                    // Only the process died, and opening the file syncs what it left.
                    _ => {
                        history.disk.sync().unwrap();
                        history.disk.state().cut_power(&mut history.random);
                    }
                }
                history.reopen_and_check();
            }
        }
    }

    /// The memo counts the rounds that have been freed. The frees of a round take several leaves.
    #[test]
    fn no_free_outlives_the_memo_that_was_set_before_it(seed: u64) {
        const ROUNDS: u8 = 3;
        let (mut random, (mut store, disk)) = (StdRng::seed_from_u64(seed), on_frail_disk(1 << 30));
        let labels = |round: u8| (0..100).map(move |index| [round, index].repeat(MAX_LABEL / 2));
        let records = (0..ROUNDS).flat_map(labels).map(|label| Record { label, ..record(0, 0, 0) });
        store.write(&Vec::from_iter(records)).unwrap();
        disk.state().full_from = Some(disk.pages().unwrap());
        let mut synced = 0;
        for round in 0..random.random_range(1..=ROUNDS) {
            store.set_memo(vec![round + 1]);
            labels(round).for_each(|label| store.free(&label));
            disk.state().calls_left = Some(random.random_range(0..10));
            synced = if store.prove().is_ok() { round + 1 } else { synced };
            disk.state().lose_unsynced(&mut random);
        }
        disk.state().cut_power(&mut random);
        let (store, found) = Store::on(disk, 1 << 30).unwrap();
        let freed = found.memo.map_or(0, |memo| memo[0]);
        prop_assert!(freed >= synced);
        prop_assert!((freed..ROUNDS).flat_map(labels).all(|label| store.read(&label).is_ok()));
    }

    #[test]
    fn one_flipped_bit_costs_at_most_one_record(seed: u64, in_journal: bool) {
        let mut history = History::new(seed);
        history.work(40);
        history.flip_a_bit(if in_journal { 1 << 18 } else { usize::MAX });
        history.reopen();
        let reads_back = |record: &&Record| history.store.read(&record.label).is_ok_and(|read| read == **record);
        let lost = history.synced.len() - history.synced.values().filter(reads_back).count();
        prop_assert!(lost <= usize::from(!in_journal));
    }

    #[test]
    fn many_flipped_bits_never_give_wrong_bytes(seed: u64, flips in 1..100, in_journal: bool) {
        let mut history = History::before_harm(seed);
        (0..flips).for_each(|_| history.flip_a_bit(if in_journal { 1 << 18 } else { usize::MAX }));
        let found = history.reopen();
        history.check_after_harm(found);
    }

    /// A disk can put a write in the wrong place, and then every checksum within it is right.
    #[test]
    fn pages_of_noise_of_zeros_or_from_elsewhere_never_give_wrong_bytes(seed: u64, pages in 1..20, in_journal: bool) {
        let mut history = History::before_harm(seed);
        (0..pages).for_each(|_| history.spoil_a_page(if in_journal { 1 << 18 } else { usize::MAX }));
        let found = history.reopen();
        history.check_after_harm(found);
    }

    #[test]
    fn a_truncated_file_lists_only_what_it_still_holds(seed: u64, kept in 0.0..1.0) {
        let mut history = History::before_harm(seed);
        let len = history.disk.state().cache.len();
        history.disk.state().cache.truncate((len as f64 * kept) as usize);
        let found = history.reopen();
        prop_assert!(found.labels.iter().all(|(label, _)| history.store.read(label).is_ok()));
        history.check_after_harm(found);
    }
}

fn on_frail_disk(allowance: u64) -> (Store, Arc<FrailDisk>) {
    let disk = Arc::new(FrailDisk::default());
    (Store::on(disk.clone(), allowance).unwrap().0, disk)
}

#[test]
fn a_group_takes_one_sync_and_opening_reads_only_the_last() {
    let (mut store, disk) = on_frail_disk(1 << 30);
    let group = |first| (first..first + 4).map(|label| record(label, 1 << 20, label)).collect::<Vec<_>>();
    store.write(&group(0)).unwrap();
    let before = disk.state().syncs;
    (1..8).for_each(|index| store.write(&group(4 * index)).unwrap());
    assert_eq!(disk.state().syncs - before, 7);
    assert_eq!(Store::on(disk.clone(), 1 << 30).unwrap().1.labels.len(), 32);
    assert!(disk.state().bytes_read < 5 << 20);
}

#[test]
fn a_memo_takes_no_sync_beside_a_group_and_no_room_on_a_full_file_system() {
    let (mut store, disk) = on_frail_disk(1 << 30);
    store.write(&[record(0, 5000, 0)]).unwrap();
    let before = disk.state().syncs;
    store.set_memo(b"old".into());
    store.write(&[record(1, 5000, 0)]).unwrap();
    assert_eq!(disk.state().syncs - before, 1);

    disk.state().full_from = Some(disk.pages().unwrap());
    store.set_memo(vec![7; MAX_MEMO]);
    store.prove().unwrap();
    assert_eq!(Store::on(disk, 1 << 30).unwrap().1.memo, Some(vec![7; MAX_MEMO]));
}

/// Opens a store of three groups once for each read that opening makes, with a spell that begins at that read.
fn open_during_bad_reads(duration: Duration, garbles: bool, check: impl Fn(crate::Result<Found>)) {
    let (mut store, disk) = on_frail_disk(1 << 30);
    (0..3).for_each(|group| store.write(&[0, 1].map(|it| record(2 * group + it, 5000, 0))).unwrap());
    let before = disk.state().cache.clone();
    for after in 0.. {
        disk.state().bad_reads = Some(BadReads { after, duration, garbles, pages: 0..u64::MAX, hits: 0 });
        let opened = Store::on(disk.clone(), 1 << 30).map(|(_, found)| found);
        assert!(disk.state().cache == before);
        if disk.state().bad_reads.as_ref().is_some_and(|spell| spell.hits == 0) {
            return assert!(after > 20, "opening made too few reads");
        }
        check(opened);
    }
}

#[test]
fn bad_reads_that_pass_while_a_store_opens_lose_nothing() {
    for (milliseconds, garbles) in [(5000, false), (900, true)] {
        open_during_bad_reads(Duration::from_millis(milliseconds), garbles, |opened| {
            let found = opened.unwrap();
            assert_eq!((found.labels.len(), found.damaged), (6, false));
        });
    }
}

#[test]
fn read_errors_that_last_keep_a_store_shut() {
    open_during_bad_reads(Duration::MAX, false, |opened| assert!(matches!(opened, Err(Error::Io(_)))));
}

/// Opens a store of three groups while reads of `pages` have a wrong bit. Opening must not change the file.
fn open_while_garbled(pages: Range<u64>, duration: Duration, is_proven: bool) -> crate::Result<Found> {
    let (mut store, disk) = on_frail_disk(1 << 30);
    (0..3).for_each(|group| store.write(&[0, 1].map(|it| record(2 * group + it, 5000, 0))).unwrap());
    if is_proven {
        store.prove().unwrap();
    }
    let before = disk.state().cache.clone();
    disk.state().bad_reads = Some(BadReads { after: 0, duration, garbles: true, pages, hits: 0 });
    let opened = Store::on(disk.clone(), 1 << 30).map(|(_, found)| found);
    assert!(disk.state().cache == before);
    opened
}

#[test]
fn seconds_of_wrong_checksums_while_a_store_opens_lose_nothing() {
    let check = |opened: crate::Result<Found>| {
        let found = opened.unwrap();
        assert_eq!((found.labels.len(), found.damaged), (6, false));
    };
    open_during_bad_reads(Duration::from_secs(9), true, check);
    for pages in [0..2, 2..4, 4..64, 4..u64::MAX, 64..u64::MAX] {
        check(open_while_garbled(pages, Duration::from_secs(9), false));
    }
}

#[test]
fn a_disk_that_goes_on_misreading_keeps_a_store_shut() {
    open_during_bad_reads(Duration::MAX, true, |opened| assert!(matches!(opened, Err(Error::Io(_)))));
}

#[test]
fn a_journal_with_no_readable_leaf_is_not_taken_for_an_empty_one() {
    assert!(open_while_garbled(4..64, Duration::MAX, false).unwrap().damaged);
}

#[test]
fn a_proven_group_is_kept_although_it_cannot_be_read() {
    let kept = |is_proven| open_while_garbled(64..76, Duration::MAX, is_proven).unwrap().labels.len();
    assert_eq!((kept(false), kept(true)), (4, 6));
}

#[test]
fn records_whose_pages_were_copied_before_they_were_written_are_unreadable() {
    let (mut store, disk) = on_frail_disk(1 << 30);
    let records = [0, 1, 4096, 3_000_001, 5000, 2_000_001, 70_000].map(|len| record(len, len as usize, len));
    records.iter().for_each(|record| store.write(std::slice::from_ref(record)).unwrap());
    let unreadable = || Vec::from_iter(Store::on(disk.clone(), 1 << 30).unwrap().0.reader().unreadable());
    assert!(unreadable().is_empty());
    for stale in [&records[4], &records[5]] {
        let (cache, tail) = (&mut disk.state().cache, &stale.payload[stale.payload.len() / 4096 * 4096..]);
        cache.chunks_mut(4096).find(|page| page.starts_with(tail)).unwrap().fill(0);
    }
    assert_eq!(unreadable(), [4, 5].map(|index| records[index].label.clone()));
}

#[test]
fn a_probe_fails_on_a_bad_disk_and_not_for_a_used_allowance() {
    let (mut store, disk) = on_frail_disk(4 << 20);
    let kept = record(0, 100_000, 0);
    store.write(std::slice::from_ref(&kept)).unwrap();
    disk.state().full_from = Some(256);
    assert!(store.probe(1).is_ok() && matches!(store.probe(2 << 20), Err(Error::Full)));
    disk.state().full_from = None;
    disk.state().calls_left = Some(0);
    assert!(matches!(store.probe(1), Err(Error::Io(_))));
    disk.state().calls_left = None;
    let spell = BadReads { after: 0, duration: Duration::MAX, garbles: true, pages: 0..u64::MAX, hits: 0 };
    disk.state().bad_reads = Some(spell);
    assert!(matches!(store.probe(1), Err(Error::Io(_))));
    disk.state().bad_reads = None;
    assert!(store.probe(3 << 20).is_ok() && store.probe(8 << 20).is_ok());
    assert!(matches!(store.write(&[record(1, 8 << 20, 0)]), Err(Error::OverAllowance)));
    assert!(store.read(&kept.label).unwrap() == kept);
}

#[test]
fn a_failed_group_is_absent_and_its_retry_lies_elsewhere() {
    let (mut store, disk) = on_frail_disk(1 << 30);
    store.write(&[]).unwrap();
    let group = [record(1, 1 << 20, 2)];
    disk.state().calls_left = Some(2);
    assert!(matches!(store.write(&group), Err(Error::Io(_))));
    assert!(matches!(store.read(&group[0].label), Err(Error::Missing)));
    disk.state().calls_left = None;
    store.write(&group).unwrap();
    assert!(disk.state().cache.len() > 2 << 20);
}

#[test]
fn a_full_file_system_is_survived_by_recycling() {
    let (mut store, disk) = on_frail_disk(1 << 30);
    disk.state().full_from = Some(1024);
    let held = (0..).take_while(|&label| store.write(&[record(label, 100_000, 0)]).is_ok()).count() as u64;
    for label in held..held + 200 {
        let next = [record(label, 100_000, 0)];
        assert!(matches!(store.write(&next), Err(Error::Full)));
        store.free(&record(label - held, 1, 0).label);
        store.write(&next).unwrap();
    }
}

/// Favours the records from 1000 on, and keeps room for two of `SNAPSHOT` bytes.
fn keep_headroom(store: &mut Store) {
    store.keep_headroom(2 * SNAPSHOT as u64, |label| label[..8] >= 1000_u64.to_be_bytes()[..]);
}

const SNAPSHOT: usize = 1 << 20;

fn fill(store: &mut Store, from: u64) -> u64 {
    (from..).find(|&label| store.write(&[record(label, 100_000, 0)]).is_err()).unwrap()
}

#[test]
fn the_headroom_outlasts_a_full_file_system_and_restarts() {
    let (mut store, disk) = on_frail_disk(1 << 30);
    keep_headroom(&mut store);
    disk.state().full_from = Some(2048);
    let mut next = 0;
    for label in 1000..1008 {
        next = fill(&mut store, next);
        if label % 3 == 0 {
            store = Store::on(disk.clone(), 1 << 30).unwrap().0;
            keep_headroom(&mut store);
        }
        store.write(&[record(label, SNAPSHOT, 0)]).unwrap();
        store.free(&record(label - 1, 1, 0).label);
    }
}

#[test]
fn the_headroom_leaves_most_of_a_small_file_system_to_others() {
    let headroom = (2 * SNAPSHOT / retune_buffer::PAGE) as u64;
    for room in [headroom, 3 * headroom, 9 * headroom / 2] {
        let (mut store, disk) = on_frail_disk(1 << 30);
        disk.state().full_from = Some(room);
        keep_headroom(&mut store);
        store.shrink().unwrap();
        assert!(disk.free_pages().unwrap() > room * 3 / 4);
    }
}

#[test]
fn a_backlog_leaves_free_whatever_headroom_the_file_system_has_not_set_aside() {
    let headroom = (2 * SNAPSHOT / retune_buffer::PAGE) as u64;
    for (cannot_allocate, left) in [(true, 2 * headroom), (false, 0)] {
        let (mut store, disk) = on_frail_disk(1 << 30);
        disk.state().cannot_allocate = cannot_allocate;
        disk.state().full_from = Some(8 * headroom);
        keep_headroom(&mut store);
        (0..).find(|&label| {
            store.would_crowd_headroom(100_000) || store.write(&[record(label, 100_000, 0)]).is_err()
        });
        assert!((left..left + 50).contains(&disk.free_pages().unwrap()), "{cannot_allocate}");
    }
}

#[test]
fn headroom_that_was_taken_behind_a_backlog_outlasts_a_lower_allowance() {
    let (mut store, disk) = on_frail_disk(16 << 20);
    store.write(&[record(0, 8 << 20, 0)]).unwrap();
    keep_headroom(&mut store);
    let (mut store, _) = Store::on(disk.clone(), 4 << 20).unwrap();
    keep_headroom(&mut store);
    let len = disk.state().cache.len();
    assert!(matches!(store.write(&[record(1, 1, 0)]), Err(Error::OverAllowance)));
    store.write(&[record(1000, SNAPSHOT, 0), record(1001, SNAPSHOT, 0)]).unwrap();
    assert_eq!(disk.state().cache.len(), len);
}

#[test]
fn other_records_take_the_headroom_when_the_allowance_has_nothing_else() {
    let (mut store, _) = on_frail_disk(4 << 20);
    keep_headroom(&mut store);
    assert!(fill(&mut store, 0) >= 36);
}

#[test]
fn records_that_live_for_ever_do_not_block_a_large_one() {
    let (mut store, _) = on_frail_disk(16 << 20);
    let held = (0..).take_while(|&label| store.write(&[record(label, 65_536, 0)]).is_ok()).count() as u64;
    assert!(held >= 240);
    (0..held).filter(|label| label % 20 != 0).for_each(|label| store.free(&record(label, 1, 0).label));
    let large = record(1000, 14 << 20, 0);
    store.write(std::slice::from_ref(&large)).unwrap();
    assert!(store.read(&large.label).unwrap() == large);
}

#[test]
fn a_tiny_record_takes_at_most_a_page_and_its_share_of_the_journal() {
    let allowance = 32 << 20;
    let (mut store, disk) = on_frail_disk(allowance);
    // These labels have 64 bytes.
    let tiny = |index| record(16 * index + 7, 1, 0);
    let (each, empty) = (4096 + u64::from(crate::JOURNAL_BYTES_PER_RECORD), 256 << 10);
    for index in 0..(allowance - empty) / each {
        store.write(&[tiny(index)]).unwrap();
        assert!(disk.state().cache.len() as u64 <= empty + (index + 1).max(200) * each);
    }
}

#[test]
fn a_store_full_of_tiny_records_can_be_emptied() {
    let (mut store, disk) = on_frail_disk(8 << 20);
    let tiny = |index| record(16 * index + 15, 1, 0);
    let held = (0..).take_while(|&index| store.write(&[tiny(index)]).is_ok()).count() as u64;
    let (mut store, found) = Store::on(disk, 8 << 20).unwrap();
    assert_eq!(found.labels.len() as u64, held);
    (0..held).for_each(|index| store.free(&tiny(index).label));
    store.write(&[record(0, 4 << 20, 0)]).unwrap();
}

#[test]
fn urgent_records_have_room_on_a_full_file_system_and_leave_that_of_the_favoured() {
    let (mut store, disk) = on_frail_disk(1 << 30);
    keep_headroom(&mut store);
    store.keep_urgent_room(400_000);
    disk.state().full_from = Some(2048);
    let next = fill(&mut store, 0);
    let urgent = (next..).take_while(|&label| store.write_urgently(&[record(label, 100_000, 0)]).is_ok());
    assert!(urgent.count() >= 3);
    store.write(&[record(1000, SNAPSHOT, 0), record(1001, SNAPSHOT, 0)]).unwrap();
}
