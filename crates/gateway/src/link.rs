//! The messages between the gateways of one slice.
//!
//! The active gateway lists its holes, and a standby answers with what it has of them. Nobody waits for a message,
//! and each stands alone. So one that is lost, late or repeated can only cause samples to be salvaged.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::piece::Span;
use crate::window::MAX_SUMMARY_RANGES;

/// What the active gateway tells its standbys.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summary {
    /// The cluster has acknowledged all before this position.
    pub(crate) acknowledged: u64,
    /// For each lane, the latest bytes that are known to be stored as real.
    pub(crate) real: Vec<Vec<Range<u64>>>,
    /// The lanes and bytes before the mark that are still open and have not arrived. The most urgent is last.
    pub(crate) holes: Vec<(usize, Range<u64>)>,
}

impl Summary {
    /// Whether a gateway of at most so many `lanes` could have made it. A larger one would hold up the packets.
    pub fn is_bounded(&self, lanes: usize) -> bool {
        let real: usize = self.real.iter().map(Vec::len).sum();
        self.real.len() <= lanes && real.max(self.holes.len()) <= MAX_SUMMARY_RANGES + lanes
    }
}

/// Samples that a standby has for the holes of a [`Summary`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Supply(Vec<(usize, u64, Bytes)>);

impl Supply {
    /// The most bytes of samples in one message. Copying them holds up the packets on both sides.
    pub const MAX_BYTES: usize = 256 << 10;
    const MAX_RUNS: usize = 1 << 11;

    /// Whether a gateway could have made it.
    pub fn is_bounded(&self) -> bool {
        self.0.len() <= Self::MAX_RUNS
            && self.spans().map(|it| it.bytes.len()).sum::<usize>() <= Self::MAX_BYTES
    }

    pub(crate) fn has_room(&self) -> bool {
        self.0.len() < Self::MAX_RUNS
    }

    pub(crate) fn push(&mut self, span: Span) {
        self.0.push((span.lane, span.start, Bytes::copy_from_slice(span.bytes)));
    }

    pub(crate) fn spans(&self) -> impl Iterator<Item = Span<'_>> {
        self.0.iter().map(|&(lane, start, ref bytes)| Span { lane, start, bytes })
    }
}
