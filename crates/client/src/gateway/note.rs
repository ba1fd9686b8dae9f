//! What a gateway notes on its source of samples, for its successors and for the filler.

use std::fmt;

const PREFIX: &str = "spead from timestamp ";
const FLAGS: &str = ", with flags in input ";
/// A step of 1 is left out.
const STEP: &str = ", in steps of ";

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Note {
    pub origin: u64,
    /// By how much the timestamp rises with each token.
    pub step: u64,
    /// The index of the input that takes the flags.
    pub flags: usize,
}

impl Note {
    /// `None` if the source is not a gateway's.
    pub fn parse(text: &str) -> Option<Note> {
        let rest = text.strip_prefix(PREFIX)?;
        let (rest, step) = rest.split_once(STEP).unwrap_or((rest, "1"));
        let (origin, flags) = rest.split_once(FLAGS)?;
        Some(Note { origin: origin.parse().ok()?, step: step.parse().ok()?, flags: flags.parse().ok()? })
    }
}

impl fmt::Display for Note {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{PREFIX}{}{FLAGS}{}", self.origin, self.flags)?;
        if self.step == 1 { Ok(()) } else { write!(out, "{STEP}{}", self.step) }
    }
}
