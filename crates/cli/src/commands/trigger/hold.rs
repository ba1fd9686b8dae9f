//! How much input the trigger's subscription holds on the nodes' disks.

use std::sync::Arc;

use retune_client::{Client, Result};
use retune_graph::{Graph, Position, StreamId};

use crate::log::note;

/// It holds all that the trigger needs, unless that leaves no room for the input of the next events.
pub(super) struct Hold {
    client: Client,
    graph: Arc<Graph>,
    events: StreamId,
    /// Whether it has ever stopped the stream. From then on it takes at most half of the room.
    is_rationed: bool,
}

impl Hold {
    pub async fn new(client: &Client, events: StreamId) -> Result<Hold> {
        Ok(Hold { client: client.clone(), graph: client.graph().await?, events, is_rationed: false })
    }

    pub fn oldest_stored(&self) -> Position {
        Position(self.client.view().marks.first_frame * self.graph.frame)
    }

    /// From where input can be held while output `next` is awaited. That is `needed`, unless the disks are too small.
    pub fn first_affordable(&mut self, needed: Position, next: u64, is_stalled: bool) -> Position {
        let awaited = self.graph.position_of(self.events, next);
        if is_stalled && needed < awaited && self.lacks_room_for(awaited) && self.holds_most(needed, next) {
            if !std::mem::replace(&mut self.is_rationed, true) {
                note!("warning: the disks are full, so samples are let go ahead of their candidates");
            }
            return awaited.max(needed);
        }
        if !self.is_rationed {
            return needed;
        }
        let room = self.limit().saturating_sub(self.oldest_stored().0);
        needed.max(Position(awaited.0.saturating_sub(room / 2)))
    }

    /// The position at which the disks are full.
    fn limit(&self) -> u64 {
        let view = self.client.view();
        view.marks.limit.0.min(self.oldest_stored().0.saturating_add(view.input_room(&self.graph)))
    }

    /// Whether the disks are full, and the units of work around `position` may be waiting for more input.
    fn lacks_room_for(&self, position: Position) -> bool {
        let ingested = self.client.view().marks.ingested.0;
        let span = self.client.plan().and_then(|it| it.plan.pieces.iter().map(|piece| piece.span).max());
        ingested >= self.limit() && ingested <= position.0 + 2 * span.unwrap_or(self.graph.frame)
    }

    /// Whether no subscription is further back than one that holds `needed`. If one is, to let go would free nothing.
    fn holds_most(&self, needed: Position, next: u64) -> bool {
        let Some(plan) = self.client.plan() else { return true };
        let ours = self.graph.position_of(self.events, self.outputs_before(needed, next));
        self.client.view().subscriptions.iter().filter(|it| !it.is_best_effort).all(|it| {
            let output = plan.graph.outputs.get(it.output).filter(|output| !output.life.is_over(ours));
            output.is_none_or(|output| plan.graph.position_of(output.stream, it.confirmed) >= ours)
        })
    }

    /// How many of the `delivered` outputs can be confirmed, so that the nodes still hold the input from `position` on.
    pub fn outputs_before(&self, position: Position, delivered: u64) -> u64 {
        // They hold it from the last sample that the first unconfirmed output is made from.
        let (mut low, mut high) = (0, delivered);
        while low < high {
            let middle = (low + high).div_ceil(2);
            if self.graph.position_of(self.events, middle) <= position {
                low = middle
            } else {
                high = middle - 1
            }
        }
        low
    }
}
