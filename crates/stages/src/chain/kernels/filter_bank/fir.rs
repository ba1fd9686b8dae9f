//! The polyphase filter, for a run of one feed's spectra.
//!
//! Each sample becomes a float once for the whole run. The two numbers of a pair stay side by side, as they
//! arrived, until they have been summed: there are fewer sums to part than samples.

use bytemuck::{Zeroable, cast, cast_slice, cast_slice_mut};

use super::Points;
use super::fft::{Inputs, is_by_rows, is_few, run_len, vectors};
use crate::chain::Complex;
use crate::chain::channelize::Channelize;
use crate::chain::encoding::Encoding;
use crate::chain::kernels::prefetch::{draw_in, draw_in_later};
use crate::chain::kernels::scratch::{CACHE_LINE, Scratch};
use crate::chain::kernels::simd::Simd;
use crate::chain::kernels::voltages::RUN;

/// The points that are decoded together, which fill a cache line if their numbers are bytes. The lines of a run's
/// rows compete for the same cache sets, so each should be read only once.
const BLOCK: usize = 32;

/// With few channels, this many bytes beyond the samples may be read, and are ignored.
pub const OVERREACH: usize = BLOCK * size_of::<Complex<i16>>();

/// Rows this many bytes apart meet in the same few sets of the second cache, and evict each other's prefetched lines.
/// So a stretch of each is first copied to where they do not.
const FAR_ROW_BYTES: usize = 32 << 10;
const STRETCH_BYTES: usize = 4096;
const STRETCH_PITCH: usize = STRETCH_BYTES + CACHE_LINE;

/// The taps that share the loads of their samples.
const TAPS_AT_ONCE: usize = 4;

/// Puts a filter in the order of use, `[vector][tap]`. Channels that do not fill a vector are repeated.
pub fn arrange<S: Simd>(filter: &[Complex<f32>], channels: usize) -> Vec<Points<S>> {
    let taps = filter.len() / channels;
    let mut arranged = vec![Points::<S>::zeroed(); channels.div_ceil(S::LANES) * taps];
    for (tap, row) in filter.chunks(channels).enumerate() {
        for (vector, pairs) in row.chunks(S::LANES).enumerate() {
            let copies = cast_slice_mut(&mut arranged[vector * taps + tap]).chunks_mut(pairs.len());
            copies.for_each(|copy| copy.copy_from_slice(pairs));
        }
    }
    arranged
}

pub struct Fir<'a, S: Simd> {
    simd: S,
    channels: usize,
    taps: usize,
    encoding: Encoding,
    /// One block as `[vector][row]`, where a row is the samples that one spectrum pops. With few channels, all the
    /// samples of a run in order of time.
    decoded: &'a mut [Points<S>],
    /// Empty unless rows are [far apart](FAR_ROW_BYTES).
    stretches: &'a mut [u8],
    filtered: &'a mut [Inputs<S>],
}

impl<'a, S: Simd> Fir<'a, S> {
    pub fn new(simd: S, op: &Channelize, scratch: &mut Scratch<'a>) -> Self {
        let Channelize { channels, taps, encoding, .. } = *op;
        let points =
            (run_len::<S>(channels) + taps - 1) * if is_few::<S>(channels) { channels } else { BLOCK };
        let decoded = scratch.take(points.next_multiple_of(BLOCK) / S::LANES);
        let is_far = op.pop() * encoding.bytes() >= FAR_ROW_BYTES;
        let stretches = scratch.take(if is_far { (RUN + taps - 1) * STRETCH_PITCH } else { 0 });
        Fir {
            simd,
            channels,
            taps,
            encoding,
            decoded,
            stretches,
            filtered: scratch.take(vectors::<S>(channels)),
        }
    }

    /// Of the last run.
    pub fn output(&self) -> &[Inputs<S>] {
        self.filtered
    }

    /// Filters the first `spectra` of a feed's samples.
    pub fn run(&mut self, filter: &[Points<S>], series: &[u8], spectra: usize) {
        let Fir { simd, channels, taps, encoding, .. } = *self;
        if is_few::<S>(channels) {
            return match (2 * channels).min(S::LANES) {
                2 => self.run_few::<2>(filter, series, spectra),
                4 => self.run_few::<4>(filter, series, spectra),
                8 => self.run_few::<8>(filter, series, spectra),
                _ => self.run_few::<16>(filter, series, spectra),
            };
        }
        let (stretches, decoded, filtered) = (&mut *self.stretches, &mut *self.decoded, &mut *self.filtered);
        let (height, pair_bytes) = (RUN + taps - 1, encoding.bytes() * encoding.tokens_per_pair());
        simd.enter(
            #[inline(always)]
            move || {
                let (mut column, by_rows) = (Inputs::<S>::zeroed(), is_by_rows(channels));
                for block in 0..channels / BLOCK {
                    let start = block * BLOCK * pair_bytes;
                    let (mut from, mut pitch) = (&series[start..], channels * pair_bytes);
                    if !stretches.is_empty() {
                        if start.is_multiple_of(STRETCH_BYTES) {
                            for (row, to) in
                                stretches.chunks_mut(STRETCH_PITCH).take(spectra + taps - 1).enumerate()
                            {
                                to[..STRETCH_BYTES].copy_from_slice(&from[row * pitch..][..STRETCH_BYTES]);
                            }
                        }
                        (from, pitch) = (&stretches[start % STRETCH_BYTES..], STRETCH_PITCH);
                    }
                    let rows = (0..spectra + taps - 1).map(|row| &from[row * pitch..]);
                    decode(simd, pair_bytes, rows, decoded, [height, 1]);
                    for (index, rows) in decoded.chunks_exact(height).take(BLOCK / S::LANES).enumerate() {
                        let vector = block * (BLOCK / S::LANES) + index;
                        let filter = &filter[vector * taps..][..taps];
                        let sums = if by_rows { &mut column } else { &mut filtered[vector] };
                        if !stretches.is_empty() {
                            // The taps and the sums of such long rows do not stay in the core's caches either.
                            if !by_rows {
                                draw_in_later(sums, 2);
                            }
                            draw_in_later(filter, 4);
                        }
                        match S::MANY_REGISTERS {
                            true => sum::<S, 8>(simd, filter, rows, spectra, sums),
                            false => sum::<S, 4>(simd, filter, rows, spectra, sums),
                        }
                        for (row, sums) in column[..if by_rows { spectra } else { 0 }].iter().enumerate() {
                            let to =
                                &mut filtered.as_flattened_mut()[row * (channels / S::LANES + 1) + vector];
                            draw_in_later(to, 3);
                            *to = *sums;
                        }
                    }
                }
            },
        )
    }

    /// The same for few channels. It sums `N` vectors in order of time, which hold the same `N` numbers of as many
    /// spectra as there are lanes, and transposes them.
    fn run_few<const N: usize>(&mut self, filter: &[Points<S>], series: &[u8], spectra: usize) {
        let Fir { simd, channels, taps, encoding, .. } = *self;
        let (decoded, filtered) = (&mut *self.decoded, &mut *self.filtered);
        let pair_bytes = encoding.bytes() * encoding.tokens_per_pair();
        simd.enter(
            #[inline(always)]
            move || {
                let blocks = (0..((spectra + taps - 1) * channels).div_ceil(BLOCK))
                    .map(|block| &series[block * BLOCK * pair_bytes..]);
                decode(simd, pair_bytes, blocks, decoded, [1, BLOCK / S::LANES]);
                let (floats, stride) = (cast_slice::<_, f32>(decoded), S::LANES.max(2 * channels));
                for (column, filtered) in filtered.chunks_exact_mut(N / 2).enumerate() {
                    for row in 0..spectra.div_ceil(S::LANES) {
                        let mut sums = [simd.splat(0.0); N];
                        for (tap, h) in filter[column / 2 * taps..][..taps].iter().enumerate() {
                            let first = (row * S::LANES + tap) * 2 * channels + column * N;
                            add_strided(simd, &mut sums, h[column % 2], &floats[first..], stride);
                        }
                        let sums = unriffle::<S, N, 2>(simd, unriffle::<S, N, 1>(simd, sums));
                        let sums = unriffle::<S, N, 8>(simd, unriffle::<S, N, 4>(simd, sums));
                        for (filtered, &point) in filtered.iter_mut().zip(sums.as_chunks().0) {
                            filtered[row] = point;
                        }
                    }
                }
            },
        )
    }
}

/// Adds to each sum `h` times a vector of `floats`. Those begin `stride` apart.
#[allow(unsafe_code)] // A bounds check for each load would take longer than the load.
#[inline(always)]
fn add_strided<S: Simd, const N: usize>(
    simd: S,
    sums: &mut [S::Floats; N],
    h: S::Floats,
    floats: &[f32],
    stride: usize,
) {
    assert!(stride <= floats[S::LANES..].len() / (N - 1));
    for (index, sum) in sums.iter_mut().enumerate() {
        // SAFETY: the last vector ends within `floats`, as was just asserted.
        let x = unsafe { floats.as_ptr().add(index * stride).cast::<S::Floats>().read_unaligned() };
        *sum = simd.mul_add(h, x, *sum);
    }
}

/// Puts the even lanes of all vectors before the odd ones, if there are more vectors than `ABOVE`.
#[inline(always)]
fn unriffle<S: Simd, const N: usize, const ABOVE: usize>(simd: S, x: [S::Floats; N]) -> [S::Floats; N] {
    let mut parted = x;
    for at in 0..if N > ABOVE { N / 2 } else { 0 } {
        [parted[at], parted[at + N / 2]] = simd.unzip([x[2 * at], x[2 * at + 1]]);
    }
    parted
}

/// Decodes a block from the start of each row. The `strides` in `decoded` are those of its vectors and of the rows.
#[inline(always)]
fn decode<'r, S: Simd>(
    simd: S,
    pair_bytes: usize,
    rows: impl Iterator<Item = &'r [u8]>,
    decoded: &mut [Points<S>],
    strides: [usize; 2],
) {
    match pair_bytes {
        1 => decode_pairs_of::<S, 1>(simd, rows, decoded, strides),
        2 => decode_pairs_of::<S, 2>(simd, rows, decoded, strides),
        _ => decode_pairs_of::<S, 4>(simd, rows, decoded, strides),
    }
}

#[inline(always)]
fn decode_pairs_of<'r, S: Simd, const BYTES: usize>(
    simd: S,
    rows: impl Iterator<Item = &'r [u8]>,
    decoded: &mut [Points<S>],
    strides: [usize; 2],
) {
    for (row, bytes) in rows.enumerate() {
        draw_in(bytes.as_ptr().wrapping_add(3 * BLOCK * BYTES));
        let bytes: &[S::Bytes] = cast_slice(&bytes[..BLOCK * BYTES]);
        for (vector, x) in bytes.chunks_exact(BYTES).enumerate() {
            decoded[vector * strides[0] + row * strides[1]] = match BYTES {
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
