//! Connections. Each process has a queue for each of its links.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use retune_protocol::block::checksum;
use retune_protocol::{Link, Message, Net, StateMachine, Time};

use crate::links::Links;
use crate::node::zeros;

pub const CONTROLLER: usize = 0;
/// Seconds that a byte takes to leave its sender.
const SENDING: f64 = 0.3e-9;

pub struct Letter {
    pub arrives: Time,
    pub message: Message,
    pub body: Bytes,
    /// Processor seconds that have been spent on receiving it.
    pub received: f64,
}

impl Letter {
    pub fn hand_to(self, now: Time, link: Link, machine: &mut impl StateMachine) {
        let sum = match &self.message {
            Message::Write { label, .. } | Message::Head { label, .. } => label.body_crc,
            Message::Answer { crc, .. } => *crc,
            _ => checksum(&self.body),
        };
        // A body counts against its sender for as long as anybody holds the very same bytes.
        let is_answer = matches!(self.message, Message::Answer { .. } | Message::AnswerPart { .. });
        let body = match is_answer || matches!(self.message, Message::Write { .. }) {
            true => zeros(self.body.len()),
            false => Bytes::copy_from_slice(&self.body),
        };
        machine.receive_summed(now, link, self.message, body, sum);
    }
}

/// What has reached a process.
#[derive(Default)]
pub struct Inbox {
    pub letters: BTreeMap<Link, VecDeque<Letter>>,
    /// All that each link has carried here, with the parts of letters that are still on their way.
    pub bytes: BTreeMap<Link, u64>,
    /// The links on which a long letter has got further.
    pub arriving: Vec<Link>,
    lost: Vec<Link>,
}

/// A process, and one of its links.
pub type End = (usize, Link);

/// Processes are numbers, and a node's address is its number.
pub struct Wires {
    pub inboxes: Vec<Inbox>,
    /// The other end of each end that is open.
    peers: BTreeMap<End, End>,
    dials: u64,
    dead: BTreeSet<usize>,
    busy_until: Vec<Time>,
    /// Without them only a sender's own pace limits it.
    pub links: Option<Links>,
    pub bytes: usize,
}

impl Wires {
    pub fn new(processes: usize, links: Option<Links>) -> Wires {
        let inboxes = (0..processes).map(|_| Inbox::default()).collect();
        let (peers, dials, dead, bytes) = Default::default();
        Wires { inboxes, peers, dials, dead, busy_until: vec![Time::ZERO; processes], links, bytes }
    }

    pub fn step(&mut self, now: Time, step: Duration) {
        self.links.iter_mut().for_each(|links| links.step(now, step.as_secs_f64(), &mut self.inboxes));
    }

    /// Its connections break, and no new one can be made.
    pub fn kill(&mut self, process: usize) {
        if self.dead.insert(process) {
            let ends = Vec::from_iter(self.peers.keys().copied().filter(|end| end.0 == process));
            ends.into_iter().for_each(|end| self.close(end));
        }
    }

    fn close(&mut self, end: End) {
        let Some(peer) = self.peers.remove(&end) else { return };
        self.peers.remove(&peer);
        for (process, link) in [end, peer] {
            self.inboxes[process].letters.remove(&link);
            self.links.iter_mut().for_each(|links| links.drop_letters_to((process, link)));
        }
        self.inboxes[peer.0].lost.push(peer.1);
    }

    /// The other end of a link, which is dialled if need be.
    fn reach(&mut self, from: usize, link: Link, machine: &impl StateMachine) -> Option<End> {
        if let Some(&peer) = self.peers.get(&(from, link)) {
            return Some(peer);
        }
        let to = match link {
            _ if self.inboxes[from].lost.contains(&link) => return None,
            Link::Caller(_) | Link::Onward { .. } => return None,
            Link::Controller => CONTROLLER,
            Link::Node(node) => machine.address(node)?.parse().expect("an address is a number"),
        };
        if self.dead.contains(&to) {
            self.inboxes[from].lost.push(link);
            return None;
        }
        self.dials += 1;
        let peer = (to, Link::Caller(self.dials));
        self.peers.extend([((from, link), peer), (peer, (from, link))]);
        Some(peer)
    }

    pub fn perform(&mut self, now: Time, from: usize, effect: Net, machine: &impl StateMachine) {
        let (link, message, body) = match effect {
            Net::Send { link, message, body } => (link, message, body),
            Net::Close(link) => return self.close((from, link)),
        };
        let Some((to, known_as)) = self.reach(from, link, machine) else { return };
        self.bytes += body.len();
        let mut letter = Letter { arrives: now, message, body, received: 0.0 };
        if let Some(links) = &mut self.links {
            return links.send(from, (to, known_as), letter);
        }
        if !letter.body.is_empty() {
            let sending = Duration::from_secs_f64(letter.body.len() as f64 * SENDING);
            letter.arrives = now.max(self.busy_until[from]) + sending;
            self.busy_until[from] = letter.arrives;
        }
        *self.inboxes[to].bytes.entry(known_as).or_default() += letter.body.len() as u64;
        self.inboxes[to].letters.entry(known_as).or_default().push_back(letter);
    }

    /// Tells a process of the links that it has lost, and of the long letters that are on their way.
    pub fn notify(&mut self, now: Time, to: usize, machine: &mut impl StateMachine) {
        self.inboxes[to].arriving.drain(..).for_each(|link| machine.arriving(now, link));
        self.inboxes[to].lost.drain(..).for_each(|link| machine.lost(now, link));
    }

    /// For a process that has processor time to spare.
    pub fn deliver(&mut self, now: Time, to: usize, machine: &mut impl StateMachine) {
        self.notify(now, to, machine);
        for (&link, letters) in &mut self.inboxes[to].letters {
            while let Some(letter) = letters.pop_front_if(|letter| letter.arrives <= now) {
                letter.hand_to(now, link, machine);
            }
        }
        if machine.next_tick() <= now {
            machine.tick(now);
        }
    }

    pub fn serve_client(&mut self, now: Time, process: usize, machine: &mut impl StateMachine<Effect = Net>) {
        self.deliver(now, process, machine);
        while let Some(effect) = machine.poll(now) {
            self.perform(now, process, effect, machine);
        }
    }
}
