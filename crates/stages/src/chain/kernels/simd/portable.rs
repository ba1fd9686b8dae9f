//! Vectors of 128 bits, for any processor. Floats are plain arrays, because only `f32::mul_add` is always fused.

use std::array::from_fn;

use bytemuck::{Pod, cast};
use wide::{i16x8, i32x4};

use super::{SEGMENT, Simd};
use crate::chain::baseline::one_nan;

#[derive(Clone, Copy)]
pub struct Portable;

const LANES: usize = 4;
type Floats = [f32; LANES];
type Words = i32x4;

/// Defines operations on floats that treat each lane alone.
macro_rules! lanewise {
    ($($name:ident($($argument:ident),*) = $lane:expr;)*) => {$(
        #[inline(always)]
        fn $name(self, $($argument: Floats),*) -> Floats {
            from_fn(|lane| {
                $(let $argument = $argument[lane];)*
                $lane
            })
        }
    )*};
}

impl Simd for Portable {
    const LANES: usize = LANES;
    const MANY_REGISTERS: bool = cfg!(target_arch = "aarch64");
    const HAS_VNNI: bool = false;
    // The x86 baseline has no fused multiply-add, so each one is a call.
    const FLOAT_COST: f64 = if cfg!(target_arch = "x86_64") { 140.0 } else { 4.0 };
    const DOT_COST: f64 = 12.0;

    type Floats = Floats;
    type Words = Words;
    type Bytes = [i8; LANES];

    #[inline(never)] // As with the other instruction sets, each entry is a function of its own.
    fn enter<R>(self, code: impl FnOnce() -> R) -> R {
        code()
    }

    lanewise! {
        add(a, b) = a + b;
        sub(a, b) = a - b;
        mul(a, b) = a * b;
        mul_add(a, b, c) = a.mul_add(b, c);
        mul_sub(a, b, c) = a.mul_add(b, -c);
        neg_mul_add(a, b, c) = (-a).mul_add(b, c);
        limit(x) = limit(x);
        one_nan(x) = one_nan(x);
    }

    #[inline(always)]
    fn splat(self, value: f32) -> Floats {
        [value; LANES]
    }

    #[inline(always)]
    fn floats_of(self, signed: &[i8; LANES]) -> Floats {
        signed.map(f32::from)
    }

    #[inline(always)]
    fn floats_of_halves(self, signed: [[i8; LANES]; 2]) -> Floats {
        cast::<_, [i16; LANES]>(signed).map(f32::from)
    }

    #[inline(always)]
    fn floats_of_nibbles(self, signed: &[i8; LANES]) -> [Floats; 2] {
        [0, 4].map(|shift| signed.map(|byte| f32::from(byte << shift >> 4)))
    }

    #[inline(always)]
    fn zip(self, pair: [Words; 2]) -> [Words; 2] {
        cast::<[i32; 2 * LANES], _>(from_fn(|at| pair[at % 2].to_array()[at / 2]))
    }

    #[inline(always)]
    fn unzip(self, pair: [Floats; 2]) -> [Floats; 2] {
        from_fn(|parity| from_fn(|lane| pair.as_flattened()[2 * lane + parity]))
    }

    #[inline(always)]
    fn exchange(self, bit: usize, pair @ [a, b]: [Floats; 2]) -> [Floats; 2] {
        if bit == 0 { self.unzip(pair) } else { [[a[0], a[1], b[0], b[1]], [a[2], a[3], b[2], b[3]]] }
    }

    #[inline(always)]
    fn reverse(self, [a, b, c, d]: Floats) -> Floats {
        [d, c, b, a]
    }

    #[inline(always)]
    fn interleave(self, bytes: usize, pair: [Words; 2]) -> [Words; 2] {
        #[inline(always)]
        fn in_turn<T: Pod, const N: usize>(pair: [Words; 2]) -> [Words; 2] {
            let all: [T; N] = cast(pair);
            cast::<[T; N], _>(from_fn(|at| all[at % 2 * N / 2 + at / 2]))
        }
        match bytes {
            1 => in_turn::<u8, { 2 * SEGMENT }>(pair),
            2 => in_turn::<u16, SEGMENT>(pair),
            _ => self.zip(pair),
        }
    }

    #[allow(unsafe_code)]
    #[inline(always)]
    unsafe fn load_segments(self, first: *const u8, _: usize) -> Words {
        // SAFETY: the caller vouches for the address.
        unsafe { first.cast::<Words>().read_unaligned() }
    }

    #[inline(always)]
    fn quantize(self, vectors: [Floats; 4]) -> Words {
        cast(vectors.map(|vector| vector.map(voltage)))
    }

    #[inline(always)]
    fn splat_word(self, word: i32) -> Words {
        Words::splat(word)
    }

    #[inline(always)]
    fn add_words(self, a: Words, b: Words) -> Words {
        a + b
    }

    #[inline(always)]
    fn add_halves(self, a: Words, b: Words) -> Words {
        cast(cast::<_, i16x8>(a) + cast::<_, i16x8>(b))
    }

    #[inline(always)]
    fn sub_words(self, a: Words, b: Words) -> Words {
        a - b
    }

    #[inline(always)]
    fn xor(self, a: Words, b: Words) -> Words {
        a ^ b
    }

    #[inline(always)]
    fn and(self, a: Words, b: Words) -> Words {
        a & b
    }

    #[inline(always)]
    fn halves_of_bytes(self, words: Words) -> [Words; 2] {
        let halves: i16x8 = cast(words);
        cast::<[i16x8; 2], _>([(halves << 8u32) >> 8u32, halves >> 8u32])
    }

    #[inline(always)]
    fn quantize_in_order(self, vectors: [Floats; 4]) -> Words {
        self.quantize(vectors)
    }

    #[inline(always)]
    fn mul_halves(self, a: Words, b: Words) -> Words {
        cast(cast::<_, i16x8>(a) * cast::<_, i16x8>(b))
    }

    #[inline(always)]
    fn shift_halves_down(self, words: Words, bits: u32) -> Words {
        cast(cast::<_, i16x8>(words) >> bits)
    }

    #[inline(always)]
    fn shuffle_bytes(self, words: Words, indices: Words) -> Words {
        let [bytes, indices]: [[u8; 4 * LANES]; 2] = cast([words, indices]);
        cast(indices.map(|index| bytes[usize::from(index) % bytes.len()]))
    }

    #[inline(always)]
    fn dot_halves(self, sums: Words, a: Words, b: Words) -> Words {
        self.dot(sums, a, b)
    }

    #[inline(always)]
    fn byte_up(self, words: Words) -> Words {
        words << 8
    }

    #[inline(always)]
    fn byte_down(self, words: Words) -> Words {
        cast(cast::<_, [u32; LANES]>(words).map(|word| word >> 8))
    }

    #[inline(always)]
    fn dot(self, sums: Words, v: Words, w: Words) -> Words {
        sums + cast::<_, i16x8>(v).dot(cast(w))
    }

    #[inline(always)]
    fn add_products(self, sums: [Words; 2], a: Words, b: Words) -> [Words; 2] {
        let sums: [[i64; LANES / 2]; 2] = cast(sums);
        let product = |lane: usize| i64::from(a.to_array()[lane]) * i64::from(b.to_array()[lane]);
        cast::<[[i64; LANES / 2]; 2], _>(from_fn(|odd| {
            from_fn(|at| sums[odd][at].wrapping_add(product(2 * at + odd)))
        }))
    }
}

/// Rounds as `correct` does, in a way that compilers vectorise.
#[inline(always)]
pub fn voltage(x: f32) -> i8 {
    // Floats from 2²³ to 2²⁴ are whole numbers. So this sum rounds, and leaves the result in its low bits.
    const WHOLE: f32 = (3 << 22) as f32;
    (limit(x) + WHOLE).to_bits() as i8
}

#[inline(always)]
fn limit(x: f32) -> f32 {
    if x.is_nan() { 0.0 } else { x.clamp(-127.0, 127.0) }
}
