//! The tuner itself: reports in at any time, and a decision out whenever one is due.

use std::time::Duration;

use retune_compiler::{Epoch, Machines, NodeId, predict};
use retune_graph::Graph;

use crate::flow::Flow;
use crate::model::Model;
use crate::switching::{MIN_USUAL_LINK, Switching};
use crate::{Decision, Estimate, KernelLoad, Situation, Slowness, Usage};

/// The time between decisions, and that after a sign of trouble.
const INTERVAL: Duration = Duration::from_millis(500);
const URGENT_INTERVAL: Duration = Duration::from_millis(150);
/// A decision takes time in proportion to the nodes, so beyond this many the interval grows with them.
const QUICK_NODES: f64 = 125.0;
/// Output is far below its forecast if it slips and is under this part of what the plan should carry.
const FAR_BELOW: f64 = 0.6;
/// A paused plan may overload its links for good. To test those would only hold up input.
const FAR_BELOW_IF_PAUSED: f64 = 0.25;

/// One is made for each run. Give it every report, and call [`Tuner::decide`] when [`Tuner::is_due`], except
/// while a switch is being prepared.
#[derive(Clone)]
pub struct Tuner {
    model: Model,
    flow: Flow,
    switching: Switching,
    /// With the epoch that it is about.
    estimate: Option<(Epoch, Estimate)>,
    is_far_below_forecast: bool,
    next_decision: Duration,
    next_urgent_decision: Duration,
}

impl Tuner {
    pub fn new(graph: &Graph) -> Tuner {
        let (flow, switching, estimate, is_far_below_forecast, next_decision, next_urgent_decision) =
            Default::default();
        Tuner {
            model: Model::new(graph),
            flow,
            switching,
            estimate,
            is_far_below_forecast,
            next_decision,
            next_urgent_decision,
        }
    }

    /// The program has been amended. What it has learnt of plans is about another graph, but nothing is renumbered, so
    /// what it has measured of nodes and stages still holds.
    pub fn follow_amendment(&mut self, graph: &retune_graph::Graph) {
        self.model.forget_stages(graph);
        (self.flow, self.switching, self.next_decision) = Default::default();
    }

    pub fn observe(&mut self, now: Duration, node: NodeId, usage: &Usage) {
        let was_slow = self.slowness(node).is_some();
        self.model.observe(now, node, usage);
        if self.model.is_alarming(node)
            || (self.slowness(node).is_some() && !was_slow)
            || (self.is_far_below_forecast && usage.service.was_link_full)
        {
            self.next_decision = self.next_decision.min(self.next_urgent_decision);
        }
    }

    /// The operator has chosen a plan, which is left alone for half a minute.
    pub fn hold(&mut self, now: Duration) {
        self.switching.hold(now);
    }

    /// A proposed plan has been withdrawn. If it was the tuner's, the next best is tried.
    pub fn note_withdrawal(&mut self, now: Duration) {
        self.switching.note_withdrawal(now);
    }

    /// The newest plan has been undone, and the one before it runs again. If it was the tuner's, the next best is tried.
    pub fn note_undo(&mut self, now: Duration) {
        self.switching.note_undo(now);
    }

    /// `known`, with what has been measured: for plans that others ask for.
    pub fn machines(&self, known: &Machines) -> Machines {
        self.model.dependable(known)
    }

    /// Where the processor time of all nodes has lately gone, the dearest kernel first.
    pub fn loads(&self) -> Vec<KernelLoad> {
        self.model.loads()
    }

    /// Of each of its cores, once it has been timed. The median node has 1.
    pub fn speed(&self, node: NodeId) -> Option<f64> {
        self.model.speed(node)
    }

    /// `None` unless the node is much slower than the others. It is kept up to date while the tuner is paused too.
    pub fn slowness(&self, node: NodeId) -> Option<Slowness> {
        self.model.slowness(node)
    }

    /// Whether any work has been timed. Until then [`Tuner::machines`] only guesses.
    pub fn has_timings(&self) -> bool {
        self.estimate.is_some() || self.model.has_timed_any()
    }

    /// What the plan of this epoch can carry, once anything has been measured.
    pub fn estimate(&self, epoch: Epoch) -> Option<Estimate> {
        self.estimate.filter(|&(about, _)| about == epoch).map(|(_, estimate)| estimate)
    }

    /// Whether something that the model does not know of holds output back, and the tuner could act on it.
    pub fn is_far_below_forecast(&self) -> bool {
        self.is_far_below_forecast
    }

    pub fn is_due(&self, now: Duration) -> bool {
        now >= self.next_decision
    }

    pub fn decide(&mut self, at: &Situation) -> Option<Decision> {
        let size = (at.machines.nodes.len() as f64 / QUICK_NODES).max(1.0);
        [self.next_decision, self.next_urgent_decision] =
            [INTERVAL, URGENT_INTERVAL].map(|it| at.now + it.mul_f64(size));
        if at.machines.nodes.is_empty() {
            return None;
        }
        self.flow.record(at);
        let interruption = self.switching.follow(at, &self.flow);
        let is_slipping = self.flow.is_slipping(self.model.transit());
        if is_slipping {
            self.model.hurry();
        }
        // Before learning, so that a new plan's forecast owes nothing to its own timings.
        let has_timings = self.has_timings();
        let first_forecast = || predict(at.plan, &self.model.present(&at.machines)).rate;
        let forecast =
            has_timings.then(|| self.estimate(at.epoch).map_or_else(first_forecast, |it| it.forecast));
        self.model.learn(at, self.switching.is_settled(at.now), self.flow.is_behind(self.model.transit()));
        let standing = self.switching.measure(at, &self.model, &self.flow);
        let (present, evidence) = (self.model.bytes(standing.limit()), standing.evidence(at, &self.model));
        self.estimate = forecast.map(|forecast| (at.epoch, Estimate { forecast, present, evidence }));
        let could_act = !at.paused || self.model.usual_link().is_some_and(|usual| usual >= MIN_USUAL_LINK);
        let far_below = if at.paused { FAR_BELOW_IF_PAUSED } else { FAR_BELOW };
        self.is_far_below_forecast = could_act
            && is_slipping
            && has_timings
            && standing.recent_delivery < far_below * standing.modelled;
        if interruption.is_some() {
            return interruption;
        }
        self.switching.decide(at, &self.model, &standing)
    }
}
