//! Turns tokens, in which feeds lie side by side, into a series for each feed.

use bytemuck::{Zeroable, bytes_of};

use super::prefetch::{draw_in, draw_in_later};
use super::scratch::CACHE_LINE;
use super::simd::{Portable, SEGMENT, Simd};

/// Tokens are read a segment at a time. The last few go one by one, unless this many bytes follow them.
pub const OVERREACH: usize = SEGMENT;

/// Of one feed in one token.
pub const MAX_ELEMENT_BYTES: usize = 128;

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
        (3 | 5..=8, _) => one_by_one::<8>([tokens, feeds, bytes], from, to),
        (9..=32, _) => one_by_one::<32>([tokens, feeds, bytes], from, to),
        (33.., _) => one_by_one::<MAX_ELEMENT_BYTES>([tokens, feeds, bytes], from, to),
        _ if (SEGMENT..size_of::<S::Words>()).contains(&(tokens * bytes)) => {
            transpose(Portable, [tokens, feeds, bytes], from, to)
        }
        (1, _) => in_squares::<S, 16, 16>(simd, tokens, feeds, from, to),
        (2, ..=4) => in_squares::<S, 8, 4>(simd, tokens, feeds, from, to),
        (2, _) => in_squares::<S, 8, 8>(simd, tokens, feeds, from, to),
        _ => in_squares::<S, 4, 4>(simd, tokens, feeds, from, to),
    }
}

/// Moves `N` bytes for each element, as long as later tokens will overwrite the excess.
#[allow(unsafe_code)] // Two bounds checks for each move would take longer than the move.
fn one_by_one<const N: usize>(
    [tokens, feeds, bytes]: [usize; 3],
    (from, stride): (&[u8], usize),
    (to, pitch): (&mut [u8], usize),
) {
    assert!(bytes <= N.min(stride));
    let loose = tokens.saturating_sub(N / bytes);
    for feed in 0..feeds {
        let (from, to) = (
            &from[feed * bytes..][..(tokens - 1) * stride + bytes],
            &mut to[feed * pitch..][..tokens * bytes],
        );
        for token in 0..loose {
            // SAFETY: with those that follow it, this element is longer than `N`, and they all lie within both slices.
            unsafe {
                to.as_mut_ptr()
                    .add(token * bytes)
                    .copy_from_nonoverlapping(from.as_ptr().add(token * stride), N)
            };
        }
        for token in loose..tokens {
            to[token * bytes..][..bytes].copy_from_slice(&from[token * stride..][..bytes]);
        }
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
