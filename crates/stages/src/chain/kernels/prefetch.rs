//! Fetches what the next stretch of work will read, one cache line at a time, in the shadow of arithmetic.
//!
//! A core can wait for only a dozen lines or so. Asking for more at once stalls it, so inner loops call
//! [`Prefetch::step`] at an even pace.

#![allow(unsafe_code)] // An intrinsic.

use super::scratch::CACHE_LINE;

/// Addresses at equal distances. They are hints, and are never read.
#[derive(Clone, Copy, Default)]
struct Run {
    address: usize,
    stride: usize,
    left: usize,
}

#[derive(Default)]
pub struct Prefetch {
    current: Run,
    /// The last comes next.
    waiting: Vec<Run>,
}

impl Prefetch {
    /// Forgets what has not been fetched, because its time has come.
    pub fn clear(&mut self) {
        self.current.left = 0;
        self.waiting.clear();
    }

    /// Asks for the lines at `first` and at multiples of `stride` bytes after it, `count` in all.
    /// The latest request is served first.
    pub fn strided<T>(&mut self, first: *const T, stride: usize, count: usize) {
        if count > 0 {
            self.waiting.push(Run { address: first.addr(), stride, left: count });
        }
    }

    pub fn all<T>(&mut self, values: &[T]) {
        self.strided(values.as_ptr(), CACHE_LINE, size_of_val(values).div_ceil(CACHE_LINE));
    }

    #[inline(always)]
    pub fn step(&mut self) {
        if self.current.left == 0 {
            let Some(next) = self.waiting.pop() else { return };
            self.current = next;
        }
        hint(self.current.address);
        self.current.address = self.current.address.wrapping_add(self.current.stride);
        self.current.left = self.current.left.wrapping_sub(1);
    }
}

#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn hint(address: usize) {
    use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
    // SAFETY: every x86-64 processor has the instruction, and it accepts any address.
    unsafe { _mm_prefetch::<_MM_HINT_T1>(std::ptr::without_provenance(address)) }
}

#[cfg(not(target_arch = "x86_64"))]
fn hint(_address: usize) {}
