//! Operators and conversions on a vector's worth of lanes.
//!
//! A number of up to 32 bits is one vector, with narrow integers extended by their sign. One of 64 bits is two
//! vectors, of half the lanes each. A truth is a mask, whose form is the instruction set's own.

use iced_x86::Code::{self, *};
use regalloc2::VReg;

use super::Unsupported;
use super::assembler::{Address, Argument, Assembler, VECTOR, op};
use crate::ir::Operator::{self, *};
use crate::ir::Scalar;

/// The registers that hold one value of each lane.
pub type Lanes = Vec<VReg>;

/// Numbered as the compare instructions number them.
#[derive(Clone, Copy, PartialEq)]
pub enum Comparison {
    Equal = 0,
    Less = 1,
    LessOrEqual = 2,
    Unequal = 4,
}

/// Numbered as the round instructions number them.
#[derive(Clone, Copy)]
pub enum Rounding {
    ToEven,
    Down,
    Up,
    TowardZero,
}

pub fn is_double(scalar: Scalar) -> bool {
    scalar.bytes() == 8
}

/// The first of two codes for 32-bit lanes, and the second for 64-bit lanes.
pub fn sized(scalar: Scalar, codes: [Code; 2]) -> Code {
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
            return vec![self.mask(bits != 0)];
        }
        let number = &bits.to_le_bytes()[..scalar.bytes().max(4)];
        if self.target.has_broadcast_arguments() {
            let address = self.constant(number);
            return self.load_shared(scalar, address, true);
        }
        vec![self.vector(&number.repeat(self.vector_bytes() / number.len())); number.len() / 4]
    }

    /// A number of 32 or 64 bits, from memory into every lane.
    pub fn load_shared(&mut self, scalar: Scalar, address: Address, is_constant: bool) -> Lanes {
        let code = sized(scalar, [EVEX_Vpbroadcastd_zmm_k1z_xmmm32, EVEX_Vpbroadcastq_zmm_k1z_xmmm64]);
        let vector = self.fresh(VECTOR, op!(code, address));
        if is_constant && self.target.has_broadcast_arguments() {
            self.note_in_memory(vector, Argument::Broadcast(address));
        }
        vec![vector; 1 + usize::from(is_double(scalar))]
    }

    pub fn mask(&mut self, truth: bool) -> VReg {
        self.target.mask(self, truth)
    }

    pub fn vector(&mut self, bytes: &[u8]) -> VReg {
        let address = self.constant(bytes);
        let vector = self.fresh(VECTOR, op!(EVEX_Vmovdqu32_zmm_k1z_zmmm512, address));
        self.note_in_memory(vector, Argument::Memory(address));
        vector
    }

    fn on_masks(&mut self, code: Code, a: VReg, b: VReg) -> VReg {
        self.pure(self.target.mask_class(), op!(code, a, b))
    }

    pub fn both(&mut self, a: VReg, b: VReg) -> VReg {
        self.on_masks(VEX_Kandw_kr_kr_kr, a, b)
    }

    pub fn either(&mut self, a: VReg, b: VReg) -> VReg {
        self.on_masks(VEX_Korw_kr_kr_kr, a, b)
    }

    pub fn not(&mut self, mask: VReg) -> VReg {
        self.target.not(self, mask)
    }

    /// Sets the zero flag if the mask has no lane.
    pub fn test(&mut self, mask: VReg) {
        self.effect(op!(VEX_Kortestw_kr_kr, mask, mask));
    }

    pub fn each(&mut self, code: Code, a: &[VReg]) -> Lanes {
        a.iter().map(|&x| self.pure(VECTOR, op!(code, x))).collect()
    }

    pub fn pairwise(&mut self, code: Code, a: &[VReg], b: &[VReg]) -> Lanes {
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
            return Ok(vec![match operator {
                And => self.both(a[0], b[0]),
                Or => self.either(a[0], b[0]),
                Xor | Unequal => self.on_masks(VEX_Kxorw_kr_kr_kr, a[0], b[0]),
                Equal => {
                    let differ = self.on_masks(VEX_Kxorw_kr_kr_kr, a[0], b[0]);
                    self.not(differ)
                }
                _ => return Err(Unsupported),
            }]);
        }
        let sign = 1 << (scalar.bits() - 1);
        Ok(match operator {
            Less => vec![self.compare(Comparison::Less, scalar, a, b)],
            LessOrEqual => vec![self.compare(Comparison::LessOrEqual, scalar, a, b)],
            Equal => vec![self.compare(Comparison::Equal, scalar, a, b)],
            Unequal => vec![self.compare(Comparison::Unequal, scalar, a, b)],
            Negate => self.with(Xor, scalar, a, sign),
            Abs => self.with(And, scalar, a, sign - 1),
            Sqrt => self.each(
                sized(scalar, [EVEX_Vsqrtps_zmm_k1z_zmmm512b32_er, EVEX_Vsqrtpd_zmm_k1z_zmmm512b64_er]),
                a,
            ),
            Round => self.round(scalar, a, Rounding::ToEven),
            Floor => self.round(scalar, a, Rounding::Down),
            Ceil => self.round(scalar, a, Rounding::Up),
            Trunc => self.round(scalar, a, Rounding::TowardZero),
            Reinterpret => a.to_vec(),
            _ if binary_codes(operator, scalar).is_none() => return Err(Unsupported),
            Add | Subtract | Multiply | ShiftLeft => {
                let result = self.binary(operator, scalar, a, b);
                self.wrap(scalar, result)
            }
            _ => self.binary(operator, scalar, a, b),
        })
    }

    /// An operator of [`binary_codes`]. A narrow integer is not cut down to its size.
    pub fn binary(&mut self, operator: Operator, scalar: Scalar, a: &[VReg], b: &[VReg]) -> Lanes {
        let commutes = matches!(operator, Add | Multiply | And | Or | Xor);
        let is_first_in_memory = !matches!(self.last_argument(a[0]), Argument::Register(_));
        let (a, b) = if commutes && is_first_in_memory { (b, a) } else { (a, b) };
        let code = sized(scalar, binary_codes(operator, scalar).expect("it has two arguments"));
        self.target.emulate(self, operator, scalar, a, b).unwrap_or_else(|| self.pairwise(code, a, b))
    }

    /// The same, for a value and a constant.
    pub fn with(&mut self, operator: Operator, scalar: Scalar, a: &[VReg], bits: u64) -> Lanes {
        let constant = self.splat(scalar, bits);
        self.binary(operator, scalar, a, &constant)
    }

    pub fn round(&mut self, scalar: Scalar, a: &[VReg], mode: Rounding) -> Lanes {
        const NO_EXCEPTION: i32 = 8;
        let code = sized(
            scalar,
            [EVEX_Vrndscaleps_zmm_k1z_zmmm512b32_imm8_sae, EVEX_Vrndscalepd_zmm_k1z_zmmm512b64_imm8_sae],
        );
        a.iter().map(|&x| self.pure(VECTOR, op!(code, x, mode as i32 | NO_EXCEPTION))).collect()
    }

    fn compare(&mut self, how: Comparison, scalar: Scalar, a: &[VReg], b: &[VReg]) -> VReg {
        self.target.compare(self, how, scalar, a, b)
    }

    pub fn select(&mut self, scalar: Scalar, test: VReg, then: &[VReg], otherwise: &[VReg]) -> Lanes {
        if scalar != Scalar::Bool {
            return self.target.select(self, scalar, test, [then, otherwise]);
        }
        let (kept, rest) = (self.both(test, then[0]), self.on_masks(VEX_Kandnw_kr_kr_kr, test, otherwise[0]));
        vec![self.either(kept, rest)]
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
        let (is_nan, nan) =
            (self.compare(Comparison::Unequal, scalar, value, value), self.splat(scalar, scalar.nan()));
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

    pub fn widen(&mut self, code: Code, a: &[VReg]) -> Lanes {
        let halves = self.halves(a[0]);
        self.each(code, &halves)
    }

    pub fn narrow(&mut self, code: Code, a: &[VReg]) -> Lanes {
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
            (Scalar::U32 | Scalar::I64 | Scalar::U64, F32 | F64) => {
                self.target.large_to_float(self, from, to, a)
            }
            (_, F32) => self.each(EVEX_Vcvtdq2ps_zmm_k1z_zmmm512b32_er, a),
            (_, F64) => self.widen(EVEX_Vcvtdq2pd_zmm_k1z_ymmm256b32_er, a),
            _ => match (is_double(from), is_double(to)) {
                (false, true) => {
                    self.widen(by_sign(EVEX_Vpmovsxdq_zmm_k1z_ymmm256, EVEX_Vpmovzxdq_zmm_k1z_ymmm256), a)
                }
                (true, false) => {
                    let low_words = self.target.low_words(self, a);
                    self.wrap(to, low_words)
                }
                _ if to.range().0 <= from.range().0 && from.range().1 <= to.range().1 => a.to_vec(),
                _ => self.wrap(to, a.to_vec()),
            },
        }
    }

    /// A float as an integer that is no wider. It saturates, and NaN gives zero.
    fn truncate(&mut self, from: Scalar, to: Scalar, a: &[VReg]) -> Lanes {
        let (least, most) = to.range();
        let limit = |assembler: &mut Self, limit: i128| assembler.splat(from, from.float_bits(limit as f64));
        // The least is zero or a power of two, and so exact as a float. NaN is raised to it.
        let low = limit(self, least);
        let mut clamped = self.maximum(from, a, &low);
        let is_most_exact = from.float(from.float_bits(most as f64)) as i128 == most;
        if is_most_exact {
            let high = limit(self, most);
            clamped = self.minimum(from, &clamped, &high);
        }
        let mut whole = match (from, to) {
            (_, Scalar::U32 | Scalar::I64 | Scalar::U64) => {
                self.target.truncate_to_large(self, from, to, &clamped)
            }
            (Scalar::F32, _) => self.each(EVEX_Vcvttps2dq_zmm_k1z_zmmm512b32_sae, &clamped),
            _ => self.narrow(EVEX_Vcvttpd2dq_ymm_k1z_zmmm512b64_sae, &clamped),
        };
        if !is_most_exact {
            let (beyond, most) = (limit(self, most + 1), self.splat(to, most as u64));
            let is_too_large = self.compare(Comparison::LessOrEqual, from, &beyond, a);
            whole = self.select(to, is_too_large, &most, &whole);
        }
        if least < 0 {
            let (is_nan, zero) = (self.compare(Comparison::Unequal, from, a, a), self.splat(to, 0));
            whole = self.select(to, is_nan, &zero, &whole);
        }
        whole
    }
}
