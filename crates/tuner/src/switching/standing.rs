//! How the present plan is doing, in figures and in words.

use retune_compiler::{Machines, Prediction, predict};

use crate::Situation;
use crate::flow::Flow;
use crate::model::Model;

/// The most slow nodes that one reason names.
const MAX_NAMED: usize = 3;

/// Rates are positions a second.
pub(super) struct Standing {
    /// The nodes as they are now, and how the plan should run on them.
    pub machines: Machines,
    prediction: Prediction,
    pub modelled: f64,
    pub ingest: f64,
    pub delivery: f64,
    pub recent_delivery: f64,
    /// Whether a backlog has begun to form, whether there is one now, and whether there has been one for some seconds.
    pub is_slipping: bool,
    pub is_lagging: bool,
    pub is_behind: bool,
}

impl Standing {
    pub fn new(at: &Situation, model: &Model, flow: &Flow) -> Standing {
        let machines = model.present(&at.machines);
        let prediction = predict(at.plan, &machines);
        Standing {
            modelled: prediction.positions_per_second,
            ingest: flow.ingest(),
            delivery: flow.delivery(),
            recent_delivery: flow.recent_delivery(),
            is_slipping: flow.is_slipping(model.transit()),
            is_lagging: flow.is_lagging(model.transit()),
            is_behind: flow.is_behind(model.transit()),
            machines,
            prediction,
        }
    }

    pub fn demand(&self) -> f64 {
        self.ingest.max(self.delivery)
    }

    /// The best figure that there is for what the plan can carry.
    pub fn limit(&self) -> f64 {
        if self.is_behind { self.delivery } else { self.modelled }
    }

    /// Whether output slips, and the model agrees that the plan cannot carry the load.
    pub fn is_short(&self) -> bool {
        self.is_slipping && self.modelled < self.demand()
    }

    /// What the plan can do, what limits it, and who is slow. Every reason begins with this.
    pub fn describe(&self, at: &Situation, model: &Model) -> String {
        let bottleneck = self.prediction.bottleneck;
        let mut text = format!(
            "{} comes in, and the plan can carry {}, limited by {}",
            model.rate_text(self.ingest),
            model.rate_text(self.modelled),
            bottleneck.text(at.plan, &(at.name)(bottleneck.node))
        );
        if self.is_behind {
            text += &format!("; it is behind, and delivers {}", model.rate_text(self.delivery));
        } else if self.ingest > self.modelled * (1.0 - 1.0 / at.machines.nodes.len() as f64) {
            text += "; that is too little slack to lose a node";
        }
        let mut slow = at.machines.nodes.iter().filter_map(|node| Some((node.id, model.slowness(node.id)?)));
        for (node, slowness) in slow.by_ref().take(MAX_NAMED) {
            text += &format!("; {}", slowness.cause.text((at.name)(node)));
        }
        if let more @ 1.. = slow.count() {
            text += &format!("; and {more} more are slow");
        }
        text
    }
}
