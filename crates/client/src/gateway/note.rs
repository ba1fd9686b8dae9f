//! What a gateway notes on its source of samples, for its successors and for the filler.

use std::fmt;

const PREFIX: &str = "spead from timestamp ";
const FLAGS: &str = ", with flags in input ";
/// A step of 1 is left out.
const STEP: &str = ", in steps of ";
/// So is a code of 0.
const IDS: &str = ", ids ";

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Note {
    pub origin: u64,
    /// By how much the timestamp rises with each token.
    pub step: u64,
    /// The index of the input that takes the flags.
    pub flags: usize,
    /// See [`Coverage::ids_code`](super::coverage::Coverage::ids_code).
    pub ids: u32,
}

impl Note {
    /// `None` if the source is not a gateway's.
    pub fn parse(text: &str) -> Option<Note> {
        let rest = text.strip_prefix(PREFIX)?;
        let (rest, ids) = rest.split_once(IDS).unwrap_or((rest, "0"));
        let (rest, step) = rest.split_once(STEP).unwrap_or((rest, "1"));
        let (origin, flags) = rest.split_once(FLAGS)?;
        Some(Note {
            origin: origin.parse().ok()?,
            step: step.parse().ok()?,
            flags: flags.parse().ok()?,
            ids: ids.parse().ok()?,
        })
    }
}

impl fmt::Display for Note {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{PREFIX}{}{FLAGS}{}", self.origin, self.flags)?;
        if self.step != 1 {
            write!(out, "{STEP}{}", self.step)?;
        }
        if self.ids == 0 { Ok(()) } else { write!(out, "{IDS}{}", self.ids) }
    }
}
