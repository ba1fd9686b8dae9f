//! How long a holder's task takes by the clock, here and on the nodes that we share frames with.
//!
//! A slow node gives most of its core to ingress, so its pace falls far more than its speed does. The pace is
//! therefore taken from the part of a core that the workers are getting, which shows before any task ends.

use std::collections::BTreeMap;
use std::time::Duration;

use retune_compiler::NodeId;

use crate::machine::ms;
use crate::report::WorkerTime;

/// A node can slow down at a stroke. But frames arrive in bursts, and if those were followed as closely a quick
/// node would often pass for a slow one.
const GRANT_MEMORY: Duration = ms(150);
const SERVING_MEMORY: Duration = ms(800);
/// However much there is to receive, a worker keeps this much of what the node gets.
const LEAST_PART: f64 = 0.2;
/// Readings this far apart have a pause between them, which says nothing of what is to come.
const PAUSE: Duration = ms(250);
const SLOW: f64 = 0.8;
const LEAST_SHARE: f64 = 0.02;

pub(super) struct Pace {
    /// Of a task with a core to itself. Zero until one has finished here.
    processor: Duration,
    /// The part of a core that the node gets while it wants one, and the part that goes to its other threads.
    granted: f64,
    serving: f64,
    /// The processor time that a task would have had, had it been running all along.
    pub served: Duration,
    metered: WorkerTime,
    theirs: BTreeMap<NodeId, Duration>,
}

impl Pace {
    pub fn new() -> Pace {
        let (processor, served, metered, theirs) = Default::default();
        Pace { processor, granted: 1.0, serving: 0.0, served, metered, theirs }
    }

    pub fn meter(&mut self, workers: WorkerTime, running: usize) {
        let (old, running) = (std::mem::replace(&mut self.metered, workers), running.max(1) as u32);
        let elapsed = workers.elapsed.saturating_sub(old.elapsed) / running;
        let served = workers.processor.saturating_sub(old.processor) / running;
        let granted = workers.granted.saturating_sub(old.granted) / running;
        self.served += served;
        if !elapsed.is_zero() && elapsed < PAUSE {
            let part = |time: Duration| time.div_duration_f64(elapsed).min(1.0);
            let follow =
                |old: f64, new: f64, memory| old + elapsed.div_duration_f64(memory).min(1.0) * (new - old);
            self.granted = follow(self.granted, part(granted), GRANT_MEMORY);
            self.serving = follow(self.serving, part(granted.saturating_sub(served)), SERVING_MEMORY);
        }
    }

    /// Of a core, for each worker.
    fn share(&self) -> f64 {
        (self.granted - self.serving).max(self.granted * LEAST_PART).max(LEAST_SHARE)
    }

    pub fn finished(&mut self, processor: Duration) {
        self.processor =
            if self.processor.is_zero() { processor } else { (self.processor * 7 + processor) / 8 };
    }

    pub fn is_slow(&self) -> bool {
        self.granted < SLOW
    }

    pub fn ours(&self) -> Duration {
        self.left(self.served)
    }

    /// Of a task that began when `served` stood at `from`.
    pub fn left(&self, from: Duration) -> Duration {
        // A node whose tasks are all stolen finishes nothing, and has only the others to go by.
        let guess = || self.theirs.values().copied().filter(|pace| !pace.is_zero()).min().unwrap_or_default();
        let whole = if self.processor.is_zero() { guess() } else { self.processor };
        // One that has overrun is not about to end for that.
        whole.saturating_sub(self.served - from).max(whole / 16).div_f64(self.share())
    }

    pub fn hear(&mut self, node: NodeId, pace: Duration) {
        self.theirs.insert(node, pace);
    }

    /// A node that has said nothing may be quick.
    pub fn of(&self, node: NodeId) -> Duration {
        self.theirs.get(&node).copied().unwrap_or_default()
    }
}
