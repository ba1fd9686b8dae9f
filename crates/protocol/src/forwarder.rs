//! Carries a client's link to the leader, for a client that cannot reach it. Nodes and standby controllers do this.
//!
//! A caller asks for it by opening with [`Message::Detour`]. It then gets a connection of its own to the leader, which
//! opens with [`Message::OnBehalf`], and the two connections end together. So the leader sees an ordinary client, with
//! that client's right, and order, leases and fences hold as on a direct link.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;

use crate::machine::ms;
use crate::token_bucket::TokenBucket;
use crate::wire::bounds::encoded_bytes;
use crate::{Link, Message, Net, Right, Time};

/// Callers with one right. Any more are hung up on, and ask elsewhere.
const MAX_CALLS: usize = 32;
/// What the callers with one right may send between them, since the leader reads it as it reads a member's messages.
/// A client sends about 20 a second. One that finds the budget spent is hung up on.
const MESSAGES_PER_SECOND: f64 = 1000.0;
const BURST: Duration = ms(1000);
/// A long message counts once more for each so many bytes.
const MESSAGE_BYTES: usize = 4 << 10;
/// How much a caller may say before the leader has answered. A client says about five things.
const MAX_OPENING_MESSAGES: usize = 16;
const MAX_OPENING_BYTES: usize = 512 << 10;
/// How long a controller gets to answer, if there is another to try.
const ANSWER_TIMEOUT: Duration = ms(500);

/// The calls that one process carries to the leader.
pub struct Forwarder {
    /// How many controllers may be the leader. It is 1 for a node, which knows.
    candidates: u8,
    /// The one to try first.
    guess: u8,
    calls: BTreeMap<u64, Call>,
    budgets: BTreeMap<Right, TokenBucket>,
    out: VecDeque<Net>,
}

struct Call {
    right: Right,
    candidate: u8,
    /// `None` once the leader has answered.
    search: Option<Search>,
}

struct Search {
    /// All that the caller has said, to be said again to the next candidate.
    opening: Vec<Message>,
    untried: u8,
    deadline: Time,
}

impl Forwarder {
    pub fn new(candidates: usize) -> Forwarder {
        let (guess, calls, budgets, out) = Default::default();
        Forwarder { candidates: candidates.clamp(1, u8::MAX.into()) as u8, guess, calls, budgets, out }
    }

    /// Whether all that happens on `link` is for the forwarder.
    pub fn carries(&self, link: Link) -> bool {
        match link {
            Link::Caller(caller) => self.calls.contains_key(&caller),
            Link::Onward { .. } => true,
            Link::Node(_) | Link::Controller => false,
        }
    }

    /// Takes up a caller's [`Message::Detour`]. Returns false if there is no room for it.
    #[must_use]
    pub fn open(&mut self, now: Time, link: Link, right: Right) -> bool {
        let Link::Caller(caller) = link else { return false };
        let has_room = self.calls.values().filter(|call| call.right == right).count() < MAX_CALLS;
        if !has_room || !self.charge(now, right, 0) {
            return false;
        }
        self.dial(now, caller, right, self.guess, Vec::new(), self.candidates - 1);
        true
    }

    pub fn receive(&mut self, now: Time, link: Link, message: Message) {
        match link {
            Link::Caller(caller) => self.pass_on(now, caller, message),
            Link::Onward { caller, candidate } => {
                let Some(call) = self.calls.get_mut(&caller).filter(|it| it.candidate == candidate) else {
                    return;
                };
                (call.search, self.guess) = (None, candidate);
                self.send(Link::Caller(caller), message);
            }
            Link::Node(_) | Link::Controller => {}
        }
    }

    fn pass_on(&mut self, now: Time, caller: u64, message: Message) {
        use Message::{Follow, Hello, Request, Watch};
        let Some(&Call { right, candidate, .. }) = self.calls.get(&caller) else { return };
        let is_for_leader = matches!(message, Hello(_) | Watch { .. } | Follow { .. } | Request { .. });
        if !is_for_leader
            || !right.allows(message.right())
            || !self.charge(now, right, encoded_bytes(&message))
        {
            return self.end(caller);
        }
        if let Some(Search { opening, untried: 1.., .. }) =
            self.calls.get_mut(&caller).and_then(|call| call.search.as_mut())
        {
            opening.push(message.clone());
            if opening.len() > MAX_OPENING_MESSAGES || encoded_bytes(opening) > MAX_OPENING_BYTES {
                return self.end(caller);
            }
        }
        self.send(Link::Onward { caller, candidate }, message);
    }

    /// A long message has got further on either half of a call. The client must not take that for silence.
    pub fn arriving(&mut self, link: Link) {
        if let Link::Caller(caller) | Link::Onward { caller, .. } = link {
            self.send(Link::Caller(caller), Message::Receiving);
        }
    }

    pub fn lost(&mut self, now: Time, link: Link) {
        match link {
            Link::Caller(caller) => self.end(caller),
            Link::Onward { caller, candidate }
                if self.calls.get(&caller).is_some_and(|call| call.candidate == candidate) =>
            {
                self.try_next(now, caller)
            }
            _ => {}
        }
    }

    pub fn tick(&mut self, now: Time) {
        let overdue = self.deadlines().filter(|&(_, deadline)| now >= deadline);
        for (caller, _) in Vec::from_iter(overdue) {
            self.try_next(now, caller);
        }
    }

    /// With only one candidate it never comes.
    pub fn next_tick(&self) -> Time {
        self.deadlines().map(|(_, deadline)| deadline).min().unwrap_or(Time::MAX)
    }

    pub fn poll(&mut self) -> Option<Net> {
        let effect = self.out.pop_front()?;
        // It may have asked again before its link was closed, and no loss will be reported.
        if let Net::Close(Link::Caller(caller)) = effect {
            self.end(caller);
        }
        Some(effect)
    }

    fn deadlines(&self) -> impl Iterator<Item = (u64, Time)> {
        self.calls.iter().filter_map(|(&caller, call)| {
            call.search.as_ref().filter(|search| search.untried > 0).map(|search| (caller, search.deadline))
        })
    }

    fn try_next(&mut self, now: Time, caller: u64) {
        let Some(call) = self.calls.get_mut(&caller) else { return };
        let (right, candidate) = (call.right, call.candidate);
        let Some(Search { opening, untried: untried @ 1.., .. }) = call.search.take() else {
            return self.end(caller);
        };
        self.out.push_back(Net::Close(Link::Onward { caller, candidate }));
        self.dial(now, caller, right, (candidate + 1) % self.candidates, opening, untried - 1);
    }

    fn dial(
        &mut self,
        now: Time,
        caller: u64,
        right: Right,
        candidate: u8,
        opening: Vec<Message>,
        untried: u8,
    ) {
        for message in [Message::OnBehalf { right }].into_iter().chain(opening.iter().cloned()) {
            self.send(Link::Onward { caller, candidate }, message);
        }
        let search = Some(Search { opening, untried, deadline: now + ANSWER_TIMEOUT });
        self.calls.insert(caller, Call { right, candidate, search });
    }

    fn end(&mut self, caller: u64) {
        if let Some(Call { candidate, .. }) = self.calls.remove(&caller) {
            self.out.extend([Link::Onward { caller, candidate }, Link::Caller(caller)].map(Net::Close));
        }
    }

    /// Returns whether the budget of `right` allows one more message.
    fn charge(&mut self, now: Time, right: Right, bytes: usize) -> bool {
        let budget =
            self.budgets.entry(right).or_insert_with(|| TokenBucket::new(MESSAGES_PER_SECOND, BURST));
        let has_credit = budget.has_credit(now);
        if has_credit {
            budget.spend(now, 1 + bytes / MESSAGE_BYTES);
        }
        has_credit
    }

    fn send(&mut self, link: Link, message: Message) {
        self.out.push_back(Net::Send { link, message, body: Bytes::new() });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::report::ClientReport;

    const CLIENT: Link = Link::Caller(7);

    fn onward(candidate: u8) -> Link {
        Link::Onward { caller: 7, candidate }
    }

    fn heartbeat() -> Message {
        Message::Watch {
            have: Default::default(),
            heard: None,
            is_checking: false,
            report: ClientReport::Nothing,
        }
    }

    fn effects(forwarder: &mut Forwarder) -> Vec<(Link, &'static str)> {
        let brief = |effect| match effect {
            Net::Close(link) => (link, "close"),
            Net::Send { link, message: Message::OnBehalf { right: Right::Watch }, .. } => (link, "dial"),
            Net::Send { link, .. } => (link, "send"),
        };
        std::iter::from_fn(|| forwarder.poll()).map(brief).collect()
    }

    fn with_a_call(candidates: usize) -> Forwarder {
        let mut forwarder = Forwarder::new(candidates);
        assert!(forwarder.open(Time::ZERO, CLIENT, Right::Watch));
        forwarder.receive(Time::ZERO, CLIENT, heartbeat());
        assert_eq!(effects(&mut forwarder), [(onward(0), "dial"), (onward(0), "send")]);
        forwarder
    }

    #[test]
    fn it_tries_each_controller_until_one_answers_and_then_ends_with_that_one() {
        let mut forwarder = with_a_call(4);
        forwarder.lost(Time::ZERO, onward(0));
        assert_eq!(effects(&mut forwarder), [(onward(0), "close"), (onward(1), "dial"), (onward(1), "send")]);
        forwarder.tick(forwarder.next_tick());
        assert_eq!(effects(&mut forwarder), [(onward(1), "close"), (onward(2), "dial"), (onward(2), "send")]);
        [1, 2].into_iter().for_each(|it| forwarder.receive(ms(600), onward(it), Message::NoViewYet));
        assert_eq!(effects(&mut forwarder), [(CLIENT, "send")]);
        forwarder.lost(ms(700), onward(2));
        assert_eq!(effects(&mut forwarder), [(onward(2), "close"), (CLIENT, "close")]);
    }

    #[test]
    fn a_caller_cannot_name_its_own_right() {
        let mut forwarder = with_a_call(1);
        forwarder.receive(Time::ZERO, CLIENT, Message::OnBehalf { right: Right::Control });
        assert_eq!(effects(&mut forwarder), [(onward(0), "close"), (CLIENT, "close")]);
    }

    #[test]
    fn each_right_has_its_own_share_of_calls_and_messages() {
        let mut forwarder = with_a_call(1);
        let opened = (100..200).filter(|&it| forwarder.open(Time::ZERO, Link::Caller(it), Right::Watch));
        assert_eq!(opened.count(), MAX_CALLS - 1);
        (0..2000).for_each(|_| forwarder.receive(Time::ZERO, CLIENT, heartbeat()));
        assert!(!forwarder.carries(CLIENT));
        assert!(forwarder.open(Time::ZERO, Link::Caller(8), Right::Read));
    }
}
