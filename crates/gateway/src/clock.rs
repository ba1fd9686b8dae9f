//! A gateway's side of the array clock: its votes, and its estimate of the clock between replies.

use std::time::Duration;

use retune_array_clock::{Reading, State, Vote};

use crate::early::Stamp;
use crate::{Reply, Report, Settings};

/// What to do with a packet, given its timestamp.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Verdict {
    Place,
    /// It is ahead of the clock, but the clock may yet move.
    Queue,
    /// It is ahead of a clock that has had time to follow it.
    Salvage,
}

pub(crate) struct Clock {
    settings: Settings,
    /// The last packet of each lane.
    votes: Vec<Option<Stamp>>,
    state: State,
    /// The clock shows `offset + sample_rate * now`, or just the offset until it starts. A reply was made at some
    /// time during its round trip, so only bounds are known, as in Cristian's algorithm. Zeros go by the lower bound
    /// and early packets by the upper, so that a slow reply costs no samples.
    min_offset: f64,
    max_offset: f64,
    last: Option<Exchange>,
}

#[derive(Clone, Copy)]
struct Exchange {
    asked_at: Duration,
    answered_at: Duration,
    reply: Reply,
}

impl Clock {
    pub fn new(settings: Settings, first: u64) -> Clock {
        let (votes, offset) = (vec![None; settings.lanes()], first as f64);
        Clock { settings, votes, state: State::Unstarted, min_offset: offset, max_offset: offset, last: None }
    }

    pub fn is_set(&self) -> bool {
        self.state == State::Set
    }

    /// The position that the clock has surely reached.
    pub fn position(&self, now: Duration) -> u64 {
        (self.min_offset + self.samples_in(now)).round() as u64
    }

    /// The array's front, unless the controller has been silent for too long.
    pub fn front(&self, now: Duration) -> Option<u64> {
        let is_fresh = |it: &Exchange| now.saturating_sub(it.answered_at) < self.settings.tolerance();
        self.last.filter(is_fresh).map(|it| it.reply.front)
    }

    pub fn vote(&mut self, lane: usize, stamp: Stamp) {
        self.votes[lane] = Some(stamp);
        if self.state == State::Unstarted {
            // The controller will do the same. Not waiting for it keeps a stream's first packets out of the queue.
            self.state = State::Unset;
            self.min_offset -= self.samples_in(stamp.arrival);
            self.max_offset = self.min_offset;
        }
    }

    pub fn judge(&self, now: Duration, stamp: Stamp) -> Verdict {
        // An unset clock may be far behind, so a packet only has to wait until that clock reaches it.
        let time = if self.is_set() { stamp.arrival } else { now.max(stamp.arrival) };
        let tolerance = self.settings.tolerance();
        if stamp.end as f64 <= self.max_offset + self.samples_in(time + tolerance) {
            Verdict::Place
        } else if self.is_set() && self.last.is_some_and(|it| it.asked_at >= stamp.arrival + 2 * tolerance) {
            Verdict::Salvage
        } else {
            Verdict::Queue
        }
    }

    pub fn report(&self, now: Duration, is_active: bool, placed: u64) -> Report {
        let votes = self.votes.iter().enumerate().filter_map(|(lane, stamp)| {
            let antennas = self.settings.antennas_of(lane);
            stamp.map(|it| Vote { antennas, position: it.end, age: now.saturating_sub(it.arrival) })
        });
        let reading = self.last.map(|Exchange { answered_at, reply, .. }| Reading {
            position: self.position(now),
            state: self.state,
            epoch: reply.reading.epoch,
            time: reply.reading.time.saturating_add(now.saturating_sub(answered_at)),
        });
        let (sample_rate, tolerance) = (self.settings.sample_rate, self.settings.tolerance());
        Report { sample_rate, tolerance, is_active, votes: votes.collect(), placed, reading }
    }

    pub fn handle_reply(&mut self, asked_at: Duration, answered_at: Duration, reply: Reply) {
        self.last = Some(Exchange { asked_at, answered_at, reply });
        let Reading { position, state, .. } = reply.reading;
        if state == State::Unstarted && self.state != State::Unstarted {
            // The first packet came while the report was on its way.
            return;
        }
        let has_changed_state = std::mem::replace(&mut self.state, state) != state;
        let [min, max] = [answered_at, asked_at].map(|time| position as f64 - self.samples_in(time));
        let has_jumped = min > self.max_offset + self.samples_in(self.settings.tolerance() / 2);
        if has_changed_state || has_jumped {
            (self.min_offset, self.max_offset) = (min, max);
        } else {
            // The bounds move only as far as the reply demands, so a slow reply does not spoil a good estimate.
            self.min_offset = self.min_offset.max(min).min(max);
            self.max_offset = self.max_offset.max(min).min(max);
        }
    }

    /// How far the clock advances in some time.
    fn samples_in(&self, time: Duration) -> f64 {
        if self.state == State::Unstarted { 0.0 } else { self.settings.sample_rate * time.as_secs_f64() }
    }
}
