//! Decides which tokens of each source are [`Unsure`], and what its successor may do with them.
//!
//! A reader has had a frame only if it lay before the bound. If a scan misses it, nodes of two hosts came into doubt after
//! that, and the commit that said so made all tokens before the bound unsure. So nothing depends on what the leader heard.

use std::collections::BTreeMap;
use std::ops::Range;

use retune_compiler::NodeId;

use crate::controller::ingest::sources::credible;
use crate::controller::observed::Observed;
use crate::model::block::SourceId;
use crate::model::frames::{frame_of, frame_tokens};
use crate::model::touches::tokens_used;
use crate::model::view::{Adopted, Unsure, Waiver};
use crate::wire::report::{ClientReport, SourceReport};
use crate::wire::request::{Adoption, RequestError, Resending};

fn frame_start(seen: Observed, source: SourceId, frame: u64) -> u64 {
    frame_tokens(&seen.running().graph, seen.view().sources[source].input, frame).start
}

/// The list of unsure tokens, now that one more node is in doubt.
pub fn after_new_doubt(seen: Observed) -> BTreeMap<SourceId, Unsure> {
    let (view, mut all) = (seen.view(), seen.view().ends.unsure.clone());
    let Some(run) = seen.log.draft.run.as_ref().filter(|_| !view.can_spare(view.roster.in_doubt())) else {
        return all;
    };
    for (source, entry) in view.sources.iter().enumerate().filter(|(_, it)| it.may_have_untold_tokens()) {
        // While a fill is open, only its zeros are sent.
        let last = if entry.fills.open_from().is_some() { view.marks.live_frame } else { u64::MAX };
        let unsure = all.entry(source).or_default();
        unsure.until = unsure.until.max(frame_start(seen, source, view.reach(&run.graph).min(last)));
        unsure.since = seen.log.next();
        if unsure.waiver == Waiver::Given {
            unsure.waiver = Waiver::Unasked;
        }
    }
    all
}

/// Whether the nodes in doubt for which `is_lost` holds, and those passed over, can have had both copies of a block.
fn can_take_a_pair(seen: Observed, is_lost: impl Fn(NodeId) -> bool) -> bool {
    let view = seen.view();
    !view.can_spare(view.roster.in_doubt().filter(|&node| is_lost(node) || view.is_passed_over(node)))
}

/// The waiver that successors need, now that a node has restarted without proof of its disk. `None` if it can be spared.
pub fn waiver_after_restart(seen: Observed, restarted: NodeId) -> Option<Waiver> {
    let (roster, emptied) = (&seen.view().roster, &seen.view().ends.emptied);
    let is_loss = emptied.contains(&restarted) && can_take_a_pair(seen, |node| emptied.contains(&node));
    can_take_a_pair(seen, |node| roster[node].doubt.is_some_and(|doubt| doubt.has_restarted))
        .then_some(if is_loss { Waiver::Awaited } else { Waiver::Unasked })
}

/// The last sender of each source that is heard from: whether it knows of the latest doubts, and how far it has sent.
pub fn senders(seen: Observed) -> BTreeMap<SourceId, (bool, u64)> {
    let view = seen.view();
    let clients = seen.progress.clients().values().filter(|_| !view.ends.unsure.is_empty());
    let heard = clients.filter(|client| seen.now < client.heard + crate::settings::CONTACT_TIMEOUT);
    let words = heard.filter_map(|client| {
        let ClientReport::Source(report) = &client.report else { return None };
        let unsure = view.ends.unsure.get(&report.source).filter(|_| view.run_id() == Some(report.run))?;
        let turn = view.turn_in(report.source, report.incarnation, report.secret)?;
        let is_last = view.sources[report.source].is_decided() && turn.frames.end == u64::MAX;
        Some((report.source, (client.version >= unsure.since, report.sent.filter(|_| is_last)?)))
    });
    words.collect()
}

/// The list without what the nodes have proved since, or the senders have ruled out.
pub fn narrowed(seen: Observed) -> BTreeMap<SourceId, Unsure> {
    let (view, senders, mut all) = (seen.view(), senders(seen), seen.view().ends.unsure.clone());
    let are_doubts_over = !all.is_empty() && view.can_spare(view.roster.in_doubt());
    for (&source, unsure) in &mut all {
        let entry = &view.sources[source];
        let sent = match senders.get(&source) {
            _ if are_doubts_over && !unsure.is_lasting => 0,
            _ if entry.has_left() => entry.acknowledged,
            Some(&(true, sent)) => sent.max(entry.adoptions.reach()),
            _ => u64::MAX,
        };
        let end = entry.end.unwrap_or(u64::MAX).min(view.input_end(entry.input));
        unsure.until = unsure.until.min(sent.max(unsure.inherited)).min(end);
    }
    all
}

/// Whether its newest incarnation is heard from, and may write or is only renewing itself.
pub fn is_running(seen: Observed, source: SourceId) -> bool {
    let newest = (source, seen.view().sources[source].incarnation);
    let is_it = |it: &SourceReport| (it.source, it.incarnation) == newest && it.sent.is_some();
    seen.clients().any(|it| matches!(it, ClientReport::Source(it) if is_it(it)))
}

/// The sources that have gone, and whose successors need the input to be given up at least as much as this says.
pub fn held_up(seen: Observed<'_>, least: Waiver) -> impl Iterator<Item = SourceId> {
    let waiting = seen.view().ends.unsure.iter().filter(move |(_, unsure)| unsure.waiver >= least);
    waiting.map(|(&source, _)| source).filter(move |&source| !is_running(seen, source))
}

/// Whether a source has gone with nodes that are known to be lost, so that a gap in what it sent may be a lost block.
pub fn has_lost_its_end(seen: Observed, source: SourceId) -> bool {
    let is_known = |it: &Unsure| it.is_cut_off || it.waiver == Waiver::Given;
    seen.view().ends.unsure.get(&source).is_some_and(is_known) && !is_running(seen, source)
}

/// The unsure tokens of a source that a connected reader has had outputs of. It may lie, so no removal waits for others.
pub fn tokens_read(seen: Observed, source: SourceId) -> u64 {
    let (run, entry) = (seen.running(), &seen.view().sources[source]);
    let acknowledged = seen.acknowledged(run, source);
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
    let possible = seen.view().ends.unsure.get(&source).map_or(0, |it| it.until).min(credible(seen, source));
    used.filter(|&tokens| tokens <= possible).fold(acknowledged, u64::max)
}

/// What an adoption does with the unsure tokens of its source.
pub struct Succession {
    /// The record from now on.
    pub unsure: Unsure,
    /// Those that become zeros.
    pub forgone: Vec<Range<u64>>,
    /// Whether its scan may have missed blocks that were on two nodes.
    pub overrules: bool,
    pub hindrance: Option<Hindrance>,
}

pub enum Hindrance {
    /// Two disks are lost, and may yet be brought back.
    Loss,
    /// A plain source cannot go on unless they are given up.
    NoWaiver(RequestError),
    /// A gateway must first look at its clock.
    NoClock(RequestError),
}

/// `None` if none are unsure, or the client is its own successor and so still has all that was not acknowledged.
pub fn succession(seen: Observed, source: SourceId, adoption: &Adoption) -> Option<Succession> {
    let Adoption { ref found, claim, damaged_until, is_partial, is_renewal, .. } = *adoption;
    let (view, entry) = (seen.view(), &seen.view().sources[source]);
    let old = view.ends.unsure.get(&source).copied();
    let overrules = old.is_some_and(|it| it.is_lasting) || is_partial || damaged_until > 0;
    if is_renewal || !(old.is_some() || overrules) {
        return None;
    }
    let old = old.unwrap_or_default();
    // The scan has heard enough of the nodes that are in doubt, unless their disks are.
    let doubted = if old.is_lasting { old.until } else { old.inherited.min(old.until) };
    let damaged = frame_start(seen, source, damaged_until.min(view.reach(&seen.running().graph)));
    let mut until = doubted.max(damaged).min(claim.end).min(view.input_end(entry.input));
    let mut lacks_clock = false;
    if let (Resending::Clocked(reading), false) = (claim.resending, old.is_cut_off) {
        match reading.filter(|it| it.as_of >= old.since) {
            Some(reading) => until = until.min(reading.token).max(damaged.min(until)),
            None => lacks_clock = true,
        }
    }
    let zeros =
        entry.fills.open_from().map_or(0, |from| from.max(frame_start(seen, source, view.marks.live_frame)));
    let repeats = claim.resending == Resending::Repeats;
    // Whoever takes a slice over writes zeros in all gaps before the end of its last fill.
    let forgone = unfound(seen, source, found, if repeats { until.min(entry.fills.end()) } else { until });
    let rejoin_at = if repeats { until.min(zeros) } else { until };
    let lengthens_fill = zeros > 0 && rejoin_at > zeros.max(found.reach());
    let refusal = RequestError::Unsure { first: found.extent, end: until, since: old.since };
    let hindrance = match claim.resending {
        _ if old.waiver == Waiver::Awaited && until > found.extent => Some(Hindrance::Loss),
        _ if forgone.is_empty() && !lengthens_fill => None,
        Resending::Unstated if old.waiver != Waiver::Given => Some(Hindrance::NoWaiver(refusal)),
        _ => lacks_clock.then_some(Hindrance::NoClock(refusal)),
    };
    let waiver = if old.waiver == Waiver::Given { Waiver::Given } else { Waiver::Unasked };
    let unsure = Unsure { until, inherited: until, is_lasting: false, waiver, rejoin_at, ..old };
    Some(Succession { unsure, forgone, overrules, hindrance })
}

/// The tokens before `until` that a scan has not found, and that are not zeros already.
fn unfound(seen: Observed, source: SourceId, found: &Adopted, until: u64) -> Vec<Range<u64>> {
    let (view, graph, entry) = (seen.view(), &seen.running().graph, &seen.view().sources[source]);
    let given_up = view.losses.given_up.iter().flat_map(|loss| loss.blocks.stretches());
    let first_frame = frame_of(graph, entry.input, found.extent);
    let given_up = given_up.filter(|(other, frames)| *other == source && frames.end > first_frame);
    let given_up =
        given_up.map(|(_, it)| frame_start(seen, source, it.start)..frame_start(seen, source, it.end));
    let mut taken = Vec::from_iter(found.strays.iter().cloned().chain(entry.fills.ranges()).chain(given_up));
    taken.sort_by_key(|tokens| tokens.start);
    let (mut gaps, mut start) = (Vec::new(), found.extent);
    for tokens in taken.into_iter().chain(std::iter::once(until..until)) {
        gaps.extend(Some(start..tokens.start.min(until)).filter(|gap| !gap.is_empty()));
        start = start.max(tokens.end);
    }
    gaps
}
