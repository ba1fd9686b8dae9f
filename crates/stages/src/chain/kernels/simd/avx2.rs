//! AVX2 with FMA: Intel since Haswell, AMD since Zen. Recent processors without AVX-512 add VNNI to it.

#![allow(unsafe_code)] // Intrinsics.

use std::arch::x86_64::*;

use super::{Simd, align_stack, intrinsics};

pub type Avx2 = Bits256<false>;
pub type AvxVnni = Bits256<true>;

#[derive(Clone, Copy)]
pub struct Bits256<const VNNI: bool>(());

impl<const VNNI: bool> Bits256<VNNI> {
    pub fn detect() -> Option<Self> {
        let present = is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("fma")
            && is_x86_feature_detected!("popcnt")
            && (!VNNI || is_x86_feature_detected!("avxvnni"));
        present.then_some(Bits256(()))
    }
}

impl<const VNNI: bool> Simd for Bits256<VNNI> {
    const LANES: usize = 8;
    const MANY_REGISTERS: bool = false;
    const HAS_VNNI: bool = VNNI;
    const FLOAT_COST: f64 = 2.0;
    const DOT_COST: f64 = if VNNI { 2.3 } else { 3.9 };

    type Floats = __m256;
    type Words = __m256i;
    type Bytes = [i8; 8];

    #[inline(always)]
    fn enter<R>(self, code: impl FnOnce() -> R) -> R {
        #[target_feature(enable = "avx2,fma")]
        fn compiled<R>(code: impl FnOnce() -> R) -> R {
            align_stack::<__m256>();
            code()
        }
        #[target_feature(enable = "avx2,fma,avxvnni")]
        fn compiled_with_vnni<R>(code: impl FnOnce() -> R) -> R {
            align_stack::<__m256>();
            code()
        }
        // SAFETY: `detect` found these features.
        unsafe { if VNNI { compiled_with_vnni(code) } else { compiled(code) } }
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
        add_halves(a: __m256i, b: __m256i) -> __m256i = _mm256_add_epi16;
        mul_halves(a: __m256i, b: __m256i) -> __m256i = _mm256_mullo_epi16;
        shuffle_bytes(words: __m256i, indices: __m256i) -> __m256i = _mm256_shuffle_epi8;
        sub_words(a: __m256i, b: __m256i) -> __m256i = _mm256_sub_epi32;
        xor(a: __m256i, b: __m256i) -> __m256i = _mm256_xor_si256;
        and(a: __m256i, b: __m256i) -> __m256i = _mm256_and_si256;
        end_streaming() -> () = _mm_sfence;
    }

    #[inline(always)]
    fn floats_of(self, signed: &[i8; 8]) -> __m256 {
        // SAFETY: `self` proves that the processor has the instructions.
        unsafe { _mm256_cvtepi32_ps(_mm256_cvtepi8_epi32(_mm_cvtsi64_si128(bytemuck::cast(*signed)))) }
    }

    #[inline(always)]
    fn floats_of_halves(self, signed: [[i8; 8]; 2]) -> __m256 {
        // SAFETY: as above.
        unsafe { _mm256_cvtepi32_ps(_mm256_cvtepi16_epi32(bytemuck::cast(signed))) }
    }

    #[inline(always)]
    fn floats_of_nibbles(self, signed: &[i8; 8]) -> [__m256; 2] {
        // SAFETY: as above.
        unsafe {
            let bytes = _mm256_cvtepi8_epi32(_mm_cvtsi64_si128(bytemuck::cast(*signed)));
            let low = _mm256_srai_epi32::<28>(_mm256_slli_epi32::<28>(bytes));
            [_mm256_cvtepi32_ps(_mm256_srai_epi32::<4>(bytes)), _mm256_cvtepi32_ps(low)]
        }
    }

    #[inline(always)]
    fn halves_of_bytes(self, words: __m256i) -> [__m256i; 2] {
        // SAFETY: as above.
        unsafe { [_mm256_srai_epi16::<8>(_mm256_slli_epi16::<8>(words)), _mm256_srai_epi16::<8>(words)] }
    }

    #[inline(always)]
    fn quantize_in_order(self, vectors: [__m256; 4]) -> __m256i {
        // SAFETY: as above.
        unsafe {
            _mm256_permutevar8x32_epi32(self.quantize(vectors), _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7))
        }
    }

    #[inline(always)]
    fn shift_halves_down(self, words: __m256i, bits: u32) -> __m256i {
        // SAFETY: as above.
        unsafe { _mm256_sra_epi16(words, _mm_cvtsi32_si128(bits.cast_signed())) }
    }

    #[inline(always)]
    fn dot_halves(self, sums: __m256i, a: __m256i, b: __m256i) -> __m256i {
        // SAFETY: as above.
        unsafe { if VNNI { _mm256_dpwssd_avx_epi32(sums, a, b) } else { self.dot(sums, a, b) } }
    }

    #[inline(always)]
    fn byte_up(self, words: __m256i) -> __m256i {
        // SAFETY: as above.
        unsafe { _mm256_slli_epi32::<8>(words) }
    }

    #[inline(always)]
    fn byte_down(self, words: __m256i) -> __m256i {
        // SAFETY: as above.
        unsafe { _mm256_srli_epi32::<8>(words) }
    }

    #[inline(always)]
    fn zip(self, [a, b]: [__m256i; 2]) -> [__m256i; 2] {
        // SAFETY: as above.
        unsafe {
            let (low, high) = (_mm256_unpacklo_epi32(a, b), _mm256_unpackhi_epi32(a, b));
            [_mm256_permute2x128_si256::<0x20>(low, high), _mm256_permute2x128_si256::<0x31>(low, high)]
        }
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
    fn exchange(self, bit: usize, [a, b]: [__m256; 2]) -> [__m256; 2] {
        // SAFETY: as above.
        unsafe {
            match bit {
                0 => [_mm256_shuffle_ps::<0x88>(a, b), _mm256_shuffle_ps::<0xdd>(a, b)],
                1 => [_mm256_shuffle_ps::<0x44>(a, b), _mm256_shuffle_ps::<0xee>(a, b)],
                _ => [_mm256_permute2f128_ps::<0x20>(a, b), _mm256_permute2f128_ps::<0x31>(a, b)],
            }
        }
    }

    #[inline(always)]
    fn reverse(self, x: __m256) -> __m256 {
        // SAFETY: as above.
        unsafe { _mm256_permutevar8x32_ps(x, _mm256_set_epi32(0, 1, 2, 3, 4, 5, 6, 7)) }
    }

    #[inline(always)]
    fn interleave(self, bytes: usize, [a, b]: [__m256i; 2]) -> [__m256i; 2] {
        // SAFETY: as above.
        unsafe {
            match bytes {
                1 => [_mm256_unpacklo_epi8(a, b), _mm256_unpackhi_epi8(a, b)],
                2 => [_mm256_unpacklo_epi16(a, b), _mm256_unpackhi_epi16(a, b)],
                _ => [_mm256_unpacklo_epi32(a, b), _mm256_unpackhi_epi32(a, b)],
            }
        }
    }

    #[inline(always)]
    unsafe fn load_segments(self, first: *const u8, stride: usize) -> __m256i {
        // SAFETY: as above, and the caller vouches for the addresses.
        unsafe { _mm256_loadu2_m128i(first.add(stride).cast(), first.cast()) }
    }

    #[inline(always)]
    fn one_nan(self, x: __m256) -> __m256 {
        // SAFETY: as above.
        unsafe {
            _mm256_blendv_ps(x, self.splat(f32::from_bits(0x7fc0_0000)), _mm256_cmp_ps::<_CMP_UNORD_Q>(x, x))
        }
    }

    #[inline(always)]
    fn limit(self, x: __m256) -> __m256 {
        // SAFETY: as above.
        unsafe {
            let number = _mm256_and_ps(_mm256_cmp_ps::<_CMP_ORD_Q>(x, x), x);
            _mm256_max_ps(_mm256_min_ps(number, self.splat(127.0)), self.splat(-127.0))
        }
    }

    #[inline(always)]
    fn quantize(self, [a, b, c, d]: [__m256; 4]) -> __m256i {
        // SAFETY: as above.
        unsafe {
            let (a, b) = (_mm256_cvtps_epi32(a), _mm256_cvtps_epi32(b));
            let (c, d) = (_mm256_cvtps_epi32(c), _mm256_cvtps_epi32(d));
            let bytes = _mm256_packs_epi16(_mm256_packs_epi32(a, b), _mm256_packs_epi32(c, d));
            _mm256_max_epi8(bytes, _mm256_set1_epi8(-127))
        }
    }

    #[inline(always)]
    fn dot(self, sums: __m256i, v: __m256i, w: __m256i) -> __m256i {
        // SAFETY: as above.
        unsafe {
            if VNNI {
                _mm256_dpbusd_avx_epi32(sums, v, w)
            } else {
                _mm256_add_epi32(sums, _mm256_madd_epi16(v, w))
            }
        }
    }

    #[inline(always)]
    fn add_products(self, sums: [__m256i; 2], a: __m256i, b: __m256i) -> [__m256i; 2] {
        // SAFETY: as above.
        unsafe {
            let (odd_a, odd_b) = (_mm256_srli_epi64::<32>(a), _mm256_srli_epi64::<32>(b));
            [
                _mm256_add_epi64(sums[0], _mm256_mul_epi32(a, b)),
                _mm256_add_epi64(sums[1], _mm256_mul_epi32(odd_a, odd_b)),
            ]
        }
    }

    #[inline(always)]
    fn settle(self, words: __m256i) -> __m256i {
        #[inline]
        #[target_feature(enable = "avx2")]
        fn opaque(mut words: __m256i) -> __m256i {
            // SAFETY: there is no instruction.
            unsafe {
                std::arch::asm!("/* {} */", inout(ymm_reg) words, options(nomem, nostack, preserves_flags))
            };
            words
        }
        // SAFETY: as above.
        unsafe { opaque(words) }
    }

    #[inline(always)]
    fn stream(self, to: &mut __m256i, words: __m256i) {
        // SAFETY: as above, and a reference is valid and aligned.
        unsafe { _mm256_stream_si256(to, words) }
    }
}
