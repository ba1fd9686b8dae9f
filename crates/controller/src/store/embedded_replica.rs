//! The state of one copy of the embedded store. Its I/O runs on another thread, since a disk can hang.

use std::path::PathBuf;
use std::time::Duration;

use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::timeout;

use super::StoreError;
use super::embedded_file::{FILE_NAME, StoreFile, is_lack_of_room};

/// How long one copy may hold up the other.
pub const PATIENCE: Duration = Duration::from_secs(3);

type Outcome = Result<StoreFile, redb::Error>;

/// The failure of a copy that can be read, and whose history ours does not continue.
#[derive(Debug, thiserror::Error)]
#[error("it has commits that this controller lacks")]
pub struct UnknownCommits;

impl From<UnknownCommits> for redb::Error {
    fn from(reason: UnknownCommits) -> redb::Error {
        std::io::Error::other(reason).into()
    }
}

pub struct Replica {
    pub dir: PathBuf,
    /// Only while it has every commit.
    pub file: Option<StoreFile>,
    /// A sound file that has missed commits while its disk hung.
    pub stale: Option<StoreFile>,
    /// Why it has no file.
    failure: Option<redb::Error>,
    job: Option<Job>,
}

/// I/O that is under way. It owns the file.
struct Job {
    outcome: JoinHandle<Outcome>,
    has_missed_a_commit: bool,
}

impl Replica {
    pub fn new(dir: PathBuf) -> Replica {
        Replica { dir, file: None, stale: None, failure: None, job: None }
    }

    /// Starts `work`, which gives a file with every commit so far.
    pub fn start(&mut self, work: impl FnOnce() -> Outcome + Send + 'static) {
        assert!(self.job.is_none() && self.file.is_none(), "two jobs on one file");
        self.job = Some(Job { outcome: spawn_blocking(work), has_missed_a_commit: false });
    }

    /// Takes the outcome of the job, if it has one that ends within `patience`.
    pub async fn finish(&mut self, patience: Duration) {
        let Some(mut job) = self.job.take() else { return };
        let Ok(outcome) = timeout(patience, &mut job.outcome).await else { return self.job = Some(job) };
        // redb may panic on a file that was damaged while it was open.
        match outcome.unwrap_or_else(|_| Err(redb::Error::Corrupted("it cannot be parsed".into()))) {
            Ok(file) if job.has_missed_a_commit => self.stale = Some(file),
            Ok(file) => {
                if self.failure.take().is_some() {
                    tracing::warn!(dir = %self.dir.display(), "wrote a copy of the control store anew");
                }
                self.file = Some(file);
            }
            Err(reason) => {
                if self.failure.is_none() {
                    tracing::error!(dir = %self.dir.display(), %reason, "a copy of the control store has failed");
                }
                self.failure = Some(reason);
            }
        }
    }

    /// Does `work` on the file, if it has every commit.
    pub async fn attempt(
        &mut self,
        work: impl FnOnce(&mut StoreFile) -> Result<(), redb::Error> + Send + 'static,
    ) {
        let Some(mut file) = self.file.take() else { return };
        self.start(move || work(&mut file).map(|()| file));
        self.finish(PATIENCE).await;
        if self.is_busy() {
            tracing::error!(dir = %self.dir.display(), "the disk under a copy of the control store does not answer");
        }
    }

    /// Notes a new commit, which a job that is under way does not have.
    pub fn note_commit(&mut self) {
        self.job.iter_mut().for_each(|job| job.has_missed_a_commit = true);
    }

    pub fn is_busy(&self) -> bool {
        self.job.is_some()
    }

    pub fn is_in_use(&self) -> bool {
        matches!(self.failure, Some(redb::Error::DatabaseAlreadyOpen))
    }

    pub fn has_unknown_commits(&self) -> bool {
        let Some(redb::Error::Io(error)) = &self.failure else { return false };
        error.get_ref().is_some_and(|reason| reason.is::<UnknownCommits>())
    }

    pub fn lacks_room(&self) -> bool {
        self.failure.as_ref().is_some_and(is_lack_of_room)
    }

    /// Whether its file is gone or damaged, so that nothing is lost by writing it anew.
    pub fn is_lost(&self) -> bool {
        matches!(self.failure, Some(redb::Error::Corrupted(_))) || !self.dir.join(FILE_NAME).exists()
    }

    pub fn take_error(&mut self) -> Option<StoreError> {
        let path = self.dir.join(FILE_NAME);
        let has_unknown_commits = self.has_unknown_commits();
        self.failure.take().map(|reason| match reason {
            _ if has_unknown_commits => StoreError::UnknownCommits(path),
            redb::Error::DatabaseAlreadyOpen => StoreError::InUse(path),
            reason => StoreError::Embedded { path, reason },
        })
    }
}
