//! Groups of 1,024 bytes in the FastLanes layout, which any processor's vector unit packs with shifts alone.

use fastlanes::FoR;

pub const GROUP: usize = 1024;
const LANES: usize = GROUP / 8;
pub type Group = [u8; GROUP];

/// What a group takes at this many bits a byte.
pub const fn packed_bytes(width: u8) -> usize {
    GROUP / 8 * width as usize
}

/// The lowest signed value that fits. All others are kept as their distance from it.
pub const fn lowest(width: u8) -> u8 {
    (1u8 << (width - 1)).wrapping_neg()
}

/// Bytes that do not fit lose their high bits.
pub fn pack(plain: &Group, width: u8, packed: &mut [u8]) {
    // The library wants the width as a constant.
    macro_rules! at_widths {
        ($($bits:literal)*) => {
            match width {
                $($bits => u8::for_pack::<$bits, { packed_bytes($bits) }>(
                    plain,
                    lowest($bits),
                    packed.first_chunk_mut().expect("room for a group"),
                ),)*
                _ => unreachable!("a width is 1 to 8"),
            }
        };
    }
    at_widths!(1 2 3 4 5 6 7 8)
}

/// Unpacks whole groups. The library's own code cannot be compiled for wider vectors, and takes three times as long.
#[multiversion::multiversion(targets("x86_64+avx512bw", "x86_64+avx2"))]
pub fn unpack(packed: &[u8], width: u8, plain: &mut [Group]) {
    macro_rules! at_widths {
        ($($bits:literal)*) => {
            match width {
                $($bits => unpack_at::<$bits>(packed.as_chunks().0.as_chunks().0, plain),)*
                _ => unreachable!("a width is 1 to 8"),
            }
        };
    }
    at_widths!(1 2 3 4 5 6 7 8)
}

/// A group is eight rows of lanes. Each lane has the bits of its eight bytes in `WIDTH` rows, the lowest first.
#[inline(always)]
fn unpack_at<const WIDTH: usize>(packed: &[[[u8; LANES]; WIDTH]], plain: &mut [Group]) {
    let (mask, lowest) = (u8::MAX >> (8 - WIDTH), lowest(WIDTH as u8));
    for (packed, plain) in packed.iter().zip(plain) {
        for lane in 0..LANES {
            for row in 0..8 {
                let (word, shift) = (row * WIDTH / 8, row * WIDTH % 8);
                let high = if shift + WIDTH > 8 { packed[word + 1][lane] << (8 - shift) } else { 0 };
                plain[row * LANES + lane] =
                    ((packed[word][lane] >> shift | high) & mask).wrapping_add(lowest);
            }
        }
    }
}
