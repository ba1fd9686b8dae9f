//! The nodes that keep one incarnation of a source to one content, if the source is no member and so may be hostile.
//!
//! Any two nodes can acknowledge a block, and the rest hear nothing of it. So a node takes a block only with the votes
//! of a majority of a *jury*. Any two majorities share a juror, which votes for one content of each frame.
//!
//! A jury never changes, and a juror that has restarted or been marked down never votes again, so nothing relies on a disk.
//! A source that is short of jurors begins a new incarnation. Its survey is the handover, since it must repeat all that stands.

use std::collections::BTreeMap;

use retune_compiler::NodeId;
use serde::{Deserialize, Serialize};

use super::Roster;
use crate::block::SourceId;

/// So many, that a large cluster can lose two nodes at once.
pub const MAX_JURORS: usize = 5;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Jury {
    /// The version in which it was appointed.
    pub since: u64,
    pub nodes: Vec<NodeId>,
}

impl Jury {
    /// Takes nodes in service first, and from as many hosts as it can. Each source begins with other nodes.
    pub(crate) fn appoint(roster: &Roster, source: SourceId, since: u64) -> Jury {
        let mut nodes = Vec::from_iter(roster.alive());
        let first = source * MAX_JURORS % nodes.len().max(1);
        nodes.rotate_left(first);
        let mut seen = BTreeMap::new();
        nodes.sort_by_cached_key(|&node| {
            let neighbours = seen.entry(&roster[node].profile.host).and_modify(|it| *it += 1).or_insert(0);
            (!roster.serves(node), *neighbours)
        });
        // Four can spare no more than three.
        nodes.truncate(if nodes.len() == 4 { 3 } else { MAX_JURORS });
        Jury { since, nodes }
    }

    pub(crate) fn majority(&self) -> usize {
        self.nodes.len() / 2 + 1
    }

    /// Whether a node may vote. If it has come up anew, another process may have voted in its name.
    pub(crate) fn has_seat(&self, roster: &Roster, node: NodeId) -> bool {
        self.nodes.contains(&node) && roster.is_alive(node) && roster[node].since <= self.since
    }

    fn sitting(&self, roster: &Roster) -> usize {
        self.nodes.iter().filter(|&&node| self.has_seat(roster, node)).count()
    }

    pub(crate) fn lacks_majority(&self, roster: &Roster) -> bool {
        self.sitting(roster) < self.majority()
    }

    /// Whether it cannot spare a juror, a new one could, and a survey would wait for nobody. The next loss may come
    /// when there is no controller.
    pub(crate) fn is_worth_renewing(&self, roster: &Roster) -> bool {
        self.sitting(roster) <= self.majority()
            && roster.alive().nth(2).is_some()
            && roster.in_doubt().next().is_none()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::view::{Member, Profile, State};

    fn roster(hosts: &str) -> Roster {
        let member = |host: char| Member::new(Profile { host: host.into(), ..Profile::default() }, 0, 1);
        Roster(hosts.chars().map(member).collect())
    }

    #[test]
    fn a_jury_outlives_any_one_of_three_hosts() {
        let roster = roster("aaaabbbbcccc");
        for (source, host) in (0..12).flat_map(|source| [0, 4, 8].map(|node| (source, NodeId(node)))) {
            let jury = Jury::appoint(&roster, source, 1);
            let others = jury.nodes.iter().filter(|&&node| !roster.share_a_host(node, host));
            assert!(others.count() >= jury.majority(), "{jury:?}");
        }
    }

    #[test]
    fn a_jury_is_renewed_once_it_can_spare_nobody_and_a_new_one_could() {
        let mut roster = roster("abc");
        let jury = Jury::appoint(&roster, 0, 1);
        assert!(!jury.is_worth_renewing(&roster));
        roster.0[0].state = State::Down;
        assert!(!jury.is_worth_renewing(&roster) && !jury.lacks_majority(&roster));
        (roster.0[0].state, roster.0[0].since) = (State::Up, 2);
        assert!(jury.is_worth_renewing(&roster) && !Jury::appoint(&roster, 0, 2).is_worth_renewing(&roster));
        roster.0[1].since = 3;
        assert!(jury.lacks_majority(&roster));
    }
}
