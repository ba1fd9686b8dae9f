//! Passes a source's block on to its second holder, and that one's receipt back.
//!
//! To both of them this is only a longer way through the network. The second holder judges the block as if the
//! source had sent it, and the source still counts the receipts, so no promise rests on anything here.

use std::collections::BTreeMap;

use bytes::Bytes;
use retune_compiler::NodeId;

use crate::block::{Item, Key, Label, Receipt};
use crate::uplink::Uplink;
use crate::{Footprint, Link, Message};

#[derive(Default)]
pub(super) struct Forwards {
    footprint: Footprint,
    /// With the source's link, and the length of the body.
    unanswered: BTreeMap<(NodeId, Key), (Label, Link, usize)>,
    bytes: usize,
}

impl Forwards {
    pub fn new(footprint: Footprint) -> Forwards {
        Forwards { footprint, ..Forwards::default() }
    }

    pub fn is_idle(&self) -> bool {
        self.unanswered.is_empty()
    }

    /// Blocks wait in memory for as long as `to` does not read, so beyond `most_bytes` the source must send its own.
    pub fn send(
        &mut self,
        up: &mut Uplink,
        from: Link,
        to: NodeId,
        label: Label,
        bytes: Bytes,
        most_bytes: usize,
    ) {
        let can_reach = up.me != Some(to) && up.view().roster.is_alive(to) && !up.peers.is_lost(to);
        if !can_reach || self.bytes >= most_bytes || self.unanswered.contains_key(&(to, label.key)) {
            return up.send(from, Message::Forwarded { label, to, receipt: None });
        }
        let size = self.footprint.in_memory(bytes.len());
        self.bytes += size;
        self.unanswered.insert((to, label.key), (label, from, size));
        up.send_with(Link::Node(to), Message::Put(Item { label, settled: 0 }), bytes);
    }

    /// Returns whether a source was waiting for this answer. All but a receipt for the very block is passed on as
    /// none, and the source then asks for itself.
    pub fn answered(&mut self, up: &mut Uplink, to: NodeId, theirs: Label, receipt: Option<Receipt>) -> bool {
        let Some((label, from, len)) = self.unanswered.remove(&(to, theirs.key)) else { return false };
        self.bytes -= len;
        up.send(from, Message::Forwarded { label, to, receipt: receipt.filter(|_| theirs == label) });
        true
    }

    pub fn lost(&mut self, up: &mut Uplink, node: NodeId) {
        let theirs = self.unanswered.iter().filter(|((to, _), _)| *to == node);
        for label in theirs.map(|(_, &(label, ..))| label).collect::<Vec<_>>() {
            self.answered(up, node, label, None);
        }
    }

    /// A link that has died without a word must be found out, or its blocks would take up room for ever.
    pub fn watch(&self, up: &mut Uplink) {
        self.unanswered.keys().for_each(|&(to, _)| up.watch(to));
    }
}
