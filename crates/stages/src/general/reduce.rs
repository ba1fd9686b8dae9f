//! Many elements to one, over time or along axes or both: `sum`, `mean`, `max` and `min`.

use retune_graph::{Definition, Diagnostic, Number, Site};

use super::axes::{Pairing, find_axis};
use super::numeric::{Arithmetic, Array, Numbers, Typing, floating, parts, width};
use super::scalar::Scalar;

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
        Ok(typing.define(self, (1, &kept), exact, 2.0 * terms as f64)?.read(over as u64, over as u64))
    }
}

impl Arithmetic for Reduce {
    fn run<S: Scalar>(&self, mut numbers: Numbers<'_, S>) {
        match self {
            Reduce::Sum | Reduce::Mean => fold(&mut numbers, S::ZERO, S::plus),
            Reduce::Max => fold(&mut numbers, S::LOWEST, S::greater),
            Reduce::Min => fold(&mut numbers, S::HIGHEST, S::lesser),
        }
        if *self == Reduce::Mean {
            let terms = S::from_number(Number::Whole(
                (numbers.reads[0].numbers.len() / numbers.result.len()) as i128,
            ));
            numbers.result.iter_mut().for_each(|sum| *sum = sum.over(terms));
        }
    }
}

/// Takes in the terms of each result in the order in which they lie in the stream.
fn fold<S: Scalar>(numbers: &mut Numbers<'_, S>, start: S, step: impl Fn(S, S) -> S) {
    let Array { shape, numbers: read } = numbers.reads[0];
    let (pairing, parts, token) = (Pairing::new(shape, numbers.shape), parts(shape.elem), width(shape));
    let firings =
        numbers.result.chunks_mut(width(numbers.shape)).zip(read.chunks(read.len() / numbers.count));
    for (result, terms) in firings {
        result.fill(start);
        match result {
            [only] => *only = terms.iter().fold(start, |y, &x| step(y, x)),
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
