//! Complex products for processors that multiply 16-bit halves of words, where sums of parts always fit.
//!
//! A word of four antennas becomes two: one with the even antennas, and one with the odd. Winograd's pairing
//! then halves the multiplications: `w₀v₀ + w₁v₁ = (w₀ + v₁)(w₁ + v₀) - w₀w₁ - v₀v₁`, whose last two terms are summed
//! once for each beam and once for each spectrum. It takes as many operations, but more units can add than multiply.

use std::array::from_fn;

use bytemuck::{cast_slice, cast_slice_mut};

use super::beamformer::{Multiplier, Sums, combine};
use super::factor::{FACTORS, Factor};
use super::prefetch::Prefetch;
use super::product::{Column, Wide};
use super::scratch::Scratch;
use super::simd::{Simd, TILE};
use super::voltages::Voltages;
use super::weights::{Geometry, Plane};
use crate::chain::Complex;

/// A prefetch takes a step for this many.
const QUADS_PER_STEP: usize = 16;

/// One real product at a time.
pub struct Halves<'a, S: Simd> {
    simd: S,
    quads: usize,
    /// For each factor, `[tile][parity][quad]`.
    voltages: [&'a mut [Column]; 3],
    /// For each factor and tile, the sums of `v₀v₁`.
    own_terms: [&'a mut [Column]; 3],
    /// One factor of the weights of a panel, `[parity][quad]`.
    weights: &'a mut [Wide<S>],
}

impl<'a, S: Simd> Halves<'a, S> {
    pub fn new(simd: S, quads: usize, tiles: usize, scratch: &mut Scratch<'a>) -> Self {
        let voltages = [(); 3].map(|()| scratch.take(tiles * 2 * quads));
        Halves {
            simd,
            quads,
            voltages,
            own_terms: [(); 3].map(|()| scratch.take(tiles)),
            weights: scratch.take(2 * quads),
        }
    }

    /// Takes `[tile][quad]` voltages, and says how many steps a prefetch takes in each product.
    pub fn load(&mut self, factor: Factor, [re, im]: Complex<&[Column]>) -> usize {
        let (simd, quads) = (self.simd, self.quads);
        let tiles =
            self.voltages[factor as usize].chunks_mut(2 * quads).zip(&mut *self.own_terms[factor as usize]);
        for ((re, im), (wide, own_terms)) in re.chunks(quads).zip(im.chunks(quads)).zip(tiles) {
            widen(simd, factor, [cast_slice(re), cast_slice(im)], cast_slice_mut(wide));
            let sums = sum_own_terms::<S, 1>(simd, cast_slice(wide));
            let columns: &[Column] = cast_slice(&sums);
            *own_terms = from_fn(|spectrum| columns.iter().fold(0, |sum, it| it[spectrum].wrapping_add(sum)));
        }
        re.len() / quads * quads.div_ceil(QUADS_PER_STEP)
    }

    pub fn multiply(
        &mut self,
        factor: Factor,
        weights: &Complex<Plane<S>>,
        sums: &mut [Wide<S>],
        prefetch: &mut Prefetch,
    ) {
        widen(self.simd, factor, weights.map(|plane| cast_slice(plane.quads)), cast_slice_mut(self.weights));
        let (simd, quads, weights) = (self.simd, self.quads, &*self.weights);
        let (voltages, own_terms) = (&*self.voltages[factor as usize], &*self.own_terms[factor as usize]);
        let of_beams = sum_own_terms(simd, weights);
        simd.enter(
            #[inline(always)]
            move || {
                let tiles = voltages.chunks(2 * quads).zip(own_terms);
                for (sums, (voltages, of_spectra)) in sums.as_chunks_mut::<TILE>().0.iter_mut().zip(tiles) {
                    let totals = pair_up(simd, weights.split_at(quads), voltages.split_at(quads), prefetch);
                    for ((sums, totals), &of_spectrum) in sums.iter_mut().zip(&totals).zip(of_spectra) {
                        for vector in 0..2 {
                            let own = simd.add_words(of_beams[vector], simd.splat_word(of_spectrum));
                            sums[vector] = simd.sub_words(totals[vector], own);
                        }
                    }
                }
            },
        )
    }
}

/// The sums of `(w₀ + v₁)(w₁ + v₀)` for a tile.
#[inline(always)]
fn pair_up<S: Simd>(
    simd: S,
    (w0, w1): (&[Wide<S>], &[Wide<S>]),
    (v0, v1): (&[Column], &[Column]),
    prefetch: &mut Prefetch,
) -> [Wide<S>; TILE] {
    let (mut sums, quads, mut first) = ([[simd.splat_word(0); 2]; TILE], w0.len(), 0);
    while first < quads {
        prefetch.step();
        let some = first..quads.min(first + QUADS_PER_STEP);
        let weights = w0[some.clone()].iter().zip(&w1[some.clone()]);
        for ((&w0, &w1), (v0, v1)) in weights.zip(v0[some.clone()].iter().zip(&v1[some])) {
            for (spectrum, sums) in sums.iter_mut().enumerate() {
                let (v0, v1) = (simd.splat_word(v0[spectrum]), simd.splat_word(v1[spectrum]));
                for vector in 0..2 {
                    let factors = (simd.add_halves(w0[vector], v1), simd.add_halves(w1[vector], v0));
                    sums[vector] = simd.settle(simd.dot(sums[vector], factors.0, factors.1));
                }
            }
        }
        first += QUADS_PER_STEP;
    }
    sums
}

/// The dot product of the first half of `halves` with the second.
fn sum_own_terms<S: Simd, const N: usize>(simd: S, halves: &[[S::Words; N]]) -> [S::Words; N] {
    simd.enter(
        #[inline(always)]
        move || {
            let mut sums = [simd.splat_word(0); N];
            for (even, odd) in halves.iter().zip(&halves[halves.len() / 2..]) {
                for vector in 0..N {
                    sums[vector] = simd.dot(sums[vector], even[vector], odd[vector]);
                }
            }
            sums
        },
    )
}

pub struct ByHalves<'a, S: Simd> {
    /// `[tile][quad]`, still as bytes.
    voltages: Complex<&'a mut [Column]>,
    halves: Halves<'a, S>,
}

impl<'a, S: Simd> Multiplier<'a, S> for ByHalves<'a, S> {
    type Appraisal = ();

    fn new(simd: S, Geometry { quads, .. }: Geometry, tiles: usize, scratch: &mut Scratch<'a>) -> Self {
        ByHalves {
            voltages: [(); 2].map(|()| scratch.take(tiles * quads)),
            halves: Halves::new(simd, quads, tiles, scratch),
        }
    }

    fn load(&mut self, voltages: &Voltages, channel: usize, tiles: usize, (): &()) -> usize {
        let [re, im] = &mut self.voltages;
        let parts =
            voltages.gather(self.halves.simd, channel, tiles, self.halves.quads, [re, im]).map(|part| &*part);
        FACTORS.into_iter().map(|factor| self.halves.load(factor, parts)).sum()
    }

    fn multiply(&mut self, weights: &Complex<Plane<S>>, mut sums: Sums<S>, prefetch: &mut Prefetch) {
        for (factor, sums) in FACTORS.into_iter().zip(&mut sums) {
            self.halves.multiply(factor, weights, sums, prefetch);
        }
        let simd = self.halves.simd;
        simd.enter(
            #[inline(always)]
            || combine(simd, sums),
        );
    }
}

/// From pairs of bytes: all the low ones, then all the high ones.
fn widen<S: Simd>(simd: S, factor: Factor, parts: Complex<&[i16]>, wide: &mut [i16]) {
    let (low, high) = wide.split_at_mut(parts[0].len());
    simd.enter(
        #[inline(always)]
        || {
            factor.fill(low, parts, |a, b| (a << 8 >> 8).wrapping_add(b << 8 >> 8));
            factor.fill(high, parts, |a, b| (a >> 8).wrapping_add(b >> 8));
        },
    )
}
