//! A switch: propose, wait for nodes to prepare, commit at a cut, and retire the old plan behind it.
//!
//! No step holds up the stream, and none needs every node. Whoever has not heard goes on with the old plan.

use std::sync::Arc;
use std::time::Duration;

use retune_compiler::{Circuit, NodeId, Proposal, Shares};
use retune_graph::Position;

use super::Controller;
use super::log::edit;
use crate::Time;
use crate::machine::ms;
use crate::view::{Placement, PlanEntry, Ramp};

/// How long the last nodes get to prepare, once half have. Those for the first plan must fetch the tables.
const PREPARE_PATIENCE: Duration = ms(3000);
const FIRST_PATIENCE: Duration = ms(20_000);
/// Covers the age of the reports, the commit, and the news of it. Work begun beyond the cut is wasted.
const CUT_LEAD: Duration = ms(500);
/// A source that hears of a placement too late only leaves a few blocks for repair to move.
const PLACEMENT_LEAD: Duration = ms(250);
/// In a large cluster news takes longer, and the first units of a plan need links that have never been used.
const LEAD_PER_NODE: Duration = ms(2);
/// A consumer that trails the foremost by more than this is served by the new plan instead. With state that
/// would stall it, so then this is only how long it may stand still.
const RETIRE_PATIENCE: Duration = ms(2000);
pub(super) const MOST_PLANS: usize = 3;

pub(super) struct Switching {
    nodes: Vec<NodeId>,
    shares: Shares,
    reason: String,
    half_ready: Option<Time>,
}

impl Controller {
    pub(super) fn propose(
        &mut self,
        proposal: Proposal,
        nodes: Vec<NodeId>,
        held: bool,
        reason: String,
    ) -> u64 {
        let plans = edit!(self, plans);
        plans.last_epoch += 1;
        let epoch = plans.last_epoch;
        plans.proposed = Some(PlanEntry {
            epoch,
            cut: Position(0),
            plan: Arc::new(proposal.compiled.plan),
            held,
            ramp: None,
        });
        self.switching = Some(Switching { nodes, shares: proposal.shares, reason, half_ready: None });
        self.log.draft.refresh();
        if held {
            self.commit_plan();
        }
        epoch
    }

    pub(super) fn advance_switch(&mut self) {
        self.retire();
        let (Some(switching), Some(proposed)) = (&self.switching, &self.view().plans.proposed) else {
            return;
        };
        let is_first = self.view().plans.log.is_empty();
        let is_ready = |&node: &NodeId| {
            self.view().roster.serves(node)
                && self.report(node).is_some_and(|report| report.prepared >= proposed.epoch)
        };
        let (ready, unready): (Vec<NodeId>, Vec<NodeId>) =
            switching.nodes.iter().copied().partition(is_ready);
        // A node is ready only when it has the tables, which must be on two before anything is computed.
        let is_safe = !is_first || self.view().roster.serving().filter(is_ready).count() >= 2;
        // A reader may have fallen behind while the nodes prepared. Only a lost node is worth that stall.
        let plan = self.log.draft.run.as_ref().and_then(|run| run.plans.get(&proposed.epoch));
        if let Some(why) = plan
            .filter(|_| unready.is_empty() && self.has_lost_none())
            .and_then(|plan| self.lagging_state(plan))
        {
            (self.switching, edit!(self, plans).proposed) = (None, None);
            self.log.draft.refresh();
            return self.decide(None, format!("a switch was dropped, because {why}"));
        }
        if unready.is_empty() {
            if is_safe {
                self.commit_plan();
            }
            return;
        }
        // A node that has yet to find a new leader is not slow, and must not be left out as if it were.
        if unready.iter().any(|&node| self.is_expected(node) && self.is_quiet(node)) {
            return;
        }
        let expected = unready.iter().filter(|&&node| self.is_expected(node)).count();
        let half_ready = switching.half_ready.or((ready.len() >= expected).then_some(self.now));
        let patience = if is_first { FIRST_PATIENCE } else { PREPARE_PATIENCE };
        let is_over = expected == 0 || half_ready.is_some_and(|since| self.now > since + patience);
        // With nobody ready and nobody else to ask, the same plan would be proposed again with every tick.
        let is_over = is_over && !(ready.is_empty() && self.eligible() == switching.nodes);
        let (epoch, reason) = (proposed.epoch, switching.reason.clone());
        self.switching.as_mut().expect("it was just seen").half_ready = half_ready;
        if is_over {
            let nodes = if ready.is_empty() { self.eligible() } else { ready };
            if let Ok(proposal) = self.place_again(epoch, &nodes) {
                self.propose(proposal, nodes, false, reason);
            }
        }
    }

    pub(super) fn has_lost_none(&self) -> bool {
        self.view().plans.basis.iter().all(|&node| self.view().roster.serves(node))
    }

    fn commit_plan(&mut self) {
        let Switching { nodes, shares, reason, .. } = self.switching.take().expect("a switch is under way");
        let answered = self.consumers().map(|(consumer, _)| consumer.answered).max();
        let ramp = answered.and_then(|answered| self.ramp(answered));
        let top = ramp.map_or(Position(0), |(_, top)| top);
        let cut = answered.map_or(Position(0), |answered| self.cut(answered, top));
        let ramp = ramp.map(|(ramp, _)| Ramp { until: Position(ramp.until.0 + cut.0 - top.0), ..ramp });
        let plans = edit!(self, plans);
        let entry = PlanEntry { cut, ramp, ..plans.proposed.take().expect("a plan was proposed") };
        let epoch = entry.epoch;
        plans.log.retain(|old| old.cut < cut);
        plans.log.push(entry);
        plans.log.drain(..plans.log.len().saturating_sub(MOST_PLANS));
        (self.switched, self.cut_passed) = (self.now, None);
        self.place(shares, nodes);
        self.decide(Some(epoch), reason);
    }

    fn lead(&self, least: Duration) -> Duration {
        least.max(LEAD_PER_NODE * self.view().roster.0.len() as u32)
    }

    /// Just past the work in flight, however deep the backlog, and on the grid of both plans.
    fn cut(&self, answered: Position, ramp_top: Position) -> Position {
        let Some(run) = &self.log.draft.run else { return Position(0) };
        let pieces = || {
            run.plans.values().flat_map(|plan| {
                plan.plan
                    .pieces
                    .iter()
                    .enumerate()
                    .map(move |(index, piece)| (piece.span, plan.is_sequential(index)))
            })
        };
        // State is handed over at the cut, so every sequential unit must end there.
        let sequential = pieces()
            .filter(|&(_, is_sequential)| is_sequential)
            .map(|(span, _)| span)
            .reduce(num_integer::lcm);
        let grid = sequential.or(pieces().map(|(span, _)| span).max()).unwrap_or(1);
        let earliest = answered.0 + self.flow.delivery.over(self.lead(CUT_LEAD));
        Position(earliest.max(ramp_top.0).next_multiple_of(grid))
    }

    /// Steers new input, from a frame ahead of the sources. `basis` is the nodes that the plan now counts on.
    pub(super) fn place(&mut self, shares: Shares, basis: Vec<NodeId>) {
        if self.view().plans.basis != basis {
            edit!(self, plans).basis = basis;
        }
        let (Some(run), marks) = (&self.log.draft.run, &self.view().marks) else { return };
        let plan = self.view().plans.log.last().and_then(|entry| run.plans.get(&entry.epoch));
        let circuit = plan.and_then(|plan| plan.circuit).or(Circuit::of(shares.len()));
        if self.view().placements.0.last().is_none_or(|last| last.shares != shares || last.circuit != circuit)
        {
            let acknowledged = marks.ingested.0.div_ceil(run.graph.frame);
            let sent = self.flow.next_frame.max(acknowledged);
            let (from, first) = (
                sent + self.flow.ingress.over(self.lead(PLACEMENT_LEAD)).div_ceil(run.graph.frame),
                marks.first_frame,
            );
            let mut placements = (*self.view().placements).clone();
            placements.append(Placement::new(from, shares, circuit));
            placements.relieve(acknowledged);
            let log = &mut placements.0;
            log.drain(..log.partition_point(|old| old.from_frame < first).saturating_sub(1));
            match placements.check_budget() {
                Ok(()) => *edit!(self, placements) = placements,
                Err(error) => tracing::warn!("input stays shared out as it was: {error}"),
            }
        }
        self.log.draft.refresh();
    }

    /// For each consumer, whether it has output from beyond `cut`.
    pub(super) fn passed(&self, cut: Position) -> Vec<bool> {
        let Some(run) = &self.log.draft.run else { return Vec::new() };
        let front = run.graph.front(cut, &run.bounds.ends);
        let passed = self.consumers().map(|(consumer, stream)| {
            consumer.delivered > run.graph.written(&front, stream) || consumer.delivered >= run.length(stream)
        });
        passed.collect()
    }

    /// The tokens delivered, in all, to the consumers that still lack output from before `cut`, if any do.
    fn trailing(&self, cut: Position) -> Option<u64> {
        let run = self.log.draft.run.as_ref().expect("plans belong to a run");
        let front = run.graph.front(cut, &run.bounds.ends);
        let behind = self
            .consumers()
            .filter(|&(consumer, stream)| consumer.delivered < run.graph.written(&front, stream));
        behind.map(|(consumer, _)| consumer.delivered).reduce(u64::wrapping_add)
    }

    fn retire(&mut self) {
        let Some(next) = self.view().plans.log.get(1).cloned() else { return };
        let passed = self.passed(next.cut);
        let (any, all) = (passed.contains(&true), !passed.contains(&false));
        let trailing = self.trailing(next.cut);
        // The old plan has the state before the cut, which the next snapshot may still want.
        let is_unneeded = self
            .log
            .draft
            .run
            .as_ref()
            .is_some_and(|run| !run.graph.is_sequential() || run.bounds.floor >= next.cut);
        // After the loss of a node, a stall is better than going on with stand-ins.
        let shards = || {
            self.view().plans.log[0]
                .plan
                .pieces
                .iter()
                .flat_map(|piece| piece.crew.teams())
                .flat_map(|team| &team.shards)
        };
        let is_whole =
            || shards().filter_map(|shard| shard.nodes.first()).all(|&node| self.view().roster.serves(node));
        if !is_unneeded && trailing.is_some() && trailing != self.trailed && is_whole() {
            self.cut_passed = None;
        }
        self.trailed = trailing;
        // A held plan waits for all before it, and those between may have no output by which to pass a cut.
        let is_holding = self.view().plans.log.iter().skip(1).any(|entry| entry.held);
        let is_due = (all && is_unneeded)
            || (is_holding && trailing.is_none())
            || self.cut_passed.is_some_and(|since| self.now > since + RETIRE_PATIENCE);
        self.cut_passed = self.cut_passed.or(any.then_some(self.now));
        if is_due {
            edit!(self, plans).log.remove(0);
            self.cut_passed = None;
            self.log.draft.refresh();
        }
    }
}
