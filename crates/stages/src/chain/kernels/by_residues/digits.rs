//! Finds three sums `p`, `q` and `m` from `p` and `q` modulo 2¹⁶, and `p + K·m + K²·q` modulo 2³².
//!
//! `K` is odd, so the low half of that total gives `m` modulo 2¹⁶ too. Without those three residues the total is
//! `2¹⁶(a + K·c + K²·b)`, where `a`, `b` and `c` are the multiples of 2¹⁶ that `p`, `q` and `m` have lost. They are its
//! digits in base `K`, as long as they are small.

use std::arch::x86_64::*;

/// `m` has twice as many terms as the others. This base shares 16 bits among the digits in about that proportion.
pub const K: i16 = 47;

/// The most that `p` and `q` may be, and `m`, either side of zero.
pub const MAX_PART: u64 = (14 << 16) + i16::MAX as u64;
pub const MAX_IMAGINARY: u64 = (23 << 16) + i16::MAX as u64;

/// Of `K`, modulo 2¹⁶.
const INVERSE: i16 = 18_127;

/// From words whose halves are `p` and `q`, and from their totals: `p - q` and `m`.
#[inline]
#[target_feature(enable = "avx2")]
pub fn recover(residues: __m256i, totals: __m256i) -> [__m256i; 2] {
    let weigh = |halves, low: i16, high: i16| {
        _mm256_madd_epi16(halves, _mm256_set1_epi32(bytemuck::cast([low, high])))
    };
    let times = |halves, factor| _mm256_mullo_epi16(halves, _mm256_set1_epi16(factor));
    // It rounds to the nearest, and is close enough for digits within the limits.
    let over_k = |halves| _mm256_mulhrs_epi16(halves, _mm256_set1_epi16(i16::MAX / K));

    let rest = _mm256_sub_epi32(totals, weigh(residues, 1, K * K));
    let m = times(rest, INVERSE);
    // From here on, the low halves are zero.
    let digits = _mm256_sub_epi32(rest, weigh(m, K, 0));
    let upper = over_k(digits);
    let b = over_k(upper);
    let (a, c) = (_mm256_sub_epi16(digits, times(upper, K)), _mm256_sub_epi16(upper, times(b, K)));
    [_mm256_add_epi32(weigh(residues, 1, -1), _mm256_sub_epi16(a, b)), _mm256_add_epi32(weigh(m, 1, 0), c)]
}

#[cfg(test)]
mod tests {
    use bytemuck::cast;

    use super::*;

    #[test]
    fn every_three_sums_within_the_limits_are_recovered() {
        if !is_x86_feature_detected!("avx2") {
            return;
        }
        // Both ends of each multiple of 2¹⁶, and its middle.
        let values = |most: u64| {
            let (most, multiples) = (most as i32, (most >> 16) as i32);
            let near = |multiple: i32| [-32_768, -1, 0, 32_767].map(|residue| (multiple << 16) + residue);
            Vec::from_iter((-multiples..=multiples).flat_map(near).filter(|value| value.abs() <= most))
        };
        let (parts, imaginary) = (values(MAX_PART), values(MAX_IMAGINARY));
        for (&p, &q) in parts.iter().flat_map(|p| parts.iter().map(move |q| (p, q))) {
            for &m in &imaginary {
                let k = i32::from(K);
                let total = p.wrapping_add(k * m).wrapping_add(q.wrapping_mul(k * k));
                // SAFETY: the processor has AVX2.
                let found = unsafe { recover(cast([[p as i16, q as i16]; 8]), cast([total; 8])) };
                assert_eq!(cast::<_, [[i32; 8]; 2]>(found), [[p - q; 8], [m; 8]], "{p}, {q} and {m}");
            }
        }
    }
}
