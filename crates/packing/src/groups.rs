//! Groups of 1,024 bytes in the FastLanes layout, which any processor's vector unit packs with shifts alone.
//!
//! A group is eight rows of 128 lanes. Packed at some width it is that many rows, and each lane has the bits of its
//! own eight bytes, the lowest first.

use multiversion::multiversion;
use wide::u8x16;

use crate::bits::places;

pub const GROUP: usize = 1024;
pub const LANES: usize = GROUP / 8;
pub type Group = [u8; GROUP];
pub type Row = [u8; LANES];

/// What a group takes at this many bits a byte.
pub const fn packed_bytes(width: u8) -> usize {
    LANES * width as usize
}

/// The lowest signed value that fits. All others are kept as their distance from it.
pub const fn lowest(width: u8) -> u8 {
    (1u8 << (width - 1)).wrapping_neg()
}

/// Runs `$body` with `$name` as a constant, which has the value of `$width`.
macro_rules! with_constant {
    ($name:ident = $width:expr, [$($bits:literal)*], $body:expr) => {
        match $width {
            $($bits => {
                const $name: usize = $bits;
                $body
            })*
            _ => unreachable!("no such width"),
        }
    };
}
pub(crate) use with_constant;

/// Bytes that do not fit lose their high bits.
#[multiversion(targets("x86_64+avx512bw", "x86_64+avx2"))]
pub fn pack(plain: &Group, width: u8, packed: &mut [u8]) {
    with_constant!(WIDTH = width, [1 2 3 4 5 6 7 8], {
        let rows: &mut [Row; WIDTH] = packed.as_chunks_mut().0.first_chunk_mut().expect("room for a group");
        for lane in 0..LANES {
            put(rows, lane, |row| plain[row * LANES + lane].wrapping_sub(lowest(WIDTH as u8)));
        }
    })
}

/// Unpacks whole groups.
#[multiversion(targets("x86_64+avx512bw", "x86_64+avx2"))]
pub fn unpack(packed: &[u8], width: u8, plain: &mut [Group]) {
    with_constant!(WIDTH = width, [1 2 3 4 5 6 7 8], {
        for (rows, plain) in packed.as_chunks().0.as_chunks::<WIDTH>().0.iter().zip(plain) {
            for lane in 0..LANES {
                for row in 0..8 {
                    plain[row * LANES + lane] = get(rows, lane, row).wrapping_add(lowest(WIDTH as u8));
                }
            }
        }
    })
}

/// How many bytes of a group do not fit some width.
#[multiversion(targets("x86_64+avx512bw+popcnt", "x86_64+avx2+popcnt"))]
pub fn count_misfits(plain: &Group, width: u8) -> usize {
    misfits(plain, width)
        .0
        .as_chunks()
        .0
        .iter()
        .map(|&word| u64::from_le_bytes(word).count_ones() as usize)
        .sum()
}

/// The bytes of a group that do not fit some width: a byte for each lane, with a bit for each row.
pub struct Misfits(Row);

#[multiversion(targets("x86_64+avx512bw", "x86_64+avx2"))]
pub fn misfits(plain: &Group, width: u8) -> Misfits {
    // This moves the values that fit to the bottom of the signed range, where one comparison tells them.
    let (shift, highest) = (0x80u8.wrapping_sub(lowest(width)), (u8::MAX >> (8 - width) ^ 0x80) as i8);
    let mut flags: Row = [0; LANES];
    for (lane, flags) in flags.iter_mut().enumerate() {
        for row in 0..8 {
            *flags |= u8::from(plain[row * LANES + lane].wrapping_add(shift) as i8 > highest) << row;
        }
    }
    Misfits(flags)
}

/// The misfits of a page, which are listed together. Most groups have none or one, so a branch for each group
/// would often be mispredicted.
pub struct MisfitList {
    /// The stretches of lanes that have some: their flags, and the place of their first byte.
    stretches: Vec<([u8; STRETCH], usize)>,
    len: usize,
}

const STRETCH: usize = u64::BITS as usize;

impl MisfitList {
    pub fn new(groups: usize) -> MisfitList {
        MisfitList { stretches: vec![([0; STRETCH], 0); groups * LANES / STRETCH], len: 0 }
    }

    /// Adds those of group number `index`.
    #[inline(always)]
    pub fn add(&mut self, index: usize, misfits: &Misfits) {
        for (stretch, flags) in misfits.0.as_chunks().0.iter().enumerate() {
            self.stretches[self.len] = (*flags, index * GROUP + stretch * STRETCH);
            self.len += usize::from(flags.iter().fold(0, |any, flag| any | flag) != 0);
        }
    }

    /// Calls `visit` with the place of each, group by group and lane by lane, until it gives `None`.
    pub fn try_for_each(&self, mut visit: impl FnMut(usize) -> Option<()>) -> Option<()> {
        for (flags, first) in &self.stretches[..self.len] {
            let mut lanes = u64::MAX;
            for (index, &flags) in flags.as_chunks().0.iter().enumerate() {
                lanes ^=
                    u64::from(u8x16::from_array(flags).simd_eq(u8x16::splat(0)).to_bitmask()) << (16 * index);
            }
            for lane in places(lanes).map(|lane| lane as usize) {
                places(flags[lane].into()).try_for_each(|row| visit(first + row as usize * LANES + lane))?;
            }
        }
        Some(())
    }
}

/// Keeps the low `WIDTH` bits of a lane's eight values.
#[inline(always)]
pub fn put<const WIDTH: usize>(rows: &mut [Row; WIDTH], lane: usize, value: impl Fn(usize) -> u8) {
    let mut words = [0; WIDTH];
    for row in 0..8 {
        let (word, shift, bits) = (row * WIDTH / 8, row * WIDTH % 8, value(row) & u8::MAX >> (8 - WIDTH));
        words[word] |= bits << shift;
        if shift + WIDTH > 8 {
            words[word + 1] |= bits >> (8 - shift);
        }
    }
    for word in 0..WIDTH {
        rows[word][lane] = words[word];
    }
}

/// One of the eight values of a lane.
#[inline(always)]
pub fn get<const WIDTH: usize>(rows: &[Row; WIDTH], lane: usize, row: usize) -> u8 {
    let (word, shift) = (row * WIDTH / 8, row * WIDTH % 8);
    let high = if shift + WIDTH > 8 { rows[word + 1][lane] << (8 - shift) } else { 0 };
    (rows[word][lane] >> shift | high) & u8::MAX >> (8 - WIDTH)
}
