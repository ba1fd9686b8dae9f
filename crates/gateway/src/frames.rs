//! The bytes that a gateway holds, in frames, and a record of which have arrived.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use retune_buffer::{Buffer, PAGE};

use crate::loan::{Copies, FrameBytes, Loan};
use crate::piece::Span;
use crate::ranges::RangeSet;

/// A lane of a frame may have this many separate runs of bytes, and one more for each this many bytes of its size.
/// Without a limit, tiny packets could make the record of what has arrived larger than the samples.
const RUN_ALLOWANCE: usize = 256;

/// Only frames in which something has arrived exist, so an outage takes no memory. Ranges are of a lane's bytes.
pub(crate) struct Frames {
    lanes: usize,
    lane_bytes: u64,
    by_number: BTreeMap<u64, Frame>,
    /// Those that the caller has yet to take.
    copies: Vec<Copies>,
}

struct Frame {
    /// Laid out as `[lane][byte]`, so that a packet takes one copy.
    bytes: FrameBytes,
    /// For each lane, the bytes that have arrived.
    arrived: Vec<RangeSet>,
}

/// Why a span was not written.
pub(crate) enum Refusal {
    /// Its frame has not been added.
    NoFrame,
    /// Other bytes have arrived for some of its place.
    Conflict,
    /// Its lane has too many separate runs.
    Fragmented,
}

impl Frames {
    pub fn new(lanes: usize, lane_bytes: u64) -> Frames {
        Frames { lanes, lane_bytes, by_number: BTreeMap::new(), copies: Vec::new() }
    }

    /// The memory that a frame takes if its packets come in order. The tree's nodes may be half empty.
    pub fn footprint(lanes: usize, sample_bytes: usize) -> usize {
        let records = 4 * size_of::<(u64, Frame)>() + FrameBytes::HEAP_BYTES + lanes * size_of::<RangeSet>();
        sample_bytes.next_multiple_of(PAGE) + records
    }

    pub fn count(&self) -> usize {
        self.by_number.len()
    }

    pub fn first_number(&self) -> Option<u64> {
        self.by_number.keys().next().copied()
    }

    pub fn last_number(&self) -> Option<u64> {
        self.by_number.keys().next_back().copied()
    }

    pub fn add(&mut self, number: u64) {
        let bytes = FrameBytes::new(self.lanes * self.lane_bytes as usize);
        self.by_number.insert(number, Frame { bytes, arrived: vec![RangeSet::default(); self.lanes] });
    }

    pub fn remove(&mut self, number: u64) {
        self.by_number.remove(&number);
    }

    /// Forgets what has arrived of a lane from byte `start` on.
    pub fn truncate_lane(&mut self, lane: usize, start: u64) {
        for frame in self.by_number.values_mut() {
            let arrived = std::mem::take(&mut frame.arrived[lane]);
            arrived.within(0..start).for_each(|kept| frame.arrived[lane].insert(kept));
        }
    }

    pub fn share(&self, number: u64) -> Option<Arc<Buffer>> {
        self.by_number.get(&number).map(|it| it.bytes.read().clone())
    }

    pub fn poll_copies(&mut self) -> Option<Copies> {
        self.copies.pop()
    }

    /// Writes a span that lies within one frame, and returns how many of its bytes are new.
    pub fn write(&mut self, span: Span, loan: &Loan) -> Result<u64, Refusal> {
        let index = self.index(span.lane, span.start);
        let frame = self.by_number.get_mut(&(span.start / self.lane_bytes)).ok_or(Refusal::NoFrame)?;
        let (arrived, mut new) = (&mut frame.arrived[span.lane], span.bytes.len());
        for overlap in arrived.within(span.range()) {
            let overlap = (overlap.start - span.start) as usize..(overlap.end - span.start) as usize;
            new -= overlap.len();
            if frame.bytes.read()[index..][overlap.clone()] != span.bytes[overlap] {
                return Err(Refusal::Conflict);
            }
        }
        let is_separate =
            || arrived.within(span.start.saturating_sub(1)..span.range().end + 1).next().is_none();
        if arrived.ranges().len() > RUN_ALLOWANCE + self.lane_bytes as usize / RUN_ALLOWANCE && is_separate()
        {
            return Err(Refusal::Fragmented);
        }
        if new > 0 {
            match loan.share(span.bytes) {
                Some(bytes) => self.copies.extend(frame.bytes.write_later(index, bytes)),
                None => frame.bytes.write(index, span.bytes),
            }
            arrived.insert(span.range());
        }
        Ok(new as u64)
    }

    /// What has arrived of some bytes of a lane, in order. No run crosses the end of a frame.
    pub fn runs(&self, lane: usize, bytes: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let numbers = bytes.start / self.lane_bytes..bytes.end.max(bytes.start).div_ceil(self.lane_bytes);
        self.by_number.range(numbers).flat_map(move |(_, frame)| frame.arrived[lane].within(bytes.clone()))
    }

    /// The same for every lane in turn.
    pub fn all_runs(&self, bytes: Range<u64>) -> impl Iterator<Item = (usize, Range<u64>)> {
        (0..self.lanes).flat_map(move |lane| self.runs(lane, bytes.clone()).map(move |run| (lane, run)))
    }

    /// The samples of a part of a run. This makes the frame's copies that are due.
    pub fn span(&self, lane: usize, Range { start, end }: Range<u64>) -> Span<'_> {
        let frame = self.by_number[&(start / self.lane_bytes)].bytes.read();
        Span { lane, start, bytes: &frame[self.index(lane, start)..][..(end - start) as usize] }
    }

    pub fn spans(&self, lane: usize, bytes: Range<u64>) -> impl Iterator<Item = Span<'_>> {
        self.runs(lane, bytes).map(move |run| self.span(lane, run))
    }

    pub fn all_spans(&self, bytes: Range<u64>) -> impl Iterator<Item = Span<'_>> {
        self.all_runs(bytes).map(|(lane, run)| self.span(lane, run))
    }

    /// Whether just these bytes have arrived for the span's place.
    pub fn holds(&self, span: Span) -> bool {
        span.split_by_frame(self.lane_bytes).all(|it| self.spans(it.lane, it.range()).next() == Some(it))
    }

    /// Whether these bytes, which lie within one frame, have arrived in every lane.
    pub fn is_whole(&self, bytes: Range<u64>) -> bool {
        let frame = self.by_number.get(&(bytes.start / self.lane_bytes));
        frame.is_some_and(|frame| frame.arrived.iter().all(|it| it.covers(bytes.clone())))
    }

    /// Where a byte of a lane lies in its frame's buffer.
    fn index(&self, lane: usize, byte: u64) -> usize {
        lane * self.lane_bytes as usize + (byte % self.lane_bytes) as usize
    }
}
