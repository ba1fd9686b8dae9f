//! All the samples that a gateway holds, and the only ways in which they leave it.
//!
//! A byte leaves either because its place is known to be stored as real, or through salvage.

use std::cmp::Reverse;
use std::ops::Range;
use std::time::Duration;

use crate::backlog::Backlog;
use crate::clock::Verdict;
use crate::early::{EarlyQueue, Stamp};
use crate::frames::{Frames, Refusal};
use crate::long_heaps::LongHeaps;
use crate::mark::Mark;
use crate::piece::Span;
use crate::ranges::{RangeSet, gaps};
use crate::salvage::Salvage;
use crate::{Arrivals, Cause, Closed, Counts, Salvaged, Settings, Summary, Supply};

/// The most holes that a summary lists, and the most real ranges. Each lane has an equal share.
pub(crate) const MAX_SUMMARY_RANGES: usize = 1 << 14;

pub(crate) struct Window {
    settings: Settings,
    frames: Frames,
    early: EarlyQueue,
    long_heaps: LongHeaps,
    backlog: Backlog,
    salvage: Salvage,
    /// All before this position has been released.
    floor: u64,
    /// The end of the furthest sample that has been accepted.
    placed: u64,
    /// The position that the array has passed, by the packets that came in time and by the controller's replies. They
    /// are apart because a reply may be far newer than the packets in the socket.
    heard_front: Mark,
    told_front: Option<Mark>,
    /// Where packets in time last leapt from, and until when those that they overtook may come.
    leap: Option<(u64, Duration)>,
    /// Where a packet of a long heap last leapt to. It may only have overtaken the rest of a burst, so the leap does not
    /// count against a heap of which a packet comes in time.
    long_leap_end: u64,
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
}

impl Window {
    pub fn new(settings: Settings, first: u64) -> Window {
        Window {
            frames: Frames::new(settings.lanes(), settings.lane_bytes()),
            early: EarlyQueue::default(),
            long_heaps: LongHeaps::new(settings.lanes()),
            backlog: Backlog::new(settings.lanes()),
            salvage: Salvage::new(settings.clone()),
            floor: first,
            placed: 0,
            heard_front: Mark::new(settings.wait, first),
            told_front: None,
            leap: None,
            long_leap_end: 0,
            sent: None,
            real: vec![RangeSet::default(); settings.lanes()],
            supplied: vec![RangeSet::default(); settings.lanes()],
            real_positions: vec![0; settings.lanes()],
            held_bytes: 0,
            supplied_bytes: 0,
            settings,
        }
    }

    pub fn floor(&self) -> u64 {
        self.floor
    }

    pub fn placed(&self) -> u64 {
        self.placed
    }

    /// Notes the array's front from a reply. The first is due at once, since the gateway has missed what lies before.
    pub fn note_front(&mut self, now: Duration, front: u64) {
        self.told_front.get_or_insert_with(|| Mark::new(self.settings.wait, front)).raise(now, front);
    }

    /// The position that the array is known to have passed a wait before `now`.
    fn due(&mut self, now: Duration) -> u64 {
        self.told_front.iter_mut().chain([&mut self.heard_front]).fold(0, |due, front| {
            front.advance(now);
            due.max(front.due())
        })
    }

    pub fn memory_bytes(&self) -> usize {
        self.frames.count() * self.settings.frame_bytes()
            + self.early.memory_bytes()
            + self.long_heaps.memory_bytes()
            + self.backlog.memory_bytes()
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
        let queued_bytes =
            self.early.sample_bytes() + self.long_heaps.sample_bytes() + self.backlog.sample_bytes();
        Counts {
            held_samples: samples(self.held_bytes + queued_bytes as u64),
            supplied_samples: samples(self.supplied_bytes),
            ..self.salvage.counts
        }
    }

    /// Whether the frames have a whole stretch of any lane from `position` on.
    pub fn has_real_samples(&self, position: u64) -> bool {
        let mut spans =
            self.frames.all_spans(self.settings.bytes_of(&(position.max(self.floor)..self.placed)));
        spans.any(|it| !self.settings.stretches_within(&it.range()).is_empty())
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

    pub fn poll_salvage(&mut self) -> Option<Salvaged> {
        self.salvage.pop()
    }

    /// Does with a packet what the verdict says.
    pub fn admit(&mut self, verdict: Verdict, stamp: Stamp, span: Span) {
        if verdict != Verdict::Place {
            self.backlog.hear_early(stamp, span.lane);
        }
        match verdict {
            Verdict::Place => self.place_or_hold(stamp, span),
            Verdict::Wait | Verdict::Doubt if self.has_room(EarlyQueue::cost(span)) => {
                self.early.push(verdict, stamp, span)
            }
            Verdict::Wait => self.salvage.save(Cause::Overflowed, span),
            Verdict::Doubt | Verdict::Salvage => self.salvage.save(Cause::Early, span),
        }
    }

    /// Holds back a packet that is not early, but whose heap ends ahead of the clock.
    pub fn admit_later(&mut self, stamp: Stamp, span: Span) {
        let first_open_frame = self.first_open().div_ceil(self.settings.frame);
        while !self.has_room(EarlyQueue::cost(span)) {
            if !self.evict(Cause::Overflowed, first_open_frame) {
                return self.salvage.save(Cause::Early, span);
            }
        }
        // Other antennas' packets fall overdue by when this one came, and not by when it is admitted.
        if !stamp.is_behind && !self.leaps(span, self.placed) {
            self.heard_front.raise(stamp.arrival, stamp.end);
        }
        self.long_heaps.push(stamp, span);
    }

    /// Lets the packets that are held back of a heap share the fate of an early one, which has this stamp.
    pub fn doubt_heap(&mut self, lane: usize, stamp: Stamp) {
        for packet in self.long_heaps.remove_heaps(lane, |end| end == stamp.heap_end) {
            self.admit(Verdict::Doubt, stamp, packet.span());
        }
    }

    /// Admits the packets that have been held back for half a wait.
    pub fn expire_long_heaps(&mut self, now: Duration) {
        let hold = self.settings.wait / 2;
        for packet in self.long_heaps.remove_ready(|it| it.stamp.arrival + hold <= now) {
            self.admit(Verdict::Place, packet.stamp, packet.span());
        }
    }

    /// Judges the early packets again, the nearest first, until `judge` returns `None`.
    pub fn review_early(&mut self, judge: impl Fn(Stamp) -> Option<Verdict>) {
        for key in self.early.review(self.settings.wait / 2, judge) {
            // It may have given way to an earlier packet's frame.
            if let Some(packet) = self.early.remove(key) {
                self.admit(packet.verdict, packet.stamp, packet.span());
            }
        }
    }

    /// Places or salvages the overdue packets that have waited long enough.
    pub fn expire_backlog(&mut self, now: Duration) {
        self.due(now);
        self.backlog.remove_expired(now).iter().for_each(|it| self.decide(it.stamp, it.span()));
    }

    fn place_or_hold(&mut self, stamp: Stamp, span: Span) {
        let is_overtaken = stamp.end < self.long_leap_end && !self.backlog.is_vouched_for(stamp, span.lane);
        let has_passed = stamp.is_behind
            && (stamp.end < self.due(stamp.arrival) || stamp.end <= self.first_open() || is_overtaken);
        let is_overdue =
            self.backlog.judge(stamp, span.lane, has_passed, self.leaps(span, self.heard_front.position()));
        // What a standby has supplied says nothing of what this gateway has heard for that place.
        let is_own = || self.supplied[span.lane].within(span.range()).next().is_none();
        let is_second = self.backlog.hear(stamp, span, || is_own() && self.frames.holds(span));
        if !stamp.is_behind {
            let is_long = self.exceeds_tolerance(stamp.heap_end - stamp.heap_start);
            // A delayed array catches up step by step. A leap shows that we have missed what lies before.
            if self.leaps(span, self.placed) {
                self.leap.take_if(|it| it.1 <= stamp.arrival);
                self.leap.get_or_insert((self.heard_front.position(), stamp.arrival + self.settings.wait));
                if is_long {
                    self.long_leap_end = stamp.end;
                } else {
                    self.heard_front.rest_at(stamp.end);
                }
            }
            self.heard_front.raise(stamp.arrival, stamp.end);
            if is_long {
                let overtaken = self.due(stamp.arrival).max(self.first_open() + 1)..self.long_leap_end;
                for packet in self.backlog.vouch_for_heap(stamp, span.lane, overtaken) {
                    self.place(packet.stamp, packet.span());
                }
            }
        }
        self.placed = self.placed.max(stamp.end);
        if !is_overdue || self.is_taken(span) {
            // A second content shows a clock that has gone back, however little. It must not pass for a repeat.
            self.place(Stamp { is_behind: stamp.is_behind || is_second, ..stamp }, span);
        } else if self.make_room_for_backlog(EarlyQueue::cost(span)) {
            self.backlog.push(stamp, span);
        } else {
            self.salvage.save(Cause::Behind, span);
        }
    }

    /// Whether a span begins further beyond `position` than clocks may differ.
    fn leaps(&self, span: Span, position: u64) -> bool {
        self.exceeds_tolerance((span.start / self.settings.cell_bytes()).saturating_sub(position))
    }

    fn exceeds_tolerance(&self, positions: u64) -> bool {
        self.settings
            .sample_rate
            .is_some_and(|it| positions as f64 > it * self.settings.tolerance().as_secs_f64())
    }

    fn decide(&mut self, stamp: Stamp, span: Span) {
        if stamp.is_behind && !self.is_taken(span) {
            self.salvage.save(Cause::Behind, span);
        } else {
            self.place(stamp, span);
        }
    }

    /// Whether a span can only turn out to be a repeat, a conflict, or late for a place that is real.
    fn is_taken(&self, span: Span) -> bool {
        let held = self.frames.spans(span.lane, span.range()).map(|it| it.range());
        let is_open = span.start >= self.first_open() * self.settings.cell_bytes();
        self.real[span.lane].covers(span.range())
            || if is_open { gaps(span.range(), held).next().is_none() } else { self.frames.holds(span) }
    }

    fn place(&mut self, stamp: Stamp, span: Span) {
        let (late, open) = span.split_at(self.first_open() * self.settings.cell_bytes());
        let (mut is_repeat, mut new_bytes) = (late.bytes.is_empty() || self.is_repeat(stamp, late), 0);
        if !is_repeat {
            self.salvage.save(Cause::Late, late);
        }
        for part in open.split_by_frame(self.settings.lane_bytes()) {
            match self.write(part) {
                Ok(bytes) => new_bytes += bytes,
                Err(cause) => {
                    self.salvage.save(cause, part);
                    is_repeat = false;
                }
            }
        }
        self.salvage.counts.heaps += u64::from(new_bytes > 0 && stamp.is_last_of_heap);
        self.salvage.counts.repeated += u64::from(new_bytes == 0 && is_repeat);
    }

    /// Whether a span for closed positions is a copy of what is held or stored there.
    fn is_repeat(&self, stamp: Stamp, span: Span) -> bool {
        if span.start >= self.floor * self.settings.cell_bytes() {
            return self.frames.holds(span);
        }
        // Released bytes cannot be compared. A standby that is a little slow hears such packets all the time.
        // The active gateway expects them only where a standby's copy overtook its own. Any others may be new
        // samples from a clock that has gone back, and so may any that are behind the array clock.
        let was_overtaken = !stamp.was_early && self.supplied[span.lane].covers(span.range());
        let is_expected = self.sent.is_none() || was_overtaken;
        is_expected && !stamp.is_behind && self.real[span.lane].covers(span.range())
    }

    /// The first position that still takes samples.
    pub fn first_open(&self) -> u64 {
        self.sent.as_ref().and_then(|it| it.ranges().last()).map_or(0, |it| it.end).max(self.floor)
    }

    /// Writes a span that lies within one frame, and returns how many of its bytes are new.
    fn write(&mut self, span: Span) -> Result<u64, Cause> {
        match self.frames.write(span) {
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

    /// Up to this size, the backlog comes before the frames. A dump can use a frame's salvage, but not that of a packet
    /// that has not been judged.
    fn backlog_share(&self) -> usize {
        let buffer = self.settings.buffer_bytes;
        buffer.saturating_sub(2 * self.settings.frame_bytes()).min(buffer / 2)
    }

    /// A closed frame cannot give way to the backlog, so those in its share wait for earlier ones to be acknowledged.
    fn must_stay_open(&self, start: u64) -> bool {
        let Settings { frame, buffer_bytes, .. } = self.settings;
        let most = ((buffer_bytes - self.backlog_share()) / self.settings.frame_bytes()).max(2);
        self.frames.count() > most && start / frame - self.floor / frame >= most as u64
    }

    fn make_room_for_backlog(&mut self, bytes: usize) -> bool {
        let is_within_share = self.backlog.memory_bytes() + bytes <= self.backlog_share();
        let first_open_frame = self.first_open().div_ceil(self.settings.frame);
        while is_within_share && !self.has_room(bytes) && self.evict(Cause::Overflowed, first_open_frame) {}
        self.has_room(bytes)
    }

    /// Adds a frame if there is room. Queued packets give way first, and then frames that are further ahead.
    fn add_frame(&mut self, number: u64) -> bool {
        while !self.has_room(self.settings.frame_bytes()) {
            if !self.evict(Cause::Overflowed, number + 1) {
                return false;
            }
        }
        self.frames.add(number);
        true
    }

    /// Salvages a backlog that is over its share, or else the furthest early packet, or else the furthest frame from
    /// `min_number` on. Returns whether there was any.
    fn evict(&mut self, cause: Cause, min_number: u64) -> bool {
        if self.backlog.memory_bytes() > self.backlog_share() {
            let packets = self.backlog.remove_expired(Duration::MAX);
            packets.iter().for_each(|it| self.salvage.save(Cause::Behind, it.span()));
            return true;
        }
        if let Some(packet) = self.early.pop_furthest() {
            self.salvage
                .save(if packet.verdict == Verdict::Doubt { Cause::Early } else { cause }, packet.span());
            return true;
        }
        let Some(number) = self.frames.last_number().filter(|it| *it >= min_number) else { return false };
        let positions = (number * self.settings.frame).max(self.floor)..(number + 1) * self.settings.frame;
        for span in self.frames.all_spans(self.settings.bytes_of(&positions)) {
            self.held_bytes -= span.bytes.len() as u64;
            self.salvage.save(cause, span);
        }
        self.frames.remove(number);
        true
    }

    /// Salvages all of a lane that has not been closed.
    pub fn salvage_misread(&mut self, lane: usize) {
        let open = self.settings.bytes_of(&(self.first_open()..self.settings.frame_end(self.placed)));
        for span in self.frames.spans(lane, open.clone()) {
            self.held_bytes -= span.bytes.len() as u64;
            self.salvage.save(Cause::Misread, span);
        }
        self.frames.truncate_lane(lane, open.start);
        let held = self.long_heaps.remove_heaps(lane, |_| true);
        for packet in [self.early.remove_lane(lane), held, self.backlog.remove_lane(lane)].iter().flatten() {
            self.salvage.save(Cause::Misread, packet.span());
        }
    }

    pub fn salvage_all(&mut self) {
        self.expire_long_heaps(Duration::MAX);
        self.expire_backlog(Duration::MAX);
        while self.evict(Cause::Stopped, 0) {}
    }

    /// The position from which zeros must wait, because packets of long heaps, or those that a leap overtook, have yet
    /// to be judged.
    pub fn unjudged(&self) -> Option<u64> {
        let overtaken = self.leap.filter(|it| self.backlog.has_older_than(it.1)).map(|it| it.0);
        overtaken
            .into_iter()
            .chain(self.long_heaps.first_byte().map(|it| it / self.settings.cell_bytes()))
            .min()
    }

    /// How far the frame that has `start` can be closed now. That is `start` or less if it cannot.
    pub fn closable_end(&self, start: u64, mark: &Mark) -> u64 {
        let (end, due) =
            (self.settings.frame_end(start), mark.due().min(self.unjudged().unwrap_or(u64::MAX)));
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
        } else if self.must_stay_open(start) {
            return None;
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
            for span in self.frames.all_spans(settings.bytes_of(&sent)) {
                self.real[span.lane].insert(settings.bytes_of(&settings.stretches_within(&span.range())));
            }
        }
        self.release(position);
    }

    /// Lets go of all before `position`, and salvages whatever of it is not known to be stored as real.
    pub fn release(&mut self, position: u64) {
        let (settings, end) = (&self.settings, self.settings.stretch_start(position).max(self.floor));
        let mut real_samples = 0;
        for span in self.frames.all_spans(settings.bytes_of(&(self.floor..end))) {
            let whole = settings.stretches_within(&span.range());
            self.real_positions[span.lane] += whole.end - whole.start;
            real_samples += (whole.end - whole.start) * settings.tiling.heap_antennas() as u64;
            self.held_bytes -= span.bytes.len() as u64;
            for gap in gaps(span.range(), self.real[span.lane].within(span.range())) {
                let is_partial = settings.stretches_within(&gap).is_empty();
                let cause = if is_partial { Cause::Incomplete } else { Cause::Unconfirmed };
                let unconfirmed = span.split_at(gap.start).1.split_at(gap.end).0;
                self.salvage.save(cause, unconfirmed);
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
            let holes = gaps(open.clone(), self.frames.spans(lane, open.clone()).map(|it| it.range()));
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

    pub fn handle_summary(&mut self, summary: &Summary) {
        for (known, told) in self.real.iter_mut().zip(&summary.real) {
            told.iter().for_each(|range| known.insert(range.clone()));
        }
        self.release(summary.acknowledged.min(i64::MAX as u64 / self.settings.cell_bytes()));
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
