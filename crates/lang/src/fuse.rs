//! Joins the bodies of a chain into one, whose firing is a firing of the last stage.
//!
//! Each body is copied with its arrays sent elsewhere. The tokens between two stages become a local array,
//! and any small array that is only ever indexed by constants becomes variables, and so registers.

use crate::copy::{Copier, Target, fits_variables};
use crate::ir::Operator::{Add, Multiply};
use crate::ir::{Access, Array, ArrayId, Body, Builder, Home, Reg, Scalar, Step, Var};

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
    let writes: Vec<(&Array, Target)> = writes
        .map(|(id, array)| (array, fuser.copier().target(array, fits_variables(last, ArrayId(id)))))
        .collect();
    let targets: Vec<Target> = writes.iter().map(|(_, target)| target.clone()).collect();

    let (firing, zero) = (fuser.builder.reg(Scalar::I64), fuser.builder.constant(Scalar::I64, 0));
    fuser.builder.push(Step::Firing(firing));
    targets
        .iter()
        .filter(|target| matches!(target, Target::Variables(_)))
        .for_each(|t| fuser.copier().clear(t));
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

fn find(body: &Body, home: &Home) -> ArrayId {
    ArrayId(body.arrays.iter().position(|array| array.home == *home).expect("every port has an array"))
}

struct Fuser<'a> {
    links: &'a [Link<'a>],
    builder: Builder,
}

impl Fuser<'_> {
    fn copier(&mut self) -> Copier<'_> {
        Copier::new(&mut self.builder)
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
        let targets = body.arrays.iter().map(|array| match array.home {
            Home::Read(port) => Some(fed.clone().unwrap_or_else(|| {
                let shift = Some(self.builder.with(Multiply, turn, pops[port].into()));
                Target::Array { id: self.builder.array(array.clone()), shift }
            })),
            Home::Write(port) => Some(writes[port].clone()),
            Home::Table(port) => Some(
                self.copier()
                    .target(&Array { home: Home::Table(tables_before + port), ..array.clone() }, false),
            ),
            Home::Local | Home::State(_) | Home::Constant(_) => None,
        });
        let targets = targets.collect();
        self.copier().body(body, firing, targets);
    }

    /// Fires the stage before `reader` often enough to fill its read.
    fn feed(&mut self, reader: usize, firing: Reg, turn: Reg) -> Target {
        let (Link { body: writer, times, .. }, body) = (&self.links[reader - 1], self.links[reader].body);
        let (written, read) = (find(writer, &Home::Write(0)), find(body, &Home::Read(0)));
        let in_variables = *times == 1 && fits_variables(writer, written) && fits_variables(body, read);
        let tokens = self.copier().target(&Array { home: Home::Local, ..body[read].clone() }, in_variables);
        self.copier().clear(&tokens);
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
}
