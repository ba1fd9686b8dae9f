//! A gateway's array clock. It runs at the sample rate, and moves only as far as a majority of all antennas demands.

use std::iter::repeat_n;
use std::time::Duration;

use retune_array_clock::{Bounds, LeaderTime, Vote};

use crate::stamp::Sighting;
use crate::{REPORT_INTERVAL, Reply, Settings};

/// A set clock goes back only as far as two counts demand that are this far apart. One count may fall inside a burst of
/// packets that were held up, and see only the oldest.
const SECOND_COUNT: Duration = REPORT_INTERVAL.checked_div(2).unwrap();

/// How far the clock can be trusted.
#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// No antenna has been heard. The clock stands at the ingested position.
    Unstarted,
    /// It runs from there, so it may be far behind the digitisers.
    Unset,
    /// A majority of the antennas has agreed with it.
    Set,
}

pub(crate) struct Clock {
    settings: Settings,
    state: State,
    /// Bounds on the clock's offset. It shows `offset + sample_rate * now`, or just the offset until it starts.
    /// Zeros go by the lower bound and early packets by the upper, so that a slow controller costs no samples.
    min_offset: f64,
    max_offset: f64,
    /// The leader's epoch, and bounds on its time less ours, in seconds. Each round trip narrows them, as in Cristian's
    /// algorithm.
    leader: Option<(Duration, [f64; 2])>,
    /// Our votes up to this time have been counted, by the leader or as a majority of their own.
    counted_until: Option<Duration>,
    /// When a majority last had live votes, and the position that it had not passed.
    last_majority: Option<(Duration, u64)>,
    /// The time of an earlier count, in seconds, and the greatest offset that it allowed.
    first_count: (f64, f64),
    /// The greatest offset on which it has itself seen a majority agree.
    max_agreed: Option<f64>,
    /// The offset of half of the antennas, if they are ahead of the clock and may be the right ones. It is as the
    /// gateway's own last count has it, and as the leader's.
    rivals: [Option<f64>; 2],
}

impl Clock {
    pub fn new(settings: Settings, first: u64) -> Clock {
        Clock {
            settings,
            state: State::Unstarted,
            min_offset: first as f64,
            max_offset: first as f64,
            leader: None,
            counted_until: None,
            last_majority: None,
            first_count: (f64::MIN, f64::MAX),
            max_agreed: None,
            rivals: [None; 2],
        }
    }

    /// Without a sample rate it is never set.
    pub fn is_set(&self) -> bool {
        self.state == State::Set
    }

    pub fn is_running(&self) -> bool {
        self.state != State::Unstarted
    }

    /// The least and the greatest position that it may show.
    pub fn reading(&self, now: Duration) -> [u64; 2] {
        [self.min_offset, self.max_offset].map(|it| (it + self.samples_in(now)).round() as u64)
    }

    /// The position that the array has surely reached. Without a sample rate, only a live majority sets a limit.
    pub fn position(&self, now: Duration) -> u64 {
        if self.settings.sample_rate.is_some() {
            return self.reading(now)[0];
        }
        let live = self.last_majority.filter(|it| now < it.0 + self.settings.tolerance());
        live.map_or(u64::MAX, |it| it.1)
    }

    /// Whether a packet ends more than the wait ahead of the clock.
    pub fn is_ahead(&self, seen: Sighting) -> bool {
        self.settings.sample_rate.is_some()
            && seen.end as f64 > self.max_offset + self.samples_in(seen.arrival + self.settings.wait)
    }

    /// Whether a packet ends more than the wait behind a set clock.
    pub fn is_behind(&self, seen: Sighting) -> bool {
        seen.lead(self.settings.rate()) < self.timely_lead()
    }

    /// The least lead of a packet that is not behind. In a dispute, one half is behind and the other ahead.
    pub fn timely_lead(&self) -> f64 {
        let offset = self.rivals.into_iter().flatten().fold(self.min_offset, f64::max);
        if self.is_set() { offset - self.samples_in(self.settings.wait) - 0.5 } else { f64::MIN }
    }

    /// Whether half of the antennas are ahead of it, and nothing shows which half is wrong.
    pub fn is_disputed(&self) -> bool {
        self.rivals != [None; 2]
    }

    /// Whether it has seen a count in which a majority agreed, or two halves disputed.
    pub fn has_seen_verdict(&self) -> bool {
        self.max_agreed.is_some() || self.is_disputed()
    }

    /// The position that it has surely reached, if a majority has set it and it is known well enough to be passed on.
    pub fn legacy(&self, now: Duration) -> Option<u64> {
        let is_sharp = self.max_offset - self.min_offset <= self.samples_in(self.settings.tolerance() / 4);
        (self.is_set() && !self.is_disputed() && is_sharp).then(|| self.reading(now)[0])
    }

    /// Whether the votes of `time` have had their chance to move the clock.
    pub fn has_counted(&self, time: Duration) -> bool {
        self.counted_until >= Some(time)
    }

    /// Lets the clock run from `now`, unless it does already.
    pub fn start(&mut self, now: Duration) {
        if self.state == State::Unstarted {
            self.state = State::Unset;
            self.min_offset -= self.samples_in(now);
            self.max_offset = self.min_offset;
        }
    }

    /// A time that the leader has surely reached.
    pub fn echo(&self, now: Duration) -> Option<LeaderTime> {
        self.leader.map(|(epoch, [least, _])| LeaderTime {
            epoch,
            time: Duration::try_from_secs_f64(now.as_secs_f64() + least).unwrap_or_default(),
        })
    }

    /// Follows this gateway's own votes, if they are a majority of all.
    pub fn count(&mut self, now: Duration, votes: impl Iterator<Item = Vote>) {
        self.rivals[0] = None;
        let live = votes
            .filter(|it| it.age <= it.lifetime)
            .flat_map(|it| repeat_n([it.position as f64 + self.samples_in(it.age); 2], it.antennas.len()));
        let tolerance = self.samples_in(self.settings.tolerance());
        if let Some(bounds) = Bounds::of(live.collect(), self.settings.array_antennas, tolerance) {
            self.follow(bounds, [now.as_secs_f64(); 2]);
            self.rivals =
                [self.rival(bounds, now.as_secs_f64()), self.rivals[1].filter(|_| !bounds.is_agreed)];
            self.counted_until = self.counted_until.max(Some(now));
            self.last_majority = Some((now, bounds.not_passed));
        }
    }

    pub fn handle_reply(&mut self, asked_at: Duration, answered_at: Duration, reply: &Reply) {
        let LeaderTime { epoch, time } = reply.at;
        let [min, max] = [answered_at, asked_at].map(|ours| time.as_secs_f64() - ours.as_secs_f64());
        let known = self.leader.filter(|it| it.0 == epoch);
        // The bounds move only as far as a reply demands. That follows drift, and a slow reply spoils nothing.
        let skew = known.map_or([min, max], |it| it.1.map(|bound| bound.max(min).min(max)));
        let is_first = self.leader.replace((epoch, skew)).is_none();
        self.counted_until = self.counted_until.max(known.map(|_| asked_at));
        let moment = skew.map(|it| time.as_secs_f64() - it);
        if self.state == State::Unstarted {
            (self.min_offset, self.max_offset) = (reply.start as f64, reply.start as f64);
        }
        if reply.has_started && !self.is_set() {
            self.start(answered_at);
            let start = reply.start as f64 - self.settings.rate() * moment[0];
            // It may have started by itself, from samples that were stored ahead of their time.
            self.min_offset = if is_first { start } else { self.min_offset.max(start) };
            self.max_offset = self.max_offset.max(self.min_offset);
        }
        // The first call to a new leader may have waited through the whole outage, so its reply's time is vague.
        let live = reply.bounds.filter(|_| known.is_some() || !self.is_set());
        for bounds in reply.last_agreed.filter(|_| !self.is_set()).into_iter().chain(live) {
            self.follow(bounds, moment);
        }
        self.rivals[1] = live.and_then(|it| self.rival(it, moment[0]));
        self.last_majority = reply.bounds.map(|it| (answered_at, it.not_passed)).or(self.last_majority);
    }

    /// Moves the clock as far as `bounds` demand. They held at a moment between these two, in seconds of our time.
    fn follow(&mut self, bounds: Bounds, [latest, earliest]: [f64; 2]) {
        let Some(rate) = self.settings.sample_rate else { return };
        let surely_reached = bounds.surely_reached as f64 - rate * latest;
        let [maybe_reached, mut not_passed] =
            [bounds.maybe_reached, bounds.not_passed].map(|it| it as f64 - rate * earliest);
        let (counted_at, allowed) = self.first_count;
        let is_second = earliest >= counted_at + SECOND_COUNT.as_secs_f64();
        self.first_count =
            if is_second { (earliest, not_passed) } else { (counted_at, allowed.max(not_passed)) };
        if self.is_set() {
            not_passed = if is_second { not_passed.max(allowed) } else { f64::MAX };
        }
        // A slow report widens the bounds of a set clock only if it has shown them to be wrong.
        if surely_reached > self.max_offset || !self.is_set() {
            self.max_offset = self.max_offset.max(maybe_reached);
        }
        self.min_offset = self.min_offset.max(surely_reached).min(not_passed);
        // What an unset clock has let the zeros pass must not be queued.
        if bounds.is_agreed || self.is_set() {
            (self.state, self.max_offset) = (State::Set, self.max_offset.min(not_passed));
        }
    }

    /// Takes a live count, which held by `latest`. Returns the offset of a half that disputes the clock.
    ///
    /// A half that runs ahead of a clock which all had agreed on is wrong, since no delay makes packets early. But if the
    /// clock has gone back, or was never seen to be agreed, the other half may as well be the wrong one.
    fn rival(&mut self, bounds: Bounds, latest: f64) -> Option<f64> {
        let half = bounds.half_reached as f64 - self.settings.sample_rate? * latest;
        let tolerance = self.samples_in(self.settings.tolerance());
        if bounds.is_agreed {
            self.max_agreed = Some(self.max_agreed.map_or(self.min_offset, |it| it.max(self.min_offset)));
        }
        let is_proven = self.max_agreed.is_some_and(|it| it <= self.max_offset + tolerance);
        let is_disputed = !is_proven && !bounds.is_agreed && half > self.max_offset + tolerance;
        if is_disputed {
            self.state = State::Set;
        }
        is_disputed.then_some(half)
    }

    /// How far the clock advances in some time.
    fn samples_in(&self, time: Duration) -> f64 {
        if self.is_running() { self.settings.rate() * time.as_secs_f64() } else { 0.0 }
    }
}
