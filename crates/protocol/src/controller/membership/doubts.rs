//! Decides which nodes are in doubt.
//!
//! A node that goes down or restarts during a run may have lost its blocks. It stays in doubt until the other nodes
//! have copied those blocks again, or until the stream no longer needs them.

use std::collections::{BTreeMap, BTreeSet};

use retune_compiler::NodeId;
use retune_graph::Position;

use super::Membership;
use super::leaving::scarce;
use crate::ViewVersion;
use crate::controller::observed::Observed;
use crate::model::frames::{frame_of, frame_tokens};
use crate::model::view::{Doubt, Member, View};
use crate::wire::report::ClientReport;

pub fn new_doubt(seen: Observed, has_restarted: bool) -> Option<Doubt> {
    let (version, limit) = (seen.log.next(), seen.view().marks.limit);
    seen.view().run.is_some().then_some(Doubt { version, limit, has_restarted })
}

/// The nodes that need be in doubt no longer, since their blocks have been copied again or freed.
/// `has_all` says that the others are known to have all that any output needs.
pub fn settled_doubts(seen: Observed, has_all: bool) -> Vec<NodeId> {
    let view = seen.view();
    let doubts: Vec<(NodeId, Doubt)> =
        view.roster.iter().filter_map(|(node, member)| Some((node, member.doubt?))).collect();
    let Some(newest) = doubts.iter().map(|(_, doubt)| doubt.version).max() else { return Vec::new() };
    // What only the nodes that are passed over may have is given up, or will be overruled.
    let is_given_up = has_all && !view.roster.in_doubt().any(|node| view.is_waited_for(node));
    let is_made_good = match may_hide_blocks(view, view.roster.in_doubt()) && !is_given_up {
        false => is_repaired(seen, newest),
        true => is_second_round(view, seen.membership.rescued) && is_rescued(seen),
    };
    let frame = seen.log.draft.run.as_ref().map_or(1, |run| run.graph.frame);
    let is_outrun = |doubt: Doubt| view.marks.first_frame * frame >= doubt.limit.0;
    doubts.iter().filter(|&&(_, doubt)| is_made_good || is_outrun(doubt)).map(|&(node, _)| node).collect()
}

/// Whether a block that only these doubted nodes had could yet turn up: they are on two hosts, and one is still away.
fn may_hide_blocks(view: &View, mut doubted: impl Iterator<Item = NodeId> + Clone) -> bool {
    !view.can_spare(doubted.clone()) && doubted.any(|node| view.roster[node].is_awaited())
}

/// Whether nothing can be hidden after all, since enough of the nodes that are down still run, and have handed all that
/// they had to nodes in service. Nodes that are down for their disks do so, if those can still be read.
fn is_rescued(seen: Observed) -> bool {
    let (view, roster) = (seen.view(), &seen.view().roster);
    let has_handed_over = |node: NodeId| {
        let report = seen.membership.reports().get(&node).filter(|report| report.run == view.run_id());
        roster[node].doubt.is_some_and(|doubt| !doubt.has_restarted)
            && report.is_some_and(|report| report.repaired >= roster.changed)
    };
    !may_hide_blocks(view, roster.in_doubt().filter(|&node| !has_handed_over(node)))
        && is_repaired(seen, roster.changed)
        && scarce(seen, roster.serving()) == 0
}

/// Whether all nodes must report again under a new roster, since one may have done so before it got a rescued block.
pub fn must_confirm_rescue(seen: Observed) -> bool {
    let view = seen.view();
    may_hide_blocks(view, view.roster.in_doubt())
        && !is_second_round(view, seen.membership.rescued)
        && is_rescued(seen)
}

/// Whether the present roster is the one that was made in version `asked`, to have every node report again.
/// It must have changed nothing else, or there are new blocks to hand over under it.
pub(super) fn is_second_round(view: &View, asked: ViewVersion) -> bool {
    let has_news = view.spread.changed == asked || view.roster.0.iter().any(|member| member.changed == asked);
    view.roster.changed == asked && !has_news
}

impl Membership {
    /// Records that this `version` of the roster is made to confirm a rescue.
    pub fn note_rescue(&mut self, version: ViewVersion) {
        self.rescued = version;
    }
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
        let turn = view.turn_in(report.source, report.incarnation, report.secret)?;
        let is_last_writer = entry.is_decided() && turn.frames.end == u64::MAX;
        is_last_writer.then_some((report.source, report.next_frame.max(turn.frames.start)))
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
    lost.retain(|&node| is_absent(node) && !seen.view().is_passed_over(node));
    lost
}
