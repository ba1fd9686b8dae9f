//! Keeps a deposed leader from answering. This is Raft's *read index*, with a commit as the proof.
//!
//! A leader cannot know that it still leads: another may have been elected while it was paused or cut off. But if a
//! commit succeeds, no other leader had committed anything when that one began. So every reply, and the first view that
//! a client gets, waits for a commit that began after it was asked for. [`Request::LatestStatus`] does not wait for a
//! store that hangs, and its answer then says so. A gateway's probe, which is only advice, does not wait at all.

use std::time::Duration;

use crate::controller::log::edit;
use crate::controller::{Controller, Pending, TICK};
use crate::wire::request::{Reply, Request};
use crate::{Message, Right, Time};

/// So many commits are made at once for callers who change nothing. After that they share one for each tick.
const BURST: u32 = 40;

/// The commits that are made only as proof.
#[derive(Default)]
pub struct Confirmations {
    /// A token bucket, kept as the time at which it would be full again.
    full_at: Time,
}

impl Confirmations {
    fn may_commit_at_once(&mut self, now: Time) -> bool {
        let has_token = self.full_at <= now + TICK * BURST;
        self.full_at = self.full_at.max(now) + if has_token { TICK } else { Duration::ZERO };
        has_token
    }
}

impl Controller {
    /// Asks for a commit that has not begun yet, and returns its version.
    pub(in crate::controller) fn confirmation(&mut self) -> u64 {
        edit!(self, marks);
        self.is_commit_due = self.is_commit_due || self.confirmations.may_commit_at_once(self.now);
        self.log.next()
    }

    pub(in crate::controller) fn hold_query(&mut self, query: Pending) {
        let version = match query.request {
            // Gateways ask many times a second, also while the store hangs, and act only through other requests.
            Request::Probe { .. } | Request::Gateway(_) => self.log.term_began,
            _ => self.confirmation(),
        };
        let (right, is_due) = (self.right_of(query.link), version <= self.log.committed.version());
        self.queries.hold(right, version, query, is_due && right != Right::Member);
        if is_due && right == Right::Member {
            self.release_confirmed();
        }
    }

    /// Gives out the first views that need wait no longer, and the answers to such queries of members. Others wait their turn.
    pub(in crate::controller) fn release_confirmed(&mut self) {
        let committed = self.log.committed.version();
        let released = self.callers.iter_mut().filter_map(|(&link, caller)| {
            caller.first_view.take_if(|version| *version <= committed).map(|_| link)
        });
        released.collect::<Vec<_>>().into_iter().for_each(|link| self.tell(link));

        let is_hung = committed >= self.log.term_began && self.is_store_hung();
        self.queries.release(|_, version, request| {
            version <= committed || (is_hung && matches!(request, Request::LatestStatus))
        });
        while let Some((version, query)) = self.queries.next_of(Right::Member) {
            self.answer(Right::Member, version, query);
        }
    }

    /// Lets the metered queries see an inventory poll before the next begins. Their turn comes only after the tick that begins it.
    pub(in crate::controller) fn release_for_inventory_poll(&mut self) {
        let committed = self.log.committed.version();
        self.queries.release(|right, version, _| right != Right::Member && version <= committed);
    }

    /// Takes up the query whose turn it is, and returns whether there was one.
    pub(in crate::controller) fn answer_query(&mut self, now: Time) -> bool {
        self.queries.next(now).map(|(right, version, query)| self.answer(right, version, query)).is_some()
    }

    /// An answer is made only now, so that it shows every request that had acted on the draft when it was asked for.
    fn answer(&mut self, right: Right, version: u64, mut query: Pending) {
        let Some(mut reply) = self.carry_out(&mut query).transpose() else {
            return self.queries.hold(right, version, query, false);
        };
        if let Ok(Reply::Status(status)) = &mut reply {
            status.confirmed = version <= self.log.committed.version();
        }
        self.tell(query.link);
        self.send(query.link, Message::Reply { id: query.id, reply: Box::new(reply) });
    }
}
