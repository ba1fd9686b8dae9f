//! Stages that give the same elements other axes: `stack`, `unstack`, `reshape` and `transpose`.

use retune_graph::{Axis, Definition, Diagnostic, Formula, Shape, Signal, Signature, Site};

use super::axes::{Pairing, find_axis};
use super::bulk::{Bulk, BulkOp, Work};
use super::movement::Movement;
use super::trace;

fn with_axes(read: &Signal, axes: Vec<Axis>) -> Signal {
    Signal { shape: Shape { elem: read.shape.elem, axes }, bounds: read.bounds }
}

/// Lays consecutive tokens along a new first axis.
pub(crate) fn stack(site: &Site<'_>) -> Result<Definition, Diagnostic> {
    let ([read], axis) = (site.expect_reads()?, site.get::<Axis>("axis")?);
    let step = site.optional("step")?.unwrap_or(axis.len);
    if step > axis.len {
        return Err(site.argument_error(
            "step",
            "`step` is longer than the axis",
            "`decimate` the stacks instead",
        ));
    }
    let definition = Movement::whole(site, step, axis.len);
    Ok(definition.write(1, with_axes(read, [axis].into_iter().chain(read.shape.axes.clone()).collect())))
}

/// Turns the first axis into time.
pub(crate) fn unstack(site: &Site<'_>) -> Result<Definition, Diagnostic> {
    let [read] = site.expect_reads()?;
    let Some((first, rest)) = read.shape.axes.split_first() else {
        return Err(site.read_error(0, "`unstack` needs an axis", "remove this stage"));
    };
    let mut definition = Movement::whole(site, 1, 1);
    definition.independent.remove(0);
    Ok(definition.write(first.len as u64, with_axes(read, rest.to_vec())))
}

pub(crate) fn reshape(site: &Site<'_>) -> Result<Definition, Diagnostic> {
    let ([read], new) = (site.expect_reads()?, site.get::<Vec<Axis>>("axes")?);
    let old = &read.shape.axes;
    let elements = |axes: &[Axis]| axes.iter().map(|axis| axis.len).fold(1, usize::saturating_mul);
    if elements(&new) != elements(old) {
        let message =
            format!("these axes hold {} elements, but {} has {}", elements(&new), read.shape, elements(old));
        return Err(site.argument_error("axes", message, "change a length, or `select` first"));
    }
    // An axis that keeps its name and its stride is untouched by whatever happens round it.
    let untouched = |(at, axis): &(usize, &Axis)| {
        new.iter()
            .position(|other| other == *axis)
            .is_some_and(|to| elements(&new[..to]) == elements(&old[..*at]))
    };
    let independent = old.iter().enumerate().filter(untouched).map(|(_, axis)| axis.name.clone()).collect();
    Ok(Definition { independent, ..Movement::whole(site, 1, 1) }.write(1, with_axes(read, new)))
}

pub(crate) fn transpose(site: &Site<'_>) -> Result<Definition, Diagnostic> {
    let ([read], names) = (site.expect_reads()?, site.get::<Vec<String>>("axes")?);
    let axes =
        names.iter().map(|name| Ok(read.shape.axes[find_axis(site, "axes", name, &read.shape)?].clone()));
    let axes = axes.collect::<Result<Vec<_>, Diagnostic>>()?;
    if axes.len() != read.shape.axes.len() {
        let message = format!("this is not an order for the axes of {}", read.shape);
        return Err(site.argument_error("axes", message, "name each axis once"));
    }
    let op = BulkOp::new(Transpose, 10.0 * read.shape.elements() as f64);
    Ok(Definition::new(op).read(1, 1).write(1, with_axes(read, axes)).independent(names))
}

#[derive(Debug)]
struct Transpose;

impl Bulk for Transpose {
    fn formula(&self, ports: &Signature) -> Option<Formula> {
        Some(trace::moves(self, ports))
    }

    fn run(&self, work: Work<'_, '_>) {
        match work.reads[0].shape.elem.bytes() {
            1 => reorder::<1>(work),
            2 => reorder::<2>(work),
            4 => reorder::<4>(work),
            8 => reorder::<8>(work),
            _ => reorder::<16>(work),
        }
    }
}

fn reorder<const N: usize>(work: Work<'_, '_>) {
    let (read, write) = (&work.reads[0], &mut work.writes[0]);
    let (pairing, token) = (Pairing::new(write.shape, read.shape), read.shape.elements());
    for (to, from) in
        write.bytes.as_chunks_mut::<N>().0.chunks_mut(token).zip(read.bytes.as_chunks().0.chunks(token))
    {
        pairing.walk(|at, source| to[at] = from[source]);
    }
}
