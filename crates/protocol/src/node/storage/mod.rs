//! The half of a node that stores blocks, and sees to it that each block of input is on two nodes.
//!
//! A block of input goes through these steps:
//!
//! 1. A source sends it, and `writers` checks its proofs. If it is offered first, `grant_queue` decides when it may come.
//! 2. `ingress` admits it, `block_index` has it written, and after the sync the source gets a receipt.
//! 3. `repair` makes another copy if one is lost, and `excess_replicas` frees any beyond the second.
//! 4. It is freed once the floor has passed it.
//!
//! Chunks of tables and snapshots rest in the same index. `scrub`, `quarantine` and `disk_health` watch the disk.
//!
//! [`Storage`] knows nothing of tasks or plans. It only lists the blocks that have changed, for the other half to take
//! up. Methods that may take in a block are given `room`: the bytes of memory that blocks, tasks and results share.

mod block_index;
mod copying;
mod disk_health;
mod disk_reserve;
mod excess_replicas;
mod fetches;
mod grant_queue;
mod handovers;
mod heads;
mod hedged_reads;
mod ingress;
mod inventory_poll;
mod juror;
mod pace;
mod partners;
mod quarantine;
mod read_queue;
mod reads;
mod relays;
mod repair;
mod scrub;
mod sightings;
mod slow_start;
mod writers;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use retune_compiler::NodeId;

pub(super) use self::block_index::BlockIndex;
use self::copying::CalmOffers;
use self::disk_health::DiskHealth;
pub use self::disk_health::FAILED_AFTER;
use self::disk_reserve::DiskReserve;
pub use self::disk_reserve::Headroom;
pub use self::excess_replicas::RELEASE_TIMEOUT;
use self::excess_replicas::{ExcessReplicas, Keeper};
use self::fetches::Fetches;
use self::grant_queue::GrantQueue;
use self::handovers::NoteCopies;
use self::heads::Head;
use self::hedged_reads::{HedgedReads, Purpose};
use self::ingress::Scan;
use self::inventory_poll::Respondent;
use self::juror::Juror;
use self::read_queue::ReadQueue;
use self::relays::Relays;
use self::repair::Repair;
use self::scrub::Scrub;
use self::sightings::Sightings;
use self::slow_start::SlowStart;
use self::writers::{DeferredOffers, Write};
use super::send_budget::SendBudget;
use super::{Context, DriveFault, Effect, ReadError};
use crate::agent::Agent;
use crate::model::block::{Item, Key, Label, Refusal, SourceId};
use crate::model::frames::largest_block_bytes;
use crate::model::view::{Profile, RunId, View};
use crate::wire::report::{ClientReport, NodeReport};
use crate::{Footprint, Incarnation, Link, Message, ReceiptKey, SignedReceipt};

pub(super) struct Storage {
    block_index: BlockIndex,
    /// The blocks that have changed, until [`Storage::take_dirty`] hands them on.
    dirty: BTreeSet<Key>,
    /// Blocks that were on disk at the start, with the length of each body. They wait here until the node has joined.
    recovered: Vec<(Label, usize)>,
    /// Those among them that could not be read.
    unreadable: Vec<Label>,

    // Taking blocks in.
    grant_queue: GrantQueue,
    deferred: DeferredOffers,
    /// For blocks that are being written: the other holder's receipt, if it came with the block, and from whom.
    early_receipts: BTreeMap<Label, (Link, SignedReceipt)>,
    /// And the head for which their source wants a receipt.
    unsigned_heads: BTreeMap<Label, (Link, Label)>,
    disk_reserve: DiskReserve,
    slow_start: SlowStart,
    largest_block_bytes: usize,
    /// The highest incarnation that has scanned us, for each source.
    fences: BTreeMap<SourceId, Incarnation>,
    /// At most one for each caller.
    early_scans: BTreeMap<Link, Scan>,
    juror: Juror,
    respondent: Respondent,
    receipt_key: ReceiptKey,

    // Keeping two copies.
    repair: Repair,
    note_copies: NoteCopies,
    relays: Relays,
    calm_offers: CalmOffers,
    /// Limits the copies that repair has sent and others have yet to read, so that they do not crowd out answers.
    copies: SendBudget,
    excess_replicas: ExcessReplicas,
    keeper: Keeper,
    fetches: Fetches,
    sightings: Sightings,

    disk: DiskHealth,
    read_queue: ReadQueue,
    reads: HedgedReads,
    scrub: Scrub,
}

impl Storage {
    pub fn new(profile: &Profile, recovered: Vec<(Label, usize)>) -> Storage {
        Storage {
            block_index: BlockIndex::new(profile.footprint),
            dirty: BTreeSet::new(),
            recovered,
            unreadable: Vec::new(),
            grant_queue: GrantQueue::new(profile.memory_bytes),
            early_receipts: BTreeMap::new(),
            unsigned_heads: BTreeMap::new(),
            deferred: DeferredOffers::default(),
            disk_reserve: DiskReserve::default(),
            slow_start: SlowStart::default(),
            largest_block_bytes: 0,
            fences: BTreeMap::new(),
            early_scans: BTreeMap::new(),
            juror: Juror::default(),
            respondent: Respondent::default(),
            receipt_key: ReceiptKey::default(),
            repair: Repair::default(),
            note_copies: NoteCopies::default(),
            relays: Relays::default(),
            calm_offers: CalmOffers::default(),
            copies: SendBudget::new(profile.memory_bytes),
            excess_replicas: ExcessReplicas::default(),
            keeper: Keeper::default(),
            fetches: Fetches::default(),
            sightings: Sightings::default(),
            disk: DiskHealth::default(),
            read_queue: ReadQueue::default(),
            reads: HedgedReads::default(),
            scrub: Scrub::default(),
        }
    }

    pub fn with_receipt_key(self, receipt_key: ReceiptKey) -> Storage {
        Storage { receipt_key, ..self }
    }

    pub fn with_unreadable(self, unreadable: Vec<Label>) -> Storage {
        Storage { unreadable, ..self }
    }

    pub fn blocks(&self) -> &BlockIndex {
        &self.block_index
    }

    /// The nodes that have said that they have a block that we lack.
    pub fn seen_on(&self, key: Key) -> &[NodeId] {
        if self.block_index.held.get(&key).is_some_and(|held| !held.is_head) {
            &[]
        } else {
            self.sightings.of(key)
        }
    }

    pub fn disk(&self) -> &DiskHealth {
        &self.disk
    }

    pub fn largest_block_bytes(&self) -> usize {
        self.largest_block_bytes
    }

    pub fn headroom(&self) -> Headroom {
        self.disk_reserve.headroom()
    }

    /// The part of the drives that whole blocks may leave unused.
    pub fn stranded_bytes(&self) -> u64 {
        self.disk_reserve.stranded_bytes()
    }

    pub fn near_end(&self, agent: &Agent) -> u64 {
        agent.resolved.run.as_ref().map_or(0, |run| self.disk_reserve.near_end(agent.view(), run))
    }

    /// The bytes that senders have yet to deliver, and for which this node is behind: they are offered, or announced as late.
    pub fn waiting_bytes(&self) -> usize {
        self.grant_queue.waiting_bytes()
    }

    /// The memory that reads under way will take, apart from those for fetches, which have limits of their own.
    pub fn reading_bytes(&self, footprint: Footprint) -> usize {
        self.block_index
            .reading_bytes
            .saturating_sub(self.fetches.reading_bytes(&self.block_index, footprint))
    }

    /// The memory that copies take while they wait to be sent.
    pub fn unsent_bytes(&self) -> usize {
        self.copies.unsent_bytes()
    }

    pub fn is_idle(&self) -> bool {
        self.repair.is_idle()
            && self.reads.is_idle()
            && self.calm_offers.is_empty()
            && self.excess_replicas.is_idle()
            && self.keeper.is_idle()
            && self.grant_queue.is_idle()
            && self.deferred.is_empty()
            && self.fetches.is_idle()
            && self.block_index.quarantine().is_empty()
    }

    /// A block's body, if it is in memory. If not, it is read, and the block turns dirty when it has come.
    pub fn body(&mut self, key: Key) -> Option<Bytes> {
        self.block_index.body_for(key, Purpose::Request)
    }

    /// Reads a block from the disk. If that fails, the block goes into quarantine.
    pub fn read(&mut self, label: Label) {
        self.block_index.read(label);
    }

    /// Writes a chunk of a snapshot that this node has put together.
    pub fn save_snapshot(&mut self, label: Label, body: Bytes) -> Result<(), Refusal> {
        self.block_index.put(Item { label, replicated: label.len }, body, None).map(drop)
    }

    pub fn uncache(&mut self, key: Key) {
        self.block_index.uncache(key);
    }

    pub fn uncache_frames(&mut self, frames: Range<u64>) {
        self.block_index.uncache_frames(frames);
    }

    /// See [`BlockIndex::shrink_cache`].
    pub fn shrink_cache(&mut self, max_bytes: usize, cold: u64) {
        self.block_index.shrink_cache(max_bytes, cold);
    }

    pub fn mark_dirty(&mut self, keys: Vec<Key>) {
        self.dirty.extend(keys);
    }

    /// The next block that has changed, so that requests for it may now have an answer.
    pub fn take_dirty(&mut self) -> Option<Key> {
        self.dirty.pop_first()
    }

    /// Takes up the blocks of `run` that were on disk at the start, and frees the rest.
    pub fn recover(&mut self, run: Option<RunId>) {
        let is_current =
            |(label, _): &(Label, _)| run == Some(label.run) && !matches!(label.key, Key::Spill { .. });
        let (current, old): (Vec<_>, Vec<_>) =
            std::mem::take(&mut self.recovered).into_iter().partition(is_current);
        self.block_index.recover(current);
        // Only the retries can show that a block is damaged, so this read does not count towards that.
        for label in std::mem::take(&mut self.unreadable) {
            self.block_index.read_failed(label, ReadError::Io, false);
        }
        self.block_index.out.extend(old.into_iter().map(|(label, _)| Effect::Free(label)));
    }

    /// Takes in a message about blocks, and ignores any other. `is_intact` says whether the body has this checksum.
    pub fn receive(
        &mut self,
        cx: &mut Context,
        room: usize,
        link: Link,
        message: Message,
        body: Bytes,
        is_intact: impl Fn(u32) -> bool,
    ) {
        match (message, link) {
            (Message::Offer { label, found_on, version, moved_in }, _) => {
                self.offered(cx, room, link, label, found_on, [version, moved_in])
            }
            (Message::Coming { label, notice }, _) => self.announced(cx, link, label, notice),
            (Message::Ballot { label, secret, is_shown }, _) => {
                self.vote(cx, link, label, secret, is_shown.then_some(body))
            }
            (Message::Write { label, secret, votes, partner, head }, _) => {
                let is_intact = is_intact(label.body_crc);
                self.write(cx, room, link, Write { label, secret, votes, partner, head, is_intact, body })
            }
            (Message::Head { label, secret, partner }, _) => self.take_head(
                cx,
                room,
                link,
                Head { label, secret, partner, is_intact: is_intact(label.body_crc), body },
            ),
            (Message::Acknowledged { label, receipts }, _) => self.acknowledged(cx, link, label, receipts),
            (Message::OfferCopy { item, is_calm, is_move }, Link::Caller(_)) => {
                self.copy_offered(cx, room, link, item, is_calm, is_move)
            }
            (Message::WithdrawCopy { label }, _) => {
                self.calm_offers.withdraw(link, label.key);
                self.grant_queue.close(link, label);
            }
            (Message::Grant { label }, Link::Node(node)) => {
                self.repair.sender.granted(&mut cx.agent, node, label)
            }
            (Message::Relay { label, secret, to }, _) => self.relay(cx, link, label, secret, to),
            (Message::Put(item), _) => {
                self.received(cx, link, item.label);
                if let Key::Handover { source, .. } = item.label.key {
                    self.free_old_handovers(source);
                }
                self.put(cx, room, Some(link), item, is_intact(item.label.body_crc), body);
            }
            (Message::Fetched(item), Link::Node(_))
                if is_intact(item.label.body_crc)
                    && self.take_hedged_read(cx.agent.now, item.label, &body) => {}
            (Message::Fetched(item), Link::Node(_)) => {
                self.put(cx, room, None, item, is_intact(item.label.body_crc), body);
                self.resume_offers(cx, room);
            }
            (Message::Replicated { label, holders }, _) => self.replicated(cx, label, holders),
            (
                Message::Stored { label: label @ Label { key: Key::Handover { .. }, .. }, receipt },
                Link::Node(_),
            ) => self.note_copies.stored(label, receipt.receipt.holder),
            (Message::Stored { label, receipt }, Link::Node(node)) => self.stored(cx, node, label, receipt),
            (Message::Refused { label, .. }, Link::Node(node)) => self.refused(cx, node, label),
            (Message::Compare { items, receipt }, _) => self.compare(cx, link, items, receipt),
            (Message::Compared { have, lack, receipt }, Link::Node(_)) => {
                self.compared(cx, link, have, lack, receipt)
            }
            (Message::Release(release), _) => self.asked_to_keep(cx, link, release),
            (Message::Kept { id, key, receipt }, Link::Node(_)) => self.kept(cx, id, key, receipt),
            (Message::RecoveryScan { run, source, incarnation, from_frame, roster }, _) => {
                self.scan(cx, link, Scan { run, source, incarnation, from_frame, roster })
            }
            (Message::Handover { label, secret }, _) => {
                self.take_handover(cx, room, link, (label, secret), is_intact(label.body_crc), body)
            }
            (Message::Count(question), Link::Controller) => self.answer_inventory_poll(cx, question),
            (Message::Survey(question), Link::Controller) => self.answer_survey(cx, question),
            (Message::Watch { report: ClientReport::Source(report), .. }, _) => self.hear_source(cx, &report),
            (Message::Fetch { run, key }, _) => self.fetch(cx, link, run, key),
            _ => {}
        }
    }

    /// Follows a change of the view from `old`.
    pub fn follow(&mut self, cx: &mut Context, room: usize, old: &View, is_new_run: bool) {
        let view = cx.agent.view().clone();
        if is_new_run {
            (self.fences, self.respondent, self.repair, self.relays, self.juror) = Default::default();
            (self.sightings, self.slow_start) = Default::default();
        }
        let is_amended = view.amendments.revision() != old.amendments.revision();
        let basis =
            |view: &View| (view.roster.changed, view.plans.changed, view.tables.changed, view.sources.len());
        let has_changed = is_new_run || is_amended || basis(&view) != basis(old);
        if let Some(run) = cx.agent.resolved.run.as_ref().filter(|_| has_changed) {
            self.disk_reserve = DiskReserve::new(&cx.profile, &view, run);
        }
        if is_new_run || view.roster.changed != old.roster.changed {
            self.keeper = Default::default();
        }
        self.relays.forget_before(view.marks.first_frame);
        self.keeper.forget_before(view.marks.first_frame);
        self.juror.forget_before(view.marks.first_frame);
        self.sightings.forget_before(view.marks.first_frame);
        self.early_receipts.retain(|label, _| self.block_index.record(*label).is_some());
        self.unsigned_heads.retain(|label, _| self.block_index.record(*label).is_some());
        self.trim(cx, is_new_run);
        if is_new_run || view.sources.changed != old.sources.changed {
            let run = cx.agent.resolved.run.as_ref();
            self.largest_block_bytes = run.map_or(0, |run| largest_block_bytes(&run.graph, &view.sources));
            self.free_overruled(cx, if is_new_run { &[] } else { &old.sources });
        }
        if is_new_run || view.losses.changed != old.losses.changed {
            self.free_given_up(cx);
        }
        self.resume_scans(cx);
        self.resume_offers(cx, room);
        if is_new_run
            || view.roster.changed != old.roster.changed
            || view.placements.changed != old.placements.changed
            || view.source_hosts.changed != old.source_hosts.changed
        {
            self.review(&cx.agent, 0..u64::MAX);
        } else if let Some(frame) = view.first_moved_frame(old) {
            self.review(&cx.agent, frame..u64::MAX);
        }
    }

    /// Checks where the blocks of these frames belong, since their holders may have changed.
    pub fn review(&mut self, agent: &Agent, frames: Range<u64>) {
        self.repair.review(agent, &self.block_index, frames.clone());
        self.excess_replicas.review(agent, &self.block_index, frames);
    }

    /// Forgets the copies that were on their way to a node.
    pub fn lost_peer(&mut self, node: NodeId) {
        self.repair.sender.lost(node);
    }

    /// Forgets what a caller has offered and asked for.
    pub fn lost_caller(&mut self, link: Link) {
        self.grant_queue.lost(link);
        self.deferred.lost(link);
        self.calm_offers.lost(link);
        self.early_scans.remove(&link);
        self.fetches.lost(link);
    }

    pub fn file_checked(&mut self, is_deleted: bool) {
        self.disk.file_checked(is_deleted);
    }

    pub fn drives_checked(&mut self, fault: Option<DriveFault>) {
        self.disk.drives_checked(fault);
    }

    pub fn disk_probed(&mut self, outcome: Result<(), String>) {
        self.disk.probed(outcome);
    }

    /// Takes up the grants, offers and failed reads whose time has come.
    pub fn tick(&mut self, cx: &mut Context, room: usize) {
        self.grant_queue.tick(cx.agent.now, || cx.load.link().rate());
        self.resume_offers(cx, room);
        self.queue_calm_copies(cx);
        self.retry_reads(cx);
    }

    /// Takes the next steps for blocks that have too few copies, or too many.
    pub fn tick_replicas(&mut self, cx: &mut Context) {
        if let Some(receipt) = cx.receipt() {
            self.repair.tick(&mut cx.agent, &mut self.block_index, &mut self.copies, receipt);
            self.excess_replicas.tick(&mut cx.agent, &self.block_index, receipt);
            self.agree_to_releases(cx, receipt);
            self.copy_handovers(&mut cx.agent);
        }
    }

    /// Sends as many of the queued copies as their links have room for, and tells sources of the relays that were dropped.
    pub fn send_copies(&mut self, cx: &mut Context) {
        if let Some(receipt) = cx.receipt() {
            self.repair.copy(&mut cx.agent, &mut self.block_index, &mut self.copies, receipt.holder);
        }
        for (key, to) in self.repair.sender.take_dropped_relays() {
            self.give_up_relay(cx, key, to);
        }
    }

    /// Call after each batch of events, so that a disk which ends none of its work is found to be hung.
    pub fn await_disk(&mut self) {
        self.disk.await_requests(
            self.block_index.writing_bytes > 0,
            self.reads.is_disk_busy() || self.block_index.is_reading(),
        );
    }

    /// Fills in what a heartbeat says of blocks and the disk.
    pub fn fill_report(&mut self, agent: &Agent, report: &mut NodeReport) {
        let index = &self.block_index;
        report.blocks = index.held.len() as u64;
        let unproven = if self.disk.holds_copies() { self.scrub.unverified() } else { report.blocks };
        (report.repaired, report.single_copies) = self.repair.report(agent, index, unproven);
        report.newest_frame = index.newest_frame();
        report.voted_until = self.juror.voted_until();
        report.unreadable_copies = index.quarantine().items().count() as u64;
        report.saved_bytes = index.saved_bytes();
        report.is_full = self.disk_reserve.is_full(index);
        report.stored_bytes = index.held_bytes;
        report.memory_bytes += (index.cached_bytes + index.writing_bytes) as u64;
        report.disk_trouble = self.disk.trouble();
        report.disk = self.disk.condition();
        report.usage.disk_bytes = self.disk.written_bytes;
        report.repaired = report.repaired.min(self.handovers_repaired(agent));
    }

    /// The next thing for the disk to do. It may leave `agent` something to send.
    pub fn poll(&mut self, agent: &mut Agent) -> Option<Effect> {
        while let Some(effect) = self.block_index.out.pop_front() {
            if !matches!(effect, Effect::Read(label) if !self.place_read(agent, label)) {
                return Some(effect);
            }
        }
        self.next_queued_read(agent).map(Effect::Read)
    }
}

#[cfg(test)]
mod tests;
