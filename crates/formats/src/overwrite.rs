//! Telling whether a file may be overwritten without asking.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use crate::{dada, filterbank, npy};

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
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        removed => removed.and_then(|()| crate::durable::sync_folder(path)),
    }
}

/// Whether another process has locked `file`, as `retune read` does. If not, this handle now holds the lock.
/// Some network file systems have no locks, which is no reason to refuse them.
pub fn is_locked(file: &File) -> bool {
    matches!(file.try_lock(), Err(std::fs::TryLockError::WouldBlock))
}
