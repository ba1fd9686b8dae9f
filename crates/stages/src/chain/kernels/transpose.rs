//! Turns tokens, in which feeds lie side by side, into a series for each feed.

use bytemuck::{Zeroable, bytes_of, pod_read_unaligned};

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
        (2, 2) if from.1 == 4 => narrow::<S, 2>(simd, tokens, from.0, to),
        (2, 3) if from.1 == 6 => narrow::<S, 3>(simd, tokens, from.0, to),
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

/// For tokens of `N` feeds of two bytes and nothing else, so that `N` segments hold eight. Squares would load each
/// token by itself.
#[allow(unsafe_code)] // A bounds check for each load would take longer than the load.
fn narrow<S: Simd, const N: usize>(simd: S, tokens: usize, from: &[u8], (to, pitch): (&mut [u8], usize)) {
    let (step, steps) = (size_of::<S::Words>(), 2 * tokens / size_of::<S::Words>());
    let (whole, rest) = from.split_at(steps * step * N);
    let mut series = to.chunks_mut(pitch).map(|series| &mut series[..steps * step]);
    let mut series: [_; N] = std::array::from_fn(|_| series.next().expect("a series for each feed"));
    simd.enter(
        #[inline(always)]
        || {
            let Picks { places, masks } = &const { Picks::<N>::new() };
            let vector = |bytes: &[u8; CACHE_LINE]| pod_read_unaligned::<S::Words>(&bytes[..step]);
            for (at, tokens) in whole.chunks_exact(step * N).enumerate() {
                let mut x = [S::Words::zeroed(); N];
                for (index, x) in x.iter_mut().enumerate() {
                    // SAFETY: the last segment of the last vector is the last of `tokens`.
                    *x = unsafe { simd.load_segments(tokens.as_ptr().add(index * SEGMENT), N * SEGMENT) };
                }
                for feed in 0..N {
                    let mut words = S::Words::zeroed();
                    for (&x, mask) in x.iter().zip(&masks[feed]) {
                        words = simd
                            .xor(words, simd.and(simd.shuffle_bytes(x, vector(&places[feed])), vector(mask)));
                    }
                    series[feed][at * step..][..step].copy_from_slice(bytes_of(&words));
                }
            }
        },
    );
    if 2 * tokens > steps * step {
        in_squares::<S, 8, 4>(
            simd,
            tokens - steps * step / 2,
            N,
            (rest, 2 * N),
            (&mut to[steps * step..], pitch),
        );
    }
}

/// For each feed of [`narrow`] tokens, and each byte of the widest vector.
struct Picks<const N: usize> {
    /// Where the byte lies within its segment.
    places: [[u8; CACHE_LINE]; N],
    /// For each segment, whether that is the one.
    masks: [[[u8; CACHE_LINE]; N]; N],
}

impl<const N: usize> Picks<N> {
    const fn new() -> Self {
        let (mut picks, mut at) = (Picks { places: [[0; _]; N], masks: [[[0; _]; N]; N] }, 0);
        while at < N * CACHE_LINE {
            let (feed, byte) = (at / CACHE_LINE, at % CACHE_LINE);
            let place = 2 * (byte % SEGMENT / 2 * N + feed) + byte % 2;
            picks.places[feed][byte] = (place % SEGMENT) as u8;
            picks.masks[feed][place / SEGMENT][byte] = u8::MAX;
            at += 1;
        }
        picks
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
