//! A checked program: stages joined by streams, with consistent rates and no deadlock.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Builder, DeclaredBand, Expense, Joined, Life, Lineage, Name, Numbered, Op, Parts, Shape};

macro_rules! index {
    ($id:ident, $item:ident, $field:ident) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $id(pub usize);

        impl std::ops::Index<$id> for Graph {
            type Output = $item;
            #[inline]
            fn index(&self, id: $id) -> &$item {
                &self.$field[id.0]
            }
        }
    };
}

index!(StageId, Stage, stages);
index!(StreamId, Stream, streams);
index!(TableId, Table, tables);

#[derive(Clone, Debug)]
pub struct Graph {
    /// Producers come before their readers, except around a loop, whose stages are adjacent.
    pub stages: Numbered<Stage>,
    pub streams: Numbered<Stream>,
    pub tables: Numbered<Table>,
    pub inputs: Vec<Endpoint>,
    /// Each is written by a stage.
    pub outputs: Numbered<Endpoint>,
    /// How many positions one block of input spans. It has no effect on the bits.
    pub frame: u64,
    /// See [`Graph::as_written`].
    pub original: Option<Arc<Graph>>,
    /// What it was built from, so that it can be built again as the guest of another.
    pub declared: Arc<Builder>,
    /// Of the program that it was read from. See also [`Graph::total_expense`].
    pub expense: Expense,
    /// In the order in which they joined.
    pub guests: Vec<Joined>,
    /// That of the run now, also in the graph of an older plan.
    pub succession: crate::Succession,
}

/// An input or output of the program.
#[derive(Clone, Debug)]
pub struct Endpoint {
    pub name: String,
    pub stream: StreamId,
    pub life: Life,
}

/// The tokens that one writer makes, for any number of readers.
#[derive(Clone, Debug)]
pub struct Stream {
    pub name: String,
    pub shape: Shape,
    pub writer: Writer,
    /// In order, and once for each port that reads it.
    pub readers: Vec<StageId>,
    /// Tokens for each position.
    pub rate: Rate,
    /// At no position are more of the tokens that lie before it still needed.
    pub most_kept: u64,
    /// Only an input can have one.
    pub band: Option<DeclaredBand>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Writer {
    /// An index into [`Graph::inputs`].
    Input(usize),
    Stage(StageId),
    /// Token k is the stage's state before firing k. Token 0 is all zero bytes.
    State(StageId),
}

/// A fraction in lowest terms.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rate {
    pub count: u64,
    pub per: u64,
}

impl Rate {
    /// How many there are in so many positions, rounded up.
    pub fn count_in(self, positions: u64) -> u64 {
        let count = (u128::from(positions) * u128::from(self.count)).div_ceil(u128::from(self.per));
        count.try_into().unwrap_or(u64::MAX)
    }
}

impl fmt::Display for Rate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.per == 1 { write!(f, "{}", self.count) } else { write!(f, "{}/{}", self.count, self.per) }
    }
}

#[derive(Clone, Debug)]
pub struct Stage {
    pub name: String,
    pub op: Arc<dyn Op>,
    /// Every stage lies downstream of an input, so only one that is retired has none.
    pub reads: Vec<Read>,
    /// What it read until it was retired. They still say how often it fired, since an input may have ended before it did.
    pub former_reads: Vec<Read>,
    pub writes: Vec<Write>,
    pub state: Option<StreamId>,
    pub tables: Vec<TableId>,
    /// Axes along which a slice of the results needs only that slice of whichever reads, state and tables
    /// have the axis. Every written stream, and the state, has each of them.
    pub independent: Vec<String>,
    /// Firings for each position.
    pub rate: Rate,
    /// The loop that this stage is on, named by its first stage.
    pub on_loop: Option<StageId>,
    /// Whether its tokens are carried and saved like those of a stage with state, instead of being computed again.
    pub is_held: bool,
    /// The most tokens of a held stage that are carried at once. No amendment changes it, since snapshots are cut by it.
    pub tokens_held: u64,
    pub life: Life,
}

/// Firing k sees items `k·pop .. k·pop + peek` of `delay` initial tokens followed by the stream.
/// Always `1 <= pop <= peek`. Only taps, and the stages that stand in for a long fold, have another [`Stride`].
#[derive(Clone, Debug)]
pub struct Read {
    pub stream: StreamId,
    pub pop: u64,
    /// The most items that one firing sees.
    pub peek: u64,
    pub stride: Stride,
    pub delay: u64,
    /// The element that fills each initial token in turn, or only one if they are all alike.
    pub initial: Vec<u8>,
}

/// How firings move along a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stride {
    /// Each moves on by `pop` items, and sees `peek`.
    Even,
    /// Each moves on by `pop` items, and sees only the last of them. Nothing keeps the others for it.
    Last,
    /// Each sees one part. The parts of one window move on by `pop` items between them.
    Parts(Parts),
    /// Like `Even`, but the first so many items are passed over. This is how a guest taps a stream.
    After(u64),
}

#[derive(Clone, Debug)]
pub struct Write {
    pub stream: StreamId,
    pub push: u64,
    pub lineage: Lineage,
}

/// Only a table's shape belongs to the graph. Its contents are input.
#[derive(Clone, Debug)]
pub struct Table {
    pub name: String,
    pub shape: Shape,
}

impl Stage {
    /// What it reads, or read until it was retired.
    pub fn all_reads(&self) -> std::slice::Iter<'_, Read> {
        if self.life.is_retired() { &self.former_reads } else { &self.reads }.iter()
    }

    /// Whether a firing is never simply done again: as a rule, because it depends on all earlier ones.
    pub fn is_sequential(&self) -> bool {
        self.state.is_some() || self.on_loop.is_some() || self.is_held
    }
}

/// A stream is thin if the input has at least this many bytes for each of its own.
const THINNESS: f64 = 8.0;

impl Graph {
    /// The graph before its long stages were rewritten into short steps, which is what defines the bits. It has the
    /// same inputs, outputs and tables. If a firing of that graph would not fit in memory, or if the graph has been
    /// amended, this is the graph itself.
    pub fn as_written(&self) -> &Graph {
        self.original.as_deref().unwrap_or(self)
    }

    /// Whether a stage keeps the running total of a long [`crate::Fold`].
    pub fn is_total(&self, stage: StageId) -> bool {
        let readers = self[stage].writes.iter().flat_map(|write| &self[write.stream].readers);
        let mut reads = readers.flat_map(|&reader| &self[reader].reads);
        self[stage].state.is_some()
            && reads.any(|read| read.stride == Stride::Last && self.writer(read.stream) == Some(stage))
    }

    /// Whether the stage that writes `stream` [belongs with](Op::belongs_with) `reader`.
    pub fn is_tied(&self, stream: StreamId, reader: &Stage) -> bool {
        self.writer(stream).is_some_and(|writer| self[writer].op.belongs_with(&*reader.op))
    }

    /// Whether a stream is so much smaller than the input that sending or storing it is cheap.
    pub fn is_thin(&self, stream: StreamId) -> bool {
        self.stream_bytes(stream) * THINNESS <= self.position_bytes()
    }

    /// The bytes of all inputs for each position.
    pub(crate) fn position_bytes(&self) -> f64 {
        self.inputs.iter().map(|input| self.stream_bytes(input.stream)).sum()
    }

    fn stream_bytes(&self, id: StreamId) -> f64 {
        self[id].shape.bytes() as f64 * self[id].rate.count as f64 / self[id].rate.per as f64
    }

    /// That of the stage which writes `stream`, or whose state it is.
    pub fn life(&self, stream: StreamId) -> Life {
        match self[stream].writer {
            Writer::Input(_) => Life::default(),
            Writer::Stage(stage) | Writer::State(stage) => self[stage].life,
        }
    }

    /// The stages that a plan must have, which are all but the retired.
    pub fn planned_stages(&self) -> impl Iterator<Item = StageId> {
        self.stages.numbers().map(StageId).filter(|&stage| !self[stage].life.is_retired())
    }

    /// The outputs that a plan must make.
    pub fn planned_outputs(&self) -> impl Iterator<Item = &Endpoint> {
        self.outputs.iter().filter(|output| !output.life.is_retired())
    }

    /// The index of the input with this name.
    pub fn input(&self, name: &str) -> Option<usize> {
        self.inputs.iter().position(|input| input.name == name)
    }

    /// The index of the output with this name.
    pub fn output(&self, name: &str) -> Option<usize> {
        self.outputs.iter().position(|output| output.name == name)
    }

    pub fn table(&self, name: &str) -> Option<TableId> {
        self.tables.iter().position(|table| table.name == name).map(TableId)
    }

    /// The stage that pushes onto `stream`. Inputs and states have none.
    pub fn writer(&self, stream: StreamId) -> Option<StageId> {
        if let Writer::Stage(stage) = self[stream].writer { Some(stage) } else { None }
    }

    /// The tokens that one firing of its writer adds to `stream`; one for an input or a state.
    pub fn push(&self, stream: StreamId) -> u64 {
        let mut writes = self.writer(stream).into_iter().flat_map(|stage| &self[stage].writes);
        writes.find(|write| write.stream == stream).map_or(1, |write| write.push)
    }

    pub fn bytes(&self, name: &Name) -> usize {
        name.elements() * self[name.stream].shape.elem.bytes()
    }

    pub fn is_sequential(&self) -> bool {
        self.stages.iter().any(Stage::is_sequential)
    }
}
