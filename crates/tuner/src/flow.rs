//! How fast the stream comes and goes, and whether the plan is what holds it back.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Situation;
use crate::model::LARGE_CHANGE;
use crate::numbers::{apart, since};

/// Rates are taken over at least this long, which is longer than nearly any pause.
pub(crate) const WINDOW: Duration = Duration::from_secs(4);
/// A long integration delivers in rare steps, so the window grows until it holds this many of them.
const MIN_STEPS: u64 = 4;
/// It grows no further than this, or a stream that has stopped would never be seen to.
const MAX_WINDOW: Duration = Duration::from_secs(60);
/// Output is behind when it trails input by this many seconds beyond what its work takes.
const BEHIND_SECONDS: f64 = 0.8;
/// It slips when it trails by this many. That is a little more than the age of reports can explain.
const SLIPPING_SECONDS: f64 = 0.35;

/// The least time over which a pace is measured.
const PACE_TIME: Duration = Duration::from_secs(3);
/// A backlog shrinks if output is faster than input by this factor. Less can be the age of reports.
const GAINING: f64 = 1.05;

/// What the plan delivered while consumers waited behind a backlog, which is all that it can do.
#[derive(Clone, Copy)]
pub(crate) struct Pace {
    pub rate: f64,
    /// Whether output came evenly. If not, a pause may be to blame, and not the plan.
    pub is_steady: bool,
    /// Whether it has come evenly for a whole [`WINDOW`], and has not gained on the backlog.
    pub is_falling_behind: bool,
}

/// A sliding window over the stream's progress. Rates are positions a second.
#[derive(Clone, Default)]
pub(crate) struct Flow {
    marks: VecDeque<Mark>,
    /// By how much delivery last moved.
    step: u64,
}

#[derive(Clone)]
struct Mark {
    time: Duration,
    ingested: u64,
    delivered: u64,
    wanted: bool,
}

impl Flow {
    pub fn record(&mut self, at: &Situation) {
        let Situation { now, ingested, delivered, wanted, .. } = *at;
        if let Some(last) = self.marks.back().filter(|last| delivered > last.delivered) {
            self.step = delivered - last.delivered;
        }
        self.marks.push_back(Mark { time: now, ingested, delivered, wanted });
        let is_enough = |from: &Mark| {
            let has_steps = delivered.saturating_sub(from.delivered) / MIN_STEPS >= self.step;
            now >= from.time + if has_steps { WINDOW } else { MAX_WINDOW }
        };
        while self.marks.get(1).is_some_and(is_enough) {
            self.marks.pop_front();
        }
    }

    pub fn ingest(&self) -> f64 {
        self.rate(|mark| mark.ingested)
    }

    pub fn delivery(&self) -> f64 {
        self.rate(|mark| mark.delivered)
    }

    /// The same over the last second only.
    pub fn recent_delivery(&self) -> f64 {
        let Some(last) = self.marks.back() else { return 0.0 };
        let first = self.marks.iter().rfind(|mark| since(last.time, mark.time) >= 1.0);
        first.map_or(f64::INFINITY, |it| {
            last.delivered.saturating_sub(it.delivered) as f64 / since(last.time, it.time)
        })
    }

    /// While a backlog is cleared, more goes out than comes in.
    pub fn demand(&self) -> f64 {
        self.ingest().max(self.delivery())
    }

    /// Whether consumers have waited behind a backlog throughout, so that [`Flow::delivery`] is all that the plan can
    /// do. `transit` is the seconds that a unit takes to pass through the plan.
    pub fn is_behind(&self, transit: f64) -> bool {
        self.has_lagged(WINDOW, BEHIND_SECONDS + transit)
    }

    /// Whether consumers wait behind a backlog just now.
    pub fn is_lagging(&self, transit: f64) -> bool {
        self.has_lagged(Duration::ZERO, BEHIND_SECONDS + transit)
    }

    /// Whether a backlog has at least begun to form.
    pub fn is_slipping(&self, transit: f64) -> bool {
        self.has_lagged(Duration::ZERO, SLIPPING_SECONDS + transit)
    }

    /// From `start` on, unless that is too short a time to tell. The backlog is of input that has come whole, so a source
    /// that is late adds nothing to it.
    pub fn pace(&self, start: Duration, transit: f64) -> Option<Pace> {
        let marks = Vec::from_iter(self.marks.iter().filter(|mark| mark.time >= start));
        let (first, middle, last) = (*marks.first()?, marks[marks.len() / 2], *marks.last()?);
        let (time, delivered) = (last.time - first.time, last.delivered.saturating_sub(first.delivered));
        if time < PACE_TIME
            || delivered / MIN_STEPS < self.step.max(1)
            || !self.has_lagged(time, SLIPPING_SECONDS + transit)
        {
            return None;
        }
        let rate = |from: &Mark, to: &Mark| {
            to.delivered.saturating_sub(from.delivered) as f64 / since(to.time, from.time)
        };
        let rests = marks.chunk_by(|a, b| a.delivered == b.delivered);
        let longest_rest = rests.map(|rest| rest[rest.len() - 1].time - rest[0].time).max()?;
        let is_steady = longest_rest < time / MIN_STEPS as u32
            && apart(rate(first, middle), rate(middle, last)) < LARGE_CHANGE;
        let is_gaining = delivered as f64 > GAINING * last.ingested.saturating_sub(first.ingested) as f64;
        let is_falling_behind = is_steady && !is_gaining && time >= WINDOW;
        Some(Pace { rate: rate(first, last), is_steady, is_falling_behind })
    }

    fn has_lagged(&self, time: Duration, seconds: f64) -> bool {
        let (usual, Some(newest)) = (self.demand() * seconds, self.marks.back()) else {
            return false;
        };
        let mut recent = self.marks.iter().filter(|mark| mark.time + time >= newest.time);
        recent.all(|mark| mark.wanted && mark.ingested.saturating_sub(mark.delivered) as f64 > usual)
    }

    fn rate(&self, position: impl Fn(&Mark) -> u64) -> f64 {
        let (Some(first), Some(last)) = (self.marks.front(), self.marks.back()) else { return 0.0 };
        position(last).saturating_sub(position(first)) as f64 / since(last.time, first.time).max(1.0)
    }
}
