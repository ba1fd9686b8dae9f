//! Remembers what each structure really cost, so that one that disappointed is not tried again and again.

use std::time::Duration;

use retune_compiler::{Choices, Compiled, Machines, Proposal, Split, predict};

use crate::model::Costs;

/// After this a structure gets another chance, but only from a plan that cannot keep up.
const REMEMBERED_FOR: Duration = Duration::from_secs(3600);

/// The structures that have run, each with the costs that were measured under it.
#[derive(Clone, Default)]
pub(super) struct Lessons(Vec<Lesson>);

#[derive(Clone)]
struct Lesson {
    structure: Choices,
    costs: Costs,
    /// The part of its modelled rate that it delivered if it failed, and otherwise 1.
    delivered: f64,
    until: Duration,
}

impl Lessons {
    pub fn learn(&mut self, now: Duration, plan: &Compiled, costs: &Costs, delivered: f64) {
        let structure = structure(plan);
        self.0.retain(|lesson| lesson.structure != structure);
        self.0.push(Lesson { structure, costs: costs.clone(), delivered, until: now + REMEMBERED_FOR });
    }

    pub fn forget_old(&mut self, now: Duration) {
        self.0.retain(|lesson| now < lesson.until);
    }

    /// The part of its predicted rate that a proposal can be trusted for. Costs that were measured under one
    /// plan can flatter another, and without this each of two plans could look better from the other.
    pub fn trust(&self, proposal: &Proposal, machines: &Machines) -> f64 {
        let structure = structure(&proposal.compiled);
        let lesson = self.0.iter().find(|lesson| lesson.structure == structure);
        lesson.map_or(1.0, |lesson| {
            let then = predict(&proposal.compiled, &lesson.costs.apply(machines.clone()));
            (then.rate / proposal.prediction.rate).min(1.0) * lesson.delivered
        })
    }
}

/// A plan's choices apart from the sizes of teams, spans and tiles: what is fused, and how each piece is split.
pub(super) fn structure(plan: &Compiled) -> Choices {
    let mut choices = Choices::of(plan);
    for piece in &mut choices.pieces {
        (piece.span, piece.tile) = (0, 0);
        if let Split::Axis { team, .. } = &mut piece.split {
            *team = 0;
        }
    }
    choices
}
