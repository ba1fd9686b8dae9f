//! Puts measurements and predictions into words, for `retune why`.

use retune_compiler::{Choices, Compiled, NodeId, Prediction, Resource, rate_text};

use crate::Situation;
use crate::gain::percent;
use crate::model::Model;
use crate::pace::Pace;
use crate::traffic::scarce;
use crate::trial::{Standing, Trial, structure};

pub(crate) const MOST_NAMED: usize = 3;

pub(crate) fn rate(model: &Model, positions_per_second: f64) -> String {
    rate_text(positions_per_second * model.position_bytes)
}

pub(crate) fn output(model: &Model, pace: &Pace) -> String {
    format!("{} ({:.1} s behind the input)", rate(model, pace.delivery()), pace.lag())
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

/// What the present plan can do, what limits it, and who is slow.
pub(crate) fn state(
    at: &Situation,
    model: &Model,
    prediction: &Prediction,
    standing: &Standing,
    demand: f64,
) -> String {
    let is_impaired = |node: &NodeId| model.blame(*node).is_some();
    let impaired: Vec<NodeId> = at.machines.nodes.iter().map(|node| node.id).filter(is_impaired).collect();
    let mut text = format!(
        "{} comes in, and the plan can carry {}, limited by {}",
        rate(model, demand),
        rate(model, standing.modelled),
        prediction.bottleneck.text(at.plan, &(at.name)(prediction.bottleneck.node))
    );
    if standing.is_flat_out {
        text += &format!("; it is behind, and delivers {}", rate(model, standing.delivery));
    } else if demand > standing.modelled * (1.0 - 1.0 / at.machines.nodes.len() as f64) {
        text += "; that is too little slack to lose a node";
    }
    for (resource, rate) in
        model.common.iter().filter_map(|(resource, level)| Some((resource, scarce(level)?)))
    {
        let what = if *resource == Resource::Link { "links" } else { "disks" };
        text += &format!("; sources wait for all {what} alike, at {} each", rate_text(rate));
    }
    if !impaired.is_empty() {
        text +=
            &format!("; {}", list(impaired.iter().map(|&node| condition(at, model, node)), impaired.len()));
    }
    text
}

pub(crate) fn change(old: &Compiled, new: &Compiled) -> String {
    let tiles = |plan: &Compiled| plan.plan.pieces.iter().map(|piece| piece.tile).collect::<Vec<_>>();
    if structure(Choices::of(old)) != structure(Choices::of(new)) {
        format!("Changing to [{}]", new.summary())
    } else if tiles(old) != tiles(new) {
        format!("Changing the pieces' tiles from {:?} to {:?} positions", tiles(old), tiles(new))
    } else {
        "Placing the same pieces again".into()
    }
}

pub(crate) fn outcome(at: &Situation, model: &Model, trial: &Trial, after: &Standing) -> String {
    let how = if after.is_flat_out { "flat out it delivers" } else { "by its own timings it can carry" };
    format!(
        "epoch {} was to carry {} where the last carried {}; {how} {}, a gain of {}",
        at.epoch,
        rate(model, trial.expected),
        rate(model, trial.before.limit()),
        rate(model, after.limit()),
        percent(after.limit() / trial.before.limit())
    )
}
