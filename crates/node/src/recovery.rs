//! What a node finds on its drives when it starts.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use retune_protocol::block::Label;
use retune_protocol::node::Memo;
use retune_store::{Drives, Found, Store, Witness};

use crate::{Drive, Error, Settings};

/// A node that has just been killed holds its folder until the system has cleared it away, which can take seconds.
const PREDECESSOR_TIMEOUT: Duration = Duration::from_secs(10);
/// Where the memo lies beside a store of format 1. It counts until the store has a memo of its own.
pub const MEMO_FILE: &str = "memo";

pub struct Recovered {
    pub store: Drives,
    /// Each block on disk, with the length of its body.
    pub labels: Vec<(Label, usize)>,
    pub memo: Option<Memo>,
    pub unreadable: Vec<Label>,
}

pub fn recover(settings: &Settings) -> Result<Recovered, Error> {
    let (mut stores, mut founds, mut memos) = (Vec::new(), Vec::new(), Vec::new());
    for drive @ Drive { dir, .. } in &settings.drives {
        let blame = |reason| Error::Store { dir: dir.clone(), reason };
        if settings.drives.len() > 1 {
            // If the drive hangs, this is the last line of the log.
            tracing::info!(dir = %dir.display(), "opening");
        }
        let (store, found) = open_store(drive).map_err(blame)?;
        warn_of_damage(dir, &found);
        // The store has checked the labels, so another version must have written one that cannot be read.
        if found.labels.iter().any(|(label, _)| Label::decode(label).is_none()) {
            return Err(Error::OtherVersion { dir: dir.clone() });
        }
        match find_memo(dir, &found).map_err(blame)?.as_deref().map(postcard::take_from_bytes::<Memo>) {
            None => {}
            Some(Ok((memo, []))) => memos.push((dir.as_path(), memo)),
            // Its checksum is right, so this is no damage. Without it the node would believe a control store that has gone back.
            Some(_) => return Err(Error::OtherMemo { dir: dir.clone() }),
        }
        stores.push((dir.clone(), store));
        founds.push(found);
    }
    let memo = newest(&memos)?;
    let opened = stores.into_iter().zip(&founds).map(|((dir, store), found)| (dir, store, found));
    let (mut store, labels) = Drives::join(opened.collect());
    if let Some(memo) = memo.filter(|_| store.count() > 1) {
        store.set_memo(&postcard::to_stdvec(&memo).expect("plain data"));
    }
    let labels =
        Vec::from_iter(labels.iter().filter_map(|(it, len)| Some((Label::decode(it)?, *len as usize))));
    Ok(Recovered { unreadable: read_back(&store, &labels), store, labels, memo })
}

/// The drives' memos differ after a crash, or if one of them was away.
fn newest(memos: &[(&Path, Memo)]) -> Result<Option<Memo>, Error> {
    let Some(&(dir, newest)) = memos.iter().max_by_key(|(_, memo)| memo.head.version) else {
        return Ok(None);
    };
    let is_foreign = |memo: &Memo| *memo != Memo::default() && memo.head.cluster != newest.head.cluster;
    match memos.iter().find(|(_, memo)| is_foreign(memo)) {
        Some(&(other, _)) => Err(Error::MixedDrives { dirs: [dir.into(), other.into()] }),
        None => Ok(Some(newest)),
    }
}

fn open_store(drive: &Drive) -> retune_store::Result<(Store, Found)> {
    let deadline = Instant::now() + PREDECESSOR_TIMEOUT;
    loop {
        match Store::open(&drive.dir, drive.bytes) {
            Err(retune_store::Error::Locked(_)) if Instant::now() < deadline => {
                std::thread::sleep(PREDECESSOR_TIMEOUT / 200)
            }
            opened => return opened,
        }
    }
}

fn warn_of_damage(dir: &Path, found: &Found) {
    if let Some(path) = &found.set_aside {
        let path = path.display();
        tracing::warn!(
            "the store was unreadable and has been moved to {path}; it may have the last copy of some input, so keep \
             it until the output of all that was acknowledged so far has been read"
        );
    }
    if found.damaged {
        let dir = dir.display();
        tracing::warn!(%dir, "the store is damaged; what is missing will be copied from other nodes");
    }
}

fn find_memo(dir: &Path, found: &Found) -> retune_store::Result<Option<Vec<u8>>> {
    if found.memo.is_some() {
        let _ = std::fs::remove_file(dir.join(MEMO_FILE));
        return Ok(found.memo.clone());
    }
    match retune_store::SmallFile::named(dir, MEMO_FILE).load() {
        Err(retune_store::Error::Corrupt) => {
            tracing::warn!("the memo is damaged, so this node will believe any controller");
            Ok(None)
        }
        other => other,
    }
}

/// Returns the blocks that cannot be read. The folder may have been put back from a backup, so no block counts as a
/// copy merely because the journal lists it.
fn read_back(store: &Drives, blocks: &[(Label, usize)]) -> Vec<Label> {
    if !blocks.is_empty() {
        let bytes: usize = blocks.iter().map(|(_, len)| len).sum();
        tracing::info!(blocks = blocks.len(), bytes, "checking the blocks on disk before joining");
    }
    let unreadable = store.reader().unreadable();
    if !unreadable.is_empty() {
        tracing::warn!(blocks = unreadable.len(), "some blocks are unreadable; keeping them and retrying");
    }
    unreadable.iter().filter_map(|label| Label::decode(label)).collect()
}

/// Returns the boot of the last process, if the drives provably have all that it synced.
pub fn attach_witnesses(store: &mut Drives, settings: &Settings, boot: u64) -> Option<u64> {
    let folder = PathBuf::from(format!("/dev/shm/retune-witnesses-{}", rustix::process::geteuid().as_raw()));
    let predecessor = store.attach_witnesses(&folder, &settings.name, boot).inspect_err(|error| {
        let folder = folder.display();
        tracing::warn!(
            "cannot use {folder}: {error}; after its next restart this node will have to catch up"
        );
    });
    let predecessor = predecessor.ok()?;
    crate::spawn("witnesses", move || Witness::remove_orphans(&folder));
    predecessor
}
