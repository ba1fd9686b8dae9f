//! Long reductions over time, done a part at a time: the [`Fold`]s of `sum`, `mean`, `max`, `min` and `decimate`.

use std::fmt::Debug;
use std::marker::PhantomData;

use retune_graph::{
    Axis, Definition, Elem, Fault, Firing, Fold, Number, Op, Parts, Shape, Terms, Tokens, TokensMut,
};

use super::numeric::{Array, parts, width};
use super::reduce::Reduce;
use super::scalar::Primitive;

/// How many numbers are converted at a time, to stay in cache.
const BATCH_NUMBERS: usize = 4096;

/// A reduction whose running values are of the type `S`, in which the whole firing would be computed.
#[derive(Clone, Debug)]
pub(super) struct Running<S> {
    reduce: Reduce,
    read: Shape,
    result: Shape,
    saturate: bool,
    /// Whether terms may be grouped. Floats are still taken a part at a time, but strictly in order.
    is_exact: bool,
    computed_in: PhantomData<S>,
}

impl<S: Primitive> Running<S> {
    pub fn new(reduce: Reduce, read: Shape, result: Shape, saturate: bool, is_exact: bool) -> Running<S> {
        Running { reduce, read, result, saturate, is_exact, computed_in: PhantomData }
    }

    /// The running values as plain bytes, since no element type holds a complex integer of 64 or 128 bits.
    fn values(&self) -> Shape {
        let bytes = Axis { name: ":byte".into(), len: parts(self.result.elem) * size_of::<S>() };
        Shape { elem: Elem::U8, axes: self.result.axes.iter().cloned().chain([bytes]).collect() }
    }

    fn define(&self, parts: Parts, step: Step, written: Shape) -> Definition {
        let axes = self.result.axes.iter().map(|axis| &axis.name);
        Definition::new(Stepper { running: self.clone(), parts, step }).write(1, written).independent(axes)
    }

    /// Takes `tokens` into `values`, which are shaped like `result`.
    fn take_in(&self, tokens: Tokens<'_>, result: &Shape, values: &mut [S]) {
        let batch = BATCH_NUMBERS.div_ceil(width(tokens.shape));
        let mut numbers = vec![S::ZERO; batch * width(tokens.shape)];
        for bytes in tokens.bytes.chunks(batch * tokens.shape.bytes()) {
            let numbers = &mut numbers[..bytes.len() / tokens.shape.elem.real().bytes()];
            S::load(tokens.shape.elem, bytes, numbers);
            self.reduce.take_in(&Array { shape: tokens.shape, numbers }, result, values);
        }
    }
}

impl<S: Primitive> Fold for Running<S> {
    fn partial(&self, parts: Parts) -> Option<Definition> {
        self.is_exact.then(|| self.define(parts, Step::Partial, self.values()))
    }

    fn total(&self, parts: Parts, terms: Terms) -> Definition {
        self.define(parts, Step::Total(terms), self.result.clone()).state(self.values())
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Partial,
    Total(Terms),
}

#[derive(Debug)]
struct Stepper<S> {
    running: Running<S>,
    parts: Parts,
    step: Step,
}

impl<S: Primitive> Op for Stepper<S> {
    fn fire(&self, firing: Firing<'_>) -> Result<(), Fault> {
        let (Running { reduce, result, saturate, .. }, read) = (&self.running, firing.reads[0]);
        let TokensMut { shape, bytes: written } = &mut firing.writes[0];
        // A plan may hand over a slice of the result.
        let result = Shape { elem: result.elem, axes: shape.axes[..result.axes.len()].to_vec() };
        let mut values = match &firing.state {
            Some(state) if !self.parts.is_first(firing.index) => bytemuck::pod_collect_to_vec(state.bytes),
            _ => vec![reduce.identity::<S>(); width(&result)],
        };
        if self.step == Step::Total(Terms::Partial) {
            let numbers = &bytemuck::pod_collect_to_vec(read.bytes);
            reduce.take_in(&Array { shape: &result, numbers }, &result, &mut values);
        } else {
            self.running.take_in(read, &result, &mut values);
        }
        let Some(state) = firing.state else {
            written.copy_from_slice(bytemuck::cast_slice(&values));
            return Ok(());
        };
        state.bytes.copy_from_slice(bytemuck::cast_slice(&values));
        if self.parts.is_last(firing.index) {
            let per_token = self.running.read.elements() / self.running.result.elements();
            let terms = i128::from(self.parts.window()) * per_token as i128;
            reduce.finish(&mut values, S::from_number(Number::Whole(terms)));
            S::store(&values, result.elem, *saturate, written);
        } else {
            written.fill(0);
        }
        Ok(())
    }

    fn seconds(&self) -> f64 {
        let Running { read, result, .. } = &self.running;
        let terms = match self.step {
            Step::Total(Terms::Partial) => width(result),
            _ => width(read) * self.parts.max_len() as usize,
        };
        2e-7 + (2.0 * terms as f64 + 4.0 * width(result) as f64) * size_of::<S>() as f64 * 0.075e-9
    }
}

/// `decimate`, which keeps token number `phase` of each window until the window ends.
#[derive(Clone, Debug)]
pub(super) struct Picking {
    pub shape: Shape,
    pub phase: u64,
}

impl Fold for Picking {
    fn partial(&self, parts: Parts) -> Option<Definition> {
        Some(self.define(parts, Step::Partial))
    }

    fn total(&self, parts: Parts, terms: Terms) -> Definition {
        self.define(parts, Step::Total(terms)).state(self.shape.clone())
    }
}

impl Picking {
    fn define(&self, parts: Parts, step: Step) -> Definition {
        let axes = self.shape.axes.iter().map(|axis| &axis.name);
        let op = Picker { picking: self.clone(), parts, step };
        Definition::new(op).write(1, self.shape.clone()).independent(axes)
    }
}

#[derive(Debug)]
struct Picker {
    picking: Picking,
    parts: Parts,
    step: Step,
}

impl Op for Picker {
    fn fire(&self, firing: Firing<'_>) -> Result<(), Fault> {
        let (Picker { parts, .. }, written) = (self, &mut *firing.writes[0].bytes);
        let wanted = firing.index / parts.count() * parts.window() + self.picking.phase;
        let picked = (parts.complete(wanted) == firing.index).then(|| {
            let is_picked = self.step == Step::Total(Terms::Partial);
            let place = if is_picked { 0 } else { wanted - parts.start(firing.index) };
            &firing.reads[0].bytes[place as usize * written.len()..][..written.len()]
        });
        let result = match firing.state {
            Some(state) => {
                picked.inspect(|token| state.bytes.copy_from_slice(token));
                parts.is_last(firing.index).then_some(&*state.bytes)
            }
            None => picked,
        };
        match result {
            Some(token) => written.copy_from_slice(token),
            None => written.fill(0),
        }
        Ok(())
    }

    fn seconds(&self) -> f64 {
        2e-8 + self.picking.shape.bytes() as f64 * 0.3e-9
    }
}
