//! The polyphase filter, for a run of one feed's spectra.
//!
//! Each sample becomes a float once for the whole run. The two numbers of a pair stay side by side, as they
//! arrived, until they have been summed: there are fewer sums to part than samples.

use bytemuck::{Zeroable, cast, cast_slice, cast_slice_mut};

use super::Points;
use super::fft::{Inputs, vectors};
use crate::chain::Complex;
use crate::chain::channelize::Channelize;
use crate::chain::encoding::Encoding;
use crate::chain::kernels::prefetch::draw_in;
use crate::chain::kernels::scratch::Scratch;
use crate::chain::kernels::simd::Simd;
use crate::chain::kernels::voltages::RUN;

/// The points that are decoded together, which fill a cache line if their numbers are bytes. The lines of a run's
/// rows compete for the same cache sets, so each should be read only once.
const BLOCK: usize = 32;

/// With few channels, this many bytes beyond the samples may be read, and are ignored.
pub const OVERREACH: usize = BLOCK * size_of::<Complex<i16>>();

/// The taps that share the loads of their samples.
const TAPS_AT_ONCE: usize = 4;

/// Puts a filter in the order of use, `[vector][tap]`.
pub fn arrange<S: Simd>(filter: &[Complex<f32>], channels: usize) -> Vec<Points<S>> {
    let taps = filter.len() / channels;
    let mut arranged = vec![Points::<S>::zeroed(); vectors::<S>(channels) * taps];
    for (tap, row) in filter.chunks(channels).enumerate() {
        for (vector, pairs) in row.chunks(S::LANES).enumerate() {
            cast_slice_mut(&mut arranged[vector * taps + tap])[..pairs.len()].copy_from_slice(pairs);
        }
    }
    arranged
}

pub struct Fir<'a, S: Simd> {
    simd: S,
    channels: usize,
    taps: usize,
    encoding: Encoding,
    /// One block as `[vector][row]`. A row is the samples that one spectrum pops.
    decoded: &'a mut [Points<S>],
    filtered: &'a mut [Inputs<S>],
}

impl<'a, S: Simd> Fir<'a, S> {
    pub fn new(simd: S, op: &Channelize, scratch: &mut Scratch<'a>) -> Self {
        let Channelize { channels, taps, encoding, .. } = *op;
        let decoded = scratch.take(BLOCK / S::LANES * (RUN + taps - 1));
        Fir { simd, channels, taps, encoding, decoded, filtered: scratch.take(vectors::<S>(channels)) }
    }

    /// Of the last run.
    pub fn output(&self) -> &[Inputs<S>] {
        self.filtered
    }

    /// Filters the first `spectra` of a feed's samples.
    pub fn run(&mut self, filter: &[Points<S>], series: &[u8], spectra: usize) {
        let Fir { simd, channels, taps, encoding, .. } = *self;
        let (decoded, filtered) = (&mut *self.decoded, &mut *self.filtered);
        let (height, pair_bytes) = (RUN + taps - 1, encoding.bytes() * encoding.tokens_per_pair());
        simd.enter(
            #[inline(always)]
            move || {
                for (block, filtered) in filtered.chunks_mut(BLOCK / S::LANES).enumerate() {
                    let rows = (0..spectra + taps - 1)
                        .map(|row| &series[(row * channels + block * BLOCK) * pair_bytes..]);
                    match pair_bytes {
                        1 => decode::<S, 1>(simd, rows, decoded, height),
                        2 => decode::<S, 2>(simd, rows, decoded, height),
                        _ => decode::<S, 4>(simd, rows, decoded, height),
                    }
                    for (vector, filtered) in filtered.iter_mut().enumerate() {
                        let filter = &filter[(block * (BLOCK / S::LANES) + vector) * taps..][..taps];
                        let rows = &decoded[vector * height..];
                        match S::MANY_REGISTERS {
                            true => sum::<S, 8>(simd, filter, rows, spectra, filtered),
                            false => sum::<S, 4>(simd, filter, rows, spectra, filtered),
                        }
                    }
                }
            },
        )
    }
}

/// Decodes a block from the start of each row, where a pair of numbers takes `BYTES`.
#[inline(always)]
fn decode<'r, S: Simd, const BYTES: usize>(
    simd: S,
    rows: impl Iterator<Item = &'r [u8]>,
    decoded: &mut [Points<S>],
    height: usize,
) {
    for (row, bytes) in rows.enumerate() {
        draw_in(bytes.as_ptr().wrapping_add(3 * BLOCK * BYTES));
        let bytes: &[S::Bytes] = cast_slice(&bytes[..BLOCK * BYTES]);
        for (vector, x) in bytes.chunks_exact(BYTES).enumerate() {
            decoded[vector * height + row] = match BYTES {
                1 => cast(simd.zip(cast(simd.floats_of_nibbles(&x[0])))),
                2 => [simd.floats_of(&x[0]), simd.floats_of(&x[1])],
                _ => [simd.floats_of_halves([x[0], x[1]]), simd.floats_of_halves([x[2], x[3]])],
            };
        }
    }
}

/// Filters one vector of points for `N` spectra at a time, whose sums fit the registers.
#[inline(always)]
fn sum<S: Simd, const N: usize>(
    simd: S,
    filter: &[Points<S>],
    rows: &[Points<S>],
    spectra: usize,
    filtered: &mut [Points<S>],
) {
    let (together, singly) = filter.as_chunks::<TAPS_AT_ONCE>();
    for (index, filtered) in filtered.as_chunks_mut::<N>().0[..spectra.div_ceil(N)].iter_mut().enumerate() {
        let (mut sums, mut rows) = ([[simd.splat(0.0); 2]; N], &rows[index * N..]);
        for taps in together {
            let x = &rows[..N + TAPS_AT_ONCE - 1];
            add_taps(simd, &mut sums, taps, x, 0);
            add_taps(simd, &mut sums, taps, x, 1);
            rows = &rows[TAPS_AT_ONCE..];
        }
        for (tap, x) in singly.iter().zip(rows.windows(N)) {
            add_taps(simd, &mut sums, &[*tap], x, 0);
            add_taps(simd, &mut sums, &[*tap], x, 1);
        }
        for spectrum in 0..N {
            filtered[spectrum] = simd.unzip(sums[spectrum]);
        }
    }
}

#[inline(always)]
fn add_taps<S: Simd, const N: usize, const TAPS: usize>(
    simd: S,
    sums: &mut [Points<S>; N],
    taps: &[Points<S>; TAPS],
    rows: &[Points<S>],
    half: usize,
) {
    for (spectrum, sums) in sums.iter_mut().enumerate() {
        for (tap, h) in taps.iter().enumerate() {
            sums[half] = simd.mul_add(h[half], rows[spectrum + tap][half], sums[half]);
        }
    }
}
