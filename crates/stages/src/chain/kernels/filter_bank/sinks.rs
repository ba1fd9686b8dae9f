//! What becomes of the filter bank's spectra: they are corrected and stored as voltages, or written as they are.

use bytemuck::{Zeroable, cast, cast_slice, cast_slice_mut};
use retune_buffer::Buffer;

use super::fft::{by_lane, vectors};
use super::tracker::product;
use super::{Filter, GROUP, Points};
use crate::chain::Complex;
use crate::chain::kernels::prefetch::draw_in;
use crate::chain::kernels::scratch::{CACHE_LINE, Scratch};
use crate::chain::kernels::simd::{QUAD, Simd};
use crate::chain::kernels::tiles::{Band, row_of};
use crate::chain::kernels::voltages::{RUN, Record};

pub trait SpectraSink<S: Simd> {
    /// Takes spectra of one run, counting `first` from the sweep's. Each feed of the group gives that run in turn.
    fn take(&mut self, feed: usize, first: usize, points: &[Points<S>]);

    /// Follows the last spectrum that a feed has in a run.
    fn end_run(&mut self, _feed: usize, _run: usize) {}
}

/// Writes spectra as `channelize`'s own tokens.
pub struct SpectraWriter<'a, S: Simd> {
    pub filter: &'a Filter<S>,
    /// A row for each spectrum, with the group's feeds.
    pub tokens: Band<'a, Complex<f32>>,
}

impl<S: Simd> SpectraSink<S> for SpectraWriter<'_, S> {
    fn take(&mut self, feed: usize, first: usize, points: &[Points<S>]) {
        let places = self.filter.fft.places();
        for (spectrum, points) in (first..).zip(points.chunks(vectors::<S>(places.len()))) {
            let (floats, token): (&[f32], _) = (cast_slice(points), row_of(&mut self.tokens, spectrum));
            for (value, &place) in token[feed % GROUP * places.len()..].iter_mut().zip(places) {
                *value = [floats[place], floats[place + S::LANES]];
            }
        }
    }
}

/// Each feed's gains, in the order in which the FFT leaves its channels.
pub struct Gains {
    vectors: Buffer,
    /// Whether some product could be NaN or too large for a word.
    wild: bool,
}

impl Gains {
    pub fn bytes<S: Simd>(feeds: usize, channels: usize) -> usize {
        feeds * vectors::<S>(channels) * size_of::<Points<S>>()
    }

    pub fn new<S: Simd>(table: &[u8], filter: &Filter<S>) -> Gains {
        let (gains, channels): (&[Complex<[u8; 4]>], _) = (cast_slice(table), filter.fft.places().len());
        let (mut buffer, order) =
            (Buffer::new(Gains::bytes::<S>(gains.len() / channels, channels)), filter.fft.channels());
        for (vectors, gains) in
            cast_slice_mut(&mut buffer).chunks_mut(vectors::<S>(channels)).zip(gains.chunks(channels))
        {
            for (vector, order) in vectors.iter_mut().zip(order.chunks(S::LANES)) {
                *vector = by_lane::<S>(|lane| {
                    order[lane].map_or([0.0; 2], |it| gains[it as usize].map(f32::from_le_bytes))
                });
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
    pub filter: &'a Filter<S>,
    pub gains: &'a Gains,
    pub feeds: usize,
    pub pols: usize,
    pub channels: usize,
    /// Voltages that wait for the rest of their quad, as `[feed][spectrum]` rows.
    pub waiting: &'a mut [S::Words],
    /// The group's band of [`Voltages::by_run`](crate::chain::kernels::voltages::Voltages::by_run).
    pub records: Band<'a, Record>,
}

impl<'a, S: Simd> Corrector<'a, S> {
    pub fn waiting(pols: usize, channels: usize, scratch: &mut Scratch<'a>) -> &'a mut [S::Words] {
        scratch.take(QUAD * pols * RUN * Self::pitch(channels))
    }

    /// The length of a row of `waiting`. A spare line spreads the rows over cache sets.
    fn pitch(channels: usize) -> usize {
        vectors::<S>(channels) / 2 + CACHE_LINE / size_of::<S::Words>()
    }
}

impl<S: Simd> SpectraSink<S> for Corrector<'_, S> {
    fn take(&mut self, feed: usize, first: usize, points: &[Points<S>]) {
        let (simd, wild, len) = (self.simd, self.gains.wild, vectors::<S>(self.channels));
        let gains = &cast_slice::<u8, Points<S>>(&self.gains.vectors)[feed * len..][..len];
        let (first, pitch) = (first % RUN, Self::pitch(self.channels));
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
                        let ([a, b], [c, d]) = (product(simd, x[0], gains[0]), product(simd, x[1], gains[1]));
                        *voltages = match wild {
                            true => {
                                simd.quantize([simd.limit(a), simd.limit(b), simd.limit(c), simd.limit(d)])
                            }
                            false => simd.quantize([a, b, c, d]),
                        };
                    }
                }
            },
        );
    }

    fn end_run(&mut self, feed: usize, run: usize) {
        let (simd, pols, channels, order) = (self.simd, self.pols, self.channels, self.filter.fft.channels());
        if feed / pols % QUAD < QUAD - 1 && feed + pols < self.feeds {
            return;
        }
        let (pitch, pol) = (Self::pitch(channels), feed % pols);
        let first = (feed % GROUP / (QUAD * pols) * pols + pol) * (channels + 1);
        let (waiting, mut records) =
            (&self.waiting[pol * RUN * pitch..], &mut row_of(&mut self.records, run)[first..]);
        simd.enter(
            #[inline(always)]
            move || {
                // The real and imaginary parts of two vectors of channels, with a quad in each word.
                let mut quads = [[[S::Floats::zeroed(); RUN]; 2]; 2];
                for (column, order) in order.chunks_exact(2 * S::LANES).enumerate() {
                    for spectrum in 0..RUN {
                        let of = |antenna: usize| waiting[(antenna * pols * RUN + spectrum) * pitch + column];
                        let words = simd.transpose_segments(1, [of(0), of(1), of(2), of(3)]);
                        for (quads, words) in quads.as_flattened_mut().iter_mut().zip(&words) {
                            quads[spectrum] = cast(*words);
                        }
                    }
                    for ([re, im], order) in quads.iter().zip(order.chunks_exact(S::LANES)) {
                        store(simd, &[transposed(simd, *re), transposed(simd, *im)], order, &mut records);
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

/// Fills the next record for each of a vector's lanes that has a channel.
#[inline(always)]
fn store<S: Simd>(
    simd: S,
    parts: &Complex<[S::Floats; RUN]>,
    order: &[Option<u32>],
    records: &mut &mut [Record],
) {
    for (lane, channel) in order[..S::LANES].iter().enumerate() {
        let Some(record) = channel.and_then(|_| records.split_off_first_mut()) else { continue };
        for (index, words) in cast_slice_mut::<_, S::Words>(record).iter_mut().enumerate() {
            simd.stream(words, cast(parts.as_flattened()[index * S::LANES + lane]));
        }
    }
}

/// Transposes each square of as many vectors as one has lanes.
#[inline(always)]
fn transposed<S: Simd>(simd: S, mut x: [S::Floats; RUN]) -> [S::Floats; RUN] {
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
