//! Loads and stores. Neighbouring lanes are usually neighbours in memory, and then move together.

use cranelift_codegen::ir::condcodes::FloatCC;
use cranelift_codegen::ir::types::{I8, I8X16, I16, I16X8, I32, I32X4, I64, I64X2};
use cranelift_codegen::ir::{InstBuilder, Value};

use super::WIDTH;
use super::emitter::{Emitter, UNALIGNED, scalar_type, vector_count, vector_type};
use super::nest::count;
use crate::ir::{Access, ArrayId, Home, Scalar};

/// How the lanes of one element lie.
#[derive(Clone, Copy, PartialEq)]
enum Pattern {
    /// Each part has its lanes side by side.
    Planar,
    /// Whole complex numbers lie side by side.
    Interleaved,
    Scattered,
}

impl Emitter<'_, '_> {
    pub fn load(&mut self, access: &Access) {
        let scalar = self.body[access.array].ty.scalar;
        if self.varies(access.parts[0]) {
            let parts = self.load_vectors(access);
            return access.parts.iter().zip(parts).for_each(|(reg, vectors)| self.regs[reg.0] = vectors);
        }
        for (part, reg) in access.parts.iter().enumerate() {
            let address = self.address(access, part, 0);
            self.regs[reg.0] = vec![self.load_one(scalar, address)];
        }
    }

    pub fn store(&mut self, access: &Access) {
        let (array, in_vectors) = (&self.body[access.array], self.places[access.array.0].lane != 0);
        let scalar = array.ty.scalar;
        let mut parts: Vec<Vec<Value>> =
            access.parts.iter().map(|&reg| self.values(reg, in_vectors)).collect();
        if scalar.is_float() && array.home != Home::Local {
            parts.iter_mut().flatten().for_each(|value| *value = self.canonical(scalar, *value));
        }
        // No other lane or thread has this lane's memory, so an idle lane may store what was there.
        if let Some(mask) = self.active_mask() {
            let old = self.load_vectors(access);
            parts = parts.iter().zip(old).map(|(new, old)| self.blend(mask, new, &old)).collect();
        }
        if in_vectors {
            return self.store_vectors(access, &parts);
        }
        for (part, values) in parts.iter().enumerate() {
            let address = self.address(access, part, 0);
            self.store_one(scalar, address, values[0]);
        }
    }

    /// Idle lanes are cleared too: they cannot see a local array before they have cleared it themselves.
    pub fn clear(&mut self, id: ArrayId) {
        let (array, place) = (&self.body[id], &self.places[id.0]);
        let (pointer, bytes) = (place.pointer, array.elements() * array.ty.parts() * place.addressing.part);
        let zeros = self.mask(false);
        let [start, end] = [0, bytes as i64].map(|offset| self.f.ins().iconst(I64, offset));
        count(self.f, start, end, 16, |f, offset| {
            let address = f.ins().iadd(pointer, offset);
            f.ins().store(UNALIGNED, zeros, address, 0);
        });
    }

    fn canonical(&mut self, scalar: Scalar, value: Value) -> Value {
        let (ty, nan) = (self.type_of(value), self.constant_like(value, scalar, scalar.nan()));
        let is_nan = self.f.ins().fcmp(FloatCC::Unordered, value, value);
        if !ty.is_vector() {
            return self.f.ins().select(is_nan, nan, value);
        }
        let is_nan = self.bitcast(ty, is_nan);
        self.f.ins().bitselect(is_nan, nan, value)
    }

    fn pattern(&self, access: &Access) -> Pattern {
        let (place, size) = (&self.places[access.array.0], self.body[access.array].ty.scalar.bytes());
        match place.lane {
            _ if access.index.iter().any(|&reg| self.varies(reg)) => Pattern::Scattered,
            lane if lane == size => Pattern::Planar,
            lane if lane == 2 * size && access.parts.len() == 2 && place.addressing.part == size => {
                Pattern::Interleaved
            }
            _ => Pattern::Scattered,
        }
    }

    fn address(&mut self, access: &Access, part: usize, lane: usize) -> Value {
        let place = &self.places[access.array.0];
        let (mut address, mut offset) = (place.pointer, part * place.addressing.part + lane * place.lane);
        for (&reg, stride) in access.index.iter().zip(place.addressing.strides.clone()) {
            match self.body[reg].constant {
                Some(at) => offset += at as usize * stride,
                None => {
                    let at = self.lane(reg, lane);
                    let bytes = self.f.ins().imul_imm_s(at, stride as i64);
                    address = self.f.ins().iadd(address, bytes);
                }
            }
        }
        self.f.ins().iadd_imm_s(address, offset as i64)
    }

    /// The vectors of each part.
    fn load_vectors(&mut self, access: &Access) -> Vec<Vec<Value>> {
        let scalar = self.body[access.array].ty.scalar;
        let pattern = self.pattern(access);
        let part = |part: usize| match pattern {
            Pattern::Planar => {
                let address = self.address(access, part, 0);
                self.load_row(scalar, address)
            }
            Pattern::Interleaved => {
                let address = self.address(access, 0, 0);
                self.load_alternate(scalar, address, part)
            }
            Pattern::Scattered => self.by_lane(scalar, |this, lane| {
                let address = this.address(access, part, lane);
                this.load_one(scalar, address)
            }),
        };
        (0..access.parts.len()).map(part).collect()
    }

    fn store_vectors(&mut self, access: &Access, parts: &[Vec<Value>]) {
        let (scalar, pattern) = (self.body[access.array].ty.scalar, self.pattern(access));
        if pattern == Pattern::Interleaved {
            let address = self.address(access, 0, 0);
            return self.store_pairs(scalar, address, &parts[0], &parts[1]);
        }
        for (part, vectors) in parts.iter().enumerate() {
            if pattern == Pattern::Planar {
                let address = self.address(access, part, 0);
                self.store_row(scalar, address, vectors);
                continue;
            }
            for lane in 0..WIDTH {
                let (address, value) = (self.address(access, part, lane), self.extract(vectors, lane));
                self.store_one(scalar, address, value);
            }
        }
    }

    fn load_one(&mut self, scalar: Scalar, address: Value) -> Value {
        let narrow = match scalar.bytes() {
            1 => self.f.ins().load(I8, UNALIGNED, address, 0),
            2 => self.f.ins().load(I16, UNALIGNED, address, 0),
            _ => return self.f.ins().load(scalar_type(scalar), UNALIGNED, address, 0),
        };
        if scalar.is_signed() { self.f.ins().sextend(I32, narrow) } else { self.f.ins().uextend(I32, narrow) }
    }

    fn store_one(&mut self, scalar: Scalar, address: Value, value: Value) {
        let value = match scalar.bytes() {
            1 => self.f.ins().ireduce(I8, value),
            2 => self.f.ins().ireduce(I16, value),
            _ => value,
        };
        self.f.ins().store(UNALIGNED, value, address, 0);
    }

    fn load_row(&mut self, scalar: Scalar, address: Value) -> Vec<Value> {
        let (bits, narrow, doublings) = match scalar.bytes() {
            1 => (I32X4, I8X16, 2),
            2 => (I64X2, I16X8, 1),
            _ => {
                let load = |at| self.f.ins().load(vector_type(scalar), UNALIGNED, address, 16 * at as i32);
                return (0..vector_count(scalar)).map(load).collect();
            }
        };
        let row = self.f.ins().load(bits.lane_type(), UNALIGNED, address, 0);
        let row = self.f.ins().scalar_to_vector(bits, row);
        let row = self.bitcast(narrow, row);
        let widen = |row, _| {
            if scalar.is_signed() { self.f.ins().swiden_low(row) } else { self.f.ins().uwiden_low(row) }
        };
        vec![(0..doublings).fold(row, widen)]
    }

    fn store_row(&mut self, scalar: Scalar, address: Value, vectors: &[Value]) {
        let packed = match scalar.bytes() {
            1 => self.shuffle(I32X4, [vectors[0]; 2], &[0, 4, 8, 12].repeat(4)),
            2 => self.shuffle(I64X2, [vectors[0]; 2], &[0, 2, 4, 6].repeat(2)),
            _ => {
                for (at, &vector) in vectors.iter().enumerate() {
                    self.f.ins().store(UNALIGNED, vector, address, 16 * at as i32);
                }
                return;
            }
        };
        let row = self.f.ins().extractlane(packed, 0);
        self.f.ins().store(UNALIGNED, row, address, 0);
    }

    /// One part of a row of complex numbers. Only signed integers are ever complex in a token.
    fn load_alternate(&mut self, scalar: Scalar, address: Value, part: usize) -> Vec<Value> {
        if let Some(pair) = pair_as_integer(scalar) {
            let pairs = self.load_row(pair, address)[0];
            return vec![self.signed_field(pairs, part as u32 * scalar.bits(), scalar.bits())];
        }
        let ty = vector_type(scalar);
        let picks: Vec<usize> = (0..ty.lane_count() as usize).map(|lane| 2 * lane + part).collect();
        let vectors = (0..vector_count(scalar) as i32).map(|at| {
            let pairs = [0, 16].map(|half| self.f.ins().load(ty, UNALIGNED, address, 32 * at + half));
            self.shuffle(ty, pairs, &picks)
        });
        vectors.collect()
    }

    fn store_pairs(&mut self, scalar: Scalar, address: Value, real: &[Value], imaginary: &[Value]) {
        if let Some(pair) = pair_as_integer(scalar) {
            let low_bits = self.constant_like(real[0], Scalar::I32, (1 << scalar.bits()) - 1);
            let width = self.constant(Scalar::I32, scalar.bits().into());
            let (low, high) = (self.f.ins().band(real[0], low_bits), self.f.ins().ishl(imaginary[0], width));
            let pairs = self.f.ins().bor(low, high);
            return self.store_row(pair, address, &[pairs]);
        }
        let ty = vector_type(scalar);
        let lanes = ty.lane_count() as usize;
        let picks: Vec<usize> = (0..lanes).flat_map(|lane| [lane, lanes + lane]).collect();
        let mut pairs = vec![];
        for (&real, &imaginary) in real.iter().zip(imaginary) {
            pairs.extend(picks.chunks(lanes).map(|picks| self.shuffle(ty, [real, imaginary], picks)));
        }
        self.store_row(scalar, address, &pairs);
    }
}

fn pair_as_integer(scalar: Scalar) -> Option<Scalar> {
    match scalar.bytes() {
        1 => Some(Scalar::I16),
        2 => Some(Scalar::I32),
        _ => None,
    }
}
