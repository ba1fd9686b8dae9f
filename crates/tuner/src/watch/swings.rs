//! Notices a level that goes up and down faster than shares could follow.

use std::collections::VecDeque;
use std::time::Duration;

use crate::numbers::apart;

/// A swing is a turn by this factor, and three in so short a time are too fast to follow.
const SWING: f64 = 1.6;
const RESTLESS_WITHIN: Duration = Duration::from_secs(15);
const RESTLESS_FOR: Duration = Duration::from_secs(9);

/// The turning points of the level.
#[derive(Clone, Debug)]
pub(super) struct Swings {
    /// The furthest that the present swing has gone, and where it began.
    reach: f64,
    from: f64,
    times: VecDeque<Duration>,
    /// The middle of the swings, while they are too fast to follow.
    pub restless: Option<f64>,
}

impl Swings {
    pub fn new(level: f64) -> Swings {
        Swings { reach: level, from: level, times: VecDeque::new(), restless: None }
    }

    pub fn follow(&mut self, now: Duration, level: f64) {
        let is_onward = self.reach != self.from && (level > self.reach) == (self.reach > self.from);
        if is_onward {
            self.reach = level;
        } else if apart(level, self.reach) > SWING {
            // Holders take work from each other within a factor either way, so the geometric mean suits both ends.
            let middle = (self.from * self.reach).sqrt();
            (self.from, self.reach) = (self.reach, level);
            self.times.push_back(now);
            self.times.retain(|&time| time + RESTLESS_WITHIN >= now);
            self.restless = match self.restless {
                Some(old) => Some(old + (middle - old) / 4.0),
                None => (self.times.len() >= 3).then_some(middle),
            };
        }
        if self.times.back().is_some_and(|&last| now > last + RESTLESS_FOR) {
            self.restless = None;
        }
    }
}
