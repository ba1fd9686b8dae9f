//! What a supplier tells the leader, and what it is told in return.
//!
//! A supplier is a process that can send any of several slices of one input. It reports a few times a second, and the
//! reply names the slices that it should take up. Both are only advice, and are never stored: opening a source is safe
//! whoever does it, and a new leader learns everything again from the next reports.

use std::time::Duration;

use retune_graph::Rectangle;
use retune_rights::limits::{MAX_FRAME, MAX_NAME_BYTES, MAX_OFFERED_SLICES, MAX_SUPPLIED_SLICES};
use serde::{Deserialize, Serialize};

use crate::wire::bounds::{Checked, at_most, check_axes};

/// The time between a supplier's reports.
pub const REPORT_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SupplierReport {
    /// Drawn at random by each supplier.
    pub id: u64,
    pub input: usize,
    pub host: String,
    /// It can supply every slice that lies within one of these.
    pub reach: Vec<Rectangle>,
    /// The slices that it begins, if they have never had a source.
    pub first: Vec<Rectangle>,
    /// The slices that it sends or is opening, without those that it is handing over.
    pub sending: Vec<Sending>,
    /// The slices that it has lost while its caller waited for their samples, for as long as that still does.
    pub awaited: Vec<Rectangle>,
    /// Whether it has links to the nodes waiting for another slice.
    pub is_ready: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sending {
    pub order: OrderId,
    pub slice: Rectangle,
    /// See [`Source::stored_frames`](crate::Source::stored_frames). `None` while it opens.
    pub stored_frames: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SupplierReply {
    pub orders: Vec<Order>,
    /// Whether every slice within its reach has been closed.
    pub has_ended: bool,
    /// Whether the leader has no room to remember this supplier. One that is running keeps its slices, and tries again.
    pub is_turned_away: bool,
}

/// Tells the orders for one slice apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderId(pub u64);

impl OrderId {
    /// Of the order to begin a slice.
    pub const FIRST: OrderId = OrderId(0);
}

/// A slice to take up, in place of any source of it that the supplier has from another order. It is repeated until a
/// report shows the slice open.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Order {
    pub id: OrderId,
    pub slice: Rectangle,
    pub takeover: Takeover,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Takeover {
    /// The slice's source is at work, and hands over at a frame's edge.
    AtEdge,
    /// It has none, or one that does not answer. That one is fenced.
    AtOnce,
}

impl SupplierReport {
    fn rectangles(&self) -> impl Iterator<Item = &Rectangle> {
        self.reach
            .iter()
            .chain(&self.first)
            .chain(&self.awaited)
            .chain(self.sending.iter().map(|it| &it.slice))
    }

    pub(crate) fn check_bounds(&self) -> Checked {
        at_most("the length of a host's name", self.host.len(), MAX_NAME_BYTES)?;
        let longest = self.reach.len().max(self.first.len());
        at_most("the number of slices that a supplier names", longest, MAX_OFFERED_SLICES)?;
        let longest = self.sending.len().max(self.awaited.len());
        at_most("the number of slices that a supplier has", longest, MAX_SUPPLIED_SLICES)?;
        self.rectangles().try_for_each(|it| check_axes(it.ranges().count()))?;
        let mut frames = self.sending.iter().filter_map(|it| it.stored_frames);
        frames.try_for_each(|frame| at_most("the number of a frame", frame, MAX_FRAME - 1))
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        let ranges = self.rectangles().flat_map(Rectangle::ranges).map(size_of_val);
        ranges.sum::<usize>() + self.rectangles().count() * size_of::<Sending>()
    }
}
