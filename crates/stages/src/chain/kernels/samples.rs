//! Gathers one group of feeds' samples from wherever they arrived. A feed is one polarisation of one antenna.

use std::ops::Range;

use bytemuck::Pod;
use retune_graph::{Packed, Region, Window, overlap};

use super::prefetch::Prefetch;
use super::scratch::CACHE_LINE;
use super::simd::{Simd, TILE};

/// One token's samples of a group of feeds, with `BYTES` for each.
pub type Sample<S, const BYTES: usize> = [<S as Simd>::Bytes; BYTES];

/// The same sample of each of a tile's rows. A row is the tokens that one spectrum pops.
pub type Samples<S, const BYTES: usize> = [Sample<S, BYTES>; TILE];

/// Few enough samples that they stay in the nearest cache while every strip adds its lanes.
const STRETCH: usize = 128;

/// Where a tile keeps a sample. A spare place after each stretch spreads the filter's reads over cache sets.
pub fn place(sample: usize) -> usize {
    sample + sample / STRETCH
}

/// What one part holds of the group.
struct Strip<'a> {
    tokens: Range<u64>,
    /// From the strip's first feed in its first token.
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
    feed_bytes: usize,
    strips: Vec<Strip<'a>>,
    packed: Vec<PackedStrip<'a>>,
}

impl<'a> Group<'a> {
    /// `tokens` of those of `feeds` that exist, counting from the window's first.
    pub fn new(
        window: &Window<'a>,
        feeds: Range<usize>,
        feed_bytes: usize,
        tokens: &Range<u64>,
    ) -> Group<'a> {
        let (all, pols) = (&window.name.region.0[0], window.name.region.0.get(1).map_or(1, Range::len));
        let feeds = all.start * pols + feeds.start..(all.end * pols).min(all.start * pols + feeds.end);
        let (mut strips, mut packed) = (Vec::new(), Vec::new());
        for part in window.parts.iter().filter(|part| part.name.stream == window.name.stream) {
            let Some(tokens) = overlap(&part.name.tokens, tokens) else { continue };
            let stride = part.name.region.elements() * feed_bytes;
            let bytes = &part.bytes[(tokens.start - part.name.tokens.start) as usize * stride..];
            strips.extend(runs(&part.name.region, pols, &feeds).map(|(skipped, lanes)| Strip {
                tokens: tokens.clone(),
                bytes: &bytes[skipped * feed_bytes..],
                stride,
                lanes,
            }));
        }
        for block in window.packed {
            let Some(tokens) = overlap(&block.name.tokens, tokens) else { continue };
            for (skipped, lanes) in runs(&block.name.region, pols, &feeds) {
                let columns = skipped * feed_bytes..(skipped + lanes.len()) * feed_bytes;
                packed.extend(PackedStrip::all(block, columns, lanes, tokens.clone()));
            }
        }
        let sizes = strips.iter().map(|it| (&it.tokens, &it.lanes));
        let sizes = sizes.chain(packed.iter().map(|it| (&it.tokens, &it.lanes)));
        let covered: u64 =
            sizes.map(|(tokens, lanes)| (tokens.end - tokens.start) * lanes.len() as u64).sum();
        assert_eq!(
            covered,
            (tokens.end - tokens.start) * feeds.len() as u64,
            "parts must cover a window once"
        );
        Group { feed_bytes, strips, packed }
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
            let width = strip.lanes.len() * self.feed_bytes;
            match strip.stride < width + CACHE_LINE {
                true => prefetch.all(&bytes[..(count - 1) * strip.stride + width]),
                false => prefetch.strided(bytes.as_ptr(), width, strip.stride, count),
            }
        }
    }

    /// Fills a tile with the rows from token `first` on. Rows and lanes that do not exist keep their rubbish.
    #[inline(always)]
    pub fn gather<S: Simd, const BYTES: usize>(
        &self,
        first: u64,
        row_len: usize,
        tile: &mut [Samples<S, BYTES>],
        room: &mut [u8],
    ) {
        fill::<S, BYTES>(&self.strips, first, row_len, tile);
        for packed in &self.packed {
            let mut tokens =
                overlap(&packed.tokens, &(first..first + (TILE * row_len) as u64)).unwrap_or(0..0);
            while let Some(page) = packed.next_page(&mut tokens, room) {
                fill::<S, BYTES>(&[page], first, row_len, tile);
            }
        }
    }

    /// Like [`Group::gather`], into one long row.
    pub fn gather_in_order<S: Simd, const BYTES: usize>(
        &self,
        simd: S,
        first: u64,
        row: &mut [[Sample<S, BYTES>; 1]],
        room: &mut [u8],
    ) {
        let wanted = first..first + row.len() as u64;
        let mut take = |strip: &Strip| {
            let Some(held) = overlap(&strip.tokens, &wanted) else { return };
            let samples = &mut row[(held.start - first) as usize..(held.end - first) as usize];
            simd.enter(
                #[inline(always)]
                || strip.copy::<S, BYTES, 1, 1>(held.start, 0, samples, 0),
            );
        };
        self.strips.iter().for_each(&mut take);
        for packed in &self.packed {
            let mut tokens = overlap(&packed.tokens, &wanted).unwrap_or(0..0);
            while let Some(page) = packed.next_page(&mut tokens, room) {
                take(&page);
            }
        }
    }
}

/// The runs of `feeds` that lie side by side in a token of `region`: how many feeds come before each there, and its
/// lanes. There is at most one, unless the region has only one of two polarisations.
fn runs(
    region: &Region,
    pols: usize,
    feeds: &Range<usize>,
) -> impl Iterator<Item = (usize, Range<usize>)> + use<> {
    let (antennas, held_pols) = (region.0[0].clone(), region.0.get(1).cloned().unwrap_or(0..1));
    let (first, shared) =
        (feeds.start, overlap(&antennas, &(feeds.start / pols..feeds.end / pols)).unwrap_or(0..0));
    let (step, len) =
        if held_pols.len() == pols { (shared.len().max(1), shared.len() * pols) } else { (1, 1) };
    shared.step_by(step).map(move |antenna| {
        let lane = antenna * pols + held_pols.start - first;
        ((antenna - antennas.start) * held_pols.len(), lane..lane + len)
    })
}

/// Copies what the strips have of a tile to their lanes.
#[inline(always)]
fn fill<S: Simd, const BYTES: usize>(
    strips: &[Strip],
    first: u64,
    row_len: usize,
    tile: &mut [Samples<S, BYTES>],
) {
    for (stretch, samples) in tile.chunks_mut(STRETCH + 1).enumerate() {
        let samples = &mut samples[..STRETCH.min(row_len)];
        let start = first + (stretch * STRETCH) as u64;
        let all_rows = start..start + ((TILE - 1) * row_len + samples.len()) as u64;
        for strip in strips {
            if strip.tokens.start <= all_rows.start && all_rows.end <= strip.tokens.end {
                strip.copy::<S, BYTES, TILE, TILE>(all_rows.start, row_len, samples, 0);
                continue;
            }
            for row in 0..TILE {
                let start = start + (row * row_len) as u64;
                let Some(held) = overlap(&strip.tokens, &(start..start + samples.len() as u64)) else {
                    continue;
                };
                let samples = &mut samples[(held.start - start) as usize..(held.end - start) as usize];
                strip.copy::<S, BYTES, TILE, 1>(held.start, row_len, samples, row);
            }
        }
    }
}

impl<'a> PackedStrip<'a> {
    /// Those that have these bytes of each of a block's tokens, which belong in `lanes`.
    fn all(
        block: &'a Packed,
        columns: Range<usize>,
        lanes: Range<usize>,
        tokens: Range<u64>,
    ) -> impl Iterator<Item = PackedStrip<'a>> {
        let strips = retune_packing::Strip::all(&block.body, block.len, columns.clone());
        strips.expect("kernels are given only strips").into_iter().filter_map(move |strip| {
            let ours = overlap(&strip.columns, &columns)?;
            let lane = |column: usize| lanes.start + (column - columns.start) * lanes.len() / columns.len();
            let (skipped, lanes) = (ours.start - strip.columns.start, lane(ours.start)..lane(ours.end));
            Some(PackedStrip {
                tokens: tokens.clone(),
                origin: block.name.tokens.start,
                strip,
                skipped,
                lanes,
            })
        })
    }

    /// Unpacks the first page of `tokens`, and removes it from them.
    #[inline(always)]
    fn next_page<'r>(&'r self, tokens: &mut Range<u64>, room: &'r mut [u8]) -> Option<Strip<'r>> {
        if tokens.is_empty() {
            return None;
        }
        let (bytes, stride) = (self.strip.unpack(self.rows(tokens), room), self.strip.columns.len());
        let page = tokens.start..tokens.start + (bytes.len() / stride) as u64;
        tokens.start = page.end;
        Some(Strip { tokens: page, bytes: &bytes[self.skipped..], stride, lanes: self.lanes.clone() })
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
    fn copy<S: Simd, const BYTES: usize, const HEIGHT: usize, const ROWS: usize>(
        &self,
        token: u64,
        row_len: usize,
        samples: &mut [[Sample<S, BYTES>; HEIGHT]],
        first_row: usize,
    ) {
        let offset = first_row * size_of::<Sample<S, BYTES>>() + self.lanes.start * BYTES;
        let (from, strides) = (self.bytes_from(token), [self.stride, self.stride * row_len]);
        // A copy whose length the compiler knows is a move or two, not a call.
        macro_rules! with_known_length {
            ($($lanes:literal)*) => {
                match self.lanes.len() {
                    $($lanes if $lanes <= S::LANES => {
                        copy::<_, HEIGHT, ROWS>(from, strides, samples, offset, $lanes * BYTES)
                    })*
                    _ => unreachable!("no group is wider"),
                }
            };
        }
        with_known_length!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16);
    }
}

#[allow(unsafe_code)] // With narrow parts, a bounds check for each copy would take longer than the copy.
#[inline(always)]
fn copy<T: Pod, const HEIGHT: usize, const ROWS: usize>(
    from: &[u8],
    [sample_stride, row_stride]: [usize; 2],
    to: &mut [[T; HEIGHT]],
    offset: usize,
    len: usize,
) {
    let last = |count: usize, stride: usize| (count - 1) as u128 * stride as u128;
    assert!(last(to.len(), sample_stride) + last(ROWS, row_stride) + len as u128 <= from.len() as u128);
    assert!(last(ROWS, size_of::<T>()) + offset as u128 + len as u128 <= size_of::<[T; HEIGHT]>() as u128);
    for (sample, to) in to.iter_mut().enumerate() {
        for row in 0..ROWS {
            // SAFETY: the assertions cover the furthest read and write, and any bytes are valid samples.
            unsafe {
                let from = from.as_ptr().add(sample * sample_stride + row * row_stride);
                let to = std::ptr::from_mut(to).cast::<u8>().add(offset + row * size_of::<T>());
                to.copy_from_nonoverlapping(from, len);
            }
        }
    }
}
