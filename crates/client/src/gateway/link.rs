//! The direct links between the gateways of a slice, which carry their notices with or without a controller.
//!
//! One gateway *calls* with its notice, and the other answers with its own. Each tries to call the other, so one way
//! through a firewall is enough. A link has one notice under way at a time, which bounds its memory.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use bytes::Bytes;
use retune_formats::spead::Settings;
use retune_net::{Event, Limits, LinkError, Listener, Right, Switchboard};
use retune_protocol::Message;
use retune_protocol::block::checksum;
use serde::{Deserialize, Serialize};
use tokio::net::lookup_host;
use tokio::time::{Instant, sleep_until};

use super::notice::Contact;
use super::pool::{LINK_TIMEOUT, MAX_PEERS, PEER_TIMEOUT, Pool};
use super::shared::SharedPool;
use super::{GatewayOptions, Monitor};
use crate::Result;
use crate::driver::Access;

/// The time from an answer to the next call: usually, while patches flow, and after a failure.
const CALL_INTERVAL: Duration = Duration::from_millis(20);
const PATCH_INTERVAL: Duration = Duration::from_millis(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

pub(super) struct Links {
    board: Switchboard<Link, Envelope>,
    contact: Contact,
    /// Both are by the other gateway's id.
    calls: BTreeMap<u64, Call>,
    callers: BTreeMap<u64, Caller>,
    /// Those that have ever answered a call. Of any other, a refusal may only mean that its address is wrong.
    answered: BTreeSet<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Link {
    /// To the gateway with this id.
    Dialled(u64),
    Caller(u64),
}

/// Its body is a notice.
#[derive(Serialize, Deserialize)]
struct Envelope {
    from: u64,
    /// A gateway of another slice may have been given the port of one that has exited.
    to: u64,
    checksum: u32,
}

struct Call {
    /// When to call next, or to give up the answer that is awaited.
    due: Instant,
    is_awaited: bool,
    /// When to tell the operator, unless it is answered before. `None` once that is done.
    warn_at: Option<Instant>,
}

struct Caller {
    link: Link,
    heard_at: Instant,
}

impl Links {
    pub async fn open(access: &Access, options: &GatewayOptions, settings: &Settings) -> Result<Links> {
        let security = access.security.clone().always_encrypted();
        let address = match &options.link {
            Some(address) => *address,
            None => SocketAddr::new(address_towards(&access.controllers).await, 0),
        };
        let listener = Listener::bind_client(&address.to_string(), &security).await?;
        let mut reached_at = listener.address();
        if reached_at.ip().is_unspecified() {
            reached_at.set_ip(address_towards(&access.controllers).await);
        }
        let contact = Contact {
            id: rand::random(),
            address: options.advertise.clone().unwrap_or(reached_at.to_string()),
            is_member: security.right() == Right::Member,
        };
        let notice_bytes = Pool::max_notice_bytes(settings);
        let limits = Limits {
            head_bytes: 1 << 10,
            body_bytes: notice_bytes,
            intake_bytes: 4 * notice_bytes,
            outbox_bytes: notice_bytes,
            callers: 2 * MAX_PEERS,
            ..Limits::default()
        };
        let mut board = Switchboard::new(security, Message::VERSION, limits);
        board.listen(listener, Link::Caller, |_| Right::Feed);
        Ok(Links {
            board,
            contact,
            calls: BTreeMap::new(),
            callers: BTreeMap::new(),
            answered: BTreeSet::new(),
        })
    }

    pub fn contact(&self) -> Contact {
        self.contact.clone()
    }

    pub async fn run(mut self, pool: &SharedPool, monitor: &Monitor) -> Infallible {
        loop {
            pool.look(|pool| self.call(pool));
            let next =
                self.calls.values().map(|call| call.due).fold(Instant::now() + CALL_INTERVAL, Instant::min);
            let event =
                tokio::select! { event = self.board.next() => event, () = sleep_until(next) => continue };
            match event {
                Event::Accepted { .. } | Event::Arriving { .. } => {}
                Event::Message { link, message, body, checksum } => {
                    let mut supplied = None;
                    if message.checksum == checksum && self.is_expected(link, &message) {
                        pool.change(|pool| supplied = pool.read_linked(message.from, &body));
                    }
                    monitor.count_supplied(supplied.unwrap_or(0));
                    match supplied {
                        Some(_) => pool.look(|pool| self.heard(link, message.from, pool)),
                        None => self.hang_up(link),
                    }
                }
                Event::Lost { link, why } => {
                    tracing::debug!(%why, "lost a link to another gateway");
                    if let (Link::Dialled(id), LinkError::Io(error)) = (link, &why)
                        && error.kind() == ErrorKind::ConnectionRefused
                        && self.answered.contains(&id)
                    {
                        pool.change(|pool| pool.note_refusal(id));
                    }
                    self.hang_up(link);
                }
            }
        }
    }

    /// Makes the calls that are due, and drops the links that are of no more use.
    fn call(&mut self, pool: &Pool) {
        let now = Instant::now();
        for (_, caller) in self.callers.extract_if(.., |_, caller| now - caller.heard_at > LINK_TIMEOUT) {
            self.board.close(caller.link);
        }
        self.answered.retain(|&id| pool.contacts().any(|it| it.id == id));
        // Where both have got through, the one with the lower id goes on calling.
        let is_ours_to_call = |it: &&Contact| {
            self.contact.id < it.id || !self.callers.contains_key(&it.id) || !self.answered.contains(&it.id)
        };
        let contacts: Vec<_> = pool.contacts().filter(is_ours_to_call).collect();
        for (id, _) in self.calls.extract_if(.., |&id, _| contacts.iter().all(|it| it.id != id)) {
            self.board.forget(Link::Dialled(id));
        }
        for Contact { id, address, is_member } in contacts {
            let link = Link::Dialled(*id);
            let call = self.calls.entry(*id).or_insert_with(|| {
                let right = if *is_member { Right::Member } else { Right::Feed };
                self.board.route_to_client(link, address.clone(), right);
                Call { due: now, is_awaited: false, warn_at: Some(now + PEER_TIMEOUT) }
            });
            if call.warn_at.take_if(|at| *at <= now && pool.is_only_relayed(*id)).is_some() {
                tracing::warn!(
                    address,
                    "another gateway is out of reach, so pooling needs the controller; see --link"
                );
            }
            if call.due <= now {
                if call.is_awaited {
                    // A connection that has been cut may take far longer to recover than a new one to open.
                    self.board.close(link);
                }
                (call.due, call.is_awaited) = (now + LINK_TIMEOUT, true);
                self.send(link, *id, pool.linked_notice(*id));
            }
        }
    }

    fn is_expected(&self, link: Link, envelope: &Envelope) -> bool {
        envelope.to == self.contact.id
            && match link {
                Link::Dialled(id) => envelope.from == id,
                Link::Caller(_) => {
                    self.callers.iter().all(|(&id, it)| it.link != link || id == envelope.from)
                }
            }
    }

    fn heard(&mut self, link: Link, from: u64, pool: &Pool) {
        let now = Instant::now();
        if let Link::Caller(_) = link {
            let earlier = self.callers.insert(from, Caller { link, heard_at: now });
            if let Some(earlier) = earlier.filter(|it| it.link != link) {
                self.board.close(earlier.link);
            }
            self.send(link, from, pool.linked_notice(from));
        } else if let Some(call) = self.calls.get_mut(&from) {
            self.answered.insert(from);
            let interval = if pool.is_patching_with(from) { PATCH_INTERVAL } else { CALL_INTERVAL };
            *call = Call { due: now + interval, is_awaited: false, warn_at: Some(now + PEER_TIMEOUT) };
        }
    }

    fn send(&mut self, link: Link, to: u64, notice: Bytes) {
        self.board.send(link, &Envelope { from: self.contact.id, to, checksum: checksum(&notice) }, notice);
    }

    fn hang_up(&mut self, link: Link) {
        self.board.close(link);
        self.callers.retain(|_, caller| caller.link != link);
        if let Link::Dialled(id) = link
            && let Some(call) = self.calls.get_mut(&id)
        {
            (call.due, call.is_awaited) = (Instant::now() + RETRY_INTERVAL, false);
        }
    }
}

/// The address from which this machine reaches the controllers. The other gateways reach those too.
async fn address_towards(controllers: &[String]) -> IpAddr {
    for controller in controllers {
        for target in lookup_host(controller).await.into_iter().flatten() {
            let any = if target.is_ipv4() {
                IpAddr::V4(Ipv4Addr::UNSPECIFIED)
            } else {
                Ipv6Addr::UNSPECIFIED.into()
            };
            // Connecting a datagram socket sends nothing, but chooses the route.
            let route =
                UdpSocket::bind((any, 0)).and_then(|it| it.connect(target).and_then(|()| it.local_addr()));
            if let Ok(ours) = route {
                return ours.ip();
            }
        }
    }
    Ipv4Addr::LOCALHOST.into()
}
