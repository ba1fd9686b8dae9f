//! Keeps a link open to every node, so that no block waits for a handshake, or for a network to find its way.

use std::time::Duration;

use retune_compiler::NodeId;

use crate::Time;
use crate::machine::ms;
use crate::uplink::Uplink;

/// Tunnels and firewalls forget a link that has been idle for half a minute.
const ROUND_EVERY: Duration = ms(10_000);
/// A thousand handshakes at once would hold up the blocks.
const NODES_PER_TICK: usize = 4;

#[derive(Default)]
pub(super) struct Rounds {
    next: Time,
    left: Vec<NodeId>,
}

impl Rounds {
    pub fn tick(&mut self, up: &mut Uplink) {
        if self.left.is_empty() && up.now >= self.next {
            self.next = up.now + ROUND_EVERY;
            self.left = up.view().roster.serving().collect();
            // Sources start together, and should not all call on the same node.
            let first = up.dice.roll() as usize % self.left.len().max(1);
            self.left.rotate_left(first);
        }
        for node in self.left.drain(self.left.len().saturating_sub(NODES_PER_TICK)..) {
            up.watch(node);
        }
    }
}
