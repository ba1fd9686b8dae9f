//! Gathers one group of antennas' samples from wherever they arrived.

use std::ops::Range;

use retune_graph::{Packed, Window, overlap};

use super::prefetch::Prefetch;
use super::scratch::CACHE_LINE;
use super::simd::{Simd, TILE};

/// One sample of a group of antennas, real and imaginary parts alternating.
pub type Sample<S> = [<S as Simd>::Bytes; 2];

/// The same sample of each of a tile's rows. A row is the `channels` samples that one spectrum pops.
pub type Samples<S> = [Sample<S>; TILE];

const ANTENNA_BYTES: usize = 2;

/// Few enough samples that they stay in the nearest cache while every strip adds its lanes.
const STRETCH: usize = 128;

/// Where a tile keeps a sample. A spare place after each stretch spreads the filter's reads over cache sets.
pub fn place(sample: usize) -> usize {
    sample + sample / STRETCH
}

/// What one part holds of the group.
struct Strip<'a> {
    tokens: Range<u64>,
    /// From the strip's first antenna in its first token.
    bytes: &'a [u8],
    stride: usize,
    lanes: Range<usize>,
}

/// What one strip of a packed block holds of the group.
struct PackedStrip<'a> {
    tokens: Range<u64>,
    /// The token in the block's first row.
    origin: u64,
    strip: retune_packing::Strip<'a>,
    /// The bytes of each row that come before the group's.
    skipped: usize,
    lanes: Range<usize>,
}

pub struct Group<'a> {
    strips: Vec<Strip<'a>>,
    packed: Vec<PackedStrip<'a>>,
}

impl<'a> Group<'a> {
    /// `tokens` of those of `antennas` that exist, counting from the window's first.
    pub fn new(window: &Window<'a>, antennas: Range<usize>, tokens: &Range<u64>) -> Group<'a> {
        let all = &window.name.region.0[0];
        let antennas = all.start + antennas.start..all.end.min(all.start + antennas.end);
        let strips = Vec::from_iter(window.parts.iter().filter_map(|part| {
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
        let packed = window.packed.iter().flat_map(|value| PackedStrip::all(value, &antennas, tokens));
        let packed = Vec::from_iter(packed.flatten());
        let sizes = strips.iter().map(|it| (&it.tokens, &it.lanes));
        let sizes = sizes.chain(packed.iter().map(|it| (&it.tokens, &it.lanes)));
        let covered: u64 =
            sizes.map(|(tokens, lanes)| (tokens.end - tokens.start) * lanes.len() as u64).sum();
        assert_eq!(
            covered,
            (tokens.end - tokens.start) * antennas.len() as u64,
            "parts must cover a window once"
        );
        Group { strips, packed }
    }

    /// Asks for `tokens`.
    pub fn prefetch(&self, tokens: Range<u64>, prefetch: &mut Prefetch) {
        for packed in &self.packed {
            let Some(held) = overlap(&packed.tokens, &tokens) else { continue };
            packed.strip.packed(packed.rows(&held)).for_each(|bytes| prefetch.all(bytes));
        }
        for strip in &self.strips {
            let Some(held) = overlap(&strip.tokens, &tokens) else { continue };
            let (bytes, count) = (strip.bytes_from(held.start), (held.end - held.start) as usize);
            let width = strip.lanes.len() * ANTENNA_BYTES;
            match strip.stride < width + CACHE_LINE {
                true => prefetch.all(&bytes[..(count - 1) * strip.stride + width]),
                false => prefetch.strided(bytes.as_ptr(), width, strip.stride, count),
            }
        }
    }

    /// Fills a tile with the rows from token `first` on. Rows and lanes that do not exist keep their rubbish.
    #[inline(always)]
    pub fn gather<S: Simd>(&self, first: u64, channels: usize, tile: &mut [Samples<S>], room: &mut [u8]) {
        fill::<S>(&self.strips, first, channels, tile);
        for packed in &self.packed {
            let mut tokens =
                overlap(&packed.tokens, &(first..first + (TILE * channels) as u64)).unwrap_or(0..0);
            while !tokens.is_empty() {
                let (bytes, stride) =
                    (packed.strip.unpack(packed.rows(&tokens), room), packed.strip.columns.len());
                let page = tokens.start..tokens.start + (bytes.len() / stride) as u64;
                tokens.start = page.end;
                let strip = Strip {
                    tokens: page,
                    bytes: &bytes[packed.skipped..],
                    stride,
                    lanes: packed.lanes.clone(),
                };
                fill::<S>(&[strip], first, channels, tile);
            }
        }
    }
}

/// Copies what the strips have of a tile to their lanes.
#[inline(always)]
fn fill<S: Simd>(strips: &[Strip], first: u64, channels: usize, tile: &mut [Samples<S>]) {
    for (stretch, samples) in tile.chunks_mut(STRETCH + 1).enumerate() {
        let samples = &mut samples[..STRETCH.min(channels)];
        let start = first + (stretch * STRETCH) as u64;
        let all_rows = start..start + ((TILE - 1) * channels + samples.len()) as u64;
        for strip in strips {
            if strip.tokens.start <= all_rows.start && all_rows.end <= strip.tokens.end {
                strip.copy::<S, TILE>(all_rows.start, channels, samples, 0);
                continue;
            }
            for row in 0..TILE {
                let start = start + (row * channels) as u64;
                let Some(held) = overlap(&strip.tokens, &(start..start + samples.len() as u64)) else {
                    continue;
                };
                let samples = &mut samples[(held.start - start) as usize..(held.end - start) as usize];
                strip.copy::<S, 1>(held.start, channels, samples, row);
            }
        }
    }
}

impl<'a> PackedStrip<'a> {
    /// Those of a block that have any of these tokens of these antennas.
    fn all(
        block: &'a Packed,
        antennas: &Range<usize>,
        tokens: &Range<u64>,
    ) -> Option<impl Iterator<Item = PackedStrip<'a>>> {
        let (held, first) = (block.name.region.0.first()?, antennas.start);
        let (shared, tokens) = (overlap(held, antennas)?, overlap(&block.name.tokens, tokens)?);
        let columns = (shared.start - held.start) * ANTENNA_BYTES..(shared.end - held.start) * ANTENNA_BYTES;
        let strips = retune_packing::Strip::all(&block.body, block.len, columns.clone());
        Some(strips.expect("kernels are given only strips").into_iter().filter_map(move |strip| {
            let ours = overlap(&strip.columns, &columns)?;
            let lane = |column: usize| held.start + column / ANTENNA_BYTES - first;
            let (skipped, lanes) = (ours.start - strip.columns.start, lane(ours.start)..lane(ours.end));
            Some(PackedStrip {
                tokens: tokens.clone(),
                origin: block.name.tokens.start,
                strip,
                skipped,
                lanes,
            })
        }))
    }

    fn rows(&self, tokens: &Range<u64>) -> Range<usize> {
        (tokens.start - self.origin) as usize..(tokens.end - self.origin) as usize
    }
}

impl<'a> Strip<'a> {
    #[inline(always)]
    fn bytes_from(&self, token: u64) -> &'a [u8] {
        &self.bytes[(token - self.tokens.start) as usize * self.stride..]
    }

    /// Fills its lanes of `ROWS` rows of `samples`, from `first_row` on, beginning with `token`.
    #[inline(always)]
    fn copy<S: Simd, const ROWS: usize>(
        &self,
        token: u64,
        channels: usize,
        samples: &mut [Samples<S>],
        first_row: usize,
    ) {
        let offset = first_row * size_of::<Sample<S>>() + self.lanes.start * ANTENNA_BYTES;
        let (from, strides) = (self.bytes_from(token), [self.stride, self.stride * channels]);
        // A copy whose length the compiler knows is a move or two, not a call.
        macro_rules! with_known_length {
            ($($lanes:literal)*) => {
                match self.lanes.len() {
                    $($lanes => copy::<S, ROWS, { $lanes * ANTENNA_BYTES }>(from, strides, samples, offset),)*
                    _ => unreachable!("no group is wider"),
                }
            };
        }
        with_known_length!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16);
    }
}

#[allow(unsafe_code)] // With narrow parts, a bounds check for each copy would take longer than the copy.
#[inline(always)]
fn copy<S: Simd, const ROWS: usize, const BYTES: usize>(
    from: &[u8],
    [sample_stride, row_stride]: [usize; 2],
    to: &mut [Samples<S>],
    offset: usize,
) {
    let last = |count: usize, stride: usize| (count - 1) as u128 * stride as u128;
    assert!(last(to.len(), sample_stride) + last(ROWS, row_stride) + BYTES as u128 <= from.len() as u128);
    assert!(
        last(ROWS, size_of::<Sample<S>>()) + offset as u128 + BYTES as u128
            <= size_of::<Samples<S>>() as u128
    );
    for (sample, to) in to.iter_mut().enumerate() {
        for row in 0..ROWS {
            // SAFETY: the assertions cover the furthest read and write, and any bytes are valid samples.
            unsafe {
                let from = from.as_ptr().add(sample * sample_stride + row * row_stride);
                let to = std::ptr::from_mut(to).cast::<u8>().add(offset + row * size_of::<Sample<S>>());
                to.copy_from_nonoverlapping(from, BYTES);
            }
        }
    }
}
