//! Finds one group of feeds' samples wherever they arrived, plain or packed.

use std::ops::Range;

use retune_graph::{Packed, Region, Window, overlap};

use crate::chain::kernels::prefetch::Prefetch;
use crate::chain::kernels::scratch::CACHE_LINE;
use crate::chain::kernels::simd::Simd;
use crate::chain::kernels::transpose::transpose;

/// What one part holds of the group.
struct Strip<'a> {
    tokens: Range<u64>,
    /// From the strip's first feed in its first token.
    bytes: &'a [u8],
    stride: usize,
    members: Range<usize>,
}

/// What one strip of a packed block holds of the group.
struct PackedStrip<'a> {
    tokens: Range<u64>,
    /// The token in the block's first row.
    origin: u64,
    strip: retune_packing::Strip<'a>,
    /// The bytes of each row that come before the group's.
    skipped: usize,
    members: Range<usize>,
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
            strips.extend(runs(&part.name.region, pols, &feeds).map(|(skipped, members)| Strip {
                tokens: tokens.clone(),
                bytes: &bytes[skipped * feed_bytes..],
                stride,
                members,
            }));
        }
        for block in window.packed {
            let Some(tokens) = overlap(&block.name.tokens, tokens) else { continue };
            for (skipped, members) in runs(&block.name.region, pols, &feeds) {
                let columns = skipped * feed_bytes..(skipped + members.len()) * feed_bytes;
                packed.extend(PackedStrip::all(block, columns, members, tokens.clone()));
            }
        }
        let sizes = strips.iter().map(|it| (&it.tokens, &it.members));
        let sizes = sizes.chain(packed.iter().map(|it| (&it.tokens, &it.members)));
        let covered: u64 =
            sizes.map(|(tokens, members)| (tokens.end - tokens.start) * members.len() as u64).sum();
        assert_eq!(
            covered,
            (tokens.end - tokens.start) * feeds.len() as u64,
            "parts must cover a window once"
        );
        Group { feed_bytes, strips, packed }
    }

    /// Cuts the members into the smallest ranges that share no strip, and so can be read one after another.
    pub fn bundles(&self) -> Vec<Range<usize>> {
        let all = self.strips.iter().map(|it| &it.members).chain(self.packed.iter().map(|it| &it.members));
        let mut bundles = Vec::from_iter(all.cloned());
        bundles.sort_unstable_by_key(|members| members.start);
        bundles.dedup_by(|later, earlier| {
            let joins = later.start < earlier.end;
            earlier.end = if joins { earlier.end.max(later.end) } else { earlier.end };
            joins
        });
        bundles
    }

    /// Asks for `tokens` of a bundle.
    pub fn prefetch(&self, bundle: &Range<usize>, tokens: &Range<u64>, prefetch: &mut Prefetch) {
        for packed in self.packed.iter().filter(|packed| bundle.contains(&packed.members.start)) {
            let Some(held) = overlap(&packed.tokens, tokens) else { continue };
            packed.strip.packed(packed.rows(&held)).for_each(|bytes| prefetch.all(bytes));
        }
        for strip in self.strips.iter().filter(|strip| bundle.contains(&strip.members.start)) {
            let Some(held) = overlap(&strip.tokens, tokens) else { continue };
            let (bytes, count) = (strip.bytes_from(held.start), (held.end - held.start) as usize);
            let width = strip.members.len() * self.feed_bytes;
            match strip.stride < width + CACHE_LINE {
                true => prefetch.all(&bytes[..(count - 1) * strip.stride + width]),
                false => (0..width).step_by(2 * CACHE_LINE).for_each(|start| {
                    prefetch.strided(
                        bytes[start..].as_ptr(),
                        (width - start).min(2 * CACHE_LINE),
                        strip.stride,
                        count,
                    )
                }),
            }
        }
    }

    /// Shows `look` each member of a bundle in each of `tokens`, with the bytes from its own on. None may be in strips.
    pub fn visit(&self, bundle: &Range<usize>, tokens: &Range<u64>, mut look: impl FnMut(usize, u64, &[u8])) {
        for strip in self.strips.iter().filter(|strip| bundle.contains(&strip.members.start)) {
            for token in overlap(&strip.tokens, tokens).unwrap_or(0..0) {
                for (index, member) in strip.members.clone().enumerate() {
                    look(member, token, &strip.bytes_from(token)[index * self.feed_bytes..]);
                }
            }
        }
    }

    /// Writes `tokens` of a bundle to a series for each of its feeds, which lie `pitch` bytes apart.
    pub fn transpose<S: Simd>(
        &self,
        simd: S,
        bundle: &Range<usize>,
        tokens: &Range<u64>,
        (series, pitch): (&mut [u8], usize),
        room: &mut [u8],
    ) {
        let mut write = |held: Range<u64>, members: &Range<usize>, from: (&[u8], usize)| {
            let to = &mut series[(members.start - bundle.start) * pitch
                + (held.start - tokens.start) as usize * self.feed_bytes..];
            transpose(
                simd,
                [(held.end - held.start) as usize, members.len(), self.feed_bytes],
                from,
                (to, pitch),
            );
        };
        for strip in self.strips.iter().filter(|strip| bundle.contains(&strip.members.start)) {
            let Some(held) = overlap(&strip.tokens, tokens) else { continue };
            write(held.clone(), &strip.members, (strip.bytes_from(held.start), strip.stride));
        }
        for packed in self.packed.iter().filter(|packed| bundle.contains(&packed.members.start)) {
            let (mut left, stride) =
                (overlap(&packed.tokens, tokens).unwrap_or(0..0), packed.strip.columns.len());
            while !left.is_empty() {
                let bytes = packed.strip.unpack(packed.rows(&left), room);
                let end = left.start + (bytes.len() / stride) as u64;
                write(left.start..end, &packed.members, (&room[bytes.start + packed.skipped..], stride));
                left.start = end;
            }
        }
    }
}

/// The runs of `feeds` that lie side by side in a token of `region`: how many feeds come before each there, and which
/// members of the group it has. There is at most one, unless the region has only one of two polarisations.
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
        let member = antenna * pols + held_pols.start - first;
        ((antenna - antennas.start) * held_pols.len(), member..member + len)
    })
}

impl<'a> PackedStrip<'a> {
    /// Those that have these bytes of each of a block's tokens, which belong to `members`.
    fn all(
        block: &'a Packed,
        columns: Range<usize>,
        members: Range<usize>,
        tokens: Range<u64>,
    ) -> impl Iterator<Item = PackedStrip<'a>> {
        let rows = (tokens.end - block.name.tokens.start) as usize;
        let strips = retune_packing::Strip::all(&block.body, block.len, rows, columns.clone());
        strips.expect("kernels are given only strips").into_iter().filter_map(move |strip| {
            let ours = overlap(&strip.columns, &columns)?;
            let member =
                |column: usize| members.start + (column - columns.start) * members.len() / columns.len();
            let (skipped, members) = (ours.start - strip.columns.start, member(ours.start)..member(ours.end));
            Some(PackedStrip {
                tokens: tokens.clone(),
                origin: block.name.tokens.start,
                strip,
                skipped,
                members,
            })
        })
    }

    fn rows(&self, tokens: &Range<u64>) -> Range<usize> {
        (tokens.start - self.origin) as usize..(tokens.end - self.origin) as usize
    }
}

impl<'a> Strip<'a> {
    fn bytes_from(&self, token: u64) -> &'a [u8] {
        &self.bytes[(token - self.tokens.start) as usize * self.stride..]
    }
}
