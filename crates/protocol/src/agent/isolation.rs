//! Notices when it is this process that is cut off, and not its peers.
//!
//! To turn to ever more nodes is then of no use, and does harm once the network returns: every link that was tried must
//! be dialled again, and a source's backlog lands on whichever nodes answer first, from where repair must move it all.

use std::time::Duration;

use crate::Time;
use crate::machine::ms;

/// It is cut off once so many pings in a row have gone unanswered, and no peer has said anything for so long.
const MIN_UNANSWERED: u32 = 8;
const MIN_SILENCE: Duration = ms(500);
/// After that, links come back one by one. This is time for each to be given up and dialled again.
const RETURN_TIME: Duration = ms(5000);

#[derive(Default)]
pub(super) struct Isolation {
    heard: Time,
    unanswered: u32,
    returning_until: Time,
}

impl Isolation {
    pub fn note_unanswered(&mut self) {
        self.unanswered = self.unanswered.saturating_add(1);
    }

    pub fn note_heard(&mut self, now: Time) {
        if self.is_cut_off(now) {
            self.returning_until = now + RETURN_TIME;
        }
        (self.heard, self.unanswered) = (now, 0);
    }

    pub fn is_cut_off(&self, now: Time) -> bool {
        self.unanswered >= MIN_UNANSWERED && now >= self.heard + MIN_SILENCE
    }

    pub fn is_returning(&self, now: Time) -> bool {
        now < self.returning_until
    }
}
