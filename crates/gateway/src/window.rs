//! All the samples that a gateway holds, and the only ways in which they leave it.
//!
//! A byte leaves either because its place is known to be stored as real, or through salvage.

use std::cmp::Reverse;
use std::ops::Range;

use crate::frames::{Frames, Refusal};
use crate::mark::Mark;
use crate::piece::Span;
use crate::ranges::{RangeSet, gaps};
use crate::salvage::Salvage;
use crate::stamp::Stamp;
use crate::verdict::Verdict;
use crate::waiting::{Key, Packet, Waiting};
use crate::{Arrivals, Cause, Closed, Copies, Counts, Loan, Salvaged, Settings, Summary, Supply};

/// The most holes that a summary lists, and the most real ranges. Each lane has an equal share.
pub(crate) const MAX_SUMMARY_RANGES: usize = 1 << 14;

/// A full buffer takes new frames again once this part of it is free. If it took each as soon as it could, most would
/// lack their first packets, and cost the cluster as much as whole ones.
const REFILL_DIVISOR: usize = 32;

/// Whether a packet for a place that has been released as real may be taken for a copy, since it cannot be compared.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Repeat {
    /// A standby that is a little slow hears such packets all the time. The active gateway expects them only where a
    /// standby's copy overtook its own.
    Likely,
    /// It has waited for the clock, so it was not overtaken.
    OnlyAtStandby,
    /// It is late, or a second content, so it may come from a clock that has gone back.
    Unlikely,
}

pub(crate) struct Window {
    settings: Settings,
    frames: Frames,
    /// That of the packet which is being handled.
    loan: Loan,
    waiting: Waiting,
    /// Zeros wait from this byte of the lanes on, for the rest of heaps that are unfinished.
    unfinished_from: u64,
    salvage: Salvage,
    /// All before this position has been released.
    floor: u64,
    /// The end of the furthest sample that has been accepted.
    placed: u64,
    /// While the gateway is active, the positions that it has closed from the frames. They no longer change.
    sent: Option<RangeSet>,
    /// For each lane, the latest bytes that are known to be stored as real.
    real: Vec<RangeSet>,
    /// For each lane, the latest bytes that a standby has supplied.
    supplied: Vec<RangeSet>,
    /// For each lane, how many of the released positions it had.
    real_positions: Vec<u64>,
    /// How many bytes have arrived in the frames from the floor on.
    held_bytes: u64,
    supplied_bytes: u64,
    /// The memory of the packets that wait for the first count.
    reserved_bytes: usize,
    /// Whether the last frame that was wanted found no room.
    is_full: bool,
}

impl Window {
    pub fn new(settings: Settings, first: u64) -> Window {
        Window {
            frames: Frames::new(settings.lanes(), settings.lane_bytes()),
            loan: Loan::default(),
            waiting: Waiting::new(settings.lanes()),
            unfinished_from: u64::MAX,
            salvage: Salvage::new(settings.clone()),
            floor: first,
            placed: 0,
            sent: None,
            real: vec![RangeSet::default(); settings.lanes()],
            supplied: vec![RangeSet::default(); settings.lanes()],
            real_positions: vec![0; settings.lanes()],
            held_bytes: 0,
            supplied_bytes: 0,
            reserved_bytes: 0,
            is_full: false,
            settings,
        }
    }

    pub fn floor(&self) -> u64 {
        self.floor
    }

    pub fn placed(&self) -> u64 {
        self.placed
    }

    pub fn note_placed(&mut self, end: u64) {
        self.placed = self.placed.max(end);
    }

    pub fn lend(&mut self, loan: Loan) {
        self.loan = loan;
    }

    pub fn loan(&self) -> &Loan {
        &self.loan
    }

    pub fn poll_copies(&mut self) -> Option<Copies> {
        self.frames.poll_copies()
    }

    pub fn waiting(&mut self) -> &mut Waiting {
        &mut self.waiting
    }

    /// Lets zeros wait from some byte of the lanes on, for a heap that is unfinished.
    pub fn hold_zeros(&mut self, byte: u64) {
        self.unfinished_from = self.unfinished_from.min(byte);
    }

    pub fn free_zeros(&mut self) {
        self.unfinished_from = u64::MAX;
    }

    pub fn memory_bytes(&self) -> usize {
        self.frames.count() * self.settings.frame_bytes() + self.waiting.memory_bytes() + self.reserved_bytes
    }

    /// Counts memory that is used elsewhere, unless it would take over half of the buffer. Its packets need the rest as frames.
    pub fn reserve(&mut self, bytes: usize) -> bool {
        let has_room = self.memory_bytes() + bytes <= self.settings.buffer_bytes / 2;
        self.reserved_bytes += if has_room { bytes } else { 0 };
        has_room
    }

    pub fn free_reserved(&mut self) {
        self.reserved_bytes = 0;
    }

    pub fn arrivals(&self) -> Arrivals {
        Arrivals {
            tiling: self.settings.tiling.clone(),
            floor: self.floor,
            real_positions: self.real_positions.clone(),
        }
    }

    pub fn counts(&self) -> Counts {
        let samples = |bytes: u64| bytes.div_ceil(self.settings.sample_bytes() as u64);
        Counts {
            held_samples: samples(self.held_bytes + self.waiting.sample_bytes() as u64),
            supplied_samples: samples(self.supplied_bytes),
            ..self.salvage.counts
        }
    }

    /// Whether the frames have a whole stretch of any lane from `position` on.
    pub fn has_real_samples(&self, position: u64) -> bool {
        let mut runs = self.frames.all_runs(self.settings.bytes_of(&(position.max(self.floor)..self.placed)));
        runs.any(|(_, run)| !self.settings.stretches_within(&run).is_empty())
    }

    /// Whether none of a span can get in, since its place is closed or has other bytes.
    pub fn excludes(&self, span: Span) -> bool {
        let open = span.split_at(self.first_open() * self.settings.cell_bytes()).1;
        open.split_by_frame(self.settings.lane_bytes()).all(|part| {
            let mut held = self.frames.spans(part.lane, part.range());
            held.any(|it| !part.split_at(it.start).1.bytes.starts_with(it.bytes))
        })
    }

    pub fn push_salvage(&mut self, salvaged: Salvaged) {
        self.salvage.push(salvaged);
    }

    pub fn salvage_span(&mut self, cause: Cause, span: Span) {
        self.salvage.save(cause, span);
    }

    pub fn count_repeat(&mut self) {
        self.salvage.counts.repeated += 1;
    }

    pub fn poll_salvage(&mut self) -> Option<Salvaged> {
        self.salvage.pop()
    }

    pub fn poll_acquittal(&mut self) -> Option<u64> {
        self.salvage.acquittals.pop_front()
    }

    /// Keeps a packet with its waiting heap, if its place is open and there is room.
    pub fn hold(&mut self, key: Key, stamp: Stamp, span: Span) {
        let first_open = self.first_open();
        let Some(entry) = self.waiting.get(key) else { return self.salvage.save(Cause::Behind, span) };
        let (verdict, heap) = (entry.verdict, &entry.heap);
        // Only a heap that is probably right takes the room of others, and only of those that lie further ahead.
        let may_evict = verdict == Verdict::Unfinished || (verdict == Verdict::Behind && !heap.is_overtaken);
        let is_closed = heap.was_behind && heap.reach <= first_open;
        let further = first_open.max(heap.reach).div_ceil(self.settings.frame);
        let is_wanted = !is_closed && !entry.is_salvaged();
        while is_wanted && may_evict && !self.has_room(Waiting::cost(span)) {
            if self.waiting.furthest() > Some(key) {
                self.evict(Cause::Overflowed, further);
            } else if !self.evict_frame(Cause::Overflowed, further) {
                break;
            }
        }
        if !(is_wanted && self.has_room(Waiting::cost(span)) && self.waiting.push(key, stamp, span)) {
            self.salvage_waiting(key, Cause::Overflowed);
            self.salvage.save_undecided(key, verdict, Cause::Overflowed, span);
        }
    }

    /// Salvages the samples of a waiting heap before its verdict. `cause` is why they cannot stay.
    pub fn salvage_waiting(&mut self, key: Key, cause: Cause) {
        let Some(verdict) = self.waiting.get(key).map(|it| it.verdict) else { return };
        let is_decided = verdict == Verdict::Unreached;
        for packet in if is_decided { self.waiting.remove(key) } else { self.waiting.take_packets(key) } {
            self.salvage.save_undecided(key, verdict, cause, packet.span());
        }
    }

    pub fn condemn(&mut self, key: Key, cause: Cause) {
        self.waiting.remove(key).iter().for_each(|it| self.salvage.save(cause, it.span()));
    }

    /// Ends the doubt of a waiting heap. Returns its packets, unless they have been salvaged.
    pub fn acquit(&mut self, key: Key) -> Vec<Packet> {
        if self.waiting.get(key).is_some_and(|it| it.is_salvaged()) {
            self.salvage.acquittals.push_back(key.serial);
        }
        self.waiting.remove(key)
    }

    /// Whether this gateway has itself heard just these bytes for the span's place, and still holds them.
    pub fn has_heard(&self, span: Span) -> bool {
        self.supplied[span.lane].within(span.range()).next().is_none() && self.frames.holds(span)
    }

    /// Whether a span can only turn out to be a repeat, a conflict, or late for a place that is real.
    pub fn is_taken(&self, span: Span) -> bool {
        let held = self.frames.runs(span.lane, span.range());
        let is_open = span.start >= self.first_open() * self.settings.cell_bytes();
        self.real[span.lane].covers(span.range())
            || if is_open { gaps(span.range(), held).next().is_none() } else { self.frames.holds(span) }
    }

    /// Takes a packet whose timestamp is believed, or whose place is taken.
    pub fn place(&mut self, stamp: Stamp, span: Span, repeat: Repeat) {
        let (late, open) = span.split_at(self.first_open() * self.settings.cell_bytes());
        let (mut is_repeat, mut new_bytes) = (late.bytes.is_empty() || self.is_repeat(late, repeat), 0);
        if !is_repeat {
            self.salvage.save(Cause::Late, late);
        }
        for part in open.split_by_frame(self.settings.lane_bytes()) {
            match self.write(part) {
                Ok(bytes) => new_bytes += bytes,
                Err(cause) => {
                    self.salvage.save_lent(cause, part, &self.loan);
                    is_repeat = false;
                }
            }
        }
        self.salvage.counts.heaps += u64::from(new_bytes > 0 && stamp.is_last_of_heap);
        self.salvage.counts.repeated += u64::from(new_bytes == 0 && is_repeat);
    }

    /// Whether a span for closed positions is a copy of what is held or stored there.
    fn is_repeat(&self, span: Span, repeat: Repeat) -> bool {
        if span.start >= self.floor * self.settings.cell_bytes() {
            return self.frames.holds(span);
        }
        let was_overtaken = repeat == Repeat::Likely && self.supplied[span.lane].covers(span.range());
        let is_expected = was_overtaken || (self.sent.is_none() && repeat != Repeat::Unlikely);
        is_expected && self.real[span.lane].covers(span.range())
    }

    /// The first position that still takes samples.
    pub fn first_open(&self) -> u64 {
        self.sent.as_ref().and_then(|it| it.ranges().last()).map_or(0, |it| it.end).max(self.floor)
    }

    /// Writes a span that lies within one frame, and returns how many of its bytes are new.
    fn write(&mut self, span: Span) -> Result<u64, Cause> {
        match self.frames.write(span, &self.loan) {
            Ok(new_bytes) => {
                self.held_bytes += new_bytes;
                Ok(new_bytes)
            }
            Err(Refusal::NoFrame) if self.add_frame(span.start / self.settings.lane_bytes()) => {
                self.write(span)
            }
            Err(Refusal::NoFrame | Refusal::Fragmented) => Err(Cause::Overflowed),
            Err(Refusal::Conflict) => Err(Cause::Conflicting),
        }
    }

    fn has_room(&self, bytes: usize) -> bool {
        self.memory_bytes() + bytes <= self.settings.buffer_bytes.max(2 * self.settings.frame_bytes())
    }

    /// Whether over half of the buffer is in use.
    pub fn is_crowded(&self) -> bool {
        !self.has_room(self.memory_bytes())
    }

    /// Whether a frame has found no room, and the next would find none either.
    pub fn is_full(&self) -> bool {
        self.is_full
            && !self.has_room(self.settings.frame_bytes().max(self.settings.buffer_bytes / REFILL_DIVISOR))
    }

    /// Adds a frame if there is room. Queued packets give way first, and then frames that are further ahead.
    fn add_frame(&mut self, number: u64) -> bool {
        let is_furthest = self.frames.last_number() < Some(number);
        let slack = if self.is_full && is_furthest { self.settings.buffer_bytes / REFILL_DIVISOR } else { 0 };
        while !self.has_room(self.settings.frame_bytes().max(slack)) {
            if !self.evict(Cause::Overflowed, number + 1) {
                self.is_full = true;
                return false;
            }
        }
        self.is_full &= !is_furthest;
        self.frames.add(number);
        true
    }

    /// Salvages the furthest waiting heap, or else the furthest frame from `min_number` on. Returns whether there was any.
    fn evict(&mut self, cause: Cause, min_number: u64) -> bool {
        match self.waiting.furthest() {
            Some(key) => self.salvage_waiting(key, cause),
            None => return self.evict_frame(cause, min_number),
        }
        true
    }

    fn evict_frame(&mut self, cause: Cause, min_number: u64) -> bool {
        let Some(number) = self.frames.last_number().filter(|it| *it >= min_number) else { return false };
        let positions = (number * self.settings.frame).max(self.floor)..(number + 1) * self.settings.frame;
        for span in self.frames.all_spans(self.settings.bytes_of(&positions)) {
            self.held_bytes -= span.bytes.len() as u64;
            self.salvage.save(cause, span);
        }
        self.frames.remove(number);
        true
    }

    /// Salvages all of a lane from a position on, or by default all that has not been closed.
    pub fn salvage_misread(&mut self, lane: usize, from: Option<u64>) {
        let first = from.unwrap_or(self.first_open());
        let open = self.settings.bytes_of(&(first..self.settings.frame_end(self.placed).max(first)));
        for span in self.frames.spans(lane, open.clone()) {
            self.held_bytes -= span.bytes.len() as u64;
            self.salvage.save(Cause::Misread, span);
        }
        self.frames.truncate_lane(lane, open.start);
        let mut last = None;
        while let Some(key) = self.waiting.next(lane, last) {
            last = Some(key);
            if self.waiting.get(key).is_some_and(|it| from < Some(it.heap.reach)) {
                self.condemn(key, Cause::Misread);
            }
        }
    }

    pub fn salvage_all(&mut self) {
        while self.evict(Cause::Stopped, 0) {}
    }

    /// How far the frame that has `start` can be closed now. That is `start` or less if it cannot.
    pub fn closable_end(&self, start: u64, mark: &Mark) -> u64 {
        let end = self.settings.frame_end(start);
        let due = mark.due().min(self.unfinished_from / self.settings.cell_bytes());
        if due >= end || self.frames.is_whole(self.settings.bytes_of(&(start..end))) {
            end
        } else if mark.is_resting() {
            self.settings.stretch_start(due)
        } else {
            start
        }
    }

    /// Closes as much of the start of `wanted` as is decided, within one frame.
    pub fn close(&mut self, wanted: Range<u64>, mark: &Mark) -> Option<Closed> {
        let (settings, start) = (&self.settings, wanted.start);
        let stretch_end = settings.stretch_start(start) + settings.stretch;
        let (end, frames) = if start < self.floor {
            (self.floor.min(settings.frame_end(start)), None)
        } else if !start.is_multiple_of(settings.stretch) || wanted.end < stretch_end {
            // Another kind of source has fed a part of this stretch, so it cannot be flagged as ours.
            (stretch_end, None)
        } else {
            (self.closable_end(start, mark).min(settings.stretch_start(wanted.end)), Some(&self.frames))
        };
        let positions = Some(start..end.min(wanted.end)).filter(|it| !it.is_empty())?;
        if frames.is_some() {
            self.sent.as_mut()?.insert(positions.clone());
        }
        Some(Closed::new(settings, positions, frames))
    }

    /// Notes a change of role, which opens all unacknowledged positions again.
    pub fn set_active(&mut self, is_active: bool) {
        self.sent = is_active.then(RangeSet::default);
    }

    /// Notes that what this gateway sent before `position` is stored, and releases all before it.
    pub fn acknowledge(&mut self, position: u64) {
        let settings = &self.settings;
        for sent in self.sent.iter().flat_map(|it| it.within(self.floor..position)) {
            for (lane, run) in self.frames.all_runs(settings.bytes_of(&sent)) {
                self.real[lane].insert(settings.bytes_of(&settings.stretches_within(&run)));
            }
        }
        self.release(position);
    }

    /// Lets go of all before `position`, and salvages whatever of it is not known to be stored as real.
    pub fn release(&mut self, position: u64) {
        let (settings, end) = (&self.settings, self.settings.stretch_start(position).max(self.floor));
        let mut real_samples = 0;
        for (lane, run) in self.frames.all_runs(settings.bytes_of(&(self.floor..end))) {
            let whole = settings.stretches_within(&run);
            self.real_positions[lane] += whole.end - whole.start;
            real_samples += (whole.end - whole.start) * settings.tiling.heap_antennas() as u64;
            self.held_bytes -= run.end - run.start;
            for gap in gaps(run.clone(), self.real[lane].within(run)) {
                let is_partial = settings.stretches_within(&gap).is_empty();
                let cause = if is_partial { Cause::Incomplete } else { Cause::Unconfirmed };
                self.salvage.save(cause, self.frames.span(lane, gap));
            }
        }
        let counts = &mut self.salvage.counts;
        let samples =
            (end - self.floor).saturating_mul((settings.lanes() * settings.tiling.heap_antennas()) as u64);
        counts.real_samples += real_samples;
        counts.missing_samples = counts.missing_samples.saturating_add(samples - real_samples);
        self.floor = end;
        while let Some(number) = self.frames.first_number().filter(|it| *it < end / settings.frame) {
            self.frames.remove(number);
        }
        for ranges in self.real.iter_mut().chain(&mut self.supplied) {
            ranges.keep_last(MAX_SUMMARY_RANGES.div_ceil(settings.lanes()));
        }
    }

    /// Lists the holes before `mark`, and what is stored as real.
    pub fn summary(&self, mark: u64) -> Summary {
        let (open, lanes) = (self.settings.bytes_of(&(self.first_open()..mark)), self.settings.lanes());
        let holes = (0..lanes).flat_map(|lane| {
            let holes = gaps(open.clone(), self.frames.runs(lane, open.clone()));
            holes.take(MAX_SUMMARY_RANGES.div_ceil(lanes)).map(move |hole| (lane, hole))
        });
        let mut holes: Vec<_> = holes.collect();
        holes.sort_by_key(|(_, hole)| Reverse(hole.start));
        Summary {
            acknowledged: self.floor,
            real: self.real.iter().map(|it| it.ranges().to_vec()).collect(),
            holes,
        }
    }

    /// Releases nothing beyond `end`.
    pub fn handle_summary(&mut self, summary: &Summary, end: u64) {
        for (known, told) in self.real.iter_mut().zip(&summary.real) {
            told.iter().for_each(|range| known.insert(range.clone()));
        }
        self.release(summary.acknowledged.min(end).min(i64::MAX as u64 / self.settings.cell_bytes()));
    }

    /// Takes holes out of the summary until it has a message's worth of samples for them.
    pub fn supply(&self, summary: &mut Summary) -> Option<Supply> {
        let (mut supply, mut room) = (Supply::default(), Supply::MAX_BYTES);
        while room > 0
            && supply.has_room()
            && let Some((lane, hole)) = summary.holes.pop().filter(|it| it.0 < self.settings.lanes())
        {
            if let Some(span) = self.frames.spans(lane, hole.clone()).next() {
                let span = span.split_at(span.start + room as u64).0;
                room -= span.bytes.len();
                supply.push(span);
                summary.holes.push((lane, span.range().end..hole.end));
            }
        }
        (room < Supply::MAX_BYTES).then_some(supply)
    }

    /// Takes what a standby has supplied before `mark`. The standby still has what is of no use here, and salvages it.
    pub fn handle_supply(&mut self, supply: &Supply, mark: u64) {
        let (open, lanes) = (self.settings.bytes_of(&(self.first_open()..mark)), self.settings.lanes());
        for span in supply.spans().filter(|it| it.lane < lanes && it.start < open.end) {
            self.placed = self.placed.max(span.range().end / self.settings.cell_bytes());
            for part in span.split_at(open.start).1.split_by_frame(self.settings.lane_bytes()) {
                if let Ok(new_bytes @ 1..) = self.write(part) {
                    self.supplied_bytes += new_bytes;
                    self.supplied[part.lane].insert(part.range());
                }
            }
        }
    }
}
