//! How far the stream has got, and how fast it moves, from what sources and consumers report.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use retune_graph::Position;

use crate::Time;
use crate::block::SourceId;
use crate::machine::ms;

const RATE_OVER: Duration = ms(2000);
/// A stream that has not moved for this long is at rest.
const AT_REST: Duration = ms(3000);

#[derive(Default)]
pub(super) struct Flow {
    pub acknowledged: BTreeMap<SourceId, u64>,
    /// The first frame that no source has begun to send.
    pub next_frame: u64,
    pub ingress: Gauge,
    pub delivery: Gauge,
    pub trail: Trail,
}

/// A position that rises, and its recent rate.
#[derive(Default)]
pub(super) struct Gauge {
    samples: VecDeque<(Time, Position)>,
    /// When the present spell of movement began, and when it last moved.
    moving: Option<(Time, Time)>,
}

impl Gauge {
    pub fn record(&mut self, now: Time, position: Position) {
        let position = position.max(self.position());
        self.moving = self.moving.filter(|&(_, last)| now < last + AT_REST);
        match self.samples.back() {
            // The first reading is a jump from nothing, which is not movement.
            Some(&(then, last)) if position > last => {
                self.moving = Some((self.moving.map_or(then, |spell| spell.0), now))
            }
            _ => {}
        }
        self.samples.push_back((now, position));
        while self.samples.front().is_some_and(|&(then, _)| then + RATE_OVER < now) {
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
        (last.0 - first.0) as f64 / (last_time - first_time).max(RATE_OVER / 2).as_secs_f64()
    }

    /// The positions that pass in `time` at this rate.
    pub fn over(&self, time: Duration) -> u64 {
        (self.rate() * time.as_secs_f64()) as u64
    }

    pub fn moving_for(&self) -> Duration {
        self.moving.map_or(Duration::ZERO, |(began, last)| last - began)
    }
}

/// When ingress reached each position. Unlike a gauge it looks far back, and a pause does not wear it away.
#[derive(Default)]
pub(super) struct Trail {
    steps: VecDeque<(Time, Position)>,
}

impl Trail {
    /// Remembers as much as `span` before the last step.
    pub fn record(&mut self, now: Time, position: Position, span: Duration) {
        if self.steps.back().is_none_or(|&(_, last)| position > last) {
            self.steps.push_back((now, position));
            while self.steps.get(1).is_some_and(|&(then, _)| then + span <= now) {
                self.steps.pop_front();
            }
        }
    }

    /// Where it stood so long before its last step, unless that was before this leader's time.
    pub fn back(&self, time: Duration) -> Option<Position> {
        let moment = self.steps.back()?.0.checked_sub(time)?;
        Some(self.steps[self.steps.partition_point(|&(then, _)| then <= moment).checked_sub(1)?].1)
    }
}
