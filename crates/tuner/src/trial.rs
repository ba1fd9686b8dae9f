//! Checks a switch against what was predicted, and remembers what each structure really cost.

use std::time::Duration;

use retune_compiler::{Choices, Compiled, Machines, Proposal, Split, predict};

use crate::costs::Costs;

/// A switch has failed if the model, corrected by the new plan's own timings, puts it this far below the old.
const WORSE_BY_MODEL: f64 = 0.97;
/// A rate of delivery is noisier than that.
const WORSE_BY_DELIVERY: f64 = 0.9;
/// A plan that was never driven to its limit is taken to be good for this part of what the model gave it.
const SURELY_DELIVERED: f64 = 0.8;
/// After this a structure gets another chance, but only from a plan that cannot keep up.
const REMEMBERED_FOR: Duration = Duration::from_secs(3600);

/// How a plan is doing. Rates are positions a second.
#[derive(Clone, Copy)]
pub(crate) struct Standing {
    pub modelled: f64,
    pub delivery: f64,
    pub is_flat_out: bool,
    /// Of the processors, so that a node that slows down meanwhile is not blamed on the plan.
    pub capacity: f64,
}

/// A switch whose outcome is not yet known.
pub(crate) struct Trial {
    pub from_epoch: u64,
    pub from: Choices,
    pub before: Standing,
    pub expected: f64,
    /// The way back from a failed switch is not itself open to doubt.
    pub is_return: bool,
}

/// The structures that have run, each with the costs that were measured under it.
#[derive(Default)]
pub(crate) struct Lessons(Vec<Lesson>);

struct Lesson {
    structure: Choices,
    costs: Costs,
    /// The part of the expected rate that it delivered, if it failed.
    delivered: f64,
    until: Duration,
}

impl Standing {
    /// The best figure that there is for the plan's limit.
    pub fn limit(&self) -> f64 {
        if self.is_flat_out { self.delivery } else { self.modelled }
    }
}

impl Trial {
    pub fn has_failed(&self, after: &Standing) -> bool {
        let scale = (after.capacity / self.before.capacity).min(1.0);
        match after.is_flat_out {
            true => {
                let before = self.before.delivery.max(self.before.limit() * SURELY_DELIVERED);
                after.delivery < before * scale * WORSE_BY_DELIVERY
            }
            false => after.modelled < self.before.limit() * scale * WORSE_BY_MODEL,
        }
    }
}

impl Lessons {
    pub fn learn(&mut self, now: Duration, plan: &Compiled, costs: &Costs, delivered: f64) {
        let structure = structure(Choices::of(plan));
        self.0.retain(|lesson| lesson.structure != structure);
        self.0.push(Lesson { structure, costs: costs.clone(), delivered, until: now + REMEMBERED_FOR });
    }

    pub fn forget_old(&mut self, now: Duration) {
        self.0.retain(|lesson| now < lesson.until);
    }

    /// The part of its predicted rate that a proposal can be trusted for. Costs that were measured under one
    /// plan can flatter another, and without this each of two plans could look better from the other.
    pub fn trust(&self, proposal: &Proposal, machines: &Machines) -> f64 {
        let structure = structure(Choices::of(&proposal.compiled));
        let lesson = self.0.iter().find(|lesson| lesson.structure == structure);
        lesson.map_or(1.0, |lesson| {
            let then = predict(&proposal.compiled, &proposal.shares, &lesson.costs.apply(machines.clone()));
            (then.rate / proposal.prediction.rate).min(lesson.delivered)
        })
    }
}

/// Choices apart from the sizes of teams and tiles, which change with the nodes.
pub(crate) fn structure(mut choices: Choices) -> Choices {
    for piece in &mut choices.pieces {
        piece.tile = 0;
        if let Split::Axis { team, .. } = &mut piece.split {
            *team = 0;
        }
    }
    choices
}
