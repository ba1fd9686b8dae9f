//! Keeps hosts out of service while they are too small for the run.
//!
//! With a second host in service, every block needs a copy outside the largest. If the input that the program needs at
//! once does not fit there, the stream stops for good. So whatever has joined, returned or been lost:
//!
//! 1. if all the nodes that are present have that room, all serve;
//! 2. if not, and one host has it alone, only that host serves, and the others [await room](Member::awaits_room);
//! 3. otherwise no choice helps, and nothing changes.
//!
//! It goes by the sizes of the disks and never by how full or slow they are. See journal/small-hosts.md.

use std::collections::{BTreeMap, BTreeSet};

use retune_compiler::NodeId;

use crate::controller::observed::Observed;
use crate::model::frames::least_frames;
use crate::model::storage::{StorageNeeds, Unopened};
use crate::model::view::{Member, Profile, Roster, State};

enum Service<'a> {
    All,
    Only(&'a str),
    Unchanged,
}

/// The nodes that serve, or would if there were room.
fn present(seen: Observed<'_>) -> impl Iterator<Item = (NodeId, &Member)> + Clone {
    let roster = &seen.view().roster;
    roster.iter().filter(move |&(node, it)| roster.serves(node) || (it.awaits_room() && !seen.is_quiet(node)))
}

fn service<'a>(seen: Observed, nodes: impl Iterator<Item = &'a Profile> + Clone) -> Service<'a> {
    let Some(run) = &seen.log.draft.run else { return Service::All };
    let needs = StorageNeeds::new(&run.graph, seen.view(), None, Unopened::OneSource);
    let positions = least_frames(&run.graph, run.longest_span()).saturating_mul(run.graph.frame);
    if needs.check(positions, nodes.clone(), false).is_ok() {
        return Service::All;
    }
    let mut hosts: BTreeMap<&str, Vec<&Profile>> = BTreeMap::new();
    nodes.for_each(|profile| hosts.entry(&profile.host).or_default().push(profile));
    // Two hosts that each have the room alone also have it together, so there is no choice to make.
    let alone = hosts.iter().find(|(_, nodes)| needs.check(positions, nodes.iter().copied(), false).is_ok());
    alone.map_or(Service::Unchanged, |(host, _)| Service::Only(host))
}

/// Whether a node that is about to join must await room. `node` is the number that it gets.
pub fn must_await_room<'a>(seen: Observed<'a>, node: NodeId, profile: &'a Profile) -> bool {
    let others = present(seen).filter(|&(other, _)| other != node).map(|(_, member)| &member.profile);
    matches!(service(seen, others.chain([profile])), Service::Only(host) if host != profile.host)
}

/// The nodes that are to begin or to stop awaiting room, each with whether it is to await it.
pub fn room_changes(seen: Observed) -> Vec<(NodeId, bool)> {
    let only = match service(seen, present(seen).map(|(_, member)| &member.profile)) {
        Service::All => None,
        Service::Only(host) => Some(host),
        Service::Unchanged => return Vec::new(),
    };
    let change = |(node, member): (NodeId, &Member)| {
        let must_await = only.is_some_and(|host| host != member.profile.host);
        (must_await != member.awaits_room()).then_some((node, must_await))
    };
    present(seen).filter_map(change).collect()
}

/// A node that served may hold blocks, so it leaves by a drain.
pub fn set_awaiting(member: &mut Member, must_await: bool) {
    (member.state, member.was_drained) = (if must_await { State::Draining } else { State::Up }, must_await);
    match must_await {
        true => tracing::warn!(node = member.profile.name, "its host is too small, so it leaves service"),
        false => tracing::info!(node = member.profile.name, "there is room now, so it serves"),
    }
}

/// The nodes that await room and are not yet drained, if there are any. No request drives their drain.
pub fn leaving(roster: &Roster) -> Option<BTreeSet<NodeId>> {
    let leaving = roster.iter().filter(|(_, it)| it.awaits_room() && it.state == State::Draining);
    Some(BTreeSet::from_iter(leaving.map(|(node, _)| node))).filter(|nodes| !nodes.is_empty())
}
