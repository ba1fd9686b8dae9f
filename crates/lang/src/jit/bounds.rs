//! Checks that a body stays within the tokens, tables and state that it is to be compiled for.
//!
//! Machine code tests no address. Each index is known to lie within its array's dimensions, so what remains is that those
//! dimensions, and the lanes, lie within the shapes. The checker sees to that already. This second look is there so that a
//! case which it misses is refused, and corrupts no memory.

use std::fmt;

use retune_graph::Shape;

use super::Rates;
use crate::addressing::Shapes;
use crate::ir::{Array, Body, Home};

/// An array that a compiled loop would overrun.
#[derive(Debug)]
pub struct Misfit(Home);

impl fmt::Display for Misfit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("it was not compiled, because it would reach outside ")?;
        match self.0 {
            Home::Read(port) => write!(f, "its read number {port}"),
            Home::Write(port) => write!(f, "its write number {port}"),
            Home::Table(port) => write!(f, "its table number {port}"),
            Home::State(_) => f.write_str("its state"),
            Home::Local | Home::Constant(_) => f.write_str("one of its lists"),
        }
    }
}

pub fn check(body: &Body, shapes: &Shapes, independent: &[String], rates: &Rates) -> Result<(), Misfit> {
    let lanes =
        Lanes { names: independent, first_write: shapes.writes.first().ok_or(Misfit(Home::Write(0)))? };
    if !lanes.are_all_in(lanes.first_write) {
        return Err(Misfit(Home::Write(0)));
    }
    let fits = |array: &Array| {
        let in_stream = |shape: Option<&Shape>, tokens: Option<&u64>| {
            let (time, dims) = array.dims.split_first()?;
            Some(*time as u64 <= *tokens? && lanes.fit(array, dims, shape?))
        };
        let numbers = array.elements() * array.ty.parts();
        Some(match &array.home {
            &Home::Read(port) => in_stream(shapes.reads.get(port), rates.peeks.get(port))?,
            &Home::Write(port) => {
                in_stream(shapes.writes.get(port), rates.spans.get(port))?
                    && lanes.are_all_in(&shapes.writes[port])
            }
            &Home::Table(port) => lanes.fit(array, &array.dims, shapes.tables.get(port)?),
            Home::State(first) => {
                let state = shapes.state.as_ref()?;
                lanes.are_all_in(state)
                    && matches!(lanes.seen(state)?[..], [slots] if first + numbers <= slots)
                    && array.ty.scalar.bytes() <= state.elem.bytes()
            }
            // Its room follows from its own dimensions.
            Home::Local => true,
            Home::Constant(contents) => numbers * size_of::<u64>() <= contents.len(),
        })
    };
    match body.arrays.iter().find(|array| fits(array) != Some(true)) {
        Some(array) => Err(Misfit(array.home.clone())),
        None => Ok(()),
    }
}

/// The independent axes. The loop takes their lengths from the first write.
struct Lanes<'a> {
    names: &'a [String],
    first_write: &'a Shape,
}

impl Lanes<'_> {
    fn are_all_in(&self, shape: &Shape) -> bool {
        self.names.iter().all(|name| shape.axis(name).is_some())
    }

    /// The lengths that one lane sees. `None` if an independent axis has another length than the loop's.
    fn seen(&self, shape: &Shape) -> Option<Vec<usize>> {
        let (lanes, others): (Vec<_>, Vec<_>) =
            shape.axes.iter().partition(|axis| self.names.contains(&axis.name));
        let are_alike = lanes.iter().all(|axis| self.first_write.axes.contains(axis));
        are_alike.then(|| others.iter().map(|axis| axis.len).collect())
    }

    /// Whether `dims` of the array's elements are just what each lane has of a token. An element may be narrower than the
    /// token's, as a state variable is in its slot.
    fn fit(&self, array: &Array, dims: &[usize], token: &Shape) -> bool {
        array.ty.scalar.bytes() * array.ty.parts() <= token.elem.bytes()
            && self.seen(token).is_some_and(|it| it == dims)
    }
}

#[cfg(test)]
mod tests {
    use retune_graph::Elem;

    use super::super::{Calls, Code};
    use super::*;
    use crate::ir::Type;

    fn token(lanes: usize, inner: usize) -> Shape {
        Shape::new(Elem::F32, &[("lane", lanes), ("inner", inner)])
    }

    /// Compiles a body with an array of each home, after `spoil` has changed what it is compiled for.
    fn compile(spoil: fn(&mut Shapes, &mut Rates)) -> Result<Code, Misfit> {
        let array = |home, dims: &[usize]| Array { home, ty: Type::of(Elem::F32), dims: dims.into() };
        let arrays = vec![
            array(Home::Read(0), &[2, 3]),
            array(Home::Write(0), &[1, 3]),
            array(Home::Write(1), &[2, 3]),
            array(Home::Table(0), &[3]),
            array(Home::State(1), &[3]),
        ];
        let mut shapes = Shapes {
            reads: vec![token(16, 3)],
            writes: vec![token(16, 3); 2],
            tables: vec![token(16, 3)],
            state: Some(Shape::new(Elem::U32, &[("slot", 4), ("lane", 16)])),
        };
        let mut rates = Rates { pops: vec![1], peeks: vec![2], pushes: vec![1, 2], spans: vec![1, 2] };
        spoil(&mut shapes, &mut rates);
        let (body, calls) = (Body { arrays, ..Body::default() }, Calls { max_firings: 1, are_whole: false });
        Code::compile(&body, &shapes, &["lane".into()], &rates, calls)
    }

    #[test]
    fn a_body_that_would_overrun_any_port_is_not_compiled() {
        assert!(compile(|_, _| {}).is_ok());
        let cases: [fn(&mut Shapes, &mut Rates); 12] = [
            |shapes, _| shapes.reads[0] = token(1, 3),
            |shapes, _| shapes.reads[0] = token(16, 2),
            |shapes, _| shapes.reads[0].elem = Elem::U8,
            |shapes, _| shapes.writes[0] = token(17, 3),
            |shapes, _| shapes.writes[1] = token(1, 3),
            |shapes, _| shapes.writes[1] = Shape::new(Elem::F32, &[("inner", 3)]),
            |shapes, _| shapes.tables[0] = token(15, 3),
            |shapes, _| shapes.state = Some(Shape::new(Elem::U32, &[("slot", 3), ("lane", 16)])),
            |shapes, _| shapes.state = Some(Shape::new(Elem::U32, &[("slot", 4), ("lane", 1)])),
            |shapes, _| shapes.state = Some(Shape::new(Elem::U16, &[("slot", 4), ("lane", 16)])),
            |_, rates| rates.peeks[0] = 1,
            |_, rates| rates.spans[1] = 1,
        ];
        for (case, spoil) in cases.into_iter().enumerate() {
            assert!(compile(spoil).is_err(), "case {case}");
        }
    }
}
