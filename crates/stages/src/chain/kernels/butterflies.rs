//! Up to three rounds of the FFT among vectors that stay in registers, for the filter bank and for `fft`.

use bytemuck::{Zeroable, cast_slice_mut};

use super::filter_bank::Points;
use super::simd::Simd;
use crate::chain::Complex;

/// In one pass. Their points overflow 16 registers, but that costs less than another pass.
pub const MOST_ROUNDS: u32 = 3;

/// The points that the next pass takes together, if so many `rounds` are left. Passes share them evenly.
pub fn pass_len(rounds: u32) -> usize {
    1 << rounds.div_ceil(rounds.div_ceil(MOST_ROUNDS).max(1))
}

/// The twiddles of a pass that takes `len` points together, from the round whose pairs are `half` apart. There are `len`
/// for each offset below `half`. Each is given as its pair's number in a block, and how far apart its round's pairs are.
pub fn pass_twiddles(len: usize, half: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..half * len).map(move |at| {
        let (offset, entry) = (at / len, (at % len).max(1));
        let apart = 1 << entry.ilog2();
        (offset + (entry - apart) * half, apart * half)
    })
}

/// One factor for all lanes, or one for each.
pub trait Twiddle<S: Simd>: Copy {
    fn spread(self, simd: S) -> Points<S>;
}

impl<S: Simd> Twiddle<S> for Complex<f32> {
    #[inline(always)]
    fn spread(self, simd: S) -> Points<S> {
        splat(simd, self)
    }
}

#[derive(Clone, Copy)]
pub struct ByLane<S: Simd>(pub Points<S>);

impl<S: Simd> Twiddle<S> for ByLane<S> {
    #[inline(always)]
    fn spread(self, _: S) -> Points<S> {
        self.0
    }
}

#[inline(always)]
pub fn by_lane<S: Simd>(value: impl Fn(usize) -> Complex<f32>) -> Points<S> {
    let mut points = Points::<S>::zeroed();
    let floats: &mut [f32] = cast_slice_mut(&mut points);
    for lane in 0..S::LANES {
        [floats[lane], floats[S::LANES + lane]] = value(lane);
    }
    points
}

#[inline(always)]
pub fn splat<S: Simd>(simd: S, [re, im]: Complex<f32>) -> Points<S> {
    [simd.splat(re), simd.splat(im)]
}

#[inline(always)]
pub fn rows<T, const N: usize>(mut values: &mut [T], len: usize) -> [&mut [T]; N] {
    let mut rows: [&mut [T]; N] = std::array::from_fn(|_| Default::default());
    for row in &mut rows {
        (*row, values) = values.split_at_mut(len);
    }
    rows
}

#[inline(always)]
pub fn column<T: Copy, const N: usize>(rows: &[&mut [T]; N], at: usize) -> [T; N] {
    let mut column = [rows[0][at]; N];
    for (value, row) in column.iter_mut().zip(rows) {
        *value = row[at];
    }
    column
}

#[inline(always)]
pub fn set_column<T: Copy, const N: usize>(rows: &mut [&mut [T]; N], at: usize, column: &[T; N]) {
    for (value, row) in column.iter().zip(rows) {
        row[at] = *value;
    }
}

/// A pass that takes `N` of `points` together, from the round whose pairs are `half` apart. That is not the first.
pub fn run_pass<S: Simd, const N: usize>(
    simd: S,
    points: &mut [Points<S>],
    half: usize,
    twiddles: &[impl Twiddle<S>],
) {
    let twiddles = twiddles.as_chunks().0;
    simd.enter(
        #[inline(always)]
        move || {
            for block in points.chunks_mut(N * half) {
                let mut rows = rows::<_, N>(block, half);
                for (offset, twiddles) in twiddles[..half].iter().enumerate() {
                    let mut x = column(&rows, offset);
                    rounds::<S, N, false>(simd, &mut x, twiddles);
                    set_column(&mut rows, offset, &x);
                }
            }
        },
    )
}

/// The log₂ N rounds among `x`. The definition's first two only add and subtract, which rounds differently.
#[inline(always)]
pub fn rounds<S: Simd, const N: usize, const FIRST: bool>(
    simd: S,
    x: &mut [Points<S>; N],
    twiddles: &[impl Twiddle<S>; N],
) {
    round::<S, N, 1, FIRST>(simd, x, twiddles);
    round::<S, N, 2, FIRST>(simd, x, twiddles);
    round::<S, N, 4, FIRST>(simd, x, twiddles);
}

#[inline(always)]
fn round<S: Simd, const N: usize, const HALF: usize, const FIRST: bool>(
    simd: S,
    x: &mut [Points<S>; N],
    twiddles: &[impl Twiddle<S>; N],
) {
    if HALF >= N {
        return;
    }
    for pair in 0..N / 2 {
        let k = pair % HALF;
        let at = 2 * (pair - k) + k;
        let both @ [[ar, ai], [br, bi]] = [x[at], x[at + HALF]];
        [x[at], x[at + HALF]] = match (FIRST, HALF, k) {
            (true, 1 | 2, 0) => [[simd.add(ar, br), simd.add(ai, bi)], [simd.sub(ar, br), simd.sub(ai, bi)]],
            (true, 2, 1) => [[simd.add(ar, bi), simd.sub(ai, br)], [simd.sub(ar, bi), simd.add(ai, br)]],
            _ => butterfly(simd, both, twiddles[HALF + k].spread(simd)),
        };
    }
}

/// `a + w·b` and `a - w·b`.
#[inline(always)]
pub fn butterfly<S: Simd>(simd: S, both: [Points<S>; 2], [wr, wi]: Points<S>) -> [Points<S>; 2] {
    let ([[ar, ai], [br, bi]], two) = (both, simd.splat(2.0));
    let re = simd.neg_mul_add(wi, bi, simd.mul_add(wr, br, ar));
    let im = simd.mul_add(wi, br, simd.mul_add(wr, bi, ai));
    [[re, im], [simd.mul_sub(two, ar, re), simd.mul_sub(two, ai, im)]]
}
