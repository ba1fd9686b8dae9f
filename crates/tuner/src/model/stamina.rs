//! The speed that nodes keep up when they never rest.
//!
//! Under a processor quota, or a scheduler that favours sleepers, a node with little to do runs each task at full speed.
//! Beside it the busy nodes would look slow, and work would be moved to and fro. So during an overload, a node that has
//! been relieved is taken to be no faster than the best node has been flat out.

use std::time::Duration;

/// A node is flat out if its cores have had tasks for this part of the time, in so many reports in a row.
const FULL: f64 = 0.75;
const FULL_REPORTS: u32 = 5;
/// An overload is over once no node has been flat out for this long.
pub(super) const REST: Duration = Duration::from_secs(5);

#[derive(Clone, Default)]
pub(super) struct Stamina {
    full_reports: u32,
    /// When it was last flat out, and its best speed then during this overload.
    record: Option<(Duration, f64)>,
}

impl Stamina {
    /// Takes a report in which the cores had tasks for the part `busy` of the time, and returns how much of its `speed`
    /// counts. `level` is the node's usual speed of late, and `best` the best record of any node.
    pub fn discount(&mut self, now: Duration, busy: f64, speed: f64, level: Option<f64>, best: f64) -> f64 {
        self.full_reports = if busy >= FULL { self.full_reports.saturating_add(1) } else { 0 };
        if let Some(level) = level.filter(|_| self.full_reports >= FULL_REPORTS) {
            self.record = Some((now, self.record.map_or(0.0, |(_, old)| old).max(level.min(speed))));
        }
        match self.record {
            Some((_, own)) if busy < FULL => speed.min(own.max(best)),
            _ => speed,
        }
    }

    pub fn record(&self) -> Option<(Duration, f64)> {
        self.record
    }

    pub fn forget(&mut self) {
        self.record = None;
    }
}
