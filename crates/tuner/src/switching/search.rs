//! Looks for a plan that the model puts above the present one.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fmt;

use retune_compiler::{
    Choices, Compiled, Layout, Machines, Piece, Prediction, Proposal, Split, best_where, independent_axes,
    predict,
};

use super::lessons::Lessons;
use super::shortlist::Shortlist;
use crate::Situation;
use crate::numbers::percent;

/// The factor by which the model may err about one plan against another.
pub(super) const MODEL_ERROR: f64 = 1.08;

pub(super) struct Candidate {
    pub proposal: Proposal,
    pub gain: Gain,
}

/// What a switch should gain. Each figure is the new rate over the old.
#[derive(Clone, Copy)]
pub(super) struct Gain {
    expected: f64,
    pub least: f64,
    most: f64,
}

impl fmt::Display for Gain {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} (between {} and {})", percent(self.expected), percent(self.least), percent(self.most))
    }
}

/// The best plan for `machines` that can be switched to, or else why the present one is to stay. The bounds of its gain also cover the same nodes as
/// they are at `present`. The result depends on the arguments alone.
pub(super) fn search(
    at: &Situation,
    machines: &Machines,
    present: &Machines,
    lessons: &Lessons,
    shortlist: &Shortlist,
) -> Result<Candidate, String> {
    let plan = at.plan;
    let predicted = predict(plan, machines);
    let trust = |new: &Proposal| lessons.trust(new, plan, machines);
    let gain = |new: &Proposal| trust(new) * new.prediction.rate / predicted.rate;
    // To insist on a faster plan would make the search try every combination whenever there is none.
    let obstacle = RefCell::new(None);
    let is_sound = |new: &Proposal| match gain(new) > 1.0 {
        true => shortlist
            .has_failed(&new.compiled)
            .then(|| "it has lately been tried, and failed".into())
            .or_else(|| (at.obstacle)(new))
            .map(|why| obstacle.replace(Some(why)))
            .is_none(),
        false => trust(new) == 1.0,
    };
    // Of equals the last wins, which is the present structure placed again.
    let proposals = [
        best_where(&plan.graph, machines, &Layout::ALL, is_sound).map(|(_, proposal)| proposal),
        Proposal::new(&plan.graph, &Choices::of(plan), machines),
    ];
    let proposals = near(plan, machines, &predicted).chain(proposals.into_iter().flatten());
    let others = proposals.filter(|new| *new.plan() != *plan.plan && is_sound(new));
    let best = others.map(|new| (gain(&new), new)).max_by(|a, b| a.0.total_cmp(&b.0));
    let Some((expected, proposal)) = best.filter(|&(gain, _)| gain > 1.0) else {
        return Err(match obstacle.into_inner() {
            Some(why) => format!("A faster plan cannot be switched to, because {why}"),
            None => "No other plan is predicted to be faster".into(),
        });
    };
    let now = trust(&proposal) * predict(&proposal.compiled, present).rate / predict(plan, present).rate;
    let (least, most) = (expected.min(now) / MODEL_ERROR, expected.max(now) * MODEL_ERROR);
    Ok(Candidate { proposal, gain: Gain { expected, least, most } })
}

/// The present plan with its dearest sequential piece split in other ways, which no layout has: along each of its axes, and
/// over a third fewer nodes or half as many again.
pub(super) fn near(
    plan: &Compiled,
    machines: &Machines,
    predicted: &Prediction,
) -> impl Iterator<Item = Proposal> + use<> {
    let sequential = (0..plan.plan.pieces.len()).filter(|&piece| plan.is_sequential(piece));
    let dearest =
        sequential.max_by(|&a, &b| predicted.piece_seconds[a].total_cmp(&predicted.piece_seconds[b]));
    let mut found = Vec::new();
    if let Some(index) = dearest {
        let (ours, team) = (Choices::of(plan), plan.shard_count(index, 0));
        for axis in
            independent_axes(&plan.graph, &ours.pieces[index].stages).into_iter().filter(|it| it.len > 1)
        {
            let teams =
                BTreeSet::from([2 * team / 3, team, (3 * team).div_ceil(2).min(machines.nodes.len())]);
            for team in teams.into_iter().filter(|&team| team > 0) {
                let mut choices = ours.clone();
                choices.pieces[index].split = Split::Axis { axis: axis.name.clone(), team };
                found.extend(Proposal::new(&plan.graph, &choices, machines));
            }
        }
    }
    found.into_iter()
}

/// In words.
pub(super) fn change(old: &Compiled, new: &Compiled) -> String {
    let sizes = |of: fn(&Piece) -> u64| [old, new].map(|it| Vec::from_iter(it.plan.pieces.iter().map(of)));
    let ([old_spans, spans], [old_tiles, tiles]) = (sizes(|piece| piece.span), sizes(|piece| piece.tile));
    if old.summary() != new.summary() {
        format!("Changing to [{}]", new.summary())
    } else if old_spans != spans {
        format!("Changing the pieces' spans from {old_spans:?} to {spans:?} positions")
    } else if old_tiles != tiles {
        format!("Changing the pieces' tiles from {old_tiles:?} to {tiles:?} positions")
    } else {
        "Placing the same pieces again".into()
    }
}
