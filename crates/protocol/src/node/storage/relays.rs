//! The second copies that this node makes on behalf of sources whose homes cannot take them.
//!
//! Such a copy goes unasked once this node has synced its own. The two holders then settle the block between them, so
//! no word has to go round by the source, which may be slow. It only gets the receipt.

use std::collections::BTreeMap;

use retune_compiler::NodeId;

use crate::model::block::Key;
use crate::{Link, Nodes};

/// The source that waits for each block's second receipt, and the nodes that it has named for that, in order. Only
/// blocks that this node holds or has begun to write have an entry.
#[derive(Default)]
pub(super) struct Relays(BTreeMap<Key, (Link, Nodes)>);

impl Relays {
    /// Returns false if that node has been named already.
    pub fn begin(&mut self, key: Key, source: Link, to: NodeId) -> bool {
        let (link, named) = self.0.entry(key).or_insert((source, Nodes::new()));
        let is_new = !named.contains(&to);
        named.extend(is_new.then_some(to));
        *link = source;
        is_new
    }

    pub fn destination(&self, key: Key) -> Option<NodeId> {
        self.0.get(&key)?.1.last().copied()
    }

    /// The source that has asked for a copy on `to`, if one has.
    pub fn asker(&self, key: Key, to: NodeId) -> Option<Link> {
        self.0.get(&key).filter(|(_, named)| named.contains(&to)).map(|&(source, _)| source)
    }

    /// Returns the source that waits for the receipt, if one does.
    pub fn end(&mut self, key: Key) -> Option<Link> {
        self.0.remove(&key).map(|(source, _)| source)
    }

    pub fn forget_before(&mut self, frame: u64) {
        self.0 = self.0.split_off(&Key::Input { frame, source: 0 });
    }
}
