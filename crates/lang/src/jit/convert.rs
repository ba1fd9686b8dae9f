//! Conversions between number types.

use cranelift_codegen::ir::types::{F32, F32X4, F64, F64X2, I32, I32X4, I64};
use cranelift_codegen::ir::{InstBuilder, Type, Value};

use super::emitter::{Emitter, scalar_type, vector_type};
use crate::ir::{Reg, Scalar};

impl Emitter<'_, '_> {
    pub fn convert(&mut self, reg: Reg, to: Scalar) -> Vec<Value> {
        let from = self.body[reg].scalar;
        if !self.varies(reg) {
            let value = self.shared(reg);
            return vec![self.convert_in_place(from, to, scalar_type(to), value)];
        }
        let vectors = self.vectors(reg);
        let x = vectors[0];
        match (scalar_type(from), scalar_type(to)) {
            (I32, I32 | F32) | (F32, I32) | (I64, I64) => {
                vectors.into_iter().map(|x| self.convert_in_place(from, to, vector_type(to), x)).collect()
            }
            (I32, I64) if from.is_signed() => vec![self.f.ins().swiden_low(x), self.f.ins().swiden_high(x)],
            (I32, I64) => vec![self.f.ins().uwiden_low(x), self.f.ins().uwiden_high(x)],
            (I64, I32) => {
                let low_halves = self.shuffle(I32X4, [x, vectors[1]], &[0, 2, 4, 6]);
                vec![self.wrap(to, low_halves)]
            }
            (F32, F64) => self.halves(x).map(|half| self.f.ins().fvpromote_low(half)).to_vec(),
            (I32, F64) if from != Scalar::U32 => Vec::from(self.halves(x).map(|half| {
                let wide = self.f.ins().swiden_low(half);
                self.f.ins().fcvt_from_sint(F64X2, wide)
            })),
            (F64, F32) => {
                let halves = [x, vectors[1]].map(|half| self.f.ins().fvdemote(half));
                vec![self.shuffle(F32X4, halves, &[0, 2])]
            }
            _ => self.by_lane(to, |this, lane| {
                let value = this.lane(reg, lane);
                this.convert_in_place(from, to, scalar_type(to), value)
            }),
        }
    }

    /// Each half of a vector, at the start of one.
    fn halves(&mut self, x: Value) -> [Value; 2] {
        [x, self.shuffle(self.type_of(x), [x, x], &[1, 3])]
    }

    /// Converts a scalar, or a vector whose lanes keep their width, to Cranelift's type `ty`.
    fn convert_in_place(&mut self, from: Scalar, to: Scalar, ty: Type, x: Value) -> Value {
        let ins = self.f.ins();
        // A narrow unsigned integer is also a valid signed one, and signed conversions are the quick ones.
        let is_unsigned = |scalar| matches!(scalar, Scalar::U32 | Scalar::U64);
        match (scalar_type(from), scalar_type(to)) {
            (F32, F64) => ins.fpromote(ty, x),
            (F64, F32) => ins.fdemote(ty, x),
            (_, F32 | F64) if is_unsigned(from) => ins.fcvt_from_uint(ty, x),
            (_, F32 | F64) => ins.fcvt_from_sint(ty, x),
            (F32 | F64, _) if is_unsigned(to) => ins.fcvt_to_uint_sat(ty, x),
            (F32 | F64, _) if to.bits() >= 32 => ins.fcvt_to_sint_sat(ty, x),
            (F32 | F64, _) => {
                let wide = ins.fcvt_to_sint_sat(ty, x);
                let [least, most] =
                    [to.range().0, to.range().1].map(|end| self.constant_like(wide, to, end as u64));
                let raised = self.f.ins().smax(wide, least);
                self.f.ins().smin(raised, most)
            }
            (I32, I64) if from.is_signed() => ins.sextend(ty, x),
            (I32, I64) => ins.uextend(ty, x),
            (I64, I32) => {
                let low = ins.ireduce(ty, x);
                self.wrap(to, low)
            }
            _ => self.wrap(to, x),
        }
    }
}
