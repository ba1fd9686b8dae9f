//! Opens the links that a plan will need, while the old plan still runs.
//!
//! In a large cluster most work stays among neighbours, whose links are always open. But a piece with only one team,
//! as any with state has, takes part in every frame. Its nodes are *hubs*: they ask another node for each unit. If each
//! of those paths had first to be found, a hub would fall further behind with every frame. So it opens a link to every
//! node before its plan takes over, and keeps them all alive.
//!
//! Every node also keeps links to the sources' homes. It turns to them only when input is late already.

use retune_compiler::{Compiled, NodeId};

use crate::agent::Agent;
use crate::agent::keep_alive::{KeepAlive, distant_homes, readers_nodes};

#[derive(Default)]
pub(super) struct WarmLinks {
    /// Only while this node is a hub of some plan in the view.
    hub: Option<KeepAlive>,
    is_opening: bool,
    homes: KeepAlive,
    home_count: usize,
}

impl WarmLinks {
    /// Whether some of a hub's links have yet to be dialled, or to answer for the first time.
    pub fn is_opening(&self) -> bool {
        self.is_opening
    }

    /// Call when the view's plans have changed.
    pub fn follow(&mut self, agent: &mut Agent) {
        let Some(me) = agent.me else { return };
        greet_teammates(agent, me);
        let mut plans = agent.resolved.run.iter().flat_map(|run| run.plans.values());
        if !plans.any(|plan| is_hub(plan, me)) {
            (self.hub, self.is_opening) = (None, false);
        } else if self.hub.is_none() && !readers_nodes(agent).is_empty() {
            (self.hub, self.is_opening) = (Some(KeepAlive::default()), true);
        }
    }

    pub fn tick(&mut self, agent: &mut Agent) {
        if agent.resolved.gathers_from_homes() {
            let count = agent.resolved.homes.nodes().len();
            // Sources open one after another, and the last must not have to wait for the next round.
            if self.homes.is_between_rounds() && count > std::mem::replace(&mut self.home_count, count) {
                self.homes = KeepAlive::default();
            }
            self.homes.tick(agent, distant_homes);
        }
        agent.peers.ignores_first_pings = self.is_opening;
        let Some(keep_alive) = &mut self.hub else { return };
        keep_alive.tick(agent, readers_nodes);
        if self.is_opening && keep_alive.is_between_rounds() && !agent.peers.is_any_unheard() {
            self.is_opening = false;
            agent.hurry();
        }
    }
}

fn greet_teammates(agent: &mut Agent, me: NodeId) {
    let Some(proposed) = agent.view().plans.proposed.clone() else { return };
    for team in proposed.plan.pieces.iter().flat_map(|piece| piece.crew.teams()) {
        let nodes = || team.shards.iter().flat_map(|shard| &shard.nodes).copied();
        if nodes().any(|node| node == me) {
            nodes().for_each(|node| agent.open_link(node));
        }
    }
}

/// Whether `node` runs every unit of a piece that reads input, or that trades values with a piece which is dealt.
fn is_hub(plan: &Compiled, node: NodeId) -> bool {
    let pieces = &plan.plan.pieces;
    let is_dealt = |piece: usize| pieces[piece].crew.teams().len() != 1;
    let is_ours = |piece: usize| {
        let mut shards = pieces[piece].crew.teams().iter().flat_map(|team| &team.shards);
        let owners = 1 + usize::from(plan.is_mirrored(piece));
        !is_dealt(piece) && shards.any(|shard| shard.nodes.iter().take(owners).any(|&it| it == node))
    };
    let ours: Vec<bool> = (0..pieces.len()).map(is_ours).collect();
    pieces.iter().enumerate().any(|(reader, piece)| {
        let reads = piece.stages.iter().flat_map(|&stage| &plan.graph[stage].reads);
        reads.map(|read| plan.piece_of(read.stream)).any(|maker| match maker {
            Some(maker) => (ours[reader] && is_dealt(maker)) || (ours[maker] && is_dealt(reader)),
            None => ours[reader],
        })
    })
}
