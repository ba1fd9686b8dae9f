//! Telling whether a file may be overwritten without asking.

use std::fs::File;
use std::io::{ErrorKind, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::error::on_file;
use crate::{Error, Problem, dada, filterbank, npy};

/// No header that retune writes is longer.
const MAX_HEADER_BYTES: u64 = 4096;

/// Whether overwriting `path` could lose anything. It cannot if the file is missing, is a device such as
/// `/dev/null`, or is empty apart from a header, as a writer that was killed early leaves it.
pub fn holds_data(path: &Path) -> bool {
    if !path.is_file() {
        return false;
    }
    let mut start = vec![];
    let read = File::open(path).and_then(|file| file.take(MAX_HEADER_BYTES + 1).read_to_end(&mut start));
    read.is_err()
        || !(start.is_empty()
            || filterbank::is_only_header(&start)
            || dada::is_only_header(&start)
            || npy::is_empty_array(path))
}

/// The hidden file beside `path`, in which the command that wrote it says what it holds.
pub fn provenance_path(path: &Path) -> PathBuf {
    path.with_file_name(format!(".{}.retune", path.file_name().unwrap_or_default().display()))
}

/// Removes the provenance of a file that is about to hold something else.
pub fn remove_provenance(path: &Path) -> std::io::Result<()> {
    match std::fs::remove_file(provenance_path(path)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.and_then(|()| crate::durable::sync_folder(path)),
    }
}

/// Keeps other commands off a file for as long as it lives. Every command takes it before it decides that the file
/// may be written, and keeps it until it has written.
#[derive(Debug)]
pub struct Lock {
    path: PathBuf,
    file: Arc<File>,
    /// Whether the file was created only in order to be locked.
    is_created: bool,
}

impl Lock {
    /// Changes nothing in the file. One that is missing is created, and removed with the lock if it is still empty.
    pub fn take(path: &Path) -> Result<Lock, Error> {
        on_file(path, || {
            let is_created = !path.is_symlink() && !path.exists();
            // To read a named pipe would make us its reader, and what is written would be lost before the real one came.
            let is_plain = path.is_file() || !path.exists();
            let file = File::options().read(is_plain).write(true).create(true).truncate(false).open(path)?;
            // Any number of commands may write to a device. Some network file systems have no locks, which is no
            // reason to refuse them.
            let is_taken = file.metadata()?.is_file()
                && matches!(file.try_lock(), Err(std::fs::TryLockError::WouldBlock));
            // The last holder may have removed or replaced the file since we opened it.
            if is_taken || !is_named(&file, path) {
                return Err(Problem::Locked);
            }
            Ok(Lock { path: path.into(), file: file.into(), is_created })
        })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Open for writing, and a plain file for reading too. A writer of many files uses this, so that each costs one descriptor.
    pub(crate) fn file(&self) -> Arc<File> {
        self.file.clone()
    }

    pub fn is_file_empty(&self) -> bool {
        self.file.metadata().is_ok_and(|file| file.len() == 0)
    }

    /// Fails if the file has lost its last name, since whatever is written to it then goes with the lock.
    pub fn check_not_deleted(&self) -> Result<(), Error> {
        on_file(&self.path, || match self.file.metadata()? {
            file if file.is_file() && file.nlink() == 0 && !is_named(&self.file, &self.path) => {
                Err(Problem::Unfit("it was deleted or replaced while it was being written".into()))
            }
            _ => Ok(()),
        })
    }

    /// Waits until whatever anybody has written to the file is on disk.
    pub fn sync(&self) -> Result<(), Error> {
        on_file(&self.path, || Ok(self.file.sync_data()?))
    }
}

impl Drop for Lock {
    /// A command that was refused leaves no empty file behind.
    fn drop(&mut self) {
        if self.is_created && self.is_file_empty() && is_named(&self.file, &self.path) {
            let _ = std::fs::remove_file(&self.path);
        }
    }
}

fn is_named(file: &File, path: &Path) -> bool {
    let [open, named] = [file.metadata(), path.metadata()].map(|it| it.ok().map(|it| (it.dev(), it.ino())));
    open == named
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::fd::AsRawFd;

    use super::*;

    #[test]
    fn a_lock_excludes_others_and_removes_only_the_empty_file_that_it_made() {
        let dir = tempfile::tempdir().unwrap();
        let [path, draft] = ["a.npy", "a.part"].map(|name| dir.path().join(name));
        let lock = Lock::take(&path).unwrap();
        assert!(matches!(Lock::take(&path).unwrap_err().problem, Problem::Locked));
        assert!(path.exists());
        drop(lock);
        assert!(!path.exists());

        let lock = Lock::take(&path).unwrap();
        std::fs::write(&draft, "samples").unwrap();
        std::fs::rename(&draft, &path).unwrap();
        drop(lock);
        drop(Lock::take(&path).unwrap());
        assert_eq!(std::fs::read(&path).unwrap(), b"samples");
    }

    #[test]
    fn a_lock_is_no_reader_of_a_pipe() {
        let (reader, mut writer) = std::io::pipe().unwrap();
        let _lock = Lock::take(format!("/dev/fd/{}", writer.as_raw_fd()).as_ref()).unwrap();
        drop(reader);
        assert_eq!(writer.write(b"plan").unwrap_err().kind(), ErrorKind::BrokenPipe);
    }
}
