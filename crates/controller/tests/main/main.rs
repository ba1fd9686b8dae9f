//! The control stores, against a real file and a real etcd.

mod etcd;
mod mirror;

use std::time::Duration;

use retune_controller::store::{Records, Store, StoreError, StoreEvent};

async fn next(store: &mut Store) -> StoreEvent {
    tokio::time::timeout(Duration::from_secs(90), store.next()).await.expect("nothing happened").unwrap()
}

async fn elected(store: &mut Store) -> Records {
    match next(store).await {
        StoreEvent::Elected(records) => records,
        other => panic!("expected to be elected, not {other:?}"),
    }
}

fn put(key: &str, value: impl Into<Vec<u8>>) -> Records {
    [(key.into(), value.into())].into()
}

/// Returns what the store should then hold.
async fn write_some(store: &mut Store) -> Records {
    let large = vec![7; 700_000];
    store.commit([put("a", "1"), put("b/c", "2")].concat());
    store.commit(put("a", "3"));
    // In etcd, the second value of each is a patch, and the third of `shrunk` replaces its patch.
    let changed = [&large[..], b"more"].concat();
    store.commit([put("large", large.clone()), put("shrunk", large)].concat());
    store.commit([put("large", changed.clone()), put("shrunk", changed.clone())].concat());
    store.commit(put("shrunk", "4"));
    for _ in 0..5 {
        assert!(matches!(next(store).await, StoreEvent::Committed));
    }
    [put("a", "3"), put("b/c", "2"), put("large", changed), put("shrunk", "4")].concat()
}

#[tokio::test]
async fn the_embedded_store_has_one_leader_and_keeps_its_records() {
    let dir = tempfile::tempdir().unwrap();
    let open = || Store::embedded(dir.path().join("controller"), None);
    let mut first = open();
    assert!(elected(&mut first).await.is_empty());
    let written = write_some(&mut first).await;
    assert!(matches!(open().next().await, Err(StoreError::InUse(_))));
    drop(first);
    loop {
        match open().next().await {
            Ok(StoreEvent::Elected(records)) => return assert!(records == written),
            Err(StoreError::InUse(_)) => tokio::time::sleep(Duration::from_millis(10)).await,
            other => panic!("{other:?}"),
        }
    }
}
