//! The kernels of one run, built once and shared by all workers and all plans.

use std::any::Any;
use std::borrow::Cow;
use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use bytes::Bytes;
use retune_buffer::Buffer;
use retune_compiler::{Compiled, Segment, Task, segments};
use retune_graph::{
    Fault, Graph, Kernel, Name, Packed, Part, Position, RUN_BYTES, Region, Shape, Slice, StageId, StreamId,
    TableId, Worker,
};

use crate::given::{self, Given};
use crate::piece::CompiledPiece;
use crate::plain::Plain;
use crate::schedule::{Halt, Schedule, Scratch};
use crate::sharing;
use crate::step::{Step, Steps};
use crate::versions::{Hash, Tables, Versions};

#[derive(Debug, thiserror::Error)]
pub enum Stopped {
    #[error("the task was abandoned")]
    Abandoned,
    #[error("a version of a table is missing")]
    NoTable([u8; 32]),
    #[error(transparent)]
    Fault(Fault),
}

/// A segment, made ready for one slice and one version of each table.
pub(crate) enum Tool {
    Kernel(Box<dyn Kernel>),
    Plain(Plain),
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Key {
    stages: Vec<StageId>,
    /// Of the last stage, with its start. A guest that never joined leaves its stage numbers to the next, which may be
    /// the same guest at a later position.
    guest: Option<(u64, Position)>,
    slice: Slice,
    tables: Vec<Hash>,
}

/// Locked while its contents are built, so that a second worker waits for that instead of building them again.
type Slot<T = Tool> = Arc<Mutex<Option<Arc<T>>>>;

#[derive(PartialEq, Eq, Hash)]
struct PieceKey {
    stages: Vec<StageId>,
    /// As in [`Key`].
    guest: Option<(u64, Position)>,
    /// An amendment can change these, and no kernel keeps such a stream to itself.
    exports: Vec<StreamId>,
    slice: Slice,
}

/// One stage's part of one version of a table.
type TableSlice = (StageId, Region, Hash);

/// The kernels that one process has built for one run, shared by its workers and by all plans.
#[derive(Default)]
pub struct Workshop {
    pieces: Mutex<HashMap<PieceKey, Slot<CompiledPiece>>>,
    tools: Mutex<HashMap<Key, Slot>>,
    /// So that new gains, or a chain that an update breaks, need no second copy of the weights.
    arrangements: Mutex<HashMap<TableSlice, Weak<dyn Any + Send + Sync>>>,
    is_closed: AtomicBool,
}

impl Workshop {
    /// Builds a shard's kernels for every table version ahead of time. Otherwise the first task does.
    pub fn prepare(
        &self,
        plan: &Compiled,
        piece: usize,
        slice: &Slice,
        tables: &dyn Tables,
    ) -> Result<(), Stopped> {
        let (graph, stages) = (&*plan.graph, &plan.plan.pieces[piece].stages);
        for segment in &self.compile(&self.piece_slot(plan, piece, slice), graph, stages, slice)?.segments {
            for key in lasting_keys(graph, segment, slice, tables) {
                self.tool(&self.slot(&key), graph, segment, &key, tables)?;
            }
        }
        Ok(())
    }

    /// Drops every kernel that none of these shards uses with any of the versions in `tables`.
    pub fn keep_only(&self, shards: &[(&Compiled, usize, &Slice)], tables: &dyn Tables) {
        let (mut pieces, mut used) = (HashMap::new(), HashSet::new());
        for &(plan, piece, slice) in shards {
            let (graph, stages) = (&*plan.graph, &plan.plan.pieces[piece].stages);
            let slot = self.piece_slot(plan, piece, slice);
            let breaks = ready(&slot).map(|compiled| compiled.breaks.clone()).unwrap_or_default();
            used.extend(
                segments(graph, stages, slice, &breaks)
                    .iter()
                    .flat_map(|it| lasting_keys(graph, it, slice, tables)),
            );
            pieces.insert(PieceKey::new(plan, piece, slice), slot);
        }
        std::mem::swap(&mut pieces, &mut lock(&self.pieces));
        let dropped: Vec<_> = lock(&self.tools).extract_if(|key, _| !used.contains(key)).collect();
        drop(dropped); // After the lock, because freeing large tables takes a while.
    }

    /// For when the run is over: whatever still needs a kernel to be built ends with [`Stopped::Abandoned`].
    pub fn close(&self) {
        self.is_closed.store(true, Ordering::Relaxed);
    }

    /// How many kernels are kept.
    pub fn kernels(&self) -> usize {
        lock(&self.tools).len()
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
        worker: &dyn Worker,
    ) -> Result<Vec<Part>, Stopped> {
        let given = Given { parts: given, packed: &[] };
        sharing::run(plan, task, scratch, worker, |task, scratch, worker| {
            self.run_whole(plan, task, given, tables, scratch, worker)
        })
    }

    /// Like [`Workshop::run`], from values as they arrived.
    pub fn run_packed(
        &self,
        plan: &Compiled,
        task: &Task,
        given: &[Packed],
        tables: &dyn Tables,
        scratch: &mut Scratch,
        worker: &dyn Worker,
    ) -> Result<Vec<Part>, Stopped> {
        let (parts, packed) = &given::open_for(plan, task, given, worker)?;
        sharing::run(plan, task, scratch, worker, |task, scratch, worker| {
            self.run_whole(plan, task, Given { parts, packed }, tables, scratch, worker)
        })
    }

    fn run_whole(
        &self,
        plan: &Compiled,
        task: &Task,
        given: Given,
        tables: &dyn Tables,
        scratch: &mut Scratch,
        worker: &dyn Worker,
    ) -> Result<Vec<Part>, Stopped> {
        let (graph, piece) = (&*plan.graph, &plan.plan.pieces[task.id.piece]);
        let versions = Versions::new(graph, &piece.stages, tables);
        let firings = |segment: &Segment| plan.firings(task, segment.last());
        let slot = self.piece_slot(plan, task.id.piece, &task.slice);
        let usual = built(&slot, worker, || self.compile(&slot, graph, &piece.stages, &task.slice))?;

        // A kernel has one version of each table, so a chain is broken where a firing would need two.
        let torn = |all: &[Segment]| all.iter().find_map(|segment| versions.torn(segment, &firings(segment)));
        let (mut breaks, mut shorter) = (Cow::from(&usual.breaks), None::<Vec<Segment>>);
        while let Some(stage) = torn(shorter.as_ref().unwrap_or(&usual.segments)) {
            breaks.to_mut().push(stage);
            breaks.to_mut().sort_unstable();
            shorter = Some(segments(graph, &piece.stages, &task.slice, &breaks));
        }
        let find_tools = |Step { segment, firings, .. }: &Step<'_>| {
            // The shorter chains serve only this task, and are not worth their memory afterwards.
            let is_lasting = shorter.is_none() || usual.segments.iter().any(|it| it.stages == segment.stages);
            let tools = versions.stretches(segment, firings).into_iter().map(|stretch| {
                let key = Key::new(graph, segment, &task.slice, versions.hashes(segment, stretch.start));
                let slot = if is_lasting { self.slot(&key) } else { Slot::default() };
                Ok((stretch.end, built(&slot, worker, || self.tool(&slot, graph, segment, &key, tables))?))
            });
            tools.collect()
        };

        let mut loops = &usual.loops[..];
        loop {
            let chosen = shorter.as_ref().unwrap_or(&usual.segments).iter();
            let steps =
                chosen.map(|segment| Step::new(graph, segment, firings(segment), task, given)).collect();
            let mut schedule = Schedule::new(graph, task, given, Steps::new(graph, steps), scratch, worker);
            for one in loops {
                // The rare task in which a table changes leaves those stages to their own kernels.
                if let Some(hashes) = versions.unchanging(&one.subgraph, |stage| plan.firings(task, stage)) {
                    let read = |table: TableId, hash: &Hash| {
                        sliced(tables, hash, &graph[table].shape, graph[table].shape.region(&task.slice))
                    };
                    schedule.add_loop(&one.subgraph, one.tables(hashes, read)?);
                }
            }
            match schedule.run(piece.tile, &find_tools) {
                Ok(results) => return Ok(results),
                Err(Halt::Stopped(stopped)) => return Err(stopped),
                Err(Halt::FaultInLoop) => loops = &[],
            }
        }
    }

    fn piece_slot(&self, plan: &Compiled, piece: usize, slice: &Slice) -> Slot<CompiledPiece> {
        lock(&self.pieces).entry(PieceKey::new(plan, piece, slice)).or_default().clone()
    }

    fn compile(
        &self,
        slot: &Slot<CompiledPiece>,
        graph: &Graph,
        stages: &[StageId],
        slice: &Slice,
    ) -> Result<Arc<CompiledPiece>, Stopped> {
        self.fill(slot, || Ok(CompiledPiece::new(graph, stages, slice)))
    }

    fn fill<T>(&self, slot: &Slot<T>, build: impl FnOnce() -> Result<T, Stopped>) -> Result<Arc<T>, Stopped> {
        let mut slot = lock(slot);
        match &*slot {
            Some(built) => Ok(built.clone()),
            None if self.is_closed.load(Ordering::Relaxed) => Err(Stopped::Abandoned),
            None => Ok(slot.insert(Arc::new(build()?)).clone()),
        }
    }

    fn tool(
        &self,
        slot: &Slot,
        graph: &Graph,
        segment: &Segment,
        key: &Key,
        tables: &dyn Tables,
    ) -> Result<Arc<Tool>, Stopped> {
        self.fill(slot, || self.build(graph, segment, key, tables))
    }

    fn build(
        &self,
        graph: &Graph,
        segment: &Segment,
        key: &Key,
        tables: &dyn Tables,
    ) -> Result<Tool, Stopped> {
        let used = segment
            .stages
            .iter()
            .flat_map(|&stage| graph[stage].tables.iter().map(move |&table| (stage, table)));
        let used: Vec<_> =
            used.zip(&key.tables).map(|((stage, table), &hash)| (stage, &graph[table].shape, hash)).collect();
        let read = |used: &[(StageId, &Shape, Hash)]| {
            let contents = used.iter().map(|&(_, shape, hash)| {
                sliced(tables, &hash, shape, shape.region(&key.slice)).ok_or(Stopped::NoTable(hash))
            });
            contents.collect::<Result<Vec<_>, _>>()
        };
        let Some(recipe) = &segment.recipe else {
            return Ok(Tool::Plain(Plain::new(graph, segment.first(), &key.slice, read(&used)?)));
        };
        let Some((&(stage, shape, hash), others)) = used.split_last() else {
            return Ok(Tool::Kernel(recipe.build(&[])));
        };
        let last = (stage, shape.region(&key.slice), hash);
        let shared = lock(&self.arrangements).get(&last).and_then(Weak::upgrade);
        if let Some(shared) = shared
            && let Some(kernel) = recipe.build_around(&read(others)?, shared)
        {
            return Ok(Tool::Kernel(kernel));
        }
        let mut is_missing = false;
        let runs = runs_of_rows(shape, &last.1).map(|region| sliced(tables, &hash, shape, region));
        let mut runs = runs.inspect(|run| is_missing |= run.is_none()).map_while(|run| run);
        let Some(arrangement) = recipe.arrange(&mut runs) else {
            return Ok(Tool::Kernel(recipe.build(&read(&used)?)));
        };
        drop(runs);
        if is_missing {
            return Err(Stopped::NoTable(hash));
        }
        let mut arrangements = lock(&self.arrangements);
        arrangements.retain(|_, arrangement| arrangement.strong_count() > 0);
        arrangements.insert(last, Arc::downgrade(&arrangement));
        drop(arrangements);
        let kernel = recipe.build_around(&read(others)?, arrangement);
        Ok(Tool::Kernel(kernel.expect("a recipe can use its own arrangement")))
    }

    fn slot(&self, key: &Key) -> Slot {
        lock(&self.tools).entry(key.clone()).or_default().clone()
    }
}

fn guest_of(graph: &Graph, stage: StageId) -> Option<(u64, Position)> {
    let life = graph[stage].life;
    Some((life.guest?, life.from))
}

impl Key {
    fn new(graph: &Graph, segment: &Segment, slice: &Slice, tables: Vec<Hash>) -> Key {
        let mut slice = slice.clone();
        for axis in graph[segment.last()].writes.iter().flat_map(|write| &graph[write.stream].shape.axes) {
            slice.0.retain(|name, range| *name != axis.name || range.len() < axis.len);
        }
        Key { stages: segment.stages.clone(), guest: guest_of(graph, segment.last()), slice, tables }
    }
}

impl PieceKey {
    fn new(plan: &Compiled, piece: usize, slice: &Slice) -> PieceKey {
        let stages = plan.plan.pieces[piece].stages.clone();
        let guest = stages.last().and_then(|&stage| guest_of(&plan.graph, stage));
        PieceKey { stages, guest, exports: plan.exports(piece).to_vec(), slice: slice.clone() }
    }
}

/// What a slot holds. If that must first be built or waited for, the worker lends its core meanwhile.
fn built<T>(
    slot: &Slot<T>,
    worker: &dyn Worker,
    build: impl Fn() -> Result<Arc<T>, Stopped>,
) -> Result<Arc<T>, Stopped> {
    let mut found = ready(slot).map(Ok);
    if found.is_none() && !worker.is_abandoned() {
        worker.stand_aside(&mut || found = Some(build()));
    }
    found.unwrap_or(Err(Stopped::Abandoned))
}

fn ready<T>(slot: &Slot<T>) -> Option<Arc<T>> {
    slot.try_lock().ok()?.clone()
}

/// The keys of a segment's kernels for the versions that last.
fn lasting_keys(graph: &Graph, segment: &Segment, slice: &Slice, tables: &dyn Tables) -> Vec<Key> {
    let versions = Versions::new(graph, &segment.stages, tables);
    let key = |firing| Key::new(graph, segment, slice, versions.hashes(segment, firing));
    versions.samples(segment).into_iter().map(key).collect()
}

/// `region`, cut along a table's first axis so that little of the table is in memory at a time.
fn runs_of_rows(shape: &Shape, region: &Region) -> impl Iterator<Item = Region> + use<> {
    let (region, rows) = (region.clone(), region.0.first().cloned().unwrap_or(0..1));
    let count = (RUN_BYTES * shape.axes.first().map_or(1, |axis| axis.len)).div_ceil(shape.bytes());
    rows.clone().step_by(count).map(move |first| {
        let mut run = region.clone();
        run.0.iter_mut().take(1).for_each(|range| *range = first..rows.end.min(first + count));
        run
    })
}

/// A table's region, aligned for its elements. Only the rows that it touches are read, so that preparing a plan
/// of small shards does not take a whole table's time and memory.
fn sliced(tables: &dyn Tables, hash: &Hash, shape: &Shape, region: Region) -> Option<Bytes> {
    let name = |region| Name { stream: StreamId(0), tokens: 0..1, region };
    let (mut read, wanted) = (name(shape.whole()), name(region));
    let mut stretch = 0..shape.bytes();
    if let Some((all, rows)) = read.region.0.first_mut().zip(wanted.region.0.first()) {
        let row_bytes = shape.bytes() / all.len();
        (*all, stretch) = (rows.clone(), rows.start * row_bytes..rows.end * row_bytes);
    }
    let bytes = tables.contents(hash, stretch)?;
    if wanted == read && bytes.as_ptr().addr().is_multiple_of(shape.elem.bytes()) {
        return Some(bytes);
    }
    let mut buffer = Buffer::new(wanted.elements() * shape.elem.bytes());
    Part { name: read, bytes }.copy_into(&wanted, &mut buffer);
    Some(buffer.freeze())
}

/// What these locks guard is whole at every moment, so another worker's panic does not spoil it.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
