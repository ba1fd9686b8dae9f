//! The votes for the array clock, which shows the position that a telescope's digitisers are sampling now.
//!
//! One digitiser's timestamps may be wrong, and no time of day is trusted. So each gateway keeps a clock that runs at
//! the sample rate, and moves it only as far as more than half of *all* the input's antennas demand. It sends the
//! controller a [`Report`] with a vote for each antenna that it hears, and the [`Reply`] has the [`Bounds`] that all
//! gateways' votes set.
//!
//! Nothing here is stored. A new leader takes the clock from any gateway that has it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// How often a gateway reports to the controller, and an active gateway to its standbys.
pub const REPORT_INTERVAL: Duration = Duration::from_millis(50);
/// A band of which nothing has been heard for this long may be forgotten.
const BAND_LIFETIME: Duration = Duration::from_secs(60);

/// What a gateway tells the controller.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// In samples a second. It is zero if the program states none.
    pub sample_rate: f64,
    /// By how much clocks may differ and still agree.
    pub tolerance: Duration,
    /// Whether this gateway is the one that feeds its antennas to the cluster.
    pub is_active: bool,
    pub votes: Vec<Vote>,
    /// The furthest position that the gateway has heard. A packet that is ahead of the clock counts only up to that.
    pub furthest: u64,
    /// The position that the gateway's clock has surely reached, if that runs.
    pub position: Option<u64>,
    /// The same, if a majority has set that clock.
    pub set_position: Option<u64>,
    /// A time that the leader had surely reached when the report was made. It bounds the report's age.
    /// A report that does not echo the present leader only fetches its time, and changes nothing.
    pub echo: Option<LeaderTime>,
}

/// The recent packet of some antennas that was delayed least.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Vote {
    pub antennas: Range<usize>,
    /// Where its samples end.
    pub position: u64,
    /// How long ago it arrived.
    pub age: Duration,
    /// The age up to which it counts.
    pub lifetime: Duration,
    /// How long ago any packet of these antennas arrived.
    pub silence: Duration,
}

/// The controller's answer to a [`Report`]. Its positions are those of the moment `at`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reply {
    pub at: LeaderTime,
    /// What the live votes demand, if a majority of the antennas has one.
    pub bounds: Option<Bounds>,
    /// The last bounds on which a majority agreed, advanced by their age. They set the clock of a new gateway.
    pub last_agreed: Option<Bounds>,
    /// Where a clock that no majority has set may stand: with the furthest gateway's, or else at the ingested position.
    pub start: u64,
    /// Whether any gateway of the input has taken a packet.
    pub has_started: bool,
    /// The furthest position that any gateway has heard. It stands still when the digitisers do.
    pub furthest: u64,
    /// Whether the active gateway hears fewer than half of the antennas that this gateway hears.
    pub is_active_deaf: bool,
}

/// What the votes of a majority of all antennas say of one moment.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bounds {
    /// The position that a majority has reached. Reports take time, so it is only known to lie between these two.
    pub surely_reached: u64,
    pub maybe_reached: u64,
    /// The position that a majority has surely not passed.
    pub not_passed: u64,
    /// The position that at least half of the antennas have surely reached.
    pub half_reached: u64,
    /// Whether a majority is within the tolerance of `surely_reached`.
    pub is_agreed: bool,
}

/// A moment in the time of one leader.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LeaderTime {
    /// Tells one leader from another. It is the time of the leader's first exchange.
    pub epoch: Duration,
    pub time: Duration,
}

/// The controller's count of the votes for one input.
#[derive(Clone, Debug)]
pub struct ArrayClock {
    /// The newest vote of each antenna.
    ballots: Vec<Option<Ballot>>,
    /// When an active gateway last heard each antenna, in seconds, for each band.
    heard_by_active: BTreeMap<Vec<usize>, Vec<f64>>,
    /// These two each have the time at which they held, in seconds.
    last_agreed: Option<(f64, Bounds)>,
    start: Option<(f64, u64)>,
    epoch: Option<Duration>,
    furthest: u64,
}

/// A vote in the controller's own time, in seconds.
#[derive(Clone, Copy, Debug)]
struct Ballot {
    position: u64,
    heard_at: f64,
    /// How much earlier it may have been heard, since its report took time.
    margin: f64,
    expires_at: f64,
}

impl Bounds {
    /// Counts the `live` votes of an array of so many `antennas`. Each has the least and the greatest position that one
    /// antenna's clock may show. The `tolerance` is in samples.
    pub fn of(mut live: Vec<[f64; 2]>, antennas: usize, tolerance: f64) -> Option<Bounds> {
        let majority = antennas / 2 + 1;
        let minority = live.len().checked_sub(majority)?;
        let mut nth_least = |rank: usize, bound: usize| {
            live.select_nth_unstable_by(rank, |a, b| a[bound].total_cmp(&b[bound])).1[bound]
        };
        let half = minority + majority - antennas.div_ceil(2).max(1);
        let positions =
            [nth_least(minority, 0), nth_least(minority, 1), nth_least(majority - 1, 1), nth_least(half, 0)];
        let agreeing = live.iter().filter(|it| (it[0] - positions[0]).abs() <= tolerance).count();
        let [surely_reached, maybe_reached, not_passed, half_reached] = positions.map(|it| it.round() as u64);
        Some(Bounds {
            surely_reached,
            maybe_reached,
            not_passed,
            half_reached,
            is_agreed: agreeing >= majority,
        })
    }

    fn agreed_on(position: u64) -> Bounds {
        let [surely_reached, maybe_reached, not_passed, half_reached] = [position; 4];
        Bounds { surely_reached, maybe_reached, not_passed, half_reached, is_agreed: true }
    }

    fn advanced_by(self, samples: u64) -> Bounds {
        let [surely_reached, maybe_reached, not_passed, half_reached] =
            [self.surely_reached, self.maybe_reached, self.not_passed, self.half_reached]
                .map(|it| it.saturating_add(samples));
        Bounds { surely_reached, maybe_reached, not_passed, half_reached, ..self }
    }
}

impl ArrayClock {
    /// `antennas` is the length of the input's first axis.
    pub fn new(antennas: usize) -> ArrayClock {
        ArrayClock {
            ballots: vec![None; antennas],
            heard_by_active: BTreeMap::new(),
            last_agreed: None,
            start: None,
            epoch: None,
            furthest: 0,
        }
    }

    /// Counts a report's votes and answers it. `ingested` is the position that all the input's sources have reached.
    ///
    /// `band` tells apart the slices that share antennas. It is where the gateway's slice begins on each later axis.
    pub fn exchange(&mut self, now: Duration, band: &[usize], report: &Report, ingested: u64) -> Reply {
        let (epoch, seconds) = (*self.epoch.get_or_insert(now), now.as_secs_f64());
        let samples_since = |then: f64| (report.sample_rate * (seconds - then)) as u64;
        let advanced = |(then, position): (f64, u64)| position.saturating_add(samples_since(then));
        let mut is_active_deaf = false;
        if let Some(echo) = report.echo.filter(|it| it.epoch == epoch && report.sample_rate.is_finite()) {
            self.record(seconds, report, now.saturating_sub(echo.time).as_secs_f64());
            self.furthest = self.furthest.max(report.furthest);
            if report.position > self.start.map(advanced) {
                self.start = report.position.map(|it| (seconds, it));
            }
            // A slow report would give a clock that is behind.
            if let Some(position) =
                report.set_position.filter(|_| now.saturating_sub(echo.time) <= report.tolerance / 4)
            {
                self.last_agreed.get_or_insert((seconds, Bounds::agreed_on(position)));
            }
            self.note_hearing(seconds, band, report);
            is_active_deaf = self.is_active_deaf(seconds, band, report);
        }
        let bounds = self.count(seconds, report);
        self.last_agreed = bounds.filter(|it| it.is_agreed).map(|it| (seconds, it)).or(self.last_agreed);
        Reply {
            at: LeaderTime { epoch, time: now },
            bounds,
            last_agreed: self.last_agreed.map(|(then, bounds)| bounds.advanced_by(samples_since(then))),
            start: self.start.map_or(ingested, advanced),
            has_started: self.start.is_some(),
            furthest: self.furthest,
            is_active_deaf,
        }
    }

    /// `margin` is how long the report may have been on its way.
    fn record(&mut self, now: f64, report: &Report, margin: f64) {
        for vote in &report.votes {
            let heard_at = now - vote.age.as_secs_f64();
            let expires_at = heard_at + vote.lifetime.as_secs_f64();
            // A slow report makes its votes look newer than they are, so one that has gone further replaces them too.
            let gives_way =
                |it: Ballot| expires_at >= it.expires_at || (expires_at > now && vote.position > it.position);
            for antenna in self.antennas_of(vote) {
                if self.ballots[antenna].is_none_or(gives_way) {
                    self.ballots[antenna] =
                        Some(Ballot { position: vote.position, heard_at, margin, expires_at });
                }
            }
        }
    }

    fn count(&self, now: f64, report: &Report) -> Option<Bounds> {
        let live = self.ballots.iter().flatten().filter(|it| now <= it.expires_at).map(|it| {
            [0.0, it.margin]
                .map(|margin| it.position as f64 + report.sample_rate * (now - it.heard_at + margin))
        });
        Bounds::of(live.collect(), self.ballots.len(), report.sample_rate * report.tolerance.as_secs_f64())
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
                times[antenna] = times[antenna].max(now - vote.silence.as_secs_f64());
            }
        }
        self.heard_by_active.insert(band.into(), times);
    }

    fn is_active_deaf(&self, now: f64, band: &[usize], report: &Report) -> bool {
        let (times, tolerance) = (self.heard_by_active.get(band), report.tolerance.as_secs_f64());
        // The active gateway's votes are up to an interval old, so only fresh votes are held against it.
        let fresh = report.votes.iter().filter(|it| it.silence <= REPORT_INTERVAL);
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

    const TOLERANCE: Duration = Duration::from_millis(200);

    /// A prompt report to a leader that began at time zero, with a fresh vote for each position.
    fn report(now: Duration, positions: &[u64]) -> Report {
        let vote = |(antenna, &position)| Vote {
            antennas: antenna..antenna + 1,
            position,
            lifetime: TOLERANCE,
            ..Vote::default()
        };
        Report {
            sample_rate: 1000.0,
            tolerance: TOLERANCE,
            votes: positions.iter().enumerate().map(vote).collect(),
            echo: Some(LeaderTime { epoch: Duration::ZERO, time: now }),
            ..Report::default()
        }
    }

    #[test]
    fn only_the_live_votes_of_most_antennas_set_bounds() {
        let mut clock = ArrayClock::new(4);
        let mut read = |seconds, positions: &[u64]| {
            let now = Duration::from_secs(seconds);
            let Reply { bounds, last_agreed, .. } = clock.exchange(now, &[], &report(now, positions), 100);
            [bounds, last_agreed].map(|it| it.map(|it| (it.surely_reached, it.not_passed, it.is_agreed)))
        };
        assert_eq!(read(0, &[]), [None, None]);
        assert_eq!(read(0, &[9000, 9000]), [None, None]);
        assert_eq!(read(0, &[9000, 9000, 5000]), [Some((5000, 9000, false)), None]);
        assert_eq!(read(0, &[9000, 4020, 4010, 4000]), [Some((4010, 4020, true)); 2]);
        assert_eq!(read(2, &[9000]), [None, Some((6010, 6020, true))]);
    }

    #[test]
    fn a_clock_starts_with_the_furthest_gateways_or_else_at_the_ingested_position() {
        let mut clock = ArrayClock::new(4);
        let mut start = |seconds, position| {
            let now = Duration::from_secs(seconds);
            let reply = clock.exchange(now, &[], &Report { position, ..report(now, &[]) }, 100);
            (reply.start, reply.has_started)
        };
        assert_eq!(start(0, None), (100, false));
        assert_eq!(start(1, Some(700)), (700, true));
        assert_eq!(start(2, Some(800)), (1700, true));
    }

    #[test]
    fn a_gateway_is_deaf_although_that_of_other_channels_hears_its_antennas() {
        let (mut clock, standby) = (ArrayClock::new(2), report(Duration::ZERO, &[10, 10]));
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
                    lifetime: Duration::MAX,
                    silence: age,
                });
                let report = Report {
                    sample_rate,
                    tolerance: Duration::MAX,
                    votes: votes.into(),
                    position: Some(u64::MAX),
                    ..report(Duration::ZERO, &[])
                };
                for now in [Duration::ZERO, Duration::from_secs(1)] {
                    assert_eq!(clock.exchange(now, &[], &report, u64::MAX).at.time, now);
                }
            }
        }
    }
}
