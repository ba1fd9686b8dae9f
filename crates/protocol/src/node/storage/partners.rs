//! What holders say to each other of their blocks. `repair` and `excess_replicas` decide when to say it.
//!
//! A holder's word counts only under the roster that it was given under. So both sides of an exchange count the same
//! nodes as lost, and nothing that was said before a copy was freed can be believed after the next loss.

use retune_compiler::NodeId;

use super::excess_replicas::Request;
use crate::model::block::{Holder, Item, Key, Label, Receipt};
use crate::model::frames::block_name;
use crate::node::Node;
use crate::wire::message::Release;
use crate::{Link, Message};

impl Node {
    /// Whether to take the word of whoever signed `receipt`.
    fn believes(&mut self, from: Link, receipt: Receipt) -> bool {
        self.agent.need_view(from, receipt.roster);
        let roster = &self.agent.view().roster;
        self.receipt().is_some()
            && receipt.roster == roster.changed
            && roster.vouches_for(receipt.holder)
            && Some(receipt.holder.node) != self.agent.me
    }

    /// Takes in that `holder` has `label`. Returns whether this settles our block.
    fn learn(&mut self, label: Label, holder: Holder) -> bool {
        let Some(held) = self.block_index.covered_by(label) else { return false };
        // Either there are three copies, or our partner has freed its own.
        if held.live_partner(&self.agent).is_some_and(|partner| partner != holder.node) {
            self.excess_replicas.check(self.agent.now, label.key);
        }
        self.excess_replicas.heard(self.agent.now, label.key, holder.node, true);
        let settles = !self.keeper.is_leaving(label, holder.node)
            && self.repair.learn(&self.agent, &mut self.block_index, label, holder);
        self.dirty.extend(settles.then_some(label.key));
        settles
    }

    /// A copy that we sent has been stored.
    pub(in crate::node) fn stored(&mut self, node: NodeId, label: Label, theirs: Receipt) {
        self.repair.copied(label.key);
        let from = Link::Node(node);
        if self.believes(from, theirs)
            && self.learn(label, theirs.holder)
            && let Some(ours) = self.receipt()
        {
            self.agent.send(from, Message::Replicated { label, holders: [ours.holder, theirs.holder] });
        }
    }

    pub(in crate::node) fn refused(&mut self, node: NodeId, label: Label) {
        self.repair.refused(self.agent.now, node, label.key);
    }

    pub(in crate::node) fn compare(&mut self, from: Link, items: Vec<Item>, theirs: Receipt) {
        let Some(receipt) = self.receipt() else { return };
        let is_believed = self.believes(from, theirs);
        let (mut have, mut lack) = (Vec::new(), Vec::new());
        // Under another roster, the answer serves only to tell of ours.
        for Item { label, .. } in items.into_iter().filter(|_| theirs.roster == receipt.roster) {
            if !self.is_wanted(label) {
                continue;
            }
            if is_believed {
                self.learn(label, theirs.holder);
            }
            let is_enough = |ours: &Item| !label.supersedes(&ours.label);
            match self.block_index.held.get(&label.key).map(|held| held.item).filter(is_enough) {
                Some(ours) => have.push(ours),
                None if self.block_index.latest(label.key).as_ref().is_some_and(is_enough) => {}
                None => lack.push(label.key),
            }
        }
        self.agent.send(from, Message::Compared { have, lack, receipt });
    }

    pub(in crate::node) fn compared(
        &mut self,
        from: Link,
        have: Vec<Item>,
        lack: Vec<Key>,
        receipt: Receipt,
    ) {
        let Some(ours) = self.receipt().filter(|_| self.believes(from, receipt)) else { return };
        for Item { label, replicated } in have {
            // They may be out of service, and then do not settle a block by themselves.
            if self.learn(label, receipt.holder) && replicated < label.len {
                self.agent.send(from, Message::Replicated { label, holders: [ours.holder, receipt.holder] });
            }
        }
        for &key in &lack {
            self.excess_replicas.heard(self.agent.now, key, receipt.holder.node, false);
        }
        self.repair.lacks(self.agent.now, &mut self.block_index, receipt.holder.node, &lack);
    }

    /// Another holder wants to free its copy, if we keep ours.
    pub(in crate::node) fn asked_to_keep(&mut self, from: Link, release: Release) {
        let Some(receipt) = self.receipt().filter(|_| self.believes(from, release.receipt)) else { return };
        let Some(&held) = self.block_index.held.get(&release.label.key) else { return };
        let (item, label) = (held.item, held.item.label);
        let is_enough =
            label == release.label || (label.run == release.label.run && label.supersedes(&release.label));
        if is_enough && self.may_keep(item) && self.keeper.take(self.agent.now, from, release, label) {
            self.block_index.read(label);
            if held.live_partner(&self.agent) != Some(release.partner)
                && self.agent.view().roster.serves(release.partner)
            {
                self.agent.send(Link::Node(release.partner), Message::Compare { items: vec![item], receipt });
            }
        }
    }

    /// Whether another node may rely on our copy in place of its own.
    fn may_keep(&self, Item { label, replicated }: Item) -> bool {
        let (view, Some(run)) = (self.agent.view(), &self.agent.resolved.run) else { return false };
        let Key::Input { frame, source } = label.key else { return false };
        let Some(entry) = view.sources.get(source) else { return false };
        let known = entry.acknowledged.max(run.graph.input_before(entry.input, view.marks.ingested));
        // We are scanned only by an incarnation that our view has, and an inventory poll looks only beyond what is known.
        replicated == label.len
            && entry.is_decided()
            && block_name(&run.graph, entry, frame, label.len).tokens.end <= known
            && self.agent.me.is_some_and(|me| view.roster.serves(me))
            && !self.excess_replicas.is_releasing(label.key)
    }

    pub(in crate::node) fn agree_to_releases(&mut self, receipt: Receipt) {
        let mut keeper = std::mem::take(&mut self.keeper);
        let ready = keeper.take_ready(self.agent.now, |request| {
            self.block_index.held.get(&request.label.key).is_some_and(|held| {
                held.item.label == request.label
                    && held.live_partner(&self.agent) == Some(request.release.partner)
                    && self.may_keep(held.item)
            })
        });
        self.keeper = keeper;
        for Request { from, release, label, .. } in ready {
            self.agent.send(from, Message::Kept { id: release.id, key: label.key, receipt });
        }
    }

    pub(in crate::node) fn kept(&mut self, id: u64, key: Key, theirs: Receipt) {
        let keeper = theirs.holder.node;
        if self.believes(Link::Node(keeper), theirs)
            && let Some(label) = self.excess_replicas.agreed(self.agent.now, key, id, keeper)
        {
            self.block_index.free(label);
            self.dirty.insert(key);
        }
    }
}
