//! A node as a holder: it takes blocks, vouches for them, and lets them go below the floor.

use bytes::Bytes;
use retune_graph::Position;

use super::Storage;
use super::block_index::{BlockIndex, keys};
use crate::model::block::{Holder, Item, Key, Label, Refusal, SourceId};
use crate::model::frames::{frame_tokens, source_token_bytes};
use crate::model::view::{RunId, SourceEntry, TableEntry, Waiver};
use crate::node::{Context, WriteError};
use crate::settings::MAX_UNSEEN_FRAMES;
use crate::wire::inventory::{Condition, Page};
use crate::wire::message::Notice;
use crate::{Incarnation, Link, Message, ViewVersion, timeline};

/// How many restarts a source may be ahead of all that a node has heard of.
const UNSEEN_INCARNATIONS: u32 = 16;

/// Blocks that wait for a slow disk are better left at their sources, from where they can go elsewhere.
const MAX_WRITE_QUEUE: usize = 96 << 20;

/// A request for one page of a recovery scan. It waits while the source's view is ahead of the node's.
#[derive(Clone, Copy)]
pub(super) struct Scan {
    pub run: RunId,
    pub source: SourceId,
    pub incarnation: Incarnation,
    pub from_frame: u64,
    pub roster: ViewVersion,
}

impl Storage {
    /// Whether the view has a use for blocks under this key.
    pub(super) fn is_wanted(&self, cx: &Context, label: Label) -> bool {
        let view = cx.agent.view();
        view.run_id() == Some(label.run)
            && match label.key {
                Key::Input { frame, .. } => frame >= view.marks.first_frame,
                Key::Snapshot { position, revision, .. } => {
                    position >= view.marks.floor && revision >= view.snapshot_revision(position)
                }
                Key::Table { hash, .. } => {
                    view.tables.iter().any(|entry| entry.hash == hash && !entry.expired)
                }
                Key::Spill { .. } => false,
                Key::Handover { .. } => true,
            }
    }

    /// Whether the run can have such a block yet. Any other would take room on the disk that nothing ever frees.
    pub(super) fn is_within_run(&self, cx: &Context, label: Label) -> bool {
        let (view, Some(run)) = (cx.agent.view(), &cx.agent.resolved.run) else { return false };
        match label.key {
            Key::Input { frame, source } => {
                // The sender's view may be newer than ours: by a whole window of input, and a few restarts.
                let limit = view.marks.limit.0.div_ceil(run.graph.frame);
                let last_frame = limit + limit.saturating_sub(view.marks.first_frame).max(MAX_UNSEEN_FRAMES);
                let incarnation = view.sources.get(source).map_or(Incarnation(0), |entry| entry.incarnation);
                frame <= last_frame
                    && label.incarnation.0 <= incarnation.0.saturating_add(UNSEEN_INCARNATIONS)
            }
            Key::Table { hash, chunk } => {
                let has_chunk = |entry: &TableEntry| entry.hash == hash && chunk < entry.chunks();
                label.incarnation == Incarnation(0) && view.tables.iter().any(has_chunk)
            }
            Key::Snapshot { .. } | Key::Handover { .. } => true,
            Key::Spill { .. } => false,
        }
    }

    /// A table's chunk must be part of the contents that its hash names.
    fn is_authentic(&self, cx: &Context, label: Label, body: &[u8]) -> bool {
        let Key::Table { hash, chunk } = label.key else { return true };
        cx.agent
            .view()
            .tables
            .iter()
            .any(|entry| entry.hash == hash && !entry.expired && entry.has_chunk(chunk, body))
    }

    pub(super) fn admit(
        &self,
        cx: &Context,
        room: usize,
        item: Item,
        body_len: usize,
        is_intact: bool,
    ) -> Result<(), Refusal> {
        let Item { label, replicated } = item;
        let is_roomy = self.block_index.writing_bytes == 0
            || body_len == 0
            || self.block_index.writing_bytes.saturating_add(cx.profile.footprint.in_memory(body_len))
                <= room / 2;
        if !cx.is_current(label.run)
            || !self.is_wanted(cx, label)
            || !is_roomy
            || label.len == 0
            || !is_intact
        {
            return Err(Refusal::NotNow);
        }
        if !self.is_within_run(cx, label) {
            return Err(Refusal::NotNow);
        }
        if let Key::Table { hash, .. } = label.key
            && cx.agent.view().tables.iter().all(|entry| entry.hash != hash || entry.from.is_none())
            && !self.disk_reserve.admits_staged(&self.block_index, label)
        {
            return Err(Refusal::NotNow);
        }
        let (Key::Input { frame, source }, Some(run)) = (label.key, &cx.agent.resolved.run) else {
            return Ok(());
        };
        if replicated < label.len && *cx.agent.view().is_stopping {
            return Err(Refusal::NotNow);
        }
        let entry = cx.agent.view().sources.get(source).ok_or(Refusal::NotNow)?;
        let (tokens, token_bytes) =
            (frame_tokens(&run.graph, entry.input, frame), source_token_bytes(&run.graph, entry));
        if !label.len.is_multiple_of(token_bytes)
            || (label.len / token_bytes) as u64 > tokens.end - tokens.start
        {
            return Err(Refusal::NotNow);
        }
        let window_end = self.slow_start.window_end(cx.agent.now, cx.agent.view().marks.first_frame);
        if !self.disk_reserve.admits(cx.agent.view(), run, &self.block_index, label, window_end) {
            return Err(Refusal::NoRoom);
        }
        // Until we know what a new incarnation found, we cannot tell how much of an older block it must repeat.
        let is_unheard_of = entry.adoptions.latest() < Some(label.incarnation);
        if is_unheard_of
            && self.block_index.all_under(label.key).any(|old| old.label.incarnation < label.incarnation)
        {
            return Err(Refusal::NotNow);
        }
        // An old incarnation's block must not gain a second copy behind the back of the new one's scan.
        let fence = entry.incarnation.max(self.fences.get(&source).copied().unwrap_or(Incarnation(0)));
        // A recovery scan finds every replicated block, unless their holders are lost. Even then no source may begin
        // before `ingested`.
        let is_ingested = || {
            tokens.end <= run.graph.input_before(entry.input, cx.agent.view().marks.ingested)
                && !entry.is_taken_over(label.incarnation, frame)
        };
        let may_be_missed =
            || cx.agent.view().ends.unproven.get(&source).is_some_and(|end| end.waiver > Waiver::Needless);
        let is_found =
            || cx.agent.resolved.replicated_bytes(item) == label.len && (!may_be_missed() || is_ingested());
        // Nor can a recovery scan overrule what is known to be acknowledged, or what it has found itself.
        let is_final = || cx.agent.resolved.acknowledged_bytes(item) == label.len;
        let is_adopted = || entry.is_decided() && cx.agent.resolved.standing_bytes(item) > 0;
        let stands = || fence == entry.incarnation && (is_adopted() || is_final());
        if label.incarnation < fence && !is_found() && !stands() { Err(Refusal::Fenced) } else { Ok(()) }
    }

    pub fn grant(&mut self, cx: &mut Context, room: usize) {
        let free = match self.block_index.writing_bytes {
            MAX_WRITE_QUEUE.. => 0,
            writing_bytes => (room / 2).saturating_sub(writing_bytes),
        };
        loop {
            let is_empty = self.block_index.writing_bytes == 0 && !self.grant_queue.is_receiving();
            let Some((link, label)) = self.grant_queue.grant(cx.agent.now, Some(free).filter(|_| !is_empty))
            else {
                break;
            };
            timeline::block(label, "granted");
            cx.meter_start(label);
            cx.agent.send(link, Message::Grant { label });
        }
        cx.load.set_busy(
            cx.agent.now,
            self.grant_queue.moving_bytes() > 0,
            self.block_index.writing_bytes > 0,
        );
    }

    pub(super) fn announced(&mut self, cx: &mut Context, from: Link, label: Label, notice: Notice) {
        if cx.is_current(label.run) && label.len <= self.largest_block_bytes && self.is_within_run(cx, label)
        {
            cx.meter_start(label);
            if let Notice::Next { is_behind } = notice {
                self.grant_queue.expect(cx.agent.now, from, label, is_behind);
            }
        }
    }

    pub(super) fn received(&mut self, cx: &mut Context, from: Link, label: Label) {
        timeline::block(label, "received");
        let granted = self.grant_queue.close(from, label);
        if let Some(granted) = granted {
            cx.meter_arrival(label, granted, self.grant_queue.moving_bytes());
        } else if cx.is_current(label.run) {
            cx.meter_start(label);
            // Nothing says when it was sent, but it has shared the link with the blocks that are being timed.
            // No offer has had its length checked.
            if self.grant_queue.moving_bytes() > 0 && label.len <= self.largest_block_bytes {
                cx.meter_arrival(label, cx.agent.now, self.grant_queue.moving_bytes());
            }
        }
    }

    /// Returns whether the block is taken, or a later one is here already.
    pub(super) fn put(
        &mut self,
        cx: &mut Context,
        room: usize,
        from: Option<Link>,
        item: Item,
        is_intact: bool,
        body: Bytes,
    ) -> bool {
        let is_sound = is_intact && item.label.fits(&body) && self.is_authentic(cx, item.label, &body);
        let outcome = self.admit(cx, room, item, body.len(), is_sound).and_then(|()| {
            self.block_index.put_over(item, body, from, |old| cx.agent.resolved.standing_bytes(old))
        });
        match (from, outcome, cx.receipt()) {
            (Some(link), Ok(Some(label)), Some(receipt)) => {
                let receipt = self.receipt_key.sign(label, receipt);
                cx.agent.send(link, Message::Stored { label, receipt })
            }
            (Some(link), Err(why), _) => cx.agent.send(link, Message::Refused { label: item.label, why }),
            _ => {}
        }
        outcome.is_ok()
    }

    pub fn written(&mut self, cx: &mut Context, label: Label, outcome: Result<(), WriteError>) {
        timeline::block(label, "synced");
        let is_synced = outcome.is_ok();
        if let (Err(WriteError::Full | WriteError::OnlyHeadroom), Key::Input { frame, .. }) =
            (&outcome, label.key)
        {
            self.slow_start.found_no_room(cx.agent.now, cx.agent.view().marks.first_frame, frame);
        }
        match outcome {
            Ok(()) => self.disk.wrote(),
            // Without a table the node can do no work, so for that there must be room.
            Err(error @ (WriteError::OverAllowance | WriteError::OnlyHeadroom))
                if !matches!(label.key, Key::Table { .. }) =>
            {
                self.disk.found_no_room(error.to_string())
            }
            Err(error) => self.disk.write_failed(error.to_string(), label.len),
        }
        cx.load.written(cx.agent.now, label.len, cx.frame_bytes());
        // The new block inherits this.
        if let Some(old) = self.block_index.held.get_mut(&label.key) {
            old.item.replicated = cx.agent.resolved.replicated_bytes(old.item);
        }
        let owed = self.block_index.written(label, is_synced, cx.agent.view().roster.changed);
        let held = self.block_index.held.get(&label.key).copied().filter(|held| held.item.label == label);
        // It gets its receipt even if a later block has overtaken it, so that it is not kept.
        cx.note_if_overruled(held.map_or(Item { label, replicated: 0 }, |held| held.item));
        // Only now, after the sync: the source forgets a block once two nodes have said this.
        let receipt = cx.receipt().filter(|_| is_synced && cx.is_current(label.run));
        let receipt = receipt.map(|receipt| self.receipt_key.sign(label, receipt));
        let early_receipt = self.early_receipts.remove(&label);
        self.sign_head(cx, label);
        for link in owed {
            let refused = Message::Refused { label, why: Refusal::NotNow };
            cx.agent.send(link, receipt.map_or(refused, |receipt| Message::Stored { label, receipt }));
        }
        let Some(held) = held else { return };
        self.disk.written_bytes += label.len as u64;
        if !self.is_wanted(cx, label) || cx.agent.resolved.standing_bytes(held.item) == 0 {
            self.block_index.free(label);
            return;
        }
        self.repair.expect(cx.agent.now, label.key);
        self.send_relay(label);
        if !held.is_head {
            self.excess_replicas.suspect(&cx.agent, label.key);
        }
        if let Some(partner) = held.partner {
            self.repair.partner(&cx.agent, &mut self.block_index, label, partner, false);
        }
        self.dirty.insert(label.key);
        if let Some(((from, theirs), ours)) = early_receipt.zip(receipt) {
            self.acknowledged(cx, from, label, [ours, theirs]);
        }
    }

    pub(super) fn replicated(&mut self, cx: &Context, label: Label, holders: [Holder; 2]) {
        timeline::block(label, "settled");
        let is_other = |holder: &Holder| Some(holder.node) != cx.agent.me;
        let Some(held) = self.block_index.record(label) else { return };
        // This may be old news, so it displaces no partner.
        let partner = held.partner.or(holders.into_iter().find(is_other));
        if holders[0] != holders[1] && holders.iter().all(is_other) {
            self.excess_replicas.check(cx.agent.now, label.key);
        }
        if let Some(partner) = partner {
            self.repair.partner(&cx.agent, &mut self.block_index, label, partner, true);
            self.dirty.insert(label.key);
        }
    }

    /// Tries again the scans that were ahead of our view, or waited for the disk.
    pub(super) fn resume_scans(&mut self, cx: &mut Context) {
        for (from, scan) in std::mem::take(&mut self.early_scans) {
            self.scan(cx, from, scan);
        }
    }

    pub(super) fn scan(&mut self, cx: &mut Context, from: Link, scan: Scan) {
        let Scan { run, source, incarnation, from_frame, roster } = scan;
        // An incarnation that the controller never gave out would fence every real one, so the scan waits for the view.
        let is_known =
            cx.agent.view().sources.get(source).is_some_and(|entry| incarnation <= entry.incarnation);
        // So does one under a newer roster, since the source would have to discard the answer.
        let Some(receipt) = cx.receipt().filter(|it| cx.is_current(run) && is_known && it.roster >= roster)
        else {
            self.early_scans.insert(from, scan);
            cx.agent.need_view(from, roster);
            return;
        };
        let fence = self.fences.entry(source).or_default();
        if incarnation > *fence {
            *fence = incarnation;
            self.repair.stop_awaiting(cx.agent.now, source);
        }
        let Some((handover, note)) = self.newest_handover(source) else {
            // It is being read.
            self.early_scans.insert(from, scan);
            return;
        };
        if !cx.clients.may_scan(cx.agent.now, from) {
            return;
        }
        let is_theirs = |item: &Item| {
            item.label.run == run && matches!(item.label.key, Key::Input { source: s, .. } if s == source)
        };
        let mut lookups = 0;
        let synced =
            search(&self.block_index, source, from_frame).inspect(|_| lookups += 1).filter(is_theirs);
        let quarantine = self.block_index.quarantine();
        let pending =
            self.block_index.writing().chain(quarantine.undecided()).map(|it| (it, Condition::Pending));
        let others = pending.chain(quarantine.damaged().map(|it| (it, Condition::Damaged)));
        let page = Page::new(from_frame, synced, others.filter(|(item, _)| is_theirs(item)));
        cx.clients.note_scanned(cx.agent.now, from, lookups);
        let first_frame = cx.agent.view().marks.first_frame;
        cx.agent.send_with(
            from,
            Message::Scanned { handover, incarnation, page, first_frame, receipt },
            note,
        );
    }

    /// Frees the blocks that are overruled by adoptions which `old`, an earlier list of the sources, lacks.
    /// One that is overruled only in part stays, since it may be a copy of the rest.
    pub(super) fn free_overruled(&mut self, cx: &mut Context, old: &[SourceEntry]) {
        let known = |source: SourceId| {
            old.get(source).and_then(|entry| entry.adoptions.latest()).unwrap_or(Incarnation(1))
        };
        let sources = cx.agent.view().sources.iter().enumerate();
        let changed = sources.filter_map(|(source, entry)| entry.adoptions.taken_over_from(known(source)));
        let Some(from) = changed.min() else { return };
        let held = self.block_index.held.range(keys(from..u64::MAX)).map(|(_, held)| held.item);
        let items = held.chain(self.block_index.quarantine().items());
        for item in Vec::from_iter(items.filter(|&it| cx.agent.resolved.standing_bytes(it) < it.label.len)) {
            cx.note_if_overruled(item);
            if cx.agent.resolved.standing_bytes(item) == 0 {
                self.block_index.free(item.label);
            }
        }
    }

    /// Frees the blocks that have been given up, such as damaged copies and those of a node that has returned.
    pub(super) fn free_given_up(&mut self, cx: &Context) {
        let view = cx.agent.view();
        let spans = view.losses.given_up.iter().map(|loss| keys(loss.blocks.span()));
        let held = spans.flat_map(|span| self.block_index.held.range(span)).map(|(_, held)| held.item);
        let labels = held.chain(self.block_index.quarantine().items()).map(|item| item.label);
        for label in Vec::from_iter(labels.filter(|label| view.is_zeros(label.key))) {
            self.block_index.free(label);
            self.repair.forget(label.key);
        }
    }

    /// Frees what the view has no more use for. Only when `all` is every block looked at.
    pub(super) fn trim(&mut self, cx: &Context, all: bool) {
        let marks = &cx.agent.view().marks;
        let old_input = ..Key::Input { frame: marks.first_frame, source: 0 };
        let other = Key::Snapshot { position: Position(0), revision: 0, chunk: 0 }..;
        let held = &self.block_index.held;
        let suspects: Vec<Label> = match all {
            true => held.values().map(|held| held.item.label).collect(),
            false => {
                held.range(old_input).chain(held.range(other)).map(|(_, held)| held.item.label).collect()
            }
        };
        let unreadable = self.block_index.quarantine().items().map(|item| item.label);
        for label in suspects
            .into_iter()
            .chain(unreadable)
            .filter(|&label| !self.is_wanted(cx, label))
            .collect::<Vec<_>>()
        {
            self.block_index.free(label);
            self.repair.forget(label.key);
        }
    }
}

/// The blocks of a source from a frame on, in order, among at most two others of each frame.
fn search(block_index: &BlockIndex, source: SourceId, from_frame: u64) -> impl Iterator<Item = Item> {
    let first_from = move |frame| block_index.held.range(Key::Input { frame, source }..).next();
    let found = std::iter::successors(first_from(from_frame), move |&(&key, _)| match key {
        Key::Input { frame, source: other } => first_from(frame + u64::from(other >= source)),
        _ => None,
    });
    found.map(|(_, held)| held.item)
}

#[cfg(test)]
mod tests {
    use retune_compiler::NodeId;

    use super::*;
    use crate::fixture::{build, view};
    use crate::model::frames::block_name;
    use crate::model::resolved_view::ResolvedView;
    use crate::model::view::{Adopted, Member, Profile};
    use crate::node::Node;
    use crate::node::storage::DiskReserve;
    use crate::{Net, ReceiptKey, ValueRequest, Via};

    const KEY: Key = Key::Input { frame: 0, source: 0 };
    const PEER: Link = Link::Node(NodeId(1));

    /// The second incarnation found three tokens, and has had `acknowledged` by now.
    fn node(acknowledged: u64) -> Node {
        let profile = Profile { memory_bytes: 1 << 30, disk_bytes: 1 << 30, ..Profile::default() };
        let mut node = Node::new(profile.clone(), None, Vec::new(), build, 1);
        let mut source =
            SourceEntry { incarnation: Incarnation(2), acknowledged, ..SourceEntry::new(0, 0..1) };
        source.adoptions.push(Incarnation(2), Adopted { from: 0, extent: 3, strays: Vec::new() });
        let mut view = view();
        view.sources.edit(ViewVersion(1)).push(source);
        view.roster.edit(ViewVersion(1)).0 =
            vec![Member::new(profile.clone(), node.cx.boot, ViewVersion(1)); 3];
        view.marks.edit(ViewVersion(1)).limit = Position(80);
        (node.cx.agent.resolved, node.cx.agent.me) = (ResolvedView::new(view, build), Some(NodeId(0)));
        node.storage.disk_reserve =
            DiskReserve::new(&profile, node.cx.agent.view(), node.cx.agent.resolved.run.as_ref().unwrap());
        node
    }

    fn label(incarnation: Incarnation, bytes: &[u8]) -> Label {
        Label::new(RunId(1), KEY, incarnation, bytes)
    }

    /// Returns the node's reply, if it has one at once.
    fn tell(node: &mut Node, message: Message, body: &'static [u8]) -> Option<Message> {
        node.dispatch(PEER, message, body.into(), None);
        reply(node)
    }

    fn reply(node: &mut Node) -> Option<Message> {
        node.cx
            .agent
            .out
            .drain(..)
            .find_map(|it| if let Net::Send { message, .. } = it { Some(message) } else { None })
    }

    fn put(node: &mut Node, incarnation: Incarnation, bytes: &'static [u8]) -> Result<(), Refusal> {
        let label = label(incarnation, bytes);
        if let Some(Message::Refused { why, .. }) =
            tell(node, Message::Put(Item { label, replicated: 0 }), bytes)
        {
            return Err(why);
        }
        node.storage.written(&mut node.cx, label, Ok(()));
        node.cx.agent.out.clear();
        Ok(())
    }

    fn serves(node: &mut Node, tokens: usize) -> bool {
        let graph = &node.cx.agent.resolved.run.as_ref().unwrap().graph;
        let (name, via) = (block_name(graph, &node.cx.agent.view().sources[0], 0, tokens), Via::Block(KEY));
        let request = ValueRequest {
            id: 0,
            run: RunId(1),
            routing: ViewVersion(1),
            name,
            via,
            ahead: Default::default(),
            urgency: None,
            is_repeat: false,
        };
        matches!(tell(node, Message::ValueRequest(request), b""), Some(Message::Answer { .. }))
    }

    #[test]
    fn of_a_block_that_is_not_replicated_only_the_acknowledged_part_that_stands_is_served() {
        for (acknowledged, served) in [(0, 0), (2, 2), (8, 3)] {
            let mut holder = node(acknowledged);
            assert_eq!(put(&mut holder, Incarnation(1), b"samples!"), Ok(()));
            assert!(served == 0 || serves(&mut holder, served));
            assert!(!serves(&mut holder, served + 1));
        }
    }

    /// `node(0)` as the `me`th of three hosts, in a view of this version.
    fn one_of_three(me: u32, version: u64) -> Node {
        let mut node = node(0);
        let resolved = &mut node.cx.agent.resolved;
        let members = resolved.view.roster.edit(ViewVersion(1)).0.iter_mut();
        members.zip(["a", "b", "c"]).for_each(|(member, host)| member.profile.host = host.into());
        resolved.view.sources.edit(ViewVersion(version));
        node.cx.agent.me = Some(NodeId(me));
        node
    }

    /// It has stored the whole block, and has not heard of the second incarnation.
    fn missed_by_the_scan() -> Node {
        let mut node = one_of_three(0, 1);
        let entry = &mut node.cx.agent.resolved.view.sources.edit(ViewVersion(1))[0];
        *entry = SourceEntry { incarnation: Incarnation(1), ..SourceEntry::new(0, 0..1) };
        entry.adoptions.push(Incarnation(1), Adopted::default());
        assert_eq!(put(&mut node, Incarnation(1), b"samples!"), Ok(()));
        node
    }

    #[test]
    fn no_word_of_a_partner_settles_a_block_that_it_knows_to_be_overruled_in_part() {
        let item = Item { label: label(Incarnation(1), b"samples!"), replicated: 0 };
        let mut informed = one_of_three(1, 2);
        let careless = informed.cx.receipt().unwrap();
        assert_eq!(put(&mut informed, Incarnation(1), b"samples!"), Ok(()));
        // The first is the control: a receipt that does not ask for the adoption's view is believed.
        for (receipt, settles) in [(careless, true), (informed.cx.receipt().unwrap(), false)] {
            let (label, key) = (item.label, ReceiptKey::default());
            let receipts =
                [missed_by_the_scan().cx.receipt().unwrap(), receipt].map(|it| key.sign(label, it));
            for word in [
                Message::Stored { label, receipt: receipts[1] },
                Message::Compare { items: vec![item], receipt },
                Message::Compared { have: vec![item], lack: Vec::new(), receipt },
                Message::Acknowledged { label, receipts },
            ] {
                let mut stale = missed_by_the_scan();
                tell(&mut stale, word.clone(), b"");
                assert_eq!(serves(&mut stale, 8), settles, "{word:?}");
            }
        }
    }

    #[test]
    fn a_holder_that_is_told_late_or_restarts_asks_for_the_view_that_overrules_its_block() {
        for has_restarted in [false, true] {
            let mut node = missed_by_the_scan();
            let old = node.cx.agent.view().clone();
            node.cx.agent.resolved.view = one_of_three(0, 2).cx.agent.view().clone();
            assert_eq!(node.cx.receipt().unwrap().needs_view, ViewVersion(1));
            node.storage.follow(&mut node.cx, 1 << 30, &old, has_restarted);
            assert_eq!(node.cx.receipt().unwrap().needs_view, ViewVersion(2));
        }
    }

    #[test]
    fn the_receipt_for_a_block_that_its_successor_overtook_does_not_settle_it() {
        let mut informed = one_of_three(2, 2);
        let [first, flushed, whole] = [&b"s"[..], b"sam", b"samples!"].map(|it| label(Incarnation(1), it));
        let copy = |label| Message::Put(Item { label, replicated: 0 });
        assert_eq!(put(&mut informed, Incarnation(1), b"s"), Ok(()));
        tell(&mut informed, copy(flushed), b"sam");
        // The whole block waits for a slow read of the first. The successor's is compared in memory, and goes ahead.
        informed.storage.block_index.uncache(KEY);
        tell(&mut informed, copy(whole), b"samples!");
        assert!(informed.storage.block_index.is_being_read(first));
        informed.storage.written(&mut informed.cx, flushed, Ok(()));
        assert_eq!(put(&mut informed, Incarnation(2), b"sam"), Ok(()));
        assert!(informed.storage.block_index.resume_writes(first, Some(&"s".into())).is_empty());
        informed.storage.written(&mut informed.cx, whole, Ok(()));

        let message = reply(&mut informed).unwrap();
        assert!(matches!(message, Message::Stored { label, .. } if label == whole));
        let mut stale = missed_by_the_scan();
        tell(&mut stale, message, b"");
        assert!(!serves(&mut stale, 8));
    }
}
