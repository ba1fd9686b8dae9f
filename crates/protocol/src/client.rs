//! What the four clients have in common: each is an uplink, and its own business on top of that.

use bytes::Bytes;
use retune_compiler::NodeId;

use crate::report::ClientReport;
use crate::uplink::Uplink;
use crate::{Link, Message, Net, Spawn, StateMachine, Time};

pub(crate) trait Client {
    fn up(&self) -> &Uplink;

    fn up_mut(&mut self) -> &mut Uplink;

    /// Takes up the uplink's news, before anything else that has come with it.
    fn digest(&mut self);

    fn hear(&mut self, from: NodeId, message: Message, body: Bytes);

    /// With every tick.
    fn watch(&mut self) {}

    fn report(&mut self) -> ClientReport {
        ClientReport::Nothing
    }

    /// Before each effect is taken.
    fn act(&mut self);
}

impl<C: Client> StateMachine for C {
    type Effect = Net;

    fn check_programs_with(&mut self, spawn: Spawn) {
        self.up_mut().check_programs_with(spawn);
    }

    fn receive(&mut self, now: Time, link: Link, message: Message, body: Bytes) {
        let message = self.up_mut().receive(now, link, message);
        self.digest();
        if let (Link::Node(node), Some(message)) = (link, message) {
            self.hear(node, message, body);
        }
    }

    fn arriving(&mut self, now: Time, link: Link) {
        self.up_mut().arriving(now, link);
    }

    fn lost(&mut self, now: Time, link: Link) {
        self.up_mut().lost(now, link);
        self.digest();
    }

    fn tick(&mut self, now: Time) {
        self.up_mut().tick(now);
        self.digest();
        self.watch();
        if self.up_mut().beat_is_due() {
            let report = self.report();
            self.up_mut().beat_as_client(report);
        }
    }

    fn next_tick(&self) -> Time {
        self.up().next_tick()
    }

    fn poll(&mut self, now: Time) -> Option<Net> {
        self.up_mut().advance(now);
        self.act();
        self.up_mut().out.pop_front()
    }

    fn address(&self, node: NodeId) -> Option<&str> {
        self.up().address(node)
    }
}
