//! What a program takes an input's samples to be. Headers of files and packets are checked against that.

use retune_graph::Sideband;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default)]
pub struct Expected {
    /// Tokens a second. In files it settles only what headers leave open.
    pub token_rate: Option<f64>,
    /// That of the declared band.
    pub sideband: Option<Sideband>,
    /// One for each stage that unpacks the input's bytes.
    pub unpackings: Vec<Unpacking>,
}

/// The arguments of a stage of the kind `unpack`.
#[derive(Clone, Debug)]
pub struct Unpacking {
    pub stage: String,
    /// Of each real number.
    pub bits: usize,
    pub is_complex: bool,
    pub is_little_endian: bool,
    /// Whether codes are in two's complement. Otherwise they rise with the voltage.
    pub is_signed: bool,
    /// It is `None` if a later stage may yet sort the numbers into channels.
    pub channels: Option<usize>,
}

/// What headers or a layout say of samples that stay packed. It is stored, so new variants go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Packed {
    /// So many bits to a sample.
    Bits(usize),
    /// Frames whose headers have yet to be seen.
    AnyVdif,
    Vdif {
        bits: usize,
        is_complex: bool,
        channels: Option<usize>,
    },
}

impl Packed {
    /// The frames that a stage takes.
    pub fn vdif_for(&Unpacking { bits, is_complex, channels, .. }: &Unpacking) -> Packed {
        Packed::Vdif { bits, is_complex, channels }
    }

    pub fn check(self, expected: &Expected) -> Result<(), String> {
        let Some((stage, cure)) = self.misreading(expected) else { return Ok(()) };
        Err(match self {
            Packed::Bits(bits) => format!("its samples have {bits} bits, and the stage `{stage}` {cure}"),
            _ => format!("the stage `{stage}` would misread its frames of VDIF; {cure}"),
        })
    }

    /// The first stage that would misread the samples, and what is wrong with it.
    pub(crate) fn misreading(self, expected: &Expected) -> Option<(&str, String)> {
        expected.unpackings.iter().find_map(|it| Some((it.stage.as_str(), self.fault_of(it)?)))
    }

    fn fault_of(self, unpacking: &Unpacking) -> Option<String> {
        match self {
            Packed::Bits(bits) => {
                Some(unpacking.sample_bits()).filter(|&it| it != bits).map(|it| format!("takes {it}"))
            }
            Packed::AnyVdif => Packed::vdif_for(unpacking).fault_of(unpacking),
            Packed::Vdif { bits, .. } if ![2, 4].contains(&bits) => {
                Some("take it out, and declare the input as i8 or ci8".into())
            }
            Packed::Vdif { bits, is_complex, .. }
                if (unpacking.bits, unpacking.is_complex) != (bits, is_complex)
                    || !unpacking.is_little_endian
                    || unpacking.is_signed =>
            {
                let coding = if bits == 2 { "odd" } else { "offset" };
                Some(format!(
                    "give it bits = {bits}, complex = {is_complex}, bit_order = \"little\" and coding = \"{coding}\""
                ))
            }
            Packed::Vdif { channels, .. } => {
                let (channels, taken) = channels.zip(unpacking.channels).filter(|it| it.0 != it.1)?;
                Some(format!("it must give {channels} along `channel`, not {taken}"))
            }
        }
    }
}

impl Unpacking {
    /// Whether it takes just the samples that another does.
    pub fn is_like(&self, other: &Unpacking) -> bool {
        let arguments =
            |it: &Unpacking| (it.bits, it.is_complex, it.is_little_endian, it.is_signed, it.channels);
        arguments(self) == arguments(other)
    }

    fn sample_bits(&self) -> usize {
        self.bits * (1 + usize::from(self.is_complex))
    }
}
