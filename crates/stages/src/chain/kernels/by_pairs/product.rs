//! The product of a panel of unsigned weights and trimmed voltages. With AVX2 the chain spends most of its time here.

use std::arch::asm;
use std::arch::x86_64::*;

use bytemuck::{cast, cast_slice};

use super::S;
use super::trim::Trimmed;
use crate::chain::kernels::prefetch::Prefetch;
use crate::chain::kernels::product::{Column, Wide};
use crate::chain::kernels::simd::TILE;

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
        prefetch.burst();
        match chunk {
            1 => add_tile_of_octets(sums, starts, octets, tile),
            _ => add_tile(sums, starts, octets, tile, chunk),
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

/// With chunks of one octet the lanes are short-lived, so the sums can have the registers.
#[inline(never)]
#[target_feature(enable = "avx2")]
fn add_tile_of_octets(
    sums: &mut [Wide<S>; TILE],
    starts: &[Column],
    weights: &[[Wide<S>; 2]],
    voltages: &[[Column; 2]],
) {
    let mut totals = *sums;
    for (([first, second], columns), start) in weights.iter().zip(voltages).zip(starts) {
        for (spectrum, totals) in totals.iter_mut().enumerate() {
            let [a, b, start] =
                [columns[0][spectrum], columns[1][spectrum], start[spectrum]].map(|it| _mm256_set1_epi32(it));
            let lanes = first.map(|weights| _mm256_add_epi16(_mm256_maddubs_epi16(weights, a), start));
            for ((total, lanes), &weights) in totals.iter_mut().zip(lanes).zip(second) {
                let lanes = _mm256_add_epi16(lanes, _mm256_maddubs_epi16(weights, b));
                *total = _mm256_add_epi32(*total, _mm256_madd_epi16(lanes, _mm256_set1_epi16(1)));
            }
        }
    }
    *sums = totals;
}

/// Repeats lines of assembly with `\s` from 0 to 3.
macro_rules! for_each_spectrum {
    ($($line:literal),*) => { concat!(".irp s, 0, 1, 2, 3\n", $($line, "\n",)* ".endr") };
}

/// In assembly, because the compiler regroups these sums until they spill, and on AMD Zen that doubled their time.
///
/// Registers 0 to 3 hold each spectrum's lanes for the first vector of beams, and 10 to 13 for the second. The outer
/// loop starts a chunk, and widens it at the end. The inner one adds an octet; `at` counts bytes of voltages.
#[inline]
#[target_feature(enable = "avx2")]
fn add_tile(
    sums: &mut [Wide<S>; TILE],
    starts: &[Column],
    weights: &[[Wide<S>; 2]],
    voltages: &[[Column; 2]],
    chunk: usize,
) {
    assert!(voltages.len() == weights.len() && (1..=starts.len() * chunk).contains(&weights.len()));
    // SAFETY: it reads each octet of weights and voltages and a start for each chunk, and writes only `sums`.
    unsafe {
        asm!(
            "2:",
            for_each_spectrum!(
                r"vbroadcastss ymm\s, dword ptr [{starts} + 4 * \s]",
                r"vmovdqa ymm1\s, ymm\s"
            ),
            "lea {stop}, [{at} + {chunk}]",
            "cmp {stop}, {end}",
            "cmova {stop}, {end}",
            ".p2align 5",
            "3:",
            ".irp quad, 0, 1",
            r"vmovdqa ymm4, [{weights} + 4 * {at} + 64 * \quad]",
            r"vmovdqa ymm5, [{weights} + 4 * {at} + 64 * \quad + 32]",
            for_each_spectrum!(
                r"vbroadcastss ymm6, dword ptr [{voltages} + {at} + 16 * \quad + 4 * \s]",
                "vpmaddubsw ymm7, ymm4, ymm6",
                "vpmaddubsw ymm6, ymm5, ymm6",
                r"vpaddw ymm\s, ymm\s, ymm7",
                r"vpaddw ymm1\s, ymm1\s, ymm6"
            ),
            ".endr",
            "add {at}, 32",
            "cmp {at}, {stop}",
            "jb 3b",
            for_each_spectrum!(
                r"vpmaddwd ymm\s, ymm\s, ymm8",
                r"vpmaddwd ymm1\s, ymm1\s, ymm8",
                r"vpaddd ymm\s, ymm\s, [{sums} + 64 * \s]",
                r"vpaddd ymm1\s, ymm1\s, [{sums} + 64 * \s + 32]",
                r"vmovdqa [{sums} + 64 * \s], ymm\s",
                r"vmovdqa [{sums} + 64 * \s + 32], ymm1\s"
            ),
            "add {starts}, 16",
            "cmp {at}, {end}",
            "jb 2b",
            sums = in(reg) sums,
            starts = inout(reg) starts.as_ptr() => _,
            weights = in(reg) weights.as_ptr(),
            voltages = in(reg) voltages.as_ptr(),
            at = inout(reg) 0usize => _,
            chunk = in(reg) chunk * size_of::<[Column; 2]>(),
            end = in(reg) size_of_val(voltages),
            stop = out(reg) _,
            in("ymm8") _mm256_set1_epi16(1),
            out("ymm0") _, out("ymm1") _, out("ymm2") _, out("ymm3") _,
            out("ymm4") _, out("ymm5") _, out("ymm6") _, out("ymm7") _,
            out("ymm10") _, out("ymm11") _, out("ymm12") _, out("ymm13") _,
            options(nostack),
        );
    }
}
