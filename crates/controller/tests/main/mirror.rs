//! The embedded store and its mirror, when their files are harmed.

use std::fs;
use std::path::Path;

use super::*;

const VALUE: &[u8] = b"a value that can be found in the file";

/// Waits for the store before it to let go of its files.
async fn open(dir: &Path, mirror: Option<&Path>) -> Result<(Store, Records), StoreError> {
    loop {
        let mut store = Store::embedded(dir.into(), mirror.map(Into::into));
        match store.next().await {
            Ok(StoreEvent::Elected(records)) => return Ok((store, records)),
            Err(StoreError::InUse(_)) => tokio::time::sleep(Duration::from_millis(10)).await,
            other => return Err(other.unwrap_err()),
        }
    }
}

async fn commit(store: &mut Store, records: Records) {
    store.commit(records);
    assert!(matches!(next(store).await, StoreEvent::Committed));
}

fn flip_a_bit(dir: &Path) {
    let path = dir.join("control.redb");
    let mut bytes = fs::read(&path).unwrap();
    let places = Vec::from_iter((0..bytes.len()).filter(|&at| bytes[at..].starts_with(VALUE)));
    assert!(!places.is_empty());
    places.into_iter().for_each(|at| bytes[at] ^= 1);
    fs::write(path, bytes).unwrap();
}

#[tokio::test]
async fn a_damaged_copy_is_refused_alone_and_repaired_from_its_mirror() {
    let root = tempfile::tempdir().unwrap();
    let [dir, mirror, empty] = ["dir", "mirror", "empty"].map(|name| root.path().join(name));
    commit(&mut open(&dir, Some(&mirror)).await.unwrap().0, put("a", VALUE)).await;
    while let Err(redb::DatabaseError::DatabaseAlreadyOpen) = redb::Database::open(dir.join("control.redb")) {
        std::thread::sleep(Duration::from_millis(10));
    }
    flip_a_bit(&dir);
    assert!(matches!(open(&dir, None).await, Err(StoreError::Embedded { .. })));
    assert!(matches!(open(&dir, Some(&empty)).await, Err(StoreError::Embedded { .. })));
    assert_eq!(open(&dir, Some(&mirror)).await.unwrap().1, put("a", VALUE));
    assert_eq!(open(&dir, None).await.unwrap().1, put("a", VALUE));
}

#[tokio::test]
async fn no_commit_is_reported_that_only_a_deleted_file_has() {
    let root = tempfile::tempdir().unwrap();
    let dir = root.path().join("dir");
    let mut store = open(&dir, None).await.unwrap().0;
    commit(&mut store, put("a", "1")).await;
    fs::rename(&dir, root.path().join("gone")).unwrap();
    commit(&mut store, put("b", "2")).await;
    drop(store);

    let (mut store, records) = open(&dir, None).await.unwrap();
    assert_eq!(records, [put("a", "1"), put("b", "2")].concat());
    root.close().unwrap();
    store.commit(put("c", "3"));
    assert!(store.next().await.is_err());
}

#[tokio::test]
async fn damage_after_a_crash_does_not_undo_the_last_commit_of_a_lone_copy() {
    let root = tempfile::tempdir().unwrap();
    let [dir, crashed] = ["dir", "crashed"].map(|name| root.path().join(name));
    let mut store = open(&dir, None).await.unwrap().0;
    commit(&mut store, put("a", "1")).await;
    commit(&mut store, put("a", VALUE)).await;
    fs::create_dir(&crashed).unwrap();
    fs::copy(dir.join("control.redb"), crashed.join("control.redb")).unwrap();
    flip_a_bit(&crashed);
    assert!(matches!(open(&crashed, None).await, Err(StoreError::Embedded { .. })));
}

#[tokio::test]
async fn a_copy_that_rots_under_an_idle_store_is_written_anew_even_if_it_is_alone() {
    let root = tempfile::tempdir().unwrap();
    let [dir, mirror, alone] = ["dir", "mirror", "alone"].map(|name| root.path().join(name));
    let mut stores = [open(&dir, Some(&mirror)).await.unwrap().0, open(&alone, None).await.unwrap().0];
    for (store, victim) in stores.iter_mut().zip([&mirror, &alone]) {
        commit(store, put("a", VALUE)).await;
        flip_a_bit(victim);
    }
    let began = std::time::Instant::now();
    for victim in [mirror, alone] {
        loop {
            let copy = tempfile::tempdir().unwrap();
            fs::copy(victim.join("control.redb"), copy.path().join("control.redb")).unwrap();
            if open(copy.path(), None).await.is_ok_and(|(_, records)| records == put("a", VALUE)) {
                break;
            }
            assert!(began.elapsed() < Duration::from_secs(60), "{victim:?} is still damaged");
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    }
}
