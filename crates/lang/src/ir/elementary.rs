//! `exp`, `log`, `sin` and `cos` of an f32, as plain steps, so that four lanes take them at once.
//!
//! Each reduces its argument to a small interval and sums a Taylor series there. They are within two units in
//! the last place. Any change here changes the bits of programs, which a test pins.

use std::f64::consts::{FRAC_1_SQRT_2, FRAC_2_PI, FRAC_PI_2, LN_2, LOG2_E};

use super::Operator::{self, *};
use super::Scalar::{F32, F64, I32};
use super::{Builder, Maths as Function, Reg, Step};

const FRACTION_BITS: i128 = 23;
const EXPONENT_BIAS: i128 = 127;

/// The leading bits of ln 2 and of π/2: few enough that their products with a count of turns are exact.
const LN_2_HEAD: f64 = 2839.0 / 4096.0;
const QUARTER_TURN_HEAD: f64 = f64::from_bits(FRAC_PI_2.to_bits() >> 20 << 20);
/// The last term is what π/2 has beyond the digits of an f64.
const QUARTER_TURN_TAIL: f64 = FRAC_PI_2 - QUARTER_TURN_HEAD + 6.123_233_995_736_766e-17;
const LARGEST_REDUCED_ANGLE: f64 = 1e6;

impl Builder {
    pub fn maths(&mut self, function: Function, arguments: &[Reg]) -> Reg {
        match (function, self.scalar(arguments[0])) {
            (Function::Exp, F32) => self.exp(arguments[0]),
            (Function::Log, F32) => self.log(arguments[0]),
            (Function::Sin | Function::Cos, F32) => self.wave(function, arguments[0]),
            _ => self.apply(Maths(function), arguments),
        }
    }

    fn float_like(&mut self, like: Reg, value: f64) -> Reg {
        self.bits(self.scalar(like), self.scalar(like).float_bits(value))
    }

    fn with_float(&mut self, operator: Operator, x: Reg, value: f64) -> Reg {
        let constant = self.float_like(x, value);
        self.apply(operator, &[x, constant])
    }

    /// `sum + x·factor`
    fn add_times(&mut self, sum: Reg, x: Reg, factor: f64) -> Reg {
        let product = self.with_float(Multiply, x, factor);
        self.apply(Add, &[sum, product])
    }

    /// `x/d₀ + x²/d₁ + ...`
    fn series(&mut self, x: Reg, divisors: &[f64]) -> Reg {
        let (last, earlier) = divisors.split_last().expect("a term");
        let highest = self.with_float(Multiply, x, 1.0 / last);
        earlier.iter().rev().fold(highest, |sum, divisor| {
            let sum = self.with_float(Add, sum, 1.0 / divisor);
            self.apply(Multiply, &[sum, x])
        })
    }

    /// `x + x·excess`, which keeps all of the leading term's digits.
    fn corrected(&mut self, x: Reg, excess: Reg) -> Reg {
        let correction = self.apply(Multiply, &[x, excess]);
        self.apply(Add, &[x, correction])
    }

    fn replaced(&mut self, test: Reg, value: f64, otherwise: Reg) -> Reg {
        let value = self.float_like(otherwise, value);
        self.apply(Select, &[test, value, otherwise])
    }

    /// 2ⁿ·eʳ, where r is within half of ln 2.
    fn exp(&mut self, x: Reg) -> Reg {
        // Beyond these the result is zero or infinite anyway. A NaN passes both tests.
        let [least, most] = [-105.0, 89.0].map(|limit| self.float_like(x, limit));
        let (too_low, too_high) = (self.apply(Less, &[x, least]), self.apply(Less, &[most, x]));
        let x = self.apply(Select, &[too_low, least, x]);
        let x = self.apply(Select, &[too_high, most, x]);

        let doublings = self.with_float(Multiply, x, LOG2_E);
        let n = self.apply(Round, &[doublings]);
        let r = self.add_times(x, n, -LN_2_HEAD);
        let r = self.add_times(r, n, LN_2_HEAD - LN_2);
        let excess = self.series(r, &[2.0, 6.0, 24.0, 120.0, 720.0, 5040.0]);
        let small = self.corrected(r, excess);
        let small = self.with_float(Add, small, 1.0);

        // In two factors, since 2ⁿ alone may not be a normal number.
        let n = self.convert(n, I32);
        let half = self.with(ShiftRight, n, 1);
        [half, self.apply(Subtract, &[n, half])].into_iter().fold(small, |result, exponent| {
            let biased = self.with(Add, exponent, EXPONENT_BIAS);
            let bits = self.with(ShiftLeft, biased, FRACTION_BITS);
            let factor = self.compute(Reinterpret, &[bits], F32);
            self.apply(Multiply, &[result, factor])
        })
    }

    /// n·ln 2 + ln(1 + f), where 1 + f is within √2 of one, and ln(1 + f) = 2·atanh(f / (2 + f)).
    fn log(&mut self, x: Reg) -> Reg {
        let is_subnormal = self.with_float(Less, x, f32::MIN_POSITIVE.into());
        let raised = self.with_float(Multiply, x, f64::from(1 << FRACTION_BITS));
        let normal = self.apply(Select, &[is_subnormal, raised, x]);
        let bits = self.compute(Reinterpret, &[normal], I32);
        let above_least = self.with(Subtract, bits, F32.float_bits(FRAC_1_SQRT_2).into());
        let exponent = self.with(ShiftRight, above_least, FRACTION_BITS);
        let exponent_bits = self.with(ShiftLeft, exponent, FRACTION_BITS);
        let near_one = self.apply(Subtract, &[bits, exponent_bits]);
        let near_one = self.compute(Reinterpret, &[near_one], F32);
        let n = self.convert(exponent, F32);
        let lowered = self.with_float(Subtract, n, FRACTION_BITS as f64);
        let n = self.apply(Select, &[is_subnormal, lowered, n]);

        // With 2s = f - s·f, the exact f leads the sum.
        let f = self.with_float(Subtract, near_one, 1.0);
        let divisor = self.with_float(Add, f, 2.0);
        let s = self.apply(Divide, &[f, divisor]);
        let square = self.apply(Multiply, &[s, s]);
        let higher = self.series(square, &[1.5, 2.5, 3.5, 4.5]);
        let excess = self.apply(Subtract, &[higher, f]);
        let correction = self.apply(Multiply, &[s, excess]);
        let correction = self.add_times(correction, n, LN_2 - LN_2_HEAD);
        let small = self.apply(Add, &[f, correction]);
        let mut result = self.add_times(small, n, LN_2_HEAD);

        let is_finite = self.with_float(Less, x, f64::INFINITY);
        result = self.apply(Select, &[is_finite, result, x]);
        for (test, value) in [(Equal, f64::NEG_INFINITY), (Less, f64::NAN)] {
            let test = self.with(test, x, 0);
            result = self.replaced(test, value, result);
        }
        result
    }

    /// The sine or cosine of r and n quarter turns, where r is within an eighth of a turn.
    fn wave(&mut self, function: Function, x: Reg) -> Reg {
        let wide = self.convert(x, F64);
        let quarters = self.with_float(Multiply, wide, FRAC_2_PI);
        let n = self.apply(Round, &[quarters]);
        let r = self.add_times(wide, n, -QUARTER_TURN_HEAD);
        let r = self.add_times(r, n, -QUARTER_TURN_TAIL);
        let r = self.convert(r, F32);

        let square = self.apply(Multiply, &[r, r]);
        let excess = self.series(square, &[-6.0, 120.0, -5040.0, 362_880.0]);
        let sine = self.corrected(r, excess);
        let shortfall = self.series(square, &[-2.0, 24.0, -720.0, 40_320.0, -3_628_800.0]);
        let cosine = self.with_float(Add, shortfall, 1.0);

        let n = self.convert(n, F32);
        let n = self.convert(n, I32);
        let quadrant = self.with(Add, n, (function == Function::Cos).into());
        let [is_odd, is_lower] = [1, 2].map(|bit| {
            let bit = self.with(And, quadrant, bit);
            self.with(Unequal, bit, 0)
        });
        let upper = self.apply(Select, &[is_odd, cosine, sine]);
        let lower = self.apply(Negate, &[upper]);
        let quick = self.apply(Select, &[is_lower, lower, upper]);
        // The sine of zero keeps its sign.
        let is_zero = self.with(Equal, x, 0);
        let quick = if function == Function::Sin { self.apply(Select, &[is_zero, x, quick]) } else { quick };

        let (size, limit) = (self.apply(Abs, &[x]), self.float_like(x, LARGEST_REDUCED_ANGLE));
        let is_huge = self.apply(Less, &[limit, size]);
        if let Some(known) = self.known(is_huge) {
            return if known == 1 { self.apply(Maths(function), &[x]) } else { quick };
        }
        let result = self.var(F32);
        self.push(Step::Set(result, quick));
        self.open();
        let careful = self.apply(Maths(function), &[x]);
        self.push(Step::Set(result, careful));
        let then = self.close();
        self.push(Step::If { test: is_huge, then, otherwise: vec![] });
        self.get(result)
    }
}
