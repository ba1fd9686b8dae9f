//! One firing of a stage, spelt out number by number, so that a compiler can inline it among its neighbours.
//!
//! The *numbers* of a port are the real parts and imaginary parts of its tokens, in the order in which they lie in memory.

use crate::{Elem, Number, Shape};

/// The ports of one firing. Independent axes may be shorter than the stage's, or missing.
pub struct Signature {
    /// Each with its peek.
    pub reads: Vec<(Shape, usize)>,
    /// Each with its push.
    pub writes: Vec<(Shape, usize)>,
    pub tables: Vec<Shape>,
    pub state: Option<Shape>,
}

pub enum Formula {
    /// For each number of each write, the read and the number there that it is a copy of, bit for bit.
    Moves(Vec<Vec<(usize, usize)>>),
    Arithmetic(Calculation),
}

/// Arithmetic in one type, for a stage with one write. `docs/stages.md` says how numbers enter and leave that type.
pub struct Calculation {
    pub computed_in: Elem,
    /// Each refers only to earlier ones, by their place here.
    pub terms: Vec<Term>,
    /// The term for each number of the write, and of the new state.
    pub results: Vec<usize>,
    pub state: Vec<usize>,
    /// Whether results that do not fit the write are clamped. Otherwise they wrap.
    pub saturates: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Term {
    Read {
        port: usize,
        number: usize,
    },
    Table {
        port: usize,
        number: usize,
    },
    State {
        number: usize,
    },
    Constant(Number),
    /// The ends of the type: infinities, for a float.
    Lowest,
    Highest,
    Add(usize, usize),
    Subtract(usize, usize),
    Multiply(usize, usize),
    Divide(usize, usize),
    /// NaN if either is, and the first if they are equal.
    Greater(usize, usize),
    Lesser(usize, usize),
    Negate(usize),
    Root(usize),
    /// x if it is above zero, and otherwise 0 - x.
    Magnitude(usize),
}

impl Term {
    /// Whether it is a number that the firing is given.
    pub fn is_given(self) -> bool {
        matches!(self, Term::Read { .. } | Term::Table { .. } | Term::State { .. })
    }

    pub fn operands(self) -> impl Iterator<Item = usize> {
        use Term::*;
        let operands = match self {
            Add(a, b) | Subtract(a, b) | Multiply(a, b) | Divide(a, b) | Greater(a, b) | Lesser(a, b) => {
                [Some(a), Some(b)]
            }
            Negate(a) | Root(a) | Magnitude(a) => [Some(a), None],
            Read { .. } | Table { .. } | State { .. } | Constant(_) | Lowest | Highest => [None, None],
        };
        operands.into_iter().flatten()
    }
}

impl Shape {
    /// The numbers in one token.
    pub fn numbers(&self) -> usize {
        self.bytes() / self.elem.real().bytes()
    }
}
