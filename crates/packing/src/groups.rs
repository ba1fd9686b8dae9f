//! Groups of 1,024 bytes in the FastLanes layout, which any processor's vector unit packs with shifts alone.
//!
//! A group is eight rows of 128 lanes. Packed at some width it is that many rows, and each lane has the bits of its
//! own eight bytes, the lowest first.

use multiversion::multiversion;
use wide::u8x16;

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

/// Zero if the byte fits.
#[inline(always)]
fn excess(distance_from_lowest: u8, width: u8) -> u8 {
    distance_from_lowest & !(u8::MAX >> (8 - width))
}

#[inline(always)]
pub fn fits(byte: u8, width: u8) -> bool {
    excess(byte.wrapping_sub(lowest(width)), width) == 0
}

#[multiversion(targets("x86_64+avx512bw", "x86_64+avx2"))]
pub fn count_misfits(plain: &Group, width: u8) -> usize {
    let mut counts: Row = [0; LANES];
    for (lane, count) in counts.iter_mut().enumerate() {
        for row in 0..8 {
            *count += u8::from(!fits(plain[row * LANES + lane], width));
        }
    }
    counts.iter().map(|&count| u32::from(count)).sum::<u32>() as usize
}

/// A bit for each lane that has a byte that does not fit. Such lanes are few.
#[multiversion(targets("x86_64+avx512bw", "x86_64+avx2"))]
pub fn lanes_with_misfits(plain: &Group, width: u8) -> u128 {
    let mut flags: Row = [0; LANES];
    for (lane, flag) in flags.iter_mut().enumerate() {
        let all = (0..8).fold(0, |all, row| all | plain[row * LANES + lane].wrapping_sub(lowest(width)));
        *flag = if excess(all, width) == 0 { 0 } else { u8::MAX };
    }
    let mut lanes = 0;
    for (index, &flags) in flags.as_chunks().0.iter().enumerate() {
        lanes |= u128::from(u8x16::from_array(flags).to_bitmask()) << (16 * index);
    }
    lanes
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
