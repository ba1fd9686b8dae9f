//! Limits the frames that a node gathers from others in order to take their tasks over.
//!
//! Each such frame crosses the network once more. Where links are the limit, that makes other frames late, which would
//! be gathered in turn. So a node gathers for a sixteenth of its time, by the clock. That is many frames on idle links,
//! and few on full ones, where each takes long. Nobody has to count them, or to know how quick a link is.
//!
//! Only the time in which blocks come counts. To wait for a holder that is slow or paused costs the links nothing.

use std::time::Duration;

use crate::Time;
use crate::estimate::SLACK;
use crate::token_bucket::TokenBucket;

/// The part of its time for which a node may gather.
const SHARE: f64 = 1.0 / 16.0;
/// For how long that can be saved up.
const BURST: Duration = Duration::from_secs(32);

pub(super) struct GatherBudget {
    microseconds: TokenBucket,
    charged: Time,
}

impl GatherBudget {
    pub fn new() -> GatherBudget {
        GatherBudget { microseconds: TokenBucket::new(SHARE * 1e6, BURST), charged: Time::ZERO }
    }

    pub fn has_room(&self, now: Time) -> bool {
        self.microseconds.has_credit(now)
    }

    /// Blocks of so many frames have come since the last call. Call with every tick.
    pub fn charge(&mut self, now: Time, frames: usize) {
        let elapsed = now - std::mem::replace(&mut self.charged, now);
        // A longer time between ticks was a pause of our own.
        self.microseconds.spend(now, frames * elapsed.min(SLACK).as_micros() as usize);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::machine::ms;

    /// When a node that finds every frame late begins to gather one, if each takes so many milliseconds.
    fn starts(millis: u64) -> Vec<Time> {
        let (mut budget, mut starts) = (GatherBudget::new(), Vec::<Time>::new());
        for now in (0..144_000).step_by(20).map(ms) {
            let end = starts.last().map(|&start| start + ms(millis));
            budget.charge(now, usize::from(Some(now) <= end));
            starts.extend((Some(now) >= end && budget.has_room(now)).then_some(now));
        }
        starts
    }

    #[test]
    fn a_node_that_finds_every_frame_late_gathers_for_a_small_part_of_its_time() {
        let (quick, slow) = (starts(200), starts(1000));
        assert_eq!(quick[..3], [0, 200, 400].map(ms));
        assert!((50..=56).contains(&quick.len()), "{} frames", quick.len());
        assert!(slow.len() < quick.len() / 4, "{} frames", slow.len());
    }
}
