//! Turns tokens, in which feeds lie side by side, into a series for each feed.

use bytemuck::{Zeroable, bytes_of};

use crate::chain::kernels::prefetch::{draw_in, draw_in_later};
use crate::chain::kernels::scratch::CACHE_LINE;
use crate::chain::kernels::simd::{SEGMENT, Simd};

/// Tokens are read a segment at a time. The last few go one by one, unless this many bytes follow them.
pub const OVERREACH: usize = SEGMENT;

/// How far ahead of their use wide tokens are fetched.
const STEPS_AHEAD: usize = 4;

/// Copies `bytes` for each of `feeds` from each of `tokens`. Each side comes with its stride.
pub fn transpose<S: Simd>(
    simd: S,
    [tokens, feeds, bytes]: [usize; 3],
    from: (&[u8], usize),
    to: (&mut [u8], usize),
) {
    match (bytes, feeds) {
        _ if from.1 == bytes => to.0[..tokens * bytes].copy_from_slice(&from.0[..tokens * bytes]),
        (1, _) => in_squares::<S, 16, 16>(simd, tokens, feeds, from, to),
        (2, ..=4) => in_squares::<S, 8, 4>(simd, tokens, feeds, from, to),
        (2, _) => in_squares::<S, 8, 8>(simd, tokens, feeds, from, to),
        _ => in_squares::<S, 4, 4>(simd, tokens, feeds, from, to),
    }
}

/// Each segment of `N` vectors holds a square of `N` tokens and `N` feeds, of which the first `KEPT` may be wanted.
#[allow(unsafe_code)] // A bounds check for each load would take longer than the load.
fn in_squares<S: Simd, const N: usize, const KEPT: usize>(
    simd: S,
    tokens: usize,
    feeds: usize,
    (from, stride): (&[u8], usize),
    (to, pitch): (&mut [u8], usize),
) {
    simd.enter(
        #[inline(always)]
        move || {
            let (bytes, step, mut done) = (SEGMENT / N, size_of::<S::Words>() / SEGMENT * N, 0);
            let reach = stride.saturating_mul(step - 1).saturating_add(SEGMENT);
            let last_square = (feeds - 1) / KEPT * KEPT * bytes;
            // The last step overlaps the one before.
            while done < tokens
                && let Some(last) = tokens.checked_sub(step)
                && done.min(last) * stride + last_square + reach <= from.len()
            {
                done = done.min(last);
                if stride >= CACHE_LINE {
                    for token in done + STEPS_AHEAD * step..done + (STEPS_AHEAD + 1) * step {
                        draw_in(from.as_ptr().wrapping_add(token * stride));
                    }
                }
                for first in (0..feeds).step_by(KEPT) {
                    let (square, mut x) =
                        (&from[done * stride + first * bytes..][..reach], [Zeroable::zeroed(); N]);
                    for (row, x) in x.iter_mut().enumerate() {
                        // SAFETY: the last segment of the last row is that of token `step - 1`, and ends at `reach`.
                        *x = unsafe { simd.load_segments(square.as_ptr().add(row * stride), N * stride) };
                    }
                    for (index, series) in simd.transpose_segments::<N>(bytes, x)[..KEPT].iter().enumerate() {
                        if first + index < feeds {
                            let to = &mut to[(first + index) * pitch + done * bytes..][..step * bytes];
                            // The processor follows only a few streams of writes by itself.
                            if feeds > KEPT {
                                draw_in_later(to, STEPS_AHEAD - 1);
                            }
                            to.copy_from_slice(bytes_of(series));
                        }
                    }
                }
                done += step;
            }
            for token in done..tokens {
                for feed in 0..feeds {
                    let sample = &from[token * stride + feed * bytes..][..bytes];
                    to[feed * pitch + token * bytes..][..bytes].copy_from_slice(sample);
                }
            }
        },
    )
}
