//! A page of 64 KiB has a code of its own, so that a burst of interference costs only where it falls.
//!
//! Packed, it is the code, a count of patches, its groups, and the patches: each the place and the value of a
//! byte that did not fit. In a Rice code, the groups are followed by half the length of each one's tail, in a byte,
//! and by those tails. Other numbers have two bytes, the low one first. A short last group is filled up with zeros.

use crate::groups::{self, GROUP, Group, MisfitList, count_misfits, misfits, packed_bytes};
use crate::hint::{CACHE_LINE, draw_near};
use crate::{bits, rice};

pub const PAGE: usize = 1 << 16;
const HEAD: usize = 3;
const PATCH: usize = 3;
/// Added to the width in a page's first byte.
const RICE: u8 = 0x10;
/// A Rice code takes longer to unpack, so it must save this many bytes in each group.
const MIN_RICE_SAVING: usize = 24;

/// How far ahead of their use pages' numbers and groups' bytes are fetched from memory.
const PAGES_AHEAD: usize = 4;
const BYTES_AHEAD: usize = 2 * GROUP;

/// How a page keeps the values that fit in so many bits.
#[derive(Clone, Copy)]
pub enum Code {
    Fixed(u8),
    Rice(u8),
}

impl Code {
    fn parse(byte: u8) -> Option<Code> {
        match byte {
            1..=8 => Some(Code::Fixed(byte)),
            _ => byte.checked_sub(RICE).filter(|width| rice::WIDTHS.contains(width)).map(Code::Rice),
        }
    }

    fn byte(self) -> u8 {
        match self {
            Code::Fixed(width) => width,
            Code::Rice(width) => width + RICE,
        }
    }

    fn width(self) -> u8 {
        let (Code::Fixed(width) | Code::Rice(width)) = self;
        width
    }

    /// What a group takes without a tail, and what the length of its tail takes.
    fn sizes(self) -> (usize, usize) {
        match self {
            Code::Fixed(width) => (packed_bytes(width), 0),
            Code::Rice(width) => (rice::fixed_bytes(width), 1),
        }
    }
}

pub struct Page<'a> {
    code: Code,
    /// All but the head, which is the four that follow.
    bytes: &'a [u8],
    groups: &'a [u8],
    half_lengths: &'a [u8],
    tails: &'a [u8],
    patches: &'a [[u8; PATCH]],
}

impl<'a> Page<'a> {
    /// Takes the page for `len` plain bytes off the front of `body`.
    pub fn take(body: &mut &'a [u8], len: usize) -> Option<Page<'a>> {
        let &[code, low, high] = body.split_off(..HEAD)? else { return None };
        let (code, count, bytes) = (Code::parse(code)?, len.div_ceil(GROUP), *body);
        let groups = body.split_off(..count * code.sizes().0)?;
        let half_lengths = body.split_off(..count * code.sizes().1)?;
        let tails = body.split_off(..tail_bytes(half_lengths))?;
        let patches = body.split_off(..usize::from(u16::from_le_bytes([low, high])) * PATCH)?.as_chunks().0;
        let bytes = &bytes[..bytes.len() - body.len()];
        // Each page says where the next begins, so a walk over them would wait for memory twice a page. Those of
        // one signal have nearly the same length, so we can guess where a later one has its numbers.
        for number in [bytes, half_lengths] {
            let guess = PAGES_AHEAD * (HEAD + bytes.len());
            draw_near(number, guess - CACHE_LINE..guess + 2 * CACHE_LINE);
        }
        Some(Page { code, bytes, groups, half_lengths, tails, patches })
    }

    pub fn bytes(&self) -> &'a [u8] {
        self.bytes
    }

    /// Fills `plain` with whole groups, from byte `first` of the page on.
    pub fn read(&self, first: usize, plain: &mut [u8]) {
        let (skipped, group_bytes) = (first / GROUP, self.code.sizes().0);
        let (packed, groups) = (&self.groups[skipped * group_bytes..], plain.as_chunks_mut().0);
        match self.code {
            Code::Fixed(width) => groups::unpack(packed, width, groups),
            Code::Rice(width) => {
                let (before, halves) = self.half_lengths.split_at(skipped);
                let mut tails = &self.tails[tail_bytes(before)..];
                for ((fixed, &half), plain) in packed.chunks_exact(group_bytes).zip(halves).zip(groups) {
                    draw_near(fixed, BYTES_AHEAD..BYTES_AHEAD + group_bytes);
                    draw_near(tails, 4 * CACHE_LINE..6 * CACHE_LINE);
                    rice::unpack(fixed, tails, width, plain);
                    tails = &tails[tail_bytes(&[half])..];
                }
            }
        }
        for &[low, high, value] in self.patches {
            let place = usize::from(u16::from_le_bytes([low, high])).wrapping_sub(first);
            if let Some(byte) = plain.get_mut(place) {
                *byte = value;
            }
        }
    }
}

fn tail_bytes(half_lengths: &[u8]) -> usize {
    2 * half_lengths.iter().map(|&half| usize::from(half)).sum::<usize>()
}

pub fn most_bytes(len: usize) -> usize {
    HEAD + len.next_multiple_of(GROUP)
}

/// The best code for a page of `len` bytes and the size that it would give, going by the first group of `plain`.
pub fn judge(plain: &[u8], len: usize) -> (Code, usize) {
    let (mut spare, mut too_large) = ([0; GROUP], [GROUP; 9]);
    let sample = padded(&plain[..plain.len().min(GROUP)], &mut spare);
    for width in (1..=8).rev() {
        let count = count_misfits(sample, width);
        too_large[usize::from(width)] = count;
        // Narrower ones could only be worse.
        if count > GROUP / 4 {
            break;
        }
    }
    let size = |code: Code| {
        let (width, (fixed, length)) = (usize::from(code.width()), code.sizes());
        let tail = if length > 0 { (too_large[width - 2] + too_large[width - 1]).div_ceil(8) } else { 0 };
        fixed + length + tail + PATCH * too_large[width]
    };
    let handicap = |code| if matches!(code, Code::Rice(_)) { MIN_RICE_SAVING } else { 0 };
    let codes = (1..=8).rev().map(Code::Fixed).chain(rice::WIDTHS.map(Code::Rice));
    let best = codes.min_by_key(|&code| size(code) + handicap(code)).expect("there are codes");
    (best, HEAD + len.div_ceil(GROUP) * size(best))
}

/// Returns how much of `body` it took, which is never over [`most_bytes`].
/// Meanwhile it fetches as many bytes of `ahead` from memory.
pub fn write(plain: &[u8], ahead: &[u8], code: Code, body: &mut [u8]) -> usize {
    let body = &mut body[..most_bytes(plain.len())];
    let mut codes = [code].into_iter().chain((code.width() + 1..8).chain([8]).map(Code::Fixed));
    codes.find_map(|code| write_in(plain, ahead, code, body)).expect("eight bits need no patches")
}

/// Gives up once the tails and the patches take more than the code saves.
fn write_in(plain: &[u8], ahead: &[u8], code: Code, body: &mut [u8]) -> Option<usize> {
    let (capacity, count, (group_bytes, length_bytes)) =
        (body.len(), plain.len().div_ceil(GROUP), code.sizes());
    let (head, rest) = body.split_at_mut(HEAD);
    let (packed, rest) = rest.split_at_mut(count * group_bytes);
    let (half_lengths, mut rest) = rest.split_at_mut(count * length_bytes);
    let (mut patches, mut spare, mut tail) = (MisfitList::new(count), [0; GROUP], bits::Tail::EMPTY);
    for (index, (group, packed)) in plain.chunks(GROUP).zip(packed.chunks_exact_mut(group_bytes)).enumerate()
    {
        draw_near(ahead, index * GROUP..(index + 1) * GROUP);
        draw_near(packed, BYTES_AHEAD..BYTES_AHEAD + group_bytes);
        let group = padded(group, &mut spare);
        match code {
            Code::Fixed(width) => groups::pack(group, width, packed),
            Code::Rice(width) => {
                rice::pack(group, width, packed, &mut tail);
                half_lengths[index] = (tail.bytes().len() / 2) as u8;
                rest.split_off_mut(..tail.bytes().len())?.copy_from_slice(tail.bytes());
            }
        }
        patches.add(index, &misfits(group, code.width()));
    }
    let room = rest.len();
    patches.try_for_each(|place| {
        let [low, high] = (place as u16).to_le_bytes();
        rest.split_off_mut(..PATCH).map(|patch| patch.copy_from_slice(&[low, high, plain[place]]))
    })?;
    let [low, high] = (((room - rest.len()) / PATCH) as u16).to_le_bytes();
    head.copy_from_slice(&[code.byte(), low, high]);
    Some(capacity - rest.len())
}

fn padded<'a>(bytes: &'a [u8], zeros: &'a mut Group) -> &'a Group {
    bytes.first_chunk().unwrap_or_else(|| {
        zeros[..bytes.len()].copy_from_slice(bytes);
        zeros
    })
}
