//! Gathers packets into heaps, has each [judged](crate::verdict), and does what the verdict says.
//!
//! A packet that comes in time is noted and copied into its frame, and allocates nothing. Any other waits with its heap.

use std::time::Duration;

use crate::clock::Clock;
use crate::first_votes::FirstVotes;
use crate::lag::Lag;
use crate::ledger::{Content, Ledger, SIGN_REACH};
use crate::mark::Mark;
use crate::piece::Span;
use crate::stamp::{Heap, Sighting, Stamp};
use crate::verdict::{Verdict, judge};
use crate::votes::Votes;
use crate::waiting::Key;
use crate::window::{Repeat, Window};
use crate::wraps::Bearings;
use crate::{Cause, REPORT_INTERVAL, Reply, Report, Settings};

/// A majority is usually heard within this time of the first packet. A longer wait for one is worth a warning.
const USUAL_START: Duration = Duration::from_secs(2);

pub(crate) struct Intake {
    settings: Settings,
    clock: Clock,
    votes: Votes,
    /// It is `None` once they have been let in.
    first_votes: Option<FirstVotes>,
    ledgers: Vec<Ledger>,
    /// The furthest position that has been heard, here and by any gateway. They are apart because a reply may be far
    /// newer than the packets in the socket. A late packet counts only once it is known whether the array was as late.
    heard: Mark,
    told: Option<Mark>,
    told_at: Option<Duration>,
    first_heard_at: Option<Duration>,
    next_review: Duration,
}

impl Intake {
    pub fn new(settings: Settings, first: u64) -> Intake {
        Intake {
            clock: Clock::new(settings.clone(), first),
            votes: Votes::new(settings.clone()),
            first_votes: settings.sample_rate.map(|_| FirstVotes::default()),
            ledgers: (0..settings.lanes()).map(|_| Ledger::new(settings.lanes())).collect(),
            heard: Mark::new(settings.wait, 0),
            told: None,
            told_at: None,
            first_heard_at: None,
            next_review: Duration::ZERO,
            settings,
        }
    }

    pub fn clock(&self) -> &Clock {
        &self.clock
    }

    fn furthest(&self) -> u64 {
        self.heard.position().max(self.told.as_ref().map_or(0, Mark::position))
    }

    /// The furthest position that this gateway has heard itself, or that any lane's last packet has named.
    pub fn last_heard(&self) -> u64 {
        let last = (0..self.ledgers.len()).filter_map(|lane| self.votes.last(lane));
        last.map(|it| it.seen.end).fold(self.heard.position(), u64::max)
    }

    /// The position that both the clock and the furthest packet have passed, and since when that has been known.
    /// No heap before it is still being sampled.
    pub fn passed(&self, now: Duration) -> (u64, Duration) {
        let position = self.furthest().min(self.votes.last_heap_end(self.clock.position(now)));
        (position, now.max(self.told_at.unwrap_or_default()))
    }

    pub fn is_leader_answering(&self, now: Duration) -> bool {
        self.told_at.is_some_and(|it| now < it + self.settings.tolerance())
    }

    /// Where the digitisers are thought to be, for a gateway that has placed and released samples up to these positions.
    pub fn bearings(&self, now: Duration, placed: u64, floor: u64) -> Bearings {
        let (stream, position) = (self.furthest().max(placed), self.clock.position(now));
        if self.settings.sample_rate.is_none() {
            let expected = stream.min(position).max(floor);
            return Bearings { stream: expected, clock: None, expected };
        }
        let expected = position.max(floor);
        Bearings { stream: stream.max(floor), clock: self.clock.is_set().then_some(expected), expected }
    }

    /// Whether a lane's last packet waits for a clock that has been unset for unusually long.
    pub fn is_holding_back(&self, now: Duration, lane: usize) -> bool {
        let is_unreached =
            |it: Stamp| self.clock.is_ahead(Sighting { arrival: now.max(it.seen.arrival), ..it.seen });
        !self.clock.is_set()
            && self.first_heard_at.is_some_and(|then| now >= then + USUAL_START)
            && self.votes.last(lane).is_some_and(is_unreached)
    }

    /// `stored` is a position that the slice is known to have reached.
    pub fn report(&self, now: Duration, is_active: bool, stored: u64) -> Report {
        Report {
            sample_rate: self.settings.rate(),
            tolerance: self.settings.tolerance(),
            is_active,
            votes: self.votes.cast(now).collect(),
            furthest: self.heard.position().max(stored),
            position: self.clock.is_running().then(|| self.clock.reading(now)[0]),
            set_position: self.clock.legacy(now),
            echo: self.clock.echo(now),
        }
    }

    pub fn handle_reply(&mut self, asked_at: Duration, now: Duration, reply: &Reply) {
        self.clock.handle_reply(asked_at, now, reply);
        let furthest = reply.furthest.min(self.clock.position(now));
        // The first is due at once, since the gateway has missed what lies before.
        self.told.get_or_insert_with(|| Mark::new(self.settings.wait, furthest)).raise(now, furthest);
        self.told_at = Some(now);
    }

    /// Compares a packet with the clock, and lets it vote. Its heap has the positions `heap_start..heap_end`.
    pub fn stamp(
        &mut self,
        lane: usize,
        seen: Sighting,
        [heap_start, heap_end]: [u64; 2],
        is_last_of_heap: bool,
    ) -> Stamp {
        self.first_heard_at.get_or_insert(seen.arrival);
        self.clock.start(seen.arrival);
        let own_lead = self.ledgers[lane].lag.as_ref().map_or(f64::MIN, |it| it.timely_lead);
        let (lead, timely_lead) = (seen.lead(self.settings.rate()), own_lead.max(self.clock.timely_lead()));
        let is_ahead = lead >= own_lead && self.clock.is_ahead(seen);
        let is_behind = lead < timely_lead && !is_ahead;
        let stamp = Stamp { seen, heap_start, heap_end, is_last_of_heap, is_ahead, is_behind, timely_lead };
        self.votes.hear(lane, stamp);
        if is_ahead {
            // It only shows that time passes.
            self.heard.raise(seen.arrival, self.clock.position(seen.arrival));
        } else if !is_behind {
            self.heard.raise(seen.arrival, seen.end);
        }
        stamp
    }

    /// Places a packet, or lets it wait, or salvages it.
    pub fn admit(&mut self, window: &mut Window, now: Duration, stamp: Stamp, span: Span) {
        let first_votes = self.first_votes.as_mut().filter(|_| !self.clock.has_seen_verdict());
        if !first_votes.is_some_and(|it| it.hold(window, stamp, span)) {
            self.admit_first_votes(window, now);
            self.judge_packet(window, now, stamp, span);
        } else if !stamp.is_ahead {
            window.note_placed(stamp.seen.end);
        }
    }

    /// Whether packets wait for the first count. No frame may be closed meanwhile.
    pub fn is_holding_first_votes(&self) -> bool {
        self.first_votes.as_ref().is_some_and(|it| !it.is_empty())
    }

    /// Judges the packets that have waited for the first count, by the clock as it is now.
    pub fn admit_first_votes(&mut self, window: &mut Window, now: Duration) {
        for packet in self.first_votes.take().map(|it| it.release(window)).unwrap_or_default() {
            let (Stamp { seen, heap_start, heap_end, is_last_of_heap, .. }, span) =
                (packet.stamp, packet.span());
            let stamp = self.stamp(span.lane, seen, [heap_start, heap_end], is_last_of_heap);
            // A clock that has gone back meanwhile must not make it look timely.
            self.judge_packet(window, now, if packet.stamp.is_behind { packet.stamp } else { stamp }, span);
        }
    }

    fn judge_packet(&mut self, window: &mut Window, now: Duration, stamp: Stamp, span: Span) {
        let Stamp { seen, is_ahead, is_behind, .. } = stamp;
        let is_passed = is_behind && (seen.end < self.due(seen.arrival) || seen.end <= window.first_open());
        let furthest = if is_behind { self.furthest() } else { 0 };
        let (ledger, mut content) = (&mut self.ledgers[span.lane], Content::First);
        if is_ahead {
            ledger.hear_early(
                seen.arrival,
                span,
                self.settings.bytes_of(&(stamp.heap_start..stamp.heap_end)),
            );
        } else if ledger.repeats_early(span) && !window.is_taken(span) {
            // The original still waits, or has been salvaged.
            return window.count_repeat();
        } else {
            window.note_placed(seen.end);
            let digest = window.loan().digest_of(span.bytes);
            content = ledger.hear_digested(stamp, span, digest, || window.has_heard(span));
        }
        if content != Content::Copy {
            ledger.furthest_then = ledger.furthest_then.max(furthest);
        }
        let is_second = content == Content::Second;
        if is_behind && is_second {
            ledger.lag_from(seen.arrival);
        } else if is_passed {
            // It may be only the oldest of a burst, whose other packets nothing has passed.
            ledger.lag_from(seen.arrival + SIGN_REACH);
        }
        let is_known_to_lag = ledger.is_lagging(seen.arrival)
            || ledger.was_lagging_at(span.start)
            || !self.clock.is_behind(seen)
            || self.clock.is_disputed();
        let is_overtaken = is_behind && (is_passed || is_known_to_lag);
        if is_overtaken {
            self.heard.raise(seen.arrival, seen.end);
            // The whole array may go back behind the stream, as when a playback starts again.
            let others = Sighting { end: furthest.saturating_add(stamp.heap_end - stamp.heap_start), ..seen };
            if span.start >= ledger.timely_end && (!self.clock.is_behind(others) || self.clock.is_disputed())
            {
                ledger.lag.get_or_insert_with(|| Lag::new(stamp));
            }
            ledger.follow_lag(stamp, span, is_passed, &self.clock, &self.settings);
        }
        if is_behind && window.is_taken(span) {
            return window.place(stamp, span, Repeat::Unlikely);
        } else if is_behind && is_second {
            return window.salvage_span(Cause::Behind, span);
        }
        let mut heap = Heap::of(stamp, span.range(), is_overtaken);
        heap.has_timely_mate = is_overtaken && ledger.has_timely_mate(&heap, self.settings.rate());
        if !is_ahead && !is_behind {
            self.vouch(window, now, span.lane, &heap);
        }
        let joined = self.join(window, span.lane, &heap);
        let verdict = match joined {
            Some(key) => self.settle(window, now, key),
            None => judge(&heap, &self.ledgers[span.lane], &self.clock, &self.settings, now),
        };
        match verdict {
            Verdict::Believed if is_ahead => self.believe_early(window, stamp, span),
            Verdict::Believed => {
                if is_behind {
                    self.heard.raise(now.max(seen.arrival), seen.end);
                }
                window.place(
                    stamp,
                    span,
                    if is_second || is_behind { Repeat::Unlikely } else { Repeat::Likely },
                )
            }
            Verdict::Early => window.salvage_span(Cause::Early, span),
            Verdict::Unproven => window.salvage_span(Cause::Behind, span),
            _ => {
                let key = joined.unwrap_or_else(|| window.waiting().insert(span.lane, heap, verdict));
                if verdict == Verdict::Unfinished && seen.end > window.first_open() {
                    window.hold_zeros(span.start);
                }
                window.hold(key, stamp, span);
            }
        }
    }

    /// The position that some packet had passed a wait before `now`.
    fn due(&mut self, now: Duration) -> u64 {
        self.told.iter_mut().chain([&mut self.heard]).fold(0, |due, furthest| {
            furthest.advance(now);
            due.max(furthest.due())
        })
    }

    /// Lets a packet that is in time speak for the late ones of its heap that have just come.
    fn vouch(&mut self, window: &mut Window, now: Duration, lane: usize, packet: &Heap) {
        if let Some((key, entry)) = window.waiting().last_up_to(lane, packet.start)
            && entry.heap.start == packet.start
            && entry.heap.was_behind
        {
            entry.heap.has_timely_mate |=
                self.ledgers[lane].has_timely_mate(&entry.heap, self.settings.rate());
            self.settle(window, now, key);
        }
    }

    /// Adds a packet to the waiting heap with which it came, if there is one.
    fn join(&self, window: &mut Window, lane: usize, packet: &Heap) -> Option<Key> {
        let is_closed = packet.reach <= window.first_open();
        let (key, entry) = window.waiting().last_up_to(lane, packet.start)?;
        let is_unfinished = entry.verdict == Verdict::Unfinished && !entry.heap.was_behind;
        let (is_salvaged, heap) = (entry.is_salvaged(), &mut entry.heap);
        let standing = |it: &Heap| (it.was_behind, it.is_overtaken, it.has_timely_mate);
        let may_be_early = self.clock.is_ahead(Sighting { arrival: packet.first_arrival, end: packet.end });
        let is_mate = heap.start == packet.start
            && (heap.was_ahead || may_be_early || standing(heap) == standing(packet))
            && (is_unfinished || packet.first_arrival <= heap.best.arrival + self.settings.burst());
        // The notes on a long late stretch would be too many, so those of each moment are kept as one.
        let goes_on = is_salvaged
            && is_closed
            && [&*heap, packet].iter().all(|it| it.is_overtaken && !it.has_timely_mate && !it.was_ahead)
            && heap.bytes.end == packet.bytes.start
            && packet.first_arrival <= heap.first_arrival + REPORT_INTERVAL;
        if heap.start != packet.start && goes_on {
            // No single packet may vouch for several heaps.
            heap.start = u64::MAX;
        }
        (is_mate || goes_on).then(|| heap.absorb(packet, self.settings.rate()))?;
        Some(key)
    }

    /// Lets the gateway's own votes move the clock, and judges the waiting heaps again, often enough for the wait.
    pub fn handle_time(&mut self, window: &mut Window, now: Duration) {
        if now >= self.next_review {
            self.next_review = now + (self.settings.wait / 4).min(REPORT_INTERVAL);
            self.clock.count(now, self.votes.cast(now));
            self.due(now);
            self.review(window, now);
        }
    }

    pub fn review(&mut self, window: &mut Window, now: Duration) {
        if self.clock.has_seen_verdict()
            || self.first_votes.as_ref().is_some_and(|it| it.is_overdue(&self.settings, now))
        {
            self.admit_first_votes(window, now);
        }
        window.free_zeros();
        for lane in 0..self.ledgers.len() {
            // A heap to which the clock has gone back vouches for those before it.
            while self.review_lane(window, now, lane) {}
        }
    }

    /// Returns whether a heap has been believed after one that still waits.
    fn review_lane(&mut self, window: &mut Window, now: Duration, lane: usize) -> bool {
        let (mut last, mut is_any_behind, mut has_news) = (None, false, false);
        while let Some(key) = window.waiting().next(lane, last) {
            match self.settle(window, now, key) {
                Verdict::Unreached => break,
                Verdict::Behind => is_any_behind = true,
                Verdict::Believed => has_news |= is_any_behind,
                _ => {}
            }
            last = Some(key);
        }
        has_news
    }

    /// For the end of the stream under an unset clock, when nobody can be made late any more.
    pub fn believe_all(&mut self, window: &mut Window, now: Duration) {
        self.admit_first_votes(window, now);
        for lane in 0..self.ledgers.len() {
            while let Some(key) = window.waiting().next(lane, None) {
                self.believe(window, now, key);
            }
        }
    }

    /// For the gateway's exit, after which no sign of a wrong clock can come.
    pub fn finish(&mut self, window: &mut Window, now: Duration) {
        self.admit_first_votes(window, now);
        if self.clock.is_set() {
            self.review(window, now);
            self.review(window, now + SIGN_REACH.max(self.settings.burst()));
        }
    }

    /// Judges a waiting heap, and does what the verdict says.
    fn settle(&mut self, window: &mut Window, now: Duration, key: Key) -> Verdict {
        let first_open = window.first_open();
        let entry = window.waiting().get(key).expect("its key has just been looked up");
        let (heap, ledger) = (&mut entry.heap, &mut self.ledgers[key.lane]);
        let votes_end = |heap: &Heap| {
            let length = heap.end - heap.start;
            heap.last_arrival + self.votes.window(length) + self.settings.tolerance()
        };
        if heap.was_behind
            && !heap.is_overtaken
            && ledger.timely_end > heap.bytes.end
            && self.clock.is_behind(heap.best)
            && (now >= votes_end(heap) || ledger.was_lagging_at(heap.bytes.start))
        {
            // Its antenna is in time again, and no count has shown that the array was as late.
            heap.is_overtaken = true;
            ledger.lagged_until = ledger.timely_end;
        }
        entry.verdict = judge(heap, ledger, &self.clock, &self.settings, now);
        let (verdict, heap) = (entry.verdict, &mut entry.heap);
        if verdict == Verdict::CaughtUp {
            heap.caught_up_at.get_or_insert(now.max(heap.last_arrival));
        } else if verdict == Verdict::Behind
            && !heap.is_overtaken
            && now >= votes_end(heap)
            && self.clock.has_counted(votes_end(heap))
        {
            // No majority was as late, so its antenna has fallen behind alone.
            heap.is_overtaken = true;
            self.ledgers[key.lane].lag_from(now);
            self.heard.raise(now, heap.reach);
        }
        let (is_closed, start) = (heap.reach <= first_open, heap.bytes.start);
        match verdict {
            Verdict::Unfinished if !is_closed => window.hold_zeros(start),
            Verdict::Believed => self.believe(window, now, key),
            Verdict::Early => window.condemn(key, Cause::Early),
            Verdict::Unproven => window.condemn(key, Cause::Behind),
            Verdict::Behind | Verdict::CaughtUp if is_closed => window.salvage_waiting(key, Cause::Behind),
            _ => {}
        }
        verdict
    }

    fn believe(&mut self, window: &mut Window, now: Duration, key: Key) {
        let Some(heap) = window.waiting().get(key).map(|it| it.heap.clone()) else { return };
        self.votes.accept(key.lane, heap.reach);
        self.heard.raise(now.max(heap.last_arrival), heap.reach);
        if heap.was_behind && !heap.is_overtaken && !self.clock.is_behind(heap.best) {
            let timely_end = &mut self.ledgers[key.lane].timely_end;
            *timely_end = heap.bytes.end.max(*timely_end);
        }
        for packet in window.acquit(key) {
            if packet.stamp.is_ahead {
                self.believe_early(window, packet.stamp, packet.span());
            } else {
                window.place(packet.stamp, packet.span(), Repeat::Unlikely);
            }
        }
    }

    /// Places a packet that was ahead of the clock when it came.
    fn believe_early(&mut self, window: &mut Window, stamp: Stamp, span: Span) {
        self.votes.accept(span.lane, stamp.seen.end);
        self.heard.raise(stamp.seen.arrival, stamp.seen.end);
        window.note_placed(stamp.seen.end);
        let is_second =
            self.ledgers[span.lane].hear(stamp, span, || window.has_heard(span)) == Content::Second;
        window.place(stamp, span, if is_second { Repeat::Unlikely } else { Repeat::OnlyAtStandby });
    }
}
