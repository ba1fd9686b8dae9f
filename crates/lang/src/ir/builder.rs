//! Appends steps to a body. It folds constants and tracks the ranges of integers, so that most checks of
//! indices and divisors are proved away rather than run.

use super::Operator::{self, *};
use super::{Array, ArrayId, Body, Label, Reg, Register, Scalar, Step, Var, evaluate};

#[derive(Default)]
pub struct Builder {
    /// Its steps are those of the innermost open block.
    pub body: Body,
    outer: Vec<Vec<Step>>,
}

impl Builder {
    pub fn push(&mut self, step: Step) {
        self.body.steps.push(step);
    }

    pub fn open(&mut self) {
        self.outer.push(std::mem::take(&mut self.body.steps));
    }

    pub fn close(&mut self) -> Vec<Step> {
        std::mem::replace(&mut self.body.steps, self.outer.pop().expect("an open block"))
    }

    pub fn depth(&self) -> usize {
        self.outer.len()
    }

    pub fn reg(&mut self, scalar: Scalar) -> Reg {
        self.body.regs.push(Register { scalar, constant: None, range: scalar.range() });
        Reg(self.body.regs.len() - 1)
    }

    pub fn var(&mut self, scalar: Scalar) -> Var {
        self.body.vars.push(scalar);
        Var(self.body.vars.len() - 1)
    }

    pub fn label(&mut self) -> Label {
        self.body.labels += 1;
        Label(self.body.labels - 1)
    }

    pub fn array(&mut self, array: Array) -> ArrayId {
        self.body.arrays.push(array);
        ArrayId(self.body.arrays.len() - 1)
    }

    pub fn scalar(&self, reg: Reg) -> Scalar {
        self.body[reg].scalar
    }

    pub fn range(&self, reg: Reg) -> (i128, i128) {
        self.body[reg].range
    }

    pub fn bits(&mut self, scalar: Scalar, bits: u64) -> Reg {
        let value = scalar.integer(bits);
        self.body.regs.push(Register { scalar, constant: Some(bits), range: (value, value) });
        Reg(self.body.regs.len() - 1)
    }

    /// A whole number in any type.
    pub fn constant(&mut self, scalar: Scalar, value: i128) -> Reg {
        let bits =
            if scalar.is_float() { scalar.float_bits(value as f64) } else { scalar.wrap(value as u64) };
        self.bits(scalar, bits)
    }

    /// The value of a constant integer or truth.
    pub fn known(&self, reg: Reg) -> Option<i128> {
        let Register { scalar, constant, .. } = self.body[reg];
        constant.filter(|_| !scalar.is_float()).map(|bits| scalar.integer(bits))
    }

    /// Records a fact that the rules below are too simple to find.
    pub fn narrow(&mut self, reg: Reg, (least, most): (i128, i128)) -> Reg {
        let range = &mut self.body.regs[reg.0].range;
        *range = (range.0.max(least), range.1.min(most));
        reg
    }

    pub fn get(&mut self, var: Var) -> Reg {
        let reg = self.reg(self.body.vars[var.0]);
        self.push(Step::Get(reg, var));
        reg
    }

    pub fn counter(&mut self, count: Reg) -> Reg {
        let counter = self.reg(Scalar::I64);
        self.narrow(counter, (0, (self.range(count).1 - 1).max(0)))
    }

    pub fn not(&mut self, truth: Reg) -> Reg {
        self.with(Xor, truth, 1)
    }

    /// Applies an operator to a value and a whole number of the same type.
    pub fn with(&mut self, operator: Operator, reg: Reg, value: i128) -> Reg {
        let constant = self.constant(self.scalar(reg), value);
        self.apply(operator, &[reg, constant])
    }

    pub fn convert(&mut self, reg: Reg, to: Scalar) -> Reg {
        match (self.scalar(reg), to) {
            (from, _) if from == to => reg,
            (_, Scalar::Bool) => self.with(Unequal, reg, 0),
            (Scalar::Bool, _) => {
                let (one, zero) = (self.constant(to, 1), self.constant(to, 0));
                self.apply(Select, &[reg, one, zero])
            }
            _ => self.compute(Convert, &[reg], to),
        }
    }

    pub fn apply(&mut self, operator: Operator, arguments: &[Reg]) -> Reg {
        let to = match operator {
            Less | LessOrEqual | Equal | Unequal => Scalar::Bool,
            _ => self.scalar(arguments[arguments.len() - 1]),
        };
        self.compute(operator, arguments, to)
    }

    /// The bits of one over a constant float, if that is a power of two. Multiplying by it then rounds as dividing does.
    fn exact_reciprocal(&self, reg: Reg) -> Option<u64> {
        const FRACTION: u64 = (1 << 52) - 1;
        let Register { scalar, constant, .. } = self.body[reg];
        let value = scalar.float(constant.filter(|_| scalar.is_float())?);
        let reciprocal = scalar.float_bits(value.recip());
        (value.is_normal() && value.to_bits() & FRACTION == 0 && scalar.float(reciprocal) * value == 1.0)
            .then_some(reciprocal)
    }

    pub fn compute(&mut self, operator: Operator, arguments: &[Reg], to: Scalar) -> Reg {
        let from = self.scalar(arguments[0]);
        let [a, b, c] = [0, 1, 2].map(|i| arguments[i.min(arguments.len() - 1)]);
        if let [Some(a), Some(b), Some(c)] = [a, b, c].map(|reg| self.body[reg].constant) {
            return self.bits(to, evaluate(operator, from, to, [a, b, c]));
        }
        if let Some(reciprocal) = self.exact_reciprocal(b).filter(|_| operator == Divide) {
            let reciprocal = self.bits(to, reciprocal);
            return self.compute(Multiply, &[a, reciprocal], to);
        }
        match (operator, self.known(a), self.known(b)) {
            (Select | Guard, Some(test), _) => return if test == 0 { c } else { b },
            (Add | Subtract | Or | Xor, _, Some(0)) | (Multiply | Divide, _, Some(1)) => return a,
            (Add | Or, Some(0), _) => return b,
            _ => {}
        }
        let (least, most) = to.range();
        let range = match operator {
            _ if from.is_float() || to.is_float() => None,
            _ => result_range(operator, [a, b, c].map(|reg| self.range(reg))),
        };
        match range.filter(|range| least <= range.0 && range.1 <= most).unwrap_or((least, most)) {
            (least, most) if least == most => self.constant(to, least),
            range => {
                let reg = self.reg(to);
                self.push(Step::Compute(reg, operator, arguments.to_vec()));
                self.narrow(reg, range)
            }
        }
    }
}

/// The range of a result, were it not to wrap.
fn result_range(operator: Operator, [a, b, c]: [(i128, i128); 3]) -> Option<(i128, i128)> {
    let truth = |always: bool, never: bool| (i128::from(always), i128::from(!never));
    let apart = a.1 < b.0 || b.1 < a.0;
    Some(match operator {
        Add => (a.0 + b.0, a.1 + b.1),
        Subtract => (a.0 - b.1, a.1 - b.0),
        Multiply => {
            let corners = [(a.0, b.0), (a.0, b.1), (a.1, b.0), (a.1, b.1)].map(|(x, y)| x.saturating_mul(y));
            (corners.into_iter().min()?, corners.into_iter().max()?)
        }
        Divide if a.0 >= 0 && b.0 > 0 => (a.0 / b.1, a.1 / b.0),
        Remainder if a.0 >= 0 && b.0 > 0 => (0, a.1.min(b.1 - 1)),
        And => (0, [a, b].into_iter().filter(|range| range.0 >= 0).map(|range| range.1).min()?),
        ShiftRight if b.0 == b.1 => (a.0 >> b.0, a.1 >> b.0),
        Less => truth(a.1 < b.0, a.0 >= b.1),
        LessOrEqual => truth(a.1 <= b.0, a.0 > b.1),
        Equal => truth(false, apart),
        Unequal => truth(apart, false),
        Select | Guard => (b.0.min(c.0), b.1.max(c.1)),
        Convert => a,
        _ => return None,
    })
}
