//! A survey: the leader asks every node which blocks of some frames it has, to find those that none has.
//!
//! An [inventory poll](super::inventory_poll) looks only beyond what is known to be acknowledged. This covers the whole
//! backlog, a page at a time, with one bit for each block.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::model::block::SourceId;
use crate::model::view::RunId;
use crate::{Time, ViewVersion};

/// The bits of one answer. With 200 sources they cover 1,310 frames.
pub(crate) const PAGE_BITS: u64 = 1 << 18;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Question {
    /// When the survey began, by the leader's clock. The answer repeats it.
    pub began: Time,
    pub run: RunId,
    /// A node answers only under a view that is at least this new.
    pub version: ViewVersion,
    pub frames: Range<u64>,
    /// For each source, the tokens that the leader knows to be acknowledged.
    pub known: Vec<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    pub began: Time,
    pub first_frame: u64,
    /// Set for each block of which the node has a sound copy with all the known tokens, or a whole one if none is known.
    pub held: Vec<u8>,
}

impl Question {
    pub(crate) fn bits(&self) -> u64 {
        self.frames.end.saturating_sub(self.frames.start).saturating_mul(self.known.len() as u64)
    }

    pub(crate) fn empty_answer(&self) -> Answer {
        let held = vec![0; self.bits().div_ceil(8) as usize];
        Answer { began: self.began, first_frame: self.frames.start, held }
    }

    /// The byte of an answer that has a block's bit, and that bit.
    pub(crate) fn place(&self, source: SourceId, frame: u64) -> (usize, u8) {
        let bit = (frame - self.frames.start) as usize * self.known.len() + source;
        (bit / 8, 1 << (bit % 8))
    }
}
