//! Limits the frames that a node gathers from others in order to take their tasks over.
//!
//! Each such frame crosses the network once more. Where links are the limit, that makes other frames late, which would
//! be gathered in turn. So a node gathers one frame at a time, for a tenth of its time. In the whole cluster that is
//! about one frame for every ten nodes at once, and nobody has to count them.

use std::time::Duration;

use crate::Time;
use crate::token_bucket::TokenBucket;

/// The milliseconds of gathering that each second earns, and for how long they can be saved up.
const MILLISECONDS_A_SECOND: f64 = 100.0;
const BURST: Duration = Duration::from_secs(10);

pub(super) struct GatherBudget {
    milliseconds: TokenBucket,
    busy_until: Time,
}

impl GatherBudget {
    pub fn new() -> GatherBudget {
        GatherBudget { milliseconds: TokenBucket::new(MILLISECONDS_A_SECOND, BURST), busy_until: Time::ZERO }
    }

    pub fn has_room(&self, now: Time) -> bool {
        now >= self.busy_until && self.milliseconds.has_credit(now)
    }

    /// `time` is how long the frame is expected to take to come.
    pub fn spend(&mut self, now: Time, time: Duration) {
        // One wild estimate must not stop takeovers for long.
        let time = time.min(BURST / 10);
        self.busy_until = self.busy_until.max(now + time);
        self.milliseconds.spend(now, time.as_millis() as usize);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::machine::ms;

    #[test]
    fn a_node_that_finds_every_frame_late_gathers_one_at_a_time_for_a_tenth_of_its_time() {
        let (mut budget, mut starts) = (GatherBudget::new(), Vec::new());
        for now in (0..100_000).step_by(20).map(ms) {
            if budget.has_room(now) {
                budget.spend(now, ms(200));
                starts.push(now);
            }
        }
        assert_eq!(starts[..3], [0, 200, 400].map(ms));
        assert!((50..=56).contains(&starts.len()), "{} frames", starts.len());
    }
}
