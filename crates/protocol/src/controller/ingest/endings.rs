//! Whether a run, an output or a stream may end without the loss of any output whose input was acknowledged.
//!
//! What sources have told this leader is enough to refuse. To consent takes an [inventory poll](crate::wire::inventory_poll).

use retune_graph::{Front, Position};

use crate::Time;
use crate::controller::requests::Outcome;
use crate::controller::{Controller, Pending};
use crate::model::block::SourceId;
use crate::model::frames::input_position;
use crate::model::view::Adopted;
use crate::wire::request::Request;

impl Controller {
    /// Stops the run, unless that would discard finished output which nobody has confirmed, or input that is kept for a guest.
    pub(in crate::controller) fn stop_if_all_is_read(&mut self, pending: &mut Pending) -> Outcome {
        let (view, Some(run)) = (self.view(), &self.log.draft.run) else { return self.stop() };
        let holds_no_output = run.has_subscribers(view) && view.holding_subscriptions().next().is_none();
        if holds_no_output && run.graph.last_removal().is_none() {
            return self.stop();
        }
        // A consumer may have confirmed more since its last report.
        let since = *pending.since.get_or_insert(self.now);
        if !self.clients_have_reported_since(since) {
            return Ok(None);
        }
        self.check_all_is_read(&self.acknowledged_inputs(run))?;
        let Some(stored) = self.stored_since(since) else { return self.await_inventory_poll(since) };
        self.check_all_is_read(&stored)?;
        // Or a source could be acknowledged between the nodes' answers and their news of the stop.
        if self.seal_input(since) { self.stop() } else { self.await_inventory_poll(since) }
    }

    pub(in crate::controller) fn is_stopping(&self) -> bool {
        self.pending.iter().any(|pending| matches!(pending.request, Request::Stop { .. }))
    }

    /// All that can be computed from so many tokens of each input. An output that needs only some of the inputs may
    /// be finished far beyond the slowest.
    fn finished_front(&self, stored: &[u64]) -> Front {
        let (marks, graph) = (&self.view().marks, &self.running().graph);
        let reached = stored.iter().enumerate().map(|(input, &tokens)| input_position(graph, input, tokens));
        let furthest = reached.fold(marks.ingested, Position::max);
        graph.front(marks.fault.as_ref().map_or(furthest, |fault| fault.position.min(furthest)), stored)
    }

    /// The earliest position at which these outputs can end and keep all that `stored` finishes of them.
    pub(in crate::controller) fn end_of_finished(&self, outputs: &[usize], stored: &[u64]) -> Position {
        let (graph, front) = (&self.running().graph, self.finished_front(stored));
        let ends = outputs.iter().filter_map(|&output| {
            let last = graph.output_before(&front, output).checked_sub(1)?;
            Some(Position(graph.position_of(graph.outputs[output].stream, last).0 + 1))
        });
        ends.max().unwrap_or_default()
    }

    /// Refuses if output that `stored` finishes has yet to be confirmed, however long its reader has waited for it.
    fn check_all_is_read(&self, stored: &[u64]) -> Result<(), String> {
        let (view, run, front) = (self.view(), self.running(), self.finished_front(stored));
        let held = view.holding_subscriptions().map(|it| (it.output, it.confirmed, Some(&it.name)));
        // With no subscription, all output above the floor is held for the first.
        let unclaimed = (0..run.graph.outputs.len()).filter(|_| !run.has_subscribers(view));
        let unclaimed = unclaimed.map(|output| (output, run.graph.output_before(&run.floor, output), None));
        for (output, read, subscription) in held.chain(unclaimed) {
            if let tokens @ 1.. = run.graph.output_before(&front, output).saturating_sub(read) {
                let reader =
                    subscription.map_or("any subscription".into(), |it| format!("subscription `{it}`"));
                let how = if run.has_ended() { "read them" } else { "close the input and read them" };
                return Err(format!(
                    "{tokens} tokens of `{}` have not been read by {reader}; {how} first, or discard them with \
                     `retune stop --discard-unread` (`discard_unread` in Python and HTTP)",
                    run.graph.outputs[output].name
                ));
            }
        }
        self.check_no_input_is_kept(stored)
    }

    /// Refuses if `stored` goes beyond the end of the last output. Nothing has been made of that input yet.
    fn check_no_input_is_kept(&self, stored: &[u64]) -> Result<(), String> {
        let graph = &self.running().graph;
        let Some(last) = graph.last_removal() else { return Ok(()) };
        for (input, tokens) in stored.iter().enumerate() {
            if let tokens @ 1.. = tokens.saturating_sub(graph.input_before(input, last)) {
                return Err(format!(
                    "no output is left from position {}, and {tokens} tokens of `{}` are kept for a guest; add one \
                     there, or discard them with `retune stop --discard-unread` (`discard_unread` in Python and HTTP)",
                    last.0, graph.inputs[input].name
                ));
            }
        }
        Ok(())
    }

    /// Whether a source that asked at `since` may end its stream after `end` tokens. False if it is too early to tell.
    /// retune's own sources scan the nodes first, so only a broken or hostile one is ever refused.
    pub(in crate::controller) fn may_end_stream(
        &mut self,
        source: SourceId,
        end: u64,
        since: Time,
    ) -> Result<bool, String> {
        let refusal = || format!("the stream cannot end after {end} tokens, since more were acknowledged");
        let (run, entry) = (self.running(), &self.view().sources[source]);
        if entry.end.is_some() || end >= run.bounds.ends[entry.input] {
            return Ok(true);
        }
        if !entry.is_decided() {
            return Err("a source must adopt what earlier ones left before it ends the stream".into());
        }
        if end < self.acknowledged(run, source).max(entry.adoptions.inherited()) {
            return Err(refusal());
        }
        self.want_probe(source, end, since);
        let Some(inventory_poll) = self.inventory_poll(since).filter(|it| it.probes(source, end)) else {
            return Ok(false);
        };
        let holders = inventory_poll.holders(source, end);
        match holders.len() {
            // The inventory poll need not be conclusive, or after two losses no stream could end. What it may miss was
            // written by the very incarnation that asks, since a conclusive one has checked what that inherited.
            0 => Ok(inventory_poll.has_heard_the_living(&self.view().roster)),
            // An earlier incarnation may have left a block on one node, which was never acknowledged.
            1 => Ok(inventory_poll.uncertain().is_subset(&holders)),
            _ => Err(refusal()),
        }
    }

    /// Whether a recovery scan that asked at `since` has found all that was ever on two nodes, so that the rest may be
    /// overruled. `None` if it is too early to tell. An honest source is told no only if the nodes have changed.
    pub(in crate::controller) fn has_found_all(
        &mut self,
        source: SourceId,
        found: &Adopted,
        since: Time,
    ) -> Option<bool> {
        self.want_check(source, found, since);
        if !self.is_first_gap(source, found.extent, since)? {
            return Some(false);
        }
        // Nothing beyond the gap was acknowledged, but a reader that began there may have had its output.
        self.inventory_poll(since)
            .filter(|it| it.checks(source, found))?
            .confirms(source, &self.view().roster)
    }

    /// The same for whether `token` was never acknowledged.
    fn is_first_gap(&mut self, source: SourceId, token: u64, since: Time) -> Option<bool> {
        self.want_probe(source, token, since);
        let inventory_poll =
            self.inventory_poll(since).filter(|it| it.probes(source, token) && it.is_conclusive())?;
        let holders = inventory_poll.holders(source, token);
        match holders.len() {
            0 => Some(true),
            1 if inventory_poll.uncertain().is_subset(&holders) || inventory_poll.is_lost(source, token) => {
                Some(true)
            }
            1 if inventory_poll.missing().any(|node| self.view().roster.is_alive(node)) => None,
            _ => Some(false),
        }
    }
}
