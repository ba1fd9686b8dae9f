//! The controller's records of sources and subscriptions.

use std::ops::Range;

use retune_compiler::NodeId;
use retune_graph::{Position, Slice, StreamId, overlap};

use super::callers::admission::check_sources;
use super::log::edit;
use super::requests::{DONE, Outcome};
use super::{Client, Controller, Pending};
use crate::model::block::SourceId;
use crate::model::frames::{frame_tokens, input_width};
use crate::model::resolved_view::ResolvedRun;
use crate::model::view::{Jury, Roster, RunId, SourceEntry, Subscription};
use crate::settings::{CONTACT_TIMEOUT, MAX_UNSEEN_FRAMES};
use crate::wire::report::{ClientReport, ConsumerReport};
use crate::wire::request::{Adoption, Reply, Request};
use crate::{Failure, Link, Secret, Time};

/// How far a source may be ahead of the nodes' last reports, and still be believed at once.
const UNREPORTED_FRAMES: u64 = 2 * MAX_UNSEEN_FRAMES;

impl Controller {
    /// The last reports of the clients that are still there.
    pub(super) fn clients(&self) -> impl Iterator<Item = &ClientReport> + Clone {
        self.clients
            .values()
            .filter(|client| self.now < client.heard + CONTACT_TIMEOUT)
            .map(|client| &client.report)
    }

    /// Whether every client that is still there has reported after `time`.
    pub(super) fn clients_have_reported_since(&self, time: Time) -> bool {
        self.clients.values().all(|client| client.heard > time || self.now >= client.heard + CONTACT_TIMEOUT)
    }

    /// The consumers that the stream has reached. Only these bear on cuts, rates and the retiring of plans.
    pub(super) fn consumers(&self) -> impl Iterator<Item = (&ConsumerReport, StreamId)> {
        // With state, one that starts beyond the others gets nothing until the work has got there.
        let is_sequential = self.log.draft.run.as_ref().is_some_and(|run| run.graph.is_sequential());
        let reached = self.foremost_answer().filter(|_| is_sequential).unwrap_or(Position(u64::MAX));
        let is_reached = move |it: &ConsumerReport| it.waiting.is_none() || it.answered <= reached;
        // Its first report may come before it waits, or before any other has been seen to advance.
        let has_others = self.connected_consumers().any(|(it, _)| !self.starts_beyond_state(it));
        self.connected_consumers().filter(move |(it, _)| {
            self.flow.frontier.admits(it) && is_reached(it) && !(has_others && self.starts_beyond_state(it))
        })
    }

    /// Whether it has had nothing yet, and has chosen to start in a backlog that neither state nor any reader has reached.
    pub(super) fn starts_beyond_state(&self, consumer: &ConsumerReport) -> bool {
        let reached = self.flow.state.position().max(self.view().marks.delivered);
        let backlog = Position(reached.0 + 1)..=self.flow.frontier.position();
        let is_new = consumer.epoch == 0 && consumer.delivered > 0;
        is_new
            && backlog.contains(&consumer.answered)
            && self.log.draft.run.as_ref().is_some_and(|run| run.graph.is_sequential())
    }

    /// How far the consumers have got that we have seen being answered.
    fn foremost_answer(&self) -> Option<Position> {
        let is_live = |client: &&Client| client.has_advanced && self.now < client.heard + CONTACT_TIMEOUT;
        self.clients.values().filter(is_live).filter_map(|client| client.report.answered()).max()
    }

    pub(super) fn keep_report(&mut self, link: Link, version: u64, is_checking: bool, report: ClientReport) {
        let has_advanced = self.clients.get(&link).is_some_and(|old| {
            old.has_advanced || old.report.answered().is_some_and(|it| Some(it) < report.answered())
        });
        self.clients.insert(link, Client { heard: self.now, version, is_checking, report, has_advanced });
    }

    /// Also those that wait for output far in the future.
    pub(super) fn connected_consumers(&self) -> impl Iterator<Item = (&ConsumerReport, StreamId)> {
        self.clients().filter_map(|report| self.as_consumer(report))
    }

    /// The first of those that reads this subscription.
    pub(super) fn consumer_of(&self, subscription: &Subscription) -> Option<&ConsumerReport> {
        let readers =
            self.clients.readers(&subscription.name).filter(|it| self.now < it.heard + CONTACT_TIMEOUT);
        let consumers = readers.filter_map(|client| self.as_consumer(&client.report));
        consumers.map(|(consumer, _)| consumer).find(|it| it.output == subscription.output)
    }

    /// With the stream that it reads, if the report is that of a consumer of this run.
    fn as_consumer<'a>(&self, report: &'a ClientReport) -> Option<(&'a ConsumerReport, StreamId)> {
        let (ClientReport::Consumer(consumer), Some(run)) = (report, &self.log.draft.run) else {
            return None;
        };
        Some((consumer, run.graph.outputs.get(consumer.output).filter(|_| consumer.run == run.id)?.stream))
    }

    pub(super) fn watch(&mut self, report: &ClientReport, version: u64) {
        match report {
            ClientReport::Source(source)
                if self
                    .vouched(source.run, source.source, source.incarnation, source.acknowledged)
                    .is_ok()
                    && self.view().sources[source.source].is_opened_by(source.incarnation, source.secret) =>
            {
                let believed = source.acknowledged.min(self.credible(source.source));
                let acknowledged = self.flow.acknowledged.entry(source.source).or_default();
                self.flow.absences.hear(self.now, source);
                if believed > *acknowledged {
                    self.flow.absences.excuse(self.now, source.source);
                }
                *acknowledged = believed.max(*acknowledged);
                let frame = self.log.draft.run.as_ref().map_or(1, |run| run.graph.frame);
                let next_frame = source.next_frame.min(self.flow.frontier.position().0 / frame);
                self.flow.next_frame = self.flow.next_frame.max(next_frame);
            }
            ClientReport::Consumer(consumer) if self.view().run_id() == Some(consumer.run) => {
                self.confirm(&consumer.subscription, consumer.output, consumer.confirmed, version);
            }
            _ => {}
        }
    }

    /// The source of exactly this range, if there is one. A range that overlaps another source's is refused.
    pub(super) fn find_source(&self, input: usize, range: &Range<usize>) -> Result<Option<SourceId>, String> {
        let graph = &self.current(None)?.graph;
        let (name, width) = graph
            .inputs
            .get(input)
            .map(|endpoint| (&endpoint.name, input_width(graph, input)))
            .ok_or("no such input")?;
        if range.is_empty() || range.end > width {
            return Err(format!("cannot feed {range:?} of `{name}`, whose first axis is 0..{width}"));
        }
        let sources = &self.view().sources;
        let old = sources
            .iter()
            .position(|source| source.input == input && overlap(&source.range, range).is_some());
        match old.map(|old| &sources[old].range).filter(|&theirs| theirs != range) {
            Some(theirs) => Err(format!(
                "`{name}` already has a source for {theirs:?}; a later one must take exactly that, or none of it"
            )),
            None => Ok(old),
        }
    }

    pub(super) fn add_source(&mut self, input: usize, range: Range<usize>) -> Result<SourceId, String> {
        self.check_new_source(input, range.len())?;
        edit!(self, sources).push(SourceEntry::new(input, range));
        Ok(self.view().sources.len() - 1)
    }

    pub(super) fn open(
        &mut self,
        run: RunId,
        input: usize,
        range: Range<usize>,
        is_filler: bool,
        secret: Secret,
    ) -> Outcome {
        self.current(Some(run))?;
        let old = self.find_source(input, &range)?;
        if is_filler && !old.is_some_and(|old| self.view().sources[old].is_absent) {
            return Err("the source is not absent".into());
        }
        // A first incarnation scans nobody. Only a node's joining shows that our store has not forgotten others.
        if self.reports.is_empty() {
            return Ok(None);
        }
        let source = old.map_or_else(|| self.add_source(input, range), Ok)?;
        let entry = &mut edit!(self, sources)[source];
        (entry.incarnation, entry.last_mark, entry.is_absent) = (entry.incarnation + 1, 0, is_filler);
        entry.opener = secret.hash();
        self.flow.absences.excuse(self.now, source);
        // Now, so that the adoption which follows finds room in the view as soon as input has been freed.
        let (first_frame, graph) = (self.view().marks.first_frame, self.current(Some(run))?.graph.clone());
        for entry in edit!(self, sources) {
            entry.adoptions.forget_before(frame_tokens(&graph, entry.input, first_frame).start);
        }
        Ok(Some(Reply::Opened { source, incarnation: self.view().sources[source].incarnation }))
    }

    /// Replies with [`Reply::Done`] if it does nothing. The view that comes with that says why.
    pub(super) fn renew(
        &mut self,
        run: RunId,
        (source, incarnation): (SourceId, u32),
        is_stuck: bool,
        secret: Secret,
    ) -> Outcome {
        self.current(Some(run))?;
        let view = self.view();
        let is_worth_it = |jury: &Jury| jury.is_worth_renewing(&view.roster, source);
        match view.sources.get(source).filter(|entry| entry.is_opened_by(incarnation, secret)) {
            // The request may have waited for a leader, while other nodes went.
            Some(entry) if is_stuck || entry.jury.as_ref().is_some_and(is_worth_it) => {
                self.open(run, entry.input, entry.range.clone(), entry.is_absent, secret)
            }
            _ => DONE,
        }
    }

    /// A new process must not vote, since it does not know how the last one did.
    pub(super) fn unseat(&mut self, node: NodeId) {
        self.change_juries(|jury, _| {
            let mut jury = jury.has_seat(node).then(|| jury.clone())?;
            jury.unseat(node);
            Some(jury)
        });
        self.name_chairs();
    }

    pub(super) fn name_chairs(&mut self) {
        self.change_juries(Jury::with_chair);
    }

    /// `change` returns `None` for a jury that stays as it is.
    fn change_juries(&mut self, change: impl Fn(&Jury, &Roster) -> Option<Jury>) {
        for source in 0..self.view().sources.len() {
            let view = self.view();
            if let Some(jury) = view.sources[source].jury.as_ref().and_then(|it| change(it, &view.roster)) {
                edit!(self, sources)[source].jury = Some(jury);
            }
        }
    }

    /// Refuses a request in the name of an incarnation, unless that is the newest and its sender opened it.
    pub(super) fn check_opener(&self, request: &Request) -> Result<(), String> {
        let (Request::Adopt { run, source, incarnation, secret, .. }
        | Request::Fill { run, source, incarnation, secret, .. }
        | Request::Rejoin { run, source, incarnation, secret, .. }
        | Request::Mark { run, source, incarnation, secret, .. }) = *request
        else {
            return Ok(());
        };
        let is_opener = self.source(run, source, incarnation)?.is_opened_by(incarnation, secret);
        is_opener.then_some(()).ok_or_else(|| "another client has opened this source".into())
    }

    pub(super) fn source(
        &self,
        run: RunId,
        source: SourceId,
        incarnation: u32,
    ) -> Result<&SourceEntry, String> {
        self.current(Some(run))?;
        let entry = self.view().sources.get(source).filter(|entry| entry.incarnation == incarnation);
        entry.ok_or_else(|| Failure::Fenced.to_string())
    }

    /// No source is let beyond the limit, and to believe one that says so would set the nodes endless work.
    pub(super) fn vouched(
        &self,
        run: RunId,
        source: SourceId,
        incarnation: u32,
        acknowledged: u64,
    ) -> Result<(), String> {
        let (input, graph) = (self.source(run, source, incarnation)?.input, &self.current(Some(run))?.graph);
        let last_frame = self.view().marks.limit.0.div_ceil(graph.frame);
        let is_possible = acknowledged <= frame_tokens(graph, input, last_frame).end;
        is_possible.then_some(()).ok_or_else(|| format!("{acknowledged} tokens cannot have been stored yet"))
    }

    /// The most tokens that a source can have stored, going by what the nodes last said they hold.
    fn credible(&self, source: SourceId) -> u64 {
        let (view, Some(run)) = (self.view(), &self.log.draft.run) else { return 0 };
        frame_tokens(&run.graph, view.sources[source].input, self.newest_frame(run) + UNREPORTED_FRAMES).end
    }

    /// The last frame of which any node says that it holds input.
    pub(super) fn newest_frame(&self, run: &ResolvedRun) -> u64 {
        let (marks, reports) = (&self.view().marks, self.reports.values());
        let held = reports.filter(|report| report.run == Some(run.id)).map(|report| report.newest_frame);
        held.fold(marks.first_frame, u64::max).min(marks.limit.0 / run.graph.frame)
    }

    pub(super) fn adopt(
        &mut self,
        run: RunId,
        source: SourceId,
        adoption: Adoption,
        since: &mut Option<Time>,
    ) -> Outcome {
        let Adoption { found, roster: scanned, write_offs, needs_jury } = adoption;
        let (entry, roster, extent) = (&self.view().sources[source], &self.view().roster, found.extent);
        let (incarnation, is_first) = (entry.incarnation, entry.adoptions.latest().is_none());
        if entry.is_decided() {
            return DONE;
        }
        // A node that has returned since may have replicated blocks that the recovery scan did not see. One that returns
        // later learns what is overruled from the very view that lets it in.
        let has_returned = !is_first && roster.0.iter().any(|it| it.since > scanned);
        if has_returned || write_offs.is_some_and(|version| version != roster.changed) {
            return Ok(Some(Reply::ScanAgain));
        }
        // Outputs of these tokens may have been delivered, so they must not be given other bytes.
        let acknowledged = self.acknowledged(self.current(Some(run))?, source);
        if extent < acknowledged {
            return Err(format!(
                "{acknowledged} tokens were acknowledged, but no node in service has token {extent}, and a position \
                 keeps its content for ever; bring back a node that has it, or `retune stop --discard-unread` and submit again"
            ));
        }
        if !is_first {
            match self.has_found_all(source, &found, *since.get_or_insert(self.now)) {
                None => return Ok(None),
                Some(false) => return Ok(Some(Reply::ScanAgain)),
                Some(true) => {}
            }
        }
        let jury_bytes =
            if needs_jury && self.view().sources[source].jury.is_none() { Jury::MAX_BYTES } else { 0 };
        check_sources(self.view(), SourceEntry::adoption_bytes(&found) + jury_bytes)
            .map_err(|error| error.to_string())?;
        if write_offs.is_some() {
            self.expel_written_off();
        }
        let jury = needs_jury.then(|| Jury::appoint(&self.view().roster, source));
        let entry = &mut edit!(self, sources)[source];
        entry.adoptions.push(incarnation, found);
        entry.jury = jury;
        DONE
    }

    pub(super) fn mark(
        &mut self,
        pending: &mut Pending,
        run: RunId,
        (source, incarnation): (SourceId, u32),
        acknowledged: u64,
        note: String,
        end: bool,
    ) -> Outcome {
        self.vouched(run, source, incarnation, acknowledged)?;
        // A late copy must not bring back an older note. The numbers of an incarnation's requests rise.
        if pending.id <= self.view().sources[source].last_mark {
            return DONE;
        }
        let since = *pending.since.get_or_insert(self.now);
        if acknowledged > self.credible(source)
            || (end && !self.may_end_stream(source, acknowledged, since)?)
        {
            return Ok(None);
        }
        let added = note.len().saturating_sub(self.view().sources[source].note.len());
        check_sources(self.view(), added).map_err(|error| error.to_string())?;
        let entry = &mut edit!(self, sources)[source];
        (entry.acknowledged, entry.note) = (entry.acknowledged.max(acknowledged), note);
        entry.last_mark = pending.id;
        entry.end = entry.end.or(end.then_some(entry.acknowledged));
        entry.is_absent &= entry.end.is_none();
        DONE
    }

    pub(super) fn subscribe(
        &mut self,
        run: RunId,
        name: String,
        output: usize,
        slice: Slice,
        from: Option<u64>,
        is_best_effort: bool,
    ) -> Outcome {
        let run = self.current(Some(run))?;
        let stream = run.graph.outputs.get(output).ok_or("no such output")?.stream;
        // The cost model goes by the slices, also after their readers have gone.
        run.graph[stream].shape.check_slice(&slice)?;
        let oldest = run.graph.output_before(&run.floor, output);
        let old = self.view().subscriptions.iter().position(|old| old.name == name && old.output == output);
        let confirmed = old.map_or(oldest, |old| self.view().subscriptions[old].confirmed);
        let from = from.unwrap_or(confirmed);
        // A best-effort consumer skips what is gone by itself, and so knows exactly what it missed.
        if from < oldest && !is_best_effort {
            let why = match old.is_some_and(|old| self.view().subscriptions[old].is_best_effort) {
                true => format!("`{name}` is best-effort, so nothing was held for it; read it as such"),
                false => format!("all before {oldest} were confirmed, and their input was released"),
            };
            return Err(format!("output {from} is gone: {why}"));
        }
        // A start confirms all that lies before it, so a mistaken one would release output that nobody has read.
        let length = run.length(stream);
        if from > length.max(confirmed) {
            return Err(format!("cannot start at token {from}: the output has only {length}"));
        }
        let since = self.log.next();
        let confirmed = if old.is_some() { confirmed.min(from) } else { from };
        let subscription = Subscription { name, output, slice, since, confirmed, is_best_effort };
        let subscriptions = edit!(self, subscriptions);
        match old {
            Some(old) => subscriptions[old] = subscription,
            None => subscriptions.push(subscription),
        }
        Ok(Some(Reply::Subscribed { from }))
    }

    /// `version` is that of the sender's view. Returns false if it is too old to be believed.
    pub(super) fn confirm(&mut self, name: &str, output: usize, confirmed: u64, version: u64) -> bool {
        let mut subscriptions = self.view().subscriptions.iter().enumerate();
        let Some((index, old)) = subscriptions.find(|(_, it)| it.name == name && it.output == output) else {
            return true;
        };
        let is_believed = version >= old.since;
        if is_believed && old.confirmed < confirmed {
            edit!(self, subscriptions)[index].confirmed = confirmed;
        }
        is_believed
    }
}
