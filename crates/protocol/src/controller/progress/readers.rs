//! What any part of the controller may ask about the clients, and above all about those that read output.

use retune_graph::{Position, StreamId};

use super::reports::{Client, Reader};
use crate::controller::observed::Observed;
use crate::model::view::Subscription;
use crate::settings::CONTACT_TIMEOUT;
use crate::wire::report::{ClientReport, ConsumerReport, FlagsAhead};
use crate::{Epoch, Time};

impl<'a> Observed<'a> {
    /// The last reports of the clients that are still there.
    pub fn clients(self) -> impl Iterator<Item = &'a ClientReport> + Clone {
        self.progress
            .clients()
            .values()
            .filter(move |client| self.now < client.heard + CONTACT_TIMEOUT)
            .map(|client| &client.report)
    }

    /// Whether every client that is still there has reported after `time`.
    pub fn clients_have_reported_since(self, time: Time) -> bool {
        self.progress
            .clients()
            .values()
            .all(|client| client.heard > time || self.now >= client.heard + CONTACT_TIMEOUT)
    }

    /// The consumers that the stream has reached. Only these bear on cuts, rates and the retiring of plans.
    pub fn consumers(self) -> impl Iterator<Item = (&'a ConsumerReport, StreamId)> {
        // With state, one that starts beyond the others gets nothing until the work has got there.
        let is_sequential = self.log.draft.run.as_ref().is_some_and(|run| run.graph.is_sequential());
        let reached = self.foremost_answer().filter(|_| is_sequential).unwrap_or(Position(u64::MAX));
        let is_reached = move |it: &ConsumerReport| it.waiting.is_none() || it.answered <= reached;
        // Its first report may come before it waits, or before any other has been seen to advance.
        let has_others = self.connected_consumers().any(|(it, _)| !self.starts_beyond_state(it));
        self.connected_consumers().filter(move |(it, _)| {
            self.flow().frontier.admits(it) && is_reached(it) && !(has_others && self.starts_beyond_state(it))
        })
    }

    /// Whether it has had nothing yet, and has chosen to start in a backlog that neither state nor any reader has reached.
    pub(super) fn starts_beyond_state(self, consumer: &ConsumerReport) -> bool {
        let reached = self.flow().state.position().max(self.view().marks.delivered);
        let backlog = Position(reached.0 + 1)..=self.flow().frontier.position();
        let is_new = consumer.epoch == Epoch(0) && consumer.delivered > 0;
        is_new
            && backlog.contains(&consumer.answered)
            && self.log.draft.run.as_ref().is_some_and(|run| run.graph.is_sequential())
    }

    /// How far the consumers have got that we have seen being answered.
    fn foremost_answer(self) -> Option<Position> {
        let is_live = |client: &&Client| client.has_advanced && self.now < client.heard + CONTACT_TIMEOUT;
        self.progress.clients().values().filter(is_live).filter_map(|client| client.report.answered()).max()
    }

    /// Also those that wait for output far in the future.
    pub fn connected_consumers(self) -> impl Iterator<Item = (&'a ConsumerReport, StreamId)> {
        self.clients().filter_map(move |report| self.as_consumer(report))
    }

    /// The first of those that reads this subscription.
    pub fn consumer_of(self, subscription: &Subscription) -> Option<&'a ConsumerReport> {
        let readers = self
            .progress
            .clients()
            .readers(&subscription.name)
            .filter(|it| self.now < it.heard + CONTACT_TIMEOUT);
        let consumers = readers.filter_map(|client| self.as_consumer(&client.report));
        consumers.map(|(consumer, _)| consumer).find(|it| it.output == subscription.output)
    }

    pub fn is_source_connected(self, source: usize) -> bool {
        !self.view().sources[source].is_absent
            && self.clients().any(|report| matches!(report, ClientReport::Source(it) if it.source == source))
    }

    /// What all the senders of a source's newest incarnation say, if any reports.
    pub fn flags_ahead(self, source: usize) -> Option<FlagsAhead> {
        let ours = (source, self.view().sources[source].incarnation);
        let said = self.clients().filter_map(|report| match report {
            ClientReport::Source(it) if (it.source, it.incarnation) == ours => Some(it.flags_ahead),
            _ => None,
        });
        said.reduce(|a, b| FlagsAhead { as_of: a.as_of.min(b.as_of), until: a.until.max(b.until) })
    }

    /// With the stream that it reads, if the report is that of a consumer of this run.
    fn as_consumer(self, report: &'a ClientReport) -> Option<(&'a ConsumerReport, StreamId)> {
        let (ClientReport::Consumer(consumer), Some(run)) = (report, &self.log.draft.run) else {
            return None;
        };
        Some((consumer, run.graph.outputs.get(consumer.output).filter(|_| consumer.run == run.id)?.stream))
    }

    /// The readers whose outputs wait for state under the newest plan.
    pub fn readers_of_state(self) -> Vec<Reader<'a>> {
        let newest = self.log.draft.run.as_ref().zip(self.view().plans.log.last());
        let Some(plan) = newest.and_then(|(run, entry)| run.plans.get(&entry.epoch)) else {
            return Vec::new();
        };
        let needs_state =
            |&(_, stream): &Reader| plan.piece_of(stream).is_some_and(|piece| plan.follows_state(piece));
        self.consumers().filter(needs_state).collect()
    }
}
