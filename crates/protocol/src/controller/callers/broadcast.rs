//! Limits how often the leader sends a new view to everybody.
//!
//! A view that changes whom to ask is worth sending at once. But while hundreds of nodes join or sources open, there is
//! one with every commit. Each broadcast carries the newest view, so those that must wait merge into one.

use std::time::Duration;

use crate::Time;
use crate::machine::ms;
use crate::model::view::Watermarks;
use crate::token_bucket::TokenBucket;

/// Broadcasts may send so many updates a second, after a burst of two seconds' worth.
const UPDATES_PER_SECOND: f64 = 2000.0;
const BURST: Duration = ms(2000);

/// Whether a broadcast is waiting, and how many more updates may be sent.
pub(in crate::controller) struct Broadcasts {
    is_wanted: bool,
    is_wanted_for_nodes: bool,
    budget: TokenBucket,
    /// The least that the horizon has been ahead of the input, since it was last worth a broadcast.
    horizon_lead: u64,
}

impl Default for Broadcasts {
    fn default() -> Broadcasts {
        Broadcasts {
            is_wanted: false,
            is_wanted_for_nodes: false,
            budget: TokenBucket::new(UPDATES_PER_SECOND, BURST),
            horizon_lead: 0,
        }
    }
}

impl Broadcasts {
    pub fn want(&mut self) {
        self.is_wanted = true;
    }

    pub fn want_for_nodes(&mut self) {
        self.is_wanted_for_nodes = true;
    }

    /// Whether clients too are to get the next.
    pub fn is_for_all(&self) -> bool {
        self.is_wanted
    }

    /// Nodes get new marks with their heartbeats, which is soon enough unless the stream speeds up, as it does at its
    /// start. It then overtakes the horizon that they know. So a horizon whose lead has doubled is broadcast.
    pub fn follow_marks(&mut self, marks: &Watermarks) {
        let lead = marks.horizon.0.saturating_sub(marks.ingested.0);
        let has_doubled = lead / 2 > self.horizon_lead;
        self.horizon_lead = if has_doubled { lead } else { lead.min(self.horizon_lead) };
        self.is_wanted |= has_doubled;
    }

    /// Whether nodes may still lack a view that changes whom to ask.
    pub fn is_waiting(&self) -> bool {
        self.is_wanted || self.is_wanted_for_nodes
    }

    /// Whether to send one to so many callers now.
    pub fn take(&mut self, now: Time, callers: usize) -> bool {
        let is_due = self.is_waiting() && self.budget.has_credit(now);
        if is_due {
            (self.is_wanted, self.is_wanted_for_nodes) = (false, false);
            self.budget.spend(now, callers);
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of the views that change every 10 ms for ten seconds are broadcast.
    fn sent(callers: usize) -> usize {
        let mut broadcasts = Broadcasts::default();
        let is_sent = |&step: &u64| {
            broadcasts.want();
            broadcasts.take(ms(10 * step), callers)
        };
        (0..1000).filter(is_sent).count()
    }

    #[test]
    fn a_small_cluster_gets_every_view_and_a_large_one_two_a_second() {
        assert_eq!([sent(20), sent(1000)], [1000, 24]);
    }
}
