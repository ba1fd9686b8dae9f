//! Decides for which hosts a block needs a copy elsewhere. See [`Separation`].
//!
//! The rule is waived for a host only while no other host has a node in service. A host that is slow, full or quiet is
//! still in service, and input waits for it. See journal/two-hosts.md.

use std::collections::{BTreeMap, BTreeSet};

use retune_compiler::NodeId;

use crate::controller::observed::Observed;
use crate::model::view::{Member, Roster, Separation, Standing, State};
use crate::wire::report::NodeReport;

/// The nodes whose separation is to change now, each with its new one.
pub fn separation_changes(seen: Observed) -> Vec<(NodeId, Separation)> {
    let changes = |host: Host| Vec::from_iter(host.changes());
    Host::all_shared(seen).into_iter().flat_map(changes).collect()
}

/// The live nodes that are not verified yet, although another host is in service.
pub fn unverified_nodes(seen: Observed) -> BTreeSet<NodeId> {
    let hosts = Host::all_shared(seen);
    let nodes = hosts.iter().filter(|host| !host.is_alone).flat_map(Host::alive);
    nodes.filter(|&node| seen.view().spread.of(node) != Separation::Verified).collect()
}

/// A host with several nodes. On any other, the rule changes nothing.
struct Host<'a> {
    seen: Observed<'a>,
    nodes: Vec<NodeId>,
    /// Whether no other host has a node in service.
    is_alone: bool,
}

/// Whether a node is in service and has not gone quiet. One that has yet to find this leader counts as usable.
fn is_usable(seen: Observed, node: NodeId) -> bool {
    seen.view().roster.serves(node) && !(seen.is_quiet(node) && seen.report(node).is_some())
}

impl<'a> Host<'a> {
    fn all_shared(seen: Observed<'a>) -> Vec<Host<'a>> {
        let roster = &seen.view().roster;
        let mut by_name: BTreeMap<&str, Vec<NodeId>> = BTreeMap::new();
        for (node, member) in roster.iter().filter(|&(node, it)| roster.is_alive(node) || it.is_awaited()) {
            by_name.entry(&member.profile.host).or_default().push(node);
        }
        let serving = roster.serving().count();
        let host = |nodes: Vec<NodeId>| Host {
            seen,
            is_alone: serving == nodes.iter().filter(|&&node| roster.serves(node)).count(),
            nodes,
        };
        by_name.into_values().filter(|nodes| nodes.len() >= 2).map(host).collect()
    }

    fn roster(&self) -> &'a Roster {
        &self.seen.view().roster
    }

    fn alive(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.iter().copied().filter(|&node| self.roster().is_alive(node))
    }

    /// Nodes that are down take no blocks, so they keep the separation that they had.
    fn changes(&self) -> impl Iterator<Item = (NodeId, Separation)> {
        let view = self.seen.view();
        let (needs_waiver, is_verified) = (self.needs_waiver(), self.has_spread_older_blocks());
        self.alive().filter_map(move |node| {
            let old = view.spread.of(node);
            let new = match old {
                _ if needs_waiver => Separation::Waived,
                // Without a run there are no blocks.
                _ if view.run.is_none() => Separation::Verified,
                Separation::Waived if !self.is_alone => Separation::Required,
                Separation::Required if is_verified => Separation::Verified,
                _ => old,
            };
            (new != old).then_some((node, new))
        })
    }

    fn needs_waiver(&self) -> bool {
        // A waiver for a host that has gone quiet would gain nothing, and would make sources wait for it.
        self.is_alone && self.nodes.iter().filter(|&&node| is_usable(self.seen, node)).count() >= 2
    }

    /// Whether each node has found a copy on another host for all that it had before it learned of the rule.
    ///
    /// A node that restarts may first have passed a block to a neighbour that has reported already, and may then have
    /// lost its own copy. So every report must also be newer than the last change to any node of the host.
    fn has_spread_older_blocks(&self) -> bool {
        let (roster, spread) = (self.roster(), &self.seen.view().spread);
        let changes = self.nodes.iter().map(|&node| roster[node].changed);
        let version = changes.fold(spread.last_required(), Ord::max);
        self.nodes.iter().all(|&node| roster.is_alive(node) && spread.of(node) != Separation::Waived)
            && self.all_report(|report| report.repaired >= version)
    }

    fn all_report(&self, condition: impl Fn(&NodeReport) -> bool) -> bool {
        self.alive().all(|node| self.seen.report(node).is_some_and(&condition))
    }
}

/// Whether one host alone serves, although nobody has taken the others out of service.
pub fn has_lost_its_second_host(roster: &Roster) -> bool {
    let mut serving = roster.alive().filter(|&node| roster.serves(node));
    let Some(first) = serving.next() else { return false };
    let is_missed = |it: &Member| {
        it.awaits_room() || (it.standing == Standing::Member && it.state == State::Down && !it.was_drained)
    };
    serving.all(|node| roster.share_a_host(first, node))
        && roster.iter().any(|(node, it)| is_missed(it) && !roster.share_a_host(first, node))
}
