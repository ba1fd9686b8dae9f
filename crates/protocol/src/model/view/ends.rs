//! The sources of which no scan can prove where they stopped, and the successors that have gone on all the same.

use std::collections::{BTreeMap, BTreeSet};

use retune_compiler::NodeId;
use retune_graph::Position;
use serde::{Deserialize, Serialize};

use super::View;
use crate::model::block::SourceId;
use crate::{Incarnation, ViewVersion};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ends {
    /// The nodes in doubt that have come back with an empty disk.
    pub emptied: BTreeSet<NodeId>,
    /// The nodes that are down and in doubt, and for which sources wait no longer. They may still return.
    pub passed_over: BTreeSet<NodeId>,
    /// For each source, the last incarnation whose scan may have missed blocks that were on two nodes. It overrules
    /// those like any others, should they come back.
    pub overruling: BTreeMap<SourceId, Incarnation>,
    pub unproven: BTreeMap<SourceId, UnprovenEnd>,
    /// Oldest first.
    pub resumptions: Vec<Resumption>,
}

/// Two hosts may have lost their disks while a source could write, and with them tokens of which no leader has heard.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct UnprovenEnd {
    pub since: ViewVersion,
    pub waiver: Waiver,
}

/// Whether a successor may go on without those tokens. After several losses the greatest holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Waiver {
    /// No two disks are known to be lost, as after a power cut.
    Needless,
    Given,
    Awaited,
}

/// A successor has gone on from an unproven end. Whatever was made of its source's tokens from `from` on, under an
/// earlier view, is *void*: the successor may send other samples there.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Resumption {
    pub version: ViewVersion,
    pub source: SourceId,
    pub from: u64,
    /// No source had sent anything beyond this, so no reader needs the record once the floor has passed it.
    pub limit: Position,
    /// If not, the disks are only not proved to be current.
    pub follows_a_loss: bool,
}

impl Ends {
    pub(crate) fn awaiting_waiver(&self) -> impl Iterator<Item = SourceId> {
        self.unproven.iter().filter(|(_, end)| end.waiver == Waiver::Awaited).map(|(&source, _)| source)
    }
}

impl View {
    pub(crate) fn is_passed_over(&self, node: NodeId) -> bool {
        self.roster[node].is_awaited() && self.ends.passed_over.contains(&node)
    }

    /// Whether a source that restarts has to wait for this node, unless it can be spared.
    pub(crate) fn is_waited_for(&self, node: NodeId) -> bool {
        self.roster[node].is_awaited() && !self.ends.passed_over.contains(&node)
    }
}
