//! The product of a panel of unsigned weights and trimmed voltages. With AVX2 the chain spends most of its time here.

use std::arch::x86_64::*;

use bytemuck::{cast, cast_slice};

use super::S;
use super::trim::Trimmed;
use crate::chain::kernels::prefetch::Prefetch;
use crate::chain::kernels::product::{Column, Wide};
use crate::chain::kernels::simd::TILE;

/// How many steps a prefetch takes for each tile.
pub fn prefetch_steps(quads: usize) -> usize {
    quads.div_ceil(16)
}

/// Sets each spectrum's `sums` to the dot product of its voltages with the weights as they were before the bias.
#[target_feature(enable = "avx2")]
pub fn product(weights: &[Wide<S>], voltages: &Trimmed, sums: &mut [Wide<S>], prefetch: &mut Prefetch) {
    let (octets, chunk) = (weights.as_chunks::<2>().0, voltages.chunk);
    let tiles = cast_slice::<_, [Column; 2]>(voltages.kept).chunks_exact(octets.len());
    let starts = voltages.starts.chunks_exact(octets.len().div_ceil(chunk));
    for (sums, &offset) in sums.iter_mut().zip(&*voltages.offsets) {
        *sums = [_mm256_set1_epi32(offset); 2];
    }
    for (sums, (tile, starts)) in sums.as_chunks_mut().0.iter_mut().zip(tiles.zip(starts)) {
        (0..prefetch_steps(weights.len())).for_each(|_| prefetch.step());
        match chunk {
            1 => add_tile::<1>(sums, starts, octets, tile),
            2 => add_tile::<2>(sums, starts, octets, tile),
            3 => add_tile::<3>(sums, starts, octets, tile),
            4 => add_tile::<4>(sums, starts, octets, tile),
            6 => add_tile::<6>(sums, starts, octets, tile),
            8 => add_tile::<8>(sums, starts, octets, tile),
            _ => unreachable!("no other length has limits"),
        }
    }

    for outlier in voltages.outliers() {
        let (only_antenna, value) =
            (_mm256_set1_epi32(outlier.only_antenna), _mm256_set1_epi32(cast(outlier.value)));
        for (sum, &quad) in sums[outlier.spectrum as usize].iter_mut().zip(&weights[outlier.quad as usize]) {
            *sum = _mm256_add_epi32(*sum, _mm256_madd_epi16(_mm256_maddubs_epi16(quad, only_antenna), value));
        }
    }
}

#[inline(never)]
#[target_feature(enable = "avx2")]
fn add_tile<const CHUNK: usize>(
    sums: &mut [Wide<S>; TILE],
    starts: &[Column],
    weights: &[[Wide<S>; 2]],
    voltages: &[[Column; 2]],
) {
    let ((weights, last_weights), (voltages, last_voltages)) =
        (weights.as_chunks::<CHUNK>(), voltages.as_chunks::<CHUNK>());
    for ((weights, voltages), start) in weights.iter().zip(voltages).zip(starts) {
        add_chunk(sums, start, weights, voltages);
    }
    if let Some(start) = starts.get(weights.len()) {
        add_chunk(sums, start, last_weights, last_voltages);
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn add_chunk(sums: &mut [Wide<S>; TILE], start: &Column, weights: &[[Wide<S>; 2]], voltages: &[[Column; 2]]) {
    let mut lanes = [[_mm256_setzero_si256(); 2]; TILE];
    for (lanes, &start) in lanes.iter_mut().zip(start) {
        *lanes = [_mm256_set1_epi32(start); 2];
    }
    for (weights, columns) in weights.iter().zip(voltages) {
        for (weights, column) in weights.iter().zip(columns) {
            for (lanes, &quad) in lanes.iter_mut().zip(column) {
                for (lanes, &weights) in lanes.iter_mut().zip(weights) {
                    *lanes = _mm256_add_epi16(*lanes, _mm256_maddubs_epi16(weights, _mm256_set1_epi32(quad)));
                }
            }
        }
    }
    for (sum, &lanes) in sums.as_flattened_mut().iter_mut().zip(lanes.as_flattened()) {
        *sum = _mm256_add_epi32(*sum, _mm256_madd_epi16(lanes, _mm256_set1_epi16(1)));
    }
}
