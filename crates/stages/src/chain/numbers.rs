//! Reads an input's samples as plain numbers, whether or not they are packed, for those who only measure them.

use retune_formats::Unpacking;
use retune_graph::{Elem, Shape};

use super::unpack::{Code, Coding};

/// How a token holds its real numbers. Those of one *place* lie together, and are of one antenna and polarisation.
#[derive(Clone, Copy, Debug)]
pub struct Numbers {
    /// `None` for 16 bits.
    code: Option<Code>,
    place_bytes: usize,
}

impl Numbers {
    /// `None` unless the samples are integers of up to 16 bits.
    pub fn of(token: &Shape, unpacking: Option<&Unpacking>) -> Option<Numbers> {
        let code = |bits, is_little_endian, is_signed| {
            Some(Code {
                bits,
                is_little_endian,
                coding: if is_signed { Coding::Signed } else { Coding::Odd },
            })
        };
        let (code, place_bytes) = match (token.elem, unpacking, token.axis("byte")) {
            (Elem::I8 | Elem::Ci8, ..) => (code(8, true, true), token.elem.bytes()),
            (Elem::I16 | Elem::Ci16, ..) => (None, token.elem.bytes()),
            (Elem::U8, Some(it), axis) if axis.is_none_or(|axis| axis + 1 == token.axes.len()) => (
                code(it.bits, it.is_little_endian, it.is_signed),
                axis.map_or(1, |axis| token.axes[axis].len),
            ),
            _ => return None,
        };
        Some(Numbers { code, place_bytes })
    }

    pub fn place_bytes(&self) -> usize {
        self.place_bytes
    }

    pub fn bits(&self) -> usize {
        self.code.map_or(16, |code| code.bits)
    }

    /// The numbers of one place, as fractions of the largest positive one.
    pub fn read(self, place: &[u8]) -> impl Iterator<Item = f32> {
        let largest = self.code.map_or(i16::MAX, |code| code.largest());
        (0..8 * place.len() / self.bits()).map(move |index| {
            let wide = || i16::from_le_bytes([place[2 * index], place[2 * index + 1]]);
            f32::from(self.code.map_or_else(wide, |code| code.number(place, index))) / f32::from(largest)
        })
    }
}
