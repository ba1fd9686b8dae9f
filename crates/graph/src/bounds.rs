//! Interval arithmetic, by which a program is shown never to overflow an integer.

use std::fmt;
use std::ops::{Add, Mul, Neg, Sub};

use crate::Elem;

/// The least and greatest value of an integer, or of either part of a complex one.
/// The arithmetic saturates far beyond any element type, so a saturated result fits none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bounds {
    pub min: i128,
    pub max: i128,
}

impl Bounds {
    /// What is known of a float.
    pub const ANY: Bounds = Bounds::new(-i128::MAX, i128::MAX);

    pub const fn new(min: i128, max: i128) -> Bounds {
        Bounds { min, max }
    }

    pub const fn exactly(value: i128) -> Bounds {
        Bounds::new(value, value)
    }

    /// All that an element can hold.
    pub fn of(elem: Elem) -> Bounds {
        let bits = 8 * elem.real().bytes();
        match elem {
            _ if elem.is_float() => Bounds::ANY,
            Elem::U8 | Elem::U16 | Elem::U32 | Elem::U64 => Bounds::new(0, (1 << bits) - 1),
            _ => Bounds::new(-(1 << (bits - 1)), (1 << (bits - 1)) - 1),
        }
    }

    /// False once the arithmetic has come near saturating, after which it is no longer exact.
    pub fn is_limited(self) -> bool {
        Bounds::new(-1 << 126, 1 << 126).contains(self)
    }

    pub fn contains(self, other: Bounds) -> bool {
        self.min <= other.min && other.max <= self.max
    }

    pub fn union(self, other: Bounds) -> Bounds {
        Bounds::new(self.min.min(other.min), self.max.max(other.max))
    }

    /// What is left after clamping each value to `limits`.
    pub fn clamped(self, limits: Bounds) -> Bounds {
        Bounds::new(self.min.clamp(limits.min, limits.max), self.max.clamp(limits.min, limits.max))
    }

    /// The sum of `count` such values.
    pub fn times(self, count: usize) -> Bounds {
        self * Bounds::exactly(count as i128)
    }

    pub fn squared(self) -> Bounds {
        let product = self * self;
        Bounds::new(product.min.max(0), product.max)
    }

    /// Either part of the product of two complex numbers.
    pub fn complex_product(self, other: Bounds) -> Bounds {
        let term = self * other;
        term + term.union(-term)
    }
}

impl Add for Bounds {
    type Output = Bounds;
    fn add(self, other: Bounds) -> Bounds {
        Bounds::new(self.min.saturating_add(other.min), self.max.saturating_add(other.max))
    }
}

impl Neg for Bounds {
    type Output = Bounds;
    fn neg(self) -> Bounds {
        Bounds::new(self.max.saturating_neg(), self.min.saturating_neg())
    }
}

impl Sub for Bounds {
    type Output = Bounds;
    fn sub(self, other: Bounds) -> Bounds {
        self + -other
    }
}

impl Mul for Bounds {
    type Output = Bounds;
    fn mul(self, other: Bounds) -> Bounds {
        let from = |end: i128| {
            Bounds::exactly(end.saturating_mul(other.min))
                .union(Bounds::exactly(end.saturating_mul(other.max)))
        };
        from(self.min).union(from(self.max))
    }
}

impl fmt::Display for Bounds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_limited() {
            write!(f, "{} to {}", self.min, self.max)
        } else {
            f.write_str("values of any size")
        }
    }
}
