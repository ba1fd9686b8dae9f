//! What a program takes an input's samples to be. Headers of files and packets are checked against that.

use retune_graph::Sideband;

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

impl Unpacking {
    pub(crate) fn sample_bits(&self) -> usize {
        self.bits * (1 + usize::from(self.is_complex))
    }
}
