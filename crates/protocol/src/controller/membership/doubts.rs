//! Decides which nodes are in doubt.
//!
//! A node that goes down or restarts during a run may have lost its blocks. It stays in doubt until the other nodes
//! have copied those blocks again, or until the stream no longer needs them.

use std::collections::{BTreeMap, BTreeSet};

use retune_compiler::NodeId;
use retune_graph::Position;

use crate::ViewVersion;
use crate::controller::observed::Observed;
use crate::model::frames::{frame_of, frame_tokens};
use crate::model::view::{Doubt, Member, Standing};
use crate::wire::report::ClientReport;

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
    // With two hosts in doubt and a node still away, a block that only they had could yet turn up.
    let is_complete = view.can_spare(view.roster.in_doubt()) || !view.roster.0.iter().any(Member::is_awaited);
    let is_made_good = is_complete && is_repaired(seen, newest);
    let frame = seen.log.draft.run.as_ref().map_or(1, |run| run.graph.frame);
    let is_outrun = |doubt: Doubt| view.marks.first_frame * frame >= doubt.limit.0;
    doubts.iter().filter(|&&(_, doubt)| is_made_good || is_outrun(doubt)).map(|&(node, _)| node).collect()
}

/// A lower limit for the doubts, when one host is away and a node of another has restarted.
///
/// Repair cannot end such doubts, so they last until the floor has passed their limit. At first that lies as far ahead as
/// all the disks hold, although the nodes can have had only what the sources had sent by then.
pub fn narrower_doubt_limit(seen: Observed) -> Option<Position> {
    let (view, roster) = (seen.view(), &seen.view().roster);
    let away = || roster.in_doubt().filter(|&node| roster[node].is_awaited());
    // Two hosts that are away might only be cut off, and still be replicating new blocks between them.
    if away().next().is_none() || !view.can_spare(away()) || view.can_spare(roster.in_doubt()) {
        return None;
    }
    let doubts = || roster.0.iter().filter_map(|member| member.doubt);
    let limit = sent_before(seen, doubts().map(|doubt| doubt.version).max()?)?;
    doubts().any(|doubt| limit < doubt.limit).then_some(limit)
}

/// A position beyond every block that any source sent before it knew of `version`. `None` unless all have said.
fn sent_before(seen: Observed, version: ViewVersion) -> Option<Position> {
    let (view, graph) = (seen.view(), &seen.log.draft.run.as_ref()?.graph);
    let informed = seen.progress.clients().values().filter(|client| client.version >= version);
    let next_frames = BTreeMap::from_iter(informed.filter_map(|client| {
        let ClientReport::Source(report) = &client.report else { return None };
        let entry = view.sources.get(report.source).filter(|_| view.run_id() == Some(report.run))?;
        let is_writer = entry.is_decided() && entry.is_opened_by(report.incarnation, report.secret);
        is_writer.then_some((report.source, report.next_frame))
    }));
    let mut frames = 0;
    for (source, entry) in view.sources.iter().enumerate() {
        let frame_after = |token| frame_of(graph, entry.input, token).saturating_add(1);
        let sent = entry.end.map(frame_after).or(next_frames.get(&source).copied())?;
        frames = frames.max(sent).max(frame_after(entry.adoptions.reach()));
    }
    // A source that is no member may lie. But each of its blocks has had the vote of some juror in every quorum.
    let mut juries = view.sources.iter().filter_map(|entry| entry.jury.as_ref());
    juries.all(|jury| jury.has_quorum(&view.roster)).then_some(())?;
    for node in view.roster.alive() {
        frames = frames.max(seen.report(node).filter(|report| report.version >= version)?.voted_until);
    }
    Some(Position(frames.saturating_mul(graph.frame)))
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
    let is_one_loss = seen.view().can_spare(lost.iter().copied());
    if is_one_loss || !roster.0.iter().any(Member::is_awaited) || is_all_input_freed(seen) {
        return BTreeSet::new();
    }
    let is_absent = |node| !roster.is_alive(node) || seen.membership.detector().is_overdue(seen.now, node);
    lost.retain(|&node| is_absent(node) && roster[node].standing < Standing::WrittenOff);
    lost
}
