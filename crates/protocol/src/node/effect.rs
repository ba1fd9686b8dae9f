//! What a node asks of its disk and its workers, and what it hears back.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use retune_compiler::{Compiled, Task};
use retune_graph::{Fault, Part, Position, Slice, TableId};
use serde::{Deserialize, Serialize};

use super::Priority;
use crate::PackedValue;
use crate::machine::Net;
use crate::model::block::{Hash, Label};
use crate::model::view::{Head, RunId};

/// What a node remembers across restarts, apart from blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Memo {
    pub head: Head,
}

/// The table versions that kernels may need. The shell reads their chunks from the store by itself.
#[derive(Debug, Default, PartialEq)]
pub struct TableIndex {
    /// For each table, in order of position. Staged versions come last, at a position that never comes.
    pub versions: std::collections::BTreeMap<TableId, Vec<(Position, Hash)>>,
    pub chunks: std::collections::BTreeMap<Hash, Vec<Label>>,
}

impl TableIndex {
    pub fn versions(&self, table: TableId) -> &[(Position, Hash)] {
        self.versions.get(&table).map_or(&[], Vec::as_slice)
    }
}

#[derive(Debug)]
#[allow(clippy::large_enum_variant)]
pub enum Effect {
    Net(Net),
    /// Disk effects are carried out in order, except that reads may overtake. Answer with [`Event::Written`].
    Write(Label, Bytes),
    /// Answer with [`Event::Read`].
    Read(Label),
    Free(Label),
    /// No later write or free may reach the disk without this memo or a newer one. It needs no sync of its own.
    Remember(Memo),
    /// Sync the last memo, unless a write has done so.
    SyncMemo,
    /// Write so many bytes where no block lies, sync them and read them back. Answer with [`Event::DiskProbed`].
    ProbeDisk {
        bytes: usize,
    },
    /// Build the kernels of these shards, without holding up tasks, and drop all others.
    /// A new `run` needs a new workshop. Answer with [`Event::Prepared`]. Only one is asked for at a time.
    Prepare {
        run: Option<RunId>,
        shards: Vec<(Arc<Compiled>, usize, Slice)>,
        tables: Arc<TableIndex>,
    },
    /// Never more than there are cores, and one more. The most urgent is to be served first. Answer with [`Event::Finished`].
    Run(Assignment),
    /// Keep an idle worker busy for a moment, so that the meters show how much of a core it gets.
    Probe,
    /// Asks a running task to stop early. It is still answered.
    Abandon {
        ticket: u64,
    },
}

#[derive(Debug)]
pub struct Assignment {
    pub ticket: u64,
    pub priority: Priority,
    pub run: RunId,
    pub plan: Arc<Compiled>,
    pub task: Arc<Task>,
    pub given: Vec<PackedValue>,
    pub tables: Arc<TableIndex>,
}

#[derive(Debug)]
pub enum Event {
    /// Synced, or else why not.
    Written(Label, Result<(), WriteError>),
    DiskProbed(Result<(), String>),
    /// The store's file has left its folder, or is back in it.
    FileChecked {
        is_deleted: bool,
    },
    /// What is now the worst that is wrong with one of the node's several drives.
    DrivesChecked(Option<DriveFault>),
    /// The store has found its journal damaged, and has written a new one.
    JournalDamaged,
    Read(Label, Result<Bytes, ReadError>),
    /// With the table that could not be read, if one could not.
    Prepared {
        unreadable: Option<Hash>,
    },
    /// In place of [`Event::Prepared`], if building the kernels of this piece has panicked.
    Unbuildable {
        plan: Arc<Compiled>,
        piece: usize,
        why: String,
    },
    Finished {
        ticket: u64,
        outcome: Outcome,
        elapsed: Duration,
        processor: Duration,
    },
}

/// The ends of requests show only how a node's drives do together, since the sound ones go on ending theirs.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DriveFault {
    pub ailment: Ailment,
    pub dir: String,
}

/// From the least to the worst.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ailment {
    /// Its file system has less room than is left of its allowance.
    Cramped,
    /// One write has been under way for so long.
    Writing(Duration),
    /// One read has been under way for so long.
    Reading(Duration),
    /// It gives this error for pages that it must have.
    Unreadable(String),
}

/// Why a block could not be written.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WriteError {
    #[error("the disk allowance is used up")]
    OverAllowance,
    #[error("the file system is full, but for the room that snapshots and the oldest input need")]
    OnlyHeadroom,
    #[error("the file system is full")]
    Full,
    /// Any other failure, such as an I/O error.
    #[error("{0}")]
    Disk(String),
}

/// Why a block could not be read. Either may pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadError {
    /// The disk returned no bytes.
    Io,
    /// The disk returned bytes that do not match their checksum.
    Checksum,
}

#[derive(Debug)]
pub enum Outcome {
    Made(Vec<Part>),
    Abandoned,
    Unreadable(Hash),
    Fault(Fault),
}
