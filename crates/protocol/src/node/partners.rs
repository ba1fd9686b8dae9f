//! What holders say to each other of their blocks. `repair` decides when to say it.

use retune_compiler::NodeId;

use super::Node;
use crate::block::{Item, Key, Label, Receipt};
use crate::{Link, Message};

impl Node {
    /// A copy that we sent has been stored.
    pub(super) fn stored(&mut self, node: NodeId, label: Label, theirs: Receipt) {
        self.repair.copied(label.key);
        let from = Link::Node(node);
        let settled = self.repair.learn(&mut self.up, &mut self.holdings, from, &[label], theirs);
        if let (false, Some(ours)) = (settled.is_empty(), self.receipt()) {
            self.up.send(from, Message::Settled { label, holders: [ours.holder, theirs.holder] });
        }
        self.stirred.extend(settled);
    }

    pub(super) fn refused(&mut self, node: NodeId, label: Label) {
        self.repair.refused(self.up.now, node, label.key);
    }

    pub(super) fn compare(&mut self, from: Link, items: Vec<Item>, theirs: Receipt) {
        let Some(receipt) = self.receipt() else { return };
        let labels: Vec<Label> =
            items.iter().map(|item| item.label).filter(|&label| self.is_wanted(label)).collect();
        self.stirred.extend(self.repair.learn(&mut self.up, &mut self.holdings, from, &labels, theirs));
        let (mut have, mut lack) = (Vec::new(), Vec::new());
        for label in labels {
            let is_enough = |ours: &Item| !label.supersedes(&ours.label);
            match self.holdings.held.get(&label.key).map(|held| held.item).filter(is_enough) {
                Some(ours) => have.push(ours),
                None if self.holdings.latest(label.key).as_ref().is_some_and(is_enough) => {}
                None => lack.push(label.key),
            }
        }
        self.up.send(from, Message::Compared { have, lack, receipt });
    }

    pub(super) fn compared(&mut self, from: Link, have: Vec<Item>, lack: Vec<Key>, receipt: Receipt) {
        let labels: Vec<Label> = have.iter().map(|item| item.label).collect();
        let settled = self.repair.learn(&mut self.up, &mut self.holdings, from, &labels, receipt);
        // They could not take our word if their roster was behind, and we will now stop asking.
        for item in
            have.iter().filter(|item| item.settled < item.label.len && settled.contains(&item.label.key))
        {
            if let Some(ours) = self.receipt() {
                self.up.send(
                    from,
                    Message::Settled { label: item.label, holders: [ours.holder, receipt.holder] },
                );
            }
        }
        self.stirred.extend(settled);
        self.repair.lacks(self.up.now, receipt.holder.node, &lack);
    }
}
