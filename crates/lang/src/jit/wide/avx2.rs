//! Eight lanes. A truth is a vector whose lanes are all ones or all zeros.
//!
//! Permutations are cheap only within each half of a vector, so strided memory is loaded and stored by halves.
//! AVX2 lacks much for unsigned and 64-bit integers, which is made up of other instructions here, with the same bits.

use iced_x86::Code::{self, *};
use regalloc2::{RegClass, VReg};

use super::arithmetic::{Comparison, Lanes, Rounding, is_double, sized};
use super::assembler::{Address, Assembler, VECTOR, op};
use super::shuffle::Strided;
use super::target::Target;
use crate::ir::Operator::{self, *};
use crate::ir::Scalar::{self, *};

const VECTOR_BYTES: usize = 32;
const HALF_BYTES: usize = 16;

/// Added to a small whole `f64`, this leaves the number in the low bits of the sum, in two's complement.
const TO_LOW_BITS: f64 = (3u64 << 51) as f64;
const TWO_TO_32: f64 = (1u64 << 32) as f64;
const TWO_TO_52: f64 = (1u64 << 52) as f64;

pub struct Avx2;

/// The mask of each of a value's vectors.
fn masks(assembler: &mut Assembler, mask: VReg, scalar: Scalar) -> Lanes {
    if is_double(scalar) { assembler.widen(VEX_Vpmovsxdq_ymm_xmmm128, &[mask]) } else { vec![mask] }
}

/// The low 32 bits of each 64 come from `low`.
fn join_words(assembler: &mut Assembler, high: &[VReg], low: &[VReg]) -> Lanes {
    let halves = high.iter().zip(low);
    halves
        .map(|(&high, &low)| assembler.pure(VECTOR, op!(VEX_Vpblendd_ymm_ymm_ymmm256_imm8, high, low, 0x55)))
        .collect()
}

fn multiply_64(assembler: &mut Assembler, a: &[VReg], b: &[VReg]) -> Lanes {
    let [high_a, high_b] = [a, b].map(|it| assembler.with(ShiftRight, U64, it, 32));
    let [low, first, second] = [(a, b), (&high_a, b), (a, &high_b)]
        .map(|(x, y)| assembler.pairwise(VEX_Vpmuludq_ymm_ymm_ymmm256, x, y));
    let middle = assembler.binary(Add, U64, &first, &second);
    let middle = assembler.with(ShiftLeft, U64, &middle, 32);
    assembler.binary(Add, U64, &low, &middle)
}

/// Shifts in zeros, and then extends the sign from where it has got to.
fn shift_signed_64(assembler: &mut Assembler, a: &[VReg], count: &[VReg]) -> Lanes {
    let sign = assembler.splat(U64, 1 << 63);
    let [shifted, sign] = [a, &sign].map(|it| assembler.binary(ShiftRight, U64, it, count));
    let flipped = assembler.binary(Xor, U64, &shifted, &sign);
    assembler.binary(Subtract, U64, &flipped, &sign)
}

/// Each half of the integer is put into the fraction of a float, and only their sum rounds.
fn double_from_64(assembler: &mut Assembler, from: Scalar, a: &[VReg]) -> Lanes {
    let (bias, high_exponent) = (u64::from(from.is_signed()) << 31, TWO_TO_52 * TWO_TO_32);
    let high = assembler.with(ShiftRight, U64, a, 32);
    let high = assembler.with(Xor, U64, &high, high_exponent.to_bits() | bias);
    let high =
        assembler.with(Subtract, F64, &high, (high_exponent + bias as f64 * TWO_TO_32 + TWO_TO_52).to_bits());
    let low_exponent = assembler.splat(F64, TWO_TO_52.to_bits());
    let low = join_words(assembler, &low_exponent, a);
    assembler.binary(Add, F64, &high, &low)
}

/// Rounds an integer to odd if it is too long for an `f64`, so that it can pass through one without rounding twice.
fn round_to_odd(assembler: &mut Assembler, from: Scalar, a: &[VReg]) -> Lanes {
    const DROPPED: u64 = (1 << 11) - 1;
    let dropped = assembler.with(And, U64, a, DROPPED);
    let sticky = assembler.with(Add, U64, &dropped, DROPPED);
    let marked = assembler.binary(Or, U64, a, &sticky);
    let rounded = assembler.with(And, U64, &marked, !DROPPED);
    let bias = u64::from(from.is_signed()) << 53;
    let (biased, limit) = (assembler.with(Add, U64, a, bias), assembler.splat(U64, (1 << 53) + bias));
    let is_short = Avx2.compare(assembler, Comparison::Less, U64, &biased, &limit);
    Avx2.select(assembler, U64, is_short, [a, &rounded])
}

/// The two bits that choose each of four words.
fn word_choices(words: [usize; 4]) -> i32 {
    words.iter().rev().fold(0, |bits, &word| (bits << 2) | (word % 4) as i32)
}

impl Target for Avx2 {
    fn lanes(&self) -> usize {
        8
    }

    fn vector_registers(&self) -> usize {
        16
    }

    fn mask_class(&self) -> RegClass {
        VECTOR
    }

    fn group_bytes(&self) -> usize {
        HALF_BYTES
    }

    fn translate(&self, code: Code) -> Code {
        match code {
            EVEX_Vaddps_zmm_k1z_zmm_zmmm512b32_er => VEX_Vaddps_ymm_ymm_ymmm256,
            EVEX_Vaddpd_zmm_k1z_zmm_zmmm512b64_er => VEX_Vaddpd_ymm_ymm_ymmm256,
            EVEX_Vsubps_zmm_k1z_zmm_zmmm512b32_er => VEX_Vsubps_ymm_ymm_ymmm256,
            EVEX_Vsubpd_zmm_k1z_zmm_zmmm512b64_er => VEX_Vsubpd_ymm_ymm_ymmm256,
            EVEX_Vmulps_zmm_k1z_zmm_zmmm512b32_er => VEX_Vmulps_ymm_ymm_ymmm256,
            EVEX_Vmulpd_zmm_k1z_zmm_zmmm512b64_er => VEX_Vmulpd_ymm_ymm_ymmm256,
            EVEX_Vdivps_zmm_k1z_zmm_zmmm512b32_er => VEX_Vdivps_ymm_ymm_ymmm256,
            EVEX_Vdivpd_zmm_k1z_zmm_zmmm512b64_er => VEX_Vdivpd_ymm_ymm_ymmm256,
            EVEX_Vmaxps_zmm_k1z_zmm_zmmm512b32_sae => VEX_Vmaxps_ymm_ymm_ymmm256,
            EVEX_Vmaxpd_zmm_k1z_zmm_zmmm512b64_sae => VEX_Vmaxpd_ymm_ymm_ymmm256,
            EVEX_Vminps_zmm_k1z_zmm_zmmm512b32_sae => VEX_Vminps_ymm_ymm_ymmm256,
            EVEX_Vminpd_zmm_k1z_zmm_zmmm512b64_sae => VEX_Vminpd_ymm_ymm_ymmm256,
            EVEX_Vsqrtps_zmm_k1z_zmmm512b32_er => VEX_Vsqrtps_ymm_ymmm256,
            EVEX_Vsqrtpd_zmm_k1z_zmmm512b64_er => VEX_Vsqrtpd_ymm_ymmm256,
            EVEX_Vrndscaleps_zmm_k1z_zmmm512b32_imm8_sae => VEX_Vroundps_ymm_ymmm256_imm8,
            EVEX_Vrndscalepd_zmm_k1z_zmmm512b64_imm8_sae => VEX_Vroundpd_ymm_ymmm256_imm8,

            EVEX_Vpaddd_zmm_k1z_zmm_zmmm512b32 => VEX_Vpaddd_ymm_ymm_ymmm256,
            EVEX_Vpaddq_zmm_k1z_zmm_zmmm512b64 => VEX_Vpaddq_ymm_ymm_ymmm256,
            EVEX_Vpsubd_zmm_k1z_zmm_zmmm512b32 => VEX_Vpsubd_ymm_ymm_ymmm256,
            EVEX_Vpsubq_zmm_k1z_zmm_zmmm512b64 => VEX_Vpsubq_ymm_ymm_ymmm256,
            EVEX_Vpmulld_zmm_k1z_zmm_zmmm512b32 => VEX_Vpmulld_ymm_ymm_ymmm256,
            EVEX_Vpsllvd_zmm_k1z_zmm_zmmm512b32 => VEX_Vpsllvd_ymm_ymm_ymmm256,
            EVEX_Vpsllvq_zmm_k1z_zmm_zmmm512b64 => VEX_Vpsllvq_ymm_ymm_ymmm256,
            EVEX_Vpsrlvd_zmm_k1z_zmm_zmmm512b32 => VEX_Vpsrlvd_ymm_ymm_ymmm256,
            EVEX_Vpsrlvq_zmm_k1z_zmm_zmmm512b64 => VEX_Vpsrlvq_ymm_ymm_ymmm256,
            EVEX_Vpsravd_zmm_k1z_zmm_zmmm512b32 => VEX_Vpsravd_ymm_ymm_ymmm256,
            EVEX_Vpslld_zmm_k1z_zmmm512b32_imm8 => VEX_Vpslld_ymm_ymm_imm8,
            EVEX_Vpsrld_zmm_k1z_zmmm512b32_imm8 => VEX_Vpsrld_ymm_ymm_imm8,
            EVEX_Vpsrad_zmm_k1z_zmmm512b32_imm8 => VEX_Vpsrad_ymm_ymm_imm8,

            EVEX_Vpandd_zmm_k1z_zmm_zmmm512b32 | EVEX_Vpandq_zmm_k1z_zmm_zmmm512b64 | VEX_Kandw_kr_kr_kr => {
                VEX_Vpand_ymm_ymm_ymmm256
            }
            EVEX_Vpord_zmm_k1z_zmm_zmmm512b32 | EVEX_Vporq_zmm_k1z_zmm_zmmm512b64 | VEX_Korw_kr_kr_kr => {
                VEX_Vpor_ymm_ymm_ymmm256
            }
            EVEX_Vpxord_zmm_k1z_zmm_zmmm512b32 | EVEX_Vpxorq_zmm_k1z_zmm_zmmm512b64 | VEX_Kxorw_kr_kr_kr => {
                VEX_Vpxor_ymm_ymm_ymmm256
            }
            VEX_Kandnw_kr_kr_kr => VEX_Vpandn_ymm_ymm_ymmm256,
            VEX_Kortestw_kr_kr => VEX_Vtestps_ymm_ymmm256,

            EVEX_Vcvtps2pd_zmm_k1z_ymmm256b32_sae => VEX_Vcvtps2pd_ymm_xmmm128,
            EVEX_Vcvtpd2ps_ymm_k1z_zmmm512b64_er => VEX_Vcvtpd2ps_xmm_ymmm256,
            EVEX_Vcvtdq2ps_zmm_k1z_zmmm512b32_er => VEX_Vcvtdq2ps_ymm_ymmm256,
            EVEX_Vcvtdq2pd_zmm_k1z_ymmm256b32_er => VEX_Vcvtdq2pd_ymm_xmmm128,
            EVEX_Vcvttps2dq_zmm_k1z_zmmm512b32_sae => VEX_Vcvttps2dq_ymm_ymmm256,
            EVEX_Vcvttpd2dq_ymm_k1z_zmmm512b64_sae => VEX_Vcvttpd2dq_xmm_ymmm256,
            EVEX_Vpmovsxbd_zmm_k1z_xmmm128 => VEX_Vpmovsxbd_ymm_xmmm64,
            EVEX_Vpmovzxbd_zmm_k1z_xmmm128 => VEX_Vpmovzxbd_ymm_xmmm64,
            EVEX_Vpmovsxwd_zmm_k1z_ymmm256 => VEX_Vpmovsxwd_ymm_xmmm128,
            EVEX_Vpmovzxwd_zmm_k1z_ymmm256 => VEX_Vpmovzxwd_ymm_xmmm128,
            EVEX_Vpmovsxdq_zmm_k1z_ymmm256 => VEX_Vpmovsxdq_ymm_xmmm128,
            EVEX_Vpmovzxdq_zmm_k1z_ymmm256 => VEX_Vpmovzxdq_ymm_xmmm128,

            EVEX_Vmovdqu32_zmm_k1z_zmmm512 => VEX_Vmovups_ymm_ymmm256,
            EVEX_Vmovdqu32_zmmm512_k1z_zmm => VEX_Vmovups_ymmm256_ymm,
            EVEX_Vmovq_rm64_xmm => VEX_Vmovq_rm64_xmm,
            EVEX_Vpbroadcastd_zmm_k1z_xmmm32 => VEX_Vpbroadcastd_ymm_xmmm32,
            EVEX_Vpbroadcastq_zmm_k1z_xmmm64 => VEX_Vpbroadcastq_ymm_xmmm64,
            EVEX_Vextracti64x4_ymmm256_k1z_zmm_imm8 => VEX_Vextracti128_xmmm128_ymm_imm8,
            EVEX_Vinserti64x4_zmm_k1z_zmm_ymmm256_imm8 => VEX_Vinserti128_ymm_ymm_xmmm128_imm8,
            EVEX_Vpgatherdd_zmm_k1_vm32z => VEX_Vpgatherdd_ymm_vm32y_ymm,
            EVEX_Vpgatherdq_zmm_k1_vm32y => VEX_Vpgatherdq_ymm_vm32x_ymm,
            _ => {
                assert_ne!(
                    code.op_code().encoding(),
                    iced_x86::EncodingKind::EVEX,
                    "{code:?} has no form in AVX2"
                );
                code
            }
        }
    }

    fn has_broadcast_arguments(&self) -> bool {
        false
    }

    fn mask(&self, assembler: &mut Assembler, truth: bool) -> VReg {
        assembler.splat(I32, if truth { u64::MAX } else { 0 })[0]
    }

    fn not(&self, assembler: &mut Assembler, mask: VReg) -> VReg {
        assembler.with(Xor, I32, &[mask], u64::MAX)[0]
    }

    fn broadcast(&self, assembler: &mut Assembler, size: usize, general: VReg) -> VReg {
        let first = assembler.pure(VECTOR, op!(VEX_Vmovq_xmm_rm64, general));
        let code = if size == 4 { VEX_Vpbroadcastd_ymm_xmmm32 } else { VEX_Vpbroadcastq_ymm_xmmm64 };
        assembler.pure(VECTOR, op!(code, first))
    }

    fn compare(
        &self,
        assembler: &mut Assembler,
        how: Comparison,
        scalar: Scalar,
        a: &[VReg],
        b: &[VReg],
    ) -> VReg {
        let halves = match how {
            _ if scalar.is_float() => {
                let code = sized(scalar, [VEX_Vcmpps_ymm_ymm_ymmm256_imm8, VEX_Vcmppd_ymm_ymm_ymmm256_imm8]);
                let compare = |(x, y): (VReg, VReg)| {
                    assembler.pure(VECTOR, op!(code, x, assembler.last_argument(y), how as i32))
                };
                a.iter().copied().zip(b.iter().copied()).map(compare).collect()
            }
            Comparison::Unequal | Comparison::LessOrEqual => {
                let opposite = if how == Comparison::Unequal { Comparison::Equal } else { Comparison::Less };
                let opposite = self.compare(assembler, opposite, scalar, b, a);
                return self.not(assembler, opposite);
            }
            Comparison::Equal => assembler.pairwise(
                sized(scalar, [VEX_Vpcmpeqd_ymm_ymm_ymmm256, VEX_Vpcmpeqq_ymm_ymm_ymmm256]),
                a,
                b,
            ),
            Comparison::Less => {
                // With their top bits flipped, unsigned numbers are in the order of signed ones.
                let [a, b] = [a, b].map(|it| match scalar {
                    U32 | U64 => assembler.with(Xor, scalar, it, 1 << (scalar.bits() - 1)),
                    _ => it.to_vec(),
                });
                assembler.pairwise(
                    sized(scalar, [VEX_Vpcmpgtd_ymm_ymm_ymmm256, VEX_Vpcmpgtq_ymm_ymm_ymmm256]),
                    &b,
                    &a,
                )
            }
        };
        if !is_double(scalar) {
            return halves[0];
        }
        // A choice between 64-bit numbers can then use the halves themselves, and the narrow mask is dead code.
        let mask = self.low_words(assembler, &halves)[0];
        for (narrow, half) in assembler.halves(mask).into_iter().zip(halves) {
            assembler.assume(op!(VEX_Vpmovsxdq_ymm_xmmm128, narrow), half);
        }
        mask
    }

    fn select(&self, assembler: &mut Assembler, scalar: Scalar, test: VReg, choices: [&[VReg]; 2]) -> Lanes {
        let halves = masks(assembler, test, scalar).into_iter().zip(choices[0].iter().zip(choices[1]));
        halves
            .map(|(mask, (&then, &otherwise))| {
                let then = assembler.last_argument(then);
                assembler.pure(VECTOR, op!(VEX_Vblendvps_ymm_ymm_ymmm256_ymm, otherwise, then, mask))
            })
            .collect()
    }

    fn emulate(
        &self,
        assembler: &mut Assembler,
        operator: Operator,
        scalar: Scalar,
        a: &[VReg],
        b: &[VReg],
    ) -> Option<Lanes> {
        match (operator, scalar) {
            (Multiply, I64 | U64) => Some(multiply_64(assembler, a, b)),
            (ShiftRight, I64) => Some(shift_signed_64(assembler, a, b)),
            _ => None,
        }
    }

    fn low_words(&self, assembler: &mut Assembler, a: &[VReg]) -> Lanes {
        let mixed = self.permute(assembler, 4, [a[0], a[1]], &[0, 2, 4, 6]);
        vec![assembler.pure(VECTOR, op!(VEX_Vpermq_ymm_ymmm256_imm8, mixed, word_choices([0, 2, 1, 3])))]
    }

    fn large_to_float(&self, assembler: &mut Assembler, from: Scalar, to: Scalar, a: &[VReg]) -> Lanes {
        let whole = match (from, to) {
            (U32, _) => assembler.convert(U32, U64, a),
            (_, F32) => round_to_odd(assembler, from, a),
            _ => a.to_vec(),
        };
        let double = double_from_64(assembler, from, &whole);
        assembler.convert(F64, to, &double)
    }

    fn truncate_to_large(&self, assembler: &mut Assembler, from: Scalar, to: Scalar, a: &[VReg]) -> Lanes {
        let double = assembler.convert(from, F64, a);
        let whole = assembler.round(F64, &double, Rounding::TowardZero);
        if to == U32 {
            let low = assembler.with(Add, F64, &whole, TO_LOW_BITS.to_bits());
            return self.low_words(assembler, &low);
        }
        // Each step is exact: the number is taken apart into its high and low 32 bits.
        let scaled = assembler.with(Multiply, F64, &whole, TWO_TO_32.recip().to_bits());
        let high = assembler.round(F64, &scaled, Rounding::Down);
        let above = assembler.with(Multiply, F64, &high, TWO_TO_32.to_bits());
        let low = assembler.binary(Subtract, F64, &whole, &above);
        let [high, low] = [high, low].map(|it| assembler.with(Add, F64, &it, TO_LOW_BITS.to_bits()));
        let high = assembler.with(ShiftLeft, U64, &high, 32);
        join_words(assembler, &high, &low)
    }

    fn store_planar(
        &self,
        assembler: &mut Assembler,
        scalar: Scalar,
        to: Address,
        value: &[VReg],
        mask: Option<VReg>,
    ) {
        // Masked stores are slow on AMD's processors, and do not exist for narrow integers.
        let value = mask.map_or(value.to_vec(), |mask| {
            let old = assembler.load_planar(scalar, to, false);
            self.select(assembler, scalar, mask, [value, &old])
        });
        let size = scalar.bytes();
        if size >= 4 {
            for (half, vector) in value.into_iter().enumerate() {
                assembler.effect(op!(VEX_Vmovups_ymmm256_ymm, to.plus(half * VECTOR_BYTES), vector));
            }
            return;
        }
        let low_bytes = (0..VECTOR_BYTES).map(|at| (at / size % 4 * 4 + at % size) as u8);
        let low_bytes = assembler.constant(&Vec::from_iter(low_bytes));
        let packed = assembler.pure(VECTOR, op!(VEX_Vpshufb_ymm_ymm_ymmm256, value[0], low_bytes));
        let [low, high] = assembler.halves(packed);
        let (join, store) = match size {
            1 => (VEX_Vpunpckldq_xmm_xmm_xmmm128, VEX_Vmovq_xmmm64_xmm),
            _ => (VEX_Vpunpcklqdq_xmm_xmm_xmmm128, VEX_Vmovups_xmmm128_xmm),
        };
        let joined = assembler.pure(VECTOR, op!(join, low, high));
        assembler.effect(op!(store, to, joined));
    }

    fn store_exactly(&self, assembler: &mut Assembler, to: Strided, value: VReg) {
        let code = if to.size == 4 { VEX_Vpextrd_rm32_xmm_imm8 } else { VEX_Vpextrq_rm64_xmm_imm8 };
        let (halves, in_half) = (assembler.halves(value), HALF_BYTES / to.size);
        for lane in 0..2 * in_half {
            assembler.effect(op!(
                code,
                to.at(lane * to.stride),
                halves[lane / in_half],
                (lane % in_half) as i32
            ));
        }
    }

    fn load_groups(&self, assembler: &mut Assembler, first: Address, gap: usize, is_constant: bool) -> VReg {
        if gap == HALF_BYTES {
            return assembler.read(op!(VEX_Vmovups_ymm_ymmm256, first), is_constant);
        }
        let low = assembler.read(op!(VEX_Vmovups_xmm_xmmm128, first), is_constant);
        assembler.read(op!(VEX_Vinsertf128_ymm_ymm_xmmm128_imm8, low, first.plus(gap), 1), is_constant)
    }

    fn store_groups(&self, assembler: &mut Assembler, first: Address, gap: usize, vector: VReg) {
        if gap == HALF_BYTES {
            return assembler.effect(op!(VEX_Vmovups_ymmm256_ymm, first, vector));
        }
        assembler.effect(op!(VEX_Vmovups_xmmm128_xmm, first, vector));
        assembler.effect(op!(VEX_Vextractf128_xmmm128_ymm_imm8, first.plus(gap), vector, 1));
    }

    fn permute(&self, assembler: &mut Assembler, size: usize, [a, b]: [VReg; 2], pattern: &[usize]) -> VReg {
        let words: [usize; 4] = std::array::from_fn(|at| pattern[at * 4 / size] * size / 4 + at % (size / 4));
        let (sources, choices) = (words.map(|word| [a, b][word / 4]), word_choices(words));
        let operation = match words {
            [0, 4, 1, 5] => op!(VEX_Vpunpckldq_ymm_ymm_ymmm256, a, b),
            [2, 6, 3, 7] => op!(VEX_Vpunpckhdq_ymm_ymm_ymmm256, a, b),
            _ if sources[0] == sources[1] && sources[2] == sources[3] => {
                op!(VEX_Vshufps_ymm_ymm_ymmm256_imm8, sources[0], sources[2], choices)
            }
            [first, ..] if words.into_iter().eq(first..first + 4) => {
                op!(VEX_Vpalignr_ymm_ymm_ymmm256_imm8, b, a, 4 * first as i32)
            }
            _ => {
                let [a, b] =
                    [a, b].map(|it| assembler.pure(VECTOR, op!(VEX_Vpshufd_ymm_ymmm256_imm8, it, choices)));
                let from_b = words.iter().rev().fold(0, |bits, &word| (bits << 1) | (word / 4) as i32);
                op!(VEX_Vpblendd_ymm_ymm_ymmm256_imm8, a, b, from_b * 0x11)
            }
        };
        assembler.pure(VECTOR, operation)
    }
}
