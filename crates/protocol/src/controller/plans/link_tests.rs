//! Chooses the nodes that are to [test their links](crate::node), when output is far below what the tuner's model expects.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use retune_compiler::NodeId;
use retune_tuner::Tuner;

use crate::Time;
use crate::controller::observed::Observed;
use crate::machine::ms;

/// Each round tests no more than so many nodes.
const ROUND_INTERVAL: Duration = ms(400);
const MAX_NODES: usize = 2;
/// A test costs traffic, so the time until a node's next doubles, from the first of these to the second.
const MIN_INTERVAL: Duration = ms(1000);
const MAX_INTERVAL: Duration = ms(16_000);

#[derive(Default)]
pub struct LinkTests {
    /// When each node was last told to test, and how long it is then left alone.
    tested: BTreeMap<NodeId, (Time, Duration)>,
    next_round: Time,
}

impl LinkTests {
    /// Of the nodes that have shards, those that most readers and nodes wait for. The dealer sees to all others.
    pub fn due(&mut self, seen: Observed, tuner: &Tuner) -> Vec<NodeId> {
        if !tuner.is_far_below_forecast() || seen.now < self.next_round {
            return Vec::new();
        }
        self.next_round = seen.now + ROUND_INTERVAL;
        self.tested.retain(|_, (when, _)| seen.now < *when + 2 * MAX_INTERVAL);
        let pieces = seen.view().plans.log.iter().flat_map(|entry| &entry.plan.pieces);
        let shards = pieces.flat_map(|piece| piece.crew.teams()).flat_map(|team| &team.shards);
        let owners = BTreeSet::from_iter(shards.filter_map(|shard| shard.nodes.first()));
        let of_nodes = seen.view().roster.serving().filter_map(|node| seen.report(node)?.waiting.as_ref());
        let waits = seen.consumers().filter_map(|(consumer, _)| consumer.waiting.as_ref()).chain(of_nodes);
        let mut waiters: BTreeMap<NodeId, usize> = BTreeMap::new();
        for &node in waits.filter_map(|wait| wait.on.first()).filter(|node| owners.contains(node)) {
            *waiters.entry(node).or_default() += 1;
        }
        let is_due =
            |node: &NodeId| self.tested.get(node).is_none_or(|&(when, rest)| seen.now >= when + rest);
        let mut nodes = Vec::from_iter(waiters.keys().copied().filter(is_due));
        nodes.retain(|&node| tuner.slowness(node).is_none_or(|it| it.cause.allows_link_test()));
        nodes.sort_by_key(|node| Reverse(waiters[node]));
        nodes.truncate(MAX_NODES);
        for &node in &nodes {
            let rest = self.tested.get(&node).map_or(MIN_INTERVAL, |&(_, rest)| MAX_INTERVAL.min(2 * rest));
            self.tested.insert(node, (seen.now, rest));
        }
        nodes
    }
}
