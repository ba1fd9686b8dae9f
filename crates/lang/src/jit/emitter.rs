//! How a body's values are held in Cranelift's, and the small moves between scalars and vectors.
//!
//! A value that all lanes share is one scalar. One that varies is a vector, or two if it has 64 bits.
//! Narrow integers are held in 32 bits, extended by their sign. A truth is a byte, or a mask of 32-bit lanes.

use cranelift_codegen::ir::types::{F32, F64, I8, I8X16, I32, I32X4, I64};
use cranelift_codegen::ir::{Block, ConstantData, Endianness, InstBuilder, MemFlagsData, Type, Value};
use cranelift_frontend::{FunctionBuilder, Variable};

use super::WIDTH;
use super::flow::Exit;
use super::poll::Countdown;
use super::variance::Variance;
use crate::addressing::Addressing;
use crate::ir::{Body, Reg, Scalar, Var};

pub const UNALIGNED: MemFlagsData = MemFlagsData::new().with_notrap();

/// An array, as the first lane of this vector sees it.
pub struct Place {
    pub pointer: Value,
    pub addressing: Addressing,
    /// Bytes to the next lane.
    pub lane: usize,
}

pub struct Emitter<'a, 'f> {
    pub f: &'a mut FunctionBuilder<'f>,
    pub body: &'a Body,
    pub variance: Variance,
    pub places: Vec<Place>,
    pub regs: Vec<Vec<Value>>,
    pub vars: Vec<Vec<Variable>>,
    pub exits: Vec<Option<Exit>>,
    /// The mask of the lanes that are running, wherever some may be idle.
    pub active: Option<Variable>,
    pub firing: Value,
    pub firings: Value,
    pub fault: Block,
    pub countdown: Countdown,
}

pub fn scalar_type(scalar: Scalar) -> Type {
    match scalar {
        Scalar::Bool => I8,
        Scalar::F32 => F32,
        Scalar::F64 => F64,
        Scalar::I64 | Scalar::U64 => I64,
        _ => I32,
    }
}

pub fn vector_type(scalar: Scalar) -> Type {
    let lane = if scalar == Scalar::Bool { I32 } else { scalar_type(scalar) };
    lane.by(16 / lane.bytes()).expect("a vector of 128 bits")
}

pub fn vector_count(scalar: Scalar) -> usize {
    WIDTH / vector_type(scalar).lane_count() as usize
}

impl<'a, 'f> Emitter<'a, 'f> {
    pub fn new(
        f: &'a mut FunctionBuilder<'f>,
        body: &'a Body,
        variance: Variance,
        places: Vec<Place>,
        [firing, firings]: [Value; 2],
        fault: Block,
        countdown: Countdown,
    ) -> Self {
        let (regs, exits) = (vec![vec![]; body.regs.len()], vec![None; body.labels]);
        let mut emitter = Emitter {
            f,
            body,
            variance,
            places,
            regs,
            vars: vec![],
            exits,
            active: None,
            firing,
            firings,
            fault,
            countdown,
        };
        // An idle lane keeps its old value, so it must have one that is not carried round the outer loops.
        for (var, &scalar) in body.vars.iter().enumerate() {
            let zero = emitter.constant(scalar, 0);
            let zeros = if emitter.variance.vars[var] { emitter.splat(scalar, zero) } else { vec![zero] };
            let variables = zeros.into_iter().map(|zero| emitter.variable(zero)).collect();
            emitter.vars.push(variables);
        }
        emitter
    }

    pub fn varies(&self, reg: Reg) -> bool {
        self.variance.regs[reg.0]
    }

    pub fn type_of(&self, value: Value) -> Type {
        self.f.func.dfg.value_type(value)
    }

    pub fn variable(&mut self, value: Value) -> Variable {
        let variable = self.f.declare_var(self.type_of(value));
        self.f.def_var(variable, value);
        variable
    }

    pub fn get(&mut self, var: Var) -> Vec<Value> {
        self.vars[var.0].iter().map(|&variable| self.f.use_var(variable)).collect()
    }

    pub fn constant(&mut self, scalar: Scalar, bits: u64) -> Value {
        match scalar_type(scalar) {
            F32 => self.f.ins().f32const(f32::from_bits(bits as u32)),
            F64 => self.f.ins().f64const(f64::from_bits(bits)),
            I64 => self.f.ins().iconst(I64, bits as i64),
            narrow => self.f.ins().iconst(narrow, i64::from(bits as u32)),
        }
    }

    /// A constant in every lane of one vector, or alone, to match `like`.
    pub fn constant_like(&mut self, like: Value, scalar: Scalar, bits: u64) -> Value {
        let constant = self.constant(scalar, bits);
        if self.type_of(like).is_vector() { self.splat(scalar, constant)[0] } else { constant }
    }

    pub fn vector_constant(&mut self, ty: Type, bytes: Vec<u8>) -> Value {
        let constant = self.f.func.dfg.constants.insert(ConstantData::from(bytes));
        self.f.ins().vconst(ty, constant)
    }

    pub fn mask(&mut self, on: bool) -> Value {
        self.vector_constant(I32X4, vec![if on { 0xff } else { 0 }; 16])
    }

    /// The value of a register that does not vary.
    pub fn shared(&mut self, reg: Reg) -> Value {
        match self.body[reg].constant {
            Some(bits) => self.constant(self.body[reg].scalar, bits),
            None => self.regs[reg.0][0],
        }
    }

    pub fn vectors(&mut self, reg: Reg) -> Vec<Value> {
        if self.varies(reg) {
            return self.regs[reg.0].clone();
        }
        let shared = self.shared(reg);
        self.splat(self.body[reg].scalar, shared)
    }

    pub fn values(&mut self, reg: Reg, as_vectors: bool) -> Vec<Value> {
        if as_vectors { self.vectors(reg) } else { vec![self.shared(reg)] }
    }

    pub fn splat(&mut self, scalar: Scalar, mut value: Value) -> Vec<Value> {
        if scalar == Scalar::Bool {
            let one = self.f.ins().uextend(I32, value);
            value = self.f.ins().ineg(one);
        }
        vec![self.f.ins().splat(vector_type(scalar), value); vector_count(scalar)]
    }

    /// One lane of a number.
    pub fn lane(&mut self, reg: Reg, lane: usize) -> Value {
        if self.varies(reg) { self.extract(&self.regs[reg.0].clone(), lane) } else { self.shared(reg) }
    }

    pub fn extract(&mut self, vectors: &[Value], lane: usize) -> Value {
        let each = WIDTH / vectors.len();
        self.f.ins().extractlane(vectors[lane / each], (lane % each) as u8)
    }

    /// Builds vectors one lane at a time, for what no instruction does at once.
    pub fn by_lane(&mut self, scalar: Scalar, mut make: impl FnMut(&mut Self, usize) -> Value) -> Vec<Value> {
        let lanes: Vec<Value> = (0..WIDTH).map(|lane| make(self, lane)).collect();
        let vectors = lanes.chunks(WIDTH / vector_count(scalar)).map(|lanes| {
            let first = self.f.ins().scalar_to_vector(vector_type(scalar), lanes[0]);
            (1..lanes.len()).fold(first, |vector, at| self.f.ins().insertlane(vector, lanes[at], at as u8))
        });
        vectors.collect()
    }

    pub fn bitcast(&mut self, to: Type, value: Value) -> Value {
        let little = MemFlagsData::new().with_endianness(Endianness::Little);
        if self.type_of(value) == to { value } else { self.f.ins().bitcast(to, little, value) }
    }

    /// Picks equal pieces from two vectors, numbered through both.
    pub fn shuffle(&mut self, to: Type, [a, b]: [Value; 2], picks: &[usize]) -> Value {
        let size = 16 / picks.len();
        let bytes: Vec<u8> =
            picks.iter().flat_map(|pick| pick * size..(pick + 1) * size).map(|b| b as u8).collect();
        let pattern = self.f.func.dfg.immediates.push(ConstantData::from(bytes));
        let (a, b) = (self.bitcast(I8X16, a), self.bitcast(I8X16, b));
        let shuffled = self.f.ins().shuffle(a, b, pattern);
        self.bitcast(to, shuffled)
    }

    /// `then` in the lanes of `mask`, and `otherwise` in the rest.
    pub fn blend(&mut self, mask: Value, then: &[Value], otherwise: &[Value]) -> Vec<Value> {
        let masks = match then.len() {
            1 => vec![mask],
            _ => vec![self.f.ins().swiden_low(mask), self.f.ins().swiden_high(mask)],
        };
        let blended = masks.into_iter().zip(then.iter().zip(otherwise)).map(|(mask, (&then, &otherwise))| {
            let mask = self.bitcast(self.type_of(then), mask);
            self.f.ins().bitselect(mask, then, otherwise)
        });
        blended.collect()
    }
}
