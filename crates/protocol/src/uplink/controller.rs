//! The link to whichever controller leads: beats, and requests that outlive a leader.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Uplink;
use crate::machine::ms;
use crate::report::ClientReport;
use crate::request::{Reply, Request};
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
    requests: BTreeMap<u64, Request>,
    replies: BTreeMap<u64, Result<Reply, String>>,
    next_request: u64,
}

impl ControllerLink {
    pub fn hear(&mut self, now: Time) {
        (self.heard, self.unanswered_since, self.failed_dials) = (Some(now), None, 0);
    }

    pub fn replied(&mut self, id: u64, reply: Result<Reply, String>) {
        if self.open && self.requests.remove(&id).is_some() {
            self.replies.insert(id, reply);
        }
    }

    pub fn lose(&mut self, now: Time) {
        self.failed_dials += 1;
        self.next_beat = now + CONTROLLER_REDIAL * self.failed_dials.min(6);
        (self.open, self.unanswered_since) = (false, None);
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
        if !std::mem::replace(&mut self.controller.open, true) {
            for (id, request) in self.controller.requests.clone() {
                self.send(Link::Controller, Message::Request { id, request: Box::new(request) });
            }
        }
    }

    pub fn beat_as_client(&mut self, report: ClientReport) {
        // Sources may be as many as nodes.
        let sources = if matches!(report, ClientReport::Source(_)) { self.view().sources.len() } else { 0 };
        let interval = ms(3 * sources as u64).clamp(CLIENT_BEAT, CLIENT_BEAT * 2);
        self.beat(Message::Watch { have: self.view().head(), report }, interval);
    }

    /// It is sent again to each new leader until one replies. The view is at least as new as the reply.
    pub fn request(&mut self, request: Request) -> u64 {
        self.controller.next_request += 1;
        let id = self.controller.next_request;
        if self.controller.open {
            self.send(Link::Controller, Message::Request { id, request: Box::new(request.clone()) });
        }
        self.controller.requests.insert(id, request);
        id
    }

    pub fn reply(&mut self, id: u64) -> Option<Result<Reply, String>> {
        self.controller.replies.remove(&id)
    }
}
