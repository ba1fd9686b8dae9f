//! Kernels: code that does many firings of one or several stages at once, to the plain definition's bits.

use std::any::Any;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use crate::{Fault, Graph, Name, Packed, Part, Slice, StageId, Worker};

/// Stages in a row within one piece. Each but the last has one write, which only the next stage reads,
/// as its only read. So nothing outside sees the streams between them. That read has no delay, unless its writer
/// [belongs with](crate::Op::belongs_with) the reader.
pub struct Chain<'a> {
    pub graph: &'a Graph,
    pub stages: &'a [StageId],
    pub slice: &'a Slice,
}

/// About how much of a table [`Recipe::arrange`] gets at a time.
pub const RUN_BYTES: usize = 4 << 20;

/// An offer of a kernel. Making one is cheap, so the cost model can ask for many.
pub trait Recipe: Send + Sync {
    /// How many stages of the chain it covers. A recipe for several covers none that is sequential.
    fn stages(&self) -> usize;

    /// A rough guess at the seconds on one core for each firing of the last stage covered.
    fn seconds(&self) -> f64;

    /// The number of firings of the last stage in one batch below which the kernel loses speed.
    fn best_batch(&self) -> u64;

    fn scratch_bytes(&self, firings: u64) -> usize;

    /// How many times sooner a batch ends because the kernel shares it among cores. See [`Worker::cores_for`].
    fn speedup(&self, _firings: u64, _cores_for: &dyn Fn(f64) -> usize) -> f64 {
        1.0
    }

    /// Whether the kernel unpacks input that is packed in strips, which saves it a trip through memory.
    fn reads_strips(&self) -> bool {
        false
    }

    /// The memory that the kernel keeps, mostly its own arrangement of the tables.
    fn resident_bytes(&self) -> usize;

    /// `tables` are those of the covered stages, in order and already sliced.
    fn build(&self, tables: &[Bytes]) -> Box<dyn Kernel>;

    /// Its own form of the last table, if that is so large that kernels should share it, and that it should never be
    /// in memory twice. The table comes in runs of whole rows, which are read only as they are asked for.
    fn arrange(&self, _rows: &mut dyn Iterator<Item = Bytes>) -> Option<Arrangement> {
        None
    }

    /// Whether `arrange` gives an arrangement.
    fn arranges(&self) -> bool {
        false
    }

    /// Like `build`, with `last` in place of the last table, if that is an arrangement which it can use.
    fn build_around(&self, _others: &[Bytes], _last: Arrangement) -> Option<Box<dyn Kernel>> {
        None
    }
}

/// A kernel's own form of a table.
pub type Arrangement = Arc<dyn Any + Send + Sync>;

pub trait Kernel: Send + Sync {
    fn run(&self, batch: Batch<'_>) -> Result<(), Fault>;
}

/// All that a batch reads on one port, possibly scattered, so that input is used where it arrived.
/// Initial tokens appear as ordinary parts: token numbers here count the port's delay in.
pub struct Window<'a> {
    pub name: Name,
    /// With `packed` they cover `name` exactly once, and may reach beyond it.
    pub parts: &'a [Part],
    /// Input in strips of its tokens. Only for a recipe that [reads strips](Recipe::reads_strips).
    pub packed: &'a [Packed],
}

impl<'a> Window<'a> {
    pub fn new(name: Name, parts: &'a [Part]) -> Window<'a> {
        Window { name, parts, packed: &[] }
    }
}

pub struct Batch<'a> {
    /// Firings of the last stage covered. Any count from one up must work.
    pub firings: Range<u64>,
    /// The reads of the first stage.
    pub reads: &'a [Window<'a>],
    /// The writes of the last stage: dense, aligned for their elements, and holding rubbish.
    pub writes: &'a mut [&'a mut [u8]],
    /// Empty if the stage has none.
    pub state: &'a mut [u8],
    /// Aligned to 64 bytes, and holding rubbish.
    pub scratch: &'a mut [u8],
    /// The kernel polls it every few milliseconds, and may share tiles through it.
    pub worker: &'a dyn Worker,
}
