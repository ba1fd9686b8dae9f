//! Several frail disks as one store.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::frail_disk::FrailDisk;
use super::record;
use crate::{Drives, Error, Label, Record, Store};

const ALLOWANCE: u64 = 2 << 20;

fn disks(count: usize) -> Vec<Arc<FrailDisk>> {
    (0..count).map(|_| Arc::default()).collect()
}

/// Also reads all that it lists.
fn open(disks: &[Arc<FrailDisk>]) -> (Drives, BTreeMap<Label, Record>) {
    let (stores, founds): (Vec<_>, Vec<_>) =
        disks.iter().map(|disk| Store::on(disk.clone(), ALLOWANCE).unwrap()).unzip();
    let opened = stores.into_iter().zip(&founds).enumerate();
    let opened = opened.map(|(index, (store, found))| (PathBuf::from(format!("drive{index}")), store, found));
    let (drives, labels) = Drives::join(opened.collect());
    let read = labels.into_iter().map(|(label, _)| (label.clone(), drives.reader().read(&label).unwrap()));
    let read = read.collect();
    (drives, read)
}

fn records(labels: std::ops::Range<u64>, len: usize) -> Vec<Record> {
    labels.map(|label| record(label, len, label)).collect()
}

fn holders(drives: &Drives, group: &[Record]) -> Vec<Option<usize>> {
    group.iter().map(|record| drives.reader().holder(&record.label)).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    /// A record that was freed, or whose write failed, may come back only until the next write has succeeded.
    #[test]
    fn what_was_synced_outlives_failures_and_power_cuts_on_any_drives(seed: u64) {
        let (random, disks) = (&mut StdRng::seed_from_u64(seed), disks(3));
        let (mut drives, mut synced) = open(&disks);
        for _ in 0..8 {
            let mut ghosts = Vec::new();
            for step in 0..12 {
                if step == 5 || step == 9 {
                    let disk = &disks[random.random_range(0..3)];
                    disk.state().calls_left = Some(random.random_range(0..12));
                } else if step == 7 {
                    disks.iter().for_each(|disk| disk.state().calls_left = None);
                }
                for label in synced.keys().cloned().choose_multiple(random, step % 3) {
                    drives.free(&label);
                    ghosts.extend(synced.remove(&label));
                }
                // As a node's do, a label always has the same payload.
                let labels = Vec::from_iter((0..random.random_range(1..6)).map(|_| random.random_range(0..60)));
                let group = Vec::from_iter(labels.iter().map(|&it| record(it, 1 + it as usize * 700, it)));
                if drives.write(&group).is_ok() {
                    ghosts.clear();
                    synced.extend(group.into_iter().map(|record| (record.label.clone(), record)));
                } else {
                    for record in &group {
                        prop_assert_eq!(drives.reader().read(&record.label).is_ok(), synced.contains_key(&record.label));
                    }
                    ghosts.extend(group);
                }
            }
            disks.iter().for_each(|disk| disk.state().cut_power(random));
            let found;
            (drives, found) = open(&disks);
            prop_assert!(synced.iter().all(|(label, record)| found.get(label) == Some(record)));
            prop_assert!(found.iter().all(|(label, record)| synced.contains_key(label) || ghosts.contains(record)));
            synced = found;
        }
    }
}

#[test]
fn a_group_is_shared_evenly_and_no_drive_waits_for_another() {
    let (disks, group) = (disks(3), records(0..9, 50_000));
    let (mut drives, _) = open(&disks);
    drives.write(&records(20..23, 1)).unwrap();
    let syncs = |index: usize| disks[index].state().syncs;
    let before = [syncs(0), syncs(2)];
    std::thread::scope(|scope| {
        // It holds every sync of the middle drive up.
        let gate = disks[1].gate();
        let writer = scope.spawn(|| drives.write(&group));
        let deadline = Instant::now() + Duration::from_secs(60);
        while syncs(0) == before[0] || syncs(2) == before[1] {
            assert!(Instant::now() < deadline, "the other drives waited");
            std::thread::sleep(Duration::from_millis(1));
        }
        assert!(!writer.is_finished());
        drop(gate);
        writer.join().unwrap().unwrap();
    });
    let holders = holders(&drives, &group);
    assert_eq!([0, 1, 2].map(|drive| holders.iter().filter(|&&it| it == Some(drive)).count()), [3; 3]);
}

#[test]
fn a_dead_drive_is_named_and_takes_only_its_own_records() {
    let (disks, group) = (disks(3), records(0..9, 50_000));
    let (mut drives, _) = open(&disks);
    drives.write(&group).unwrap();
    disks[0].state().calls_left = Some(0);
    for error in [drives.write(&records(9..12, 100)), drives.probe(100)].map(Result::unwrap_err) {
        assert_eq!(error.to_string(), "drive0: injected");
    }
    let elsewhere = group.iter().zip(holders(&drives, &group)).filter(|(_, holder)| *holder != Some(0));
    let elsewhere = Vec::from_iter(elsewhere.map(|(record, _)| record));
    let (_, found) = open(&disks[1..]);
    assert_eq!(elsewhere.len(), 6);
    assert!(elsewhere.into_iter().all(|record| found.get(&record.label) == Some(record)));
}

#[test]
fn drives_with_room_go_on_beside_a_full_one_until_all_are_full() {
    let disks = disks(2);
    disks[0].state().full_from = Some(150);
    let (mut drives, _) = open(&disks);
    let mut stored = 0;
    let error = loop {
        match drives.write(&records(stored..stored + 2, 25 * 4096)) {
            Ok(()) => stored += 2,
            Err(error) => break error,
        }
        drives.probe(4096).unwrap();
    };
    assert!(matches!(error, Error::Full | Error::OverAllowance), "{error}");
    // Beside their journals, one has room for 3 and the other for 17.
    assert!(stored >= 18, "{stored}");
    assert_eq!(open(&disks).1.len() as u64, stored);
}

#[test]
fn of_a_label_on_two_drives_the_readable_one_is_kept_and_one_free_ends_both() {
    for rotten in [0, 1] {
        let (disks, group) = (disks(2), records(0..1, 50_000));
        for disk in disks.chunks(1) {
            let (mut alone, _) = open(disk);
            alone.write(&group).and_then(|()| alone.prove()).unwrap();
        }
        let cache = disks[rotten].state().cache.clone();
        let at = cache.windows(64).position(|bytes| bytes == &group[0].payload[..64]).unwrap();
        disks[rotten].state().cache[at] ^= 1;
        let (mut drives, found) = open(&disks);
        assert_eq!(Vec::from_iter(found.into_values()), group);
        drives.free(&group[0].label);
        drives.write(&[]).unwrap();
        assert!(open(&disks).1.is_empty());
    }
}

#[test]
fn only_the_same_drives_in_their_last_state_prove_anything() {
    let root = tempfile::tempdir().unwrap();
    let run = |names: &[&str], boot: u64| {
        let dirs = Vec::from_iter(names.iter().map(|name| root.path().join(name)));
        let (stores, founds): (Vec<_>, Vec<_>) =
            dirs.iter().map(|dir| Store::open(dir, ALLOWANCE).unwrap()).unzip();
        let opened =
            dirs.into_iter().zip(stores).zip(&founds).map(|((dir, store), found)| (dir, store, found));
        let (mut drives, _) = Drives::join(opened.collect());
        let proven = drives.attach_witnesses(&root.path().join("witnesses"), "node", boot).unwrap();
        drives.write(&records(10 * boot..10 * boot + 6, 5000)).unwrap();
        proven
    };
    let (file, copy) = (root.path().join("b/blocks"), root.path().join("copy"));
    assert_eq!(run(&["a", "b", "c"], 1), None);
    std::fs::copy(&file, &copy).unwrap();
    assert_eq!(run(&["c", "a", "b"], 2), Some(1));
    std::fs::copy(&copy, &file).unwrap();
    assert_eq!(run(&["a", "b", "c"], 3), None);
    assert_eq!(run(&["a", "b"], 4), None);
    assert_eq!(run(&["a"], 5), None);
    assert_eq!(run(&["a"], 6), Some(5));
    assert_eq!(run(&["a", "b"], 7), None);
}

#[test]
fn a_drive_that_is_full_from_the_start_is_passed_over() {
    let (disks, group) = (disks(2), records(0..4, 50_000));
    disks[0].state().full_from = Some(0);
    let (mut drives, _) = open(&disks);
    drives.set_memo(b"memo");
    drives.write(&group).unwrap();
    drives.probe(4096).unwrap();
    assert_eq!(Vec::from_iter(open(&disks).1.into_values()), group);
}

#[test]
fn beside_a_full_drive_the_other_keeps_its_headroom() {
    let disks = disks(2);
    let (mut drives, _) = open(&disks);
    drives.write(&[]).unwrap();
    disks[0].state().full_from = Some(64);
    drives.keep_headroom(400_000, |label| label == record(99, 1, 99).label);
    for next in 0.. {
        if drives.would_crowd_headroom(50_000) {
            assert!(next > 20, "{next}");
            break;
        }
        drives.write(&records(next..next + 1, 50_000)).unwrap();
    }
    drives.write(&records(99..100, 400_000)).unwrap();
}

#[test]
fn a_record_is_written_again_elsewhere_if_its_drive_has_no_room() {
    let (disks, large) = (disks(2), records(0..1, 1 << 20));
    let (mut drives, _) = open(&disks);
    drives.write(&large).unwrap();
    let home = holders(&drives, &large)[0].unwrap();
    drives.write(&large).unwrap();
    assert_eq!(holders(&drives, &large), [Some(1 - home)]);
    drives.write(&[]).unwrap();
    assert_eq!([home, 1 - home].map(|drive| open(&disks[drive..=drive]).1.len()), [0, 1]);
}
