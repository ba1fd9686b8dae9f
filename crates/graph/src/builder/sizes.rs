//! Limits on one stage, within which no size or count overflows anywhere else.

use super::Builder;
use crate::{Axis, Definition, Diagnostic, Graph, ReadPort, Shape, Stride};

/// The most that a token, a table, or one firing's share of a stream may hold.
pub const MAX_BYTES: u64 = 1 << 34;
const MAX_AXES: usize = 8;

pub(crate) fn check_size(shape: &Shape, tokens: u64, what: &str) -> Result<(), Diagnostic> {
    if shape.axes.len() > MAX_AXES {
        let message = format!("{shape} has more than {MAX_AXES} axes");
        return Err(Diagnostic::new(message).help("merge some with `reshape`"));
    }
    let twice = shape.axes.iter().enumerate().find(|(index, axis)| shape.axis(&axis.name) != Some(*index));
    if let Some((_, axis)) = twice {
        let message = format!("{shape} has two axes called `{}`", axis.name);
        return Err(Diagnostic::new(message).help("rename one"));
    }
    let lengths = shape.axes.iter().map(|axis| axis.len as u64);
    match lengths.chain([tokens]).fold(shape.elem.bytes() as u64, u64::saturating_mul) {
        0 => {
            Err(Diagnostic::new(format!("{what} of {shape} would be empty")).help("use sizes of one or more"))
        }
        1..=MAX_BYTES => Ok(()),
        _ => Err(Diagnostic::new(format!("{what} of {shape} would hold more than {} GiB", MAX_BYTES >> 30))
            .help("use smaller sizes, or do the work in several steps")),
    }
}

pub(crate) fn check_definition(definition: &Definition) -> Result<(), Diagnostic> {
    let is_unsound =
        |read: &&ReadPort| read.pop == 0 || (read.stride == Stride::Even && read.peek < read.pop);
    if let Some(read) = definition.reads.iter().find(is_unsound) {
        return Err(Diagnostic::new(format!("a stage cannot pop {} and peek at {}", read.pop, read.peek))
            .help("pop one token or more, and peek at no fewer"));
    }
    definition.writes.iter().try_for_each(|write| check_size(&write.signal.shape, write.push, "a firing"))?;
    definition.state.iter().try_for_each(|state| check_size(state, 1, "a state"))?;
    definition.tables.iter().try_for_each(|table| check_size(&table.shape, 1, "a table"))?;
    for shape in definition.writes.iter().map(|write| &write.signal.shape).chain(&definition.state) {
        if let Some(axis) = definition.independent.iter().find(|axis| shape.axis(axis).is_none()) {
            return Err(Diagnostic::new(format!(
                "a stage that makes {shape} is not independent along `{axis}`"
            ))
            .help("its state and all that it writes must have each independent axis"));
        }
    }
    Ok(())
}

/// Slices and compiled loops go along an independent axis by its name, so it must have one length on all of a stage's ports.
pub(super) fn check_independent_axes(graph: &Graph, builder: &Builder) -> Result<(), Diagnostic> {
    for (stage, declared) in graph.stages.iter().zip(&builder.stages) {
        let streams = stage.writes.iter().map(|it| it.stream).chain(stage.reads.iter().map(|it| it.stream));
        let shapes = streams.chain(stage.state).map(|stream| &graph[stream].shape);
        let shapes = shapes.chain(stage.tables.iter().map(|&table| &graph[table].shape));
        for name in &stage.independent {
            let mut axes = shapes.clone().flat_map(|shape| &shape.axes).filter(|axis| axis.name == *name);
            let first = axes.next();
            if let Some((Axis { len, .. }, other)) = first.zip(axes.find(|&axis| Some(axis) != first)) {
                let message =
                    format!("the independent axis `{name}` has two lengths, {len} and {}", other.len);
                return Err(Diagnostic::new(message)
                    .at(declared.span.clone(), "")
                    .help("rename one of them"));
            }
        }
    }
    Ok(())
}

/// Checks what one firing sees on each read. The stages of `graph` are still as `builder` declares them.
pub(super) fn check_reads(graph: &Graph, builder: &Builder) -> Result<(), Diagnostic> {
    let stages = graph.stages.iter().zip(&builder.stages);
    stages.flat_map(|(stage, declared)| stage.reads.iter().zip(&declared.edges)).try_for_each(
        |(read, edge)| {
            check_size(&graph[read.stream].shape, read.peek, "a firing").map_err(|error| {
                error.at(edge.span.clone(), format!("it reads {} tokens of this", read.peek))
            })
        },
    )
}
