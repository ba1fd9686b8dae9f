//! Takes their shards from nodes that hold the stream back by more than their death would.
//!
//! The same pieces are placed on the other nodes, whose shards can then start from the owners' state as it stands. That
//! costs a slow processor next to nothing. But if the owners' links crawl, or no live switch can be made now, the owners
//! are given up, and the others go back to the last snapshot.

use std::collections::BTreeSet;
use std::time::Duration;

use retune_compiler::{Choices, NodeId, Proposal};

use super::shortlist::Shortlist;
use super::standing::Standing;
use crate::model::{LARGE_CHANGE, Model, NOISE};
use crate::{Cause, Situation, Slowness};

/// Slow processors with state are given up if the others would carry so many times as much without them.
const CRAWL: f64 = 2.0;
/// The model is rough about a node that crawls. It explains a backlog if it gives the plan under so many times the load.
const ROUGHNESS: f64 = 3.0;
/// A replay from the snapshot may take so many seconds for each time as much that the plan would then carry. An ordinary
/// switch would take about as long.
const REPLAY_SECONDS: f64 = 2.0;
/// If even the usual link seems to carry fewer bytes a second, it is the network's delays that are being timed. Those
/// make one node after another look slow, and giving each up would only add replays.
pub(crate) const MIN_USUAL_LINK: f64 = 1e6;
/// A paused plan rides out a processor that is slow for less than this. The test of a link takes about as long.
const HICCUP: Duration = Duration::from_secs(1);

/// Whether the stream would be rid of this cause without the node's shards.
fn is_cured_by_leaving(cause: Cause) -> bool {
    match cause {
        Cause::Stopped(_) | Cause::Processor(_) => true,
        Cause::Link { usual, .. } => usual >= MIN_USUAL_LINK,
        Cause::Disk { .. } => false,
    }
}

pub(super) struct Rescue {
    /// The present plan, placed on the other nodes.
    pub proposal: Proposal,
    pub slow: Vec<NodeId>,
    /// Whether the slow nodes hand their state over in a live switch. If not, they are given up.
    pub is_handover: bool,
}

pub(super) fn plan(
    at: &Situation,
    model: &Model,
    standing: &Standing,
    shortlist: &Shortlist,
) -> Option<Rescue> {
    if !standing.is_behind && (!standing.is_slipping || standing.modelled > ROUGHNESS * standing.demand()) {
        return None;
    }
    let teams = at.plan.plan.pieces.iter().flat_map(|piece| piece.crew.teams());
    let owners = BTreeSet::from_iter(teams.flat_map(|team| &team.shards).map(|shard| shard.nodes[0]));
    let has_lasted = |it: &Slowness| !at.paused || !it.cause.is_processor() || at.now >= it.since + HICCUP;
    let causes =
        owners.into_iter().filter_map(|node| Some((node, model.slowness(node).filter(has_lasted)?.cause)));
    let (slow, causes): (Vec<_>, Vec<_>) = causes.filter(|&(_, cause)| is_cured_by_leaving(cause)).unzip();
    let mut rest = standing.machines.clone();
    rest.nodes.retain(|node| slow.binary_search(&node.id).is_err());
    if slow.is_empty() || rest.nodes.len() < 2 {
        return None;
    }
    let proposal = Proposal::new(&at.plan.graph, &Choices::of(at.plan), &rest).ok()?;
    let expected = proposal.prediction.positions_per_second;
    let replay = at.delivered.saturating_sub(at.machines.floor.0) as f64 / expected;
    let pieces = at.plan.plan.pieces.iter().enumerate().filter(|&(index, _)| at.plan.is_sequential(index));
    let mut with_state = pieces.flat_map(|(_, piece)| piece.crew.teams()).flat_map(|team| &team.shards);
    let has_state = with_state.any(|shard| slow.binary_search(&shard.nodes[0]).is_ok());
    // A full link would hold up the state that it must hand over, and delivers well below its rate.
    let is_worth_it = match causes.iter().all(|it| it.is_processor()) {
        true => (has_state || at.paused) && expected > CRAWL * standing.modelled,
        false if expected > LARGE_CHANGE * standing.modelled => true,
        false => {
            standing.is_lagging
                && expected > standing.modelled
                && standing.recent_delivery * NOISE < standing.modelled
        }
    };
    if !is_worth_it {
        return None;
    }
    // A paused tuner has no ordinary switch to fall back on.
    let is_replay_long = has_state && !at.paused && replay > REPLAY_SECONDS * expected / standing.modelled;
    let is_handover = !at.paused
        && causes.iter().all(|it| matches!(it, Cause::Processor(_)))
        && !shortlist.has_failed(&proposal.compiled)
        && (at.obstacle)(&proposal).is_none();
    (is_handover || !is_replay_long).then_some(Rescue { proposal, slow, is_handover })
}
