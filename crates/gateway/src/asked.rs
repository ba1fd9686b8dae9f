//! How far the standbys have had a chance to fill the holes.
//!
//! Packets carry the time of their arrival, so after a pause their holes are due at once, before any standby has been
//! asked. This counts only the time in which the gateway has served its links. It never depends on an answer.

use std::time::Duration;

use crate::REPORT_INTERVAL;
use crate::mark::Mark;

pub(crate) struct Asked {
    mark: Mark,
    served: Duration,
    last_turn: Duration,
}

impl Asked {
    pub fn new(wait: Duration, now: Duration, due: u64) -> Asked {
        Asked {
            mark: Mark::new(wait.saturating_sub(REPORT_INTERVAL), due),
            served: Duration::ZERO,
            last_turn: now,
        }
    }

    /// Notes that the links have been served, with the holes before `position`.
    pub fn note_turn(&mut self, now: Duration, position: u64) {
        self.served += now.saturating_sub(self.last_turn).min(REPORT_INTERVAL);
        self.last_turn = now;
        self.mark.raise(self.served, position);
        self.mark.advance(self.served);
    }

    pub fn position(&self) -> u64 {
        self.mark.due()
    }
}
