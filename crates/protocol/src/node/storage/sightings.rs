//! Where the blocks lie that this node should hold, and lacks.
//!
//! A block that its holders had no room for, or that was placed by an old view, lies where no reader looks. But repair
//! has its node compare it with the holders again and again. So they know where it is, and can point readers to it.
//! A holder that was merely late learns the same from the source's receipts.

use std::collections::BTreeMap;

use retune_compiler::NodeId;

use crate::Nodes;
use crate::model::block::Key;

/// Beyond this the newest frames are forgotten. They are read last, and are told of again before then.
const MAX_BLOCKS: usize = 4096;
/// Beyond this a block's oldest sighting is forgotten.
const MAX_NODES: usize = 3;

#[derive(Default)]
pub(super) struct Sightings(BTreeMap<Key, Nodes>);

impl Sightings {
    /// Returns whether it is news that `node` has the block.
    pub fn note(&mut self, key: Key, node: NodeId) -> bool {
        let nodes = self.0.entry(key).or_default();
        if nodes.contains(&node) {
            return false;
        }
        nodes.truncate(MAX_NODES - 1);
        nodes.insert(0, node);
        self.0.len() <= MAX_BLOCKS || self.0.pop_last().is_some_and(|(newest, _)| newest != key)
    }

    pub fn of(&self, key: Key) -> &[NodeId] {
        self.0.get(&key).map_or(&[], |nodes| nodes)
    }

    pub fn forget_before(&mut self, frame: u64) {
        self.0 = self.0.split_off(&Key::Input { frame, source: 0 });
    }
}
