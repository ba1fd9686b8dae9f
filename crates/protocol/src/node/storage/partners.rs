//! What holders say to each other of their blocks. `repair` and `excess_replicas` decide when to say it.
//!
//! A holder's word counts only under the roster that it was given under. So both sides of an exchange count the same
//! nodes as lost, and nothing that was said before a copy was freed can be believed after the next loss.

use retune_compiler::NodeId;

use super::Storage;
use super::excess_replicas::Request;
use super::relays::Uptake;
use crate::model::block::{Holder, Item, Key, Label, Receipt, Refusal};
use crate::model::frames::block_name;
use crate::node::Context;
use crate::wire::message::Release;
use crate::{Link, Message, Secret, SignedReceipt};

impl Storage {
    /// Whether to take the word of whoever signed `receipt`.
    fn believes(&mut self, cx: &mut Context, from: Link, receipt: Receipt) -> bool {
        cx.agent.need_view(from, receipt.needs_view);
        cx.agent.hear_of_ending(from, receipt.ending);
        let roster = &cx.agent.view().roster;
        cx.receipt().is_some()
            && receipt.needs_view <= cx.agent.view().version()
            && receipt.roster == roster.changed
            && roster.vouches_for(receipt.holder)
            && Some(receipt.holder.node) != cx.agent.me
    }

    /// Takes in that `holder` has `label`. Returns whether this settles our block.
    fn learn(&mut self, cx: &Context, label: Label, holder: Holder) -> bool {
        let Some(held) = self.block_index.covered_by(label) else { return false };
        // Either there are three copies, or our partner has freed its own.
        if held.live_partner(&cx.agent).is_some_and(|partner| partner != holder.node) {
            self.excess_replicas.check(cx.agent.now, label.key);
        }
        self.excess_replicas.heard(cx.agent.now, label.key, holder.node, true);
        let settles = !self.keeper.is_leaving(label, holder.node)
            && self.repair.learn(&cx.agent, &mut self.block_index, label, holder);
        self.dirty.extend(settles.then_some(label.key));
        settles
    }

    /// Another holder offers us a copy.
    pub(super) fn copy_offered(
        &mut self,
        cx: &mut Context,
        room: usize,
        from: Link,
        item: Item,
        is_calm: bool,
        is_move: bool,
    ) {
        match self.admit(cx, room, item, 0, true) {
            Ok(()) if is_calm => self.calm_offers.add(from, item.label, is_move),
            Ok(()) => self.queue_copy(cx, from, item.label),
            Err(why) => cx.agent.send(from, Message::Refused { label: item.label, why }),
        }
        self.queue_calm_copies(cx);
    }

    pub(super) fn queue_calm_copies(&mut self, cx: &mut Context) {
        while let Some((from, label)) = self.calm_offers.take(cx.agent.now, cx.load.link().rate()) {
            self.queue_copy(cx, from, label);
        }
    }

    fn queue_copy(&mut self, cx: &mut Context, from: Link, label: Label) {
        if !self.grant_queue.offer(from, label) {
            cx.agent.send(from, Message::Refused { label, why: Refusal::NotNow });
        }
    }

    /// A copy that we sent has been stored.
    pub(super) fn stored(&mut self, cx: &mut Context, node: NodeId, label: Label, receipt: SignedReceipt) {
        self.repair.sender.answered(cx.agent.now, node, label);
        let (from, theirs) = (Link::Node(node), receipt.receipt);
        if !self.end_relay(cx, node, label, receipt)
            && self.believes(cx, from, theirs)
            && self.learn(cx, label, theirs.holder)
            && let Some(ours) = cx.receipt()
        {
            cx.agent.send(from, Message::Replicated { label, holders: [ours.holder, theirs.holder] });
        }
    }

    pub(super) fn refused(&mut self, cx: &mut Context, node: NodeId, label: Label) {
        self.repair.sender.answered(cx.agent.now, node, label);
        self.repair.refused(cx.agent.now, node, label.key);
        if self.relays.destination(label).is_some() {
            self.give_up_relay(cx, label.key, node);
        }
    }

    /// A source may have only its own blocks relayed, once to each of their runners, and only while they lack a second copy.
    pub(super) fn relay(&mut self, cx: &mut Context, from: Link, label: Label, secret: Secret, to: NodeId) {
        let Key::Input { frame, .. } = label.key else { return };
        // If we have refused the block, its source knows, and asks again when it sends that again.
        let Some(item) = self.block_index.latest(label.key).filter(|item| item.label == label) else {
            return;
        };
        let may_relay = item.replicated < label.len
            && self.is_opener(cx, label, secret)
            && Some(to) != cx.agent.me
            && cx.agent.resolved.runners(frame).contains(&to);
        match may_relay.then(|| self.relays.begin(label, from, to)) {
            Some(Uptake::New) if self.block_index.holds(label) => self.send_relay(label),
            Some(Uptake::New | Uptake::UnderWay) => {}
            Some(Uptake::Spent) | None => cx.agent.send(from, Message::Relayed { label, receipt: Err(to) }),
        }
    }

    /// Passes a block that is synced on, if its source has asked for that.
    pub(super) fn send_relay(&mut self, label: Label) {
        if let Some(to) = self.relays.destination(label) {
            self.repair.sender.queue_relay(label.key, to);
        }
    }

    /// `node` has stored a copy that we sent. Returns whether that was a relay of this very block, which is then settled.
    fn end_relay(&mut self, cx: &mut Context, node: NodeId, label: Label, theirs: SignedReceipt) -> bool {
        let Some(source) = self.relays.end(label) else { return false };
        cx.agent.send(source, Message::Relayed { label, receipt: Ok(theirs) });
        let Some(ours) = cx.receipt().filter(|_| self.block_index.holds(label)) else { return false };
        let receipts = [self.receipt_key.sign(label, ours), theirs];
        cx.agent.send(Link::Node(node), Message::Acknowledged { label, receipts });
        self.acknowledged(cx, Link::Node(node), label, receipts);
        true
    }

    /// The source then offers the block itself.
    pub(super) fn give_up_relay(&mut self, cx: &mut Context, key: Key, to: NodeId) {
        if let Some((label, source)) = self.relays.give_up(key, to) {
            cx.agent.send(source, Message::Relayed { label, receipt: Err(to) });
        }
    }

    pub(super) fn compare(&mut self, cx: &mut Context, from: Link, items: Vec<Item>, theirs: Receipt) {
        let Some(receipt) = cx.receipt() else { return };
        let is_believed = self.believes(cx, from, theirs);
        let (mut have, mut lack) = (Vec::new(), Vec::new());
        // Under another roster, the answer serves only to tell of ours.
        for Item { label, .. } in items.into_iter().filter(|_| theirs.roster == receipt.roster) {
            if !self.is_wanted(cx, label) {
                continue;
            }
            if is_believed {
                self.learn(cx, label, theirs.holder);
            }
            let is_enough = |ours: &Item| !label.supersedes(&ours.label);
            match self.block_index.held.get(&label.key).map(|held| held.item).filter(is_enough) {
                Some(ours) => have.push(ours),
                None if self.block_index.latest(label.key).as_ref().is_some_and(is_enough) => {}
                None => lack.push(label.key),
            }
        }
        self.dirty.extend(lack.iter().filter(|&&key| self.sightings.note(key, theirs.holder.node)));
        cx.agent.send(from, Message::Compared { have, lack, receipt });
    }

    pub(super) fn compared(
        &mut self,
        cx: &mut Context,
        from: Link,
        have: Vec<Item>,
        lack: Vec<Key>,
        receipt: Receipt,
    ) {
        let Some(ours) = cx.receipt().filter(|_| self.believes(cx, from, receipt)) else { return };
        for Item { label, replicated } in have {
            // They may be out of service, and then do not settle a block by themselves.
            if self.learn(cx, label, receipt.holder) && replicated < label.len {
                cx.agent.send(from, Message::Replicated { label, holders: [ours.holder, receipt.holder] });
            }
        }
        for &key in &lack {
            self.excess_replicas.heard(cx.agent.now, key, receipt.holder.node, false);
        }
        self.repair.lacks(cx.agent.now, &mut self.block_index, receipt.holder.node, &lack);
    }

    /// Another holder wants to free its copy, if we keep ours.
    pub(super) fn asked_to_keep(&mut self, cx: &mut Context, from: Link, release: Release) {
        let Some(receipt) = cx.receipt().filter(|_| self.believes(cx, from, release.receipt)) else { return };
        let Some(&held) = self.block_index.held.get(&release.label.key) else { return };
        let (item, label) = (held.item, held.item.label);
        let is_enough =
            label == release.label || (label.run == release.label.run && label.supersedes(&release.label));
        if is_enough && self.may_keep(cx, item) && self.keeper.take(cx.agent.now, from, release, label) {
            self.block_index.read(label);
            if held.live_partner(&cx.agent) != Some(release.partner)
                && cx.agent.view().roster.serves(release.partner)
            {
                cx.agent.send(Link::Node(release.partner), Message::Compare { items: vec![item], receipt });
            }
        }
    }

    /// Whether another node may rely on our copy in place of its own.
    fn may_keep(&self, cx: &Context, Item { label, replicated }: Item) -> bool {
        let (view, Some(run)) = (cx.agent.view(), &cx.agent.resolved.run) else { return false };
        let Key::Input { frame, source } = label.key else { return false };
        let Some(entry) = view.sources.get(source) else { return false };
        let known = entry.acknowledged.max(run.graph.input_before(entry.input, view.marks.ingested));
        // We are scanned only by an incarnation that our view has, and an inventory poll looks only beyond what is known.
        replicated == label.len
            && entry.is_decided()
            && block_name(&run.graph, entry, frame, label.len).tokens.end <= known
            && cx.agent.me.is_some_and(|me| view.roster.serves(me))
            && !self.excess_replicas.is_releasing(label.key)
    }

    pub(super) fn agree_to_releases(&mut self, cx: &mut Context, receipt: Receipt) {
        let mut keeper = std::mem::take(&mut self.keeper);
        let ready = keeper.take_ready(cx.agent.now, |request| {
            self.block_index.held.get(&request.label.key).is_some_and(|held| {
                held.item.label == request.label
                    && held.live_partner(&cx.agent) == Some(request.release.partner)
                    && self.may_keep(cx, held.item)
            })
        });
        self.keeper = keeper;
        for Request { from, release, label, .. } in ready {
            cx.agent.send(from, Message::Kept { id: release.id, key: label.key, receipt });
        }
    }

    pub(super) fn kept(&mut self, cx: &mut Context, id: u64, key: Key, theirs: Receipt) {
        let keeper = theirs.holder.node;
        if self.believes(cx, Link::Node(keeper), theirs)
            && let Some(label) = self.excess_replicas.agreed(cx.agent.now, key, id, keeper)
        {
            self.block_index.free(label);
            self.dirty.insert(key);
        }
    }
}
