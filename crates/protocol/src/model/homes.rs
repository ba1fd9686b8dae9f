//! Homes: the nodes on a source's own machine, which take the first copy of its blocks.
//!
//! The second copy goes to the *worker*, the node that is to compute the frame. So a block is on two hosts although
//! it has crossed the network only once. Like a deal, a home is only advice: any two hosts can acknowledge a block.

use std::collections::BTreeMap;

use retune_compiler::NodeId;

use crate::model::block::SourceId;
use crate::model::view::{HostId, Profile, Roster, Standing, View};
use crate::rng::mix;
use crate::{Nodes, ViewVersion};

/// The nodes of each machine, under every name that a source may give for it.
#[derive(Default)]
pub(crate) struct Homes {
    /// The version of the roster that this was made from.
    roster: ViewVersion,
    nodes: BTreeMap<HostId, Nodes>,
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
        let machine_of = |node: NodeId| machine(&roster[node].profile);
        by_host.retain(|_, nodes| nodes.iter().all(|&node| machine_of(node) == machine_of(nodes[0])));
        by_address.append(&mut by_host);
        Homes { roster: version, nodes: by_address }
    }

    /// Call after every change of the view.
    pub fn follow(&mut self, view: &View) {
        if self.roster != view.roster.changed {
            *self = Homes::new(&view.roster, view.roster.changed);
        }
    }

    /// The nodes of a machine. They need not be in service.
    pub fn on(&self, host: HostId) -> &[NodeId] {
        self.nodes.get(&host).map_or(&[], |nodes| nodes)
    }

    /// The nodes that share a machine with a source, as of a frame.
    pub fn beside(&self, view: &View, frame: u64, source: SourceId) -> &[NodeId] {
        view.source_hosts.of(frame, source).map_or(&[], |host| self.on(host))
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
        homes.follow(&view);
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
