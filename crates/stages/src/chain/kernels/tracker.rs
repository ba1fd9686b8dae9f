//! Tracking for one group of feeds: the coarse delays before the filter, and the rotations after the FFT.

use std::ops::Range;

use bytemuck::{Zeroable, bytes_of, bytes_of_mut, cast_slice, cast_slice_mut, pod_read_unaligned};

use super::fft::{Grid, Point};
use super::samples::{Group, Sample, Samples, place};
use super::scratch::Scratch;
use super::simd::{Simd, TILE};
use crate::chain::Complex;
use crate::chain::channelize::Channelize;
use crate::chain::tracking::{DelayModel, RUN, Rotation};

/// The vectors of samples that are put together at a time.
const VECTORS: usize = 8;

pub struct Tracker<'a, S: Simd> {
    simd: S,
    channels: usize,
    pop: usize,
    pols: usize,
    feed_bytes: usize,
    /// The group's first antenna, and the offset of each of its antennas.
    first_antenna: usize,
    offsets: Vec<usize>,
    /// The greatest offset less the least.
    spread: usize,
    /// Each different offset, less the least, in whole vectors and with a mask of the bytes that it applies to.
    /// They are listed by the samples left over, so that all loads are aligned.
    shifts: [Vec<(usize, S::Words)>; size_of::<u32>()],
    /// The samples under one tile, as they arrived.
    unshifted: &'a mut [S::Words],
    /// For the current tile of spectra. See [`RUN`].
    of_runs: &'a mut [Point<S>],
    of_places: &'a mut [Point<S>],
}

impl<'a, S: Simd> Tracker<'a, S> {
    pub fn new(simd: S, op: &Channelize, scratch: &mut Scratch<'a>) -> Option<Self> {
        let (geometry, feed_bytes) = (op.tracking?, op.encoding.bytes());
        let tokens = TILE * geometry.pop + 2 * geometry.max_delay;
        Some(Tracker {
            simd,
            channels: op.channels,
            pop: geometry.pop,
            pols: op.pols,
            feed_bytes,
            first_antenna: 0,
            offsets: Vec::new(),
            spread: 0,
            shifts: Default::default(),
            unshifted: scratch.take((tokens * feed_bytes).div_ceil(size_of::<u32>()) + VECTORS + 2),
            of_runs: scratch.take(op.channels.div_ceil(RUN)),
            of_places: scratch.take(RUN),
        })
    }

    /// Turns to a group, for spectra whose offsets are those of `spectrum`. Returns the least offset and the greatest.
    pub fn start(&mut self, model: &DelayModel, group: usize, spectrum: u64) -> [usize; 2] {
        let count = S::LANES / self.pols;
        self.first_antenna = group * count;
        let antennas = self.first_antenna..model.antennas().min(self.first_antenna + count);
        self.offsets = antennas.map(|antenna| model.offset(antenna, spectrum)).collect();
        let mut distinct = self.offsets.clone();
        distinct.sort_unstable();
        distinct.dedup();
        let mask = |offset: usize| {
            let mut mask = S::Words::zeroed();
            let antennas = bytes_of_mut(&mut mask).chunks_mut(self.pols * self.feed_bytes);
            for (index, bytes) in antennas.enumerate() {
                bytes.fill(if self.offsets.get(index % count) == Some(&offset) { 0xff } else { 0 });
            }
            mask
        };
        let per_vector = size_of::<u32>() / self.feed_bytes;
        self.shifts = std::array::from_fn(|left_over| {
            let offsets = distinct.iter().filter(|&offset| (offset - distinct[0]) % per_vector == left_over);
            offsets.map(|&offset| ((offset - distinct[0]) / per_vector, mask(offset))).collect()
        });
        self.spread = distinct[distinct.len() - 1] - distinct[0];
        [distinct[0], distinct[distinct.len() - 1]]
    }

    /// Like [`Group::gather`], with each antenna moved by its offset. `first` has the least offset in it already.
    /// Unless `is_first_tile`, the last call must have been for the tile before.
    pub fn gather<const BYTES: usize>(
        &mut self,
        samples: &Group,
        first: u64,
        is_first_tile: bool,
        tile: &mut [Samples<S, BYTES>],
        room: &mut [u8],
    ) {
        let Tracker { simd, pop, spread, .. } = *self;
        let (len, kept) = (TILE * pop + spread, if is_first_tile { 0 } else { spread });
        let unshifted = &mut cast_slice_mut(self.unshifted)[..len];
        unshifted.copy_within(len - kept.., 0);
        samples.gather_in_order::<S, BYTES>(simd, first + kept as u64, &mut unshifted[kept..], room);

        simd.enter(
            #[inline(always)]
            || {
                let per_vector = size_of::<u32>() / BYTES;
                let step = VECTORS * per_vector;
                for at in (0..TILE * pop).step_by(step) {
                    let merged = self.merge::<BYTES>(at / per_vector);
                    let merged: &[Sample<S, BYTES>] = cast_slice(&merged);
                    let (row, sample) = (at >> pop.trailing_zeros(), at & (pop - 1));
                    if step <= pop {
                        tile[place(sample)..][..step]
                            .iter_mut()
                            .zip(merged)
                            .for_each(|(to, &from)| to[row] = from);
                        continue;
                    }
                    for (at, &from) in (at..TILE * pop).zip(merged) {
                        tile[at % pop][at / pop] = from;
                    }
                }
            },
        );
    }

    /// Some vectors of samples from number `first` on, with each antenna's taken from its own offset.
    #[inline(always)]
    fn merge<const BYTES: usize>(&self, first: usize) -> [S::Words; VECTORS] {
        let (simd, vector_bytes) = (self.simd, size_of::<S::Words>());
        let mut merged = [S::Words::zeroed(); VECTORS];
        for (left_over, shifts) in self.shifts[..size_of::<u32>() / BYTES].iter().enumerate() {
            let mut part = [S::Words::zeroed(); VECTORS + 1];
            for &(shift, mask) in shifts {
                for (part, &words) in part.iter_mut().zip(&self.unshifted[first + shift..][..VECTORS + 1]) {
                    *part = simd.xor(*part, simd.and(words, mask));
                }
            }
            let part = &bytes_of(&part)[left_over * S::LANES * BYTES..];
            for (merged, words) in merged.iter_mut().zip(part.chunks_exact(vector_bytes)) {
                *merged = simd.xor(*merged, pod_read_unaligned(words));
            }
        }
        merged
    }

    /// Works out the phasors for a tile of spectra.
    pub fn prepare(&mut self, model: &DelayModel, spectra: Range<u64>) {
        let [mut lowest, mut per_channel, mut per_run] = [Point::<S>::zeroed(); 3];
        for (index, spectrum) in spectra.enumerate() {
            for (antenna, &offset) in self.offsets.iter().enumerate() {
                let rotation: Rotation = model.rotation(self.first_antenna + antenna, spectrum, offset);
                let phasors = [rotation.lowest, rotation.per_channel, rotation.per_run];
                for (point, [re, im]) in
                    [&mut lowest, &mut per_channel, &mut per_run].into_iter().zip(phasors)
                {
                    let floats: &mut [f32] = cast_slice_mut(&mut point[index]);
                    for lane in antenna * self.pols..(antenna + 1) * self.pols {
                        (floats[lane], floats[S::LANES + lane]) = (re, im);
                    }
                }
            }
        }
        let simd = self.simd;
        simd.enter(
            #[inline(always)]
            || {
                powers(simd, lowest, &per_run, self.of_runs);
                powers(simd, [[simd.splat(1.0), simd.splat(0.0)]; TILE], &per_channel, self.of_places);
            },
        );
    }

    pub fn rotate(&self, grid: Grid, points: &mut [Point<S>], column: usize) {
        let simd = self.simd;
        simd.enter(
            #[inline(always)]
            || {
                for row in 0..grid.rows {
                    let rank = (row * grid.columns + column) ^ (self.channels / 2);
                    let (of_run, of_place) = (&self.of_runs[rank / RUN], &self.of_places[rank % RUN]);
                    for (spectrum, value) in points[grid.index(row, column)].iter_mut().enumerate() {
                        *value = product(simd, *value, product(simd, of_run[spectrum], of_place[spectrum]));
                    }
                }
            },
        );
    }
}

/// Fills `series` with `next`, then that times `ratio`, and so on.
#[inline(always)]
fn powers<S: Simd>(simd: S, mut next: Point<S>, ratio: &Point<S>, series: &mut [Point<S>]) {
    for term in series {
        *term = next;
        for (next, &ratio) in next.iter_mut().zip(ratio) {
            *next = product(simd, *next, ratio);
        }
    }
}

#[inline(always)]
fn product<S: Simd>(
    simd: S,
    [ar, ai]: Complex<S::Floats>,
    [br, bi]: Complex<S::Floats>,
) -> Complex<S::Floats> {
    [simd.mul_sub(ar, br, simd.mul(ai, bi)), simd.mul_add(ar, bi, simd.mul(ai, br))]
}
