//! Records on disk: checksummed, synced in groups, recovered after a power cut.
//!
//! A record is a payload under a label. What labels mean is the caller's business. One file holds the payloads,
//! on whole pages, and a journal of where they lie. Four rules make it safe:
//!
//! 1. No page that a synced record or its journal entry depends on is ever written. Freed space is used again
//!    only once the journal's note of that is synced.
//! 2. A group's payloads and its journal entries share one sync, so either may survive without the other. But
//!    a group is begun only after the one before it was synced, so only the last one has to be read back.
//! 3. After a failure or a restart the journal's tail is in doubt, so a new journal is begun.
//! 4. An I/O error says nothing about the bytes. Opening retries, and then fails without changing the file.
//!    A wrong checksum counts as such an error too, unless the disk can be shown to read well at that moment.
//! 5. No write or free reaches the disk without the [memo](Store::set_memo) that was set before it, or a later one.
//!
//! They hold for a file that only the store has written. [`Reader::unreadable`] is for one that may be a copy.
//! [`Drives`] makes one store of several.
//!
//! ```
//! use retune_store::{Record, Store, checksum};
//! # let dir = tempfile::tempdir()?;
//! let (mut store, found) = Store::open(dir.path(), 1 << 30)?;
//! assert!(found.labels.is_empty());
//! let payload = bytes::Bytes::from_static(b"samples");
//! store.write(&[Record { label: b"first".into(), checksum: checksum(&payload), payload }])?;
//! assert_eq!(store.read(b"first")?.payload, "samples");
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod canary;
mod disk;
mod drives;
mod file_name;
mod headroom;
mod huge_pages;
mod journal;
mod lock;
mod payload;
mod reader;
mod recover;
mod retry;
mod seal;
mod small_file;
mod space;
mod store;
#[cfg(test)]
mod tests;
mod witness;

use std::io;
use std::path::PathBuf;

use bytes::Bytes;

pub use drives::{DriveMeter, Drives, DrivesReader};
pub use lock::Lock;
pub use reader::Reader;
pub use recover::Found;
pub use small_file::SmallFile;
pub use store::Store;
pub use witness::Witness;

pub const MAX_LABEL: usize = 128;
pub const MAX_MEMO: usize = 48;

/// The most disk that a small record with a label of up to 64 bytes takes in the journal, beside its own pages.
/// Its entry lies in four copies, and the journal grows to as much as six times what it needs.
pub const JOURNAL_BYTES_PER_RECORD: u32 = 2048;

/// Up to [`MAX_LABEL`] bytes.
pub type Label = Vec<u8>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub label: Label,
    /// It goes to the disk without a copy if it begins on a page, as a `retune_buffer::Buffer` does.
    pub payload: Bytes,
    /// The payload's [`checksum`]. Writing trusts it, and reading checks it.
    pub checksum: u32,
}

const ALGORITHM: crc_fast::CrcAlgorithm = crc_fast::CrcAlgorithm::Crc32Iscsi;

/// CRC-32C.
pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::checksum(ALGORITHM, bytes) as u32
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the disk allowance is used up")]
    OverAllowance,
    #[error("the file system is full")]
    Full,
    #[error("there is no such record")]
    Missing,
    #[error("what the disk returned does not match its checksum")]
    Corrupt,
    #[error("another process is using {0}; stop it, or choose another folder")]
    Locked(PathBuf),
    #[error(
        "the data has format {found} and this retune reads {known}; use the version that wrote it, or an empty folder"
    )]
    Version { found: u16, known: u16 },
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Error {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Error::Full,
            _ => Error::Io(error),
        }
    }
}

pub type Result<T> = std::result::Result<T, Error>;
