//! A gateway's side of the array clock: its votes, and its estimate of the clock between replies.

use std::time::Duration;

use retune_array_clock::{LeaderTime, Reading, State, Vote};

use crate::early::Stamp;
use crate::wraps::Bearings;
use crate::{Reply, Report, Settings};

/// The rate of the clock if the program states none. It outruns any digitiser, so all timestamps are believed.
const UNKNOWN_SAMPLE_RATE: f64 = 1e10;

/// A majority is usually heard within this time of the first packet. A longer wait for one is worth a warning.
const USUAL_START: Duration = Duration::from_secs(2);

/// What to do with a packet, given its timestamp.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Verdict {
    Place,
    /// It is ahead of an unset clock, which will reach it.
    Wait,
    /// It is ahead of a set clock, but a majority may yet move that.
    Doubt,
    /// It is ahead of a clock that has had time to follow it.
    Salvage,
}

impl Verdict {
    /// Whether the packet is ahead of a set clock.
    pub fn is_early(self) -> bool {
        matches!(self, Verdict::Doubt | Verdict::Salvage)
    }
}

pub(crate) struct Clock {
    settings: Settings,
    /// The last packet of each lane.
    votes: Vec<Option<Stamp>>,
    first_heard_at: Option<Duration>,
    state: State,
    /// Bounds on the clock's offset. It shows `offset + sample_rate * now`, or just the offset until it starts.
    /// Zeros go by the lower bound and early packets by the upper, so that a slow controller costs no samples.
    min_offset: f64,
    max_offset: f64,
    leader: Option<Leader>,
    /// The last exchange in which our votes were counted.
    last: Option<Exchange>,
}

/// What is known of the leader's time.
#[derive(Clone, Copy)]
struct Leader {
    epoch: Duration,
    /// Bounds on its time less ours, in seconds. Each round trip narrows them, as in Cristian's algorithm.
    skew: [f64; 2],
    /// Whether it has yet to be given the clock that we had from its predecessor.
    is_heir: bool,
}

#[derive(Clone, Copy)]
struct Exchange {
    asked_at: Duration,
    answered_at: Duration,
    front: u64,
}

impl Clock {
    pub fn new(settings: Settings, first: u64) -> Clock {
        let (votes, offset) = (vec![None; settings.lanes()], first as f64);
        Clock {
            settings,
            votes,
            first_heard_at: None,
            state: State::Unstarted,
            min_offset: offset,
            max_offset: offset,
            leader: None,
            last: None,
        }
    }

    pub fn is_set(&self) -> bool {
        self.state == State::Set
    }

    /// The position that the clock has surely reached.
    pub fn position(&self, now: Duration) -> u64 {
        (self.min_offset + self.samples_in(now)).round() as u64
    }

    /// The array's front and when it was learned, unless the controller has been silent for too long.
    pub fn front(&self, now: Duration) -> Option<(u64, Duration)> {
        let is_fresh = |it: &Exchange| now.saturating_sub(it.answered_at) < self.settings.tolerance();
        self.last.filter(is_fresh).map(|it| (it.front, it.answered_at))
    }

    /// Where the digitisers are thought to be, for a gateway that has placed and released samples up to these positions.
    pub fn bearings(&self, now: Duration, placed: u64, floor: u64) -> Bearings {
        let front = self.last.map_or(0, |it| it.front).max(floor);
        if self.settings.sample_rate.is_none() {
            let expected = front.max(self.front(now).map_or(placed, |it| it.0));
            return Bearings { stream: expected, clock: None, expected };
        }
        let expected = self.position(now).max(floor);
        Bearings { stream: front.max(placed), clock: self.is_set().then_some(expected), expected }
    }

    pub fn vote(&mut self, lane: usize, stamp: Stamp) {
        // Packets that have just been overtaken must not set the clock back, or right ones would then look early.
        let has_overtaken =
            |it: Stamp| it.end > stamp.end && stamp.arrival < it.arrival + self.settings.tolerance();
        if !self.votes[lane]
            .is_some_and(|it| has_overtaken(it) && (stamp.is_behind || it.end <= stamp.heap_end))
        {
            self.votes[lane] = Some(stamp);
        }
        self.first_heard_at.get_or_insert(stamp.arrival);
        if self.state == State::Unstarted {
            // The controller will do the same. Not waiting for it keeps a stream's first packets out of the queue.
            self.state = State::Unset;
            self.min_offset -= self.samples_in(stamp.arrival);
            self.max_offset = self.min_offset;
        }
    }

    /// The furthest position that any lane's last packet has reached.
    pub fn last_heard(&self) -> u64 {
        self.votes.iter().flatten().map(|it| it.end).max().unwrap_or(0)
    }

    pub fn is_behind(&self, arrival: Duration, end: u64) -> bool {
        let is_trusted = self.is_set() && self.settings.sample_rate.is_some();
        is_trusted
            && (end as f64 + self.samples_in(self.settings.tolerance())) < self.position(arrival) as f64
    }

    /// Whether a lane's last packet waits for a clock that has been unset for unusually long.
    pub fn is_holding_back(&self, now: Duration, lane: usize) -> bool {
        !self.is_set()
            && self.first_heard_at.is_some_and(|then| now >= then + USUAL_START)
            && self.votes[lane].is_some_and(|it| self.judge(now, it) == Verdict::Wait)
    }

    pub fn judge(&self, now: Duration, stamp: Stamp) -> Verdict {
        // An unset clock may be far behind, so a packet only has to wait until that clock reaches it.
        let time = if self.is_set() { stamp.arrival } else { now.max(stamp.arrival) };
        let tolerance = self.settings.tolerance();
        if stamp.end as f64 <= self.max_offset + self.samples_in(time + tolerance) {
            Verdict::Place
        } else if !self.is_set() {
            Verdict::Wait
        } else if self.last.is_some_and(|it| it.asked_at >= stamp.arrival + 2 * tolerance) {
            Verdict::Salvage
        } else {
            Verdict::Doubt
        }
    }

    pub fn report(&self, now: Duration, is_active: bool, placed: u64) -> Report {
        // An antenna has one vote, which is that of its last packet, however many lanes it is divided among.
        let lanes = self.settings.tiling.lanes_per_antenna();
        let votes = self.votes.chunks(lanes).enumerate().filter_map(|(group, stamps)| {
            let antennas = self.settings.antennas_of(group * lanes);
            let stamp = stamps.iter().flatten().max_by_key(|it| it.arrival);
            stamp.map(|it| Vote { antennas, position: it.end, age: now.saturating_sub(it.arrival) })
        });
        let echo = self.leader.map(|Leader { epoch, skew, .. }| LeaderTime {
            epoch,
            time: Duration::try_from_secs_f64(now.as_secs_f64() + skew[0]).unwrap_or_default(),
        });
        let inherited = self.leader.filter(|it| it.is_heir).map(|_| Reading {
            min_position: self.position(now),
            max_position: (self.max_offset + self.samples_in(now)).round() as u64,
            state: self.state,
        });
        let (sample_rate, tolerance) = (self.sample_rate(), self.settings.tolerance());
        Report { sample_rate, tolerance, is_active, votes: votes.collect(), placed, echo, inherited }
    }

    pub fn handle_reply(&mut self, asked_at: Duration, answered_at: Duration, reply: Reply) {
        let Reply { at: LeaderTime { epoch, time }, reading, front, .. } = reply;
        let [min, max] = [answered_at, asked_at].map(|ours| time.as_secs_f64() - ours.as_secs_f64());
        let known = self.leader.filter(|it| it.epoch == epoch);
        // The bounds move only as far as a reply demands. That follows drift, and a slow reply spoils nothing.
        let skew = known.map_or([min, max], |it| it.skew.map(|bound| bound.max(min).min(max)));
        self.leader = Some(Leader { epoch, skew, is_heir: known.is_none() && self.leader.is_some() });
        if known.is_some() {
            self.last = Some(Exchange { asked_at, answered_at, front });
        }
        if self.state == State::Unstarted || (known.is_some() && reading.state != State::Unstarted) {
            // Our own clock may have started before the controller's. What it let the mark pass must not be queued.
            let is_still_unset = self.state == State::Unset && reading.state == State::Unset;
            let reached = if is_still_unset { self.max_offset } else { f64::MIN };
            self.state = reading.state;
            let rate = self.samples_in(Duration::from_secs(1));
            self.min_offset = reading.min_position as f64 - rate * (time.as_secs_f64() - skew[0]);
            self.max_offset =
                reached.max(reading.max_position as f64 - rate * (time.as_secs_f64() - skew[1]));
        }
    }

    fn sample_rate(&self) -> f64 {
        self.settings.sample_rate.unwrap_or(UNKNOWN_SAMPLE_RATE)
    }

    /// How far the clock advances in some time.
    fn samples_in(&self, time: Duration) -> f64 {
        if self.state == State::Unstarted { 0.0 } else { self.sample_rate() * time.as_secs_f64() }
    }
}
