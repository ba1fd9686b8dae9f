//! Links: connections as a state machine wants to see them.
//!
//! A link delivers in order and without loss until it is lost, after which nothing more of that
//! connection is delivered. Sending never waits. A link that its owner closes is not reported as lost.

use std::collections::{HashMap, VecDeque};
use std::hash::Hash;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::connection::{Connection, Exchange, Report};
use crate::frame::Kind;
use crate::pools::Pools;
use crate::reader::Received;
use crate::{Limits, LinkError, Listener, Right, Security, Traffic, arena, link_threads, pace};

/// TLS keeps all of a message of up to 64 KiB until it is complete.
const HANDSHAKE_BYTES: usize = 72 << 10;

#[derive(Debug)]
pub enum Event<L, M> {
    /// A caller has shown this right. It comes before the link's first message.
    Accepted {
        link: L,
        right: Right,
    },
    /// A long message is on its way, and has got further. This comes twice a second for as long as that is so.
    Arriving {
        link: L,
    },
    /// With the CRC-32C of the body as it arrived, for its owner to compare.
    Message {
        link: L,
        message: M,
        body: Bytes,
        checksum: u32,
    },
    Lost {
        link: L,
        why: LinkError,
    },
}

/// `L` names links, and `M` is the type of message. It must be used within a tokio runtime.
pub struct Switchboard<L, M> {
    exchange: Arc<Exchange<L, M>>,
    reports: mpsc::UnboundedReceiver<(Arc<Connection<L>>, Report<M>)>,
    open: HashMap<L, Open<L>>,
    routes: HashMap<L, Route>,
    needs: fn(&M) -> Right,
    listeners: JoinSet<()>,
    failed: VecDeque<(Arc<Connection<L>>, LinkError)>,
    frame: Vec<u8>,
    /// Where new connections run, if not on the runtime of whoever uses the switchboard.
    link_threads: Option<&'static Handle>,
}

struct Route {
    addresses: VecDeque<String>,
    /// The right that whoever answers must show.
    server: Right,
    is_local: bool,
}

/// Dropping it hangs up.
struct Open<L> {
    connection: Arc<Connection<L>>,
    /// A send has failed, so nothing may follow it.
    failed: bool,
    /// See [`pace::note_message`].
    counted_in: u64,
}

impl<L> Open<L> {
    fn new(connection: Arc<Connection<L>>) -> Self {
        Open { connection, failed: false, counted_in: 0 }
    }
}

impl<L> Drop for Open<L> {
    fn drop(&mut self) {
        self.connection.outbox.close();
    }
}

impl<L, M> Switchboard<L, M>
where
    L: Copy + Eq + Hash + Send + Sync + 'static,
    M: Serialize + DeserializeOwned + Send + 'static,
{
    /// `versions` are those of `M` that this process speaks. A peer that speaks none of them is refused.
    pub fn new(security: Security, versions: RangeInclusive<u16>, limits: Limits) -> Self {
        // The customary allowance of 1,024 open files is less than a large cluster has nodes.
        if let Ok((_, most)) = getrlimit(Resource::RLIMIT_NOFILE) {
            let _ = setrlimit(Resource::RLIMIT_NOFILE, most, most);
        }
        let (sender, reports) = mpsc::unbounded_channel();
        let pools = Right::ALL.map(|right| Pools::new(right, &limits));
        let (total, strangers) = Default::default();
        let arenas = arena::Budget::new(limits.intake_bytes);
        let exchange =
            Exchange { security, versions, limits, pools, arenas, total, strangers, reports: sender };
        Switchboard {
            exchange: Arc::new(exchange),
            reports,
            open: HashMap::new(),
            routes: HashMap::new(),
            needs: |_| Right::Member,
            listeners: JoinSet::new(),
            failed: VecDeque::new(),
            frame: Vec::new(),
            link_threads: None,
        }
    }

    /// Says that the process has so many cores. If they are more than one thread can feed, connections run on threads of
    /// their own, and side by side. Call it before [`Switchboard::listen`] and the first send.
    pub fn use_cores(&mut self, cores: usize) {
        self.link_threads = link_threads::for_cores(cores);
    }

    /// Takes calls, whose links `caller` names. A caller that sends a message for which it lacks the right
    /// that `needs` gives is told so, and its link is lost.
    pub fn listen(&mut self, listener: Listener, caller: fn(u64) -> L, needs: fn(&M) -> Right) {
        assert!(self.listeners.is_empty(), "a second listener would reuse the names of links");
        self.needs = needs;
        let _entered = self.link_threads.map(Handle::enter);
        self.listeners.spawn(listener.run(self.exchange.clone(), caller));
    }

    /// Says where to dial `link` from now on. Each dial tries the next of several addresses.
    pub fn route(&mut self, link: L, addresses: impl IntoIterator<Item = String>) {
        self.routes.insert(
            link,
            Route { addresses: addresses.into_iter().collect(), server: Right::Member, is_local: false },
        );
    }

    /// The same for a process that need not be a member. It must show exactly `right`, and its messages are
    /// checked as those of a [caller](Switchboard::listen) are.
    pub fn route_to_client(&mut self, link: L, address: String, right: Right) {
        self.routes.insert(link, Route { addresses: [address].into(), server: right, is_local: false });
    }

    /// Says that the route of `link` may lead to this machine. If it does, large bodies go through shared memory.
    pub fn expect_local(&mut self, link: L) {
        self.routes.entry(link).and_modify(|route| route.is_local = true);
    }

    /// Closes `link`, and drops its route.
    pub fn forget(&mut self, link: L) {
        self.close(link);
        self.routes.remove(&link);
    }

    /// Dials a member at `address`, in place of any connection that `link` has. Its route is left as it is.
    pub fn dial_at(&mut self, link: L, address: String) {
        self.connect(link, address, Right::Member, false);
    }

    /// The address of `link`'s route that comes so many places after the one that was last dialled.
    pub fn address_after(&self, link: L, places: usize) -> Option<&str> {
        let addresses = &self.routes.get(&link)?.addresses;
        addresses.back().into_iter().chain(addresses.iter().cycle()).nth(places).map(String::as_str)
    }

    pub fn is_open(&self, link: L) -> bool {
        self.open.contains_key(&link)
    }

    /// Dials `link` if it is not open. If it has no route either, as when a caller has gone, nothing happens.
    pub fn send(&mut self, link: L, message: &M, body: Bytes) {
        if !self.is_open(link) {
            self.dial(link);
        }
        self.enqueue(link, Kind::Message, message, body);
    }

    /// What was sent before is given a moment to arrive.
    pub fn close(&mut self, link: L) {
        self.open.remove(&link);
    }

    /// Loses nothing if cancelled.
    pub async fn next(&mut self) -> Event<L, M> {
        loop {
            if let Some(event) = self.try_next() {
                return event;
            }
            let (connection, report) = self.reports.recv().await.expect("the exchange holds a sender");
            if let Some(event) = self.interpret(connection, report) {
                return event;
            }
        }
    }

    /// An event that is ready now. Connections only run while their runtime does, so do not spin on this.
    pub fn try_next(&mut self) -> Option<Event<L, M>> {
        loop {
            let (connection, report) = match self.failed.pop_front() {
                Some((connection, why)) => (connection, Report::Ended(why)),
                None => self.reports.try_recv().ok()?,
            };
            if let Some(event) = self.interpret(connection, report) {
                return Some(event);
            }
        }
    }

    /// Each open link, since it opened.
    pub fn links(&self) -> impl Iterator<Item = (L, Traffic)> {
        let connections = self.open.values().map(|open| &open.connection);
        connections.map(|it| (it.link, it.meter.traffic()))
    }

    /// All links that there have been.
    pub fn total(&self) -> Traffic {
        self.exchange.total.traffic()
    }

    /// Given to open links, and not yet taken by their sockets. This visits every link.
    pub fn queued_bytes(&self) -> usize {
        self.open.values().map(|open| open.connection.outbox.bytes()).sum()
    }

    /// About how much memory arenas and the links of clients and strangers take, without the large bodies that are being sent.
    ///
    /// Call it regularly or never: a client's message that is larger than the intake waits until a call has counted it.
    /// The caller should then make room at once, since the message takes its memory as fast as it arrives.
    pub fn client_bytes(&self) -> usize {
        let clients = Right::ALL.into_iter().filter(|&right| right != Right::Member);
        let handshake_bytes = if self.exchange.security.has_credentials() { HANDSHAKE_BYTES } else { 0 };
        clients.map(|right| self.exchange.pools(right).meter()).sum::<usize>()
            + self.exchange.strangers.load(Relaxed) * handshake_bytes
            + self.exchange.arenas.used_bytes()
    }

    /// A body from a peer with `right` that is larger than this, and than the intake, never comes into memory. Its message
    /// arrives without it. The link stays, as the body may be an honest block of a run that has just ended.
    pub fn discard_bodies_over(&self, right: Right, bytes: usize) {
        self.exchange.pools(right).useful_body_bytes.store(bytes, Relaxed);
    }

    fn dial(&mut self, link: L) {
        let Some(route) = self.routes.get_mut(&link) else { return };
        let Some(address) = route.addresses.front().cloned() else { return };
        route.addresses.rotate_left(1);
        let Route { server, is_local, .. } = *route;
        self.connect(link, address, server, is_local);
    }

    fn connect(&mut self, link: L, address: String, server: Right, is_local: bool) {
        let connection = self.exchange.connection(link, server);
        let _entered = self.link_threads.map(Handle::enter);
        tokio::spawn(self.exchange.clone().dial(connection.clone(), address, is_local));
        self.open.insert(link, Open::new(connection));
    }

    fn enqueue(&mut self, link: L, kind: Kind, message: &impl Serialize, body: Bytes) {
        let Some(open) = self.open.get_mut(&link).filter(|open| !open.failed) else { return };
        let limits = &self.exchange.limits;
        if let Err(why) = open.connection.send(&mut self.frame, kind, message, body, limits) {
            open.failed = true;
            self.failed.push_back((open.connection.clone(), why));
        }
    }

    fn interpret(&mut self, connection: Arc<Connection<L>>, report: Report<M>) -> Option<Event<L, M>> {
        let (link, right) = (connection.link, connection.right);
        let current = self.open.get_mut(&link).filter(|open| Arc::ptr_eq(&open.connection, &connection));
        let current = current.map(|open| pace::note_message(&mut open.counted_in)).is_some();
        let why = match report {
            Report::Answered => {
                self.open.insert(link, Open::new(connection));
                return Some(Event::Accepted { link, right });
            }
            _ if !current => return None,
            Report::Arriving => return Some(Event::Arriving { link }),
            Report::Ended(why) => why,
            Report::Received(received) => {
                let needed = (self.needs)(&received.message);
                if right.allows(needed) {
                    let Received { message, body, checksum, .. } = received;
                    return Some(Event::Message { link, message, body, checksum });
                }
                let reason =
                    format!("that needs the right `{needed}`, and these credentials are for `{right}`");
                self.enqueue(link, Kind::Refusal, &reason, Bytes::new());
                LinkError::Forbidden(reason)
            }
        };
        self.close(link);
        Some(Event::Lost { link, why })
    }
}
