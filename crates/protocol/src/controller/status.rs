//! Puts what the controller knows into words and figures for people.

use retune_compiler::NodeId;

use super::Controller;
use super::ingest::disks::reachable_limit;
use super::membership::doubts::{is_all_input_freed, last_holders};
use super::membership::hosts::{has_lost_its_second_host, unverified_nodes};
use super::membership::leaving::scarce;
use super::progress::tables::earliest_update;
use super::waiting::{MAX_MENTIONED, delay_of, waiting_for};
use crate::Epoch;
use crate::model::frames::position_bytes;
use crate::model::resolved_view::ResolvedRun;
use crate::model::view::{GuestEnd, Member, Standing, State};
use crate::wire::status::{
    Decision, HistorySubscriptionStatus, NodeStatus, OtherAxes, OutputStatus, PlanStatus, Resumed, RunStatus,
    SourceStatus, Status, StoreMember, SubscriptionStatus,
};

impl Controller {
    /// What the shell has seen of the control store's members. It is only passed on in the status.
    pub fn set_store_members(&mut self, members: Vec<StoreMember>) {
        self.store_members = members;
    }

    /// People act on it, so it speaks of what is committed. The draft may never be, and to wait and see would leave
    /// them without an answer just when the control store hangs.
    pub(super) fn status(&mut self) -> Status {
        let committed = self.log.committed_resolved();
        let draft = std::mem::replace(&mut self.log.draft, committed);
        let status = self.describe();
        self.log.draft = draft;
        status
    }

    /// The same, but of the draft.
    pub(super) fn describe(&self) -> Status {
        let (view, run) = (self.view(), self.log.draft.run.as_ref());
        let shares = self.ingest.dealt_shares();
        let members = view.roster.iter().filter(|(_, member)| member.standing == Standing::Member);
        let last_holders = last_holders(self.observed());
        let unverified = unverified_nodes(self.observed());
        let nodes = members.map(|(node, member)| {
            let status = self.node_status(node, member, shares.get(&node).copied().unwrap_or(0.0));
            NodeStatus {
                stale: status.stale || last_holders.contains(&node) || unverified.contains(&node),
                ..status
            }
        });
        let mut nodes: Vec<NodeStatus> = nodes.collect();
        let staying = view.roster.alive().filter(|&node| view.roster.is_staying(node));
        // The last two nodes are never marked down, so the one that is left still counts on the other's copies.
        let mut left = staying.clone().filter(|&node| !self.membership.detector().is_overdue(self.now, node));
        if let (Some(last), None) = (left.next(), left.next())
            && let Some(node) = nodes.iter_mut().find(|node| node.name == view.roster.name(last))
        {
            node.single_copies = node.single_copies.max(node.blocks);
        }
        if has_lost_its_second_host(&view.roster) {
            // Each block is on two of these nodes.
            let serving = nodes
                .iter_mut()
                .filter(|it| view.roster.find(&it.name).is_some_and(|it| view.roster.serves(it)));
            serving.for_each(|node| node.single_copies = node.single_copies.max(node.blocks.div_ceil(2)));
        }
        let figures = run.map(|run| self.run_status(run));
        Status {
            confirmed: false,
            epoch: view.plans.log.last().map_or(Epoch(0), |entry| entry.epoch),
            state: self.observed().state().into(),
            single_copies: nodes.iter().map(|node| node.single_copies).sum::<u64>()
                + scarce(self.observed(), staying),
            stale_nodes: nodes.iter().filter(|node| node.stale).count(),
            unreadable_copies: nodes.iter().map(|node| node.unreadable_copies).sum(),
            waiting_for: run.zip(figures.as_ref()).map_or(Vec::new(), |(run, it)| {
                let mut lines = waiting_for(self.observed(), run, it, self.callers.dissenters());
                lines.extend(self.callers.strangers().map(|name| {
                    format!("node {name}, whose folder belongs to another cluster; check its --dir")
                }));
                lines.extend(
                    self.callers
                        .pending()
                        .iter()
                        .filter_map(|it| it.status_line(self.now))
                        .take(MAX_MENTIONED),
                );
                lines
            }),
            run: figures,
            controller: self.address.clone(),
            controller_pid: self.pid,
            store_members: self.store_members.clone(),
            cluster_version: *view.cluster_version,
            processes: self.releases.processes(self.observed(), &self.callers),
            nodes,
        }
    }

    fn node_status(&self, node: NodeId, member: &Member, share: f64) -> NodeStatus {
        let report = self.observed().report(node).cloned().unwrap_or_default();
        // A node counts its single copies by the roster that it has: the loss of a node makes more, and so does a new host.
        let is_fresh = self.membership.detector().is_report_fresh(self.now, node)
            && report.version >= self.view().roster.changed;
        let state = match member.state {
            State::Down => "down",
            _ if self.observed().is_quiet(node) => "silent",
            _ if !self.membership.reports().contains_key(&node) => "joining",
            State::Up => "up",
            State::Draining => "draining",
            State::Drained => "drained",
        };
        NodeStatus {
            name: member.profile.name.clone(),
            pid: member.profile.pid,
            dir: member.profile.dir.first().into(),
            state: state.into(),
            address: member.profile.address.clone(),
            host: member.profile.host.clone(),
            cores: member.profile.cores,
            catching_up: member.doubt.is_some()
                && member.state != State::Down
                && !is_all_input_freed(self.observed()),
            in_doubt: member.doubt.is_some(),
            stale: member.state != State::Down && !is_fresh,
            report_age_seconds: self
                .membership
                .detector()
                .report_age(self.now, node)
                .map(|age| age.as_secs_f64()),
            share,
            speed: self.switcher.speed(node),
            blame: self.switcher.blame(node),
            blocks: report.blocks,
            single_copies: report.single_copies,
            unreadable_copies: report.unreadable_copies,
            stored_bytes: report.stored_bytes,
            memory_bytes: report.memory_bytes,
            usage: report.usage,
        }
    }

    fn run_status(&self, run: &ResolvedRun) -> RunStatus {
        let (view, graph, bytes) = (self.view(), &run.graph, position_bytes(&run.graph));
        let settings = view.run.as_ref().expect("there is a run");
        let plans = view.plans.log.iter().map(|entry| PlanStatus {
            epoch: entry.epoch,
            cut: entry.cut.0,
            summary: run.plans.get(&entry.epoch).map_or(String::new(), |plan| plan.summary()),
        });
        let sources = view.sources.iter().enumerate().map(|(id, source)| SourceStatus {
            input: graph.inputs[source.input].name.clone(),
            range: (source.range.first().start, source.range.first().end),
            other_axes: OtherAxes::of(graph, source.input, &source.range),
            incarnation: source.incarnation,
            acknowledged: self.observed().acknowledged(run, id),
            end: source.end,
            absent: source.is_absent,
            connected: self.observed().is_source_connected(id),
            flags_ahead: self.observed().flags_ahead(id),
        });
        let subscriptions = view.subscriptions.iter().map(|subscription| SubscriptionStatus {
            name: subscription.name.clone(),
            output: graph.outputs[subscription.output].name.clone(),
            confirmed: subscription.confirmed,
            delay_seconds: delay_of(self.observed(), run, subscription).as_secs_f64(),
            connected: self.observed().consumer_of(subscription).is_some(),
            best_effort: subscription.is_best_effort,
        });
        let subscriptions: Vec<SubscriptionStatus> = subscriptions.collect();
        let history_subscriptions = view.history.horizons().map(|(name, horizon)| {
            let unsaved = view.tables.iter().filter(|entry| view.history.lacking(entry).any(|it| it == name));
            HistorySubscriptionStatus {
                name: name.into(),
                horizon: horizon.0,
                unsaved_versions: unsaved.count(),
            }
        });
        let held_for = subscriptions.iter().filter(|it| !it.best_effort);
        let outputs = graph.outputs.iter().enumerate().map(|(index, output)| OutputStatus {
            name: output.name.clone(),
            from: output.life.from.0,
            until: output.life.removal.map(|removal| removal.whole_until.0),
            tokens: output.life.removal.map(|_| run.length(output.stream)),
            fault: match view.amendments.end_of(index) {
                Some(GuestEnd::Fault(fault)) => Some(fault.to_string()),
                Some(GuestEnd::Evicted(_)) | None => None,
            },
            evicted: matches!(view.amendments.end_of(index), Some(GuestEnd::Evicted(_))),
        });
        RunStatus {
            id: run.id.to_string(),
            program: settings.program.file.clone(),
            frame: graph.frame,
            ingested: view.marks.ingested.0,
            floor: view.marks.floor.0,
            limit: reachable_limit(self.observed(), run).0,
            horizon: settings.lead.map(|_| view.marks.horizon.0),
            earliest_update: earliest_update(self.observed()).map(|position| position.0),
            ingest_rate: self.progress.flow().ingress.rate() * bytes,
            output_rate: self.progress.flow().delivery.rate() * bytes,
            backlog_bytes: (view.marks.ingested.0.saturating_sub(self.progress.flow().delivery.position().0)
                as f64
                * bytes) as u64,
            held_bytes: (view.marks.ingested.0.saturating_sub(view.marks.floor.0) as f64 * bytes) as u64,
            delay_seconds: held_for.map(|it| it.delay_seconds).fold(0.0, f64::max),
            tuning: view.plans.tune,
            capacity: self.switcher.estimate(self.observed()).map(|estimate| estimate.present),
            forecast: self.switcher.estimate(self.observed()).map(|estimate| estimate.forecast),
            evidence: self.switcher.estimate(self.observed()).map(|it| it.evidence).unwrap_or_default(),
            stage_loads: self.switcher.stage_loads(graph),
            plans: plans.collect(),
            preparing: view
                .plans
                .proposed
                .as_ref()
                .filter(|_| view.plans.undone().is_none())
                .map(|entry| entry.epoch),
            on_probation: self.switcher.on_probation(),
            undone: view.plans.undone().map(|entry| entry.epoch),
            sources: sources.collect(),
            filled: self.log.draft.filled(),
            missing: self.losses.missing(self.observed()),
            losses: self.log.draft.losses(),
            resumed: self.view().ends.resumptions.iter().map(|it| Resumed::of(&self.log.draft, it)).collect(),
            subscriptions,
            history_subscriptions: history_subscriptions.collect(),
            fault: view.marks.fault.as_ref().map(ToString::to_string),
            outputs: outputs.collect(),
            gateways: self.ingest.gateways().status(self.now, graph),
            suppliers: self.ingest.supply().status(self.now, run),
            moved_slices: self.ingest.supply().moves(),
        }
    }

    pub(super) fn why(&self) -> Vec<Decision> {
        self.decisions.list(self.now, self.switcher.slow_nodes(self.observed(), self.ingest.dealt_shares()))
    }
}
