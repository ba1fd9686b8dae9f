//! A Rice code for a group, in which small values take fewer bits than large ones. It suits Gaussian noise.
//!
//! The sign goes to the lowest bit, so that values count 0, -1, 1, -2 and so on. All but the top two of `width` bits
//! are packed as in any group. The top two make a number from 0 to 3, which is written 0, 10, 110 or 111.
//! Every value has a first of those bits, so they make one more row. The second bits and then the third
//! make the group's *tail*, whose length varies.

use std::ops::RangeInclusive;

use bytemuck::{cast_mut, cast_ref};
use multiversion::multiversion;

use crate::bits::{self, Plane, Tail};
use crate::groups::{Group, LANES, Row, get, packed_bytes, put, with_constant};

pub const WIDTHS: RangeInclusive<u8> = 3..=8;

/// What a group takes apart from its tail.
pub const fn fixed_bytes(width: u8) -> usize {
    packed_bytes(width - 1)
}

/// Bytes that do not fit lose their high bits.
#[multiversion(targets("x86_64+avx512bw", "x86_64+avx2"))]
pub fn pack(plain: &Group, width: u8, fixed: &mut [u8], tail: &mut Tail) {
    let mut planes = [Plane::default(); 3];
    let [firsts, twos, ones] = cast_mut::<_, [[Row; 1]; 3]>(&mut planes);
    let (low, first_row) = fixed.split_last_chunk_mut().expect("room for a group");
    with_constant!(LOW = width - 2, [1 2 3 4 5 6], {
        let low: &mut [Row; LOW] = low.as_chunks_mut().0.first_chunk_mut().expect("room for a group");
        for lane in 0..LANES {
            let folded: [u8; 8] = std::array::from_fn(|row| fold(plain[row * LANES + lane]));
            put(low, lane, |row| folded[row]);
            put(ones, lane, |row| folded[row] >> LOW);
            put(twos, lane, |row| folded[row] >> (LOW + 1));
            firsts[0][lane] = ones[0][lane] | twos[0][lane];
        }
    });
    *first_row = firsts[0];
    bits::gather(&planes[0], &planes[1], &planes[2], tail);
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
