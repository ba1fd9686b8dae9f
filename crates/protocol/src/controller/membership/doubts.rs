//! Decides which nodes are in doubt.
//!
//! A node that goes down or restarts during a run may have lost its blocks. It stays in doubt until the other nodes
//! have copied those blocks again, or until the stream no longer needs them.

use std::collections::BTreeSet;

use retune_compiler::NodeId;

use crate::ViewVersion;
use crate::controller::observed::Observed;
use crate::model::frames::frame_tokens;
use crate::model::view::{Doubt, Member, Standing};

pub fn new_doubt(seen: Observed, has_restarted: bool) -> Option<Doubt> {
    let (version, limit) = (seen.log.next(), seen.view().marks.limit);
    seen.view().run.is_some().then_some(Doubt { version, limit, has_restarted })
}

/// The nodes that need be in doubt no longer, since their blocks have been copied again or freed.
pub fn settled_doubts(seen: Observed) -> Vec<NodeId> {
    let view = seen.view();
    let doubts: Vec<(NodeId, Doubt)> =
        view.roster.iter().filter_map(|(node, member)| Some((node, member.doubt?))).collect();
    let Some(newest) = doubts.iter().map(|(_, doubt)| doubt.version).max() else { return Vec::new() };
    // With two in doubt and one of them away, a block that only those two had could still turn up.
    let is_complete = doubts.len() == 1 || !view.roster.0.iter().any(Member::is_awaited);
    let is_made_good = is_complete && is_repaired(seen, newest);
    let frame = seen.log.draft.run.as_ref().map_or(1, |run| run.graph.frame);
    let is_outrun = |doubt: Doubt| view.marks.first_frame * frame >= doubt.limit.0;
    doubts.iter().filter(|&&(_, doubt)| is_made_good || is_outrun(doubt)).map(|&(node, _)| node).collect()
}

/// Whether every live node has made all its older blocks safe under this roster or a later one.
pub(super) fn is_repaired(seen: Observed, version: ViewVersion) -> bool {
    seen.view().roster.alive().all(|node| seen.report(node).is_some_and(|report| report.repaired >= version))
}

/// Whether every input has ended and been freed. No block is then needed, whatever doubts are left.
pub fn is_all_input_freed(seen: Observed) -> bool {
    let first_frame = seen.view().marks.first_frame;
    seen.log.draft.run.as_ref().is_some_and(|run| {
        let mut ends = run.bounds.ends.iter().enumerate();
        ends.all(|(input, &end)| end <= frame_tokens(&run.graph, input, first_frame).start)
    })
}

/// After a second loss: the absent nodes that may have blocks which no other node has, and so none can count.
/// Those that the operator has given up are left out.
pub fn last_holders(seen: Observed) -> BTreeSet<NodeId> {
    let roster = &seen.view().roster;
    // The last two nodes are never marked down, however long they are silent.
    let silent = roster.alive().filter(|&node| seen.membership.detector().is_overdue(seen.now, node));
    let mut lost = BTreeSet::from_iter(roster.in_doubt().chain(silent));
    if lost.len() < 2 || !roster.0.iter().any(Member::is_awaited) || is_all_input_freed(seen) {
        return BTreeSet::new();
    }
    let is_absent = |node| !roster.is_alive(node) || seen.membership.detector().is_overdue(seen.now, node);
    lost.retain(|&node| is_absent(node) && roster[node].standing < Standing::WrittenOff);
    lost
}
