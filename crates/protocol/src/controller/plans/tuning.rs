//! Tells the tuner what nodes report, and carries out what it decides.

use std::collections::BTreeMap;
use std::time::Duration;

use retune_compiler::NodeId;
use retune_tuner::{Action, Decision, Estimate, Situation, Slowness, Tuner, Usage};

use super::cut::has_lost_none;
use super::planner::Approved;
use super::switch::Overlap;
use crate::Time;
use crate::controller::Controller;
use crate::controller::background_jobs::{Finished, Purpose};
use crate::controller::decisions::MAX_DECISIONS;
use crate::controller::log::edit;
use crate::machine::ms;
use crate::model::view::Standing;
use crate::wire::report::NodeReport;
use crate::wire::request::Target;
use crate::wire::status;
use crate::wire::status::DecisionKind;

/// A switch waits for the first timings of work for this long after the stream has begun to move. Perhaps none is done.
const TIMINGS_TIMEOUT: Duration = ms(8000);

/// A copy of the tuner is deciding, on another thread.
pub struct Deliberation {
    /// The epoch and the nodes that it was told of. `None` once its decision is unwanted whatever they are now.
    premise: Option<(u64, Vec<NodeId>)>,
    /// The reports that the copy has missed.
    missed: Vec<(Time, NodeId, Usage)>,
}

/// The tuner's decision, once the plan that it wants has been checked.
pub enum Verdict {
    Stay(String),
    SwitchSeen(String),
    Switch(Approved),
}

impl Controller {
    /// A tuner for the run in the view, if there is one.
    pub(in crate::controller) fn start_tuner(&mut self) {
        self.tuner = self.log.draft.run.as_ref().map(|run| Tuner::new(&run.graph));
        self.read_since = None;
        self.overrule_tuner();
    }

    /// Makes any decision that is under way come to nothing.
    pub(in crate::controller) fn overrule_tuner(&mut self) {
        self.deliberation.iter_mut().for_each(|deliberation| deliberation.premise = None);
    }

    pub(in crate::controller) fn measure_node(&mut self, node: NodeId, report: &NodeReport) {
        if let Some(tuner) = self.tuner.as_mut().filter(|_| report.run == self.log.draft.view.run_id()) {
            tuner.observe(self.now, node, &report.usage);
            self.deliberation
                .iter_mut()
                .for_each(|it| it.missed.push((self.now, node, report.usage.clone())));
        }
    }

    pub(in crate::controller) fn hold_tuner(&mut self) {
        if let Some(tuner) = &mut self.tuner {
            tuner.hold(self.now);
        }
        self.overrule_tuner();
    }

    pub(in crate::controller) fn estimate(&self) -> Option<Estimate> {
        self.tuner.as_ref()?.estimate(self.view().plans.log.last()?.epoch)
    }

    pub(in crate::controller) fn has_timings(&self) -> bool {
        self.tuner.as_ref().is_some_and(Tuner::has_timings)
    }

    /// Whether there is work to time, and it is too early for the timings to be in.
    pub(in crate::controller) fn awaits_timings(&self) -> bool {
        !self.has_timings() && self.read_since.is_some_and(|since| self.now < since + TIMINGS_TIMEOUT)
    }

    pub(in crate::controller) fn speed(&self, node: NodeId) -> Option<f64> {
        self.tuner.as_ref()?.speed(node)
    }

    pub(in crate::controller) fn blame(&self, node: NodeId) -> Option<String> {
        Some(self.tuner.as_ref()?.slowness(node)?.cause.resource().into())
    }

    /// An entry of `retune why` for each node that is slow now, with when it became so.
    pub(in crate::controller) fn slow_nodes(&self) -> impl Iterator<Item = (Time, status::Decision)> {
        let (roster, shares) = (&self.view().roster, self.ingest.dealt_shares());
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
    fn premise(&self) -> Option<(u64, Vec<NodeId>)> {
        let plans = &self.view().plans;
        (has_lost_none(self.observed()) && self.switching.is_none())
            .then_some((plans.log.last()?.epoch, plans.basis.clone()))
    }

    /// Sends a copy of the tuner off to decide, when that is due.
    pub(in crate::controller) fn tune(&mut self) {
        if self.read_since.is_none()
            && self.progress.flow().is_moving()
            && self.observed().consumers().next().is_some()
        {
            self.read_since = Some(self.now);
        }
        let Some(tuner) =
            self.tuner.as_ref().filter(|it| it.is_due(self.now) && !self.jobs.is_running(Purpose::Tuning))
        else {
            return;
        };
        let Some((epoch, nodes)) = self.premise() else { return };
        let Some(plan) = self.log.draft.run.as_ref().and_then(|run| run.plans.get(&epoch)).cloned() else {
            return;
        };
        let (view, mut tuner) = (self.view(), Box::new(tuner.clone()));
        let names: BTreeMap<NodeId, String> =
            view.roster.iter().map(|(node, _)| (node, view.roster.name(node).to_string())).collect();
        let (now, machines, paused) = (self.now, self.known_machines(&nodes), !view.plans.tune);
        let (ingested, delivered) = (view.marks.ingested.0, self.progress.flow().delivery.position().0);
        let wanted = self.observed().consumers().any(|(consumer, _)| consumer.waiting.is_some());
        let planner = self.planner(nodes.clone());
        self.jobs.start(Purpose::Tuning, &self.log.draft.view, move || {
            let name = &|node| names.get(&node).cloned().unwrap_or_default();
            let decision = tuner.decide(&Situation {
                now,
                machines,
                name,
                obstacle: &|new| planner.obstacle(new),
                epoch,
                plan: &plan,
                ingested,
                delivered,
                wanted,
                paused,
            });
            let verdict = decision.map(|Decision { action, reason }| match action {
                Action::Stay => Verdict::Stay(reason),
                Action::SwitchSeen => Verdict::SwitchSeen(reason),
                Action::Switch(proposal) => planner
                    .approve(*proposal, Overlap::Required, reason.clone())
                    .map_or_else(|why| Verdict::Stay(format!("{reason}; but {why}")), Verdict::Switch),
            });
            Finished::Decision(tuner, verdict)
        });
        self.deliberation = Some(Deliberation { premise: Some((epoch, nodes)), missed: Vec::new() });
    }

    /// Takes the copy for the tuner and carries out its decision, unless things have changed. Then it is asked again.
    pub(in crate::controller) fn heed_tuner(&mut self, mut tuner: Tuner, verdict: Option<Verdict>) {
        let Some(Deliberation { premise: Some(premise), missed }) = self.deliberation.take() else { return };
        if self.premise().as_ref() != Some(&premise) {
            return;
        }
        missed.iter().for_each(|(at, node, usage)| tuner.observe(*at, *node, usage));
        self.tuner = Some(tuner);
        match verdict {
            None => {}
            Some(Verdict::Stay(reason)) => self.note(DecisionKind::Stay, None, reason),
            Some(Verdict::SwitchSeen(reason)) => self.decide(None, reason),
            Some(Verdict::Switch(Approved { reason, .. })) if self.is_on_trial() => self.note(
                DecisionKind::Stay,
                None,
                format!("{reason}; but the last switch is still on trial"),
            ),
            Some(Verdict::Switch(approved)) => {
                self.propose(approved);
                edit!(self, plans).target = Target::Best;
            }
        }
    }
}
