//! Times the input that is kept for best-effort consumers, after the other subscriptions have confirmed its output.
//!
//! A rate will not do for that. It falls to zero when input pauses or ends, and a new leader has none.

use std::collections::VecDeque;
use std::time::Duration;

use retune_graph::Position;

use crate::Time;
use crate::machine::ms;
use crate::settings::CONTACT_TIMEOUT;

/// Five seconds are promised. The rest is for the consumer's confirmation to arrive.
const LOAN_TIME: Duration = ms(6000);

#[derive(Default)]
pub struct Loan {
    /// How far the other subscriptions had confirmed at each time, back to [`LOAN_TIME`] ago.
    steps: VecDeque<(Time, Position)>,
    /// Whether the steps begin in mid-stream, because the leader is new or was held up.
    has_gap: bool,
}

impl Loan {
    /// Call with each tick.
    pub fn record(&mut self, now: Time, confirmed: Position, ingested: Position) {
        if self.steps.back().is_none_or(|&(last, _)| now > last + CONTACT_TIMEOUT / 2) {
            *self = Loan { steps: VecDeque::new(), has_gap: ingested > Position(0) };
        }
        self.steps.push_back((now, confirmed));
        while self.steps.get(1).is_some_and(|&(then, _)| now >= then + LOAN_TIME) {
            self.steps.pop_front();
            self.has_gap = false;
        }
    }

    /// The position from which input is still lent.
    pub fn start(&self, now: Time) -> Position {
        self.steps.front().filter(|&&(then, _)| now >= then + LOAN_TIME).map_or(Position(0), |&(_, at)| at)
    }

    /// Whether a consumer that the leader has not heard may be reading all the same.
    pub fn covers_the_unheard(&self) -> bool {
        self.has_gap
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loan_lasts_its_time_after_the_stream_has_stopped_or_the_leader_was_held_up() {
        let mut loan = Loan::default();
        let mut after = |times: std::ops::RangeInclusive<u64>| {
            let at = |now: u64| Position(now.min(10_000));
            times.clone().step_by(50).for_each(|now| loan.record(ms(now), at(now), at(now)));
            (loan.start(ms(*times.end())).0, loan.covers_the_unheard())
        };
        assert_eq!([0..=5000, 5050..=13_000].map(&mut after), [(0, false), (7000, false)]);
        assert_eq!([15_000..=20_000, 20_050..=22_000].map(&mut after), [(0, true), (10_000, false)]);
    }
}
