//! How fast the stream comes and goes, and whether the cluster is what holds it back.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Situation;
use crate::numbers::since;

const WINDOW: Duration = Duration::from_secs(4);
/// Output that trails input by this many seconds beyond what its work takes, for a whole window, shows the cluster's limit.
const BEHIND_SECONDS: f64 = 0.8;

/// Rates are positions a second.
#[derive(Default)]
pub(crate) struct Flow {
    marks: VecDeque<Mark>,
}

struct Mark {
    time: Duration,
    ingested: u64,
    delivered: u64,
    wanted: bool,
}

impl Mark {
    fn backlog(&self) -> f64 {
        self.ingested.saturating_sub(self.delivered) as f64
    }
}

impl Flow {
    pub fn record(&mut self, at: &Situation) {
        self.marks.push_back(Mark {
            time: at.now,
            ingested: at.ingested,
            delivered: at.delivered,
            wanted: at.wanted,
        });
        while self.marks.get(1).is_some_and(|second| second.time + WINDOW <= at.now) {
            self.marks.pop_front();
        }
    }

    pub fn delivery(&self) -> f64 {
        self.rate(|mark| mark.delivered)
    }

    pub fn demand(&self) -> f64 {
        self.rate(|mark| mark.ingested).max(self.delivery())
    }

    /// Seconds by which output trails input just now.
    pub fn lag(&self) -> f64 {
        self.marks.back().map_or(0.0, Mark::backlog) / self.demand().max(1.0)
    }

    /// Whether [`Flow::delivery`] is the most that the present plan can do.
    pub fn is_flat_out(&self, transit: f64) -> bool {
        let least = self.demand() * (BEHIND_SECONDS + transit);
        let is_behind = |mark: &Mark| mark.wanted && mark.backlog() > least;
        self.delivery() > 0.0 && self.marks.iter().all(is_behind)
    }

    fn rate(&self, position: impl Fn(&Mark) -> u64) -> f64 {
        let (Some(first), Some(last)) = (self.marks.front(), self.marks.back()) else { return 0.0 };
        position(last).saturating_sub(position(first)) as f64 / since(last.time, first.time).max(1.0)
    }
}
