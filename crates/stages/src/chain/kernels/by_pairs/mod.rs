//! Complex products for AVX2, by its instruction that multiplies bytes and adds the products in pairs.
//!
//! That does twice the work of the instruction for halves, but a pair's sum saturates at 16 bits, and sums of pairs
//! stay fast only while they too have 16 bits. So a lane adds up a *chunk* of pairs, and is then widened. A
//! channel's weights set `limits` on the voltages, within which nothing can overflow. We `trim` away the few voltages
//! that break them, and the `product` adds those afterwards, one by one.
//!
//! Each of the three real products has its own length of chunk in each channel, or goes by halves if it has too
//! much to trim. The bits are the same either way.

#![allow(unsafe_code)] // Calls to functions that need AVX2.

mod costs;
mod limits;
mod product;
mod trim;

use std::arch::x86_64::__m256i;

use bytemuck::{cast_slice, cast_slice_mut};

use super::beamformer::{Multiplier, Sums, combine};
use super::by_halves::Halves;
use super::factor::FACTORS;
use super::prefetch::Prefetch;
use super::product::{Column, Wide};
use super::scratch::Scratch;
use super::simd::{Avx2, Simd};
use super::voltages::Voltages;
use super::weights::{Geometry, Plane};
use crate::chain::Complex;
pub use limits::Appraisal;
use trim::Trimmed;

type S = Avx2;

/// The voltages of two quads for a tile of spectra: `[quad][spectrum][antenna]`.
type Octet = __m256i;

pub struct ByPairs<'a> {
    simd: S,
    quads: usize,
    /// `[tile][quad]`.
    voltages: Complex<&'a mut [Column]>,
    trimmed: [Trimmed<'a>; 3],
    /// Which of `trimmed` hold this channel's voltages. The other factors go by halves.
    in_use: [bool; 3],
    unsigned_weights: &'a mut [Wide<S>],
    halves: Halves<'a, S>,
}

impl<'a> Multiplier<'a, S> for ByPairs<'a> {
    type Appraisal = Appraisal;

    fn new(simd: S, geometry: Geometry, tiles: usize, scratch: &mut Scratch<'a>) -> Self {
        ByPairs {
            simd,
            quads: geometry.quads,
            voltages: [(); 2].map(|()| scratch.take(tiles * geometry.quads)),
            trimmed: [(); 3].map(|()| Trimmed::new(geometry, tiles, scratch)),
            in_use: [false; 3],
            unsigned_weights: scratch.take(geometry.quads),
            halves: Halves::new(simd, geometry.quads, tiles, scratch),
        }
    }

    fn load(&mut self, voltages: &Voltages, channel: usize, tiles: usize, appraisal: &Appraisal) -> usize {
        let (quads, [re, im]) = (self.quads, &mut self.voltages);
        let (parts, mut steps) =
            (voltages.gather(self.simd, channel, tiles, quads, [re, im]).map(|part| &*part), 0);
        for factor in FACTORS {
            let trimmed = &mut self.trimmed[factor as usize];
            let limits = appraisal.of(factor);
            // SAFETY: `self.simd` proves that the processor has AVX2.
            let fits =
                limits.is_some_and(|limits| unsafe { trimmed.load(factor, parts.map(cast_slice), limits) });
            self.in_use[factor as usize] = fits;
            steps += match fits {
                true => tiles,
                false => self.halves.load(factor, parts),
            };
        }
        steps
    }

    fn multiply(&mut self, weights: &Complex<Plane<S>>, mut sums: Sums<S>, prefetch: &mut Prefetch) {
        let simd = self.simd;
        for (factor, sums) in FACTORS.into_iter().zip(&mut sums) {
            if !self.in_use[factor as usize] {
                self.halves.multiply(factor, weights, sums, prefetch);
                continue;
            }
            let trimmed = &self.trimmed[factor as usize];
            simd.enter(
                #[inline(always)]
                || {
                    let [re, im]: Complex<&[u8]> = weights.map(|plane| cast_slice(plane.quads));
                    let (unsigned, bias) = (cast_slice_mut(self.unsigned_weights), trimmed.bias);
                    factor.fill(unsigned, [re, im], |a, b| a.wrapping_add(b).wrapping_add(bias));
                },
            );
            // SAFETY: as above.
            unsafe { product::product(self.unsigned_weights, trimmed, sums, prefetch) };
        }
        simd.enter(
            #[inline(always)]
            || combine(simd, sums),
        );
    }
}
