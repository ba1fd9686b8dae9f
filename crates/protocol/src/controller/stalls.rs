//! Some plans would hold output up at the cut however smoothly they took over. The controller does not make
//! those switches, since it has promised that none stalls.

use std::time::Duration;

use retune_compiler::{Choices, Compiled};
use retune_graph::{Position, Slice, StageId};

use super::Controller;
use crate::awaited::{Awaited, makers};
use crate::machine::ms;
use crate::view::Subscription;

/// What a new plan may add to the wait for an output. The rest of the promise's 500 ms is for the work itself.
const BEARABLE: Duration = ms(350);

impl Controller {
    fn present_plan(&self) -> Option<&Compiled> {
        self.log.draft.run.as_ref()?.plans.get(&self.view().plans.log.last()?.epoch).map(|plan| &**plan)
    }

    /// State advances only as far as somebody asks. If `new` ties an output to state that has been left behind,
    /// that output must wait until the state has caught up.
    pub(super) fn lagging_state(&self, new: &Compiled) -> Option<String> {
        let (present, graph) = (self.present_plan()?, &new.graph);
        let bearable = self.flow.delivery.over(BEARABLE);
        // At the very start, a consumer may tell of output before its source has told of the input.
        let is_starting = self.view().marks.ingested == Position(0);
        let is_fed = self.flow.ingress.rate() > 0.0
            || (is_starting && self.consumers().any(|(consumer, _)| consumer.delivered > 0));
        if (bearable == 0 && !is_fed) || !graph.is_sequential() {
            return None;
        }
        // A reader that starts in the future neither waits for state nor draws on it.
        let frontier = &self.flow.frontier;
        let has_begun = |subscription: &&Subscription| {
            frontier.covers(subscription.output, subscription.confirmed)
                && self.consumer_of(subscription).is_none_or(|consumer| frontier.admits(consumer))
        };
        let readers = self.view().subscriptions.iter().filter(has_begun).map(|subscription| {
            let stream = graph.outputs[subscription.output].stream;
            // What has come in order shows how far the slowest of its shards has got.
            let delivered = self.consumer_of(subscription).map_or(0, |consumer| consumer.delivered);
            // A best-effort subscription that the floor has passed goes on from there at the earliest.
            let passed = if subscription.is_best_effort { self.view().marks.floor } else { Position(0) };
            let at = graph.position_of(stream, subscription.confirmed.max(delivered)).max(passed);
            (subscription, Awaited::new(present, stream, &subscription.slice), at)
        });
        let readers: Vec<_> = readers.collect();
        let (marks, unit) = (&self.view().marks, present.plan.pieces.iter().map(|piece| piece.span).max()?);
        readers.iter().find_map(|&(subscription, ref tied, at)| {
            let stream = graph.outputs[self.consumer_of(subscription)?.output].stream;
            // At the start of a backlog, a reader that waits for no state runs ahead faster than we hear of it.
            let may_be_at = if is_fed && at.0 < marks.window { at.max(marks.ingested) } else { at };
            let is_near = |at: Position| at.0 + unit + bearable >= may_be_at.0;
            let near =
                || readers.iter().filter(|reader| is_near(reader.2)).map(|reader| &reader.1).chain([tied]);
            // Each shard has a state of its own, which only those who read its part of an output draw on.
            let lags = |stage: StageId, slice: &Slice| {
                let written = graph[stage].writes[0].stream;
                let piece = present.piece_of(written).expect("every stage is in a piece");
                graph[stage].is_sequential()
                    && !is_near(marks.floor)
                    && !makers(present, written, slice)
                        .all(|shard| near().any(|it| it.includes(piece, shard)))
            };
            let stage =
                Awaited::new(new, stream, &subscription.slice).0.iter().find_map(|(&piece, slices)| {
                    let mut stages = new.plan.pieces[piece].stages.iter().copied();
                    stages.find(|&stage| slices.iter().any(|slice| lags(stage, slice)))
                })?;
            Some(format!(
                "`{}` would stall until the state of `{}` had caught up; \
                 first read the whole of the outputs that follow from it",
                graph[stream].name, graph[stage].name
            ))
        })
    }

    /// A unit starts only when all its input has come. The compiler allows for that, but a person may not have.
    /// Returns the same choices with units of a frame at most, if the plan's own take too long to fill.
    pub(super) fn with_shorter_units(&self, new: &Compiled) -> Option<Choices> {
        let (ingress, frame) = (&self.flow.ingress, new.graph.frame);
        let is_too_long = filling(new) > frame + ingress.over(BEARABLE);
        let mut choices = Choices::of(new);
        for piece in &mut choices.pieces {
            (piece.span, piece.tile) = (piece.span.min(frame), piece.tile.min(frame));
        }
        (ingress.rate() > 0.0 && is_too_long && choices != Choices::of(new)).then_some(choices)
    }
}

/// The positions for which an output may wait: its own unit, and then the rest of each unit upstream, down to a
/// frame of input, in which its last token falls. Equal spans fill together only if no other lies between them.
fn filling(plan: &Compiled) -> u64 {
    let (graph, pieces) = (&plan.graph, &plan.plan.pieces);
    let mut beyond = vec![0; pieces.len()];
    for &piece in plan.order() {
        let reads = pieces[piece].stages.iter().flat_map(|&stage| &graph[stage].reads);
        let waits = reads.map(|read| {
            let maker = plan.piece_of(read.stream);
            let (span, further) = maker.map_or((graph.frame, 0), |maker| (pieces[maker].span, beyond[maker]));
            (span - num_integer::gcd(span, pieces[piece].span)).saturating_add(further)
        });
        beyond[piece] = waits.max().unwrap_or(0);
    }
    pieces.iter().zip(beyond).map(|(piece, beyond)| piece.span.saturating_add(beyond)).max().unwrap_or(0)
}
