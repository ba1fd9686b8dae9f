//! The boxcar of one trial. Each width is the sum of two of the width before.

use std::ops::Range;

use bytemuck::{Pod, Zeroable, bytes_of, pod_read_unaligned};

use super::{CHUNK, SERIES, Series};
use crate::chain::burst::boxcar::{HISTORY, SCALES, WIDTH_CODES};
use crate::chain::kernels::tiles::{Band, row_of};

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Widths {
    /// For each width, the sum that starts at each time. The last few read past the series, and are rubbish.
    sums: [[i32; SERIES + 16]; SCALES.len()],
    scores: [i32; CHUNK],
}

impl Widths {
    /// Takes a chunk into the `peaks` of the blocks that it touches. Its `times` count from the batch's first.
    #[inline(always)]
    pub fn run(
        &mut self,
        series: &Series,
        trial: usize,
        times: Range<usize>,
        block: usize,
        peaks: &mut Band<u8>,
    ) {
        self.score(series);
        for firing in times.start / block..times.end.div_ceil(block) {
            let (start, end) = (times.start.max(firing * block), times.end.min((firing + 1) * block));
            let (score, time) = greatest(&self.scores[start - times.start..end - times.start]);
            let peak = &mut row_of(peaks, firing).as_chunks_mut::<8>().0[trial];
            let passed = start - firing * block;
            if passed == 0 || score > pod_read_unaligned(&peak[..4]) {
                peak.copy_from_slice(bytes_of(&[score, passed as i32 + time]));
            }
        }
    }

    /// Only rubbish can wrap.
    #[inline(always)]
    fn score(&mut self, series: &Series) {
        for (sum, &value) in self.sums[0].iter_mut().zip(series) {
            *sum = value.into();
        }
        for code in 1..SCALES.len() {
            let (narrower, wider) = self.sums.split_at_mut(code);
            let halves = &narrower[code - 1];
            add(&halves[..SERIES], &halves[1 << (code - 1)..][..SERIES], &mut wider[0]);
        }
        for time in 0..CHUNK {
            let mut best = i32::MIN;
            for (code, scale) in SCALES.iter().enumerate() {
                let sum = self.sums[code][time + HISTORY + 1 - (1 << code)];
                best = best.max(sum.wrapping_mul(scale * WIDTH_CODES) | code as i32);
            }
            self.scores[time] = best;
        }
    }
}

#[inline(always)]
fn add(earlier: &[i32], later: &[i32], sums: &mut [i32]) {
    for ((sum, earlier), &later) in sums.iter_mut().zip(earlier).zip(later) {
        *sum = earlier.wrapping_add(later);
    }
}

/// The greatest score, and the first place that has it. Two passes with no branch can both be vectorised.
#[inline(always)]
fn greatest(scores: &[i32]) -> (i32, i32) {
    let (mut best, mut first) = (i32::MIN, i32::MAX);
    for &score in scores {
        best = best.max(score);
    }
    for (time, &score) in scores.iter().enumerate() {
        first = first.min(time as i32 | (i32::from(score != best) * CHUNK as i32));
    }
    (best, first)
}
