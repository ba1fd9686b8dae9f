//! Copies into memory that is in no cache. An ordinary write there waits for each line to be read first.

#[cfg(target_arch = "x86_64")]
use std::arch::x86_64::{__m128i, _mm_loadu_si128, _mm_sfence, _mm_stream_si128};

use crate::Buffer;

impl Buffer {
    /// Copies each of the `pieces` to its index, in order. Use it for bytes that this core will not read soon.
    pub fn fill_past_caches<'a>(&mut self, pieces: impl Iterator<Item = (usize, &'a [u8])>) {
        for (index, piece) in pieces {
            copy(piece, &mut self[index..][..piece.len()]);
        }
        // Other cores see the copies only after this. One for each piece of 8 KiB would cost half as much again.
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every x86-64 processor has the instruction.
        unsafe {
            _mm_sfence()
        }
    }
}

#[cfg(target_arch = "x86_64")]
fn copy(from: &[u8], to: &mut [u8]) {
    #[repr(align(64))]
    struct Line([__m128i; 4]);

    // SAFETY: any bytes are a line.
    let (head, lines, tail) = unsafe { to.align_to_mut::<Line>() };
    let (first, rest) = from.split_at(head.len());
    let (middle, last) = rest.split_at(size_of_val(lines));
    head.copy_from_slice(first);
    tail.copy_from_slice(last);
    // SAFETY: every x86-64 processor has SSE2. Both vectors lie within their slices, and that of `to` is aligned. Until
    // the caller's fence only this core writes to `to`, and a core's writes to one address keep their order.
    unsafe {
        for (Line(to), from) in lines.iter_mut().zip(middle.as_chunks::<64>().0) {
            for (to, from) in to.iter_mut().zip(from.as_chunks::<16>().0) {
                _mm_stream_si128(to, _mm_loadu_si128(from.as_ptr().cast()));
            }
        }
    }
}

#[cfg(not(target_arch = "x86_64"))]
fn copy(from: &[u8], to: &mut [u8]) {
    to.copy_from_slice(from);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_of_any_length_and_alignment_land_in_order_and_nothing_else_changes() {
        let bytes = Vec::from_iter((0..1000).map(|at| (at % 251) as u8 + 1));
        let pieces = [(0, 0..0), (1, 3..60), (64, 1..129), (250, 0..700), (300, 7..200), (960, 5..69)];
        let pieces = pieces.map(|(index, range)| (index, &bytes[range]));
        let (mut buffer, mut wanted) = (Buffer::zeroed(1024), vec![0; 1024]);
        buffer.fill_past_caches(pieces.into_iter());
        pieces.iter().for_each(|(index, piece)| wanted[*index..][..piece.len()].copy_from_slice(piece));
        assert_eq!(buffer[..], wanted);
    }
}
