//! When to switch plans. The rule is that of ski rental: switch once staying has lost as much as a switch costs.
//!
//! So a large gain is taken within seconds, a small one only if it lasts, and one that comes and goes is never taken.
//! But a plan that cannot carry the load is left at once.

mod lessons;
mod rescue;
mod search;
mod shortlist;
mod standing;

use std::time::Duration;

use retune_compiler::{Choices, Epoch, Machines, Proposal, predict};

use self::lessons::{Lessons, structure};
pub(crate) use self::rescue::MIN_USUAL_LINK;
use self::search::{Candidate, MODEL_ERROR, change, search};
use self::shortlist::Shortlist;
use self::standing::Standing;
use crate::flow::{Flow, WINDOW};
use crate::model::{LARGE_CHANGE, MEMORY, Model, NOISE, are_alike};
use crate::numbers::{percent, since};
use crate::{Action, Decision, Situation};

/// A switch must repay its cost within this time.
const HORIZON: Duration = Duration::from_secs(30);
/// The seconds that a switch costs until one has been timed. None is taken to cost less than half of that.
const FIRST_COST: f64 = 1.0;
/// A new plan runs this long before anything is concluded from it.
const SETTLING_TIME: Duration = Duration::from_secs(2);
/// If one of its pieces has not been timed, it runs for up to this long.
const TIMING_TIMEOUT: Duration = Duration::from_secs(15);
/// A plan that the operator asked for is left alone for this long.
const OPERATOR_HOLD: Duration = Duration::from_secs(30);
/// While there is reason to search, plans are searched this often: with no gain in sight, and with one.
const SEARCH_INTERVAL: Duration = Duration::from_secs(2);
const QUICK_SEARCH_INTERVAL: Duration = Duration::from_millis(400);
/// A plan that was never driven to its limit is taken to be good for this part of what the model gave it.
const SURELY_DELIVERED: f64 = 0.8;

#[derive(Clone, Default)]
pub(crate) struct Switching {
    epoch: Epoch,
    /// When this epoch was first seen with input to work on, and with output beyond its cut.
    began: Option<Duration>,
    took_over: Option<Duration>,
    held_until: Duration,
    /// In seconds, once a switch has been timed.
    cost: Option<f64>,
    /// The last change in the nodes or the load: when it was, and what they became.
    news: Option<(Duration, Machines, f64)>,
    /// When plans were last searched, and why the present one stayed.
    verdict: Option<(Duration, String)>,
    /// The seconds of the cluster's work that a better plan would have saved since it came in sight.
    regret: Option<f64>,
    /// A switch that has been asked for, and one that has come and whose gain is yet to be told.
    asked: Option<Asked>,
    untold: Option<Asked>,
    /// The switch that brought the present plan, if it was asked for here.
    present: Option<Asked>,
    lessons: Lessons,
    shortlist: Shortlist,
}

#[derive(Clone)]
struct Asked {
    time: Duration,
    structure: Choices,
    /// Positions a second, of the old plan and of the new.
    before: f64,
    expected: f64,
}

impl Switching {
    pub fn hold(&mut self, now: Duration) {
        self.held_until = now + OPERATOR_HOLD;
    }

    /// The plan that was last asked for has been withdrawn.
    pub fn note_withdrawal(&mut self, now: Duration) {
        if let Some(asked) = self.asked.take() {
            self.shortlist.strike(now, asked.structure, false);
            (self.news, self.verdict) = (None, None);
        }
    }

    /// The same for one that has already come, whose gain is then not to be told.
    pub fn note_undo(&mut self, now: Duration) {
        (self.asked, self.untold) = (self.asked.take().or(self.present.take()), None);
        self.note_withdrawal(now);
    }

    /// Keeps track of plans, whoever chose them. If the gain of a switch can no longer be seen, it says so.
    pub fn follow(&mut self, at: &Situation, flow: &Flow) -> Option<Decision> {
        let (epoch, mut interruption) = (self.epoch, None);
        // The tuner is not consulted while a switch is prepared, so one that has not come by now was refused.
        let asked = self.asked.take();
        if at.epoch != self.epoch {
            (self.began, self.took_over, self.news, self.verdict, self.regret) = Default::default();
            (self.epoch, self.present) = (at.epoch, asked.clone());
            interruption = self.untold.take().map(|_| "another plan came");
            if let Some(asked) = asked {
                self.cost = Some(f64::midpoint(self.cost(), since(at.now, asked.time)).max(FIRST_COST / 2.0));
                self.untold = Some(asked);
            }
        }
        if flow.demand() > 0.0 {
            self.began.get_or_insert(at.now);
        }
        if at.delivered > at.cut {
            self.took_over.get_or_insert(at.now);
        }
        if at.paused {
            (self.news, self.regret, self.held_until) = (None, None, Duration::ZERO);
        }
        if at.paused || at.now < self.held_until {
            interruption = self.untold.take().map(|_| "the operator took over").or(interruption);
        }
        let reason = format!("{} before the gain of epoch {epoch} could be seen", interruption?);
        Some(Decision { action: Action::SwitchSeen, reason })
    }

    fn cost(&self) -> f64 {
        self.cost.unwrap_or(FIRST_COST)
    }

    pub fn is_settled(&self, now: Duration) -> bool {
        has_passed(self.began, SETTLING_TIME, now)
    }

    /// Whether the rate of delivery is all the present plan's own.
    fn is_measured(&self, now: Duration) -> bool {
        has_passed(self.took_over, SETTLING_TIME + WINDOW, now)
    }

    pub fn decide(&mut self, at: &Situation, model: &Model, flow: &Flow) -> Option<Decision> {
        if !self.is_settled(at.now) && !flow.is_slipping(model.transit()) {
            return None;
        }
        let standing = Standing::new(at, model, flow);
        let decision = |action, why: String| Decision {
            action,
            reason: format!("{}. {why}", standing.describe(at, model)),
        };
        if at.paused {
            let (_, slow) = standing.is_lagging.then(|| rescue::abandon(at, model, &standing))??;
            return Some(decision(
                Action::Bypass(slow),
                "The slow nodes are routed round, as failed ones are".into(),
            ));
        }
        if (at.now >= self.held_until || standing.is_lagging)
            && let Some((proposal, slow)) = rescue::abandon(at, model, &standing)
        {
            let rate = model.rate_text(self.ask(at, &standing, &proposal));
            let why =
                format!("The slow nodes give up their shards at once, and the plan should then carry {rate}");
            return Some(decision(Action::Abandon(Box::new(proposal), slow), why));
        }
        if !self.is_settled(at.now) {
            return None;
        }
        if let Some(reason) = self.outcome(at, model, &standing) {
            return Some(Decision { action: Action::SwitchSeen, reason });
        }
        let is_timed = model.has_timed(at) || has_passed(self.began, TIMING_TIMEOUT, at.now);
        let is_idle = flow.demand() == 0.0 && !standing.is_behind;
        if (self.untold.is_some() && !standing.is_short()) || !is_timed || is_idle {
            return None;
        }
        self.shortlist.follow(at.now, model.dependable(&at.machines));
        Some(match self.weigh(at, model, &standing) {
            Err(why) => decision(Action::Stay, why),
            Ok((proposal, offer)) => {
                let is_at_limit = standing.is_behind && self.is_measured(at.now);
                let least = if is_at_limit { 0.0 } else { SURELY_DELIVERED };
                let realised = (standing.delivery / standing.modelled).clamp(least, 1.0);
                self.lessons.learn(at.now, at.plan, model.costs(), realised);
                self.ask(at, &standing, &proposal);
                decision(Action::Switch(Box::new(proposal)), offer)
            }
        })
    }

    /// Returns the positions a second that the plan is expected to carry.
    fn ask(&mut self, at: &Situation, standing: &Standing, Proposal { compiled, .. }: &Proposal) -> f64 {
        let expected = predict(compiled, &standing.machines).positions_per_second;
        let before = standing.limit().min(standing.modelled);
        self.asked = Some(Asked { time: at.now, structure: structure(compiled), before, expected });
        expected
    }

    /// How the last switch turned out, once that can be told.
    fn outcome(&mut self, at: &Situation, model: &Model, after: &Standing) -> Option<String> {
        // Plans are weighed again only after this, so a plan that is plainly short of its forecast is told at once.
        let is_plain = self.untold.as_ref().is_some_and(|it| after.modelled * LARGE_CHANGE < it.expected);
        let is_due = (model.has_timed(at) && (is_plain || self.is_measured(at.now)))
            || has_passed(self.began, TIMING_TIMEOUT, at.now);
        let Asked { before, expected, .. } = self.untold.take_if(|_| is_due)?;
        Some(format!(
            "epoch {} was to carry {} where the last carried {}; {} {}, a gain of {}",
            at.epoch,
            model.rate_text(expected),
            model.rate_text(before),
            if after.is_behind { "flat out it delivers" } else { "by its own timings it can carry" },
            model.rate_text(after.limit()),
            percent(after.limit() / before)
        ))
    }

    /// Returns the plan to switch to and what it offers, or else the reason for staying.
    fn weigh(
        &mut self,
        at: &Situation,
        model: &Model,
        standing: &Standing,
    ) -> Result<(Proposal, String), String> {
        let (demand, cost) = (standing.demand(), self.cost());
        let load = if standing.is_lagging { 1.0 } else { (demand / standing.modelled).min(1.0) };
        let regret = self.regret.take();
        if at.now < self.held_until {
            return Err("The operator has just chosen it".into());
        } else if load * HORIZON.as_secs_f64() < cost {
            return Err("At so light a load no switch could repay its cost".into());
        } else if self.shortlist.is_closed() {
            return Err(
                "The last plans that were tried have failed, and the nodes have not changed since".into()
            );
        }
        let upcoming = model.upcoming(&at.machines);
        let changed = self.last_change(at.now, &upcoming, demand);
        // Under steady conditions the only thing that could change the verdict is noise in the costs.
        let is_open = at.now < changed + HORIZON || standing.is_slipping;
        let searched = self.verdict.as_ref().map_or(at.now, |(then, _)| *then);
        let interval = if regret.is_some() { QUICK_SEARCH_INTERVAL } else { SEARCH_INTERVAL };
        let is_due = changed == at.now || ((is_open || regret.is_some()) && at.now >= searched + interval);
        if let Some((_, why)) = self.verdict.as_ref().filter(|_| !is_due) {
            self.regret = regret;
            return Err(why.clone());
        }
        if standing.is_behind && demand * NOISE > standing.modelled {
            self.lessons.forget_old(at.now);
        }
        if at.now >= changed + WINDOW
            && let Some(found) = self.better_by_measurement(at, model, standing, &upcoming)
        {
            return Ok(found);
        }
        let why = match self.best_by_model(at, model, standing, &upcoming) {
            Err(why) => why,
            Ok(Candidate { proposal, gain }) => {
                let change = change(at.plan, &proposal.compiled);
                let offer = format!("{change} should gain {gain}, and a switch costs {cost:.1} s");
                let saving = load * (1.0 - gain.least.recip());
                // A change in a node has lasted a while by the time that it moves the median of the samples.
                let unseen = if changed == at.now { MEMORY.as_secs_f64() / 2.0 } else { 0.0 };
                // Nodes that change together are seen to a moment apart, and one plan should answer them all.
                let is_first_sight = regret.is_none();
                let regret =
                    regret.map_or(saving * unseen, |regret| regret + saving * since(at.now, searched));
                if standing.is_short() && gain.least > NOISE {
                    return Ok((proposal, offer));
                } else if saving * HORIZON.as_secs_f64() < cost {
                    format!("{offer}, which is too little to be sure of repaying it")
                } else if regret < cost || is_first_sight {
                    self.regret = Some(regret);
                    format!("{offer}; waiting to see whether that lasts")
                } else {
                    return Ok((proposal, offer));
                }
            }
        };
        self.verdict = Some((at.now, why.clone()));
        Err(why)
    }

    /// Nodes that have lately flapped are counted on only if the load cannot be carried without them.
    fn best_by_model(
        &self,
        at: &Situation,
        model: &Model,
        standing: &Standing,
        upcoming: &Machines,
    ) -> Result<Candidate, String> {
        let best_for =
            |machines: &Machines| search(at, machines, &standing.machines, &self.lessons, &self.shortlist);
        let found = best_for(upcoming);
        let is_enough = |it: &Candidate| it.proposal.prediction.positions_per_second >= standing.demand();
        if !standing.is_short()
            || standing.modelled * NOISE > standing.demand()
            || found.as_ref().is_ok_and(is_enough)
        {
            return found;
        }
        let hopeful = model.hopeful(&at.machines);
        if are_alike(&hopeful, upcoming) { found } else { best_for(&hopeful).or(found) }
    }

    /// The structure that ran before, if it delivered more than the present one does flat out.
    fn better_by_measurement(
        &mut self,
        at: &Situation,
        model: &Model,
        standing: &Standing,
        machines: &Machines,
    ) -> Option<(Proposal, String)> {
        let Standing { delivery, ingest, modelled, is_behind, .. } = *standing;
        if !is_behind || !self.is_measured(at.now) || delivery * LARGE_CHANGE > modelled {
            return None;
        }
        let (proposal, rate) = self.lessons.predecessor(at.plan, machines)?;
        let is_better = rate > delivery * MODEL_ERROR || (delivery..rate).contains(&ingest);
        if !is_better || self.shortlist.has_failed(&proposal.compiled) || (at.obstacle)(&proposal).is_some() {
            return None;
        }
        self.shortlist.strike(at.now, structure(at.plan), true);
        Some((proposal, format!("The earlier plan should deliver {}, so it returns", model.rate_text(rate))))
    }

    /// When a node or the load last changed by more than noise.
    fn last_change(&mut self, now: Duration, machines: &Machines, demand: f64) -> Duration {
        self.news.take_if(|(_, old, old_demand)| demand > *old_demand * NOISE || !are_alike(old, machines));
        self.news.get_or_insert_with(|| (now, machines.clone(), demand)).0
    }
}

fn has_passed(start: Option<Duration>, time: Duration, now: Duration) -> bool {
    start.is_some_and(|start| now >= start + time)
}
