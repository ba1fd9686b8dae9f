//! What one lane has sent lately, without its samples. A heap that comes late is judged by this.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use crate::Settings;
use crate::clock::Clock;
use crate::lag::Lag;
use crate::loan::digest;
use crate::piece::Span;
use crate::ranges::RangeSet;
use crate::stamp::{Heap, Sighting, Stamp};

/// A sign of a wrong clock casts doubt on the late packets that come within this time of it.
pub(crate) const SIGN_REACH: Duration = Duration::from_millis(400);
/// How many separate runs of bytes are remembered for a lane. A late packet from before those is doubted.
const MAX_RUNS: usize = 256;
/// How many fingerprints of packets are kept, to know a copy: for all lanes together, and for one.
const MAX_FINGERPRINTS: usize = 1 << 18;
const MAX_LANE_FINGERPRINTS: usize = 4096;

#[derive(Default)]
pub(crate) struct Ledger {
    /// The bytes that have been heard and were not ahead of the clock, and those of them that came in time.
    pub heard: RangeSet,
    pub timely: RangeSet,
    /// The bytes of the heaps of which a packet was ahead of the clock.
    early: RangeSet,
    /// The furthest byte that came in time, by the clock of its arrival or by one that has gone back to it.
    pub timely_end: u64,
    /// The start of the last heap of which a packet came in time, and the furthest such packet.
    pub timely_heap: Option<(u64, Sighting)>,
    /// When its last late packet arrived that was no copy.
    pub late_at: Duration,
    /// The furthest position that any antenna had reached then.
    pub furthest_then: u64,
    /// When it last sent a second content for a place.
    pub second_at: Option<Duration>,
    /// From then on it counts as behind the rest of the array, until it sends a packet in time.
    lags_from: Option<Duration>,
    /// Where that packet began. What comes late from before it is still of the time in which the lane was behind.
    pub lagged_until: u64,
    /// It is there from the first packet that others have overtaken until one is in time.
    pub lag: Option<Lag>,
    /// The furthest byte that it had reached near a sign of a wrong clock: an early packet, or a second content.
    pub suspect_end: u64,
    /// The reach of a sign begins again with the first packet after it, since a silence clears nobody.
    suspect_until: Duration,
    sign_at: Option<Duration>,
    fingerprints: VecDeque<u64>,
    kept_fingerprints: usize,
}

/// How a packet compares with what its lane has sent for that place.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Content {
    First,
    Copy,
    Second,
}

impl Ledger {
    /// For one of so many `lanes`.
    pub fn new(lanes: usize) -> Ledger {
        let kept_fingerprints = MAX_FINGERPRINTS.div_ceil(lanes).min(MAX_LANE_FINGERPRINTS);
        Ledger { kept_fingerprints, ..Ledger::default() }
    }

    /// Notes an early packet, whose heap has the bytes `heap`.
    pub fn hear_early(&mut self, arrival: Duration, span: Span, heap: Range<u64>) {
        self.early.insert(heap);
        self.early.keep_last(MAX_RUNS);
        self.remember(fingerprint(span, digest(span.bytes)));
        self.note(arrival, true);
    }

    /// Whether a packet is a copy of one whose heap came early. Its delay must not hide what that has shown.
    pub fn repeats_early(&self, span: Span) -> bool {
        self.early.within(span.range()).next().is_some() && self.knows(fingerprint(span, digest(span.bytes)))
    }

    fn knows(&self, fingerprint: u64) -> bool {
        self.fingerprints.iter().rev().any(|it| *it == fingerprint)
    }

    fn remember(&mut self, fingerprint: u64) {
        if self.fingerprints.len() == self.kept_fingerprints {
            self.fingerprints.pop_front();
        }
        self.fingerprints.push_back(fingerprint);
    }

    /// Notes a packet that is not early. `is_held` says whether an earlier one left the same bytes in the frames.
    pub fn hear(&mut self, stamp: Stamp, span: Span, is_held: impl FnOnce() -> bool) -> Content {
        self.hear_digested(stamp, span, digest(span.bytes), is_held)
    }

    /// The same, if the [`digest`] of its bytes is known.
    pub fn hear_digested(
        &mut self,
        stamp: Stamp,
        span: Span,
        digest: u64,
        is_held: impl FnOnce() -> bool,
    ) -> Content {
        let fingerprint = fingerprint(span, digest);
        let content = if self.heard.within(span.range()).next().is_none() {
            Content::First
        } else if is_held() || self.knows(fingerprint) {
            Content::Copy
        } else {
            Content::Second
        };
        if content == Content::First && !stamp.is_ahead {
            self.remember(fingerprint);
        }
        self.heard.insert(span.range());
        self.heard.keep_last(MAX_RUNS);
        let arrival = stamp.seen.arrival;
        if !stamp.is_behind {
            self.lag.take_if(|_| span.range().end > self.timely_end && !stamp.is_ahead);
            self.timely.insert(span.range());
            self.timely.keep_last(MAX_RUNS);
            self.timely_end = self.timely_end.max(span.range().end);
            if self
                .timely_heap
                .is_none_or(|(start, mate)| start != stamp.heap_start || mate.end < stamp.seen.end)
            {
                self.timely_heap = Some((stamp.heap_start, stamp.seen));
            }
            // One that has waited for the clock says nothing of its antenna since it came.
            if self.lags_from.take_if(|_| arrival >= self.late_at).is_some_and(|it| it <= arrival) {
                self.lagged_until = span.start;
            }
        }
        self.second_at = self.second_at.max((content == Content::Second).then_some(arrival));
        if content != Content::Copy {
            self.late_at = self.late_at.max(if stamp.is_behind { arrival } else { Duration::ZERO });
            self.note(arrival, content == Content::Second);
        }
        content
    }

    /// Notes that its late packets from `time` on cannot be put down to a stall or a delay of the whole array.
    pub fn lag_from(&mut self, time: Duration) {
        self.lags_from = Some(self.lags_from.map_or(time, |it| it.min(time)));
    }

    /// Shows its lag a packet that it has heard, and that is overtaken.
    pub fn follow_lag(
        &mut self,
        stamp: Stamp,
        span: Span,
        is_passed: bool,
        clock: &Clock,
        settings: &Settings,
    ) {
        let ended = self
            .lag
            .take_if(|it| span.start >= self.timely_end && it.hear(stamp, is_passed, clock, settings));
        // Either way it has not caught up as a delayed path does, so its next packets must not vouch for these.
        if ended.is_some() || clock.is_ahead(stamp.seen) {
            self.note(stamp.seen.arrival, true);
        }
    }

    pub fn is_lagging(&self, time: Duration) -> bool {
        self.lags_from.is_some_and(|it| it <= time)
    }

    /// Whether some byte lies before the packet with which it last stopped lagging.
    pub fn was_lagging_at(&self, byte: u64) -> bool {
        byte < self.lagged_until
    }

    /// Whether a packet of a late heap came in time, and not much before the rest, by the clock that found those late.
    pub fn has_timely_mate(&self, heap: &Heap, sample_rate: f64) -> bool {
        self.timely_heap.is_some_and(|(start, mate)| {
            let seen = Sighting { arrival: heap.last_arrival.max(mate.arrival), ..mate };
            start == heap.start && seen.lead(sample_rate) >= heap.timely_lead
        })
    }

    fn note(&mut self, arrival: Duration, is_sign: bool) {
        self.sign_at = self.sign_at.max(is_sign.then_some(arrival));
        if is_sign || self.sign_at.take_if(|it| *it < arrival).is_some() {
            self.suspect_until = self.suspect_until.max(arrival + SIGN_REACH);
        }
        if arrival < self.suspect_until {
            self.suspect_end = self.heard.ranges().last().map_or(0, |it| it.end);
        }
    }
}

fn fingerprint(span: Span, digest: u64) -> u64 {
    digest ^ span.start ^ (span.bytes.len() as u64).rotate_right(16)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It hears a packet of one byte.
    fn hear(ledger: &mut Ledger, milliseconds: u64, start: u64, is_behind: bool) {
        let stamp = Stamp {
            seen: Sighting { arrival: Duration::from_millis(milliseconds), end: start + 1 },
            heap_start: start,
            heap_end: start + 1,
            is_last_of_heap: true,
            is_ahead: false,
            is_behind,
            timely_lead: 0.0,
        };
        ledger.hear(stamp, Span { lane: 0, start, bytes: &[u8::from(is_behind)] }, || false);
    }

    #[test]
    fn only_a_packet_that_arrives_afterwards_ends_the_doubt_of_a_clock_that_lags() {
        let is_lagging = |last_late_at, timely_at| {
            let mut ledger = Ledger { lags_from: Some(Duration::ZERO), ..Ledger::new(1) };
            hear(&mut ledger, 100, 0, true);
            hear(&mut ledger, last_late_at, 1, true);
            hear(&mut ledger, timely_at, 2, false);
            ledger.is_lagging(Duration::from_secs(1))
        };
        assert_eq!([50, 150].map(|it| is_lagging(100, it)), [true, false]);
        assert_eq!([150, 250].map(|it| is_lagging(200, it)), [true, false]);
    }

    #[test]
    fn a_sign_of_a_wrong_clock_outlasts_a_silence_although_the_network_repeats_it() {
        let is_doubted = |signs: u64| {
            let mut ledger = Ledger::new(1);
            hear(&mut ledger, 0, 0, false);
            (0..signs).for_each(|copy| hear(&mut ledger, 300 + copy, 0, true));
            hear(&mut ledger, 2000, 10, true);
            hear(&mut ledger, 2001, 11, false);
            10 < ledger.suspect_end
        };
        assert_eq!([0, 1, 2].map(is_doubted), [false, true, true]);
    }
}
