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
