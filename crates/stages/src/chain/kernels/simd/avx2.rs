//! AVX2 with FMA: Intel since Haswell, AMD since Zen.

#![allow(unsafe_code)] // Intrinsics.

use std::arch::x86_64::*;

use super::{Simd, TILE, intrinsics};

#[derive(Clone, Copy)]
pub struct Avx2(());

impl Avx2 {
    pub fn detect() -> Option<Avx2> {
        (is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma")).then_some(Avx2(()))
    }
}

impl Simd for Avx2 {
    const LANES: usize = 8;
    const MANY_REGISTERS: bool = false;
    // Its one instruction for bytes saturates at 16 bits.
    const DOTS_BYTES: bool = false;
    const FLOAT_COST: f64 = 1.7;
    const DOT_COST: f64 = 5.0;

    type Floats = __m256;
    type Words = __m256i;
    type Bytes = [i8; 8];

    #[inline(always)]
    fn enter<R>(self, code: impl FnOnce() -> R) -> R {
        #[target_feature(enable = "avx2,fma")]
        fn compiled<R>(code: impl FnOnce() -> R) -> R {
            code()
        }
        // SAFETY: `detect` found these features.
        unsafe { compiled(code) }
    }

    intrinsics! {
        splat(value: f32) -> __m256 = _mm256_set1_ps;
        add(a: __m256, b: __m256) -> __m256 = _mm256_add_ps;
        sub(a: __m256, b: __m256) -> __m256 = _mm256_sub_ps;
        mul(a: __m256, b: __m256) -> __m256 = _mm256_mul_ps;
        mul_add(a: __m256, b: __m256, c: __m256) -> __m256 = _mm256_fmadd_ps;
        mul_sub(a: __m256, b: __m256, c: __m256) -> __m256 = _mm256_fmsub_ps;
        neg_mul_add(a: __m256, b: __m256, c: __m256) -> __m256 = _mm256_fnmadd_ps;
        splat_word(word: i32) -> __m256i = _mm256_set1_epi32;
        add_words(a: __m256i, b: __m256i) -> __m256i = _mm256_add_epi32;
        sub_words(a: __m256i, b: __m256i) -> __m256i = _mm256_sub_epi32;
        end_streaming() -> () = _mm_sfence;
    }

    #[inline(always)]
    fn floats_of(self, signed: &[i8; 8]) -> __m256 {
        // SAFETY: `self` proves that the processor has the instructions.
        unsafe { _mm256_cvtepi32_ps(_mm256_cvtepi8_epi32(_mm_cvtsi64_si128(bytemuck::cast(*signed)))) }
    }

    #[inline(always)]
    fn unzip(self, [a, b]: [__m256; 2]) -> [__m256; 2] {
        // SAFETY: as above.
        unsafe {
            let (low, high) = (_mm256_permute2f128_ps::<0x20>(a, b), _mm256_permute2f128_ps::<0x31>(a, b));
            [_mm256_shuffle_ps::<0b10_00_10_00>(low, high), _mm256_shuffle_ps::<0b11_01_11_01>(low, high)]
        }
    }

    #[inline(always)]
    fn quantize(self, spectra: [__m256; TILE]) -> __m256i {
        // SAFETY: as above.
        unsafe {
            let mut words = [_mm256_setzero_si256(); TILE];
            for (words, x) in words.iter_mut().zip(spectra) {
                // What is too negative converts to the least word, so only the top needs a limit here.
                let limited = _mm256_min_ps(x, _mm256_set1_ps(127.0));
                *words = _mm256_cvtps_epi32(_mm256_and_ps(_mm256_cmp_ps::<_CMP_ORD_Q>(x, x), limited));
            }
            let [a, b, c, d] = words;
            let bytes = _mm256_packs_epi16(_mm256_packs_epi32(a, b), _mm256_packs_epi32(c, d));
            _mm256_max_epi8(bytes, _mm256_set1_epi8(-127))
        }
    }

    #[inline(always)]
    fn dot(self, sums: __m256i, v: __m256i, w: __m256i) -> __m256i {
        // SAFETY: as above.
        unsafe { _mm256_add_epi32(sums, _mm256_madd_epi16(v, w)) }
    }

    #[inline(always)]
    fn add_squares(self, sums: [__m256i; 2], even: __m256i) -> [__m256i; 2] {
        // SAFETY: as above.
        unsafe {
            let odd = _mm256_srli_epi64::<32>(even);
            [
                _mm256_add_epi64(sums[0], _mm256_mul_epi32(even, even)),
                _mm256_add_epi64(sums[1], _mm256_mul_epi32(odd, odd)),
            ]
        }
    }

    #[inline(always)]
    fn stream(self, to: &mut __m256i, words: __m256i) {
        // SAFETY: as above, and a reference is valid and aligned.
        unsafe { _mm256_stream_si256(to, words) }
    }
}
