//! Groups of 1,024 bytes in the FastLanes layout, which any processor's vector unit packs with shifts alone.

use fastlanes::FoR;

pub const GROUP: usize = 1024;
pub type Group = [u8; GROUP];

/// What a group takes at this many bits a byte.
pub const fn packed_bytes(width: u8) -> usize {
    GROUP / 8 * width as usize
}

/// The lowest signed value that fits. All others are kept as their distance from it.
pub const fn lowest(width: u8) -> u8 {
    (1u8 << (width - 1)).wrapping_neg()
}

/// The library wants the width as a constant.
macro_rules! at_width {
    ($width:expr, $function:ident($from:expr, $to:expr)) => {
        at_width!($width, $function($from, $to), 1 2 3 4 5 6 7 8)
    };
    ($width:expr, $function:ident($from:expr, $to:expr), $($bits:literal)*) => {
        match $width {
            $($bits => u8::$function::<$bits, { packed_bytes($bits) }>($from, lowest($bits), $to),)*
            _ => unreachable!("a width is 1 to 8"),
        }
    };
}

/// Bytes that do not fit lose their high bits.
pub fn pack(plain: &Group, width: u8, packed: &mut [u8]) {
    at_width!(width, for_pack(plain, packed.first_chunk_mut().expect("room for a group")));
}

pub fn unpack(packed: &[u8], width: u8, plain: &mut Group) {
    at_width!(width, unfor_pack(packed.first_chunk().expect("a whole group"), plain));
}
