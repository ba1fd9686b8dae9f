//! The type of a token: a dense array in C order, little-endian, with named axes.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Region;

/// An element type. A complex element is its real part followed by its imaginary part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Elem {
    I8,
    I16,
    I32,
    I64,
    U8,
    U16,
    U32,
    U64,
    F32,
    F64,
    Ci8,
    Ci16,
    Ci32,
    Cf32,
    Cf64,
}

impl Elem {
    pub const ALL: [Elem; 15] = {
        use Elem::*;
        [I8, I16, I32, I64, U8, U16, U32, U64, F32, F64, Ci8, Ci16, Ci32, Cf32, Cf64]
    };

    pub fn bytes(self) -> usize {
        use Elem::*;
        match self {
            I8 | U8 => 1,
            I16 | U16 | Ci8 => 2,
            I32 | U32 | F32 | Ci16 => 4,
            I64 | U64 | F64 | Ci32 | Cf32 => 8,
            Cf64 => 16,
        }
    }

    /// The type of a complex element's parts. A real type is its own.
    pub fn real(self) -> Elem {
        use Elem::*;
        match self {
            Ci8 => I8,
            Ci16 => I16,
            Ci32 => I32,
            Cf32 => F32,
            Cf64 => F64,
            real => real,
        }
    }

    pub fn is_complex(self) -> bool {
        self.real() != self
    }

    pub fn is_float(self) -> bool {
        matches!(self.real(), Elem::F32 | Elem::F64)
    }

    /// As programs write it.
    pub fn name(self) -> &'static str {
        [
            "i8", "i16", "i32", "i64", "u8", "u16", "u32", "u64", "f32", "f64", "ci8", "ci16", "ci32",
            "cf32", "cf64",
        ][self as usize]
    }
}

impl fmt::Display for Elem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Axis {
    pub name: String,
    pub len: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Shape {
    pub elem: Elem,
    pub axes: Vec<Axis>,
}

/// Ranges of some axes, by name. An axis that is not mentioned is taken whole.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Slice(pub BTreeMap<String, Range<usize>>);

impl Shape {
    pub fn new(elem: Elem, axes: &[(&str, usize)]) -> Shape {
        Shape { elem, axes: axes.iter().map(|&(name, len)| Axis { name: name.into(), len }).collect() }
    }

    pub fn elements(&self) -> usize {
        self.axes.iter().map(|axis| axis.len).product()
    }

    pub fn bytes(&self) -> usize {
        self.elements() * self.elem.bytes()
    }

    pub fn axis(&self, name: &str) -> Option<usize> {
        self.axes.iter().position(|axis| axis.name == name)
    }

    pub fn whole(&self) -> Region {
        self.region(&Slice::default())
    }

    /// Refuses a slice that names an axis which this shape lacks, is empty, or reaches beyond a token.
    pub fn check_slice(&self, slice: &Slice) -> Result<(), String> {
        for (axis, range) in &slice.0 {
            if range.is_empty() || self.axis(axis).is_none_or(|axis| range.end > self.axes[axis].len) {
                return Err(format!("{axis}={range:?} is no part of {self}"));
            }
        }
        Ok(())
    }

    /// The part of a token that `slice` selects. Axes that this shape lacks are ignored.
    pub fn region(&self, slice: &Slice) -> Region {
        Region(self.axes.iter().map(|axis| slice.0.get(&axis.name).cloned().unwrap_or(0..axis.len)).collect())
    }

    /// The shape of [`Shape::region`].
    pub fn sliced(&self, slice: &Slice) -> Shape {
        let axes = self.axes.iter().zip(self.region(slice).0);
        let axes = axes.map(|(axis, range)| Axis { name: axis.name.clone(), len: range.len() });
        Shape { elem: self.elem, axes: axes.collect() }
    }
}

impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let axes: Vec<String> = self.axes.iter().map(|axis| format!("{}={}", axis.name, axis.len)).collect();
        if axes.is_empty() { self.elem.fmt(f) } else { write!(f, "{}[{}]", self.elem, axes.join(", ")) }
    }
}
