//! Connections between the model's processes. They keep order, and long messages queue for the links at both ends.

use std::collections::HashMap;
use std::time::Duration;

use retune_protocol::{Link, Time};

use super::hardware::Server;
use super::impairments::Impairments;
use super::paths::Paths;

const LATENCY: Duration = Duration::from_micros(300);
/// A message no longer than this slips in between the packets of other connections.
const PACKET_BYTES: usize = 9000;
/// Before a new connection carries a message: one each for TCP and the greeting, and two for TLS and the rights.
const HANDSHAKE_ROUND_TRIPS: u32 = 4;

/// An index into the model's processes.
pub type Pid = usize;

/// One end of a connection. Connection n has the ends 2n, which dialled, and 2n + 1.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct End(usize);

impl End {
    pub fn peer(self) -> End {
        End(self.0 ^ 1)
    }
}

struct Socket {
    owner: Pid,
    link: Link,
    is_open: bool,
    /// Of the last message on its way here.
    last_arrival: Time,
    /// When the connection can begin to carry another message here.
    free_at: Time,
}

struct Interface {
    ends: HashMap<Link, End>,
    /// The process whose link it uses: itself, or another on its machine.
    machine: Pid,
    sending: Server,
    receiving: Server,
}

pub struct Network {
    interfaces: Vec<Interface>,
    sockets: Vec<Socket>,
    /// Bytes a second of every process's link, each way.
    link_rate: f64,
    pub paths: Paths,
    pub impairments: Impairments,
}

impl Interface {
    fn on(machine: Pid) -> Interface {
        Interface { ends: HashMap::new(), machine, sending: Server::new(1), receiving: Server::new(1) }
    }
}

impl Network {
    pub fn new(processes: usize, link_rate: f64, seed: u64) -> Network {
        Network {
            interfaces: (0..processes).map(Interface::on).collect(),
            sockets: Vec::new(),
            link_rate,
            paths: Paths::new(seed),
            impairments: Impairments::none(seed),
        }
    }

    pub fn set_link_rate(&mut self, link_rate: f64) {
        self.link_rate = link_rate;
    }

    /// Gives one machine's link this part of the usual rate.
    pub fn set_link_speed(&mut self, machine: Pid, speed: f64) {
        self.interfaces[machine].sending.set_speed(speed);
        self.set_receiving_speed(machine, speed);
    }

    pub fn set_receiving_speed(&mut self, machine: Pid, speed: f64) {
        self.interfaces[machine].receiving.set_speed(speed);
    }

    /// Puts a process on the machine of another. They share one link, and need none to reach each other.
    pub fn put_beside(&mut self, pid: Pid, other: Pid) {
        self.interfaces[pid].machine = other;
    }

    /// The same for one more process.
    pub fn add_beside(&mut self, other: Pid) {
        self.interfaces.push(Interface::on(other));
    }

    pub fn end(&self, pid: Pid, link: Link) -> Option<End> {
        self.interfaces[pid].ends.get(&link).copied()
    }

    /// The open connections of a process, oldest first.
    pub fn ends(&self, pid: Pid) -> Vec<End> {
        let mut ends: Vec<End> = self.interfaces[pid].ends.values().copied().collect();
        ends.sort_unstable_by_key(|end| end.0);
        ends
    }

    pub fn owner(&self, end: End) -> (Pid, Link) {
        (self.sockets[end.0].owner, self.sockets[end.0].link)
    }

    pub fn is_open(&self, end: End) -> bool {
        self.sockets[end.0].is_open
    }

    /// Returns the caller's end.
    pub fn dial(&mut self, now: Time, from: Pid, link: Link, to: Pid) -> End {
        let first = self.sockets.len();
        let free_at = now + 2 * HANDSHAKE_ROUND_TRIPS * self.impairments.latency;
        for (owner, link) in [(from, link), (to, Link::Caller(first as u64))] {
            self.interfaces[owner].ends.insert(link, End(self.sockets.len()));
            self.sockets.push(Socket { owner, link, is_open: true, last_arrival: Time::ZERO, free_at });
        }
        End(first)
    }

    pub fn close(&mut self, end: End) {
        let socket = &mut self.sockets[end.0];
        if std::mem::replace(&mut socket.is_open, false) {
            self.interfaces[socket.owner].ends.remove(&socket.link);
        }
    }

    /// Nothing that is sent from `end` arrives before `until`.
    pub fn hold_up(&mut self, end: End, until: Time) {
        let last = &mut self.sockets[end.peer().0].last_arrival;
        *last = until.max(*last);
    }

    /// Returns when so many bytes, sent from `end` now, reach its peer.
    pub fn transmit(&mut self, now: Time, end: End, bytes: usize) -> Time {
        let [from, to] = [end, end.peer()].map(|end| self.interfaces[self.sockets[end.0].owner].machine);
        let mut arrival = self.paths.take(now, from, to);
        if bytes > PACKET_BYTES && from != to {
            let time = Duration::from_secs_f64(bytes as f64 / self.link_rate);
            let sent = self.interfaces[from].sending.serve(now, time);
            let received = self.interfaces[to].receiving.serve(now, time);
            arrival = arrival.max(sent).max(received);
        }
        if from != to {
            let (impairments, free_at) = (&mut self.impairments, &mut self.sockets[end.peer().0].free_at);
            *free_at = impairments.end_of_stall(now, from, to).max(*free_at)
                + impairments.transfer_time(now, from, to, bytes);
            arrival = arrival.max(*free_at) + impairments.latency + impairments.draw_retransmissions();
        }
        let last = &mut self.sockets[end.peer().0].last_arrival;
        *last = (arrival + LATENCY).max(*last);
        *last
    }
}
