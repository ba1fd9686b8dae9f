//! What a kind of stage makes of its arguments and its reads: all that a graph needs to know of one stage.

use std::ops::Range;
use std::sync::Arc;

use crate::{Fold, Interval, Op, Shape, Stride};

/// What is known of a stream's tokens before any exist.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signal {
    pub shape: Shape,
    pub bounds: Interval,
}

impl From<Shape> for Signal {
    fn from(shape: Shape) -> Signal {
        Signal { bounds: Interval::of(shape.elem), shape }
    }
}

#[derive(Clone)]
pub struct Definition {
    pub op: Arc<dyn Op>,
    pub reads: Vec<ReadPort>,
    pub writes: Vec<WritePort>,
    pub state: Option<Shape>,
    pub tables: Vec<TablePort>,
    /// See [`crate::Stage::independent`].
    pub independent: Vec<String>,
    pub fold: Option<Arc<dyn Fold>>,
    /// See [`crate::Stage::is_held`].
    pub is_held: bool,
    /// In a program file, each read gets this many more initial tokens before its own. The op must ignore them.
    /// This is how a window that is shorter than its step comes to lie at the end of the step.
    pub padding: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct ReadPort {
    pub pop: u64,
    pub peek: u64,
    pub stride: Stride,
}

#[derive(Clone, Debug)]
pub struct WritePort {
    /// Readers call the stream `stage.name`, or `stage.0` and so on if it has none. A lone write is also just `stage`.
    pub name: Option<String>,
    pub push: u64,
    pub signal: Signal,
    pub lineage: Lineage,
}

/// How a written stream is related to what its stage reads. Labels and fused kernels depend on it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lineage {
    /// The start and end of the part of each read that a firing's tokens are made from, if the stage says so. They count
    /// from the first token that it sees, and one unit is all that it pops.
    pub made_from: Option<(f64, f64)>,
    /// Whether a tone in a read is sure to have the same frequency here.
    pub keeps_frequencies: bool,
    /// Whether each element is the one that has the same place on the read's axes of the same names, converted to this
    /// stream's type. If this stream lacks the read's first axis, that has become time.
    pub keeps_values: bool,
}

/// Makes a table's contents. It is called only where they are needed, since they may be large.
pub type Generator = Arc<dyn Fn() -> Vec<u8> + Send + Sync>;

#[derive(Clone)]
pub struct TablePort {
    /// The argument by which a program chooses the table.
    pub argument: String,
    pub shape: Shape,
    pub default: Option<Generator>,
}

impl Definition {
    pub fn new(op: impl Op) -> Definition {
        let op = Arc::new(op);
        Definition {
            op,
            reads: vec![],
            writes: vec![],
            state: None,
            tables: vec![],
            independent: vec![],
            fold: None,
            is_held: false,
            padding: 0,
        }
    }

    /// Declares the next read. In a program file, one that pops nothing is left out.
    pub fn read(mut self, pop: u64, peek: u64) -> Definition {
        self.reads.push(ReadPort { pop, peek, stride: Stride::Even });
        self
    }

    /// Declares the next write. Given only a shape, it may hold any value of its type.
    pub fn write(mut self, push: u64, signal: impl Into<Signal>) -> Definition {
        self.writes.push(WritePort { name: None, push, signal: signal.into(), lineage: Lineage::default() });
        self
    }

    /// Names the last write.
    pub fn named(mut self, name: &str) -> Definition {
        self.writes.last_mut().expect("a write to name").name = Some(name.into());
        self
    }

    /// Promises that the integers of the last write stay within `bounds`.
    pub fn bounded(mut self, bounds: Interval) -> Definition {
        self.writes.last_mut().expect("a write to bound").signal.bounds = bounds;
        self
    }

    /// Says that the last write is made from only these `tokens` of those that a firing sees, if it pops `pop`.
    pub fn made_from(mut self, tokens: Range<f64>, pop: usize) -> Definition {
        let part = (tokens.start / pop as f64, tokens.end / pop as f64);
        self.writes.last_mut().expect("a write to describe").lineage.made_from = Some(part);
        self
    }

    /// See [`Lineage::keeps_frequencies`].
    pub fn keeping_frequencies(mut self) -> Definition {
        self.writes.iter_mut().for_each(|write| write.lineage.keeps_frequencies = true);
        self
    }

    /// See [`Lineage::keeps_values`].
    pub fn keeping_values(mut self) -> Definition {
        self.writes.iter_mut().for_each(|write| write.lineage.keeps_values = true);
        self
    }

    pub fn state(mut self, shape: Shape) -> Definition {
        self.state = Some(shape);
        self
    }

    /// Declares the next table. Its contents can change during a run, so they have no bounds but their type's.
    pub fn table(mut self, argument: &str, shape: Shape) -> Definition {
        self.tables.push(TablePort { argument: argument.into(), shape, default: None });
        self
    }

    /// Gives the last table contents for programs that name none.
    pub fn default_contents(mut self, generate: impl Fn() -> Vec<u8> + Send + Sync + 'static) -> Definition {
        self.tables.last_mut().expect("a table to fill").default = Some(Arc::new(generate));
        self
    }

    /// Offers a way to do long firings in short steps.
    pub fn folding(mut self, fold: impl Fold) -> Definition {
        self.fold = Some(Arc::new(fold));
        self
    }

    /// What readers call each write of a stage.
    pub fn stream_names(&self, stage: &str) -> impl Iterator<Item = String> {
        self.writes.iter().enumerate().map(move |(index, write)| match &write.name {
            _ if self.writes.len() == 1 => stage.to_owned(),
            Some(name) => format!("{stage}.{name}"),
            None => format!("{stage}.{index}"),
        })
    }

    /// The longer name of a lone write that has a name of its own.
    pub fn alias(&self, stage: &str) -> Option<String> {
        let [write] = &self.writes[..] else { return None };
        Some(format!("{stage}.{}", write.name.as_ref()?))
    }

    pub fn independent(mut self, axes: impl IntoIterator<Item = impl Into<String>>) -> Definition {
        self.independent.extend(axes.into_iter().map(Into::into));
        self
    }
}
