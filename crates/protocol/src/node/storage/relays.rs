//! The second copies that this node makes on behalf of sources whose links cannot carry both.
//!
//! Repair sends such a copy as it would any other. This node then passes the receipt on to the source.

use std::collections::BTreeMap;

use retune_compiler::NodeId;

use crate::Link;
use crate::model::block::Key;

/// The source that waits for each block's second receipt, and the node that is to give it. Only blocks that this node
/// holds or has begun to write have an entry.
#[derive(Default)]
pub(super) struct Relays(BTreeMap<Key, (Link, NodeId)>);

impl Relays {
    /// Returns false if the block is being relayed already.
    pub fn begin(&mut self, key: Key, source: Link, to: NodeId) -> bool {
        self.0.insert(key, (source, to)).is_none()
    }

    pub fn destination(&self, key: Key) -> Option<NodeId> {
        self.0.get(&key).map(|&(_, to)| to)
    }

    /// Returns the source that waits for the receipt, if one does.
    pub fn end(&mut self, key: Key) -> Option<Link> {
        self.0.remove(&key).map(|(source, _)| source)
    }

    pub fn forget_before(&mut self, frame: u64) {
        self.0 = self.0.split_off(&Key::Input { frame, source: 0 });
    }
}
