//! FFTs down the columns of a strip that is one vector wide, so that no round crosses lanes.

use crate::chain::Complex;
use crate::chain::kernels::butterflies::{ByLane, Twiddle, pass_len, pass_twiddles, rounds, run_pass};
use crate::chain::kernels::filter_bank::Points;
use crate::chain::kernels::simd::Simd;
use crate::chain::radix2::reversed;

/// The early passes finish a block of this size before they start on the next, so that it stays in the nearest cache.
const BLOCK_BYTES: usize = 16 << 10;

/// Rounds that pair `len` rows at a time, from the round whose pairs are `half` rows apart.
#[derive(Clone, Copy)]
struct Pass {
    len: usize,
    half: usize,
    first_twiddle: usize,
}

/// All the rounds among the rows of a strip, which lie in bit-reversed order before them and in order after.
pub struct Columns {
    pub rows: usize,
    /// Where each row goes before the rounds.
    pub places: Vec<usize>,
    passes: Vec<Pass>,
}

impl Columns {
    pub fn new(rows: usize) -> Columns {
        let from = |half: usize, first_twiddle| {
            (half < rows).then(|| Pass { len: pass_len((rows / half).ilog2()), half, first_twiddle })
        };
        let next = |it: &Pass| from(it.len * it.half, it.first_twiddle + it.len * it.half);
        let places = (0..rows).map(|row| reversed(row, rows)).collect();
        Columns { rows, places, passes: std::iter::successors(from(1, 0), next).collect() }
    }

    /// Those that the passes need, in order, as [`pass_twiddles`] gives them.
    pub fn twiddles(&self) -> impl Iterator<Item = (usize, usize)> {
        self.passes.iter().flat_map(|pass| pass_twiddles(pass.len, pass.half))
    }

    pub fn twiddle_count(&self) -> usize {
        self.passes.iter().map(|pass| pass.len * pass.half).sum()
    }

    /// If these are a transform's first rounds. All lanes then have the same twiddles.
    #[inline(always)]
    pub fn begin<S: Simd>(&self, simd: S, strip: &mut [Points<S>], twiddles: &[Complex<f32>]) {
        self.each_pass(strip, |pass, block| match (pass.half, pass.len) {
            (1, 2) => first_pass::<S, 2, true>(simd, block, twiddles),
            (1, 4) => first_pass::<S, 4, true>(simd, block, twiddles),
            (1, _) => first_pass::<S, 8, true>(simd, block, twiddles),
            (_, 4) => later_pass::<S, 4>(simd, pass, block, twiddles),
            _ => later_pass::<S, 8>(simd, pass, block, twiddles),
        });
    }

    /// If they are its last, of which there must be two or more.
    #[inline(always)]
    pub fn finish<S: Simd>(&self, simd: S, strip: &mut [Points<S>], twiddles: &[ByLane<S>]) {
        self.each_pass(strip, |pass, block| match (pass.half, pass.len) {
            (1, 4) => first_pass::<S, 4, false>(simd, block, twiddles),
            (1, _) => first_pass::<S, 8, false>(simd, block, twiddles),
            (_, 4) => later_pass::<S, 4>(simd, pass, block, twiddles),
            _ => later_pass::<S, 8>(simd, pass, block, twiddles),
        });
    }

    #[inline(always)]
    fn each_pass<T>(&self, strip: &mut [T], mut run: impl FnMut(Pass, &mut [T])) {
        let block = BLOCK_BYTES / size_of::<T>();
        let is_early = |pass: &&Pass| pass.len * pass.half <= block;
        for block in strip.chunks_mut(block) {
            self.passes.iter().take_while(is_early).for_each(|&pass| run(pass, block));
        }
        self.passes.iter().skip_while(is_early).for_each(|&pass| run(pass, strip));
    }
}

fn first_pass<S: Simd, const N: usize, const FIRST: bool>(
    simd: S,
    strip: &mut [Points<S>],
    twiddles: &[impl Twiddle<S>],
) {
    let twiddles = &twiddles.as_chunks::<N>().0[0];
    simd.enter(
        #[inline(always)]
        move || {
            for block in strip.as_chunks_mut::<N>().0 {
                let mut x = *block;
                rounds::<S, N, FIRST>(simd, &mut x, twiddles);
                *block = x;
            }
        },
    )
}

fn later_pass<S: Simd, const N: usize>(
    simd: S,
    pass: Pass,
    strip: &mut [Points<S>],
    twiddles: &[impl Twiddle<S>],
) {
    run_pass::<S, N>(simd, strip, pass.half, &twiddles[pass.first_twiddle..]);
}
