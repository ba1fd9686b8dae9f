//! Many elements to one, over time or along axes or both: `sum`, `mean`, `max` and `min`.

use std::fmt::Debug;
use std::sync::Arc;

use retune_graph::{Definition, Diagnostic, Fold, Number, Shape, Site};

use super::axes::{Pairing, find_axis};
use super::numeric::{Arithmetic, Array, Numbers, Typing, floating, parts, width};
use super::running::Running;
use super::scalar::{Primitive, Scalar};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Reduce {
    Sum,
    Mean,
    Max,
    Min,
}

impl Reduce {
    pub fn define(self, site: &Site<'_>) -> Result<Definition, Diagnostic> {
        let [read] = site.expect_reads()?;
        let (over, names) = (site.optional::<usize>("over")?, site.optional::<Vec<String>>("axis")?);
        if over.is_none() && names.is_none() {
            let help = "add `over = 8` for so many tokens at a time, or `axis = \"name\"`, or both";
            return Err(site.error(format!("`{}` has nothing to reduce", site.name), help));
        }
        if read.shape.elem.is_complex() && matches!(self, Reduce::Max | Reduce::Min) {
            return Err(site.read_error(0, "complex numbers have no order", "take their `power` first"));
        }
        let (over, names) = (over.unwrap_or(1), names.unwrap_or_default());
        names.iter().try_for_each(|name| find_axis(site, "axis", name, &read.shape).map(drop))?;
        let (gone, kept): (Vec<_>, Vec<_>) =
            read.shape.axes.iter().cloned().partition(|axis| names.contains(&axis.name));
        let terms = gone.iter().fold(over, |terms, axis| terms.saturating_mul(axis.len));
        let typing = Typing::new(
            site,
            if self == Reduce::Mean { floating(read.shape.elem) } else { read.shape.elem },
        )?;
        let exact = if self == Reduce::Sum { read.bounds.times(terms) } else { read.bounds };
        let definition = typing.define(self, (1, &kept), exact, 2.0 * terms as f64)?;
        Ok(definition.read(over as u64, over as u64))
    }

    /// The running value before any term.
    pub(super) fn identity<S: Scalar>(self) -> S {
        match self {
            Reduce::Sum | Reduce::Mean => S::ZERO,
            Reduce::Max => S::LOWEST,
            Reduce::Min => S::HIGHEST,
        }
    }

    /// Takes `terms` into the running values of one token of `shape`, in the order in which they lie in the stream.
    pub(super) fn take_in<S: Scalar>(self, terms: &Array<'_, S>, shape: &Shape, values: &mut [S]) {
        self.take_in_each(terms, 1, shape, values);
    }

    /// The same for `count` tokens, each of which has as many of the terms.
    fn take_in_each<S: Scalar>(self, terms: &Array<'_, S>, count: usize, shape: &Shape, values: &mut [S]) {
        match self {
            Reduce::Sum | Reduce::Mean => fold(terms, count, shape, values, S::plus),
            Reduce::Max => fold(terms, count, shape, values, S::greater),
            Reduce::Min => fold(terms, count, shape, values, S::lesser),
        }
    }

    /// Turns running values into results, once each has had all its `terms`.
    pub(super) fn finish<S: Scalar>(self, values: &mut [S], terms: S) {
        if self == Reduce::Mean {
            values.iter_mut().for_each(|sum| *sum = sum.over(terms));
        }
    }
}

impl Arithmetic for Reduce {
    fn run<S: Scalar>(&self, Numbers { count, reads, shape, result, .. }: Numbers<'_, S>) {
        result.fill(self.identity());
        self.take_in_each(&reads[0], count, shape, result);
        let terms = reads[0].numbers.len() / result.len();
        self.finish(result, S::from_number(Number::Whole(terms as i128)));
    }

    fn fold<S: Primitive>(&self, typing: &Typing<'_>, result: &Shape) -> Option<Arc<dyn Fold>> {
        let (read, is_exact) = (typing.read(0).clone(), typing.float.is_none());
        Some(Arc::new(Running::<S>::new(*self, read, result.clone(), typing.saturates(), is_exact)))
    }
}

fn fold<S: Scalar>(
    read: &Array<'_, S>,
    count: usize,
    shape: &Shape,
    values: &mut [S],
    step: impl Fn(S, S) -> S,
) {
    let (pairing, parts, token) =
        (Pairing::new(read.shape, shape), parts(read.shape.elem), width(read.shape));
    for (result, terms) in
        values.chunks_mut(width(shape)).zip(read.numbers.chunks(read.numbers.len() / count))
    {
        match result {
            [only] => *only = terms.iter().fold(*only, |y, &x| step(y, x)),
            _ if result.len() == token => {
                terms
                    .chunks(token)
                    .for_each(|terms| result.iter_mut().zip(terms).for_each(|(y, &x)| *y = step(*y, x)));
            }
            _ => terms.chunks(token).for_each(|terms| {
                pairing.walk(|x, y| {
                    (0..parts).for_each(|part| {
                        result[y * parts + part] = step(result[y * parts + part], terms[x * parts + part])
                    });
                });
            }),
        }
    }
}
