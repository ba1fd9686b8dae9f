//! Runs one task of a plan. It does no I/O.
#![allow(unused_variables)]

use retune_compiler::{Compiled, Task};
use retune_graph::{Fault, Part, Position, Slice, TableId};

/// Where a workshop gets tables. It asks for contents only when it builds a kernel that it does not have.
pub trait Tables: Sync {
    /// When each version takes effect, and its hash, in order. The first covers all before it.
    fn versions(&self, table: TableId) -> Vec<(Position, [u8; 32])>;

    /// `None` if it cannot be read just now.
    fn contents(&self, hash: &[u8; 32]) -> Option<bytes::Bytes>;
}

#[derive(Debug)]
pub enum Stopped {
    Abandoned,
    NoTable([u8; 32]),
    Fault(Fault),
}

/// The kernels that one process has built for one run, shared by its workers and by all plans.
#[derive(Default)]
pub struct Workshop {}

/// One worker's buffers, reused from task to task.
#[derive(Default)]
pub struct Scratch {}

impl Workshop {
    /// Builds a shard's kernels for every table version ahead of time. Otherwise the first task does.
    pub fn prepare(
        &self,
        plan: &Compiled,
        piece: usize,
        slice: &Slice,
        tables: &dyn Tables,
    ) -> Result<(), Stopped> {
        todo!()
    }

    /// Drops every kernel that none of these shards uses with any of the versions in `tables`.
    pub fn keep_only(&self, shards: &[(&Compiled, usize, &Slice)], tables: &dyn Tables) {
        todo!()
    }

    /// `given` covers `task.needs` and `task.carry_in` exactly once, cut up in any way, and may reach
    /// beyond them. Returns one part for each name of `task.makes` and then of `task.carry_out`.
    pub fn run(
        &self,
        plan: &Compiled,
        task: &Task,
        given: &[Part],
        tables: &dyn Tables,
        scratch: &mut Scratch,
        abandoned: &(dyn Fn() -> bool + Sync),
    ) -> Result<Vec<Part>, Stopped> {
        todo!()
    }
}
