//! What the compiler knows of a cluster.

use std::collections::BTreeMap;

use retune_graph::{Position, StageId, StreamId};
use serde::{Deserialize, Serialize};

use super::Load;
use crate::NodeId;

/// The nodes that may be given work, and what work costs on them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Machines {
    pub nodes: Vec<Machine>,
    /// Measured time over the time that a stage's kernel claims. One for a stage that is not listed.
    pub corrections: BTreeMap<StageId, f64>,
    pub prices: Prices,
    /// How many blocks make up a frame of each input.
    pub sources: usize,
    /// How many times over each output is read, where a reader of a quarter of it counts for a quarter. One for an
    /// output that is not listed.
    pub readers: BTreeMap<StreamId, f64>,
    /// The positions a second at which input comes. Output comes a unit at a time, so this bounds a span.
    pub pace: f64,
    /// No work before this will be done again, so the first units of a run count only until it has passed them.
    pub floor: Position,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Machine {
    pub id: NodeId,
    /// Of each core, where the kernels' own guesses hold at 1.
    pub speed: f64,
    pub cores: usize,
    pub memory_bytes: u64,
    /// Bytes a second, each way.
    pub link_rate: f64,
    /// Bytes a second, written and synced.
    pub disk_rate: f64,
}

/// Seconds of a core of speed 1.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Prices {
    /// For each byte of input that is received, checked and synced.
    pub ingest: f64,
    /// For each other byte that crosses the network, at either end.
    pub receive: f64,
    pub send: f64,
    /// For each byte that is rearranged, or that passes through memory instead of cache.
    pub copy: f64,
    pub task: f64,
    /// For a request and its answer, at each end.
    pub message: f64,
    /// For each block that is stored.
    pub block: f64,
}

impl Default for Prices {
    fn default() -> Prices {
        Prices {
            ingest: 0.3e-9,
            receive: 0.2e-9,
            send: 0.2e-9,
            copy: 0.1e-9,
            task: 40e-6,
            message: 20e-6,
            block: 60e-6,
        }
    }
}

impl Machine {
    /// One core, with a link, a disk and memory that a server of today has to spare for it.
    pub fn usual(id: NodeId) -> Machine {
        Machine { id, speed: 1.0, cores: 1, memory_bytes: 4 << 30, link_rate: 1.25e9, disk_rate: 1e9 }
    }

    /// Never quite nothing, so that shares stay defined whatever has been measured.
    pub(crate) fn capacity(&self) -> Load {
        let link = self.link_rate;
        Load::new(self.speed * self.cores as f64, link, link, self.disk_rate)
            .map(|amount| if amount > 1e-9 { amount.min(1e18) } else { 1e-9 })
    }

    pub(crate) fn core_speed(&self) -> f64 {
        self.capacity().processor / self.cores.max(1) as f64
    }
}

impl Machines {
    pub fn new(nodes: Vec<Machine>) -> Machines {
        Machines {
            nodes,
            corrections: BTreeMap::new(),
            prices: Prices::default(),
            sources: 1,
            readers: BTreeMap::new(),
            pace: f64::INFINITY,
            floor: Position(0),
        }
    }

    /// `count` of [`Machine::usual`], numbered from zero.
    pub fn alike(count: usize) -> Machines {
        Machines::new((0..count as u32).map(|id| Machine::usual(NodeId(id))).collect())
    }

    pub(crate) fn correction(&self, stage: StageId) -> f64 {
        self.corrections.get(&stage).copied().unwrap_or(1.0)
    }

    /// How many nodes store each block of input.
    pub(crate) fn copies(&self) -> f64 {
        self.nodes.len().min(2) as f64
    }
}
