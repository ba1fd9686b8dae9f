//! One controller and one node, taken up in the middle of a run and sent any messages that a right allows.
//!
//! Nothing may panic, and every commit must be within the view's budgets. No task is computed, which makes it quick.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use retune_compiler::NodeId;
use retune_protocol::controller::{self, Controller};
use retune_protocol::node::{self, Event, Node, ReadError};
use retune_protocol::report::NodeReport;
use retune_protocol::view::{Head, View};
use retune_protocol::{Epoch, Link, Message, Net, Right, StateMachine, Time};
use retune_sim::scenario::{Recipient, ScriptStep};
use retune_sim::{build, make_body};

use crate::script::{PROGRAMS, Script, scenario};

/// The node's link, as the controller names it. The other nodes and then the rogue's links follow.
const NODE: Link = Link::Caller(0);
const FIRST_ROGUE_LINK: u64 = 100;

/// For each program, what was committed once some input had come.
static VIEWS: LazyLock<[View; PROGRAMS]> = LazyLock::new(|| std::array::from_fn(view_in_mid_run));

fn view_in_mid_run(program: usize) -> View {
    let mut entries = BTreeMap::new();
    let mut views = scenario(program).traffic().into_iter().filter_map(|step| {
        let Message::Update(update) = step.message else { return None };
        entries.extend(update.entries());
        View::from_entries(&Vec::from_iter(entries.clone())).ok()
    });
    views.find(|view| view.marks.ingested.0 > 0 && !view.plans.log.is_empty()).expect("the run gets input")
}

struct Pair {
    controller: Controller,
    node: Node,
    now: Time,
    right: Right,
    /// It dials again whenever either hangs up.
    rogue: Link,
}

pub fn run(input: &[u8]) {
    let Some(Script { right, program, steps }) = Script::parse(input) else { return };
    let mut pair = Pair::new(&VIEWS[program], right);
    for ScriptStep { to, pause_ms, mut message } in steps {
        let (body, now) = (make_body(&mut message), pair.now);
        match to {
            _ if !right.allows(message.right()) => continue,
            Recipient::Controller => pair.controller.receive(now, pair.rogue, message, body),
            Recipient::Node(_) => pair.node.receive(now, pair.rogue, message, body),
            Recipient::Dialler { peer, .. } if right == Right::Member => {
                pair.node.receive(now, Link::Node(NodeId(1 + u32::from(peer) % 2)), message, body)
            }
            Recipient::Dialler { .. } => continue,
        }
        pair.pass(Duration::from_millis(pause_ms.into()));
    }
    pair.pass(Duration::from_millis(200));
    pair.pass(Duration::from_millis(200));
}

impl Pair {
    /// The first node restarts as a real machine. The others only join, and say once that they are ready for anything.
    fn new(view: &View, right: Right) -> Pair {
        let (now, have) = (Time::ZERO, Head::default());
        let mut controller =
            Controller::new(view.clone(), Default::default(), String::new(), 0, build, 1, now);
        for (id, member) in view.roster.iter().skip(1) {
            let join = Message::Join {
                profile: member.profile.clone(),
                boot: member.boot,
                predecessor: None,
                have,
                remembered: have,
            };
            let report =
                NodeReport { run: view.run_id(), prepared: Epoch(u64::MAX), ..NodeReport::default() };
            for message in [join, Message::Heartbeat { have, as_of: None, report: report.into() }] {
                controller.receive(now, Link::Caller(id.0.into()), message, Bytes::new());
            }
        }
        let node = Node::new(view.roster[NodeId(0)].profile.clone(), None, Vec::new(), build, 1);
        let mut pair = Pair { controller, node, now, right, rogue: Link::Caller(FIRST_ROGUE_LINK) };
        pair.node.accepted(pair.rogue, right);
        pair.pass(Duration::ZERO);
        assert!(pair.node.resolved().run.is_some(), "the node has not joined");
        pair
    }

    fn pass(&mut self, time: Duration) {
        self.settle();
        self.now += time;
        if self.node.next_tick() <= self.now {
            self.node.tick(self.now);
        }
        if self.controller.next_tick() <= self.now {
            self.controller.tick(self.now);
        }
        self.settle();
    }

    fn settle(&mut self) {
        loop {
            if let Some(effect) = self.node.poll(self.now) {
                self.perform_for_node(effect);
            } else if let Some(effect) = self.controller.poll(self.now) {
                self.perform_for_controller(effect);
            } else {
                return;
            }
        }
    }

    fn perform_for_node(&mut self, effect: node::Effect) {
        let now = self.now;
        match effect {
            node::Effect::Net(Net::Send { link: Link::Controller, message, body }) => {
                self.controller.receive(now, NODE, message, body)
            }
            node::Effect::Net(Net::Close(link)) if link == self.rogue => self.redial(),
            node::Effect::Write(label, _) => self.node.handle(now, Event::Written(label, Ok(()))),
            node::Effect::Read(label) => self.node.handle(now, Event::Read(label, Err(ReadError::Io))),
            node::Effect::ProbeDisk { .. } => self.node.handle(now, Event::DiskProbed(Ok(()))),
            node::Effect::Prepare { .. } => self.node.handle(now, Event::Prepared { unreadable: None }),
            _ => {}
        }
    }

    fn perform_for_controller(&mut self, effect: controller::Effect) {
        match effect {
            controller::Effect::Net(Net::Send { link: NODE, message, body }) => {
                self.node.receive(self.now, Link::Controller, message, body)
            }
            controller::Effect::Net(Net::Close(link)) if link == self.rogue => self.redial(),
            controller::Effect::Net(_) => {}
            controller::Effect::BackgroundJob(job) => self.controller.finish_job(self.now, job.run()),
            controller::Effect::Commit { .. } => {
                self.controller.resolved().view.check_budgets().expect("a commit is within the budgets");
                self.controller.committed(self.now);
            }
        }
    }

    fn redial(&mut self) {
        self.controller.lost(self.now, self.rogue);
        self.node.lost(self.now, self.rogue);
        if let Link::Caller(number) = &mut self.rogue {
            *number += 1;
        }
        self.node.accepted(self.rogue, self.right);
    }
}
