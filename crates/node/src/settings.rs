//! What a node is told when it starts, and how it shares out its memory.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use retune_compiler::{PROCESS_BYTES, budget};
use retune_graph::Graph;
use retune_net::{ClusterFile, Limits};
use retune_protocol::Footprint;
use retune_protocol::frames::position_bytes;
use retune_protocol::view::{Folders, Profile};

use crate::Error;

const MIB: u64 = 1 << 20;
/// More than a connection needs for its buffers.
const LINK_BYTES: usize = 64 << 10;
/// One of so many parts of the memory, up to so many bytes, is room for code and heap to grow between two measurements.
const UNMETERED_MEMORY_PARTS: u64 = 16;
const MAX_UNMETERED_BYTES: u64 = 16 * MIB;
/// For each core, between a frame's arrival and the floor's passing it, with some to spare for a pause.
const FRAMES_IN_FLIGHT: u64 = 18;
/// An estimate for a block's entries in the store's index, in the node's holdings, and in repair after a restart.
const INDEX_BYTES_PER_BLOCK: u32 = 1024;

#[derive(Clone, Debug)]
pub struct Settings {
    pub cluster: ClusterFile,
    /// The cluster knows the node by this, across restarts and changes of address.
    pub name: String,
    /// Nodes with the same host are expected to fail together.
    pub host: String,
    pub listen: String,
    /// Where others dial it, if that is not where it listens.
    pub advertise: Option<String>,
    /// At least one.
    pub drives: Vec<Drive>,
    pub cores: usize,
    /// For the whole process.
    pub memory_bytes: u64,
}

/// A folder for blocks, and the most that may be kept in it.
#[derive(Clone, Debug)]
pub struct Drive {
    pub dir: PathBuf,
    pub bytes: u64,
}

/// Refuses less than any node can start with.
pub fn check_allowance(cores: usize, memory_bytes: u64, disk_bytes: u64) -> Result<(), Error> {
    let demands = [
        (cores >= 1, "a node needs at least one core; raise --cores"),
        (memory_bytes >= 48 * MIB, "a node needs at least 48 MiB of memory; raise --memory"),
        (disk_bytes >= 4 * MIB, "a node needs at least 4 MiB of disk; raise --disk"),
    ];
    demands.into_iter().find(|(met, _)| !met).map_or(Ok(()), |(_, demand)| Err(Error::Allowance(demand)))
}

impl Settings {
    /// The first drive's folder.
    pub(crate) fn dir(&self) -> &Path {
        &self.drives[0].dir
    }

    fn disk_bytes(&self) -> u64 {
        self.drives.iter().map(|drive| drive.bytes).fold(0, u64::saturating_add)
    }

    /// The memory and the disk that a busy node keeps in use for this program, if the tables and tiles of its shards
    /// take `shard_bytes`.
    pub(crate) fn working_set(&self, graph: &Graph, shard_bytes: usize) -> (usize, u64) {
        let frames =
            (position_bytes(graph) * graph.frame as f64) as u64 * FRAMES_IN_FLIGHT * self.cores as u64;
        let tables: u64 = graph.tables.iter().map(|table| table.shape.bytes() as u64).sum();
        let memory = (frames + tables.max(shard_bytes as u64)).min(self.buffer_budget(Some(graph)));
        (memory as usize, (frames + tables).min(self.disk_bytes() / 2))
    }

    /// What the allowance leaves for buffers, busy or idle, if code, stacks and the heap take `other_bytes`.
    ///
    /// Also returns how much less than planned may be kept in them, if a quarter of them is to stay in reserve. The
    /// process can outgrow the fixed share that plans leave for it. The node already allows for the `client_bytes`.
    pub(crate) fn buffer_bytes(
        &self,
        graph: Option<&Graph>,
        other_bytes: u64,
        client_bytes: usize,
    ) -> (usize, usize) {
        let planned = self.buffer_budget(graph).saturating_sub(client_bytes as u64);
        let unmetered = (self.memory_bytes / UNMETERED_MEMORY_PARTS).min(MAX_UNMETERED_BYTES);
        let left = self.memory_bytes.saturating_sub(other_bytes + unmetered);
        (left as usize, planned.saturating_sub(budget(left)) as usize)
    }

    /// The share of the budget that is not set aside for keeping and compiling the program, which the heap does.
    fn buffer_budget(&self, graph: Option<&Graph>) -> u64 {
        let program_bytes = graph.map_or(0, |graph| graph.total_expense().node_bytes());
        budget(self.memory_bytes - PROCESS_BYTES).saturating_sub(program_bytes as u64)
    }

    /// What each worker and the preparer may take for compiling, all at once, out of the reserve.
    pub(crate) fn compiling_bytes(&self) -> usize {
        self.memory_bytes as usize / 16 / (self.cores + 1)
    }

    pub(crate) fn limits(&self) -> Limits {
        let (memory, usual) = (self.memory_bytes as usize, Limits::default());
        Limits {
            client_body_bytes: memory / 2,
            intake_bytes: usual.intake_bytes.min(memory / 16),
            // All the parts of one result are sent at once.
            outbox_bytes: usual.outbox_bytes.max(memory),
            reply_bytes: usual.reply_bytes.min(memory / 16),
            reply_patience: Duration::ZERO,
            callers: usual.callers.min(memory / LINK_BYTES),
            // There are four rights, and all may be in hostile hands.
            client_callers: memory / LINK_BYTES / 4,
            ..usual
        }
    }

    /// What the state machine may count on: the allowances, less what the shell needs beside it.
    pub(crate) fn profile(&self, bound: SocketAddr) -> Profile {
        // The journal also grows with the pages in use, whatever the number of blocks.
        let journal = self.disk_bytes() / 32 + self.drives.len() as u64 * MIB / 4;
        let dialled = if bound.ip().is_unspecified() {
            format!("{}:{}", retune_net::host_name(), bound.port())
        } else {
            bound.to_string()
        };
        let dir = std::path::absolute(self.dir()).unwrap_or(self.dir().into());
        Profile {
            name: self.name.clone(),
            address: self.advertise.clone().unwrap_or(dialled),
            host: self.host.clone(),
            pid: std::process::id(),
            dir: Folders::new(&dir.to_string_lossy(), self.drives.len()),
            cores: self.cores,
            // It leaves a quarter of its memory unspoken for, which covers the intake and idle buffers.
            memory_bytes: self.memory_bytes - PROCESS_BYTES,
            disk_bytes: self.disk_bytes() - journal,
            footprint: Footprint {
                page_bytes: retune_buffer::PAGE as u32,
                journal_bytes: retune_store::JOURNAL_BYTES_PER_RECORD,
                index_bytes: INDEX_BYTES_PER_BLOCK,
            },
        }
    }
}
