//! A source that has no slice yet. It follows the view and keeps links to the nodes, so that it can begin at once.

use super::Source;
use crate::Packing;
use crate::failure::Failure;
use crate::wire::supply::{Order, OrderId, Sending, Takeover};

impl Source {
    /// Makes it wait for [`Source::assign`].
    pub fn standing_by(self) -> Source {
        Source { is_standby: true, ..self.resuming() }
    }

    /// Whether it has dialled every node.
    pub fn is_warm(&self) -> bool {
        self.agent.peers.known().count() >= self.agent.view().roster.serving().count().max(1)
    }

    /// Has a standby take up a slice.
    pub fn assign(&mut self, order: &Order, packing: Packing) {
        assert!(self.is_standby, "a source has one slice for life");
        (self.range, self.packing) = (Some(order.slice.clone()), packing);
        (self.is_standby, self.turn.is_movable, self.dirty) = (false, true, true);
        if order.takeover == Takeover::AtEdge {
            self.succeed(0);
        }
    }

    /// Ends it, so that its slice goes to another although its caller is still busy with it.
    pub fn abandon(&mut self) {
        self.failure.get_or_insert(Failure::Fenced);
    }

    /// The frames before its caller's position, less one for each that is not acknowledged. Unlike
    /// [`Source::acknowledged`], it trails only if most blocks are late, so one slow node is not held against the source.
    pub fn stored_frames(&self) -> Option<u64> {
        self.writer().map(|writer| writer.stored_frames())
    }

    /// What a supplier that has assigned it on this order reports of it. `None` unless it is to go on sending.
    pub fn sending(&self, order: OrderId) -> Option<Sending> {
        let slice = self.range.clone().filter(|_| self.failure.is_none() && self.end_of_turn().is_none())?;
        Some(Sending { order, slice, stored_frames: self.stored_frames() })
    }
}
