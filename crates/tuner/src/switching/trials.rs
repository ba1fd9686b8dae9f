//! Chooses plans to try when the cluster is falling behind, and the model sees no sure gain. The model can be wrong about
//! a plan that has never run, and a switch is guarded, so it is cheaper to measure.
//!
//! The rule is optimism: a plan is tried if it would win with the benefit of the doubt. That doubt is as large as the
//! model's latest errors, so trials end once it has proved right.

use std::time::Duration;

use retune_compiler::{Choices, Compiled, Crew, Layout, Machines, Prediction, Proposal, best_where, predict};

use super::lessons::Lessons;
use super::search::{MODEL_ERROR, near};
use super::shortlist::Shortlist;
use super::standing::Standing;
use crate::Situation;
use crate::model::{Model, NOISE};
use crate::numbers::apart;

/// The factor by which a forecast is doubted until a switch has been seen to turn out.
const FIRST_DOUBT: f64 = 2.0;
/// A cluster has been keeping up if output has not slipped for this long.
const KEEPING_UP: Duration = Duration::from_secs(2);
/// It is then given time to recover by itself: little if its work has since grown by this factor, and otherwise much. The
/// likely cause is then pauses, which no plan cures, or slow nodes, which the model sees.
const HEAVIER: f64 = 1.15;
const PATIENCE: Duration = Duration::from_secs(6);
const PATIENCE_WITH_NOISE: Duration = Duration::from_secs(60);
/// How far each decision moves the load that it is known to keep up with.
const SMOOTHING: f64 = 0.05;
/// After so many trials have lost it rests, at first for this long, and each further time for four times as long.
const MAX_LOSSES: u32 = 2;
const FIRST_REST: Duration = Duration::from_secs(60);
/// All is forgotten once the cluster has kept up for this long.
const CALM: Duration = Duration::from_secs(60);

#[derive(Clone, Default)]
pub(super) struct Trials {
    tried: Vec<Choices>,
    /// The factor by which the last switch differed from its forecast.
    error: Option<f64>,
    losses: u32,
    rest: Duration,
    /// Nothing is tried before then.
    until: Duration,
    /// When output last slipped or stood still.
    troubled: Duration,
    /// When it was last keeping up, and the cores' worth of work that had been coming.
    kept_up: Option<(Duration, f64)>,
    /// When the load was last no heavier than that.
    was_usual: Duration,
}

impl Trials {
    pub fn follow(&mut self, now: Duration, standing: &Standing) {
        if standing.is_slipping || standing.delivery == 0.0 {
            self.troubled = now;
        } else if now >= self.troubled + KEEPING_UP {
            let load = standing.work();
            self.kept_up = Some((now, self.kept_up.map_or(load, |(_, old)| old + SMOOTHING * (load - old))));
        }
        if now >= self.troubled + CALM {
            *self = Trials { kept_up: self.kept_up, ..Trials::default() };
        }
        if self.kept_up.is_some_and(|(_, load)| standing.work() <= HEAVIER * load) {
            self.was_usual = now;
        }
    }

    /// Whether it is too soon to say that the plan is to blame for a backlog.
    pub fn is_patient(&self, now: Duration) -> bool {
        self.kept_up.is_some_and(|(then, _)| {
            now < (then + PATIENCE_WITH_NOISE).min(then.max(self.was_usual) + PATIENCE)
        })
    }

    /// A switch has gained so many times what it was forecast to.
    pub fn note_outcome(&mut self, surprise: f64) {
        self.error = Some(apart(surprise, 1.0));
    }

    /// A plan has lost, or has been withdrawn or undone.
    pub fn note_loss(&mut self, now: Duration) {
        self.losses += 1;
        if self.losses >= MAX_LOSSES {
            (self.losses, self.rest) = (0, FIRST_REST.max(self.rest.saturating_mul(4)));
            self.until = now.saturating_add(self.rest);
        }
    }

    /// The plan to try and its forecast gain, or else why there is none.
    pub fn next(
        &mut self,
        at: &Situation,
        (model, machines): (&Model, &Machines),
        lessons: &Lessons,
        shortlist: &Shortlist,
    ) -> Result<(Proposal, f64), &'static str> {
        let (plan, present) = (at.plan, predict(at.plan, machines));
        if at.now < self.until {
            return Err("Other plans have lately been tried, and did no better");
        } else if waits_for_input(at, model) {
            return Err(
                "Its work waits for input or for links, and not for cores, so no other plan is tried",
            );
        }
        let ours = Choices::of(plan);
        let is_new = |new: &Proposal| {
            let choices = Choices::of(&new.compiled);
            let is_known = choices == ours
                || self.tried.contains(&choices)
                || shortlist.has_failed(&new.compiled)
                || lessons.has_measured(&new.compiled, machines);
            !(is_known || (is_dealt(plan) && does_more_work(&new.prediction, &present)))
        };
        let doubt = self.error.map_or(FIRST_DOUBT, |error| error.min(FIRST_DOUBT));
        let gain = |new: &Proposal| lessons.trust(new, plan, machines) * new.prediction.rate / present.rate;
        let may_win =
            |new: &Proposal| is_new(new) && gain(new) * doubt > NOISE && (at.obstacle)(new).is_none();
        let best =
            |suits: &dyn Fn(&Proposal) -> bool| best_where(&plan.graph, machines, &Layout::ALL, suits).ok();
        let is_unknown = |new: &Proposal| !lessons.knows_structure(&new.compiled);
        let found = [best(&may_win), best(&|new| is_unknown(new) && may_win(new))].into_iter().flatten();
        let all = found.map(|(_, new)| new).chain(near(plan, machines, &present).filter(may_win));
        // Other sizes of a structure that has run hold fewer surprises.
        let promise = |new: &Proposal| gain(new) * if is_unknown(new) { MODEL_ERROR } else { 1.0 };
        let Some((_, proposal)) = all.map(|new| (promise(&new), new)).max_by(|a, b| a.0.total_cmp(&b.0))
        else {
            return Err("No plan that has yet to be tried could do better");
        };
        let gain = gain(&proposal);
        self.tried.push(Choices::of(&proposal.compiled));
        Ok((proposal, gain))
    }
}

/// Whether the plan is held back by something that no other plan would change, such as sources that are late.
pub(super) fn waits_for_input(at: &Situation, model: &Model) -> bool {
    is_dealt(at.plan) && !model.are_cores_full()
}

/// Whether no work is fixed to any node. The dealer then keeps all of them busy, and only a plan that does less can win.
fn is_dealt(plan: &Compiled) -> bool {
    plan.plan.pieces.iter().all(|piece| piece.crew == Crew::Holders)
}

fn does_more_work(new: &Prediction, old: &Prediction) -> bool {
    new.seconds_per_byte > old.seconds_per_byte && new.rate <= old.rate
}
