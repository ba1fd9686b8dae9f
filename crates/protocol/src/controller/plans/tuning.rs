//! Tells the tuner what nodes report, and carries out what it decides.

use std::collections::BTreeMap;

use retune_compiler::NodeId;
use retune_graph::Graph;
use retune_tuner::{
    Action, Cause, Decision, Estimate, KernelLoad, Meters, Situation, Slowness, Tuner, Usage,
};

use super::Switcher;
use super::planner::Approved;
use super::planning::known_machines;
use super::switch::Overlap;
use crate::controller::background_jobs::{BackgroundJobs, Finished, Purpose};
use crate::controller::decisions::MAX_DECISIONS;
use crate::controller::observed::Observed;
use crate::model::view::Standing;
use crate::wire::report::NodeReport;
use crate::wire::status;
use crate::wire::status::DecisionKind;
use crate::{Epoch, Link, Time};

/// A copy of the tuner is deciding, on another thread.
pub struct Deliberation {
    /// The epoch and the nodes that it was told of. `None` once its decision is unwanted whatever they are now.
    premise: Option<(Epoch, Vec<NodeId>)>,
    /// The reports that the copy has missed.
    missed: Vec<(Time, NodeId, Usage)>,
}

/// The tuner's decision, once the plan that it wants has been checked.
pub enum Verdict {
    Stay(String),
    SwitchSeen(String),
    Switch(Approved),
    /// The plan does without these nodes, which are not to be waited for.
    Abandon(Approved, Vec<NodeId>),
    /// The plan is paused, and is to route round these nodes.
    Bypass(Vec<NodeId>, String),
}

impl Switcher {
    /// Makes any decision that is under way come to nothing.
    pub fn overrule_tuner(&mut self) {
        self.deliberation.iter_mut().for_each(|deliberation| deliberation.premise = None);
    }

    /// Call when the tuner's background job has come to nothing.
    pub fn end_deliberation(&mut self) {
        self.deliberation = None;
    }

    pub fn keep_slow_nodes(&mut self, keeps: bool) {
        self.keeps_slow_nodes = keeps;
    }

    pub(super) fn has_timings(&self) -> bool {
        self.tuner.as_ref().is_some_and(Tuner::has_timings)
    }

    pub fn speed(&self, node: NodeId) -> Option<f64> {
        self.tuner.as_ref()?.speed(node)
    }

    pub fn blame(&self, node: NodeId) -> Option<String> {
        Some(self.tuner.as_ref()?.slowness(node)?.cause.resource().into())
    }

    pub fn note_crawler(&mut self, now: Time, node: NodeId) {
        self.crawlers.insert(now, node);
    }

    /// The nodes that a paused plan need no longer route round.
    pub fn release_crawlers(&mut self, seen: Observed) -> Vec<NodeId> {
        let cause = |node| Some(self.tuner.as_ref()?.slowness(node)?.cause);
        self.crawlers.release(seen.view(), |node| !matches!(cause(node), None | Some(Cause::Disk { .. })))
    }

    /// A tuner for the run in the view, if there is one.
    pub fn start_tuner(&mut self, seen: Observed) {
        self.tuner = seen.log.draft.run.as_ref().map(|run| Tuner::new(&run.graph));
        self.overrule_tuner();
    }

    pub fn measure_node(&mut self, seen: Observed, node: NodeId, report: &NodeReport) {
        if let Some(tuner) = self.tuner.as_mut().filter(|_| report.run == seen.log.draft.view.run_id()) {
            tuner.observe(seen.now, node, &report.usage);
            self.deliberation
                .iter_mut()
                .for_each(|it| it.missed.push((seen.now, node, report.usage.clone())));
        }
    }

    /// The links to the nodes that are now to measure their own.
    pub fn links_to_test(&mut self, seen: Observed) -> Vec<Link> {
        let nodes = self
            .tuner
            .iter()
            .filter(|_| !self.keeps_slow_nodes)
            .flat_map(|tuner| self.link_tests.due(seen, tuner));
        nodes.filter_map(|node| seen.membership.detector().link(node)).collect()
    }

    pub fn hold_tuner(&mut self, seen: Observed) {
        if let Some(tuner) = &mut self.tuner {
            tuner.hold(seen.now);
        }
        self.overrule_tuner();
    }

    pub fn estimate(&self, seen: Observed) -> Option<Estimate> {
        self.tuner.as_ref()?.estimate(seen.view().plans.log.last()?.epoch)
    }

    /// Where the processor time goes. Stages that have been removed meanwhile are left out.
    pub fn stage_loads(&self, graph: &Graph) -> Vec<status::StageLoad> {
        let loads = self.tuner.iter().flat_map(Tuner::loads).filter_map(|KernelLoad { stages, cores }| {
            let names = stages.iter().map(|stage| Some(graph.stages.get(stage.0)?.name.clone()));
            Some(status::StageLoad { stages: names.collect::<Option<_>>()?, cores })
        });
        loads.take(Meters::MAX_STAGES).collect()
    }

    /// An entry of `retune why` for each node that is slow now, with when it became so.
    pub fn slow_nodes(
        &self,
        seen: Observed,
        shares: BTreeMap<NodeId, f64>,
    ) -> impl Iterator<Item = (Time, status::Decision)> {
        let roster = &seen.view().roster;
        let even = 100.0 / roster.serving().count().max(1) as f64;
        let members = roster.iter().filter(|(_, member)| member.standing == Standing::Member);
        let slow = members.filter_map(move |(node, _)| {
            let Slowness { since, cause } = self.tuner.as_ref()?.slowness(node)?;
            let (cause, share) = (cause.text(roster.name(node)), 100.0 * shares.get(&node).unwrap_or(&0.0));
            let reason =
                format!("{cause}. It is dealt {share:.1}% of the input, where an even part is {even:.1}%");
            Some((
                since,
                status::Decision { seconds_ago: 0.0, kind: DecisionKind::Slow, epoch: None, reason },
            ))
        });
        slow.take(MAX_DECISIONS)
    }

    /// What a decision would be about, if one can be carried out now. A node that has gone is dealt with first.
    fn premise(&self, seen: Observed) -> Option<(Epoch, Vec<NodeId>)> {
        let (view, plans) = (seen.view(), &seen.view().plans);
        let has_lost_none = plans.basis.iter().all(|&node| view.roster.serves(node))
            && view.shrunk_nodes().all(|node| !plans.tune && self.crawlers.contains(node));
        (has_lost_none && self.switching.is_none()).then_some((plans.log.last()?.epoch, plans.basis.clone()))
    }

    /// Sends a copy of the tuner off to decide, when that is due.
    pub fn tune(&mut self, seen: Observed, jobs: &mut BackgroundJobs) {
        let Some(tuner) =
            self.tuner.as_ref().filter(|it| it.is_due(seen.now) && !jobs.is_running(Purpose::Tuning))
        else {
            return;
        };
        let Some((epoch, nodes)) = self.premise(seen) else { return };
        let Some(plan) = seen.log.draft.run.as_ref().and_then(|run| run.plans.get(&epoch)).cloned() else {
            return;
        };
        let (view, mut tuner) = (seen.view(), Box::new(tuner.clone()));
        let names: BTreeMap<NodeId, String> =
            view.roster.iter().map(|(node, _)| (node, view.roster.name(node).to_string())).collect();
        let (now, machines, paused) = (seen.now, known_machines(seen, &nodes), !view.plans.tune);
        // Outputs without state may run ahead of those that the plan holds back.
        let (ingested, delivered) = (view.marks.ingested.0, view.marks.live.0);
        let cut = view.plans.log.last().map_or(0, |entry| entry.cut.0);
        let wanted = seen.consumers().any(|(consumer, _)| consumer.waiting.is_some());
        let (planner, keeps_slow_nodes) = (self.planner(seen, nodes.clone()), self.keeps_slow_nodes);
        // Only the giving up of a slow node cannot wait, and that goes ahead whatever the obstacle.
        let is_on_probation = self.is_under_way();
        let too_early = is_on_probation.then_some("the last switch has yet to be kept or undone");
        jobs.start(Purpose::Tuning, &seen.log.draft.view, move || {
            let name = &|node| names.get(&node).cloned().unwrap_or_default();
            let decision = tuner.decide(&Situation {
                now,
                machines,
                name,
                obstacle: &|new| {
                    let stall =
                        || planner.slow_frames(&new.compiled).or_else(|| planner.rare_frames(&new.compiled));
                    too_early.map(String::from).or_else(|| planner.obstacle(new)).or_else(stall)
                },
                epoch,
                plan: &plan,
                cut,
                is_on_probation,
                ingested,
                delivered,
                wanted,
                paused,
            });
            let decision =
                decision.filter(|it| !(keeps_slow_nodes && matches!(it.action, Action::Bypass(_))));
            let verdict = decision.map(|Decision { action, reason }| match action {
                Action::Stay => Verdict::Stay(reason),
                Action::SwitchSeen => Verdict::SwitchSeen(reason),
                Action::Switch(proposal) => planner
                    .approve(*proposal, Overlap::Required, reason.clone())
                    .map_or_else(|why| Verdict::Stay(format!("{reason}; but {why}")), Verdict::Switch),
                Action::Bypass(slow) => Verdict::Bypass(slow, reason),
                Action::Abandon(proposal, slow) => {
                    match planner.approve(*proposal, Overlap::IfItFits, reason.clone()) {
                        Ok(approved) => Verdict::Abandon(approved, slow),
                        Err(why) => Verdict::Stay(format!("{reason}; but {why}")),
                    }
                }
            });
            Finished::Decision(tuner, verdict)
        });
        self.deliberation = Some(Deliberation { premise: Some((epoch, nodes)), missed: Vec::new() });
    }

    /// Takes the copy that has decided for the tuner, unless things have changed meanwhile. Returns whether it did.
    pub fn adopt_tuner(&mut self, seen: Observed, mut tuner: Tuner) -> bool {
        let Some(Deliberation { premise: Some(premise), missed }) = self.deliberation.take() else {
            return false;
        };
        if self.premise(seen).as_ref() != Some(&premise) {
            return false;
        }
        missed.iter().for_each(|(at, node, usage)| tuner.observe(*at, *node, usage));
        self.tuner = Some(tuner);
        true
    }

    pub fn tell_tuner_of_withdrawal(&mut self, now: Time) {
        self.tuner.iter_mut().for_each(|tuner| tuner.note_withdrawal(now));
    }

    pub fn tell_tuner_of_undo(&mut self, now: Time) {
        self.tuner.iter_mut().for_each(|tuner| tuner.note_undo(now));
        self.overrule_tuner();
    }

    pub fn tell_tuner_of_amendment(&mut self, seen: Observed) {
        self.tuner.iter_mut().for_each(|tuner| tuner.follow_amendment(&seen.running().graph));
        self.hold_tuner(seen);
    }
}
