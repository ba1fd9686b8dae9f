//! Element by element across streams: `add`, `subtract`, `multiply`, `divide`, `maximum` and `minimum`;
//! and `gain`, which multiplies by a table.

use retune_graph::{Definition, Diagnostic, Elem, Interval, Shape, Site};

use super::axes::Pairing;
use super::numeric::{Arithmetic, Array, Numbers, Typing, floating, parts, width};
use super::scalar::{Primitive, Scalar};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Combine {
    Add,
    Subtract,
    Multiply,
    Divide,
    Maximum,
    Minimum,
}

use Combine::*;

impl Combine {
    pub fn define(self, site: &Site<'_>) -> Result<Definition, Diagnostic> {
        if site.reads.len() < 2 {
            site.expect_reads::<2>()?;
        }
        let shape = self.result(site)?;
        let typing = Typing::new(site, if self == Divide { floating(shape.elem) } else { shape.elem })?;
        let operands = site.reads.iter().map(|read| (read.bounds, read.shape.elem.is_complex()));
        let (exact, _) =
            operands.reduce(|a, b| (self.bounds(a.0, b.0, a.1 && b.1), a.1 || b.1)).expect("two reads");
        let definition = typing.define(self, (1, &shape.axes), exact, 2.0 * site.reads.len() as f64)?;
        Ok(site.reads.iter().fold(definition, |definition, _| definition.read(1, 1)))
    }

    /// The shape of the read with most axes. The others are repeated along the axes that they lack.
    fn result(self, site: &Site<'_>) -> Result<Shape, Diagnostic> {
        let shapes = || site.reads.iter().map(|read| &read.shape).enumerate();
        let (widest, result) = shapes().rev().max_by_key(|(_, shape)| shape.axes.len()).expect("a read");
        let complex = shapes().find(|(_, shape)| shape.elem.is_complex());
        let (typical, elem) =
            complex.map_or((0, site.reads[0].shape.elem), |(read, shape)| (read, shape.elem));
        let converted = site.optional::<Elem>("type")?.is_some();
        for (read, shape) in shapes() {
            if !shape.axes.iter().all(|axis| result.axes.contains(axis)) {
                let help = "an axis must have one length in all, and one of them must have every axis; \
                            `select`, `sum` and `reshape` change axes";
                return Err(site.mismatch(widest, read, help));
            }
            if shape.elem.is_complex() && (matches!(self, Maximum | Minimum) || self == Divide && read > 0) {
                let help = "take its `real`, `power` or `magnitude` first";
                return Err(site.read_error(read, format!("`{}` needs this to be real", site.kind), help));
            }
            if shape.elem.is_complex() != elem.is_complex() && matches!(self, Add | Subtract) {
                return Err(site.mismatch(typical, read, format!("make it complex with a `cast` to {elem}")));
            }
            if shape.elem.real() != elem.real() && !converted {
                return Err(site.mismatch(typical, read, "`cast` one of them, or give the result's `type`"));
            }
        }
        Ok(Shape { elem, axes: result.axes.clone() })
    }

    fn bounds(self, a: Interval, b: Interval, both_complex: bool) -> Interval {
        match self {
            _ if !(a.is_limited() && b.is_limited()) => Interval::ANY,
            Add => a + b,
            Subtract => a - b,
            Multiply if both_complex => a.complex_product(b),
            Multiply => a * b,
            Divide => Interval::ANY,
            Maximum => Interval::new(a.min.max(b.min), a.max.max(b.max)),
            Minimum => Interval::new(a.min.min(b.min), a.max.min(b.max)),
        }
    }
}

/// Multiplies by a table that has the shape of a token, and that is all ones by default.
pub(crate) fn gain(site: &Site<'_>) -> Result<Definition, Diagnostic> {
    let [read] = site.expect_reads()?;
    let typing = Typing::new(site, read.shape.elem)?;
    let table = Shape {
        elem: if typing.float.is_some() { typing.working() } else { read.shape.elem },
        ..read.shape.clone()
    };
    let exact = Multiply.bounds(read.bounds, Interval::of(table.elem), table.elem.is_complex());
    let definition = typing.define(Multiply, (1, &table.axes), exact, 4.0)?.read(1, 1);
    Ok(definition.table("gains", table.clone()).default_contents(move || {
        let mut one = vec![0; table.elem.bytes()];
        f64::store(&[1.0], table.elem, true, &mut one);
        one.repeat(table.elements())
    }))
}

impl Arithmetic for Combine {
    fn run<S: Scalar>(&self, Numbers { reads, tables, shape, result, .. }: Numbers<'_, S>) {
        let mut operands = reads.iter().chain(tables);
        let first = operands.next().expect("a read");
        // Until a complex operand comes, a complex result has the real value in both parts.
        let mut complex = first.shape.elem.is_complex();
        each_number(result, shape, first, |_, x| x);
        for operand in operands {
            match (self, operand.shape.elem.is_complex()) {
                (Multiply, true) if complex => {
                    each_element::<S, 2, 2>(result, shape, operand, S::complex_times)
                }
                (Multiply, _) => each_number(result, shape, operand, S::times),
                (Add, _) => each_number(result, shape, operand, S::plus),
                (Subtract, _) => each_number(result, shape, operand, S::minus),
                (Divide, _) => each_number(result, shape, operand, S::over),
                (Maximum, _) => each_number(result, shape, operand, S::greater),
                (Minimum, _) => each_number(result, shape, operand, S::lesser),
            }
            complex |= operand.shape.elem.is_complex();
        }
    }
}

/// A real operand applies to both parts of a complex result.
fn each_number<S: Scalar>(
    result: &mut [S],
    shape: &Shape,
    operand: &Array<'_, S>,
    apply: impl Fn(S, S) -> S,
) {
    match (parts(shape.elem), parts(operand.shape.elem)) {
        (1, _) => each_element(result, shape, operand, |[y], [x]| [apply(y, x)]),
        (_, 1) => each_element(result, shape, operand, |[re, im], [x]| [apply(re, x), apply(im, x)]),
        _ => each_element(result, shape, operand, |[re, im], [x, y]| [apply(re, x), apply(im, y)]),
    }
}

fn each_element<S: Scalar, const R: usize, const O: usize>(
    result: &mut [S],
    shape: &Shape,
    operand: &Array<'_, S>,
    apply: impl Fn([S; R], [S; O]) -> [S; R],
) {
    if shape.axes == operand.shape.axes {
        // A table is one token, which applies to all.
        for result in result.as_chunks_mut::<R>().0.chunks_mut(operand.numbers.len() / O) {
            result.iter_mut().zip(operand.numbers.as_chunks().0).for_each(|(y, x)| *y = apply(*y, *x));
        }
        return;
    }
    let pairing = Pairing::new(shape, operand.shape);
    for (result, operand) in result.chunks_mut(width(shape)).zip(operand.numbers.chunks(width(operand.shape)))
    {
        let (result, operand) = (result.as_chunks_mut::<R>().0, operand.as_chunks::<O>().0);
        pairing.walk(|y, x| result[y] = apply(result[y], operand[x]));
    }
}
