//! What a stage does when it fires.

use std::any::Any;
use std::fmt::Debug;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Chain, Formula, Graph, Position, Recipe, Shape, Signature, Stage, StageId};

pub trait Op: Any + Debug + Send + Sync {
    /// The plain definition, which alone says what the bits are. Lengths of independent axes must come
    /// from the shapes in `firing`, because a plan may hand over any slice of them.
    fn fire(&self, firing: Firing<'_>) -> Result<(), Fault>;

    /// A rough guess at the seconds that one whole firing takes on one core, alone in its best kernel.
    fn seconds(&self) -> f64;

    /// The memory that `fire` allocates while it runs, if that is enough to matter to a plan.
    fn working_bytes(&self) -> usize {
        0
    }

    /// Whether it divides a band into the axis `channel`, in FFT order. Only such channels have frequencies.
    fn is_channelizer(&self) -> bool {
        false
    }

    /// Whether an axis `stokes` that it writes is made from two polarisations, taken for x and y of an upper sideband.
    fn is_detector(&self) -> bool {
        false
    }

    /// Whether it turns bytes into the samples that are packed in them, along the axis `byte` if they have it.
    fn is_unpacker(&self) -> bool {
        false
    }

    /// The same op for a stage whose stream begins `tokens` into the run, which may be a fraction. It is `None` unless
    /// the op needs the time of the run, as it does if a table of its own names positions.
    fn starting_at(&self, _tokens: f64) -> Option<Arc<dyn Op>> {
        None
    }

    /// Whether `reader` should run in the same piece, straight from this stage's tokens. Nothing is then put between
    /// them to hold those, and a [`Chain`] goes on to `reader` even through a delay.
    fn belongs_with(&self, _reader: &dyn Op) -> bool {
        false
    }

    /// A faster way to the same bits for `chain`, whose first stage is this one. It may cover any prefix.
    fn recipe(&self, _chain: &Chain<'_>) -> Option<Box<dyn Recipe>> {
        None
    }

    /// One firing with these ports, which are small, if it can be spelt out. It gives the same bits as `fire`.
    fn formula(&self, _ports: &Signature) -> Option<Formula> {
        None
    }
}

/// Tokens, aligned for their element type.
#[derive(Clone, Copy)]
pub struct Tokens<'a> {
    pub shape: &'a Shape,
    pub bytes: &'a [u8],
}

pub struct TokensMut<'a> {
    pub shape: &'a Shape,
    pub bytes: &'a mut [u8],
}

pub struct Firing<'a> {
    pub index: u64,
    /// `peek` tokens of each read.
    pub reads: &'a [Tokens<'a>],
    /// `push` tokens of each write. They hold rubbish, so every byte must be set.
    pub writes: &'a mut [TokensMut<'a>],
    pub state: Option<TokensMut<'a>>,
    pub tables: &'a [Tokens<'a>],
    /// A firing that can take long polls this every few milliseconds. Once it is true it stays so: the results
    /// are unwanted, and the firing may return and leave rubbish.
    pub abandoned: &'a dyn Fn() -> bool,
}

/// A stage could not fire. The same firing fails the same way everywhere.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("stage `{stage}` failed at position {} (its firing {firing}): {what}", position.0)]
pub struct Fault {
    /// An op may leave this empty, for [`Graph::locate`] to fill in.
    pub stage: String,
    /// Where the firing lies in the input. [`Graph::locate`] works it out.
    pub position: Position,
    pub firing: u64,
    pub what: String,
}

impl Fault {
    pub fn new(firing: u64, what: impl Into<String>) -> Fault {
        Fault { stage: String::new(), position: Position(0), firing, what: what.into() }
    }
}

impl Graph {
    /// Completes a fault from `fired`, or from a stage fused with it that the fault names.
    pub fn locate(&self, fault: Fault, fired: &Stage) -> Fault {
        let name = if fault.stage.is_empty() { &fired.name } else { &fault.stage };
        let id = self.stages.iter().position(|stage| stage.name == *name).expect("a stage of this graph");
        let position = self.table_positions(StageId(id), &(fault.firing..fault.firing + 1)).start;
        Fault { stage: name.clone(), position, ..fault }
    }
}
