//! Homes: the nodes on a source's own machine, which take the first copy of its blocks.
//!
//! The second copy goes to the *worker*, the node that is to compute the frame. So a block is on two hosts although
//! it has crossed the network only once. Like a deal, a home is only advice: any two hosts can acknowledge a block.

use std::collections::BTreeMap;

use retune_compiler::NodeId;
use retune_graph::Graph;

use crate::model::block::SourceId;
use crate::model::frames::{position_bytes, source_token_bytes};
use crate::model::view::{HostId, Profile, Roster, Standing, View};
use crate::rng::mix;
use crate::{Nodes, ViewVersion};

/// Home copies may fill this many times a node's share of one copy of the backlog. Its disk has room for two shares,
/// and the rest is for the frames that it computes.
const MAX_SHARES: f64 = 1.25;

/// Which nodes are whose homes, and how much input that brings them.
#[derive(Default)]
pub(crate) struct Homes {
    /// The nodes of each machine, under every name that a source may give for it, as of this version of the roster.
    nodes: BTreeMap<HostId, Nodes>,
    roster: ViewVersion,
    is_one_host: bool,
    /// The part of all input that each home is offered, as of this version of the roster and the sources.
    parts: BTreeMap<NodeId, f64>,
    parts_as_of: Option<ViewVersion>,
}

/// How much of the input one home takes.
#[derive(Clone, Copy)]
pub(crate) struct HomeQuota {
    /// The part of all input that its sources would send it.
    pub offered: f64,
    /// The part of the longest backlog that it may hold.
    pub room: f64,
}

impl HomeQuota {
    /// The part of all input that it takes while the backlog stays at `fullness`, where 1 is the longest.
    pub fn taken(self, fullness: f64) -> f64 {
        self.offered.min(self.room / fullness.max(f64::EPSILON))
    }
}

/// The longest backlog that the disks allow, in frames.
pub(crate) fn max_backlog(view: &View, graph: &Graph) -> f64 {
    view.marks.limit.0.div_ceil(graph.frame).saturating_sub(view.marks.first_frame).max(1) as f64
}

/// The name or the IP address at which a node is dialled. It is empty if the address has no such part.
fn machine(profile: &Profile) -> &str {
    profile.address.rsplit_once(':').unwrap_or_default().0
}

impl Homes {
    /// A machine is known by its address, and by its nodes' host unless that spans several addresses, as a rack does.
    /// A home elsewhere in the rack would save no traffic, and the dealer could not steer input away from its link.
    fn new(roster: &Roster, version: ViewVersion) -> Homes {
        let (mut by_host, mut by_address) = <(BTreeMap<HostId, Nodes>, BTreeMap<HostId, Nodes>)>::default();
        for (node, member) in roster.iter().filter(|(_, member)| member.standing == Standing::Member) {
            by_host.entry(HostId::of(&member.profile.host)).or_default().push(node);
            by_address.entry(HostId::of(machine(&member.profile))).or_default().push(node);
        }
        let is_one_host = roster.0.windows(2).all(|pair| pair[0].profile.host == pair[1].profile.host);
        let machine_of = |node: NodeId| machine(&roster[node].profile);
        by_host.retain(|_, nodes| nodes.iter().all(|&node| machine_of(node) == machine_of(nodes[0])));
        by_address.append(&mut by_host);
        Homes { roster: version, nodes: by_address, is_one_host, ..Homes::default() }
    }

    /// Call after every change of the view.
    pub fn follow(&mut self, view: &View, graph: Option<&Graph>) {
        if self.roster != view.roster.changed {
            *self = Homes::new(&view.roster, view.roster.changed);
        }
        let as_of = graph.map(|_| view.roster.changed.max(view.sources.changed).max(view.turns.changed));
        if self.parts_as_of != as_of {
            self.parts = graph
                .filter(|_| !self.is_one_host)
                .map(|graph| self.parts_of_input(view, graph))
                .unwrap_or_default();
            self.parts_as_of = as_of;
        }
    }

    fn parts_of_input(&self, view: &View, graph: &Graph) -> BTreeMap<NodeId, f64> {
        let (mut parts, total, serving) =
            (BTreeMap::new(), position_bytes(graph), view.roster.serving().count());
        // While a slice is handed over, it comes to both homes.
        let draining = view.turns.edges().map(|(source, edge)| (source, edge.saturating_sub(1)));
        for (source, frame) in (0..view.sources.len()).map(|source| (source, u64::MAX)).chain(draining) {
            let entry = &view.sources[source];
            let (nodes, rate) =
                (self.beside(view, frame, source), graph[graph.inputs[entry.input].stream].rate);
            let part = source_token_bytes(graph, entry) as f64 * rate.count as f64 / rate.per as f64 / total;
            let homes = nodes.iter().filter(|&&node| view.roster.serves(node));
            // A frame whose worker is on this machine has no home copy.
            let elsewhere = 1.0 - homes.clone().count() as f64 / serving as f64;
            homes.for_each(|&node| *parts.entry(node).or_default() += part * elsewhere / nodes.len() as f64);
        }
        parts
    }

    /// What each home takes of the input from `frame` on.
    pub fn quotas(&self, view: &View, frame: u64) -> impl Iterator<Item = (NodeId, HomeQuota)> {
        self.parts.keys().filter_map(move |&node| Some((node, self.quota(view, frame, node)?)))
    }

    /// The same for one node, if it is a home.
    pub fn quota(&self, view: &View, frame: u64, node: NodeId) -> Option<HomeQuota> {
        Some(HomeQuota {
            offered: *self.parts.get(&node)?,
            room: MAX_SHARES * view.placements.of(frame)?.part(node),
        })
    }

    /// The part of a frame that goes to no home, and so to its second runner.
    pub fn homeless_part(&self, view: &View, graph: &Graph, frame: u64) -> f64 {
        let fullness = frame.saturating_sub(view.marks.first_frame) as f64 / max_backlog(view, graph);
        (1.0 - self.quotas(view, frame).map(|(_, quota)| quota.taken(fullness)).sum::<f64>()).max(0.0)
    }

    /// The nodes that are some source's home.
    pub fn nodes(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.parts.keys().copied()
    }

    /// Whether all nodes are on one host, so that there is no use in looking for another.
    pub fn is_one_host(&self) -> bool {
        self.is_one_host
    }

    /// The nodes of a machine. They need not be in service.
    pub fn on(&self, host: HostId) -> &[NodeId] {
        self.nodes.get(&host).map_or(&[], |nodes| nodes)
    }

    /// The nodes that share a machine with a source, as of a frame.
    pub fn beside(&self, view: &View, frame: u64, source: SourceId) -> &[NodeId] {
        view.host_of(frame, source).map_or(&[], |host| self.on(host))
    }

    /// The one of those whose turn it is. By rendezvous hashing, a node that comes or goes moves no other's blocks.
    pub fn of(&self, view: &View, frame: u64, source: SourceId) -> Option<NodeId> {
        let block = mix(mix(frame) ^ source as u64);
        self.beside(view, frame, source).iter().copied().min_by_key(|node| mix(block ^ u64::from(node.0)))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::model::view::Member;

    /// The homes that a source on `host` uses, among nodes with these hosts and addresses.
    fn homes_of(host: &str, nodes: &[(&str, &str)]) -> Vec<u32> {
        let (mut view, mut homes, version) = (View::default(), Homes::default(), ViewVersion(1));
        view.roster.edit(version).0.extend(nodes.iter().map(|&(host, address)| {
            Member::new(
                Profile { host: host.into(), address: address.into(), ..Profile::default() },
                0,
                version,
            )
        }));
        *view.source_hosts.edit(version) = view.source_hosts.moved(0, Some(HostId::of(host)), 0).unwrap();
        homes.follow(&view, None);
        Vec::from_iter(BTreeSet::from_iter((0..50).filter_map(|frame| Some(homes.of(&view, frame, 0)?.0))))
    }

    #[test]
    fn the_nodes_of_a_machine_take_turns() {
        let nodes = [("a", "10.0.0.1:1"), ("b", "10.0.0.2:1"), ("a", "10.0.0.1:2")];
        assert_eq!([homes_of("a", &nodes), homes_of("c", &nodes)], [vec![0, 2], vec![]]);
    }

    #[test]
    fn a_rack_is_no_home_but_a_machine_in_it_is_found_by_its_address() {
        let nodes = [("rack", "a:1"), ("rack", "b:1")];
        assert_eq!([homes_of("rack", &nodes), homes_of("b", &nodes)], [vec![], vec![1]]);
    }
}
