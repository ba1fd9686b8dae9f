//! Sixteen lanes. A truth is an opmask, and one instruction can permute two whole vectors.

use iced_x86::Code::{self, *};
use regalloc2::{RegClass, VReg};

use super::arithmetic::{Comparison, Lanes, is_double, sized};
use super::assembler::{Address, Assembler, MASK, VECTOR, op};
use super::shuffle::Strided;
use super::target::Target;
use crate::ir::Scalar::{F32, F64};
use crate::ir::{Operator, Scalar};

const VECTOR_BYTES: usize = 64;

pub struct Avx512;

fn opmask(assembler: &mut Assembler, bits: u16) -> VReg {
    let address = assembler.constant(&bits.to_le_bytes());
    assembler.fresh(MASK, op!(VEX_Kmovw_kr_km16, address))
}

/// The mask of each of a value's vectors.
fn masks(assembler: &mut Assembler, mask: VReg, scalar: Scalar) -> Vec<VReg> {
    let high = is_double(scalar).then(|| assembler.pure(MASK, op!(VEX_Kshiftrw_kr_kr_imm8, mask, 8)));
    [mask].into_iter().chain(high).collect()
}

impl Target for Avx512 {
    fn lanes(&self) -> usize {
        16
    }

    fn vector_registers(&self) -> usize {
        32
    }

    fn mask_class(&self) -> RegClass {
        MASK
    }

    fn group_bytes(&self) -> usize {
        VECTOR_BYTES
    }

    fn translate(&self, code: Code) -> Code {
        code
    }

    fn has_broadcast_arguments(&self) -> bool {
        true
    }

    fn mask(&self, assembler: &mut Assembler, truth: bool) -> VReg {
        opmask(assembler, if truth { u16::MAX } else { 0 })
    }

    fn not(&self, assembler: &mut Assembler, mask: VReg) -> VReg {
        assembler.pure(MASK, op!(VEX_Knotw_kr_kr, mask))
    }

    fn broadcast(&self, assembler: &mut Assembler, size: usize, general: VReg) -> VReg {
        let code = if size == 4 { EVEX_Vpbroadcastd_zmm_k1z_r32 } else { EVEX_Vpbroadcastq_zmm_k1z_r64 };
        assembler.pure(VECTOR, op!(code, general))
    }

    fn compare(
        &self,
        assembler: &mut Assembler,
        how: Comparison,
        scalar: Scalar,
        a: &[VReg],
        b: &[VReg],
    ) -> VReg {
        let codes = match scalar {
            _ if scalar.is_float() => {
                [EVEX_Vcmpps_kr_k1_zmm_zmmm512b32_imm8_sae, EVEX_Vcmppd_kr_k1_zmm_zmmm512b64_imm8_sae]
            }
            _ if scalar.is_signed() => {
                [EVEX_Vpcmpd_kr_k1_zmm_zmmm512b32_imm8, EVEX_Vpcmpq_kr_k1_zmm_zmmm512b64_imm8]
            }
            _ => [EVEX_Vpcmpud_kr_k1_zmm_zmmm512b32_imm8, EVEX_Vpcmpuq_kr_k1_zmm_zmmm512b64_imm8],
        };
        let masks = a.iter().zip(b).map(|(&x, &y)| {
            assembler.pure(MASK, op!(sized(scalar, codes), x, assembler.last_argument(y), how as i32))
        });
        match masks.collect::<Vec<_>>()[..] {
            [low, high] => assembler.pure(MASK, op!(VEX_Kunpckbw_kr_kr_kr, high, low)),
            ref only => only[0],
        }
    }

    fn select(&self, assembler: &mut Assembler, scalar: Scalar, test: VReg, choices: [&[VReg]; 2]) -> Lanes {
        let code =
            sized(scalar, [EVEX_Vpblendmd_zmm_k1z_zmm_zmmm512b32, EVEX_Vpblendmq_zmm_k1z_zmm_zmmm512b64]);
        let halves = masks(assembler, test, scalar).into_iter().zip(choices[0].iter().zip(choices[1]));
        halves
            .map(|(mask, (&then, &otherwise))| {
                assembler.pure(VECTOR, op!(code, otherwise, assembler.last_argument(then)).masked(Some(mask)))
            })
            .collect()
    }

    fn emulate(&self, _: &mut Assembler, _: Operator, _: Scalar, _: &[VReg], _: &[VReg]) -> Option<Lanes> {
        None
    }

    fn low_words(&self, assembler: &mut Assembler, a: &[VReg]) -> Lanes {
        assembler.narrow(EVEX_Vpmovqd_ymmm256_k1z_zmm, a)
    }

    fn large_to_float(&self, assembler: &mut Assembler, from: Scalar, to: Scalar, a: &[VReg]) -> Lanes {
        match (from, to) {
            (Scalar::U32, F32) => assembler.each(EVEX_Vcvtudq2ps_zmm_k1z_zmmm512b32_er, a),
            (Scalar::U32, _) => assembler.widen(EVEX_Vcvtudq2pd_zmm_k1z_ymmm256b32_er, a),
            (Scalar::I64, F32) => assembler.narrow(EVEX_Vcvtqq2ps_ymm_k1z_zmmm512b64_er, a),
            (Scalar::I64, _) => assembler.each(EVEX_Vcvtqq2pd_zmm_k1z_zmmm512b64_er, a),
            (_, F32) => assembler.narrow(EVEX_Vcvtuqq2ps_ymm_k1z_zmmm512b64_er, a),
            _ => assembler.each(EVEX_Vcvtuqq2pd_zmm_k1z_zmmm512b64_er, a),
        }
    }

    fn truncate_to_large(&self, assembler: &mut Assembler, from: Scalar, to: Scalar, a: &[VReg]) -> Lanes {
        match (from, to) {
            (F64, Scalar::U32) => assembler.narrow(EVEX_Vcvttpd2udq_ymm_k1z_zmmm512b64_sae, a),
            (_, Scalar::U32) => assembler.each(EVEX_Vcvttps2udq_zmm_k1z_zmmm512b32_sae, a),
            (_, Scalar::I64) => assembler.each(EVEX_Vcvttpd2qq_zmm_k1z_zmmm512b64_sae, a),
            _ => assembler.each(EVEX_Vcvttpd2uqq_zmm_k1z_zmmm512b64_sae, a),
        }
    }

    fn store_planar(
        &self,
        assembler: &mut Assembler,
        scalar: Scalar,
        to: Address,
        value: &[VReg],
        mask: Option<VReg>,
    ) {
        let code = match scalar.bytes() {
            1 => EVEX_Vpmovdb_xmmm128_k1z_zmm,
            2 => EVEX_Vpmovdw_ymmm256_k1z_zmm,
            4 => EVEX_Vmovdqu32_zmmm512_k1z_zmm,
            _ => EVEX_Vmovdqu64_zmmm512_k1z_zmm,
        };
        let masks = mask.map(|mask| masks(assembler, mask, scalar));
        for (half, &vector) in value.iter().enumerate() {
            let mask = masks.as_ref().map(|it| it[half]);
            assembler.effect(op!(code, to.plus(half * VECTOR_BYTES), vector).masked(mask));
        }
    }

    fn store_exactly(&self, assembler: &mut Assembler, to: Strided, value: VReg) {
        let lanes = VECTOR_BYTES / to.size;
        let code = if to.size == 4 { EVEX_Vmovdqu32_zmmm512_k1z_zmm } else { EVEX_Vmovdqu64_zmmm512_k1z_zmm };
        let at_a_time = lanes.div_ceil(to.stride);
        for first in (0..lanes).step_by(at_a_time) {
            let places = (first..lanes.min(first + at_a_time)).map(|lane| (lane - first) * to.stride);
            let mask = opmask(assembler, places.fold(0, |mask, place| mask | 1 << place));
            let pattern = Vec::from_iter((0..lanes).map(|place| first + place / to.stride));
            let spread = self.permute(assembler, to.size, [value; 2], &pattern);
            assembler.effect(op!(code, to.at(first * to.stride), spread).masked(Some(mask)));
        }
    }

    fn load_groups(&self, assembler: &mut Assembler, first: Address, _: usize, is_constant: bool) -> VReg {
        assembler.read(op!(EVEX_Vmovdqu32_zmm_k1z_zmmm512, first), is_constant)
    }

    fn store_groups(&self, assembler: &mut Assembler, first: Address, _: usize, vector: VReg) {
        assembler.effect(op!(EVEX_Vmovdqu32_zmmm512_k1z_zmm, first, vector));
    }

    fn permute(&self, assembler: &mut Assembler, size: usize, [a, b]: [VReg; 2], pattern: &[usize]) -> VReg {
        // This form overwrites neither source, and needs no vector of indices.
        if pattern.iter().copied().eq(pattern[0]..pattern[0] + pattern.len()) && pattern[0] < pattern.len() {
            let words = (pattern[0] * size / 4) as i32;
            return assembler.pure(VECTOR, op!(EVEX_Valignd_zmm_k1z_zmm_zmmm512b32_imm8, b, a, words));
        }
        let bytes = pattern.iter().flat_map(|&lane| (lane as u64).to_le_bytes().into_iter().take(size));
        let code = if size == 4 {
            EVEX_Vpermt2d_zmm_k1z_zmm_zmmm512b32
        } else {
            EVEX_Vpermt2q_zmm_k1z_zmm_zmmm512b64
        };
        let address = assembler.constant(&Vec::from_iter(bytes));
        let indices = assembler.pure(VECTOR, op!(EVEX_Vmovdqu32_zmm_k1z_zmmm512, address));
        assembler.pure(VECTOR, op!(code, indices, b).seeded(a))
    }
}
