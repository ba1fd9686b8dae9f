//! How loud voltages may be, given a channel's weights, for the products by residues to be exact.

use std::arch::x86_64::*;

use bytemuck::{cast, cast_slice};

use super::S;
use super::digits::{MAX_IMAGINARY, MAX_PART};
use crate::chain::Complex;
use crate::chain::kernels::weights::{Appraisal, Channel};

/// In octets. No bytes are too loud for the shortest, and the weights of the longest fit the nearest cache. Each length
/// between them is twice the one before.
pub const SHORTEST_CHUNK: usize = 2;
pub const LONGEST_CHUNK: usize = SHORTEST_CHUNK << (LENGTHS - 1);
const LENGTHS: usize = 6;

pub struct Limits {
    /// What makes every weight unsigned, as the instruction wants one side to be.
    pub bias: u8,
    /// If the sum of a pair of voltages is no further from zero than this, their products do not saturate.
    /// Voltages of opposite signs never do: their products pull against each other, and one alone always fits.
    pub pair: i16,
    /// The weights' [`Peaks`].
    energies: [[u64; 2]; LENGTHS],
}

impl Appraisal<S> for Limits {
    fn new(_: S, channel: Channel<S>) -> Limits {
        // SAFETY: a value of `S` proves that the processor has AVX2.
        unsafe { Limits::of(channel) }
    }
}

impl Limits {
    #[target_feature(enable = "avx2")]
    fn of(channel: Channel<S>) -> Limits {
        let (mut least, mut greatest, mut peaks) = (0, 0, Peaks::new());
        for panel in 0..channel.geometry.panels {
            let parts = channel.panel(panel).map(|plane| plane.quads);
            for part in parts {
                for &weight in cast_slice::<_, i8>(part) {
                    (least, greatest) = (weight.min(least), weight.max(greatest));
                }
            }
            let [re, im] = parts.map(|part| part.as_chunks::<{ 2 * SHORTEST_CHUNK }>().0);
            for vector in 0..2 {
                let of = |quads: &[[__m256i; 2]; _]| {
                    energy::<{ 2 * SHORTEST_CHUNK }>(quads.map(|quad| quad[vector]))
                };
                peaks.raise(re.iter().zip(im).map(|(re, im)| [of(re), of(im)]));
            }
        }
        let pair = i16::MAX / i16::from(greatest.abs_diff(least).max(1));
        Limits { bias: least.unsigned_abs(), pair, energies: peaks.greatest() }
    }

    /// The longest chunk whose sums cannot be too large, by the Cauchy-Schwarz inequality, for `[tile][octet]` voltages.
    #[target_feature(enable = "avx2")]
    pub fn chunk(&self, [re, im]: Complex<&[__m256i]>, octets: usize) -> usize {
        let mut peaks = Peaks::new();
        // Both quads of an octet belong to the same spectra.
        let of = |octets: &[__m256i; SHORTEST_CHUNK]| {
            let energy = energy(*octets);
            _mm256_add_epi32(energy, _mm256_permute2x128_si256::<1>(energy, energy))
        };
        for (re, im) in re.chunks(octets).zip(im.chunks(octets)) {
            peaks.raise(re.as_chunks().0.iter().zip(im.as_chunks().0).map(|(re, im)| [of(re), of(im)]));
        }
        let fits = |([w_part, w_whole], [v_part, v_whole]): (&[u64; 2], [u64; 2])| {
            w_part * v_part <= MAX_PART.pow(2) && w_whole * v_whole <= MAX_IMAGINARY.pow(2)
        };
        let longest = self.energies.iter().zip(peaks.greatest()).rposition(fits);
        SHORTEST_CHUNK << longest.expect("the shortest chunk is always safe")
    }
}

/// For each length of chunk, the most energy that any has had: in one part, and in both together.
struct Peaks([[__m256i; 2]; LENGTHS]);

impl Peaks {
    fn new() -> Peaks {
        Peaks(bytemuck::Zeroable::zeroed())
    }

    /// Takes the energies of all the shortest chunks of some beams or spectra, in order.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn raise(&mut self, mut chunks: impl ExactSizeIterator<Item = Complex<__m256i>>) {
        while chunks.len() > 0 {
            let mut sums = [[_mm256_setzero_si256(); 2]; 1 << (LENGTHS - 1)];
            let mut count = sums.len().min(chunks.len());
            for (sum, chunk) in sums.iter_mut().zip(&mut chunks) {
                *sum = chunk;
            }
            for [part, whole] in &mut self.0 {
                for at in 0..count {
                    let [re, im] = std::mem::replace(&mut sums[at], [_mm256_setzero_si256(); 2]);
                    *part = _mm256_max_epi32(*part, _mm256_max_epi32(re, im));
                    *whole = _mm256_max_epi32(*whole, _mm256_add_epi32(re, im));
                    let longer = &mut sums[at / 2];
                    *longer = [_mm256_add_epi32(longer[0], re), _mm256_add_epi32(longer[1], im)];
                }
                count = count.div_ceil(2);
            }
        }
    }

    fn greatest(&self) -> [[u64; 2]; LENGTHS] {
        let greatest = |lanes: __m256i| cast::<_, [u32; 8]>(lanes).into_iter().fold(0, u32::max).into();
        self.0.map(|peaks| peaks.map(greatest))
    }
}

/// The sum of the squares of each word's bytes, over all the vectors.
#[inline]
#[target_feature(enable = "avx2")]
fn energy<const N: usize>(vectors: [__m256i; N]) -> __m256i {
    let mut sum = _mm256_setzero_si256();
    for bytes in vectors {
        let (even, odd) =
            (_mm256_srai_epi16::<8>(_mm256_slli_epi16::<8>(bytes)), _mm256_srai_epi16::<8>(bytes));
        sum = _mm256_add_epi32(
            sum,
            _mm256_add_epi32(_mm256_madd_epi16(even, even), _mm256_madd_epi16(odd, odd)),
        );
    }
    sum
}
