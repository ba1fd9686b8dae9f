//! Whether a run, an output or a stream may end without the loss of any output whose input was acknowledged.
//!
//! What sources have told this leader is enough to refuse. To consent takes an [inventory poll](crate::wire::inventory_poll).

use retune_graph::{Fault, Position};

use super::Ingest;
use crate::Time;
use crate::controller::Pending;
use crate::controller::deadlines::Cause;
use crate::controller::losses::ends::{known_tokens, resumption};
use crate::controller::observed::Observed;
use crate::controller::requests::{Outcome, wait_for};
use crate::machine::ms;
use crate::model::block::SourceId;
use crate::model::frames::{dispensable_frames, frame_of, input_position};
use crate::model::kept_input::KeptInput;
use crate::model::view::{Adopted, RunId};
use crate::wire::request::{Adoption, RequestError};

/// While a fault lies beyond what the sources have reported, the nodes are asked this often what they hold.
const FAULT_POLL_INTERVAL: Time = ms(2000);

impl Ingest {
    /// The earliest of these faults that lies within the stream. A shard may compute ahead of another slice's source,
    /// which may yet end the stream before the firing that failed.
    pub fn first_fault_in_stream(&mut self, seen: Observed, faults: Vec<Fault>) -> Option<Fault> {
        faults.first()?;
        let run = seen.running();
        let first_within = |stored: Vec<u64>| {
            let front = run.graph.front_given(stored);
            let is_within = |fault: &&Fault| {
                let stage = run.graph.stages.iter().position(|stage| stage.name == fault.stage);
                stage.is_none_or(|stage| fault.firing < front.firings[stage])
            };
            faults.iter().filter(is_within).min_by_key(|fault| fault.position).cloned()
        };
        first_within(seen.acknowledged_inputs(run))
            .or_else(|| first_within(self.stored_since(seen, seen.now.saturating_sub(FAULT_POLL_INTERVAL))?))
    }

    /// Succeeds once a plain `stop` may act. It is refused if it would discard finished output which nobody has confirmed,
    /// or input that is kept for a guest.
    pub fn check_stop(&mut self, seen: Observed, pending: &mut Pending) -> Outcome<()> {
        let (view, Some(run)) = (seen.view(), &seen.log.draft.run) else { return Ok(()) };
        let holds_no_output = view.holding_subscriptions().next().is_none();
        if holds_no_output && run.graph.last_removal().is_none() && KeptInput::of(view, &run.graph).is_none()
        {
            return Ok(());
        }
        // A consumer may have confirmed more since its last report.
        let since = *pending.since.get_or_insert(seen.now);
        if !seen.clients_have_reported_since(since) {
            return wait_for(Cause::Clients);
        }
        let Some(stored) = self.stored_since(seen, since) else {
            // Reports lag, so they only give the least that is unread.
            if let Err(unknown) = self.check_poll_is_timely(seen, since) {
                check_all_is_read(seen, &seen.acknowledged_inputs(run))
                    .map_err(|unread| format!("{unread}; there may be more, as {unknown}"))?;
            }
            return self.await_inventory_poll(seen, since);
        };
        check_all_is_read(seen, &stored)?;
        // Or a source could be acknowledged between the nodes' answers and their news of the stop.
        pending.holds_input = true;
        if self.is_input_final(seen, since) { Ok(()) } else { self.await_inventory_poll(seen, since) }
    }

    /// Whether a source that asked at `since` may end its stream after `end` tokens. False if it is too early to tell.
    /// retune's own sources scan the nodes first, so only a broken or hostile one is ever refused.
    pub fn may_end_stream(
        &mut self,
        seen: Observed,
        source: SourceId,
        end: u64,
        since: Time,
    ) -> Result<bool, RequestError> {
        let refusal = || format!("the stream cannot end after {end} tokens, since more were acknowledged");
        let (run, entry) = (seen.running(), &seen.view().sources[source]);
        if entry.end.is_some() || end >= run.bounds.ends[entry.input] {
            return Ok(true);
        }
        if !entry.is_decided() {
            return Err("a source must adopt what earlier ones left before it ends the stream".into());
        }
        if end < seen.acknowledged(run, source).max(entry.adoptions.inherited()) {
            return Err(refusal().into());
        }
        self.want_probe(seen, source, end, since);
        let Some(inventory_poll) = self.inventory_poll(seen, since).filter(|it| it.probes(source, end))
        else {
            return Ok(false);
        };
        let (holders, coverage) = (inventory_poll.holders(source, end), inventory_poll.coverage());
        match holders.len() {
            // The inventory poll need not be conclusive, or after two losses no stream could end. What it may miss was
            // written by the very incarnation that asks, since a conclusive one has checked what that inherited.
            0 => Ok(coverage.has_heard_the_living()),
            // An earlier incarnation may have left a block on one host, which was never acknowledged.
            _ if seen.view().can_spare(holders.iter().copied()) => Ok(coverage.proves_unreplicated(holders)),
            _ => Err(refusal().into()),
        }
    }

    /// Whether a source may go on from what its recovery scan has found. If not, it must scan again. `None` if it is too
    /// early to tell. `since` is when the nodes were first needed for the answer.
    pub fn judge_scan(
        &mut self,
        seen: Observed,
        run: RunId,
        source: SourceId,
        adoption: &Adoption,
        since: &mut Option<Time>,
    ) -> Result<Option<bool>, RequestError> {
        let Adoption { ref found, roster: scanned, is_partial, .. } = *adoption;
        let (roster, extent) = (&seen.view().roster, found.extent);
        let is_first = seen.view().sources[source].adoptions.latest().is_none();
        // A node that has returned since may have replicated blocks that the recovery scan did not see. One that returns
        // later learns what is overruled from the very view that lets it in.
        let has_returned = !is_first && roster.0.iter().any(|it| it.since > scanned);
        if has_returned || (is_partial && scanned != roster.changed) {
            return Ok(Some(false));
        }
        // Outputs of these tokens may have been delivered, so they must not be given other bytes.
        let (run, view) = (seen.current(Some(run))?, seen.view());
        let acknowledged = seen.acknowledged(run, source);
        let refuse = |acknowledged| match view.losses.give_up_after {
            Some(_) => Ok(None),
            None => Err(RequestError::InputLost { acknowledged, extent }),
        };
        let frame = frame_of(&run.graph, view.sources[source].input, extent);
        // A scan that ended before its first gap was given up would have the caller begin too early.
        if !found.strays.is_empty() && view.losses.is_given_up(source, frame) {
            return Ok(Some(false));
        }
        if extent < acknowledged {
            return match dispensable_frames(&run.graph, view, source)(frame) {
                true => Ok(Some(false)),
                false => refuse(acknowledged),
            };
        }
        if let Some(resumption) = resumption(seen, source, adoption).filter(|it| it.follows_a_loss) {
            let known = known_tokens(seen, source);
            if resumption.from < known {
                return refuse(known);
            }
            if view.ends.awaiting_waiver().any(|it| it == source)
                || !seen.clients_have_reported_since(*since.get_or_insert(seen.now))
            {
                return Ok(None);
            }
        }
        Ok(if is_first {
            Some(true)
        } else {
            self.has_found_all(seen, source, found, *since.get_or_insert(seen.now))
        })
    }

    /// Whether a recovery scan that asked at `since` has found all that was ever on two nodes, so that the rest may be
    /// overruled. `None` if it is too early to tell. An honest source is told no only if the nodes have changed.
    fn has_found_all(
        &mut self,
        seen: Observed,
        source: SourceId,
        found: &Adopted,
        since: Time,
    ) -> Option<bool> {
        self.want_check(seen, source, found, since);
        if !self.is_first_gap(seen, source, found.extent, since)? {
            return Some(false);
        }
        // Nothing beyond the gap was acknowledged, but a reader that began there may have had its output.
        self.inventory_poll(seen, since).filter(|it| it.checks(source, found))?.confirms(source)
    }

    /// The same for whether `token` was never acknowledged.
    fn is_first_gap(&mut self, seen: Observed, source: SourceId, token: u64, since: Time) -> Option<bool> {
        self.want_probe(seen, source, token, since);
        let inventory_poll =
            self.inventory_poll(seen, since).filter(|it| it.probes(source, token) && it.is_conclusive())?;
        let (holders, coverage) = (inventory_poll.holders(source, token), inventory_poll.coverage());
        match holders.len() {
            0 => Some(true),
            _ if !seen.view().can_spare(holders.iter().copied()) => Some(false),
            _ if coverage.proves_unreplicated(holders) || inventory_poll.is_lost(source, token) => Some(true),
            _ if coverage.missing_alive().next().is_some() => None,
            _ => Some(false),
        }
    }
}

/// The position that the quickest input has reached, with so many tokens of each.
fn furthest(seen: Observed, stored: &[u64]) -> Position {
    let graph = &seen.running().graph;
    let reached = stored.iter().enumerate().map(|(input, &tokens)| input_position(graph, input, tokens));
    reached.fold(seen.view().marks.ingested, Position::max)
}

/// For each output, the tokens that can be computed from so many tokens of each input. One that needs only some of
/// the inputs may be finished far beyond the slowest.
fn finished_tokens<'a>(seen: Observed<'a>, stored: &[u64]) -> impl Fn(usize) -> u64 + use<'a> {
    let (marks, graph) = (&seen.view().marks, &seen.running().graph);
    let furthest = furthest(seen, stored);
    let whole = graph.front(furthest, stored);
    let halted = marks.fault.as_ref().map(|fault| graph.front(fault.position.min(furthest), stored));
    move |output| {
        // A halt does not stop a guest that reads only inputs, as the next scan does.
        let halted = halted.as_ref().filter(|_| graph.needs_submitted_stage(graph.outputs[output].stream));
        graph.output_before(halted.unwrap_or(&whole), output)
    }
}

/// The earliest position at which these outputs can end and keep all that `stored` finishes of them.
pub fn end_of_finished(seen: Observed, outputs: &[usize], stored: &[u64]) -> Position {
    let (graph, finished) = (&seen.running().graph, finished_tokens(seen, stored));
    let ends = outputs.iter().filter_map(|&output| {
        let last = finished(output).checked_sub(1)?;
        Some(Position(graph.position_of(graph.outputs[output].stream, last).0 + 1))
    });
    ends.max().unwrap_or_default()
}

/// The same for the tokens that need no input. A reader may have those once the input has reached their program's start.
pub fn end_of_initial(seen: Observed, outputs: &[usize], stored: &[u64]) -> Position {
    let graph = &seen.running().graph;
    let (unfed, furthest) = (graph.front_given(vec![0; stored.len()]), furthest(seen, stored));
    let starts = outputs.iter().filter(|&&output| graph.output_before(&unfed, output) > 0);
    let starts = starts.map(|&output| graph.outputs[output].life.from).filter(|&start| start <= furthest);
    starts.map(|start| Position(start.0 + 1)).max().unwrap_or_default()
}

/// Refuses if output that `stored` finishes has yet to be confirmed, however long its reader has waited for it.
fn check_all_is_read(seen: Observed, stored: &[u64]) -> Result<(), RequestError> {
    let (view, run, finished) = (seen.view(), seen.running(), finished_tokens(seen, stored));
    for subscription in view.holding_subscriptions() {
        let output = subscription.output;
        if let tokens @ 1.. = finished(output).saturating_sub(subscription.confirmed) {
            let reader = format!("subscription `{}`", subscription.name);
            let how = if run.has_ended() { "read them" } else { "close the input and read them" };
            return Err(format!(
                "{tokens} tokens of `{}` have not been read by {reader}; {how} first, or discard them with \
                     `retune stop --discard-unread` (`discard_unread` in Python and HTTP)",
                run.graph.outputs[output].name
            )
            .into());
        }
    }
    check_no_input_is_kept(seen, stored)
}

/// Refuses if `stored` goes beyond the end of the last output. Nothing has been made of that input yet.
fn check_no_input_is_kept(seen: Observed, stored: &[u64]) -> Result<(), RequestError> {
    let graph = &seen.running().graph;
    let kept = KeptInput::of(seen.view(), graph).filter(|kept| Some(kept.from) != graph.last_removal());
    if let Some(kept) = kept
        && stored.iter().enumerate().any(|(input, &tokens)| tokens > graph.input_before(input, kept.from))
    {
        return Err(kept.describe(graph).into());
    }
    let Some(last) = graph.last_removal() else { return Ok(()) };
    for (input, tokens) in stored.iter().enumerate() {
        if let tokens @ 1.. = tokens.saturating_sub(graph.input_before(input, last)) {
            return Err(format!(
                "no output is left from position {}, and {tokens} tokens of `{}` are kept for a guest; add one \
                     there, or discard them with `retune stop --discard-unread` (`discard_unread` in Python and HTTP)",
                last.0, graph.inputs[input].name
            ).into());
        }
    }
    Ok(())
}
