//! The kernel of `fft` and `ifft`. It does the plain definition's butterflies, in an order that suits vectors and caches.
//!
//! A *line* is the points of one transform. Short lines go *abreast*, one in each lane. A long one is taken as a matrix,
//! as in the four-step FFT: the early rounds go down its columns, a corner turn follows, and so do the late rounds. Those
//! keep their own twiddles, so there is no step that multiplies by others. journal/fft.md has the measurements.

mod columns;
mod strips;

use std::sync::Arc;

use bytemuck::{cast_slice, cast_slice_mut};
use bytes::Bytes;
use retune_graph::{Batch, Elem, Fault, Kernel, Op, Recipe, Shape, Worker, gather};

use self::columns::Columns;
use self::strips::{Ends, Value, copy, place_rows, put_lines, take_lines, turn_corner};
use super::butterflies::{ByLane, by_lane};
use super::costs::KernelCosts;
use super::filter_bank::Points;
use super::recipe::downcast;
use super::scratch::{CACHE_LINE, Scratch};
use super::simd::Simd;
use crate::chain::Complex;
use crate::chain::fourier::{Fourier, convert};

/// A batch of so many points has made the cost of starting it negligible, and fits in a cache.
const BATCH_POINTS: usize = 4096;
/// A shorter line would not fill a square of the widest vectors.
const LEAST_ALONE: usize = 256;
/// Lines that lie side by side go abreast up to this length, beyond which their strip would leave the core's caches.
const MOST_ABREAST: usize = 4096;
/// Strips are moved together until they take this much of each row, since memory is slow to start on a new one.
const ROW_BYTES: usize = 256;

#[derive(Clone)]
pub struct Transforms<S> {
    simd: S,
    costs: KernelCosts,
    op: Arc<dyn Op>,
    elem: Elem,
    /// In the slice of each token.
    elements: usize,
    points: usize,
    /// From one point of a line to the next. So many lines lie side by side, and make up a *block*.
    stride: usize,
    /// The rows of the early rounds, which are all the points if lines go abreast.
    early_rows: usize,
}

struct Room<'a, S: Simd> {
    gathered: &'a mut [u8],
    converted: &'a mut [Complex<f32>],
    /// Lines that do not lie as the vectors need them are copied here.
    staged: &'a mut [Value],
    strips: &'a mut [Points<S>],
    /// A whole line between its early and its late rounds.
    turned: &'a mut [Points<S>],
}

impl<S: Simd> Transforms<S> {
    pub fn new(simd: S, costs: KernelCosts, op: Arc<dyn Op>, read: &Shape) -> Self {
        let fourier = downcast::<Fourier>(&*op).expect("the stage is a transform");
        let (points, stride) = (fourier.points, fourier.stride(read));
        let is_abreast = points < LEAST_ALONE || (stride >= S::LANES && points <= MOST_ABREAST);
        let early_rows = if is_abreast { points } else { 1 << points.ilog2().div_ceil(2) };
        Transforms { simd, costs, op, elem: read.elem, elements: read.elements(), points, stride, early_rows }
    }

    fn op(&self) -> &Fourier {
        downcast(&*self.op).expect("the stage is a transform")
    }

    fn is_abreast(&self) -> bool {
        self.early_rows == self.points
    }

    fn late_rows(&self) -> usize {
        self.points / self.early_rows
    }

    /// How many strips are moved together, of so many columns.
    fn width(columns: usize) -> usize {
        (ROW_BYTES / size_of::<Points<S>>()).min(columns / S::LANES).max(1)
    }

    /// How many long lines are copied out of a block together, so that each cache line is read once.
    fn staged_lines(&self) -> usize {
        self.stride.min(CACHE_LINE / size_of::<Value>())
    }

    fn carve<'a>(&self, firings: u64, scratch: &mut Scratch<'a>) -> Room<'a, S> {
        let elements = self.elements.saturating_mul(firings as usize);
        let (lines, columns, turned) = match self.is_abreast() {
            true => (S::LANES, self.stride, 0),
            false => (if self.stride == 1 { 0 } else { self.staged_lines() }, self.early_rows, self.points),
        };
        Room {
            gathered: scratch.take(elements.saturating_mul(self.elem.bytes())),
            converted: scratch.take(if self.elem == Elem::Cf32 { 0 } else { elements }),
            staged: scratch.take(lines * self.points),
            strips: scratch.take(Self::width(columns) * self.early_rows),
            turned: scratch.take(turned / S::LANES),
        }
    }
}

impl<S: Simd> Recipe for Transforms<S> {
    fn stages(&self) -> usize {
        1
    }

    fn seconds(&self) -> f64 {
        let copies = if self.stride > 1 && self.stride < S::LANES { 1.5 } else { 0.0 };
        self.elements as f64 * (self.op().nanoseconds() * (0.5 + 0.5 * self.costs.float) + copies) * 1e-9
    }

    fn best_batch(&self) -> u64 {
        BATCH_POINTS.div_ceil(self.elements) as u64
    }

    fn scratch_bytes(&self, firings: u64) -> usize {
        Scratch::measure(|scratch| self.carve(firings, scratch))
    }

    fn resident_bytes(&self) -> usize {
        let [early, late] =
            [self.early_rows, self.late_rows()].map(|rows| Columns::new(rows).twiddle_count());
        (self.points / 2 + early + late * self.early_rows) * size_of::<Value>()
    }

    fn build(&self, _: &[Bytes]) -> Box<dyn Kernel> {
        let (op, [early, late]) = (self.op(), [self.early_rows, self.late_rows()].map(Columns::new));
        let mut late_twiddles = Vec::with_capacity(late.twiddle_count() * early.rows / S::LANES);
        for first in (0..early.rows).step_by(S::LANES) {
            let of = |(k, half): (usize, usize)| {
                ByLane(by_lane::<S>(|lane| op.twiddle(k * early.rows + first + lane, half * early.rows)))
            };
            late_twiddles.extend(late.twiddles().map(of));
        }
        Box::new(Built {
            recipe: self.clone(),
            ends: Ends { simd: self.simd, inverse_scale: op.is_inverse.then_some(1.0 / self.points as f32) },
            early_twiddles: early.twiddles().map(|(k, half)| op.twiddle(k, half)).collect(),
            late_twiddles,
            early,
            late,
        })
    }
}

struct Built<S: Simd> {
    recipe: Transforms<S>,
    ends: Ends<S>,
    early: Columns,
    late: Columns,
    early_twiddles: Vec<Complex<f32>>,
    /// For each strip in turn.
    late_twiddles: Vec<ByLane<S>>,
}

impl<S: Simd> Kernel for Built<S> {
    fn run(&self, batch: Batch<'_>) -> Result<(), Fault> {
        let (recipe, window) = (&self.recipe, &batch.reads[0]);
        let mut room =
            recipe.carve(batch.firings.end - batch.firings.start, &mut Scratch::new(batch.scratch));
        let (gathered, converted) = (std::mem::take(&mut room.gathered), std::mem::take(&mut room.converted));
        let stretch = window.parts.iter().find_map(|part| part.stretch(&window.name));
        let mut bytes = stretch.as_deref().unwrap_or_else(|| {
            gather(window.parts, &window.name, gathered);
            gathered
        });
        if recipe.elem != Elem::Cf32 {
            convert(recipe.elem, bytes, converted);
            bytes = cast_slice(converted);
        }
        let (from, to) = (cast_slice(bytes), cast_slice_mut(batch.writes[0]));
        match recipe.is_abreast() {
            true => self.abreast(from, to, &mut room, batch.worker),
            false => self.one_by_one(from, to, &mut room, batch.worker),
        }
        Ok(())
    }
}

impl<S: Simd> Built<S> {
    fn abreast(&self, from: &[Value], to: &mut [Value], room: &mut Room<S>, worker: &dyn Worker) {
        let Transforms { simd, points, stride, .. } = self.recipe;
        let (lines, mut line) = (from.len() / points, 0);
        let start = |line: usize| line / stride * stride * points + line % stride;
        let rounds = |strips: &mut [Points<S>]| {
            strips.chunks_mut(points).for_each(|strip| self.early.begin(simd, strip, &self.early_twiddles))
        };
        let mut polled = 0;
        while line < lines {
            if (line - polled) * points >= BATCH_POINTS {
                polled = line;
                if worker.is_abandoned() {
                    return;
                }
            }
            let (at, beside) = (start(line), stride - line % stride);
            if beside >= S::LANES {
                let strips = &mut room.strips[..Transforms::<S>::width(beside) * points];
                self.ends.load_columns(&from[at..], stride, &self.early.places, strips);
                rounds(strips);
                self.ends.store_columns(strips, points, &mut to[at..], stride);
                line += strips.len() / points * S::LANES;
                continue;
            }
            let (strip, count) = (&mut room.strips[..points], S::LANES.min(lines - line));
            if stride == 1 && points >= S::LANES && count == S::LANES {
                self.ends.load_lines(&from[at..], &self.early.places, strip);
                rounds(strip);
                self.ends.store_lines(strip, &mut to[at..]);
            } else {
                let staged = &mut *room.staged;
                // Rubbish in the lanes that are left over could be subnormal, and slow.
                if count < S::LANES {
                    staged.fill(Value::default());
                }
                for lane in 0..count {
                    copy(&from[start(line + lane)..], stride, &mut staged[lane..], S::LANES, points);
                }
                self.ends.load_columns(staged, S::LANES, &self.early.places, strip);
                rounds(strip);
                self.ends.store_columns(strip, points, staged, S::LANES);
                for lane in 0..count {
                    copy(&staged[lane..], S::LANES, &mut to[start(line + lane)..], stride, points);
                }
            }
            line += count;
        }
    }

    fn one_by_one(&self, from: &[Value], to: &mut [Value], room: &mut Room<S>, worker: &dyn Worker) {
        let Transforms { simd, points, stride, .. } = self.recipe;
        let Room { staged, strips, turned, .. } = room;
        for (from, to) in from.chunks(points * stride).zip(to.chunks_mut(points * stride)) {
            if stride == 1 {
                self.early_rounds(from, strips, turned);
                self.late_rounds(turned, strips, to);
                if worker.is_abandoned() {
                    return;
                }
                continue;
            }
            for first in (0..stride).step_by(self.recipe.staged_lines()) {
                let staged = &mut staged[..self.recipe.staged_lines().min(stride - first) * points];
                take_lines(simd, &from[first..], stride, points, staged);
                for line in staged.chunks_mut(points) {
                    self.early_rounds(line, strips, turned);
                    self.late_rounds(turned, strips, line);
                    if worker.is_abandoned() {
                        return;
                    }
                }
                put_lines(simd, staged, points, &mut to[first..], stride);
            }
        }
    }

    fn early_rounds(&self, line: &[Value], strips: &mut [Points<S>], turned: &mut [Points<S>]) {
        let (simd, rows, columns) = (self.recipe.simd, self.early.rows, self.late.rows);
        let width = Transforms::<S>::width(columns);
        let strips = &mut strips[..width * rows];
        for first in (0..columns).step_by(width * S::LANES) {
            self.ends.load_columns(&line[first..], columns, &self.early.places, strips);
            for (index, strip) in strips.chunks_mut(rows).enumerate() {
                self.early.begin(simd, strip, &self.early_twiddles);
                turn_corner(simd, strip, &mut turned[first + index * S::LANES..], columns);
            }
        }
    }

    fn late_rounds(&self, turned: &[Points<S>], strips: &mut [Points<S>], line: &mut [Value]) {
        let (simd, rows, columns) = (self.recipe.simd, self.late.rows, self.early.rows);
        let (width, count) = (Transforms::<S>::width(columns), self.late.twiddle_count());
        let strips = &mut strips[..width * rows];
        for first in (0..columns / S::LANES).step_by(width) {
            for (index, strip) in (first..).zip(strips.chunks_mut(rows)) {
                place_rows(simd, &turned[index * rows..], &self.late.places, strip);
                self.late.finish(simd, strip, &self.late_twiddles[index * count..]);
            }
            self.ends.store_columns(strips, rows, &mut line[first * S::LANES..], columns);
        }
    }
}
