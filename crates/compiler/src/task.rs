//! Tasks: one unit of one shard of one piece, described wholly by the names that it needs and makes.
#![allow(unused_variables)]

use std::ops::Range;
use std::sync::Arc;

use retune_graph::{Graph, Name, Position, Slice};
use serde::{Deserialize, Serialize};

use crate::{NodeId, Plan};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TaskId {
    pub piece: usize,
    pub unit: u64,
    /// Within the team that the unit is dealt to. Zero for holders.
    pub shard: usize,
}

/// The stretch of a run that is still of interest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bounds {
    /// Nothing that only positions before this need is computed, because its input may be gone.
    /// In a sequential graph it is zero or the position of a snapshot.
    pub floor: Position,
    /// The length of each input, or `u64::MAX` while it is open.
    pub ends: Vec<u64>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Task {
    pub id: TaskId,
    pub slice: Slice,
    /// The unit's span.
    pub positions: Range<Position>,
    /// The firings of each of the piece's stages, history included, cut to the bounds.
    pub firings: Vec<Range<u64>>,
    /// Inputs, and streams of other pieces. No two overlap, none is empty, and none reaches below
    /// [`Graph::first_needed`] of the floor.
    pub needs: Vec<Name>,
    /// This shard's part of [`Graph::carry`] at `positions.start`. Empty at position zero.
    pub carry_in: Vec<Name>,
    /// Outputs, and streams that other pieces read: the tokens that lie in the span, cut to the bounds.
    pub makes: Vec<Name>,
    /// This shard's part of [`Graph::carry`] at `positions.end`.
    pub carry_out: Vec<Name>,
    /// The positions whose table versions it uses, if it uses tables.
    pub table_positions: Option<Range<Position>>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct PlanError(pub String);

/// A plan that has been checked against its graph, with what is needed to name its tasks quickly.
#[derive(Debug)]
pub struct Compiled {
    pub graph: Arc<Graph>,
    pub plan: Plan,
}

impl Compiled {
    /// Never panics, whatever the plan.
    pub fn new(graph: Arc<Graph>, plan: Plan) -> Result<Compiled, PlanError> {
        todo!()
    }

    /// `None` if there is no such task, or if it is sequential and starts below the floor.
    pub fn task(&self, id: TaskId, bounds: &Bounds) -> Option<Task> {
        todo!()
    }

    /// Splits tokens that a stage writes among the tasks that make them, in order of unit.
    pub fn makers(&self, name: &Name) -> Vec<(TaskId, Name)> {
        todo!()
    }

    /// Splits a name of the carry at `position` among the tasks that end there.
    /// `None` if this plan's units of that stage do not end there.
    pub fn carriers(&self, name: &Name, position: Position) -> Option<Vec<(TaskId, Name)>> {
        todo!()
    }

    /// Whom to ask for a task, in order. `None` if it goes to the holders of its input.
    pub fn nodes(&self, id: TaskId) -> Option<&[NodeId]> {
        todo!()
    }

    /// The frame that most of a task's input lies in, whatever the bounds.
    pub fn home_frame(&self, id: TaskId) -> u64 {
        todo!()
    }

    /// The pieces and slices that `node` may be asked for, as first choice or later.
    pub fn shards_on(&self, node: NodeId) -> Vec<(usize, Slice)> {
        todo!()
    }

    pub fn is_sequential(&self, piece: usize) -> bool {
        todo!()
    }

    /// The memory for one shard's tables and one worker's buffers, apart from what tasks need and make.
    pub fn resident_bytes(&self, piece: usize, slice: &Slice) -> usize {
        todo!()
    }
}
