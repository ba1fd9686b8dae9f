//! Puts what the controller knows into words and figures for people.

use std::time::Duration;

use retune_compiler::NodeId;

use super::Controller;
use crate::frames::{input_position, input_width, position_bytes};
use crate::machine::ms;
use crate::outlook::Running;
use crate::report::{ClientReport, Waiting};
use crate::status::{NodeStatus, PlanStatus, RunStatus, SourceStatus, Status, SubscriptionStatus};
use crate::view::{Member, State};

const WORTH_MENTIONING: Duration = ms(1500);
const MOST_MENTIONED: usize = 4;

impl Controller {
    pub(super) fn status(&self) -> Status {
        let (view, run) = (self.view(), self.log.draft.run.as_ref());
        let nodes: Vec<NodeStatus> =
            view.roster.iter().map(|(node, member)| self.node_status(node, member)).collect();
        let state = match run {
            None => "idle",
            Some(_) if view.marks.fault.is_some() => "halted",
            Some(_) if view.plans.log.is_empty() => "loading",
            Some(run) if run.bounds.ends.iter().all(|&end| end != u64::MAX) => "ended",
            Some(_) => "running",
        };
        Status {
            epoch: view.plans.log.last().map_or(0, |entry| entry.epoch),
            state: state.into(),
            run: run.map(|run| self.run_status(run)),
            single_copies: nodes.iter().map(|node| node.single_copies).sum::<u64>()
                + self.scarce(view.roster.alive()),
            waiting_for: run.map_or(Vec::new(), |run| self.waiting_for(run)),
            controller: self.address.clone(),
            controller_pid: self.pid,
            nodes,
        }
    }

    fn node_status(&self, node: NodeId, member: &Member) -> NodeStatus {
        let report = self.report(node).cloned().unwrap_or_default();
        let shares = self.view().placements.0.last().map_or(&[][..], |placement| &placement.shares);
        let share = |wanted: Option<NodeId>| {
            shares
                .iter()
                .filter(|(id, _)| wanted.is_none_or(|w| w == *id))
                .map(|&(_, share)| f64::from(share))
                .fold(0.0, |sum, share| sum + share)
        };
        let state = match member.state {
            State::Down => "down",
            _ if self.is_quiet(node) => "silent",
            _ if self.nodes[&node].report.is_none() => "joining",
            State::Up => "up",
            State::Draining => "draining",
            State::Drained => "drained",
        };
        NodeStatus {
            name: member.profile.name.clone(),
            pid: member.profile.pid,
            dir: member.profile.dir.clone(),
            state: state.into(),
            address: member.profile.address.clone(),
            catching_up: member.doubt.is_some(),
            share: share(Some(node)) / share(None).max(1.0),
            speed: self.speed(node),
            blame: self.blame(node),
            blocks: report.blocks,
            single_copies: report.single_copies,
            stored_bytes: report.stored_bytes,
            memory_bytes: report.memory_bytes,
            usage: report.usage,
        }
    }

    fn run_status(&self, run: &Running) -> RunStatus {
        let (view, graph, bytes) = (self.view(), &run.graph, position_bytes(&run.graph));
        let settings = view.run.as_ref().expect("there is a run");
        let plans = view.plans.log.iter().map(|entry| PlanStatus {
            epoch: entry.epoch,
            cut: entry.cut.0,
            summary: run.plans.get(&entry.epoch).map_or(String::new(), |plan| plan.summary()),
        });
        let sources = view.sources.iter().enumerate().map(|(id, source)| SourceStatus {
            input: graph.inputs[source.input].name.clone(),
            range: (source.range.start, source.range.end),
            incarnation: source.incarnation,
            acknowledged: self
                .flow
                .acknowledged
                .get(&id)
                .map_or(0, |&tokens| tokens)
                .max(source.acknowledged),
            end: source.end,
            connected: self
                .clients()
                .any(|report| matches!(report, ClientReport::Source(report) if report.source == id)),
        });
        let subscriptions = view.subscriptions.iter().map(|subscription| SubscriptionStatus {
            name: subscription.name.clone(),
            output: graph.outputs[subscription.output].name.clone(),
            confirmed: subscription.confirmed,
            connected: self
                .consumers()
                .any(|(c, _)| c.subscription == subscription.name && c.output == subscription.output),
        });
        RunStatus {
            id: format!("{:016x}", run.id.0),
            program: settings.program.file.clone(),
            frame: graph.frame,
            ingested: view.marks.ingested.0,
            floor: view.marks.floor.0,
            limit: view.marks.limit.0,
            horizon: settings.lead.map(|_| view.marks.horizon.0),
            earliest_update: self.earliest_update().map(|position| position.0),
            ingest_rate: self.flow.ingress.rate() * bytes,
            output_rate: self.flow.delivery.rate() * bytes,
            backlog_bytes: (view.marks.ingested.0.saturating_sub(self.flow.delivery.position().0) as f64
                * bytes) as u64,
            tuning: view.plans.tune,
            capacity: self.estimate().map(|estimate| estimate.present),
            forecast: self.estimate().map(|estimate| estimate.forecast),
            sharings: self.decisions.sharings,
            plans: plans.collect(),
            preparing: view.plans.proposed.as_ref().map(|entry| entry.epoch),
            sources: sources.collect(),
            subscriptions: subscriptions.collect(),
            fault: view.marks.fault.as_ref().map(ToString::to_string),
        }
    }

    fn waiting_for(&self, run: &Running) -> Vec<String> {
        let (view, status) = (self.view(), self.run_status(run));
        let names = |nodes: &mut dyn Iterator<Item = NodeId>| {
            nodes.map(|node| view.roster.name(node)).collect::<Vec<_>>().join(", ")
        };
        let mut lines =
            Vec::from_iter(status.fault.map(|fault| format!("nothing: the program has halted, as {fault}")));
        if view.plans.log.is_empty() {
            lines.push("the tables to reach the nodes".into());
        }
        if view.roster.serving().filter(|&node| !self.is_quiet(node)).count() < 2 {
            lines.push("a second node, because input is acknowledged only on two".into());
        }
        for (input, endpoint) in run.graph.inputs.iter().enumerate() {
            let sources =
                || view.sources.iter().zip(&status.sources).filter(|(source, _)| source.input == input);
            let (fed, width) = (
                sources().map(|(source, _)| source.range.len()).sum::<usize>(),
                input_width(&run.graph, input),
            );
            let furthest = sources()
                .map(|(_, source)| source.acknowledged)
                .max()
                .unwrap_or(0)
                .min(run.bounds.ends[input]);
            let lag = self.flow.ingress.over(WORTH_MENTIONING) + run.graph.frame;
            let is_behind = |tokens| {
                tokens < furthest
                    && input_position(&run.graph, input, tokens).0 + lag
                        < input_position(&run.graph, input, furthest).0
            };
            lines.extend(
                (fed < width)
                    .then(|| format!("sources of `{}`: only {fed} of {width} are fed", endpoint.name)),
            );
            lines.extend(
                sources().filter(|(_, source)| is_behind(source.acknowledged)).take(MOST_MENTIONED).map(
                    |(source, now)| {
                        format!(
                            "the source of `{}` {:?}, which is at token {} of {furthest}",
                            endpoint.name, source.range, now.acknowledged
                        )
                    },
                ),
            );
        }
        if view.marks.ingested >= view.marks.limit {
            let slowest = view
                .subscriptions
                .iter()
                .min_by_key(|s| run.graph.position_of(run.graph.outputs[s.output].stream, s.confirmed));
            lines.extend(slowest.map(|slowest| {
                let (name, output) = (&slowest.name, &run.graph.outputs[slowest.output].name);
                format!("the subscription `{name}` to confirm `{output}` beyond {}: the disks are full, so ingress is held", slowest.confirmed)
            }));
        }
        let away =
            names(&mut view.roster.iter().filter(|(_, member)| member.is_awaited()).map(|(node, _)| node));
        let is_surveying = view
            .sources
            .iter()
            .any(|source| source.adoptions.last().is_some_and(|last| last.0 != source.incarnation));
        if is_surveying && !away.is_empty() {
            lines.push(format!("{away}, which may hold input that a restarted source must not contradict (or `retune forget`)"));
        }
        let by_nodes = view.roster.alive().filter_map(|node| self.report(node)?.waiting.as_ref());
        let by_consumers = self.consumers().filter_map(|(consumer, _)| consumer.waiting.as_ref());
        let mut waits: Vec<&Waiting> =
            by_nodes.chain(by_consumers).filter(|waiting| waiting.waited > WORTH_MENTIONING).collect();
        waits.sort_by_key(|waiting| (waiting.position, &waiting.what));
        waits.dedup_by_key(|waiting| &waiting.what);
        lines.extend(waits.into_iter().take(MOST_MENTIONED).map(|Waiting { position, what, on, waited }| {
            let elsewhere =
                if away.is_empty() { String::new() } else { format!("; it may be only on {away} (down)") };
            format!(
                "{what} at position {}, asked of {} for {waited:.0?}{elsewhere}",
                position.0,
                names(&mut on.iter().copied())
            )
        }));
        let troubles =
            view.roster.alive().filter_map(|node| Some((node, self.report(node)?.disk_trouble.as_ref()?)));
        lines.extend(
            troubles
                .take(MOST_MENTIONED)
                .map(|(node, why)| format!("the disk of {}: {why}", view.roster.name(node))),
        );
        lines
    }
}
