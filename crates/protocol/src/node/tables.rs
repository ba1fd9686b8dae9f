//! Gets every table version onto this node's disk, from its parent in a binary tree of nodes.
//!
//! Chunks flow down the tree in a pipeline, so no node sends a table more than about twice.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use retune_compiler::NodeId;
use retune_graph::Position;

use super::TableIndex;
use super::holdings::Holdings;
use crate::block::{Hash, Key, Label};
use crate::machine::ms;
use crate::rounds::neighbours;
use crate::uplink::Uplink;
use crate::{Link, Message, Time};

const IN_FLIGHT: usize = 4;
const FETCH_PATIENCE: Duration = ms(2000);
/// With no progress for this long, every other request goes to a node chosen at random.
const PARENT_PATIENCE: Duration = ms(400);

#[derive(Default)]
pub(super) struct Tables {
    /// The versions that are whole on disk.
    pub index: Arc<TableIndex>,
    /// From here on some version in force is missing.
    pub missing_from: Option<Position>,
    missing: Vec<Key>,
    /// With when to ask again.
    asked: BTreeMap<Key, Time>,
    progressed: Time,
}

impl Tables {
    pub fn is_idle(&self) -> bool {
        self.missing.is_empty()
    }

    pub fn hashes(&self) -> Vec<Hash> {
        self.index.chunks.keys().copied().collect()
    }

    /// Call when the view's tables or the chunks on disk have changed.
    pub fn take_stock(&mut self, up: &Uplink, holdings: &Holdings) {
        let count = up.outlook.run.as_ref().map_or(0, |run| run.graph.tables.len());
        let mut index = TableIndex { versions: vec![Vec::new(); count], chunks: BTreeMap::new() };
        let was_missing = std::mem::take(&mut self.missing).len();
        self.missing_from = None;
        for entry in up.view().tables.iter().filter(|entry| !entry.expired && entry.table < count) {
            let keys = (0..entry.chunks()).map(|chunk| Key::Table { hash: entry.hash, chunk });
            let labels: Option<Vec<Label>> =
                keys.clone().map(|key| holdings.held.get(&key).map(|held| held.item.label)).collect();
            let is_first = !up.view().tables.iter().any(|old| {
                old.table == entry.table && !old.expired && old.from.is_some() && old.from < entry.from
            });
            match (labels, entry.from) {
                (Some(labels), from) => {
                    index.versions[entry.table].push((from.unwrap_or(Position(u64::MAX)), entry.hash));
                    index.chunks.insert(entry.hash, labels);
                }
                (None, from) => {
                    self.missing.extend(keys.filter(|key| !holdings.held.contains_key(key)));
                    let from = from.map(|from| if is_first { Position(0) } else { from });
                    self.missing_from = self.missing_from.into_iter().chain(from).min();
                }
            }
        }
        index.versions.iter_mut().for_each(|versions| versions.sort_by_key(|&(from, _)| from));
        if *self.index != index {
            self.index = Arc::new(index);
        }
        if self.missing.len() != was_missing {
            self.progressed = up.now;
        }
        self.asked.retain(|key, _| self.missing.contains(key));
    }

    pub fn not_there_yet(&mut self, key: Key) {
        self.asked.remove(&key);
    }

    pub fn fetch(&mut self, up: &mut Uplink, holdings: &Holdings) {
        let (Some(run), Some(me), false) = (up.view().run_id(), up.me, self.missing.is_empty()) else {
            return;
        };
        let roster = up.view().roster.clone();
        // The first two serving nodes are the ones that clients upload to.
        let parent = roster
            .serving()
            .position(|node| node == me)
            .and_then(|place| roster.serving().nth(place.checked_sub(2)? / 2));
        let is_stalled = up.now >= self.progressed + PARENT_PATIENCE;
        // An update that has its position is on two nodes, so no client will bring it here any more.
        let is_uploaded = self.missing_from.is_some_and(|from| from > Position(0));
        for &key in self.missing.iter().filter(|&&key| holdings.latest(key).is_none()).take(IN_FLIGHT) {
            let is_overdue = self.asked.get(&key).map(|&again| up.now >= again);
            let trusts_parent = is_overdue.is_none() && (!is_stalled || up.dice.roll().is_multiple_of(2));
            // Picking walks the whole roster, so it is done only for a request that will be made.
            let may_pick = is_overdue != Some(false) && (parent.is_some() || is_stalled || is_uploaded);
            let from = parent.filter(|&parent| trusts_parent && !up.peers.is_silent(parent));
            let from = from.or_else(|| may_pick.then(|| anyone(up)).flatten());
            if let (Some(node), None | Some(true)) = (from, is_overdue) {
                self.asked.insert(key, up.now + FETCH_PATIENCE);
                up.send(Link::Node(node), Message::Fetch { run, key });
                up.watch(node);
            }
        }
    }
}

/// In a large cluster it is nearly always a neighbour, since any other would cost a link for good.
fn anyone(up: &mut Uplink) -> Option<NodeId> {
    let mut nodes = neighbours(up);
    nodes.retain(|&node| !up.peers.is_silent(node));
    if nodes.is_empty() || up.dice.roll().is_multiple_of(32) {
        nodes = up
            .view()
            .roster
            .alive()
            .filter(|&node| Some(node) != up.me && !up.peers.is_silent(node))
            .collect();
    }
    up.dice.pick(nodes.into_iter())
}
