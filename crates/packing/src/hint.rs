//! Asks the processor to fetch bytes that will soon be read.

use std::ops::Range;

pub const CACHE_LINE: usize = 64;

/// `offsets` count from the start of `bytes`, and may lie beyond its end.
#[allow(unsafe_code)]
#[inline(always)]
pub fn draw_near(bytes: &[u8], offsets: Range<usize>) {
    for _address in offsets.step_by(CACHE_LINE).map(|offset| bytes.as_ptr().wrapping_add(offset)) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every x86-64 processor has the instruction, and it accepts any address.
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address.cast())
        }
    }
}
