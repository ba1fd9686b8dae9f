//! When to switch plans. The rule is that of ski rental: switch once staying has lost as much as a switch costs.
//!
//! So a large gain is taken within seconds, a small one only if it lasts, and one that comes and goes is never taken.

mod lessons;
mod probation;
mod search;

use std::time::Duration;

use retune_compiler::{Epoch, Machines, Prediction, Proposal, predict};

use self::lessons::Lessons;
use self::probation::Probation;
use self::search::{Candidate, change, search};
use crate::flow::{Flow, WINDOW};
use crate::model::{LARGE_CHANGE, MEMORY, Model, NOISE};
use crate::numbers::{apart, percent, since};
use crate::{Action, Decision, Situation};

/// A switch must repay its cost within this time. A new plan is on probation for as long.
const HORIZON: Duration = Duration::from_secs(30);
/// The seconds that a switch costs until one has been timed. None is taken to cost less than half of that.
const FIRST_COST: f64 = 1.0;
/// A new plan runs this long before anything is concluded from it.
const SETTLING_TIME: Duration = Duration::from_secs(2);
/// If one of its pieces has not been timed, it runs for up to this long.
const TIMING_TIMEOUT: Duration = Duration::from_secs(15);
/// A plan that the operator asked for is left alone for this long.
const OPERATOR_HOLD: Duration = Duration::from_secs(30);
/// While there is reason to search but no gain in sight, plans are searched this often.
const SEARCH_INTERVAL: Duration = Duration::from_secs(2);
/// After a switch has failed, none is tried for this long, and for four times as long after each further failure.
const FIRST_BACKOFF: Duration = Duration::from_secs(60);
/// The most slow nodes that one reason names.
const MAX_NAMED: usize = 3;

#[derive(Clone, Default)]
pub(crate) struct Switching {
    epoch: Epoch,
    /// When this epoch was first seen with input to work on.
    began: Option<Duration>,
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
    probation: Option<Probation>,
    lessons: Lessons,
    backoff: Option<Backoff>,
}

/// Exponential backoff after a failed switch. It ends early if the nodes change.
#[derive(Clone)]
struct Backoff {
    machines: Machines,
    length: Duration,
    until: Duration,
}

#[derive(Clone)]
struct Asked {
    time: Duration,
    /// Positions a second, of the old plan and of the new.
    before: f64,
    expected: f64,
    probation: Option<Probation>,
}

/// How the present plan is doing. Rates are positions a second.
#[derive(Clone, Copy)]
struct Standing {
    modelled: f64,
    ingest: f64,
    delivery: f64,
    /// Whether there is a backlog now, and whether there has been one for some seconds.
    is_lagging: bool,
    is_behind: bool,
}

impl Standing {
    /// The best figure that there is for what the plan can carry.
    fn limit(&self) -> f64 {
        if self.is_behind { self.delivery } else { self.modelled }
    }
}

impl Switching {
    pub fn hold(&mut self, now: Duration) {
        self.held_until = now + OPERATOR_HOLD;
    }

    /// Keeps track of plans, whoever chose them. If the gain of a switch can no longer be seen, it says so.
    pub fn follow(&mut self, at: &Situation, flow: &Flow) -> Option<Decision> {
        let (epoch, mut interruption) = (self.epoch, None);
        // The tuner is not consulted while a switch is prepared, so one that has not come by now was refused.
        let asked = self.asked.take();
        if at.epoch != self.epoch {
            (self.epoch, self.began, self.news, self.verdict, self.regret) =
                (at.epoch, None, None, None, None);
            interruption = self.untold.take().map(|_| "another plan came");
            self.probation = None;
            if let Some(mut asked) = asked {
                self.cost = Some(f64::midpoint(self.cost(), since(at.now, asked.time)).max(FIRST_COST / 2.0));
                (self.probation, self.untold) = (asked.probation.take(), Some(asked));
            }
        }
        if flow.demand() > 0.0 {
            self.began.get_or_insert(at.now);
        }
        if at.paused {
            (self.news, self.regret, self.held_until) = (None, None, Duration::ZERO);
        }
        if at.paused || at.now < self.held_until {
            self.probation = None;
            interruption = self.untold.take().map(|_| "the operator took over").or(interruption);
        }
        let reason = format!("{} before the gain of epoch {epoch} could be seen", interruption?);
        Some(Decision { action: Action::SwitchSeen, reason })
    }

    fn cost(&self) -> f64 {
        self.cost.unwrap_or(FIRST_COST)
    }

    pub fn is_settled(&self, now: Duration) -> bool {
        self.has_run_for(now, SETTLING_TIME)
    }

    fn has_run_for(&self, now: Duration, time: Duration) -> bool {
        self.began.is_some_and(|began| now >= began + time)
    }

    pub fn decide(&mut self, at: &Situation, model: &Model, flow: &Flow) -> Option<Decision> {
        if !self.is_settled(at.now) {
            return None;
        }
        let present = model.present(&at.machines);
        let prediction = predict(at.plan, &present);
        let standing = Standing {
            modelled: prediction.positions_per_second,
            ingest: flow.ingest(),
            delivery: flow.delivery(),
            is_lagging: flow.is_lagging(model.transit()),
            is_behind: flow.is_behind(model.transit()),
        };
        if let Some(decision) = self.review(at, model, &present, standing) {
            return Some(decision);
        }
        let is_timed = model.has_timed(at) || self.has_run_for(at.now, TIMING_TIMEOUT);
        let is_failing = self.probation.as_ref().is_some_and(Probation::is_failing);
        if self.untold.is_some() || is_failing || !is_timed || flow.demand() == 0.0 {
            return None;
        }
        let state = describe(at, model, &prediction, standing);
        Some(match self.weigh(at, model, &present, standing) {
            Err(why) => Decision { action: Action::Stay, reason: format!("{state}. {why}") },
            Ok((proposal, offer)) => {
                self.lessons.learn(at.now, at.plan, model.costs(), 1.0);
                let expected = predict(&proposal.compiled, &present).positions_per_second;
                let probation = Some(Probation::new(at.plan, model.costs(), standing, expected));
                let before = standing.limit().min(standing.modelled);
                self.asked = Some(Asked { time: at.now, before, expected, probation });
                Decision { action: Action::Switch(Box::new(proposal)), reason: format!("{state}. {offer}") }
            }
        })
    }

    /// Tells how the last switch turned out, and undoes it if it has failed.
    fn review(
        &mut self,
        at: &Situation,
        model: &Model,
        present: &Machines,
        after: Standing,
    ) -> Option<Decision> {
        let how = if after.is_behind { "flat out it delivers" } else { "by its own timings it can carry" };
        let outcome = format!("{how} {}", model.rate_text(after.limit()));
        self.probation.take_if(|probation| probation.is_void(at.plan, present));
        let earlier = self.probation.as_mut().and_then(|probation| probation.judge(at.now, &after, present));
        if let Some(earlier) = earlier {
            // The probation lasts until the earlier plan is back, so a refusal only puts that off.
            let dependable = model.dependable(&at.machines);
            let Some(proposal) = self.probation.as_ref()?.way_back(&dependable) else {
                self.probation = None;
                return None;
            };
            let reason = format!(
                "epoch {} has failed: {} comes in, and {outcome}. The earlier plan should carry {}, so it returns",
                at.epoch,
                model.rate_text(after.ingest),
                model.rate_text(earlier)
            );
            self.lessons.learn(at.now, at.plan, model.costs(), (after.limit() / after.modelled).min(1.0));
            if self.backoff.as_ref().is_none_or(|last| at.now >= last.until) {
                let length = self.backoff.as_ref().map_or(FIRST_BACKOFF, |last| 4 * last.length);
                self.backoff = Some(Backoff { machines: dependable, length, until: at.now + length });
            }
            // The way back is not itself on probation, or the two plans could take turns for ever.
            self.asked =
                Some(Asked { time: at.now, before: after.limit(), expected: earlier, probation: None });
            self.untold = None;
            return Some(Decision { action: Action::Switch(Box::new(proposal)), reason });
        }
        if self.probation.as_ref().is_some_and(Probation::is_failing) {
            return None;
        }
        // A plan that is only a little too slow takes long to fall behind.
        if self.has_run_for(at.now, HORIZON) && after.delivery >= after.ingest {
            self.probation = None;
        }
        // Plans are weighed again only after this, so a plan that is plainly short of its forecast is told at once.
        let is_short = self.untold.as_ref().is_some_and(|it| after.modelled * LARGE_CHANGE < it.expected);
        let wait = if is_short { SETTLING_TIME } else { SETTLING_TIME + WINDOW };
        let is_due = self.has_run_for(at.now, if model.has_timed(at) { wait } else { TIMING_TIMEOUT });
        let Asked { before, expected, .. } = self.untold.take_if(|_| is_due)?;
        let reason = format!(
            "epoch {} was to carry {} where the last carried {}; {outcome}, a gain of {}",
            at.epoch,
            model.rate_text(expected),
            model.rate_text(before),
            percent(after.limit() / before)
        );
        Some(Decision { action: Action::SwitchSeen, reason })
    }

    /// Returns the plan to switch to and what it offers, or else the reason for staying.
    fn weigh(
        &mut self,
        at: &Situation,
        model: &Model,
        present: &Machines,
        standing: Standing,
    ) -> Result<(Proposal, String), String> {
        let demand = standing.ingest.max(standing.delivery);
        let load = if standing.is_lagging { 1.0 } else { (demand / standing.modelled).min(1.0) };
        let (cost, regret) = (self.cost(), self.regret.take());
        if at.now < self.held_until {
            return Err("The operator has just chosen it".into());
        } else if load * HORIZON.as_secs_f64() < cost {
            return Err("At so light a load no switch could repay its cost".into());
        }
        self.backoff.take_if(|backoff| !are_alike(&backoff.machines, &model.dependable(&at.machines)));
        if self.backoff.as_ref().is_some_and(|backoff| at.now < backoff.until) {
            return Err("The last switch failed, and the nodes have not changed since".into());
        }
        let upcoming = model.upcoming(&at.machines);
        let changed = self.last_change(at.now, &upcoming, demand);
        // Under steady conditions the only thing that could change the verdict is noise in the costs.
        let is_open = at.now < changed + HORIZON || standing.is_behind;
        let searched = self.verdict.as_ref().map_or(at.now, |(then, _)| *then);
        let is_due =
            regret.is_some() || changed == at.now || (is_open && at.now >= searched + SEARCH_INTERVAL);
        if let Some((_, why)) = self.verdict.as_ref().filter(|_| !is_due) {
            return Err(why.clone());
        }
        if standing.is_behind && demand * NOISE > standing.modelled {
            self.lessons.forget_old(at.now);
        }
        let why = match search(at, &upcoming, present, &self.lessons) {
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
                if saving * HORIZON.as_secs_f64() < cost {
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

    /// When a node or the load last changed by more than noise.
    fn last_change(&mut self, now: Duration, machines: &Machines, demand: f64) -> Duration {
        self.news.take_if(|(_, old, old_demand)| demand >= *old_demand * NOISE || !are_alike(old, machines));
        self.news.get_or_insert_with(|| (now, machines.clone(), demand)).0
    }
}

/// Whether they are the same nodes, and their rates differ only by noise.
fn are_alike(a: &Machines, b: &Machines) -> bool {
    a.nodes.len() == b.nodes.len()
        && a.nodes.iter().zip(&b.nodes).all(|(a, b)| {
            let pairs = [(a.speed, b.speed), (a.link_rate, b.link_rate), (a.disk_rate, b.disk_rate)];
            a.id == b.id && pairs.into_iter().all(|(a, b)| apart(a, b) < NOISE)
        })
}

/// What the present plan can do, what limits it, and who is slow. Every reason begins with this.
fn describe(at: &Situation, model: &Model, prediction: &Prediction, standing: Standing) -> String {
    let mut text = format!(
        "{} comes in, and the plan can carry {}, limited by {}",
        model.rate_text(standing.ingest),
        model.rate_text(standing.modelled),
        prediction.bottleneck.text(at.plan, &(at.name)(prediction.bottleneck.node))
    );
    if standing.is_behind {
        text += &format!("; it is behind, and delivers {}", model.rate_text(standing.delivery));
    } else if standing.ingest > standing.modelled * (1.0 - 1.0 / at.machines.nodes.len() as f64) {
        text += "; that is too little slack to lose a node";
    }
    let mut slow = at.machines.nodes.iter().filter_map(|node| Some((node.id, model.slowness(node.id)?)));
    for (node, slowness) in slow.by_ref().take(MAX_NAMED) {
        text += &format!("; {}", slowness.cause.text((at.name)(node)));
    }
    if let more @ 1.. = slow.count() {
        text += &format!("; and {more} more are slow");
    }
    text
}
