//! Decides for which hosts a block needs a copy elsewhere. See [`Separation`].
//!
//! The rule lets a restarted source go on without a host, but it must never be what stops a stream. So it is waived
//! for a host whose blocks have nowhere else to go, or would have after the loss of one more node. It applies again
//! once repair has copied those blocks to another host. A wrong decision here costs time, and never input, except
//! for the step to [`Separation::Verified`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use retune_compiler::NodeId;

use crate::Time;
use crate::controller::observed::Observed;
use crate::machine::ms;
use crate::model::view::{Roster, Separation};
use crate::wire::report::NodeReport;

/// A waiver outlasts the request for it by this long, so that a lasting fault holds up input only now and then.
const WAIVER_LIFETIME: Duration = ms(5000);

/// When a block on each node was last said to have waited too long for a copy on another host.
#[derive(Default)]
pub(super) struct WaiverRequests(BTreeMap<NodeId, Time>);

impl WaiverRequests {
    pub fn record(&mut self, now: Time, node: NodeId) {
        self.0.insert(node, now);
    }

    fn is_recent(&self, now: Time, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|&asked| now < asked + WAIVER_LIFETIME)
    }
}

/// The nodes whose separation is to change now, each with its new one.
pub fn separation_changes(seen: Observed) -> Vec<(NodeId, Separation)> {
    let changes = |host: Host| Vec::from_iter(host.changes());
    Host::all_shared(seen).into_iter().flat_map(changes).collect()
}

/// The live nodes that are not verified yet, although there are enough nodes on other hosts.
pub fn unverified_nodes(seen: Observed) -> BTreeSet<NodeId> {
    let hosts = Host::all_shared(seen);
    let nodes = hosts.iter().filter(|host| host.serving_elsewhere >= 2).flat_map(Host::alive);
    nodes.filter(|&node| seen.view().spread.of(node) != Separation::Verified).collect()
}

/// A host with several nodes. On any other, the rule changes nothing.
struct Host<'a> {
    seen: Observed<'a>,
    nodes: Vec<NodeId>,
    /// How many nodes of other hosts are in service, and how many of those have not gone quiet.
    serving_elsewhere: usize,
    usable_elsewhere: usize,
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
        let usable = roster.serving().filter(|&node| is_usable(seen, node)).count();
        let host = |nodes: Vec<NodeId>| Host {
            seen,
            serving_elsewhere: serving - nodes.iter().filter(|&&node| roster.serves(node)).count(),
            usable_elsewhere: usable - nodes.iter().filter(|&&node| is_usable(seen, node)).count(),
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
        let can_comply = self.all_report(|report| report.single_copies == 0);
        self.alive().filter_map(move |node| {
            let old = view.spread.of(node);
            let new = match old {
                _ if needs_waiver => Separation::Waived,
                // Without a run there are no blocks.
                _ if view.run.is_none() => Separation::Verified,
                Separation::Waived if can_comply && self.usable_elsewhere >= 2 => Separation::Required,
                Separation::Required if is_verified => Separation::Verified,
                _ => old,
            };
            (new != old).then_some((node, new))
        })
    }

    fn needs_waiver(&self) -> bool {
        let Host { seen, nodes, .. } = self;
        let is_requested = |&node: &NodeId| seen.membership.waiver_requests.is_recent(seen.now, node);
        // The last node elsewhere may be lost while there is no controller to waive the rule.
        let has_no_choice = self.serving_elsewhere < 2 || self.usable_elsewhere == 0;
        // A waiver for a host that has gone quiet would gain nothing, and would make sources wait for it.
        let could_use_it = nodes.iter().filter(|&&node| is_usable(*seen, node)).count() >= 2;
        could_use_it && (has_no_choice || nodes.iter().any(is_requested))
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
