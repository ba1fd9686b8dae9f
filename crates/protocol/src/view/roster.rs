//! The nodes of a cluster, and how far each is believed.

use std::ops::{Index, IndexMut};

use retune_compiler::NodeId;
use retune_graph::Position;
use serde::{Deserialize, Serialize};

use crate::block::Holder;

/// What a node says of itself.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    pub name: String,
    pub address: String,
    /// Nodes on one host fail together, so they are not made partners if it can be helped.
    pub host: String,
    pub pid: u32,
    pub dir: String,
    pub cores: usize,
    pub memory_bytes: u64,
    pub disk_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    Up,
    Draining,
    Drained,
    Down,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Member {
    pub profile: Profile,
    pub boot: u64,
    pub state: State,
    /// The version in which it last came up.
    pub since: u64,
    pub doubt: Option<Doubt>,
    /// The operator says that it will never be back. It is not waited for, but the partners of its blocks must be.
    pub is_forgotten: bool,
}

/// A node went down or restarted, so it may have had blocks that it will never show again.
/// Until every one of those is known to have two other copies, its "I have nothing there" proves nothing.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Doubt {
    pub version: u64,
    /// It can have had nothing beyond this.
    pub limit: Position,
}

impl Member {
    /// Whether it is down, and may yet come back with blocks that nobody else has.
    pub fn is_awaited(&self) -> bool {
        self.state == State::Down && self.doubt.is_some() && !self.is_forgotten
    }
}

/// Indexed by [`NodeId`]. A name keeps its number for ever.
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

    /// Whether this holder's word still stands.
    pub fn vouches_for(&self, holder: Holder) -> bool {
        self.is_alive(holder.node) && self.get(holder.node).is_some_and(|member| member.since == holder.since)
    }

    pub fn name(&self, node: NodeId) -> &str {
        self.get(node).map_or("?", |member| &member.profile.name)
    }
}
