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
use super::product::{Column, UNROLL, Wide};
use super::scratch::Scratch;
use super::simd::{Simd, TILE};
use super::voltages::Voltages;
use super::weights::{Geometry, Plane};
use crate::chain::Complex;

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

    /// Takes `[tile][quad]` voltages, and says how many bursts a prefetch makes in each product.
    pub fn load(&mut self, factor: Factor, [re, im]: Complex<&[Column]>) -> usize {
        let (simd, quads) = (self.simd, self.quads);
        let tiles =
            self.voltages[factor as usize].chunks_mut(2 * quads).zip(&mut *self.own_terms[factor as usize]);
        for ((re, im), (wide, own_terms)) in re.chunks(quads).zip(im.chunks(quads)).zip(tiles) {
            let sums = widen::<S, 1>(simd, factor, [cast_slice(re), cast_slice(im)], cast_slice_mut(wide));
            let columns: &[Column] = cast_slice(&sums);
            *own_terms = from_fn(|spectrum| columns.iter().fold(0, |sum, it| it[spectrum].wrapping_add(sum)));
        }
        re.len() / quads
    }

    pub fn multiply(
        &mut self,
        factor: Factor,
        weights: &Complex<Plane<S>>,
        sums: &mut [Wide<S>],
        prefetch: &mut Prefetch,
    ) {
        let of_beams = widen(self.simd, factor, weights.map(|plane| plane.quads), self.weights);
        let (simd, quads, weights) = (self.simd, self.quads, &*self.weights);
        let (voltages, own_terms) = (&*self.voltages[factor as usize], &*self.own_terms[factor as usize]);
        simd.enter(
            #[inline(always)]
            move || {
                let tiles = voltages.chunks(2 * quads).zip(own_terms);
                for (sums, (voltages, of_spectra)) in sums.as_chunks_mut::<TILE>().0.iter_mut().zip(tiles) {
                    prefetch.burst();
                    let totals = pair_up(simd, weights.split_at(quads), voltages.split_at(quads));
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
) -> [Wide<S>; TILE] {
    let mut sums = [[simd.splat_word(0); 2]; TILE];
    let weights = w0.as_chunks::<UNROLL>().0.iter().zip(w1.as_chunks::<UNROLL>().0);
    for ((w0, w1), (v0, v1)) in weights.zip(v0.as_chunks::<UNROLL>().0.iter().zip(v1.as_chunks::<UNROLL>().0))
    {
        add_quad(simd, &mut sums, [w0[0], w1[0]], [&v0[0], &v1[0]]);
        add_quad(simd, &mut sums, [w0[1], w1[1]], [&v0[1], &v1[1]]);
        add_quad(simd, &mut sums, [w0[2], w1[2]], [&v0[2], &v1[2]]);
        add_quad(simd, &mut sums, [w0[3], w1[3]], [&v0[3], &v1[3]]);
    }
    sums
}

#[inline(always)]
fn add_quad<S: Simd>(simd: S, sums: &mut [Wide<S>; TILE], [w0, w1]: [Wide<S>; 2], [v0, v1]: [&Column; 2]) {
    for (spectrum, sums) in sums.iter_mut().enumerate() {
        let (v0, v1) = (simd.splat_word(v0[spectrum]), simd.splat_word(v1[spectrum]));
        for vector in 0..2 {
            let factors = (simd.add_halves(w0[vector], v1), simd.add_halves(w1[vector], v0));
            sums[vector] = simd.settle(simd.dot(sums[vector], factors.0, factors.1));
        }
    }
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

/// From pairs of bytes: all the low ones, then all the high ones. Returns the dot product of the two.
fn widen<S: Simd, const N: usize>(
    simd: S,
    factor: Factor,
    [re, im]: Complex<&[[S::Words; N]]>,
    wide: &mut [[S::Words; N]],
) -> [S::Words; N] {
    let (low, high) = wide.split_at_mut(re.len());
    let (first, adds) = (if factor == Factor::Imaginary { im } else { re }, factor == Factor::Sum);
    simd.enter(
        #[inline(always)]
        move || {
            let mut sums = [simd.splat_word(0); N];
            for ((low, high), (first, im)) in low.iter_mut().zip(high).zip(first.iter().zip(im)) {
                for vector in 0..N {
                    let [mut even, mut odd] = simd.halves_of_bytes(first[vector]);
                    if adds {
                        let other = simd.halves_of_bytes(im[vector]);
                        (even, odd) = (simd.add_halves(even, other[0]), simd.add_halves(odd, other[1]));
                    }
                    (low[vector], high[vector], sums[vector]) =
                        (even, odd, simd.dot(sums[vector], even, odd));
                }
            }
            sums
        },
    )
}
