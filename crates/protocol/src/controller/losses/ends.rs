//! Decides what a source's successor may do when no scan can prove where its predecessor stopped.
//!
//! Two nodes acknowledge a block, and its output can be read, before the leader hears of it. So once two hosts may have
//! lost their disks, the end of every source that could write is [unproven](UnprovenEnd). A source that still runs proves
//! it again by saying how far it has sent. The successor of one that has gone
//!
//! - goes on only with a [`Resumption`] in the view, from which any reader can tell that its tokens are void;
//! - waits until the input is given up, if those disks are known to be lost;
//! - and then gives no other samples to tokens that a connected reader has used, since those count as missing.
//!
//! A power cut looks like disks that have come back old, so it gets the first, which costs nothing if no block is lost.

use std::collections::BTreeMap;

use retune_compiler::NodeId;

use super::has_unreadable_copies;
use crate::ViewVersion;
use crate::controller::ingest::sources::credible;
use crate::controller::observed::Observed;
use crate::model::block::SourceId;
use crate::model::frames::{frame_of, frame_tokens};
use crate::model::touches::tokens_used;
use crate::model::view::{Adopted, Member, Resumption, SourceEntry, State, UnprovenEnd, Waiver};
use crate::wire::report::{ClientReport, SourceReport};
use crate::wire::request::Adoption;

/// How far each running source said that it had sent, when it first knew that its end was unproven.
#[derive(Default)]
pub struct SentTokens(BTreeMap<(SourceId, ViewVersion), u64>);

impl SentTokens {
    /// The sources that have had all of that acknowledged, each with its tokens. Any later loss of those shows as missing.
    pub fn proven(&mut self, seen: Observed) -> Vec<(SourceId, u64)> {
        let (view, run) = (seen.view(), seen.running());
        let unproven = &view.ends.unproven;
        self.0.retain(|(source, since), _| unproven.get(source).is_some_and(|end| end.since == *since));
        for client in seen.progress.clients().values().filter(|_| !unproven.is_empty()) {
            if let ClientReport::Source(report) = &client.report
                && let Some(end) = unproven.get(&report.source).filter(|end| end.since <= client.version)
                && report.run == run.id
                && view.sources[report.source].is_decided()
                && let Some(turn) = view.turn_in(report.source, report.incarnation, report.secret)
                && turn.frames.end == u64::MAX
                && let Some(sent) = report.sent
            {
                self.0.entry((report.source, end.since)).or_insert(sent);
            }
        }
        let proven = self.0.iter().filter_map(|(&(source, _), &sent)| {
            let acknowledged = seen.acknowledged(run, source);
            (acknowledged >= sent.max(view.sources[source].adoptions.reach()))
                .then_some((source, acknowledged))
        });
        proven.collect()
    }
}

fn may_have_lost_its_disk(seen: Observed, node: NodeId) -> bool {
    seen.view().roster[node].doubt.is_some_and(|doubt| doubt.has_restarted)
        || seen.view().is_passed_over(node)
}

/// Whether the nodes for which `is_lost` holds can have had both copies of a block.
fn can_take_a_pair(seen: Observed, is_lost: impl Fn(NodeId, &Member) -> bool) -> bool {
    let lost = seen.view().roster.iter().filter(|&(node, member)| is_lost(node, member));
    !seen.view().can_spare(lost.map(|(node, _)| node))
}

/// The waiver that sources need, now that a node has restarted without proof of its disk. `None` if it can be spared.
pub fn waiver_after_restart(seen: Observed, restarted: NodeId) -> Option<Waiver> {
    let emptied = &seen.view().ends.emptied;
    let is_known_lost = |node, _: &Member| {
        may_have_lost_its_disk(seen, node) && (emptied.contains(&node) || seen.view().is_passed_over(node))
    };
    let is_loss = emptied.contains(&restarted) && can_take_a_pair(seen, is_known_lost);
    can_take_a_pair(seen, |node, _| may_have_lost_its_disk(seen, node)).then_some(if is_loss {
        Waiver::Awaited
    } else {
        Waiver::Needless
    })
}

/// The list of unproven ends, with every source that may have written more than the view says.
pub fn with_all_writers(seen: Observed, waiver: Waiver) -> BTreeMap<SourceId, UnprovenEnd> {
    let (view, mut unproven) = (seen.view(), seen.view().ends.unproven.clone());
    for (source, _) in view.sources.iter().enumerate().filter(|(_, entry)| entry.may_have_untold_tokens()) {
        let waiver = unproven.get(&source).map_or(waiver, |old| old.waiver.max(waiver));
        unproven.insert(source, UnprovenEnd { since: seen.log.next(), waiver });
    }
    unproven
}

/// Whether no incarnation that may write is heard from.
pub fn has_gone(seen: Observed, source: SourceId) -> bool {
    let is_heard = seen.clients().any(|it| matches!(it, ClientReport::Source(it) if it.source == source));
    let entry = &seen.view().sources[source];
    entry.may_have_untold_tokens() && !(is_heard && entry.is_decided())
}

/// The sources whose successors wait for the input to be given up.
pub fn withheld(seen: Observed<'_>) -> impl Iterator<Item = SourceId> {
    // One that is renewing itself has yet to adopt, but is no successor.
    let is_running = move |source: SourceId| {
        let newest = (source, seen.view().sources[source].incarnation);
        let is_it = |it: &SourceReport| (it.source, it.incarnation) == newest && it.sent.is_some();
        seen.clients().any(|it| matches!(it, ClientReport::Source(it) if is_it(it)))
    };
    seen.view().ends.awaiting_waiver().filter(move |&source| !is_running(source))
}

/// The tokens of a source that are known to have been on two nodes: by its own word, or if it has gone with two disks,
/// because a connected reader has their outputs. A reader may lie, so its word counts no more widely than that.
pub fn known_tokens(seen: Observed, source: SourceId) -> u64 {
    let (run, entry) = (seen.running(), &seen.view().sources[source]);
    let acknowledged = seen.acknowledged(run, source);
    let is_lost = |node, member: &Member| {
        member.doubt.is_some() && (member.state == State::Down || seen.view().ends.emptied.contains(&node))
    };
    let follows_a_loss = || {
        seen.view().ends.unproven.get(&source).is_some_and(|end| end.waiver > Waiver::Needless)
            || can_take_a_pair(seen, is_lost)
    };
    if !has_gone(seen, source) || !follows_a_loss() {
        return acknowledged;
    }
    let used = seen.connected_consumers().filter_map(|(reader, stream)| {
        let subscription = seen
            .view()
            .subscriptions
            .iter()
            .find(|it| (&it.name, it.output) == (&reader.subscription, reader.output))?;
        let used = |end| tokens_used(&run.graph, (stream, &subscription.slice), end, entry);
        // One that began beyond a gap says nothing of that gap.
        (used(reader.start) <= acknowledged).then(|| used(reader.delivered))
    });
    let possible = run.graph.input_before(entry.input, seen.view().marks.limit).min(credible(seen, source));
    used.filter(|&tokens| tokens <= possible).fold(acknowledged, u64::max)
}

/// The first token to which a successor can give new samples. It must repeat what it found, and what is given up is zeros.
fn first_open_token(seen: Observed, source: SourceId, entry: &SourceEntry, found: &Adopted) -> u64 {
    let (graph, mut token) = (&seen.running().graph, found.extent);
    loop {
        token = found.first_missing(token);
        let frame = frame_of(graph, entry.input, token);
        if !seen.view().losses.is_given_up(source, frame) {
            return token;
        }
        token = frame_tokens(graph, entry.input, frame).end;
    }
}

/// What the view must say if this adoption goes ahead. `None` if the scan has proved the end, or the client is its own
/// successor and so still has all that was not acknowledged.
pub fn resumption(seen: Observed, source: SourceId, adoption: &Adoption) -> Option<Resumption> {
    let (view, entry) = (seen.view(), &seen.view().sources[source]);
    let waiver = view.ends.unproven.get(&source).map(|end| end.waiver);
    let is_damaged =
        |node, _: &Member| may_have_lost_its_disk(seen, node) || has_unreadable_copies(seen, node);
    let is_unproven = waiver.is_some() || adoption.is_partial || can_take_a_pair(seen, is_damaged);
    (is_unproven && !adoption.is_renewal && entry.may_have_untold_tokens()).then(|| Resumption {
        version: seen.log.next(),
        source,
        from: first_open_token(seen, source, entry, &adoption.found),
        limit: view.marks.limit,
        follows_a_loss: waiver > Some(Waiver::Needless) || adoption.is_partial,
    })
}
