//! A planned move of a slice, in which a standby takes the turn of the active gateway at an edge a little ahead.
//!
//! Until the old gateway has had all before the edge acknowledged, the new one is both. It sends from the edge on, and
//! stands by for all before it, since only the old one knows what was stored as real there.

use std::time::Duration;

/// How far ahead of its newest sample a standby asks for the edge, so that the move is over before the edge is due.
pub(crate) const MOVE_LEAD: Duration = Duration::from_millis(300);

/// A turn whose predecessor has yet to drain.
pub(crate) struct Turn {
    pub edge: u64,
    /// What this gateway's own source has had acknowledged. Nothing beyond the edge is released before all up to it is.
    pub acknowledged: u64,
    pub is_predecessor_stuck: bool,
}
