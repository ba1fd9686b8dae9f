//! When a standby takes over from the active gateway.
//!
//! A wrong decision costs only time: taking over fences the other gateway and adopts all that it stored, and the
//! other then stands by with all that it had not had acknowledged. No zeros are sent where it holds samples.

use std::time::Duration;

use super::pool::Comparison;

pub(super) const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// A source reports to the controller every 100 to 200 ms.
pub(super) const SILENCE_TIMEOUT: Duration = Duration::from_millis(300);
/// How long the acknowledged position must stand still first, if the active gateway is silent.
const MIN_STALL: Duration = Duration::from_millis(200);
/// The same if it still reports, and so is cut off from the digitisers or the nodes. Its wait for late heaps is added.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_millis(400);
/// That timeout doubles each time a gateway is deposed, so that two of them cannot keep interrupting each other.
const MAX_DOUBLINGS: u32 = 5;
/// The doubling is forgotten after standing by for this long.
const CALM_PERIOD: Duration = Duration::from_secs(30);
/// A standby that hears more than the active gateway may be unable to reach the nodes. After each takeover in a row
/// that never got as far as writing, it leaves a gateway that makes progress alone for longer.
const BACKOFF_SECONDS: [u64; 5] = [0, 1, 4, 16, 64];

/// What one probe of the controller showed, beside what the standby has itself.
#[derive(Clone, Copy)]
pub(super) struct Observation {
    /// The position before which both samples and flags are acknowledged.
    pub acknowledged: u64,
    pub is_active_silent: bool,
    /// Whether a sound gateway could store more now.
    pub can_store: bool,
    /// Whether the standby has anything that the cluster lacks, and whether any of that was really heard.
    pub is_ahead: bool,
    pub has_real_samples: bool,
    pub comparison: Comparison,
}

#[derive(Default)]
pub(super) struct Standby {
    wait: Duration,
    doublings: u32,
    failed_takeovers: usize,
    acknowledged: u64,
    /// For how long the acknowledged position has stood still, and how much of that with nothing else to blame.
    stalled: Duration,
    blamed: Duration,
    /// For how long we have heard digitisers, and the active gateway has heard none.
    deaf: Duration,
    watched: Duration,
}

impl Standby {
    /// `wait` is how long a gateway waits for late heaps.
    pub fn new(wait: Duration) -> Standby {
        Standby { wait, ..Standby::default() }
    }

    /// `had_opened` says whether it had got as far as opening its sources.
    pub fn deposed(&mut self, had_opened: bool) {
        self.failed_takeovers =
            if had_opened { 0 } else { (self.failed_takeovers + 1).min(BACKOFF_SECONDS.len() - 1) };
        self.doublings = (self.doublings + 1).min(MAX_DOUBLINGS);
        (self.stalled, self.blamed, self.deaf, self.watched) = Default::default();
    }

    /// `elapsed` is the time since the last observation.
    pub fn should_take_over(&mut self, elapsed: Duration, seen: Observation) -> bool {
        // After a long gap it was the controller or this process that stood still, which says nothing of the other.
        let elapsed = elapsed.min(2 * PROBE_INTERVAL);
        self.watched += elapsed;
        if self.watched > CALM_PERIOD {
            self.doublings = 0;
        }
        let is_stalled = seen.is_ahead && seen.acknowledged <= self.acknowledged;
        self.acknowledged = seen.acknowledged;
        let count =
            |time: &mut Duration, goes_on| *time = if goes_on { *time + elapsed } else { Duration::ZERO };
        count(&mut self.stalled, is_stalled);
        count(&mut self.blamed, is_stalled && seen.can_store && seen.has_real_samples);
        count(&mut self.deaf, seen.comparison.hears_alone);
        let hears_more =
            seen.comparison.is_far_ahead || (seen.has_real_samples && self.deaf >= STALL_TIMEOUT + self.wait);
        (hears_more && self.watched.as_secs() >= BACKOFF_SECONDS[self.failed_takeovers])
            || (seen.is_active_silent && self.stalled >= MIN_STALL)
            || self.blamed >= (STALL_TIMEOUT + self.wait) * (1 << self.doublings)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STALLED: Observation = Observation {
        acknowledged: 0,
        is_active_silent: false,
        can_store: true,
        is_ahead: true,
        has_real_samples: true,
        comparison: Comparison { is_far_ahead: false, hears_alone: false },
    };

    fn milliseconds_until_takeover(standby: &mut Standby, seen: impl Fn(u64) -> Observation) -> Option<u64> {
        (1..200).find(|&step| standby.should_take_over(PROBE_INTERVAL, seen(step))).map(|step| 50 * step)
    }

    #[test]
    fn it_takes_over_only_when_the_active_gateway_is_to_blame() {
        let after = |seen: &dyn Fn(u64) -> Observation| {
            milliseconds_until_takeover(&mut Standby::new(Duration::from_millis(200)), seen)
        };
        assert_eq!(
            after(&|_| Observation { is_active_silent: true, can_store: false, ..STALLED }),
            Some(200)
        );
        assert_eq!(after(&|_| STALLED), Some(600));
        assert_eq!(
            after(&|step| Observation { acknowledged: step / 3, is_active_silent: true, ..STALLED }),
            None
        );
        assert_eq!(after(&|_| Observation { can_store: false, ..STALLED }), None);
        assert_eq!(after(&|_| Observation { has_real_samples: false, ..STALLED }), None);
        assert_eq!(after(&|_| Observation { is_ahead: false, is_active_silent: true, ..STALLED }), None);
    }

    #[test]
    fn it_takes_over_from_a_deaf_gateway_that_keeps_the_stream_moving() {
        let comparison = Comparison { hears_alone: true, ..Comparison::default() };
        let seen = |acknowledged| Observation { acknowledged, comparison, ..STALLED };
        assert_eq!(
            milliseconds_until_takeover(&mut Standby::new(Duration::from_millis(200)), seen),
            Some(600)
        );
    }

    #[test]
    fn one_that_hears_more_but_cannot_reach_the_nodes_backs_off() {
        let comparison = Comparison { is_far_ahead: true, ..Comparison::default() };
        let seen = |acknowledged| Observation { acknowledged, comparison, ..STALLED };
        let mut standby = Standby::new(Duration::from_millis(200));
        for (had_opened, expected) in [(false, 1000), (false, 4000), (true, 50)] {
            standby.deposed(had_opened);
            assert_eq!(milliseconds_until_takeover(&mut standby, seen), Some(expected));
        }
    }

    #[test]
    fn the_time_for_which_nodes_hung_is_not_held_against_the_active_gateway() {
        let seen = |step| Observation { can_store: !(8..=20).contains(&step), ..STALLED };
        assert_eq!(
            milliseconds_until_takeover(&mut Standby::new(Duration::from_millis(200)), seen),
            Some(1600)
        );
    }

    #[test]
    fn a_deposed_gateway_waits_longer_and_a_pause_of_its_own_does_not_count() {
        let mut standby = Standby::new(Duration::from_millis(200));
        standby.deposed(true);
        assert!(!standby.should_take_over(Duration::from_secs(10), STALLED));
        assert_eq!(milliseconds_until_takeover(&mut standby, |_| STALLED), Some(1100));
    }
}
