//! Notices that a new plan is needed because nodes have gone, come or shrunk, and tells a [`Planner`] what is known of them.

use std::collections::BTreeMap;
use std::time::Duration;

use retune_compiler::{Machine, Machines, NodeId};

use super::Switcher;
use super::planner::{Planner, Stopwatch};
use super::refusals::Traffic;
use super::switch::{Overlap, needed_overlap};
use crate::Time;
use crate::controller::background_jobs::{BackgroundJobs, Finished, Purpose};
use crate::controller::observed::Observed;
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
    let mut room_for_idle = run.graph.outputs.filled(1.0);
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
        stopwatch: None,
        are_newcomers_slow: false,
    }
}

/// What is known of the nodes without measuring.
pub(super) fn known_machines(seen: Observed, nodes: &[NodeId]) -> Machines {
    let stated = stated_machines(seen.view(), seen.running(), nodes, |it| seen.consumer_of(it).is_some());
    Machines { pace: seen.flow().ingress.rate(), floor: seen.view().marks.floor, ..stated }
}

impl Switcher {
    /// Whether a plan that nobody has asked for may be made now.
    pub fn may_replan(&self, now: Time, jobs: &BackgroundJobs) -> bool {
        self.switching.is_none() && !jobs.is_running(Purpose::Membership) && now >= self.next_replan
    }

    /// Call when the background job for a first plan has returned, with a plan or without.
    pub fn made_first_plan(&mut self, now: Time) {
        self.next_replan = now + JOIN_TIMEOUT;
    }

    /// The nodes that may be given work.
    pub(super) fn eligible(&self, seen: Observed) -> Vec<NodeId> {
        let view = seen.view();
        let order = self.order.as_ref().filter(|_| !view.plans.log.is_empty());
        let without = order.map_or(&view.plans.without, |order| &order.without);
        let wanted: Vec<NodeId> = view.roster.serving().filter(|node| !without.contains(node)).collect();
        // The stream must go on somewhere, but a switch can be refused.
        if wanted.is_empty() && order.is_none() { view.roster.serving().collect() } else { wanted }
    }

    fn measured_machines(&self, seen: Observed, nodes: &[NodeId]) -> Machines {
        let known = known_machines(seen, nodes);
        self.tuner.as_ref().map(|tuner| tuner.machines(&known)).unwrap_or(known)
    }

    /// A copy of all that planning for these nodes depends on.
    pub(super) fn planner(&self, seen: Observed, nodes: Vec<NodeId>) -> Planner {
        let (view, measured) = (seen.view().clone(), self.measured_machines(seen, &nodes));
        let traffic = Traffic {
            ingress: seen.flow().ingress.clone(),
            delivery: seen.flow().delivery.clone(),
            frontier: seen.flow().frontier.clone(),
            consumers: seen.connected_consumers().map(|(consumer, _)| consumer.clone()).collect(),
            has_delivered: seen.consumers().any(|(consumer, _)| consumer.delivered > 0),
            is_oldest_plan_needed: self.is_oldest_plan_needed(seen),
        };
        self.last_planned.set(seen.now);
        let sound = Vec::from_iter(nodes.iter().copied().filter(|&node| !self.crawlers.contains(node)));
        let owners = if sound.is_empty() { &nodes } else { &sound };
        Planner {
            run: seen.running().clone(),
            traffic,
            machines: if view.plans.tune { measured.clone() } else { known_machines(seen, owners) },
            measured,
            measured_basis: self.has_timings().then(|| self.measured_machines(seen, &view.plans.basis)),
            stopwatch: self.stopwatch,
            are_newcomers_slow: self.are_newcomers_slow(&view.plans.basis, &nodes),
            view,
            nodes,
        }
    }

    fn are_newcomers_slow(&self, basis: &[NodeId], nodes: &[NodeId]) -> bool {
        let mut newcomers = nodes.iter().filter(|node| basis.binary_search(node).is_err()).peekable();
        newcomers.peek().is_some() && newcomers.all(|&node| self.blame(node).is_some())
    }

    pub fn set_stopwatch(&mut self, stopwatch: Stopwatch) {
        self.stopwatch = Some(stopwatch);
    }

    /// The nodes of the present plan that may still be given work, and any others that are ready for it.
    pub(super) fn usable(&self, seen: Observed, present: &PlanEntry) -> Vec<NodeId> {
        let is_ready = |node| {
            !seen.is_quiet(node) && seen.report(node).is_some_and(|report| report.prepared >= present.epoch)
        };
        let basis = &seen.view().plans.basis;
        self.eligible(seen)
            .into_iter()
            .filter(|&node| basis.binary_search(&node).is_ok() || is_ready(node))
            .collect()
    }

    /// Starts to plan for nodes that have gone or come.
    pub fn replan(&self, seen: Observed, jobs: &mut BackgroundJobs) {
        let view = seen.view();
        // Only a lost node cannot wait for the last switch to be kept or undone.
        let must_wait = self.is_under_way() && needed_overlap(seen) == Overlap::Required;
        if seen.log.draft.run.is_none() || !self.may_replan(seen.now, jobs) || must_wait {
            return;
        }
        let Some(present) = view.plans.log.last() else {
            if view.marks.fault.is_some() {
                return;
            }
            // The leader that was preparing the first plan is gone.
            let planner = self.planner(seen, self.eligible(seen));
            return jobs.start(Purpose::Membership, &seen.log.draft.view, move || {
                Finished::FirstPlan(planner.first_plan(&planner.view.plans.target))
            });
        };
        let (basis, nodes) = (&view.plans.basis, self.usable(seen, present));
        let names = |from: &[NodeId], not_in: &[NodeId]| {
            let names = from
                .iter()
                .filter(|node| not_in.binary_search(node).is_err())
                .map(|&node| view.roster.name(node));
            names.collect::<Vec<_>>().join(", ")
        };
        let (gone, come) = (names(basis, &nodes), names(&nodes, basis));
        let (mut crawling, shrunk): (Vec<_>, Vec<_>) =
            view.shrunk_nodes().partition(|&node| self.crawlers.contains(node));
        crawling.retain(|&node| view.plans.tune || !self.crawlers.is_recent(seen.now, node));
        let (crawling, shrunk) = (names(&crawling, &[]), names(&shrunk, &[]));
        let reason = match (gone.is_empty(), come.is_empty()) {
            _ if nodes.is_empty() => return,
            (true, _) if !shrunk.is_empty() => format!("{shrunk} came back with less memory"),
            (true, _) if !crawling.is_empty() => format!("{crawling} went on crawling"),
            (true, true) if self.crawlers.is_return_due(view) => "a node no longer crawls".to_owned(),
            (true, true) => return,
            (true, false) if seen.now < self.switched + JOIN_TIMEOUT => return,
            (true, false) if self.are_newcomers_slow(basis, &nodes) => {
                format!("{come} may be dealt input again, though still slow")
            }
            (true, false) => format!("{come} became available"),
            (false, _) => format!("{gone} went out of service"),
        };
        let mut absent = basis.iter().filter(|node| nodes.binary_search(node).is_err());
        // Stand-ins do the work of a paused node, which costs less than one switch to drop it and one to take it back.
        let may_return = come.is_empty()
            && !gone.is_empty()
            && shrunk.is_empty()
            && absent.all(|&node| seen.membership.detector().may_be_paused(seen.now, node));
        let (planner, overlap) = (self.planner(seen, nodes), needed_overlap(seen));
        jobs.start(Purpose::Membership, &seen.log.draft.view, move || {
            Finished::Replanned(planner.replan(overlap, may_return, reason))
        });
    }

    /// Returns whether a plan that was made for `nodes` still suits the cluster. If so, the next one must wait a while.
    pub fn accept_replan(&mut self, seen: Observed, nodes: &[NodeId]) -> bool {
        let plans = &seen.view().plans;
        let usable = self.usable(seen, plans.log.last().expect("a plan is in force"));
        let is_in = |nodes: &[NodeId], node: &NodeId| nodes.binary_search(node).is_ok();
        // A node that has joined meanwhile can wait for the next plan. Otherwise none is made while a large cluster starts.
        let shrunk = Vec::from_iter(seen.view().shrunk_nodes());
        let is_stale = nodes.iter().any(|node| !is_in(&usable, node))
            || plans
                .basis
                .iter()
                .any(|node| is_in(&usable, node) && !is_in(nodes, node) && !is_in(&shrunk, node));
        if !is_stale {
            self.next_replan = seen.now + JOIN_TIMEOUT / 2;
        }
        !is_stale
    }
}
