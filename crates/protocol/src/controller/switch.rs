//! A switch: propose, wait for nodes to prepare, commit at a cut, and retire the old plan behind it.
//!
//! No step holds up the stream, and none needs every node. Whoever has not heard goes on with the old plan.

use std::sync::Arc;
use std::time::Duration;

use retune_compiler::{Circuit, NodeId, Proposal};
use retune_graph::Position;

use super::Controller;
use super::log::edit;
use crate::Time;
use crate::bounds::check_plan;
use crate::machine::ms;
use crate::report::ConsumerReport;
use crate::request::Target;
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
/// A plan without state goes after this long even if no consumer has passed the cut: the one that set the cut may
/// have left, or lied.
const OVERLAP_TIMEOUT: Duration = ms(7000);
/// If a plan does not fit on the nodes that are ready, the rest get this long before the switch is dropped.
const STRAGGLER_TIMEOUT: Duration = ms(20_000);
const PLACING_INTERVAL: Duration = ms(500);
pub(super) const MOST_PLANS: usize = 3;

/// Whether a new plan runs beside the old one, which is what keeps output flowing through a switch.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Overlap {
    /// The switch is refused if both plans do not fit in memory, or if output would stall.
    Required,
    /// The old plan has lost a node and must go. If both do not fit, the new one waits for it to finish.
    IfItFits,
    /// The new plan waits for the old one to finish.
    Never,
}

/// What an operator asked of the switch that is under way. It enters the view only with the plan, so a switch that
/// is dropped leaves no trace.
#[derive(Clone)]
pub(super) struct Order {
    pub without: Vec<NodeId>,
    pub target: Target,
}

pub(super) struct Switching {
    nodes: Vec<NodeId>,
    reason: String,
    half_ready: Option<Time>,
    proposed_at: Time,
    /// When the plan may next be placed again on fewer nodes.
    next_placing: Time,
}

impl Controller {
    /// The only way by which a plan is proposed, so that none escapes the checks. Returns the plan's epoch, or why
    /// it cannot be switched to now. A `Proposal` is already known to fit in memory by itself.
    pub(super) fn propose(
        &mut self,
        proposal: Proposal,
        nodes: Vec<NodeId>,
        overlap: Overlap,
        mut reason: String,
    ) -> Result<u64, String> {
        check_plan(proposal.plan()).map_err(|error| error.to_string())?;
        let held = match overlap {
            Overlap::Required => self.obstacle(&proposal).map_or(Ok(false), Err)?,
            Overlap::IfItFits => self.crowded_node(&proposal).is_some(),
            Overlap::Never => true,
        };
        if held && overlap == Overlap::IfItFits {
            reason +=
                "; both plans do not fit in memory, so the new one starts when the old one has finished";
        }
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
        self.switching = Some(Switching {
            nodes,
            reason,
            half_ready: None,
            proposed_at: self.now,
            next_placing: self.now,
        });
        self.log.draft.refresh();
        if held {
            self.commit_plan();
        }
        Ok(epoch)
    }

    /// For a switch that nobody asked for. Only a lost node is worth a stall.
    pub(super) fn needed_overlap(&self) -> Overlap {
        if self.has_lost_none() { Overlap::Required } else { Overlap::IfItFits }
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
            return self.drop_switch(&why);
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
        let (epoch, is_due) = (proposed.epoch, self.now >= switching.next_placing);
        self.switching.as_mut().expect("it was just seen").half_ready = half_ready;
        if is_over && is_due {
            self.leave_out_stragglers(epoch, if ready.is_empty() { self.eligible() } else { ready });
        }
    }

    /// Proposes the plan of `epoch` again, on `nodes` alone. Each of them then needs more memory. If that is too
    /// much, the proposal stands as it is, since the stragglers may yet get ready.
    fn leave_out_stragglers(&mut self, epoch: u64, nodes: Vec<NodeId>) {
        let switching = self.switching.as_mut().expect("a switch is under way");
        switching.next_placing = self.now + PLACING_INTERVAL;
        let may_wait = self.now < switching.proposed_at + STRAGGLER_TIMEOUT
            && switching.nodes.iter().all(|&node| self.log.draft.view.roster.serves(node));
        let (reason, overlap) = (switching.reason.clone(), self.needed_overlap());
        if nodes.is_empty() {
            return self.drop_switch("none of the nodes that it may use is in service");
        }
        match self
            .place_again(epoch, &nodes)
            .and_then(|proposal| self.propose(proposal, nodes, overlap, reason))
        {
            Ok(_) => {}
            Err(why) if may_wait => {
                self.decide(None, format!("a switch waits for slow nodes; without them, {why}"))
            }
            Err(why) => self.drop_switch(&format!("some nodes never got ready, and without them {why}")),
        }
    }

    fn drop_switch(&mut self, why: &str) {
        (self.switching, self.order, edit!(self, plans).proposed) = (None, None, None);
        self.log.draft.refresh();
        self.decide(None, format!("a switch was dropped, because {why}"));
    }

    pub(super) fn has_lost_none(&self) -> bool {
        self.view().plans.basis.iter().all(|&node| self.view().roster.serves(node))
    }

    fn commit_plan(&mut self) {
        let Switching { nodes, reason, .. } = self.switching.take().expect("a switch is under way");
        // A consumer tells where its next output lies, which after a long integration is far beyond any work.
        let frontier = self.flow.frontier.position();
        let answered = self.consumers().map(|(consumer, _)| consumer.answered.min(frontier)).max();
        let ramp = answered.and_then(|answered| self.ramp(answered));
        let top = ramp.map_or(Position(0), |(_, top)| top);
        let cut = answered.map_or(Position(0), |answered| self.cut(answered, top));
        let ramp = ramp.map(|(ramp, _)| Ramp { until: Position(ramp.until.0 + cut.0 - top.0), ..ramp });
        let plans = edit!(self, plans);
        let entry = PlanEntry { cut, ramp, ..plans.proposed.take().expect("a plan was proposed") };
        let epoch = entry.epoch;
        if let Some(Order { without, target }) = self.order.take() {
            (plans.without, plans.target, plans.last_ordered) = (without, target, epoch);
        }
        plans.log.retain(|old| old.cut < cut);
        plans.log.push(entry);
        plans.log.drain(..plans.log.len().saturating_sub(MOST_PLANS));
        (self.switched, self.cut_passed) = (self.now, None);
        self.place(&nodes);
        self.set_basis(nodes);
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
        // A consumer that joins at the end of a backlog makes the rate of delivery look far higher than it is.
        let earliest = earliest.min(answered.max(self.flow.frontier.position()).0);
        Position(earliest.max(ramp_top.0).next_multiple_of(grid))
    }

    /// `basis` is the nodes that the plan now counts on.
    pub(super) fn set_basis(&mut self, basis: Vec<NodeId>) {
        if self.view().plans.basis != basis {
            edit!(self, plans).basis = basis;
        }
        self.log.draft.refresh();
    }

    /// Has new input go to these nodes, from a frame ahead of the sources.
    pub(super) fn place(&mut self, nodes: &[NodeId]) {
        let disk = |node: NodeId| u128::from(self.view().roster[node].profile.disk_bytes);
        let largest = nodes.iter().map(|&node| disk(node)).max().unwrap_or(0).max(1);
        let shares: Vec<_> =
            nodes.iter().map(|&node| (node, (1000 * disk(node) / largest).max(1) as u32)).collect();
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

    /// The consumers that still lack output from before `cut`.
    fn behind(&self, cut: Position) -> impl Iterator<Item = &ConsumerReport> {
        let run = self.log.draft.run.as_ref().expect("plans belong to a run");
        let front = run.graph.front(cut, &run.bounds.ends);
        self.consumers()
            .filter(move |&(consumer, stream)| consumer.delivered < run.graph.written(&front, stream))
            .map(|(consumer, _)| consumer)
    }

    fn retire(&mut self) {
        let Some(next) = self.view().plans.log.get(1).cloned() else { return };
        let passed = self.passed(next.cut);
        let (any, all) = (passed.contains(&true), !passed.contains(&false));
        let trailing = self.behind(next.cut).map(|consumer| consumer.delivered).reduce(u64::wrapping_add);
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
        // Outputs may be rare, but a snapshot beyond the cut shows just as well that the new plan is at work.
        let has_saved = self.view().marks.floor > next.cut && !self.view().marks.snapshot.is_empty();
        let is_due = (all && is_unneeded)
            || has_saved
            || (is_holding && trailing.is_none())
            || self.cut_passed.is_some_and(|since| self.now > since + RETIRE_PATIENCE);
        // No consumer can pass the cut of a held plan, so there it is enough that one is waiting at the cut.
        let is_awaited = is_holding && self.consumers().count() > self.behind(next.cut).count();
        let is_overdue = is_unneeded && self.flow.is_moving() && self.now > self.switched + OVERLAP_TIMEOUT;
        self.cut_passed = self.cut_passed.or((any || is_awaited || is_overdue).then_some(self.now));
        if is_due {
            edit!(self, plans).log.remove(0);
            self.cut_passed = None;
            self.log.draft.refresh();
        }
    }
}
