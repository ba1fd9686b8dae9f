//! When a standby takes over from the active gateway.
//!
//! A wrong decision costs only time. Taking over fences the other gateway and adopts all that it stored, and the
//! other then stands by with all that it has not had acknowledged.

use std::time::Duration;

use crate::REPORT_INTERVAL;

/// A gateway whose sources have not reported for this long is taken for dead. They report every 100 to 200 ms.
pub const SILENCE_TIMEOUT: Duration = Duration::from_millis(300);
/// How long a standby watches an active gateway that is silent or deaf before it takes over.
const GRACE: Duration = Duration::from_millis(200);
/// A standby's patience with a living gateway doubles each time it is deposed, so that two gateways cannot keep
/// interrupting each other.
const MAX_DOUBLINGS: u32 = 5;
/// The doubling is forgotten after standing by for this long.
const CALM_PERIOD: Duration = Duration::from_secs(30);

/// What the controller knows of the two sources of a slice.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    /// The position before which the samples are acknowledged.
    pub acknowledged: u64,
    /// The same for the flags, as a position of the samples.
    pub flagged: u64,
    /// How long ago the quieter of the two sources reported. `None` if either is not connected.
    pub silence: Option<Duration>,
    /// Whether either source has been declared absent.
    pub is_absent: bool,
    /// Whether the source of the samples has been closed.
    pub has_ended: bool,
    /// Whether a sound gateway could store more now.
    pub can_store: bool,
}

/// What one reply of the controller showed, beside what the standby has itself.
#[derive(Clone, Copy)]
pub(crate) struct Observation {
    pub progress: Progress,
    pub is_active_deaf: bool,
    /// Whether the standby would send anything if it were active.
    pub has_work: bool,
    /// Whether it holds samples that the cluster lacks.
    pub has_real_samples: bool,
}

/// A standby's failure detector.
#[derive(Default)]
pub(crate) struct Takeover {
    wait: Duration,
    doublings: u32,
    observed_at: Option<Duration>,
    stored: u64,
    /// For how long the stored position has stood still although there was work.
    stalled: Duration,
    /// For how long it has done so with nothing but the active gateway to blame.
    blamed: Duration,
    deaf: Duration,
    watched: Duration,
}

impl Progress {
    /// Whether a gateway holds both sources, and has been heard from lately.
    pub fn is_live(&self) -> bool {
        !self.is_absent && self.silence.is_some_and(|it| it < SILENCE_TIMEOUT)
    }
}

impl Takeover {
    /// `wait` is how long a gateway waits for late packets.
    pub fn new(wait: Duration) -> Takeover {
        Takeover { wait, ..Takeover::default() }
    }

    pub fn handle_deposed(&mut self) {
        *self = Takeover { doublings: (self.doublings + 1).min(MAX_DOUBLINGS), ..Takeover::new(self.wait) };
    }

    pub fn should_take_over(&mut self, now: Duration, seen: Observation) -> bool {
        // After a long gap it was the controller or this process that stood still, which says nothing of the other.
        let elapsed =
            now.saturating_sub(self.observed_at.replace(now).unwrap_or(now)).min(2 * REPORT_INTERVAL);
        self.watched += elapsed;
        if self.watched > CALM_PERIOD {
            self.doublings = 0;
        }
        let stored = seen.progress.acknowledged.min(seen.progress.flagged);
        let is_stalled = stored <= std::mem::replace(&mut self.stored, stored) && seen.has_work;
        let count =
            |time: &mut Duration, goes_on| *time = if goes_on { *time + elapsed } else { Duration::ZERO };
        count(&mut self.stalled, is_stalled);
        count(&mut self.blamed, is_stalled && seen.progress.can_store && seen.has_real_samples);
        count(&mut self.deaf, seen.is_active_deaf);
        let backoff = 1 << self.doublings;
        seen.progress.is_absent
            || (!seen.progress.is_live() && self.stalled >= GRACE)
            || self.deaf >= GRACE * backoff
            || self.blamed >= (2 * GRACE + self.wait) * backoff
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WAIT: Duration = Duration::from_millis(200);
    /// The active gateway reports, and stores nothing although it could.
    const STALLED: Observation = Observation {
        progress: Progress {
            acknowledged: 0,
            flagged: u64::MAX,
            silence: Some(Duration::ZERO),
            is_absent: false,
            has_ended: false,
            can_store: true,
        },
        is_active_deaf: false,
        has_work: true,
        has_real_samples: true,
    };

    /// The milliseconds until a takeover. `change` says how each step's observation differs from [`STALLED`].
    fn delay_of(mut takeover: Takeover, change: impl Fn(&mut Observation, u64)) -> Option<u128> {
        (0..200).find_map(|step| {
            let (mut seen, now) = (STALLED, REPORT_INTERVAL * step);
            change(&mut seen, step.into());
            takeover.should_take_over(now, seen).then_some(now.as_millis())
        })
    }

    fn delay(change: impl Fn(&mut Observation, u64)) -> Option<u128> {
        delay_of(Takeover::new(WAIT), change)
    }

    #[test]
    fn it_takes_over_only_when_the_active_gateway_is_to_blame() {
        assert_eq!(delay(|it, _| (it.progress.silence, it.progress.can_store) = (None, false)), Some(200));
        assert_eq!(delay(|_, _| {}), Some(600));
        assert_eq!(
            delay(|it, step| (it.progress.silence, it.progress.acknowledged) = (None, step / 3)),
            None
        );
        assert_eq!(delay(|it, _| it.progress.can_store = false), None);
        assert_eq!(delay(|it, _| it.has_real_samples = false), None);
        assert_eq!(delay(|it, _| (it.progress.silence, it.has_work) = (None, false)), None);
    }

    #[test]
    fn it_takes_over_from_a_deaf_gateway_that_keeps_the_stream_moving() {
        assert_eq!(delay(|it, step| (it.is_active_deaf, it.progress.acknowledged) = (true, step)), Some(200));
    }

    #[test]
    fn one_that_keeps_being_deposed_backs_off_unless_the_other_is_dead() {
        for (depositions, factor) in [(1, 2), (3, 8)] {
            let deposed = || {
                let mut takeover = Takeover::new(WAIT);
                (0..depositions).for_each(|_| takeover.handle_deposed());
                takeover
            };
            assert_eq!(delay_of(deposed(), |_, _| {}), Some(600 * factor));
            assert_eq!(delay_of(deposed(), |it, _| it.is_active_deaf = true), Some(200 * factor));
            assert_eq!(delay_of(deposed(), |it, _| it.progress.silence = None), Some(200));
        }
    }

    #[test]
    fn the_time_for_which_nodes_hung_is_not_held_against_the_active_gateway() {
        assert_eq!(delay(|it, step| it.progress.can_store = !(8..=20).contains(&step)), Some(1600));
    }

    #[test]
    fn a_pause_of_its_own_does_not_count() {
        let mut takeover = Takeover::new(WAIT);
        for seconds in [0, 10] {
            assert!(!takeover.should_take_over(Duration::from_secs(seconds), STALLED));
        }
    }
}
