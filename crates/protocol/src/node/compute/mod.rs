//! The half of a node that answers requests for values, and runs the tasks that make them.
//!
//! A request goes through these steps:
//!
//! 1. `serve` answers it at once if it can: from a stored block, from the cache of `results`, or from the `spill` on disk.
//! 2. Otherwise it becomes a task in `work`, which requests the task's own needs and then hands it to a worker.
//! 3. The worker's result is cached, and sent to all who have asked for it.
//!
//! `kernels` and `tables` keep ready what tasks run with. `snapshots`, `lookahead` and `unread` make requests of their
//! own, to save state and keep it current. `memory` shares out the node's one allowance.
//! `trailing` and `recall` see to it that nothing is computed twice for a reader that is behind the others.
//!
//! Everything in [`Compute`] can be made again from blocks. It borrows the node's [`Storage`] to get at them.

mod answers;
mod checkpoints;
mod kernels;
mod lookahead;
mod losses;
mod memory;
mod offers;
mod pins;
mod recall;
mod results;
mod reviews;
mod serve;
mod snapshots;
mod spill;
mod tables;
mod trailing;
mod unread;
mod warm_links;
mod work;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use retune_compiler::{Compiled, NodeId};

use self::checkpoints::Checkpoints;
use self::kernels::Kernels;
use self::lookahead::Lookahead;
use self::losses::Exposure;
use self::offers::Offers;
use self::recall::Recall;
use self::results::Results;
use self::serve::{Asker, Demand};
use self::snapshots::Snapshots;
use self::spill::Spill;
use self::tables::Tables;
use self::trailing::Trailing;
use self::unread::UnreadState;
use self::warm_links::WarmLinks;
pub use self::work::Priority;
use self::work::{Input, Tag, Work};
use super::storage::Storage;
use super::{Context, Effect, Outcome};
use crate::agent::pull::Answered;
use crate::agent::{Agent, News};
use crate::model::block::{Hash, Key};
use crate::model::view::{Profile, View};
use crate::settings::ANSWER_PART_BYTES;
use crate::wire::report::{Meters, NodeReport, Station};
use crate::{Bid, Link, Message, Net, Time};

/// Input is behind once more than half a frame is known to wait for the link, and more than this.
const MIN_INPUT_BACKLOG: usize = 4 << 20;

pub(super) struct Compute {
    demand: Demand,
    offers: Offers,
    work: Work,
    results: Results,
    spill: Spill,
    trailing: Trailing,
    recall: Recall,
    checkpoints: Checkpoints,
    tables: Tables,
    kernels: Kernels,
    snapshots: Snapshots,
    lookahead: Lookahead,
    unread: UnreadState,
    warm_links: WarmLinks,
    exposure: Exposure,
}

impl Compute {
    pub fn new(profile: &Profile) -> Compute {
        Compute {
            demand: Demand::default(),
            offers: Offers::new(ANSWER_PART_BYTES),
            work: Work::new(profile.cores),
            results: Results::new(profile.footprint),
            spill: Spill::new(profile),
            trailing: Trailing::default(),
            recall: Recall::default(),
            checkpoints: Checkpoints::default(),
            tables: Tables::default(),
            kernels: Kernels::default(),
            snapshots: Snapshots::default(),
            lookahead: Lookahead::default(),
            unread: UnreadState::default(),
            warm_links: WarmLinks::default(),
            exposure: Exposure::default(),
        }
    }

    pub fn with_answer_parts_of(self, bytes: usize) -> Compute {
        Compute { offers: Offers::new(bytes), ..self }
    }

    pub fn standing_requests(&self) -> usize {
        self.work.puller.len()
    }

    pub fn shard_bytes(&self) -> usize {
        self.kernels.shard_bytes
    }

    /// The first frame that a request cannot be sent for until it is dealt.
    pub fn first_undealt(&self) -> Option<u64> {
        self.work.puller.first_undealt()
    }

    /// The work that waits for the processor, as the dealer is told of it.
    pub fn station(&self, agent: &Agent, next_frame: u64, frame_bytes: usize) -> Station {
        self.work.station(agent, next_frame, frame_bytes)
    }

    pub fn low_speed(&self) -> Option<f64> {
        self.work.processor.service().speed.filter(|_| self.work.processor.is_slow())
    }

    pub fn needs_probe(&self) -> bool {
        self.work.needs_probe()
    }

    pub fn is_idle(&self) -> bool {
        self.work.is_idle()
            && self.tables.is_idle()
            && self.demand.is_idle()
            && self.spill.is_idle()
            && self.recall.is_idle()
            && !self.warm_links.is_opening()
    }

    pub fn meter(&mut self, cx: &Context, storage: &Storage, meters: &Meters) {
        self.work.processor.meter(meters, storage.disk().written_bytes, cx.frame_bytes());
    }

    /// An asker has granted a part of an answer that we offered.
    pub fn send_part(&mut self, cx: &mut Context, asker: Asker, part: usize) {
        self.offers.send_part(cx, asker, part);
    }

    pub fn grant_answers(&mut self, agent: &mut Agent) {
        self.work.puller.grant(agent);
    }

    /// A node has sent the answer to one of our requests, or the offer or a part of it.
    pub fn answered(
        &mut self,
        cx: &mut Context,
        storage: &mut Storage,
        from: NodeId,
        message: Message,
        body: Bytes,
        sum: Option<u32>,
    ) {
        match self.work.puller.answer(&mut cx.agent, from, message, body, sum) {
            Some(Answered { tag: Tag::Snapshot(key), value, .. }) => {
                self.snapshots.arrived(&cx.agent, &self.work.puller, storage, key, value.open())
            }
            Some(Answered { tag: Tag::Recall(number), value, .. }) => {
                self.recall.arrived(number, value.open())
            }
            Some(Answered { tag: Tag::Checkpoint, value, .. }) => {
                self.checkpoints.arrived(cx.agent.now, &mut self.results, value.open())
            }
            Some(Answered { tag, value, .. }) => {
                let value = value.within(|excess| self.work.bytes() + excess <= self.room_for_tasks(cx));
                self.work.arrived(&mut cx.agent, tag, value)
            }
            None => {}
        }
    }

    /// A node lacks what our request `id` has asked of its cache, or has no such job.
    pub fn not_cached(&mut self, agent: &mut Agent, from: NodeId, id: u64) {
        match self.work.puller.tag_of(id) {
            Some(Tag::Recall(number)) => self.recall.give_up(agent, &mut self.work.puller, number),
            Some(Tag::Checkpoint) => self.checkpoints.give_up(agent, &mut self.work.puller),
            _ => _ = self.work.puller.answer(agent, from, Message::NotCached { id }, Bytes::new(), None),
        }
    }

    /// Another holder of a frame has bid for one of its tasks.
    pub fn hear_bid(&mut self, agent: &mut Agent, bid: Bid) {
        if agent.view().run_id() == Some(bid.run) {
            let bid = Bid { job: agent.resolved.canonical(bid.job), ..bid };
            if bid.left.is_none() {
                self.work.askers(bid.job).for_each(|asker| self.demand.mark_as_repeat(asker));
            }
            self.work.heard(agent, &self.demand, bid)
        }
    }

    /// The nodes at which our own requests stand, or may come to.
    pub fn asked_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.work.puller.nodes()
    }

    /// Routes our own requests again, as far as the news bears on them.
    pub fn hear_news(&mut self, agent: &mut Agent, news: &News) {
        self.work.puller.hear(agent, news);
    }

    /// The node that we asked for a chunk of a table lacks it.
    pub fn chunk_is_missing(&mut self, key: Key) {
        self.tables.not_there_yet(key);
    }

    /// Closes a caller's link, which is the only way to refuse its requests.
    pub fn hang_up(&mut self, cx: &mut Context, storage: &mut Storage, link: Link) {
        cx.agent.out.push_back(Net::Close(link));
        cx.closing.insert(link);
        self.lost_caller(cx, storage, link);
        cx.has_pending = true;
    }

    /// Cancels a caller's requests, and then drops all else that the node holds for it.
    pub fn lost_caller(&mut self, cx: &mut Context, storage: &mut Storage, link: Link) {
        self.cancel_all(cx, link);
        storage.lost_caller(link);
        cx.clients.forget(link);
        cx.answer_budget.forget(link);
    }

    pub fn spill_written(&mut self, now: Time, number: u64, is_synced: bool) {
        self.spill.written(now, number, is_synced);
    }

    pub fn spill_read(&mut self, cx: &mut Context, number: u64, len: usize, body: Option<Bytes>) {
        if let Some((part, job, askers)) = self.spill.was_read(number, len, body) {
            self.serve_spilled(cx, part, job, askers);
        }
    }

    /// The shell has prepared kernels, or has failed to because it could not read the table `unreadable`.
    pub fn prepared(&mut self, storage: &mut Storage, unreadable: Option<Hash>) {
        self.kernels.finished(unreadable.is_none());
        unreadable.into_iter().for_each(|hash| self.check_table(storage, hash));
    }

    pub fn unbuildable(&mut self, plan: &Arc<Compiled>, piece: usize, why: String) {
        self.kernels.failed(plan, piece, why);
    }

    /// A worker has ended a task.
    pub fn finished(
        &mut self,
        cx: &mut Context,
        storage: &mut Storage,
        ticket: u64,
        outcome: Outcome,
        elapsed: Duration,
        processor: Duration,
    ) {
        let unreadable = if let Outcome::Unreadable(hash) = outcome { Some(hash) } else { None };
        if let Some(made) = self.work.finished(&mut cx.agent, ticket, outcome, elapsed, processor) {
            self.serve_made(cx, made);
        }
        if let Some(hash) = unreadable {
            self.check_table(storage, hash);
            // The version may have expired under the task, which can then run only once it is trimmed.
            let orphans = self.work.revise(&mut cx.agent, false, &self.tables.index);
            self.reconsider(cx, storage, orphans);
        }
    }

    /// Reading each chunk finds the unreadable one, which is then fetched like any that is missing.
    fn check_table(&self, storage: &mut Storage, hash: Hash) {
        self.tables.index.chunks.get(&hash).into_iter().flatten().for_each(|&label| storage.read(label));
    }

    /// Drops all tasks and results, because the input that they came from no longer stands.
    pub fn clear(&mut self, cx: &mut Context) {
        self.work.clear(&mut cx.agent);
        (self.results, self.snapshots) = (Results::new(cx.profile.footprint), Default::default());
        self.spill.clear();
        self.trailing = Trailing::default();
        self.recall = Recall::default();
        self.checkpoints = Checkpoints::default();
    }

    /// Follows a change of the view from `old`. `is_work_void` says that it has just been cleared for this change.
    pub fn follow(
        &mut self,
        cx: &mut Context,
        storage: &mut Storage,
        old: &View,
        is_new_run: bool,
        is_work_void: bool,
    ) {
        let view = cx.agent.view().clone();
        let is_amended = view.amendments.revision() != old.amendments.revision();
        if is_new_run || view.tables.changed != old.tables.changed {
            self.tables.take_stock(&cx.agent, storage.blocks());
        }
        if let Some(run) = &cx.agent.resolved.run {
            let stored = storage.blocks().has_frames_from(0).then(|| storage.blocks().newest_frame() + 1);
            let ingested = view.marks.ingested.0.div_ceil(run.graph.frame);
            self.exposure.follow(old, &view, is_new_run, stored.unwrap_or(0), ingested);
            let first_needed = run.graph.first_needed(&run.floor);
            self.results.drop_before(&first_needed);
            self.spill.drop_before(&first_needed);
        }
        if is_new_run || view.plans.changed != old.plans.changed {
            self.warm_links.follow(&mut cx.agent);
        }
        let are_bounds_new =
            view.plans.changed != old.plans.changed || view.sources.changed != old.sources.changed;
        self.results.follow(&cx.agent.resolved, are_bounds_new || is_amended);
        self.trailing.follow(&cx.agent.resolved);
        self.recall.follow(&cx.agent.resolved);
        if self.trailing.is_any() {
            self.checkpoints.follow(&cx.agent);
        }
        let is_reached = |from| old.marks.floor < from && from <= view.marks.floor;
        let has_reached_guest = view.amendments.guests().any(|guest| is_reached(guest.from));
        if is_new_run
            || is_amended
            || has_reached_guest
            || view.subscriptions.changed != old.subscriptions.changed
        {
            self.work.follow_subscriptions(&cx.agent);
        }
        let mut orphans = if is_amended { self.work.follow_amendment(&mut cx.agent) } else { Vec::new() };
        if view.plans.changed != old.plans.changed {
            self.results.rename_unchanged(&cx.agent.resolved);
            for asker in self.work.rename_unchanged(&mut cx.agent) {
                self.demand.rename_job(&cx.agent, asker);
                orphans.push(asker);
            }
        }
        orphans.extend(self.work.revise(&mut cx.agent, are_bounds_new, &self.tables.index));
        if is_work_void {
            orphans.extend(self.demand.requests.keys());
        }
        self.reconsider(cx, storage, orphans);
        self.work.follow_reader(view.marks.delivered);
        self.lookahead.follow(&mut cx.agent, &mut self.work.puller, self.demand.has_parked());
        self.keep_up_with_readers(cx, storage);
        self.snapshots.pull(&mut cx.agent, &mut self.work.puller, storage.blocks());
    }

    /// Takes up the requests that were put off, as far as they can go on now.
    pub fn resume(&mut self, cx: &mut Context, storage: &mut Storage) {
        self.resume_blocked(cx, storage);
        self.resume_reviews(cx, storage);
        self.resume_spilled(cx, storage);
        if self.checkpoints.advance(&mut cx.agent, &mut self.work.puller, &mut self.results) {
            self.work.review_chains();
        }
    }

    /// Answers those who wait for the blocks that have changed, and asks for the next chunks of snapshots and tables.
    pub fn serve_dirty_blocks(&mut self, cx: &mut Context, storage: &mut Storage) {
        self.resume_reads(cx, storage);
        let (mut has_new_chunks, mut has_saved) = (false, false);
        while let Some(key) = storage.take_dirty() {
            self.serve_block(cx, storage, key, None);
            self.demand.point_elsewhere(cx, storage, key, None);
            match key {
                Key::Input { .. } | Key::Spill { .. } | Key::Handover { .. } => {}
                Key::Snapshot { .. } => has_saved = true,
                Key::Table { .. } => {
                    self.tables.keep_warm(cx.agent.now, key);
                    has_new_chunks = true;
                }
            }
        }
        storage.serve_fetches(cx);
        if has_saved {
            cx.agent.hurry();
            self.snapshots.pull(&mut cx.agent, &mut self.work.puller, storage.blocks());
        }
        if has_new_chunks {
            self.tables.take_stock(&cx.agent, storage.blocks());
            self.tables.fetch(&mut cx.agent, storage.blocks());
        }
    }

    /// Admits and starts the tasks that there is room for. Returns whether it must be called again, after the node
    /// has read the messages that it has sent to itself.
    pub fn start_tasks(&mut self, cx: &mut Context) -> bool {
        if self.work.advance_chains(&mut cx.agent, &self.results) {
            return true;
        }
        let room = self.room_for_tasks(cx);
        let mut barred = self.kernels.untried(cx.agent.view(), &self.tables);
        barred.extend(self.kernels.too_large(&cx.agent));
        self.work.admit(&mut cx.agent, room, &barred);
        if cx.agent.loopback.is_empty() {
            let room = self.room(cx);
            self.work.start(&mut cx.agent, &self.tables, room);
        }
        !cx.agent.loopback.is_empty()
    }

    pub fn prepare_kernels(&mut self, cx: &mut Context) {
        cx.out.extend(self.kernels.prepare(&cx.agent, &self.tables));
    }

    /// Call at the start of a tick that was due at `due`. Its lateness is one measure of the processor's speed.
    pub fn time_tick(&mut self, now: Time, due: Time) {
        self.work.processor.tick(now, due);
    }

    /// `incoming_bytes` is the input that is still on its way to our disk.
    pub fn tick(&mut self, cx: &mut Context, storage: &Storage, incoming_bytes: usize) {
        let is_input_behind = storage.waiting_bytes() > (cx.frame_bytes() / 2).max(MIN_INPUT_BACKLOG);
        self.work.puller.yield_to_input(is_input_behind);
        let input = Input { block_index: storage.blocks(), link: cx.load.link(), incoming_bytes };
        self.work.tick(&mut cx.agent, &self.demand, &input);
        self.warm_links.tick(&mut cx.agent);
    }

    pub fn tick_tables(&mut self, agent: &mut Agent, storage: &mut Storage) {
        self.tables.cool(agent.now, storage);
        self.tables.fetch(agent, storage.blocks());
    }

    /// Looks again at whatever can come unstuck without any event. Call with each heartbeat.
    pub fn recheck(&mut self, cx: &mut Context, storage: &mut Storage) {
        self.reconsider(cx, storage, Vec::new());
        self.recheck_unreplicated(storage);
        self.snapshots.pull(&mut cx.agent, &mut self.work.puller, storage.blocks());
    }

    /// Fills in what a heartbeat says of tasks, kernels, tables and snapshots.
    pub fn fill_report(&mut self, cx: &Context, storage: &Storage, report: &mut NodeReport) {
        let (agent, view) = (&cx.agent, cx.agent.view());
        self.work
            .tally
            .pieces
            .retain(|&(epoch, _), _| view.plans.log.iter().any(|entry| entry.epoch == epoch));
        let tally = &self.work.tally;
        let in_use = self.work.bytes() + self.results.bytes() + self.spill.bytes() + self.recall.bytes();
        report.memory_bytes += (in_use + self.kernels.resident_bytes) as u64;
        report.prepared = self.kernels.epoch(view.run_id());
        report.is_opening_links = self.warm_links.is_opening();
        report.unbuildable = self.kernels.unbuildable(view.run_id());
        report.tables = self.tables.hashes();
        report.tables_prepared = self.kernels.tables();
        report.snapshots = snapshots::whole(agent, storage.blocks());
        report.awaited_state = self.snapshots.awaited(agent);
        report.exposed_until = self.exposure.until();
        report.state_reached = tally.state_reached;
        report.hindmost_state = unread::hindmost_state(agent, &self.results);
        report.waiting = self.work.puller.waiting(agent);
        report.longest_task = self.work.longest_task(agent.now);
        report.guarding_tasks = tally.guarding_tasks;
        report.fault = tally.fault.clone();
        report.usage.pieces = tally.pieces.values().cloned().collect();
        report.usage.queue = self.work.queue();
        report.usage.busy = tally.busy;
        report.usage.wasted = tally.wasted;
        report.usage.service = cx.load.service(self.work.processor.service());
    }

    /// The next thing for the disk to do with spilled results.
    pub fn poll_spill(&mut self) -> Option<Effect> {
        self.spill.out.pop_front()
    }

    /// The next thing for the workers to do.
    pub fn poll_work(&mut self) -> Option<Effect> {
        self.work.out.pop_front()
    }
}
