//! Takes each request from its arrival to its reply, and sees that it acts at most once. `callers/` holds the queues.

use crate::controller::Controller;
use crate::controller::log::edit;
use crate::controller::observed::observed;
use crate::controller::requests::Pending;
use crate::model::view::{OtherVersion, Progress};
use crate::wire::request::{Reply, Request, RequestError};
use crate::{Identity, Link, Message, Right, StateMachine, Time, ViewVersion};

impl Controller {
    pub(in crate::controller) fn attempt(&mut self, mut pending: Pending) {
        let had_order = self.switcher.is_ordered();
        let Some(reply) = self.carry_out_once(&mut pending) else {
            self.switcher.renew_order(&pending, self.callers.lease_end(pending.link), !had_order);
            return self.callers.keep_waiting(Pending { prepared: None, ..pending });
        };
        self.is_commit_due = true;
        let version = self.confirmation();
        self.callers.owe(version, &pending, reply);
    }

    /// Carries a request on from where the request log says that it has got to, and records how far it gets.
    fn carry_out_once(&mut self, pending: &mut Pending) -> Option<Result<Reply, RequestError>> {
        if pending.request.is_idempotent() {
            return self.carry_out(pending);
        }
        let right = pending.request.right();
        match self.log.request_log(right).progress(&pending.origin, pending.id) {
            Some(Progress::Answered(reply)) => return Some(reply.map_err(RequestError::from)),
            Some(Progress::Refused(error)) => return Some(Err(error)),
            Some(Progress::Begun { epoch }) => (pending.has_begun, pending.epoch) = (true, epoch),
            None => {}
        }
        let epoch = pending.epoch;
        let outcome = self.carry_out(pending);
        // A refusal is recorded too, or a late copy might act after its caller had been told that it failed.
        let progress = match outcome.clone() {
            Some(reply) => Progress::answered(reply),
            None if pending.has_begun && pending.epoch == epoch => return outcome,
            None => Progress::Begun { epoch: pending.epoch },
        };
        self.log.record(right, &pending.origin, pending.id, progress);
        outcome
    }

    pub(in crate::controller) fn retry_pending(&mut self) {
        for pending in self.callers.take_pending() {
            self.attempt(pending);
        }
    }

    /// Asks for a commit that has not begun yet, and returns its version.
    pub(in crate::controller) fn confirmation(&mut self) -> ViewVersion {
        edit!(self, marks);
        self.is_commit_due = self.is_commit_due || self.callers.may_confirm_at_once(self.now);
        self.log.next()
    }

    pub(in crate::controller) fn hold_query(&mut self, query: Pending) {
        let version = match query.request {
            // These ask many times a second, also while the store hangs, and act only through other requests.
            Request::Gateway(_) | Request::Supply(_) => self.log.term_began,
            _ => self.confirmation(),
        };
        let (right, is_due) = (self.callers.right_of(query.link), version <= self.log.committed.version());
        self.callers.queue_query(right, version, query, is_due && right != Right::Member);
        if is_due && right == Right::Member {
            self.release_confirmed();
        }
    }

    /// Gives out the first views that need wait no longer, and the answers to such queries of members. Others wait their turn.
    pub(in crate::controller) fn release_confirmed(&mut self) {
        self.callers.release_waiting(observed!(self));
        while let Some((version, query)) = self.callers.next_query_of_member() {
            self.answer(Right::Member, version, query);
        }
    }

    /// Takes up the query whose turn it is, and returns whether there was one.
    pub(in crate::controller) fn answer_query(&mut self, now: Time) -> bool {
        self.callers
            .next_query(now)
            .map(|(right, version, query)| self.answer(right, version, query))
            .is_some()
    }

    /// An answer is made only now, so that it shows every request that had acted on the draft when it was asked for.
    fn answer(&mut self, right: Right, version: ViewVersion, mut query: Pending) {
        let Some(mut reply) = self.carry_out(&mut query) else {
            return self.callers.queue_query(right, version, query, false);
        };
        if let Ok(Reply::Status(status)) = &mut reply {
            status.confirmed = version <= self.log.committed.version();
        }
        self.callers.tell(observed!(self), query.link);
        self.callers.send(query.link, Message::Reply { id: query.id, reply: Box::new(reply) });
    }

    /// Call before anything that could carry a waiting request on.
    pub(in crate::controller) fn end_leases(&mut self) {
        while let Some(link) = self.callers.lapsed_link(self.observed()) {
            self.hang_up(link);
        }
        if self.switcher.has_asker_gone(self.observed()) {
            self.drop_switch("whoever asked for it has gone");
        }
    }

    pub(in crate::controller) fn hello(&mut self, link: Link, identity: Identity) {
        // A version that is only in the draft may never be committed. If it is, the caller is shut out then.
        // An empty or older store is raised by the term's first commit.
        let version = *self.log.committed.cluster_version;
        match identity.versions.check(version) {
            Err(why) if self.releases.own_versions().contains(version) => self.shut_out(link, why),
            _ => self.releases.hear(link, self.callers.right_of(link), identity),
        }
    }

    pub(in crate::controller) fn shut_out(&mut self, link: Link, why: OtherVersion) {
        tracing::info!(speaks = %why.spoken, cluster = %why.cluster, "refused a caller of another release");
        self.callers.send(link, Message::OtherVersion(why));
        self.hang_up(link);
    }

    pub(in crate::controller) fn hang_up(&mut self, link: Link) {
        self.callers.close(link);
        self.lost(self.now, link);
    }
}
