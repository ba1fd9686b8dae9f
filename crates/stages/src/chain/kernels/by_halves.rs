//! Complex products for processors that multiply 16-bit halves of words, where sums of parts always fit.
//!
//! A word of four antennas becomes two: one with the even antennas, and one with the odd.

use bytemuck::{Zeroable, cast_slice, cast_slice_mut};

use super::beamformer::{Multiplier, Sums, combine};
use super::factor::{FACTORS, Factor};
use super::prefetch::Prefetch;
use super::product::{Column, Wide, prefetch_steps, product};
use super::scratch::Scratch;
use super::simd::Simd;
use super::voltages::Voltages;
use super::weights::{Geometry, Plane};
use crate::chain::Complex;

/// One real product at a time.
pub struct Halves<'a, S: Simd> {
    simd: S,
    quads: usize,
    /// For each factor, `[tile][parity][quad]`.
    voltages: [&'a mut [Column]; 3],
    /// One factor of the weights of a panel, `[parity][quad]`.
    weights: &'a mut [Wide<S>],
}

impl<'a, S: Simd> Halves<'a, S> {
    pub fn new(simd: S, quads: usize, tiles: usize, scratch: &mut Scratch<'a>) -> Self {
        let voltages = [(); 3].map(|()| scratch.take(tiles * 2 * quads));
        Halves { simd, quads, voltages, weights: scratch.take(2 * quads) }
    }

    /// Takes `[tile][quad]` voltages, and says how many steps a prefetch takes in each product.
    pub fn load(&mut self, factor: Factor, [re, im]: Complex<&[Column]>) -> usize {
        let tiles = re.chunks(self.quads).zip(im.chunks(self.quads));
        for ((re, im), wide) in tiles.zip(self.voltages[factor as usize].chunks_mut(2 * self.quads)) {
            widen(self.simd, factor, [cast_slice(re), cast_slice(im)], cast_slice_mut(wide));
        }
        prefetch_steps::<S>(2 * self.quads, re.len() / self.quads)
    }

    pub fn multiply(
        &mut self,
        factor: Factor,
        weights: &Complex<Plane<S>>,
        sums: &mut [Wide<S>],
        prefetch: &mut Prefetch,
    ) {
        widen(self.simd, factor, weights.map(|plane| cast_slice(plane.quads)), cast_slice_mut(self.weights));
        product(self.simd, self.weights, self.voltages[factor as usize], &Zeroable::zeroed(), sums, prefetch);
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
