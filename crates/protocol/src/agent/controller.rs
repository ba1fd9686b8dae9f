//! The link to whichever controller leads: heartbeats, and requests that outlive a leader.
//!
//! A leader that is behind must not be pushed further behind. So heartbeats wait for their answers, the timeout backs off
//! while answers are slow, and nodes that lose the leader together dial again at different times.

use std::time::Duration;

use super::Agent;
use crate::limits::MAX_NODES;
use crate::machine::ms;
use crate::model::view::{Profile, RunId};
use crate::settings::CONTACT_TIMEOUT;
use crate::wire::report::ClientReport;
use crate::wire::request::{Reply, Request, RequestError};
use crate::{Link, Message, Time};

const CLIENT_HEARTBEAT: Duration = ms(100);
/// No more heartbeats than this wait for an answer, which bounds the leader's queue.
const MAX_UNANSWERED_HEARTBEATS: u32 = 2;
/// A leader that says nothing for this long is hung up on. It may be frozen, and another may lead by now.
const MIN_TIMEOUT: Duration = CONTACT_TIMEOUT;
/// In a large cluster the timeout may back off to so much for each node, since all would dial again together.
const TIMEOUT_PER_NODE: Duration = ms(16);
const MAX_TIMEOUT: Duration = ms(30_000);
const PROMPT: Duration = ms(500);
const REDIAL_DELAY: Duration = ms(50);

/// The time over which nodes spread their calls after losing the leader. It then gets 2,000 a second.
pub(crate) fn redial_spread(nodes: usize) -> Duration {
    Duration::from_micros(500) * nodes as u32
}

/// Whether a request waits until the leader has sent a view, which it does not while its store hangs.
fn needs_view(request: &Request) -> bool {
    !matches!(request, Request::LatestStatus)
}

#[derive(Default)]
pub(super) struct ControllerLink {
    open: bool,
    pub next_heartbeat: Time,
    interval: Duration,
    unanswered_heartbeats: u32,
    /// Since when the leader has said nothing at all, although a heartbeat was due.
    unanswered_since: Option<Time>,
    /// The longest that it has lately kept us waiting.
    longest_wait: Duration,
    heard: Option<Time>,
    /// The leader's clock as it sent its last update on this connection, and ours as that arrived.
    clocks: Option<(Time, Time)>,
    failed_dials: u32,
    is_node: bool,
    /// Whether a leader has sent a view that we believe on this connection. Requests wait for that, so one that
    /// fails while no leader is in reach is known not to have acted.
    is_led: bool,
    /// Whether this connection goes through a node, or else the last one did.
    pub is_by_node: bool,
}

impl ControllerLink {
    pub fn hear(&mut self, now: Time, message: &Message) {
        let waited = self.unanswered_since.take().map_or(Duration::ZERO, |since| now.saturating_sub(since));
        self.longest_wait = self.longest_wait.max(waited);
        (self.heard, self.failed_dials) = (Some(now), 0);
        if matches!(message, Message::NoViewYet) {
            self.unanswered_heartbeats = self.unanswered_heartbeats.saturating_sub(1);
        }
        if let Message::Update(update) = message {
            self.longest_wait = waited.max(self.longest_wait * 3 / 4);
            // A new leader answers no heartbeat until its first commit, and then all at once.
            let is_first = self.clocks.replace((update.clock, now)).is_none();
            self.unanswered_heartbeats =
                if is_first { 0 } else { self.unanswered_heartbeats.saturating_sub(1) };
        }
    }

    /// A long message has got further, in either direction. The answer to a heartbeat waits behind it.
    pub fn note_progress(&mut self, now: Time) {
        self.unanswered_since = self.unanswered_since.map(|_| now);
    }

    pub fn lose(&mut self, now: Time, jitter: Duration) {
        // A node that would not carry the link must not delay the next plain dial.
        if self.is_by_node && self.failed_dials > 0 {
            self.next_heartbeat = now;
        } else {
            self.failed_dials += 1;
            self.next_heartbeat = now + REDIAL_DELAY * self.failed_dials.min(6) + jitter;
        }
        (self.open, self.is_led, self.unanswered_heartbeats, self.unanswered_since, self.clocks) =
            Default::default();
    }

    pub fn failed_dials(&self) -> u32 {
        self.failed_dials
    }

    /// Returns whether a heartbeat has gone unanswered for too long. Our own `lull` does not count.
    pub fn tick(&mut self, now: Time, lull: Duration, nodes: usize) -> bool {
        let Some(since) = &mut self.unanswered_since else { return false };
        *since += lull;
        // A node that has no roster yet may be one of thousands that are waiting for theirs.
        let nodes = if self.is_node && nodes == 0 { MAX_NODES } else { nodes };
        let longest = (TIMEOUT_PER_NODE * nodes as u32).clamp(MIN_TIMEOUT, MAX_TIMEOUT);
        let timeout = (self.longest_wait * 2).clamp(MIN_TIMEOUT, longest);
        // The node may be as dead as the last leader, while the next is waiting for our call.
        if self.is_by_node && self.failed_dials > 0 {
            return now >= *since + PROMPT * self.failed_dials.min(4);
        }
        let is_overdue = now >= *since + timeout;
        if is_overdue {
            self.longest_wait = timeout;
        }
        is_overdue
    }

    /// Returns whether the heartbeat is to be sent. The next is due after `interval` either way.
    fn heartbeat(&mut self, now: Time, interval: Duration) -> bool {
        (self.open, self.next_heartbeat, self.interval) = (true, now + interval, interval);
        self.unanswered_since.get_or_insert(now);
        let has_room = self.unanswered_heartbeats < MAX_UNANSWERED_HEARTBEATS;
        self.unanswered_heartbeats += u32::from(has_room);
        has_room
    }
}

impl Agent {
    pub fn has_controller(&self) -> bool {
        self.controller
            .heard
            .is_some_and(|heard| self.now < heard + MIN_TIMEOUT.max(2 * self.controller.interval))
    }

    pub fn controller_silence(&self) -> Duration {
        self.now - self.controller.heard.unwrap_or_default()
    }

    pub fn is_connected(&self) -> bool {
        self.controller.open
    }

    /// Whether the leader is connected, and has no backlog of our heartbeats.
    pub fn is_heeded(&self) -> bool {
        self.controller.open && self.controller.unanswered_heartbeats < MAX_UNANSWERED_HEARTBEATS
    }

    /// Whether a leader is connected, and is not keeping us waiting.
    pub fn is_leader_prompt(&self) -> bool {
        self.controller.is_led
            && self.controller.unanswered_since.is_none_or(|since| self.now < since + PROMPT)
    }

    /// A time on the leader's clock that has surely come. It lets the leader tell how long a report has waited.
    pub fn leader_time(&self) -> Option<Time> {
        self.controller.clocks.map(|(theirs, ours)| theirs.saturating_add(self.now - ours))
    }

    pub fn heartbeat_is_due(&self) -> bool {
        self.now >= self.controller.next_heartbeat
    }

    /// Brings the next heartbeat forward, because the controller is waiting for its news.
    pub fn hurry(&mut self) {
        if self.controller.open {
            self.controller.next_heartbeat = self.now;
            self.wake();
        }
    }

    /// Introduces a node, ahead of its heartbeat.
    pub fn join(&mut self, profile: Profile, boot: u64, predecessor: Option<u64>) {
        self.controller.is_node = true;
        let (have, remembered) = (self.view().head(), self.head);
        self.send(Link::Controller, Message::Join { profile, boot, predecessor, have, remembered });
    }

    pub fn heartbeat(&mut self, message: Message, next_in: Duration) {
        let was_open = self.controller.open;
        if self.controller.heartbeat(self.now, next_in) {
            self.send(Link::Controller, message);
            if !was_open {
                self.send_requests(0, |request| !needs_view(request));
            }
            self.follow_dealer(next_in);
        }
    }

    pub fn heartbeat_as_client(&mut self, report: ClientReport) {
        // Sources may be as many as nodes.
        let sources = if matches!(report, ClientReport::Source(_)) { self.view().sources.len() } else { 0 };
        let interval = ms(3 * sources as u64).clamp(CLIENT_HEARTBEAT, CLIENT_HEARTBEAT * 2);
        let heard = self.controller.clocks.map(|(theirs, _)| theirs);
        let is_checking = self.checking.is_busy();
        if !self.controller.open {
            let detour = self.choose_detour(!matches!(report, ClientReport::Nothing));
            self.controller.is_by_node = matches!(detour, Some(Message::Detour { via: Some(_) }));
            detour.into_iter().for_each(|detour| self.send(Link::Controller, detour));
        }
        self.heartbeat(Message::Watch { have: self.view().head(), heard, is_checking, report }, interval);
    }

    /// Makes a request about the run that is in the view. It is sent again to each new leader until one replies
    /// or it is withdrawn, and acts at most once. The view is at least as new as the reply.
    pub fn request(&mut self, request: Request) -> u64 {
        self.request_for(None, request)
    }

    /// The same, but about `run` if that is given.
    pub fn request_for(&mut self, run: Option<RunId>, request: Request) -> u64 {
        let can_send = if needs_view(&request) { self.controller.is_led } else { self.controller.open };
        let id = self.outbox.push(request, run, &self.resolved.view);
        if can_send {
            self.send_requests(id, |_| true);
        }
        id
    }

    /// Call when the controller has sent a view that we believe.
    pub(super) fn found_leader(&mut self) {
        if self.controller.open && !std::mem::replace(&mut self.controller.is_led, true) {
            self.send_requests(0, needs_view);
        }
    }

    /// Hangs up, so that the next controller is tried. Requests that have no reply are sent to that one.
    pub fn leave_controller(&mut self) {
        if self.controller.open {
            self.hang_up(Link::Controller);
        }
    }

    fn send_requests(&mut self, first: u64, is_chosen: impl Fn(&Request) -> bool) {
        for message in self.outbox.send_from(first, &self.resolved.view, is_chosen) {
            self.send(Link::Controller, message);
        }
    }

    pub fn reply(&mut self, id: u64) -> Option<Result<Reply, RequestError>> {
        self.outbox.take_reply(id)
    }

    /// Gives up on a request. Returns whether its outcome is unknown; if not, it never acts.
    pub fn withdraw(&mut self, id: u64) -> bool {
        // The leader drops what waits on a connection that has ended, and our heartbeats no longer renew its lease.
        if self.outbox.is_in_flight(id) {
            self.leave_controller();
        }
        self.outbox.withdraw(id)
    }

    /// The same for every request that has no reply.
    pub fn withdraw_all(&mut self) -> bool {
        self.outbox.withdraw_all()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::view::{Head, View};

    const INTERVAL: Duration = ms(1000);

    fn update() -> Message {
        Message::Update(Box::new(View::default().update_for(Head::default())))
    }

    /// The seconds until it hangs up on a leader that never answers.
    fn time_out(link: &mut ControllerLink, nodes: usize) -> u64 {
        link.heartbeat(Time::ZERO, INTERVAL);
        let seconds = (0..).find(|&seconds| link.tick(ms(1000 * seconds), Duration::ZERO, nodes));
        link.lose(Time::ZERO, Duration::ZERO);
        seconds.unwrap()
    }

    #[test]
    fn a_request_that_was_queued_for_a_lost_connection_follows_the_heartbeat_of_the_next() {
        let mut agent = Agent::new(crate::fixture::build, 1);
        let connect = |agent: &mut Agent| {
            agent.heartbeat_as_client(ClientReport::Nothing);
            agent.found_leader();
        };
        connect(&mut agent);
        agent.out.clear();
        agent.request(Request::Stop { discard_unread: true });
        assert_eq!(agent.out.len(), 1);
        agent.lost(Time::ZERO, Link::Controller);
        assert!(agent.out.is_empty());

        connect(&mut agent);
        let sent = Vec::from_iter(agent.out.into_iter().filter_map(|effect| match effect {
            crate::Net::Send { message, .. } => Some(message),
            crate::Net::Close(_) => None,
        }));
        assert!(matches!(sent[..], [Message::Watch { .. }, Message::Request { .. }]));
    }

    #[test]
    fn each_answer_makes_room_for_one_more_heartbeat() {
        let mut link = ControllerLink::default();
        link.hear(Time::ZERO, &update());
        assert_eq!([(); 3].map(|()| link.heartbeat(Time::ZERO, INTERVAL)), [true, true, false]);
        link.hear(Time::ZERO, &update());
        assert_eq!([(); 2].map(|()| link.heartbeat(Time::ZERO, INTERVAL)), [true, false]);
    }

    #[test]
    fn a_leader_whose_long_message_is_arriving_is_not_hung_up_on() {
        let mut link = ControllerLink::default();
        link.heartbeat(Time::ZERO, INTERVAL);
        link.note_progress(ms(9000));
        assert_eq!([10_000, 11_000].map(|now| link.tick(ms(now), Duration::ZERO, 3)), [false, true]);
    }

    #[test]
    fn the_timeout_backs_off_only_in_a_large_cluster_and_returns_with_prompt_answers() {
        let (mut small, mut large) = <(ControllerLink, ControllerLink)>::default();
        assert_eq!([(); 3].map(|()| time_out(&mut small, 12)), [2, 2, 2]);
        assert_eq!([(); 5].map(|()| time_out(&mut large, 1000)), [2, 4, 8, 16, 16]);
        (0..10).for_each(|_| large.hear(Time::ZERO, &update()));
        assert_eq!(time_out(&mut large, 1000), 2);
    }
}
