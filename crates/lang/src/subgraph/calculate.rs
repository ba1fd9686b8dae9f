//! A library stage's [`Calculation`], as steps of a body.

use retune_graph::{Calculation, Elem, Number, Term};

use crate::ir::Operator::*;
use crate::ir::{Builder, Reg, Scalar, Type};

impl Builder {
    /// The value of `term`, given those of the earlier terms. Reads, tables and state are the caller's to fetch.
    pub(super) fn term(&mut self, calculation: &Calculation, term: Term, values: &[Reg]) -> Reg {
        let scalar = Type::of(calculation.computed_in).scalar;
        let zero = self.constant(scalar, 0);
        match term {
            Term::Read { .. } | Term::Table { .. } | Term::State { .. } => {
                unreachable!("the caller fetches these")
            }
            Term::Constant(number) => self.number(scalar, number),
            Term::Lowest if scalar.is_float() => self.bits(scalar, scalar.float_bits(f64::NEG_INFINITY)),
            Term::Highest if scalar.is_float() => self.bits(scalar, scalar.float_bits(f64::INFINITY)),
            Term::Lowest => self.constant(scalar, scalar.range().0),
            Term::Highest => self.constant(scalar, scalar.range().1),
            Term::Add(a, b) => self.apply(Add, &[values[a], values[b]]),
            Term::Subtract(a, b) => self.apply(Subtract, &[values[a], values[b]]),
            Term::Multiply(a, b) => self.apply(Multiply, &[values[a], values[b]]),
            Term::Divide(a, b) => self.apply(Divide, &[values[a], values[b]]),
            Term::Greater(a, b) => self.second_if_less([values[a], values[b]], [values[a], values[b]]),
            Term::Lesser(a, b) => self.second_if_less([values[b], values[a]], [values[a], values[b]]),
            Term::Negate(a) if scalar.is_float() => self.apply(Negate, &[values[a]]),
            Term::Negate(a) => self.apply(Subtract, &[zero, values[a]]),
            Term::Root(a) => self.apply(Sqrt, &[values[a]]),
            // Both ways give +0 for either zero.
            Term::Magnitude(a) if scalar.is_float() => self.apply(Abs, &[values[a]]),
            Term::Magnitude(a) => {
                let negated = self.apply(Subtract, &[zero, values[a]]);
                self.second_if_less([zero, values[a]], [negated, values[a]])
            }
        }
    }

    fn number(&mut self, scalar: Scalar, number: Number) -> Reg {
        match (number.whole(), scalar) {
            // Going by way of an `f64` would round twice.
            (Some(whole), Scalar::F32) => self.bits(scalar, (whole as f32).to_bits().into()),
            (Some(whole), _) => self.constant(scalar, whole),
            (None, _) => self.bits(scalar, scalar.float_bits(number.real())),
        }
    }

    /// `second` if `compared` is in rising order or if `second` is NaN, and otherwise `first`.
    fn second_if_less(&mut self, compared: [Reg; 2], [first, second]: [Reg; 2]) -> Reg {
        let is_less = self.apply(Less, &compared);
        let chosen = self.apply(Select, &[is_less, second, first]);
        if !self.scalar(second).is_float() {
            return chosen;
        }
        let is_nan = self.apply(Unequal, &[second, second]);
        self.apply(Select, &[is_nan, second, chosen])
    }

    /// A result as a number of type `elem`. A float becomes an integer by rounding half to even.
    pub(super) fn stored_as(&mut self, mut value: Reg, elem: Elem, saturates: bool) -> Reg {
        let (from, to) = (self.scalar(value), Type::of(elem).scalar);
        if from.is_float() && !to.is_float() {
            value = self.apply(Round, &[value]);
        } else if saturates && !to.is_float() {
            let least = self.constant(from, to.range().0.max(from.range().0));
            let most = self.constant(from, to.range().1.min(from.range().1));
            value = self.second_if_less([value, least], [value, least]);
            value = self.second_if_less([most, value], [value, most]);
        }
        self.convert(value, to)
    }
}
