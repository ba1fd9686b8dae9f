//! How far each source can have been read, where no scan can prove how far it got.
//!
//! Two nodes acknowledge a block, and its output can be read, before the leader hears of it. But they serve nothing
//! beyond the [`Bound`]. So when nodes of two hosts come into doubt, the tokens before the bound are [`Unsure`]: any that
//! a scan does not find may have been read. They get the same bytes again, or are [`Forgone`].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use retune_compiler::NodeId;
use retune_graph::{Graph, Position};
use serde::{Deserialize, Serialize};

use super::{Loss, View};
use crate::model::block::SourceId;
use crate::model::frames::frame_from;
use crate::{Incarnation, ViewVersion};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bound {
    /// How far it runs ahead of the input. `None` if output is to go on with no controller, as far as input is let in.
    pub lead: Option<Duration>,
    /// Nodes serve only the frames before this one. It never falls.
    pub frame: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ends {
    /// The nodes in doubt that have come back with an empty disk.
    pub emptied: BTreeSet<NodeId>,
    /// The nodes that are down and in doubt, and for which sources wait no longer. They may still return.
    pub passed_over: BTreeSet<NodeId>,
    /// For each source, the last incarnation whose scan may have missed blocks that were on two nodes. It overrules
    /// those like any others, should they come back.
    pub overruling: BTreeMap<SourceId, Incarnation>,
    pub unsure: BTreeMap<SourceId, Unsure>,
    /// The frame after the last that has been unsure, and has then been acknowledged.
    pub settled_until: u64,
    /// Oldest first.
    pub forgone: Vec<Forgone>,
}

/// The tokens of a source that are not known to be acknowledged, and may have been read from nodes that are in doubt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Unsure {
    /// The version in which `until` was last raised. A sender's word lowers it only if it knew of that.
    pub since: ViewVersion,
    pub until: u64,
    /// What the newest incarnation has taken over of that. Its word says nothing of these.
    pub inherited: u64,
    /// Whether two of those nodes have lost the proof of their disks. If not, all but `inherited` ends with the doubts.
    pub is_lasting: bool,
    /// Whether some are passed over. They may be running on, beside the old sender.
    pub is_cut_off: bool,
    pub waiver: Waiver,
    /// An open fill goes on at least to this token.
    pub rejoin_at: u64,
}

/// Whether a successor may go on without the unsure tokens. After several losses the greatest holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Waiver {
    /// No two disks are known to be lost, as after a power cut. Only a plain source needs one.
    #[default]
    Unasked,
    Given,
    /// A plain source has been refused, or waits.
    Asked,
    /// Two disks have come back empty, so every successor waits.
    Awaited,
}

/// Unsure tokens whose successor could not repeat them. They are a [fill](super::Fills), and their outputs are withheld.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Forgone {
    /// The version of the [`Loss`] that they are part of.
    pub loss: ViewVersion,
    pub source: SourceId,
    /// In order. The last is cut short if the real source returns within it.
    pub tokens: Vec<Range<u64>>,
    /// State may have been computed from the earlier samples up to this token.
    pub until: u64,
}

impl View {
    /// The frame after the last that any node can have served.
    pub(crate) fn reach(&self, graph: &Graph) -> u64 {
        let limit = self.marks.limit.0.div_ceil(graph.frame);
        if self.bound.lead.is_some() { self.bound.frame.min(limit) } else { limit }
    }

    pub(crate) fn is_within_bound(&self, frame: u64) -> bool {
        self.bound.lead.is_none() || frame < self.bound.frame
    }

    pub(crate) fn is_passed_over(&self, node: NodeId) -> bool {
        self.roster[node].is_awaited() && self.ends.passed_over.contains(&node)
    }

    /// Whether a source that restarts has to wait for this node, unless it can be spared.
    pub(crate) fn is_waited_for(&self, node: NodeId) -> bool {
        self.roster[node].is_awaited() && !self.ends.passed_over.contains(&node)
    }

    pub fn forgone_in(&self, loss: &Loss) -> impl Iterator<Item = &Forgone> {
        self.ends.forgone.iter().filter(move |it| it.loss == loss.version)
    }

    /// The position before which tokens from state that this loss has touched are withheld, once that is known.
    pub fn withheld_until(&self, graph: &Graph, loss: &Loss) -> Option<Position> {
        let frames =
            self.forgone_in(loss).map(|it| frame_from(graph, self.sources[it.source].input, it.until));
        Some(loss.exposed_until?.max(Position(frames.max().unwrap_or(0).saturating_mul(graph.frame))))
    }
}
