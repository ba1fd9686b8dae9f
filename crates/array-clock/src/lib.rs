//! The array clock: the position that a telescope's digitisers are sampling now.
//!
//! One digitiser's timestamps may be wrong, and no time of day is trusted. So each gateway sends the controller a
//! [`Report`] with a vote for each antenna that it hears. The clock runs at the sample rate, and the controller moves
//! it only as far as more than half of *all* the input's antennas demand. Without such a majority it coasts.
//!
//! Nothing here is stored. A new leader learns the clock from the gateways.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// How often a gateway reports to the controller, and an active gateway to its standbys.
pub const REPORT_INTERVAL: Duration = Duration::from_millis(50);
/// A band of which nothing has been heard for this long may be forgotten.
const BAND_LIFETIME: Duration = Duration::from_secs(60);
/// A vote that is ahead of a set clock only shows that time passes, so it brings the front no nearer to the clock than this.
/// Between bursts it may be the only vote, and must not bring on zeros for heaps that the others are still sampling.
const WRONG_VOTE_LAG: Duration = Duration::from_secs(4);

/// What a gateway tells the controller.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// In samples a second.
    pub sample_rate: f64,
    /// How long a vote lasts, and by how much clocks may differ and still agree.
    pub tolerance: Duration,
    /// Whether this gateway is the one that feeds its antennas to the cluster.
    pub is_active: bool,
    pub votes: Vec<Vote>,
    /// The end of the furthest sample that the gateway has accepted.
    pub placed: u64,
    /// A time that the leader had surely reached when the report was made. It bounds the report's age.
    /// A report that does not echo the present leader only fetches its time, and changes nothing.
    pub echo: Option<LeaderTime>,
    /// The gateway's own clock, if it had that from an earlier leader.
    pub inherited: Option<Reading>,
}

/// The last packet that was heard from some antennas.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Vote {
    pub antennas: Range<usize>,
    /// Where its samples end.
    pub position: u64,
    /// How long ago it arrived.
    pub age: Duration,
}

/// The controller's answer to a [`Report`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reply {
    pub at: LeaderTime,
    pub reading: Reading,
    /// The position that a majority has not passed, or the furthest one heard if no majority is heard.
    /// It stands still when the digitisers do, while the clock goes on.
    pub front: u64,
    /// Whether the active gateway hears fewer than half of the antennas that this gateway hears.
    pub is_active_deaf: bool,
}

/// What the clock showed at one moment. Messages take time, so only bounds are known.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    pub min_position: u64,
    pub max_position: u64,
    pub state: State,
}

/// A moment in the time of one leader.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LeaderTime {
    /// Tells one leader from another. It is the time of the leader's first exchange.
    pub epoch: Duration,
    pub time: Duration,
}

/// How far the clock can be trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum State {
    /// No antenna has been heard. The clock stands at the ingested position.
    Unstarted,
    /// It runs from the ingested position, so it may be far behind the digitisers.
    Unset,
    /// A majority of the antennas has agreed with it.
    Set,
}

/// The controller's side of the clock of one input.
#[derive(Clone, Debug)]
pub struct ArrayClock {
    /// The latest vote of each antenna.
    ballots: Vec<Ballot>,
    /// When an active gateway last heard each antenna, in seconds, for each band.
    heard_by_active: BTreeMap<Vec<usize>, Vec<f64>>,
    /// Bounds on the clock's offset. It shows `offset + sample_rate * now`.
    min_offset: f64,
    max_offset: f64,
    state: State,
    epoch: Option<Duration>,
    placed: u64,
}

/// A vote in the controller's own time.
#[derive(Clone, Copy, Debug)]
struct Ballot {
    heard_at: f64,
    position: u64,
    /// Bounds on the offset of the antenna's clock. They differ by the time that the report may have taken.
    min_offset: f64,
    max_offset: f64,
}

impl Reply {
    /// Whether any gateway of the input has taken a packet.
    pub fn has_started(&self) -> bool {
        self.reading.state != State::Unstarted
    }
}

impl ArrayClock {
    /// `antennas` is the length of the input's first axis.
    pub fn new(antennas: usize) -> ArrayClock {
        let never = f64::NEG_INFINITY;
        ArrayClock {
            ballots: vec![
                Ballot { heard_at: never, position: 0, min_offset: 0.0, max_offset: 0.0 };
                antennas
            ],
            heard_by_active: BTreeMap::new(),
            min_offset: 0.0,
            max_offset: 0.0,
            state: State::Unstarted,
            epoch: None,
            placed: 0,
        }
    }

    /// Counts a report's votes and answers it. `ingested` is the position that all the input's sources have reached.
    ///
    /// `band` tells apart the slices that share antennas. It is where the gateway's slice begins on each later axis.
    pub fn exchange(&mut self, now: Duration, band: &[usize], report: &Report, ingested: u64) -> Reply {
        let (epoch, seconds) = (*self.epoch.get_or_insert(now), now.as_secs_f64());
        let elapsed_samples = report.sample_rate * seconds;
        if self.state == State::Unstarted {
            self.min_offset = ingested as f64 - elapsed_samples;
            self.max_offset = self.min_offset;
        }
        let (mut front, mut is_active_deaf) = (self.placed, false);
        if let Some(echo) = report.echo.filter(|it| it.epoch == epoch && elapsed_samples.is_finite()) {
            self.record(now, report, report.sample_rate * now.saturating_sub(echo.time).as_secs_f64());
            self.note_hearing(seconds, band, report);
            self.follow_majority(seconds, report);
            front = self.front(seconds, report);
            is_active_deaf = self.is_active_deaf(seconds, band, report);
        }
        let [min_position, max_position] =
            [self.min_offset, self.max_offset].map(|it| (it + elapsed_samples).round() as u64);
        let reading = Reading { min_position, max_position, state: self.state };
        Reply { at: LeaderTime { epoch, time: now }, reading, front, is_active_deaf }
    }

    /// `margin` is how far a clock may have advanced while the report was on its way.
    fn record(&mut self, now: Duration, report: &Report, margin: f64) {
        if let Some(Reading { min_position, max_position, state }) = report.inherited {
            let elapsed_samples = report.sample_rate * now.as_secs_f64();
            self.min_offset = self.min_offset.max(min_position as f64 - elapsed_samples);
            self.max_offset = self.max_offset.max(max_position as f64 + margin - elapsed_samples);
            self.state = self.state.max(state);
        }
        self.placed = self.placed.max(report.placed);
        for vote in &report.votes {
            let heard_at = now.as_secs_f64() - vote.age.as_secs_f64();
            let min_offset = vote.position as f64 - report.sample_rate * heard_at;
            let max_offset = min_offset + margin;
            for antenna in self.antennas_of(vote) {
                self.state = self.state.max(State::Unset);
                if heard_at >= self.ballots[antenna].heard_at {
                    self.ballots[antenna] =
                        Ballot { heard_at, position: vote.position, min_offset, max_offset };
                }
            }
        }
    }

    /// Moves the clock as far as a majority demands.
    fn follow_majority(&mut self, now: f64, report: &Report) {
        let (majority, tolerance) = (self.ballots.len() / 2 + 1, report.tolerance.as_secs_f64());
        let mut live: Vec<_> = self.ballots.iter().filter(|it| now - it.heard_at <= tolerance).collect();
        if live.len() < majority {
            return;
        }
        let mut nth_least = |key: fn(&Ballot) -> f64| {
            key(live.select_nth_unstable_by(majority - 1, |a, b| key(a).total_cmp(&key(b))).1)
        };
        let surely_reached = -nth_least(|it| -it.min_offset);
        let maybe_reached = -nth_least(|it| -it.max_offset);
        let not_passed = nth_least(|it| it.max_offset);
        // A slow report widens the bounds of a set clock only if it has shown them to be wrong.
        if surely_reached > self.max_offset || self.state != State::Set {
            self.max_offset = self.max_offset.max(maybe_reached);
        }
        self.min_offset = self.min_offset.max(surely_reached).min(not_passed);
        self.max_offset = self.max_offset.min(not_passed);
        let agrees = |it: &Ballot| (it.min_offset - self.min_offset).abs() <= tolerance * report.sample_rate;
        if live.iter().filter(|it| agrees(it)).count() >= majority {
            self.state = State::Set;
        }
    }

    fn front(&self, now: f64, report: &Report) -> u64 {
        let (majority, tolerance) = (self.ballots.len() / 2 + 1, report.tolerance.as_secs_f64());
        let is_ahead = |it: &Ballot| {
            self.state == State::Set && it.min_offset > self.max_offset + tolerance * report.sample_rate
        };
        let live = self.ballots.iter().filter(|it| now - it.heard_at <= tolerance);
        let mut positions = Vec::from_iter(live.clone().filter(|it| !is_ahead(it)).map(|it| it.position));
        if positions.len() < majority {
            let long_ago = self.min_offset + report.sample_rate * (now - WRONG_VOTE_LAG.as_secs_f64());
            positions.extend(live.clone().any(is_ahead).then_some(long_ago as u64));
            return positions.into_iter().fold(self.placed, u64::max);
        }
        *positions.select_nth_unstable(majority - 1).1
    }

    fn note_hearing(&mut self, now: f64, band: &[usize], report: &Report) {
        if !report.is_active {
            return;
        }
        let mut times = self.heard_by_active.remove(band).unwrap_or_else(|| {
            self.heard_by_active
                .retain(|_, times| times.iter().any(|it| now - it <= BAND_LIFETIME.as_secs_f64()));
            vec![f64::NEG_INFINITY; self.ballots.len()]
        });
        for vote in &report.votes {
            for antenna in self.antennas_of(vote) {
                times[antenna] = times[antenna].max(now - vote.age.as_secs_f64());
            }
        }
        self.heard_by_active.insert(band.into(), times);
    }

    fn is_active_deaf(&self, now: f64, band: &[usize], report: &Report) -> bool {
        let (times, tolerance) = (self.heard_by_active.get(band), report.tolerance.as_secs_f64());
        // The active gateway's votes are up to an interval old, so only fresh votes are held against it.
        let fresh = report.votes.iter().filter(|it| it.age <= REPORT_INTERVAL);
        let heard = fresh.flat_map(|it| self.antennas_of(it));
        let shared = heard.clone().filter(|&it| times.is_some_and(|times| now - times[it] <= tolerance));
        2 * shared.count() < heard.count()
    }

    /// The antennas of a vote that the input really has.
    fn antennas_of(&self, vote: &Vote) -> Range<usize> {
        vote.antennas.start..vote.antennas.end.min(self.ballots.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A prompt report in the first moment of a leader, with a fresh vote for each position.
    fn report(positions: &[u64]) -> Report {
        let vote =
            |(antenna, &position)| Vote { antennas: antenna..antenna + 1, position, age: Duration::ZERO };
        Report {
            sample_rate: 1000.0,
            tolerance: Duration::from_millis(200),
            votes: positions.iter().enumerate().map(vote).collect(),
            echo: Some(LeaderTime { epoch: Duration::ZERO, time: Duration::ZERO }),
            ..Report::default()
        }
    }

    #[test]
    fn it_moves_only_as_far_as_most_antennas_demand_and_otherwise_coasts() {
        let mut clock = ArrayClock::new(4);
        let mut read = |seconds, positions: &[u64]| {
            let reading = clock.exchange(Duration::from_secs(seconds), &[], &report(positions), 100).reading;
            (reading.min_position, reading.state)
        };
        assert_eq!(read(0, &[]), (100, State::Unstarted));
        assert_eq!(read(0, &[9000, 9000]), (100, State::Unset));
        assert_eq!(read(0, &[9000, 9000, 5000]), (5000, State::Unset));
        assert_eq!(read(0, &[9000, 4020, 4010, 4000]), (4020, State::Set));
        assert_eq!(read(2, &[9000]), (6020, State::Set));
    }

    #[test]
    fn a_clock_that_is_ahead_moves_the_front_only_to_where_the_others_were_long_ago() {
        let front = |seconds, positions: &[u64]| {
            let mut clock = ArrayClock::new(4);
            clock.exchange(Duration::ZERO, &[], &report(&[4000; 4]), 0);
            let later = Duration::from_secs(seconds);
            let echo = Some(LeaderTime { epoch: Duration::ZERO, time: later });
            clock.exchange(later, &[], &Report { placed: 4000, echo, ..report(positions) }, 0).front
        };
        assert_eq!(front(1, &[9000]), 4000);
        assert_eq!(front(1, &[9000, 4900, 4950]), 4950);
        assert_eq!(front(1, &[5100]), 5100);
        assert_eq!(front(1, &[9000; 3]), 9000);
        assert_eq!([front(10, &[]), front(10, &[90_000])], [4000, 10_000]);
    }

    #[test]
    fn a_gateway_is_deaf_although_that_of_other_channels_hears_its_antennas() {
        let (mut clock, standby) = (ArrayClock::new(2), report(&[10, 10]));
        clock.exchange(Duration::ZERO, &[16], &Report { is_active: true, ..standby.clone() }, 0);
        let found = [0, 16].map(|band| clock.exchange(Duration::ZERO, &[band], &standby, 0).is_active_deaf);
        assert_eq!(found, [true, false]);
    }

    #[test]
    fn no_report_makes_it_panic() {
        for antennas in [0, 3] {
            let mut clock = ArrayClock::new(antennas);
            for sample_rate in [f64::NAN, f64::INFINITY, f64::MAX, -1.0, 0.0] {
                let votes = [Duration::ZERO, Duration::MAX].map(|age| Vote {
                    antennas: 1..usize::MAX,
                    position: u64::MAX,
                    age,
                });
                let report =
                    Report { sample_rate, tolerance: Duration::MAX, votes: votes.into(), ..report(&[]) };
                for now in [Duration::ZERO, Duration::from_secs(1)] {
                    assert_eq!(clock.exchange(now, &[], &report, u64::MAX).at.time, now);
                }
            }
        }
    }
}
