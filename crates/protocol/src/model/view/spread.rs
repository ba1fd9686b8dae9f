//! Anti-affinity between the two copies of a block: which nodes may hold both, and which surely do not.
//!
//! A restarted source can go on without a whole host only if no block was ever acknowledged on that host alone. A mere
//! preference for two hosts proves nothing, so the view makes it a rule, and records where the rule is known to hold.
//! The controller waives it for a host while no other is in service.
//!
//! Every change here also gives the roster a new version. Receipts and answers carry that version, so whoever counts
//! copies knows a rule that is at least as new as the holders' own.

use retune_compiler::NodeId;
use serde::{Deserialize, Serialize};

use super::View;
use crate::ViewVersion;

/// How far the rule of two hosts holds for the blocks of one node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Separation {
    /// A copy on the same host counts as a second copy, if the rule is waived for that node too.
    #[default]
    Waived,
    /// Only a copy on another host counts, but older blocks may not have one yet.
    Required,
    /// The older blocks have one too.
    Verified,
}

/// The [`Separation`] of every node. The default assumes nothing, so it also serves for a store that has no record.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Spread {
    /// Indexed by [`NodeId`]. The rule is waived for nodes beyond the end.
    nodes: Vec<Separation>,
    /// The last version in which any node became [`Separation::Required`].
    last_required: ViewVersion,
}

impl Spread {
    pub fn of(&self, node: NodeId) -> Separation {
        self.nodes.get(node.0 as usize).copied().unwrap_or_default()
    }

    pub(crate) fn last_required(&self) -> ViewVersion {
        self.last_required
    }
}

impl View {
    /// Whether copies on these two nodes count as two, and so may acknowledge a block or end its repair.
    pub(crate) fn may_pair(&self, a: NodeId, b: NodeId) -> bool {
        let is_waived = |node| self.spread.of(node) == Separation::Waived;
        a != b && ((is_waived(a) && is_waived(b)) || !self.roster.share_a_host(a, b))
    }

    /// How many copies there are on `nodes`, which must all differ. If no two of them may pair, they count as one.
    pub(crate) fn count_copies(&self, nodes: &[NodeId]) -> usize {
        let has_pair = nodes.iter().any(|&a| nodes.iter().any(|&b| self.may_pair(a, b)));
        if has_pair { nodes.len() } else { nodes.len().min(1) }
    }

    pub(crate) fn set_separation(&mut self, node: NodeId, separation: Separation, version: ViewVersion) {
        self.roster.edit(version);
        let (spread, index) = (self.spread.edit(version), node.0 as usize);
        spread.nodes.resize(spread.nodes.len().max(index + 1), Separation::Waived);
        spread.nodes[index] = separation;
        if separation == Separation::Required {
            spread.last_required = version;
        }
    }
}
