//! A plan as it is sent. It names every node, and goes to every node.
//!
//! Its teams repeat a few ways to split a piece, and its nodes follow the circuit, along which the step from one id to
//! the next has only three values. So with steps in place of ids, compression leaves little but the plan's choices and
//! its shares. Unlike placing it again on each node, that is exact for any plan, and needs none of the leader's measurements.

use std::sync::{Arc, OnceLock};

use retune_compiler::{Crew, NodeId, Plan};

use super::deflated::{deflate, inflate};
use crate::limits::MAX_PLAN_BYTES;

/// A step can take five times the bytes of an id, and the leader's own plans grow with the cluster.
const MAX_INFLATED_BYTES: usize = 100 * MAX_PLAN_BYTES;

/// The packed form of one plan, which is made when it is first sent.
#[derive(Clone, Debug, Default)]
pub struct PackedPlan(Arc<OnceLock<Vec<u8>>>);

impl PackedPlan {
    pub(super) fn of(&self, plan: &Plan) -> &[u8] {
        self.0.get_or_init(|| {
            deflate(&recode(plan.clone(), |id, last| id.wrapping_sub(std::mem::replace(last, id))))
        })
    }

    pub(super) fn unpack(packed: &[u8]) -> Option<Plan> {
        Some(recode(inflate(packed, MAX_INFLATED_BYTES)?, |step, last| {
            *last = last.wrapping_add(step);
            *last
        }))
    }
}

/// Replaces each node's id. `code` gets one state for the shards' first nodes, and another for their standbys.
fn recode(mut plan: Plan, code: impl Fn(u32, &mut u32) -> u32) -> Plan {
    let mut states = [0; 2];
    for piece in &mut plan.pieces {
        let Crew::Teams(teams) = &mut piece.crew else { continue };
        for shard in teams.iter_mut().flat_map(|team| &mut team.shards) {
            for (rank, NodeId(id)) in shard.nodes.iter_mut().enumerate() {
                *id = code(*id, &mut states[rank.min(1)]);
            }
        }
    }
    plan
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use retune_compiler::{Piece, Shard, Team};

    use super::*;

    proptest! {
        #[test]
        fn any_plan_comes_back_the_same(shards in prop::collection::vec(prop::collection::vec(any::<u32>(), 0..4), 0..9)) {
            let shard = |ids: Vec<u32>| Shard { slice: Default::default(), nodes: ids.into_iter().map(NodeId).collect() };
            let teams = vec![Team { share: 1, shards: shards.into_iter().map(shard).collect() }; 2];
            let pieces = [Crew::Holders, Crew::Teams(teams)].map(|crew| Piece { stages: vec![], span: 1, tile: 1, crew });
            let plan = Plan { pieces: pieces.into() };
            prop_assert_eq!(PackedPlan::unpack(PackedPlan::default().of(&plan)), Some(plan));
        }
    }
}
