//! Control flow: jumps where the lanes of a vector agree, and masks where they may not.

use cranelift_codegen::ir::condcodes::IntCC;
use cranelift_codegen::ir::types::{I64, I64X2};
use cranelift_codegen::ir::{Block, InstBuilder, Value};
use cranelift_frontend::Variable;

use super::WIDTH;
use super::emitter::Emitter;
use super::poll::LoopBound;
use crate::ir::{Label, Operator, Reg, Scalar, Step, Var};

/// A branch with less work than this runs even if no lane takes it, which is cheaper than asking.
const WORTH_SKIPPING: f64 = 24.0;

/// How a scope is left.
#[derive(Clone, Copy)]
pub enum Exit {
    Jump(Block),
    /// The lanes that have left wait in this mask for the others.
    Wait(Variable),
}

impl Emitter<'_, '_> {
    pub fn steps(&mut self, steps: &[Step]) {
        for step in steps {
            match step {
                Step::Compute(to, operator, arguments) => {
                    self.regs[to.0] = self.compute(*to, *operator, arguments)
                }
                Step::Firing(to) => self.regs[to.0] = self.firing(*to),
                Step::Firings(to) => self.regs[to.0] = vec![self.firings],
                Step::Get(to, var) => self.regs[to.0] = self.get(*var),
                Step::Set(var, from) => self.set(*var, *from),
                Step::Load(access) => self.load(access),
                Step::Store(access) => self.store(access),
                Step::Clear(array) => self.clear(*array),
                Step::Check { ok, .. } => self.check(*ok),
                Step::If { test, then, otherwise } if self.varies(*test) => self.both(*test, then, otherwise),
                Step::If { test, then, otherwise } => self.either(*test, then, otherwise),
                Step::Repeat { counter, count, body } => self.repeat(*counter, *count, body),
                Step::Scope(label, body) => self.scope(*label, body),
                Step::Leave(label) => self.leave(*label),
            }
        }
    }

    fn firing(&mut self, to: Reg) -> Vec<Value> {
        if !self.varies(to) {
            return vec![self.firing];
        }
        let first = self.f.ins().splat(I64X2, self.firing);
        let pair = |lane| (lane..lane + 2).flat_map(u64::to_le_bytes).collect();
        let vectors = (0..WIDTH as u64).step_by(2).map(|lane| {
            let later = self.vector_constant(I64X2, pair(lane));
            self.f.ins().iadd(first, later)
        });
        vectors.collect()
    }

    fn set(&mut self, var: Var, from: Reg) {
        let mut values = self.values(from, self.variance.vars[var.0]);
        if let Some(mask) = self.active_mask() {
            let old = self.get(var);
            values = self.blend(mask, &values, &old);
        }
        self.vars[var.0].iter().zip(values).for_each(|(&variable, value)| self.f.def_var(variable, value));
    }

    pub fn active_mask(&mut self) -> Option<Value> {
        self.active.map(|active| self.f.use_var(active))
    }

    fn running(&mut self) -> Value {
        self.active_mask().unwrap_or_else(|| self.mask(true))
    }

    /// Emits steps for the lanes of `mask`, and returns those that are still running afterwards.
    fn masked(&mut self, mask: Value, emit: impl FnOnce(&mut Self)) -> Value {
        let active = self.variable(mask);
        let outer = self.active.replace(active);
        emit(self);
        self.active = outer;
        self.f.use_var(active)
    }

    /// Where no lane could be idle before they parted, all are back, and there is nothing to record.
    fn rejoin(&mut self, a: Value, b: Value) {
        if let Some(active) = self.active {
            let joined = self.f.ins().bor(a, b);
            self.f.def_var(active, joined);
        }
    }

    fn unless(&mut self, go_on: Value, elsewhere: Block) {
        let next = self.f.create_block();
        self.f.ins().brif(go_on, next, &[], elsewhere, &[]);
        self.f.switch_to_block(next);
    }

    fn unless_any_running(&mut self, elsewhere: Block) {
        if let Some(mask) = self.active_mask() {
            let any = self.f.ins().vany_true(mask);
            self.unless(any, elsewhere);
        }
    }

    fn fall_into(&mut self, block: Block) {
        self.f.ins().jump(block, &[]);
        self.f.switch_to_block(block);
    }

    fn check(&mut self, ok: Reg) {
        let all_ok = match self.active_mask() {
            None if !self.varies(ok) => self.shared(ok),
            None => self.f.ins().vall_true(self.regs[ok.0][0]),
            Some(mask) => {
                let ok = self.vectors(ok)[0];
                let idle = self.f.ins().bnot(mask);
                let ok_or_idle = self.f.ins().bor(ok, idle);
                self.f.ins().vall_true(ok_or_idle)
            }
        };
        self.unless(all_ok, self.fault);
    }

    fn either(&mut self, test: Reg, then: &[Step], otherwise: &[Step]) {
        let (other, after, test) = (self.f.create_block(), self.f.create_block(), self.shared(test));
        self.unless(test, other);
        self.steps(then);
        self.f.ins().jump(after, &[]);
        self.f.switch_to_block(other);
        self.steps(otherwise);
        self.fall_into(after);
    }

    fn both(&mut self, test: Reg, then: &[Step], otherwise: &[Step]) {
        let test = self.regs[test.0][0];
        let branches = [(test, then), (self.f.ins().bnot(test), otherwise)];
        let before = self.active_mask();
        let [a, b] = branches.map(|(test, steps)| {
            let mask = before.map_or(test, |before| self.f.ins().band(before, test));
            self.masked(mask, |this| {
                if this.body.work(steps) < WORTH_SKIPPING {
                    return this.steps(steps);
                }
                let after = this.f.create_block();
                this.unless_any_running(after);
                this.steps(steps);
                this.fall_into(after);
            })
        });
        self.rejoin(a, b);
    }

    fn repeat(&mut self, counter: Reg, count: Reg, body: &[Step]) {
        let (top, after) = (self.f.create_block(), self.f.create_block());
        let (zero, turn) = (self.f.ins().iconst(I64, 0), self.f.append_block_param(top, I64));
        self.regs[counter.0] = vec![turn];
        let bound = LoopBound::of_repeat(self.body, count, body);
        if !self.varies(count) {
            let count = self.shared(count);
            let any = self.f.ins().icmp(IntCC::SignedLessThan, zero, count);
            self.f.ins().brif(any, top, &[zero.into()], after, &[]);
            self.f.switch_to_block(top);
            self.countdown.count_turn(self.f, bound);
            self.unless_any_running(after);
            self.steps(body);
            let next = self.f.ins().iadd_imm_s(turn, 1);
            let more = self.f.ins().icmp(IntCC::SignedLessThan, next, count);
            self.f.ins().brif(more, top, &[next.into()], after, &[]);
            return self.f.switch_to_block(after);
        }
        let (none, running) = (self.mask(false), self.running());
        let finished = self.variable(none);
        self.masked(running, |this| {
            this.f.ins().jump(top, &[zero.into()]);
            this.f.switch_to_block(top);
            this.countdown.count_turn(this.f, bound);
            let (turns, counts) = (this.vectors(counter), this.vectors(count));
            let more = this.compare_vectors(Operator::Less, Scalar::I64, &turns, &counts);
            this.set_aside(finished, more);
            this.unless_any_running(after);
            this.steps(body);
            let next = this.f.ins().iadd_imm_s(turn, 1);
            this.f.ins().jump(top, &[next.into()]);
            this.f.switch_to_block(after);
        });
        let finished = self.f.use_var(finished);
        self.rejoin(finished, none);
    }

    /// Moves the running lanes that are not in `keep` to `waiting`.
    fn set_aside(&mut self, waiting: Variable, keep: Value) {
        let active = self.active.expect("lanes wait only under a mask");
        let (running, before) = (self.f.use_var(active), self.f.use_var(waiting));
        let (kept, stopped) = (self.f.ins().band(running, keep), self.f.ins().band_not(running, keep));
        let after = self.f.ins().bor(before, stopped);
        self.f.def_var(active, kept);
        self.f.def_var(waiting, after);
    }

    fn scope(&mut self, label: Label, body: &[Step]) {
        if !self.variance.labels[label.0] {
            let after = self.f.create_block();
            self.exits[label.0] = Some(Exit::Jump(after));
            self.steps(body);
            return self.fall_into(after);
        }
        let (none, running) = (self.mask(false), self.running());
        let waiting = self.variable(none);
        self.exits[label.0] = Some(Exit::Wait(waiting));
        let stayed = self.masked(running, |this| this.steps(body));
        let left = self.f.use_var(waiting);
        self.rejoin(stayed, left);
    }

    fn leave(&mut self, label: Label) {
        match self.exits[label.0].expect("an enclosing scope") {
            Exit::Wait(waiting) => {
                let none = self.mask(false);
                self.set_aside(waiting, none);
            }
            Exit::Jump(after) => {
                let unreachable = self.f.create_block();
                self.f.ins().jump(after, &[]);
                self.f.switch_to_block(unreachable);
            }
        }
    }
}
