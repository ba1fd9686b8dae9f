//! From a listing to machine code: `regalloc2` assigns the registers, and `iced-x86` encodes the instructions.

use std::mem::offset_of;

use iced_x86::Code::{self, *};
use iced_x86::{BlockEncoder, InstructionBlock, MemoryOperand, OpCodeOperandKind as Kind, OpKind, Register};
use regalloc2::{
    Allocation, Block, Edit, Function, Inst, InstOrEdit, InstRange, MachineEnv, Operand, PReg, PRegSet,
    RegClass, RegallocOptions, VReg,
};

use super::Call;
use super::assembler::{Argument, Base, GENERAL, Instruction, Label, Listing, MASK, Operation, VECTOR};
use super::target::Target;

type Machine = iced_x86::Instruction;

/// The registers that the allocator may not use. The first is where the System V convention puts the argument.
const CALL: Register = Register::RDI;
const CONSTANTS: Register = Register::R9;
const SPILLS: Register = Register::R8;
const GATHER_MASK: Register = Register::K7;
/// Without opmasks, a gather takes its mask in this register, and destroys it.
const GATHER_VECTOR: Register = Register::YMM15;

const CALLEE_SAVED: [Register; 6] =
    [Register::RBX, Register::RBP, Register::R12, Register::R13, Register::R14, Register::R15];

pub struct Encoded {
    pub code: Vec<u8>,
    /// How many vectors of room it needs for values that do not fit in registers.
    pub spill_slots: usize,
}

/// A listing as the allocator sees it.
struct Flow<'a> {
    listing: &'a Listing,
    has_opmasks: bool,
    instructions: Vec<&'a Instruction>,
    operands: Vec<Vec<Operand>>,
    ranges: Vec<InstRange>,
    successors: Vec<Vec<Block>>,
    predecessors: Vec<Vec<Block>>,
}

pub fn encode(listing: &Listing, target: &dyn Target) -> Encoded {
    let flow = Flow::new(listing, target.mask_class() == MASK);
    let options = RegallocOptions { validate_ssa: cfg!(debug_assertions), ..RegallocOptions::default() };
    let allocated = regalloc2::run(&flow, &allocatable(target), &options).expect("a listing is in SSA form");
    let (fault, exit) = (Label(listing.labels), Label(listing.labels + 1));

    let mut code: Vec<Machine> = CALLEE_SAVED.map(|it| valid(Machine::with1(Push_r64, it))).into();
    for (register, field) in [(CONSTANTS, offset_of!(Call, constants)), (SPILLS, offset_of!(Call, spills))] {
        code.push(valid(Machine::with2(
            Mov_r64_rm64,
            register,
            MemoryOperand::with_base_displ(CALL, field as i64),
        )));
    }
    for (index, block) in listing.blocks.iter().enumerate() {
        let next = listing.blocks.get(index + 1).map(|block| block.label);
        let go_to = |label: Label| (Some(label) != next).then(|| jump(Jmp_rel32_64, label));
        code.push(mark(block.label));
        for item in allocated.block_insts_and_edits(&flow, Block::new(index)) {
            let inst = match item {
                InstOrEdit::Inst(inst) => inst,
                InstOrEdit::Edit(&Edit::Move { from, to }) => {
                    code.push(transfer(target, from, to));
                    continue;
                }
            };
            match flow.instructions[inst.index()] {
                Instruction::Plain(operation, result) => {
                    let mut machine =
                        assign(target, operation, result.is_some(), allocated.inst_allocs(inst));
                    if is_gather(operation) {
                        code.push(unmask(&mut machine, flow.has_opmasks));
                    }
                    code.push(machine);
                }
                Instruction::FaultUnlessZero => code.push(jump(Jne_rel32_64, fault)),
                Instruction::Jump(label, _) => code.extend(go_to(*label)),
                Instruction::Branch(condition, [taken, otherwise]) => {
                    code.push(jump(*condition, *taken));
                    code.extend(go_to(*otherwise));
                }
                Instruction::Return => {
                    code.extend([
                        valid(Machine::with2(Mov_r32_imm32, Register::EAX, 1)),
                        jump(Jmp_rel32_64, exit),
                    ]);
                }
            }
        }
    }
    code.extend([mark(fault), valid(Machine::with2(Mov_r32_imm32, Register::EAX, 0)), mark(exit)]);
    code.extend(CALLEE_SAVED.iter().rev().map(|&it| valid(Machine::with1(Pop_r64, it))));
    code.extend([Machine::with(VEX_Vzeroupper), Machine::with(Retnq)]);
    let code = valid(BlockEncoder::encode(64, InstructionBlock::new(&code, 0), 0)).code_buffer;
    Encoded { code, spill_slots: allocated.num_spillslots }
}

#[track_caller]
fn valid<T>(result: Result<T, iced_x86::IcedError>) -> T {
    result.expect("every instruction has the operands of its code")
}

/// The encoder finds a jump's target by the address that an instruction claims to have had. Others claim zero.
fn mark(label: Label) -> Machine {
    let mut empty = Machine::with(Zero_bytes);
    empty.set_ip(label.0 as u64 + 1);
    empty
}

fn jump(code: Code, label: Label) -> Machine {
    valid(Machine::with_branch(code, label.0 as u64 + 1))
}

fn allocatable(target: &dyn Target) -> MachineEnv {
    let reserved = [Register::RSP, CALL, CONSTANTS, SPILLS].map(|it| it as usize - Register::RAX as usize);
    let set = |class: RegClass, numbers: Vec<usize>| {
        numbers.into_iter().fold(PRegSet::empty(), |set, it| set.with(PReg::new(it, class)))
    };
    let mut by_class = [PRegSet::empty(); 3];
    by_class[GENERAL as usize] = set(GENERAL, (0..16).filter(|it| !reserved.contains(it)).collect());
    by_class[VECTOR as usize] = set(VECTOR, (0..target.vector_registers()).collect());
    // As a mask, k0 means none.
    by_class[MASK as usize] = set(MASK, (1..GATHER_MASK as usize - Register::K0 as usize).collect());
    MachineEnv {
        preferred_regs_by_class: by_class,
        non_preferred_regs_by_class: [PRegSet::empty(); 3],
        scratch_by_class: [None; 3],
        fixed_stack_slots: vec![],
    }
}

/// A register, at the width that an operand of this kind has.
fn view(register: PReg, kind: Kind) -> Register {
    let first = match (register.class(), kind) {
        (GENERAL, Kind::r32_reg | Kind::r32_rm | Kind::r32_or_mem) => Register::EAX,
        (GENERAL, _) => Register::RAX,
        (VECTOR, Kind::xmm_reg | Kind::xmm_vvvv | Kind::xmm_or_mem | Kind::mem_vsib32x) => Register::XMM0,
        (
            VECTOR,
            Kind::ymm_reg
            | Kind::ymm_rm
            | Kind::ymm_vvvv
            | Kind::ymm_is4
            | Kind::ymm_or_mem
            | Kind::mem_vsib32y,
        ) => Register::YMM0,
        (VECTOR, _) => Register::ZMM0,
        (MASK, _) => Register::K0,
    };
    first + register.hw_enc() as u32
}

fn is_gather(operation: &Operation) -> bool {
    let by_vector =
        |it: &Argument| matches!(it, Argument::Memory(at) if at.index.is_some_and(|it| it.class() == VECTOR));
    operation.arguments.iter().any(by_vector)
}

/// Gives a gather its mask, and returns the instruction that sets every lane of that.
fn unmask(gather: &mut Machine, has_opmasks: bool) -> Machine {
    valid(if has_opmasks {
        gather.set_op_mask(GATHER_MASK);
        Machine::with3(VEX_Kxnorw_kr_kr_kr, GATHER_MASK, Register::K0, Register::K0)
    } else {
        gather.set_op_register(2, GATHER_VECTOR);
        Machine::with3(VEX_Vpcmpeqd_ymm_ymm_ymmm256, GATHER_VECTOR, GATHER_VECTOR, GATHER_VECTOR)
    })
}

/// `allocations` are those of [`Operation::uses`], and then that of the result.
fn assign(
    target: &dyn Target,
    operation: &Operation,
    has_result: bool,
    allocations: &[Allocation],
) -> Machine {
    let mut registers = allocations.iter().map(|it| it.as_reg().expect("every operand asks for a register"));
    let (mut machine, code) = (Machine::new(), target.translate(operation.code));
    let kinds = code.op_code().op_kinds();
    machine.set_code(code);
    if has_result {
        machine.set_op_register(0, view(registers.next_back().expect("a result"), kinds[0]));
    }
    let mut next = |kind| view(registers.next().expect("a register for each use"), kind);
    if operation.seed.is_some() {
        next(Kind::None);
    }
    if operation.mask.is_some() {
        machine.set_op_mask(next(Kind::None));
    }
    for (argument, place) in operation.arguments.iter().zip(u32::from(has_result)..) {
        let kind = kinds[place as usize];
        match *argument {
            Argument::Register(_) => machine.set_op_register(place, next(kind)),
            Argument::Immediate(value) => {
                machine.set_op_kind(
                    place,
                    if kind == Kind::imm8 { OpKind::Immediate8 } else { OpKind::Immediate32to64 },
                );
                machine.set_immediate_i32(place, value);
            }
            Argument::Memory(address) | Argument::Broadcast(address) => {
                machine.set_is_broadcast(matches!(argument, Argument::Broadcast(_)));
                machine.set_op_kind(place, OpKind::Memory);
                machine.set_memory_base(match address.base {
                    Base::Register(_) => next(Kind::None),
                    Base::Call => CALL,
                    Base::Constants => CONSTANTS,
                });
                machine.set_memory_index(address.index.map_or(Register::None, |_| next(kind)));
                machine.set_memory_displacement64(address.offset as u64);
                // One asks for the shortest form that holds it.
                machine.set_memory_displ_size(1);
            }
        }
    }
    machine
}

/// A move, a spill or a reload.
fn transfer(target: &dyn Target, from: Allocation, to: Allocation) -> Machine {
    let register = from.as_reg().or(to.as_reg()).expect("the allocator never moves from memory to memory");
    let (load, store) = match register.class() {
        GENERAL => (Mov_r64_rm64, Mov_rm64_r64),
        VECTOR => (EVEX_Vmovdqu32_zmm_k1z_zmmm512, EVEX_Vmovdqu32_zmmm512_k1z_zmm),
        MASK => (VEX_Kmovw_kr_km16, VEX_Kmovw_m16_kr),
    };
    let [load, store] = [load, store].map(|code| target.translate(code));
    let kind = load.op_code().op0_kind();
    let slot =
        |it: Allocation| MemoryOperand::with_base_displ(SPILLS, (it.index() * 4 * target.lanes()) as i64);
    valid(match [from, to].map(|it| it.as_reg().map(|it| view(it, kind))) {
        [Some(from), Some(to)] => Machine::with2(load, to, from),
        [Some(from), None] => Machine::with2(store, slot(to), from),
        [None, _] => Machine::with2(load, view(register, kind), slot(from)),
    })
}

impl<'a> Flow<'a> {
    fn new(listing: &'a Listing, has_opmasks: bool) -> Flow<'a> {
        let mut numbers = vec![Block::invalid(); listing.labels];
        listing.blocks.iter().enumerate().for_each(|(index, it)| numbers[it.label.0] = Block::new(index));
        let (mut instructions, mut ranges, mut successors) = (vec![], vec![], vec![]);
        let mut predecessors = vec![vec![]; listing.blocks.len()];
        for (index, block) in listing.blocks.iter().enumerate() {
            let start = Inst::new(instructions.len());
            instructions.extend(&block.instructions);
            ranges.push(InstRange::new(start, Inst::new(instructions.len())));
            let targets = match block.instructions.last() {
                Some(Instruction::Jump(label, _)) => std::slice::from_ref(label),
                Some(Instruction::Branch(_, labels)) => labels,
                _ => &[],
            };
            targets.iter().for_each(|label| predecessors[numbers[label.0].index()].push(Block::new(index)));
            successors.push(targets.iter().map(|label| numbers[label.0]).collect());
        }
        let operands = instructions.iter().map(|instruction| {
            let Instruction::Plain(operation, result) = instruction else { return vec![] };
            let result = result.map(|result| match operation.seed {
                Some(_) => Operand::reg_reuse_def(result, 0),
                // A gather may not overwrite its indices.
                None if is_gather(operation) => Operand::reg_def_at_start(result),
                None => Operand::reg_def(result),
            });
            // Nor may they be in its mask, which the allocator takes to be clobbered only at the end.
            let used = if is_gather(operation) { Operand::reg_use_at_end } else { Operand::reg_use };
            operation.uses().map(used).chain(result).collect()
        });
        Flow {
            listing,
            has_opmasks,
            operands: operands.collect(),
            instructions,
            ranges,
            successors,
            predecessors,
        }
    }
}

impl Function for Flow<'_> {
    fn num_insts(&self) -> usize {
        self.instructions.len()
    }

    fn num_blocks(&self) -> usize {
        self.ranges.len()
    }

    fn entry_block(&self) -> Block {
        Block::new(0)
    }

    fn block_insns(&self, block: Block) -> InstRange {
        self.ranges[block.index()]
    }

    fn block_succs(&self, block: Block) -> &[Block] {
        &self.successors[block.index()]
    }

    fn block_preds(&self, block: Block) -> &[Block] {
        &self.predecessors[block.index()]
    }

    fn block_params(&self, block: Block) -> &[VReg] {
        &self.listing.blocks[block.index()].parameters
    }

    fn is_ret(&self, inst: Inst) -> bool {
        matches!(self.instructions[inst.index()], Instruction::Return)
    }

    fn is_branch(&self, inst: Inst) -> bool {
        matches!(self.instructions[inst.index()], Instruction::Jump(..) | Instruction::Branch(..))
    }

    fn branch_blockparams(&self, _: Block, inst: Inst, _: usize) -> &[VReg] {
        if let Instruction::Jump(_, arguments) = self.instructions[inst.index()] { arguments } else { &[] }
    }

    fn inst_operands(&self, inst: Inst) -> &[Operand] {
        &self.operands[inst.index()]
    }

    fn inst_clobbers(&self, inst: Inst) -> PRegSet {
        match self.instructions[inst.index()] {
            Instruction::Plain(operation, _) if is_gather(operation) && !self.has_opmasks => {
                PRegSet::empty().with(PReg::new(GATHER_VECTOR as usize - Register::YMM0 as usize, VECTOR))
            }
            _ => PRegSet::empty(),
        }
    }

    fn num_vregs(&self) -> usize {
        self.listing.registers
    }

    fn spillslot_size(&self, _: RegClass) -> usize {
        1
    }
}
