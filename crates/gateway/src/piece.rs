//! The samples of one packet, and where in the stream they belong.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use crate::{Corner, Settings};

/// The samples of one packet. A piece says for itself where it belongs, so no other packet can misplace it.
#[derive(Clone, Copy, Debug)]
pub struct Piece<'a> {
    pub sender: SocketAddr,
    /// When the packet reached this machine, which may be long before it was read.
    pub arrival: Duration,
    /// The timestamp of the first sample of its heap.
    pub timestamp: Timestamp,
    pub corner: Corner,
    /// The size of all the samples of its heap.
    pub heap_bytes: usize,
    /// Where `bytes` begin among those.
    pub offset: usize,
    /// A part of the heap's array. It may begin and end within a sample.
    pub bytes: &'a [u8],
    /// Whether its sender is known to have the layout. If not, it votes for the clock, and is salvaged at once.
    pub is_layout_known: bool,
}

/// A count that was sent in a limited number of bits, and so may have wrapped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timestamp {
    pub value: u64,
    pub bits: u8,
    /// Whether `bits` is only the width of its field, so that the sender may count in fewer whole bytes.
    pub may_be_narrower: bool,
}

/// Why a piece has no place in this gateway's stream.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Misfit {
    #[error("{axis} {start} begins no group of {heap} in {range:?}")]
    Place { axis: String, start: u64, heap: usize, range: Range<usize> },
    #[error("its samples take {heap_bytes} bytes, which is no multiple of {unit_bytes}")]
    Length { heap_bytes: usize, unit_bytes: u64 },
    #[error("a packet reaches beyond the {heap_bytes} bytes of its heap's samples")]
    Overrun { heap_bytes: usize },
    #[error("timestamp {timestamp} is no multiple of {unit} after the origin, {origin}")]
    Unaligned { timestamp: u64, unit: u64, origin: u64 },
    #[error("timestamp {timestamp} is {ahead} samples ahead, which is over the longest gap")]
    TooFarAhead { timestamp: u64, ahead: u64 },
    #[error(
        "timestamp {timestamp} may have wrapped at {bits} bits, so send its descriptor or check the clock"
    )]
    MayHaveWrapped { timestamp: u64, bits: u8 },
    #[error(
        "nothing tells in which wrap of {bits} bits timestamp {timestamp} lies, so give --origin-time for live senders, or else --playback"
    )]
    UnknownWrap { timestamp: u64, bits: u8 },
    #[error("timestamp {timestamp} lies in a wrap before that of the origin")]
    BeforeZero { timestamp: u64 },
    #[error(
        "nothing shows that timestamp {timestamp} counts from sample 0, so give --origin, even if that is 0"
    )]
    NoOrigin { timestamp: u64 },
}

/// Consecutive bytes of one lane, which begin at byte `start` of it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Span<'a> {
    pub lane: usize,
    pub start: u64,
    pub bytes: &'a [u8],
}

impl<'a> Piece<'a> {
    /// The part of the piece that lies at or after the origin. `timestamp` is its own, unwrapped, and `expected` is
    /// the position that the array is thought to have reached.
    pub(crate) fn locate(
        &self,
        settings: &Settings,
        timestamp: u64,
        expected: u64,
    ) -> Result<Span<'a>, Misfit> {
        let &Settings { alignment, origin, step, longest_gap, .. } = settings;
        let &Piece { corner, heap_bytes, offset, bytes, .. } = self;
        let (lane, cell_bytes) = (settings.tiling.lane_at(corner)?, settings.cell_bytes());
        let (unit, unit_bytes) = (alignment.saturating_mul(step), alignment * cell_bytes);
        let distance = i128::from(timestamp.abs_diff(origin) / step);
        let position = if timestamp < origin { -distance } else { distance };
        let ahead = position + i128::from(offset as u64 / cell_bytes) - i128::from(expected);
        let ahead = ahead.clamp(0, u64::MAX.into()) as u64;
        let start = position * i128::from(cell_bytes) + offset as i128;
        if heap_bytes == 0 || !(heap_bytes as u64).is_multiple_of(unit_bytes) {
            Err(Misfit::Length { heap_bytes, unit_bytes })
        } else if offset.saturating_add(bytes.len()) > heap_bytes {
            Err(Misfit::Overrun { heap_bytes })
        } else if !timestamp.abs_diff(origin).is_multiple_of(unit) {
            Err(Misfit::Unaligned { timestamp, unit, origin })
        } else if ahead > longest_gap || start > i128::from(i64::MAX) {
            Err(Misfit::TooFarAhead { timestamp, ahead })
        } else {
            let before_origin = (-start).clamp(0, bytes.len() as i128) as usize;
            Ok(Span { lane, start: start.max(0) as u64, bytes: &bytes[before_origin..] })
        }
    }
}

impl<'a> Span<'a> {
    pub fn range(&self) -> Range<u64> {
        self.start..self.start + self.bytes.len() as u64
    }

    /// The parts before and from byte `at` of the lane. Either may be empty.
    pub fn split_at(self, at: u64) -> (Span<'a>, Span<'a>) {
        let at = at.clamp(self.start, self.range().end);
        let (before, after) = self.bytes.split_at((at - self.start) as usize);
        (Span { bytes: before, ..self }, Span { start: at, bytes: after, ..self })
    }

    /// Splits it wherever a frame ends.
    pub fn split_by_frame(mut self, lane_bytes: u64) -> impl Iterator<Item = Span<'a>> {
        std::iter::from_fn(move || {
            (!self.bytes.is_empty()).then(|| {
                let part;
                (part, self) = self.split_at((self.start / lane_bytes + 1) * lane_bytes);
                part
            })
        })
    }
}
