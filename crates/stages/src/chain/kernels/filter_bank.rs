//! `channelize` for a group of antennas and a tile of spectra at a time, all within a core's own cache.

use std::ops::Range;

use bytemuck::{cast_slice, cast_slice_mut};
use retune_graph::Window;
use retune_packing::Strip;

use super::fft::{self, Grid, Line, Point};
use super::prefetch::{Prefetch, draw_near};
use super::samples::{Group, Samples, place};
use super::scratch::Scratch;
use super::simd::{Simd, TILE};
use super::tiles::{Band, row_of};
use super::tracker::Tracker;
use crate::chain::Complex;
use crate::chain::channelize::{Channelize, reversed};
use crate::chain::encoding::Encoding;
use crate::chain::tracking::DelayModel;

/// A tile of spectra of a group of antennas. Channel `c` is in row `c / columns` and column `c % columns`.
pub struct Spectra<'a, S: Simd> {
    pub tile: usize,
    pub grid: Grid,
    pub points: &'a [Point<S>],
}

pub trait SpectraSink<S: Simd> {
    /// Takes a column that has just been finished.
    fn take_column(&mut self, _: S, _: &Spectra<S>, _column: usize, _: &mut Prefetch) {}

    /// Takes the tile once all its columns are finished.
    fn take_tile(&mut self, _: &Spectra<S>) {}
}

pub struct FilterBank<'a, S: Simd> {
    simd: S,
    channels: usize,
    taps: usize,
    encoding: Encoding,
    grid: Grid,
    /// The tiles of samples that one tile of spectra reads, as a ring.
    samples: &'a mut [S::Bytes],
    points: &'a mut [Point<S>],
    /// Where packed samples are unpacked, a page at a time.
    unpacked: &'a mut [u8],
    tracker: Option<Tracker<'a, S>>,
}

/// The coefficients, with the filter in the order of use: `[point][tap]`. Real samples have two for each.
pub struct Filter {
    /// A bound on either part of any spectrum, with room for rounding.
    pub greatest: f64,
    taps: Vec<f32>,
    /// Where a tile keeps the samples of each point.
    places: Vec<usize>,
    twiddles: Vec<Complex<f32>>,
    untangling: Vec<Complex<f32>>,
    pub delays: Option<DelayModel>,
}

impl Filter {
    /// Takes the stage's tables from `tables`.
    pub fn new(op: &Channelize, tables: &mut dyn Iterator<Item = &[u8]>) -> Filter {
        let ((filter, delays), channels) = (op.read_tables(tables), op.channels);
        let pairs =
            (0..channels).flat_map(|point| filter[reversed(point, channels)..].iter().step_by(channels));
        let taps = Vec::from_iter(pairs.flat_map(|pair| &pair[..op.samples_per_tap() / channels]).copied());
        let place = |point| place(reversed(point, channels) * op.encoding.tokens_per_pair());
        // The filter for real samples has been halved.
        let scale = if op.encoding.is_real() { 4.0 } else { 2.0 } * op.encoding.max_magnitude();
        Filter {
            greatest: scale * taps.iter().map(|h| f64::from(h.abs())).sum::<f64>(),
            taps,
            places: (0..channels).map(place).collect(),
            twiddles: op.coefficients().twiddles.clone(),
            untangling: op.coefficients().untangling.clone(),
            delays,
        }
    }
}

/// Roughly how often a tile's filter, FFT and sink let a prefetch take a step.
const STEPS_PER_CHANNEL: f64 = 2.75;

/// How many tiles of samples one tile of spectra reads.
const fn depth(taps: usize) -> usize {
    (taps + TILE - 1).div_ceil(TILE)
}

impl<'a, S: Simd> FilterBank<'a, S> {
    pub fn new(simd: S, op: &Channelize, scratch: &mut Scratch<'a>) -> Self {
        let (Channelize { channels, taps, encoding, .. }, grid) = (op, Grid::new(op.channels));
        FilterBank {
            simd,
            channels: *channels,
            taps: *taps,
            encoding: *encoding,
            grid,
            samples: scratch.take(depth(*taps) * place(op.pop()) * TILE * encoding.bytes()),
            points: scratch.take(grid.len()),
            unpacked: scratch.take(Strip::ROOM),
            tracker: Tracker::new(simd, op, scratch),
        }
    }

    /// Hands `sink` one group's `spectra`, of which the first is in tile 0. Their coarse delays must be the same.
    pub fn run(
        &mut self,
        filter: &Filter,
        window: &Window,
        group: usize,
        spectra: &Range<u64>,
        sink: &mut impl SpectraSink<S>,
    ) {
        let (depth, pop) = (depth(self.taps), self.channels * self.encoding.tokens_per_pair());
        let offsets = self.tracker.as_mut().zip(filter.delays.as_ref());
        let offsets = offsets.map(|(tracker, delays)| tracker.start(delays, group, spectra.start));
        let [least, greatest] = offsets.unwrap_or([0; 2]).map(|offset| offset as u64);
        let tokens =
            spectra.start * pop as u64 + least..(spectra.end + self.taps as u64 - 1) * pop as u64 + greatest;
        let start_of = |tile: usize| tokens.start + (tile * TILE * pop) as u64;
        let tiles = ((spectra.end - spectra.start) as usize).div_ceil(TILE);
        let mut prefetch = Prefetch::default();

        let samples =
            Group::new(window, group * S::LANES..(group + 1) * S::LANES, self.encoding.bytes(), &tokens);
        for newest in 0..tiles + depth - 1 {
            match self.encoding.bytes() {
                1 => self.gather::<1>(&samples, newest, start_of(newest)),
                2 => self.gather::<2>(&samples, newest, start_of(newest)),
                _ => self.gather::<4>(&samples, newest, start_of(newest)),
            }
            let Some(tile) = newest.checked_sub(depth - 1) else { continue };
            let next = start_of(newest + 1) + greatest - least..start_of(newest + 2) + greatest - least;
            let steps = (STEPS_PER_CHANNEL * self.channels as f64) as usize;
            prefetch.plan(steps, |prefetch| samples.prefetch(next, prefetch));
            if let Some((tracker, delays)) = self.tracker.as_mut().zip(filter.delays.as_ref()) {
                let first = spectra.start + (tile * TILE) as u64;
                tracker.prepare(delays, first..first + TILE as u64);
            }
            self.tile(filter, tile, sink, &mut prefetch);
        }
    }

    /// Puts a tile of samples, which begins with token `first`, into the ring.
    fn gather<const BYTES: usize>(&mut self, samples: &Group, tile: usize, first: u64) {
        let pop = self.channels * self.encoding.tokens_per_pair();
        let ring: &mut [Samples<S, BYTES>] = cast_slice_mut(self.samples);
        let slot = &mut ring[tile % depth(self.taps) * place(pop)..][..place(pop)];
        match &mut self.tracker {
            Some(tracker) => tracker.gather(samples, first, tile == 0, slot, self.unpacked),
            None => self.simd.enter(
                #[inline(always)]
                || samples.gather::<S, BYTES>(first, pop, slot, self.unpacked),
            ),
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
        for row in 0..grid.rows {
            self.filter_row(filter, tile, row, prefetch);
            self.transform(filter, grid.row(row), prefetch);
        }
        let is_real = self.encoding.is_real();
        for column in 0..if is_real { grid.columns / 2 + 1 } else { grid.columns } {
            // Real samples need the column with the opposite frequencies at the same time.
            let both = [column, if is_real { (grid.columns - column) % grid.columns } else { column }];
            let columns = &both[..if both[0] == both[1] { 1 } else { 2 }];
            for &column in columns {
                self.transform(filter, grid.column(column), prefetch);
            }
            if is_real {
                fft::untangle(simd, grid, self.points, column, &filter.untangling);
            }
            for &column in columns {
                if let Some(tracker) = &self.tracker {
                    tracker.rotate(grid, self.points, column);
                }
                sink.take_column(simd, &Spectra { tile, grid, points: self.points }, column, prefetch);
            }
        }
        sink.take_tile(&Spectra { tile, grid, points: self.points });
    }

    fn transform(&mut self, filter: &Filter, line: Line, prefetch: &mut Prefetch) {
        let simd = self.simd;
        simd.enter(
            #[inline(always)]
            || fft::transform(simd, self.points, line, &filter.twiddles, prefetch),
        )
    }

    /// Each encoding gets code of its own, which is unrolled for the usual counts of taps.
    fn filter_row(&mut self, filter: &Filter, tile: usize, row: usize, prefetch: &mut Prefetch) {
        macro_rules! by_encoding {
            ($($name:ident: $bytes:literal),*) => {
                match self.encoding {$(
                    Encoding::$name => self.simd.enter(
                        #[inline(always)]
                        || match self.taps {
                            4 => self.filter_as::<$bytes>(Encoding::$name, filter, 4, tile, row, prefetch),
                            8 => self.filter_as::<$bytes>(Encoding::$name, filter, 8, tile, row, prefetch),
                            taps => self.filter_as::<$bytes>(Encoding::$name, filter, taps, tile, row, prefetch),
                        },
                    ),
                )*}
            };
        }
        by_encoding!(Ci4: 1, Ci8: 2, Ci16: 4, I4: 1, I8: 1, I16: 2)
    }

    #[inline(always)]
    fn filter_as<const BYTES: usize>(
        &mut self,
        encoding: Encoding,
        filter: &Filter,
        taps: usize,
        tile: usize,
        row: usize,
        prefetch: &mut Prefetch,
    ) {
        let FilterBank { simd, channels, grid, .. } = *self;
        let (tokens, per_tap) = (encoding.tokens_per_pair(), if encoding.is_real() { 2 } else { 1 });
        let (depth, slot_len) = (depth(taps), place(channels * tokens));
        let ring: &[Samples<S, BYTES>] = cast_slice(self.samples);
        let oldest = tile % depth;
        // A division here would be done for every point.
        let wrapped = |slot: usize| if slot < depth { slot } else { slot - depth };
        let slot = |age: usize| &ring[wrapped(oldest + age) * slot_len..][..slot_len];
        let points = &mut self.points[grid.index(row, 0)..][..grid.columns];
        let coefficients = filter.taps[row * grid.columns * taps * per_tap..].chunks_exact(taps * per_tap);
        let places = &filter.places[row * grid.columns..];
        for (column, (point, coefficients)) in points.iter_mut().zip(coefficients).enumerate() {
            prefetch.step();
            let at = places[column];
            // The processor cannot foresee reads in bit-reversed order.
            if let Some(&later) = places.get(column + 2) {
                for age in 0..depth {
                    (0..tokens).for_each(|token| draw_near(slot(age).as_ptr().wrapping_add(later + token)));
                }
            }
            let mut sums = [[simd.splat(0.0); 2]; TILE];
            for age in 0..depth {
                let (first, last) = (&slot(age)[at], &slot(age)[at + tokens - 1]);
                for row in 0..TILE {
                    let x = decode(simd, encoding, &first[row], &last[row]);
                    for (spectrum, sums) in sums.iter_mut().enumerate() {
                        let tap = (age * TILE + row).wrapping_sub(spectrum);
                        if tap < taps {
                            let h = [coefficients[tap * per_tap], coefficients[(tap + 1) * per_tap - 1]];
                            let h = [simd.splat(h[0]), simd.splat(h[1])];
                            *sums = [simd.mul_add(h[0], x[0], sums[0]), simd.mul_add(h[1], x[1], sums[1])];
                        }
                    }
                }
            }
            for (point, sums) in point.iter_mut().zip(sums) {
                *point =
                    if matches!(encoding, Encoding::Ci8 | Encoding::Ci16) { simd.unzip(sums) } else { sums };
            }
        }
    }
}

/// Each lane's pair of numbers, from the first token that holds it and the last. `ci8` and `ci16` stay interleaved,
/// since their parts are filtered alike and there are fewer sums to unzip than samples.
#[inline(always)]
fn decode<S: Simd>(simd: S, encoding: Encoding, first: &[S::Bytes], last: &[S::Bytes]) -> [S::Floats; 2] {
    match encoding {
        Encoding::Ci4 | Encoding::I4 => simd.floats_of_nibbles(&first[0]),
        Encoding::Ci8 => [simd.floats_of(&first[0]), simd.floats_of(&first[1])],
        Encoding::Ci16 => {
            [simd.floats_of_halves([first[0], first[1]]), simd.floats_of_halves([first[2], first[3]])]
        }
        Encoding::I8 => [simd.floats_of(&first[0]), simd.floats_of(&last[0])],
        Encoding::I16 => {
            [simd.floats_of_halves([first[0], first[1]]), simd.floats_of_halves([last[0], last[1]])]
        }
    }
}

/// Writes spectra as `channelize`'s own tokens.
pub struct SpectraWriter<'a> {
    /// A row for each spectrum, with the group's antennas.
    pub tokens: Band<'a, Complex<f32>>,
}

impl<S: Simd> SpectraSink<S> for SpectraWriter<'_> {
    /// Only whole rows of the grid make long enough stretches of a token.
    fn take_tile(&mut self, spectra: &Spectra<S>) {
        let Spectra { tile, grid, points } = *spectra;
        let channels = grid.rows * grid.columns;
        for row in 0..grid.rows {
            let points = &points[grid.index(row, 0)..][..grid.columns];
            for (spectrum, token) in (0..TILE).zip(tile * TILE..self.tokens.nrows()) {
                for (lane, antenna) in row_of(&mut self.tokens, token).chunks_mut(channels).enumerate() {
                    for (value, point) in antenna[row * grid.columns..].iter_mut().zip(points) {
                        let floats: &[f32] = cast_slice(&point[spectrum]);
                        *value = [floats[lane], floats[S::LANES + lane]];
                    }
                }
            }
        }
    }
}
