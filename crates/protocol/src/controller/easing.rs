//! The ramp of a switch: how much later the new plan's outputs may come than the old plan's.
//!
//! A plan that gives a whole frame to one core answers later than one that spreads it over twelve. However
//! smooth the switch, that step in delay is a gap in the output, unless consumers climb it before the cut.

use std::time::Duration;

use retune_compiler::{Compiled, predict};
use retune_graph::Position;

use super::Controller;
use crate::machine::ms;
use crate::view::Ramp;

/// A lower ramp is lost in the usual jitter, and a higher one more likely comes of a wrong estimate.
const LOWEST: Duration = ms(80);
const HIGHEST: Duration = ms(2500);
/// How far the measured times of tasks may correct the model.
const CORRECTIONS: (f64, f64) = (0.5, 5.0);
/// Of the step in the time of tasks. A plan of short tasks loses the rest on its way between them.
const FELT: f64 = 0.7;
/// While plans overlap, a frame may have to wait for most of another. Where one takes longer than this, that
/// alone could stall output for too long, and the ramp is higher by the rest.
const BEARABLE: Duration = ms(800);
/// From the consumers' reports until they have heard of the commit.
const NEWS: Duration = ms(150);
/// Delay rises by this much in each second of the stream, and by no more than `STEP` from one unit to the next.
const SLOPE: f64 = 0.65;
const STEP: Duration = ms(200);
/// By then every node has run the new plan's tasks, and knows how long they take.
const SETTLING: Duration = ms(2000);

impl Controller {
    /// For the proposed plan, with the position of its top. After the loss of a node there is no time for one.
    pub(super) fn ramp(&self, answered: Position) -> Option<(Ramp, Position)> {
        let proposed = self.view().plans.proposed.as_ref().filter(|it| !it.held && self.has_lost_none())?;
        let gauge =
            if self.view().marks.is_behind(answered) { &self.flow.delivery } else { &self.flow.ingress };
        let (rate, height) = (Some(gauge.rate() as u64).filter(|&rate| rate > 0)?, self.height()?);
        let plans = self.view().plans.log.last().into_iter().chain([proposed]);
        let unit = plans.flat_map(|entry| &entry.plan.pieces).map(|piece| piece.span).min()?;
        let length =
            gauge.over(height.div_f64(SLOPE)).max(height.div_duration_f64(STEP).ceil() as u64 * unit);
        let from = Position(answered.0 + gauge.over(NEWS));
        let top = Position(from.0 + length.max(1));
        Some((Ramp { from, until: Position(top.0 + gauge.over(SETTLING)), height, rate }, top))
    }

    /// From the newest committed plan to the one proposed.
    fn height(&self) -> Option<Duration> {
        let (run, plans) = (self.log.draft.run.as_ref()?, &self.view().plans);
        let epoch = plans.log.last()?.epoch;
        let (old, new) = (run.plans.get(&epoch)?, run.plans.get(&plans.proposed.as_ref()?.epoch)?);
        let nodes: Vec<_> = self.view().roster.iter().map(|(node, _)| node).collect();
        let machines = self.known_machines(&nodes);
        let [old_seconds, new_seconds] = [old, new].map(|plan| predict(plan, &machines).piece_seconds);

        let usages = nodes.iter().filter_map(|&node| self.report(node)).flat_map(|it| &it.usage.pieces);
        let (mut measured, mut modelled) = (0.0, 0.0);
        for usage in usages.filter(|usage| usage.epoch == epoch) {
            measured += usage.elapsed.as_secs_f64();
            modelled += usage.work * old_seconds.get(usage.piece)?;
        }
        let correction = (measured / modelled).clamp(CORRECTIONS.0, CORRECTIONS.1);
        let correction = if modelled > 0.0 { correction } else { 1.0 };
        let [old_tasks, new_tasks] = [task_seconds(old, &old_seconds), task_seconds(new, &new_seconds)];
        let step = (new_tasks.iter().sum::<f64>() - old_tasks.iter().sum::<f64>()) * correction;
        let longest = new_tasks.into_iter().fold(0.0, f64::max) * correction;
        let height = step * FELT + (longest - BEARABLE.as_secs_f64()).max(0.0);
        Some(Duration::try_from_secs_f64(height).ok()?.min(HIGHEST)).filter(|&height| height >= LOWEST)
    }
}

/// The time that one unit takes in each piece, with the shards working side by side.
fn task_seconds(plan: &Compiled, piece_seconds: &[f64]) -> Vec<f64> {
    let times = plan.plan.pieces.iter().zip(piece_seconds).map(|(piece, seconds)| {
        let shards = piece.crew.teams().iter().map(|team| team.shards.len()).min().unwrap_or(1);
        seconds * piece.span as f64 / shards as f64
    });
    times.collect()
}
