//! Whether the nodes that have answered a question hold, between them, every block that was ever replicated.
//!
//! A replicated block is on two nodes, so any one node can be spared. A whole host can be spared once its nodes are
//! [verified](Separation::Verified) to share no block only with each other. A node that is in doubt may have lost its
//! disk, so its answer proves nothing, and it must be among those that are spared.
//!
//! A source's recovery scan, the controller's inventory poll and the clearing of doubts all go by this one rule.

use std::collections::BTreeSet;

use retune_compiler::NodeId;

use crate::model::view::{Member, Roster, Section, Separation, Spread, View};

/// The nodes that have yet to answer one question. It holds only under the roster for which it was made.
pub(crate) struct Coverage {
    roster: Section<Roster>,
    spread: Section<Spread>,
    missing: BTreeSet<NodeId>,
    in_doubt: BTreeSet<NodeId>,
}

impl Coverage {
    /// Every node that may hold input has yet to answer.
    pub fn new(view: &View) -> Coverage {
        let roster = view.roster.clone();
        let may_hold_input = |&(node, it): &(NodeId, &Member)| roster.is_alive(node) || it.is_awaited();
        Coverage {
            missing: roster.iter().filter(may_hold_input).map(|(node, _)| node).collect(),
            in_doubt: roster.in_doubt().collect(),
            spread: view.spread.clone(),
            roster,
        }
    }

    /// The same, but for the nodes that are passed over.
    pub fn of_the_rest(view: &View) -> Coverage {
        let mut coverage = Coverage::new(view);
        for nodes in [&mut coverage.missing, &mut coverage.in_doubt] {
            nodes.retain(|&node| !view.is_passed_over(node));
        }
        coverage
    }

    /// Records that `node` has answered. Returns false if its answer was not awaited.
    pub fn record(&mut self, node: NodeId) -> bool {
        self.missing.remove(&node)
    }

    pub fn missing(&self) -> impl Iterator<Item = NodeId> {
        self.missing.iter().copied()
    }

    /// Those of the missing nodes that are not marked down.
    pub fn missing_alive(&self) -> impl Iterator<Item = NodeId> {
        self.missing().filter(|&node| self.roster.is_alive(node))
    }

    pub fn has_heard_all(&self) -> bool {
        self.missing.is_empty()
    }

    /// Whether the live nodes that are missing could be spared. After two losses, no more may ever be learned.
    pub fn has_heard_the_living(&self) -> bool {
        can_spare(&self.roster, &self.spread, self.missing_alive())
    }

    /// Whether the answers show every replicated block that still exists.
    pub fn is_conclusive(&self) -> bool {
        self.has_heard_all() || self.proves_unreplicated([])
    }

    /// Whether a block that only `holders` have shown was never replicated, whatever the missing and doubted nodes had.
    pub fn proves_unreplicated(&self, holders: impl IntoIterator<Item = NodeId>) -> bool {
        let uncertain = self.missing.union(&self.in_doubt).copied();
        can_spare(&self.roster, &self.spread, uncertain.chain(holders))
    }
}

impl View {
    /// Whether every replicated block has had a copy on some other node than these. They may repeat.
    pub fn can_spare(&self, nodes: impl IntoIterator<Item = NodeId>) -> bool {
        can_spare(&self.roster, &self.spread, nodes.into_iter())
    }
}

fn can_spare(roster: &Roster, spread: &Spread, mut nodes: impl Iterator<Item = NodeId>) -> bool {
    let Some(first) = nodes.next() else { return true };
    let is_verified = |node| spread.of(node) == Separation::Verified;
    let is_on_spared_host = |node| roster.share_a_host(first, node) && is_verified(node);
    nodes.all(|node| node == first || (is_verified(first) && is_on_spared_host(node)))
}

#[cfg(test)]
mod tests {
    use retune_graph::Position;

    use super::*;
    use crate::ViewVersion;
    use crate::fixture::view_of_hosts;
    use crate::model::view::Doubt;

    fn without(view: &View, silent: &[u32]) -> Coverage {
        let mut coverage = Coverage::new(view);
        for node in view.roster.alive().filter(|node| !silent.contains(&node.0)) {
            assert!(coverage.record(node));
        }
        coverage
    }

    #[test]
    fn one_host_may_be_silent_but_not_nodes_of_two() {
        let view = view_of_hosts("aaabbc", Separation::Verified);
        assert!(without(&view, &[0, 1, 2]).is_conclusive());
        assert!(!without(&view, &[2, 3]).is_conclusive());
    }

    #[test]
    fn a_host_is_spared_only_if_each_of_its_silent_nodes_is_verified() {
        for (node, separation) in [(0, Separation::Waived), (1, Separation::Required)] {
            let mut view = view_of_hosts("aabb", Separation::Verified);
            view.set_separation(NodeId(node), separation, ViewVersion(2));
            assert!(without(&view, &[node]).is_conclusive());
            assert!(!without(&view, &[0, 1]).is_conclusive());
        }
    }

    #[test]
    fn a_node_in_doubt_must_be_on_the_silent_host() {
        let mut view = view_of_hosts("aabb", Separation::Verified);
        view.roster.edit(ViewVersion(2))[NodeId(0)].doubt =
            Some(Doubt { version: ViewVersion(2), limit: Position(100), has_restarted: true });
        assert!(without(&view, &[1]).is_conclusive() && without(&view, &[]).is_conclusive());
        assert!(!without(&view, &[2]).is_conclusive());
    }

    #[test]
    fn a_block_that_only_the_silent_host_can_have_was_never_replicated() {
        let coverage = without(&view_of_hosts("aaabb", Separation::Verified), &[0]);
        assert!(coverage.proves_unreplicated([NodeId(1), NodeId(2)]));
        assert!(!coverage.proves_unreplicated([NodeId(3)]));
    }

    #[test]
    fn a_store_with_no_record_of_the_spread_spares_one_node_and_no_host() {
        let mut entries = view_of_hosts("aabb", Separation::Verified).update_since(ViewVersion(0)).entries();
        assert!(View::from_entries(&entries).unwrap().can_spare([NodeId(0), NodeId(1)]));
        entries.retain(|(key, _)| key != "spread");
        let view = View::from_entries(&entries).unwrap();
        assert!(view.can_spare([NodeId(0)]) && !view.can_spare([NodeId(0), NodeId(1)]));
    }
}
