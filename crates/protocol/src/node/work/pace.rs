//! How long a holder's task takes by the clock, here and on the nodes that we share frames with.
//!
//! A slow node gives most of its core to ingress, so its pace falls far more than its speed does. The pace is
//! therefore taken from the part of a core that the workers are getting, which shows before any task ends.

use std::collections::BTreeMap;
use std::time::Duration;

use retune_compiler::{NodeId, Piece};
use retune_graph::StageId;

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
/// The least that is left of the first task of its kind.
const UNKNOWN: Duration = ms(100);
const SLOW: f64 = 0.8;
const LEAST_SHARE: f64 = 0.02;

/// Tasks that take about the same time, under whichever plan. In a switch, one kind can take five times as long
/// as another. A node that mixed them up would seem about to be free, and claim frames that then wait behind its own.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Kind {
    first_stage: StageId,
    stages: usize,
    span: u64,
    shards: usize,
}

impl Kind {
    pub fn of(piece: &Piece) -> Kind {
        let shards = piece.crew.teams().first().map_or(0, |team| team.shards.len());
        Kind { first_stage: piece.stages[0], stages: piece.stages.len(), span: piece.span, shards }
    }
}

pub(super) struct Pace {
    /// Of a task with a core to itself, for each kind of which one has finished here.
    processor: BTreeMap<Kind, Duration>,
    /// The part of a core that the node gets while it wants one, and the part that goes to its other threads.
    granted: f64,
    serving: f64,
    /// The processor time that a task would have had, had it been running all along.
    pub served: Duration,
    metered: WorkerTime,
    theirs: BTreeMap<Kind, BTreeMap<NodeId, Duration>>,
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

    pub fn finished(&mut self, kind: Kind, processor: Duration) {
        let usual = self.processor.entry(kind).or_insert(processor);
        *usual = (*usual * 7 + processor) / 8;
    }

    /// Stages' numbers mean something else in another run.
    pub fn forget_kinds(&mut self) {
        self.processor.clear();
        self.theirs.clear();
    }

    pub fn is_slow(&self) -> bool {
        self.granted < SLOW
    }

    /// Zero while nobody is known to have finished such a task.
    pub fn ours(&self, kind: Kind) -> Duration {
        self.whole(kind).unwrap_or_default().div_f64(self.share())
    }

    /// Of a task that began when `served` stood at `from`.
    pub fn left(&self, kind: Kind, from: Duration) -> Duration {
        let served = self.served - from;
        // One that has overrun is not about to end for that. With nothing to go by, it is at most half done.
        let left = |whole: Duration| whole.saturating_sub(served).max(whole / 16);
        self.whole(kind).map_or(served.max(UNKNOWN), left).div_f64(self.share())
    }

    /// A node whose tasks are all stolen finishes nothing, and has only the others to go by.
    fn whole(&self, kind: Kind) -> Option<Duration> {
        self.processor.get(&kind).copied().or_else(|| self.quickest(kind))
    }

    fn quickest(&self, kind: Kind) -> Option<Duration> {
        self.theirs.get(&kind)?.values().copied().min()
    }

    pub fn hear(&mut self, kind: Kind, node: NodeId, pace: Duration) {
        if !pace.is_zero() {
            self.theirs.entry(kind).or_default().insert(node, pace);
        }
    }

    /// A node that has said nothing may be as quick as any.
    pub fn of(&self, kind: Kind, node: NodeId) -> Duration {
        let said = self.theirs.get(&kind).and_then(|paces| paces.get(&node).copied());
        said.or_else(|| self.quickest(kind)).unwrap_or_else(|| self.ours(kind))
    }
}
