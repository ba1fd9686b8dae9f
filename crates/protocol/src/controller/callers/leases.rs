//! Gives an unknown outcome an end: a request acts only while its client may still be waiting for it.
//!
//! Every update carries the leader's clock, and a client's heartbeats echo the last that it got. Its requests hold a lease
//! until [`REQUEST_LEASE`] after that time, by the leader's clock alone. A client gives up only after a longer silence,
//! so by then its request has acted or never will, however long the network has held it up. A client that is still there
//! loses nothing: it is hung up on, and sends its request again.

use super::Callers;
use crate::controller::observed::Observed;
use crate::settings::REQUEST_LEASE;
use crate::{Link, Time};

impl Callers {
    /// `None` for a caller that has not been sent a view. No client makes a request before that.
    pub fn lease_end(&self, link: Link) -> Option<Time> {
        Some(self.links.get(&link)?.heard? + REQUEST_LEASE)
    }

    pub fn has_lease_ended(&self, seen: Observed, link: Link) -> bool {
        self.lease_end(link).is_some_and(|end| seen.now >= end)
    }

    /// A link that has a request waiting, although its lease has ended.
    pub fn lapsed_link(&self, seen: Observed) -> Option<Link> {
        self.pending.iter().map(|it| it.link).find(|&link| self.has_lease_ended(seen, link))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use bytes::Bytes;

    use super::*;
    use crate::controller::{Controller, Effect};
    use crate::machine::ms;
    use crate::model::view::{Head, View};
    use crate::wire::report::ClientReport;
    use crate::wire::request::{Origin, Request};
    use crate::{Message, Net, StateMachine, ViewVersion};

    const LINK: Link = Link::Caller(1);

    /// Gives the controller a batch of messages, lets its commits succeed, and returns what it does to the link.
    fn exchange<const N: usize>(controller: &mut Controller, now: Time, batch: [Message; N]) -> Vec<Net> {
        batch.into_iter().for_each(|message| controller.receive(now, LINK, message, Bytes::new()));
        let mut effects = Vec::new();
        while let Some(effect) = controller.poll(now) {
            match effect {
                Effect::Net(net) => effects.push(net),
                _ => controller.committed(now),
            }
        }
        effects
    }

    /// Whether either of two `stop`s acts, which arrive together after `delay` behind a heartbeat that echoes `heard`.
    fn acts(delay: Duration, heard: Time) -> bool {
        let build = |_: &_| Err("no program".into());
        let mut controller =
            Controller::new(View::default(), Default::default(), String::new(), 0, build, 1, Time::ZERO);
        let heartbeat = |heard| Message::Watch {
            have: Head::default(),
            heard,
            is_checking: false,
            report: ClientReport::Nothing,
        };
        exchange(&mut controller, Time::ZERO, [heartbeat(None)]);
        exchange(&mut controller, delay, [heartbeat(Some(heard))]);
        let origin = Origin { client: 1, version: ViewVersion(1), run: None };
        let request = Box::new(Request::Stop { discard_unread: true });
        let stops = [1, 2].map(|id| Message::Request { id, origin, request: request.clone() });
        let effects = exchange(&mut controller, delay, stops);
        let has_acted = (1..=2).any(|id| controller.view().control_ledger.progress(&origin, id).is_some());
        assert_eq!(has_acted, !matches!(effects[..], [Net::Close(LINK)]));
        has_acted
    }

    #[test]
    fn a_request_that_was_held_up_until_its_client_gave_up_does_not_act() {
        assert!(acts(ms(9000), Time::ZERO));
        assert!(!acts(ms(15_000), Time::ZERO));
        assert!(acts(ms(15_000), ms(14_900)));
    }
}
