//! Gets every table version onto this node's disk, from its parents in two binary trees of nodes, as in SplitStream.
//!
//! Even chunks flow down one tree in a pipeline, and odd chunks down the other. The inner nodes of each are the leaves of
//! the other, so no node sends more than it receives. A client uploads all chunks to both roots. Each takes the other for
//! its parent, for the chunks that the client has passed it over for.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use retune_compiler::{Compiled, NodeId, Task};
use retune_graph::Position;

use crate::agent::Agent;
use crate::agent::keep_alive::neighbours;
use crate::machine::ms;
use crate::model::block::{Hash, Key, Label};
use crate::node::TableIndex;
use crate::node::storage::{BlockIndex, Storage};
use crate::settings::FETCHES_IN_FLIGHT;
use crate::{Link, Message, Time};

const ROOTS: usize = 2;
const FETCH_TIMEOUT: Duration = ms(2000);
/// With no progress for this long, every other request goes to a node chosen at random.
const PARENT_TIMEOUT: Duration = ms(400);
/// A chunk stays in memory for this long, so that children get it without a read from disk.
const WARM_TIME: Duration = ms(200);

#[derive(Default)]
pub(super) struct Tables {
    /// The versions that are whole on disk.
    pub index: Arc<TableIndex>,
    /// From here on some version in force is missing.
    pub missing_from: Option<Position>,
    /// In the order in which to fetch them. See [`urgency`].
    missing: Vec<Key>,
    /// Those of the missing chunks that come before one that is here.
    skipped: BTreeSet<Key>,
    /// With whom we asked, and when to ask again.
    asked: BTreeMap<Key, (NodeId, Time)>,
    progressed: Time,
    /// When a version was last announced, or a chunk came that we had not asked for.
    uploaded: Time,
    /// The chunks that may be in memory, and until when.
    warm: BTreeMap<Key, Time>,
}

impl TableIndex {
    /// Whether none of a task's firings comes before the first version that is listed. One that the floor has passed
    /// may need a version that has expired, and would be given a later one in its place.
    pub(super) fn reaches_back_to(&self, plan: &Compiled, task: &Task) -> bool {
        let (graph, stages) = (&plan.graph, &plan.plan.pieces[task.id.piece].stages);
        let mut working = stages.iter().zip(&task.firings).filter(|(_, firings)| !firings.is_empty());
        task.table_positions.is_none()
            || working.all(|(&stage, firings)| {
                graph[stage].tables.iter().all(|table| {
                    let first = self.versions(*table).first();
                    first.is_some_and(|&(from, _)| graph.first_firing_from(stage, from) <= firings.start)
                })
            })
    }
}

impl Tables {
    pub fn is_idle(&self) -> bool {
        self.missing.is_empty() && self.warm.is_empty()
    }

    /// Call when a chunk has been written or read.
    pub fn keep_warm(&mut self, now: Time, key: Key) {
        self.warm.insert(key, now + WARM_TIME);
    }

    pub fn cool(&mut self, now: Time, storage: &mut Storage) {
        self.warm.extract_if(.., |_, until| now >= *until).for_each(|(key, _)| storage.uncache(key));
    }

    pub fn hashes(&self) -> Vec<Hash> {
        self.index.chunks.keys().copied().collect()
    }

    /// Call when the view's tables or the chunks on disk have changed.
    pub fn take_stock(&mut self, agent: &Agent, block_index: &BlockIndex) {
        let mut index = TableIndex::default();
        let was_missing = std::mem::take(&mut self.missing);
        self.skipped.clear();
        self.missing_from = None;
        let (entries, mut missing) = (agent.view().tables.iter().enumerate(), Vec::new());
        for (place, entry) in entries.filter(|(_, entry)| !entry.expired && agent.resolved.run.is_some()) {
            let keys = (0..entry.chunks()).map(|chunk| Key::Table { hash: entry.hash, chunk });
            let labels: Option<Vec<Label>> =
                keys.clone().map(|key| block_index.held.get(&key).map(|held| held.item.label)).collect();
            let is_first = !agent.view().tables.iter().any(|old| {
                old.table == entry.table && !old.expired && old.from.is_some() && old.from < entry.from
            });
            match (labels, entry.from) {
                (Some(labels), from) => {
                    index
                        .versions
                        .entry(retune_graph::TableId(entry.table))
                        .or_default()
                        .push((from.unwrap_or(Position(u64::MAX)), entry.hash));
                    index.chunks.insert(entry.hash, labels);
                }
                (None, from) => {
                    let is_missing = |key: &Key| !block_index.held.contains_key(key);
                    self.skipped.extend(keys.clone().rev().skip_while(is_missing).filter(is_missing));
                    let ranked = keys.filter(is_missing).enumerate();
                    missing.extend(ranked.map(|(rank, key)| (urgency(from, place, rank), key)));
                    let from = from.map(|from| if is_first { Position(0) } else { from });
                    self.missing_from = self.missing_from.into_iter().chain(from).min();
                }
            }
        }
        missing.sort_by_key(|&(urgency, _)| urgency);
        self.missing = missing.into_iter().map(|(_, key)| key).collect();
        index.versions.values_mut().for_each(|versions| versions.sort_by_key(|&(from, _)| from));
        if *self.index != index {
            self.index = Arc::new(index);
        }
        if self.missing.len() != was_missing.len() {
            self.progressed = agent.now;
        }
        let came_unasked = |key| block_index.held.contains_key(key) && !self.asked.contains_key(key);
        if self.missing.len() > was_missing.len() || was_missing.iter().any(came_unasked) {
            self.uploaded = agent.now;
        }
        self.asked.retain(|key, _| self.missing.contains(key));
    }

    pub fn not_there_yet(&mut self, key: Key) {
        self.asked.remove(&key);
    }

    pub fn fetch(&mut self, agent: &mut Agent, block_index: &BlockIndex) {
        let (Some(run), Some(me), false) = (agent.view().run_id(), agent.me, self.missing.is_empty()) else {
            return;
        };
        let roster = agent.view().roster.clone();
        let place = roster.serving().position(|node| node == me);
        let parents: [_; ROOTS] = std::array::from_fn(|tree| {
            roster.serving().nth(parent_of(place?, roster.serving().count(), tree))
        });
        let is_stalled = agent.now >= self.progressed + PARENT_TIMEOUT;
        // An update that has its position is on two nodes, so no client will bring it here any more.
        let is_placed = self.missing_from.is_some_and(|from| from > Position(0));
        let is_fed = place.is_some_and(|place| place < ROOTS)
            && !is_placed
            && agent.now < self.uploaded + PARENT_TIMEOUT;
        let is_wanted =
            |&&key: &&Key| block_index.latest(key).is_none() && (!is_fed || self.skipped.contains(&key));
        // Each tree has its own window, since a node is near the top of one and at the bottom of the other.
        let next_in = |tree| {
            let keys = self.missing.iter().filter(move |&&key| tree_of(key) == tree);
            keys.filter(is_wanted).take(FETCHES_IN_FLIGHT)
        };
        for &key in (0..ROOTS).flat_map(next_in) {
            let asked = self.asked.get(&key);
            if asked.is_some_and(|&(node, again)| agent.now < again && !agent.peers.is_silent(node)) {
                continue;
            }
            let trusts_parent = asked.is_none() && (!is_stalled || agent.rng.roll().is_multiple_of(2));
            let from =
                parents[tree_of(key)].filter(|&parent| trusts_parent && !agent.peers.is_silent(parent));
            if let Some(node) = from.or_else(|| anyone(agent)) {
                self.asked.insert(key, (node, agent.now + FETCH_TIMEOUT));
                agent.send(Link::Node(node), Message::Fetch { run, key });
            }
        }
        self.asked.values().for_each(|&(node, _)| agent.watch(node));
    }
}

/// A key by which to sort missing chunks. `place` is a version's in the view, and `rank` a chunk's among those it lacks.
///
/// Output waits for the versions that have a position, so they go first. A staged one may have been abandoned, and then
/// nobody has its chunks. So those take turns, the newest first.
fn urgency(from: Option<Position>, place: usize, rank: usize) -> (Position, usize, Reverse<usize>) {
    from.map_or((Position(u64::MAX), rank, Reverse(place)), |from| (from, 0, Reverse(0)))
}

fn tree_of(key: Key) -> usize {
    if let Key::Table { chunk, .. } = key { chunk % ROOTS } else { 0 }
}

/// Places count among the serving `nodes`. A tree is a heap of its root and of all the nodes that are no root, which
/// the second tree takes in reverse.
fn parent_of(place: usize, nodes: usize, tree: usize) -> usize {
    let mirrored = |place| if tree == 0 { place } else { nodes - 1 + ROOTS - place };
    if place < ROOTS {
        return place ^ 1;
    }
    ((mirrored(place) - ROOTS) / 2).checked_sub(1).map_or(tree, |parent| mirrored(ROOTS + parent))
}

/// In a large cluster it is nearly always a neighbour, since any other would cost a link for good.
fn anyone(agent: &mut Agent) -> Option<NodeId> {
    let mut nodes = neighbours(agent);
    nodes.retain(|&node| !agent.peers.is_silent(node));
    if nodes.is_empty() || agent.rng.roll().is_multiple_of(32) {
        nodes = agent
            .view()
            .roster
            .readable()
            .filter(|&node| Some(node) != agent.me && !agent.peers.is_silent(node))
            .collect();
    }
    agent.rng.pick(nodes.into_iter())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_node_hangs_from_the_root_of_each_tree_and_none_has_more_than_two_children_in_all() {
        for nodes in ROOTS..70 {
            let mut children = vec![0; nodes];
            for (tree, place) in (0..ROOTS).flat_map(|tree| (ROOTS..nodes).map(move |place| (tree, place))) {
                let path = std::iter::successors(Some(place), |&place| Some(parent_of(place, nodes, tree)));
                assert_eq!(path.take(8).find(|&place| place < ROOTS), Some(tree));
                children[parent_of(place, nodes, tree)] += 1;
            }
            assert!(children.iter().all(|&count| count <= 2), "{children:?}");
        }
    }
}
