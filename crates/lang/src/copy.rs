//! Copies the steps of one body into another, with its arrays sent elsewhere. Constants are folded on the way.

use crate::ir::Operator::{Add, Maths};
use crate::ir::{
    Access, Array, ArrayId, Body, Builder, Home, Label, Reg, Scalar, Step, Var, any_step, for_each_step,
};

/// More than this would not stay in registers anyway.
const MAX_VARIABLES: usize = 32;
const MAX_UNROLLED_WORK: f64 = 768.0;
/// Assignments are no work, but they take room.
const MAX_UNROLLED_STEPS: f64 = 8192.0;
const MAX_UNROLLED_TURNS: i128 = 256;
/// A function of the maths library is called for each lane in turn.
const STEPS_PER_CALL: u32 = 8;

/// Where the accesses to one array go.
#[derive(Clone)]
pub enum Target {
    /// `shift` is added to the first index.
    Array { id: ArrayId, shift: Option<Reg> },
    /// One for each part of each element.
    Variables(Vec<Var>),
}

pub fn has_computed_index(body: &Body, array: ArrayId) -> bool {
    any_step(&body.steps, &|step| match step {
        Step::Load(access) | Step::Store(access) if access.array == array => {
            access.index.iter().any(|&reg| body[reg].constant.is_none())
        }
        _ => false,
    })
}

pub fn fits_variables(body: &Body, array: ArrayId) -> bool {
    body[array].elements() * body[array].ty.parts() <= MAX_VARIABLES && !has_computed_index(body, array)
}

pub fn gains_from_unrolling(body: &Body) -> bool {
    body.work(&body.steps) <= MAX_UNROLLED_WORK && body.length(&body.steps) <= MAX_UNROLLED_STEPS
}

/// How many steps the compiler will be given for a body, as a measure of its work.
pub fn compiled_steps(body: &Body) -> u32 {
    let mut steps = 0;
    for_each_step(&body.steps, &mut |step| {
        steps += if let Step::Compute(_, Maths(_), _) = step { STEPS_PER_CALL } else { 1 };
    });
    if gains_from_unrolling(body) { steps.max(body.length(&body.steps) as u32) } else { steps }
}

/// The same body, with each loop of known length written out. `None` if it is too long to gain from that.
pub fn unrolled(body: &Body) -> Option<Body> {
    if !gains_from_unrolling(body) {
        return None;
    }
    let mut builder = Builder::default();
    let firing = builder.reg(Scalar::I64);
    builder.push(Step::Firing(firing));
    let mut copier = Copier { builder: &mut builder, unrolls: true };
    let targets = body.arrays.iter().map(|array| Some(copier.target(array, false))).collect();
    copier.body(body, firing, targets);
    Some(builder.body)
}

pub struct Copier<'a> {
    builder: &'a mut Builder,
    unrolls: bool,
}

/// What the names of the body being copied have become.
struct Renaming<'a> {
    body: &'a Body,
    firing: Reg,
    regs: Vec<Option<Reg>>,
    vars: Vec<Var>,
    labels: Vec<Label>,
    arrays: Vec<Target>,
}

impl<'a> Copier<'a> {
    pub fn new(builder: &'a mut Builder) -> Copier<'a> {
        Copier { builder, unrolls: false }
    }

    /// Appends the firing of `body` whose number is in `firing`. An array with no target gets a new one like itself.
    pub fn body(&mut self, body: &Body, firing: Reg, targets: Vec<Option<Target>>) {
        let arrays = body.arrays.iter().zip(targets).enumerate().map(|(id, (array, target))| {
            target.unwrap_or_else(|| {
                self.target(array, array.home == Home::Local && fits_variables(body, ArrayId(id)))
            })
        });
        let mut renaming = Renaming {
            body,
            firing,
            arrays: arrays.collect(),
            regs: vec![None; body.regs.len()],
            vars: body.vars.iter().map(|&scalar| self.builder.var(scalar)).collect(),
            labels: (0..body.labels).map(|_| self.builder.label()).collect(),
        };
        body.steps.iter().for_each(|step| self.copy(step, &mut renaming));
    }

    pub fn target(&mut self, array: &Array, in_variables: bool) -> Target {
        if !in_variables {
            return Target::Array { id: self.builder.array(array.clone()), shift: None };
        }
        let count = array.elements() * array.ty.parts();
        Target::Variables((0..count).map(|_| self.builder.var(array.ty.scalar)).collect())
    }

    pub fn clear(&mut self, target: &Target) {
        match target {
            Target::Array { id, .. } => self.builder.push(Step::Clear(*id)),
            Target::Variables(vars) => vars.iter().for_each(|&var| {
                let zero = self.builder.constant(self.builder.body.vars[var.0], 0);
                self.builder.push(Step::Set(var, zero));
            }),
        }
    }

    fn reg(&mut self, reg: Reg, renaming: &Renaming<'_>) -> Reg {
        match renaming.body[reg].constant {
            Some(bits) => self.builder.bits(renaming.body[reg].scalar, bits),
            None => renaming.regs[reg.0].expect("a value is computed before it is used"),
        }
    }

    fn regs(&mut self, regs: &[Reg], renaming: &Renaming<'_>) -> Vec<Reg> {
        regs.iter().map(|&reg| self.reg(reg, renaming)).collect()
    }

    fn block(&mut self, steps: &[Step], renaming: &mut Renaming<'_>) -> Vec<Step> {
        self.builder.open();
        steps.iter().for_each(|step| self.copy(step, renaming));
        self.builder.close()
    }

    fn copy(&mut self, step: &Step, renaming: &mut Renaming<'_>) {
        let copied = match step {
            Step::Compute(to, operator, arguments) => {
                let arguments = self.regs(arguments, renaming);
                let reg = self.builder.compute(*operator, &arguments, renaming.body[*to].scalar);
                return renaming.regs[to.0] = Some(reg);
            }
            Step::Firing(to) => return renaming.regs[to.0] = Some(renaming.firing),
            Step::Firings(_) => unreachable!("no stage asks"),
            Step::Get(to, var) => return renaming.regs[to.0] = Some(self.builder.get(renaming.vars[var.0])),
            Step::Load(access) => return self.access(access, renaming, true),
            Step::Store(access) => return self.access(access, renaming, false),
            Step::Clear(array) => return self.clear(&renaming.arrays[array.0]),
            Step::Set(var, from) => Step::Set(renaming.vars[var.0], self.reg(*from, renaming)),
            // Only the interpreter words a fault, so there is nothing to show.
            Step::Check { ok, complaint, .. } => {
                let ok = self.reg(*ok, renaming);
                if self.builder.known(ok) == Some(1) {
                    return;
                }
                Step::Check { ok, complaint: complaint.clone(), shown: None }
            }
            Step::If { test, then, otherwise } => {
                let test = self.reg(*test, renaming);
                if let Some(truth) = self.builder.known(test) {
                    return if truth == 0 { otherwise } else { then }
                        .iter()
                        .for_each(|it| self.copy(it, renaming));
                }
                Step::If {
                    test,
                    then: self.block(then, renaming),
                    otherwise: self.block(otherwise, renaming),
                }
            }
            Step::Repeat { counter, count, body } => {
                let count = self.reg(*count, renaming);
                if let Some(turns) =
                    self.builder.known(count).filter(|&turns| self.unrolls && turns <= MAX_UNROLLED_TURNS)
                {
                    for turn in 0..turns {
                        renaming.regs[counter.0] = Some(self.builder.constant(Scalar::I64, turn));
                        body.iter().for_each(|step| self.copy(step, renaming));
                    }
                    return;
                }
                let renamed = self.builder.counter(count);
                renaming.regs[counter.0] = Some(renamed);
                Step::Repeat { counter: renamed, count, body: self.block(body, renaming) }
            }
            Step::Scope(label, body) => Step::Scope(renaming.labels[label.0], self.block(body, renaming)),
            Step::Leave(label) => Step::Leave(renaming.labels[label.0]),
        };
        self.builder.push(copied);
    }

    fn access(&mut self, access: &Access, renaming: &mut Renaming<'_>, is_load: bool) {
        let array = &renaming.body[access.array];
        match &renaming.arrays[access.array.0] {
            Target::Variables(vars) => {
                let index = access.index.iter().map(|&reg| renaming.body[reg].constant.expect("it fits"));
                let element = index.zip(&array.dims).fold(0, |outer, (at, len)| outer * len + at as usize);
                for (&reg, &var) in access.parts.iter().zip(&vars[element * array.ty.parts()..]) {
                    if is_load {
                        renaming.regs[reg.0] = Some(self.builder.get(var));
                    } else {
                        let from = self.reg(reg, renaming);
                        self.builder.push(Step::Set(var, from));
                    }
                }
            }
            &Target::Array { id, shift } => {
                let mut index = self.regs(&access.index, renaming);
                if let Some(shift) = shift {
                    index[0] = self.builder.apply(Add, &[index[0], shift]);
                }
                for reg in access.parts.iter().filter(|_| is_load) {
                    renaming.regs[reg.0] = Some(self.builder.reg(array.ty.scalar));
                }
                let access = Access { array: id, index, parts: self.regs(&access.parts, renaming) };
                self.builder.push(if is_load { Step::Load(access) } else { Step::Store(access) });
            }
        }
    }
}
