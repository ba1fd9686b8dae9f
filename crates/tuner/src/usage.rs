//! What nodes measure. Their counters only ever rise, so a lost report loses nothing.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use retune_compiler::Epoch;
use retune_graph::StageId;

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
    pub service: Service,
    pub meters: Meters,
}

/// How quick a node is, by its own estimate. The dealer goes by the same one. A rate is `None` until it is measured.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Service {
    /// The part of its cores that it gets while it wants them.
    pub speed: Option<f64>,
    /// The part of the last few seconds in which the whole process stood still.
    pub stopped: f64,
    /// Bytes a second while they are busy. Packed input counts at its full size, as it does in the cost model.
    pub link_rate: Option<f64>,
    pub disk_rate: Option<f64>,
    /// Whether its last test found the link full. The rate is then no mere lower bound.
    pub was_link_full: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PieceUsage {
    pub epoch: Epoch,
    pub piece: usize,
    pub tasks: u64,
    /// Positions times the fraction of the piece that the shard covers.
    pub work: f64,
    pub elapsed: Duration,
    pub processor: Duration,
    /// The node's estimate of the processor seconds that one unit of `work` takes it now.
    pub cost: f64,
}

/// What only a node's shell can measure.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Meters {
    /// Of the whole process.
    pub processor: Duration,
    pub workers: WorkerTime,
    /// The dearest stages. These counters start again with each plan.
    pub stages: Vec<StageTime>,
    pub resident_bytes: u64,
    pub received_bytes: u64,
    pub sent_bytes: u64,
    /// Time in writes and syncs.
    pub disk_busy: Duration,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StageTime {
    pub stage: StageId,
    /// The first of the stages that run as one kernel with it. Their time is measured together, and divided by guess.
    pub kernel: StageId,
    pub processor: Duration,
}

impl Meters {
    pub const MAX_STAGES: usize = 32;

    /// The processor time that went neither to tasks nor to probes. Most of it is the cost of traffic.
    pub fn overhead(&self) -> Duration {
        self.processor.saturating_sub(self.workers.processor).saturating_sub(self.workers.probing)
    }
}

/// Summed over all tasks, with those that were abandoned and those that still run.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct WorkerTime {
    pub elapsed: Duration,
    pub processor: Duration,
    /// What the machine gave the process on a worker's core: the task's own time, and that of the node's
    /// other threads. A node that is busy receiving is not a slow node.
    pub granted: Duration,
    /// Processor time that an idle node has spent on measuring its own speed.
    pub probing: Duration,
}
