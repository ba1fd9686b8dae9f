//! The second copies that this node makes on behalf of sources whose homes cannot take them.
//!
//! Such a copy goes unasked once this node has synced its own. The two holders then settle the block between them, so
//! no word has to go round by the source, which may be slow. It only gets the receipt.

use std::collections::BTreeMap;

use retune_compiler::NodeId;

use super::Storage;
use crate::model::block::{Key, Label};
use crate::node::Context;
use crate::{Link, Message, Nodes, Secret, SignedReceipt};

/// The source that waits for each block's second receipt, and the nodes that it has named for that, in order. Only
/// blocks that this node holds or has begun to write have an entry.
#[derive(Default)]
pub(super) struct Relays(BTreeMap<Key, (Link, Nodes)>);

impl Relays {
    /// Returns false if that node has been named already.
    fn begin(&mut self, key: Key, source: Link, to: NodeId) -> bool {
        let (link, named) = self.0.entry(key).or_insert((source, Nodes::new()));
        let is_new = !named.contains(&to);
        named.extend(is_new.then_some(to));
        *link = source;
        is_new
    }

    pub fn forget_before(&mut self, frame: u64) {
        self.0 = self.0.split_off(&Key::Input { frame, source: 0 });
    }
}

impl Storage {
    /// A source may have only its own blocks relayed, once to each of their runners, and only while they lack a second copy.
    pub(super) fn relay(&mut self, cx: &Context, from: Link, label: Label, secret: Secret, to: NodeId) {
        let Key::Input { frame, .. } = label.key else { return };
        let item = self.block_index.latest(label.key);
        if item.is_some_and(|item| item.label == label && item.replicated < label.len)
            && self.is_opener(cx, label, secret)
            && Some(to) != cx.agent.me
            && cx.agent.resolved.runners(frame).contains(&to)
            && self.relays.begin(label.key, from, to)
            && self.block_index.holds(label)
        {
            self.send_relay(label.key);
        }
    }

    /// Passes a block that is synced on, if its source has asked for that.
    pub(super) fn send_relay(&mut self, key: Key) {
        if let Some(&to) = self.relays.0.get(&key).and_then(|(_, named)| named.last()) {
            self.repair.sender.queue_relay(key, to);
        }
    }

    /// `node` has stored a copy that we sent. Returns whether that was a relay of this very block, which is then settled.
    pub(super) fn end_relay(
        &mut self,
        cx: &mut Context,
        node: NodeId,
        label: Label,
        theirs: SignedReceipt,
    ) -> bool {
        let Some((source, _)) = self.relays.0.remove(&label.key) else { return false };
        cx.agent.send(source, Message::Relayed { label, receipt: Ok(theirs) });
        let Some(ours) = cx.receipt().filter(|_| self.block_index.holds(label)) else { return false };
        let receipts = [self.receipt_key.sign(label, ours), theirs];
        cx.agent.send(Link::Node(node), Message::Acknowledged { label, receipts });
        self.acknowledged(cx, Link::Node(node), label, receipts);
        true
    }

    /// The source then offers the block itself.
    pub(super) fn relay_refused(&self, cx: &mut Context, node: NodeId, label: Label) {
        if let Some(&(source, _)) = self.relays.0.get(&label.key).filter(|(_, named)| named.contains(&node)) {
            cx.agent.send(source, Message::Relayed { label, receipt: Err(node) });
        }
    }
}
