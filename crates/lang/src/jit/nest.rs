//! The loops around a body: over firings and over each independent axis, with vectors along the innermost.

use cranelift_codegen::ir::condcodes::IntCC;
use cranelift_codegen::ir::types::{I8, I64};
use cranelift_codegen::ir::{Block, InstBuilder, Value};
use cranelift_frontend::FunctionBuilder;

use super::emitter::{Emitter, Place, UNALIGNED};
use super::poll::{Countdown, LoopBound, uncounted_work};
use super::variance::Variance;
use super::{Rates, WIDTH};
use crate::addressing::{Addressing, Shapes};
use crate::ir::{Body, Home, Step, any_step};

#[derive(Clone)]
pub struct Level {
    /// `None` for the firings, whose number is an argument.
    pub len: Option<usize>,
    /// Bytes, for each array.
    pub strides: Vec<usize>,
}

pub struct Nest<'a> {
    pub body: &'a Body,
    pub rates: &'a Rates,
    pub addressings: Vec<Addressing>,
    /// Outermost first.
    pub levels: Vec<Level>,
    /// Whether vectors run along the innermost level.
    pub has_vectors: bool,
    pub max_firings: u64,
}

/// Where the loops so far have got to.
#[derive(Clone)]
struct Cursor {
    pointers: Vec<Value>,
    firing: Value,
    firings: Value,
    fault: Block,
    countdown: Countdown,
}

impl<'a> Nest<'a> {
    /// For vectors of `width` lanes.
    pub fn new(
        body: &'a Body,
        shapes: &Shapes,
        independent: &[String],
        rates: &'a Rates,
        max_firings: u64,
        width: usize,
    ) -> Nest<'a> {
        let addressings =
            |width| body.arrays.iter().map(move |array| shapes.addressing(array, independent, width));
        let per_firing = body.arrays.iter().zip(addressings(1)).map(|(array, addressing)| match array.home {
            Home::Read(port) => addressing.strides[0] * rates.pops[port] as usize,
            Home::Write(port) => addressing.strides[0] * rates.pushes[port] as usize,
            _ => 0,
        });
        let loops_itself = any_step(&body.steps, &|step| matches!(step, Step::Firings(_)));
        let mut levels =
            Vec::from_iter((!loops_itself).then(|| Level { len: None, strides: per_firing.collect() }));
        for (axis, len) in shapes.lane_counts(independent).into_iter().enumerate().filter(|&(_, len)| len > 1)
        {
            let strides: Vec<usize> = addressings(1).map(|addressing| addressing.lanes[axis]).collect();
            let continues = |outer: &Level| outer.strides.iter().copied().eq(strides.iter().map(|s| s * len));
            let outer = levels.pop_if(|outer| outer.len.is_some() && continues(outer));
            levels.push(Level { len: Some(len * outer.and_then(|outer| outer.len).unwrap_or(1)), strides });
        }
        // Without state the firings are independent too, which serves streams of single numbers.
        let is_wide = |level: &Level| match level.len {
            Some(len) => len >= width,
            None => shapes.state.is_none() && (width == WIDTH || max_firings >= width as u64),
        };
        let along = levels.iter().rposition(is_wide).filter(|&along| !levels[along].scatters(body));
        if let Some(along) = along {
            levels[along..].rotate_left(1);
        }
        let addressings = addressings(if along.is_some() { width } else { 1 }).collect();
        Nest { body, rates, addressings, levels, has_vectors: along.is_some(), max_firings }
    }

    /// Whether the innermost level is that of the firings.
    pub fn spans_firings(&self) -> bool {
        self.levels.last().is_some_and(|level| level.len.is_none())
    }

    /// The nest for the lanes that whole vectors of `width` leave over, or `None` if there can be none.
    /// Local arrays keep their layout, of which fewer lanes are then used.
    pub fn remainder(mut self, width: usize) -> Option<Nest<'a>> {
        let innermost = self.levels.last_mut()?;
        innermost.len = innermost.len.map(|len| len % width);
        (innermost.len != Some(0)).then_some(self)
    }

    pub fn emit(&self, f: &mut FunctionBuilder<'_>) {
        let (entry, fault) = (f.create_block(), f.create_block());
        f.append_block_params_for_function_params(entry);
        f.switch_to_block(entry);
        let &[starts, firing, firings, poller] = f.block_params(entry) else { unreachable!() };
        let countdown = Countdown::start(f, poller, fault);
        let pointers = self.addressings.iter().enumerate().map(|(array, addressing)| {
            let start = f.ins().load(I64, UNALIGNED, starts, array as i32 * 8);
            f.ins().iadd_imm_s(start, addressing.offset as i64)
        });
        let cursor = Cursor { pointers: pointers.collect(), firing, firings, fault, countdown };
        self.level(f, 0, &cursor);

        let well = f.ins().iconst(I8, 1);
        f.ins().return_(&[well]);
        f.switch_to_block(fault);
        f.set_cold_block(fault);
        let failed = f.ins().iconst(I8, 0);
        f.ins().return_(&[failed]);
    }

    fn level(&self, f: &mut FunctionBuilder<'_>, depth: usize, cursor: &Cursor) {
        let Some(level) = self.levels.get(depth) else { return self.lanes(f, cursor, None) };
        let end = level.len.map_or(cursor.firings, |len| f.ins().iconst(I64, len as i64));
        let (mut start, bound) = (f.ins().iconst(I64, 0), self.bound(depth));
        if self.has_vectors && depth + 1 == self.levels.len() {
            let whole = f.ins().band_imm_s(end, -(WIDTH as i64));
            count(f, start, whole, WIDTH, |f, at| {
                cursor.countdown.count_turn(f, bound);
                let cursor = level.advance(f, cursor, at);
                self.lanes(f, &cursor, Some(level));
            });
            if level.len.is_some_and(|len| len % WIDTH == 0) {
                return;
            }
            start = whole;
        }
        count(f, start, end, 1, |f, at| {
            cursor.countdown.count_turn(f, bound);
            let cursor = level.advance(f, cursor, at);
            self.level(f, depth + 1, &cursor);
        });
    }

    fn bound(&self, depth: usize) -> LoopBound {
        let within = match depth + 1 < self.levels.len() {
            true => self.bound(depth + 1).uncounted_work(),
            false => uncounted_work(self.body, &self.body.steps),
        };
        LoopBound::new(self.levels[depth].len.map_or(self.max_firings as f64, |len| len as f64), within)
    }

    /// The body, for a vector of lanes along a level, or else for one lane.
    fn lanes(&self, f: &mut FunctionBuilder<'_>, cursor: &Cursor, along: Option<&Level>) {
        let strides = along.map_or(vec![0; self.addressings.len()], |level| level.lane_strides(self.body));
        let variance = Variance::of(self.body, &strides, along.is_some_and(|level| level.len.is_none()));
        let places = cursor.pointers.iter().zip(self.addressings.clone()).zip(strides);
        let places =
            places.map(|((&pointer, addressing), lane)| Place { pointer, addressing, lane }).collect();
        Emitter::new(
            f,
            self.body,
            variance,
            places,
            [cursor.firing, cursor.firings],
            cursor.fault,
            cursor.countdown,
        )
        .steps(&self.body.steps);
    }
}

impl Level {
    /// For a vector along this level.
    pub fn lane_strides(&self, body: &Body) -> Vec<usize> {
        let arrays = body.arrays.iter().zip(&self.strides);
        arrays
            .map(|(array, &stride)| if array.home == Home::Local { array.ty.scalar.bytes() } else { stride })
            .collect()
    }

    /// Whether lanes would store to elements of their own choosing, which is slower than not using vectors.
    fn scatters(&self, body: &Body) -> bool {
        let variance = Variance::of(body, &self.lane_strides(body), self.len.is_none());
        any_step(
            &body.steps,
            &|step| matches!(step, Step::Store(to) if to.index.iter().any(|reg| variance.regs[reg.0])),
        )
    }

    /// Moves the start of each array, and the number of the firing, on by so many turns.
    pub fn skip(&self, turns: usize, starts: &mut [*const u8], firing: &mut u64) {
        starts
            .iter_mut()
            .zip(&self.strides)
            .for_each(|(start, stride)| *start = start.wrapping_add(turns * stride));
        *firing += if self.len.is_none() { turns as u64 } else { 0 };
    }

    fn advance(&self, f: &mut FunctionBuilder<'_>, cursor: &Cursor, by: Value) -> Cursor {
        let pointers = cursor.pointers.iter().zip(&self.strides).map(|(&pointer, &stride)| {
            let bytes = f.ins().imul_imm_s(by, stride as i64);
            f.ins().iadd(pointer, bytes)
        });
        let pointers = pointers.collect();
        let firing = if self.len.is_none() { f.ins().iadd(cursor.firing, by) } else { cursor.firing };
        Cursor { pointers, firing, ..*cursor }
    }
}

/// Emits a loop that counts from `start` while below `end`, with its test at the bottom.
pub fn count<'f>(
    f: &mut FunctionBuilder<'f>,
    start: Value,
    end: Value,
    step: usize,
    body: impl FnOnce(&mut FunctionBuilder<'f>, Value),
) {
    let (top, after) = (f.create_block(), f.create_block());
    let at = f.append_block_param(top, I64);
    let any = f.ins().icmp(IntCC::SignedLessThan, start, end);
    f.ins().brif(any, top, &[start.into()], after, &[]);
    f.switch_to_block(top);
    body(f, at);
    let next = f.ins().iadd_imm_s(at, step as i64);
    let more = f.ins().icmp(IntCC::SignedLessThan, next, end);
    f.ins().brif(more, top, &[next.into()], after, &[]);
    f.switch_to_block(after);
}
