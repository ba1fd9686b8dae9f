//! Gathers one group of antennas' samples from wherever they arrived.

use std::ops::Range;

use retune_graph::{Window, overlap};

use super::prefetch::Prefetch;
use super::scratch::CACHE_LINE;
use super::simd::{Simd, TILE};

/// One sample of a group of antennas, real and imaginary parts alternating.
pub type Sample<S> = [<S as Simd>::Bytes; 2];

/// The same sample of each of a tile's rows. A row is the `channels` samples that one spectrum pops.
pub type Samples<S> = [Sample<S>; TILE];

const ANTENNA_BYTES: usize = 2;

/// What one part holds of the group.
struct Strip<'a> {
    tokens: Range<u64>,
    /// From the strip's first antenna in its first token.
    bytes: &'a [u8],
    stride: usize,
    lanes: Range<usize>,
}

#[derive(Default)]
pub struct Group<'a> {
    strips: Vec<Strip<'a>>,
}

impl<'a> Group<'a> {
    /// Turns to `antennas`, counted from the window's first, and to `tokens`.
    pub fn select(&mut self, window: &Window<'a>, antennas: Range<usize>, tokens: &Range<u64>) {
        let all = &window.name.region.0[0];
        let antennas = all.start + antennas.start..all.end.min(all.start + antennas.end);
        self.strips.clear();
        self.strips.extend(window.parts.iter().filter_map(|part| {
            let held = part.name.region.0.first().filter(|_| part.name.stream == window.name.stream)?;
            let (shared, tokens) = (overlap(held, &antennas)?, overlap(&part.name.tokens, tokens)?);
            let skipped = (tokens.start - part.name.tokens.start) as usize * held.len();
            Some(Strip {
                tokens,
                bytes: &part.bytes[(skipped + shared.start - held.start) * ANTENNA_BYTES..],
                stride: held.len() * ANTENNA_BYTES,
                lanes: shared.start - antennas.start..shared.end - antennas.start,
            })
        }));
        let covered: u64 =
            self.strips.iter().map(|s| (s.tokens.end - s.tokens.start) * s.lanes.len() as u64).sum();
        assert_eq!(
            covered,
            (tokens.end - tokens.start) * antennas.len() as u64,
            "parts must cover a window once"
        );
    }

    /// Asks for `tokens`.
    pub fn prefetch(&self, tokens: Range<u64>, prefetch: &mut Prefetch) {
        for strip in &self.strips {
            let Some((bytes, count)) = strip.within(&tokens) else { continue };
            let step = strip.stride.max(CACHE_LINE);
            prefetch.strided(bytes.as_ptr(), step, (count * strip.stride).div_ceil(step));
        }
    }

    /// Fills a tile with the rows from token `first` on. Rows and lanes that do not exist keep their rubbish.
    #[inline(always)]
    pub fn gather<S: Simd>(&self, first: u64, tile: &mut [Samples<S>]) {
        // Few enough samples that they stay in the nearest cache while every strip adds its lanes.
        const STRETCH: usize = 128;
        let channels = tile.len();
        for (stretch, samples) in tile.chunks_mut(STRETCH).enumerate() {
            for row in 0..TILE {
                let start = first + (row * channels + stretch * STRETCH) as u64;
                for strip in &self.strips {
                    let Some((from, count)) = strip.within(&(start..start + samples.len() as u64)) else {
                        continue;
                    };
                    let to = &mut samples[strip.tokens.start.saturating_sub(start) as usize..][..count];
                    let offset = row * size_of::<Sample<S>>() + strip.lanes.start * ANTENNA_BYTES;
                    // Copies of a length known to the compiler are a move or two, not a call.
                    macro_rules! copy_lanes {
                        ($($lanes:literal)*) => {
                            match strip.lanes.len() {
                                $($lanes => copy::<S, { $lanes * ANTENNA_BYTES }>(from, strip.stride, to, offset),)*
                                _ => unreachable!("no group is wider"),
                            }
                        };
                    }
                    copy_lanes!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16);
                }
            }
        }
    }
}

impl<'a> Strip<'a> {
    /// Where those of `tokens` that it has begin, and how many they are.
    #[inline(always)]
    fn within(&self, tokens: &Range<u64>) -> Option<(&'a [u8], usize)> {
        let shared = overlap(&self.tokens, tokens)?;
        let skipped = (shared.start - self.tokens.start) as usize;
        Some((&self.bytes[skipped * self.stride..], (shared.end - shared.start) as usize))
    }
}

#[allow(unsafe_code)] // With narrow parts, a bounds check for each copy would take longer than the copy.
#[inline(always)]
fn copy<S: Simd, const BYTES: usize>(from: &[u8], stride: usize, to: &mut [Samples<S>], offset: usize) {
    let reach = (to.len() - 1).saturating_mul(stride).saturating_add(BYTES);
    assert!(reach <= from.len() && offset + BYTES <= size_of::<Samples<S>>());
    for (index, samples) in to.iter_mut().enumerate() {
        // SAFETY: the assertion covers the furthest read and write, and any bytes are valid samples.
        unsafe {
            let to = std::ptr::from_mut(samples).cast::<u8>().add(offset);
            to.copy_from_nonoverlapping(from.as_ptr().add(index.unchecked_mul(stride)), BYTES);
        }
    }
}
