//! AVX-512 with VNNI: Intel since Cascade Lake, AMD since Zen 4.

#![allow(unsafe_code)] // Intrinsics.

use std::arch::x86_64::*;

use super::{Simd, align_stack, intrinsics};

#[derive(Clone, Copy)]
pub struct Avx512(());

impl Avx512 {
    pub fn detect() -> Option<Avx512> {
        let present = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512vl")
            && is_x86_feature_detected!("avx512vnni");
        present.then_some(Avx512(()))
    }
}

impl Simd for Avx512 {
    const LANES: usize = 16;
    const MANY_REGISTERS: bool = true;
    const HAS_VNNI: bool = true;
    const FLOAT_COST: f64 = 1.0;
    const DOT_COST: f64 = 1.0;

    type Floats = __m512;
    type Words = __m512i;
    type Bytes = [i8; 16];

    #[inline(always)]
    fn enter<R>(self, code: impl FnOnce() -> R) -> R {
        #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512vnni")]
        fn compiled<R>(code: impl FnOnce() -> R) -> R {
            align_stack::<__m512>();
            code()
        }
        // SAFETY: `detect` found these features.
        unsafe { compiled(code) }
    }

    intrinsics! {
        splat(value: f32) -> __m512 = _mm512_set1_ps;
        add(a: __m512, b: __m512) -> __m512 = _mm512_add_ps;
        sub(a: __m512, b: __m512) -> __m512 = _mm512_sub_ps;
        mul(a: __m512, b: __m512) -> __m512 = _mm512_mul_ps;
        mul_add(a: __m512, b: __m512, c: __m512) -> __m512 = _mm512_fmadd_ps;
        mul_sub(a: __m512, b: __m512, c: __m512) -> __m512 = _mm512_fmsub_ps;
        neg_mul_add(a: __m512, b: __m512, c: __m512) -> __m512 = _mm512_fnmadd_ps;
        splat_word(word: i32) -> __m512i = _mm512_set1_epi32;
        add_words(a: __m512i, b: __m512i) -> __m512i = _mm512_add_epi32;
        add_halves(a: __m512i, b: __m512i) -> __m512i = _mm512_add_epi16;
        mul_halves(a: __m512i, b: __m512i) -> __m512i = _mm512_mullo_epi16;
        shuffle_bytes(words: __m512i, indices: __m512i) -> __m512i = _mm512_shuffle_epi8;
        sub_words(a: __m512i, b: __m512i) -> __m512i = _mm512_sub_epi32;
        xor(a: __m512i, b: __m512i) -> __m512i = _mm512_xor_si512;
        dot(sums: __m512i, v: __m512i, w: __m512i) -> __m512i = _mm512_dpbusd_epi32;
        dot_halves(sums: __m512i, a: __m512i, b: __m512i) -> __m512i = _mm512_dpwssd_epi32;
        and(a: __m512i, b: __m512i) -> __m512i = _mm512_and_si512;
        end_streaming() -> () = _mm_sfence;
    }

    #[inline(always)]
    fn floats_of(self, signed: &[i8; 16]) -> __m512 {
        // SAFETY: `self` proves that the processor has the instructions.
        unsafe { _mm512_cvtepi32_ps(_mm512_cvtepi8_epi32(bytemuck::cast(*signed))) }
    }

    #[inline(always)]
    fn floats_of_halves(self, signed: [[i8; 16]; 2]) -> __m512 {
        // SAFETY: as above.
        unsafe { _mm512_cvtepi32_ps(_mm512_cvtepi16_epi32(bytemuck::cast(signed))) }
    }

    #[inline(always)]
    fn floats_of_nibbles(self, signed: &[i8; 16]) -> [__m512; 2] {
        // SAFETY: as above.
        unsafe {
            let bytes = _mm512_cvtepi8_epi32(bytemuck::cast(*signed));
            let low = _mm512_srai_epi32::<28>(_mm512_slli_epi32::<28>(bytes));
            [_mm512_cvtepi32_ps(_mm512_srai_epi32::<4>(bytes)), _mm512_cvtepi32_ps(low)]
        }
    }

    #[inline(always)]
    fn halves_of_bytes(self, words: __m512i) -> [__m512i; 2] {
        // SAFETY: as above.
        unsafe { [_mm512_srai_epi16::<8>(_mm512_slli_epi16::<8>(words)), _mm512_srai_epi16::<8>(words)] }
    }

    #[inline(always)]
    fn quantize_in_order(self, vectors: [__m512; 4]) -> __m512i {
        // SAFETY: as above.
        unsafe {
            let order = _mm512_setr_epi32(0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15);
            _mm512_permutexvar_epi32(order, self.quantize(vectors))
        }
    }

    #[inline(always)]
    fn shift_halves_down(self, words: __m512i, bits: u32) -> __m512i {
        // SAFETY: as above.
        unsafe { _mm512_sra_epi16(words, _mm_cvtsi32_si128(bits.cast_signed())) }
    }

    #[inline(always)]
    fn byte_up(self, words: __m512i) -> __m512i {
        // SAFETY: as above.
        unsafe { _mm512_slli_epi32::<8>(words) }
    }

    #[inline(always)]
    fn byte_down(self, words: __m512i) -> __m512i {
        // SAFETY: as above.
        unsafe { _mm512_srli_epi32::<8>(words) }
    }

    #[inline(always)]
    fn zip(self, [a, b]: [__m512i; 2]) -> [__m512i; 2] {
        // SAFETY: as above.
        unsafe {
            let low = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
            let high = _mm512_add_epi32(low, _mm512_set1_epi32(8));
            [_mm512_permutex2var_epi32(a, low, b), _mm512_permutex2var_epi32(a, high, b)]
        }
    }

    #[inline(always)]
    fn unzip(self, [a, b]: [__m512; 2]) -> [__m512; 2] {
        // SAFETY: as above.
        unsafe {
            let even = _mm512_setr_epi32(0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30);
            let odd = _mm512_add_epi32(even, _mm512_set1_epi32(1));
            [_mm512_permutex2var_ps(a, even, b), _mm512_permutex2var_ps(a, odd, b)]
        }
    }

    #[inline(always)]
    fn exchange(self, bit: usize, [a, b]: [__m512; 2]) -> [__m512; 2] {
        // SAFETY: as above.
        unsafe {
            match bit {
                0 => [_mm512_shuffle_ps::<0x88>(a, b), _mm512_shuffle_ps::<0xdd>(a, b)],
                1 => [_mm512_shuffle_ps::<0x44>(a, b), _mm512_shuffle_ps::<0xee>(a, b)],
                2 => [_mm512_shuffle_f32x4::<0x88>(a, b), _mm512_shuffle_f32x4::<0xdd>(a, b)],
                _ => [_mm512_shuffle_f32x4::<0x44>(a, b), _mm512_shuffle_f32x4::<0xee>(a, b)],
            }
        }
    }

    #[inline(always)]
    fn reverse(self, x: __m512) -> __m512 {
        // SAFETY: as above.
        unsafe {
            _mm512_permutexvar_ps(_mm512_set_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15), x)
        }
    }

    #[inline(always)]
    fn interleave(self, bytes: usize, [a, b]: [__m512i; 2]) -> [__m512i; 2] {
        // SAFETY: as above.
        unsafe {
            match bytes {
                1 => [_mm512_unpacklo_epi8(a, b), _mm512_unpackhi_epi8(a, b)],
                2 => [_mm512_unpacklo_epi16(a, b), _mm512_unpackhi_epi16(a, b)],
                _ => [_mm512_unpacklo_epi32(a, b), _mm512_unpackhi_epi32(a, b)],
            }
        }
    }

    #[inline(always)]
    unsafe fn load_segments(self, first: *const u8, stride: usize) -> __m512i {
        // SAFETY: as above, and the caller vouches for the addresses.
        unsafe {
            let low = _mm256_loadu2_m128i(first.add(stride).cast(), first.cast());
            let high = _mm256_loadu2_m128i(first.add(3 * stride).cast(), first.add(2 * stride).cast());
            _mm512_inserti64x4::<1>(_mm512_castsi256_si512(low), high)
        }
    }

    #[inline(always)]
    fn one_nan(self, x: __m512) -> __m512 {
        // SAFETY: as above.
        unsafe {
            _mm512_mask_mov_ps(
                x,
                _mm512_cmp_ps_mask::<_CMP_UNORD_Q>(x, x),
                self.splat(f32::from_bits(0x7fc0_0000)),
            )
        }
    }

    #[inline(always)]
    fn limit(self, x: __m512) -> __m512 {
        // SAFETY: as above.
        unsafe {
            let number = _mm512_maskz_mov_ps(_mm512_cmp_ps_mask::<_CMP_ORD_Q>(x, x), x);
            _mm512_max_ps(_mm512_min_ps(number, self.splat(127.0)), self.splat(-127.0))
        }
    }

    #[inline(always)]
    fn quantize(self, [a, b, c, d]: [__m512; 4]) -> __m512i {
        // SAFETY: as above.
        unsafe {
            let (a, b) = (_mm512_cvtps_epi32(a), _mm512_cvtps_epi32(b));
            let (c, d) = (_mm512_cvtps_epi32(c), _mm512_cvtps_epi32(d));
            let bytes = _mm512_packs_epi16(_mm512_packs_epi32(a, b), _mm512_packs_epi32(c, d));
            _mm512_max_epi8(bytes, _mm512_set1_epi8(-127))
        }
    }

    #[inline(always)]
    fn add_products(self, sums: [__m512i; 2], a: __m512i, b: __m512i) -> [__m512i; 2] {
        // SAFETY: as above.
        unsafe {
            let (odd_a, odd_b) = (_mm512_srli_epi64::<32>(a), _mm512_srli_epi64::<32>(b));
            [
                _mm512_add_epi64(sums[0], _mm512_mul_epi32(a, b)),
                _mm512_add_epi64(sums[1], _mm512_mul_epi32(odd_a, odd_b)),
            ]
        }
    }

    #[inline(always)]
    fn stream(self, to: &mut __m512i, words: __m512i) {
        // SAFETY: as above, and a reference is valid and aligned.
        unsafe { _mm512_stream_si512(to, words) }
    }
}
