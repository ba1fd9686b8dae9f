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

/// Spectra that are computed together. Four of 32 bits pack into one of bytes.
pub const TILE: usize = 4;

/// Antennas whose bytes share a 32-bit word.
pub const QUAD: usize = 4;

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

    type Floats: Pod;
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
    /// Clamps to ±127, and turns NaN into zero.
    fn limit(self, x: Self::Floats) -> Self::Floats;
    /// Rounds values that fit words to voltages, as `correct` does, in the order `[quad][spectrum][antenna]`.
    fn quantize(self, spectra: [Self::Floats; TILE]) -> Self::Words;

    fn splat_word(self, word: i32) -> Self::Words;
    /// Wraps, as do all operations on words.
    fn add_words(self, a: Self::Words, b: Self::Words) -> Self::Words;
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
    /// Adds the products of the even words to the 64-bit lanes of `sums[0]`, and of the odd ones to `sums[1]`.
    fn add_products(self, sums: [Self::Words; 2], a: Self::Words, b: Self::Words) -> [Self::Words; 2];

    /// Stores past the caches, where it can. [`Simd::end_streaming`] must come before any other use of `to`.
    fn stream(self, to: &mut Self::Words, words: Self::Words) {
        *to = words;
    }

    fn end_streaming(self) {}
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
