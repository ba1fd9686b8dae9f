//! The kinds of sample that `channelize` reads.

use bytemuck::cast_slice;
use retune_graph::{Diagnostic, Elem, Site};

use super::Complex;

/// How one feed's samples lie in tokens. A feed is one polarisation of one antenna.
///
/// The filter bank takes numbers in pairs: the parts of a complex sample, or two real samples in a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Encoding {
    /// A byte with the real part in its high half.
    Ci4,
    Ci8,
    Ci16,
    /// A byte with two samples, the earlier in its high half.
    I4,
    I8,
    I16,
}

impl Encoding {
    pub fn of(site: &Site) -> Result<Encoding, Diagnostic> {
        // `packed` halves the bytes of a sample, at the same time for each sample to within 3%. Off because
        // bytes do not show that they hold two numbers. Turn it on if the digitisers send 4 bits. See
        // journal/real-sky.md.
        let packed = site.choice("packed", &[("ci4", Encoding::Ci4), ("i4", Encoding::I4)])?;
        match (site.reads[0].shape.elem, packed) {
            (Elem::U8, Some(packed)) => Ok(packed),
            (_, Some(_)) => Err(site.read_error(0, "packed samples come in `u8`", "leave out `packed`")),
            (Elem::Ci8, None) => Ok(Encoding::Ci8),
            (Elem::Ci16, None) => Ok(Encoding::Ci16),
            (Elem::I8, None) => Ok(Encoding::I8),
            (Elem::I16, None) => Ok(Encoding::I16),
            (elem, None) => {
                let help = match elem {
                    Elem::U8 => "add `packed = \"ci4\"` or `packed = \"i4\"` if these are 4-bit samples",
                    _ => "put a `cast` stage with `type = \"ci8\"` before it",
                };
                Err(site.read_error(0, "`channelize` reads ci8, ci16, i8, i16 or packed u8", help))
            }
        }
    }

    #[inline(always)]
    pub fn is_real(self) -> bool {
        matches!(self, Encoding::I4 | Encoding::I8 | Encoding::I16)
    }

    /// Of one feed in one token.
    #[inline(always)]
    pub fn bytes(self) -> usize {
        match self {
            Encoding::Ci4 | Encoding::I4 | Encoding::I8 => 1,
            Encoding::Ci8 | Encoding::I16 => 2,
            Encoding::Ci16 => 4,
        }
    }

    #[inline(always)]
    pub fn tokens_per_pair(self) -> usize {
        if matches!(self, Encoding::I8 | Encoding::I16) { 2 } else { 1 }
    }

    /// No number is further from zero.
    pub fn max_magnitude(self) -> f64 {
        if matches!(self, Encoding::Ci16 | Encoding::I16) { 32768.0 } else { 128.0 }
    }

    /// Sets each feed's pair from the tokens that hold it.
    #[inline(always)]
    pub fn decode(self, tokens: &[u8], pairs: &mut [Complex<f32>]) {
        let bytes: &[i8] = cast_slice(tokens);
        let wide = |at: usize| i16::from_le_bytes([tokens[2 * at], tokens[2 * at + 1]]);
        let (feeds, numbers) = (pairs.len(), pairs.as_flattened_mut().iter_mut().enumerate());
        match self {
            Encoding::Ci4 | Encoding::I4 => {
                numbers.for_each(|(at, x)| *x = (bytes[at / 2] << (4 * (at % 2)) >> 4).into())
            }
            Encoding::Ci8 => numbers.zip(bytes).for_each(|((_, x), &byte)| *x = byte.into()),
            Encoding::Ci16 => numbers.for_each(|(at, x)| *x = wide(at).into()),
            Encoding::I8 => numbers.for_each(|(at, x)| *x = bytes[at % 2 * feeds + at / 2].into()),
            Encoding::I16 => numbers.for_each(|(at, x)| *x = wide(at % 2 * feeds + at / 2).into()),
        }
    }
}
