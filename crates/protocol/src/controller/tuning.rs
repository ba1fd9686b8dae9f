//! Tells the tuner what nodes and clients report, and carries out what it decides.

use std::collections::BTreeSet;

use retune_compiler::{NodeId, Resource};
use retune_tuner::{Action, Decision, Estimate, Situation, Tuner};

use super::Controller;
use super::log::edit;
use super::switch::Overlap;
use crate::report::{NodeReport, SourceReport};
use crate::request::Target;
use crate::status::DecisionKind;

impl Controller {
    /// A tuner for the run in the view, if there is one.
    pub(super) fn start_tuner(&mut self) {
        self.tuner = self.log.draft.run.as_ref().map(|run| Tuner::new(&run.graph));
    }

    pub(super) fn measure_node(&mut self, node: NodeId, report: &NodeReport) {
        if let Some(tuner) = self.tuner.as_mut().filter(|_| report.run == self.log.draft.view.run_id()) {
            tuner.observe(self.now, node, &report.usage);
        }
    }

    pub(super) fn measure_source(&mut self, report: &SourceReport) {
        if let Some(tuner) = &mut self.tuner {
            // The tuner takes the median of the sources' times, which one source must not win by repeating itself.
            let mut seen = BTreeSet::new();
            report
                .puts
                .iter()
                .filter(|puts| seen.insert(puts.node))
                .for_each(|puts| tuner.observe_puts(puts));
        }
    }

    pub(super) fn hold_tuner(&mut self) {
        if let Some(tuner) = &mut self.tuner {
            tuner.hold(self.now);
        }
    }

    pub(super) fn estimate(&self) -> Option<Estimate> {
        self.tuner.as_ref()?.estimate(self.view().plans.log.last()?.epoch)
    }

    pub(super) fn speed(&self, node: NodeId) -> Option<f64> {
        self.tuner.as_ref()?.speed(node)
    }

    pub(super) fn blame(&self, node: NodeId) -> Option<String> {
        let resource = match self.tuner.as_ref()?.blame(node)? {
            Resource::Link => "link",
            Resource::Disk => "disk",
            _ => "processor",
        };
        Some(resource.into())
    }

    pub(super) fn tune(&mut self) {
        let is_due = self.tuner.as_ref().is_some_and(|tuner| tuner.is_due(self.now));
        // A node that has gone is dealt with first, and at once.
        if !is_due || !self.has_lost_none() || self.switching.is_some() {
            return;
        }
        let basis = self.view().plans.basis.clone();
        for Decision { action, reason } in self.ask_tuner(&basis).unwrap_or_default() {
            match action {
                Action::Stay => self.note(DecisionKind::Stay, None, reason),
                Action::SwitchSeen => self.decide(None, reason),
                Action::Share(_) | Action::SharesSeen => {}
                Action::Switch(proposal) => {
                    match self.propose(*proposal, basis.clone(), Overlap::Required, reason.clone()) {
                        Ok(_) => edit!(self, plans).target = Target::Best,
                        Err(why) => self.note(DecisionKind::Stay, None, format!("{reason}; but {why}")),
                    }
                }
            }
        }
    }

    fn ask_tuner(&mut self, nodes: &[NodeId]) -> Option<Vec<Decision>> {
        let wanted = self.consumers().any(|(consumer, _)| consumer.waiting.is_some());
        let machines = self.known_machines(nodes);
        let (view, run) = (&self.log.draft.view, self.log.draft.run.as_ref()?);
        let epoch = view.plans.log.last()?.epoch;
        let situation = Situation {
            now: self.now,
            machines,
            name: &|node| view.roster.name(node).to_string(),
            epoch,
            plan: run.plans.get(&epoch)?,
            shares: &view.placements.0.last()?.shares,
            placements: view.placements.0.len(),
            overlapping: view.plans.log.len() > 1,
            ingested: view.marks.ingested.0,
            delivered: self.flow.delivery.position().0,
            wanted,
            paused: !view.plans.tune,
        };
        Some(self.tuner.as_mut()?.decide(&situation))
    }
}
