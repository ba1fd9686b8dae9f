//! What one node has of a source's blocks, and has not yet answered for.

use std::collections::BTreeMap;
use std::time::Duration;

use retune_compiler::NodeId;

use crate::Time;
use crate::block::Label;

/// What one node may have of ours without a receipt, if that is more than [`LEAST_BLOCKS`].
const NODE_BYTES: usize = 16 << 20;
const LEAST_BLOCKS: usize = 3;

#[derive(Default)]
pub(super) struct Load {
    /// They count until the node answers, even if others answered first.
    pub pending: BTreeMap<Label, Pending>,
    pub shunned_until: Time,
}

#[derive(Clone, Copy)]
pub(super) struct Pending {
    pub since: Time,
    pub way: Way,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Way {
    Direct,
    /// Through another holder, which has yet to sign for its own copy. So far any delay is that one's fault.
    Behind(NodeId),
    /// The same, once it has signed.
    Through(NodeId),
}

impl Pending {
    pub fn forwarder(&self) -> Option<NodeId> {
        match self.way {
            Way::Direct => None,
            Way::Behind(node) | Way::Through(node) => Some(node),
        }
    }
}

impl Load {
    pub fn is_late(&self, now: Time, patience: Duration) -> bool {
        self.pending.values().any(|it| now >= it.since + patience && !matches!(it.way, Way::Behind(_)))
    }

    pub fn is_full(&self) -> bool {
        self.pending.len() >= LEAST_BLOCKS
            && self.pending.keys().map(|label| label.len).sum::<usize>() >= NODE_BYTES
    }
}
