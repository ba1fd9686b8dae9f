//! Writing to memory that is in no cache, as a block's buffer is. Such a write waits for each line to be read first,
//! and in a virtual machine for each page to be looked up twice. See journal/block-cost.md.

#![allow(unsafe_code)]

#[cfg(target_arch = "x86_64")]
use std::arch::x86_64::{
    __m256i, _MM_HINT_T1, _mm_prefetch, _mm_sfence, _mm256_setzero_si256, _mm256_stream_si256,
};
use std::sync::atomic::{Ordering, fence};

use retune_buffer::PAGE;

const CACHE_LINE_BYTES: usize = 64;
/// So many lines at the start of a page make the processor fetch the rest by itself.
const LEADING_LINES: usize = 4;
/// It fits the first cache.
const PIECE_BYTES: usize = 16 << 10;

/// Has the processor begin to fetch the first `len` of `bytes`.
pub fn draw_near(bytes: &[u8], len: usize) {
    for page in bytes[..len.min(bytes.len())].chunks(PAGE) {
        for _line in page.chunks(CACHE_LINE_BYTES).take(LEADING_LINES) {
            #[cfg(target_arch = "x86_64")]
            // SAFETY: every x86-64 processor has the instruction, and it accepts any address.
            unsafe {
                _mm_prefetch::<_MM_HINT_T1>(_line.as_ptr().cast())
            }
        }
    }
}

/// Copies bytes that another process may be changing, and shows the copy to `see` piece by piece.
///
/// # Safety
/// As many bytes as `into` has must be readable at `from`.
pub unsafe fn copy_shared(mut from: *const u8, mut into: &mut [u8], mut see: impl FnMut(&[u8])) {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx") && from.cast::<__m256i>().is_aligned() {
        // SAFETY: the processor has AVX, any bytes are a vector, and no more of them are read than `into` has.
        unsafe {
            if let ([], vectors, _) = into.align_to_mut() {
                let len = size_of_val(vectors);
                stream(from.cast(), vectors, &mut see);
                (from, into) = (from.add(len), &mut into[len..]);
            }
        }
    }
    // SAFETY: the caller's promise. No reference to those bytes is ever made.
    unsafe { from.copy_to_nonoverlapping(into.as_mut_ptr(), into.len()) };
    // Later reads of the copy must not be turned into reads of the original.
    fence(Ordering::SeqCst);
    see(into);
}

/// Reads each vector once. It goes to memory past the caches, and to a piece that stays in the first for `see`.
///
/// # Safety
/// As many aligned vectors as `into` has must be readable at `from`.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx")]
unsafe fn stream(mut from: *const __m256i, into: &mut [__m256i], see: &mut dyn FnMut(&[u8])) {
    let mut piece = [_mm256_setzero_si256(); PIECE_BYTES / size_of::<__m256i>()];
    for into in into.chunks_mut(piece.len()) {
        // SAFETY: the caller's promise. The fence comes before any other use of `into`.
        unsafe {
            for (far, near) in into.iter_mut().zip(&mut piece) {
                (*near, from) = (from.read_volatile(), from.add(1));
                _mm256_stream_si256(far, *near);
            }
            see(piece[..into.len()].align_to().1);
        }
    }
    _mm_sfence();
}

#[cfg(test)]
mod tests {
    use retune_buffer::Buffer;

    use super::*;

    #[test]
    fn what_is_shown_is_what_is_copied_at_any_alignment() {
        let original = Buffer::copy_of(&Vec::from_iter((0..4 * PIECE_BYTES).map(|at| (at % 251) as u8)));
        for (from, to, len) in itertools::iproduct!([0, 1, 64], [0, 1], [0, 31, 32, 3 * PIECE_BYTES + 33]) {
            let (wanted, mut copy, mut seen) =
                (&original[from..][..len], Buffer::zeroed(to + len), Vec::new());
            // SAFETY: `wanted` is as long as the copy.
            unsafe { copy_shared(wanted.as_ptr(), &mut copy[to..], |piece| seen.extend_from_slice(piece)) };
            assert!(copy[to..] == *wanted && seen == wanted);
        }
    }
}
