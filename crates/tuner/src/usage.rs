//! What nodes and sources measure. A node's counters only ever rise, so a lost report loses nothing.

use std::time::Duration;

use retune_compiler::NodeId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// The node's own clock, so that rates need not trust the network's timing.
    pub clock: Duration,
    /// For the plans that are in force.
    pub pieces: Vec<PieceUsage>,
    /// Tasks that are ready and wait for a core, just now.
    pub queue: u64,
    /// Time on workers, in all and for results that nobody took.
    pub busy: Duration,
    pub wasted: Duration,
    pub disk_bytes: u64,
    /// Bytes that wait to be written, just now.
    pub disk_queue: u64,
    pub meters: Meters,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PieceUsage {
    pub epoch: u64,
    pub piece: usize,
    pub tasks: u64,
    /// Positions times the fraction of the piece that the shard covers.
    pub work: f64,
    pub elapsed: Duration,
    pub processor: Duration,
}

/// What only a node's shell can measure.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Meters {
    /// Of the whole process.
    pub processor: Duration,
    pub workers: WorkerTime,
    pub resident_bytes: u64,
    pub received_bytes: u64,
    pub sent_bytes: u64,
    /// Time during which a send could not go on.
    pub send_blocked: Duration,
    /// Time in writes and syncs.
    pub disk_busy: Duration,
}

/// Summed over all tasks, with those that were abandoned and those that still run.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct WorkerTime {
    pub elapsed: Duration,
    pub processor: Duration,
    /// What the machine gave the process on a worker's core: the task's own time, and that of the node's
    /// other threads. A node that is busy receiving is not a slow node.
    pub granted: Duration,
}

/// One source's dealings with one node, since its last report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PutUsage {
    pub node: NodeId,
    pub blocks: u64,
    /// From sending to the receipt, summed over the blocks.
    pub elapsed: Duration,
    /// Blocks that went to another node because this one was late.
    pub diverted: u64,
}
