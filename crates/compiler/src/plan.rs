//! A plan chooses what is fused, how it is split and who runs it. It cannot change a bit of output.

use retune_graph::{Slice, StageId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct NodeId(pub u32);

/// Snapshots fall on multiples of this many frames, so no sequential piece has a longer span.
pub const SNAPSHOT_FRAMES: u64 = 16;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    /// Every stage is in exactly one.
    pub pieces: Vec<Piece>,
}

/// Stages fused under one static schedule.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Piece {
    /// In the graph's order.
    pub stages: Vec<StageId>,
    /// Unit u is all that lies between positions `u·span` and `(u + 1)·span`. In a sequential piece the
    /// span divides [`SNAPSHOT_FRAMES`] frames.
    pub span: u64,
    /// The positions in one step of the schedule.
    pub tile: u64,
    pub crew: Crew,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Crew {
    /// Each unit runs whole on a node that holds its input. Never for a sequential piece.
    Holders,
    /// Units are dealt to teams by share. A sequential piece has one team.
    Teams(Vec<Team>),
}

impl Crew {
    /// None for holders.
    pub fn teams(&self) -> &[Team] {
        match self {
            Crew::Holders => &[],
            Crew::Teams(teams) => teams,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Team {
    pub share: u32,
    /// Their slices tile the piece's independent axes.
    pub shards: Vec<Shard>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shard {
    pub slice: Slice,
    /// Whom to ask first, and whom next.
    pub nodes: Vec<NodeId>,
}

/// Why a plan cannot run, and how to mend it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct PlanError(pub String);
