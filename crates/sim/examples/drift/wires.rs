//! Connections that never break. Each process has a queue for each of its links.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use retune_protocol::{Link, Message, Net, StateMachine, Time};

use crate::links::Links;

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

pub type Inbox = BTreeMap<Link, VecDeque<Letter>>;

/// Processes are numbers. A node's address is its number, and so is a caller's link.
pub struct Wires {
    pub inboxes: Vec<Inbox>,
    /// By which link a caller knows the process that it dialled.
    dialled: BTreeMap<(usize, usize), Link>,
    busy_until: Vec<Time>,
    /// Without them only a sender's own pace limits it.
    links: Option<Links>,
    pub bytes: usize,
}

impl Wires {
    pub fn new(processes: usize, links: Option<Links>) -> Wires {
        let inboxes = (0..processes).map(|_| Inbox::new()).collect();
        Wires { inboxes, dialled: BTreeMap::new(), busy_until: vec![Time::ZERO; processes], links, bytes: 0 }
    }

    pub fn step(&mut self, step: Duration) {
        for (to, known_as, letter) in self.links.iter_mut().flat_map(|links| links.step(step.as_secs_f64())) {
            self.inboxes[to].entry(known_as).or_default().push_back(letter);
        }
    }

    pub fn perform(&mut self, now: Time, from: usize, effect: Net, machine: &impl StateMachine) {
        let Net::Send { link, message, body } = effect else { return };
        let (to, known_as) = match link {
            Link::Caller(caller) => (caller as usize, self.dialled[&(caller as usize, from)]),
            Link::Controller => (CONTROLLER, Link::Caller(from as u64)),
            Link::Node(node) => {
                let address = machine.address(node).and_then(|address| address.parse().ok());
                (address.expect("a node is in the roster"), Link::Caller(from as u64))
            }
        };
        if !matches!(link, Link::Caller(_)) {
            self.dialled.insert((from, to), link);
        }
        self.bytes += body.len();
        if let Some(links) = &mut self.links {
            return links.send(from, to, known_as, Letter { arrives: now, message, body, received: 0.0 });
        }
        let mut arrives = now;
        if !body.is_empty() {
            arrives = now.max(self.busy_until[from]) + Duration::from_secs_f64(body.len() as f64 * SENDING);
            self.busy_until[from] = arrives;
        }
        let letter = Letter { arrives, message, body, received: 0.0 };
        self.inboxes[to].entry(known_as).or_default().push_back(letter);
    }

    /// For a process that has processor time to spare.
    pub fn deliver(&mut self, now: Time, to: usize, machine: &mut impl StateMachine) {
        for (&link, letters) in &mut self.inboxes[to] {
            while let Some(letter) = letters.pop_front_if(|letter| letter.arrives <= now) {
                machine.receive(now, link, letter.message, letter.body);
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
