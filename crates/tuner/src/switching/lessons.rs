//! Remembers what each plan really cost and delivered, so that plans which have run are compared by their measurements.
//!
//! A lesson is the part of its modelled rate that a plan delivered. So it follows the nodes as they drift, and a plan that
//! has lost is taken up again only if they change in a way that favours it.

use retune_compiler::{Choices, Compiled, Machines, Proposal, Split, predict};

use crate::model::{Costs, LARGE_CHANGE, NOISE};
use crate::numbers::apart;

/// The oldest is dropped to make room.
const MAX_LESSONS: usize = 12;
/// How far each measurement moves a lesson that it agrees with.
const SMOOTHING: f64 = 0.15;
/// A plan that was never driven to its limit is taken to be good for this part of what the model gave it.
const SURELY_DELIVERED: f64 = 0.8;

/// The plan that ran last comes last.
#[derive(Clone, Default)]
pub(super) struct Lessons(Vec<Lesson>);

#[derive(Clone)]
struct Lesson {
    choices: Choices,
    /// As measured under it. Costs that were measured under one plan can flatter another.
    costs: Costs,
    /// Positions a second, by those costs and on the nodes as they were.
    modelled: f64,
    /// The part of that which it delivered.
    realised: f64,
    /// Whether it did so flat out.
    is_measured: bool,
    /// Whether it was left for one that had delivered more.
    has_lost: bool,
}

/// A plan that has run, placed on the nodes as they are now.
pub(super) struct Veteran {
    pub proposal: Proposal,
    /// The positions a second that it should deliver.
    pub rate: f64,
    pub is_measured: bool,
    pub has_lost: bool,
}

impl Lesson {
    /// Whether it says what the plan delivers now that the model gives it so much.
    fn holds_at(&self, modelled: f64) -> bool {
        self.is_measured && apart(modelled, self.modelled) < LARGE_CHANGE
    }
}

impl Lessons {
    /// `delivery` is what the present plan delivers, which `is_flat_out` or else a lower bound.
    pub fn learn(&mut self, plan: &Compiled, costs: &Costs, modelled: f64, delivery: f64, is_flat_out: bool) {
        let (choices, shown) = (Choices::of(plan), delivery / modelled);
        if !shown.is_finite() {
            return;
        }
        let old = self.0.extract_if(.., |lesson| lesson.choices == choices).next();
        let measured = old.as_ref().filter(|old| old.holds_at(modelled));
        let lesson = match measured {
            Some(old) if !is_flat_out && shown < NOISE * old.realised => old.clone(),
            _ => Lesson {
                realised: match measured.map(|old| old.realised) {
                    _ if !is_flat_out => shown.clamp(SURELY_DELIVERED, 1.0),
                    Some(old) if apart(old, shown) < NOISE => old + SMOOTHING * (shown - old),
                    _ => shown,
                },
                choices,
                costs: costs.clone(),
                modelled,
                is_measured: is_flat_out,
                has_lost: old.is_some_and(|old| old.has_lost),
            },
        };
        self.0.push(lesson);
        self.0.drain(..self.0.len().saturating_sub(MAX_LESSONS));
    }

    /// The present plan is being left for one that has delivered more.
    pub fn note_loss(&mut self) {
        self.0.last_mut().into_iter().for_each(|lesson| lesson.has_lost = true);
    }

    /// The part of its modelled rate that the present plan delivers flat out, if that has been seen.
    pub fn realised(&self, plan: &Compiled, modelled: f64) -> Option<f64> {
        self.of(&Choices::of(plan)).filter(|it| it.holds_at(modelled)).map(|it| it.realised)
    }

    /// Whether this plan has run flat out on nodes like these.
    pub fn has_measured(&self, plan: &Compiled, machines: &Machines) -> bool {
        self.of(&Choices::of(plan)).is_some_and(|it| it.holds_at(modelled(plan, it, machines)))
    }

    pub fn knows_structure(&self, plan: &Compiled) -> bool {
        self.of_structure(plan).is_some()
    }

    /// The factor for the gain that the model gives a proposal over the `present` plan. It goes by the proposal's own lesson,
    /// or else by one of its structure, which can only lower it.
    pub fn trust(&self, proposal: &Proposal, present: &Compiled, machines: &Machines) -> f64 {
        let (plan, ours) = (&proposal.compiled, Choices::of(present));
        let choices = Choices::of(plan);
        let similar = || self.of_structure(plan).filter(|_| structure(plan) != structure(present));
        let Some(lesson) = self.of(&choices).filter(|_| choices != ours).or_else(similar) else { return 1.0 };
        let then = modelled(plan, lesson, machines);
        let own = self.of(&ours).filter(|it| it.is_measured).map_or(1.0, |it| it.realised);
        let realised = if lesson.holds_at(then) { lesson.realised / own } else { 1.0 };
        (then * realised / proposal.prediction.positions_per_second).min(1.0)
    }

    /// The plans besides the present one that have run flat out, and the last before it in any case.
    pub fn veterans(&self, present: &Compiled, machines: &Machines) -> Vec<Veteran> {
        let ours = Choices::of(present);
        let others = self.0.iter().rev().filter(|lesson| lesson.choices != ours).enumerate();
        let veterans = others.filter(|(age, it)| it.is_measured || *age == 0).filter_map(|(age, lesson)| {
            let proposal =
                Proposal::new(&present.graph, &lesson.choices, &lesson.costs.apply(machines.clone())).ok()?;
            let modelled = proposal.prediction.positions_per_second;
            let is_measured = lesson.holds_at(modelled);
            let rate = modelled * lesson.realised;
            // Other nodes can give it other teams, of which the lesson says nothing.
            let is_same = Choices::of(&proposal.compiled) == lesson.choices;
            (is_same && (is_measured || age == 0)).then_some(Veteran {
                proposal,
                rate,
                is_measured,
                has_lost: lesson.has_lost,
            })
        });
        veterans.collect()
    }

    fn of(&self, choices: &Choices) -> Option<&Lesson> {
        self.0.iter().find(|lesson| lesson.choices == *choices)
    }

    fn of_structure(&self, plan: &Compiled) -> Option<&Lesson> {
        let structure = structure(plan);
        self.0.iter().rfind(|lesson| without_sizes(lesson.choices.clone()) == structure)
    }
}

fn modelled(plan: &Compiled, lesson: &Lesson, machines: &Machines) -> f64 {
    predict(plan, &lesson.costs.apply(machines.clone())).positions_per_second
}

/// A plan's choices apart from the sizes of teams, spans and tiles: what is fused, and how each piece is split.
pub(super) fn structure(plan: &Compiled) -> Choices {
    without_sizes(Choices::of(plan))
}

fn without_sizes(mut choices: Choices) -> Choices {
    for piece in &mut choices.pieces {
        (piece.span, piece.tile) = (0, 0);
        if let Split::Axis { team, .. } = &mut piece.split {
            *team = 0;
        }
    }
    choices
}
