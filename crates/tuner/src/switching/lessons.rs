//! Remembers what each structure really cost and delivered, so that measured plans are compared by their measurements.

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
    choices: Choices,
    costs: Costs,
    /// The part of its modelled rate that it is known to deliver.
    realised: f64,
    until: Duration,
}

impl Lessons {
    pub fn learn(&mut self, now: Duration, plan: &Compiled, costs: &Costs, realised: f64) {
        let (structure, choices) = (structure(plan), Choices::of(plan));
        self.0.retain(|lesson| lesson.structure != structure);
        self.0.push(Lesson {
            structure,
            choices,
            costs: costs.clone(),
            realised,
            until: now + REMEMBERED_FOR,
        });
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
            (then.rate / proposal.prediction.rate).min(1.0)
        })
    }

    /// The structure that ran before that of `plan`, placed on `machines`, and the positions a second that it would deliver.
    pub fn predecessor(&self, plan: &Compiled, machines: &Machines) -> Option<(Proposal, f64)> {
        let lesson = self.0.last().filter(|lesson| lesson.structure != structure(plan))?;
        let proposal =
            Proposal::new(&plan.graph, &lesson.choices, &lesson.costs.apply(machines.clone())).ok()?;
        let rate = proposal.prediction.positions_per_second * lesson.realised;
        Some((proposal, rate))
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
