//! Looks for a plan that the model puts above the present one.

use retune_compiler::{Choices, Compiled, Layout, Machines, Prediction, Proposal, best_where};

use super::lessons::{Lessons, structure};
use crate::Situation;
use crate::gain::Gain;
use crate::model::{Model, Purpose, at_its_best};

/// How far the model may err about a structure that is not running, and about the one that is.
const MODEL_ERROR: f64 = 1.04;
const PLACEMENT_ERROR: f64 = 1.03;

pub(super) struct Candidate {
    pub proposal: Proposal,
    pub gain: Gain,
}

/// The better of the present structure placed again, and the best of all. Each is weighed both for what
/// the nodes can be depended on for and for what they do now, which gives the bounds.
pub(super) fn search(
    at: &Situation,
    model: &Model,
    machines: &Machines,
    present: &Prediction,
    lessons: &Lessons,
) -> Option<Candidate> {
    let (graph, choices) = (&at.plan.graph, Choices::of(at.plan));
    let own = structure(at.plan);
    let is_alike = |proposal: &Proposal| structure(&proposal.compiled) == own;
    let trust = |proposal: &Proposal| match is_alike(proposal) {
        true => 1.0,
        false => lessons.trust(proposal, machines),
    };
    let is_faster = |proposal: &Proposal| proposal.prediction.rate * trust(proposal) > present.rate;
    // To insist on a faster plan would make the search try every combination whenever there is none.
    let is_sound = |proposal: &Proposal| trust(proposal) == 1.0 || is_faster(proposal);
    let proposals = [
        best_where(graph, machines, &Layout::ALL, is_sound).map(|(_, proposal)| proposal),
        Proposal::new(graph, &choices, machines),
    ];
    let expected = model.machines(&at.machines, Purpose::Estimate);
    let others = proposals.into_iter().flatten().filter(|new| *new.plan() != at.plan.plan && is_faster(new));
    let candidates = others.map(|proposal| {
        let gain = trust(&proposal) * proposal.prediction.rate / present.rate;
        let gain_now = trust(&proposal) * at_its_best(&proposal.compiled, &expected).rate
            / at_its_best(at.plan, &expected).rate;
        let error = if is_alike(&proposal) { PLACEMENT_ERROR } else { MODEL_ERROR };
        Candidate { proposal, gain: Gain::new(gain, gain_now, error) }
    });
    candidates.max_by(|a, b| a.gain.least.total_cmp(&b.gain.least))
}

/// In words.
pub(super) fn change(old: &Compiled, new: &Compiled) -> String {
    let tiles = |plan: &Compiled| plan.plan.pieces.iter().map(|piece| piece.tile).collect::<Vec<_>>();
    if structure(old) != structure(new) {
        format!("Changing to [{}]", new.summary())
    } else if tiles(old) != tiles(new) {
        format!("Changing the pieces' tiles from {:?} to {:?} positions", tiles(old), tiles(new))
    } else {
        "Placing the same pieces again".into()
    }
}
