//! Python's operators, spelt out as scalar steps. This file fixes the order of operations on complex numbers.

use ruff_python_ast::{CmpOp, Operator as Symbol, UnaryOp};

use super::numbers::Number;
use super::{Checked, Checker};
use crate::ir::Operator::{self, *};
use crate::ir::{Maths as Function, Reg, Scalar};

/// Powers up to this are products.
const MOST_MULTIPLIED_POWER: i128 = 64;

impl Checker<'_> {
    pub(super) fn binary(&mut self, symbol: Symbol, a: Number, b: Number) -> Checked<Number> {
        if let (Some(x), Some(y)) = (self.literal(a), self.literal(b))
            && let Some(exact) = on_literals(symbol, x, y)
        {
            return self.whole(exact.ok_or_else(|| self.too_large())?);
        }
        let result = match symbol {
            Symbol::Pow => self.power(a, b)?,
            Symbol::LShift => self.shift(ShiftLeft, a, b)?,
            Symbol::RShift => self.shift(ShiftRight, a, b)?,
            Symbol::Div => {
                let [a, b] = self.floats([a, b]);
                self.quotient(a, b)
            }
            _ => self.in_common_type(symbol, a, b)?,
        };
        Ok(Number { is_literal: a.is_literal && b.is_literal, ..result })
    }

    fn in_common_type(&mut self, symbol: Symbol, a: Number, b: Number) -> Checked<Number> {
        let is_bitwise = matches!(symbol, Symbol::BitAnd | Symbol::BitOr | Symbol::BitXor);
        let scalar = match self.common_type(&[a, b])?.scalar {
            Scalar::Bool if !is_bitwise => Scalar::I64,
            scalar if scalar.is_float() && is_bitwise => return Err(self.needs_integers()),
            scalar => scalar,
        };
        if matches!(symbol, Symbol::FloorDiv | Symbol::Mod) && self.literal(b) == Some(0) {
            return Err(self.error("division by zero", "check the divisor"));
        }
        let (a, b) = (self.coerce_parts(a, scalar)?, self.coerce_parts(b, scalar)?);
        let operator = match symbol {
            Symbol::Add => return Ok(self.by_parts(Add, a, b)),
            Symbol::Sub => return Ok(self.by_parts(Subtract, a, b)),
            Symbol::Mult => return Ok(self.product(a, b)),
            Symbol::BitAnd => And,
            Symbol::BitOr => Or,
            Symbol::BitXor => Xor,
            Symbol::FloorDiv => Divide,
            _ => Remainder,
        };
        let (a, b) = (self.real(a)?, self.real(b)?);
        Ok(Number::real(match operator {
            Divide | Remainder if scalar.is_float() => self.floored_floats(operator, a, b),
            Divide | Remainder => self.floored(operator, a, b),
            _ => self.b.apply(operator, &[a, b]),
        }))
    }

    fn needs_integers(&self) -> retune_graph::Diagnostic {
        self.error("bit operations need integers", "convert the number, as in `i32(x)`")
    }

    fn by_parts(&mut self, operator: Operator, a: Number, b: Number) -> Number {
        let im = match (a.im, b.im) {
            (Some(x), Some(y)) => Some(self.b.apply(operator, &[x, y])),
            (None, Some(y)) if operator == Subtract => Some(self.negated(y)),
            (x, y) => x.or(y),
        };
        Number { re: self.b.apply(operator, &[a.re, b.re]), im, is_literal: false }
    }

    pub(super) fn product(&mut self, a: Number, b: Number) -> Number {
        let (Some(a_im), Some(b_im)) = (a.im, b.im) else {
            let (whole, factor) = if b.im.is_some() { (b, a.re) } else { (a, b.re) };
            return Number::of(whole.parts().map(|part| self.b.apply(Multiply, &[part, factor])));
        };
        let pairs = [[a.re, b.re], [a_im, b_im], [a.re, b_im], [a_im, b.re]];
        let [rr, ii, ri, ir] = pairs.map(|pair| self.b.apply(Multiply, &pair));
        Number::complex(self.b.apply(Subtract, &[rr, ii]), self.b.apply(Add, &[ri, ir]))
    }

    fn quotient(&mut self, mut a: Number, b: Number) -> Number {
        let mut divisor = b.re;
        if b.im.is_some() {
            let conjugate = self.conjugate(b);
            (a, divisor) = (self.product(a, conjugate), self.squared_length(b));
        }
        Number::of(a.parts().map(|part| self.b.apply(Divide, &[part, divisor])))
    }

    pub(super) fn conjugate(&mut self, number: Number) -> Number {
        Number { im: number.im.map(|im| self.negated(im)), ..number }
    }

    pub(super) fn squared_length(&mut self, number: Number) -> Reg {
        let squares: Vec<Reg> = number.parts().map(|part| self.b.apply(Multiply, &[part, part])).collect();
        if squares.len() == 1 { squares[0] } else { self.b.apply(Add, &squares) }
    }

    pub(super) fn negated(&mut self, reg: Reg) -> Reg {
        if self.b.scalar(reg).is_float() {
            return self.b.apply(Negate, &[reg]);
        }
        let zero = self.b.constant(self.b.scalar(reg), 0);
        self.b.apply(Subtract, &[zero, reg])
    }

    fn floored_floats(&mut self, wanted: Operator, a: Reg, b: Reg) -> Reg {
        let exact = self.b.apply(Divide, &[a, b]);
        let quotient = self.b.apply(Floor, &[exact]);
        if wanted == Divide {
            return quotient;
        }
        let taken = self.b.apply(Multiply, &[quotient, b]);
        self.b.apply(Subtract, &[a, taken])
    }

    /// Python's `//` and `%` round down, where processors truncate, and trap on the least integer over -1.
    fn floored(&mut self, wanted: Operator, mut a: Reg, b: Reg) -> Reg {
        let scalar = self.b.scalar(a);
        let (ok, one) = (self.b.with(Unequal, b, 0), self.b.constant(scalar, 1));
        self.require(ok, "division by zero", None);
        let mut b = self.b.apply(Guard, &[ok, b, one]);
        let (least, most) = self.b.range(b);
        if least > 0 && least == most && least & (least - 1) == 0 {
            let (operator, constant) =
                if wanted == Divide { (ShiftRight, least.ilog2().into()) } else { (And, least - 1) };
            return self.b.with(operator, a, constant);
        }
        if least >= 0 && self.b.range(a).0 >= 0 {
            return self.b.apply(wanted, &[a, b]);
        }
        if least < 0 {
            let (is_minus_one, negated) = (self.b.with(Equal, b, -1), self.negated(a));
            (a, b) = (
                self.b.apply(Select, &[is_minus_one, negated, a]),
                self.b.apply(Select, &[is_minus_one, one, b]),
            );
        }
        let remainder = self.b.apply(Remainder, &[a, b]);
        let signs = self.b.apply(Xor, &[remainder, b]);
        let conditions = [self.b.with(Unequal, remainder, 0), self.b.with(Less, signs, 0)];
        let rounded_up = self.b.apply(And, &conditions);
        if wanted == Divide {
            let parts = [self.b.apply(Divide, &[a, b]), self.b.convert(rounded_up, scalar)];
            return self.b.apply(Subtract, &parts);
        }
        let raised = self.b.apply(Add, &[remainder, b]);
        let result = self.b.apply(Select, &[rounded_up, raised, remainder]);
        if least > 0 { self.b.narrow(result, (0, most - 1)) } else { result }
    }

    /// The result has the type of what is shifted, unless that is a literal.
    fn shift(&mut self, operator: Operator, a: Number, b: Number) -> Checked<Number> {
        let (value, count) = (self.real(a)?, self.real(b)?);
        if self.b.scalar(value).is_float() || self.b.scalar(count).is_float() {
            return Err(self.needs_integers());
        }
        let ty = if a.is_literal { self.common_type(&[a, b])? } else { self.type_of(a) };
        let scalar = if ty.scalar == Scalar::Bool { Scalar::I64 } else { ty.scalar };
        let bits = i128::from(scalar.bits());
        if let Some(count) = self.literal(b).filter(|count| !(0..bits).contains(count)) {
            return Err(self.error(format!("cannot shift {ty} by {count}"), "widen it first, as in `i64(x)`"));
        }
        let (value, count) = (self.coerce_parts(a, scalar)?.re, self.b.convert(count, scalar));
        let count = self.b.with(And, count, bits - 1);
        Ok(Number::real(self.b.apply(operator, &[value, count])))
    }

    fn power(&mut self, base: Number, exponent: Number) -> Checked<Number> {
        let Some(power) = self.literal(exponent).filter(|power| (0..=MOST_MULTIPLIED_POWER).contains(power))
        else {
            let [base, exponent] = self.floats([base, exponent]);
            let arguments = [self.real(base)?, self.real(exponent)?];
            return Ok(Number::real(self.b.apply(Maths(Function::Pow), &arguments)));
        };
        let base = self.counted(base);
        let Some(top) = power.checked_ilog2() else {
            return Ok(Number::real(self.b.constant(self.b.scalar(base.re), 1)));
        };
        Ok((0..top).rev().fold(base, |result, bit| {
            let square = self.product(result, result);
            if power >> bit & 1 == 1 { self.product(square, base) } else { square }
        }))
    }

    /// A truth counts as 0 or 1 in arithmetic.
    pub(super) fn counted(&mut self, number: Number) -> Number {
        if self.b.scalar(number.re) == Scalar::Bool { self.convert(number, Scalar::I64) } else { number }
    }

    pub(super) fn unary(&mut self, symbol: UnaryOp, number: Number) -> Checked<Number> {
        let result = match (symbol, self.literal(number)) {
            (UnaryOp::Not, _) => return self.truth(number).map(|truth| Number::real(self.b.not(truth))),
            (UnaryOp::USub, Some(value)) => self.whole(-value)?,
            (UnaryOp::Invert, Some(value)) => self.whole(!value)?,
            (UnaryOp::UAdd, _) => self.counted(number),
            (UnaryOp::USub, _) => Number::of(self.counted(number).parts().map(|part| self.negated(part))),
            (UnaryOp::Invert, _) => match self.real(number).map(|reg| self.b.scalar(reg))? {
                Scalar::F32 | Scalar::F64 => return Err(self.needs_integers()),
                Scalar::Bool => Number::real(self.b.not(number.re)),
                _ => Number::real(self.b.with(Xor, number.re, -1)),
            },
        };
        Ok(Number { is_literal: number.is_literal, ..result })
    }

    pub(super) fn compare(&mut self, symbol: CmpOp, a: Number, b: Number) -> Checked<Reg> {
        let (a, b) = (self.counted(a), self.counted(b));
        let ty = self.common_type(&[a, b])?;
        let (a, b) = (self.coerce(a, ty)?, self.coerce(b, ty)?);
        let (operator, join) = match symbol {
            CmpOp::Eq => (Equal, And),
            CmpOp::NotEq => (Unequal, Or),
            CmpOp::Lt | CmpOp::Gt => (Less, self.real(a).map(|_| And)?),
            _ => (LessOrEqual, self.real(a).map(|_| And)?),
        };
        let (a, b) = if matches!(symbol, CmpOp::Gt | CmpOp::GtE) { (b, a) } else { (a, b) };
        let parts: Vec<Reg> =
            a.parts().zip(b.parts()).map(|(x, y)| self.b.apply(operator, &[x, y])).collect();
        Ok(if parts.len() == 1 { parts[0] } else { self.b.apply(join, &parts) })
    }
}

/// Integer literals are exact, as in Python. The outer `None` leaves the case to the general rules, and the
/// inner one means overflow.
fn on_literals(symbol: Symbol, a: i128, b: i128) -> Option<Option<i128>> {
    let floored = || a / b - i128::from(a % b != 0 && (a < 0) != (b < 0));
    let small = u32::try_from(b).ok();
    Some(match symbol {
        Symbol::Add => Some(a + b),
        Symbol::Sub => Some(a - b),
        Symbol::Mult => a.checked_mul(b),
        Symbol::FloorDiv if b != 0 => Some(floored()),
        Symbol::Mod if b != 0 => Some(a - floored() * b),
        Symbol::Pow => a.checked_pow(small?),
        Symbol::LShift => 2i128.checked_pow(small?).and_then(|factor| a.checked_mul(factor)),
        Symbol::RShift => Some(a >> small?.min(127)),
        Symbol::BitAnd => Some(a & b),
        Symbol::BitOr => Some(a | b),
        Symbol::BitXor => Some(a ^ b),
        _ => return None,
    })
}
