//! Fetches what the next stretch of work will read, a little at a time, in the shadow of arithmetic.
//!
//! A core can wait for only a dozen lines or so. Asking for more at once stalls it, so inner loops call
//! [`Prefetch::step`] at an even pace.

#![allow(unsafe_code)] // An intrinsic.

use super::scratch::CACHE_LINE;

/// Progress through a run is counted in fractions of a place, with this many bits.
const FRACTION: u32 = 16;

/// Places at equal distances, each of two addresses. They are hints, and are never read.
#[derive(Clone, Copy, Default)]
struct Run {
    first: usize,
    stride: usize,
    /// From a place's first address to its second.
    reach: usize,
    done: usize,
    end: usize,
}

#[derive(Default)]
pub struct Prefetch {
    current: Run,
    /// The last comes next.
    waiting: Vec<Run>,
    pace: usize,
    /// The steps in a burst.
    repeats: usize,
}

impl Prefetch {
    /// Drops what has not been fetched, and spreads what `ask` asks for over the next `steps` or bursts.
    pub fn plan(&mut self, steps: usize, ask: impl FnOnce(&mut Prefetch)) {
        self.current = Run::default();
        self.waiting.clear();
        ask(self);
        self.waiting.reverse();
        let total: usize = self.waiting.iter().map(|run| run.end).sum();
        self.repeats = total.div_ceil(steps.max(1) << FRACTION);
        self.pace = total.div_ceil(steps.max(1)).min(1 << FRACTION);
    }

    /// Asks for `count` places of `bytes` each, at most two lines' worth, that are `stride` bytes apart.
    pub fn strided<T>(&mut self, first: *const T, bytes: usize, stride: usize, count: usize) {
        let (first, end) = (first.addr(), count << FRACTION);
        self.waiting.push(Run { first, stride, reach: bytes - 1, done: 0, end });
    }

    pub fn all<T>(&mut self, values: &[T]) {
        let pair = 2 * CACHE_LINE;
        self.strided(values.as_ptr(), CACHE_LINE + 1, pair, size_of_val(values).div_ceil(pair));
    }

    /// For loops that turn too seldom for a single step to keep up.
    #[inline(always)]
    pub fn burst(&mut self) {
        self.bursts(1);
    }

    #[inline(always)]
    pub fn bursts(&mut self, count: usize) {
        for _ in 0..count * self.repeats {
            self.step();
        }
    }

    #[inline(always)]
    pub fn step(&mut self) {
        if self.current.done >= self.current.end {
            let Some(next) = self.waiting.pop() else { return };
            self.current = next;
        }
        // A pace below one repeats places, which costs less than a branch that skips them.
        let Run { first, stride, reach, done, .. } = self.current;
        let address = first.wrapping_add((done >> FRACTION).wrapping_mul(stride));
        hint::<false>(address);
        hint::<false>(address.wrapping_add(reach));
        self.current.done = done.wrapping_add(self.pace);
    }
}

/// Moves a byte's line from memory to the core's large cache. It need not exist.
#[inline(always)]
pub fn draw_in(byte: *const u8) {
    hint::<false>(byte.addr());
}

/// The same for all of a slice like `values`, which lies `ahead` times their length further on.
#[inline(always)]
pub fn draw_in_later<T>(values: &[T], ahead: usize) {
    let first = values.as_ptr().cast::<u8>().wrapping_add(ahead * size_of_val(values));
    for line in 0..size_of_val(values).div_ceil(CACHE_LINE) {
        draw_in(first.wrapping_add(line * CACHE_LINE));
    }
}

/// Moves `value` from the core's large cache to its nearest. It need not exist.
#[inline(always)]
pub fn draw_near<T>(value: *const T) {
    for line in 0..size_of::<T>().div_ceil(CACHE_LINE) {
        hint::<true>(value.addr().wrapping_add(line * CACHE_LINE));
    }
}

#[cfg(target_arch = "x86_64")]
#[inline(always)]
pub fn hint<const NEAREST: bool>(address: usize) {
    use std::arch::x86_64::{_MM_HINT_T0, _MM_HINT_T1, _mm_prefetch};
    let address = std::ptr::without_provenance(address);
    // SAFETY: every x86-64 processor has the instructions, and they accept any address.
    unsafe {
        if NEAREST { _mm_prefetch::<_MM_HINT_T0>(address) } else { _mm_prefetch::<_MM_HINT_T1>(address) }
    }
}

#[cfg(not(target_arch = "x86_64"))]
pub fn hint<const NEAREST: bool>(_address: usize) {}
