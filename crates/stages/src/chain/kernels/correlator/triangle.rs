//! Sums the baselines of one channel, as a matrix product of which only the lower triangle is computed.
//!
//! A *tile* is a few antennas a (its rows) against one or two groups of antennas b (its columns), and its sums stay
//! in registers. Each *step* is one [`Simd::dot`] for the real part of a sum and one for the imaginary part.
//!
//! With VNNI a step covers a pair of spectra. One side must be unsigned, so b is raised by 128. And -a.re may not fit
//! a byte, so its complement !a.re = -a.re - 1 stands for it:
//!
//! ```text
//! re = (a.re,  a.im) · (b.re + 128, b.im + 128) - 128 (a.re +  a.im)
//! im = (a.im, !a.re) · (b.re + 128, b.im + 128) - 128 (a.im + !a.re) + b.im
//! ```
//!
//! The terms after the dot products depend on one antenna each, and the sums start from them. Without VNNI the
//! parts are widened to 16 bits, a pair of spectra takes two steps, and the sums start from zero.

#![expect(clippy::needless_range_loop)] // Constant ranges are unrolled, which keeps a tile in registers.

use std::slice;

use bytemuck::{Zeroable, bytes_of, cast_slice, pod_read_unaligned};

use crate::chain::correlate::{SUM_BYTES, baselines};
use crate::chain::kernels::prefetch::draw_near;
use crate::chain::kernels::scratch::Scratch;
use crate::chain::kernels::simd::Simd;

/// One vector for the real parts of some sums, and one for the imaginary parts.
type Both<S> = [<S as Simd>::Words; 2];

pub struct Triangle<'a, S: Simd> {
    simd: S,
    antennas: usize,
    /// The operands of the current group as rows, for each step, and what those rows' sums start from.
    rows: &'a mut [Both<S>],
    row_starts: Both<S>,
    /// The operands of all groups so far as columns, `[group][step]`, and what they add to the imaginary parts.
    columns: &'a mut [S::Words],
    column_starts: &'a mut [S::Words],
}

impl<'a, S: Simd> Triangle<'a, S> {
    const STEPS_PER_PAIR: usize = if S::HAS_VNNI { 1 } else { 2 };

    pub fn new(simd: S, antennas: usize, max_pairs: usize, scratch: &mut Scratch<'a>) -> Self {
        let (groups, steps) = (antennas.div_ceil(S::LANES), max_pairs * Self::STEPS_PER_PAIR);
        Triangle {
            simd,
            antennas,
            rows: scratch.take(steps),
            row_starts: Zeroable::zeroed(),
            columns: scratch.take(groups * steps),
            column_starts: scratch.take(groups),
        }
    }

    /// Sums one channel from the corner turn. The results replace `sums`, unless it `adds` to them.
    pub fn run(&mut self, voltages: &[S::Words], sums: &mut [u8], adds: bool) {
        self.simd.enter(
            #[inline(always)]
            || match S::MANY_REGISTERS {
                true => self.run_in_tiles::<4>(voltages, sums, adds),
                false => self.run_in_tiles::<2>(voltages, sums, adds),
            },
        );
    }

    #[inline(always)]
    fn run_in_tiles<const ROWS: usize>(&mut self, voltages: &[S::Words], sums: &mut [u8], adds: bool) {
        let pairs = voltages.len() / self.column_starts.len();
        let steps = pairs * Self::STEPS_PER_PAIR;
        for (group, voltages) in voltages.chunks(pairs).enumerate() {
            match S::HAS_VNNI {
                true => self.prepare_bytes(group, voltages),
                false => self.prepare_halves(group, voltages),
            }
            for column in (0..group + 1).step_by(2) {
                for a in (group * S::LANES..self.antennas.min((group + 1) * S::LANES)).step_by(ROWS) {
                    match column < group {
                        true => self.tile::<ROWS, 2>(a, column, steps, sums, adds),
                        false => self.tile::<ROWS, 1>(a, column, steps, sums, adds),
                    }
                }
            }
        }
    }

    #[inline(always)]
    fn prepare_bytes(&mut self, group: usize, voltages: &[S::Words]) {
        let simd = self.simd;
        let (real_bytes, all_128) = (halves(simd, 0x00ff), halves(simd, 0x8080));
        let [zero, mut re, mut im, mut sum_of_im] = [S::Words::zeroed(); 4];
        let columns = &mut self.columns[group * voltages.len()..];
        for ((&v, row), column) in voltages.iter().zip(&mut *self.rows).zip(columns) {
            let complement = simd.xor(simd.and(v, real_bytes), real_bytes);
            let swapped = simd.xor(simd.and(simd.byte_down(v), real_bytes), simd.byte_up(complement));
            (*row, *column) = ([v, swapped], simd.xor(v, all_128));
            re = simd.dot(re, all_128, v);
            im = simd.dot(im, all_128, swapped);
            sum_of_im = simd.dot(sum_of_im, halves(simd, 0x0100), v);
        }
        self.row_starts = [simd.sub_words(zero, re), simd.sub_words(zero, im)];
        self.column_starts[group] = sum_of_im;
    }

    #[inline(always)]
    fn prepare_halves(&mut self, group: usize, voltages: &[S::Words]) {
        let simd = self.simd;
        let (low_bytes, sign, bias) = (halves(simd, 0x00ff), halves(simd, 0x8000), halves(simd, 0x7f80));
        let columns = self.columns[group * 2 * voltages.len()..].as_chunks_mut().0;
        for ((&v, rows), columns) in voltages.iter().zip(self.rows.as_chunks_mut().0).zip(columns) {
            // Each half is worked out as 0x8000 more than its value, so that nothing carries into the next.
            let raised = simd.xor(v, halves(simd, 0x8080));
            let (raised_re, raised_im) =
                (simd.and(raised, low_bytes), simd.and(simd.byte_down(raised), low_bytes));
            let re = simd.xor(simd.add_words(raised_re, bias), sign);
            let im = simd.xor(simd.add_words(raised_im, bias), sign);
            let minus_re = simd.xor(simd.sub_words(halves(simd, 0x8080), raised_re), sign);
            (*rows, *columns) = ([[re, im], [im, minus_re]], [re, im]);
        }
        self.column_starts[group] = Zeroable::zeroed();
    }

    /// The antennas from `first_a` on, against the groups from `first_group` on.
    #[inline(always)]
    fn tile<const ROWS: usize, const GROUPS: usize>(
        &self,
        first_a: usize,
        first_group: usize,
        steps: usize,
        sums: &mut [u8],
        adds: bool,
    ) {
        let (simd, first_b) = (self.simd, first_group * S::LANES);
        // Rounding changes nothing, but shows the compiler that every row's lane exists.
        let lane = first_a % S::LANES / ROWS * ROWS;
        let rows = &self.rows[..steps];
        let mut columns = [&self.columns[..steps]; GROUPS];
        for j in 0..GROUPS {
            columns[j] = &self.columns[(first_group + j) * steps..][..steps];
        }

        let mut tile = [[<Both<S>>::zeroed(); GROUPS]; ROWS];
        for i in 0..ROWS {
            let place = (baselines(first_a + i) + first_b) * SUM_BYTES;
            // The sums need not be aligned, so they reach into one vector more.
            draw_near(sums.as_ptr().wrapping_add(place).cast::<([Both<S>; GROUPS], S::Words)>());
            let [re, im] = broadcast(simd, &self.row_starts, lane + i);
            for j in 0..GROUPS {
                tile[i][j] = [re, simd.add_words(im, self.column_starts[first_group + j])];
            }
        }
        let tile = multiply(simd, tile, rows, lane, columns);

        for (a, row) in (first_a..self.antennas).zip(&tile) {
            let wanted = &mut sums[(baselines(a) + first_b) * SUM_BYTES..baselines(a + 1) * SUM_BYTES];
            store(simd, row.as_flattened(), wanted, adds);
        }
    }
}

/// Adds all steps to a tile. In the result each sum's real part is beside its imaginary part.
#[inline(always)]
fn multiply<S: Simd, const ROWS: usize, const GROUPS: usize>(
    simd: S,
    starts: [[Both<S>; GROUPS]; ROWS],
    rows: &[Both<S>],
    lane: usize,
    columns: [&[S::Words]; GROUPS],
) -> [[Both<S>; GROUPS]; ROWS] {
    let (mut tile, mut zipped) = (starts, starts);
    for (step, row) in rows.iter().enumerate() {
        for i in 0..ROWS {
            let [for_re, for_im] = broadcast(simd, row, lane + i);
            for j in 0..GROUPS {
                let ([re, im], b) = (tile[i][j], columns[j][step]);
                tile[i][j] = [simd.dot(re, b, for_re), simd.dot(im, b, for_im)];
            }
        }
    }
    for i in 0..ROWS {
        for j in 0..GROUPS {
            zipped[i][j] = simd.zip(tile[i][j]);
        }
    }
    zipped
}

/// Stores or adds as much of `vectors` as `sums` has room for.
#[inline(always)]
fn store<S: Simd>(simd: S, vectors: &[S::Words], mut sums: &mut [u8], adds: bool) {
    for vector in vectors {
        let Some(place) = sums.split_off_mut(..size_of::<S::Words>()) else {
            let words: &[i32] = cast_slice(slice::from_ref(vector));
            for (sum, word) in sums.as_chunks_mut().0.iter_mut().zip(words) {
                *sum = word.wrapping_add(if adds { i32::from_le_bytes(*sum) } else { 0 }).to_le_bytes();
            }
            return;
        };
        let sum = if adds { simd.add_words(*vector, pod_read_unaligned(place)) } else { *vector };
        place.copy_from_slice(bytes_of(&sum));
    }
}

/// One lane of each vector, in all lanes.
#[inline(always)]
fn broadcast<S: Simd>(simd: S, vectors: &Both<S>, lane: usize) -> Both<S> {
    let words: &[i32] = cast_slice(vectors);
    [simd.splat_word(words[lane]), simd.splat_word(words[S::LANES + lane])]
}

/// A vector with `half` in both halves of each word.
#[inline(always)]
fn halves<S: Simd>(simd: S, half: u16) -> S::Words {
    simd.splat_word(bytemuck::cast([half; 2]))
}
