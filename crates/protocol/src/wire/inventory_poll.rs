//! An inventory poll: the leader asks every node what it holds of each source.
//!
//! A source gets its acknowledgements from the nodes, so the leader may know nothing of them: it may be new, or the
//! source may be dead or cut off from it. Whatever would destroy input is therefore decided by an inventory poll.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::model::block::SourceId;
use crate::model::view::{Adopted, RunId};
use crate::{Time, ViewVersion};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Question {
    /// When the inventory poll began, by the leader's clock. The answer repeats it.
    pub began: Time,
    pub run: RunId,
    /// A node answers only under a view that is at least this new. If that says that the run is stopping, the node
    /// takes no new input, so its answer stays true.
    pub version: ViewVersion,
    /// For each source, the tokens that the leader already knows to be acknowledged.
    pub known: Vec<u64>,
    /// Tokens that a source says it does not have, and of which the leader needs an exact answer.
    pub probed: Vec<(SourceId, u64)>,
    /// What sources say that their recovery scans found.
    pub claims: Vec<(SourceId, Adopted)>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Answer {
    pub began: Time,
    /// The node's tokens beyond those that are known, whether they are synced, being written or unreadable.
    /// If there are very many stretches, the later ones are joined across their gaps.
    pub held: Vec<(SourceId, Range<u64>)>,
    /// Those of them that it knows to be synced on two nodes. If there are very many, the later ones are left out.
    pub replicated: Vec<(SourceId, Range<u64>)>,
    /// Those of the probed tokens that it holds, each with whether it has only a damaged copy.
    pub probed: Vec<((SourceId, u64), bool)>,
    /// The sources whose claims leave out tokens that it holds, each with whether all such copies are damaged.
    pub omitted: Vec<(SourceId, bool)>,
    /// The sources that have lately told the node that they are waiting for the cluster.
    pub waiting: Vec<SourceId>,
}
