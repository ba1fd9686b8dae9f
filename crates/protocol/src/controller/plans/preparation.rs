//! Decides how long a proposed plan waits for nodes that have not prepared for it.
//!
//! Stragglers are left out, and the plan is placed again on the rest. But all must then prepare again, and in a large
//! or overloaded cluster others are late each time. So both the wait and the number of rounds are bounded.

use std::time::Duration;

use crate::machine::ms;
use crate::settings::RETRY_INTERVAL;
use crate::wire::request::RequestError;
use crate::{Epoch, Time};

/// How long the last nodes get to prepare, once half have. Those for the first plan must fetch the tables.
const MIN_TIMEOUT: Duration = ms(3000);
const MAX_TIMEOUT: Duration = ms(20_000);
/// With large tables they get this many times what the first half took, since a busy node builds kernels at a sixth
/// of an idle one's speed. Leaving it out for that would overload the rest.
const BUSY_BUILD_FACTOR: u32 = 5;
/// After so many proposals of one switch, stragglers stay in the plan. Others stand in for them, as for any slow node.
const MAX_ROUNDS: u32 = 3;
/// Time for two attempts at a switch to run out. The third is the last.
const ATTEMPTS_TIMEOUT: Duration = ms(50_000);

/// The last switch that was dropped for nodes that it needed, and that never got ready.
pub(in crate::controller) struct Unprepared {
    /// The epoch with which it began.
    pub attempt: Epoch,
    pub at: Time,
    pub why: RequestError,
}

impl Unprepared {
    /// Whether a switch that begins now is likely to be its next attempt.
    pub fn is_recent(&self, now: Time) -> bool {
        now < self.at + MIN_TIMEOUT
    }

    /// A switch that was dropped is begun again. This ends that for a request that was made at `since`, if its own
    /// attempts have been timing out. One that has only waited behind them may need none of those nodes.
    pub fn check(&self, last_attempt: Option<Epoch>, since: Time) -> Result<(), RequestError> {
        let is_last = last_attempt == Some(self.attempt) && self.at >= since + ATTEMPTS_TIMEOUT;
        if is_last { Err(self.why.clone()) } else { Ok(()) }
    }
}

/// The nodes of a proposed plan, counted by how far they are.
#[derive(Clone, Copy, Default)]
pub(in crate::controller) struct Readiness {
    pub ready: usize,
    /// They are heard from, and still at work.
    pub late: usize,
    /// They are not heard from, but that may not be their fault: the leader is new, or doubts itself.
    pub undecided: usize,
    pub gone: usize,
}

#[derive(Debug, PartialEq)]
pub(in crate::controller) enum Step {
    Wait,
    Commit,
    LeaveOutStragglers,
}

pub(in crate::controller) struct Preparation {
    /// Whether stragglers get all the time that there is: for the first plan, and once an attempt has failed without them.
    needs_all: bool,
    round: u32,
    proposed_at: Time,
    half_ready: Option<Time>,
    /// When the plan may next be placed again on fewer nodes.
    next_placing: Time,
}

impl Preparation {
    /// `earlier` is that of the proposal which this one replaces, if it replaces one.
    pub fn new(now: Time, needs_all: bool, earlier: Option<&Preparation>) -> Preparation {
        let round = earlier.map_or(1, |earlier| earlier.round + 1);
        Preparation { needs_all, round, proposed_at: now, half_ready: None, next_placing: now }
    }

    pub fn proposed_at(&self) -> Time {
        self.proposed_at
    }

    /// Whether nodes that cannot be done without have had all the time that they get.
    pub fn has_timed_out(&self, now: Time) -> bool {
        now >= self.proposed_at + MAX_TIMEOUT
    }

    pub fn next_step(&mut self, now: Time, Readiness { ready, late, undecided, gone }: Readiness) -> Step {
        let expected = late + undecided;
        if expected + gone == 0 {
            return Step::Commit;
        }
        // A node that has yet to find a new leader is not slow, and must not be left out as if it were.
        if undecided > 0 && !self.has_timed_out(now) {
            return Step::Wait;
        }
        self.half_ready = self.half_ready.or((ready >= expected).then_some(now));
        let has_waited = |since| undecided > 0 || now > since + self.patience(since);
        let is_over = expected == 0 || self.half_ready.is_some_and(has_waited);
        if is_over && self.round >= MAX_ROUNDS && ready > expected + gone {
            Step::Commit
        } else if is_over && now >= self.next_placing {
            Step::LeaveOutStragglers
        } else {
            Step::Wait
        }
    }

    pub fn began_placing(&mut self, now: Time) {
        self.next_placing = now + RETRY_INTERVAL;
    }

    fn patience(&self, half_ready: Time) -> Duration {
        let scaled = (half_ready - self.proposed_at) * BUSY_BUILD_FACTOR;
        if self.needs_all { MAX_TIMEOUT } else { scaled.clamp(MIN_TIMEOUT, MAX_TIMEOUT) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second in which a switch is committed, if the nodes answer each of its proposals like this.
    fn committed(readiness: impl Fn(u32) -> Readiness) -> Option<u64> {
        let mut preparation = Preparation::new(Time::ZERO, false, None);
        (0..600).find(|second| {
            let now = ms(1000 * second);
            let step = preparation.next_step(now, readiness(preparation.round));
            if step == Step::LeaveOutStragglers {
                preparation = Preparation::new(now, false, Some(&preparation));
            }
            step == Step::Commit
        })
    }

    #[test]
    fn a_switch_is_committed_although_every_round_has_new_stragglers() {
        assert_eq!(committed(|_| Readiness { ready: 990, late: 10, ..Readiness::default() }), Some(18));
        assert_eq!(committed(|_| Readiness { ready: 999, gone: 1, ..Readiness::default() }), Some(2));
    }

    #[test]
    fn nodes_about_which_the_detector_stays_undecided_are_left_out_in_the_end() {
        let one_is_silent =
            |round| Readiness { ready: 999, undecided: usize::from(round == 1), ..Readiness::default() };
        assert_eq!(committed(one_is_silent), Some(21));
    }

    #[test]
    fn a_request_is_refused_only_for_attempts_of_its_own() {
        let dropped = Unprepared { attempt: Epoch(7), at: ms(60_000), why: "never got ready".into() };
        assert!(
            dropped.check(Some(Epoch(7)), Time::ZERO).is_err()
                && dropped.check(Some(Epoch(7)), ms(40_000)).is_ok()
        );
        assert!(dropped.check(None, Time::ZERO).is_ok() && dropped.check(Some(Epoch(6)), Time::ZERO).is_ok());
    }

    #[test]
    fn a_plan_is_never_committed_for_a_minority_of_its_nodes() {
        assert_eq!(committed(|_| Readiness { ready: 2, gone: 3, ..Readiness::default() }), None);
    }
}
