//! Tells the tuner what nodes report, and carries out what it decides.

use retune_compiler::NodeId;
use retune_tuner::{Action, Decision, Estimate, Situation, Slowness, Tuner};

use super::decisions::MAX_DECISIONS;
use super::log::edit;
use super::switch::Overlap;
use super::{Controller, Dealer};
use crate::Time;
use crate::report::NodeReport;
use crate::request::Target;
use crate::status::{self, DecisionKind};
use crate::view::Standing;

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
        Some(self.tuner.as_ref()?.slowness(node)?.cause.resource().into())
    }

    /// An entry of `retune why` for each node that is slow now, with when it became so.
    pub(super) fn slow_nodes(&self) -> impl Iterator<Item = (Time, status::Decision)> {
        let (roster, shares) =
            (&self.view().roster, self.dealer.as_ref().map(Dealer::shares).unwrap_or_default());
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

    pub(super) fn tune(&mut self) {
        let is_due = self.tuner.as_ref().is_some_and(|tuner| tuner.is_due(self.now));
        // A node that has gone is dealt with first, and at once.
        if !is_due || !self.has_lost_none() || self.switching.is_some() {
            return;
        }
        let basis = self.view().plans.basis.clone();
        if let Some(Decision { action, reason }) = self.ask_tuner(&basis) {
            match action {
                Action::Stay => self.note(DecisionKind::Stay, None, reason),
                Action::SwitchSeen => self.decide(None, reason),
                Action::Switch(proposal) => {
                    match self.propose(*proposal, basis.clone(), Overlap::Required, reason.clone()) {
                        Ok(_) => edit!(self, plans).target = Target::Best,
                        Err(why) => self.note(DecisionKind::Stay, None, format!("{reason}; but {why}")),
                    }
                }
            }
        }
    }

    fn ask_tuner(&mut self, nodes: &[NodeId]) -> Option<Decision> {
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
            ingested: view.marks.ingested.0,
            delivered: self.flow.delivery.position().0,
            wanted,
            paused: !view.plans.tune,
        };
        self.tuner.as_mut()?.decide(&situation)
    }
}
