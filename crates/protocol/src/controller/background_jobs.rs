//! Work that takes too long for the controller's own thread: checking a program, planning, and tuning.
//!
//! The controller hands its shell a [`BackgroundJob`] as an effect, and goes on answering and dealing. A job owns copies
//! of all that it needs. Its [`JobOutcome`] comes back as an event, and is dropped if the cluster has moved on meanwhile.

use std::collections::VecDeque;
use std::fmt;

use retune_tuner::Tuner;

use super::plans::amending::Amending;
use super::plans::planner::{Approved, Refusal, Replanned};
use super::plans::tuning::Verdict;
use super::submission::Accepted;
use crate::containment::{Panicked, contain};
use crate::model::view::{RunId, View};
use crate::wire::request::RequestError;
use crate::{Epoch, Link, ViewVersion};

pub struct BackgroundJob {
    purpose: Purpose,
    premise: Premise,
    /// The link and number of the request that it serves, if it serves one.
    request: Option<(Link, u64)>,
    work: Box<dyn FnOnce() -> Finished + Send>,
}

pub struct JobOutcome {
    purpose: Purpose,
    premise: Premise,
    finished: Finished,
}

/// One background job for each purpose runs at a time. So threads are bounded, and an operator's long search does not delay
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
    FirstPlan(Result<Approved, RequestError>),
    Replanned(Replanned),
    WithoutStragglers(Result<Approved, RequestError>),
    Retirement(Result<Box<Amending>, Refusal>),
    /// The tuner as it is after deciding.
    Decision(Box<Tuner>, Option<Verdict>),
    /// One that served no request has panicked.
    Panicked(Purpose, String),
}

/// The slow part of a request.
pub(super) enum Prepared {
    Submission(Result<Box<Accepted>, RequestError>),
    Switch(Result<Approved, Refusal>),
    Addition(Result<Box<Amending>, Refusal>),
    /// Its plan caused a panic, or the switch that it needs cannot be made.
    Refused(RequestError),
}

/// What a background job takes for granted: the run and its revision, the last epoch that was proposed, whether that is still
/// a proposal, and when a node last came back with less memory.
#[derive(Clone, Copy, PartialEq)]
struct Premise(Option<RunId>, usize, Epoch, bool, Option<ViewVersion>);

#[derive(Default)]
pub(super) struct BackgroundJobs {
    unsent: VecDeque<BackgroundJob>,
    running: Vec<Purpose>,
}

impl BackgroundJob {
    /// This may take seconds. Give the result to [`super::Controller::finish_job`].
    pub fn run(self) -> JobOutcome {
        JobOutcome { purpose: self.purpose, premise: self.premise, finished: (self.work)() }
    }

    /// The same, but a panic becomes a refusal. Otherwise a request that provokes one would end each leader in turn.
    pub fn run_contained(self) -> JobOutcome {
        let BackgroundJob { purpose, premise, request, work } = self;
        let finished = contain(work).unwrap_or_else(|Panicked(why)| match request {
            Some(request) => Finished::Request(
                request,
                Prepared::Refused(format!("no plan could be made, as {why}").into()),
            ),
            None => Finished::Panicked(purpose, why),
        });
        JobOutcome { purpose, premise, finished }
    }
}

impl fmt::Debug for BackgroundJob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("BackgroundJob")
    }
}

impl Premise {
    fn of(view: &View) -> Premise {
        Premise(
            view.run_id(),
            view.amendments.revision(),
            view.plans.last_epoch,
            view.plans.proposed.is_some(),
            view.roster
                .0
                .iter()
                .map(|member| member.shrunk)
                .filter(|&version| version > ViewVersion(0))
                .max(),
        )
    }
}

impl BackgroundJobs {
    pub fn is_running(&self, purpose: Purpose) -> bool {
        self.running.contains(&purpose)
    }

    /// `view` is the one that `work` has copied from.
    pub fn start(&mut self, purpose: Purpose, view: &View, work: impl FnOnce() -> Finished + Send + 'static) {
        self.send(BackgroundJob { purpose, premise: Premise::of(view), request: None, work: Box::new(work) });
    }

    /// The same for the slow part of the request with this link and number.
    pub fn prepare(
        &mut self,
        request: (Link, u64),
        view: &View,
        work: impl FnOnce() -> Prepared + Send + 'static,
    ) {
        let work = Box::new(move || Finished::Request(request, work()));
        self.send(BackgroundJob {
            purpose: Purpose::Request,
            premise: Premise::of(view),
            request: Some(request),
            work,
        });
    }

    fn send(&mut self, job: BackgroundJob) {
        assert!(!self.is_running(job.purpose), "two jobs have one purpose");
        self.running.push(job.purpose);
        self.unsent.push_back(job);
    }

    pub fn poll(&mut self) -> Option<BackgroundJob> {
        self.unsent.pop_front()
    }

    /// `None` if the run or its plans have changed since the background job began. Whoever wanted it then asks again.
    pub fn finish(&mut self, view: &View, outcome: JobOutcome) -> Option<Finished> {
        self.running.retain(|&purpose| purpose != outcome.purpose);
        (outcome.premise == Premise::of(view)).then_some(outcome.finished)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ViewVersion;

    #[test]
    fn a_panic_while_planning_is_a_refusal_with_its_reason() {
        let (mut jobs, view) = (BackgroundJobs::default(), View::default());
        jobs.prepare((Link::Controller, 7), &view, || panic!("no reads"));
        let outcome = jobs.poll().expect("it was started").run_contained();
        let Some(Finished::Request((_, 7), Prepared::Refused(why))) = jobs.finish(&view, outcome) else {
            panic!("the request was not refused");
        };
        assert!(why.to_string().ends_with("no reads") && !jobs.is_running(Purpose::Request));
    }

    #[test]
    fn an_outcome_is_dropped_if_another_plan_was_proposed_meanwhile() {
        let (mut jobs, mut view) = (BackgroundJobs::default(), View::default());
        let [first, second] = [Purpose::Membership, Purpose::Request].map(|purpose| {
            jobs.start(purpose, &view, || Finished::WithoutStragglers(Err("no plan".into())));
            jobs.poll().expect("it was started").run()
        });
        assert!(jobs.finish(&view, first).is_some());
        assert!(!jobs.is_running(Purpose::Membership) && jobs.is_running(Purpose::Request));
        view.plans.edit(ViewVersion(1)).last_epoch.0 += 1;
        assert!(jobs.finish(&view, second).is_none());
        assert!(!jobs.is_running(Purpose::Request));
    }
}
