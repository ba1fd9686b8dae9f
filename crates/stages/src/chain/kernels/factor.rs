//! The real numbers that stand for a complex one in a product.
//!
//! With `p = wr·vr`, `q = wi·vi` and `r = (wr + wi)·(vr + vi)`, the beam is `p - q + i(r - p - q)`: three
//! products where the definition has four. The catch is that the sums need nine bits, and each
//! multiplier has its own answer to that.

use crate::chain::Complex;

#[derive(Clone, Copy, PartialEq)]
pub enum Factor {
    Real,
    Sum,
    Imaginary,
}

pub const FACTORS: [Factor; 3] = [Factor::Real, Factor::Sum, Factor::Imaginary];

impl Factor {
    #[inline(always)]
    pub fn of<T>(self, re: T, im: T, add: impl Fn(T, T) -> T) -> T {
        match self {
            Factor::Real => re,
            Factor::Sum => add(re, im),
            Factor::Imaginary => im,
        }
    }

    /// Sets each of `values` to the `sum` of its parts, with zero for a part that is not in this factor.
    #[inline(always)]
    pub fn fill<T: Copy + Default>(self, values: &mut [T], [re, im]: Complex<&[T]>, sum: impl Fn(T, T) -> T) {
        match self {
            Factor::Real => values.iter_mut().zip(re).for_each(|(value, &re)| *value = sum(re, T::default())),
            Factor::Imaginary => {
                values.iter_mut().zip(im).for_each(|(value, &im)| *value = sum(im, T::default()))
            }
            Factor::Sum => {
                for (value, (&re, &im)) in values.iter_mut().zip(re.iter().zip(im)) {
                    *value = sum(re, im);
                }
            }
        }
    }
}
