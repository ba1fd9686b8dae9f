//! Three real products for weights whose sums of parts need nine bits, with AVX-512's permutation of bytes.
//!
//! Such a sum is `2h - b`, where `h` fits a byte and `b` is a bit. The product with `h` is an ordinary one. The four
//! bits of a quad pick one of the 16 sums of some of its voltages, from a table. One permutation looks up four quads
//! for each beam, so the bits cost a quarter of the product that they replace.
//!
//! A quad whose table would not fit bytes is left out, and multiplied afterwards. Channels with many such quads,
//! and those that need no tables, go [`ByBytes`]. The bits are the same either way.

#![allow(unsafe_code)] // Calls to functions that need AVX-512.

use std::arch::x86_64::*;
use std::array::from_fn;

use bytemuck::{cast, cast_slice, cast_slice_mut};

use super::beamformer::{Multiplier, Sums, combine};
use super::by_bytes::ByBytes;
use super::prefetch::Prefetch;
use super::product::{Column, UNROLL, Wide, product};
use super::scratch::Scratch;
use super::simd::{Avx512, Simd, TILE};
use super::voltages::Voltages;
use super::weights::{Geometry, Plane, SumsFit};
use crate::chain::Complex;

type S = Avx512;

/// With fewer beams the tables are not repaid, and with fewer spectra the splitting of the weights is not.
const MIN_PANELS: usize = 3;
const MIN_TILES: usize = 6;

/// Multiplying one quad in this many afterwards costs about what the tables save.
const QUADS_PER_OUTLIER: usize = 40;

pub struct ByTables<'a> {
    simd: S,
    bytes: ByBytes<'a, S>,
    /// None unless the processor has the instruction and the shape suits it.
    tables: Option<Tables<'a>>,
    in_use: bool,
}

impl<'a> Multiplier<'a, S> for ByTables<'a> {
    type Appraisal = SumsFit;

    fn new(simd: S, geometry: Geometry, tiles: usize, scratch: &mut Scratch<'a>) -> Self {
        let suits =
            geometry.panels >= MIN_PANELS && tiles >= MIN_TILES && is_x86_feature_detected!("avx512vbmi");
        let tables = suits.then(|| Tables::new(geometry.quads / UNROLL, tiles, scratch));
        ByTables { simd, bytes: ByBytes::new(simd, geometry, tiles, scratch), tables, in_use: false }
    }

    fn load(&mut self, voltages: &Voltages, channel: usize, tiles: usize, weights: &SumsFit) -> usize {
        let steps = self.bytes.load(voltages, channel, tiles, weights);
        self.in_use = false;
        let Some(tables) = self.tables.as_mut().filter(|_| !weights.0) else { return steps };
        // SAFETY: there are tables only if the processor has the instructions.
        self.in_use = unsafe { tables.load(self.bytes.parts().map(cast_slice), tiles) };
        // The third product takes the steps of two.
        steps
    }

    fn multiply(&mut self, weights: &Complex<Plane<S>>, sums: Sums<S>, prefetch: &mut Prefetch) {
        let Some(tables) = self.tables.as_mut().filter(|_| self.in_use) else {
            return self.bytes.multiply(weights, sums, prefetch);
        };
        let (simd, [wr, wi], [vr, vi], [p, r, q]) = (self.simd, weights, self.bytes.parts(), sums);
        product(simd, wr.quads, vr, &wr.unbias, p, prefetch);
        product(simd, wi.quads, vi, &wi.unbias, q, prefetch);
        // SAFETY: as above.
        unsafe {
            tables.split([wr.quads, wi.quads]);
            tables.multiply(r, prefetch);
            tables.add_outliers([wr.quads, wi.quads], [vr, vi], r);
        }
        simd.enter(
            #[inline(always)]
            || combine(simd, [p, r, q]),
        );
    }
}

/// The product of the sums of parts. It goes in *steps* of as many quads as a vector has segments.
struct Tables<'a> {
    /// The steps in a tile.
    depth: usize,
    /// `[tile][step]`: the voltages' signed sums of parts, with zeros in place of outliers.
    sums: &'a mut [[Column; UNROLL]],
    /// `[tile][step][spectrum]`, with a segment for each quad. Its entries are less their middle, so that they fit.
    tables: &'a mut [[__m512i; TILE]],
    /// For each tile, what makes up for those middles and for the bias of `halves`.
    offsets: &'a mut [Column],
    /// The first `count` are the words of `sums` that were left out.
    outliers: &'a mut [u32],
    count: usize,
    /// One panel's `h + 128` and, in a byte for each quad, the entry that its bits pick.
    halves: &'a mut [[Wide<S>; UNROLL]],
    picks: &'a mut [Wide<S>],
}

impl<'a> Tables<'a> {
    fn new(depth: usize, tiles: usize, scratch: &mut Scratch<'a>) -> Self {
        Tables {
            depth,
            sums: scratch.take(tiles * depth),
            tables: scratch.take(tiles * depth),
            offsets: scratch.take(tiles),
            outliers: scratch.take(tiles * depth * TILE * UNROLL / QUADS_PER_OUTLIER),
            count: 0,
            halves: scratch.take(depth),
            picks: scratch.take(depth),
        }
    }

    /// Takes `[tile][step]` voltages with their bias, unless there are too many outliers.
    #[target_feature(enable = "avx512bw,avx512vnni")]
    fn load(&mut self, [re, im]: Complex<&[__m512i]>, tiles: usize) -> bool {
        let (zero, ones, bias) = (_mm512_setzero_si512(), _mm512_set1_epi8(1), _mm512_set1_epi8(i8::MIN));
        let shuffle =
            |source: &dyn Fn(usize) -> usize| cast(from_fn::<u8, 64, _>(|at| source(at % 16) as u8));
        // These put an antenna's voltage in those bytes of its word whose number has its bit within its pair.
        let spreads: [__m512i; 4] = from_fn(|antenna| {
            shuffle(&|at| if at >> (antenna % 2) & 1 == 1 { at / 4 * 4 + antenna } else { 128 })
        });
        let firsts = shuffle(&|at| at / 4 * 4);
        let entries: [[__m512i; 2]; TILE] =
            from_fn(|spectrum| [shuffle(&|at| 4 * spectrum + at % 4), shuffle(&|at| 4 * spectrum + at / 4)]);

        self.count = 0;
        for (tile, offsets) in self.offsets[..tiles].iter_mut().enumerate() {
            let (mut totals, mut middles) = (zero, zero);
            for at in tile * self.depth..(tile + 1) * self.depth {
                let (re, im) = (_mm512_xor_si512(re[at], bias), _mm512_xor_si512(im[at], bias));
                let mut sums = _mm512_add_epi8(re, im);
                let ranges = _mm512_dpbusd_epi32(zero, _mm512_abs_epi8(sums), ones);
                let mut wild = _mm512_cmpneq_epi32_mask(sums, _mm512_adds_epi8(re, im))
                    | _mm512_cmpgt_epi32_mask(ranges, _mm512_set1_epi32(254));
                sums = _mm512_mask_mov_epi32(sums, wild, zero);
                while wild != 0 {
                    let Some(outlier) = self.outliers.get_mut(self.count) else { return false };
                    *outlier = (at * S::LANES) as u32 + wild.trailing_zeros();
                    (self.count, wild) = (self.count + 1, wild & (wild - 1));
                }
                cast_slice_mut(self.sums)[at] = sums;

                let total = _mm512_dpbusd_epi32(zero, ones, sums);
                let middle = _mm512_srai_epi32::<1>(total);
                (totals, middles) = (_mm512_add_epi32(totals, total), _mm512_add_epi32(middles, middle));
                let spread = |antenna: usize| _mm512_shuffle_epi8(sums, spreads[antenna]);
                let low = _mm512_add_epi8(spread(0), spread(1));
                let high = _mm512_sub_epi8(
                    _mm512_add_epi8(spread(2), spread(3)),
                    _mm512_shuffle_epi8(middle, firsts),
                );
                for (table, &[of_low, of_high]) in self.tables[at].iter_mut().zip(&entries) {
                    *table =
                        _mm512_add_epi8(_mm512_shuffle_epi8(low, of_low), _mm512_shuffle_epi8(high, of_high));
                }
            }
            let quads: [Column; UNROLL] = cast(_mm512_add_epi32(_mm512_slli_epi32::<8>(totals), middles));
            *offsets = from_fn(|spectrum| quads.iter().fold(0, |sum, quad| quad[spectrum].wrapping_add(sum)));
        }
        true
    }

    /// Fills `halves` and `picks`.
    #[target_feature(enable = "avx512bw,avx512vnni")]
    fn split(&mut self, [re, im]: Complex<&[Wide<S>]>) {
        let (ones, bias, bits) =
            (_mm512_set1_epi8(1), _mm512_set1_epi8(i8::MIN), _mm512_set1_epi32(0x0804_0201));
        let weights = re.as_chunks::<UNROLL>().0.iter().zip(im.as_chunks::<UNROLL>().0);
        for ((halves, picks), (re, im)) in self.halves.iter_mut().zip(&mut *self.picks).zip(weights) {
            for vector in 0..2 {
                let mut pick = _mm512_setzero_si512();
                for quad in (0..UNROLL).rev() {
                    let (re, im) = (re[quad][vector], im[quad][vector]);
                    halves[quad][vector] =
                        _mm512_avg_epu8(_mm512_xor_si512(re, bias), _mm512_xor_si512(im, bias));
                    let odd = _mm512_and_si512(_mm512_xor_si512(re, im), ones);
                    pick = _mm512_dpbusd_epi32(_mm512_slli_epi32::<8>(pick), odd, bits);
                }
                picks[vector] = _mm512_or_si512(pick, _mm512_set1_epi32(0x3020_1000));
            }
        }
    }

    #[target_feature(enable = "avx512vbmi,avx512vnni")]
    fn multiply(&self, products: &mut [Wide<S>], prefetch: &mut Prefetch) {
        let tiles = self.sums.chunks_exact(self.depth).zip(self.tables.chunks_exact(self.depth));
        for ((products, offsets), (sums, tables)) in
            products.as_chunks_mut::<TILE>().0.iter_mut().zip(&*self.offsets).zip(tiles)
        {
            let (mut high, mut low) =
                ([[_mm512_setzero_si512(); 2]; TILE], [[_mm512_setzero_si512(); 2]; TILE]);
            for ((halves, picks), (sums, tables)) in
                self.halves.iter().zip(&*self.picks).zip(sums.iter().zip(tables))
            {
                prefetch.step();
                // A step has as many quads as a tile has spectra, so each turn takes one of each.
                for turn in 0..TILE {
                    for (high, &sum) in high.iter_mut().zip(&sums[turn]) {
                        high[0] = _mm512_dpbusd_epi32(high[0], halves[turn][0], _mm512_set1_epi32(sum));
                        high[1] = _mm512_dpbusd_epi32(high[1], halves[turn][1], _mm512_set1_epi32(sum));
                    }
                    for (low, &pick) in low[turn].iter_mut().zip(picks) {
                        *low = _mm512_dpbusd_epi32(
                            *low,
                            _mm512_set1_epi8(1),
                            _mm512_permutexvar_epi8(pick, tables[turn]),
                        );
                    }
                }
            }
            for spectrum in 0..TILE {
                for vector in 0..2 {
                    let (high, low) = (
                        high[spectrum][vector],
                        _mm512_add_epi32(low[spectrum][vector], _mm512_set1_epi32(offsets[spectrum])),
                    );
                    products[spectrum][vector] = _mm512_sub_epi32(_mm512_add_epi32(high, high), low);
                }
            }
        }
    }

    #[target_feature(enable = "avx512vnni")]
    fn add_outliers(
        &self,
        [wr, wi]: Complex<&[Wide<S>]>,
        [vr, vi]: Complex<&[Column]>,
        products: &mut [Wide<S>],
    ) {
        for &word in &self.outliers[..self.count] {
            let (column, spectrum) = (word as usize / TILE, word as usize % TILE);
            let (tile, quad) = (column / wr.len(), column % wr.len());
            for (vector, product) in products[tile * TILE + spectrum].iter_mut().enumerate() {
                let add = |sum, voltages: i32| {
                    let voltages = _mm512_set1_epi32(voltages);
                    _mm512_dpbusd_epi32(
                        _mm512_dpbusd_epi32(sum, voltages, wr[quad][vector]),
                        voltages,
                        wi[quad][vector],
                    )
                };
                let bias = add(_mm512_setzero_si512(), cast([128u8; 4]));
                let biased = add(add(*product, vr[column][spectrum]), vi[column][spectrum]);
                *product = _mm512_sub_epi32(biased, _mm512_add_epi32(bias, bias));
            }
        }
    }
}
