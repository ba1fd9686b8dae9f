//! The phrases that both moves use in `retune why`.

use retune_compiler::{NodeId, Resource, rate_text};

use crate::Situation;
use crate::model::Model;

const MOST_NAMED: usize = 3;

pub(crate) fn rate(model: &Model, positions_per_second: f64) -> String {
    rate_text(positions_per_second * model.position_bytes)
}

/// The first few of `count` things.
pub(crate) fn list(first: impl Iterator<Item = String>, count: usize) -> String {
    let rest = (count > MOST_NAMED).then(|| format!("and likewise {} more", count - MOST_NAMED));
    first.take(MOST_NAMED).chain(rest).collect::<Vec<_>>().join("; ")
}

/// Names the node, and which of its processor, link and disk is to blame.
pub(crate) fn condition(at: &Situation, model: &Model, node: NodeId) -> String {
    let name = (at.name)(node);
    let Some(watch) = model.nodes.get(&node) else { return format!("{name} has not been measured yet") };
    let speed = model.followed(&watch.speed) / model.norms.speed.unwrap_or(1.0);
    match model.blame(node) {
        Some(Resource::Disk) => {
            format!("the disk of {name} writes only {}", rate_text(watch.traffic.disk.dependable()))
        }
        Some(Resource::Link) => {
            format!("the link of {name} carries only {}", rate_text(watch.traffic.link.dependable()))
        }
        _ if !watch.speed.is_known() => format!("{name} has not been measured yet"),
        _ if watch.speed.is_restless() && !model.is_tight => {
            format!("the processor of {name} swings about {speed:.2} of the usual speed, too fast to follow")
        }
        _ => format!("the processor of {name} runs at {speed:.2} of the usual speed"),
    }
}
