//! Operators and conversions on sixteen lanes.
//!
//! A number of up to 32 bits is one vector, with narrow integers extended by their sign. One of 64 bits is two
//! vectors of eight lanes. A truth is an opmask.

use iced_x86::Code::{self, *};
use regalloc2::VReg;

use super::Unsupported;
use super::assembler::{Address, Argument, Assembler, MASK, VECTOR, op};
use crate::ir::Operator::{self, *};
use crate::ir::Scalar;

/// The registers that hold one value of each lane.
pub type Lanes = Vec<VReg>;

/// Predicates of the compare instructions.
const EQUAL: i32 = 0;
const LESS: i32 = 1;
const LESS_OR_EQUAL: i32 = 2;
const UNEQUAL: i32 = 4;

pub fn is_double(scalar: Scalar) -> bool {
    scalar.bytes() == 8
}

/// The first of two codes for 32-bit lanes, and the second for 64-bit lanes.
fn sized(scalar: Scalar, codes: [Code; 2]) -> Code {
    codes[usize::from(is_double(scalar))]
}

fn binary_codes(operator: Operator, scalar: Scalar) -> Option<[Code; 2]> {
    Some(match (operator, scalar.is_float()) {
        (Add, true) => [EVEX_Vaddps_zmm_k1z_zmm_zmmm512b32_er, EVEX_Vaddpd_zmm_k1z_zmm_zmmm512b64_er],
        (Subtract, true) => [EVEX_Vsubps_zmm_k1z_zmm_zmmm512b32_er, EVEX_Vsubpd_zmm_k1z_zmm_zmmm512b64_er],
        (Multiply, true) => [EVEX_Vmulps_zmm_k1z_zmm_zmmm512b32_er, EVEX_Vmulpd_zmm_k1z_zmm_zmmm512b64_er],
        (Divide, true) => [EVEX_Vdivps_zmm_k1z_zmm_zmmm512b32_er, EVEX_Vdivpd_zmm_k1z_zmm_zmmm512b64_er],
        (Add, false) => [EVEX_Vpaddd_zmm_k1z_zmm_zmmm512b32, EVEX_Vpaddq_zmm_k1z_zmm_zmmm512b64],
        (Subtract, false) => [EVEX_Vpsubd_zmm_k1z_zmm_zmmm512b32, EVEX_Vpsubq_zmm_k1z_zmm_zmmm512b64],
        (Multiply, false) => [EVEX_Vpmulld_zmm_k1z_zmm_zmmm512b32, EVEX_Vpmullq_zmm_k1z_zmm_zmmm512b64],
        (And, _) => [EVEX_Vpandd_zmm_k1z_zmm_zmmm512b32, EVEX_Vpandq_zmm_k1z_zmm_zmmm512b64],
        (Or, _) => [EVEX_Vpord_zmm_k1z_zmm_zmmm512b32, EVEX_Vporq_zmm_k1z_zmm_zmmm512b64],
        (Xor, _) => [EVEX_Vpxord_zmm_k1z_zmm_zmmm512b32, EVEX_Vpxorq_zmm_k1z_zmm_zmmm512b64],
        (ShiftLeft, _) => [EVEX_Vpsllvd_zmm_k1z_zmm_zmmm512b32, EVEX_Vpsllvq_zmm_k1z_zmm_zmmm512b64],
        (ShiftRight, _) if scalar.is_signed() => {
            [EVEX_Vpsravd_zmm_k1z_zmm_zmmm512b32, EVEX_Vpsravq_zmm_k1z_zmm_zmmm512b64]
        }
        (ShiftRight, _) => [EVEX_Vpsrlvd_zmm_k1z_zmm_zmmm512b32, EVEX_Vpsrlvq_zmm_k1z_zmm_zmmm512b64],
        _ => return None,
    })
}

impl Assembler {
    /// A constant in every lane.
    pub fn splat(&mut self, scalar: Scalar, bits: u64) -> Lanes {
        if scalar == Scalar::Bool {
            return vec![self.mask(if bits == 0 { 0 } else { u16::MAX })];
        }
        let address = self.constant(&bits.to_le_bytes()[..scalar.bytes().max(4)]);
        self.load_shared(scalar, address, true)
    }

    /// A number of 32 or 64 bits, from memory into every lane.
    pub fn load_shared(&mut self, scalar: Scalar, address: Address, is_constant: bool) -> Lanes {
        let code = sized(scalar, [EVEX_Vpbroadcastd_zmm_k1z_xmmm32, EVEX_Vpbroadcastq_zmm_k1z_xmmm64]);
        let vector = self.fresh(VECTOR, op!(code, address));
        if is_constant {
            self.note_broadcast(vector, address);
        }
        vec![vector; 1 + usize::from(is_double(scalar))]
    }

    pub fn mask(&mut self, bits: u16) -> VReg {
        let address = self.constant(&bits.to_le_bytes());
        self.fresh(MASK, op!(VEX_Kmovw_kr_km16, address))
    }

    pub fn vector(&mut self, bytes: &[u8]) -> VReg {
        let address = self.constant(bytes);
        self.fresh(VECTOR, op!(EVEX_Vmovdqu32_zmm_k1z_zmmm512, address))
    }

    pub fn both(&mut self, a: VReg, b: VReg) -> VReg {
        self.pure(MASK, op!(VEX_Kandw_kr_kr_kr, a, b))
    }

    pub fn either(&mut self, a: VReg, b: VReg) -> VReg {
        self.pure(MASK, op!(VEX_Korw_kr_kr_kr, a, b))
    }

    pub fn not(&mut self, mask: VReg) -> VReg {
        self.pure(MASK, op!(VEX_Knotw_kr_kr, mask))
    }

    fn each(&mut self, code: Code, a: &[VReg]) -> Lanes {
        a.iter().map(|&x| self.pure(VECTOR, op!(code, x))).collect()
    }

    fn pairwise(&mut self, code: Code, a: &[VReg], b: &[VReg]) -> Lanes {
        a.iter().zip(b).map(|(&x, &y)| self.pure(VECTOR, op!(code, x, self.last_argument(y)))).collect()
    }

    /// For an operator of one argument, `b` is ignored.
    pub fn apply(
        &mut self,
        operator: Operator,
        scalar: Scalar,
        a: &[VReg],
        b: &[VReg],
    ) -> Result<Lanes, Unsupported> {
        if scalar == Scalar::Bool {
            let code = match operator {
                And => VEX_Kandw_kr_kr_kr,
                Or => VEX_Korw_kr_kr_kr,
                Xor | Unequal => VEX_Kxorw_kr_kr_kr,
                Equal => VEX_Kxnorw_kr_kr_kr,
                _ => return Err(Unsupported),
            };
            return Ok(vec![self.pure(MASK, op!(code, a[0], b[0]))]);
        }
        let sign = 1 << (scalar.bits() - 1);
        Ok(match operator {
            Less => vec![self.compare(LESS, scalar, a, b)],
            LessOrEqual => vec![self.compare(LESS_OR_EQUAL, scalar, a, b)],
            Equal => vec![self.compare(EQUAL, scalar, a, b)],
            Unequal => vec![self.compare(UNEQUAL, scalar, a, b)],
            Negate => self.with(Xor, scalar, a, sign),
            Abs => self.with(And, scalar, a, sign - 1),
            Sqrt => self.each(
                sized(scalar, [EVEX_Vsqrtps_zmm_k1z_zmmm512b32_er, EVEX_Vsqrtpd_zmm_k1z_zmmm512b64_er]),
                a,
            ),
            Round => self.round(scalar, a, 0),
            Floor => self.round(scalar, a, 1),
            Ceil => self.round(scalar, a, 2),
            Trunc => self.round(scalar, a, 3),
            Reinterpret => a.to_vec(),
            _ => {
                let commutes = matches!(operator, Add | Multiply | And | Or | Xor);
                let is_first_shared = matches!(self.last_argument(a[0]), Argument::Broadcast(_));
                let (a, b) = if commutes && is_first_shared { (b, a) } else { (a, b) };
                let result =
                    self.pairwise(sized(scalar, binary_codes(operator, scalar).ok_or(Unsupported)?), a, b);
                if matches!(operator, Add | Subtract | Multiply | ShiftLeft) {
                    self.wrap(scalar, result)
                } else {
                    result
                }
            }
        })
    }

    /// Applies an operator that is one instruction to a value and a constant.
    pub fn with(&mut self, operator: Operator, scalar: Scalar, a: &[VReg], bits: u64) -> Lanes {
        let constant = self.splat(scalar, bits);
        self.pairwise(sized(scalar, binary_codes(operator, scalar).expect("one instruction")), a, &constant)
    }

    fn round(&mut self, scalar: Scalar, a: &[VReg], mode: i32) -> Lanes {
        const NO_EXCEPTION: i32 = 8;
        let code = sized(
            scalar,
            [EVEX_Vrndscaleps_zmm_k1z_zmmm512b32_imm8_sae, EVEX_Vrndscalepd_zmm_k1z_zmmm512b64_imm8_sae],
        );
        a.iter().map(|&x| self.pure(VECTOR, op!(code, x, mode | NO_EXCEPTION))).collect()
    }

    fn compare(&mut self, predicate: i32, scalar: Scalar, a: &[VReg], b: &[VReg]) -> VReg {
        let codes = match scalar {
            _ if scalar.is_float() => {
                [EVEX_Vcmpps_kr_k1_zmm_zmmm512b32_imm8_sae, EVEX_Vcmppd_kr_k1_zmm_zmmm512b64_imm8_sae]
            }
            _ if scalar.is_signed() => {
                [EVEX_Vpcmpd_kr_k1_zmm_zmmm512b32_imm8, EVEX_Vpcmpq_kr_k1_zmm_zmmm512b64_imm8]
            }
            _ => [EVEX_Vpcmpud_kr_k1_zmm_zmmm512b32_imm8, EVEX_Vpcmpuq_kr_k1_zmm_zmmm512b64_imm8],
        };
        let masks = a
            .iter()
            .zip(b)
            .map(|(&x, &y)| self.pure(MASK, op!(sized(scalar, codes), x, self.last_argument(y), predicate)));
        match masks.collect::<Vec<_>>()[..] {
            [low, high] => self.pure(MASK, op!(VEX_Kunpckbw_kr_kr_kr, high, low)),
            ref only => only[0],
        }
    }

    /// The mask of each of a value's vectors.
    pub fn masks(&mut self, mask: VReg, scalar: Scalar) -> Vec<VReg> {
        let high = is_double(scalar).then(|| self.pure(MASK, op!(VEX_Kshiftrw_kr_kr_imm8, mask, 8)));
        [mask].into_iter().chain(high).collect()
    }

    pub fn select(&mut self, scalar: Scalar, test: VReg, then: &[VReg], otherwise: &[VReg]) -> Lanes {
        if scalar == Scalar::Bool {
            let (kept, rest) =
                (self.both(test, then[0]), self.pure(MASK, op!(VEX_Kandnw_kr_kr_kr, test, otherwise[0])));
            return vec![self.either(kept, rest)];
        }
        let code =
            sized(scalar, [EVEX_Vpblendmd_zmm_k1z_zmm_zmmm512b32, EVEX_Vpblendmq_zmm_k1z_zmm_zmmm512b64]);
        let halves = self.masks(test, scalar).into_iter().zip(then.iter().zip(otherwise));
        halves
            .map(|(mask, (&then, &otherwise))| {
                self.pure(VECTOR, op!(code, otherwise, self.last_argument(then)).masked(Some(mask)))
            })
            .collect()
    }

    /// `a` where it is greater than `b`, and otherwise `b`. For floats.
    pub fn maximum(&mut self, scalar: Scalar, a: &[VReg], b: &[VReg]) -> Lanes {
        self.pairwise(
            sized(scalar, [EVEX_Vmaxps_zmm_k1z_zmm_zmmm512b32_sae, EVEX_Vmaxpd_zmm_k1z_zmm_zmmm512b64_sae]),
            a,
            b,
        )
    }

    pub fn minimum(&mut self, scalar: Scalar, a: &[VReg], b: &[VReg]) -> Lanes {
        self.pairwise(
            sized(scalar, [EVEX_Vminps_zmm_k1z_zmm_zmmm512b32_sae, EVEX_Vminpd_zmm_k1z_zmm_zmmm512b64_sae]),
            a,
            b,
        )
    }

    /// Replaces every NaN by the one that is stored.
    pub fn canonical(&mut self, scalar: Scalar, value: &[VReg]) -> Lanes {
        let (is_nan, nan) = (self.compare(UNEQUAL, scalar, value, value), self.splat(scalar, scalar.nan()));
        self.select(scalar, is_nan, &nan, value)
    }

    /// Cuts 32 bits down to a narrower integer.
    fn wrap(&mut self, scalar: Scalar, value: Lanes) -> Lanes {
        if scalar.bytes() < 4 { vec![self.field(scalar, value[0], 0)] } else { value }
    }

    /// The narrow integer that starts at byte `start` of each lane.
    pub fn field(&mut self, scalar: Scalar, words: VReg, start: usize) -> VReg {
        let spare = 32 - scalar.bits() as i32;
        let at_top = self.shift_up(words, spare - 8 * start as i32);
        self.shift_down(scalar, at_top, spare)
    }

    pub fn shift_down(&mut self, scalar: Scalar, words: VReg, bits: i32) -> VReg {
        let down = if scalar.is_signed() {
            EVEX_Vpsrad_zmm_k1z_zmmm512b32_imm8
        } else {
            EVEX_Vpsrld_zmm_k1z_zmmm512b32_imm8
        };
        self.pure(VECTOR, op!(down, words, bits))
    }

    pub fn shift_up(&mut self, words: VReg, bits: i32) -> VReg {
        if bits == 0 {
            words
        } else {
            self.pure(VECTOR, op!(EVEX_Vpslld_zmm_k1z_zmmm512b32_imm8, words, bits))
        }
    }

    /// Each half of a vector, at the start of one.
    pub fn halves(&mut self, vector: VReg) -> [VReg; 2] {
        [vector, self.pure(VECTOR, op!(EVEX_Vextracti64x4_ymmm256_k1z_zmm_imm8, vector, 1))]
    }

    fn widen(&mut self, code: Code, a: &[VReg]) -> Lanes {
        let halves = self.halves(a[0]);
        self.each(code, &halves)
    }

    fn narrow(&mut self, code: Code, a: &[VReg]) -> Lanes {
        let halves = self.each(code, a);
        vec![self.pure(VECTOR, op!(EVEX_Vinserti64x4_zmm_k1z_zmm_ymmm256_imm8, halves[0], halves[1], 1))]
    }

    pub fn convert(&mut self, from: Scalar, to: Scalar, a: &[VReg]) -> Lanes {
        use Scalar::{F32, F64};
        let by_sign = |signed, unsigned| if from.is_signed() { signed } else { unsigned };
        match (from, to) {
            _ if from == to => a.to_vec(),
            (F32, F64) => self.widen(EVEX_Vcvtps2pd_zmm_k1z_ymmm256b32_sae, a),
            (F64, F32) => self.narrow(EVEX_Vcvtpd2ps_ymm_k1z_zmmm512b64_er, a),
            (F32, _) if is_double(to) => {
                let double = self.convert(F32, F64, a);
                self.truncate(F64, to, &double)
            }
            (F32 | F64, _) => self.truncate(from, to, a),
            (_, F32) if is_double(from) => self.narrow(
                by_sign(EVEX_Vcvtqq2ps_ymm_k1z_zmmm512b64_er, EVEX_Vcvtuqq2ps_ymm_k1z_zmmm512b64_er),
                a,
            ),
            (_, F64) if is_double(from) => self.each(
                by_sign(EVEX_Vcvtqq2pd_zmm_k1z_zmmm512b64_er, EVEX_Vcvtuqq2pd_zmm_k1z_zmmm512b64_er),
                a,
            ),
            (_, F32) => self.each(
                by_sign(EVEX_Vcvtdq2ps_zmm_k1z_zmmm512b32_er, EVEX_Vcvtudq2ps_zmm_k1z_zmmm512b32_er),
                a,
            ),
            (_, F64) => self.widen(
                by_sign(EVEX_Vcvtdq2pd_zmm_k1z_ymmm256b32_er, EVEX_Vcvtudq2pd_zmm_k1z_ymmm256b32_er),
                a,
            ),
            _ => match (is_double(from), is_double(to)) {
                (false, true) => {
                    self.widen(by_sign(EVEX_Vpmovsxdq_zmm_k1z_ymmm256, EVEX_Vpmovzxdq_zmm_k1z_ymmm256), a)
                }
                (true, false) => {
                    let low_words = self.narrow(EVEX_Vpmovqd_ymmm256_k1z_zmm, a);
                    self.wrap(to, low_words)
                }
                _ if to.range().0 <= from.range().0 && from.range().1 <= to.range().1 => a.to_vec(),
                _ => self.wrap(to, a.to_vec()),
            },
        }
    }

    /// A float as an integer that is no wider. It saturates, and NaN gives zero.
    fn truncate(&mut self, from: Scalar, to: Scalar, a: &[VReg]) -> Lanes {
        // Both limits are zero or powers of two, and so exact as floats.
        let (least, most) = to.range();
        let [low, beyond] = [least, most + 1].map(|limit| self.splat(from, from.float_bits(limit as f64)));
        let raised = self.maximum(from, a, &low);
        let codes = match to.is_signed() {
            true => [EVEX_Vcvttps2dq_zmm_k1z_zmmm512b32_sae, EVEX_Vcvttpd2qq_zmm_k1z_zmmm512b64_sae],
            false => [EVEX_Vcvttps2udq_zmm_k1z_zmmm512b32_sae, EVEX_Vcvttpd2uqq_zmm_k1z_zmmm512b64_sae],
        };
        let is_number = self.compare(EQUAL, from, a, a);
        let halves = self.masks(is_number, from).into_iter().zip(raised);
        let mut whole: Lanes = halves
            .map(|(mask, x)| self.pure(VECTOR, op!(sized(from, codes), x).masked(Some(mask))))
            .collect();
        if is_double(from) && !is_double(to) {
            whole = self.narrow(EVEX_Vpmovqd_ymmm256_k1z_zmm, &whole);
        }
        let (is_too_large, most) =
            (self.compare(LESS_OR_EQUAL, from, &beyond, a), self.splat(to, most as u64));
        self.select(to, is_too_large, &most, &whole)
    }
}
