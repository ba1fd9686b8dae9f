//! Work that takes too long for the controller's own thread: checking a program, planning, and tuning.
//!
//! The controller hands its shell an [`Errand`] as an effect, and goes on answering and dealing. An errand owns copies of
//! all that it needs. Its [`ErrandOutcome`] comes back as an event, and is dropped if the cluster has moved on meanwhile.

use std::collections::VecDeque;
use std::fmt;

use retune_tuner::Tuner;

use super::amending::Amending;
use super::planner::{Approved, Refusal, Replanned};
use super::submission::Accepted;
use super::tuning::Verdict;
use crate::Link;
use crate::view::{RunId, View};

pub struct Errand(Box<dyn FnOnce() -> ErrandOutcome + Send>);

pub struct ErrandOutcome {
    purpose: Purpose,
    premise: Premise,
    finished: Finished,
}

/// One errand for each purpose runs at a time. So threads are bounded, and an operator's long search does not delay
/// the plan that replaces a lost node.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Purpose {
    Request,
    Membership,
    Tuning,
    Retirement,
}

pub(super) enum Finished {
    /// For the request with this link and number.
    Request((Link, u64), Prepared),
    FirstPlan(Result<Approved, String>),
    Replanned(Replanned),
    WithoutStragglers(Result<Approved, String>),
    Retirement(Result<Box<Amending>, Refusal>),
    /// The tuner as it is after deciding.
    Decision(Box<Tuner>, Option<Verdict>),
}

/// The slow part of a request.
pub(super) enum Prepared {
    Submission(Result<Box<Accepted>, String>),
    Switch(Result<Approved, Refusal>),
    Addition(Result<Box<Amending>, Refusal>),
}

/// What an errand takes for granted: the run and its revision, the last epoch that was proposed, and whether that is still a proposal.
#[derive(Clone, Copy, PartialEq)]
struct Premise(Option<RunId>, usize, u64, bool);

#[derive(Default)]
pub(super) struct Errands {
    unsent: VecDeque<Errand>,
    running: Vec<Purpose>,
}

impl Errand {
    /// This may take seconds. Give the result to [`super::Controller::finish_errand`].
    pub fn run(self) -> ErrandOutcome {
        self.0()
    }
}

impl fmt::Debug for Errand {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Errand")
    }
}

impl Premise {
    fn of(view: &View) -> Premise {
        Premise(
            view.run_id(),
            view.amendments.log.len(),
            view.plans.last_epoch,
            view.plans.proposed.is_some(),
        )
    }
}

impl Errands {
    pub fn is_running(&self, purpose: Purpose) -> bool {
        self.running.contains(&purpose)
    }

    /// `view` is the one that `work` has copied from.
    pub fn start(&mut self, purpose: Purpose, view: &View, work: impl FnOnce() -> Finished + Send + 'static) {
        assert!(!self.is_running(purpose), "two errands have one purpose");
        self.running.push(purpose);
        let premise = Premise::of(view);
        self.unsent.push_back(Errand(Box::new(move || ErrandOutcome { purpose, premise, finished: work() })));
    }

    pub fn poll(&mut self) -> Option<Errand> {
        self.unsent.pop_front()
    }

    /// `None` if the run or its plans have changed since the errand began. Whoever wanted it then asks again.
    pub fn finish(&mut self, view: &View, outcome: ErrandOutcome) -> Option<Finished> {
        self.running.retain(|&purpose| purpose != outcome.purpose);
        (outcome.premise == Premise::of(view)).then_some(outcome.finished)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outcome_is_dropped_if_another_plan_was_proposed_meanwhile() {
        let (mut errands, mut view) = (Errands::default(), View::default());
        let [first, second] = [Purpose::Membership, Purpose::Request].map(|purpose| {
            errands.start(purpose, &view, || Finished::WithoutStragglers(Err("no plan".into())));
            errands.poll().expect("it was started").run()
        });
        assert!(errands.finish(&view, first).is_some());
        assert!(!errands.is_running(Purpose::Membership) && errands.is_running(Purpose::Request));
        view.plans.edit(1).last_epoch += 1;
        assert!(errands.finish(&view, second).is_none());
        assert!(!errands.is_running(Purpose::Request));
    }
}
