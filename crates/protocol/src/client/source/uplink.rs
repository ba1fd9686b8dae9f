//! Tells whether the source's own link is full, and whether a message still waits in it.
//!
//! On a full link, an offer or a request for a relay queues behind blocks for other nodes. Its node then seems late
//! or silent, but a copy for another node would only lengthen the queue.

use std::time::Duration;

use super::choice::STUCK_TIMEOUT;
use super::home_use::HOME_TIMEOUT;
use crate::Time;
use crate::machine::ms;

/// A link counts as tight for this long after the source has caught up. Otherwise second copies would keep it full.
const TIGHT_MEMORY: Duration = ms(10_000);
/// A node that takes a block more slowly than this, in bytes a second, is not waited for although its bytes move.
const MIN_RATE: f64 = 1e6;

/// For how long a block of `len` bytes is waited for while it is seen to arrive.
pub(super) fn longest_crossing(len: usize) -> Duration {
    Duration::from_secs_f64(len as f64 / MIN_RATE)
}

#[derive(Default)]
pub(super) struct Uplink {
    /// When the newest message that has been answered was sent.
    passed: Time,
    /// When the last answer came.
    answered: Option<Time>,
    tight_until: Time,
}

impl Uplink {
    /// A node has answered a message that was `sent` then.
    pub fn note_answer(&mut self, now: Time, sent: Time) {
        (self.passed, self.answered) = (self.passed.max(sent), Some(now));
    }

    /// The oldest block has waited `since` then. The wait for a deal counts, because frames are dealt only as fast as
    /// the link carries them.
    pub fn note_wait(&mut self, now: Time, since: Time) {
        if now >= since + HOME_TIMEOUT {
            self.tight_until = now + TIGHT_MEMORY;
        }
    }

    /// Whether the link may be unable to carry two copies.
    pub fn is_tight(&self, now: Time) -> bool {
        now < self.tight_until
    }

    pub fn is_moving(&self, now: Time) -> bool {
        self.answered.is_some_and(|answered| now < answered + STUCK_TIMEOUT)
    }

    /// Whether a message that was sent later than this has been answered.
    pub fn has_passed(&self, sent: Time) -> bool {
        self.passed > sent
    }
}
