//! From a frame's payload to one thread's part of some tokens.

use std::array::from_fn;

use retune_graph::{BYTE, Elem, Shape};

use super::header::Format;
use crate::{Expected, Packed};

/// A *cell* is one thread's part of one token.
#[derive(Clone, Copy, Debug)]
pub(super) struct Coding {
    pub format: Format,
    /// The size of a cell, if samples stay packed.
    packed_bytes: Option<usize>,
}

impl Coding {
    /// Samples stay packed if the token has an axis `byte`, or the program unpacks it.
    pub fn new(format: Format, token: &Shape, expected: &Expected) -> Result<Coding, String> {
        format.check()?;
        if let Some((stage, cure)) = packing_of(format).misreading(expected) {
            return Err(format!("the stage `{stage}` would misread its frames ({format}); {cure}"));
        }
        let packed_bytes = token.axis(BYTE).filter(|_| token.elem == Elem::U8).map(|it| token.axes[it].len);
        let packed_bytes = packed_bytes.or(expected.unpackings.first().map(|_| 1));
        match packed_bytes {
            Some(len)
                if !(8 * len).is_multiple_of(format.sample_bits())
                    || !format.payload_bytes().is_multiple_of(len) =>
            {
                Err(format!("its frames ({format}) do not divide into whole samples of {BYTE}={len}"))
            }
            _ => Ok(Coding { format, packed_bytes }),
        }
    }

    /// `None` unless samples stay packed.
    pub fn packing(&self) -> Option<Packed> {
        self.packed_bytes.map(|_| packing_of(self.format))
    }

    /// The token that has these axes for its threads.
    pub fn token(&self, threads: &[(&str, usize)]) -> Shape {
        let (elem, last) = match self.packed_bytes {
            Some(len) => (Elem::U8, (BYTE, len)),
            None if self.format.is_complex => (Elem::Ci8, ("channel", self.format.channels)),
            None => (Elem::I8, ("channel", self.format.channels)),
        };
        Shape::new(elem, &[threads, &[last]].concat())
    }

    /// How many bytes of cells each byte of a payload gives.
    pub fn growth(&self) -> usize {
        if self.packed_bytes.is_some() { 1 } else { 8 / self.format.bits }
    }

    pub fn cell_bytes(&self) -> usize {
        self.packed_bytes.unwrap_or(self.format.sample_bits() / self.format.bits)
    }

    pub fn frame_tokens(&self) -> u64 {
        (self.format.payload_bytes() * self.growth() / self.cell_bytes()) as u64
    }

    /// The first sample is in a byte's lowest bits, and codes rise with the voltage.
    pub fn decode(&self, payload: &[u8], cells: &mut [u8]) {
        match (self.packed_bytes, self.format.bits) {
            (Some(_), _) => cells.copy_from_slice(payload),
            (_, 1) => {
                widen(payload, cells, |byte| from_fn::<_, 8, _>(|at| (2 * (byte >> at & 1)).wrapping_sub(1)))
            }
            (_, 2) => widen(payload, cells, |byte| {
                // All four codes are spread over one word and mapped to 2 * code - 3 together, which vectorises.
                let halves = (u32::from(byte) | u32::from(byte) << 12) & 0x000f_000f;
                let codes = (halves | halves << 6) & 0x0303_0303;
                ((codes << 1).wrapping_add(0x7d7d_7d7d) ^ 0x8080_8080).to_le_bytes()
            }),
            (_, 4) => widen(payload, cells, |byte| [byte & 15, byte >> 4].map(|code| code.wrapping_sub(8))),
            _ => widen(payload, cells, |byte| [byte.wrapping_sub(128)]),
        }
    }
}

fn packing_of(Format { bits, is_complex, channels, .. }: Format) -> Packed {
    Packed::Vdif { bits, is_complex, channels: Some(channels) }
}

fn widen<const N: usize>(payload: &[u8], cells: &mut [u8], values: impl Fn(u8) -> [u8; N]) {
    cells.as_chunks_mut().0.iter_mut().zip(payload).for_each(|(cell, &byte)| *cell = values(byte));
}
