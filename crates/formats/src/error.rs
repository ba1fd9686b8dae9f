//! What can be wrong with a file.

use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", path.display())]
pub struct Error {
    pub path: PathBuf,
    pub problem: Problem,
}

#[derive(Debug, thiserror::Error)]
pub enum Problem {
    #[error("{0}")]
    Io(#[from] std::io::Error),
    #[error("this is not a .npy file of plain numbers ({0}); write it with numpy.save")]
    Malformed(&'static str),
    #[error("the array is {found}, but must be {expected}; {advice}")]
    Mismatch { found: String, expected: String, advice: &'static str },
    #[error("the file is cut short: its header promises {promised} bytes of data, and there are {found}")]
    Truncated { promised: u64, found: u64 },
    #[error(
        "{0} bytes follow the array; if it is still being written, wait, or else save one array to a file"
    )]
    TrailingBytes(u64),
    #[error("its header has no room for a longer stream; remove the file or name another")]
    NoRoom,
    #[error("another reader or command is writing it; name another file")]
    Locked,
    /// In a format other than `.npy`.
    #[error("{0}")]
    Unfit(String),
}

/// Runs `work`, and blames any failure on the file at `path`.
pub(crate) fn on_file<T>(path: &Path, work: impl FnOnce() -> Result<T, Problem>) -> Result<T, Error> {
    work().map_err(|problem| Error { path: path.into(), problem })
}
