//! The link to whichever controller leads: beats, and requests that outlive a leader.

use std::time::Duration;

use super::Uplink;
use crate::machine::ms;
use crate::report::ClientReport;
use crate::request::{Reply, Request};
use crate::view::RunId;
use crate::{Link, Message, Time};

const CLIENT_BEAT: Duration = ms(100);
const CONTROLLER_SILENT: Duration = ms(2000);
const CONTROLLER_REDIAL: Duration = ms(50);

#[derive(Default)]
pub(super) struct ControllerLink {
    open: bool,
    pub next_beat: Time,
    unanswered_since: Option<Time>,
    heard: Option<Time>,
    failed_dials: u32,
    /// Whether a leader has sent a view that we believe on this connection. Requests wait for that, so one that
    /// fails while no leader is in reach is known not to have acted.
    is_led: bool,
}

impl ControllerLink {
    pub fn hear(&mut self, now: Time) {
        (self.heard, self.unanswered_since, self.failed_dials) = (Some(now), None, 0);
    }

    pub fn lose(&mut self, now: Time) {
        self.failed_dials += 1;
        self.next_beat = now + CONTROLLER_REDIAL * self.failed_dials.min(6);
        (self.open, self.is_led, self.unanswered_since) = (false, false, None);
    }

    /// Returns whether a beat has gone unanswered for too long. Our own `lull` does not count.
    pub fn tick(&mut self, now: Time, lull: Duration) -> bool {
        self.unanswered_since = self.unanswered_since.map(|since| since + lull);
        self.unanswered_since.is_some_and(|since| now >= since + CONTROLLER_SILENT)
    }
}

impl Uplink {
    pub fn has_controller(&self) -> bool {
        self.controller.heard.is_some_and(|heard| self.now < heard + CONTROLLER_SILENT)
    }

    pub fn controller_silence(&self) -> Duration {
        self.now - self.controller.heard.unwrap_or_default()
    }

    pub fn is_connected(&self) -> bool {
        self.controller.open
    }

    pub fn beat_is_due(&self) -> bool {
        self.now >= self.controller.next_beat
    }

    /// Brings the next beat forward, because the controller is waiting for its news.
    pub fn hurry(&mut self) {
        if self.controller.open {
            self.controller.next_beat = self.now;
            self.wake();
        }
    }

    pub fn beat(&mut self, message: Message, next_in: Duration) {
        self.send(Link::Controller, message);
        self.controller.next_beat = self.now + next_in;
        self.controller.unanswered_since.get_or_insert(self.now);
        self.controller.open = true;
        self.follow_dealer(next_in);
    }

    pub fn beat_as_client(&mut self, report: ClientReport) {
        // Sources may be as many as nodes.
        let sources = if matches!(report, ClientReport::Source(_)) { self.view().sources.len() } else { 0 };
        let interval = ms(3 * sources as u64).clamp(CLIENT_BEAT, CLIENT_BEAT * 2);
        self.beat(Message::Watch { have: self.view().head(), report }, interval);
    }

    /// Makes a request about the run that is in the view. It is sent again to each new leader until one replies
    /// or it is withdrawn, and acts at most once. The view is at least as new as the reply.
    pub fn request(&mut self, request: Request) -> u64 {
        self.request_for(None, request)
    }

    /// The same, but about `run` if that is given.
    pub fn request_for(&mut self, run: Option<RunId>, request: Request) -> u64 {
        let id = self.outbox.push(request, run, &self.outlook.view);
        if self.controller.is_led {
            self.send_requests_from(id);
        }
        id
    }

    /// Call when the controller has sent a view that we believe.
    pub(super) fn found_leader(&mut self) {
        if self.controller.open && !std::mem::replace(&mut self.controller.is_led, true) {
            self.send_requests_from(0);
        }
    }

    fn send_requests_from(&mut self, first: u64) {
        for message in self.outbox.send_from(first, &self.outlook.view) {
            self.send(Link::Controller, message);
        }
    }

    pub fn reply(&mut self, id: u64) -> Option<Result<Reply, String>> {
        self.outbox.take_reply(id)
    }

    /// Gives up on a request. Returns whether its outcome is unknown; if not, it never acts.
    pub fn withdraw(&mut self, id: u64) -> bool {
        self.outbox.withdraw(id)
    }

    /// The same for every request that has no reply.
    pub fn withdraw_all(&mut self) -> bool {
        self.outbox.withdraw_all()
    }
}
