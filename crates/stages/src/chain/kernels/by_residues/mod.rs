//! Complex products for AVX2 whose sums of 16 bits are left to wrap, and whose lost bits are found again afterwards.
//!
//! The instruction that multiplies bytes does twice the work of that for halves, as long as its sums keep to 16 bits.
//! So `p = Σ wr·vr` and `q = Σ wi·vi` go by bytes, and are known only modulo 2¹⁶. The third product needs halves
//! anyway, which have bits to spare. It is `Σ (wr + K·wi)(vr + K·vi) = p + K·m + K²·q`, where `m` is the beam's imaginary
//! part. While all three are within the `limits`, those 64 bits leave only one value for each: see `digits`. Louder
//! voltages are summed in shorter *chunks* of antennas.
//!
//! The instruction saturates the sum of each pair of products, so the few voltages that could make it do so are taken
//! out and added one by one. A channel with many of them goes [`ByHalves`]. The bits are the same either way.

#![allow(unsafe_code)] // Calls to functions that need AVX2.

mod digits;
mod limits;
mod product;

use std::arch::x86_64::*;

use bytemuck::{Pod, Zeroable, cast, cast_slice};

use super::beamformer::{Multiplier, Sums};
use super::by_halves::ByHalves;
use super::prefetch::Prefetch;
use super::product::{Column, Wide};
use super::scratch::Scratch;
use super::simd::{Avx2, TILE};
use super::voltages::Voltages;
use super::weights::{Geometry, Plane};
use crate::chain::Complex;
use digits::K;
pub use limits::Limits;
use limits::{LONGEST_CHUNK, SHORTEST_CHUNK};

type S = Avx2;

/// An octet, which is two quads of antennas: the first pair of each quad, and then the second of each.
type Octet<T> = [[T; 2]; 2];

/// Adding one word of voltages in this many afterwards costs what the bytes save.
const WORDS_PER_OUTLIER: usize = 8;
/// A channel is given up once it has so many more than that, so that a hopeless attempt ends early.
const SPARE_OUTLIERS: usize = 128;

/// The voltages that were taken out of one word of pairs.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Outlier {
    /// Which word of its spectrum's it belongs in.
    depth: u32,
    spectrum: u32,
    word: i32,
}

pub struct ByResidues<'a> {
    simd: S,
    /// `[tile][quad]`.
    parts: Complex<&'a mut [Column]>,
    residues: Residues<'a>,
    halves: ByHalves<'a, S>,
    /// Whether this channel goes by residues.
    in_use: bool,
}

impl<'a> Multiplier<'a, S> for ByResidues<'a> {
    type Appraisal = Limits;

    fn new(simd: S, geometry: Geometry, tiles: usize, scratch: &mut Scratch<'a>) -> Self {
        ByResidues {
            simd,
            parts: [(); 2].map(|()| scratch.take(tiles * geometry.quads)),
            residues: Residues::new(geometry.quads / 2, tiles, scratch),
            halves: ByHalves::new(simd, geometry, tiles, scratch),
            in_use: false,
        }
    }

    fn load(&mut self, voltages: &Voltages, channel: usize, tiles: usize, limits: &Limits) -> usize {
        let (octets, [re, im]) = (self.residues.octets, &mut self.parts);
        let parts = voltages.gather(self.simd, channel, tiles, 2 * octets, [re, im]);
        // SAFETY: `self.simd` proves that the processor has AVX2.
        self.in_use = unsafe { self.residues.load(parts.map(|part| cast_slice(&*part)), limits) };
        match self.in_use {
            true => 2 * tiles * octets.div_ceil(self.residues.chunk),
            false => self.halves.load(voltages, channel, tiles, &()),
        }
    }

    fn multiply(&mut self, weights: &Complex<Plane<S>>, sums: Sums<S>, prefetch: &mut Prefetch) {
        match self.in_use {
            // SAFETY: as above.
            true => unsafe { self.residues.multiply(weights.map(|plane| plane.quads), sums, prefetch) },
            false => self.halves.multiply(weights, sums, prefetch),
        }
    }
}

struct Residues<'a> {
    /// In a tile, and in a chunk. A tile's last chunk may have fewer.
    octets: usize,
    chunk: usize,
    tiles: usize,
    bias: u8,
    /// The voltages as [`pairs`] and [`mixed`], each `[chunk][tile][octet]`. The pairs have zeros in place of outliers.
    voltages: [&'a mut [Octet<Column>]; 2],
    /// `[chunk][tile]`: what the sums of each product start from. That undoes the bias, or Winograd's extra terms.
    starts: &'a mut [[Column; 2]],
    /// The first `count`, chunk by chunk.
    outliers: &'a mut [Outlier],
    count: usize,
    /// One chunk of one panel, and its two products for each spectrum.
    weights: &'a mut [Octet<Wide<S>>],
    products: [&'a mut [[Wide<S>; TILE]]; 2],
}

impl<'a> Residues<'a> {
    fn new(octets: usize, tiles: usize, scratch: &mut Scratch<'a>) -> Self {
        Residues {
            octets,
            chunk: LONGEST_CHUNK,
            tiles,
            bias: 0,
            voltages: [(); 2].map(|()| scratch.take(tiles * octets)),
            starts: scratch.take(tiles * octets.div_ceil(SHORTEST_CHUNK)),
            outliers: scratch.take(most_outliers(tiles * octets)),
            count: 0,
            weights: scratch.take(octets.min(LONGEST_CHUNK)),
            products: [(); 2].map(|()| scratch.take(tiles)),
        }
    }

    /// Takes `[tile][octet]` voltages, unless there are too many outliers.
    #[target_feature(enable = "avx2")]
    fn load(&mut self, [re, im]: Complex<&[__m256i]>, limits: &Limits) -> bool {
        (self.tiles, self.count) = (re.len() / self.octets, 0);
        (self.bias, self.chunk) = (limits.bias, limits.chunk([re, im], self.octets));
        let (mut done, pair_limit) = (0, _mm256_set1_epi16(limits.pair));
        for (index, first) in (0..self.octets).step_by(self.chunk).enumerate() {
            for tile in 0..self.tiles {
                let (mut sums, mut own_terms) = (_mm256_setzero_si256(), _mm256_setzero_si256());
                for octet in first..self.octets.min(first + self.chunk) {
                    let mut pairs = pairs(re[tile * self.octets + octet], im[tile * self.octets + octet]);
                    let mixed = [mixed(pairs[0]), mixed(pairs[1])];
                    let totals = pairs.map(|pairs| _mm256_maddubs_epi16(_mm256_set1_epi8(1), pairs));
                    sums = _mm256_add_epi16(sums, _mm256_add_epi16(totals[0], totals[1]));
                    own_terms = _mm256_sub_epi32(own_terms, _mm256_madd_epi16(mixed[0], mixed[1]));
                    let loud = totals.map(|total| _mm256_cmpgt_epi16(_mm256_abs_epi16(total), pair_limit));
                    if _mm256_movemask_epi8(_mm256_or_si256(loud[0], loud[1])) != 0
                        && !self.take_out(&mut pairs, loud, [tile, octet], most_outliers(done + 1))
                    {
                        return false;
                    }
                    (self.voltages[0][done], self.voltages[1][done]) = (cast(pairs), cast(mixed));
                    done += 1;
                }
                let [sums, own_terms]: [[__m128i; 2]; 2] = cast([sums, own_terms]);
                let unbias = _mm_set1_epi16(-i16::from(self.bias));
                self.starts[index * self.tiles + tile] = cast([
                    _mm_mullo_epi16(_mm_add_epi16(sums[0], sums[1]), unbias),
                    _mm_add_epi32(own_terms[0], own_terms[1]),
                ]);
            }
        }
        true
    }

    /// Lists the first voltage of each `loud` pair, unless that makes more than `most`. Either of a pair is safe alone.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn take_out(
        &mut self,
        pairs: &mut [__m256i; 2],
        loud: [__m256i; 2],
        [tile, octet]: [usize; 2],
        most: usize,
    ) -> bool {
        let taken = [0, 1].map(|at| _mm256_and_si256(pairs[at], _mm256_srli_epi16::<8>(loud[at])));
        *pairs = [0, 1].map(|at| _mm256_xor_si256(pairs[at], taken[at]));
        let [low, high] = taken
            .map(|taken| _mm256_movemask_ps(cast(_mm256_cmpeq_epi32(taken, _mm256_setzero_si256()))) as u16);
        let (mut left, words): (_, [i32; 16]) = (!(low | high << 8), cast(taken));
        while left != 0 {
            let (at, Some(outlier)) =
                (left.trailing_zeros() as usize, self.outliers[..most].get_mut(self.count))
            else {
                return false;
            };
            let (depth, spectrum) = (4 * octet + at / TILE, tile * TILE + at % TILE);
            *outlier = Outlier { depth: depth as u32, spectrum: spectrum as u32, word: words[at] };
            (self.count, left) = (self.count + 1, left & (left - 1));
        }
        true
    }

    #[target_feature(enable = "avx2")]
    fn multiply(&mut self, [wr, wi]: Complex<&[Wide<S>]>, [re, im, _]: Sums<S>, prefetch: &mut Prefetch) {
        let (tiles, mut outliers) = (self.tiles, &self.outliers[..self.count]);
        for (index, (wr, wi)) in wr.chunks(2 * self.chunk).zip(wi.chunks(2 * self.chunk)).enumerate() {
            let (first, len) = (index * self.chunk, wr.len() / 2);
            let weights = &mut self.weights[..len];
            let voltages = self.voltages.each_ref().map(|all| all[first * tiles..].chunks_exact(len));
            let ([of_pairs, of_mixed], [residues, totals]) = (voltages, &mut self.products);
            let starts = &self.starts[index * tiles..][..tiles];

            pair_weights([wr, wi], self.bias, weights);
            for ((sums, voltages), [start, _]) in residues.iter_mut().zip(of_pairs).zip(starts) {
                prefetch.burst();
                product::of_bytes(weights, voltages, start, sums);
            }
            let ours = outliers.partition_point(|it| (it.depth as usize) < 4 * (first + len));
            let (residues, pairs) = (residues.as_flattened_mut(), weights.as_flattened().as_flattened());
            for outlier in outliers.split_off(..ours).expect("within them") {
                let weights = &pairs[outlier.depth as usize - 4 * first];
                for (sum, &weights) in residues[outlier.spectrum as usize].iter_mut().zip(weights) {
                    *sum = _mm256_add_epi16(
                        *sum,
                        _mm256_maddubs_epi16(weights, _mm256_set1_epi32(outlier.word)),
                    );
                }
            }

            let own_terms = mix_weights(weights, self.bias);
            for ((sums, voltages), [_, start]) in totals.iter_mut().zip(of_mixed).zip(starts) {
                prefetch.burst();
                product::of_halves(weights, voltages, start, sums);
            }

            let products = residues[..tiles * TILE].iter().zip(totals.as_flattened());
            for ((re, im), (residues, totals)) in re.iter_mut().zip(&mut *im).zip(products) {
                for vector in 0..2 {
                    let [x, y] = digits::recover(
                        residues[vector],
                        _mm256_sub_epi32(totals[vector], own_terms[vector]),
                    );
                    (re[vector], im[vector]) = match index {
                        0 => (x, y),
                        _ => (_mm256_add_epi32(re[vector], x), _mm256_add_epi32(im[vector], y)),
                    };
                }
            }
        }
    }
}

/// Among so many octets of tiles.
fn most_outliers(octets: usize) -> usize {
    octets * size_of::<Octet<Column>>() / size_of::<i32>() / WORDS_PER_OUTLIER + SPARE_OUTLIERS
}

/// Fills `unsigned` with the weights as [`pairs`], plus `bias`.
#[inline]
#[target_feature(enable = "avx2")]
fn pair_weights([re, im]: Complex<&[Wide<S>]>, bias: u8, unsigned: &mut [Octet<Wide<S>>]) {
    let (octets, bias) =
        (re.as_chunks::<2>().0.iter().zip(im.as_chunks::<2>().0), _mm256_set1_epi8(bias as i8));
    for ([first, second], (re, im)) in unsigned.iter_mut().zip(octets) {
        for quad in 0..2 {
            for vector in 0..2 {
                let [a, b] = pairs(re[quad][vector], im[quad][vector]);
                (first[quad][vector], second[quad][vector]) =
                    (_mm256_add_epi8(a, bias), _mm256_add_epi8(b, bias));
            }
        }
    }
}

/// Turns those into [`mixed`] weights where they are, in the nearest cache. Returns Winograd's extra terms for each beam.
#[inline]
#[target_feature(enable = "avx2")]
fn mix_weights(weights: &mut [Octet<Wide<S>>], bias: u8) -> Wide<S> {
    let (mut own_terms, bias) = ([_mm256_setzero_si256(); 2], _mm256_set1_epi8(bias as i8));
    for [first, second] in weights {
        for (first, second) in first.iter_mut().zip(second) {
            for ((first, second), own_terms) in first.iter_mut().zip(second).zip(&mut own_terms) {
                (*first, *second) =
                    (mixed(_mm256_sub_epi8(*first, bias)), mixed(_mm256_sub_epi8(*second, bias)));
                *own_terms = _mm256_add_epi32(*own_terms, _mm256_madd_epi16(*first, *second));
            }
        }
    }
    own_terms
}

/// From words with a quad's real parts and its imaginary parts, the bytes `[re, re, im, im]` of each pair of antennas.
#[inline]
#[target_feature(enable = "avx2")]
fn pairs(re: __m256i, im: __m256i) -> [__m256i; 2] {
    [
        _mm256_blend_epi16::<0xaa>(re, _mm256_slli_epi32::<16>(im)),
        _mm256_blend_epi16::<0xaa>(_mm256_srli_epi32::<16>(re), im),
    ]
}

/// From [`pairs`], the half `re + K·im` of each antenna.
#[inline]
#[target_feature(enable = "avx2")]
fn mixed(pairs: __m256i) -> __m256i {
    let by_antenna =
        _mm256_broadcastsi128_si256(_mm_setr_epi8(0, 2, 1, 3, 4, 6, 5, 7, 8, 10, 9, 11, 12, 14, 13, 15));
    _mm256_maddubs_epi16(_mm256_set1_epi16(K << 8 | 1), _mm256_shuffle_epi8(pairs, by_antenna))
}
