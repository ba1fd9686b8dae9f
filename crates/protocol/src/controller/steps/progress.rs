//! Edits the watermarks, the subscriptions and the versions of tables. The decisions are made in `progress/`.

use retune_graph::{Position, Slice};

use super::requests::DONE;
use crate::controller::Controller;
use crate::controller::deadlines::Cause;
use crate::controller::ingest::sources::{credible, vouched};
use crate::controller::log::edit;
use crate::controller::progress::eviction::is_evicting;
use crate::controller::progress::history::{explain_lack_of_room, saved_tables};
use crate::controller::progress::subscriptions::{Start, find_start};
use crate::controller::progress::table_draft::{Tables, with_update, without_versions};
use crate::controller::progress::tables::{
    check_is_live, is_ready_to_set, passed_tables, tables_with, too_late, unused_tables,
};
use crate::controller::progress::watermarks::{
    finished_savers, furthest_delivered, furthest_state, held_from, move_bounds, move_live,
};
use crate::controller::requests::{Outcome, wait_for};
use crate::limits::MAX_GUEST_TABLES;
use crate::model::view::{
    ClusterVersion, FIRST_READER, HistorySubscriptions, RunId, Subscription, TableEntry,
};
use crate::wire::report::ClientReport;
use crate::wire::request::{Reply, Request};
use crate::{Time, ViewVersion};

impl Controller {
    pub(in crate::controller) fn watch(&mut self, report: &ClientReport, version: ViewVersion) {
        match report {
            ClientReport::Source(source)
                if vouched(
                    self.observed(),
                    source.run,
                    source.source,
                    source.incarnation,
                    source.acknowledged,
                )
                .is_ok()
                    && self.view().is_sent_by(source.source, source.incarnation, source.secret) =>
            {
                let believed = source.acknowledged.min(credible(self.observed(), source.source));
                let has_advanced = self.progress.acknowledge(source.source, believed);
                self.ingest.hear_source(self.now, source, has_advanced);
                let frame = self.log.draft.run.as_ref().map_or(1, |run| run.graph.frame);
                self.progress.note_next_frame(source.next_frame, frame);
            }
            ClientReport::Consumer(consumer) if self.view().run_id() == Some(consumer.run) => {
                self.confirm(&consumer.subscription, consumer.output, consumer.confirmed, version);
            }
            _ => {}
        }
    }

    fn record_leading_sources(&mut self) {
        let draft = &self.log.draft;
        for (source, tokens) in self.progress.leading_sources(self.now, |source| draft.acknowledged(source)) {
            // Only the source itself may say that it has reached the end.
            if tokens < self.view().input_end(self.view().sources[source].input) {
                edit!(self, sources)[source].acknowledged = tokens;
            }
        }
    }

    pub(in crate::controller) fn move_marks(&mut self) {
        self.record_leading_sources();
        let (Some(run), Some(settings)) = (&self.log.draft.run, self.view().run.as_ref()) else { return };
        let (lead, keep) = (settings.lead.unwrap_or_default(), settings.keep);
        let (graph, mut marks) = (run.graph.clone(), (*self.view().marks).clone());
        marks.ingested = marks.ingested.max(self.observed().ingested(run));
        self.progress.record_ingested(self.now, &marks, lead, keep);
        let (done, serving) = (finished_savers(self.observed()), self.view().roster.serving().count());
        self.progress.time_savers(self.now, &marks, &done, serving);
        let confirmed = held_from(self.observed(), run, &marks);
        self.progress.record_confirmed(self.now, confirmed, &marks);
        move_bounds(self.observed(), run, &mut marks);
        marks.live_frame = self.ingest.live_frame(self.observed(), run);

        let stored = Position((self.observed().newest_frame(run) + 1) * graph.frame).max(marks.ingested);
        self.progress.move_frontier(self.now, &graph, stored);
        let delivered = furthest_delivered(self.observed(), &graph, marks.floor);
        let state = furthest_state(self.observed(), run);
        self.progress.measure(self.now, &marks, delivered, state);
        marks.delivered = self.progress.flow().delivery.position();
        move_live(self.observed(), &graph, &mut marks);
        if marks != *self.view().marks {
            self.expire_tables(marks.floor);
            *edit!(self, marks) = marks;
            self.log.draft.refresh();
        }
    }

    pub(in crate::controller) fn subscribe(
        &mut self,
        run: RunId,
        name: String,
        output: usize,
        slice: Slice,
        from: Option<u64>,
        is_best_effort: bool,
    ) -> Outcome {
        let run = self.observed().current(Some(run))?;
        let stream = run.graph.outputs.get(output).ok_or("no such output")?.stream;
        // The cost model goes by the slices, also after their readers have gone.
        run.graph[stream].shape.check_slice(&slice)?;
        let Start { old, from, confirmed } =
            find_start(self.observed(), run, &name, output, from, is_best_effort)?;
        let since = self.log.next();
        let subscription = Subscription { name, output, slice, since, confirmed, is_best_effort };
        let subscriptions = edit!(self, subscriptions);
        match old {
            Some(old) => subscriptions[old] = subscription,
            None => {
                subscriptions.retain(|it| (it.name.as_str(), it.output) != (FIRST_READER, output));
                subscriptions.push(subscription)
            }
        }
        Ok(Reply::Subscribed { from })
    }

    /// Holds each of these outputs for its first subscription.
    pub(super) fn await_first_readers(&mut self, outputs: Vec<usize>) {
        let run = self.observed().running();
        let outputs = outputs.into_iter().filter(|&output| !run.graph.outputs[output].life.is_retired());
        let held =
            outputs.map(|it| Subscription::of_first_reader(it, run.graph.output_before(&run.floor, it)));
        let held = Vec::from_iter(held);
        edit!(self, subscriptions).extend(held);
    }

    /// Before version 30, all output was held while nobody subscribed. Such output stays held.
    pub(in crate::controller) fn raise_cluster_version(&mut self, to: ClusterVersion) {
        let is_older = *self.view().cluster_version < ClusterVersion::V30;
        let run = self.log.draft.run.as_ref().filter(|run| is_older && !run.has_subscribers(self.view()));
        let held = run.map(|run| run.graph.outputs.numbers().collect());
        *edit!(self, cluster_version) = to;
        held.into_iter().for_each(|outputs| self.await_first_readers(outputs));
    }

    /// `version` is that of the sender's view. Returns false if it is too old to be believed.
    pub(in crate::controller) fn confirm(
        &mut self,
        name: &str,
        output: usize,
        confirmed: u64,
        version: ViewVersion,
    ) -> bool {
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

    pub(in crate::controller) fn stage_table(&mut self, run: RunId, entry: TableEntry) -> Outcome {
        let graph = &self.observed().current(Some(run))?.graph;
        if self.view().tables.iter().any(|old| old.update == entry.update) {
            return DONE;
        }
        match graph.tables.get(entry.table) {
            // It is for a guest that is yet to join, and must not displace the table of one that is about to.
            None if (graph.tables.len()..graph.tables.len() + MAX_GUEST_TABLES).contains(&entry.table) => {
                if self.view().amendments.proposed.is_some() {
                    return wait_for(Cause::AnotherChange.in_queue(self.observed()));
                }
            }
            Some(table) if table.shape.bytes() == entry.bytes => {
                check_is_live(self.observed(), entry.table, Position(0))?
            }
            _ => return Err("that is not the size of any such table".into()),
        }
        let staged = tables_with(self.observed(), &entry);
        if staged.is_err() {
            // Older versions expire as the floor rises.
            self.evict_slow_guests(true);
            if is_evicting(self.view()) {
                return wait_for(Cause::Eviction.with_progress(self.view().marks.floor.0));
            }
        }
        let (tables, forgotten) = staged.map_err(|why| explain_lack_of_room(self.observed(), why))?;
        *edit!(self, tables) = tables;
        if forgotten > self.view().marks.last_forgotten {
            edit!(self, marks).last_forgotten = forgotten;
        }
        DONE
    }

    /// Drops the versions of these updates, unless they have been given a position.
    pub(in crate::controller) fn unstage(&mut self, updates: &[u64]) {
        let is_dropped = |entry: &TableEntry| entry.from.is_none() && updates.contains(&entry.update);
        if self.view().tables.iter().any(is_dropped) {
            edit!(self, tables).retain(|entry| !is_dropped(entry));
        }
    }

    /// Drops the staged versions whose clients have gone. They take room, and nodes go on asking for their chunks.
    pub(in crate::controller) fn drop_abandoned_tables(&mut self) {
        let staged = self.log.draft.view.tables.iter().filter(|entry| entry.from.is_none());
        let is_awaited = |update: u64| {
            self.callers.pending().iter().any(|pending| match &pending.request {
                Request::SetTable { update: theirs, .. } => *theirs == update,
                Request::Add(addition) => addition.tables.contains(&update),
                _ => false,
            })
        };
        let unawaited = staged.map(|entry| entry.update).filter(|&update| !is_awaited(update));
        let abandoned = self.progress.abandoned_tables(self.now, unawaited);
        self.unstage(&abandoned);
    }

    pub(in crate::controller) fn set_table(
        &mut self,
        run: RunId,
        update: u64,
        at: Option<Position>,
        safe_since: &mut Option<Time>,
    ) -> Outcome {
        self.observed().current(Some(run))?;
        let (view, horizon) = (self.view(), self.view().marks.horizon);
        let from = at.unwrap_or(horizon);
        let Some(index) = view.tables.iter().position(|entry| entry.update == update) else {
            let displaced = || "another update of that table came in between; try again".into();
            return Err(if from < horizon { too_late(self.observed()).into() } else { displaced() });
        };
        let TableEntry { table, hash, bytes, from: settled, .. } = view.tables[index];
        if let Some(from) = settled {
            return Ok(Reply::TableSet { from });
        }
        check_is_live(self.observed(), table, from).inspect_err(|_| self.unstage(&[update]))?;
        let view = self.view();
        if from < horizon {
            // Whoever never heard the outcome of an update can simply ask for it again.
            let is_there = view.tables.iter().any(|old| (old.table, old.hash, old.from) == (table, hash, at));
            let outcome =
                if is_there { Ok(Reply::TableSet { from }) } else { Err(too_late(self.observed()).into()) };
            edit!(self, tables).remove(index);
            return outcome;
        }
        if !is_ready_to_set(self.observed(), hash, at, safe_since) {
            return wait_for(Cause::Tables { bytes });
        }
        let tables = with_update(self.observed(), index, from).inspect_err(|_| self.unstage(&[update]))?;
        self.store_tables(tables);
        Ok(Reply::TableSet { from })
    }

    pub(in crate::controller) fn withdraw_tables(
        &mut self,
        run: RunId,
        table: usize,
        positions: &[Position],
    ) -> Outcome {
        self.observed().current(Some(run))?;
        self.store_tables(without_versions(self.view(), table, positions));
        DONE
    }

    pub(super) fn store_tables(&mut self, Tables { versions, inheritance, intents, forgotten, .. }: Tables) {
        let identity = |it: &TableEntry| (it.update, it.from);
        if !versions.iter().map(identity).eq(self.view().tables.iter().map(identity)) {
            *edit!(self, tables) = versions;
            self.prune_history();
        }
        if inheritance != *self.view().inheritance {
            *edit!(self, inheritance) = inheritance;
        }
        if intents != *self.view().intents {
            *edit!(self, intents) = intents;
            // Nobody is sent that section, and the version must show in one that is sent.
            edit!(self, marks);
        }
        if forgotten > self.view().marks.last_forgotten {
            edit!(self, marks).last_forgotten = forgotten;
        }
    }

    fn expire_tables(&mut self, floor: Position) {
        self.expire_if_saved(passed_tables(self.observed(), floor));
    }

    /// Expires the tables of retired stages, once the last plan that has those stages has gone.
    pub(in crate::controller) fn expire_unused_tables(&mut self) {
        self.expire_if_saved(unused_tables(self.observed()));
    }

    fn expire_if_saved(&mut self, indices: Vec<usize>) {
        let saved = saved_tables(self.view(), indices);
        for &index in &saved {
            let entry = &mut edit!(self, tables)[index];
            (entry.expired, entry.chunk_hashes) = (true, Vec::new());
        }
        if !saved.is_empty() {
            self.prune_history();
        }
    }

    /// Changes the subscriptions to the history, and lets go of the versions that were kept only for them.
    pub(in crate::controller) fn change_history(
        &mut self,
        change: impl FnOnce(&mut HistorySubscriptions) -> Result<(), String>,
    ) -> Outcome {
        self.observed().current(None)?;
        let mut history = HistorySubscriptions::clone(&self.view().history);
        change(&mut history)?;
        if self.record_history(history) {
            self.expire_tables(self.view().marks.floor);
            self.expire_unused_tables();
        }
        DONE
    }

    /// It is no error if there is no such subscription, or no run.
    pub(in crate::controller) fn leave_history(&mut self, name: &str) -> Outcome {
        _ = self.change_history(|history| {
            history.unsubscribe(name);
            Ok(())
        });
        DONE
    }

    fn prune_history(&mut self) {
        self.record_history(HistorySubscriptions::clone(&self.view().history));
    }

    /// Returns whether that changed anything.
    fn record_history(&mut self, mut history: HistorySubscriptions) -> bool {
        history.prune(&self.view().tables);
        let is_new = *self.view().history != history;
        if is_new {
            *edit!(self, history) = history;
            // Nobody is sent that section, and the version must show in one that is sent.
            edit!(self, marks);
        }
        is_new
    }
}
