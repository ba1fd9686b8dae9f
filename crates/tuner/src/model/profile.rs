//! Where the processor time of the whole cluster has lately gone, stage by stage.

use std::collections::BTreeMap;
use std::time::Duration;

use retune_graph::StageId;

use crate::numbers::since;
use crate::{KernelLoad, Meters};

/// Time is forgotten over this many seconds of the clock.
const MEMORY_SECONDS: f64 = 2.0;
/// A stage is dropped once it has less than this part of a core.
const NEGLIGIBLE: f64 = 1e-6;

/// Decaying sums of seconds.
#[derive(Clone, Default)]
pub(super) struct Profile {
    /// With the first stage of its kernel.
    stages: BTreeMap<StageId, (StageId, f64)>,
    rest: f64,
    clock: f64,
    updated: Option<Duration>,
}

impl Profile {
    /// Adds what one node has done between two of its reports.
    pub fn record(&mut self, now: Duration, old: &Meters, new: &Meters) {
        let then = self.updated.unwrap_or(now);
        self.updated = Some(now.max(then));
        let kept = (-since(now, then) / MEMORY_SECONDS).exp();
        self.clock = kept * self.clock + MEMORY_SECONDS * (1.0 - kept);
        self.rest = kept * self.rest + since(new.overhead(), old.overhead());
        self.stages.retain(|_, (_, seconds)| {
            *seconds *= kept;
            *seconds >= NEGLIGIBLE * self.clock
        });
        for time in &new.stages {
            let before = old.stages.iter().find(|it| it.stage == time.stage).map(|it| it.processor);
            // One that a full list had no room for may have had any time before.
            if before.is_some() || old.stages.len() < Meters::MAX_STAGES {
                let added = time.processor - before.filter(|&it| it <= time.processor).unwrap_or_default();
                let (kernel, seconds) = self.stages.entry(time.stage).or_insert((time.kernel, 0.0));
                (*kernel, *seconds) = (time.kernel, *seconds + added.as_secs_f64());
            }
        }
    }

    /// Only the ratios between stages mean anything.
    pub fn seconds(&self, stage: StageId) -> Option<f64> {
        self.stages.get(&stage).map(|&(_, seconds)| seconds).filter(|seconds| seconds.is_normal())
    }

    /// The dearest first. Empty while no stage is at work.
    pub fn loads(&self) -> Vec<KernelLoad> {
        if self.stages.is_empty() || self.clock < MEMORY_SECONDS / 4.0 {
            return Vec::new();
        }
        let mut kernels: BTreeMap<StageId, KernelLoad> = BTreeMap::new();
        for (&stage, &(kernel, seconds)) in &self.stages {
            let load = kernels.entry(kernel).or_insert(KernelLoad { stages: Vec::new(), cores: 0.0 });
            load.stages.push(stage);
            load.cores += seconds / self.clock;
        }
        let rest = KernelLoad { stages: Vec::new(), cores: self.rest / self.clock };
        let mut loads = Vec::from_iter(kernels.into_values().chain([rest]));
        loads.sort_by(|a, b| b.cores.total_cmp(&a.cores));
        loads
    }
}
