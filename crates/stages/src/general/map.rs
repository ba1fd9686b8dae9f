//! One element in, one out: `cast`, `scale`, `clamp`, `conjugate`, `real`, `imag`, `power` and `magnitude`.

use retune_graph::{Definition, Diagnostic, Elem, Interval, Number, Signal, Site};

use super::numeric::{Arithmetic, Numbers, Typing, floating, parts};
use super::scalar::Scalar;

#[derive(Clone, Copy, Debug)]
enum Map {
    Cast,
    Scale { by: Number, plus: Option<Number> },
    Clamp { min: Option<Number>, max: Option<Number> },
    Conjugate,
    Part(usize),
    Power,
    Magnitude,
}

fn only<'a>(site: &'a Site<'_>) -> Result<&'a Signal, Diagnostic> {
    site.expect_reads().map(|[read]| read)
}

fn complex<'a>(site: &'a Site<'_>) -> Result<&'a Signal, Diagnostic> {
    let refusal =
        || site.read_error(0, format!("`{}` reads complex numbers", site.kind), "remove this stage");
    Some(only(site)?).filter(|read| read.shape.elem.is_complex()).ok_or_else(refusal)
}

fn define(site: &Site<'_>, map: Map, natural: Elem, exact: Interval) -> Result<Definition, Diagnostic> {
    Ok(Typing::new(site, natural)?.define(map, (1, &site.reads[0].shape.axes), exact, 1.0)?.read(1, 1))
}

pub(crate) fn cast(site: &Site<'_>) -> Result<Definition, Diagnostic> {
    let (read, elem) = (only(site)?, site.get::<Elem>("type")?);
    match read.shape.elem.is_complex() {
        false if elem.is_complex() => define(site, Map::Cast, elem, read.bounds.union(Interval::exactly(0))),
        _ => define(site, Map::Cast, read.shape.elem, read.bounds),
    }
}

pub(crate) fn scale(site: &Site<'_>) -> Result<Definition, Diagnostic> {
    let (read, by, plus) = (only(site)?, site.get::<Number>("by")?, site.optional::<Number>("plus")?);
    let (natural, exact) = match (by.whole(), plus.map_or(Some(0), Number::whole)) {
        (Some(by), Some(plus)) => {
            let product = read.bounds * Interval::exactly(by);
            let sum = if product.is_limited() { product + Interval::exactly(plus) } else { Interval::ANY };
            (read.shape.elem, if read.shape.elem.is_complex() { sum.union(product) } else { sum })
        }
        _ => (floating(read.shape.elem), Interval::ANY),
    };
    define(site, Map::Scale { by, plus }, natural, exact)
}

pub(crate) fn clamp(site: &Site<'_>) -> Result<Definition, Diagnostic> {
    let (read, min, max) = (only(site)?, site.optional::<Number>("min")?, site.optional::<Number>("max")?);
    let end = |end: Option<Number>, open| end.map_or(Some(open), Number::whole);
    let limits = end(min, Interval::ANY.min).zip(end(max, Interval::ANY.max));
    let crossed =
        limits.map_or(min.zip(max).is_some_and(|(min, max)| min.real() > max.real()), |(min, max)| min > max);
    if crossed || min.or(max).is_none() {
        return Err(site.argument_error(
            "min",
            "`clamp` needs a range",
            "give `min`, or a greater `max`, or both",
        ));
    }
    match limits {
        // With the limits drawn in to the result's own, they fit whatever type it is computed in.
        Some((low, high)) if !read.shape.elem.is_float() => {
            let exact = read.bounds.clamped(Interval::new(low, high));
            let (min, max) = (Some(Number::Whole(exact.min)), Some(Number::Whole(exact.max)));
            define(site, Map::Clamp { min, max }, read.shape.elem, exact)
        }
        _ => define(site, Map::Clamp { min, max }, floating(read.shape.elem), Interval::ANY),
    }
}

pub(crate) fn conjugate(site: &Site<'_>) -> Result<Definition, Diagnostic> {
    let read = complex(site)?;
    define(site, Map::Conjugate, read.shape.elem, read.bounds.union(-read.bounds))
}

/// `real` is part 0, and `imag` part 1.
pub(crate) fn part(site: &Site<'_>, part: usize) -> Result<Definition, Diagnostic> {
    let read = complex(site)?;
    define(site, Map::Part(part), read.shape.elem.real(), read.bounds)
}

pub(crate) fn power(site: &Site<'_>) -> Result<Definition, Diagnostic> {
    let read = only(site)?;
    let exact = read.bounds.squared().times(parts(read.shape.elem));
    define(site, Map::Power, read.shape.elem.real(), exact)
}

pub(crate) fn magnitude(site: &Site<'_>) -> Result<Definition, Diagnostic> {
    let Signal { shape, bounds } = only(site)?;
    match shape.elem.is_complex() {
        true => define(site, Map::Magnitude, floating(shape.elem).real(), Interval::ANY),
        false => define(site, Map::Magnitude, shape.elem, Interval::new(0, bounds.max.max((-*bounds).max))),
    }
}

impl Arithmetic for Map {
    fn run<S: Scalar>(&self, Numbers { reads, shape, result, .. }: Numbers<'_, S>) {
        let (read, complex) = (reads[0].numbers, reads[0].shape.elem.is_complex());
        let number = |number: Option<Number>, otherwise| number.map_or(otherwise, S::from_number);
        let power = |[re, im]: [S; 2]| re.times(re).plus(im.times(im));
        match *self {
            Map::Cast if complex == shape.elem.is_complex() => result.copy_from_slice(read),
            Map::Cast => each(read, result, |[x]| [x, S::ZERO]),
            Map::Scale { by, plus } => match (S::from_number(by), plus.map(S::from_number)) {
                (by, None) => each(read, result, |[x]| [x.times(by)]),
                (by, Some(plus)) if complex => {
                    each(read, result, |[re, im]| [re.times(by).plus(plus), im.times(by)])
                }
                (by, Some(plus)) => each(read, result, |[x]| [x.times(by).plus(plus)]),
            },
            Map::Clamp { min, max } => {
                let (min, max) = (number(min, S::LOWEST), number(max, S::HIGHEST));
                each(read, result, |[x]| [x.greater(min).lesser(max)]);
            }
            Map::Conjugate => each(read, result, |[re, im]| [re, im.negated()]),
            Map::Part(part) => each(read, result, |x: [S; 2]| [x[part]]),
            Map::Power if complex => each(read, result, |x| [power(x)]),
            Map::Power => each(read, result, |[x]| [x.times(x)]),
            Map::Magnitude if complex => each(read, result, |x| [power(x).root()]),
            Map::Magnitude => each(read, result, |[x]| [x.magnitude()]),
        }
    }
}

fn each<S: Copy, const I: usize, const O: usize>(
    read: &[S],
    result: &mut [S],
    map: impl Fn([S; I]) -> [S; O],
) {
    result.as_chunks_mut().0.iter_mut().zip(read.as_chunks().0).for_each(|(y, x)| *y = map(*x));
}
