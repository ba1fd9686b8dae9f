//! The five types that arithmetic is done in, and the ways into and out of them.

use std::fmt::Debug;

use retune_graph::{Elem, Number};

/// What a stage may do with numbers. It has no way to look at one, so it can also be run on symbols.
pub(crate) trait Scalar: Copy {
    const ZERO: Self;
    const LOWEST: Self;
    const HIGHEST: Self;

    fn from_number(number: Number) -> Self;

    // Integers wrap, which is exact whenever the final result fits.
    fn plus(self, other: Self) -> Self;
    fn minus(self, other: Self) -> Self;
    fn times(self, other: Self) -> Self;
    fn over(self, other: Self) -> Self;
    fn negated(self) -> Self;
    fn root(self) -> Self;
    fn magnitude(self) -> Self;

    /// NaN if either is; `self` if they are equal.
    fn greater(self, other: Self) -> Self;
    fn lesser(self, other: Self) -> Self;

    fn complex_times([a, b]: [Self; 2], [c, d]: [Self; 2]) -> [Self; 2] {
        [a.times(c).minus(b.times(d)), a.times(d).plus(b.times(c))]
    }
}

/// A type of real numbers.
pub(crate) trait Primitive: Scalar + bytemuck::Pod + Debug + Send + Sync {
    /// `None` if no token has this type.
    const ELEM: Option<Elem>;

    fn load(elem: Elem, bytes: &[u8], into: &mut [Self]);

    /// Floats become integers by rounding half to even and saturating, with NaN giving zero.
    /// Every NaN is stored as the same one, since processors and instruction orders differ in theirs.
    fn store(from: &[Self], elem: Elem, saturate: bool, bytes: &mut [u8]);

    /// The nearest whole number. An integer is also held within `min..=max`; a float's cast does that.
    fn whole_within(self, min: i128, max: i128) -> Self;
}

/// Expands `$integer` or `$float` with `$stored` naming the Rust type of `$elem`'s parts.
macro_rules! by_type {
    ($elem:expr, $stored:ident, $integer:expr, $float:expr) => {
        by_type!(@ $elem, $stored,
            I8 i8 $integer, I16 i16 $integer, I32 i32 $integer, I64 i64 $integer,
            U8 u8 $integer, U16 u16 $integer, U32 u32 $integer, U64 u64 $integer,
            F32 f32 $float, F64 f64 $float)
    };
    (@ $elem:expr, $stored:ident, $($variant:ident $type:ident $body:expr),*) => {
        match $elem.real() {
            $(Elem::$variant => {
                type $stored = $type;
                $body
            })*
            _ => unreachable!("parts are real"),
        }
    };
}

macro_rules! alike_for_all {
    () => {
        fn from_number(number: Number) -> Self {
            number.whole().map_or(number.real() as Self, |whole| whole as Self)
        }

        fn magnitude(self) -> Self {
            if self > Self::ZERO { self } else { Self::ZERO.minus(self) }
        }

        fn greater(self, other: Self) -> Self {
            if other > self || other.partial_cmp(&other).is_none() { other } else { self }
        }

        fn lesser(self, other: Self) -> Self {
            if other < self || other.partial_cmp(&other).is_none() { other } else { self }
        }
    };
}

macro_rules! conversions {
    () => {
        fn load(elem: Elem, bytes: &[u8], into: &mut [Self]) {
            by_type!(
                elem,
                Stored,
                decode(bytes, into, |part| Stored::from_le_bytes(part) as Self),
                decode(bytes, into, |part| Stored::from_le_bytes(part) as Self)
            )
        }

        fn store(from: &[Self], elem: Elem, saturate: bool, bytes: &mut [u8]) {
            by_type!(
                elem,
                Stored,
                match saturate {
                    true => encode(from, bytes, |x| (x.whole_within(Stored::MIN.into(), Stored::MAX.into())
                        as Stored)
                        .to_le_bytes()),
                    false => encode(from, bytes, |x| (x as Stored).to_le_bytes()),
                },
                {
                    let quiet_nan =
                        Stored::from_bits(Stored::INFINITY.to_bits() | 1 << (Stored::MANTISSA_DIGITS - 2));
                    encode(from, bytes, |x| {
                        if (x as Stored).is_nan() { quiet_nan } else { x as Stored }.to_le_bytes()
                    })
                }
            )
        }
    };
}

fn decode<S, const N: usize>(bytes: &[u8], into: &mut [S], convert: impl Fn([u8; N]) -> S) {
    into.iter_mut().zip(bytes.as_chunks().0).for_each(|(number, part)| *number = convert(*part));
}

fn encode<S: Copy, const N: usize>(from: &[S], bytes: &mut [u8], convert: impl Fn(S) -> [u8; N]) {
    bytes.as_chunks_mut().0.iter_mut().zip(from).for_each(|(part, number)| *part = convert(*number));
}

macro_rules! integer {
    ($($type:ty: $elem:expr),*) => {$(
        impl Scalar for $type {
            const ZERO: Self = 0;
            const LOWEST: Self = Self::MIN;
            const HIGHEST: Self = Self::MAX;

            alike_for_all!();

            fn plus(self, other: Self) -> Self { self.wrapping_add(other) }
            fn minus(self, other: Self) -> Self { self.wrapping_sub(other) }
            fn times(self, other: Self) -> Self { self.wrapping_mul(other) }
            fn over(self, _: Self) -> Self { unreachable!("division is done in floats") }
            fn negated(self) -> Self { self.wrapping_neg() }
            fn root(self) -> Self { unreachable!("roots are taken in floats") }
        }

        impl Primitive for $type {
            const ELEM: Option<Elem> = $elem;

            conversions!();

            fn whole_within(self, min: i128, max: i128) -> Self {
                self.clamp(min.try_into().unwrap_or(Self::MIN), max.try_into().unwrap_or(Self::MAX))
            }
        }
    )*};
}

macro_rules! float {
    ($($type:ty: $elem:expr),*) => {$(
        impl Scalar for $type {
            const ZERO: Self = 0.0;
            const LOWEST: Self = Self::NEG_INFINITY;
            const HIGHEST: Self = Self::INFINITY;

            alike_for_all!();

            fn plus(self, other: Self) -> Self { self + other }
            fn minus(self, other: Self) -> Self { self - other }
            fn times(self, other: Self) -> Self { self * other }
            fn over(self, other: Self) -> Self { self / other }
            fn negated(self) -> Self { -self }
            fn root(self) -> Self { self.sqrt() }
        }

        impl Primitive for $type {
            const ELEM: Option<Elem> = $elem;

            conversions!();

            fn whole_within(self, _: i128, _: i128) -> Self { self.round_ties_even() }
        }
    )*};
}

integer!(i32: Some(Elem::I32), i64: Some(Elem::I64), i128: None);
float!(f32: Some(Elem::F32), f64: Some(Elem::F64));
