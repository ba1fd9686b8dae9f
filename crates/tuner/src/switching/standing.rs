//! How the present plan is doing, which every decision about plans begins by saying.

use retune_compiler::{NodeId, Prediction, Resource, rate_text};

use crate::Situation;
use crate::model::Model;
use crate::watch::scarce;
use crate::words::{condition, list, rate};

/// Rates are positions a second.
#[derive(Clone, Copy)]
pub(super) struct Standing {
    pub modelled: f64,
    pub delivery: f64,
    pub is_flat_out: bool,
    /// Of the processors, so that a node that slows down meanwhile is not blamed on the plan.
    pub capacity: f64,
}

impl Standing {
    /// The best figure that there is for the plan's limit.
    pub fn limit(&self) -> f64 {
        if self.is_flat_out { self.delivery } else { self.modelled }
    }

    /// What the present plan can do, what limits it, and who is slow.
    pub fn text(&self, at: &Situation, model: &Model, prediction: &Prediction, demand: f64) -> String {
        let is_slow = |node: &NodeId| model.blame(*node).is_some();
        let slow: Vec<NodeId> = at.machines.nodes.iter().map(|node| node.id).filter(is_slow).collect();
        let mut text = format!(
            "{} comes in, and the plan can carry {}, limited by {}",
            rate(model, demand),
            rate(model, self.modelled),
            prediction.bottleneck.text(at.plan, &(at.name)(prediction.bottleneck.node))
        );
        if self.is_flat_out {
            text += &format!("; it is behind, and delivers {}", rate(model, self.delivery));
        } else if demand > self.modelled * (1.0 - 1.0 / at.machines.nodes.len() as f64) {
            text += "; that is too little slack to lose a node";
        }
        for (resource, rate) in
            model.common.iter().filter_map(|(resource, level)| Some((resource, scarce(level)?)))
        {
            let what = if *resource == Resource::Link { "links" } else { "disks" };
            text += &format!("; sources wait for all {what} alike, at {} each", rate_text(rate));
        }
        if !slow.is_empty() {
            text += &format!("; {}", list(slow.iter().map(|&node| condition(at, model, node)), slow.len()));
        }
        text
    }
}
