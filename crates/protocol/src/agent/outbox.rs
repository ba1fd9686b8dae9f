//! Requests to the controller, from when they are made until their replies are taken.

use std::collections::BTreeMap;

use crate::model::view::{RunId, View};
use crate::wire::request::{Origin, Reply, Request, RequestError};
use crate::{Message, ViewVersion};

pub(super) struct Outbox {
    client: u64,
    last_id: u64,
    unanswered: BTreeMap<u64, Unanswered>,
    replies: BTreeMap<u64, Result<Reply, RequestError>>,
}

struct Unanswered {
    request: Request,
    state: State,
}

enum State {
    /// Made before there was any view. It means whichever run the first view has.
    Unbound,
    /// Not yet sent, and meant for this run.
    Bound(Option<RunId>),
    Sent(Origin),
}

impl Outbox {
    pub fn new(client: u64) -> Outbox {
        Outbox { client, last_id: 0, unanswered: BTreeMap::new(), replies: BTreeMap::new() }
    }

    /// The request is meant for `run`, or else for the one in `view`. Returns its number.
    pub fn push(&mut self, request: Request, run: Option<RunId>, view: &View) -> u64 {
        let state = match run.or(view.run_id()) {
            None if view.version() == ViewVersion(0) => State::Unbound,
            run => State::Bound(run),
        };
        self.last_id += 1;
        match request.check_bounds() {
            Ok(()) => _ = self.unanswered.insert(self.last_id, Unanswered { request, state }),
            // The controller would say the same, or hang up if the request is too large to read.
            Err(error) => _ = self.replies.insert(self.last_id, Err(error.into())),
        }
        self.last_id
    }

    /// The messages for the chosen unanswered requests from number `first` on, which now count as sent.
    pub fn send_from(
        &mut self,
        first: u64,
        view: &View,
        is_chosen: impl Fn(&Request) -> bool,
    ) -> Vec<Message> {
        let origin = |run| Origin { client: self.client, version: view.version(), run };
        let chosen = self.unanswered.range_mut(first..).filter(|(_, it)| is_chosen(&it.request));
        let messages = chosen.map(|(&id, Unanswered { request, state })| {
            let origin = match *state {
                State::Unbound => origin(view.run_id()),
                State::Bound(run) => origin(run),
                State::Sent(origin) => origin,
            };
            *state = State::Sent(origin);
            Message::Request { id, origin, request: Box::new(request.clone()) }
        });
        messages.collect()
    }

    pub fn answer(&mut self, id: u64, reply: Result<Reply, RequestError>) {
        if self.unanswered.remove(&id).is_some() {
            self.replies.insert(id, reply);
        }
    }

    pub fn take_reply(&mut self, id: u64) -> Option<Result<Reply, RequestError>> {
        self.replies.remove(&id)
    }

    /// Whether the request has been sent, has no reply, and would change something.
    pub fn is_in_flight(&self, id: u64) -> bool {
        self.unanswered.get(&id).is_some_and(Unanswered::may_act)
    }

    /// Forgets a request, which is never sent again. Returns whether it may have changed something, or may yet.
    pub fn withdraw(&mut self, id: u64) -> bool {
        self.replies.remove(&id).is_some() || self.unanswered.remove(&id).is_some_and(|it| it.may_act())
    }

    /// The same for every request that has no reply.
    pub fn withdraw_all(&mut self) -> bool {
        std::mem::take(&mut self.unanswered).values().any(Unanswered::may_act)
    }
}

impl Unanswered {
    fn may_act(&self) -> bool {
        matches!(self.state, State::Sent(_)) && !self.request.is_query()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ViewVersion;

    const STOP: Request = Request::Stop { discard_unread: true };

    fn view(version: ViewVersion) -> View {
        let mut view = View::default();
        view.marks.edit(version);
        view
    }

    #[test]
    fn a_withdrawn_request_is_never_sent_and_is_in_doubt_only_if_it_had_been() {
        let mut outbox = Outbox::new(1);
        let (sent, query) = (
            outbox.push(STOP, None, &view(ViewVersion(1))),
            outbox.push(Request::Status, None, &view(ViewVersion(1))),
        );
        assert_eq!(outbox.send_from(0, &view(ViewVersion(1)), |_| true).len(), 2);
        let unsent = outbox.push(STOP, None, &view(ViewVersion(1)));
        assert_eq!([sent, query, unsent].map(|id| outbox.withdraw(id)), [true, false, false]);
        assert!(outbox.send_from(0, &view(ViewVersion(2)), |_| true).is_empty());
    }

    #[test]
    fn every_copy_of_a_request_has_the_origin_of_the_first() {
        let mut outbox = Outbox::new(1);
        outbox.push(STOP, Some(RunId(9)), &view(ViewVersion(1)));
        for version in [2, 3] {
            let [Message::Request { origin, .. }] =
                outbox.send_from(0, &view(ViewVersion(version)), |_| true)[..]
            else {
                panic!()
            };
            assert_eq!(origin, Origin { client: 1, version: ViewVersion(2), run: Some(RunId(9)) });
        }
    }
}
