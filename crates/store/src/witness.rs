//! Proof that a store has not gone back since the last process wrote to it.
//!
//! Nothing in a folder can show that, since an old copy of the folder would contain it too. So after every sync the
//! store notes the end of its journal in a *witness*: a small file in the kernel's memory, which outlives the process
//! and is part of no backup. A reboot loses it, and then nothing is proven.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::seal::{seal, unseal};
use crate::{Lock, Result, checksum};

const NOTE_FILE: &str = "note";
const ANCESTORS_FILE: &str = "ancestors";

/// A journal, and how many of its leaves are synced with all their records.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct JournalEnd {
    pub nonce: u64,
    pub leaves: u64,
}

#[derive(Serialize, Deserialize)]
struct Note {
    /// The caller's number for the process that writes to the store.
    writer: u64,
    end: JournalEnd,
    store_folder: PathBuf,
    /// Where that path is valid. A process in another container may share the witnesses, but not see the store.
    mount_namespace: Option<u64>,
    /// A journal that is being written in place of the one in `end`, and lists all of its records. It follows the other
    /// fields in the file, since the notes of older releases lack it.
    #[serde(skip)]
    successor: Option<JournalEnd>,
}

fn mount_namespace() -> Option<u64> {
    fs::metadata("/proc/self/ns/mnt").ok().map(|metadata| metadata.ino())
}

impl Note {
    fn read(path: &Path) -> Option<Note> {
        let bytes = fs::read(path).ok()?;
        let (note, rest) = postcard::take_from_bytes(unseal(&bytes).ok()?).ok()?;
        Some(Note { successor: postcard::from_bytes(rest).unwrap_or(None), ..note })
    }

    /// Whether the store has been deleted, and is not only out of this process's sight. The number of a namespace is
    /// used again, so what is left of the path must also be the very folder that the writer saw, on the store's device.
    fn is_orphan(&self, witness_folder: &Path) -> bool {
        let is_gone = matches!(self.store_folder.try_exists(), Ok(false));
        // An older release noted no ancestors.
        let Ok(bytes) = fs::read(witness_folder.join(ANCESTORS_FILE)) else { return is_gone };
        let then: Vec<Option<FolderId>> = postcard::from_bytes(&bytes).unwrap_or_default();
        let deepest = ancestors(&self.store_folder).into_iter().zip(&then).find(|(now, _)| now.is_some());
        match (deepest, then.first()) {
            (Some((Some(now), Some(seen))), Some(Some(store))) => {
                is_gone && now == *seen && now.device == store.device
            }
            _ => false,
        }
    }
}

#[derive(PartialEq, Serialize, Deserialize)]
struct FolderId {
    device: u64,
    inode: u64,
}

/// The folder and each one above it, or `None` for those that are not there.
fn ancestors(folder: &Path) -> Vec<Option<FolderId>> {
    let id = |path| fs::metadata(path).ok().map(|it| FolderId { device: it.dev(), inode: it.ino() });
    folder.ancestors().map(id).collect()
}

/// Reads the note that an older release has left in `folder`, unless its process still runs.
fn unnamed_note(folder: &Path) -> Option<Note> {
    let _lock = folder.exists().then(|| Lock::take(folder))?.ok()?;
    Note::read(&folder.join(NOTE_FILE))
}

/// The witness of one store. Give it to [`Store::attach_witness`](crate::Store::attach_witness).
pub struct Witness {
    file: File,
    note: Note,
    /// What the last process left.
    previous: Option<Note>,
    _lock: Lock,
}

impl Witness {
    /// Opens the witness of the store in `store_folder`, for a process with the random number `writer`.
    /// `name` tells apart the stores of containers that share `folder`, and have their data under the same path.
    ///
    /// `folder` must be on a file system in memory, and is made if need be. It must be private to this user, since
    /// whoever can put an old note back can pass off an old store as current.
    pub fn open(folder: &Path, store_folder: &Path, name: &str, writer: u64) -> Result<Witness> {
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        let metadata = fs::symlink_metadata(folder)?;
        if metadata.uid() != rustix::process::geteuid().as_raw() || metadata.mode() & 0o022 != 0 {
            return Err(io::Error::other("other users can write to it").into());
        }
        let store_folder = fs::canonicalize(store_folder)?;
        let path_key = format!("{:08x}", checksum(store_folder.as_os_str().as_bytes()));
        let own_folder = folder.join(format!("{path_key}-{:08x}", checksum(name.as_bytes())));
        // The store's own lock does not show that the last process has ended, since its folder may have been swapped.
        let lock = Lock::take(&own_folder)?;
        let path = own_folder.join(NOTE_FILE);
        let previous = Note::read(&path).or_else(|| unnamed_note(&folder.join(path_key)));
        let ancestors = postcard::to_stdvec(&ancestors(&store_folder)).expect("plain data");
        fs::write(own_folder.join(ANCESTORS_FILE), ancestors)?;
        let (end, mount_namespace) = (JournalEnd::default(), mount_namespace());
        let note = Note { writer, end, store_folder, mount_namespace, successor: None };
        Ok(Witness { file: File::create(path)?, note, previous, _lock: lock })
    }

    /// Deletes the witnesses in `folder` whose stores are gone. It may block on another store's disk.
    pub fn remove_orphans(folder: &Path) {
        Self::remove_orphans_of(folder, mount_namespace());
    }

    pub(crate) fn remove_orphans_of(folder: &Path, mount_namespace: Option<u64>) {
        for path in fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()) {
            if Note::read(&path.join(NOTE_FILE))
                .filter(|note| note.mount_namespace == mount_namespace)
                .is_some_and(|note| note.is_orphan(&path))
            {
                // Another process may have been quicker.
                let _ = fs::remove_dir_all(path);
            }
        }
    }

    /// The last process, if a journal that is whole up to `found` has all that it synced.
    pub(crate) fn proven_writer(&self, found: JournalEnd) -> Option<u64> {
        let Note { writer, end, successor, .. } = self.previous.as_ref()?;
        let reaches = |end: &JournalEnd| found.nonce == end.nonce && found.leaves >= end.leaves;
        (reaches(end) || successor.as_ref().is_some_and(reaches)).then_some(*writer)
    }

    pub(crate) fn record(&mut self, end: JournalEnd) {
        (self.note.end, self.note.successor) = (end, None);
        self.save();
    }

    /// Call before a new journal is written. A process that is killed during its sync leaves it whole, and unrecorded.
    pub(crate) fn announce(&mut self, successor: JournalEnd) {
        self.note.successor = Some(successor);
        self.save();
    }

    fn save(&mut self) {
        let bytes = postcard::to_stdvec(&(&self.note, self.note.successor));
        if !bytes.is_ok_and(|bytes| self.file.write_all_at(&seal(&bytes), 0).is_ok()) {
            // An outdated note would vouch for an old copy of the store.
            self.file.set_len(0).expect("a file in memory can always be emptied");
        }
    }
}
