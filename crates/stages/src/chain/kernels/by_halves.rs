//! Complex products for processors that multiply 16-bit halves of words, where sums of parts always fit.
//!
//! A word of four antennas becomes two: one with the even antennas, and one with the odd.

use bytemuck::{Zeroable, cast_slice, cast_slice_mut};

use super::beamformer::{Multiplier, Sums, combine};
use super::prefetch::Prefetch;
use super::product::{Column, Wide, product};
use super::scratch::Scratch;
use super::simd::Simd;
use super::voltages::Voltages;
use super::weights::Plane;
use crate::chain::Complex;

pub struct ByHalves<'a, S: Simd> {
    simd: S,
    quads: usize,
    /// One tile's real and imaginary parts, still as bytes.
    tile: Complex<&'a mut [Column]>,
    /// Real parts, their sums with imaginary parts, and imaginary parts, each `[tile][parity][quad]`.
    voltages: [&'a mut [Column]; 3],
    /// The same for the weights of a panel.
    weights: [&'a mut [Wide<S>]; 3],
}

impl<'a, S: Simd> Multiplier<'a, S> for ByHalves<'a, S> {
    fn new(simd: S, quads: usize, tiles: usize, scratch: &mut Scratch<'a>) -> Self {
        ByHalves {
            simd,
            quads,
            tile: [(); 2].map(|()| scratch.take(quads)),
            voltages: [(); 3].map(|()| scratch.take(tiles * 2 * quads)),
            weights: [(); 3].map(|()| scratch.take(2 * quads)),
        }
    }

    fn load(&mut self, voltages: &Voltages<S>, channel: usize, tiles: usize, _: bool) {
        let depth = 2 * self.quads;
        for tile in 0..tiles {
            for (group, record) in voltages.records(tile, channel).enumerate() {
                for (columns, part) in self.tile.iter_mut().zip(record) {
                    cast_slice_mut(columns)[group] = *part;
                }
            }
            let widened =
                self.voltages.each_mut().map(|all| cast_slice_mut(&mut all[tile * depth..][..depth]));
            widen(self.simd, self.tile.each_ref().map(|columns| cast_slice(columns)), widened);
        }
    }

    fn multiply(&mut self, weights: &Complex<Plane<S>>, mut sums: Sums<S>, prefetch: &mut Prefetch) {
        let simd = self.simd;
        let widened = self.weights.each_mut().map(|weights| cast_slice_mut(weights));
        widen(simd, weights.map(|plane| cast_slice(plane.quads)), widened);
        for ((weights, voltages), sums) in self.weights.iter().zip(&self.voltages).zip(&mut sums) {
            product(simd, weights, voltages, &Zeroable::zeroed(), sums, prefetch);
        }
        simd.enter(
            #[inline(always)]
            || combine(simd, sums),
        );
    }
}

/// From pairs of bytes: all the low ones, then all the high ones.
fn widen<S: Simd>(simd: S, [re, im]: Complex<&[i16]>, [wide_re, wide_sum, wide_im]: [&mut [i16]; 3]) {
    simd.enter(
        #[inline(always)]
        || {
            for (pairs, wide) in [(re, &mut *wide_re), (im, &mut *wide_im)] {
                let (low, high) = wide.split_at_mut(pairs.len());
                for ((low, high), pair) in low.iter_mut().zip(high).zip(pairs) {
                    (*low, *high) = (pair << 8 >> 8, pair >> 8);
                }
            }
            for ((sum, re), im) in wide_sum.iter_mut().zip(wide_re).zip(wide_im) {
                *sum = re.wrapping_add(*im);
            }
        },
    )
}
