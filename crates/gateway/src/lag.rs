//! What keeps an antenna that has fallen behind from being believed merely because the clock goes back to it.
//!
//! If the rest of the array is delayed, the clock follows, and a lagging clock's packets seem to come in time. So such an
//! antenna is held to the clock that found it late. Only its own timestamps can end that: they catch up with that clock,
//! or they move, and then stay level with the array, as after a stall of all senders.

use std::time::Duration;

use crate::Settings;
use crate::clock::Clock;
use crate::ledger::SIGN_REACH;
use crate::stamp::Stamp;

/// How far the digitisers' pace may be from the sample rate by our own time, as a fraction.
const MAX_DRIFT: f64 = 1e-3;

pub(crate) struct Lag {
    /// The least lead that is in time for this lane.
    pub timely_lead: f64,
    /// The lane's own lead, as of the last heap that others overtook while the clock was undisputed and had not gone back.
    lead: Option<f64>,
    heard_at: Duration,
    /// Since when its lead has been another, and level with the array's.
    level_since: Option<Duration>,
}

impl Lag {
    pub fn new(Stamp { seen, timely_lead, .. }: Stamp) -> Lag {
        Lag { timely_lead, lead: None, heard_at: seen.arrival, level_since: None }
    }

    /// Takes a packet that is behind, and further than any that came in time. Returns whether the lag is over.
    pub fn hear(&mut self, stamp: Stamp, is_passed: bool, clock: &Clock, settings: &Settings) -> bool {
        let (Stamp { seen, is_last_of_heap, .. }, rate) = (stamp, settings.rate());
        let (lead, wait) = (seen.lead(rate), rate * settings.wait.as_secs_f64());
        let elapsed = seen.arrival.saturating_sub(std::mem::replace(&mut self.heard_at, seen.arrival));
        if is_passed && clock.is_behind(seen) {
            let drift = MAX_DRIFT * rate * elapsed.as_secs_f64();
            self.timely_lead = clock.timely_lead().max(self.timely_lead - drift);
            if is_last_of_heap && !clock.is_disputed() && clock.timely_lead() >= self.timely_lead - wait {
                self.lead = Some(lead);
            }
        }
        let is_unmoved = is_last_of_heap && self.lead.is_some_and(|it| (lead - it).abs() <= wait);
        if is_passed || is_unmoved || clock.is_ahead(seen) || clock.is_disputed() {
            self.level_since = None;
        } else if is_last_of_heap {
            self.level_since.get_or_insert(seen.arrival);
        }
        self.level_since.is_some_and(|it| clock.has_counted(it + SIGN_REACH))
    }
}
