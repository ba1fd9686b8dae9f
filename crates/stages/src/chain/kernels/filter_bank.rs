//! `channelize` for a group of antennas and a tile of spectra at a time, all within a core's own cache.

use std::ops::Range;

use retune_graph::Window;
use retune_packing::Strip;

use super::fft::{self, Grid, Point};
use super::prefetch::{Prefetch, draw_near};
use super::samples::{Group, Samples, place};
use super::scratch::Scratch;
use super::simd::{Simd, TILE};
use super::tiles::{Band, row_of};
use crate::chain::Complex;
use crate::chain::channelize::{Coefficients, reversed};

/// A tile of spectra of a group of antennas. Channel `c` is in row `c / columns` and column `c % columns`.
pub struct Spectra<'a, S: Simd> {
    pub tile: usize,
    pub grid: Grid,
    pub points: &'a [Point<S>],
}

pub trait SpectraSink<S: Simd> {
    /// Takes a column that has just been finished. Columns come in order.
    fn take(&mut self, simd: S, spectra: &Spectra<S>, column: usize, prefetch: &mut Prefetch);
}

pub struct FilterBank<'a, S: Simd> {
    simd: S,
    channels: usize,
    taps: usize,
    grid: Grid,
    /// The tiles of samples that one tile of spectra reads, as a ring.
    samples: &'a mut [Samples<S>],
    points: &'a mut [Point<S>],
    /// Where packed samples are unpacked, a page at a time.
    unpacked: &'a mut [u8],
}

/// The coefficients, with the filter in the order of use: `[point][tap]`.
pub struct Filter {
    /// A bound on either part of any spectrum, with room for rounding.
    pub greatest: f64,
    taps: Vec<f32>,
    /// Where a tile keeps the samples of each point.
    places: Vec<usize>,
    twiddles: Vec<Complex<f32>>,
}

impl Filter {
    pub fn new(coefficients: &Coefficients) -> Filter {
        let Coefficients { channels, filter, twiddles } = coefficients;
        let taps =
            (0..*channels).flat_map(|point| filter[reversed(point, *channels)..].iter().step_by(*channels));
        let places = (0..*channels).map(|point| place(reversed(point, *channels))).collect();
        let greatest = 2.0 * 128.0 * filter.iter().map(|h| f64::from(h.abs())).sum::<f64>();
        Filter { greatest, taps: taps.copied().collect(), places, twiddles: twiddles.clone() }
    }
}

/// Roughly how often a tile's filter, FFT and sink let a prefetch take a step.
const STEPS_PER_CHANNEL: f64 = 2.75;

/// How many tiles of samples one tile of spectra reads.
const fn depth(taps: usize) -> usize {
    (taps + TILE - 1).div_ceil(TILE)
}

impl<'a, S: Simd> FilterBank<'a, S> {
    pub fn new(simd: S, channels: usize, taps: usize, scratch: &mut Scratch<'a>) -> Self {
        let grid = Grid::new(channels);
        let (samples, points) = (scratch.take(depth(taps) * place(channels)), scratch.take(grid.len()));
        FilterBank { simd, channels, taps, grid, samples, points, unpacked: scratch.take(Strip::ROOM) }
    }

    /// Hands `sink` one group's `spectra`, of which the first is in tile 0.
    pub fn run(
        &mut self,
        filter: &Filter,
        window: &Window,
        group: usize,
        spectra: &Range<u64>,
        sink: &mut impl SpectraSink<S>,
    ) {
        let (simd, channels, depth) = (self.simd, self.channels, depth(self.taps));
        let tokens = spectra.start * channels as u64..(spectra.end + self.taps as u64 - 1) * channels as u64;
        let start_of = |tile: usize| tokens.start + (tile * TILE * channels) as u64;
        let (tiles, slot_len) = (((spectra.end - spectra.start) as usize).div_ceil(TILE), place(channels));
        let mut prefetch = Prefetch::default();

        let samples = Group::new(window, group * S::LANES..(group + 1) * S::LANES, &tokens);
        for newest in 0..tiles + depth - 1 {
            let slot = &mut self.samples[newest % depth * slot_len..][..slot_len];
            simd.enter(
                #[inline(always)]
                || samples.gather::<S>(start_of(newest), channels, slot, self.unpacked),
            );
            let Some(tile) = newest.checked_sub(depth - 1) else { continue };
            let next = start_of(newest + 1)..start_of(newest + 2);
            let steps = (STEPS_PER_CHANNEL * channels as f64) as usize;
            prefetch.plan(steps, |prefetch| samples.prefetch(next, prefetch));
            self.tile(filter, tile, sink, &mut prefetch);
        }
    }

    fn tile(
        &mut self,
        filter: &Filter,
        tile: usize,
        sink: &mut impl SpectraSink<S>,
        prefetch: &mut Prefetch,
    ) {
        let FilterBank { simd, grid, .. } = *self;
        let transform = |points: &mut [Point<S>], line, prefetch: &mut Prefetch| {
            simd.enter(
                #[inline(always)]
                || fft::transform(simd, points, line, &filter.twiddles, prefetch),
            )
        };
        for row in 0..grid.rows {
            // The usual counts of taps get unrolled code.
            simd.enter(
                #[inline(always)]
                || match self.taps {
                    4 => self.filter_row(filter, 4, tile, row, prefetch),
                    8 => self.filter_row(filter, 8, tile, row, prefetch),
                    taps => self.filter_row(filter, taps, tile, row, prefetch),
                },
            );
            transform(self.points, grid.row(row), prefetch);
        }
        for column in 0..grid.columns {
            transform(self.points, grid.column(column), prefetch);
            sink.take(simd, &Spectra { tile, grid, points: self.points }, column, prefetch);
        }
    }

    #[inline(always)]
    fn filter_row(&mut self, filter: &Filter, taps: usize, tile: usize, row: usize, prefetch: &mut Prefetch) {
        let FilterBank { simd, channels, grid, .. } = *self;
        let (depth, slot_len) = (depth(taps), place(channels));
        let ring = &*self.samples;
        let oldest = tile % depth;
        // A division here would be done for every point.
        let wrapped = |slot: usize| if slot < depth { slot } else { slot - depth };
        let slot = |age: usize| &ring[wrapped(oldest + age) * slot_len..][..slot_len];
        let points = &mut self.points[grid.index(row, 0)..][..grid.columns];
        let coefficients = filter.taps[row * grid.columns * taps..].chunks_exact(taps);
        let places = &filter.places[row * grid.columns..];
        for (column, (point, coefficients)) in points.iter_mut().zip(coefficients).enumerate() {
            prefetch.step();
            let at = places[column];
            // The processor cannot foresee reads in bit-reversed order.
            if let Some(&later) = places.get(column + 2) {
                (0..depth).for_each(|age| draw_near(slot(age).as_ptr().wrapping_add(later)));
            }
            let mut sums = [[simd.splat(0.0); 2]; TILE];
            for age in 0..depth {
                for (row, [low, high]) in slot(age)[at].iter().enumerate() {
                    let x = [simd.floats_of(low), simd.floats_of(high)];
                    for (spectrum, sums) in sums.iter_mut().enumerate() {
                        if let Some(&h) = coefficients.get((age * TILE + row).wrapping_sub(spectrum)) {
                            let h = simd.splat(h);
                            *sums = [simd.mul_add(h, x[0], sums[0]), simd.mul_add(h, x[1], sums[1])];
                        }
                    }
                }
            }
            for (point, sums) in point.iter_mut().zip(sums) {
                *point = simd.unzip(sums);
            }
        }
    }
}

/// Writes spectra as `channelize`'s own tokens.
pub struct SpectraWriter<'a> {
    /// A row for each spectrum, with the group's antennas.
    pub tokens: Band<'a, Complex<f32>>,
}

impl<S: Simd> SpectraSink<S> for SpectraWriter<'_> {
    fn take(&mut self, _: S, spectra: &Spectra<S>, column: usize, _: &mut Prefetch) {
        let Spectra { tile, grid, points } = *spectra;
        // Only whole rows of the grid make long enough stretches of a token.
        if column + 1 < grid.columns {
            return;
        }
        let channels = grid.rows * grid.columns;
        for row in 0..grid.rows {
            let points = &points[grid.index(row, 0)..][..grid.columns];
            for (spectrum, token) in (0..TILE).zip(tile * TILE..self.tokens.nrows()) {
                for (lane, antenna) in row_of(&mut self.tokens, token).chunks_mut(channels).enumerate() {
                    for (value, point) in antenna[row * grid.columns..].iter_mut().zip(points) {
                        let floats: &[f32] = bytemuck::cast_slice(&point[spectrum]);
                        *value = [floats[lane], floats[S::LANES + lane]];
                    }
                }
            }
        }
    }
}
