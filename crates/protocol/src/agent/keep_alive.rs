//! Keeps links open, so that no block and no new plan waits for a handshake, or for a network to find its way.
//! Between nodes, the same pings find the broken links that the failure detector needs to know of.

use std::time::Duration;

use retune_compiler::{Circuit, NodeId, USUAL_TEAM, seat};

use crate::Time;
use crate::agent::Agent;
use crate::machine::ms;
use crate::model::view::{DISTRICT, Roster};
use crate::settings::RETRY_INTERVAL;

/// Tunnels and firewalls forget a link that has been idle for half a minute.
pub(crate) const ROUND_EVERY: Duration = ms(10_000);
/// With many links, a node that is cut off finds enough broken ones in a small part of a round.
const LONG_ROUND_EVERY: Duration = ms(20_000);
/// A thousand handshakes at once would hold up the blocks.
const NODES_PER_TICK: usize = 4;
/// How far along the circuit a node's teammates and their holders sit, either way: a team and a district.
const REACH: usize = USUAL_TEAM + DISTRICT;

#[derive(Default)]
pub(crate) struct KeepAlive {
    next: Time,
    left: Vec<NodeId>,
    /// Where in the list every round begins. Processes start together, and should not all call on the same node.
    offset: Option<u64>,
    /// The time between the pings of this round. In a large cluster, rounds that came in bursts would all coincide.
    spacing: Option<Duration>,
    next_probe: Time,
}

impl KeepAlive {
    pub fn is_first(&self) -> bool {
        self.next == Time::ZERO
    }

    pub fn is_between_rounds(&self) -> bool {
        self.left.is_empty()
    }

    pub fn tick(&mut self, agent: &mut Agent, whom: fn(&Agent) -> Vec<NodeId>) {
        if self.left.is_empty() && agent.now >= self.next {
            self.left = whom(agent);
            let (count, is_long) = (self.left.len().max(1), Circuit::of(self.left.len()).is_some());
            self.spacing = (is_long && !self.is_first()).then(|| LONG_ROUND_EVERY / count as u32);
            self.next = agent.now + if is_long { LONG_ROUND_EVERY } else { ROUND_EVERY };
            self.left.rotate_left((*self.offset.get_or_insert(agent.rng.roll()) % count as u64) as usize);
        }
        if agent.peers.are_out_of_reach(agent.now) {
            // Each link that is tried now will have to be dialled again. But some of the untried may work.
            if agent.now >= self.next_probe
                && let Some(node) = self.left.pop()
            {
                self.next_probe = agent.now + RETRY_INTERVAL;
                agent.watch(node);
            }
            return;
        }
        // Some pings must go on, or nothing might ever show that the overload has ended.
        let count = if agent.peers.are_overloaded() { 1 } else { NODES_PER_TICK };
        let early =
            self.spacing.map_or(0, |it| self.next.saturating_sub(agent.now).div_duration_f64(it) as usize);
        for _ in 0..count.min(self.left.len().saturating_sub(early)) {
            let is_affordable =
                |node: &mut NodeId| agent.links.has_dialled(*node) || agent.links.may_dial(agent.now);
            let Some(node) = self.left.pop_if(is_affordable) else { break };
            agent.watch(node);
        }
    }
}

/// The links to open as soon as a run starts. None in a small cluster, where a switch can open what it needs.
pub(crate) fn first_neighbours(agent: &Agent) -> Vec<NodeId> {
    Circuit::of(agent.view().roster.serving().count()).map_or(Vec::new(), |_| neighbours(agent))
}

/// The links that a reader or a hub keeps open. In a large cluster, it has requests at only a few of the nodes at a time.
pub(crate) fn readers_nodes(agent: &Agent) -> Vec<NodeId> {
    let nodes: Vec<NodeId> = agent.view().roster.serving().collect();
    Circuit::of(nodes.len()).map_or(Vec::new(), |_| nodes)
}

/// The homes that are not among this node's neighbours. It needs all of them at once when it gathers a late frame.
pub(crate) fn distant_homes(agent: &Agent) -> Vec<NodeId> {
    let near = first_neighbours(agent);
    agent.resolved.homes.nodes().filter(|home| !near.is_empty() && !near.contains(home)).collect()
}

/// Those that any plan may have this node ask.
pub(crate) fn neighbours(agent: &Agent) -> Vec<NodeId> {
    let Some(me) = agent.me else { return Vec::new() };
    agent.neighbours.get_or_init(|| nearest(&agent.view().roster, me)).clone()
}

/// A node to ask for news that the controller has not sent. A node picks among those that it keeps links to, or
/// trouble with the controller would open a link between every two nodes.
pub(super) fn any_neighbour(agent: &mut Agent) -> Option<NodeId> {
    let mut nodes = neighbours(agent);
    if nodes.is_empty() {
        nodes = agent.view().roster.alive().filter(|&node| Some(node) != agent.me).collect();
    }
    agent.rng.pick(nodes.into_iter().filter(|&node| !agent.peers.is_silent(node)))
}

fn nearest(roster: &Roster, me: NodeId) -> Vec<NodeId> {
    let mut nodes: Vec<NodeId> = roster.serving().collect();
    nodes.retain(|&node| node != me);
    nodes.sort_by_cached_key(|&node| seat(node).wrapping_sub(seat(me)));
    if nodes.len() > 2 * REACH {
        nodes.drain(REACH..nodes.len() - REACH);
    }
    nodes
}
