//! What becomes of the filter bank's spectra: they are corrected and stored as voltages, or written as they are.

use std::ops::Range;

use bytemuck::{Zeroable, cast, cast_slice, cast_slice_mut};
use retune_buffer::Buffer;

use super::fft::{is_few, run_len, spectra_per_row, vectors};
use super::tracker::product;
use super::{Filter, GROUP, Points};
use crate::chain::Complex;
use crate::chain::kernels::butterflies::{by_lane, splat};
use crate::chain::kernels::prefetch::draw_in;
use crate::chain::kernels::product::Column;
use crate::chain::kernels::scratch::{CACHE_LINE, Scratch};
use crate::chain::kernels::simd::{QUAD, Simd, TILE};
use crate::chain::kernels::tiles::{Band, row_of};
use crate::chain::kernels::voltages::{LINE_TILES, RUN, Record, fill_short_line};

pub trait SpectraSink<S: Simd> {
    /// Takes the rows of `spectra` of one run, counted within the sweep. Each feed of the group gives that run in turn.
    fn take(&mut self, feed: usize, spectra: Range<usize>, points: &[Points<S>]);

    /// Follows the last spectrum that a feed has in a run.
    fn end_run(&mut self, _feed: usize, _spectra: Range<usize>) {}
}

/// Writes spectra as `channelize`'s own tokens.
pub struct SpectraWriter<'a, S: Simd> {
    pub filter: &'a Filter<S>,
    /// A row for each spectrum, with the group's feeds.
    pub tokens: Band<'a, Complex<f32>>,
}

impl<S: Simd> SpectraSink<S> for SpectraWriter<'_, S> {
    fn take(&mut self, feed: usize, spectra: Range<usize>, points: &[Points<S>]) {
        let places = self.filter.fft.places();
        let (shared, len) = (spectra_per_row::<S>(places.len()), vectors::<S>(places.len()));
        for (index, spectrum) in spectra.enumerate() {
            let floats = &cast_slice::<_, f32>(&points[index / shared * len..])[index % shared..];
            let token = row_of(&mut self.tokens, spectrum);
            for (value, &place) in token[feed % GROUP * places.len()..].iter_mut().zip(places) {
                *value = [floats[place], floats[place + S::LANES]];
            }
        }
    }
}

/// Each feed's gains, in the order in which the FFT leaves its channels. Few channels' are not in vectors.
pub struct Gains {
    vectors: Buffer,
    /// Whether some product could be NaN or too large for a word.
    wild: bool,
}

impl Gains {
    pub fn bytes(feeds: usize, channels: usize) -> usize {
        feeds * channels * size_of::<Complex<f32>>()
    }

    pub fn new<S: Simd>(table: &[u8], filter: &Filter<S>) -> Gains {
        let (gains, channels): (&[Complex<[u8; 4]>], _) = (cast_slice(table), filter.fft.places().len());
        let (mut buffer, order) = (Buffer::new(table.len()), filter.fft.channels());
        let gain = |index: usize| gains[index].map(f32::from_le_bytes);
        if is_few::<S>(channels) {
            cast_slice_mut(&mut buffer).iter_mut().enumerate().for_each(|(index, it)| *it = gain(index));
        } else {
            for (feed, vectors) in cast_slice_mut(&mut buffer).chunks_mut(vectors::<S>(channels)).enumerate()
            {
                for (vector, order) in vectors.iter_mut().zip(order.chunks(S::LANES)) {
                    *vector = by_lane::<S>(|lane| gain(feed * channels + order[lane] as usize));
                }
            }
        }
        let tame = |&part: &[u8; 4]| {
            2.0 * filter.greatest * f64::from(f32::from_le_bytes(part).abs()) < f64::from(1 << 30)
        };
        Gains { vectors: buffer, wild: !gains.as_flattened().iter().all(tame) }
    }
}

/// `correct` for one group, as the last step of the filter bank. The voltages are complete once it is dropped.
pub struct Corrector<'a, S: Simd> {
    pub simd: S,
    pub gains: &'a Gains,
    pub feeds: usize,
    pub pols: usize,
    pub channels: usize,
    /// Voltages that wait for the rest of their quad, as `[feed][row]`.
    pub waiting: &'a mut [S::Words],
    /// The group's band of [`Voltages::by_run`](crate::chain::kernels::voltages::Voltages::by_run).
    pub records: Band<'a, Column>,
    /// See [`Corrector::least_line_tiles`].
    pub line_tiles: usize,
}

impl<'a, S: Simd> Corrector<'a, S> {
    pub fn waiting(pols: usize, channels: usize, scratch: &mut Scratch<'a>) -> &'a mut [S::Words] {
        scratch.take(
            QUAD * pols * run_len::<S>(channels) / spectra_per_row::<S>(channels) * Self::pitch(channels),
        )
    }

    /// The shortest lines in which it can store a sweep. With many channels a frame has only a few spectra, and whole
    /// lines would take up to four times the memory.
    pub fn least_line_tiles(channels: usize, spectra: usize) -> usize {
        if is_few::<S>(channels) {
            LINE_TILES
        } else {
            spectra.div_ceil(TILE).next_power_of_two().min(LINE_TILES)
        }
    }

    /// The length of a row of `waiting`. A spare line spreads the rows over cache sets.
    fn pitch(channels: usize) -> usize {
        vectors::<S>(channels).div_ceil(2) + CACHE_LINE / size_of::<S::Words>()
    }

    /// [`SpectraSink::take`] for few channels, which come a whole run at a time.
    fn take_few(&mut self, feed: usize, points: &[Points<S>]) {
        let (simd, wild, channels, pitch) =
            (self.simd, self.gains.wild, self.channels, Self::pitch(self.channels));
        let gains = &cast_slice::<u8, Complex<f32>>(&self.gains.vectors)[feed * channels..][..channels];
        let rows =
            &mut self.waiting[(feed & (QUAD * self.pols - 1)) * run_len::<S>(channels) / S::LANES * pitch..];
        simd.enter(
            #[inline(always)]
            move || {
                for (row, x) in points.chunks(channels).enumerate() {
                    for (pair, voltages) in rows[row * pitch..][..channels.div_ceil(2)].iter_mut().enumerate()
                    {
                        // A lone channel is its own partner.
                        let (a, b) = (2 * pair, (2 * pair + 1) & (channels - 1));
                        *voltages =
                            correct(simd, wild, [x[a], x[b]], [splat(simd, gains[a]), splat(simd, gains[b])]);
                    }
                }
            },
        );
    }

    /// Stores a quad's run of few channels, from record number `first` on. Their lanes are already those of a record.
    fn store_few(&mut self, pol: usize, spectra: Range<usize>, first: usize) {
        let Corrector { simd, pols, channels, .. } = *self;
        let (pitch, rows) = (Self::pitch(channels), run_len::<S>(channels) / S::LANES);
        let (waiting, records) = (&*self.waiting, &mut self.records);
        simd.enter(
            #[inline(always)]
            move || {
                for (row, spectrum) in spectra.step_by(S::LANES).enumerate() {
                    let records = &mut cast_slice_mut::<_, Record>(row_of(records, spectrum / RUN))[first..]
                        [..channels];
                    for (pair, records) in records.chunks_mut(2).enumerate() {
                        let of =
                            |antenna: usize| waiting[((antenna * pols + pol) * rows + row) * pitch + pair];
                        let words = simd.transpose_segments(1, [of(0), of(1), of(2), of(3)]);
                        for (line, &words) in records.as_flattened_mut().iter_mut().zip(&words) {
                            cast_slice_mut(std::slice::from_mut(line))[spectrum % RUN / S::LANES] = words;
                        }
                    }
                }
            },
        );
    }
}

impl<S: Simd> SpectraSink<S> for Corrector<'_, S> {
    fn take(&mut self, feed: usize, spectra: Range<usize>, points: &[Points<S>]) {
        if is_few::<S>(self.channels) {
            return self.take_few(feed, points);
        }
        let (simd, wild, len) = (self.simd, self.gains.wild, vectors::<S>(self.channels));
        let gains = &cast_slice::<u8, Points<S>>(&self.gains.vectors)[feed * len..][..len];
        let (first, pitch) = (spectra.start % RUN, Self::pitch(self.channels));
        let rows = &mut self.waiting[(feed & (QUAD * self.pols - 1)) * RUN * pitch..];
        simd.enter(
            #[inline(always)]
            move || {
                for (spectrum, points) in (first..).zip(points.chunks(len)) {
                    // Each spectrum of a run fetches its share of the next feed's gains.
                    let ahead = gains
                        .as_ptr_range()
                        .end
                        .cast::<u8>()
                        .wrapping_add(spectrum * size_of_val(gains) / RUN);
                    let voltages = &mut rows[spectrum * pitch..];
                    let pairs = points.as_chunks::<2>().0.iter().zip(gains.as_chunks::<2>().0);
                    for (index, (voltages, (x, gains))) in voltages.iter_mut().zip(pairs).enumerate() {
                        draw_in(ahead.wrapping_add(index * size_of_val(gains) / RUN));
                        *voltages = correct(simd, wild, *x, *gains);
                    }
                }
            },
        );
    }

    fn end_run(&mut self, feed: usize, spectra: Range<usize>) {
        let Corrector { simd, pols, channels, line_tiles, .. } = *self;
        if feed / pols % QUAD < QUAD - 1 && feed + pols < self.feeds {
            return;
        }
        let (pitch, pol) = (Self::pitch(channels), feed % pols);
        let first = (feed % GROUP / (QUAD * pols) * pols + pol) * (channels + 1);
        if is_few::<S>(channels) {
            return self.store_few(pol, spectra, first);
        }
        let record_len = 2 * line_tiles;
        let (waiting, records) = (
            &self.waiting[pol * RUN * pitch..],
            &mut row_of(&mut self.records, spectra.start / RUN)[first * record_len..]
                [..channels * record_len],
        );
        simd.enter(
            #[inline(always)]
            move || {
                // The real and imaginary parts of two vectors of channels, with a quad in each word.
                let mut quads = [[[S::Floats::zeroed(); RUN]; 2]; 2];
                for (column, records) in records.chunks_exact_mut(2 * S::LANES * record_len).enumerate() {
                    for spectrum in 0..RUN {
                        let of = |antenna: usize| waiting[(antenna * pols * RUN + spectrum) * pitch + column];
                        let words = simd.transpose_segments(1, [of(0), of(1), of(2), of(3)]);
                        for (quads, words) in quads.as_flattened_mut().iter_mut().zip(&words) {
                            quads[spectrum] = cast(*words);
                        }
                    }
                    for ([re, im], records) in quads.iter().zip(records.chunks_mut(S::LANES * record_len)) {
                        let parts = [transposed(simd, *re), transposed(simd, *im)];
                        match line_tiles {
                            LINE_TILES => store(simd, &parts, cast_slice_mut(records)),
                            _ => store_short::<S>(&parts, line_tiles, records),
                        }
                    }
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

/// The voltages of two vectors of points.
#[inline(always)]
fn correct<S: Simd>(simd: S, wild: bool, x: [Points<S>; 2], gains: [Points<S>; 2]) -> S::Words {
    let ([a, b], [c, d]) = (product(simd, x[0], gains[0]), product(simd, x[1], gains[1]));
    match wild {
        true => simd.quantize([simd.limit(a), simd.limit(b), simd.limit(c), simd.limit(d)]),
        false => simd.quantize([a, b, c, d]),
    }
}

/// Fills a record for each of a vector's lanes.
#[inline(always)]
fn store<S: Simd>(simd: S, parts: &Complex<[S::Floats; RUN]>, records: &mut [Record]) {
    for (lane, record) in records[..S::LANES].iter_mut().enumerate() {
        for (index, words) in cast_slice_mut::<_, S::Words>(record).iter_mut().enumerate() {
            simd.stream(words, cast(parts.as_flattened()[index * S::LANES + lane]));
        }
    }
}

/// The same, with only the first `line_tiles` of each line.
#[inline(always)]
fn store_short<S: Simd>(parts: &Complex<[S::Floats; RUN]>, line_tiles: usize, records: &mut [Column]) {
    for (index, line) in records.chunks_mut(line_tiles).enumerate() {
        fill_short_line::<S>(line, &parts[index % 2], index / 2);
    }
}

/// Transposes each square of as many vectors as one has lanes.
#[inline(always)]
pub fn transposed<S: Simd>(simd: S, mut x: [S::Floats; RUN]) -> [S::Floats; RUN] {
    #[inline(always)]
    fn step<S: Simd, const BIT: usize>(simd: S, x: &mut [S::Floats; RUN]) {
        for pair in 0..if 1 << BIT < S::LANES { RUN / 2 } else { 0 } {
            let at = 2 * pair - pair % (1 << BIT);
            [x[at], x[at + (1 << BIT)]] = simd.exchange(BIT & 2, [x[at], x[at + (1 << BIT)]]);
        }
    }
    step::<S, 0>(simd, &mut x);
    step::<S, 1>(simd, &mut x);
    step::<S, 2>(simd, &mut x);
    step::<S, 3>(simd, &mut x);
    x
}
