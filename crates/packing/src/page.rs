//! A page of 64 KiB has a width of its own, so that a burst of interference costs only where it falls.
//!
//! Packed, it is the width, a count of patches, its groups, and the patches: each the place and the value of a
//! byte that did not fit. Numbers have two bytes, the low one first. A short last group is filled up with zeros.

use wide::u8x16;

use crate::groups::{self, GROUP, Group, lowest, packed_bytes};

pub const PAGE: usize = 1 << 16;
const HEAD: usize = 3;
const PATCH: usize = 3;

pub struct Page<'a> {
    width: u8,
    groups: &'a [u8],
    patches: &'a [[u8; PATCH]],
}

impl<'a> Page<'a> {
    /// Takes the page for `len` plain bytes off the front of `body`.
    pub fn take(body: &mut &'a [u8], len: usize) -> Option<Page<'a>> {
        let &[width @ 1..=8, low, high] = body.split_off(..HEAD)? else { return None };
        let groups = body.split_off(..len.div_ceil(GROUP) * packed_bytes(width))?;
        let patches = body.split_off(..usize::from(u16::from_le_bytes([low, high])) * PATCH)?;
        Some(Page { width, groups, patches: patches.as_chunks().0 })
    }

    pub fn bytes(&self) -> [&'a [u8]; 2] {
        [self.groups, self.patches.as_flattened()]
    }

    /// Fills `plain` with whole groups, from byte `first` of the page on.
    pub fn read(&self, first: usize, plain: &mut [u8]) {
        let packed = &self.groups[first / GROUP * packed_bytes(self.width)..];
        groups::unpack(packed, self.width, plain.as_chunks_mut().0);
        for &[low, high, value] in self.patches {
            let place = usize::from(u16::from_le_bytes([low, high])).wrapping_sub(first);
            if let Some(byte) = plain.get_mut(place) {
                *byte = value;
            }
        }
    }
}

pub fn most_bytes(len: usize) -> usize {
    HEAD + len.next_multiple_of(GROUP)
}

/// The best width for a page of `len` bytes and the size that it would give, going by the first group of `plain`.
pub fn judge(plain: &[u8], len: usize) -> (u8, usize) {
    let (mut spare, mut best) = ([0; GROUP], (8, GROUP));
    let sample = padded(&plain[..plain.len().min(GROUP)], &mut spare);
    for width in (1..8).rev() {
        let size =
            packed_bytes(width) + PATCH * misfits(sample, width).map(u64::count_ones).sum::<u32>() as usize;
        if size >= best.1 {
            break;
        }
        best = (width, size);
    }
    (best.0, HEAD + len.div_ceil(GROUP) * best.1)
}

/// Returns how much of `body` it took, which is never over [`most_bytes`].
pub fn write(plain: &[u8], width: u8, body: &mut [u8]) -> usize {
    let body = &mut body[..most_bytes(plain.len())];
    (width..=8).find_map(|width| write_at(plain, width, body)).expect("eight bits need no patches")
}

/// Gives up once the patches take more than the width saves.
fn write_at(plain: &[u8], width: u8, body: &mut [u8]) -> Option<usize> {
    let (head, rest) = body.split_at_mut(HEAD);
    let (packed, patches) = rest.split_at_mut(plain.len().div_ceil(GROUP) * packed_bytes(width));
    let (patches, mut count, mut spare) = (patches.as_chunks_mut::<PATCH>().0, 0, [0; GROUP]);
    let pairs = plain.chunks(GROUP).zip(packed.chunks_exact_mut(packed_bytes(width)));
    for (index, (group, packed)) in pairs.enumerate() {
        let group = padded(group, &mut spare);
        groups::pack(group, width, packed);
        for (word, mut bits) in misfits(group, width).enumerate() {
            while bits != 0 {
                let place = word * 64 + bits.trailing_zeros() as usize;
                let [low, high] = ((index * GROUP + place) as u16).to_le_bytes();
                *patches.get_mut(count)? = [low, high, group[place]];
                (count, bits) = (count + 1, bits & (bits - 1));
            }
        }
    }
    let [low, high] = (count as u16).to_le_bytes();
    head.copy_from_slice(&[width, low, high]);
    Some(HEAD + packed.len() + count * PATCH)
}

fn padded<'a>(bytes: &'a [u8], zeros: &'a mut Group) -> &'a Group {
    bytes.first_chunk().unwrap_or_else(|| {
        zeros[..bytes.len()].copy_from_slice(bytes);
        zeros
    })
}

/// A bit for each byte, set if it does not fit.
fn misfits(group: &Group, width: u8) -> impl Iterator<Item = u64> {
    // Saturation sets the sign of just those distances that are too great.
    let (lowest, headroom) =
        (u8x16::splat(lowest(width)), u8x16::splat(128u8.wrapping_sub(1 << width.min(7))));
    let mask = if width == 8 { 0 } else { u64::MAX };
    group.as_chunks::<64>().0.iter().map(move |word| {
        let signs = |&bytes: &[u8; 16]| {
            u64::from((u8x16::from_array(bytes) - lowest).saturating_add(headroom).to_bitmask())
        };
        mask & word.as_chunks().0.iter().rev().fold(0, |bits, bytes| bits << 16 | signs(bytes))
    })
}
