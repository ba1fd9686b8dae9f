//! What a client knows of its own link. All nodes may reach it through one queue, which is first in, first out.
//!
//! A node that says nothing may then be sound, with its answers waiting behind those of the others. To ask again, of it
//! or of another, would only lengthen that queue. So other nodes are pinged as *witnesses*: an answer to a later ping
//! shows that the queue is not to blame.

use std::collections::{BTreeMap, VecDeque};

use retune_compiler::NodeId;

use crate::Time;

#[derive(Default)]
pub(crate) struct Downlink {
    /// The highest id of any request so far. It stays zero in a node, which has no use for any of this.
    newest_request: u64,
    /// When each ping was sent that has yet to be answered, oldest first.
    pings: BTreeMap<NodeId, VecDeque<Time>>,
    /// When the newest ping was sent that has been answered.
    cleared: Time,
    /// When witnesses were last called for.
    probed: Time,
}

impl Downlink {
    pub fn note_request(&mut self, id: u64) {
        self.newest_request = self.newest_request.max(id);
    }

    pub fn newest_request(&self) -> u64 {
        self.newest_request
    }

    pub fn note_ping(&mut self, now: Time, node: NodeId) {
        self.pings.entry(node).or_default().push_back(now);
    }

    pub fn note_pong(&mut self, node: NodeId) {
        let sent = self.pings.get_mut(&node).and_then(VecDeque::pop_front);
        self.cleared = self.cleared.max(sent.unwrap_or_default());
    }

    pub fn lose(&mut self, node: NodeId) {
        self.pings.remove(&node);
    }

    /// Whether the answer to a ping of that time may be waiting in the queue.
    pub fn may_hold(&self, pinged: Time) -> bool {
        self.newest_request > 0 && self.cleared < pinged
    }

    /// Returns whether to ping witnesses for a ping of that time, which is once.
    pub fn probe(&mut self, now: Time, pinged: Time) -> bool {
        let is_due = self.may_hold(pinged) && self.probed < pinged;
        if is_due {
            self.probed = now;
        }
        is_due
    }
}
