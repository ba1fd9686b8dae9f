//! How far the stream has got, and how fast it moves, from what sources and consumers report.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use retune_graph::Position;

use super::frontier::Frontier;
use super::loan::Loan;
use super::savers::Savers;
use super::trail::Trail;
use crate::Time;
use crate::model::block::SourceId;
use crate::settings::{PROBATION_TIMEOUT, THROUGHPUT_WINDOW};

const MAX_ARRIVALS: usize = 4096;

/// The positions and rates of one run. Other parts can only read it.
#[derive(Default)]
pub struct Flow {
    pub acknowledged: BTreeMap<SourceId, u64>,
    /// The first frame that no source has begun to send.
    pub next_frame: u64,
    pub frontier: Frontier,
    /// How far the quickest source's input has reached a node, and how far all sources' is acknowledged.
    pub stored: Gauge,
    pub ingress: Gauge,
    pub delivery: Gauge,
    /// How far the quickest shard with state has got.
    pub state: Gauge,
    pub trail: Trail,
    pub arrivals: Arrivals,
    pub loan: Loan,
    pub savers: Savers,
}

impl Flow {
    pub fn is_moving(&self) -> bool {
        self.ingress.rate() > 0.0 || self.delivery.rate() > 0.0
    }

    /// Whether it is moving, or only between two frames that are seconds apart.
    pub fn is_live(&self, now: Time) -> bool {
        self.is_moving() || self.arrivals.lull(now) < 2 * self.arrivals.interval().min(PROBATION_TIMEOUT)
    }
}

/// When input was acknowledged, from the floor on, and how far apart the last two times were.
#[derive(Default)]
pub struct Arrivals(VecDeque<(Time, Position)>, Duration);

impl Arrivals {
    pub fn record(&mut self, now: Time, ingested: Position, floor: Position) {
        if self.0.back().is_none_or(|&(_, last)| ingested > last) {
            self.1 = self.lull(now);
            self.0.push_back((now, ingested));
        }
        while self.0.len() > 1 && self.0[0].1 <= floor {
            self.0.pop_front();
        }
        if self.0.len() > MAX_ARRIVALS {
            // The older half loses detail, as an error matters less in a longer delay.
            let older: Vec<_> = self.0.drain(..MAX_ARRIVALS / 2).collect();
            older.chunks_exact(2).rev().for_each(|pair| self.0.push_front((pair[0].0, pair[1].1)));
        }
    }

    /// How long the input at `position` has been there. Zero if it has yet to come.
    pub fn age(&self, now: Time, position: Position) -> Duration {
        let first_beyond = self.0.get(self.0.partition_point(|&(_, ingested)| ingested <= position));
        first_beyond.map_or(Duration::ZERO, |&(when, _)| now - when)
    }

    pub fn interval(&self) -> Duration {
        self.1
    }

    /// How long no input has come.
    pub fn lull(&self, now: Time) -> Duration {
        self.0.back().map_or(Duration::ZERO, |&(when, _)| now - when)
    }
}

/// A position that rises, and its recent rate.
#[derive(Clone, Default)]
pub struct Gauge {
    samples: VecDeque<(Time, Position)>,
}

impl Gauge {
    pub fn record(&mut self, now: Time, position: Position) {
        let position = position.max(self.position());
        self.samples.push_back((now, position));
        while self.samples.front().is_some_and(|&(then, _)| then + THROUGHPUT_WINDOW < now) {
            self.samples.pop_front();
        }
    }

    pub fn position(&self) -> Position {
        self.samples.back().map_or(Position(0), |&(_, position)| position)
    }

    /// Positions a second.
    pub fn rate(&self) -> f64 {
        let (Some(&(first_time, first)), Some(&(last_time, last))) =
            (self.samples.front(), self.samples.back())
        else {
            return 0.0;
        };
        (last.0 - first.0) as f64 / (last_time - first_time).max(THROUGHPUT_WINDOW / 2).as_secs_f64()
    }

    /// The positions that pass in `time` at this rate.
    pub fn over(&self, time: Duration) -> u64 {
        (self.rate() * time.as_secs_f64()) as u64
    }

    /// How far it goes in this time at its [pace](Gauge::pace). A position that a refusal names must go by this.
    pub fn at_pace(&self, time: Duration) -> u64 {
        (self.pace() * time.as_secs_f64()) as u64
    }

    /// The rate since it began to move. Just after a rest, [`Gauge::rate`] counts the rest too, and is far lower.
    fn pace(&self) -> f64 {
        let (Some(&(_, first)), Some(&(now, last))) = (self.samples.front(), self.samples.back()) else {
            return 0.0;
        };
        let (began, _) = self.samples[self.samples.partition_point(|&(_, position)| position == first) - 1];
        (last.0 - first.0) as f64 / (now - began).max(THROUGHPUT_WINDOW / 8).as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::machine::ms;

    #[test]
    fn the_pace_leaves_out_a_rest_and_is_zero_in_one() {
        let mut gauge = Gauge::default();
        let mut pace_after = |times: std::ops::Range<u64>| {
            times.step_by(50).for_each(|now| gauge.record(ms(now), Position(now.clamp(5000, 9000))));
            gauge.pace().round()
        };
        assert_eq!(
            [0..5000, 5000..5501, 5550..9000, 9000..12_000].map(&mut pace_after),
            [0.0, 1e3, 1e3, 0.0]
        );
    }

    #[test]
    fn a_stream_of_rare_frames_is_live_between_them() {
        let mut flow = Flow::default();
        (1..4).for_each(|frame| flow.arrivals.record(ms(5000 * frame), Position(frame), Position(0)));
        assert!(!flow.is_moving());
        assert_eq!([19_900, 25_100].map(|now| flow.is_live(ms(now))), [true, false]);
    }

    #[test]
    fn a_day_of_backlog_takes_bounded_memory_and_never_looks_younger_than_it_is() {
        let (mut arrivals, day) = (Arrivals::default(), 86_400);
        (1..=day).for_each(|second| arrivals.record(ms(1000 * second), Position(second), Position(0)));
        let age = |position| arrivals.age(ms(1000 * day), Position(position)).as_secs();
        assert!(arrivals.0.len() <= MAX_ARRIVALS);
        assert_eq!([age(0), age(day - 11), age(day)], [day - 1, 10, 0]);
        assert!((0..day).all(|position| age(position) >= day - position - 1));
    }
}
