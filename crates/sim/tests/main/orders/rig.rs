//! The production state machines on a perfect network, which a test steps by hand. Nothing goes wrong unless the test
//! holds messages back or changes the leader, so one case can be staged exactly.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use retune_protocol::controller::{Controller, Effect, SideRecords};
use retune_protocol::view::View;
use retune_protocol::{Consumer, Link, Message, Net, Operator, Right, Source, StateMachine, Time};
use retune_sim::build;

use super::node::QuickNode;

const LATENCY: Duration = Duration::from_millis(2);
/// Whatever a test waits for comes well within this.
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Who {
    Leader,
    Node(usize),
    Operator(usize),
    Source(usize),
    Reader(usize),
}

type End = (Who, Link);
/// Whether a message from the first to the second is held back.
type Hold = Box<dyn Fn(Who, Who, &Message) -> bool>;

struct Packet {
    from: Who,
    to: End,
    connection: u64,
    /// `None` if the other end has hung up.
    message: Option<(Message, Bytes)>,
}

pub struct Reader {
    pub consumer: Consumer,
    /// It confirms each at once.
    pub tokens: Vec<i32>,
}

pub struct Rig {
    pub now: Time,
    pub operators: Vec<Operator>,
    pub sources: Vec<Source>,
    pub readers: Vec<Reader>,
    nodes: Vec<QuickNode>,
    leader: Controller,
    store: BTreeMap<String, Vec<u8>>,
    /// For each end of a connection, the number of that and its other end.
    ends: BTreeMap<End, (u64, End)>,
    sent: Vec<Packet>,
    held: Vec<Packet>,
    hold: Option<Hold>,
    /// Gives seeds, and the numbers of connections.
    count: u64,
}

/// Evaluates `body` with `machine` bound to the state machine of a process.
macro_rules! with_machine {
    ($rig:expr, $who:expr, |$machine:ident| $body:expr) => {
        match $who {
            Who::Leader => {
                let $machine = &mut $rig.leader;
                $body
            }
            Who::Node(index) => {
                let $machine = &mut $rig.nodes[index].node;
                $body
            }
            Who::Operator(index) => {
                let $machine = &mut $rig.operators[index];
                $body
            }
            Who::Source(index) => {
                let $machine = &mut $rig.sources[index];
                $body
            }
            Who::Reader(index) => {
                let $machine = &mut $rig.readers[index].consumer;
                $body
            }
        }
    };
}

fn elected(store: &BTreeMap<String, Vec<u8>>, seed: u64, now: Time) -> Controller {
    let entries = Vec::from_iter(store.clone());
    let view = View::from_entries(&entries).expect("the store has what was committed");
    let records = SideRecords::from_entries(&entries, &view);
    Controller::new(view, records, "leader".into(), 0, build, seed, now)
}

impl Rig {
    /// It has two operators.
    pub fn new(nodes: usize, seed: u64) -> Rig {
        let count = seed << 20;
        let mut rig = Rig {
            now: Time::ZERO,
            operators: Vec::from_iter((1..=2).map(|it| Operator::new(build, count + it))),
            sources: Vec::new(),
            readers: Vec::new(),
            nodes: Vec::from_iter((0..nodes).map(|it| QuickNode::new(it, count + 3 + it as u64))),
            leader: elected(&BTreeMap::new(), count, Time::ZERO),
            store: BTreeMap::new(),
            ends: BTreeMap::new(),
            sent: Vec::new(),
            held: Vec::new(),
            hold: None,
            count: count + 100,
        };
        rig.until("the nodes to join", |rig| rig.view().roster.serving().count() == nodes);
        rig.pass(Duration::from_millis(100));
        rig
    }

    pub fn seed(&mut self) -> u64 {
        self.count += 1;
        self.count
    }

    /// The leader's.
    pub fn view(&self) -> &View {
        &self.leader.resolved().view
    }

    /// The leader dies, and another takes over from the store.
    pub fn elect(&mut self) {
        let links = Vec::from_iter(self.ends.keys().copied().filter(|end| end.0 == Who::Leader));
        links.into_iter().for_each(|end| self.close(end));
        let seed = self.seed();
        self.leader = elected(&self.store, seed, self.now);
    }

    pub fn hold(&mut self, hold: impl Fn(Who, Who, &Message) -> bool + 'static) {
        self.release();
        self.hold = Some(Box::new(hold));
    }

    /// Sends on what was held. Returns how many messages that was.
    pub fn release(&mut self) -> usize {
        let count = self.held.len();
        self.sent.splice(0..0, self.held.drain(..));
        self.hold = None;
        count
    }

    /// As if they had been lost with their connections.
    pub fn forget_held(&mut self) {
        self.held.clear();
    }

    pub fn pass(&mut self, time: Duration) {
        let end = self.now + time;
        self.until("time to pass", |rig| rig.now >= end);
    }

    #[track_caller]
    pub fn until(&mut self, what: &str, mut has_come: impl FnMut(&mut Rig) -> bool) {
        let end = self.now + PATIENCE;
        // The test may have given any of them something to do.
        self.everybody().into_iter().for_each(|who| self.act(who));
        while !has_come(self) {
            assert!(self.now < end, "it waits in vain for {what}; the marks are {:?}", *self.view().marks);
            self.step();
        }
    }

    fn everybody(&self) -> Vec<Who> {
        let nodes = (0..self.nodes.len()).map(Who::Node);
        let operators = (0..self.operators.len()).map(Who::Operator);
        let sources = (0..self.sources.len()).map(Who::Source);
        let readers = (0..self.readers.len()).map(Who::Reader);
        Vec::from_iter([Who::Leader].into_iter().chain(nodes).chain(operators).chain(sources).chain(readers))
    }

    fn step(&mut self) {
        let everybody = self.everybody();
        let ticks =
            Vec::from_iter(everybody.iter().map(|&who| with_machine!(self, who, |it| it.next_tick())));
        let idle_until = ticks.iter().min().copied().filter(|_| self.sent.is_empty());
        self.now = idle_until.unwrap_or_default().max(self.now + LATENCY);
        let due = everybody.into_iter().zip(ticks).filter(|it| it.1 <= self.now);
        let mut woken = BTreeSet::from_iter(due.map(|it| it.0));
        for packet in std::mem::take(&mut self.sent) {
            woken.extend(self.deliver(packet));
        }
        woken.into_iter().for_each(|who| self.act(who));
    }

    /// Returns whom it has reached.
    fn deliver(&mut self, packet: Packet) -> Option<Who> {
        let ((who, link), now) = (packet.to, self.now);
        self.ends.get(&packet.to).filter(|it| it.0 == packet.connection)?;
        let holds = |hold: &Hold| packet.message.as_ref().is_some_and(|it| hold(packet.from, who, &it.0));
        if self.hold.as_ref().is_some_and(holds) {
            self.held.push(packet);
            return None;
        }
        match packet.message {
            Some((message, body)) => with_machine!(self, who, |it| it.receive(now, link, message, body)),
            None => {
                self.ends.remove(&packet.to);
                with_machine!(self, who, |it| it.lost(now, link))
            }
        }
        Some(who)
    }

    fn act(&mut self, who: Who) {
        let now = self.now;
        with_machine!(self, who, |it| if it.next_tick() <= now {
            it.tick(now)
        });
        if let Who::Reader(index) = who {
            self.readers[index].take();
        }
        while let Some(net) = self.poll(who) {
            match net {
                Net::Close(link) => self.close((who, link)),
                Net::Send { link, message, body } => self.send((who, link), message, body),
            }
        }
    }

    fn poll(&mut self, who: Who) -> Option<Net> {
        match who {
            Who::Node(index) => self.nodes[index].poll(self.now),
            Who::Operator(index) => self.operators[index].poll(self.now),
            Who::Source(index) => self.sources[index].poll(self.now),
            Who::Reader(index) => self.readers[index].consumer.poll(self.now),
            Who::Leader => loop {
                match self.leader.poll(self.now)? {
                    Effect::Net(net) => return Some(net),
                    Effect::BackgroundJob(job) => self.leader.finish_job(self.now, job.run()),
                    Effect::Commit { entries, .. } => {
                        self.store.extend(entries);
                        self.leader.committed(self.now);
                    }
                }
            },
        }
    }

    fn send(&mut self, from @ (who, link): End, message: Message, body: Bytes) {
        if !self.ends.contains_key(&from) {
            let callee = match link {
                Link::Controller => Who::Leader,
                Link::Node(node) => match with_machine!(self, who, |it| it.address(node).map(str::parse)) {
                    Some(index) => Who::Node(index.expect("an address is a number")),
                    None => return,
                },
                Link::Caller(_) | Link::Onward { .. } => return,
            };
            let (connection, right) = (self.seed(), who.right());
            let to = (callee, Link::Caller(connection));
            self.ends.extend([(from, (connection, to)), (to, (connection, from))]);
            with_machine!(self, callee, |it| it.accepted(to.1, right));
        }
        let (connection, to) = self.ends[&from];
        self.sent.push(Packet { from: who, to, connection, message: Some((message, body)) });
    }

    fn close(&mut self, end: End) {
        if let Some((connection, to)) = self.ends.remove(&end) {
            self.sent.push(Packet { from: end.0, to, connection, message: None });
        }
    }
}

impl Who {
    fn right(self) -> Right {
        match self {
            Who::Operator(_) => Right::Control,
            Who::Reader(_) => Right::Read,
            Who::Leader | Who::Node(_) | Who::Source(_) => Right::Member,
        }
    }
}

impl Reader {
    fn take(&mut self) {
        while let Some(delivery) = self.consumer.take() {
            assert_eq!(delivery.first, self.tokens.len() as u64, "tokens come in order");
            self.tokens.extend(delivery.bytes.as_chunks().0.iter().map(|it| i32::from_le_bytes(*it)));
        }
        self.consumer.confirm(self.tokens.len() as u64);
    }
}
