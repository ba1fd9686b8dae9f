//! The few vector operations that the kernels are written in, once for each instruction set.
//!
//! A value of a [`Simd`] type is the proof that the processor has its instructions. Kernels are generic over
//! it and marked `#[inline(always)]`, so that they are compiled inside [`Simd::enter`], for that processor.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod portable;

#[cfg(target_arch = "x86_64")]
pub use {
    avx2::{Avx2, AvxVnni},
    avx512::Avx512,
};

pub use portable::{Portable, voltage};

use bytemuck::Pod;

/// Spectra whose words of voltages share a segment, and which the beamformer multiplies together.
pub const TILE: usize = 4;

/// Antennas whose bytes share a 32-bit word.
pub const QUAD: usize = 4;

/// The bytes of a vector within which shuffles are cheapest.
pub const SEGMENT: usize = 16;

pub trait Simd: Copy + Send + Sync + 'static {
    /// Lanes of 32 bits in a vector.
    const LANES: usize;
    /// Whether there are 32 vector registers, rather than 16.
    const MANY_REGISTERS: bool;
    /// Whether [`Simd::dot`] multiplies bytes, rather than halves.
    const HAS_VNNI: bool;
    /// How many times longer than with AVX-512 filtering and FFT take, roughly.
    const FLOAT_COST: f64;
    /// The same for beamforming.
    const DOT_COST: f64;

    type Floats: Pod + Send + Sync;
    type Words: Pod + Send + Sync;
    /// A byte for each lane.
    type Bytes: Pod;

    /// Runs `code`, compiled for this instruction set as far as it is inlined.
    fn enter<R>(self, code: impl FnOnce() -> R) -> R;

    fn splat(self, value: f32) -> Self::Floats;
    fn add(self, a: Self::Floats, b: Self::Floats) -> Self::Floats;
    fn sub(self, a: Self::Floats, b: Self::Floats) -> Self::Floats;
    fn mul(self, a: Self::Floats, b: Self::Floats) -> Self::Floats;
    /// `a·b + c`, rounded once, as are the next two.
    fn mul_add(self, a: Self::Floats, b: Self::Floats, c: Self::Floats) -> Self::Floats;
    /// `a·b - c`.
    fn mul_sub(self, a: Self::Floats, b: Self::Floats, c: Self::Floats) -> Self::Floats;
    /// `c - a·b`.
    fn neg_mul_add(self, a: Self::Floats, b: Self::Floats, c: Self::Floats) -> Self::Floats;
    fn floats_of(self, signed: &Self::Bytes) -> Self::Floats;
    /// From a signed 16-bit number for each lane.
    fn floats_of_halves(self, signed: [Self::Bytes; 2]) -> Self::Floats;
    /// From the high four bits of each byte, and from the low four, both signed.
    fn floats_of_nibbles(self, signed: &Self::Bytes) -> [Self::Floats; 2];
    /// The even lanes of both vectors, and the odd lanes.
    fn unzip(self, pair: [Self::Floats; 2]) -> [Self::Floats; 2];
    /// The lanes of both vectors whose number lacks this bit, and their partners that have it. The lowest two bits
    /// move lanes within segments, and the others move segments. Either way the first vector's come first.
    fn exchange(self, bit: usize, pair: [Self::Floats; 2]) -> [Self::Floats; 2];
    fn reverse(self, x: Self::Floats) -> Self::Floats;
    /// Turns every NaN into the positive quiet one with no payload.
    fn one_nan(self, x: Self::Floats) -> Self::Floats;
    /// Clamps to ±127, and turns NaN into zero.
    fn limit(self, x: Self::Floats) -> Self::Floats;
    /// Rounds values that fit words to voltages, as `correct` does, in the order `[segment][vector][lane]`.
    fn quantize(self, vectors: [Self::Floats; 4]) -> Self::Words;
    /// The same in the order `[vector][lane]`.
    fn quantize_in_order(self, vectors: [Self::Floats; 4]) -> Self::Words;

    fn splat_word(self, word: i32) -> Self::Words;
    /// Wraps, as do all operations on words.
    fn add_words(self, a: Self::Words, b: Self::Words) -> Self::Words;
    /// The low byte of each half, and the high byte, both signed.
    fn halves_of_bytes(self, words: Self::Words) -> [Self::Words; 2];
    /// Adds the 16-bit halves of words apart.
    fn add_halves(self, a: Self::Words, b: Self::Words) -> Self::Words;
    fn mul_halves(self, a: Self::Words, b: Self::Words) -> Self::Words;
    /// It keeps their signs.
    fn shift_halves_down(self, words: Self::Words, bits: u32) -> Self::Words;
    /// Within each segment, the bytes at `indices`, which are less than a segment's length.
    fn shuffle_bytes(self, words: Self::Words, indices: Self::Words) -> Self::Words;
    fn sub_words(self, a: Self::Words, b: Self::Words) -> Self::Words;
    fn xor(self, a: Self::Words, b: Self::Words) -> Self::Words;
    fn and(self, a: Self::Words, b: Self::Words) -> Self::Words;
    /// Moves each word by a byte, towards its high end or its low end.
    fn byte_up(self, words: Self::Words) -> Self::Words;
    fn byte_down(self, words: Self::Words) -> Self::Words;
    /// The words of both vectors, taken in turn.
    fn zip(self, pair: [Self::Words; 2]) -> [Self::Words; 2];
    /// Adds to each word of `sums` the dot product of the pieces of a word of `v` and a word of `w`.
    /// With VNNI the pieces are bytes, unsigned in `v` and signed in `w`. Otherwise they are signed halves.
    fn dot(self, sums: Self::Words, v: Self::Words, w: Self::Words) -> Self::Words;
    /// The same with signed halves, always.
    fn dot_halves(self, sums: Self::Words, a: Self::Words, b: Self::Words) -> Self::Words;
    /// Adds the products of the even words to the 64-bit lanes of `sums[0]`, and of the odd ones to `sums[1]`.
    fn add_products(self, sums: [Self::Words; 2], a: Self::Words, b: Self::Words) -> [Self::Words; 2];

    /// Within each segment, the elements of both vectors in turn. They have 1, 2 or 4 `bytes`.
    fn interleave(self, bytes: usize, pair: [Self::Words; 2]) -> [Self::Words; 2];

    /// Within each segment, the first element of each vector, then the second of each, and so on. `N` is 4, 8 or 16.
    #[inline(always)]
    fn transpose_segments<const N: usize>(self, bytes: usize, x: [Self::Words; N]) -> [Self::Words; N] {
        let x = riffle(self, bytes, riffle(self, bytes, x));
        let x = if N > 4 { riffle(self, bytes, x) } else { x };
        if N > 8 { riffle(self, bytes, x) } else { x }
    }

    /// A vector of segments that lie `stride` bytes apart.
    ///
    /// # Safety
    ///
    /// All of them must be readable.
    #[allow(unsafe_code)]
    unsafe fn load_segments(self, first: *const u8, stride: usize) -> Self::Words;

    /// Returns `words`. The compiler cannot see that, and so cannot regroup sums until they overflow the registers.
    #[inline(always)]
    fn settle(self, words: Self::Words) -> Self::Words {
        words
    }

    /// Stores past the caches, where it can. [`Simd::end_streaming`] must come before any other use of `to`.
    fn stream(self, to: &mut Self::Words, words: Self::Words) {
        *to = words;
    }

    fn end_streaming(self) {}
}

/// A perfect shuffle of the first half of the vectors with the second.
#[inline(always)]
fn riffle<S: Simd, const N: usize>(simd: S, bytes: usize, x: [S::Words; N]) -> [S::Words; N] {
    let mut riffled = x;
    for at in 0..N / 2 {
        [riffled[2 * at], riffled[2 * at + 1]] = simd.interleave(bytes, [x[at], x[at + N / 2]]);
    }
    riffled
}

/// Defines operations that are one intrinsic each.
#[cfg(target_arch = "x86_64")]
macro_rules! intrinsics {
    ($($name:ident($($argument:ident: $type:ty),*) -> $result:ty = $intrinsic:ident;)*) => {$(
        #[inline(always)]
        fn $name(self, $($argument: $type),*) -> $result {
            // SAFETY: `self` proves that the processor has the instruction.
            unsafe { $intrinsic($($argument),*) }
        }
    )*};
}
#[cfg(target_arch = "x86_64")]
use intrinsics;

/// Makes the caller align its stack. Otherwise the vectors that it spills may straddle cache lines.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn align_stack<Vector>() {
    std::hint::black_box(&mut std::mem::MaybeUninit::<Vector>::uninit());
}
