//! Numbers, and the rules by which their types meet. They are NumPy's, except that an integer never widens
//! the float that it meets.

use super::names::Value;
use super::{Checked, Checker};
use crate::ir::{Reg, Scalar, Type};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Number {
    pub re: Reg,
    pub im: Option<Reg>,
    /// A constant with no stated type, which takes the type of what it meets.
    pub is_literal: bool,
}

impl Number {
    pub fn real(re: Reg) -> Number {
        Number { re, im: None, is_literal: false }
    }

    pub fn complex(re: Reg, im: Reg) -> Number {
        Number { re, im: Some(im), is_literal: false }
    }

    pub fn of(parts: impl IntoIterator<Item = Reg>) -> Number {
        let mut parts = parts.into_iter();
        Number { re: parts.next().expect("a real part"), im: parts.next(), is_literal: false }
    }

    pub fn parts(self) -> impl Iterator<Item = Reg> {
        std::iter::once(self.re).chain(self.im)
    }
}

impl Checker<'_> {
    pub(super) fn type_of(&self, number: Number) -> Type {
        Type { scalar: self.b.scalar(number.re), complex: number.im.is_some() }
    }

    pub(super) fn whole(&mut self, value: i128) -> Checked<Number> {
        let holds = |scalar: &Scalar| (scalar.range().0..=scalar.range().1).contains(&value);
        let scalar = [Scalar::I64, Scalar::U64].into_iter().find(holds).ok_or_else(|| self.too_large())?;
        Ok(Number { re: self.b.constant(scalar, value), im: None, is_literal: true })
    }

    pub(super) fn too_large(&self) -> retune_graph::Diagnostic {
        self.error("this integer does not fit in 64 bits", "write it as a float, such as `1e20`")
    }

    pub(super) fn fraction(&mut self, value: f64) -> Number {
        Number { re: self.b.bits(Scalar::F64, value.to_bits()), im: None, is_literal: true }
    }

    /// The value of an integer literal.
    pub(super) fn literal(&self, number: Number) -> Option<i128> {
        self.b.known(number.re).filter(|_| number.is_literal && number.im.is_none())
    }

    pub(super) fn number(&self, value: Value) -> Checked<Number> {
        let (what, help) = match value {
            Value::Number(number) => return Ok(number),
            Value::Array(view) => ("an array", format!("take one element, as in `{}[0]`", view.name)),
            Value::Tuple(_) => ("a tuple", "unpack it, as in `a, b = ...`".into()),
            Value::Type(ty) => ("a type", format!("call it, as in `{ty}(0)`")),
            Value::Text(_) => ("a string", "remove the quotes".into()),
            Value::Nothing => ("`None`", "make sure that the function returns a value".into()),
        };
        Err(self.error(format!("expected a number, not {what}"), help))
    }

    pub(super) fn real(&self, number: Number) -> Checked<Reg> {
        match number.im {
            None => Ok(number.re),
            Some(_) => {
                Err(self.error("expected a real number, not a complex one", "take `.real`, `.imag` or `abs`"))
            }
        }
    }

    /// An index, a count or the like, as an i64.
    pub(super) fn integer(&mut self, number: Number) -> Checked<Reg> {
        Ok(self.coerce(number, Type::real(Scalar::I64))?.re)
    }

    pub(super) fn truth(&mut self, number: Number) -> Checked<Reg> {
        let real = self.real(number)?;
        Ok(self.b.convert(real, Scalar::Bool))
    }

    /// The type in which some numbers meet.
    pub(super) fn common_type(&self, numbers: &[Number]) -> Checked<Type> {
        let kinds = numbers.iter().map(|number| (self.b.scalar(number.re), number.is_literal));
        let mut common = (Scalar::Bool, true);
        for kind in kinds {
            let clash = || {
                let message =
                    format!("no type holds both {} and {}", Type::real(common.0), Type::real(kind.0));
                self.error(message, "convert one, as in `u64(x)` or `i64(x)`")
            };
            common = meet(common, kind).ok_or_else(clash)?;
        }
        Ok(Type { scalar: common.0, complex: numbers.iter().any(|number| number.im.is_some()) })
    }

    /// Converts as asked, however much is lost. A real number stays real.
    pub(super) fn convert(&mut self, number: Number, scalar: Scalar) -> Number {
        Number::of(number.parts().map(|part| self.b.convert(part, scalar)))
    }

    /// Converts without being asked, so it refuses to drop an imaginary part or a fraction.
    pub(super) fn coerce(&mut self, number: Number, to: Type) -> Checked<Number> {
        let from = self.type_of(number);
        let loses = (from.complex && !to.complex)
            || (from.scalar.is_float() && !to.scalar.is_float())
            || (from.scalar != Scalar::Bool && to.scalar == Scalar::Bool);
        if loses {
            let help = match from.complex && !to.complex {
                true => {
                    "take `.real` or `abs`; or, if it goes into a variable, start that as `cf32(0)`".into()
                }
                false => format!(
                    "convert it with `{to}(...)`; or, if it goes into a variable, start that as `{from}(0)`"
                ),
            };
            return Err(self.error(format!("expected {to}, not {from}"), help));
        }
        let (least, most) = to.scalar.range();
        if let Some(value) =
            self.literal(number).filter(|v| !to.scalar.is_float() && !(least..=most).contains(v))
        {
            let help = format!("{to} holds {least} to {most}; convert the other number to a wider type");
            return Err(self.error(format!("{value} does not fit in {to}"), help));
        }
        let converted = self.convert(number, to.scalar);
        let im = converted.im.or_else(|| to.complex.then(|| self.b.constant(to.scalar, 0)));
        Ok(Number { im, ..converted })
    }

    /// Like `coerce`, but a real number stays real, which spares arithmetic on zeros.
    pub(super) fn coerce_parts(&mut self, number: Number, scalar: Scalar) -> Checked<Number> {
        self.coerce(number, Type { scalar, complex: number.im.is_some() })
    }

    /// Brings numbers to their common type, or to f64 if that is not a float.
    pub(super) fn floats<const N: usize>(&mut self, numbers: [Number; N]) -> [Number; N] {
        let common = self.common_type(&numbers).ok().map(|ty| ty.scalar).filter(|scalar| scalar.is_float());
        numbers.map(|number| self.convert(number, common.unwrap_or(Scalar::F64)))
    }
}

/// Each is a type, and whether it is a literal's.
fn meet(a: (Scalar, bool), b: (Scalar, bool)) -> Option<(Scalar, bool)> {
    let rank = |scalar: Scalar| u8::from(scalar != Scalar::Bool) + u8::from(scalar.is_float());
    let (low, high) = if (rank(a.0), !a.1) <= (rank(b.0), !b.1) { (a, b) } else { (b, a) };
    if rank(low.0) < rank(high.0) || low.1 != high.1 {
        return Some((high.0, high.1 && (low.1 || low.0 == Scalar::Bool)));
    }
    if high.0.is_float() || high.1 {
        return Some(if low.0 == Scalar::U64 || low.0.bytes() > high.0.bytes() { low } else { high });
    }
    use Scalar::*;
    let holds = |wide: Scalar, narrow: Scalar| {
        wide.range().0 <= narrow.range().0 && narrow.range().1 <= wide.range().1
    };
    let candidates = [Bool, U8, I8, U16, I16, U32, I32, U64, I64].into_iter();
    candidates.into_iter().find(|&wide| holds(wide, a.0) && holds(wide, b.0)).map(|scalar| (scalar, false))
}
