//! How much the source may still send to each node without an offer. See [`Message::Credit`](crate::Message::Credit).

use std::collections::BTreeMap;

use retune_buffer::PAGE;
use retune_compiler::NodeId;

#[derive(Default)]
pub(super) struct Credit(BTreeMap<NodeId, Account>);

#[derive(Default)]
struct Account {
    limit: usize,
    /// The frames and lengths of the blocks that the node has yet to answer. They count even if a spare has made them
    /// needless, or a paused node would be sent block after block.
    unanswered: Vec<(u64, usize)>,
}

/// Tiny blocks gain little from going unasked, and a long list would be slow to search.
const MAX_UNANSWERED: usize = 128;

impl Credit {
    pub fn set(&mut self, node: NodeId, bytes: usize) {
        self.0.entry(node).or_default().limit = bytes;
    }

    /// Returns whether the block may be sent, and if so charges for it.
    pub fn spend(&mut self, node: NodeId, frame: u64, len: usize) -> bool {
        let Some(Account { limit, unanswered }) = self.0.get_mut(&node) else { return false };
        let bytes: usize = unanswered.iter().map(|&(_, len)| len).chain([len]).map(|len| len.max(PAGE)).sum();
        let is_covered = bytes <= *limit && unanswered.len() < MAX_UNANSWERED;
        unanswered.extend(is_covered.then_some((frame, len)));
        is_covered
    }

    /// The node has stored or refused a block of the frame.
    pub fn answered(&mut self, node: NodeId, frame: u64) {
        self.0.entry(node).and_modify(|account| account.unanswered.retain(|&(it, _)| it != frame));
    }

    pub fn lost(&mut self, node: NodeId) {
        self.0.remove(&node);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_answer_renews_credit() {
        let (mut credit, node) = (Credit::default(), NodeId(0));
        assert!(!credit.spend(node, 0, 10_000));
        credit.set(node, 25_000);
        assert_eq!([1, 2, 3].map(|frame| credit.spend(node, frame, 10_000)), [true, true, false]);
        credit.answered(node, 1);
        assert_eq!([4, 5].map(|frame| credit.spend(node, frame, 10_000)), [true, false]);
        credit.lost(node);
        assert!(!credit.spend(node, 6, 1));
    }
}
