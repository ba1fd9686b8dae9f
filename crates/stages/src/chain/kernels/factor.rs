//! The real numbers that stand for a complex one in a product.
//!
//! With `p = wr·vr`, `q = wi·vi` and `r = (wr + wi)·(vr + vi)`, the beam is `p - q + i(r - p - q)`: three
//! products where the definition has four. The catch is that the sums need nine bits, and each
//! multiplier has its own answer to that.

#[derive(Clone, Copy, PartialEq)]
pub enum Factor {
    Real,
    Sum,
    Imaginary,
}

pub const FACTORS: [Factor; 3] = [Factor::Real, Factor::Sum, Factor::Imaginary];
