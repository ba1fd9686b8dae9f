//! Notices that a new plan is needed because nodes have gone, come or shrunk, and tells a [`Planner`] what is known of them.

use std::collections::BTreeMap;
use std::time::Duration;

use retune_compiler::{Machine, Machines, NodeId};

use super::planner::{Approved, Planner, Refusal, Replan, Replanned};
use super::stalls::Traffic;
use super::switch::Overlap;
use crate::controller::Controller;
use crate::controller::background_jobs::{Finished, Purpose};
use crate::controller::log::edit;
use crate::controller::requests::STALL_TIMEOUT;
use crate::machine::ms;
use crate::model::resolved_view::ResolvedRun;
use crate::model::view::{PlanEntry, Subscription, View};

/// Nodes tend to come back together, and one switch can take them all in.
const JOIN_TIMEOUT: Duration = ms(1000);

/// What is known of the nodes without measuring, and before any input has come.
fn stated_machines(
    view: &View,
    run: &ResolvedRun,
    nodes: &[NodeId],
    has_reader: impl Fn(&Subscription) -> bool,
) -> Machines {
    let machines = nodes.iter().map(|&id| {
        let profile = &view.roster[id].profile;
        Machine { cores: profile.cores.max(1), memory_bytes: profile.memory_bytes, ..Machine::usual(id) }
    });
    // Until somebody subscribes, each output is expected to be read once.
    let outputs = run.graph.outputs.iter().filter(|_| run.has_subscribers(view));
    let mut readers: BTreeMap<_, f64> = outputs.map(|output| (output.stream, 0.0)).collect();
    // Best-effort subscriptions cost nothing while nobody reads them, and anybody may leave a hundred behind. So those of
    // one output count for one reader at most.
    let mut room_for_idle = vec![1.0; run.graph.outputs.len()];
    for subscription in view.subscriptions.iter() {
        let stream = run.graph.outputs[subscription.output].stream;
        let shape = &run.graph[stream].shape;
        let mut share = shape.region(&subscription.slice).elements() as f64 / shape.elements().max(1) as f64;
        if subscription.is_best_effort && !has_reader(subscription) {
            share = share.min(room_for_idle[subscription.output]);
            room_for_idle[subscription.output] -= share;
        }
        *readers.entry(stream).or_default() += share;
    }
    Machines { sources: view.sources.len().max(1), pace: 0.0, readers, ..Machines::new(machines.collect()) }
}

/// For a run that is yet to begin.
pub fn first_planner(view: View, run: ResolvedRun, nodes: Vec<NodeId>) -> Planner {
    let machines = stated_machines(&view, &run, &nodes, |_| false);
    Planner {
        view,
        run,
        traffic: Traffic::default(),
        nodes,
        measured: machines.clone(),
        machines,
        measured_basis: None,
        present_transit: Default::default(),
        banned: None,
    }
}

impl Controller {
    /// The nodes that may be given work.
    pub(in crate::controller) fn eligible(&self) -> Vec<NodeId> {
        let view = self.view();
        let order = self.order.as_ref().filter(|_| !view.plans.log.is_empty());
        let without = order.map_or(&view.plans.without, |order| &order.without);
        let wanted: Vec<NodeId> = view.roster.serving().filter(|node| !without.contains(node)).collect();
        // The stream must go on somewhere, but a switch can be refused.
        if wanted.is_empty() && order.is_none() { view.roster.serving().collect() } else { wanted }
    }

    /// What is known of the nodes without measuring.
    pub(in crate::controller) fn known_machines(&self, nodes: &[NodeId]) -> Machines {
        let stated = stated_machines(self.view(), self.observed().running(), nodes, |it| {
            self.observed().consumer_of(it).is_some()
        });
        Machines { pace: self.progress.flow().ingress.rate(), floor: self.view().marks.floor, ..stated }
    }

    fn measured_machines(&self, nodes: &[NodeId]) -> Machines {
        let known = self.known_machines(nodes);
        self.tuner.as_ref().map(|tuner| tuner.machines(&known)).unwrap_or(known)
    }

    /// A copy of all that planning for these nodes depends on.
    pub(in crate::controller) fn planner(&self, nodes: Vec<NodeId>) -> Planner {
        let (view, measured) = (self.view().clone(), self.measured_machines(&nodes));
        let traffic = Traffic {
            ingress: self.progress.flow().ingress.clone(),
            delivery: self.progress.flow().delivery.clone(),
            frontier: self.progress.flow().frontier.clone(),
            consumers: self.observed().connected_consumers().map(|(consumer, _)| consumer.clone()).collect(),
            has_delivered: self.observed().consumers().any(|(consumer, _)| consumer.delivered > 0),
            awaits_timings: self.awaits_timings(),
            is_oldest_plan_needed: self.is_oldest_plan_needed(),
        };
        Planner {
            run: self.observed().running().clone(),
            traffic,
            machines: if view.plans.tune { measured.clone() } else { self.known_machines(&nodes) },
            measured,
            measured_basis: self.has_timings().then(|| self.measured_machines(&view.plans.basis)),
            present_transit: Default::default(),
            banned: self.trials.banned(self.now),
            view,
            nodes,
        }
    }

    /// The nodes of the present plan that may still be given work, and any others that are ready for it.
    pub(in crate::controller) fn usable(&self, present: &PlanEntry) -> Vec<NodeId> {
        let is_ready = |node| {
            !self.observed().is_quiet(node)
                && self.observed().report(node).is_some_and(|report| report.prepared >= present.epoch)
        };
        let basis = &self.view().plans.basis;
        self.eligible()
            .into_iter()
            .filter(|&node| basis.binary_search(&node).is_ok() || is_ready(node))
            .collect()
    }

    /// Starts to plan for nodes that have gone or come.
    pub(in crate::controller) fn replan(&mut self) {
        let view = self.view();
        let is_busy = self.switching.is_some() || self.jobs.is_running(Purpose::Membership);
        if self.log.draft.run.is_none() || is_busy || self.now < self.next_replan {
            return;
        }
        let Some(present) = view.plans.log.last() else {
            if view.marks.fault.is_some() {
                return;
            }
            // The leader that was preparing the first plan is gone.
            let planner = self.planner(self.eligible());
            return self.jobs.start(Purpose::Membership, &self.log.draft.view, move || {
                Finished::FirstPlan(planner.first_plan(&planner.view.plans.target))
            });
        };
        let (basis, nodes) = (&view.plans.basis, self.usable(present));
        let names = |from: &[NodeId], not_in: &[NodeId]| {
            let names = from
                .iter()
                .filter(|node| not_in.binary_search(node).is_err())
                .map(|&node| view.roster.name(node));
            names.collect::<Vec<_>>().join(", ")
        };
        let (gone, come) = (names(basis, &nodes), names(&nodes, basis));
        let shrunk = names(&Vec::from_iter(view.shrunk_nodes()), &[]);
        let reason = match (gone.is_empty(), come.is_empty()) {
            _ if nodes.is_empty() => return,
            (true, _) if !shrunk.is_empty() => format!("{shrunk} came back with less memory"),
            (true, true) => return,
            (true, false) if self.now < self.switched + JOIN_TIMEOUT => return,
            (true, false) => format!("{come} became available"),
            (false, _) => format!("{gone} went out of service"),
        };
        let mut absent = basis.iter().filter(|node| nodes.binary_search(node).is_err());
        // Stand-ins do the work of a paused node, which costs less than one switch to drop it and one to take it back.
        let may_return = come.is_empty()
            && shrunk.is_empty()
            && absent.all(|&node| self.membership.detector().may_be_paused(self.now, node));
        let (planner, overlap) = (self.planner(nodes), self.needed_overlap());
        self.jobs.start(Purpose::Membership, &self.log.draft.view, move || {
            Finished::Replanned(planner.replan(overlap, may_return, reason))
        });
    }

    pub(in crate::controller) fn finish_first_plan(&mut self, approved: Result<Approved, String>) {
        self.next_replan = self.now + JOIN_TIMEOUT;
        match approved {
            Ok(approved) => _ = self.propose(approved),
            Err(why) => self.decide(None, format!("there is no first plan yet: {why}")),
        }
    }

    pub(in crate::controller) fn finish_replan(&mut self, Replanned { nodes, reason, outcome }: Replanned) {
        let plans = &self.view().plans;
        let usable = self.usable(plans.log.last().expect("a plan is in force"));
        let is_in = |nodes: &[NodeId], node: &NodeId| nodes.binary_search(node).is_ok();
        // A node that has joined meanwhile can wait for the next plan. Otherwise none is made while a large cluster starts.
        let shrunk = Vec::from_iter(self.view().shrunk_nodes());
        let is_stale = nodes.iter().any(|node| !is_in(&usable, node))
            || plans
                .basis
                .iter()
                .any(|node| is_in(&usable, node) && !is_in(&nodes, node) && !is_in(&shrunk, node));
        if is_stale {
            return self.replan();
        }
        self.next_replan = self.now + JOIN_TIMEOUT / 2;
        match outcome {
            Replan::Keep => {
                self.note_fit(&nodes);
                self.place(&nodes);
                self.set_basis(nodes);
                self.decide(None, format!("{reason}: the plan stays, and new input is shared out again"));
            }
            Replan::Wait => {}
            Replan::Switch(approved) => _ = self.propose(approved),
            Replan::Obstructed(Refusal { why, is_temporary }) => {
                self.decide(None, format!("{reason}, but the plan stays: {why}"));
                self.obstruct_drains(&why, is_temporary);
            }
            Replan::NothingFits(why) => {
                self.decide(None, format!("{reason}, but no plan fits what is left: {why}"));
                self.obstruct_drains(&why, true);
            }
        }
    }

    /// The present plan has been found to fit these nodes as they are now. Older ones may still be too large.
    fn note_fit(&mut self, nodes: &[NodeId]) {
        let present = self.view().plans.log.last().expect("a plan is in force").clone();
        for &node in nodes {
            if self.view().roster.has_shrunk(node, &present) {
                edit!(self, roster)[node].shrunk = present.since - 1;
            }
        }
    }

    /// A drain waits for a better moment as long as an operator's switch would.
    pub(in crate::controller) fn obstruct_drains(&mut self, why: &str, is_temporary: bool) {
        let can_wait = is_temporary && self.now < self.membership.drain_began() + STALL_TIMEOUT;
        if !can_wait && self.needed_overlap() == Overlap::Required {
            self.refuse_drains(why);
        }
    }
}
