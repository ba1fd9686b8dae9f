//! Interval arithmetic, by which a program is shown never to overflow an integer.

use std::fmt;
use std::ops::{Add, Mul, Neg, Sub};

use crate::Elem;

/// The least and greatest value of an integer, or of either part of a complex one.
/// The arithmetic saturates far beyond any element type, so a saturated result fits none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Interval {
    pub min: i128,
    pub max: i128,
}

impl Interval {
    /// What is known of a float.
    pub const ANY: Interval = Interval::new(-i128::MAX, i128::MAX);

    pub const fn new(min: i128, max: i128) -> Interval {
        Interval { min, max }
    }

    pub const fn exactly(value: i128) -> Interval {
        Interval::new(value, value)
    }

    /// All that an element can hold.
    pub fn of(elem: Elem) -> Interval {
        let bits = 8 * elem.real().bytes();
        match elem {
            _ if elem.is_float() => Interval::ANY,
            Elem::U8 | Elem::U16 | Elem::U32 | Elem::U64 => Interval::new(0, (1 << bits) - 1),
            _ => Interval::new(-(1 << (bits - 1)), (1 << (bits - 1)) - 1),
        }
    }

    /// False once the arithmetic has come near saturating, after which it is no longer exact.
    pub fn is_limited(self) -> bool {
        Interval::new(-1 << 126, 1 << 126).contains(self)
    }

    pub fn contains(self, other: Interval) -> bool {
        self.min <= other.min && other.max <= self.max
    }

    pub fn union(self, other: Interval) -> Interval {
        Interval::new(self.min.min(other.min), self.max.max(other.max))
    }

    /// What is left after clamping each value to `limits`.
    pub fn clamped(self, limits: Interval) -> Interval {
        Interval::new(self.min.clamp(limits.min, limits.max), self.max.clamp(limits.min, limits.max))
    }

    /// The sum of `count` such values.
    pub fn times(self, count: usize) -> Interval {
        self * Interval::exactly(count as i128)
    }

    pub fn squared(self) -> Interval {
        let product = self * self;
        Interval::new(product.min.max(0), product.max)
    }

    /// Either part of the product of two complex numbers.
    pub fn complex_product(self, other: Interval) -> Interval {
        let term = self * other;
        term + term.union(-term)
    }
}

impl Add for Interval {
    type Output = Interval;
    fn add(self, other: Interval) -> Interval {
        Interval::new(self.min.saturating_add(other.min), self.max.saturating_add(other.max))
    }
}

impl Neg for Interval {
    type Output = Interval;
    fn neg(self) -> Interval {
        Interval::new(self.max.saturating_neg(), self.min.saturating_neg())
    }
}

impl Sub for Interval {
    type Output = Interval;
    fn sub(self, other: Interval) -> Interval {
        self + -other
    }
}

impl Mul for Interval {
    type Output = Interval;
    fn mul(self, other: Interval) -> Interval {
        let from = |end: i128| {
            Interval::exactly(end.saturating_mul(other.min))
                .union(Interval::exactly(end.saturating_mul(other.max)))
        };
        from(self.min).union(from(self.max))
    }
}

impl fmt::Display for Interval {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_limited() {
            write!(f, "{} to {}", self.min, self.max)
        } else {
            f.write_str("values of any size")
        }
    }
}
