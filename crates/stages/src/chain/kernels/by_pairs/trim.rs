//! Brings one factor's voltages within the weights' limits, by taking a few of them out.

use std::arch::x86_64::*;

use bytemuck::{Pod, Zeroable, cast, cast_slice, cast_slice_mut};

use super::Octet;
use super::costs::Costs;
use super::limits::{CHUNKS, Limits};
use crate::chain::Complex;
use crate::chain::kernels::factor::Factor;
use crate::chain::kernels::product::Column;
use crate::chain::kernels::scratch::Scratch;
use crate::chain::kernels::simd::{QUAD, TILE};
use crate::chain::kernels::weights::Geometry;

/// A sum of parts that saturated is at least this far from zero. Below it, a pair's energy also fits 15 bits.
const CLIPPED: i8 = 127;

/// The 16-bit lanes of a column: two for each spectrum.
const LANES: usize = size_of::<Column>() / 2;

/// A voltage that was taken out.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Outlier {
    pub spectrum: u32,
    pub quad: u32,
    /// One in its antenna's byte, and zero in the others.
    pub only_antenna: i32,
    /// Twice over.
    pub value: [i16; 2],
}

/// An octet of a tile and a bit for each of its bytes, or a chunk and a bit for each of its lanes.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Suspect {
    tile: u32,
    place: u32,
    bits: u32,
}

pub struct Trimmed<'a> {
    /// Octets in a tile.
    depth: usize,
    costs: Costs,
    pub bias: u8,
    /// Octets in a chunk. A tile's last chunk may have fewer.
    pub chunk: usize,
    /// `[tile][octet]`, with zeros in place of outliers.
    pub kept: &'a mut [Octet],
    /// `[tile][chunk]`: what each lane starts from, to undo the bias.
    pub starts: &'a mut [Column],
    /// For each spectrum, what undoes the bias of its outliers' weights.
    pub offsets: &'a mut [i32],
    outliers: &'a mut [Outlier],
    count: usize,
    /// Octets and chunks that have something to take out. A branch for each would often be mispredicted.
    suspects: &'a mut [Suspect],
}

impl<'a> Trimmed<'a> {
    pub fn new(geometry: Geometry, tiles: usize, scratch: &mut Scratch<'a>) -> Self {
        let (depth, costs) = (geometry.quads / 2, Costs { geometry, tiles });
        Trimmed {
            depth,
            costs,
            bias: 0,
            chunk: 1,
            kept: scratch.take(tiles * depth),
            starts: scratch.take(tiles * depth),
            offsets: scratch.take(tiles * TILE),
            outliers: scratch.take(costs.affordable(CHUNKS[0]).unwrap_or(0)),
            count: 0,
            suspects: scratch.take(tiles * depth),
        }
    }

    pub fn outliers(&self) -> &[Outlier] {
        &self.outliers[..self.count]
    }

    /// Takes `[tile][octet]` voltages, unless halves would be faster.
    #[target_feature(enable = "avx2,popcnt")]
    pub fn load(&mut self, factor: Factor, parts: Complex<&[Octet]>, limits: &Limits) -> bool {
        self.costs.tiles = parts[0].len() / self.depth;
        (self.bias, self.count) = (limits.bias, 0);
        self.offsets.fill(0);
        let Some(loud) = self.drop_loud(factor, parts, limits.pair) else { return false };
        self.drain(loud, usize::MAX, |this, Suspect { tile, place, bits }| {
            let at = place as usize * size_of::<Octet>() + bits.trailing_zeros() as usize;
            let [re, im] = parts.map(|part| cast_slice::<_, i8>(&part[tile as usize * this.depth..])[at]);
            this.list(tile, at, factor.of(re.into(), im.into(), |re, im| re + im));
            bits & (bits - 1)
        });

        for (chunk, limit) in CHUNKS.into_iter().zip(limits.energy) {
            self.chunk = chunk;
            let Some(most) = self.costs.affordable(chunk) else { break };
            let Some(suspects) = self.find_excess(limit, most) else { continue };
            return self.drain(suspects, most, |this, suspect| this.take_largest(suspect, limit));
        }
        false
    }

    /// Fills `kept` with all but the voltages that are clipped or would saturate. Counts the octets that had any, if
    /// those voltages are few.
    #[target_feature(enable = "avx2,popcnt")]
    fn drop_loud(&mut self, factor: Factor, [re, im]: Complex<&[Octet]>, pair_limit: i16) -> Option<usize> {
        // Voltages that are this loud will need short chunks, which save little, and least on AMD Zen.
        let (mut suspects, mut count, most) = (0, 0, self.costs.affordable(CHUNKS[0])? / 8);
        let parts = re.chunks(self.depth).zip(im.chunks(self.depth));
        for (tile, (kept, (re, im))) in self.kept.chunks_mut(self.depth).zip(parts).enumerate() {
            for (place, (kept, (&re, &im))) in kept.iter_mut().zip(re.iter().zip(im)).enumerate() {
                let all = factor.of(re, im, |re, im| _mm256_adds_epi8(re, im));
                let sizes = _mm256_abs_epi8(all);
                let clipped = _mm256_cmpeq_epi8(_mm256_max_epu8(sizes, _mm256_set1_epi8(CLIPPED)), sizes);
                let pairs = _mm256_abs_epi16(pair_sums(_mm256_andnot_si256(clipped, all)));
                // Either voltage of a pair is safe alone, so the first goes.
                let first = _mm256_srli_epi16::<8>(_mm256_cmpgt_epi16(pairs, _mm256_set1_epi16(pair_limit)));
                let dropped = _mm256_or_si256(clipped, first);
                *kept = _mm256_andnot_si256(dropped, all);
                let bits = _mm256_movemask_epi8(dropped) as u32;
                self.suspects[suspects] = Suspect { tile: tile as u32, place: place as u32, bits };
                suspects += usize::from(bits != 0);
                count += bits.count_ones() as usize;
            }
            if count > self.costs.so_far(most, tile) {
                return None;
            }
        }
        Some(suspects)
    }

    /// Sets `starts` and counts the chunks in which a lane has too much energy, unless they are so many that shorter
    /// chunks or halves would be faster.
    #[target_feature(enable = "avx2,popcnt")]
    fn find_excess(&mut self, limit: u16, affordable: usize) -> Option<usize> {
        let chunks = self.depth.div_ceil(self.chunk);
        // Some lanes will lose more than one voltage.
        let spare = affordable.checked_sub(self.count)? * 2 / 3;
        let most = spare.min(self.costs.tolerable(self.chunk));
        let (mut suspects, mut count, unbias) = (0, 0, _mm_set1_epi16(-i16::from(self.bias)));
        let all = self.kept.chunks(self.depth).zip(self.starts.chunks_mut(chunks)).take(self.costs.tiles);
        for (tile, (kept, starts)) in all.enumerate() {
            for (place, (chunk, start)) in kept.chunks(self.chunk).zip(starts).enumerate() {
                let (sums, bits) = measure(chunk, limit);
                *start = cast(_mm_mullo_epi16(sums, unbias));
                self.suspects[suspects] = Suspect { tile: tile as u32, place: place as u32, bits };
                suspects += usize::from(bits != 0);
                count += bits.count_ones() as usize;
            }
            if count > self.costs.so_far(most, tile) {
                return None;
            }
        }
        Some(suspects)
    }

    /// Has `take` list an outlier of each suspect and return the bits that remain, until none do or there are `most`.
    #[inline(always)]
    fn drain(&mut self, mut suspects: usize, most: usize, take: impl Fn(&mut Self, Suspect) -> u32) -> bool {
        while suspects > 0 {
            if self.count + suspects > most {
                return false;
            }
            for at in 0..std::mem::take(&mut suspects) {
                let suspect = self.suspects[at];
                let bits = take(self, suspect);
                self.suspects[suspects] = Suspect { bits, ..suspect };
                suspects += usize::from(bits != 0);
            }
        }
        true
    }

    /// Takes the largest voltage out of one lane of a chunk, and says which lanes still have too much energy.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn take_largest(&mut self, Suspect { tile, place, bits }: Suspect, limit: u16) -> u32 {
        let (first, lane) = (place as usize * self.chunk, bits.trailing_zeros() as usize);
        let chunk = &mut self.kept[tile as usize * self.depth..][first..self.depth.min(first + self.chunk)];
        let at = usize::from(largest(chunk)[lane] as u8);
        let value = std::mem::take(&mut cast_slice_mut::<_, i8>(chunk)[at]);
        let (sums, bits) = measure(chunk, limit);
        let start = &mut self.starts[tile as usize * self.depth.div_ceil(self.chunk) + place as usize];
        *start = cast(_mm_mullo_epi16(sums, _mm_set1_epi16(-i16::from(self.bias))));
        self.list(tile, first * size_of::<Octet>() + at, value.into());
        bits
    }

    /// Records the outlier that belongs at byte `at` of a tile.
    #[inline]
    fn list(&mut self, tile: u32, at: usize, value: i16) {
        let (spectrum, quad) =
            (tile * TILE as u32 + (at / QUAD % TILE) as u32, (at / size_of::<Column>()) as u32);
        self.outliers[self.count] =
            Outlier { spectrum, quad, only_antenna: 1 << (8 * (at % QUAD)), value: [value; 2] };
        let offset = &mut self.offsets[spectrum as usize];
        *offset = offset.wrapping_sub(i32::from(self.bias) * i32::from(value));
        self.count += 1;
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn pair_sums(octet: Octet) -> __m256i {
    _mm256_maddubs_epi16(_mm256_set1_epi8(1), octet)
}

/// The sum of each lane of a chunk, and a bit for each whose energy is over `limit`.
#[inline]
#[target_feature(enable = "avx2")]
fn measure(chunk: &[Octet], limit: u16) -> (__m128i, u32) {
    let (mut sums, mut energies) = (_mm256_setzero_si256(), _mm256_setzero_si256());
    for &octet in chunk {
        let sizes = _mm256_abs_epi8(octet);
        energies = _mm256_adds_epu16(energies, _mm256_maddubs_epi16(sizes, sizes));
        sums = _mm256_add_epi16(sums, pair_sums(octet));
    }
    let [sums, energies]: [[__m128i; 2]; 2] = cast([sums, energies]);
    let excess = _mm_subs_epu16(_mm_adds_epu16(energies[0], energies[1]), _mm_set1_epi16(limit as i16));
    let within = _mm_cmpeq_epi16(excess, _mm_setzero_si128());
    (_mm_add_epi16(sums[0], sums[1]), !_mm_movemask_epi8(_mm_packs_epi16(within, within)) as u32 & 0xff)
}

/// For each lane of a chunk, the size of its largest voltage in the high byte, and that voltage's place in the low.
#[inline]
#[target_feature(enable = "avx2")]
fn largest(chunk: &[Octet]) -> [u16; LANES] {
    const { assert!(CHUNKS[0] * size_of::<Octet>() <= 256) };
    let mut places: __m256i = cast(std::array::from_fn::<u16, 16, _>(|lane| 2 * lane as u16));
    let mut best = _mm256_setzero_si256();
    for &octet in chunk {
        let sizes = _mm256_abs_epi8(octet);
        let first = _mm256_slli_epi16::<8>(sizes);
        let second = _mm256_or_si256(_mm256_and_si256(sizes, _mm256_set1_epi16(!0xff)), _mm256_set1_epi16(1));
        best = _mm256_max_epu16(best, _mm256_or_si256(_mm256_max_epu16(first, second), places));
        places = _mm256_add_epi16(places, _mm256_set1_epi16(size_of::<Octet>() as i16));
    }
    let [low, high] = cast(best);
    cast(_mm_max_epu16(low, high))
}
