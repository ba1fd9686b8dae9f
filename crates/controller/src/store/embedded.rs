//! Records in local files that mirror each other. Whoever holds the files' locks leads.
//!
//! A commit is reported once every working copy has it. A start takes the copy whose history continues those of all
//! the others. A copy that is old, damaged or deleted is written anew. The store fails when it has no copy left.
//! Commits leave a copy whose disk hangs behind while another works, and it catches up once its disk answers.
//! So either copy may be the newer: a start waits for both, and no copy with commits that we lack is replaced.
//! Unless the copies agree, a start also waits for [the nodes to confirm](crate::roll_call) the one that it takes.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use retune_protocol::status::{StoreMember, StoreMemberState};
use retune_protocol::view::{View, check_format};
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep_until};

use super::embedded_file::{RecordMap, StoreFile, is_out_of_reach};
use super::embedded_replica::{PATIENCE, Replica, UnknownCommits};
use super::{Backend, Doubt, Ousted, Records, StoreError, StoreEvent};

const CHECK_EVERY: Duration = Duration::from_secs(1);
const SCRUB_EVERY: Duration = Duration::from_secs(10);
const REMIND_EVERY: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub struct Embedded {
    /// Written in this order. So the first, which is all that earlier releases open, is not left behind by a crash.
    replicas: Vec<Replica>,
    /// All that is committed.
    records: Arc<RecordMap>,
    checked_at: Instant,
    scrubbed_at: Instant,
    /// The copies that cannot be repaired, for `status`.
    failed: watch::Sender<Vec<StoreMember>>,
}

impl Embedded {
    pub fn new(dirs: Vec<PathBuf>, failed: watch::Sender<Vec<StoreMember>>) -> Embedded {
        let replicas = dirs.into_iter().map(Replica::new).collect();
        Embedded {
            replicas,
            records: Arc::default(),
            checked_at: Instant::now(),
            scrubbed_at: Instant::now(),
            failed,
        }
    }

    /// Gives the first failure among the replicas that `counts`.
    fn first_error(&mut self, counts: impl Fn(&Replica) -> bool) -> Result<(), StoreError> {
        self.replicas.iter_mut().filter(|it| counts(it)).find_map(Replica::take_error).map_or(Ok(()), Err)
    }

    fn has_a_copy(&self) -> bool {
        self.copy_count() > 0
    }

    fn copy_count(&self) -> usize {
        self.replicas.iter().filter(|replica| replica.file.is_some()).count()
    }

    /// What each copy holds, however long its disk takes to answer. One that fails counts as empty.
    async fn open(&mut self) -> Vec<Records> {
        let mut copies = vec![Records::new(); self.replicas.len()];
        // In turn, so that of two controllers that start together, one gets both locks.
        for (replica, copy) in self.replicas.iter_mut().zip(&mut copies) {
            let ((report, reading), dir) = (oneshot::channel(), replica.dir.clone());
            replica.start(move || {
                std::fs::create_dir_all(&dir)?;
                let (file, found) = StoreFile::open(&dir)?;
                let _ = report.send(found);
                Ok(file)
            });
            replica.finish(PATIENCE).await;
            while replica.is_busy() {
                tracing::warn!(
                    dir = %replica.dir.display(),
                    "waiting for the disk under a copy of the control store, which may have the newest commits"
                );
                replica.finish(REMIND_EVERY).await;
            }
            if replica.is_in_use() {
                break;
            }
            *copy = reading.await.unwrap_or_default();
        }
        copies
    }

    async fn finish_jobs(&mut self, patience: Duration) {
        for replica in &mut self.replicas {
            replica.finish(patience).await;
        }
    }

    /// Starts to bring each idle copy up to date that is not.
    fn start_repairs(&mut self) {
        let has_a_copy = self.has_a_copy();
        for replica in self.replicas.iter_mut().filter(|it| it.file.is_none() && !it.is_busy()) {
            let (dir, records) = (replica.dir.clone(), self.records.clone());
            match replica.stale.take() {
                // No record is ever deleted, so this replaces all that it has.
                Some(file) => replica.start(move || file.write(&*records, true).map(|()| file)),
                None if has_a_copy => replica.start(move || write_anew(&dir, &records)),
                None if replica.lacks_room() => replica.start(move || write_again(&dir, &records)),
                None => {}
            }
        }
    }

    /// Waits for as long as full or hung disks keep the records from every copy.
    async fn await_a_copy(&mut self) {
        let may_recover = |it: &Replica| it.is_busy() || it.stale.is_some() || it.lacks_room();
        while !self.has_a_copy() && self.replicas.iter().any(may_recover) {
            self.start_repairs();
            self.finish_jobs(POLL_INTERVAL).await;
        }
    }

    /// Returns once one copy has every commit, and leaves the repair of any other under way.
    async fn repair(&mut self, patience: Duration) -> Result<(), StoreError> {
        self.finish_jobs(Duration::ZERO).await;
        self.await_a_copy().await;
        if !self.has_a_copy() {
            for replica in self.replicas.iter_mut().filter(|it| it.is_lost()) {
                let (dir, records) = (replica.dir.clone(), self.records.clone());
                replica.start(move || write_anew(&dir, &records));
            }
            self.await_a_copy().await;
        }
        self.start_repairs();
        self.finish_jobs(patience).await;
        let failed = self.replicas.iter().filter(|it| it.file.is_none()).map(|Replica { dir, .. }| {
            let name = std::path::absolute(dir).as_ref().unwrap_or(dir).display().to_string();
            StoreMember { name, state: StoreMemberState::Down }
        });
        self.failed.send_replace(failed.collect());
        let has_a_copy = self.has_a_copy();
        self.first_error(|replica| !has_a_copy || replica.is_in_use() || replica.has_unknown_commits())
    }
}

fn view(records: &Records) -> Option<View> {
    check_format(records).ok().and_then(|()| View::from_entries(records).ok())
}

/// Whether `newer` has every commit that `older` has. Records of an unknown format are only compared.
fn continues(newer: &Records, older: &Records) -> bool {
    older.is_empty()
        || older == newer
        || view(newer).zip(view(older)).is_some_and(|(newer, older)| newer.continues(&older))
}

/// Tries again, after a pause, to write a copy whose disk was full.
fn write_again(dir: &Path, records: &RecordMap) -> Result<StoreFile, redb::Error> {
    std::thread::sleep(CHECK_EVERY);
    let (file, found) = StoreFile::open(dir)?;
    // The file was not locked meanwhile, so another controller may have committed to it.
    match continues(&Records::from_iter(records.clone()), &found) {
        true => file.write(records, true).map(|()| file),
        false => Err(UnknownCommits.into()),
    }
}

/// Makes no parent of `dir`, so that a cluster whose whole folder is deleted stays deleted.
fn write_anew(dir: &Path, records: &RecordMap) -> Result<StoreFile, redb::Error> {
    if !dir.exists() {
        std::fs::create_dir(dir)?;
    }
    match StoreFile::open(dir) {
        Ok((file, found)) if found.is_empty() => file.write(records, true).map(|()| file),
        Ok((_, found)) if !continues(&Records::from_iter(records.clone()), &found) => {
            Err(UnknownCommits.into())
        }
        Err(reason) if is_out_of_reach(&reason) => Err(reason),
        // After a failed sync nobody knows what a file holds, even if it reads well.
        _ => StoreFile::replace(dir, records),
    }
}

impl Backend for Embedded {
    const HAS_RIVALS: bool = false;

    async fn campaign(&mut self, report: impl Fn(StoreEvent)) -> Result<Records, StoreError> {
        let copies = self.open().await;
        // A copy that cannot be read may be the only one that has anything.
        let is_blank = copies.iter().all(Vec::is_empty);
        self.first_error(|replica| is_blank || replica.is_in_use())?;

        let Some(newest) = copies.iter().find(|it| copies.iter().all(|other| continues(it, other))) else {
            return Err(StoreError::Diverged(self.replicas.iter().map(|it| it.dir.clone()).collect()));
        };
        if let Some(view) =
            view(newest).filter(|view| view.version().0 > 0 && copies.iter().any(|copy| copy != newest))
        {
            let (confirmation, confirmed) = oneshot::channel();
            let doubt = if copies.iter().any(Vec::is_empty) { Doubt::LoneCopy } else { Doubt::CopiesDiffer };
            report(StoreEvent::Unconfirmed(Box::new(view), doubt, confirmation));
            if confirmed.await.is_err() {
                // The controller is about to end.
                return std::future::pending().await;
            }
        }
        self.records = Arc::new(newest.iter().cloned().collect());
        for (replica, records) in self.replicas.iter_mut().zip(&copies) {
            if replica.file.is_some() && records != newest {
                tracing::warn!(dir = %replica.dir.display(), "updating an old or empty copy of the control store");
                // No record is ever deleted, so this replaces all that it has.
                let records = self.records.clone();
                replica.attempt(move |file| file.write(&*records, true)).await;
            }
        }
        self.repair(PATIENCE).await.map(|()| newest.clone())
    }

    async fn commit(&mut self, changes: Records) -> Result<(), Ousted> {
        let is_alone = self.copy_count() < 2;
        Arc::make_mut(&mut self.records).extend(changes.iter().cloned());
        let changes = Arc::new(RecordMap::from_iter(changes));
        for replica in &mut self.replicas {
            let changes = changes.clone();
            replica.note_commit();
            replica.attempt(move |file| file.write(&*changes, is_alone)).await;
        }
        if self.copy_count() >= if is_alone { 1 } else { 2 } {
            return Ok(());
        }
        self.repair(Duration::ZERO).await.map_err(Ousted::Failed)
    }

    async fn renewal_due(&self) {
        sleep_until(self.checked_at + CHECK_EVERY).await;
    }

    async fn renew(&mut self) -> Result<(), Ousted> {
        for replica in &mut self.replicas {
            replica.attempt(|file| file.check_name()).await;
        }
        if self.scrubbed_at.elapsed() >= SCRUB_EVERY {
            for replica in &mut self.replicas {
                let records = self.records.clone();
                replica.attempt(move |file| file.scrub(&records)).await;
            }
            self.scrubbed_at = Instant::now();
        }
        // Commits wait for a repair that starts now, or it might never catch up. They do not wait twice for one job.
        self.finish_jobs(Duration::ZERO).await;
        let patience = if self.replicas.iter().any(Replica::is_busy) { Duration::ZERO } else { PATIENCE };
        let repaired = self.repair(patience).await;
        self.checked_at = Instant::now();
        repaired.map_err(Ousted::Failed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_copy_whose_io_hangs_holds_up_no_commit_and_is_named_until_it_has_caught_up() {
        for hung in 0..2 {
            let (root, (report, failed)) = (tempfile::tempdir().unwrap(), watch::channel(Vec::new()));
            let dirs = ["dir", "mirror"].map(|name| root.path().join(name));
            let mut store = Embedded::new(dirs.to_vec(), report);
            store.campaign(drop).await.unwrap();
            let (thaw, frozen) = std::sync::mpsc::channel();
            store.replicas[hung].attempt(move |_| frozen.recv().unwrap()).await;
            let records = vec![("a".to_owned(), vec![1])];
            assert!(store.commit(records.clone()).await.is_ok() && store.renew().await.is_ok());
            assert_eq!(failed.borrow()[0].name, dirs[hung].display().to_string());
            thaw.send(Ok(())).unwrap();
            while !failed.borrow().is_empty() {
                assert!(store.renew().await.is_ok());
            }
            drop(store);
            assert_eq!(StoreFile::open(&dirs[hung]).unwrap().1, records);
        }
    }
}
