//! Which stages are small enough to inline, and in what form.

use retune_graph::{Axis, Calculation, Formula, Graph, Shape, Signature, Slice, StageId, StreamId, Stride};

use crate::copy::{has_computed_index, unrolled};
use crate::ir::{ArrayId, Body, Home};
use crate::jit::MAX_WIDTH;
use crate::written::Written;

/// The most numbers in one lane of a token, and in one lane of all that a firing reads and writes.
const MAX_TOKEN_NUMBERS: usize = 64;
const MAX_FIRING_NUMBERS: usize = 2048;
/// Longer runs of numbers are moved faster by `memcpy`.
const MAX_MOVED_NUMBERS: usize = 128;

pub struct Inlinable {
    /// The independent axes that are long enough to fill a vector. Shorter ones are unrolled.
    pub lanes: Vec<Axis>,
    /// Without those axes.
    pub ports: Signature,
    pub form: Form,
    /// Roughly the instructions for one firing of one lane, or its size if that is greater.
    pub work: f64,
}

pub enum Form {
    Moves(Vec<Vec<(usize, usize)>>),
    Arithmetic(Calculation),
    /// With its loops unrolled, and the independent axes that are to be unrolled as well.
    Written(Body, Vec<String>),
}

/// What one lane sees of a shape.
pub fn in_lane(shape: &Shape, slice: &Slice, lanes: &[Axis]) -> Shape {
    let mut shape = shape.sliced(slice);
    shape.axes.retain(|axis| !lanes.contains(axis));
    shape
}

impl Inlinable {
    pub fn of(graph: &Graph, id: StageId, slice: &Slice) -> Option<Inlinable> {
        let stage = &graph[id];
        if stage.is_held || stage.reads.iter().any(|read| read.stride != Stride::Even) {
            return None;
        }
        let mut lanes = graph[stage.writes.first()?.stream].shape.sliced(slice).axes;
        lanes.retain(|axis| axis.len >= MAX_WIDTH && stage.independent.contains(&axis.name));
        let token = |stream: StreamId| in_lane(&graph[stream].shape, slice, &lanes);
        let ports = Signature {
            reads: stage.reads.iter().map(|read| (token(read.stream), read.peek as usize)).collect(),
            writes: stage.writes.iter().map(|write| (token(write.stream), write.push as usize)).collect(),
            tables: stage.tables.iter().map(|&table| in_lane(&graph[table].shape, slice, &lanes)).collect(),
            state: stage.state.map(token),
        };
        let streams = || ports.reads.iter().chain(&ports.writes);
        if streams().any(|(shape, _)| shape.numbers() > MAX_TOKEN_NUMBERS) {
            return None;
        }
        let moved: usize = streams().map(|(shape, tokens)| shape.numbers() * tokens).sum();
        if moved + ports.tables.iter().chain(&ports.state).map(Shape::numbers).sum::<usize>()
            > MAX_FIRING_NUMBERS
        {
            return None;
        }
        let (form, work) = match Written::of(stage) {
            Some(written) => unroll(written, &ports.writes[0].0)?,
            None => match stage.op.formula(&ports)? {
                Formula::Moves(moves) => {
                    (Form::Moves(Some(moves).filter(|_| moved <= MAX_MOVED_NUMBERS)?), moved as f64 / 4.0)
                }
                Formula::Arithmetic(calculation) => {
                    let work = calculation.terms.len().saturating_sub(moved).max(calculation.results.len());
                    (Form::Arithmetic(calculation), work as f64)
                }
            },
        };
        Some(Inlinable { lanes, ports, form, work })
    }
}

/// Tokens, tables and state become registers, so only constants may index them.
fn unroll(written: &Written, token: &Shape) -> Option<(Form, f64)> {
    let short = token.axes.iter().filter(|axis| written.independent.contains(&axis.name));
    let copies: usize = short.clone().map(|axis| axis.len).product();
    let work = written.body.work(&written.body.steps);
    let body = unrolled(&written.body)?;
    let stays_in_memory = |id: usize| matches!(body.arrays[id].home, Home::Local | Home::Constant(_));
    let is_fit =
        (0..body.arrays.len()).all(|id| stays_in_memory(id) || !has_computed_index(&body, ArrayId(id)));
    // Its loads and stores, which `work` counts, will mostly disappear.
    let work = (work / 2.0).max(size(&body)) * copies as f64;
    is_fit.then(|| (Form::Written(body, short.map(|axis| axis.name.clone()).collect()), work))
}

/// What it takes to compile one copy of a body, in the units of its work. Each number on a port becomes a variable
/// whether it is used or not, and steps that cost nothing to run must still be compiled.
fn size(body: &Body) -> f64 {
    let on_ports = body.arrays.iter().filter(|array| !matches!(array.home, Home::Local | Home::Constant(_)));
    let numbers: usize = on_ports.map(|array| array.elements() * array.ty.parts()).sum();
    let others = (body.vars.len() + body.arrays.len()) as f64 + body.length(&body.steps);
    (numbers as f64).max(others / 4.0)
}
