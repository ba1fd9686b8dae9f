//! When to switch plans. The rule is that of ski rental: switch once staying has lost as much as a switch costs.
//!
//! So a large gain is taken within seconds, a small one only if it lasts, and one that comes and goes is never taken.
//! But a plan that cannot carry the load is left at once, and if the model sees nothing better, others are tried.

mod lessons;
mod rescue;
mod search;
mod shortlist;
mod standing;
mod trials;

use std::time::Duration;

use retune_compiler::{Choices, Compiled, Epoch, Machines, Proposal, predict};

use self::lessons::{Lessons, Veteran, structure};
pub(crate) use self::rescue::MIN_USUAL_LINK;
use self::rescue::Rescue;
use self::search::{Candidate, MODEL_ERROR, change, search};
use self::shortlist::Shortlist;
pub(crate) use self::standing::Standing;
use self::trials::{Trials, waits_for_input};
use crate::flow::{Flow, WINDOW};
use crate::model::{Costs, LARGE_CHANGE, MEMORY, Model, NOISE, are_alike};
use crate::numbers::{apart, percent, since};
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
/// A plan's pace counts from this long after it has taken over, when its pipeline has filled.
const FILLING_TIME: Duration = Duration::from_millis(500);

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
    /// What the model has given the present plan, but for noise, and since when. A pace across a change is of no use.
    level: Option<(f64, Duration)>,
    /// The part of its modelled rate that a plan last delivered, unless something of its own held it back. The model leaves
    /// out waiting, and the next plan will wait about as much.
    realised: Option<f64>,
    /// When a plan to try was last sought in vain, and why.
    untried: Option<(Duration, &'static str)>,
    lessons: Lessons,
    shortlist: Shortlist,
    trials: Trials,
}

#[derive(Clone)]
struct Asked {
    time: Duration,
    /// What is not to be proposed again, if it fails.
    blame: Choices,
    ground: Ground,
    /// Positions a second, of the old plan and of the new.
    before: f64,
    expected: f64,
    /// The costs on which that rests, and the part of the modelled rate that it is.
    costs: Costs,
    realised: f64,
    /// For a trial: the plan that it interrupts, and what that was delivering flat out.
    incumbent: Option<(Compiled, f64)>,
}

/// Why a plan was chosen.
#[derive(Clone, Copy, PartialEq)]
enum Ground {
    Model,
    /// On no sure gain. It has yet to show that it beats the old plan.
    Trial,
    Measurement,
}

impl Switching {
    pub fn hold(&mut self, now: Duration) {
        self.held_until = now + OPERATOR_HOLD;
    }

    /// The plan that was last asked for has been withdrawn.
    pub fn note_withdrawal(&mut self, now: Duration) {
        if let Some(asked) = self.asked.take() {
            self.shortlist.strike(now, asked.blame);
            self.trials.note_loss(now);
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
            (self.epoch, self.present, self.level, self.untried) = (at.epoch, asked.clone(), None, None);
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

    /// How the present plan is doing. It learns from that, also while it is paused.
    pub fn measure(&mut self, at: &Situation, model: &Model, flow: &Flow) -> Standing {
        let mut standing = Standing::new(at, model, flow);
        let modelled = standing.modelled;
        self.trials.follow(at.now, &standing);
        self.level.take_if(|&mut (old, _)| apart(old, modelled) >= LARGE_CHANGE);
        let (_, changed) = *self.level.get_or_insert((modelled, at.now));
        if let Some(start) = self.took_over.filter(|_| model.has_timed(at)) {
            let is_overdue = self.is_measured(at.now) && self.lessons.realised(at.plan, modelled).is_none();
            let pace = flow.pace(changed.max(start + FILLING_TIME), model.transit());
            // A plan of ours whose output stays uneven must be judged all the same.
            standing.pace = pace.filter(|pace| pace.is_steady || (is_overdue && self.present.is_some()));
            let shown =
                if self.present.is_none() || self.is_measured(at.now) { standing.delivery } else { 0.0 };
            let delivery = standing.pace.map_or(shown, |pace| pace.rate);
            self.lessons.learn(at.plan, model.costs(), modelled, delivery, standing.pace.is_some());
        }
        standing.realised = self.lessons.realised(at.plan, modelled);
        self.realised = standing.realised.filter(|&it| apart(it, 1.0) < LARGE_CHANGE).or(self.realised);
        standing
    }

    pub fn decide(&mut self, at: &Situation, model: &Model, standing: &Standing) -> Option<Decision> {
        if !self.is_settled(at.now) && !standing.is_slipping {
            return None;
        }
        let decision = |action, why: String| Decision {
            action,
            reason: format!("{}. {why}", standing.describe(at, model)),
        };
        if at.paused {
            let Rescue { slow, .. } =
                standing.is_lagging.then(|| rescue::plan(at, model, standing, &self.shortlist))??;
            return Some(decision(
                Action::Bypass(slow),
                "The slow nodes are routed round, as failed ones are".into(),
            ));
        }
        if (at.now >= self.held_until || standing.is_lagging)
            && let Some(Rescue { proposal, slow, is_handover }) =
                rescue::plan(at, model, standing, &self.shortlist)
        {
            let expected = self.forecast(standing, &proposal);
            self.ask(at, (model, standing), &proposal, expected, Ground::Model);
            let rate = model.rate_text(expected);
            let (action, how) = match is_handover {
                true => (Action::Switch(Box::new(proposal)), "hand over their state as it stands"),
                false => (Action::Abandon(Box::new(proposal), slow), "give up their shards at once"),
            };
            let why = format!("The slow nodes {how}, and the model's guess for the plan is then {rate}");
            return Some(decision(action, why));
        }
        if !self.is_settled(at.now) {
            return None;
        }
        if let Some(reason) = self.outcome(at, model, standing) {
            return Some(Decision { action: Action::SwitchSeen, reason });
        }
        let is_timed = model.has_timed(at) || has_passed(self.began, TIMING_TIMEOUT, at.now);
        let is_idle = standing.demand() == 0.0 && !standing.is_behind;
        let is_on_trial = self.untold.as_ref().map(|it| it.ground == Ground::Trial);
        if is_on_trial.is_some_and(|is_on_trial| is_on_trial || !standing.is_short()) || !is_timed || is_idle
        {
            return None;
        }
        self.shortlist.follow(at.now, model.dependable(&at.machines));
        let may_switch = at.now >= self.held_until && !at.is_on_probation;
        if may_switch
            && let Some(Veteran { proposal, rate, .. }) = self.better_by_measurement(at, model, standing)
        {
            self.ask(at, (model, standing), &proposal, rate, Ground::Measurement);
            let why = format!("An earlier plan should deliver {}, so it returns", model.rate_text(rate));
            return Some(decision(Action::Switch(Box::new(proposal)), why));
        }
        let why = match self.weigh(at, model, standing) {
            Ok((proposal, offer)) => {
                self.ask(at, (model, standing), &proposal, self.forecast(standing, &proposal), Ground::Model);
                return Some(decision(Action::Switch(Box::new(proposal)), offer));
            }
            Err(why) => why,
        };
        let is_falling_behind = standing.pace.is_some_and(|pace| pace.is_falling_behind);
        if !may_switch || !is_falling_behind || self.trials.is_patient(at.now) {
            return Some(decision(Action::Stay, why));
        }
        Some(match self.next_trial(at, model) {
            Err(untried) => decision(Action::Stay, format!("{untried}. {why}")),
            Ok((proposal, gain)) => {
                self.ask(at, (model, standing), &proposal, gain * standing.limit(), Ground::Trial);
                let (change, gain) = (change(at.plan, &proposal.compiled), percent(gain));
                let why = format!(
                    "{change} is tried, since the backlog does not shrink; the model's guess is {gain}"
                );
                decision(Action::Switch(Box::new(proposal)), why)
            }
        })
    }

    fn next_trial(&mut self, at: &Situation, model: &Model) -> Result<(Proposal, f64), &'static str> {
        if let Some((_, why)) = self.untried.filter(|&(then, _)| at.now < then + WINDOW) {
            return Err(why);
        }
        let found =
            self.trials.next(at, (model, &model.upcoming(&at.machines)), &self.lessons, &self.shortlist);
        found.inspect_err(|&why| self.untried = Some((at.now, why)))
    }

    /// The positions a second that a plan is expected to carry on the nodes as they are.
    fn forecast(&self, standing: &Standing, new: &Proposal) -> f64 {
        predict(&new.compiled, &standing.machines).positions_per_second * self.realised.unwrap_or(1.0)
    }

    /// `expected` is in positions a second.
    fn ask(
        &mut self,
        at: &Situation,
        (model, standing): (&Model, &Standing),
        new: &Proposal,
        expected: f64,
        ground: Ground,
    ) {
        let blame = Some(structure(&new.compiled)).filter(|it| *it != structure(at.plan));
        let blame = blame.unwrap_or_else(|| Choices::of(&new.compiled));
        let before = if standing.is_behind && standing.realised.is_none() {
            standing.delivery
        } else {
            standing.limit()
        };
        let (costs, realised) = (
            model.costs().clone(),
            expected / predict(&new.compiled, &standing.machines).positions_per_second,
        );
        let incumbent =
            standing.pace.filter(|_| ground == Ground::Trial).map(|it| (at.plan.clone(), it.rate));
        self.asked =
            Some(Asked { time: at.now, blame, ground, before, expected, costs, realised, incumbent });
    }

    /// How the last switch turned out, once that can be told.
    fn outcome(&mut self, at: &Situation, model: &Model, after: &Standing) -> Option<String> {
        // Plans are weighed again only after this, so a plan that is plainly short of its forecast is told at once.
        let is_plain = self.untold.as_ref().is_some_and(|it| after.modelled * LARGE_CHANGE < it.expected);
        let is_due = after.pace.is_some()
            || (model.has_timed(at) && (is_plain || self.is_measured(at.now)))
            || has_passed(self.began, TIMING_TIMEOUT, at.now);
        let Asked { before, expected, costs, realised, ground, .. } = self.untold.take_if(|_| is_due)?;
        let (how, limit) = match after.pace {
            Some(pace) => ("flat out it delivers", pace.rate),
            None => ("by its own timings it can carry", after.limit()),
        };
        // Nodes that have changed meanwhile are no error of the model's.
        let fair = predict(at.plan, &costs.apply(after.machines.clone())).positions_per_second * realised;
        if ground != Ground::Measurement {
            self.trials.note_outcome(limit / fair);
        }
        let [expected, last, now] = [expected, before, limit].map(|rate| model.rate_text(rate));
        let (epoch, gain) = (at.epoch, percent(limit / before));
        Some(format!(
            "epoch {epoch} was to carry {expected} where the last carried {last}; {how} {now}, a gain of {gain}"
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

    /// A plan that has delivered more than the present one does flat out. A trial must beat the others, but any other plan
    /// gives way only to a plain difference, and to a larger one if the other has lost before.
    fn better_by_measurement(
        &mut self,
        at: &Situation,
        model: &Model,
        standing: &Standing,
    ) -> Option<Veteran> {
        let (pace, machines) = (standing.pace?, model.upcoming(&at.machines));
        let (modelled, realised) = (predict(at.plan, &machines).positions_per_second, standing.realised?);
        let limit = (modelled * realised).max(pace.rate);
        // A pace says little while the nodes change, or input is late. But the verdict on a switch of ours cannot wait for calm.
        let is_verdict = |it: &Asked| it.ground == Ground::Trial || at.now < it.time + TIMING_TIMEOUT;
        if !self.present.as_ref().is_some_and(is_verdict)
            && (waits_for_input(at, model)
                || at.now < self.last_change(at.now, &machines, standing.demand()) + WINDOW)
        {
            return None;
        }
        let is_ours = self.present.is_some();
        let is_on_trial = self
            .present
            .as_mut()
            .is_some_and(|it| std::mem::replace(&mut it.ground, Ground::Measurement) == Ground::Trial);
        let is_better = |it: &Veteran| match it {
            Veteran { has_lost: true, .. } => it.rate > limit * NOISE,
            Veteran { is_measured: true, .. } => {
                it.rate > limit * if is_on_trial { 1.0 } else { MODEL_ERROR }
            }
            _ => {
                let kept_up = (pace.rate..it.rate).contains(&standing.ingest);
                is_ours && realised * LARGE_CHANGE < 1.0 && (it.rate > limit * MODEL_ERROR || kept_up)
            }
        };
        let is_open = |it: &Veteran| {
            !self.shortlist.has_failed(&it.proposal.compiled) && (at.obstacle)(&it.proposal).is_none()
        };
        // A trial changes what each node has to do, and with that how quick it seems. So the two paces are compared as they
        // were measured, and the winner returns with the very shards that it had.
        let incumbent = self.present.as_mut().and_then(|it| it.incumbent.take()).and_then(|(plan, rate)| {
            let proposal = Proposal::of(plan, &machines).ok().filter(|it| it.runs_on(&machines))?;
            (rate > pace.rate).then_some(Veteran { proposal, rate, is_measured: true, has_lost: false })
        });
        let best = incumbent.filter(is_open).or_else(|| {
            let veterans = self.lessons.veterans(at.plan, &machines).into_iter();
            veterans.filter(|it| is_better(it) && is_open(it)).max_by(|a, b| a.rate.total_cmp(&b.rate))
        })?;
        self.lessons.note_loss();
        self.shortlist.close(at.now);
        self.trials.note_loss(at.now);
        Some(best)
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
