//! Which kernels a plan puts on a node.

use retune_compiler::{Compiled, NodeId};
use retune_graph::{Slice, StageId};

/// The pieces that `node` must be ready for, each with what makes its kernel the same under any plan.
pub(crate) fn kernels_on(
    plan: &Compiled,
    node: NodeId,
) -> impl Iterator<Item = (usize, (&[StageId], Slice))> {
    plan.shards_on(node)
        .into_iter()
        .map(|(piece, slice)| (piece, (&plan.plan.pieces[piece].stages[..], slice)))
}
