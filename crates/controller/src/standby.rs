//! A controller that does not lead. It hangs up on its callers, which then try the next, unless they ask for a detour.

use std::collections::BTreeMap;

use bytes::Bytes;
use retune_compiler::NodeId;
use retune_protocol::view::Versions;
use retune_protocol::{Forwarder, Link, Message, Net, Right, StateMachine, Time};
use retune_shell::Links;

use crate::store::{Records, Store, StoreEvent};
use crate::{Error, checked_programs, roll_call};

/// Returns once this one of so many `controllers` is elected, with no link open.
///
/// It fails beside a leader of a release that it cannot share a cluster with. If it ever took over from that one, it
/// would stop the stream with no way back.
pub async fn stand_by(links: &mut Links, store: &mut Store, controllers: usize) -> Result<Records, Error> {
    let mut first_older_commit = None;
    let mut standby =
        Standby { forwarder: Forwarder::new(controllers), unheard: BTreeMap::new(), refused: Vec::new() };
    loop {
        while let Some(effect) = standby.poll(links.now()) {
            links.perform(effect, &standby);
        }
        tokio::select! {
            event = store.next() => match event? {
                StoreEvent::Elected(records) => {
                    links.close_all();
                    return Ok(records);
                }
                StoreEvent::Unconfirmed(view, doubt, confirmation) => {
                    links.close_all();
                    roll_call::confirm(links, &view, doubt).await?;
                    let _ = confirmation.send(());
                }
                StoreEvent::Preview(view) => {
                    // A leader of this release would have raised the version with its first commit.
                    if *view.cluster_version < Versions::OURS.oldest
                        && *first_older_commit.get_or_insert(view.version()) < view.version()
                    {
                        return Err(Error::OlderLeader);
                    }
                    checked_programs::prepare(*view);
                }
                StoreEvent::Committed | StoreEvent::Deposed => {}
            },
            event = links.next(standby.next_tick()) => links.deliver(event, &mut standby),
        }
    }
}

struct Standby {
    forwarder: Forwarder,
    /// The callers whose first message has yet to be delivered.
    unheard: BTreeMap<Link, Right>,
    refused: Vec<Link>,
}

impl StateMachine for Standby {
    type Effect = Net;

    fn accepted(&mut self, link: Link, right: Right) {
        self.unheard.insert(link, right);
    }

    fn receive(&mut self, now: Time, link: Link, message: Message, _: Bytes) {
        match (self.unheard.remove(&link), message) {
            (_, message) if self.forwarder.carries(link) => self.forwarder.receive(now, link, message),
            (Some(right), Message::Detour { .. }) if self.forwarder.open(now, link, right) => {}
            _ => self.refused.push(link),
        }
    }

    fn arriving(&mut self, _: Time, link: Link) {
        self.forwarder.arriving(link);
    }

    fn lost(&mut self, now: Time, link: Link) {
        self.unheard.remove(&link);
        self.forwarder.lost(now, link);
    }

    fn tick(&mut self, now: Time) {
        self.forwarder.tick(now);
    }

    fn next_tick(&self) -> Time {
        self.forwarder.next_tick()
    }

    fn poll(&mut self, _: Time) -> Option<Net> {
        self.refused.pop().map(Net::Close).or_else(|| self.forwarder.poll())
    }

    fn address(&self, _: NodeId) -> Option<&str> {
        None
    }
}
