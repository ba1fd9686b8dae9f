//! Compiles many small stages into one loop over their static schedule, with state and feedback in registers.
//!
//! A *period* is the least number of firings of each stage after which every stream between them is as full as before.
//! One turn of the loop is one period, with all its firings inlined, so that splits, joins and reshapes cost nothing.
//! Without state or feedback, periods are independent and vectors run across them. Otherwise the subgraph is *serial*.
//!
//! The loop does only whole periods in the steady state. Its caller fires stages one by one before and after it.

mod calculate;
mod inline;
mod partition;
mod stage;

use std::ops::Range;

use bytes::Bytes;
use retune_graph::{Graph, Read, Shape, Slice, StageId, StreamId, TableId};

use crate::addressing::local_bytes;
use crate::compiling::{MAX_LOOP_BYTES, in_turn, loop_bytes};
pub use crate::jit::Interruption;
use crate::jit::{Calls, Code, MAX_WIDTH, Memory};
use inline::Inlined;
use partition::{Group, MAX_PERIOD_WORK};

/// One call handles at most this many bytes, so that they are still in cache for the next stage.
const CHUNK_BYTES: usize = 256 << 10;
/// Or this much [`crate::ir::Body::work`] in each lane, so that a call needs no polling.
const CHUNK_WORK: f64 = (1 << 22) as f64;

pub struct Subgraph {
    pub members: Vec<Member>,
    pub imports: Vec<Import>,
    pub products: Vec<Product>,
    pub tables: Vec<TableId>,
    /// Whether it is a part of a group that was too large to compile.
    pub is_parted: bool,
    is_serial: bool,
    /// The most periods in one call.
    pub chunk: u64,
    locals_bytes: usize,
    code: Code,
}

#[derive(Clone, Copy)]
pub struct Member {
    pub stage: StageId,
    /// In each period.
    pub firings: u64,
    /// How many firings it is ahead, so that its readers can peek.
    pub lead: u64,
}

/// Tokens that the loop reads from memory. Period k sees the items of firing k of `read`, each `first` later.
pub struct Import {
    pub read: Read,
    pub first: u64,
}

/// A stream that a member writes.
#[derive(Clone, Copy)]
pub struct Product {
    pub stream: StreamId,
    /// Period k writes `push` tokens, from number `first + k·push` on.
    pub first: u64,
    pub push: u64,
    /// How many earlier tokens the period reads.
    pub history: u64,
    /// Otherwise its tokens stay in registers, and only the history is brought up to date at the end of a call.
    pub is_stored: bool,
}

/// The subgraphs among these stages of a piece, for one slice, with writers before readers.
pub fn subgraphs(graph: &Graph, stages: &[StageId], slice: &Slice) -> Vec<Subgraph> {
    subgraphs_without(graph, stages, &[], slice)
}

/// The same, but leaving alone the stages that a kernel has `fused`, which are in order.
pub fn subgraphs_without(
    graph: &Graph,
    stages: &[StageId],
    fused: &[StageId],
    slice: &Slice,
) -> Vec<Subgraph> {
    subgraphs_within(graph, stages, fused, slice, MAX_PERIOD_WORK)
}

/// A period's size is known only once it has been written out. A group that proves too large is parted again, more finely.
fn subgraphs_within(
    graph: &Graph,
    stages: &[StageId],
    fused: &[StageId],
    slice: &Slice,
    max_work: f64,
) -> Vec<Subgraph> {
    let mut subgraphs = Vec::new();
    for group in partition::groups(graph, stages, fused, slice, max_work) {
        let inlined = inline::inline(graph, &group, slice);
        let bytes = compiling_bytes(&group, &inlined);
        if bytes <= MAX_LOOP_BYTES {
            let is_parted = max_work < MAX_PERIOD_WORK;
            subgraphs.extend(in_turn(bytes, || Subgraph::compile(&group, inlined, is_parted)));
        } else {
            drop(inlined);
            let stages = Vec::from_iter(group.stages.iter().map(|&(stage, _)| stage));
            subgraphs.extend(subgraphs_within(graph, &stages, &[], slice, 0.75 * group.size.period_work()));
        }
    }
    subgraphs
}

fn compiling_bytes(group: &Group, Inlined { body, shapes, .. }: &Inlined) -> usize {
    let ends_in_lanes = |shape: &Shape| shape.axes.last().is_some_and(|axis| group.lanes.contains(axis));
    let is_scattered = match group.lanes.is_empty() {
        // Unless it is serial, its lanes are periods.
        true => !group.is_serial,
        false => !shapes.reads.iter().chain(&shapes.writes).all(ends_in_lanes),
    };
    // Lanes that are left over from the widest vectors have code of their own.
    let copies = if group.lanes.iter().all(|axis| axis.len.is_multiple_of(MAX_WIDTH)) { 1 } else { 2 };
    copies * loop_bytes(body, is_scattered)
}

impl Member {
    /// Its first firing in a period.
    pub fn firing(&self, period: u64) -> u64 {
        self.lead + period * self.firings
    }
}

impl Product {
    /// Whether [`Subgraph::run`] needs a place for it.
    pub fn has_port(&self) -> bool {
        self.is_stored || self.history > 0
    }
}

impl Subgraph {
    /// `None` if the loop would not fit its ports. The stages then fire one by one.
    fn compile(group: &Group, inlined: Inlined, is_parted: bool) -> Option<Subgraph> {
        let Inlined { body, shapes, rates, members, imports, products, tables, chunk } = inlined;
        let locals_bytes = body.arrays.iter().map(|array| local_bytes(array, MAX_WIDTH)).sum();
        let lanes: Vec<String> = group.lanes.iter().map(|axis| axis.name.clone()).collect();
        let code =
            Code::compile(&body, &shapes, &lanes, &rates, Calls { max_firings: chunk, are_whole: true });
        debug_assert!(code.is_ok(), "a subgraph does not fit its own ports: {:?}", code.as_ref().err());
        let (code, is_serial) = (code.ok()?, group.is_serial);
        Some(Subgraph { members, imports, products, tables, is_parted, is_serial, chunk, locals_bytes, code })
    }

    /// Every call must be for a multiple of this many periods.
    pub fn grain(&self) -> u64 {
        self.code.grain()
    }

    /// The first firing of a member whose reads the loop needs in a period, and from which the member goes on if the loop
    /// stops there. A loop that is not serial keeps no history, so a member that is ahead must go back.
    pub fn oldest_firing(&self, member: &Member, period: u64) -> u64 {
        if self.is_serial { member.firing(period) } else { period * member.firings }
    }

    pub fn scratch_bytes(&self) -> usize {
        self.locals_bytes
    }

    /// `reads` has the items of each import. `writes` has the place of each product that has a port, starting with its
    /// history, and then the state of each member that has one.
    pub fn run(
        &self,
        periods: Range<u64>,
        (reads, writes): (&[&[u8]], &mut [&mut [u8]]),
        tables: &[Bytes],
        scratch: &mut [u8],
        abandoned: &dyn Fn() -> bool,
    ) -> Result<(), Interruption> {
        assert!(periods.end - periods.start <= self.chunk, "the loop was compiled for fewer periods");
        self.code.run(periods, Memory { reads, writes, tables, state: &mut [], locals: scratch }, abandoned)
    }
}
