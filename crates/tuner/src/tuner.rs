//! The tuner itself: reports in at any time, and a decision out whenever one is due.

use std::time::Duration;

use retune_compiler::{Epoch, Machines, NodeId, predict};
use retune_graph::Graph;

use crate::flow::Flow;
use crate::model::Model;
use crate::switching::Switching;
use crate::{Decision, Estimate, Situation, Slowness, Usage};

/// The time between decisions.
const INTERVAL: Duration = Duration::from_millis(500);
/// A decision takes time in proportion to the nodes, so beyond this many the interval grows with them.
const QUICK_NODES: f64 = 125.0;

/// One is made for each run. Give it every report, and call [`Tuner::decide`] when [`Tuner::is_due`], except
/// while a switch is being prepared.
#[derive(Clone)]
pub struct Tuner {
    model: Model,
    flow: Flow,
    switching: Switching,
    /// With the epoch that it is about.
    estimate: Option<(Epoch, Estimate)>,
    next_decision: Duration,
}

impl Tuner {
    pub fn new(graph: &Graph) -> Tuner {
        let (flow, switching, estimate, next_decision) = Default::default();
        Tuner { model: Model::new(graph), flow, switching, estimate, next_decision }
    }

    /// The program has been amended. What it has learnt of plans is about another graph, but nothing is renumbered, so
    /// what it has measured of nodes and stages still holds.
    pub fn follow_amendment(&mut self) {
        (self.flow, self.switching, self.next_decision) = Default::default();
    }

    pub fn observe(&mut self, now: Duration, node: NodeId, usage: &Usage) {
        self.model.observe(now, node, usage);
    }

    /// The operator has chosen a plan, which is left alone for half a minute.
    pub fn hold(&mut self, now: Duration) {
        self.switching.hold(now);
    }

    /// `known`, with what has been measured: for plans that others ask for.
    pub fn machines(&self, known: &Machines) -> Machines {
        self.model.dependable(known)
    }

    /// Of each of its cores, once it has been timed. A median node with a core to itself has 1.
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

    pub fn is_due(&self, now: Duration) -> bool {
        now >= self.next_decision
    }

    pub fn decide(&mut self, at: &Situation) -> Option<Decision> {
        self.next_decision =
            at.now + INTERVAL.mul_f64((at.machines.nodes.len() as f64 / QUICK_NODES).max(1.0));
        if at.machines.nodes.is_empty() {
            return None;
        }
        self.flow.record(at);
        let interruption = self.switching.follow(at, &self.flow);
        // Before learning, so that a new plan's forecast owes nothing to its own timings.
        self.revise_estimate(at);
        self.model.learn(at, self.switching.is_settled(at.now), self.flow.is_behind(self.model.transit()));
        if interruption.is_some() || at.paused {
            return interruption;
        }
        self.switching.decide(at, &self.model, &self.flow)
    }

    fn revise_estimate(&mut self, at: &Situation) {
        if self.model.has_timed_any() || self.estimate.is_some() {
            let present = predict(at.plan, &self.model.present(&at.machines)).rate;
            let forecast = self.estimate(at.epoch).map_or(present, |old| old.forecast);
            self.estimate = Some((at.epoch, Estimate { forecast, present }));
        }
    }
}
