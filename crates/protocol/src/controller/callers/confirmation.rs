//! Keeps a deposed leader from answering. This is Raft's *read index*, with a commit as the proof.
//!
//! A leader cannot know that it still leads: another may have been elected while it was paused or cut off. But if a
//! commit succeeds, no other leader had committed anything when that one began. So every reply, and the first view that
//! a client gets, waits for a commit that began after it was asked for. [`Request::LatestStatus`] does not wait for a
//! store that hangs, and its answer then says so. A gateway's report, which is only advice, does not wait at all.

use super::Callers;
use crate::controller::TICK;
use crate::controller::observed::Observed;
use crate::controller::requests::Pending;
use crate::controller::waiting::is_store_hung;
use crate::token_bucket::TokenBucket;
use crate::wire::request::Request;
use crate::{Right, Time, ViewVersion};

/// So many commits are made at once for callers who change nothing. After that they share one for each tick.
const BURST: u32 = 40;

/// Limits the commits that are made only as proof.
pub struct Confirmations(TokenBucket);

impl Default for Confirmations {
    fn default() -> Confirmations {
        Confirmations(TokenBucket::new(1.0 / TICK.as_secs_f64(), TICK * BURST))
    }
}

impl Callers {
    /// Whether a commit that is needed only as proof may be made before the next tick.
    pub fn may_confirm_at_once(&mut self, now: Time) -> bool {
        self.confirmations.0.take(now)
    }

    /// Holds a query until `version` is committed or, if it `is_due`, only until its turn comes.
    pub fn queue_query(&mut self, right: Right, version: ViewVersion, query: Pending, is_due: bool) {
        self.queries.hold(right, version, query, is_due);
    }

    /// The query whose turn it is. The time until the next call is charged to its caller's right.
    pub fn next_query(&mut self, now: Time) -> Option<(Right, ViewVersion, Pending)> {
        self.queries.next(now)
    }

    /// A member's query that is due. Those need not wait for a turn.
    pub fn next_query_of_member(&mut self) -> Option<(ViewVersion, Pending)> {
        self.queries.next_of(Right::Member)
    }

    /// Sends the first views that need wait no longer, and lets such queries have their turn.
    pub fn release_waiting(&mut self, seen: Observed) {
        let committed = seen.log.committed.version();
        let released = self.links.iter_mut().filter_map(|(&link, caller)| {
            caller.first_view.take_if(|version| *version <= committed).map(|_| link)
        });
        released.collect::<Vec<_>>().into_iter().for_each(|link| self.tell(seen, link));

        let is_hung = committed >= seen.log.term_began && is_store_hung(seen);
        self.queries.release(|_, version, request| {
            version <= committed || (is_hung && matches!(request, Request::LatestStatus))
        });
    }

    /// Lets the metered queries see an inventory poll before the next begins. Their turn comes only after the tick that begins it.
    pub fn release_for_inventory_poll(&mut self, seen: Observed) {
        let committed = seen.log.committed.version();
        self.queries.release(|right, version, _| right != Right::Member && version <= committed);
    }
}
