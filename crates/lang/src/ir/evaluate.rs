//! The meaning of each operator, for the interpreter and for folding constants.

use super::Operator::{self, *};
use super::Scalar;

/// `from` is the type of the first argument. Arguments that the operator lacks are ignored.
pub fn evaluate(operator: Operator, from: Scalar, to: Scalar, [a, b, c]: [u64; 3]) -> u64 {
    match operator {
        Select | Guard => [c, b][a as usize],
        Convert => convert(from, to, a),
        Reinterpret => to.wrap(a),
        _ if from.is_float() => on_floats(operator, from, from.float(a), from.float(b)),
        _ => to.wrap(on_integers(operator, from.integer(a), from.integer(b)) as u64),
    }
}

/// An f64 has over twice the digits of an f32, so rounding an exact result to both in turn is the same as
/// rounding it once to f32. That lets one definition serve both.
fn on_floats(operator: Operator, scalar: Scalar, a: f64, b: f64) -> u64 {
    scalar.float_bits(match operator {
        Add => a + b,
        Subtract => a - b,
        Multiply => a * b,
        Divide => a / b,
        Negate => -a,
        Abs => a.abs(),
        Sqrt => a.sqrt(),
        Round => a.round_ties_even(),
        Floor => a.floor(),
        Ceil => a.ceil(),
        Trunc => a.trunc(),
        Maths(function) => function.apply(scalar, a, b),
        _ => return compare(operator, a, b).into(),
    })
}

fn on_integers(operator: Operator, a: i128, b: i128) -> i128 {
    match operator {
        Add => a + b,
        Subtract => a - b,
        Multiply => a.wrapping_mul(b),
        Divide => a / b,
        Remainder => a % b,
        And => a & b,
        Or => a | b,
        Xor => a ^ b,
        ShiftLeft => a << b,
        ShiftRight => a >> b,
        _ => compare(operator, a, b).into(),
    }
}

fn compare<T: PartialOrd>(operator: Operator, a: T, b: T) -> bool {
    match operator {
        Less => a < b,
        LessOrEqual => a <= b,
        Equal => a == b,
        Unequal => a != b,
        _ => unreachable!("the checker gave {operator:?} the wrong type"),
    }
}

fn convert(from: Scalar, to: Scalar, bits: u64) -> u64 {
    match (from.is_float(), to) {
        (true, Scalar::F32 | Scalar::F64) => to.float_bits(from.float(bits)),
        (true, _) => (from.float(bits) as i128).clamp(to.range().0, to.range().1) as u64,
        (false, Scalar::F32) => (from.integer(bits) as f32).to_bits().into(),
        (false, Scalar::F64) => (from.integer(bits) as f64).to_bits(),
        (false, _) => to.wrap(bits),
    }
}
