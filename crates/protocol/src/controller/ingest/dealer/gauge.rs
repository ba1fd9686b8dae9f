//! What the dealer has measured of one node: how long its frames take to arrive, and whether it answers.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use super::frontier::{Frontier, RATE_WINDOW};
use crate::Time;
use crate::model::deals::DealCursor;
use crate::wire::report::Load;

/// Only the oldest of them matters, until the node answers.
const MAX_UNANSWERED: usize = 64;
/// A transit is forgotten after so many times its length, so that a link which has recovered is tried again.
const TRANSIT_MEMORY: u32 = 40;

pub(super) struct Gauge {
    load: Option<Load>,
    heard: Time,
    /// The rounds that it has been told of and has not answered: where the log ended, and when.
    unanswered: VecDeque<(DealCursor, Time)>,
    /// The frames that it is to compute and has not stored, in order.
    incoming: VecDeque<Range<u64>>,
    /// Its last two transits, and when the newer ended.
    transits: [Duration; 2],
    timed: Time,
    /// The part of the newer that it did not spend behind the frame before.
    unqueued: Duration,
}

impl Gauge {
    pub fn new(now: Time) -> Gauge {
        let (load, unanswered, incoming, transits, unqueued) = Default::default();
        Gauge { load, heard: now, unanswered, incoming, transits, timed: now, unqueued }
    }

    pub fn load(&self) -> Option<&Load> {
        self.load.as_ref()
    }

    pub fn heard(&self) -> Time {
        self.heard
    }

    pub fn hear(&mut self, now: Time, load: Load, frontier: &Frontier) {
        self.unanswered.retain(|&(told, _)| told > load.dealt);
        if self.settle(load.stored).is_some()
            && let Some(began) = frontier.passed(load.stored - 1)
        {
            let (previous, stored) = (self.timed, now.saturating_sub(load.stored_ago));
            self.record(stored, stored.saturating_sub(began));
            self.unqueued = self.unqueued.min(stored.saturating_sub(previous));
        }
        (self.load, self.heard) = (Some(load), now);
    }

    /// Gives up on the frames before `ingested`, which were acknowledged some time ago. Their sources have turned to a
    /// spare. That can be quick, so the time until they were acknowledged would hide how slow this node is.
    pub fn pass(&mut self, ingested: u64, frontier: &Frontier) {
        let overdue = self.wait(frontier);
        if self.settle(ingested).is_some() && overdue > Some(self.transits[1]) {
            self.record(self.heard, overdue.unwrap_or_default());
        }
    }

    /// Awaits no frame before `end` any more. Returns the first that it did await, if any.
    fn settle(&mut self, end: u64) -> Option<u64> {
        let first = self.incoming.front().map(|frames| frames.start).filter(|&first| first < end);
        while self.incoming.pop_front_if(|frames| frames.end <= end).is_some() {}
        self.incoming.front_mut().into_iter().for_each(|frames| frames.start = frames.start.max(end));
        first
    }

    fn record(&mut self, now: Time, transit: Duration) {
        (self.transits, self.timed, self.unqueued) = ([self.transits[1], transit], now, transit);
    }

    /// How long its oldest frame had been on its way when it last spoke. `None` if none has set out.
    fn wait(&self, frontier: &Frontier) -> Option<Duration> {
        Some(self.heard.saturating_sub(frontier.passed(self.incoming.front()?.start)?))
    }

    /// The time from when a frame sets out until most of it is on this node's disk.
    ///
    /// It is the lesser of the last two, since one pause says nothing of the next frame. A frame that is on its way
    /// counts as soon as it has taken longer than that.
    pub fn transit(&self, now: Time, frontier: &Frontier) -> Duration {
        let queue_gone = if self.incoming.is_empty() { self.unqueued } else { Duration::MAX };
        let last = self.transits[0].min(self.transits[1]).min(queue_gone);
        let last = last.saturating_sub((now - self.timed) / TRANSIT_MEMORY);
        last.max(self.wait(frontier).unwrap_or_default())
    }

    pub fn is_receiving(&self, frontier: &Frontier) -> bool {
        self.wait(frontier).is_some()
    }

    pub fn has_news(&self, now: Time, frontier: &Frontier) -> bool {
        self.is_receiving(frontier) || now < self.timed + RATE_WINDOW
    }

    pub fn expect(&mut self, frames: Range<u64>) {
        self.incoming.push_back(frames);
    }

    pub fn tell(&mut self, now: Time, dealt: DealCursor) {
        if self.unanswered.len() < MAX_UNANSWERED {
            self.unanswered.push_back((dealt, now));
        }
        self.load.iter_mut().for_each(|load| _ = load.awaited.take_if(|frame| *frame < dealt.end));
    }

    /// Whether it waits to learn who holds some frame before `end`.
    pub fn awaits(&self, end: u64) -> bool {
        self.load.as_ref().and_then(|load| load.awaited).is_some_and(|frame| frame < end)
    }

    /// A node answers each round that it is told of, and reports unasked at least every `interval`. One whose answers
    /// are late but keep coming has only a queue on its link, which its transit shows.
    pub fn owes_report_since(&self, interval: Duration) -> Time {
        let told = self.unanswered.front().map_or(Time::MAX, |&(_, told)| told);
        told.clamp(self.heard, self.heard + interval)
    }
}
