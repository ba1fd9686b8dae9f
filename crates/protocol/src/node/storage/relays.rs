//! The second copies that this node makes on behalf of sources whose links cannot carry both.
//!
//! Repair sends such a copy as it would any other. This node then passes the receipt on to the source.

use std::collections::BTreeMap;

use crate::Link;
use crate::model::block::Key;

/// The source that waits for each block's second receipt. Only blocks that this node holds have an entry.
#[derive(Default)]
pub(super) struct Relays(BTreeMap<Key, Link>);

impl Relays {
    /// Returns false if the block is being relayed already.
    pub fn begin(&mut self, key: Key, source: Link) -> bool {
        self.0.insert(key, source).is_none()
    }

    /// Returns the source that waits for the receipt, if one does.
    pub fn end(&mut self, key: Key) -> Option<Link> {
        self.0.remove(&key)
    }

    pub fn forget_before(&mut self, frame: u64) {
        self.0 = self.0.split_off(&Key::Input { frame, source: 0 });
    }
}
