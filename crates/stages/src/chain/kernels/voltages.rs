//! Voltages on their way from the filter bank, which works antenna by antenna, to the beamformer, which works
//! channel by channel. This is the corner turn, and the only result of the chain that passes through memory.
//!
//! The beamformer takes the two polarisations of a tile of spectra for two tiles.

use std::array::from_fn;

use bytemuck::{Pod, Zeroable, cast, cast_slice, cast_slice_mut};
use ndarray::ArrayViewMut3;

use super::prefetch::Prefetch;
use super::product::Column;
use super::scratch::Scratch;
use super::simd::{QUAD, Simd, TILE};
use super::tiles::{Abandoned, Band, Sharers, matrix};
use super::transpose::transpose;
use crate::chain::Complex;

/// The spectra that the filter bank makes together. One part of a quad's voltages for them fills a cache line.
pub const RUN: usize = 16;

/// The tiles of spectra in a whole [`Line`].
pub const LINE_TILES: usize = RUN / TILE;

/// A word of voltages for each spectrum of a run.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub struct Line([Column; LINE_TILES]);

/// One channel of a run of spectra, in one polarisation of a quad of antennas.
pub type Record = Complex<Line>;

/// Few enough channels that their records stay in the nearest cache during a transposition.
const STRETCH: usize = 64;

pub struct Voltages<'a> {
    antennas: usize,
    pols: usize,
    channels: usize,
    /// Each channel's slot, so that the filter bank can write in its own order. If empty, it is the channel.
    slots: &'a [usize],
    /// `[run][quad][pol][slot]`, with a spare slot so that one channel's records spread over cache sets.
    records: &'a mut [Record],
    /// How many tiles of each line are stored. If that is under [`LINE_TILES`], the records are shorter than their
    /// type, and [`Voltages::record`] may not be used.
    line_tiles: usize,
}

impl<'a> Voltages<'a> {
    pub fn new(
        [antennas, pols, channels]: [usize; 3],
        spectra: usize,
        line_tiles: usize,
        slots: &'a [usize],
        scratch: &mut Scratch<'a>,
    ) -> Self {
        let records = spectra.div_ceil(RUN) * antennas.div_ceil(QUAD) * pols * (channels + 1);
        let records = scratch.take((records * line_tiles).div_ceil(LINE_TILES));
        Voltages { antennas, pols, channels, slots, records, line_tiles }
    }

    pub fn line_tiles(&self) -> usize {
        self.line_tiles
    }

    #[inline(always)]
    fn quads(&self) -> usize {
        self.antennas.div_ceil(QUAD)
    }

    #[inline(always)]
    pub fn channels(&self) -> usize {
        self.channels
    }

    #[inline(always)]
    fn slot(&self, channel: usize) -> usize {
        self.slots.get(channel).copied().unwrap_or(channel)
    }

    #[inline(always)]
    pub fn record(&self, run: usize, quad: usize, pol: usize, channel: usize) -> &Record {
        &self.records[self.start(run, quad, pol) + self.slot(channel)]
    }

    /// Where the first slot is.
    #[inline(always)]
    fn start(&self, run: usize, quad: usize, pol: usize) -> usize {
        ((run * self.quads() + quad) * self.pols + pol) * (self.channels + 1)
    }

    /// All that is stored from one part of one tile of a record on.
    #[inline(always)]
    fn columns_from(&self, record: usize, part: usize, tile: usize) -> &[Column] {
        // A tile beyond the last spectrum may hold anything.
        let within = (tile % LINE_TILES).min(self.line_tiles - 1);
        &cast_slice(self.records)[(2 * record + part) * self.line_tiles + within..]
    }

    /// How many rows the beamformer has for this many spectra. See [`row`].
    pub fn rows(pols: usize, spectra: usize) -> usize {
        if pols == 1 { spectra } else { pols * spectra.next_multiple_of(TILE) }
    }

    /// Copies a channel's first `tiles` to the start of `parts`, as `[tile][quad]`, and returns that much of them.
    #[allow(unsafe_code)] // A bounds check for each load would take longer than the load.
    pub fn gather<'p, S: Simd>(
        &self,
        simd: S,
        channel: usize,
        tiles: usize,
        quads: usize,
        parts: Complex<&'p mut [Column]>,
    ) -> Complex<&'p mut [Column]> {
        let [re, im] = parts.map(|part| &mut part[..tiles * quads]);
        let (used, stride) = (self.quads(), self.start(0, 1, 0) * 2 * self.line_tiles);
        simd.enter(
            #[inline(always)]
            || {
                let together = S::LANES / TILE;
                for (part, columns) in [&mut *re, &mut *im].into_iter().enumerate() {
                    for (index, columns) in columns.chunks_mut(quads).enumerate() {
                        let (tile, pol) = (index >> (self.pols - 1), index & (self.pols - 1));
                        let record = self.start(tile / LINE_TILES, 0, pol) + self.slot(channel);
                        let stored = self.columns_from(record, part, tile);
                        let (stored, whole) = (&stored[..=(used - 1) * stride], used / together * together);
                        for (vector, words) in cast_slice_mut(&mut columns[..whole]).iter_mut().enumerate() {
                            // SAFETY: `stored` reaches to the last quad's column.
                            *words = unsafe {
                                let first = stored.as_ptr().add(vector * together * stride);
                                simd.load_segments(first.cast(), stride * size_of::<Column>())
                            };
                        }
                        for (quad, column) in (whole..).zip(&mut columns[whole..]) {
                            *column = stored.get(quad * stride).copied().unwrap_or_default();
                        }
                    }
                }
            },
        );
        [re, im]
    }

    pub fn prefetch(&self, tiles: usize, channel: usize, prefetch: &mut Prefetch) {
        let (bytes, runs) =
            (2 * self.line_tiles * size_of::<Column>(), (tiles / self.pols * TILE).div_ceil(RUN));
        let count = runs * self.quads() * self.pols;
        prefetch.strided(
            self.columns_from(self.slot(channel), 0, 0).as_ptr(),
            bytes,
            (self.channels + 1) * bytes,
            count,
        );
    }

    /// A row for each run of spectra. Each polarisation of each quad has a band of it.
    pub fn by_run(&mut self) -> Band<'_, Column> {
        let (width, columns) = (self.start(1, 0, 0) * 2 * self.line_tiles, cast_slice_mut(self.records));
        let used = columns.len() / width * width;
        matrix(&mut columns[..used], width)
    }

    /// The records as `[run][quad and pol][slot]`. `N` must be [`Voltages::line_tiles`].
    pub fn by_quad<const N: usize>(&mut self) -> ArrayViewMut3<'_, Complex<[Column; N]>> {
        let runs = self.records.len() * (LINE_TILES / N) / self.start(1, 0, 0);
        let shape = (runs, self.quads() * self.pols, self.channels + 1);
        let lines = cast_slice_mut::<_, Column>(self.records).as_chunks_mut().0;
        ArrayViewMut3::from_shape(shape, lines.as_chunks_mut().0).expect("whole runs")
    }

    /// Writes a filter bank's first spectra as `correct`'s own tokens, as many as fit.
    pub fn write(
        &self,
        simd: impl Simd,
        tokens: &mut [Complex<u8>],
        sharers: &mut Sharers,
    ) -> Result<(), Abandoned> {
        let tiles = tokens.chunks_mut(TILE * self.antennas * self.pols * self.channels).enumerate();
        sharers.share(tiles, |tiles, _, poll| {
            for (tile, tokens) in tiles {
                poll.check()?;
                self.write_tile(simd, tile, tokens);
            }
            Ok(())
        })
    }

    fn write_tile(&self, simd: impl Simd, tile: usize, tokens: &mut [Complex<u8>]) {
        const BYTES: usize = size_of::<Column>();
        let Voltages { antennas, pols, channels, .. } = *self;
        let (mut by_channel, mut by_byte) = ([[[0u8; 2]; BYTES]; STRETCH], [[[0u8; 2]; STRETCH]; BYTES]);
        for (quad, pol) in (0..self.quads() * pols).map(|at| (at / pols, at % pols)) {
            let first = self.start(tile / LINE_TILES, quad, pol);
            let parts = [0, 1].map(|part| self.columns_from(first, part, tile));
            for (stretch, slots) in self.slots.chunks(STRETCH).enumerate() {
                for (voltages, &slot) in by_channel.iter_mut().zip(slots) {
                    let [re, im] = parts.map(|part| part[2 * slot * self.line_tiles]);
                    let (re, im): ([u8; BYTES], [u8; BYTES]) = (cast(re), cast(im));
                    let pairs: [u16; BYTES] = from_fn(|byte| u16::from(re[byte]) | u16::from(im[byte]) << 8);
                    *voltages = cast(pairs);
                }
                let (from, to) = (cast_slice(&by_channel), cast_slice_mut(&mut by_byte));
                transpose(simd, [slots.len(), BYTES, 2], (from, 2 * BYTES), (to, 2 * STRETCH));
                for (spectrum, token) in tokens.chunks_mut(antennas * pols * channels).enumerate() {
                    for antenna in quad * QUAD..antennas.min((quad + 1) * QUAD) {
                        let voltages = &mut token[(antenna * pols + pol) * channels + stretch * STRETCH..];
                        let byte = spectrum * QUAD + antenna % QUAD;
                        voltages[..slots.len()].copy_from_slice(&by_byte[byte][..slots.len()]);
                    }
                }
            }
        }
    }
}

/// Fills the first tiles of a line. `by_lane` has a vector of spectra for each lane, and so on for later spectra.
#[inline(always)]
pub fn fill_short_line<S: Simd>(line: &mut [Column], by_lane: &[S::Floats; RUN], lane: usize) {
    for (spectrum, column) in (0..).step_by(TILE).zip(line) {
        let words = &by_lane[spectrum / S::LANES * S::LANES + lane];
        *column = cast_slice(std::slice::from_ref(words))[spectrum % S::LANES / TILE];
    }
}

/// The beamformer's row for one polarisation of a spectrum.
#[inline(always)]
pub fn row(pols: usize, spectrum: usize, pol: usize) -> usize {
    (spectrum / TILE * pols + pol) * TILE + spectrum % TILE
}
