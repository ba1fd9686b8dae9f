//! The queries that wait for a commit, and then for their turn.
//!
//! Anybody may ask, and a query of a few bytes can take milliseconds to answer. So the callers with one right get only
//! a share of the leader's time, which is measured, since it depends on all that the view holds. Beyond that their
//! queries wait, and everything else goes first.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::controller::Pending;
use crate::machine::ms;
use crate::token_bucket::TokenBucket;
use crate::wire::request::Request;
use crate::{Link, Right, Time, ViewVersion};

/// Each right but a member's gets this share of the time.
const SHARE_OF_TIME: f64 = 0.2;
/// It saves up for this long.
const BURST: Duration = ms(100);
/// An answer that seems to have taken longer was interrupted by a pause of the process.
const MAX_CHARGE: Duration = ms(200);

#[derive(Default)]
pub(in crate::controller) struct Queries {
    queues: BTreeMap<Right, Queue>,
    /// How many each link has.
    counts: BTreeMap<Link, usize>,
    /// Whether any are of links that have gone.
    has_orphans: bool,
    /// Whose query was taken last, and when, unless that has been paid for.
    unpaid: Option<(Right, Time)>,
}

/// Each query comes with the version that must be committed first.
struct Queue {
    held: Vec<(ViewVersion, Pending)>,
    due: VecDeque<(ViewVersion, Pending)>,
    bytes: usize,
    /// The leader's time that these queries may take, in microseconds.
    budget: TokenBucket,
}

impl Default for Queue {
    fn default() -> Queue {
        Queue {
            held: Vec::new(),
            due: VecDeque::new(),
            bytes: 0,
            budget: TokenBucket::new(1e6 * SHARE_OF_TIME, BURST),
        }
    }
}

impl Queries {
    pub fn count(&self, link: Link) -> usize {
        self.counts.get(&link).copied().unwrap_or(0)
    }

    /// The memory of those from callers with this right.
    pub fn bytes(&self, right: Right) -> usize {
        self.queues.get(&right).map_or(0, |queue| queue.bytes)
    }

    pub fn hold(&mut self, right: Right, version: ViewVersion, query: Pending, is_due: bool) {
        *self.counts.entry(query.link).or_default() += 1;
        let queue = self.queues.entry(right).or_default();
        queue.bytes += query.request.waiting_bytes();
        if is_due { queue.due.push_back((version, query)) } else { queue.held.push((version, query)) }
    }

    pub fn release(&mut self, is_due: impl Fn(Right, ViewVersion, &Request) -> bool) {
        for (&right, Queue { held, due, .. }) in &mut self.queues {
            due.extend(held.extract_if(.., |(version, query)| is_due(right, *version, &query.request)));
        }
    }

    /// The next to answer. All the time until the following call is charged for it, so call until there is none.
    pub fn next(&mut self, now: Time) -> Option<(Right, ViewVersion, Pending)> {
        if let Some((right, began)) = self.unpaid.take() {
            let queue = self.queues.entry(right).or_default();
            queue.budget.spend(began, now.saturating_sub(began).min(MAX_CHARGE).as_micros() as usize);
        }
        self.drop_orphans();
        let has_turn = |queue: &Queue| !queue.due.is_empty() && queue.budget.has_credit(now);
        let (&right, _) = self.queues.iter().rfind(|(_, queue)| has_turn(queue))?;
        self.unpaid = Some((right, now));
        self.next_of(right).map(|(version, query)| (right, version, query))
    }

    /// The next of one right, free of charge.
    pub fn next_of(&mut self, right: Right) -> Option<(ViewVersion, Pending)> {
        self.drop_orphans();
        let queue = self.queues.get_mut(&right)?;
        let (version, query) = queue.due.pop_front()?;
        queue.bytes -= query.request.waiting_bytes();
        self.counts.entry(query.link).and_modify(|count| *count -= 1);
        Some((version, query))
    }

    /// Its queries are dropped later, so that a crowd which goes at once costs one pass over them.
    pub fn forget(&mut self, link: Link) {
        self.has_orphans |= self.counts.remove(&link).is_some_and(|count| count > 0);
    }

    fn drop_orphans(&mut self) {
        if std::mem::take(&mut self.has_orphans) {
            for Queue { held, due, bytes, .. } in self.queues.values_mut() {
                held.retain(|(_, query)| self.counts.contains_key(&query.link));
                due.retain(|(_, query)| self.counts.contains_key(&query.link));
                *bytes = held.iter().chain(&*due).map(|(_, query)| query.request.waiting_bytes()).sum();
            }
        }
    }
}
