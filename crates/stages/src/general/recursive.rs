//! Filters whose state is their last result: `accumulate` and `smooth`.

use retune_graph::{Definition, Diagnostic, Elem, Interval, Number, Shape, Site};

use super::numeric::{Arithmetic, Numbers, Typing, floating};
use super::scalar::Scalar;

#[derive(Debug)]
enum Recursive {
    Accumulate,
    Smooth { weight: Number },
}

pub(crate) fn accumulate(site: &Site<'_>) -> Result<Definition, Diagnostic> {
    let [read] = site.expect_reads()?;
    define(site, Recursive::Accumulate, read.shape.elem)
}

pub(crate) fn smooth(site: &Site<'_>) -> Result<Definition, Diagnostic> {
    let ([read], weight) = (site.expect_reads()?, site.get::<f64>("weight")?);
    if weight <= 0.0 || weight > 1.0 {
        let help = "for a memory of about 64 tokens, write `weight = \"1/64\"`";
        return Err(site.argument_error("weight", "`weight` must be above 0 and at most 1", help));
    }
    define(site, Recursive::Smooth { weight: Number::Real(weight) }, floating(read.shape.elem))
}

fn define(site: &Site<'_>, recursive: Recursive, natural: Elem) -> Result<Definition, Diagnostic> {
    let (typing, axes) = (Typing::new(site, natural)?, &site.reads[0].shape.axes);
    let state = Shape { elem: typing.working(), axes: axes.clone() };
    Ok(typing.define(recursive, (1, axes), Interval::ANY, 4.0)?.read(1, 1).state(state))
}

impl Arithmetic for Recursive {
    fn run<S: Scalar>(&self, numbers: Numbers<'_, S>) {
        match *self {
            Recursive::Accumulate => scan(numbers, S::plus),
            Recursive::Smooth { weight } => {
                let weight = S::from_number(weight);
                scan(numbers, |y, x| y.plus(x.minus(y).times(weight)));
            }
        }
    }
}

fn scan<S: Scalar>(Numbers { reads, state, result, .. }: Numbers<'_, S>, step: impl Fn(S, S) -> S) {
    for (result, read) in result.chunks_mut(state.len()).zip(reads[0].numbers.chunks(state.len())) {
        for ((result, state), &x) in result.iter_mut().zip(&mut *state).zip(read) {
            *state = step(*state, x);
            *result = *state;
        }
    }
}
