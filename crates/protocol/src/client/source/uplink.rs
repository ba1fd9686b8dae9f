//! Tells whether a message still waits in the source's own link.
//!
//! On a full link, an offer or a request for a relay queues behind blocks for other nodes. Its node then seems late
//! or silent, but a copy for another node would only lengthen the queue.

use super::choice::STUCK_TIMEOUT;
use crate::Time;

#[derive(Default)]
pub(super) struct Uplink {
    /// When the newest message that has been answered was sent.
    passed: Time,
    /// When the last answer came.
    answered: Option<Time>,
}

impl Uplink {
    /// A node has answered a message that was `sent` then.
    pub fn note_answer(&mut self, now: Time, sent: Time) {
        (self.passed, self.answered) = (self.passed.max(sent), Some(now));
    }

    pub fn is_moving(&self, now: Time) -> bool {
        self.answered.is_some_and(|answered| now < answered + STUCK_TIMEOUT)
    }

    /// Whether a message that was sent later than this has been answered.
    pub fn has_passed(&self, sent: Time) -> bool {
        self.passed > sent
    }
}
