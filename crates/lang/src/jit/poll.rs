//! Lets compiled code notice that its results are no longer wanted.
//!
//! A loop that could run for long subtracts the work of each turn from a countdown, and asks its caller whenever
//! that runs out. Other loops, which are nearly all, have no extra instruction. The call goes through a trampoline
//! that preserves every register, because an ordinary call would make the loop keep its vectors in memory.

use std::mem::offset_of;

use cranelift_codegen::ir::condcodes::IntCC;
use cranelift_codegen::ir::types::{I8, I64};
use cranelift_codegen::ir::{AbiParam, Block, InstBuilder, SigRef, Signature, Value};
use cranelift_codegen::isa::CallConv;
use cranelift_frontend::{FunctionBuilder, Variable};

use super::emitter::UNALIGNED;
use crate::ir::{Body, Reg, Step};

/// The most [`Body::work`] that a loop may do without polling, and the work between two polls: 1 to 20 ms.
pub const POLL_INTERVAL: f64 = (1 << 24) as f64;

/// What compiled code and its caller share during one call.
#[repr(C)]
pub struct Poller<'a> {
    trampoline: usize,
    has_given_up: bool,
    abandoned: &'a dyn Fn() -> bool,
}

impl<'a> Poller<'a> {
    /// `trampoline` is the address of the code that [`emit_trampoline`] made.
    pub fn new(trampoline: usize, abandoned: &'a dyn Fn() -> bool) -> Poller<'a> {
        Poller { trampoline, has_given_up: false, abandoned }
    }

    pub fn has_given_up(&self) -> bool {
        self.has_given_up
    }

    extern "C" fn poll(&mut self) {
        self.has_given_up = (self.abandoned)();
    }
}

/// Takes a pointer to a [`Poller`].
fn signature(call_conv: CallConv) -> Signature {
    Signature { params: vec![AbiParam::new(I64)], returns: vec![], call_conv }
}

pub fn trampoline_signature() -> Signature {
    signature(CallConv::PreserveAll)
}

/// A function that polls the [`Poller`] that it is given. `host` is the calling convention of C.
pub fn emit_trampoline(f: &mut FunctionBuilder<'_>, host: CallConv) {
    let entry = f.create_block();
    f.append_block_params_for_function_params(entry);
    f.switch_to_block(entry);
    let (poller, signature) = (f.block_params(entry)[0], f.import_signature(signature(host)));
    let poll = f.ins().iconst(I64, Poller::poll as *const () as i64);
    f.ins().call_indirect(signature, poll, &[poller]);
    f.ins().return_(&[]);
}

/// The work that is left until the next poll, in the function that is being emitted.
#[derive(Clone, Copy)]
pub struct Countdown {
    left: Variable,
    poller: Value,
    signature: SigRef,
    give_up: Block,
}

impl Countdown {
    pub fn start(f: &mut FunctionBuilder<'_>, poller: Value, give_up: Block) -> Countdown {
        let (left, signature) = (f.declare_var(I64), f.import_signature(trampoline_signature()));
        let countdown = Countdown { left, poller, signature, give_up };
        countdown.reset(f);
        countdown
    }

    fn reset(self, f: &mut FunctionBuilder<'_>) {
        let full = f.ins().iconst(I64, POLL_INTERVAL as i64);
        f.def_var(self.left, full);
    }

    /// Goes at the start of each turn of a loop. It emits nothing if the loop is short.
    pub fn count_turn(self, f: &mut FunctionBuilder<'_>, bound: LoopBound) {
        if !bound.is_long() {
            return;
        }
        let (poll, go_on) = (f.create_block(), f.create_block());
        let before = f.use_var(self.left);
        let left = f.ins().iadd_imm_s(before, -(bound.work_per_turn as i64));
        f.def_var(self.left, left);
        let zero = f.ins().iconst(I64, 0);
        let has_run_out = f.ins().icmp(IntCC::SignedLessThan, left, zero);
        f.ins().brif(has_run_out, poll, &[], go_on, &[]);

        f.switch_to_block(poll);
        f.set_cold_block(poll);
        let trampoline = f.ins().load(I64, UNALIGNED, self.poller, offset_of!(Poller, trampoline) as i32);
        f.ins().call_indirect(self.signature, trampoline, &[self.poller]);
        self.reset(f);
        let has_given_up = f.ins().load(I8, UNALIGNED, self.poller, offset_of!(Poller, has_given_up) as i32);
        f.ins().brif(has_given_up, self.give_up, &[], go_on, &[]);
        f.switch_to_block(go_on);
    }
}

/// The worst case of a loop, apart from the long loops within it, which count their own work.
#[derive(Clone, Copy)]
pub struct LoopBound {
    turns: f64,
    work_per_turn: f64,
}

impl LoopBound {
    pub fn new(turns: f64, work_within: f64) -> LoopBound {
        LoopBound { turns, work_per_turn: 2.0 + work_within }
    }

    pub fn of_repeat(body: &Body, count: Reg, steps: &[Step]) -> LoopBound {
        LoopBound::new(body[count].range.1.max(0) as f64, uncounted_work(body, steps))
    }

    fn is_long(self) -> bool {
        self.turns * self.work_per_turn > POLL_INTERVAL
    }

    /// What a loop around this one must count for it.
    pub fn uncounted_work(self) -> f64 {
        if self.is_long() { 0.0 } else { self.turns * self.work_per_turn }
    }
}

/// The most work that these steps do outside long loops.
pub fn uncounted_work(body: &Body, steps: &[Step]) -> f64 {
    let work = |step: &Step| match step {
        Step::Repeat { count, body: steps, .. } => LoopBound::of_repeat(body, *count, steps).uncounted_work(),
        Step::If { then, otherwise, .. } => {
            2.0 + uncounted_work(body, then) + uncounted_work(body, otherwise)
        }
        Step::Scope(_, steps) => uncounted_work(body, steps),
        _ => body.work(std::slice::from_ref(step)),
    };
    steps.iter().map(work).sum()
}

/// The most work that these steps can do.
pub fn worst_work(body: &Body, steps: &[Step]) -> f64 {
    let work = |step: &Step| match step {
        Step::Repeat { count, body: steps, .. } => {
            body[*count].range.1.max(0) as f64 * (2.0 + worst_work(body, steps))
        }
        Step::If { then, otherwise, .. } => 2.0 + worst_work(body, then) + worst_work(body, otherwise),
        Step::Scope(_, steps) => worst_work(body, steps),
        _ => body.work(std::slice::from_ref(step)),
    };
    steps.iter().map(work).sum()
}
