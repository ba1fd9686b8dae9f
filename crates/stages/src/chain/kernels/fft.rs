//! The plain definition's butterflies, regrouped so that several rounds happen in registers.
//!
//! A lane is an antenna, so every lane does just what the plain definition does. The points form a grid: the
//! early rounds stay within a row and the late ones within a column, and either fits the nearest cache.

use std::cell::Cell;

use super::prefetch::Prefetch;
use super::simd::{Simd, TILE};
use crate::chain::Complex;

/// One point of a tile of spectra, for a group of antennas.
pub type Point<S> = [Complex<<S as Simd>::Floats>; TILE];

#[derive(Clone, Copy)]
pub struct Grid {
    pub rows: usize,
    pub columns: usize,
}

/// A row or a column.
#[derive(Clone, Copy)]
pub struct Line {
    len: usize,
    /// Where its first point is stored, and how far apart the others are.
    start: usize,
    stride: usize,
    /// The same among the FFT's own points, as far as twiddles depend on it.
    first_point: usize,
    spacing: usize,
}

impl Grid {
    pub fn new(channels: usize) -> Grid {
        let columns = channels.min(1 << channels.ilog2().div_ceil(2).max(5));
        Grid { rows: channels / columns, columns }
    }

    /// The points to store. Each row has a spare one, or a whole column would compete for the same cache sets.
    pub fn len(self) -> usize {
        self.rows * (self.columns + 1)
    }

    #[inline(always)]
    pub fn index(self, row: usize, column: usize) -> usize {
        row * (self.columns + 1) + column
    }

    #[inline(always)]
    pub fn row(self, row: usize) -> Line {
        Line { len: self.columns, start: self.index(row, 0), stride: 1, first_point: 0, spacing: 1 }
    }

    #[inline(always)]
    pub fn column(self, column: usize) -> Line {
        Line {
            len: self.rows,
            start: column,
            stride: self.columns + 1,
            first_point: column,
            spacing: self.columns,
        }
    }
}

/// In one pass. Their points overflow 16 registers, but that costs less than another pass.
const MOST_ROUNDS: u32 = 3;

/// Does all the rounds that lie within `line`.
#[inline(always)]
pub fn transform<S: Simd>(
    simd: S,
    points: &mut [Point<S>],
    line: Line,
    twiddles: &[Complex<f32>],
    prefetch: &mut Prefetch,
) {
    let points = Cell::from_mut(points.as_flattened_mut()).as_slice_of_cells().as_chunks().0;
    let mut half = 1;
    while half < line.len {
        let rounds = (line.len / half).ilog2();
        let rounds = rounds.div_ceil(rounds.div_ceil(MOST_ROUNDS));
        let pass = Pass { simd, points, line, half, twiddles };
        // The first two rounds, which need no twiddles, always fall in the first pass.
        match (rounds, half * line.spacing == 1) {
            (1, true) => pass.run::<2, true>(prefetch),
            (2, true) => pass.run::<4, true>(prefetch),
            (_, true) => pass.run::<8, true>(prefetch),
            (1, false) => pass.run::<2, false>(prefetch),
            (2, false) => pass.run::<4, false>(prefetch),
            (_, false) => pass.run::<8, false>(prefetch),
        }
        half <<= rounds;
    }
}

/// Turns the FFT of pairs of real samples into their spectrum, in a column and in that of the opposite frequencies.
pub fn untangle<S: Simd>(
    simd: S,
    grid: Grid,
    points: &mut [Point<S>],
    column: usize,
    factors: &[Complex<f32>],
) {
    simd.enter(
        #[inline(always)]
        || {
            let mask = factors.len() - 1;
            for row in 0..grid.rows {
                let channel = row * grid.columns + column;
                let opposite = channel.wrapping_neg() & mask;
                let opposite_column = opposite & (grid.columns - 1);
                if opposite_column == column && opposite < channel {
                    continue;
                }
                let places = [
                    grid.index(row, column),
                    grid.index(opposite >> grid.columns.trailing_zeros(), opposite_column),
                ];
                let (a, b) = (points[places[0]], points[places[1]]);
                for spectrum in 0..TILE {
                    points[places[0]][spectrum] = untangled(simd, a[spectrum], b[spectrum], factors[channel]);
                    points[places[1]][spectrum] =
                        untangled(simd, b[spectrum], a[spectrum], factors[opposite]);
                }
            }
        },
    )
}

#[inline(always)]
fn untangled<S: Simd>(
    simd: S,
    [ar, ai]: Complex<S::Floats>,
    [br, bi]: Complex<S::Floats>,
    w: Complex<f32>,
) -> Complex<S::Floats> {
    let (wr, wi) = (simd.splat(w[0]), simd.splat(w[1]));
    let (even, odd) = ([simd.add(ar, br), simd.sub(ai, bi)], [simd.sub(ar, br), simd.add(ai, bi)]);
    [
        simd.neg_mul_add(wi, odd[1], simd.mul_add(wr, odd[0], even[0])),
        simd.mul_add(wi, odd[0], simd.mul_add(wr, odd[1], even[1])),
    ]
}

/// The rounds from the one whose pairs are `half` apart along `line`.
struct Pass<'a, S: Simd> {
    simd: S,
    points: &'a [[Cell<Complex<S::Floats>>; TILE]],
    line: Line,
    half: usize,
    twiddles: &'a [Complex<f32>],
}

impl<S: Simd> Pass<'_, S> {
    /// Does log₂ N rounds, on N points at a time.
    #[inline(always)]
    fn run<const N: usize, const FIRST: bool>(&self, prefetch: &mut Prefetch) {
        let Pass { simd, points, line, half, .. } = *self;
        let zero = [simd.splat(0.0); 2];
        for offset in 0..half {
            let twiddles = self.twiddles::<N>(offset);
            let mut first = offset;
            while first < line.len {
                let mut cells = [&points[0]; N];
                for (j, cells) in cells.iter_mut().enumerate() {
                    *cells = &points[line.start + (first + j * half) * line.stride];
                }
                prefetch.step();
                for spectrum in 0..TILE {
                    let mut x = [zero; N];
                    for (x, cells) in x.iter_mut().zip(cells) {
                        *x = cells[spectrum].get();
                    }
                    round::<S, N, 1, FIRST>(simd, &mut x, &twiddles);
                    round::<S, N, 2, FIRST>(simd, &mut x, &twiddles);
                    round::<S, N, 4, FIRST>(simd, &mut x, &twiddles);
                    for (x, cells) in x.into_iter().zip(cells) {
                        cells[spectrum].set(x);
                    }
                }
                first += N * half;
            }
        }
    }

    /// Entry `h + k` is for pair `k` of each block, in the round whose pairs are `h` registers apart.
    #[inline(always)]
    fn twiddles<const N: usize>(&self, offset: usize) -> [Complex<S::Floats>; N] {
        let Pass { simd, line, half, twiddles, .. } = *self;
        let mut chosen = [[simd.splat(0.0); 2]; N];
        let step = twiddles.len() >> (half * line.spacing).trailing_zeros();
        for (entry, chosen) in chosen.iter_mut().enumerate().skip(1) {
            let h = 1 << entry.ilog2();
            let point = line.first_point + (offset + (entry - h) * half) * line.spacing;
            let [re, im] = twiddles[point * (step / h)];
            *chosen = [simd.splat(re), simd.splat(im)];
        }
        chosen
    }
}

#[inline(always)]
fn round<S: Simd, const N: usize, const HALF: usize, const FIRST: bool>(
    simd: S,
    x: &mut [Complex<S::Floats>; N],
    twiddles: &[Complex<S::Floats>; N],
) {
    if HALF >= N {
        return;
    }
    for pair in 0..N / 2 {
        let k = pair % HALF;
        let at = 2 * (pair - k) + k;
        let ([ar, ai], [br, bi]) = (x[at], x[at + HALF]);
        (x[at], x[at + HALF]) = match (FIRST, HALF, k) {
            (true, 1 | 2, 0) => ([simd.add(ar, br), simd.add(ai, bi)], [simd.sub(ar, br), simd.sub(ai, bi)]),
            (true, 2, 1) => ([simd.add(ar, bi), simd.sub(ai, br)], [simd.sub(ar, bi), simd.add(ai, br)]),
            _ => {
                let ([wr, wi], two) = (twiddles[HALF + k], simd.splat(2.0));
                let re = simd.neg_mul_add(wi, bi, simd.mul_add(wr, br, ar));
                let im = simd.mul_add(wi, br, simd.mul_add(wr, bi, ai));
                ([re, im], [simd.mul_sub(two, ar, re), simd.mul_sub(two, ai, im)])
            }
        };
    }
}
