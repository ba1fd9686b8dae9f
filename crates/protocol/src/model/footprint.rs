//! What a block costs a node, which for a small block is many times its length.

use retune_graph::Graph;
use serde::{Deserialize, Serialize};

use crate::model::frames::snapshot_chunks;

/// A node may hold the snapshot at the floor and the next one.
const SNAPSHOTS_HELD: u64 = 2;

/// How a node spends disk and memory on blocks. By default a block costs only its length.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Footprint {
    /// Disk and buffers are allocated in whole pages of this size.
    pub page_bytes: u32,
    /// The disk that each block takes in the store's journal.
    pub journal_bytes: u32,
    /// The memory that it takes to keep track of each block on disk.
    pub index_bytes: u32,
}

impl Footprint {
    /// The size of a buffer that holds `len` bytes.
    pub fn in_memory(self, len: usize) -> usize {
        len.checked_next_multiple_of(self.page_bytes as usize).unwrap_or(len)
    }

    /// The most disk that a block of `len` bytes takes.
    pub fn on_disk(self, len: usize) -> u64 {
        (self.in_memory(len) as u64).saturating_add(self.journal_bytes.into())
    }

    /// The most disk that snapshots ever take on one node.
    pub(crate) fn of_snapshots(self, graph: &Graph) -> u64 {
        let (mut bytes, mut stream) = (0_u64, None);
        for name in snapshot_chunks(graph, graph.largest_carry()) {
            // Held tokens may begin in the middle of a chunk, and then they have one more.
            let is_held = graph.writer(name.stream).is_some_and(|stage| graph[stage].is_held);
            let is_first = stream.replace(name.stream) != Some(name.stream);
            let further = if is_held && is_first { self.on_disk(1) } else { 0 };
            bytes = bytes.saturating_add(self.on_disk(graph.bytes(&name))).saturating_add(further);
        }
        bytes.saturating_mul(SNAPSHOTS_HELD)
    }

    /// The most disk that one chunk of a snapshot takes.
    pub(crate) fn of_largest_chunk(self, graph: &Graph) -> u64 {
        let chunks = snapshot_chunks(graph, graph.largest_carry()).into_iter();
        chunks.map(|name| self.on_disk(graph.bytes(&name))).max().unwrap_or(0)
    }

    /// The larger of the two in every respect.
    pub fn max(self, other: Footprint) -> Footprint {
        Footprint {
            page_bytes: self.page_bytes.max(other.page_bytes),
            journal_bytes: self.journal_bytes.max(other.journal_bytes),
            index_bytes: self.index_bytes.max(other.index_bytes),
        }
    }
}
