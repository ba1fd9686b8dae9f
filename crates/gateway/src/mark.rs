//! A position that takes effect after a delay.

use std::collections::VecDeque;
use std::time::Duration;

/// Steps are rounded up to this fraction of the delay, which bounds their number.
const STEPS_PER_DELAY: u32 = 64;

/// A watermark that only rises. A position is *due* once the mark passed it at least `delay` ago.
pub(crate) struct Mark {
    delay: Duration,
    /// The positions that are not due yet, each with the time at which it will be. Both rise.
    steps: VecDeque<(Duration, u64)>,
    due: u64,
}

impl Mark {
    pub fn new(delay: Duration, position: u64) -> Mark {
        Mark { delay, steps: VecDeque::new(), due: position }
    }

    pub fn position(&self) -> u64 {
        self.steps.back().map_or(self.due, |step| step.1)
    }

    pub fn due(&self) -> u64 {
        self.due
    }

    /// Whether the mark has stood still for the whole delay.
    pub fn is_resting(&self) -> bool {
        self.steps.is_empty()
    }

    pub fn raise(&mut self, now: Duration, position: u64) {
        if position > self.position() {
            match self.steps.back_mut().filter(|step| step.0 >= now + self.delay) {
                Some(step) => step.1 = position,
                None => self.steps.push_back((now + self.delay + self.delay / STEPS_PER_DELAY, position)),
            }
        }
    }

    pub fn advance(&mut self, now: Duration) {
        self.advance_up_to(now, u64::MAX);
    }

    /// No position beyond `limit` becomes due.
    pub fn advance_up_to(&mut self, now: Duration, limit: u64) {
        while let Some((_, position)) = self.steps.pop_front_if(|step| step.0 <= now && step.1 <= limit) {
            self.due = position;
        }
    }

    /// Makes `position` due at once, and forgets what is not due yet.
    pub fn rest_at(&mut self, position: u64) {
        self.due = self.due.max(position);
        self.steps.clear();
    }
}
