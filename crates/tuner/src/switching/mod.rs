//! The dear move: another plan. The least that it should gain must last, and must repay the cost of a switch.

mod check;
mod lessons;
mod search;
mod standing;

use std::time::Duration;

use retune_compiler::{Choices, Machines, Proposal, input_shares};

use self::check::SwitchCheck;
use self::lessons::{Lessons, structure};
use self::search::{Candidate, change, search};
use self::standing::Standing;
use crate::flow::Flow;
use crate::model::{Model, Purpose, at_its_best, capacity};
use crate::numbers::{apart, since};
use crate::sharing::with_trickles;
use crate::{Action, Decision, Situation};

/// The least gain that is worth a switch.
const WORTHWHILE: f64 = 1.04;
/// A switch must repay its cost within this many seconds.
const PAYBACK_SECONDS: f64 = 60.0;
/// Seconds: the cost of a switch until one has been timed, and what the overlap adds to the preparation.
const FIRST_COST: f64 = 1.5;
const OVERLAP_COST: f64 = 0.5;
/// How long a gain must last if a backlog is growing, and if not.
const WHEN_BEHIND: Duration = Duration::from_secs(1);
const WHEN_KEEPING_UP: Duration = Duration::from_secs(5);
/// A new plan runs this long before anything is concluded from it, or longer if a piece is still untimed.
const SETTLING: Duration = Duration::from_secs(2);
const CHECK_AFTER: Duration = Duration::from_secs(7);
const UNTIMED_PATIENCE: Duration = Duration::from_secs(15);
const OPERATOR_HOLD: Duration = Duration::from_secs(30);
/// Output that is behind at less than this load was held up by something that has passed.
const NEAR_THE_LIMIT: f64 = 0.9;
/// Plans are searched again when a node has changed by this factor, and now and then anyway.
const CHANGED: f64 = 1.05;
const SEARCH_EVERY: Duration = Duration::from_secs(10);

pub(crate) struct Switching {
    epoch: u64,
    /// When this epoch was first seen at work.
    began: Option<Duration>,
    asked: Option<Duration>,
    held_until: Duration,
    cost: f64,
    searched: Option<(Duration, Machines)>,
    gaining_since: Option<Duration>,
    check: Option<SwitchCheck>,
    lessons: Lessons,
}

impl Switching {
    pub fn new() -> Switching {
        Switching {
            epoch: 0,
            began: None,
            asked: None,
            held_until: Duration::ZERO,
            cost: FIRST_COST,
            searched: None,
            gaining_since: None,
            check: None,
            lessons: Lessons::default(),
        }
    }

    pub fn hold(&mut self, now: Duration) {
        self.held_until = now + OPERATOR_HOLD;
    }

    /// Keeps track of plans, whoever chose them. If that ends the check of a switch, it says so.
    pub fn follow(&mut self, at: &Situation, flow: &Flow) -> Option<Decision> {
        let (epoch, mut interruption) = (self.epoch, None);
        if at.epoch != self.epoch {
            match self.asked.take() {
                Some(asked) => self.cost = f64::midpoint(self.cost, since(at.now, asked) + OVERLAP_COST),
                None => interruption = Some("another plan came"),
            }
            (self.epoch, self.began, self.searched, self.gaining_since) = (at.epoch, None, None, None);
        }
        if !at.overlapping && flow.delivery() > 0.0 {
            self.began.get_or_insert(at.now);
        }
        if at.paused || at.now < self.held_until {
            interruption = Some("the operator took over");
        }
        if at.paused {
            (self.gaining_since, self.held_until) = (None, Duration::ZERO);
        }
        let interruption = interruption?;
        self.check.take().filter(|check| check.from_epoch != epoch)?;
        let reason = format!("{interruption} before the gain of epoch {epoch} could be seen");
        Some(Decision { action: Action::SwitchSeen, reason })
    }

    pub fn is_settled(&self, now: Duration) -> bool {
        self.has_run_for(now, SETTLING)
    }

    fn has_run_for(&self, now: Duration, time: Duration) -> bool {
        self.began.is_some_and(|began| now >= began + time)
    }

    pub fn decide(&mut self, at: &Situation, model: &Model, flow: &Flow) -> Option<Decision> {
        let is_timed = model.knows(at) || self.has_run_for(at.now, UNTIMED_PATIENCE);
        let wait = if self.check.is_some() { CHECK_AFTER } else { SETTLING };
        if !is_timed || !self.has_run_for(at.now, wait) || flow.demand() == 0.0 {
            return None;
        }
        let machines = model.machines(&at.machines, Purpose::Plan);
        if self.check.is_none() && self.gaining_since.is_none() && !self.has_news(at.now, &machines) {
            return None;
        }
        self.searched = Some((at.now, machines.clone()));
        let present = at_its_best(at.plan, &machines);
        let standing = Standing {
            modelled: present.positions_per_second,
            delivery: flow.delivery(),
            is_flat_out: flow.is_flat_out(model.transit),
            capacity: capacity(&machines),
        };
        // A switch that was asked for and has still not come was refused, and the next must not be timed from it.
        self.asked = None;
        if let Some(check) = self.check.take().filter(|check| check.from_epoch != at.epoch) {
            return Some(self.conclude(at, model, &machines, &check, standing));
        }

        let state = standing.text(at, model, &present, flow.demand());
        let stay = |why: String| Some(Decision { action: Action::Stay, reason: format!("{state}. {why}") });
        let (load, gaining_since) = (flow.demand() / standing.modelled, self.gaining_since.take());
        if at.now < self.held_until {
            return stay("The operator has just chosen it".into());
        } else if load * PAYBACK_SECONDS < self.cost {
            return stay("At so light a load no switch could repay its cost".into());
        }
        if standing.is_flat_out && load > NEAR_THE_LIMIT {
            self.lessons.forget_old(at.now);
        }
        let Some(candidate) = search(at, model, &machines, &present, &self.lessons) else {
            return stay("No other plan is predicted to be faster".into());
        };
        let Candidate { proposal, gain } = candidate;
        let offer = format!(
            "{} should gain {gain}, and a switch costs {:.1} s",
            change(at.plan, &proposal.compiled),
            self.cost
        );
        if gain.least < WORTHWHILE || load * (1.0 - gain.least.recip()) * PAYBACK_SECONDS < self.cost {
            return stay(format!("{offer}, which is too little to be sure of repaying it"));
        }
        let since = *self.gaining_since.insert(gaining_since.unwrap_or(at.now));
        if at.now < since + if standing.is_flat_out { WHEN_BEHIND } else { WHEN_KEEPING_UP } {
            return stay(format!("{offer}; waiting to see whether that lasts"));
        }
        self.lessons.learn(at.now, at.plan, &model.costs, 1.0);
        Some(self.switch(at, model, proposal, standing, false, format!("{state}. {offer}")))
    }

    fn has_news(&self, now: Duration, machines: &Machines) -> bool {
        self.searched.as_ref().is_none_or(|(then, old)| {
            now >= *then + SEARCH_EVERY
                || old.nodes.len() != machines.nodes.len()
                || old.nodes.iter().zip(&machines.nodes).any(|(a, b)| {
                    let pairs = [(a.speed, b.speed), (a.link_rate, b.link_rate), (a.disk_rate, b.disk_rate)];
                    a.id != b.id || pairs.into_iter().any(|(a, b)| apart(a, b) > CHANGED)
                })
        })
    }

    fn conclude(
        &mut self,
        at: &Situation,
        model: &Model,
        machines: &Machines,
        check: &SwitchCheck,
        after: Standing,
    ) -> Decision {
        let outcome = check.outcome(at, model, &after);
        let way_back = (check.is_new_structure && !check.is_return && check.has_failed(&after))
            .then(|| Proposal::new(&at.plan.graph, &check.from, machines).ok());
        let Some(proposal) = way_back.flatten() else {
            return Decision { action: Action::SwitchSeen, reason: outcome };
        };
        self.lessons.learn(at.now, at.plan, &model.costs, (after.limit() / check.expected).min(1.0));
        let reason = format!("{outcome}. That is worse than before, so the earlier plan returns");
        self.switch(at, model, proposal, after, true, reason)
    }

    fn switch(
        &mut self,
        at: &Situation,
        model: &Model,
        proposal: Proposal,
        before: Standing,
        is_return: bool,
        reason: String,
    ) -> Decision {
        let expected = proposal.prediction.positions_per_second;
        let is_new_structure = structure(at.plan) != structure(&proposal.compiled);
        self.check = Some(SwitchCheck {
            from_epoch: at.epoch,
            from: Choices::of(at.plan),
            is_new_structure,
            before,
            expected,
            is_return,
        });
        (self.asked, self.began, self.gaining_since) = (Some(at.now), None, None);
        let shares = input_shares(&proposal.compiled, &model.machines(&at.machines, Purpose::Shares));
        Decision {
            action: Action::Switch(Box::new(Proposal { shares: with_trickles(shares), ..proposal })),
            reason,
        }
    }
}
