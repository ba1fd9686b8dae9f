//! Operators. Cranelift's instructions serve scalars and vectors alike; the rest go lane by lane.

use cranelift_codegen::ir::condcodes::{FloatCC, IntCC};
use cranelift_codegen::ir::types::{I32X4, I64};
use cranelift_codegen::ir::{AbiParam, InstBuilder, Signature, Value};

use super::emitter::{Emitter, scalar_type, vector_type};
use crate::ir::Operator::{self, *};
use crate::ir::{Maths as Function, Reg, Scalar};

impl Emitter<'_, '_> {
    pub fn compute(&mut self, to: Reg, operator: Operator, arguments: &[Reg]) -> Vec<Value> {
        let (a, b) = (arguments[0], arguments[arguments.len().min(2) - 1]);
        let (from, varies) = (self.body[a].scalar, self.varies(to));
        match operator {
            Guard if self.active.is_none() => self.values(b, varies),
            Select | Guard => {
                let (then, otherwise) = (self.values(b, varies), self.values(arguments[2], varies));
                if self.varies(a) {
                    return self.blend(self.regs[a.0][0], &then, &otherwise);
                }
                let test = self.shared(a);
                then.into_iter().zip(otherwise).map(|(x, y)| self.f.ins().select(test, x, y)).collect()
            }
            Convert => self.convert(a, self.body[to].scalar),
            Reinterpret => {
                let to = self.body[to].scalar;
                let ty = if varies { vector_type(to) } else { scalar_type(to) };
                self.values(a, varies).into_iter().map(|x| self.bitcast(ty, x)).collect()
            }
            ShiftLeft | ShiftRight if !self.varies(b) => {
                let count = self.shared(b);
                self.values(a, varies)
                    .into_iter()
                    .map(|x| self.instruction(operator, from, x, count))
                    .collect()
            }
            ShiftLeft | ShiftRight | Remainder | Maths(_) if varies => self.each_lane(operator, a, b),
            Divide if varies && !from.is_float() => self.each_lane(operator, a, b),
            Less | LessOrEqual | Equal | Unequal if varies => {
                let (a, b) = (self.vectors(a), self.vectors(b));
                vec![self.compare_vectors(operator, from, &a, &b)]
            }
            _ => {
                let pairs = self.values(a, varies).into_iter().zip(self.values(b, varies));
                pairs.map(|(x, y)| self.instruction(operator, from, x, y)).collect()
            }
        }
    }

    fn each_lane(&mut self, operator: Operator, a: Reg, b: Reg) -> Vec<Value> {
        let scalar = self.body[a].scalar;
        self.by_lane(scalar, |this, lane| {
            let (x, y) = (this.lane(a, lane), this.lane(b, lane));
            this.instruction(operator, scalar, x, y)
        })
    }

    pub fn compare_vectors(&mut self, operator: Operator, scalar: Scalar, a: &[Value], b: &[Value]) -> Value {
        let masks: Vec<Value> =
            a.iter().zip(b).map(|(&x, &y)| self.instruction(operator, scalar, x, y)).collect();
        match masks[..] {
            [low, high] => self.shuffle(I32X4, [low, high], &[0, 2, 4, 6]),
            _ => masks[0],
        }
    }

    fn instruction(&mut self, operator: Operator, scalar: Scalar, x: Value, y: Value) -> Value {
        if scalar.is_float() {
            return self.float_instruction(operator, scalar, x, y);
        }
        let (ins, signed) = (self.f.ins(), scalar.is_signed());
        let by_sign = |test: IntCC| if signed { test } else { test.unsigned() };
        let may_overflow = match operator {
            Add => ins.iadd(x, y),
            Subtract => ins.isub(x, y),
            Multiply => ins.imul(x, y),
            ShiftLeft => ins.ishl(x, y),
            ShiftRight => return if signed { ins.sshr(x, y) } else { ins.ushr(x, y) },
            Divide => return if signed { ins.sdiv(x, y) } else { ins.udiv(x, y) },
            Remainder => return if signed { ins.srem(x, y) } else { ins.urem(x, y) },
            And => return ins.band(x, y),
            Or => return ins.bor(x, y),
            Xor => return ins.bxor(x, y),
            Less => return ins.icmp(by_sign(IntCC::SignedLessThan), x, y),
            LessOrEqual => return ins.icmp(by_sign(IntCC::SignedLessThanOrEqual), x, y),
            Equal => return ins.icmp(IntCC::Equal, x, y),
            Unequal => return ins.icmp(IntCC::NotEqual, x, y),
            _ => unreachable!("the checker gave {operator:?} an integer"),
        };
        self.wrap(scalar, may_overflow)
    }

    fn float_instruction(&mut self, operator: Operator, scalar: Scalar, x: Value, y: Value) -> Value {
        let ins = self.f.ins();
        match operator {
            Add => ins.fadd(x, y),
            Subtract => ins.fsub(x, y),
            Multiply => ins.fmul(x, y),
            Divide => ins.fdiv(x, y),
            Negate => ins.fneg(x),
            Abs => ins.fabs(x),
            Sqrt => ins.sqrt(x),
            Round => ins.nearest(x),
            Floor => ins.floor(x),
            Ceil => ins.ceil(x),
            Trunc => ins.trunc(x),
            Less => ins.fcmp(FloatCC::LessThan, x, y),
            LessOrEqual => ins.fcmp(FloatCC::LessThanOrEqual, x, y),
            Equal => ins.fcmp(FloatCC::Equal, x, y),
            Unequal => ins.fcmp(FloatCC::NotEqual, x, y),
            Maths(function) => self.call(function, scalar, x, y),
            _ => unreachable!("the checker gave {operator:?} a float"),
        }
    }

    fn call(&mut self, function: Function, scalar: Scalar, x: Value, y: Value) -> Value {
        let (float, call_conv) = (AbiParam::new(scalar_type(scalar)), self.f.func.signature.call_conv);
        let signature =
            self.f.import_signature(Signature { params: vec![float; 2], returns: vec![float], call_conv });
        let address = self.f.ins().iconst(I64, function.address(scalar) as i64);
        let call = self.f.ins().call_indirect(signature, address, &[x, y]);
        self.f.inst_results(call)[0]
    }

    /// Cuts 32 bits down to a narrower integer.
    pub fn wrap(&mut self, scalar: Scalar, value: Value) -> Value {
        match scalar {
            Scalar::I8 | Scalar::I16 => self.signed_field(value, 0, scalar.bits()),
            Scalar::U8 | Scalar::U16 => {
                let mask = self.constant_like(value, scalar, scalar.wrap(u64::MAX));
                self.f.ins().band(value, mask)
            }
            _ => value,
        }
    }

    /// Some of 32 bits, as a signed integer.
    pub fn signed_field(&mut self, value: Value, start: u32, bits: u32) -> Value {
        let [up, down] = [32 - start - bits, 32 - bits].map(|count| self.constant(Scalar::I32, count.into()));
        let at_top = self.f.ins().ishl(value, up);
        self.f.ins().sshr(at_top, down)
    }
}
