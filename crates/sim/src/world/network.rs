//! Connections like TCP's: in order and without loss, so that a cut holds packets up until it heals.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use retune_protocol::limits::{PROGRESS_INTERVAL, Quota, max_unsent_bytes};
use retune_protocol::{Link, Message, Net, Right, Time};

use super::digest::encodable;
use super::trace::Brief;
use super::{Event, World};
use crate::chance::ms;
use crate::faults::upgrade::hello;
use crate::faults::{falsify, garble, overrule_if_due, replay_later, replayed_sender};
use crate::observer::Promise;
use crate::process::{Abuse, Input, Pid, Seat};
use crate::scenario::{Recipient, ScriptStep};

/// Far below what a link carries, since scenarios are small.
const MAX_MESSAGE_BYTES: usize = 1 << 20;
const DIAL_PATIENCE: Duration = ms(3000);

/// A place on the network. Each client process has one of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Host {
    Node(usize),
    Controller(usize),
    ControlStore,
    Client(Pid),
}

#[derive(Clone, Copy, Debug)]
pub enum Side {
    All,
    Only(Host),
    /// The nodes with this number or a higher one.
    NodesFrom(usize),
    /// The hosts whose bit in the mask has this value.
    Half(u64, bool),
}

/// Traffic from one side to the other is slowed by up to `delay`, or else stopped.
#[derive(Clone, Copy, Debug)]
pub struct Cut {
    pub from: Side,
    pub to: Side,
    pub delay: Option<Duration>,
}

#[derive(Default)]
pub struct Network {
    pub listeners: BTreeMap<Host, Pid>,
    /// Hosts without power, which do not even refuse.
    pub dark: BTreeSet<Host>,
    /// With when each heals.
    pub cuts: Vec<(Cut, Time)>,
    /// Connections that the first side dials to the second carry nothing, until the time given.
    pub firewalls: Vec<(Side, Side, Time)>,
    /// Whose detours fail, and until when.
    pub barred_detours: Vec<(Side, Time)>,
    /// Connection n has the ends 2n, which dialled, and 2n + 1.
    ends: Vec<End>,
    /// Whose requests each end has sent.
    authors: BTreeMap<usize, Pid>,
    stalled: BTreeSet<usize>,
    /// When the queue that nodes share towards each client will be empty.
    busy_until: BTreeMap<Host, Time>,
}

struct End {
    host: Host,
    right: Right,
    /// `None` before it is accepted and after it is closed.
    owner: Option<(Pid, Link)>,
    is_accepted: bool,
    /// On their way to this end, with when each arrives.
    incoming: VecDeque<(Time, Packet)>,
    /// Sent from this end to a peer that does not read.
    unread: Vec<Bytes>,
}

#[allow(clippy::large_enum_variant)]
enum Packet {
    Message(Message, Bytes),
    HangUp,
}

impl Host {
    /// Its bit in the mask of [`Side::Half`].
    pub fn mask(self) -> u64 {
        1 << match self {
            Host::Node(index) => index % 40,
            Host::Controller(index) => 40 + index,
            Host::ControlStore => 43,
            Host::Client(pid) => 44 + pid % 20,
        }
    }
}

impl Side {
    fn has(self, host: Host) -> bool {
        match self {
            Side::All => true,
            Side::Only(only) => host == only,
            Side::NodesFrom(first) => matches!(host, Host::Node(index) if index >= first),
            Side::Half(mask, value) => (mask & host.mask() != 0) == value,
        }
    }
}

impl Network {
    fn between(&self, from: Host, to: Host) -> impl Iterator<Item = &Cut> {
        self.cuts.iter().map(|(cut, _)| cut).filter(move |cut| cut.from.has(from) && cut.to.has(to))
    }

    fn is_firewalled(&self, end: usize) -> bool {
        let (caller, called) = (self.ends[end & !1].host, self.ends[end | 1].host);
        self.firewalls.iter().any(|(from, to, _)| from.has(caller) && to.has(called))
    }

    fn bars_detours(&self, host: Host, now: Time) -> bool {
        self.barred_detours.iter().any(|&(side, until)| side.has(host) && now < until)
    }

    pub fn passes(&self, from: Host, to: Host) -> bool {
        !self.dark.contains(&to) && self.between(from, to).all(|cut| cut.delay.is_some())
    }
}

impl World {
    /// `address` is asked only about a node that has to be dialled.
    pub fn perform(
        &mut self,
        pid: Pid,
        effect: Net,
        address: impl FnOnce(retune_compiler::NodeId) -> Option<Host>,
    ) {
        let (link, message, body) = match effect {
            Net::Close(link) => {
                self.add_to_digest(pid, "close", &encodable(link), &[]);
                return self.close(pid, link);
            }
            Net::Send { link, message, body } => (link, message, body),
        };
        self.add_to_digest(pid, "send", &(encodable(link), &message), &body);
        self.watch_request(pid, link, &message);
        self.watch_freshness(pid, link, &message);
        replay_later(self, pid, &message);
        let message = falsify(self, pid, message);
        let is_opening = link == Link::Controller && !self.processes[pid].links.contains_key(&link);
        let hello = is_opening.then(|| hello(self, pid)).flatten();
        let process = &mut self.processes[pid];
        let end = match (process.links.get(&link), link) {
            (Some(&end), _) => end,
            (None, Link::Caller(_)) => return,
            (None, Link::Controller)
                if matches!(message, Message::Detour { .. })
                    && self.network.bars_detours(process.host, self.agenda.now) =>
            {
                return;
            }
            (None, Link::Controller) => {
                let via = if let Message::Detour { via } = message { via.and_then(address) } else { None };
                process.dials += usize::from(via.is_none());
                let host = via.unwrap_or(Host::Controller(process.dials % self.scenario.controllers));
                self.dial(pid, link, host)
            }
            (None, Link::Onward { .. }) if !matches!(message, Message::OnBehalf { .. }) => return,
            (None, Link::Onward { .. }) => {
                let host = Host::Controller(process.dials % self.scenario.controllers);
                self.tally.detours += 1;
                self.dial(pid, link, host)
            }
            (None, Link::Node(node)) => {
                let Some(host) = address(node) else { return };
                self.dial(pid, link, host)
            }
        };
        if end % 2 == 0 && !self.processes[pid].right.allows(message.right()) {
            self.observer
                .violate(Promise::Conduct, format!("a client sent {message:?}, which it has no right to"));
        }
        self.trace(pid, format_args!("-> {:?} {}", self.network.ends[end ^ 1].host, Brief(&message)));
        self.tally.digest = (self.tally.digest ^ self.agenda.now.as_nanos() as u64 ^ (end as u64) << 40)
            .wrapping_mul(0x100_0000_01b3);
        self.measure(&message);
        super::block_traffic::count_block(self, pid, self.network.ends[end ^ 1].host, &message);
        overrule_if_due(self, pid, self.network.ends[end ^ 1].host, &message);
        self.watch_replicas(pid, &message);
        // Encoding is too slow to do always. Copying the body is what lets the sender's memory be counted.
        let message = match self.scenario.nodes < 30 && self.chance.odds(0.02) {
            true => {
                self.check_quota(pid, end, &message, &body);
                postcard::from_bytes(&postcard::to_stdvec(&message).expect("it encodes")).expect("it decodes")
            }
            false => message,
        };
        self.record(end, &message);
        if let Host::Client(client) = self.network.ends[end ^ 1].host
            && self.processes[client].seat == Seat::Rogue(Abuse::UnreadAnswers)
            && !body.is_empty()
        {
            return self.leave_unread(pid, end, body);
        }
        let body = Bytes::copy_from_slice(&body);
        if !matches!(self.network.ends[end ^ 1].host, Host::Client(_))
            && let Some(garbled) = garble(self, &message)
        {
            self.trace(pid, format_args!("   and garbled {}", Brief(&garbled)));
            self.transmit(end ^ 1, Packet::Message(garbled, body.clone()));
        }
        // As in the shell, only a request for a detour comes before the greeting.
        let is_detour = matches!(message, Message::Detour { .. });
        let mut packets =
            [hello.map(|it| Packet::Message(it, Bytes::new())), Some(Packet::Message(message, body))];
        packets.rotate_left(usize::from(is_detour));
        packets.into_iter().flatten().for_each(|packet| self.transmit(end ^ 1, packet));
    }

    /// Shows the observer each request and each reply, even one that will be lost.
    fn watch_request(&mut self, pid: Pid, link: Link, message: &Message) {
        let end = self.processes[pid].links.get(&link).copied();
        match message {
            Message::Request { id, origin, request } => {
                let author = self.observer.requested(pid, origin.client, *id, request);
                self.network.authors.extend(end.map(|end| (end, author)));
            }
            // A store that was rolled back has forgotten its answers.
            Message::Reply { id, reply } if self.mischief.rolled_back.is_none() => {
                let author = end.and_then(|end| self.network.authors.get(&(end ^ 1)).copied());
                let sender = author.or(replayed_sender(link));
                sender.into_iter().for_each(|sender| self.observer.answered(sender, *id, reply));
            }
            _ => {}
        }
    }

    fn watch_replicas(&mut self, pid: Pid, message: &Message) {
        let is_promised = !self.has_accepted_loss() && self.mischief.rolled_back.is_none();
        if let (Host::Node(node), &Message::Replicated { label, .. }) = (self.processes[pid].host, message)
            && is_promised
        {
            self.observer.called_replicated(node, label, &self.control.records.view);
        }
    }

    fn watch_freshness(&mut self, pid: Pid, link: Link, message: &Message) {
        let honest = |host| match host {
            Host::Client(client) if !matches!(self.processes[client].seat, Seat::Rogue(_)) => Some(client),
            _ => None,
        };
        match self.processes[pid].host {
            _ if self.mischief.rolled_back.is_some() => {}
            Host::Controller(_) => {
                let callee = self.processes[pid].links.get(&link).map(|end| self.network.ends[end ^ 1].host);
                self.observer.controller_says(pid, callee.and_then(honest), message);
                let is_deposed = self.control.leader.is_some_and(|leader| leader != pid);
                self.tally.views_withheld_by_the_deposed +=
                    u64::from(is_deposed && matches!(message, Message::NoViewYet));
            }
            host if honest(host).is_some() => self.observer.client_says(pid, message),
            _ => {}
        }
    }

    /// Only lists of blocks or nodes can grow. Views have budgets, which are checked as they are committed.
    fn measure(&mut self, message: &Message) {
        use Message::{Compare, Compared, Reply, Scanned};
        if matches!(message, Scanned { .. } | Compare { .. } | Compared { .. } | Reply { .. }) {
            self.check_size(postcard::to_stdvec(message).expect("it encodes").len());
        }
        self.tally.pointers += u64::from(matches!(message, Message::Elsewhere { .. }));
        self.tally.later_pages += u64::from(matches!(message, Scanned { page, .. } if page.from_frame > 0));
    }

    fn check_size(&mut self, bytes: usize) {
        self.tally.largest_message = self.tally.largest_message.max(bytes);
        if bytes > MAX_MESSAGE_BYTES {
            self.observer.violate(Promise::Conduct, format!("a message has grown to {bytes} bytes"));
        }
    }

    /// The real network would hang up on an honest client that went beyond its quota.
    fn check_quota(&mut self, pid: Pid, end: usize, message: &Message, body: &Bytes) {
        let (process, head) = (&self.processes[pid], postcard::to_stdvec(message).expect("it encodes"));
        let quota = Quota::of(if end.is_multiple_of(2) { process.right } else { Right::Member });
        let fits = head.len() <= quota.head_bytes && body.len() <= quota.body_bytes;
        if !fits && !matches!(process.seat, Seat::Rogue(_)) {
            self.observer.violate(Promise::Conduct, format!("{} is too large to send", Brief(message)));
        }
    }

    /// Keeps a message to a node or a controller, if the traffic is being recorded.
    fn record(&mut self, end: usize, message: &Message) {
        let Some(traffic) = &mut self.traffic else { return };
        let to = match (self.network.ends[end].host, self.network.ends[end ^ 1].host) {
            (Host::Node(peer), Host::Node(node)) if end % 2 == 1 => {
                Recipient::Dialler { node: node as u8, peer: peer as u8 }
            }
            (_, Host::Node(node)) => Recipient::Node(node as u8),
            (_, Host::Controller(_)) => Recipient::Controller,
            _ => return,
        };
        traffic.push(ScriptStep { to, pause_ms: 5, message: message.clone() });
    }

    /// The sender's own bytes stay alive until the link ends, as they would in its outbox.
    fn leave_unread(&mut self, pid: Pid, end: usize, body: Bytes) {
        let unread = &mut self.network.ends[end].unread;
        let before: usize = unread.iter().map(Bytes::len).sum();
        self.tally.most_unread_bytes = self.tally.most_unread_bytes.max(before + body.len());
        unread.push(body);
        if before > max_unsent_bytes(self.scenario.memory_bytes) {
            let what =
                format!("{:?} sends more to a client with {before} bytes unread", self.processes[pid].seat);
            self.observer.violate(Promise::Bounds, what);
        }
    }

    fn dial(&mut self, pid: Pid, link: Link, host: Host) -> usize {
        let (end, process) = (self.network.ends.len(), &mut self.processes[pid]);
        process.links.insert(link, end);
        if let Host::Node(_) = process.host {
            let peers = process.links.keys().filter(|link| matches!(link, Link::Node(_))).count();
            self.tally.most_peers = self.tally.most_peers.max(peers);
        }
        self.network.ends.extend([
            End {
                host: process.host,
                right: process.right,
                owner: Some((pid, link)),
                is_accepted: true,
                incoming: VecDeque::new(),
                unread: Vec::new(),
            },
            End {
                host,
                right: Right::Member,
                owner: None,
                is_accepted: false,
                incoming: VecDeque::new(),
                unread: Vec::new(),
            },
        ]);
        self.agenda.after(DIAL_PATIENCE, Event::DialTimeout(end));
        end
    }

    pub(super) fn dial_timed_out(&mut self, end: usize) {
        if !self.network.ends[end + 1].is_accepted {
            self.network.ends[end + 1].incoming.clear();
            self.hang_up(end);
        }
    }

    fn transmit(&mut self, to: usize, packet: Packet) {
        let (from_host, to_host) = (self.network.ends[to ^ 1].host, self.network.ends[to].host);
        let mut delay = self.chance.heavy(self.weather.latency, self.weather.worst);
        for slow in self.network.between(from_host, to_host).filter_map(|cut| cut.delay) {
            delay += self.chance.spread(slow);
        }
        let incoming = &mut self.network.ends[to].incoming;
        let (last, mut arrival) = (incoming.back().map(|&(last, _)| last), self.agenda.now + delay);
        let shared_bandwidth = self
            .scenario
            .shared_bandwidth
            .filter(|_| matches!((from_host, to_host), (Host::Node(_), Host::Client(_))));
        if let Packet::Message(_, body) = &packet
            && let Some(bandwidth) = shared_bandwidth.or(self.scenario.client_bandwidth)
            && [from_host, to_host].iter().any(|host| matches!(host, Host::Client(_)))
        {
            let queue = shared_bandwidth.map(|_| self.network.busy_until.entry(to_host).or_default());
            let start = arrival.max(queue.as_deref().copied().or(last).unwrap_or_default());
            arrival = start + Duration::from_secs_f64(body.len() as f64 / bandwidth);
            if let Some(busy_until) = queue {
                *busy_until = arrival;
                self.tally.longest_shared_wait = self.tally.longest_shared_wait.max(start - self.agenda.now);
            }
            self.tally.longest_transfer = self.tally.longest_transfer.max(arrival - start);
            let ticks = (1..).map(|tick| start + PROGRESS_INTERVAL * tick).take_while(|&at| at < arrival);
            ticks.for_each(|at| self.agenda.at(at, Event::Arriving(to)));
        }
        incoming.push_back((arrival.max(last.unwrap_or_default()), packet));
        if last.is_none_or(|last| last < arrival) {
            self.agenda.at(arrival, Event::Arrive(to));
        }
    }

    pub(super) fn arriving(&mut self, to: usize) {
        let (network, end) = (&self.network, &self.network.ends[to]);
        let is_open = !network.is_firewalled(to) && network.passes(network.ends[to ^ 1].host, end.host);
        if let Some((pid, link)) = end.owner.filter(|_| is_open && !end.incoming.is_empty()) {
            self.post(pid, Input::Arriving(link));
        }
    }

    pub(super) fn arrive(&mut self, to: usize) {
        let host = self.network.ends[to].host;
        let is_firewalled = self.network.is_firewalled(to);
        self.tally.firewalled += u64::from(is_firewalled);
        if is_firewalled || !self.network.passes(self.network.ends[to ^ 1].host, host) {
            self.network.stalled.insert(to);
            return;
        }
        let now = self.agenda.now;
        while let Some((_, packet)) =
            self.network.ends[to].incoming.pop_front_if(|(arrival, _)| *arrival <= now)
        {
            let (right, end) = (self.network.ends[to ^ 1].right, &mut self.network.ends[to]);
            if !std::mem::replace(&mut end.is_accepted, true)
                && let Some(&pid) = self.network.listeners.get(&host)
            {
                let link = Link::Caller(to as u64);
                end.owner = Some((pid, link));
                self.processes[pid].links.insert(link, to);
                if let Host::Node(_) = host {
                    self.post(pid, Input::Accepted(link, right));
                }
            }
            match (packet, self.network.ends[to].owner) {
                (Packet::Message(message, body), Some((pid, link))) => {
                    self.post(pid, Input::Message(link, message, body))
                }
                (Packet::Message(..), None) => self.transmit(to ^ 1, Packet::HangUp),
                (Packet::HangUp, _) => self.hang_up(to),
            }
        }
    }

    /// Tells an end's owner that the connection is lost.
    pub(super) fn hang_up(&mut self, end: usize) {
        self.network.ends[end].unread.clear();
        if let Some((pid, link)) = self.network.ends[end].owner.take() {
            self.processes[pid].links.remove(&link);
            self.post(pid, Input::Lost(link));
        }
    }

    pub fn close(&mut self, pid: Pid, link: Link) {
        if let Some(end) = self.processes[pid].links.remove(&link) {
            self.network.ends[end].owner = None;
            self.network.ends[end].unread.clear();
            self.transmit(end ^ 1, Packet::HangUp);
        }
    }

    /// Loses the last of what an end has sent. Its peer finds out by sending, or much later by itself.
    pub fn sever(&mut self, end: usize) {
        let incoming = &mut self.network.ends[end ^ 1].incoming;
        incoming.truncate(self.chance.within(0..=incoming.len()));
        self.hang_up(end);
        let delay = self.chance.spread(ms(20_000));
        self.agenda.after(delay, Event::KeepAlive(end ^ 1));
    }

    pub(super) fn keep_alive(&mut self, end: usize) {
        self.transmit(end, Packet::HangUp);
    }

    /// Ends the cuts whose time is up, and tries the stalled packets again.
    pub fn mend_network(&mut self) {
        let now = self.agenda.now;
        self.network.cuts.retain(|&(_, until)| until > now);
        self.network.firewalls.retain(|&(.., until)| until > now);
        for end in std::mem::take(&mut self.network.stalled) {
            let retry = self.chance.spread(ms(400));
            self.agenda.after(retry, Event::Arrive(end));
        }
    }
}
