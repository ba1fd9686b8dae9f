//! Bounds the links that a node dials, in number and in rate.
//!
//! Trouble makes a node turn to others than its usual peers. Each such link costs both ends a handshake, and then
//! memory. Work that needs a link never waits for this budget and never loses its link to it, so a load that needs more
//! links than the budget has cannot thrash. It only leaves less for the dials that can wait.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use retune_compiler::NodeId;

use crate::Time;
use crate::machine::ms;
use crate::token_bucket::TokenBucket;

/// A few hundredths of a core, in handshakes.
const DIALS_PER_SECOND: f64 = 100.0;
const DIAL_BURST: Duration = ms(500);
/// Tunnels and firewalls forget a link that has been idle for this long, so keeping it would gain little.
const IDLE_TIMEOUT: Duration = ms(30_000);
/// The same for links beyond the budget. It outlasts the timeout of every exchange but a standing request.
const EXCESS_IDLE_TIMEOUT: Duration = ms(5000);
/// The budget has one link for so much of a node's memory, which is some twenty times what the link takes.
const MEMORY_PER_LINK: u64 = 512 << 10;
const SWEEP_INTERVAL: Duration = ms(1000);

pub(super) struct LinkBudget {
    /// When each link that has been dialled was last of use, whether it is open or lost.
    used: BTreeMap<NodeId, Time>,
    dials: TokenBucket,
    next_sweep: Time,
}

impl Default for LinkBudget {
    fn default() -> LinkBudget {
        let dials = TokenBucket::new(DIALS_PER_SECOND, DIAL_BURST);
        LinkBudget { used: BTreeMap::new(), dials, next_sweep: Time::ZERO }
    }
}

impl LinkBudget {
    pub fn has_dialled(&self, node: NodeId) -> bool {
        self.used.contains_key(&node)
    }

    /// The first use of a link counts as a dial.
    pub fn note_use(&mut self, now: Time, node: NodeId) {
        if self.used.insert(node, now).is_none() {
            self.take_dial(now);
        }
    }

    /// Whether a dial that can wait may be made now.
    pub fn may_dial(&self, now: Time) -> bool {
        self.dials.has_credit(now)
    }

    /// The same, and counts it if so.
    pub fn take_dial(&mut self, now: Time) -> bool {
        self.dials.take(now)
    }

    /// Forgets the links that are to be closed, and returns them. `needed` gives those that stay however idle they are.
    pub fn sweep(
        &mut self,
        now: Time,
        memory_bytes: u64,
        needed: impl FnOnce() -> BTreeSet<NodeId>,
    ) -> Vec<NodeId> {
        if now < self.next_sweep {
            return Vec::new();
        }
        self.next_sweep = now + SWEEP_INTERVAL;
        let needed = std::cell::LazyCell::new(needed);
        let is_idle =
            |(used, node): &(Time, NodeId)| now >= *used + EXCESS_IDLE_TIMEOUT && !needed.contains(node);
        let idle: BTreeSet<_> = self.used.iter().map(|(&node, &used)| (used, node)).filter(is_idle).collect();
        let mut closed = Vec::new();
        for (used, node) in idle {
            if now >= used + IDLE_TIMEOUT || self.used.len() as u64 > memory_bytes / MEMORY_PER_LINK {
                self.used.remove(&node);
                closed.push(node);
            }
        }
        closed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_links_are_closed_soon_beyond_the_budget_and_late_within_it_but_needed_ones_never() {
        let mut budget = LinkBudget::default();
        (0..6).for_each(|node| budget.note_use(ms(node.into()), NodeId(node)));
        let mut sweep = |now| budget.sweep(ms(now), 4 * MEMORY_PER_LINK, || [NodeId(0)].into());
        assert_eq!(sweep(4000), []);
        assert_eq!(sweep(6000), [1, 2].map(NodeId));
        assert_eq!(sweep(29_000), []);
        assert_eq!(sweep(31_000), [3, 4, 5].map(NodeId));
    }

    #[test]
    fn links_in_use_stay_beyond_the_budget_and_leave_no_debt_of_dials() {
        let mut budget = LinkBudget::default();
        for now in (0..60_000).step_by(4000).map(ms) {
            assert_eq!(budget.sweep(now, 0, BTreeSet::new), []);
            (0..1000).for_each(|node| budget.note_use(now, NodeId(node)));
            assert_eq!(budget.may_dial(now), now > Time::ZERO);
        }
    }
}
