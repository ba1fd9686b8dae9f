//! The store, its lock and its memo on a real file system.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::atomic::{AtomicU64, Ordering};

use super::record;
use crate::{Error, SmallFile, Store, checksum};

#[test]
fn the_checksum_is_crc32c() {
    assert_eq!(checksum(b"123456789"), 0xe306_9283);
}

#[test]
fn records_of_every_size_outlive_the_process() {
    let dir = tempfile::tempdir().unwrap();
    let sizes = [0, 1, 4095, 4096, 4097, 65_536, 3_000_001].into_iter().flat_map(|len| [len, len]);
    let sizes = sizes.chain([1; 1500]);
    let group: Vec<_> = (0..).zip(sizes).map(|(label, len)| record(label, len, label)).collect();
    Store::open(dir.path(), 1 << 30).unwrap().0.write(&group).unwrap();

    let (store, found) = Store::open(dir.path(), 1 << 30).unwrap();
    assert_eq!((found.labels.len(), found.damaged), (group.len(), false));
    assert!(group.iter().all(|record| store.read(&record.label).unwrap() == *record));
}

#[test]
fn a_folder_serves_one_store_at_a_time() {
    let dir = tempfile::tempdir().unwrap();
    let first = Store::open(&dir.path().join("a/b"), 1 << 20).unwrap();
    assert!(matches!(Store::open(&dir.path().join("a/b"), 1 << 20), Err(Error::Locked(_))));
    drop(first);
    Store::open(&dir.path().join("a/b"), 1 << 20).unwrap();
}

#[test]
fn the_file_follows_the_backlog() {
    let dir = tempfile::tempdir().unwrap();
    let on_disk = || fs::metadata(dir.path().join("blocks")).unwrap().blocks() * 512;
    let (mut store, _) = Store::open(dir.path(), 1 << 30).unwrap();
    for label in 0..100 {
        store.write(&[record(label + 4, 100_000 + 1000 * label as usize, 0)]).unwrap();
        store.free(&record(label, 1, 0).label);
    }
    assert!(on_disk() < 3 << 20);
    store.write(&[record(1000, 32 << 20, 0)]).unwrap();
    store.free(&record(1000, 1, 0).label);
    store.shrink().unwrap();
    store.shrink().unwrap();
    assert!(on_disk() < 3 << 20);
}

#[test]
fn all_but_the_headroom_is_handed_back_also_beyond_a_lower_allowance() {
    let dir = tempfile::tempdir().unwrap();
    let mebibytes = || (fs::metadata(dir.path().join("blocks")).unwrap().blocks() * 512) >> 20;
    Store::open(dir.path(), 1 << 30).unwrap().0.write(&[record(1, 32 << 20, 0)]).unwrap();
    let (mut store, _) = Store::open(dir.path(), 8 << 20).unwrap();
    store.keep_headroom(2 << 20, |_| false);
    store.free(&record(1, 1, 0).label);
    store.shrink().unwrap();
    assert_eq!(mebibytes(), 2);
}

#[test]
fn a_read_that_races_with_recycling_is_right_or_missing() {
    let dir = tempfile::tempdir().unwrap();
    let (mut store, _) = Store::open(dir.path(), 1 << 20).unwrap();
    let (reader, newest) = (store.reader(), AtomicU64::new(0));
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for label in 1..100 {
                store.free(&record(label - 1, 1, 0).label);
                store.write(&[record(label, 600_000, label)]).unwrap();
                newest.store(label, Ordering::Relaxed);
            }
        });
        while !writer.is_finished() {
            let read = reader.read(&record(newest.load(Ordering::Relaxed), 1, 0).label);
            assert!(matches!(read, Ok(_) | Err(Error::Missing)));
        }
    });
}

#[test]
fn a_small_file_survives_any_one_flipped_bit_and_never_lies() {
    let dir = tempfile::tempdir().unwrap();
    let (memo, path) = (SmallFile::named(dir.path(), "memo"), dir.path().join("memo"));
    assert_eq!(memo.load().unwrap(), None);
    memo.save(b"old").unwrap();
    memo.save(b"newer").unwrap();
    let saved = fs::read(&path).unwrap();
    for at in 0..saved.len() {
        let mut flipped = saved.clone();
        flipped[at] ^= 4;
        fs::write(&path, flipped).unwrap();
        assert_eq!(memo.load().unwrap().unwrap(), b"newer");
        fs::write(&path, &saved[..at]).unwrap();
        assert!(memo.load().map_or(true, |loaded| loaded.unwrap() == b"newer"));
    }
}

#[test]
fn a_file_with_no_readable_journal_is_set_aside_and_not_written_over() {
    let (dir, noise) = (tempfile::tempdir().unwrap(), record(0, 1 << 20, 0).payload);
    fs::write(dir.path().join("blocks"), &noise).unwrap();
    let (mut store, found) = Store::open(dir.path(), 1 << 30).unwrap();
    store.write(&[record(1, 1 << 20, 2)]).unwrap();
    assert!(found.damaged && fs::read(found.set_aside.unwrap()).unwrap() == noise);
}

#[test]
fn a_store_whose_folder_has_gone_takes_nothing_more_but_can_be_read() {
    let parent = tempfile::tempdir().unwrap();
    let (dir, first) = (parent.path().join("node"), record(0, 100, 0));
    let mut store = Store::open(&dir, 1 << 30).unwrap().0;
    store.write(std::slice::from_ref(&first)).unwrap();
    fs::remove_dir_all(&dir).unwrap();
    assert!(store.write(&[record(1, 100, 0)]).is_err() && store.probe(0).is_err());
    let _successor = Store::open(&dir, 1 << 30).unwrap();
    assert!(store.write(&[record(1, 100, 0)]).is_err());
    assert_eq!(store.read(&first.label).unwrap(), first);
}

#[test]
fn rot_anywhere_in_the_journal_is_mended_before_a_restart() {
    for leaf in 0..8 {
        let dir = tempfile::tempdir().unwrap();
        let mut store = Store::open(dir.path(), 1 << 30).unwrap().0;
        let records = Vec::from_iter((0..8).map(|label| record(label, 100, label)));
        records.chunks(1).for_each(|group| store.write(group).unwrap());
        let file = fs::File::options().write(true).open(dir.path().join("blocks")).unwrap();
        file.write_all_at(&[0; 16_384], leaf * 16_384).unwrap();
        file.sync_all().unwrap();
        store.scrub_journal(|| true).unwrap();
        drop(store);
        let store = Store::open(dir.path(), 1 << 30).unwrap().0;
        records.iter().for_each(|it| assert_eq!(store.read(&it.label).unwrap(), *it, "leaf {leaf}"));
    }
}
