//! Passes over nodes for a while, after they have refused a block or failed to take one.

use std::collections::BTreeMap;

use retune_compiler::NodeId;

use crate::Time;

/// The nodes to pass over, each until some time. `Why` is for senders that treat some refusals differently.
#[derive(Default)]
pub(crate) struct Backoff<Why = ()>(BTreeMap<NodeId, (Time, Why)>);

impl<Why> Backoff<Why> {
    /// Begins a backoff from `node`, in place of any earlier one.
    pub fn begin(&mut self, node: NodeId, until: Time, why: Why) {
        self.0.insert(node, (until, why));
    }

    /// Ends the backoffs whose time is up. Call with each tick.
    pub fn expire(&mut self, now: Time) {
        self.0.retain(|_, (until, _)| now < *until);
    }

    /// Why `node` is passed over, if it is.
    pub fn reason(&self, node: NodeId) -> Option<&Why> {
        self.0.get(&node).map(|(_, why)| why)
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.reason(node).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::machine::ms;

    #[test]
    fn the_latest_backoff_from_a_node_counts_until_it_ends() {
        let mut backoff = Backoff::default();
        backoff.begin(NodeId(1), ms(3000), "silent");
        backoff.begin(NodeId(1), ms(100), "full");
        backoff.expire(ms(99));
        assert_eq!([1, 2].map(|node| backoff.reason(NodeId(node))), [Some(&"full"), None]);
        backoff.expire(ms(100));
        assert!(!backoff.contains(NodeId(1)));
    }
}
