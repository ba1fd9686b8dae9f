//! What the four clients have in common: each is an agent, and its own business on top of that.

pub(crate) mod consumer;
pub(crate) mod operator;
pub(crate) mod retriever;
pub(crate) mod source;

use bytes::Bytes;
use retune_compiler::NodeId;

use crate::agent::Agent;
use crate::wire::report::ClientReport;
use crate::{Carriers, Link, Message, Net, Spawn, StateMachine, Time};

pub(crate) trait Client {
    fn agent(&self) -> &Agent;

    fn agent_mut(&mut self) -> &mut Agent;

    /// Takes up the agent's news, before anything else that has come with it.
    fn apply_events(&mut self);

    fn hear(&mut self, from: NodeId, message: Message, body: Bytes);

    fn hear_leader(&mut self, _: Message) {}

    /// With every tick.
    fn watch(&mut self) {}

    fn report(&mut self) -> ClientReport {
        ClientReport::Nothing
    }

    /// Before each effect is taken.
    fn act(&mut self);

    /// See [`StateMachine::is_home`].
    fn has_home(&self, _node: NodeId) -> bool {
        false
    }
}

impl<C: Client> StateMachine for C {
    type Effect = Net;

    fn check_programs_with(&mut self, spawn: Spawn) {
        self.agent_mut().check_programs_with(spawn);
    }

    fn receive(&mut self, now: Time, link: Link, message: Message, body: Bytes) {
        let message = self.agent_mut().receive(now, link, message);
        self.apply_events();
        match (link, message) {
            (Link::Node(node), Some(message)) => self.hear(node, message, body),
            (Link::Controller, Some(message)) => self.hear_leader(message),
            _ => {}
        }
    }

    fn arriving(&mut self, now: Time, link: Link) {
        self.agent_mut().arriving(now, link);
    }

    fn lost(&mut self, now: Time, link: Link) {
        self.agent_mut().lost(now, link);
        self.apply_events();
    }

    fn tick(&mut self, now: Time) {
        self.agent_mut().tick(now);
        self.apply_events();
        self.watch();
        if self.agent_mut().heartbeat_is_due() {
            let report = self.report();
            self.agent_mut().heartbeat_as_client(report);
        }
    }

    fn next_tick(&self) -> Time {
        self.agent().next_tick()
    }

    fn poll(&mut self, now: Time) -> Option<Net> {
        self.agent_mut().advance(now);
        self.act();
        self.agent_mut().out.pop_front()
    }

    fn address(&self, node: NodeId) -> Option<&str> {
        self.agent().address(node)
    }

    fn allow_detours(&mut self, carriers: Carriers) {
        self.agent_mut().carriers = Some(carriers);
    }

    fn is_home(&self, node: NodeId) -> bool {
        self.has_home(node)
    }
}
