//! x86-64 instructions on virtual registers in SSA form, with common subexpressions merged and dead code removed.

use std::collections::HashMap;

use iced_x86::Code;
use regalloc2::{RegClass, VReg};

use super::target::Target;

pub const GENERAL: RegClass = RegClass::Int;
pub const VECTOR: RegClass = RegClass::Vector;
/// The allocator's third class stands for the opmask registers.
pub const MASK: RegClass = RegClass::Float;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Base {
    Register(VReg),
    /// The [`super::Call`].
    Call,
    Constants,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Address {
    pub base: Base,
    /// A general register, or for a gather a vector.
    pub index: Option<VReg>,
    pub offset: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Argument {
    Register(VReg),
    Immediate(i32),
    Memory(Address),
    /// One number in memory, for every lane.
    Broadcast(Address),
}

/// An instruction apart from its result.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Operation {
    pub code: Code,
    pub arguments: Vec<Argument>,
    /// What the result's register holds beforehand, for an instruction that reads it too.
    pub seed: Option<VReg>,
    /// An opmask. Other lanes are not stored, or for a blend come from the first argument.
    pub mask: Option<VReg>,
}

pub enum Instruction {
    /// Without a result it is done for its effect on memory or flags.
    Plain(Operation, Option<VReg>),
    /// Leaves the function, and reports a fault, unless the zero flag is set.
    FaultUnlessZero,
    Jump(Label, Vec<VReg>),
    /// To the first label if the condition holds, and otherwise to the second. Nothing else may lead to either.
    Branch(Code, [Label; 2]),
    Return,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Label(pub usize);

pub struct Block {
    pub label: Label,
    pub parameters: Vec<VReg>,
    pub instructions: Vec<Instruction>,
}

/// The results that are at hand, because they were computed on every path to here.
#[derive(Clone, Default)]
pub struct Available(HashMap<Operation, VReg>);

pub struct Assembler {
    pub target: &'static dyn Target,
    blocks: Vec<Block>,
    registers: usize,
    labels: usize,
    available: Available,
    /// The vectors that an instruction can also take from memory that never changes.
    in_memory: HashMap<VReg, Argument>,
    constants: Vec<u8>,
    constant_offsets: HashMap<Vec<u8>, usize>,
}

/// A whole function.
pub struct Listing {
    pub blocks: Vec<Block>,
    pub registers: usize,
    pub labels: usize,
    pub constants: Vec<u8>,
}

impl From<VReg> for Argument {
    fn from(register: VReg) -> Argument {
        Argument::Register(register)
    }
}

impl From<i32> for Argument {
    fn from(value: i32) -> Argument {
        Argument::Immediate(value)
    }
}

impl From<Address> for Argument {
    fn from(address: Address) -> Argument {
        Argument::Memory(address)
    }
}

impl Address {
    pub fn new(base: Base, offset: usize) -> Address {
        Address { base, index: None, offset }
    }

    pub fn plus(self, bytes: usize) -> Address {
        Address { offset: self.offset + bytes, ..self }
    }
}

/// An [`Operation`] from a code and its arguments, in Intel's order, without the result.
macro_rules! op {
    ($code:expr $(, $argument:expr)*) => {
        $crate::jit::wide::assembler::Operation {
            code: $code,
            arguments: vec![$($argument.into()),*],
            seed: None,
            mask: None,
        }
    };
}
pub(super) use op;

impl Operation {
    pub fn seeded(self, seed: VReg) -> Operation {
        Operation { seed: Some(seed), ..self }
    }

    pub fn masked(self, mask: Option<VReg>) -> Operation {
        Operation { mask, ..self }
    }

    /// The registers that it reads: the seed, the mask, and then those of the arguments.
    pub fn uses(&self) -> impl Iterator<Item = VReg> {
        let in_arguments = self.arguments.iter().flat_map(|argument| match *argument {
            Argument::Register(register) => [Some(register), None],
            Argument::Memory(Address { base: Base::Register(base), index, .. })
            | Argument::Broadcast(Address { base: Base::Register(base), index, .. }) => [Some(base), index],
            Argument::Memory(address) | Argument::Broadcast(address) => [address.index, None],
            Argument::Immediate(_) => [None, None],
        });
        [self.seed, self.mask].into_iter().chain(in_arguments).flatten()
    }
}

impl Assembler {
    pub fn new(target: &'static dyn Target) -> Assembler {
        Assembler {
            target,
            blocks: vec![Block { label: Label(0), parameters: vec![], instructions: vec![] }],
            registers: 0,
            labels: 1,
            available: Available::default(),
            in_memory: HashMap::new(),
            constants: vec![],
            constant_offsets: HashMap::new(),
        }
    }

    pub fn register(&mut self, class: RegClass) -> VReg {
        self.registers += 1;
        VReg::new(self.registers - 1, class)
    }

    pub fn label(&mut self) -> Label {
        self.labels += 1;
        Label(self.labels - 1)
    }

    pub fn push(&mut self, instruction: Instruction) {
        self.blocks.last_mut().expect("there is an entry block").instructions.push(instruction);
    }

    /// Starts a block whose parameters are of the same classes as `like`.
    pub fn start(&mut self, label: Label, like: &[VReg]) -> Vec<VReg> {
        let parameters: Vec<VReg> = like.iter().map(|it| self.register(it.class())).collect();
        self.blocks.push(Block { label, parameters: parameters.clone(), instructions: vec![] });
        parameters
    }

    pub fn effect(&mut self, operation: Operation) {
        self.push(Instruction::Plain(operation, None));
    }

    /// Computes a value here, even if it is at hand: memory may have changed, or a load be cheaper than a register.
    pub fn fresh(&mut self, class: RegClass, operation: Operation) -> VReg {
        let result = self.register(class);
        self.push(Instruction::Plain(operation, Some(result)));
        result
    }

    /// Computes a value that depends only on its arguments, unless it is at hand.
    pub fn pure(&mut self, class: RegClass, operation: Operation) -> VReg {
        if let Some(&known) = self.available.0.get(&operation) {
            return known;
        }
        let result = self.fresh(class, operation.clone());
        self.available.0.insert(operation, result);
        result
    }

    /// Loads a vector. One from memory that never changes may be at hand.
    pub fn read(&mut self, load: Operation, is_constant: bool) -> VReg {
        if is_constant { self.pure(VECTOR, load) } else { self.fresh(VECTOR, load) }
    }

    /// Notes that `operation` would give a value that is at hand.
    pub fn assume(&mut self, operation: Operation, result: VReg) {
        self.available.0.insert(operation, result);
    }

    pub fn note_in_memory(&mut self, vector: VReg, argument: Argument) {
        self.in_memory.insert(vector, argument);
    }

    /// A vector as an instruction's last argument, where a constant needs neither a register nor a load of its own.
    pub fn last_argument(&self, vector: VReg) -> Argument {
        self.in_memory.get(&vector).copied().unwrap_or(Argument::Register(vector))
    }

    pub fn vector_bytes(&self) -> usize {
        4 * self.target.lanes()
    }

    /// To be given to [`Assembler::restore`] after code that may not run.
    pub fn available(&self) -> Available {
        self.available.clone()
    }

    pub fn restore(&mut self, available: Available) {
        self.available = available;
    }

    /// The address of a constant, whose length is a power of two.
    pub fn constant(&mut self, bytes: &[u8]) -> Address {
        let offset = *self.constant_offsets.entry(bytes.to_vec()).or_insert_with(|| {
            self.constants.resize(self.constants.len().next_multiple_of(bytes.len()), 0);
            self.constants.extend(bytes);
            self.constants.len() - bytes.len()
        });
        Address::new(Base::Constants, offset)
    }

    pub fn finish(mut self) -> Listing {
        self.push(Instruction::Return);
        let is_live = self.liveness();
        let kept = self.blocks.iter().map(|block| {
            (block.label, block.parameters.iter().map(|it| is_live[it.vreg()]).collect::<Vec<_>>())
        });
        let kept: HashMap<Label, Vec<bool>> = kept.collect();
        for block in &mut self.blocks {
            block.parameters.retain(|it| is_live[it.vreg()]);
            block
                .instructions
                .retain(|it| !matches!(it, Instruction::Plain(_, Some(to)) if !is_live[to.vreg()]));
            if let Some(Instruction::Jump(label, arguments)) = block.instructions.last_mut() {
                let mut kept = kept[label].iter();
                arguments.retain(|_| kept.next() == Some(&true));
            }
        }
        Listing {
            blocks: self.blocks,
            registers: self.registers,
            labels: self.labels,
            constants: self.constants,
        }
    }

    /// For each register, whether some effect depends on it.
    fn liveness(&self) -> Vec<bool> {
        let parameters: HashMap<Label, &[VReg]> =
            self.blocks.iter().map(|it| (it.label, &it.parameters[..])).collect();
        let (mut sources, mut open) = (vec![vec![]; self.registers], vec![]);
        for instruction in self.blocks.iter().flat_map(|block| &block.instructions) {
            match instruction {
                Instruction::Plain(operation, Some(result)) => {
                    sources[result.vreg()].extend(operation.uses())
                }
                Instruction::Plain(operation, None) => open.extend(operation.uses()),
                Instruction::Jump(label, arguments) => {
                    parameters[label]
                        .iter()
                        .zip(arguments)
                        .for_each(|(to, &from)| sources[to.vreg()].push(from));
                }
                _ => {}
            }
        }
        let mut is_live = vec![false; self.registers];
        while let Some(register) = open.pop() {
            if !std::mem::replace(&mut is_live[register.vreg()], true) {
                open.append(&mut sources[register.vreg()]);
            }
        }
        is_live
    }
}
