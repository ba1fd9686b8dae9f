//! How much later the new plan's outputs will come than the old plan's.
//!
//! A plan that gives a whole frame to one core answers later than one that spreads it over twelve. However
//! smooth the switch, that step in delay is a gap in the output, unless consumers climb it before the cut.

use std::time::Duration;

use retune_compiler::{Compiled, predict};

use super::Controller;
use crate::machine::ms;

/// A smaller step is lost in the usual jitter, and a larger one is more likely a wrong estimate.
const LEAST_STEP: Duration = ms(80);
const LARGEST_STEP: Duration = ms(1500);
/// How far the measured times of tasks may correct the model.
const CORRECTIONS: (f64, f64) = (0.5, 5.0);

impl Controller {
    /// From the newest committed plan to the one proposed.
    pub(super) fn step_in_delay(&self) -> Option<Duration> {
        let (run, plans) = (self.log.draft.run.as_ref()?, &self.view().plans);
        let epoch = plans.log.last()?.epoch;
        let (old, new) = (run.plans.get(&epoch)?, run.plans.get(&plans.proposed.as_ref()?.epoch)?);
        let nodes: Vec<_> = self.view().roster.iter().map(|(node, _)| node).collect();
        let machines = self.known_machines(&nodes);
        let [old_seconds, new_seconds] = [old, new].map(|plan| predict(plan, &[], &machines).piece_seconds);

        let usages = nodes.iter().filter_map(|&node| self.report(node)).flat_map(|it| &it.usage.pieces);
        let (mut measured, mut modelled) = (0.0, 0.0);
        for usage in usages.filter(|usage| usage.epoch == epoch) {
            measured += usage.elapsed.as_secs_f64();
            modelled += usage.work * old_seconds.get(usage.piece)?;
        }
        let correction = (measured / modelled).clamp(CORRECTIONS.0, CORRECTIONS.1);
        let correction = if modelled > 0.0 { correction } else { 1.0 };
        let step = (unit_seconds(new, &new_seconds) - unit_seconds(old, &old_seconds)) * correction;
        Some(Duration::try_from_secs_f64(step).ok()?.min(LARGEST_STEP)).filter(|&step| step >= LEAST_STEP)
    }
}

/// The time that one unit takes through all pieces, with the shards of each working side by side.
fn unit_seconds(plan: &Compiled, piece_seconds: &[f64]) -> f64 {
    let times = plan.plan.pieces.iter().zip(piece_seconds).map(|(piece, seconds)| {
        let shards = piece.crew.teams().iter().map(|team| team.shards.len()).min().unwrap_or(1);
        seconds * piece.span as f64 / shards as f64
    });
    times.sum()
}
