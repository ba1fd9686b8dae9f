//! Loops, and the budget that makes every firing end.
//!
//! Loops whose length is known are added up here, and cost nothing at run time. Each turn of any other pays,
//! for itself and for the known loops within it, from fuel that is filled to the budget at every firing.

use ruff_python_ast::{Expr, Stmt, StmtFor, StmtWhile};

use super::builtins::builtin_name;
use super::names::Value;
use super::numbers::Number;
use super::statements::Flow;
use super::{Checked, Checker};
use crate::ir::Operator::{Add, Divide, LessOrEqual, Multiply, Subtract};
use crate::ir::{Label, Reg, Scalar, Step, any_step};

pub const USUAL_BUDGET: u64 = 1 << 24;

/// A loop that is only known to be shorter than some bound counts as that long, if the bound is this small.
const MOST_ASSUMED_TURNS: i128 = 1 << 12;

const RAISE_BUDGET: &str = "if that is meant, raise the limit with `@stage(budget=...)`";

/// Whether loops of varying length have been counted at their greatest length, which spares them paying at run time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LoopBounds {
    Unused,
    Used,
    /// That count passed the budget, but the true one may not. The stage is checked again, and all such loops pay.
    TooLoose,
}

impl Checker<'_> {
    pub(super) fn fill_fuel(&mut self) {
        let budget = self.b.constant(Scalar::I64, self.budget.into());
        self.b.push(Step::Set(self.fuel, budget));
    }

    pub(super) fn for_loop(&mut self, statement: &Stmt, each: &StmtFor) -> Checked<()> {
        let range = each.iter.as_call_expr().filter(|call| builtin_name(&call.func) == Some("range"));
        let (count, array, start, step) = match range {
            Some(call) if call.arguments.keywords.is_empty() => {
                let (count, start, step) = self.at(call, |this| this.range(&call.arguments.args))?;
                (count, None, start, step)
            }
            _ => {
                let Value::Array(view) = self.value(&each.iter)? else {
                    return Err(self.error(
                        "a `for` loop runs over a `range` or an array",
                        "write `for i in range(n):`",
                    ));
                };
                let count = self.b.constant(Scalar::I64, self.dims(&view)[0] as i128);
                (count, Some(view), self.b.constant(Scalar::I64, 0), 1)
            }
        };
        let most = self.b.range(count).1;
        if most <= 0 {
            return Ok(());
        }
        let is_exact = self.b.known(count).is_some();
        let is_assumed = !is_exact
            && !self.is_paying
            && most <= MOST_ASSUMED_TURNS
            && self.loop_bounds.get() != LoopBounds::TooLoose;
        if is_assumed {
            self.loop_bounds.set(LoopBounds::Used);
        }
        let known = (is_exact || is_assumed).then_some(most as u64);
        let turn = |this: &mut Self, counter| {
            let offset = this.b.with(Multiply, counter, step);
            let at = Number::real(this.b.apply(Add, &[start, offset]));
            let item = match array {
                Some(view) => this.index(view, at).map(|view| this.contents(view))?,
                None => Value::Number(at),
            };
            this.assign(&each.target, item, None)?;
            this.statements(&each.body)
        };
        self.repeat(statement, count, known, turn).map(drop)
    }

    /// The count, the start and the step.
    fn range(&mut self, arguments: &[Expr]) -> Checked<(Reg, Reg, i128)> {
        let values =
            arguments.iter().map(|argument| self.operand(argument).and_then(|number| self.integer(number)));
        let (start, stop, step) = match values.collect::<Checked<Vec<Reg>>>()?[..] {
            [stop] => (self.b.constant(Scalar::I64, 0), stop, Some(1)),
            [start, stop] => (start, stop, Some(1)),
            [start, stop, step] => (start, stop, self.b.known(step)),
            _ => {
                return Err(
                    self.error("`range` takes one to three arguments", "write `range(start, stop, step)`")
                );
            }
        };
        let step = step.filter(|step| (1..1 << 62).contains(&step.abs()));
        let step = step
            .ok_or_else(|| self.error("the step must be a constant, and not zero", "use a `while` loop"))?;
        let distance = self.b.apply(Subtract, &if step > 0 { [stop, start] } else { [start, stop] });
        let padded = self.b.with(Add, distance, step.abs() - 1);
        Ok((self.b.with(Divide, padded, step.abs()), start, step))
    }

    pub(super) fn while_loop(&mut self, statement: &Stmt, each: &StmtWhile) -> Checked<Flow> {
        let endless = self.b.constant(Scalar::I64, i64::MAX.into());
        let can_break = self.repeat(statement, endless, None, |this, _| {
            let test = this.test(&each.test)?;
            if this.b.known(test) != Some(1) {
                let (otherwise, _) = this.block(|this| this.leave_loop(true))?;
                this.b.push(Step::If { test, then: vec![], otherwise });
            }
            this.statements(&each.body)
        })?;
        Ok(if can_break { Flow::GoesOn } else { Flow::Left })
    }

    pub(super) fn leave_loop(&mut self, for_good: bool) -> Checked<Flow> {
        let labels = self.frame.loops.last().copied();
        let (whole, turn) = labels.ok_or_else(|| self.error("this is not in a loop", "use `return`"))?;
        self.b.push(Step::Leave(if for_good { whole } else { turn }));
        Ok(Flow::Left)
    }

    /// Returns whether anything breaks out of the loop.
    fn repeat(
        &mut self,
        statement: &Stmt,
        count: Reg,
        known_turns: Option<u64>,
        turn: impl FnOnce(&mut Self, Reg) -> Checked<Flow>,
    ) -> Checked<bool> {
        let (counter, labels) = (self.b.counter(count), (self.b.label(), self.b.label()));
        self.loops += 1;
        self.frame.enter_loop(statement);
        self.frame.loops.push(labels);
        let (bindings, turns_before) = (self.frame.bindings.clone(), std::mem::take(&mut self.turns));
        let was_paying = self.is_paying;
        self.is_paying |= known_turns.is_none();
        let (steps, _) = self.block(|this| turn(this, counter))?;
        self.is_paying = was_paying;
        self.frame.bindings = bindings;
        self.frame.loops.pop();

        let cost = self.turns.saturating_add(1);
        self.turns = turns_before.saturating_add(cost.saturating_mul(known_turns.unwrap_or(0)));
        if self.turns.max(cost) > self.budget {
            if self.loop_bounds.get() == LoopBounds::Used {
                self.loop_bounds.set(LoopBounds::TooLoose);
            }
            let message = format!("this loop takes a firing past {} turns", self.budget);
            return Err(self.error(message, RAISE_BUDGET));
        }
        self.b.open();
        if known_turns.is_none() {
            self.pay(cost);
        }
        self.scope(labels.1, steps);
        let body = self.b.close();
        Ok(self.scope(labels.0, vec![Step::Repeat { counter, count, body }]))
    }

    fn pay(&mut self, turns: u64) {
        let (fuel, cost) = (self.b.get(self.fuel), self.b.constant(Scalar::I64, turns.into()));
        let ok = self.b.apply(LessOrEqual, &[cost, fuel]);
        self.require(
            ok,
            &format!("this loop took the firing past {} turns; {RAISE_BUDGET}", self.budget),
            None,
        );
        let left = self.b.apply(Subtract, &[fuel, cost]);
        self.b.push(Step::Set(self.fuel, left));
    }

    /// Appends steps, within a scope if any of them leaves it. Returns whether one does.
    pub(super) fn scope(&mut self, label: Label, steps: Vec<Step>) -> bool {
        let is_left = any_step(&steps, &|step| matches!(step, Step::Leave(left) if *left == label));
        match is_left {
            true => self.b.push(Step::Scope(label, steps)),
            false => steps.into_iter().for_each(|step| self.b.push(step)),
        }
        is_left
    }
}
