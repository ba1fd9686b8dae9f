//! The second copies that this node makes on behalf of sources whose homes cannot take them.
//!
//! Such a copy goes unasked once this node has synced its own. The two holders then settle the block between them, so
//! no word has to go round by the source, which may be slow. It only gets the receipt, or word that there will be none.

use std::collections::BTreeMap;

use retune_compiler::NodeId;

use crate::model::block::{Key, Label};
use crate::{Link, Nodes};

/// Only blocks that this node holds or has begun to write have an entry.
#[derive(Default)]
pub(super) struct Relays(BTreeMap<Key, Relay>);

struct Relay {
    /// The latest block under the key for which a relay was asked, and the source that waits for its second receipt.
    label: Label,
    source: Link,
    /// The nodes that it has named for that, and the one to which the block is yet to go, or on its way.
    named: Nodes,
    to: Option<NodeId>,
}

/// What becomes of a request.
#[derive(PartialEq)]
pub(super) enum Uptake {
    New,
    UnderWay,
    /// That node has been tried already.
    Spent,
}

impl Relays {
    pub fn begin(&mut self, label: Label, source: Link, to: NodeId) -> Uptake {
        let new = || Relay { label, source, named: Nodes::new(), to: None };
        let relay = self.0.entry(label.key).or_insert_with(new);
        if relay.label != label {
            *relay = new();
        }
        relay.source = source;
        if relay.named.contains(&to) {
            return if relay.to == Some(to) { Uptake::UnderWay } else { Uptake::Spent };
        }
        relay.named.push(to);
        relay.to = Some(to);
        Uptake::New
    }

    pub fn destination(&self, label: Label) -> Option<NodeId> {
        self.0.get(&label.key).filter(|relay| relay.label == label)?.to
    }

    /// The block under `key` will not get to `to`. Returns it and its source, if that waits for this copy.
    /// The entry stays, so that a late receipt is still passed on.
    pub fn give_up(&mut self, key: Key, to: NodeId) -> Option<(Label, Link)> {
        let relay = self.0.get_mut(&key)?;
        relay.to.take_if(|it| *it == to).map(|_| (relay.label, relay.source))
    }

    /// Another node has stored `label`. Returns the source that waits for that receipt, if one does.
    /// One that has gone on to a longer block does not.
    pub fn end(&mut self, label: Label) -> Option<Link> {
        self.0.get(&label.key).filter(|relay| !relay.label.supersedes(&label))?;
        self.0.remove(&label.key).map(|relay| relay.source)
    }

    pub fn forget_before(&mut self, frame: u64) {
        self.0 = self.0.split_off(&Key::Input { frame, source: 0 });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Incarnation;
    use crate::fixture::RUN;

    #[test]
    fn the_receipt_for_a_flushed_block_does_not_end_the_relay_of_the_whole() {
        let (mut relays, key, source) =
            (Relays::default(), Key::Input { frame: 0, source: 0 }, Link::Caller(0));
        let [flushed, whole] = [&b"sam"[..], b"samples!"].map(|it| Label::new(RUN, key, Incarnation(1), it));
        assert!([flushed, whole].iter().all(|&label| relays.begin(label, source, NodeId(1)) == Uptake::New));
        assert_eq!([flushed, whole].map(|label| relays.end(label)), [None, Some(source)]);
    }
}
