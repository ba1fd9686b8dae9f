//! Joins the bodies of a chain into one, whose firing is a firing of the last stage.
//!
//! Each body is copied with its arrays sent elsewhere. The tokens between two stages become a local array,
//! and any small array that is only ever indexed by constants becomes variables, and so registers.

use crate::ir::Operator::{Add, Multiply};
use crate::ir::{Access, Array, ArrayId, Body, Builder, Home, Label, Reg, Scalar, Step, Var, any_step};

/// More than this would not stay in registers anyway.
const MOST_VARIABLES: usize = 32;

pub struct Link<'a> {
    pub body: &'a Body,
    /// Its firings for each firing of the next stage. One for the last.
    pub times: u64,
    pub pops: &'a [u64],
}

pub struct Fusion {
    /// Its reads are the first stage's, its writes the last one's, and its tables those of all, in order.
    pub body: Body,
    /// The writes that the body may not wholly set, which must be zeroed first.
    pub partial_writes: Vec<usize>,
}

pub fn fuse(links: &[Link<'_>]) -> Fusion {
    let mut fuser = Fuser { links, builder: Builder::default() };
    let last = links[links.len() - 1].body;
    let writes = last.arrays.iter().enumerate().filter(|(_, array)| matches!(array.home, Home::Write(_)));
    let writes: Vec<(&Array, Target)> =
        writes.map(|(id, array)| (array, fuser.target(array, fits_variables(last, ArrayId(id))))).collect();
    let targets: Vec<Target> = writes.iter().map(|(_, target)| target.clone()).collect();

    let (firing, zero) = (fuser.builder.reg(Scalar::I64), fuser.builder.constant(Scalar::I64, 0));
    fuser.builder.push(Step::Firing(firing));
    targets.iter().filter(|target| matches!(target, Target::Variables(_))).for_each(|t| fuser.clear(t));
    fuser.stage(links.len() - 1, firing, zero, &targets);

    let mut partial_writes = vec![];
    for (port, (array, target)) in writes.into_iter().enumerate() {
        match target {
            Target::Variables(vars) => fuser.store_all(array, &vars),
            Target::Array { .. } => partial_writes.push(port),
        }
    }
    Fusion { body: fuser.builder.body, partial_writes }
}

/// Where the accesses to one array go.
#[derive(Clone)]
enum Target {
    /// `shift` is added to the first index.
    Array { id: ArrayId, shift: Option<Reg> },
    /// One for each part of each element.
    Variables(Vec<Var>),
}

fn fits_variables(body: &Body, array: ArrayId) -> bool {
    let is_computed = |step: &Step| match step {
        Step::Load(access) | Step::Store(access) if access.array == array => {
            access.index.iter().any(|&reg| body[reg].constant.is_none())
        }
        _ => false,
    };
    body[array].elements() * body[array].ty.parts() <= MOST_VARIABLES && !any_step(&body.steps, &is_computed)
}

fn find(body: &Body, home: &Home) -> ArrayId {
    ArrayId(body.arrays.iter().position(|array| array.home == *home).expect("every port has an array"))
}

struct Fuser<'a> {
    links: &'a [Link<'a>],
    builder: Builder,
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

impl Fuser<'_> {
    fn target(&mut self, array: &Array, in_variables: bool) -> Target {
        if !in_variables {
            return Target::Array { id: self.builder.array(array.clone()), shift: None };
        }
        let count = array.elements() * array.ty.parts();
        Target::Variables((0..count).map(|_| self.builder.var(array.ty.scalar)).collect())
    }

    fn clear(&mut self, target: &Target) {
        match target {
            Target::Array { id, .. } => self.builder.push(Step::Clear(*id)),
            Target::Variables(vars) => vars.iter().for_each(|&var| {
                let zero = self.builder.constant(self.builder.body.vars[var.0], 0);
                self.builder.push(Step::Set(var, zero));
            }),
        }
    }

    fn store_all(&mut self, array: &Array, vars: &[Var]) {
        let id = self.builder.array(array.clone());
        for (element, vars) in vars.chunks(array.ty.parts()).enumerate() {
            let at = |dim: usize| element / array.dims[dim + 1..].iter().product::<usize>() % array.dims[dim];
            let index = (0..array.dims.len()).map(|dim| self.builder.constant(Scalar::I64, at(dim) as i128));
            let index = index.collect();
            let parts = vars.iter().map(|&var| self.builder.get(var)).collect();
            self.builder.push(Step::Store(Access { array: id, index, parts }));
        }
    }

    /// One firing of a stage, after all that it needs of those before it. It is firing number `firing` of the
    /// run, and the stage's firing number `turn` within the fused firing.
    fn stage(&mut self, stage: usize, firing: Reg, turn: Reg, writes: &[Target]) {
        let Link { body, pops, .. } = self.links[stage];
        let fed = (stage > 0).then(|| self.feed(stage, firing, turn));
        let is_table = |array: &&Array| matches!(array.home, Home::Table(_));
        let tables_before = self.links[..stage].iter().flat_map(|l| &l.body.arrays).filter(is_table).count();
        let arrays = body.arrays.iter().enumerate().map(|(id, array)| match array.home {
            Home::Read(port) => fed.clone().unwrap_or_else(|| {
                let shift = Some(self.builder.with(Multiply, turn, pops[port].into()));
                Target::Array { id: self.builder.array(array.clone()), shift }
            }),
            Home::Write(port) => writes[port].clone(),
            Home::Table(port) => {
                self.target(&Array { home: Home::Table(tables_before + port), ..array.clone() }, false)
            }
            Home::Local => self.target(array, fits_variables(body, ArrayId(id))),
            Home::State(_) | Home::Constant(_) => self.target(array, false),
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

    /// Fires the stage before `reader` often enough to fill its read.
    fn feed(&mut self, reader: usize, firing: Reg, turn: Reg) -> Target {
        let (Link { body: writer, times, .. }, body) = (&self.links[reader - 1], self.links[reader].body);
        let (written, read) = (find(writer, &Home::Write(0)), find(body, &Home::Read(0)));
        let in_variables = *times == 1 && fits_variables(writer, written) && fits_variables(body, read);
        let tokens = self.target(&Array { home: Home::Local, ..body[read].clone() }, in_variables);
        self.clear(&tokens);
        match tokens {
            Target::Array { id, .. } if *times > 1 => {
                let count = self.builder.constant(Scalar::I64, (*times).into());
                let counter = self.builder.counter(count);
                self.builder.open();
                let [firing, turn] = [firing, turn].map(|outer| {
                    let first = self.builder.with(Multiply, outer, (*times).into());
                    self.builder.apply(Add, &[first, counter])
                });
                let shift = Some(self.builder.with(Multiply, counter, writer[written].dims[0] as i128));
                self.stage(reader - 1, firing, turn, &[Target::Array { id, shift }]);
                let body = self.builder.close();
                self.builder.push(Step::Repeat { counter, count, body });
            }
            _ => self.stage(reader - 1, firing, turn, std::slice::from_ref(&tokens)),
        }
        tokens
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
            Step::Get(to, var) => return renaming.regs[to.0] = Some(self.builder.get(renaming.vars[var.0])),
            Step::Load(access) => return self.access(access, renaming, true),
            Step::Store(access) => return self.access(access, renaming, false),
            Step::Clear(array) => return self.clear(&renaming.arrays[array.0]),
            Step::Set(var, from) => Step::Set(renaming.vars[var.0], self.reg(*from, renaming)),
            // Only the interpreter words a fault, so there is nothing to show.
            Step::Check { ok, complaint, .. } => {
                Step::Check { ok: self.reg(*ok, renaming), complaint: complaint.clone(), shown: None }
            }
            Step::If { test, then, otherwise } => Step::If {
                test: self.reg(*test, renaming),
                then: self.block(then, renaming),
                otherwise: self.block(otherwise, renaming),
            },
            Step::Repeat { counter, count, body } => {
                let count = self.reg(*count, renaming);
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
        match renaming.arrays[access.array.0].clone() {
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
            Target::Array { id, shift } => {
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
