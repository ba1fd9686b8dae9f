//! `beamform` and `detect` for few antennas and long integrations, without forming any beam.
//!
//! A beam's power over some spectra is `Σ w[a]·conj(w[b])·R[a][b]`, where `R` is the antennas' covariance over those
//! spectra. That takes a term for each pair of antennas, in place of one for each antenna in each spectrum. Both ways
//! are exact in integers, so they give the same bits. See `journal/beams-from-covariance.md`.

use std::ops::Range;

use bytemuck::{Zeroable, cast, cast_slice, cast_slice_mut};

use super::beamformer::{Held, TILE_CHANNELS};
use super::beams::{Detector, Power, Powers};
use super::pipeline::SWEEP;
use super::prefetch::draw_in_later;
use super::product::Wide;
use super::scratch::Scratch;
use super::simd::{QUAD, Simd};
use super::voltages::{RUN, Voltages};
use super::weights::{Appraisal, Channel, Geometry, Weights};
use crate::chain::Complex;
use crate::chain::detect::Products;

/// A sweep's covariances have up to 25 bits. They are multiplied as two digits, of which the lower has this many.
const DIGIT_BITS: u32 = 12;

/// What one polarisation is correlated with, if anything: a polarisation, times i to some power.
type Partner = Option<(usize, usize)>;

/// For each sum that a [`Detector`] keeps, the partners of X and Y. Those for U and V give twice their sums.
fn partners(products: Products) -> &'static [&'static [Partner]] {
    match products {
        Products::Power => &[&[Some((0, 0))]],
        Products::I => &[&[Some((0, 0)), Some((1, 0))]],
        Products::Iquv => &[
            &[Some((0, 0)), None],
            &[None, Some((1, 0))],
            &[Some((1, 0)), Some((0, 0))],
            &[Some((1, 3)), Some((0, 1))],
        ],
    }
}

/// Voltages and weights are words here, with the real part in the low half.
pub struct Covariance<'a, S: Simd> {
    simd: S,
    antennas: usize,
    /// One channel's, as `[pol][antenna][spectrum]`.
    voltages: &'a mut [S::Words],
    /// One channel's, as `[panel][antenna]`.
    weights: &'a mut [Wide<S>],
    /// Each pair's covariance, still spread over the lanes.
    spread: &'a mut [Complex<S::Words>],
    /// `[product][pair]`: what a weight is multiplied by for each part of the sum, in each digit.
    factors: &'a mut [[i32; 4]],
    held: &'a mut Held<S>,
}

impl<'a, S: Simd> Covariance<'a, S> {
    const VECTORS: usize = SWEEP / S::LANES;

    /// A sweep has at most so many `sums`.
    pub fn new(
        simd: S,
        [antennas, pols, beams]: [usize; 3],
        products: Products,
        sums: usize,
        scratch: &mut Scratch<'a>,
    ) -> Self {
        let panels = Geometry::new::<S>(antennas, beams).panels;
        Covariance {
            simd,
            antennas,
            voltages: scratch.take(pols * antennas * Self::VECTORS),
            weights: scratch.take(panels * antennas),
            spread: scratch.take(pairs(antennas)),
            factors: scratch.take(products.count() * pairs(antennas)),
            held: scratch.take(panels * sums * products.count() * TILE_CHANNELS),
        }
    }

    /// Hands `detector` the powers of one tile of channels, for the first `spectra` of `voltages`.
    pub fn run(
        &mut self,
        weights: &Weights<S, impl Appraisal<S>>,
        voltages: &Voltages,
        spectra: usize,
        tile: usize,
        detector: &mut Detector<S, impl Power>,
    ) {
        let all_partners = partners(detector.products);
        for (index, channel) in (0..detector.tokens.ncols()).zip(tile * TILE_CHANNELS..) {
            let next = (channel + 1).min(voltages.channels() - 1);
            self.load(voltages, spectra, channel, [weights.channel(channel), weights.channel(next)]);
            for (number, sum) in detector.sums.iter().enumerate() {
                for (product, partners) in all_partners.iter().enumerate() {
                    self.correlate(partners, sum.range(), product);
                }
                match detector.products {
                    Products::Iquv => self.detect::<4>(index, number, detector),
                    _ => self.detect::<1>(index, number, detector),
                }
            }
            for panel in 0..self.weights.len() / self.antennas {
                detector.end_panel(self.simd, index, panel, self.held);
            }
        }
    }

    /// `weights` are those of this channel and of the next.
    fn load(&mut self, voltages: &Voltages, spectra: usize, channel: usize, weights: [Channel<S>; 2]) {
        let (antennas, series, panels) = (self.antennas, &mut *self.voltages, &mut *self.weights);
        self.simd.enter(
            #[inline(always)]
            move || {
                for (pol, series) in
                    cast_slice_mut::<_, [[i32; RUN]; SWEEP / RUN]>(series).chunks_mut(antennas).enumerate()
                {
                    for (quad, series) in series.chunks_mut(QUAD).enumerate() {
                        for run in 0..spectra.div_ceil(RUN) {
                            let record = voltages.record(run, quad, pol, channel);
                            draw_in_later(
                                voltages.record(run, quad, pol, (channel + 1).min(voltages.channels() - 1)),
                                0,
                            );
                            for (byte, series) in series.iter_mut().enumerate() {
                                series[run] = pick::<[i32; RUN]>(cast(*record), byte);
                            }
                        }
                    }
                }
                for (panel, all) in panels.chunks_mut(antennas).enumerate() {
                    let ([re, im], later) = (weights[0].stored_panel(panel), weights[1].stored_panel(panel));
                    for (quad, all) in all.chunks_mut(QUAD).enumerate() {
                        draw_in_later(&later[0][quad], 0);
                        draw_in_later(&later[1][quad], 0);
                        for (byte, words) in all.iter_mut().enumerate() {
                            *words = pick([re[quad], im[quad]], byte);
                        }
                    }
                }
            },
        )
    }

    /// Sets a product's factors from these spectra.
    fn correlate(&mut self, partners: &[Partner], spectra: Range<usize>, product: usize) {
        let (simd, antennas, voltages, spread) =
            (self.simd, self.antennas, &*self.voltages, &mut *self.spread);
        let factors = &mut self.factors[product * spread.len()..][..spread.len()];
        simd.enter(
            #[inline(always)]
            move || {
                let series =
                    |pol: usize| &cast_slice::<_, [i32; SWEEP]>(voltages)[pol * antennas..][..antennas];
                let mut mask = [0; SWEEP];
                mask[spectra].fill(-1);
                let mut is_first = true;
                for (pol, partner) in partners.iter().enumerate() {
                    let &Some((other, quarter_turns)) = partner else { continue };
                    for (a, own) in series(other).iter().enumerate() {
                        let mut own = *own;
                        own.iter_mut().zip(&mask).for_each(|(word, mask)| *word &= mask);
                        for _ in 0..(4 - quarter_turns) % 4 {
                            own = times_minus_i(own);
                        }
                        let turned = times_minus_i(own);
                        for (sums, theirs) in spread[pairs(a)..][..=a].iter_mut().zip(series(pol)) {
                            let [mut re, mut im] = if is_first { Zeroable::zeroed() } else { *sums };
                            for vector in 0..Self::VECTORS {
                                re = simd.dot_halves(
                                    re,
                                    vector_of::<S>(&own, vector),
                                    vector_of::<S>(theirs, vector),
                                );
                                im = simd.dot_halves(
                                    im,
                                    vector_of::<S>(&turned, vector),
                                    vector_of::<S>(theirs, vector),
                                );
                            }
                            *sums = [re, im];
                        }
                    }
                    is_first = false;
                }
                let covariances = add_lanes(simd, spread.as_flattened_mut()).as_chunks_mut::<2>().0;
                // A pair stands for its mirror image too, unless it is on the diagonal.
                covariances.as_flattened_mut().iter_mut().for_each(|part| *part <<= 1);
                (1..=antennas).for_each(|a| covariances[pairs(a) - 1][0] >>= 1);
                for (factors, &mut [re, im]) in factors.iter_mut().zip(covariances) {
                    let low = |part: i32| part & ((1 << DIGIT_BITS) - 1);
                    let (low, high) = (word(low(re), low(im)), word(re >> DIGIT_BITS, im >> DIGIT_BITS));
                    *factors = [low, times_i(low), high, times_i(high)];
                }
            },
        )
    }

    /// Hands `detector` each beam's `N` products for one of its sums.
    fn detect<const N: usize>(&mut self, channel: usize, sum: usize, detector: &mut Detector<S, impl Power>) {
        let Covariance { simd, antennas, .. } = *self;
        let (weights, factors, held) = (&*self.weights, &*self.factors, &mut *self.held);
        simd.enter(
            #[inline(always)]
            move || {
                for (panel, weights) in weights.chunks_exact(antennas).enumerate() {
                    let mut powers = [Powers::<S>::zeroed(); N];
                    for (product, powers) in powers.iter_mut().enumerate() {
                        *powers = weigh(simd, weights, &factors[product * pairs(antennas)..], product / 2);
                    }
                    detector.take_powers([channel, panel, sum], powers, held);
                }
            },
        )
    }
}

/// The quadratic form in one panel's `weights`, halved so many times.
#[inline(always)]
fn weigh<S: Simd>(simd: S, weights: &[Wide<S>], factors: &[[i32; 4]], halvings: usize) -> Powers<S> {
    let mut digits: [Powers<S>; 2] = Zeroable::zeroed();
    for (a, own) in weights.iter().enumerate() {
        let mut sums: [Wide<S>; 4] = Zeroable::zeroed();
        for (factors, theirs) in factors[pairs(a)..][..=a].iter().zip(weights) {
            for (sums, &factor) in sums.iter_mut().zip(factors) {
                let factor = simd.splat_word(factor);
                *sums = [
                    simd.dot_halves(sums[0], factor, theirs[0]),
                    simd.dot_halves(sums[1], factor, theirs[1]),
                ];
            }
        }
        for vector in 0..2 {
            for part in 0..2 {
                let own = simd.dot_halves(simd.splat_word(0), own[vector], simd.splat_word(1 << (16 * part)));
                digits[0][vector] = simd.add_products(digits[0][vector], own, sums[part][vector]);
                digits[1][vector] = simd.add_products(digits[1][vector], own, sums[2 + part][vector]);
            }
        }
    }
    let [mut total, high] = digits;
    for (total, high) in cast_slice_mut::<_, i64>(&mut total).iter_mut().zip(cast_slice::<_, i64>(&high)) {
        *total = total.wrapping_add(high << DIGIT_BITS) >> halvings;
    }
    total
}

/// Among so many antennas, counting each with itself.
#[inline(always)]
fn pairs(antennas: usize) -> usize {
    antennas * (antennas + 1) / 2
}

#[inline(always)]
fn word(re: i32, im: i32) -> i32 {
    re & 0xffff | im << 16
}

#[inline(always)]
fn times_i(number: i32) -> i32 {
    word((number >> 16).wrapping_neg(), number)
}

#[inline(always)]
fn times_minus_i(mut numbers: [i32; SWEEP]) -> [i32; SWEEP] {
    numbers.iter_mut().for_each(|number| *number = word(*number >> 16, number.wrapping_neg()));
    numbers
}

#[inline(always)]
fn vector_of<S: Simd>(words: &[i32; SWEEP], index: usize) -> S::Words {
    bytemuck::pod_read_unaligned(cast_slice(&words[index * S::LANES..][..S::LANES]))
}

/// One antenna's numbers, from the words that hold each part of a quad's.
#[inline(always)]
fn pick<T: bytemuck::Pod>([re, im]: Complex<T>, byte: usize) -> T {
    let (mut words, of) = ([re], |quad: i32| quad << (24 - 8 * (byte % QUAD)) >> 24);
    for (re, &im) in cast_slice_mut(&mut words).iter_mut().zip(cast_slice(&[im])) {
        *re = word(of(*re), of(im));
    }
    words[0]
}

/// The sum of each vector's lanes. They take the place of the vectors, whose number is even.
#[inline(always)]
fn add_lanes<S: Simd>(simd: S, vectors: &mut [S::Words]) -> &mut [i32] {
    let count = vectors.len();
    for round in 1..=S::LANES.ilog2() {
        for at in 0..count.div_ceil(1 << round) {
            let [even, odd] = simd.unzip(cast([vectors[2 * at], vectors[2 * at + 1]]));
            vectors[at] = simd.add_words(cast(even), cast(odd));
        }
    }
    &mut cast_slice_mut(vectors)[..count]
}
