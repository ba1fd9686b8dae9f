//! What all arithmetic stages share: the `type` and `overflow` arguments, the proof that results fit, and
//! the conversion of whole batches to and from the type that they are computed in.

use std::fmt::Debug;
use std::marker::PhantomData;
use std::sync::Arc;

use retune_graph::{
    Axis, Definition, Diagnostic, Elem, Fold, Formula, Interval, Shape, Signal, Signature, Site, Tokens,
};
use smallvec::SmallVec;

use super::bulk::{Bulk, BulkOp, Work};
use super::scalar::{Primitive, Scalar};
use super::trace;

/// Tokens as numbers, with the parts of a complex element side by side.
pub(super) struct Array<'a, S> {
    pub shape: &'a Shape,
    pub numbers: &'a [S],
}

/// Firings in a row of a stage with one write.
pub(super) struct Numbers<'a, S> {
    pub count: usize,
    pub reads: &'a [Array<'a, S>],
    pub tables: &'a [Array<'a, S>],
    pub state: &'a mut [S],
    pub shape: &'a Shape,
    /// It holds rubbish.
    pub result: &'a mut [S],
}

/// Each result must come from the same sequence of operations, whatever the batch and the slice.
pub(super) trait Arithmetic: Debug + Send + Sync + 'static {
    fn run<S: Scalar>(&self, numbers: Numbers<'_, S>);

    /// A way to do one long firing in short steps, for a stage that writes `result` and computes in `S`.
    fn fold<S: Primitive>(&self, _: &Typing<'_>, _result: &Shape) -> Option<Arc<dyn Fold>> {
        None
    }
}

/// The numbers in one element.
pub(super) fn parts(elem: Elem) -> usize {
    1 + usize::from(elem.is_complex())
}

/// The numbers in one token.
pub(super) fn width(shape: &Shape) -> usize {
    shape.elements() * parts(shape.elem)
}

/// The type with these parts, if there is one.
pub(super) fn made_of(real: Elem, complex: bool) -> Option<Elem> {
    Elem::ALL.into_iter().find(|elem| elem.real() == real && elem.is_complex() == complex)
}

/// `elem` if it is a float, or else its 32-bit counterpart.
pub(super) fn floating(elem: Elem) -> Elem {
    match elem {
        _ if elem.is_float() => elem,
        _ if elem.is_complex() => Elem::Cf32,
        _ => Elem::F32,
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Overflow {
    Saturate,
    Wrap,
}

/// The type that a stage writes, and how it computes.
pub(super) struct Typing<'a> {
    site: &'a Site<'a>,
    pub elem: Elem,
    /// `f32` or `f64`, unless the arithmetic is exact.
    pub float: Option<Elem>,
    overflow: Option<Overflow>,
}

impl<'a> Typing<'a> {
    /// `natural` is the type of the result unless the program asks for another.
    pub fn new(site: &'a Site<'a>, natural: Elem) -> Result<Typing<'a>, Diagnostic> {
        let elem = site.optional("type")?.unwrap_or(natural);
        if elem.is_complex() != natural.is_complex() {
            let (sort, help) = match natural.is_complex() {
                true => ("complex", "choose a complex type, or use `real`, `imag`, `power` or `magnitude`"),
                false => ("real", "choose a real type, and `cast` it afterwards if need be"),
            };
            return Err(site.argument_error(
                "type",
                format!("the result of `{}` is {sort}", site.name),
                help,
            ));
        }
        let involved = site.reads.iter().map(|read| read.shape.elem).chain([natural, elem]);
        let float = involved.filter(|elem| elem.is_float()).map(Elem::real).max_by_key(|elem| elem.bytes());
        // `overflow` lets a result have a type that it might not fit. No gain in speed was measured. Off so
        // that no integer overflows by accident. Turn it on where clipping or wrapping is what you mean.
        // journal/general-stages.md has the analysis of ranges, but no entry covers this: see
        // docs/programs.md.
        let overflow =
            site.choice("overflow", &[("saturate", Overflow::Saturate), ("wrap", Overflow::Wrap)])?;
        if overflow == Some(Overflow::Wrap) && float.is_some() {
            return Err(site.argument_error("overflow", "floats cannot wrap", "remove `overflow`"));
        }
        Ok(Typing { site, elem, float, overflow })
    }

    /// The type that holds a running result without rounding it.
    pub fn working(&self) -> Elem {
        self.float.and_then(|float| made_of(float, self.elem.is_complex())).unwrap_or(self.elem)
    }

    /// A stage that pushes `push` tokens with `axes`, independent along them all. `exact` bounds the true
    /// result on integers, and `steps` is the work for each number of it.
    pub fn define(
        &self,
        arithmetic: impl Arithmetic,
        (push, axes): (usize, &[Axis]),
        exact: Interval,
        steps: f64,
    ) -> Result<Definition, Diagnostic> {
        let signal =
            Signal { shape: Shape { elem: self.elem, axes: axes.to_vec() }, bounds: self.bounds(exact)? };
        let steps = (steps + 2.0) * push as f64 * width(&signal.shape) as f64;
        let all = self.site.reads.iter().fold(exact, |all, read| all.union(read.bounds));
        let definition = match self.float {
            Some(Elem::F32) => self.define_in::<f32>(arithmetic, &signal.shape, steps),
            Some(_) => self.define_in::<f64>(arithmetic, &signal.shape, 2.0 * steps),
            None if Interval::of(Elem::I32).contains(all) => {
                self.define_in::<i32>(arithmetic, &signal.shape, steps)
            }
            None if Interval::of(Elem::I64).contains(all) => {
                self.define_in::<i64>(arithmetic, &signal.shape, 2.0 * steps)
            }
            None => self.define_in::<i128>(arithmetic, &signal.shape, 8.0 * steps),
        };
        Ok(definition.write(push as u64, signal).independent(axes.iter().map(|axis| &axis.name)))
    }

    fn define_in<S: Primitive>(&self, arithmetic: impl Arithmetic, result: &Shape, steps: f64) -> Definition {
        let fold = arithmetic.fold::<S>(self, result);
        let converting = Converting { arithmetic, saturate: self.saturates(), computed_in: PhantomData::<S> };
        Definition { fold, ..Definition::new(BulkOp::new(converting, steps)) }
    }

    pub fn read(&self, read: usize) -> &Shape {
        &self.site.reads[read].shape
    }

    /// Whether results that do not fit are clamped as they are stored.
    pub fn saturates(&self) -> bool {
        self.float.is_some() || self.overflow == Some(Overflow::Saturate)
    }

    fn bounds(&self, exact: Interval) -> Result<Interval, Diagnostic> {
        let room = Interval::of(self.elem);
        match self.overflow {
            _ if self.float.is_some() => Ok(room),
            Some(Overflow::Wrap) if !room.contains(exact) => Ok(room),
            Some(Overflow::Saturate) if exact.is_limited() => Ok(exact.clamped(room)),
            _ => {
                let mut wider =
                    Elem::ALL.into_iter().filter(|elem| elem.is_complex() == self.elem.is_complex());
                let wider = wider.find(|&elem| elem.is_float() || Interval::of(elem).contains(exact));
                let lossy = if exact.is_limited() { "`overflow = \"saturate\"` or " } else { "" };
                let wider = wider.expect("floats hold anything");
                let help =
                    format!("add `type = \"{wider}\"`, or accept the loss with {lossy}`overflow = \"wrap\"`");
                self.site.fit(exact, self.elem, help)
            }
        }
    }
}

#[derive(Debug)]
struct Converting<A, S> {
    arithmetic: A,
    saturate: bool,
    computed_in: PhantomData<S>,
}

impl<A: Arithmetic, S: Primitive> Bulk for Converting<A, S> {
    fn scratch_per_number(&self) -> usize {
        size_of::<S>()
    }

    fn formula(&self, ports: &Signature) -> Option<Formula> {
        Some(trace::calculation(&self.arithmetic, ports, S::ELEM?, self.saturate))
    }

    fn run(&self, work: Work<'_, '_>) {
        let mut scratch = Scratch::<S>(bytemuck::cast_slice_mut(work.scratch));
        let write = &mut work.writes[0];
        let result = scratch.take(write.shape, write.bytes);
        let state = work.state.as_ref().map_or(&mut [][..], |state| scratch.load(state.shape, state.bytes));
        let reads = work.reads.iter().chain(work.tables);
        let arrays =
            reads.map(|&Tokens { shape, bytes }| Array { shape, numbers: scratch.load(shape, bytes) });
        let arrays: SmallVec<[_; 4]> = arrays.collect();
        let (reads, tables) = arrays.split_at(work.reads.len());
        self.arithmetic.run(Numbers { count: work.count, reads, tables, state, shape: write.shape, result });
        S::store(result, write.shape.elem, self.saturate, write.bytes);
        work.state.into_iter().for_each(|stored| S::store(state, stored.shape.elem, false, stored.bytes));
    }
}

struct Scratch<'a, S>(&'a mut [S]);

impl<'a, S: Primitive> Scratch<'a, S> {
    /// Room for the numbers in `bytes`.
    fn take(&mut self, shape: &Shape, bytes: &[u8]) -> &'a mut [S] {
        self.0.split_off_mut(..bytes.len() / shape.elem.real().bytes()).expect("the scratch has room")
    }

    fn load(&mut self, shape: &Shape, bytes: &[u8]) -> &'a mut [S] {
        let numbers = self.take(shape, bytes);
        S::load(shape.elem, bytes, numbers);
        numbers
    }
}
