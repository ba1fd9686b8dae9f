//! Records in local files that mirror each other. Whoever holds the files' locks leads.
//!
//! A commit is reported once every working copy has it. A start takes the copy whose history continues those of all
//! the others. A copy that is old, damaged or deleted is written anew. The store fails when it has no copy left.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use retune_protocol::status::{StoreMember, StoreMemberState};
use retune_protocol::view::{View, check_format};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::embedded_file::{FILE_NAME, StoreFile};
use super::{Backend, Ousted, Records, StoreError};

const CHECK_EVERY: Duration = Duration::from_secs(1);

type RecordMap = BTreeMap<String, Vec<u8>>;

pub struct Embedded {
    /// Written in this order. So the first, which is all that earlier releases open, is not left behind by a crash.
    replicas: Vec<Replica>,
    /// All that is committed.
    records: RecordMap,
    checked_at: Instant,
    /// The copies that cannot be repaired, for `status`.
    failed: watch::Sender<Vec<StoreMember>>,
}

struct Replica {
    dir: PathBuf,
    /// Only while it has every commit.
    file: Option<StoreFile>,
    /// Why it has no file.
    failure: Option<redb::Error>,
}

impl Replica {
    fn fail(&mut self, reason: redb::Error) {
        if self.failure.is_none() {
            tracing::error!(dir = %self.dir.display(), %reason, "a copy of the control store has failed");
        }
        (self.file, self.failure) = (None, Some(reason));
    }

    fn attempt(&mut self, work: impl FnOnce(&StoreFile) -> Result<(), redb::Error>) {
        if let Some(Err(reason)) = self.file.as_ref().map(work) {
            self.fail(reason);
        }
    }

    fn is_in_use(&self) -> bool {
        matches!(self.failure, Some(redb::Error::DatabaseAlreadyOpen))
    }

    fn lacks_room(&self) -> bool {
        let kinds = [ErrorKind::StorageFull, ErrorKind::QuotaExceeded];
        matches!(&self.failure, Some(redb::Error::Io(error)) if kinds.contains(&error.kind()))
    }

    fn take_error(&mut self) -> Option<StoreError> {
        let path = self.dir.join(FILE_NAME);
        self.failure.take().map(|reason| match reason {
            redb::Error::DatabaseAlreadyOpen => StoreError::InUse(path),
            reason => StoreError::Embedded { path, reason },
        })
    }
}

impl Embedded {
    pub fn new(dirs: Vec<PathBuf>, failed: watch::Sender<Vec<StoreMember>>) -> Embedded {
        let replicas = dirs.into_iter().map(|dir| Replica { dir, file: None, failure: None }).collect();
        Embedded { replicas, records: RecordMap::new(), checked_at: Instant::now(), failed }
    }

    /// Gives the first failure among the replicas that `counts`.
    fn first_error(&mut self, counts: impl Fn(&Replica) -> bool) -> Result<(), StoreError> {
        self.replicas.iter_mut().filter(|it| counts(it)).find_map(Replica::take_error).map_or(Ok(()), Err)
    }

    fn has_a_copy(&self) -> bool {
        self.replicas.iter().any(|replica| replica.file.is_some())
    }

    /// Holds a commit for as long as a full disk keeps it from every copy.
    async fn wait_for_room(&mut self) {
        while !self.has_a_copy() && self.replicas.iter().any(Replica::lacks_room) {
            sleep(CHECK_EVERY).await;
            for replica in self.replicas.iter_mut().filter(|it| it.lacks_room()) {
                let opened = StoreFile::open(&replica.dir);
                // The file was not locked meanwhile, so another controller may have committed to it.
                let ours = Records::from_iter(self.records.clone());
                let written = opened.and_then(|(file, found)| match continues(&ours, &found) {
                    true => file.write(&self.records, true).map(|()| file),
                    false => Err(redb::Error::DatabaseAlreadyOpen),
                });
                match written {
                    Ok(file) => (replica.file, replica.failure) = (Some(file), None),
                    Err(reason) => replica.fail(reason),
                }
            }
        }
    }

    fn repair(&mut self) -> Result<(), StoreError> {
        // The last copy is never set aside: if its successor could not be written, the next start would find nothing.
        let may_replace = self.has_a_copy();
        let is_due =
            |it: &&mut Replica| it.file.is_none() && (may_replace || !it.dir.join(FILE_NAME).exists());
        for replica in self.replicas.iter_mut().filter(is_due) {
            match write_anew(&replica.dir, &self.records) {
                Ok(file) => {
                    tracing::warn!(dir = %replica.dir.display(), "wrote a copy of the control store anew");
                    (replica.file, replica.failure) = (Some(file), None);
                }
                Err(reason) => replica.fail(reason),
            }
        }
        let failed = self.replicas.iter().filter(|it| it.file.is_none()).map(|Replica { dir, .. }| {
            let name = std::path::absolute(dir).as_ref().unwrap_or(dir).display().to_string();
            StoreMember { name, state: StoreMemberState::Down }
        });
        self.failed.send_replace(failed.collect());
        let has_a_copy = self.has_a_copy();
        self.first_error(|replica| !has_a_copy || replica.is_in_use())
    }
}

/// Whether `newer` has every commit that `older` has. Records of an unknown format are only compared.
fn continues(newer: &Records, older: &Records) -> bool {
    let view = |records| check_format(records).ok().and_then(|()| View::from_entries(records).ok());
    older.is_empty()
        || older == newer
        || view(newer).zip(view(older)).is_some_and(|(newer, older)| newer.continues(&older))
}

/// Makes no parent of `dir`, so that a cluster whose whole folder is deleted stays deleted.
fn write_anew(dir: &Path, records: &RecordMap) -> Result<StoreFile, redb::Error> {
    if !dir.exists() {
        std::fs::create_dir(dir)?;
    }
    let file = match StoreFile::open(dir) {
        Ok((file, found)) if found.is_empty() => file,
        Err(reason @ redb::Error::DatabaseAlreadyOpen) => return Err(reason),
        // After a failed sync nobody knows what a file holds, even if it reads well.
        other => {
            drop(other);
            StoreFile::set_aside(dir)?;
            StoreFile::open(dir)?.0
        }
    };
    file.write(records, true).map(|()| file)
}

impl Backend for Embedded {
    const HAS_RIVALS: bool = false;

    async fn campaign(&mut self) -> Result<Records, StoreError> {
        let mut copies = Vec::new();
        for replica in &mut self.replicas {
            let made = std::fs::create_dir_all(&replica.dir).map_err(redb::Error::from);
            let mut records = Records::new();
            match made.and_then(|()| StoreFile::open(&replica.dir)) {
                Ok((file, found)) => (replica.file, records) = (Some(file), found),
                Err(reason) => replica.fail(reason),
            }
            copies.push(records);
        }
        // A copy that cannot be read may be the only one that has anything.
        let is_blank = copies.iter().all(Vec::is_empty);
        self.first_error(|replica| is_blank || replica.is_in_use())?;

        let Some(newest) = copies.iter().find(|it| copies.iter().all(|other| continues(it, other))) else {
            return Err(StoreError::Diverged(self.replicas.iter().map(|it| it.dir.clone()).collect()));
        };
        self.records = newest.iter().cloned().collect();
        for (replica, records) in self.replicas.iter_mut().zip(&copies) {
            if replica.file.is_some() && records != newest {
                tracing::warn!(dir = %replica.dir.display(), "updating an old or empty copy of the control store");
                // No record is ever deleted, so this replaces all that it has.
                replica.attempt(|file| file.write(&self.records, true));
            }
        }
        self.repair().map(|()| newest.clone())
    }

    async fn commit(&mut self, changes: Records) -> Result<(), Ousted> {
        let is_alone = self.replicas.iter().filter(|replica| replica.file.is_some()).count() < 2;
        for replica in &mut self.replicas {
            replica.attempt(|file| file.write(changes.iter().map(|(key, value)| (key, value)), is_alone));
        }
        self.records.extend(changes);
        self.wait_for_room().await;
        if self.has_a_copy() { Ok(()) } else { self.repair().map_err(Ousted::Failed) }
    }

    async fn renewal_due(&self) {
        sleep_until(self.checked_at + CHECK_EVERY).await;
    }

    async fn renew(&mut self) -> Result<(), Ousted> {
        self.replicas.iter_mut().for_each(|replica| replica.attempt(StoreFile::check_name));
        let repaired = self.repair();
        self.checked_at = Instant::now();
        repaired.map_err(Ousted::Failed)
    }
}
