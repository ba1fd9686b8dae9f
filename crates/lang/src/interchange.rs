//! Interchanges a body's loops over time with the loop over its lanes, so that it goes through memory by rows.
//!
//! A stage is written for one lane, so `for v in x` walks down a column of tokens. With large tokens each step of that
//! misses the cache. Here one lane of the new body does the work of a *strip* of old lanes, a vector's width apart. Each
//! *run* of steps between the loops over time gets a loop over the strip, and what passes between runs is kept in arrays.
//! Every old lane still does its own steps in their order, so the bits do not change.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use retune_graph::{Axis, Shape};

use crate::addressing::{Shapes, local_bytes};
use crate::ir::Operator::{Add, Convert, Multiply, Subtract};
use crate::ir::{
    Access, Array, ArrayId, Body, Builder, Home, Reg, Scalar, Step, Type, Var, any_step, for_each_step,
    for_each_step_mut,
};
use crate::jit::{MAX_WIDTH, suits_vectors, vector_width};

/// A shorter column stays in the first cache however its rows fall.
pub const MIN_ROWS: u64 = 16;
/// A shorter strip is no better than a column. The rows of a longer one leave the second cache before a second loop.
const STRIP_LANES: std::ops::RangeInclusive<usize> = 128..=512;
/// For all that is kept between runs.
pub const MAX_LOCAL_BYTES: usize = 128 << 10;

/// No program can give an axis one of these names.
const AXES: [&str; 3] = ["strip number", "place in strip", "lane in vector"];

pub struct Interchanged {
    pub body: Body,
    pub shapes: Shapes,
    pub independent: Vec<String>,
    /// The writes of which it sets every element.
    pub whole_writes: Vec<usize>,
}

/// `None` if the body has no long loop over time, or cannot be rearranged.
pub fn interchange(body: &Body, shapes: &Shapes, independent: &[String]) -> Option<Interchanged> {
    let has_own_arrays = body.arrays.iter().any(|array| matches!(array.home, Home::Local | Home::State(_)));
    if has_own_arrays || !body.steps.iter().any(|step| walks_rows(body, step)) {
        return None;
    }
    let inner = innermost_axes(shapes, independent)?;
    let lanes: usize = inner.iter().map(|axis| axis.len).product();
    let width = vector_width();
    let strip = STRIP_LANES.rev().find(|&it| it.is_multiple_of(width) && lanes.is_multiple_of(it))?;
    let axes = AXES.into_iter().zip([lanes / strip, strip / width, width]);
    let axes: Vec<Axis> = axes.map(|(name, len)| Axis { name: name.into(), len }).collect();
    let reshape = |shape: &Shape| match shape.axes.strip_suffix(inner) {
        Some(outer) => Shape { axes: [outer, &axes].concat(), ..shape.clone() },
        None => shape.clone(),
    };
    let [reads, writes, tables] =
        [&shapes.reads, &shapes.writes, &shapes.tables].map(|all| all.iter().map(reshape).collect());
    let outer = independent.iter().filter(|&name| inner.iter().all(|axis| axis.name != *name)).cloned();
    let independent: Vec<String> = outer.chain([AXES[0].into(), AXES[2].into()]).collect();

    let has_lanes = |array: &Array| match array.home {
        Home::Read(port) => shapes.reads[port].axes.ends_with(inner),
        Home::Table(port) => shapes.tables[port].axes.ends_with(inner),
        Home::Write(_) => true,
        Home::Local | Home::State(_) | Home::Constant(_) => false,
    };
    let mut rewriter = Rewriter::new(body, body.arrays.iter().map(has_lanes).collect(), strip / width);
    let parts = rewriter.split(&body.steps, None, &[])?;
    let (body, whole_writes) = rewriter.finish(parts);
    let fits =
        body.arrays.iter().map(|array| local_bytes(array, MAX_WIDTH)).sum::<usize>() <= MAX_LOCAL_BYTES;
    let shapes = Shapes { reads, writes, tables, state: None };
    (fits && suits_vectors(&body)).then_some(Interchanged { body, shapes, independent, whole_writes })
}

/// The most independent axes that end every token which has any of them, and so can be taken for one.
fn innermost_axes<'a>(shapes: &'a Shapes, independent: &[String]) -> Option<&'a [Axis]> {
    let (all, axes) =
        (shapes.reads.iter().chain(&shapes.writes).chain(&shapes.tables), &shapes.writes[0].axes);
    (0..axes.len()).map(|first| &axes[first..]).find(|inner| {
        let is_apart = |shape: &Shape| inner.iter().all(|axis| shape.axis(&axis.name).is_none());
        inner.iter().all(|axis| independent.contains(&axis.name))
            && all.clone().all(|shape| shape.axes.ends_with(inner) || is_apart(shape))
    })
}

/// Whether the step is a long loop of known length over the tokens of a port, or has one within it.
fn walks_rows(body: &Body, step: &Step) -> bool {
    let moves_in_time = |step: &Step| {
        matches!(step, Step::Load(at) | Step::Store(at)
            if matches!(body[at.array].home, Home::Read(_) | Home::Write(_)) && body[at.index[0]].constant.is_none())
    };
    any_step(std::slice::from_ref(step), &|step| {
        matches!(step, Step::Repeat { count, body: steps, .. }
            if body[*count].constant.is_some_and(|turns| turns as i64 >= MIN_ROWS as i64) && any_step(steps, &moves_in_time))
    })
}

/// A piece of the new body.
enum Part {
    /// A step whose result is the same for the whole strip.
    Shared(Step),
    /// By its number.
    Run(usize),
    Loop {
        counter: Reg,
        count: Reg,
        parts: Vec<Part>,
    },
}

struct Run {
    steps: Vec<Step>,
    /// If the steps lie in a branch: whether an old lane has taken it.
    guard: Option<Var>,
    /// The counters of the loops around it, with their turns.
    loops: Vec<(Reg, usize)>,
}

struct Rewriter<'a> {
    old: &'a Body,
    builder: Builder,
    /// For each old array, whether lanes have their own elements. It then gains a last dimension, the place in the strip.
    has_lanes: Vec<bool>,
    places: usize,
    runs: Vec<Run>,
    shared: HashSet<usize>,
    /// The run that computes each register, and the variable that takes it to later runs, once one needs it.
    origins: HashMap<usize, (usize, Option<Var>)>,
    whole_writes: Vec<usize>,
}

impl<'a> Rewriter<'a> {
    fn new(old: &'a Body, has_lanes: Vec<bool>, places: usize) -> Rewriter<'a> {
        let mut builder = Builder::default();
        builder.body = Body { steps: vec![], ..old.clone() };
        let widened = builder.body.arrays.iter_mut().zip(&has_lanes).filter(|(_, has_lanes)| **has_lanes);
        widened.for_each(|(array, _)| array.dims.push(places));
        let (runs, shared, origins, whole_writes) = Default::default();
        Rewriter { old, builder, has_lanes, places, runs, shared, origins, whole_writes }
    }

    /// `None` if a lane may leave a loop over time early, or if one lies in a loop of unknown length.
    fn split(&mut self, steps: &[Step], guard: Option<Var>, loops: &[(Reg, usize)]) -> Option<Vec<Part>> {
        let (mut parts, mut run) = (vec![], vec![]);
        for step in steps {
            if let Some(result) = self.shared_result(step) {
                self.shared.insert(result.0);
                parts.push(Part::Shared(step.clone()));
                continue;
            }
            if !walks_rows(self.old, step) {
                run.push(step.clone());
                continue;
            }
            parts.push(self.run(std::mem::take(&mut run), guard, loops));
            match step {
                &Step::Repeat { counter, count, ref body } => {
                    let turns = usize::try_from(self.builder.known(count)?).ok()?;
                    self.shared.insert(counter.0);
                    let inner = self.split(body, guard, &[loops, &[(counter, turns)]].concat())?;
                    parts.push(Part::Loop { counter, count, parts: inner });
                }
                &Step::If { test, ref then, ref otherwise } => {
                    let [taken, other] = [(); 2].map(|()| self.builder.var(Scalar::Bool));
                    let never = self.builder.constant(Scalar::Bool, 0);
                    parts.push(self.run(vec![Step::Set(taken, never), Step::Set(other, never)], None, loops));
                    self.builder.open();
                    let failed = self.builder.not(test);
                    let choice =
                        [self.builder.close(), vec![Step::Set(taken, test), Step::Set(other, failed)]];
                    parts.push(self.run(choice.concat(), guard, loops));
                    parts.extend(self.split(then, Some(taken), loops)?);
                    parts.extend(self.split(otherwise, Some(other), loops)?);
                }
                Step::Scope(label, body)
                    if !any_step(body, &|it| matches!(it, Step::Leave(to) if to == label)) =>
                {
                    parts.extend(self.split(body, guard, loops)?)
                }
                _ => return None,
            }
        }
        parts.push(self.run(run, guard, loops));
        Some(parts)
    }

    /// Only steps that cannot fail count, as they move ahead of any check.
    fn shared_result(&self, step: &Step) -> Option<Reg> {
        let is_shared = |reg: &Reg| self.old[*reg].constant.is_some() || self.shared.contains(&reg.0);
        match step {
            Step::Firing(result) => Some(*result),
            Step::Compute(result, Add | Subtract | Multiply | Convert, from)
                if from.iter().all(is_shared) =>
            {
                Some(*result)
            }
            _ => None,
        }
    }

    /// Adds a run, which gets the results of earlier runs by way of variables.
    fn run(&mut self, mut steps: Vec<Step>, guard: Option<Var>, loops: &[(Reg, usize)]) -> Part {
        let mut copies = HashMap::new();
        self.builder.open();
        for_each_step_mut(&mut steps, &mut |step| {
            for reg in step.arguments_mut() {
                let Some((origin, var)) = self.origins.get_mut(&reg.0) else { continue };
                let var = *var.get_or_insert_with(|| {
                    let var = self.builder.var(self.builder.scalar(*reg));
                    self.runs[*origin].steps.push(Step::Set(var, *reg));
                    var
                });
                *reg = *copies.entry(reg.0).or_insert_with(|| self.builder.get(var));
            }
        });
        let number = self.runs.len();
        self.origins.extend(steps.iter().flat_map(Step::results).map(|reg| (reg.0, (number, None))));
        self.runs.push(Run { steps: [self.builder.close(), steps].concat(), guard, loops: loops.to_vec() });
        Part::Run(number)
    }

    fn finish(mut self, parts: Vec<Part>) -> (Body, Vec<usize>) {
        let lasting: BTreeSet<usize> = self.runs.iter().flat_map(Run::inherited).collect();
        let homes = lasting.into_iter().map(|var| {
            let scalar = Some(self.builder.body.vars[var]).filter(|&it| it != Scalar::Bool);
            let ty = Type::real(scalar.unwrap_or(Scalar::I32));
            let home = self.builder.array(Array { home: Home::Local, ty, dims: vec![self.places] });
            self.builder.push(Step::Clear(home));
            (var, home)
        });
        let homes = homes.collect();
        self.emit(parts, &homes);
        (self.builder.body, self.whole_writes)
    }

    /// `homes` has the array of each variable that lasts from one run to another.
    fn emit(&mut self, parts: Vec<Part>, homes: &BTreeMap<usize, ArrayId>) {
        for part in parts {
            match part {
                Part::Shared(step) => self.builder.push(step),
                Part::Run(number) if self.runs[number].steps.is_empty() => {}
                Part::Run(number) => self.emit_run(number, homes),
                Part::Loop { counter, count, parts } => {
                    self.builder.open();
                    self.emit(parts, homes);
                    let body = self.builder.close();
                    self.builder.push(Step::Repeat { counter, count, body });
                }
            }
        }
    }

    fn emit_run(&mut self, number: usize, homes: &BTreeMap<usize, ArrayId>) {
        let (mut steps, guard) = (std::mem::take(&mut self.runs[number].steps), self.runs[number].guard);
        let count = self.builder.constant(Scalar::I64, self.places as i128);
        let place = self.builder.counter(count);
        // Each with whether the run sets it.
        let mut used = BTreeMap::from_iter(guard.map(|var| (var.0, false)));
        for_each_step_mut(&mut steps, &mut |step| match step {
            Step::Load(access) | Step::Store(access) if self.has_lanes[access.array.0] => {
                access.index.push(place)
            }
            Step::Get(_, var) => _ = used.entry(var.0).or_insert(false),
            Step::Set(var, _) => _ = used.insert(var.0, true),
            _ => {}
        });
        let used = used.iter().filter_map(|(&var, &is_set)| Some((Var(var), *homes.get(&var)?, is_set)));
        let at_home = |array, value| Access { array, index: vec![place], parts: vec![value] };

        self.builder.open();
        for (var, home, _) in used.clone() {
            let kept = self.builder.reg(self.builder.body[home].ty.scalar);
            self.builder.push(Step::Load(at_home(home, kept)));
            let value = self.builder.convert(kept, self.builder.body.vars[var.0]);
            self.builder.push(Step::Set(var, value));
        }
        let whole_stores = self.take_whole_stores(&mut steps, number);
        match guard.map(|guard| self.builder.get(guard)) {
            Some(test) => self.builder.push(Step::If { test, then: steps, otherwise: vec![] }),
            None => self.builder.body.steps.extend(steps),
        }
        for (access, vars) in whole_stores {
            let parts = vars.into_iter().map(|var| self.builder.get(var)).collect();
            self.builder.push(Step::Store(Access { parts, ..access }));
        }
        for (var, home, _) in used.filter(|(.., is_set)| *is_set) {
            let value = self.builder.get(var);
            let kept = self.builder.convert(value, self.builder.body[home].ty.scalar);
            self.builder.push(Step::Store(at_home(home, kept)));
        }
        let body = self.builder.close();
        self.builder.push(Step::Repeat { counter: place, count, body });
    }

    /// Turns each store that passes over a whole write into variables, which start as zero. All lanes can then store those,
    /// whatever their guard, and the write need not be zeroed first.
    fn take_whole_stores(&mut self, steps: &mut Vec<Step>, run: usize) -> Vec<(Access, Vec<Var>)> {
        let mut taken = vec![];
        for step in std::mem::take(steps) {
            let Step::Store(access) = &step else {
                steps.push(step);
                continue;
            };
            match self.old[access.array] {
                Array { home: Home::Write(port), ty, .. } if self.covers(access, &self.runs[run].loops) => {
                    let zero = self.builder.constant(ty.scalar, 0);
                    let vars: Vec<Var> = access.parts.iter().map(|_| self.builder.var(ty.scalar)).collect();
                    vars.iter().for_each(|&var| self.builder.push(Step::Set(var, zero)));
                    steps.extend(vars.iter().zip(&access.parts).map(|(&var, &part)| Step::Set(var, part)));
                    self.whole_writes.push(port);
                    taken.push((access.clone(), vars));
                }
                _ => steps.push(step),
            }
        }
        taken
    }

    /// Whether this is the only access to its array, and reaches each element once in these loops.
    fn covers(&self, access: &Access, loops: &[(Reg, usize)]) -> bool {
        let mut accesses = 0;
        for_each_step(&self.old.steps, &mut |step| {
            accesses +=
                usize::from(matches!(step, Step::Load(it) | Step::Store(it) if it.array == access.array));
        });
        let dims = access.index.iter().copied().zip(self.old[access.array].dims.iter().copied());
        accesses == 1
            && dims
                .filter(|&(index, len)| len > 1 || self.old[index].constant.is_none())
                .eq(loops.iter().copied())
    }
}

impl Run {
    /// The variables whose values it may take over from before it.
    fn inherited(&self) -> Vec<usize> {
        let (mut inherited, mut own) = (Vec::from_iter(self.guard.map(|var| var.0)), HashSet::new());
        for step in &self.steps {
            for_each_step(std::slice::from_ref(step), &mut |step| match step {
                Step::Get(_, var) if !own.contains(&var.0) => inherited.push(var.0),
                _ => {}
            });
            if let Step::Set(var, _) = step {
                own.insert(var.0);
            }
        }
        inherited
    }
}
