//! Keeps links open, so that no block and no new plan waits for a handshake, or for a network to find its way.
//! Between nodes, the same pings find the broken links that the failure detector needs to know of.

use std::time::Duration;

use retune_compiler::{Circuit, NodeId, USUAL_TEAM, seat};

use crate::Time;
use crate::machine::ms;
use crate::uplink::Uplink;
use crate::view::{DISTRICT, Roster};

/// Tunnels and firewalls forget a link that has been idle for half a minute.
pub(crate) const ROUND_EVERY: Duration = ms(10_000);
/// A thousand handshakes at once would hold up the blocks.
const NODES_PER_TICK: usize = 4;
/// How far along the circuit a node's teammates and their holders sit, either way: a team and a district.
const REACH: usize = USUAL_TEAM + DISTRICT;

#[derive(Default)]
pub(crate) struct Rounds {
    next: Time,
    left: Vec<NodeId>,
}

impl Rounds {
    pub fn is_first(&self) -> bool {
        self.next == Time::ZERO
    }

    pub fn tick(&mut self, up: &mut Uplink, whom: fn(&Uplink) -> Vec<NodeId>) {
        if self.left.is_empty() && up.now >= self.next {
            self.next = up.now + ROUND_EVERY;
            self.left = whom(up);
            // Processes start together, and should not all call on the same node.
            let first = up.dice.pick(0..self.left.len());
            self.left.rotate_left(first.unwrap_or(0));
        }
        // Some pings must go on, or nothing might ever show that the overload has ended.
        let count = if up.peers.are_overloaded() { 1 } else { NODES_PER_TICK };
        for node in self.left.drain(self.left.len().saturating_sub(count)..) {
            up.watch(node);
        }
    }
}

/// The links to open as soon as a run starts. None in a small cluster, where a switch can open what it needs.
pub(crate) fn first_neighbours(up: &Uplink) -> Vec<NodeId> {
    Circuit::of(up.view().roster.serving().count()).map_or(Vec::new(), |_| neighbours(up))
}

/// Those that any plan may have this node ask.
pub(crate) fn neighbours(up: &Uplink) -> Vec<NodeId> {
    let Some(me) = up.me else { return Vec::new() };
    up.neighbours.get_or_init(|| nearest(&up.view().roster, me)).clone()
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
