//! Voltages on their way from the filter bank, which works antenna by antenna, to the beamformer, which works
//! channel by channel. This is the corner turn, and the only result of the chain that passes through memory.
//!
//! The filter bank takes the two polarisations of an antenna for two antennas. The beamformer takes them for two
//! tiles of spectra, so they are parted as it loads them.

use std::ops::Range;

use bytemuck::{Zeroable, bytes_of, bytes_of_mut, cast_slice, cast_slice_mut};
use retune_buffer::Buffer;
use retune_graph::{Name, Window, gather};

use super::fft::Grid;
use super::filter_bank::{Spectra, SpectraSink};
use super::prefetch::Prefetch;
use super::product::Column;
use super::scratch::Scratch;
use super::simd::{QUAD, Simd, TILE};
use super::tiles::{Abandoned, Band, Sharers, matrix, row_of};
use crate::chain::Complex;

/// One channel of a tile of spectra of a group of antennas. Each part is `[quad][spectrum][antenna]`.
pub type Record<S> = Complex<<S as Simd>::Words>;

/// Few enough channels that their records stay in the nearest cache during a transposition.
const STRETCH: usize = 64;

pub struct Voltages<'a, S: Simd> {
    /// Counting each polarisation as one.
    antennas: usize,
    pols: usize,
    channels: usize,
    /// `[tile][group][channel]`, with a spare channel so that one channel's records spread over cache sets.
    records: &'a mut [Record<S>],
}

impl<'a, S: Simd> Voltages<'a, S> {
    pub fn new(
        antennas: usize,
        pols: usize,
        channels: usize,
        spectra: usize,
        scratch: &mut Scratch<'a>,
    ) -> Self {
        let antennas = antennas * pols;
        let records = spectra.div_ceil(TILE) * antennas.div_ceil(S::LANES) * (channels + 1);
        Voltages { antennas, pols, channels, records: scratch.take(records) }
    }

    /// What each core needs to [`Voltages::read`]: one tile of one group, as `[spectrum][antenna][channel]`.
    pub fn staging<'s>(channels: usize, scratch: &mut Scratch<'s>) -> &'s mut [Complex<u8>] {
        scratch.take(TILE * S::LANES * channels)
    }

    #[inline(always)]
    fn groups(&self) -> usize {
        self.antennas.div_ceil(S::LANES)
    }

    #[inline(always)]
    fn span(&self, tile: usize, group: usize) -> Range<usize> {
        let start = (tile * self.groups() + group) * (self.channels + 1);
        start..start + self.channels
    }

    /// How many rows the beamformer has for this many spectra. See [`row`].
    pub fn rows(pols: usize, spectra: usize) -> usize {
        if pols == 1 { spectra } else { pols * spectra.next_multiple_of(TILE) }
    }

    /// What a tile of the beamformer's rows is made from, for each group in turn.
    #[inline(always)]
    pub fn stored(&self, tile: usize, channel: usize) -> impl Iterator<Item = &Record<S>> {
        let first = self.span(tile >> (self.pols - 1), 0).start + channel;
        (0..self.groups()).map(move |group| &self.records[first + group * (self.channels + 1)])
    }

    /// Fills the real and imaginary parts of a tile of the beamformer's rows, with `bias` added to each byte by
    /// exclusive or. With two polarisations, antennas come in the order of [`antenna_in_lane`].
    #[inline(always)]
    pub fn load(
        &self,
        simd: S,
        tile: usize,
        channel: usize,
        bias: S::Words,
        [re, im]: Complex<&mut [S::Words]>,
    ) {
        let (parts, mut records) = (re.iter_mut().zip(im), self.stored(tile, channel));
        if self.pols == 1 {
            for ((re, im), record) in parts.zip(records) {
                (*re, *im) = (simd.xor(record[0], bias), simd.xor(record[1], bias));
            }
            return;
        }
        let (even_bytes, odd_bytes) = (simd.splat_word(0x00ff_00ff), simd.splat_word(!0x00ff_00ff));
        for (re, im) in parts {
            let Some(first) = records.next() else { break };
            let second = records.next().unwrap_or(first);
            for (part, to) in [re, im].into_iter().enumerate() {
                let (even, odd) = match tile % 2 {
                    0 => (first[part], simd.byte_up(second[part])),
                    _ => (simd.byte_down(first[part]), second[part]),
                };
                *to = simd.xor(simd.xor(simd.and(even, even_bytes), simd.and(odd, odd_bytes)), bias);
            }
        }
    }

    /// Copies a channel's first `tiles` to the start of `parts`, as `[tile][quad]`, and returns that much of them.
    pub fn gather<'p>(
        &self,
        simd: S,
        channel: usize,
        tiles: usize,
        quads: usize,
        parts: &'p mut Complex<&mut [Column]>,
    ) -> Complex<&'p [Column]> {
        let [re, im] = parts.each_mut().map(|part| &mut part[..tiles * quads]);
        simd.enter(
            #[inline(always)]
            || {
                for (tile, (re, im)) in re.chunks_mut(quads).zip(im.chunks_mut(quads)).enumerate() {
                    let [re, im]: Complex<&mut [S::Words]> = [cast_slice_mut(re), cast_slice_mut(im)];
                    let used = self.groups().div_ceil(self.pols);
                    re[used..].fill(Zeroable::zeroed());
                    im[used..].fill(Zeroable::zeroed());
                    self.load(simd, tile, channel, Zeroable::zeroed(), [re, im]);
                }
            },
        );
        [re, im]
    }

    pub fn prefetch(&self, tiles: usize, channel: usize, prefetch: &mut Prefetch) {
        let stride = (self.channels + 1) * size_of::<Record<S>>();
        prefetch.strided(
            &raw const self.records[channel],
            size_of::<Record<S>>(),
            stride,
            tiles / self.pols * self.groups(),
        );
    }

    /// A row for each tile of spectra. Each group has a band of it.
    pub fn by_tile(&mut self) -> Band<'_, Record<S>> {
        let columns = self.groups() * (self.channels + 1);
        matrix(self.records, columns)
    }

    /// Takes `spectra` from a stream of voltages.
    pub fn read(
        &mut self,
        simd: S,
        window: &Window,
        spectra: Range<u64>,
        sharers: &mut Sharers,
    ) -> Result<(), Abandoned> {
        let (channels, groups, all) = (self.channels, self.groups(), &window.name.region.0[0]);
        let (pols, in_group) = (self.pols, S::LANES / self.pols);
        let count = ((spectra.end - spectra.start) as usize).div_ceil(TILE) * groups;
        sharers.share(
            self.records.chunks_mut(channels + 1).take(count).enumerate(),
            |tiles, scratch, poll| {
                let staging = Self::staging(channels, scratch);
                for (index, records) in tiles {
                    poll.check()?;
                    let first = spectra.start + (index / groups * TILE) as u64;
                    let antenna = all.start + index % groups * in_group;
                    let mut name =
                        Name { tokens: first..spectra.end.min(first + TILE as u64), ..window.name.clone() };
                    name.region.0[0] = antenna..all.end.min(antenna + in_group);
                    gather(window.parts, &name, staging[..name.elements()].as_flattened_mut());
                    let antennas = name.region.0[0].len() * pols;
                    simd.enter(
                        #[inline(always)]
                        || {
                            for (stretch, records) in records[..channels].chunks_mut(STRETCH).enumerate() {
                                for word in 0..S::LANES {
                                    // Rows past a ragged edge are other rows' voltages. They meet no weight.
                                    let row = word % TILE * antennas + word / TILE * QUAD;
                                    let rows = &staging[row * channels + stretch * STRETCH..];
                                    pack::<S>(rows, channels, records, word);
                                }
                            }
                        },
                    );
                }
                Ok(())
            },
        )
    }

    /// Writes the first spectra as `correct`'s own tokens, as many as fit.
    pub fn write(&self, tokens: &mut [Complex<u8>], sharers: &mut Sharers) -> Result<(), Abandoned> {
        let tiles = tokens.chunks_mut(TILE * self.antennas * self.channels).enumerate();
        sharers.share(tiles, |tiles, _, poll| {
            for (tile, tokens) in tiles {
                poll.check()?;
                self.write_tile(tile, tokens);
            }
            Ok(())
        })
    }

    fn write_tile(&self, tile: usize, tokens: &mut [Complex<u8>]) {
        let channels = self.channels;
        for group in 0..self.groups() {
            for (stretch, records) in self.records[self.span(tile, group)].chunks(STRETCH).enumerate() {
                for (spectrum, token) in tokens.chunks_mut(self.antennas * channels).enumerate() {
                    let antennas = token[group * S::LANES * channels..].chunks_mut(channels);
                    for (lane, antenna) in (0..S::LANES).zip(antennas) {
                        let byte = (lane / QUAD * TILE + spectrum) * QUAD + lane % QUAD;
                        for (voltage, [re, im]) in antenna[stretch * STRETCH..].iter_mut().zip(records) {
                            *voltage = [bytes_of(re)[byte], bytes_of(im)[byte]];
                        }
                    }
                }
            }
        }
    }
}

/// The beamformer's row for one polarisation of a spectrum.
#[inline(always)]
pub fn row(pols: usize, spectrum: usize, pol: usize) -> usize {
    (spectrum / TILE * pols + pol) * TILE + spectrum % TILE
}

/// Which of a group of antennas [`Voltages::load`] puts in a lane, if there are two polarisations.
pub fn antenna_in_lane<S: Simd>(lane: usize) -> usize {
    lane % 2 * S::LANES / 2 + lane / 2
}

/// Fills one word of both parts of each record, from a quad of rows that are `stride` apart.
#[inline(always)]
fn pack<S: Simd>(rows: &[Complex<u8>], stride: usize, records: &mut [Record<S>], word: usize) {
    let mut words = [[0u32; STRETCH]; 2];
    for antenna in 0..QUAD {
        for (channel, &voltage) in rows[antenna * stride..][..records.len().min(STRETCH)].iter().enumerate() {
            let voltage = u32::from(u16::from_le_bytes(voltage));
            words[0][channel] |= (voltage & 0xff) << (8 * antenna);
            words[1][channel] |= (voltage >> 8) << (8 * antenna);
        }
    }
    for (record, (re, im)) in records.iter_mut().zip(words[0].iter().zip(&words[1])) {
        let record: &mut [u32] = cast_slice_mut(record);
        (record[word], record[S::LANES + word]) = (*re, *im);
    }
}

/// The gains as vectors, in the order of use: `[group][column][row]`. Lanes past the last antenna are zero.
pub struct Gains {
    vectors: Buffer,
    /// Whether some product could be NaN or too large for a word.
    wild: bool,
}

impl Gains {
    pub fn bytes<S: Simd>(antennas: usize, channels: usize) -> usize {
        antennas.div_ceil(S::LANES) * channels * size_of::<Complex<S::Floats>>()
    }

    /// No part of a spectrum is further from zero than `greatest`.
    pub fn new<S: Simd>(table: &[u8], antennas: usize, channels: usize, greatest: f64) -> Gains {
        let mut buffer = Buffer::zeroed(Gains::bytes::<S>(antennas, channels));
        let vectors: &mut [Complex<S::Floats>] = cast_slice_mut(&mut buffer);
        let (gains, grid): (&[Complex<[u8; 4]>], _) = (cast_slice(table), Grid::new(channels));
        for (antenna, gains) in gains.chunks(channels).enumerate() {
            for (channel, gain) in gains.iter().enumerate() {
                let place = channel % grid.columns * grid.rows + channel / grid.columns;
                let vector = &mut vectors[antenna / S::LANES * channels + place];
                for (part, gain) in vector.iter_mut().zip(gain) {
                    bytes_of_mut(part).as_chunks_mut().0[antenna % S::LANES] = *gain;
                }
            }
        }
        let tame =
            |&part: &[u8; 4]| 2.0 * greatest * f64::from(f32::from_le_bytes(part).abs()) < f64::from(1 << 30);
        Gains { vectors: buffer, wild: !gains.as_flattened().iter().all(tame) }
    }
}

/// `correct` for one group, as the last step of the filter bank. The voltages are complete once it is dropped.
pub struct Corrector<'a, S: Simd> {
    pub simd: S,
    pub gains: &'a Gains,
    pub group: usize,
    /// The group's band of [`Voltages::by_tile`].
    pub records: Band<'a, Record<S>>,
}

impl<S: Simd> SpectraSink<S> for Corrector<'_, S> {
    fn take_column(&mut self, simd: S, spectra: &Spectra<S>, column: usize, prefetch: &mut Prefetch) {
        let Spectra { tile, grid, points } = *spectra;
        let channels = grid.rows * grid.columns;
        let gains = &cast_slice::<u8, Complex<S::Floats>>(&self.gains.vectors)[self.group * channels..];
        let (records, wild) = (row_of(&mut self.records, tile), self.gains.wild);
        simd.enter(
            #[inline(always)]
            || {
                for row in 0..grid.rows {
                    let channel = row * grid.columns + column;
                    let [gr, gi] = gains[column * grid.rows + row];
                    let (mut re, mut im) = ([gr; TILE], [gi; TILE]);
                    for (spectrum, &[xr, xi]) in points[grid.index(row, column)].iter().enumerate() {
                        re[spectrum] = simd.mul_sub(xr, gr, simd.mul(xi, gi));
                        im[spectrum] = simd.mul_add(xr, gi, simd.mul(xi, gr));
                    }
                    if wild {
                        for spectrum in 0..TILE {
                            (re[spectrum], im[spectrum]) =
                                (simd.limit(re[spectrum]), simd.limit(im[spectrum]));
                        }
                    }
                    prefetch.step();
                    simd.stream(&mut records[channel][0], simd.quantize(re));
                    simd.stream(&mut records[channel][1], simd.quantize(im));
                }
            },
        );
    }
}

impl<S: Simd> Drop for Corrector<'_, S> {
    fn drop(&mut self) {
        self.simd.end_streaming();
    }
}
