//! Choices: all of a plan but the nodes and their shares.

use std::sync::Arc;

use retune_graph::{Graph, Slice, StageId};
use serde::{Deserialize, Serialize};

use crate::{Compiled, Crew, NodeId, Piece, Plan, PlanError, Shard, Team};

/// An all-to-all exchange among more nodes than this is mostly small messages and waiting for the slowest.
pub const USUAL_TEAM: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Choices {
    pub pieces: Vec<PieceChoice>,
}

/// See [`Piece`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PieceChoice {
    pub stages: Vec<StageId>,
    pub span: u64,
    pub tile: u64,
    pub split: Split,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Split {
    /// By time, to whoever holds the input.
    Holders,
    /// By time, to single nodes. A sequential piece stays on one.
    Whole,
    /// Along an axis within teams of at most `team` nodes, and by time between teams. A sequential piece has
    /// one team.
    Axis { axis: String, team: usize },
}

impl Choices {
    /// The same with a span that is no longer.
    pub(super) fn with_span(&self, span: u64) -> Choices {
        let pieces = self.pieces.iter().map(|it| PieceChoice { span, tile: it.tile.min(span), ..it.clone() });
        Choices { pieces: pieces.collect() }
    }

    /// The choices behind a plan, so that it can be placed again on other nodes or in other shares.
    pub fn of(plan: &Compiled) -> Choices {
        let pieces = plan.plan.pieces.iter().enumerate().map(|(index, piece)| {
            let teams = piece.crew.teams();
            let axis =
                teams.iter().flat_map(|team| &team.shards).find_map(|shard| shard.slice.0.keys().next());
            let largest = teams.iter().map(|team| team.shards.len()).max().unwrap_or(1);
            let split = match axis.cloned() {
                None if teams.is_empty() => Split::Holders,
                None => Split::Whole,
                // A lone team may be small only for want of nodes.
                Some(axis) if teams.len() == 1 && !plan.is_sequential(index) => {
                    Split::Axis { axis, team: largest.max(USUAL_TEAM) }
                }
                Some(axis) => Split::Axis { axis, team: largest },
            };
            PieceChoice { stages: piece.stages.clone(), span: piece.span, tile: piece.tile, split }
        });
        Choices { pieces: pieces.collect() }
    }
}

/// Checks a fusion and its spans, by putting every piece whole on one node.
pub(super) fn on_one_node(
    graph: &Arc<Graph>,
    pieces: impl Iterator<Item = (Vec<StageId>, u64)>,
) -> Result<Compiled, PlanError> {
    let team = Team { share: 1, shards: vec![Shard { slice: Slice::default(), nodes: vec![NodeId(0)] }] };
    let pieces = pieces.map(|(stages, span)| Piece {
        stages,
        span,
        tile: span,
        crew: Crew::Teams(vec![team.clone()]),
    });
    Compiled::new(graph.clone(), Plan { pieces: pieces.collect() })
}
