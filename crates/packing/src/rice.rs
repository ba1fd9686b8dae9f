//! A Rice code for a group, in which small values take fewer bits than large ones. It suits Gaussian noise.
//!
//! The sign goes to the lowest bit, so that values count 0, -1, 1, -2 and so on. All but the top two of `width` bits
//! are packed as in any group. The top two make a number from 0 to 3, which is written 0, 10, 110 or 111.
//! Every value has a first of those bits, so they make one more row. The second bits and then the third
//! make the group's *tail*, whose length varies.

use std::array::from_mut;
use std::ops::RangeInclusive;

use bytemuck::cast_ref;
use multiversion::multiversion;

use crate::bits::{self, Plane, Tail};
use crate::groups::{Flags, Group, LANES, Row, get, packed_bytes, put, with_constant};

pub const WIDTHS: RangeInclusive<u8> = 3..=8;

/// What a group takes apart from its tail.
pub const fn fixed_bytes(width: u8) -> usize {
    packed_bytes(width - 1)
}

/// The first, second and third bits of each value's code.
pub type Codes = [Flags; 3];

/// Packs all but the tail, which [`gather_tail`] makes of `codes`. Bytes that do not fit lose their high bits.
#[multiversion(targets("x86_64+avx512bw", "x86_64+avx2"))]
pub fn pack(plain: &Group, width: u8, fixed: &mut [u8], codes: &mut Codes, misfits: &mut Flags) {
    let [firsts, twos, ones] = codes;
    let (low, first_row) = fixed.split_last_chunk_mut().expect("room for a group");
    with_constant!(LOW = width - 2, [1 2 3 4 5 6], {
        let low: &mut [Row; LOW] = low.as_chunks_mut().0.first_chunk_mut().expect("room for a group");
        for lane in 0..LANES {
            let folded: [u8; 8] = std::array::from_fn(|row| fold(plain[row * LANES + lane]));
            put(low, lane, |row| folded[row]);
            put(from_mut(&mut ones.0), lane, |row| folded[row] >> LOW);
            put(from_mut(&mut twos.0), lane, |row| folded[row] >> (LOW + 1));
            put(from_mut(&mut misfits.0), lane, |row| u8::from(folded[row] >> LOW > 3));
            firsts.0[lane] = ones.0[lane] | twos.0[lane];
        }
    });
    *first_row = firsts.0;
}

pub fn gather_tail([first, second, third]: &Codes, tail: &mut Tail) {
    bits::gather(first.words(), second.words(), third.words(), tail);
}

/// `tail` may go on beyond this group's.
#[multiversion(targets("x86_64+avx512bw", "x86_64+avx2"))]
pub fn unpack(fixed: &[u8], tail: &[u8], width: u8, plain: &mut Group) {
    let (low, firsts): (_, &Row) = fixed.split_last_chunk().expect("a whole group");
    let mut later = [Plane::default(); 2];
    bits::scatter(&bytemuck::pod_read_unaligned(firsts), tail, &mut later);
    let [seconds, thirds] = cast_ref::<_, [Row; 2]>(&later);
    with_constant!(LOW = width - 2, [1 2 3 4 5 6], {
        let low: &[Row; LOW] = low.as_chunks().0.first_chunk().expect("a whole group");
        for lane in 0..LANES {
            let (ones, twos) = (firsts[lane] ^ seconds[lane] ^ thirds[lane], seconds[lane]);
            for row in 0..8 {
                let top = (ones >> row & 1) << LOW | (twos >> row & 1) << (LOW + 1);
                plain[row * LANES + lane] = unfold(get(low, lane, row) | top);
            }
        }
    })
}

/// The zigzag order.
#[inline(always)]
fn fold(value: u8) -> u8 {
    value << 1 ^ (value as i8 >> 7) as u8
}

#[inline(always)]
fn unfold(folded: u8) -> u8 {
    folded >> 1 ^ (folded & 1).wrapping_neg()
}
