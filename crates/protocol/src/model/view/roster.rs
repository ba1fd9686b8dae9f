//! The nodes of a cluster, and how far each is believed.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};

use retune_compiler::NodeId;
use retune_graph::Position;
use serde::{Deserialize, Serialize};

use super::PlanEntry;
use crate::model::block::Holder;
use crate::{Footprint, ViewVersion};

/// What a node says of itself.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    pub name: String,
    pub address: String,
    /// Nodes on one host fail together, so they are not made partners if it can be helped.
    pub host: String,
    pub pid: u32,
    pub dir: Folders,
    pub cores: usize,
    pub memory_bytes: u64,
    /// Of all its drives together.
    pub disk_bytes: u64,
    pub footprint: Footprint,
}

/// A node's first folder, and how many it has.
///
/// The roster stores one text, so each further folder adds a NUL, which no path can have.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Folders(String);

impl Folders {
    pub fn new(first: &str, count: usize) -> Folders {
        Folders(first.to_owned() + &"\0".repeat(count.saturating_sub(1)))
    }

    pub fn first(&self) -> &str {
        self.0.trim_end_matches('\0')
    }

    pub(crate) fn count(&self) -> usize {
        1 + self.0.len() - self.first().len()
    }

    pub(crate) fn text_bytes(&self) -> usize {
        self.0.len()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    Up,
    Draining,
    Drained,
    Down,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub profile: Profile,
    pub boot: u64,
    pub state: State,
    /// The version in which it last came up.
    pub since: ViewVersion,
    pub doubt: Option<Doubt>,
    pub standing: Standing,
    /// Whether it was drained when it went down. Unless it has been restarted, it then comes back drained.
    /// On a node that is draining or drained now, it means [`Member::awaits_room`].
    pub was_drained: bool,
    /// Plans that were proposed in this version or earlier may count on more memory or speed than it has now.
    pub shrunk: ViewVersion,
    /// The version in which any of the above last changed.
    pub changed: ViewVersion,
}

/// Whether a node that is down is expected back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    Member,
    /// The operator does not expect it back, so `status` leaves it out. No guarantee relies on that.
    Forgotten,
    /// Only earlier releases stored these two. A controller turns them into members that are
    /// [passed over](super::Ends::passed_over).
    WrittenOff,
    Expelled,
}

/// A node went down or restarted, so it may have had blocks that it will never show again.
/// Until every one of those is known to have two other copies, its "I have nothing there" proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Doubt {
    pub version: ViewVersion,
    /// It can have had nothing beyond this.
    pub limit: Position,
    /// Whether another process has taken its place, with no proof that the disk is current. If not, it still has all
    /// that it had, should it come back.
    pub has_restarted: bool,
}

impl Member {
    /// One that has come up in version `since`, and is in no doubt.
    pub fn new(profile: Profile, boot: u64, since: ViewVersion) -> Member {
        Member {
            profile,
            boot,
            state: State::Up,
            since,
            doubt: None,
            standing: Standing::Member,
            was_drained: false,
            shrunk: ViewVersion(0),
            changed: since,
        }
    }

    /// Whether anybody may be counting on a copy that it has.
    pub(crate) fn is_relied_on(&self) -> bool {
        self.doubt.is_some() || matches!(self.state, State::Up | State::Draining)
    }

    /// Whether it is out of service because its host is too small for the run, and is to serve once there is room.
    pub(crate) fn awaits_room(&self) -> bool {
        matches!(self.state, State::Draining | State::Drained) && self.was_drained
    }

    /// Whether somebody asked for its drain, which can therefore be refused.
    pub(crate) fn is_draining_on_request(&self) -> bool {
        self.state == State::Draining && !self.awaits_room()
    }

    /// Whether its number may go to another node. To all others, that looks like a restart with an empty disk.
    pub(crate) fn is_dispensable(&self) -> bool {
        self.standing == Standing::Forgotten && self.doubt.is_none()
    }

    /// Whether it is down, and may yet come back with blocks that nobody else has.
    pub fn is_awaited(&self) -> bool {
        self.state == State::Down && self.doubt.is_some()
    }
}

/// Indexed by [`NodeId`]. A name keeps its number until it has been forgotten and the roster is full. A free number has no name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Roster(pub Vec<Member>);

impl Index<NodeId> for Roster {
    type Output = Member;

    fn index(&self, node: NodeId) -> &Member {
        &self.0[node.0 as usize]
    }
}

impl IndexMut<NodeId> for Roster {
    fn index_mut(&mut self, node: NodeId) -> &mut Member {
        &mut self.0[node.0 as usize]
    }
}

impl Roster {
    pub fn get(&self, node: NodeId) -> Option<&Member> {
        self.0.get(node.0 as usize)
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &Member)> + Clone {
        self.0.iter().enumerate().map(|(index, member)| (NodeId(index as u32), member))
    }

    pub fn find(&self, name: &str) -> Option<NodeId> {
        self.iter().find(|(_, member)| member.profile.name == name).map(|(node, _)| node)
    }

    /// The number that a node gets when it joins: that of its name, or a free one, or a new one.
    pub(crate) fn number_for(&self, name: &str) -> NodeId {
        self.find(name).or_else(|| self.find("")).unwrap_or(NodeId(self.0.len() as u32))
    }

    /// Whether it is to be given new work and new blocks.
    pub fn serves(&self, node: NodeId) -> bool {
        self.get(node).is_some_and(|member| member.state == State::Up)
    }

    pub fn serving(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.iter().filter(|(_, member)| member.state == State::Up).map(|(node, _)| node)
    }

    pub fn is_alive(&self, node: NodeId) -> bool {
        self.get(node).is_some_and(|member| member.state != State::Down)
    }

    pub fn alive(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.iter().filter(|(_, member)| member.state != State::Down).map(|(node, _)| node)
    }

    /// Whether it is alive, and the operator has not been told that it may be turned off.
    pub(crate) fn is_staying(&self, node: NodeId) -> bool {
        self.get(node).is_some_and(|member| matches!(member.state, State::Up | State::Draining))
    }

    /// Whether it may be asked for a block. One that is down for its disk still runs, and may have the last copy.
    pub fn is_readable(&self, node: NodeId) -> bool {
        self.is_alive(node) || self.get(node).is_some_and(Member::is_awaited)
    }

    /// The nodes that may be asked for a block: the live ones, and then the last resorts.
    pub fn readable(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.alive().chain(self.in_doubt().filter(|&node| !self.is_alive(node) && self.is_readable(node)))
    }

    pub fn in_doubt(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.iter().filter(|(_, member)| member.doubt.is_some()).map(|(node, _)| node)
    }

    /// Whether this holder's word still stands.
    pub fn vouches_for(&self, holder: Holder) -> bool {
        self.is_alive(holder.node) && self.get(holder.node).is_some_and(|member| member.since == holder.since)
    }

    /// Whether it has come back with less memory since that plan was made, and the plan is not known to fit in that.
    pub fn has_shrunk(&self, node: NodeId, plan: &PlanEntry) -> bool {
        self.get(node).is_some_and(|member| member.shrunk >= plan.since)
    }

    pub fn share_a_host(&self, a: NodeId, b: NodeId) -> bool {
        self.get(a).zip(self.get(b)).is_some_and(|(a, b)| a.profile.host == b.profile.host)
    }

    /// Whether copies on `holders`, which must all differ, are as safe as the cluster can make them: on two hosts, or on
    /// two nodes if no other host is in service.
    pub(crate) fn is_safe_on(&self, holders: impl IntoIterator<Item = NodeId>) -> bool {
        let mut holders = holders.into_iter().peekable();
        let (Some(first), Some(_)) = (holders.next(), holders.peek()) else { return false };
        let is_apart = |node| !self.share_a_host(first, node);
        holders.any(is_apart) || !self.serving().any(is_apart)
    }

    /// Sorts `nodes` so that those in service come first, and hosts take turns. They keep their order otherwise.
    pub(crate) fn interleave_hosts(&self, nodes: &mut [NodeId]) {
        let mut seen = BTreeMap::new();
        nodes.sort_by_cached_key(|&node| {
            let neighbours = seen.entry(&self[node].profile.host).and_modify(|it| *it += 1).or_insert(0);
            (!self.serves(node), *neighbours)
        });
    }

    /// Dates the members that differ from those of `old`.
    pub(crate) fn date_changes(&mut self, old: &Roster, version: ViewVersion) {
        for (index, member) in self.0.iter_mut().enumerate() {
            if old.0.get(index) != Some(member) {
                member.changed = version;
            }
        }
    }

    pub fn name(&self, node: NodeId) -> &str {
        self.get(node).map_or("?", |member| &member.profile.name)
    }
}
