//! Moves points between tokens, where their two parts lie side by side, and strips, where each part fills a vector.

use bytemuck::{bytes_of, cast, cast_slice, cast_slice_mut, pod_read_unaligned};

use crate::chain::kernels::filter_bank::Points;
use crate::chain::kernels::prefetch::draw_in;
use crate::chain::kernels::scratch::CACHE_LINE;
use crate::chain::kernels::simd::Simd;

/// A `cf32` with any alignment.
pub type Value = [u8; 8];

/// Rows that are this many values apart or more are too far for the processor to foresee.
const FAR: usize = 256;
/// How many of those rows are asked for in advance.
const AHEAD: usize = 8;
/// The points of each line that are copied before the next line's, while their cache lines are near.
const RUN: usize = 128;
const MOST_LANES: usize = 16;

/// The two ends of a transform, where the inverse swaps the parts, and at last scales them.
#[derive(Clone, Copy)]
pub struct Ends<S> {
    pub simd: S,
    /// `None` for the forward transform.
    pub inverse_scale: Option<f32>,
}

impl<S: Simd> Ends<S> {
    #[inline(always)]
    fn read(self, values: &[Value]) -> Points<S> {
        let [re, im] = self.simd.unzip(pod_read_unaligned(values[..S::LANES].as_flattened()));
        if self.inverse_scale.is_some() { [im, re] } else { [re, im] }
    }

    #[inline(always)]
    fn write(self, [re, im]: Points<S>, values: &mut [Value]) {
        let simd = self.simd;
        let [re, im] = match self.inverse_scale {
            Some(scale) => [simd.mul(im, simd.splat(scale)), simd.mul(re, simd.splat(scale))],
            None => [re, im],
        };
        let zipped = simd.zip(cast([simd.one_nan(re), simd.one_nan(im)]));
        values[..S::LANES].as_flattened_mut().copy_from_slice(bytes_of(&zipped));
    }

    /// Fills strips that lie side by side in `from`, whose rows are `stride` values apart. Each row goes to its place.
    pub fn load_columns(self, from: &[Value], stride: usize, places: &[usize], strips: &mut [Points<S>]) {
        let (rows, width) = (places.len(), strips.len() >> places.len().ilog2());
        self.simd.enter(
            #[inline(always)]
            move || {
                for (row, &to) in places.iter().enumerate() {
                    let values = &from[row * stride..][..width * S::LANES];
                    ask_ahead(values, stride);
                    for (strip, values) in values.chunks_exact(S::LANES).enumerate() {
                        strips[strip * rows + to] = self.read(values);
                    }
                }
            },
        )
    }

    /// The way back, with the rows in order.
    pub fn store_columns(self, strips: &[Points<S>], rows: usize, to: &mut [Value], stride: usize) {
        let width = strips.len() >> rows.ilog2();
        self.simd.enter(
            #[inline(always)]
            move || {
                for row in 0..rows {
                    let values = &mut to[row * stride..][..width * S::LANES];
                    ask_ahead(values, stride);
                    for (strip, values) in values.chunks_exact_mut(S::LANES).enumerate() {
                        self.write(strips[strip * rows + row], values);
                    }
                }
            },
        )
    }

    /// Gives each lane of `strip` one of the lines that follow each other in `from`. Each row goes to its place.
    pub fn load_lines(self, from: &[Value], places: &[usize], strip: &mut [Points<S>]) {
        let rows = strip.len();
        self.simd.enter(
            #[inline(always)]
            move || {
                for (first, places) in (0..).step_by(S::LANES).zip(places.chunks_exact(S::LANES)) {
                    let mut tile = [[self.simd.splat(0.0); 2]; MOST_LANES];
                    for (lane, points) in tile[..S::LANES].iter_mut().enumerate() {
                        *points = self.read(&from[lane * rows + first..]);
                    }
                    transpose(self.simd, &tile, |row, part, x| strip[places[row]][part] = x);
                }
            },
        )
    }

    /// The way back, with the rows in order.
    pub fn store_lines(self, strip: &[Points<S>], to: &mut [Value]) {
        self.simd.enter(
            #[inline(always)]
            move || {
                for first in (0..strip.len()).step_by(S::LANES) {
                    let mut tile = [[self.simd.splat(0.0); 2]; MOST_LANES];
                    transpose(self.simd, &strip[first..], |lane, part, x| tile[lane][part] = x);
                    for (lane, &points) in tile[..S::LANES].iter().enumerate() {
                        self.write(points, &mut to[lane * strip.len() + first..]);
                    }
                }
            },
        )
    }
}

/// Turns each square of `strip` on its side, and puts it in a strip of its own: the first at the start of `to`, and each
/// next one `rows` further on.
pub fn turn_corner<S: Simd>(simd: S, strip: &[Points<S>], to: &mut [Points<S>], rows: usize) {
    simd.enter(
        #[inline(always)]
        move || {
            for (tile, to) in strip.chunks_exact(S::LANES).zip(to.chunks_mut(rows)) {
                let to = &mut to[..S::LANES];
                transpose(simd, tile, |row, part, x| to[row][part] = x);
            }
        },
    )
}

/// Copies a strip, with its rows in their places.
pub fn place_rows<S: Simd>(simd: S, from: &[Points<S>], places: &[usize], to: &mut [Points<S>]) {
    simd.enter(
        #[inline(always)]
        move || {
            for (&points, &place) in from.iter().zip(places) {
                to[place] = points;
            }
        },
    )
}

/// Fills `lines`, of so many `points` each, with the first of those that lie side by side in `from`.
pub fn take_lines<S: Simd>(simd: S, from: &[Value], stride: usize, points: usize, lines: &mut [Value]) {
    // Two polarisations are so common that they get a loop which the compiler can vectorise.
    if stride == 2 {
        let (pairs, (first, second)) = (cast_slice::<_, [Value; 2]>(from), lines.split_at_mut(points));
        return simd.enter(
            #[inline(always)]
            move || {
                pairs.iter().zip(first).zip(second).for_each(|((pair, a), b)| (*a, *b) = (pair[0], pair[1]))
            },
        );
    }
    for at in (0..points).step_by(RUN) {
        for (index, line) in lines.chunks_mut(points).enumerate() {
            copy(&from[at * stride + index..], stride, &mut line[at..], 1, RUN);
        }
    }
}

/// The way back.
pub fn put_lines<S: Simd>(simd: S, lines: &[Value], points: usize, to: &mut [Value], stride: usize) {
    if stride == 2 {
        let (pairs, (first, second)) = (cast_slice_mut::<_, [Value; 2]>(to), lines.split_at(points));
        return simd.enter(
            #[inline(always)]
            move || {
                pairs
                    .iter_mut()
                    .zip(first)
                    .zip(second)
                    .for_each(|((pair, a), b)| (pair[0], pair[1]) = (*a, *b))
            },
        );
    }
    for at in (0..points).step_by(RUN) {
        for (index, line) in lines.chunks(points).enumerate() {
            copy(&line[at..], 1, &mut to[at * stride + index..], stride, RUN);
        }
    }
}

#[inline(always)]
pub fn copy(from: &[Value], from_stride: usize, to: &mut [Value], to_stride: usize, count: usize) {
    for at in 0..count {
        to[at * to_stride] = from[at * from_stride];
    }
}

#[inline(always)]
fn ask_ahead(row: &[Value], stride: usize) {
    if stride >= FAR {
        let later = row.as_ptr().wrapping_add(AHEAD * stride).cast::<u8>();
        (0..size_of_val(row)).step_by(CACHE_LINE).for_each(|at| draw_in(later.wrapping_add(at)));
    }
}

/// Gives `put` each column of the square at the start of `tile`, one part at a time.
#[inline(always)]
fn transpose<S: Simd>(simd: S, tile: &[Points<S>], mut put: impl FnMut(usize, usize, S::Floats)) {
    for part in 0..2 {
        let mut x = [simd.splat(0.0); MOST_LANES];
        for (x, points) in x.iter_mut().zip(&tile[..S::LANES]) {
            *x = points[part];
        }
        trade_bit::<S, 0>(simd, &mut x);
        trade_bit::<S, 1>(simd, &mut x);
        trade_bit::<S, 2>(simd, &mut x);
        trade_bit::<S, 3>(simd, &mut x);
        for (column, &x) in x[..S::LANES].iter().enumerate() {
            put(column, part, x);
        }
    }
}

/// Trades a bit of the vector's number for one of the lane's. An exchange of an even bit also moves the next one down
/// into its place, so the same exchange serves for both.
#[inline(always)]
fn trade_bit<S: Simd, const BIT: usize>(simd: S, x: &mut [S::Floats; MOST_LANES]) {
    if 1 << BIT >= S::LANES {
        return;
    }
    for pair in 0..S::LANES / 2 {
        let at = pair + (pair >> BIT << BIT);
        [x[at], x[at + (1 << BIT)]] = simd.exchange(BIT & !1, [x[at], x[at + (1 << BIT)]]);
    }
}
