//! A switch: propose, wait for nodes to prepare, commit at a cut, and retire the old plan behind it.
//!
//! No step holds up the stream, and none needs every node. Whoever has not heard goes on with the old plan.

use std::sync::Arc;
use std::time::Duration;

use retune_compiler::{Circuit, NodeId};
use retune_graph::{Position, Writer};

use super::amending::Baggage;
use super::cut::{cut_grid, scaled_lead, usual_cut};
use super::planner::Approved;
use super::preparation::{Preparation, Readiness, Step, Unprepared};
use super::retirement::Usage;
use super::trial::Failed;
use crate::Time;
use crate::controller::Controller;
use crate::controller::background_jobs::{Finished, Purpose};
use crate::controller::callers::leases::Asker;
use crate::controller::log::edit;
use crate::controller::progress::reports::Reader;
use crate::machine::ms;
use crate::model::view::{Placement, PlanEntry};
use crate::wire::request::Target;

/// A source that hears of a placement too late only leaves a few blocks for repair to move.
const PLACEMENT_LEAD: Duration = ms(250);
/// A plan without state goes after this long even if no consumer has passed the cut: the one that set the cut may
/// have left, or lied.
const OVERLAP_TIMEOUT: Duration = ms(7000);
pub const MAX_PLANS: usize = 3;

/// Whether a new plan runs beside the old one, which is what keeps output flowing through a switch.
#[derive(Clone, Copy, PartialEq)]
pub enum Overlap {
    /// The switch is refused if both plans do not fit in memory, or if output would stall.
    Required,
    /// The old plan has lost a node and must go. If both do not fit, the new one waits for it to finish.
    IfItFits,
    /// The new plan waits for the old one to finish.
    Never,
}

/// What an operator asked of the switch that is under way. It enters the view only with the plan, so a switch that
/// is dropped leaves no trace.
pub struct SwitchRequest {
    pub without: Vec<NodeId>,
    pub target: Target,
    pub baggage: Option<Baggage>,
    pub asker: Option<Asker>,
    /// The plan that has failed its trial, if this is the way back from it.
    pub undoes: Option<Failed>,
}

impl SwitchRequest {
    pub fn new(without: Vec<NodeId>, target: Target) -> SwitchRequest {
        SwitchRequest { without, target, baggage: None, asker: None, undoes: None }
    }
}

pub struct Switching {
    nodes: Vec<NodeId>,
    reason: String,
    preparation: Preparation,
    /// The epoch of its first proposal. It gets another whenever stragglers are left out.
    attempt: u64,
}

impl Controller {
    /// Returns the plan's epoch.
    pub(in crate::controller) fn propose(&mut self, approved: Approved) -> u64 {
        let Approved { plan, nodes, held, reason } = approved;
        let amendments = &self.view().amendments;
        let revision = amendments.log.len() + usize::from(amendments.proposed.is_some());
        let (since, plans) = (self.log.next(), edit!(self, plans));
        plans.last_epoch += 1;
        let epoch = plans.last_epoch;
        plans.proposed = Some(PlanEntry {
            epoch,
            since,
            cut: Position(0),
            plan: Arc::new(plan.plan.clone()),
            revision,
            held,
        });
        self.log.draft.run.as_mut().expect("plans belong to a run").plans.insert(epoch, plan);
        let earlier = self.switching.as_ref().map(|switching| &switching.preparation);
        let preparation = Preparation::new(self.now, self.view().plans.log.is_empty(), earlier);
        let attempt = self.switching.as_ref().map_or(epoch, |earlier| earlier.attempt);
        self.switching = Some(Switching { nodes, reason, preparation, attempt });
        self.log.draft.refresh();
        if held {
            self.note_plan_before_stop();
            self.commit_plan();
        }
        epoch
    }

    /// For a switch that nobody asked for. Only a lost node is worth a stall, and one that is draining is not lost.
    pub(in crate::controller) fn needed_overlap(&self) -> Overlap {
        let view = self.view();
        let are_alive = view.plans.basis.iter().all(|&node| view.roster.is_alive(node));
        if are_alive && view.shrunk_nodes().next().is_none() { Overlap::Required } else { Overlap::IfItFits }
    }

    pub(in crate::controller) fn advance_switch(&mut self) {
        self.retire();
        let (Some(switching), Some(proposed)) = (&self.switching, &self.view().plans.proposed) else {
            return;
        };
        let (epoch, is_first) = (proposed.epoch, self.view().plans.log.is_empty());
        let is_ready = |&node: &NodeId| {
            self.view().roster.serves(node)
                && self.observed().report(node).is_some_and(|it| it.prepared >= epoch)
        };
        let (ready, unready): (Vec<NodeId>, Vec<NodeId>) =
            switching.nodes.iter().copied().partition(is_ready);
        let mut readiness = Readiness { ready: ready.len(), ..Readiness::default() };
        for node in unready {
            match (self.observed().is_expected(node), self.observed().is_quiet(node)) {
                (true, false) => readiness.late += 1,
                (true, true) => readiness.undecided += 1,
                (false, _) => readiness.gone += 1,
            }
        }
        // A node is ready only when it has the tables, which must be on two before anything is computed.
        let is_safe = !is_first || self.view().roster.serving().filter(is_ready).count() >= 2;
        let may_commit = is_safe && !self.awaits_clients(switching.preparation.proposed_at());
        // With nobody ready and nobody else to ask, the same plan would be proposed again with every tick.
        let has_others = !ready.is_empty() || self.eligible() != switching.nodes;
        let switching = self.switching.as_mut().expect("it was just seen");
        match switching.preparation.next_step(self.now, readiness) {
            Step::Commit if may_commit => self.commit_unless_state_lags(epoch, ready),
            Step::LeaveOutStragglers if has_others && !self.jobs.is_running(Purpose::Membership) => {
                self.leave_out_stragglers(epoch, if ready.is_empty() { self.eligible() } else { ready });
            }
            _ => {}
        }
    }

    /// A reader may have fallen behind while the nodes prepared. Only a lost node is worth that stall.
    fn commit_unless_state_lags(&mut self, epoch: u64, ready: Vec<NodeId>) {
        let plan = self
            .observed()
            .running()
            .plans
            .get(&epoch)
            .filter(|_| self.needed_overlap() == Overlap::Required);
        match plan.and_then(|plan| self.planner(ready).lagging_state(plan)) {
            Some(why) => self.drop_switch(&why),
            None => self.commit_plan(),
        }
    }

    /// Starts to place the plan of `epoch` again, on `nodes` alone.
    fn leave_out_stragglers(&mut self, epoch: u64, nodes: Vec<NodeId>) {
        if nodes.is_empty() {
            return self.drop_switch("none of the nodes that it may use is in service");
        }
        let switching = self.switching.as_mut().expect("a switch is under way");
        switching.preparation.began_placing(self.now);
        let (reason, overlap, planner) =
            (switching.reason.clone(), self.needed_overlap(), self.planner(nodes));
        self.jobs.start(Purpose::Membership, &self.log.draft.view, move || {
            Finished::WithoutStragglers(
                planner.place_again(epoch).and_then(|it| planner.approve(it, overlap, reason)),
            )
        });
    }

    /// Fewer nodes each need more memory. If that is too much, the proposal stands as it is, since the stragglers may
    /// yet get ready.
    pub(in crate::controller) fn finish_leaving_out(&mut self, approved: Result<Approved, String>) {
        let switching = self.switching.as_ref().expect("a switch is under way");
        let has_timed_out = switching.preparation.has_timed_out(self.now);
        let all_serve = switching.nodes.iter().all(|&node| self.view().roster.serves(node));
        let proposed = self.view().plans.proposed.as_ref().expect("a plan was proposed");
        match approved {
            // One that names no nodes comes out the same, and nobody need prepare for it again.
            Ok(Approved { plan, nodes, held: false, .. }) if plan.plan == *proposed.plan => {
                self.switching.as_mut().expect("it was just seen").nodes = nodes;
            }
            Ok(approved) => _ = self.propose(approved),
            Err(why) if all_serve && !has_timed_out => {
                self.decide(None, format!("a switch waits for slow nodes; without them, {why}"))
            }
            Err(why) => {
                let why = format!("some nodes never got ready, and without them {why}");
                let (is_ordered, attempt) = (self.order.is_some(), switching.attempt);
                self.drop_switch(&why);
                // Without a node that has gone, the next attempt is for another plan.
                if all_serve {
                    self.unprepared = Some(Unprepared { attempt, at: self.now, why });
                }
                if !is_ordered
                    && let Err(why) = self.check_attempts(Some(attempt), self.membership.drain_began())
                {
                    self.obstruct_drains(&why, false);
                }
            }
        }
    }

    /// See [`Unprepared::check`].
    pub(in crate::controller) fn check_attempts(
        &self,
        last_attempt: Option<u64>,
        since: Time,
    ) -> Result<(), String> {
        self.unprepared.as_ref().map_or(Ok(()), |it| it.check(last_attempt, since))
    }

    pub(in crate::controller) fn withdraw_proposal(&mut self) {
        (self.switching, self.order, edit!(self, plans).proposed) = (None, None, None);
        if self.view().amendments.proposed.is_some() {
            edit!(self, amendments).proposed = None;
        }
        self.log.draft.refresh();
    }

    pub(in crate::controller) fn drop_switch(&mut self, why: &str) {
        self.withdraw_proposal();
        self.decide(None, format!("a switch was dropped, because {why}"));
    }

    fn commit_plan(&mut self) {
        let (usual, grid, is_amending) = (
            usual_cut(self.observed()),
            cut_grid(self.observed()),
            self.view().amendments.proposed.is_some(),
        );
        let cut = match self.commit_amendment() {
            Ok(latest) => usual.min(Position(latest.0 - latest.0 % grid)),
            Err(why) => return self.drop_switch(&why),
        };
        let Switching { nodes, reason, .. } = self.switching.take().expect("a switch is under way");
        let plans = edit!(self, plans);
        let entry = PlanEntry { cut, ..plans.proposed.take().expect("a plan was proposed") };
        let epoch = entry.epoch;
        let mut order = self.order.take();
        let undone = order.as_mut().and_then(|order| order.undoes.take());
        if undone.is_none() {
            self.trials.begin(epoch, plans);
        }
        if let Some(SwitchRequest { without, target, .. }) = order {
            (plans.without, plans.target) = (without, target);
            plans.last_ordered = if is_amending { plans.last_ordered } else { epoch };
        }
        if let Some(failed) = undone {
            self.trials.call_off(self.now, failed, plans);
        }
        plans.log.retain(|old| old.cut < cut);
        plans.log.push(entry);
        plans.log.drain(..plans.log.len().saturating_sub(MAX_PLANS));
        self.switched = self.now;
        self.place(&nodes);
        self.set_basis(nodes);
        self.decide(Some(epoch), reason);
    }

    /// `basis` is the nodes that the plan now counts on.
    pub(in crate::controller) fn set_basis(&mut self, basis: Vec<NodeId>) {
        if self.view().plans.basis != basis {
            edit!(self, plans).basis = basis;
        }
        self.log.draft.refresh();
    }

    /// Has new input go to these nodes, from a frame ahead of the sources.
    pub(in crate::controller) fn place(&mut self, nodes: &[NodeId]) {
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
            let sent = self.progress.flow().next_frame.max(acknowledged);
            let (from, first) = (
                sent + self
                    .progress
                    .flow()
                    .ingress
                    .over(scaled_lead(self.observed(), PLACEMENT_LEAD))
                    .div_ceil(run.graph.frame),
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

    /// Whether a reader has had output from this plan or a later one, or needs no more.
    pub(in crate::controller) fn is_served_by(&self, entry: &PlanEntry, (reader, stream): Reader) -> bool {
        let run = self.log.draft.run.as_ref().expect("plans belong to a run");
        let first = run.graph.written(&run.graph.front(entry.cut, &run.bounds.ends), stream);
        // One that has had nothing yet starts wherever it is.
        let is_answered = reader.epoch >= entry.epoch || reader.epoch == 0;
        (reader.delivered > first && is_answered) || reader.delivered >= run.length(stream)
    }

    /// Whether a reader's next outputs need nothing that a stage with state wrote before this plan's cut. Round a loop
    /// with a long delay they do for long after the cut, and only the old plan has those tokens without a replay.
    fn has_cleared(&self, entry: &PlanEntry, (reader, stream): Reader) -> bool {
        let run = self.log.draft.run.as_ref().expect("plans belong to a run");
        let (graph, ends) = (&run.graph, &run.bounds.ends);
        if reader.delivered >= run.length(stream) {
            return true;
        }
        let at = graph.position_of(stream, reader.delivered).0;
        let unit_start =
            entry.plan.pieces.iter().map(|piece| at / piece.span * piece.span).min().unwrap_or(at);
        let needed = graph.first_needed(&graph.front(Position(unit_start), ends));
        let mut carry = graph.carry(&graph.front(entry.cut, ends)).into_iter();
        carry.all(|name| {
            matches!(graph[name.stream].writer, Writer::State(_)) || needed[name.stream.0] >= name.tokens.end
        })
    }

    /// Of the plan at this place in the log, which is not the last.
    fn usage(&self, index: usize) -> Usage {
        let (view, run) = (self.view(), self.log.draft.run.as_ref().expect("plans belong to a run"));
        let (entry, next) = (&view.plans.log[index], &view.plans.log[index + 1]);
        let position = |(reader, stream): Reader| run.graph.position_of(stream, reader.delivered);
        // A held plan waits for all before it, so no reader can get further than its cut.
        let is_in_the_way = view.plans.log[index + 1..].iter().any(|entry| entry.held);
        // Outputs may be rare, but a snapshot beyond the cut shows just as well that the new plan is at work.
        let has_saved = view.marks.floor > next.cut && !view.marks.snapshot.is_empty();
        // But a reader that has outrun the new plan on this one would then have to wait for it.
        let front = run.graph.front(next.cut, &run.bounds.ends);
        let is_bridged = |(reader, stream): Reader| {
            let is_beyond =
                (run.graph.written(&front, stream) + 1..run.length(stream)).contains(&reader.delivered);
            reader.epoch == entry.epoch && is_beyond && !self.must_clear_old_plans()
        };
        // One that lives on a still older plan may never pass a newer one, but has no more use for this.
        let has_gone_by = |reader: Reader| {
            reader.0.epoch < entry.epoch && reader.0.has_needed_help() && position(reader) > next.cut
        };
        let is_done = |reader: Reader| match is_in_the_way {
            false if is_bridged(reader) => false,
            _ if has_saved => true,
            true => position(reader) >= next.cut || self.is_served_by(next, reader),
            false => self.is_served_by(next, reader) && self.has_cleared(next, reader),
        };
        let has_asked = |reader: Reader| index == 0 || position(reader).0 + view.marks.window >= entry.cut.0;
        let users = self
            .observed()
            .consumers()
            .filter(|&reader| has_asked(reader) && !is_done(reader) && (index == 0 || !has_gone_by(reader)));
        let has_unsaved_state = run.graph.is_sequential()
            && (run.bounds.floor < next.cut || self.observed().consumers().any(is_bridged));
        let is_overdue = !has_unsaved_state
            && self.progress.flow().is_moving()
            && self.now > self.switched + OVERLAP_TIMEOUT;
        let teams = entry.plan.pieces.iter().flat_map(|piece| piece.crew.teams());
        let mut owners = teams.flat_map(|team| &team.shards).filter_map(|shard| shard.nodes.first());
        let stages = |entry: &PlanEntry| run.plans.get(&entry.epoch).map(|plan| plan.graph.stages.len());
        Usage {
            is_superseded: is_overdue || has_saved || self.observed().consumers().any(is_done),
            is_standing_by: self.stands_by(entry),
            progress: users.map(|(reader, _)| reader.delivered).reduce(u64::wrapping_add),
            has_unsaved_state,
            has_lost_nodes: owners
                .any(|&node| !view.roster.serves(node) || view.is_spared(node, entry.epoch)),
            is_in_the_way,
            has_new_guest: index > 0 && stages(entry) != stages(&view.plans.log[index - 1]),
        }
    }

    /// Whether one more plan would push the oldest out of the view, while a reader still lives on it.
    pub(in crate::controller) fn is_oldest_plan_needed(&self) -> bool {
        let is_full = self.view().plans.log.len() >= MAX_PLANS;
        is_full && self.progress.flow().delivery.rate() > 0.0 && self.usage(0).progress.is_some()
    }

    fn retire(&mut self) {
        let log = &self.view().plans.log;
        let old: Vec<_> = (1..log.len()).map(|next| (log[next - 1].epoch, self.usage(next - 1))).collect();
        if let Some(epoch) = self.retirement.next(self.now, &old) {
            edit!(self, plans).log.retain(|entry| entry.epoch != epoch);
            self.log.draft.refresh();
        }
    }
}
