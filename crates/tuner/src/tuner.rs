//! The tuner itself: measurements in at any time, and a decision out whenever one is due.

use std::time::Duration;

use retune_compiler::{Machines, NodeId, Resource};
use retune_graph::Graph;

use crate::flow::Flow;
use crate::model::{Model, Purpose, at_its_best};
use crate::sharing::Sharing;
use crate::switching::Switching;
use crate::{Action, Decision, Estimate, PutUsage, Situation, Usage};

const STEP: Duration = Duration::from_millis(250);
/// Costs are learnt, and plans weighed, at every so many steps.
const STEPS_TO_WEIGH: u64 = 4;
/// A step takes time in proportion to the nodes, so beyond this many the steps grow longer.
const QUICK_NODES: f64 = 250.0;
/// Above this part of what the plan can be depended on for, the load is tight.
const TIGHT: f64 = 0.88;

/// One is made for each run. Give it every report, and call [`Tuner::decide`] when [`Tuner::is_due`], except
/// while a switch is being prepared.
pub struct Tuner {
    model: Model,
    flow: Flow,
    sharing: Sharing,
    switching: Switching,
    /// With the epoch that it is about.
    estimate: Option<(u64, Estimate)>,
    steps: u64,
    next_step: Duration,
}

impl Tuner {
    pub fn new(graph: &Graph) -> Tuner {
        Tuner {
            model: Model::new(graph),
            flow: Flow::default(),
            sharing: Sharing::default(),
            switching: Switching::new(),
            estimate: None,
            steps: 0,
            next_step: Duration::ZERO,
        }
    }

    pub fn observe(&mut self, now: Duration, node: NodeId, usage: &Usage) {
        self.model.observe(now, node, usage);
    }

    pub fn observe_puts(&mut self, puts: &PutUsage) {
        self.model.observe_puts(puts);
    }

    /// The operator has chosen a plan, which is left alone for half a minute. Shares still follow the nodes.
    pub fn hold(&mut self, now: Duration) {
        self.switching.hold(now);
    }

    /// `known`, with what has been measured: for plans that others ask for.
    pub fn machines(&self, known: &Machines) -> Machines {
        self.model.machines(known, Purpose::Plan)
    }

    /// Of each of its cores, once it has been timed. A median node with a core to itself has 1.
    pub fn speed(&self, node: NodeId) -> Option<f64> {
        let speed = &self.model.nodes.get(&node)?.speed;
        speed.is_known().then(|| speed.present())
    }

    /// Its processor, link or disk, for as long as one of them counts as slow.
    pub fn blame(&self, node: NodeId) -> Option<Resource> {
        self.model.blame(node)
    }

    /// What the plan of this epoch can carry, once anything has been measured.
    pub fn estimate(&self, epoch: u64) -> Option<Estimate> {
        self.estimate.filter(|&(about, _)| about == epoch).map(|(_, estimate)| estimate)
    }

    pub fn is_due(&self, now: Duration) -> bool {
        now >= self.next_step
    }

    pub fn decide(&mut self, at: &Situation) -> Vec<Decision> {
        self.next_step = at.now + STEP.mul_f64((at.machines.nodes.len() as f64 / QUICK_NODES).max(1.0));
        self.steps += 1;
        self.flow.record(at);
        let mut decisions = Vec::from_iter(self.switching.follow(at, &self.flow));
        decisions.extend(self.sharing.follow(at, &self.model, &self.flow));
        let is_weighing = self.steps.is_multiple_of(STEPS_TO_WEIGH);
        // Before learning, so that a new plan's forecast owes nothing to its own timings.
        if is_weighing || self.estimate(at.epoch).is_none() {
            self.revise_estimate(at);
        }
        if is_weighing {
            self.model.learn(at, self.switching.is_settled(at.now));
            let dependable = at_its_best(at.plan, &self.machines(&at.machines)).rate;
            self.model.is_tight = self.flow.demand() * self.model.position_bytes > TIGHT * dependable;
        }
        if at.paused || at.machines.nodes.is_empty() {
            return decisions;
        }
        if is_weighing {
            decisions.extend(self.switching.decide(at, &self.model, &self.flow));
        }
        if !decisions.iter().any(|decision| matches!(decision.action, Action::Switch(_))) {
            decisions.extend(self.sharing.decide(at, &self.model, &self.flow));
        }
        decisions
    }

    fn revise_estimate(&mut self, at: &Situation) {
        if self.model.norms.pieces.is_empty() && self.estimate.is_none() {
            return;
        }
        let present = at_its_best(at.plan, &self.model.machines(&at.machines, Purpose::Estimate)).rate;
        let forecast = self.estimate(at.epoch).map_or(present, |old| old.forecast);
        self.estimate = Some((at.epoch, Estimate { forecast, present }));
    }
}
