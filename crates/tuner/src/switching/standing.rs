//! How the present plan is doing, in figures and in words.

use retune_compiler::{Machines, Prediction, Resource, predict};

use crate::flow::{Flow, Pace};
use crate::model::{Model, NOISE};
use crate::{Evidence, Situation};

/// The most slow nodes that one reason names.
const MAX_NAMED: usize = 3;

/// A forecast may reach from a load that is this part of it, or from any if the stages take this part of the processor time.
/// Those are timed, but the price of traffic changes with the load.
const TELLING_LOAD: f64 = 0.4;
const MOSTLY_STAGES: f64 = 0.75;

/// Rates are positions a second.
pub(crate) struct Standing {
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
    /// What it delivers flat out just now, and the part of its modelled rate that it has been seen to.
    pub pace: Option<Pace>,
    pub realised: Option<f64>,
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
            pace: None,
            realised: None,
            machines,
            prediction,
        }
    }

    pub fn demand(&self) -> f64 {
        self.ingest.max(self.delivery)
    }

    /// The cores of speed 1 that the stages would need for the demand.
    pub fn work(&self) -> f64 {
        self.demand() * self.prediction.piece_seconds.iter().sum::<f64>()
    }

    /// The best figure that there is for what the plan can carry.
    pub fn limit(&self) -> f64 {
        self.modelled * self.realised.unwrap_or(1.0)
    }

    /// What [`Standing::limit`] rests on.
    pub fn evidence(&self, at: &Situation, model: &Model) -> Evidence {
        let Prediction { bottleneck, piece_seconds, seconds_per_byte, .. } = &self.prediction;
        let is_telling = self.delivery >= TELLING_LOAD * self.modelled
            || piece_seconds.iter().sum::<f64>() >= MOSTLY_STAGES * model.bytes(*seconds_per_byte);
        // The rates of links and disks are only lower bounds.
        let is_timed =
            model.has_timed(at) && matches!(bottleneck.resource, Resource::Processor | Resource::Sequence(_));
        let is_belied = self.delivery > NOISE * self.limit()
            || (self.is_slipping && self.delivery * NOISE < self.limit());
        match self.realised {
            _ if is_belied => Evidence::Unknown,
            Some(_) => Evidence::Measured,
            None if is_timed && is_telling => Evidence::Forecast,
            None => Evidence::Unknown,
        }
    }

    /// Whether output slips, and the model agrees that the plan cannot carry the load.
    pub fn is_short(&self) -> bool {
        self.is_slipping && self.modelled < self.demand()
    }

    /// What the plan can do, what limits it, and who is slow. Every reason begins with this.
    pub fn describe(&self, at: &Situation, model: &Model) -> String {
        let bottleneck = self.prediction.bottleneck;
        let limit = model.rate_text(self.limit());
        let capacity = match self.evidence(at, model) {
            Evidence::Unknown => format!("what the plan can carry is not known, but may be {limit}"),
            Evidence::Forecast | Evidence::Measured => format!("the plan can carry {limit}"),
        };
        let mut text = format!(
            "{} comes in, and {capacity}, limited by {}",
            model.rate_text(self.ingest),
            bottleneck.text(at.plan, &(at.name)(bottleneck.node))
        );
        if self.is_behind {
            text += &format!("; it is behind, and delivers {}", model.rate_text(self.delivery));
        } else if self.ingest > self.limit() * (1.0 - 1.0 / at.machines.nodes.len() as f64) {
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
