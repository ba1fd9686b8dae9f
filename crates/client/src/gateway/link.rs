//! The direct links between the gateways of a slice, which carry the active one's summaries and the standbys' samples.
//!
//! One gateway *calls* and the other answers. Each tries to call the other, so one way through a firewall is enough.
//! A link has one message under way at a time, which bounds its memory.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use retune_formats::layout::Fitted;
use retune_formats::spead::Verdict;
use retune_gateway::{Gateway as Machine, Summary, Supply};
use retune_net::{Event, Limits, Listener, Right, Switchboard, connect};
use retune_protocol::block::checksum;
use retune_protocol::gateway::{Contact, Peer};
use retune_protocol::view::Versions;
use serde::{Deserialize, Serialize};
use tokio::net::lookup_host;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::GatewayOptions;
use super::coverage::Coverage;
use super::reporter::Reporter;
use super::shared::Shared;
use crate::{Client, Result};

/// How long the controllers have to take a call that only shows from where they are reached.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// The time from an answer to the next call, unless samples are flowing, and the same after a failure.
const CALL_INTERVAL: Duration = Duration::from_millis(20);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// A link on which nothing has come for this long does not work.
const LINK_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_SUPPLIES: usize = 8;
/// This leaves room for a summary and verdicts, and for the places of many small supplies.
const MAX_BODY_BYTES: usize = 4 * MAX_SUPPLIES * Supply::MAX_BYTES;
const MAX_CALLERS: usize = 64;

pub(super) struct Links {
    board: Switchboard<Link, Envelope>,
    contact: Contact,
    /// A checksum of what places this slice's bytes.
    layout: u32,
    /// How many heaps cover the slice.
    lanes: usize,
    /// Both are by the other gateway's id.
    calls: BTreeMap<u64, Call>,
    callers: BTreeMap<u64, Caller>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Link {
    /// To the gateway with this id.
    Dialled(u64),
    Caller(u64),
}

/// The head of a message.
#[derive(Serialize, Deserialize)]
pub(crate) struct Envelope {
    from: u64,
    /// A gateway of another slice may have been given the port of one that has exited.
    to: u64,
    /// A checksum of the layout. Bodies have bytes as heaps hold them, so both gateways must have the same.
    layout: u32,
    checksum: u32,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Body {
    summary: Option<Summary>,
    supplies: Vec<Supply>,
    /// Whether the supplies that it answers were of no use, as when the buffer is full.
    is_sated: bool,
    /// Every message has all of them, so no summary is answered by a gateway that lacks its maker's verdicts.
    verdicts: Vec<Verdict>,
    /// That of the programs against which the supplies were checked.
    revision: usize,
}

struct Call {
    /// When to call next, or to give up the answer that is awaited.
    due: Instant,
    is_awaited: bool,
    /// When the other gateway was last heard over any link, or else first known of.
    heard_at: Instant,
    has_warned: bool,
}

struct Caller {
    link: Link,
    heard_at: Instant,
}

impl Body {
    fn is_bounded(&self, lanes: usize) -> bool {
        self.summary.as_ref().is_none_or(|it| it.is_bounded(lanes))
            && self.supplies.len() <= MAX_SUPPLIES
            && self.supplies.iter().all(Supply::is_bounded)
            && self.verdicts.len() <= Verdict::MAX_COUNT
            && self.verdicts.iter().all(Verdict::is_bounded)
    }

    /// Gives this to the machine, and returns the answer.
    fn answer(mut self, machine: &mut Machine, verdicts: Vec<Verdict>, revision: usize) -> Body {
        let supplied = machine.counts().supplied_samples;
        self.supplies.iter().for_each(|supply| machine.handle_supply(supply));
        let is_sated = !self.supplies.is_empty() && machine.counts().supplied_samples == supplied;
        let mut supplies = Vec::new();
        if let Some(summary) = &mut self.summary {
            machine.handle_summary(summary);
            let count = if self.is_sated { 0 } else { MAX_SUPPLIES };
            supplies.extend(std::iter::from_fn(|| machine.poll_supply(summary)).take(count));
        }
        Body { summary: machine.summary(), supplies, is_sated, verdicts, revision }
    }
}

impl Links {
    pub async fn open(
        client: &Client,
        options: &GatewayOptions,
        layout: &Fitted,
        coverage: &Coverage,
        lanes: usize,
    ) -> Result<Links> {
        let access = &client.access;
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
        let limits = Limits {
            head_bytes: 1 << 10,
            body_bytes: MAX_BODY_BYTES,
            intake_bytes: 2 * MAX_BODY_BYTES,
            outbox_bytes: MAX_BODY_BYTES,
            callers: MAX_CALLERS,
            ..Limits::default()
        };
        let mut board = Switchboard::new(security, Versions::OURS.range(), limits);
        board.listen(listener, Link::Caller, |_| Right::Feed);
        let ids = coverage.ids_code(&options.layout, layout, coverage.rectangles()[0].first());
        let ours = (&layout.heap, &layout.order, layout.step, options.layout.placement(), ids);
        let ours = postcard::to_stdvec(&ours).expect("it is plain data");
        Ok(Links {
            board,
            contact,
            layout: checksum(&ours),
            lanes,
            calls: BTreeMap::new(),
            callers: BTreeMap::new(),
        })
    }

    pub fn contact(&self) -> Contact {
        self.contact.clone()
    }

    pub async fn run(&mut self, shared: &Shared, reporter: &Reporter) -> Infallible {
        loop {
            self.update_routes(&reporter.peers());
            self.call(shared);
            shared.lock().machine.handle_links_served(shared.now(), !self.calls.is_empty());
            let next =
                self.calls.values().map(|call| call.due).fold(Instant::now() + CALL_INTERVAL, Instant::min);
            let event =
                tokio::select! { event = self.board.next() => event, () = sleep_until(next) => continue };
            match event {
                Event::Accepted { .. } | Event::Arriving { .. } => {}
                Event::Message { link, message, body, checksum } => {
                    let is_sound = message.checksum == checksum && self.is_expected(link, &message);
                    // On another thread, since this task also feeds the cluster.
                    let lanes = self.lanes;
                    let parse =
                        move || postcard::from_bytes::<Body>(&body).ok().filter(|it| it.is_bounded(lanes));
                    match spawn_blocking(move || is_sound.then(parse).flatten()).await {
                        Ok(Some(body)) => self.heard(link, message.from, body, shared),
                        _ => self.hang_up(link),
                    }
                }
                Event::Lost { link, why } => {
                    tracing::debug!(%why, "lost a link to another gateway");
                    self.hang_up(link);
                }
            }
        }
    }

    /// Stays for a few more calls, so that the standbys learn what was stored last, and need not salvage it.
    pub async fn take_leave(&mut self, shared: &Shared, reporter: &Reporter) {
        if self.board.links().next().is_some() {
            _ = timeout(5 * CALL_INTERVAL, self.run(shared, reporter)).await;
        }
    }

    /// Adds the gateways that the controller knows of, and drops the links that are of no more use.
    fn update_routes(&mut self, peers: &[Peer]) {
        let now = Instant::now();
        for (_, caller) in self.callers.extract_if(.., |_, caller| now - caller.heard_at > LINK_TIMEOUT) {
            self.board.close(caller.link);
        }
        // A link that works is kept, since the other gateway may have lost only the controller.
        let is_gone = |id: &u64, call: &mut Call| {
            now - call.heard_at > LINK_TIMEOUT && peers.iter().all(|it| it.contact.id != *id)
        };
        for (id, _) in self.calls.extract_if(.., is_gone) {
            self.board.forget(Link::Dialled(id));
        }
        for Peer { contact: Contact { id, address, is_member }, age, .. } in peers {
            let call = self.calls.entry(*id).or_insert_with(|| {
                let right = if *is_member { Right::Member } else { Right::Feed };
                self.board.route_to_client(Link::Dialled(*id), address.clone(), right);
                Call { due: now, is_awaited: false, heard_at: now, has_warned: false }
            });
            if now - call.heard_at > *age + 2 * LINK_TIMEOUT && !std::mem::replace(&mut call.has_warned, true)
            {
                tracing::warn!(
                    address,
                    "another gateway is out of reach, so a standby salvages all that it hears; see --link, and give \
                     both the same --heap-antennas and layout"
                );
            }
        }
    }

    /// Makes the calls that are due.
    fn call(&mut self, shared: &Shared) {
        let now = Instant::now();
        while let Some((&id, call)) = self.calls.iter_mut().find(|(_, call)| call.due <= now) {
            if std::mem::take(&mut call.is_awaited) {
                // A connection that has been cut may take far longer to recover than a new one to open.
                self.board.close(Link::Dialled(id));
            }
            // Where both have got through, the one with the lower id goes on calling.
            if id < self.contact.id
                && self.callers.get(&id).is_some_and(|it| now - it.heard_at < RETRY_INTERVAL)
            {
                call.due = now + CALL_INTERVAL;
            } else {
                let summary = shared.lock().machine.summary();
                self.send(
                    Link::Dialled(id),
                    id,
                    &Body { summary, verdicts: shared.verdicts(), ..Body::default() },
                );
            }
        }
    }

    fn is_expected(&self, link: Link, envelope: &Envelope) -> bool {
        envelope.to == self.contact.id
            && envelope.layout == self.layout
            && match link {
                Link::Dialled(id) => envelope.from == id,
                Link::Caller(_) => {
                    self.callers.iter().all(|(&id, it)| it.link != link || id == envelope.from)
                }
            }
    }

    fn heard(&mut self, link: Link, from: u64, mut body: Body, shared: &Shared) {
        let (now, was_supplied) = (Instant::now(), !body.supplies.is_empty());
        shared.learn(&body.verdicts);
        let revision = shared.lock().programs.revision();
        if !shared.lock().programs.accepts_frames_of(body.revision) {
            body.supplies.clear();
        }
        let verdicts = shared.verdicts();
        let answer = shared.change(|machine, _| body.answer(machine, verdicts, revision));
        if let Some(call) = self.calls.get_mut(&from) {
            (call.heard_at, call.has_warned) = (now, false);
            if let Link::Dialled(_) = link {
                (call.due, call.is_awaited) = (now + CALL_INTERVAL, false);
            }
        }
        if let Link::Caller(_) = link {
            let earlier = self.callers.insert(from, Caller { link, heard_at: now });
            if let Some(earlier) = earlier.filter(|it| it.link != link) {
                self.board.close(earlier.link);
            }
            self.send(link, from, &answer);
        } else if !answer.supplies.is_empty() || (was_supplied && !answer.is_sated) {
            self.send(link, from, &answer);
        }
    }

    fn send(&mut self, link: Link, to: u64, body: &Body) {
        if let (Link::Dialled(_), Some(call)) = (link, self.calls.get_mut(&to)) {
            (call.due, call.is_awaited) = (Instant::now() + LINK_TIMEOUT, true);
        }
        let body = postcard::to_stdvec(body).expect("it is plain data");
        let (from, layout) = (self.contact.id, self.layout);
        self.board.send(link, &Envelope { from, to, layout, checksum: checksum(&body) }, body.into());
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
    let mut calls = JoinSet::from_iter(
        controllers.iter().cloned().map(|it| async move { connect(&it).await?.local_addr() }),
    );
    let deadline = Instant::now() + CONNECT_TIMEOUT;
    while let Ok(Some(call)) = timeout_at(deadline, calls.join_next()).await {
        if let Ok(Ok(ours)) = call {
            return ours.ip();
        }
    }
    // None answers just now, so any address that has a route must do.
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

#[cfg(test)]
mod tests {
    use super::*;

    const LANES: usize = 4;

    /// Only a gateway can make the parts of a body, so these are decoded from plain values, as a forger's would be.
    fn is_taken(summary: Option<impl Serialize>, supplies: Vec<impl Serialize>) -> bool {
        let bytes = postcard::to_stdvec(&(summary, supplies, false, Vec::<Verdict>::new(), 0)).unwrap();
        postcard::from_bytes::<Body>(&bytes).unwrap().is_bounded(LANES)
    }

    #[test]
    fn a_message_that_is_larger_than_any_real_one_is_refused() {
        let summary = |lanes: usize, real_per_lane: usize, holes: usize| {
            let range = (0u64, 1u64);
            let (real, holes) = (vec![vec![range; real_per_lane]; lanes], vec![(0usize, range); holes]);
            is_taken(Some((0u64, real, holes)), Vec::<()>::new())
        };
        assert!(summary(LANES, 1 << 12, 1 << 14));
        assert!(!summary(LANES + 1, 0, 0));
        assert!(!summary(LANES, 1 << 13, 0));
        assert!(!summary(LANES, 0, 1 << 15));

        let supplies = |count: usize, runs: usize, run_bytes: usize| {
            is_taken(None::<()>, vec![vec![(0usize, 0u64, vec![1u8; run_bytes]); runs]; count])
        };
        assert!(supplies(MAX_SUPPLIES, 2, Supply::MAX_BYTES / 2));
        assert!(!supplies(MAX_SUPPLIES + 1, 1, 1));
        assert!(!supplies(1, 2, Supply::MAX_BYTES / 2 + 1));
        assert!(!supplies(1, 1 << 12, 0));
    }
}
