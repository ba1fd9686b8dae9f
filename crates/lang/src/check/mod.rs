//! From Python source to a checked body. Types are inferred, calls inlined and checks inserted in one pass.

mod ahead;
mod arithmetic;
mod arrays;
mod builtins;
mod calls;
mod expressions;
mod initial;
mod loops;
mod module;
mod names;
mod numbers;
mod ports;
mod signature;
mod statements;
mod subset;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use retune_graph::{Allowance, Definition, Diagnostic, Site};
use ruff_python_ast::StmtFunctionDef;
use ruff_text_size::{Ranged, TextRange};

use crate::ir::{ArrayId, Builder, Reg, Step, Var};
use loops::LoopBounds;
use names::{Frame, Value};

/// Limits that keep a hostile file from exhausting a node that checks it.
const MOST_SOURCE_BYTES: usize = 256 << 10;
const MOST_EXPRESSIONS: usize = 20_000;
const MOST_REGISTERS: usize = 100_000;
/// Compiling takes about 10 kB and 40 µs for each variable and each loop, and cannot be interrupted.
const MAX_VARIABLES_TIMES_LOOPS: usize = 1 << 15;
/// Each open block keeps a copy of the names.
const MAX_NAMES_TIMES_DEPTH: usize = 1 << 17;
const MOST_NESTING: usize = 100;
const STACK_BYTES: usize = 128 << 20;

/// Estimates for the program's [`Allowance`], which limits all stages together.
const TIME_PER_SOURCE_BYTE: Duration = Duration::from_nanos(30);
const TIME_PER_EXPRESSION: Duration = Duration::from_nanos(500);
/// To copy or compare a name's value, for each item of it.
const TIME_PER_ITEM: Duration = Duration::from_micros(1);
/// Long runs of `sin`, `exp` and integer division take this much. Plain arithmetic takes a fifth of it.
const COMPILING_TIME_PER_STEP: Duration = Duration::from_micros(40);

type Checked<T> = Result<T, Diagnostic>;

/// Defines the stage at `site` by a function in `file`: the one named, or else the obvious one.
pub fn define(site: &Site<'_>, file: &str, function: Option<&str>) -> Result<Definition, Diagnostic> {
    let text = site.include(file)?;
    if text.len() > MOST_SOURCE_BYTES {
        return Err(site.error(format!("`{file}` is too long"), "put long lists of numbers in tables"));
    }
    site.allowance.spend(TIME_PER_SOURCE_BYTE * text.len() as u32);
    stacker::grow(STACK_BYTES, || {
        let module = subset::parse(text).map_err(|error| error.in_file(file, text))?;
        let bounds = Cell::new(LoopBounds::Unused);
        let check = || {
            let mut checker = Checker::new(file, text, site.allowance, &bounds);
            module::declare_all(&mut checker, &module).map_err(|error| error.in_file(file, text))?;
            let function = module::entry(&checker, site, function)?;
            signature::stage(checker, site, function)
        };
        check().or_else(|error| if bounds.get() == LoopBounds::TooLoose { check() } else { Err(error) })
    })
}

struct Checker<'a> {
    file: &'a str,
    text: &'a str,
    /// Where each line ends.
    line_ends: Vec<usize>,
    allowance: &'a Allowance,
    b: Builder,
    /// Whether this is within a loop that pays for its turns at run time, where a bound would be charged in full.
    is_paying: bool,
    functions: BTreeMap<&'a str, &'a StmtFunctionDef>,
    globals: BTreeMap<String, Value>,
    frame: Frame,
    /// The functions that are being inlined, outermost first.
    callers: Vec<&'a str>,
    /// The part of the source that is being checked.
    here: TextRange,
    expressions: usize,
    loops: usize,
    /// The turns that one lane's loops may take in one firing.
    budget: u64,
    /// The turns so far, in the innermost open loop, of loops whose length is known.
    turns: u64,
    /// What is left of the budget for loops whose length is not.
    fuel: Var,
    loop_bounds: &'a Cell<LoopBounds>,
    /// What is left of the time for arrays that are computed ahead.
    polls_left: usize,
    /// The states of type `bool`, which are kept as `u8`.
    truths: Vec<ArrayId>,
}

impl<'a> Checker<'a> {
    fn new(
        file: &'a str,
        text: &'a str,
        allowance: &'a Allowance,
        loop_bounds: &'a Cell<LoopBounds>,
    ) -> Checker<'a> {
        let mut b = Builder::default();
        let fuel = b.var(crate::ir::Scalar::I64);
        Checker {
            file,
            text,
            line_ends: text.match_indices('\n').map(|(at, _)| at).collect(),
            allowance,
            b,
            functions: BTreeMap::new(),
            globals: BTreeMap::new(),
            frame: Frame::default(),
            callers: vec![],
            here: TextRange::default(),
            expressions: 0,
            loops: 0,
            is_paying: false,
            budget: loops::USUAL_BUDGET,
            turns: 0,
            fuel,
            loop_bounds,
            polls_left: ahead::MAX_POLLS,
            truths: vec![],
        }
    }

    fn error(&self, message: impl Into<String>, help: impl Into<String>) -> Diagnostic {
        error_at(&self.here, message, help).in_file(self.file, self.text)
    }

    /// Checks a part of the source, so that errors and faults within point at it.
    fn at<T>(&mut self, node: &impl Ranged, check: impl FnOnce(&mut Self) -> Checked<T>) -> Checked<T> {
        let outer = std::mem::replace(&mut self.here, node.range());
        self.expressions += 1;
        if self.expressions > MOST_EXPRESSIONS
            || self.b.body.regs.len() > MOST_REGISTERS
            || self.b.body.vars.len() * self.loops > MAX_VARIABLES_TIMES_LOOPS
            || self.frame.bindings.len() * self.b.depth() > MAX_NAMES_TIMES_DEPTH
        {
            let help = "every call is compiled afresh, so use loops and tables, or several stages";
            return Err(self.error("this stage is too large", help));
        }
        self.allowance.spend(TIME_PER_EXPRESSION);
        self.allowance
            .check()
            .map_err(|error| error.at(self.here.into(), "").in_file(self.file, self.text))?;
        let checked = check(self);
        self.here = outer;
        checked
    }

    /// Checks something whose steps go into a block of their own.
    fn block<T>(&mut self, check: impl FnOnce(&mut Self) -> Checked<T>) -> Checked<(Vec<Step>, T)> {
        if self.b.depth() >= MOST_NESTING {
            return Err(
                self.error("this is nested too deeply", "use a table in place of a long `elif` chain")
            );
        }
        self.allowance.spend(TIME_PER_ITEM.saturating_mul(self.frame.size().try_into().unwrap_or(u32::MAX)));
        self.b.open();
        let checked = check(self);
        let steps = self.b.close();
        Ok((steps, checked?))
    }

    /// Faults at run time unless `ok`.
    fn require(&mut self, ok: Reg, complaint: &str, shown: Option<Reg>) {
        if self.b.known(ok) != Some(1) {
            let line = self.line_ends.partition_point(|&end| end < self.here.start().into()) + 1;
            let complaint: Arc<str> = format!("{}, line {line}: {complaint}", self.file).into();
            self.allowance.keep(complaint.len());
            self.b.push(Step::Check { ok, complaint, shown });
        }
    }
}

fn error_at(node: &impl Ranged, message: impl Into<String>, help: impl Into<String>) -> Diagnostic {
    Diagnostic::new(message).at(node.range().into(), "").help(help)
}
