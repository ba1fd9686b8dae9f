//! What nodes and clients have in common: a link to the controller, a view kept fresh, and peers.

mod checking;
mod controller;
mod dealing;
mod detour;
mod downlink;
mod endings;
mod isolation;
pub(crate) mod keep_alive;
mod link_budget;
mod outbox;
mod peers;
pub(crate) mod pull;
mod views;

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use retune_compiler::NodeId;

use self::checking::Checking;
use self::controller::ControllerLink;
pub(crate) use self::controller::redial_spread;
pub(crate) use self::dealing::DEALER_TIMEOUT;
use self::dealing::DealerContact;
pub use self::detour::Carriers;
use self::keep_alive::neighbours;
use self::link_budget::LinkBudget;
use self::outbox::Outbox;
use self::peers::{Chore, Peers};
pub use self::views::ViewRefusal;
use self::views::{OTHER_VIEW, Rumour};
use crate::machine::ms;
use crate::model::resolved_view::{Build, ResolvedRun, ResolvedView};
use crate::model::view::{Head, View};
use crate::rng::{Rng, mix};
use crate::{AnswerOffer, Link, Message, Net, Time, ViewVersion};

/// The link on which a node hears itself, so that local and remote work take the same path.
pub(crate) const MYSELF: Link = Link::Caller(u64::MAX);

const TICK: Duration = ms(20);
/// The nodes of one host tick no more often than this between them, or a crowd that only waits would take all its cores.
const TICK_PER_HOUSEMATE: Duration = Duration::from_micros(500);
const MAX_CROWDED_TICK: Duration = ms(200);
/// A host with more nodes than this is crowded.
const MAX_HOUSEMATES: usize = 32;

pub(crate) enum News {
    /// With the view before.
    View(Box<View>),
    /// These frames have been dealt, or dealt anew, or now go by the ring.
    Dealt(Range<u64>),
    /// All that was asked of it is forgotten.
    Lost(NodeId),
    Back(NodeId),
    Silent(NodeId),
    /// This node is said to have the block that our request `id` is for.
    Elsewhere {
        id: u64,
        node: NodeId,
    },
}

pub(crate) struct Agent {
    pub now: Time,
    pub resolved: ResolvedView,
    pub peers: Peers,
    pub rng: Rng,
    /// Set on a node once it has joined.
    pub me: Option<NodeId>,
    /// Whether it only looks at output, so that all other work is to go before its own.
    pub is_viewer: bool,
    pub out: VecDeque<Net>,
    pub loopback: VecDeque<(Link, Message, Bytes)>,
    pub news: VecDeque<News>,
    /// The newest head that was ever believed, on disk or in memory.
    pub head: Head,
    pub refusal: Option<ViewRefusal>,
    /// Worked out when first needed under each roster, since that takes a sort of all nodes.
    pub neighbours: OnceCell<Vec<NodeId>>,
    checking: Checking,
    pub carriers: Option<Carriers>,
    controller: ControllerLink,
    /// `None` in a process that has no use for deals.
    dealer: Option<DealerContact>,
    links: LinkBudget,
    outbox: Outbox,
    rumour: Option<Rumour>,
    /// The oldest view under which a node understands our requests. It need not have heard of a plan that is only proposed.
    routing: ViewVersion,
    last_ending: ViewVersion,
    /// How many nodes serve on this node's host.
    pub housemates: usize,
    next_tick: Time,
}

impl Agent {
    pub fn new(build: Build, seed: u64) -> Agent {
        Agent {
            now: Time::ZERO,
            resolved: ResolvedView::new(View::default(), build),
            peers: Peers::default(),
            rng: Rng(seed),
            me: None,
            is_viewer: false,
            out: VecDeque::new(),
            loopback: VecDeque::new(),
            news: VecDeque::new(),
            head: Head::default(),
            refusal: None,
            neighbours: OnceCell::new(),
            checking: Checking::default(),
            carriers: None,
            controller: ControllerLink::default(),
            dealer: Some(DealerContact::default()),
            links: LinkBudget::default(),
            outbox: Outbox::new(mix(!seed)),
            rumour: None,
            routing: ViewVersion(0),
            last_ending: ViewVersion(0),
            housemates: 0,
            next_tick: Time::ZERO,
        }
    }

    pub fn without_deals(self) -> Agent {
        Agent { dealer: None, ..self }
    }

    pub fn view(&self) -> &View {
        &self.resolved.view
    }

    pub fn address(&self, node: NodeId) -> Option<&str> {
        let listed = self.view().roster.get(node).map(|member| &member.profile.address);
        listed.or_else(|| self.carriers.as_ref()?.addresses.get(&node)).map(String::as_str)
    }

    pub fn advance(&mut self, now: Time) {
        self.now = self.now.max(now);
    }

    pub fn send(&mut self, link: Link, message: Message) {
        self.send_with(link, message, Bytes::new());
    }

    /// Nothing goes to a node whose link is lost, until [`News::Back`].
    pub fn send_with(&mut self, link: Link, message: Message, body: Bytes) {
        if let (Message::ValueRequest(want), None) = (&message, self.me) {
            self.peers.downlink.note_request(want.id);
        }
        self.note_use(link);
        match (link, self.me) {
            (MYSELF, Some(me)) => self.loopback.push_back((Link::Node(me), message, body)),
            (Link::Node(node), Some(me)) if node == me => self.loopback.push_back((MYSELF, message, body)),
            (Link::Node(node), _) if self.peers.is_lost(node) => {}
            _ => self.out.push_back(Net::Send { link, message, body }),
        }
    }

    fn note_use(&mut self, link: Link) {
        if let Link::Node(node) = link
            && self.me.is_some_and(|me| me != node)
        {
            self.links.note_use(self.now, node);
        }
    }

    /// Dials `node` ahead of need, unless there is a link to it.
    pub fn open_link(&mut self, node: NodeId) {
        if !self.links.has_dialled(node) {
            self.watch(node);
        }
    }

    /// Closes the links that a node has had no use for lately. Those to its neighbours stay, and so do those to `asked`,
    /// since requests end with their link.
    pub fn close_idle_links(&mut self, memory_bytes: u64, asked: impl Iterator<Item = NodeId>) {
        let mut links = std::mem::take(&mut self.links);
        for node in links.sweep(self.now, memory_bytes, || asked.chain(neighbours(self)).collect()) {
            self.peers.forget(node);
            self.out.push_back(Net::Close(Link::Node(node)));
        }
        self.links = links;
    }

    /// Says that we are waiting on `node`, so that its silence will be noticed.
    pub fn watch(&mut self, node: NodeId) {
        self.watch_since(node, Time::ZERO);
    }

    /// The same, for an answer that has been due for `waited`. The longer that is, the rarer the pings: a failure is
    /// then noticed only a small part later, and a cluster that is held up does not spend itself on pings.
    pub fn watch_after(&mut self, node: NodeId, waited: Duration) {
        self.watch_since(node, self.peers.backed_off(node, waited));
    }

    /// The same, for an answer to what we said at `since`, which will do in place of a ping if it comes soon.
    /// Returns whether it took a ping.
    pub fn watch_since(&mut self, node: NodeId, since: Time) -> bool {
        self.note_use(Link::Node(node));
        let needs_ping = self.me != Some(node) && self.peers.watch(self.now, node, since);
        if needs_ping {
            self.ping(node);
        }
        needs_ping
    }

    fn ping(&mut self, node: NodeId) {
        if self.me.is_none() {
            self.peers.downlink.note_ping(self.now, node);
        }
        let message = Message::Ping { version: self.view().version() };
        self.out.push_back(Net::Send { link: Link::Node(node), message, body: Bytes::new() });
    }

    /// Returns the message unless it was the agent's own business.
    pub fn receive(&mut self, now: Time, link: Link, message: Message) -> Option<Message> {
        self.advance(now);
        match (link, &message, self.me) {
            (Link::Node(_), Message::Answer { id, .. } | Message::AnswerPart { id, .. }, None) => {
                self.peers.note_traffic(self.now, Some(*id))
            }
            (Link::Node(node), Message::Pong { .. }, _) => self.peers.downlink.note_pong(node),
            _ => {}
        }
        if let (
            Link::Node(_),
            Message::Answer { ending, .. } | Message::AnswerOffer(AnswerOffer { ending, .. }),
        ) = (link, &message)
        {
            self.hear_of_ending(link, *ending);
        }
        match link {
            Link::Node(_) | Link::Controller if matches!(message, Message::Receiving) => {
                self.note_progress(link);
                return None;
            }
            Link::Node(node) if self.me != Some(node) && self.peers.heard(self.now, node) => {
                self.news.push_back(News::Back(node));
            }
            Link::Controller => self.controller.hear(self.now, &message),
            _ => {}
        }
        self.take(link, message)
    }

    fn take(&mut self, link: Link, message: Message) -> Option<Message> {
        match self.checking.pass(link, message)? {
            Message::Ping { version } => {
                self.hear_of(link, version, OTHER_VIEW);
                self.send(link, Message::Pong { version: self.view().version() });
            }
            Message::Pong { version } => self.hear_of(link, version, OTHER_VIEW),
            Message::Tell { have } if have.version < self.view().version() => {
                self.send(link, Message::Update(Box::new(self.view().update_for(have))));
            }
            Message::Tell { .. } | Message::NoViewYet => {}
            Message::Follow { run, have, sent } => {
                if self.view().run_id() == Some(run) {
                    let (batch, echo) =
                        (self.resolved.deals.batch_for(run, have), self.hears_dealer().then_some(sent));
                    self.send(link, Message::Dealt { batch, echo });
                }
            }
            Message::Dealt { batch, echo } => self.take_deals(link, batch, echo),
            Message::Elsewhere { id, node } => {
                if matches!(link, Link::Node(_)) && self.view().roster.is_readable(node) {
                    self.news.push_back(News::Elsewhere { id, node });
                }
            }
            Message::Update(update) => self.update(link, *update),
            Message::OtherVersion(why) if link == Link::Controller => {
                self.refusal = Some(ViewRefusal::OtherVersion(why))
            }
            // A controller that has forgotten would answer by what it last knew, such as that our run does not exist.
            Message::Reply { .. } if self.refusal.is_some() => {}
            Message::Reply { id, reply } if link == Link::Controller && self.is_connected() => {
                self.outbox.answer(id, *reply)
            }
            other => return Some(other),
        }
        None
    }

    /// See [`StateMachine::arriving`](crate::StateMachine::arriving).
    pub fn arriving(&mut self, now: Time, link: Link) {
        self.advance(now);
        self.note_progress(link);
        // The sender cannot see how far its bytes have come. A controller has no need to know.
        if link != Link::Controller {
            self.send(link, Message::Receiving);
        }
    }

    fn note_progress(&mut self, link: Link) {
        self.note_use(link);
        if self.me.is_none() {
            self.peers.note_traffic(self.now, None);
        }
        match link {
            Link::Node(node) => self.peers.note_progress(self.now, node),
            Link::Controller => self.controller.note_progress(self.now),
            Link::Caller(_) | Link::Onward { .. } => {}
        }
    }

    pub fn lost(&mut self, now: Time, link: Link) {
        self.advance(now);
        match link {
            Link::Node(node) => {
                self.peers.lose(self.now, node);
                self.news.push_back(News::Lost(node));
            }
            Link::Controller => {
                // What was meant for that connection would open a new one, ahead of the heartbeat that gives it a lease.
                self.out.retain(|effect| !matches!(effect, Net::Send { link: Link::Controller, .. }));
                self.checking.lose_controller();
                // Clients are few, and the stream waits for them.
                let spread = redial_spread(self.me.map_or(0, |_| self.view().roster.0.len()));
                self.controller.lose(self.now, spread * (self.rng.roll() % 1024) as u32 / 1024);
            }
            Link::Caller(_) | Link::Onward { .. } => {}
        }
    }

    fn hang_up(&mut self, link: Link) {
        self.out.push_back(Net::Close(link));
        self.lost(self.now, link);
    }

    pub fn tick(&mut self, now: Time) {
        self.advance(now);
        let lull = self.now.saturating_sub(self.next_tick + TICK);
        self.next_tick = self.now + self.tick_interval();
        self.resume_after_check();
        self.next_tick = self.next_tick.min(self.checking.next_look(self.now));
        for node in self.peers.due_for_redial(self.now) {
            // Clients are few, and the stream waits for them.
            if self.view().roster.is_readable(node) && (self.me.is_none() || self.links.take_dial(self.now)) {
                self.peers.note_ping(self.now, node);
                self.ping(node);
            }
        }
        for chore in self.peers.tick(self.now, lull) {
            match chore {
                Chore::PingWitnesses => self
                    .peers
                    .witnesses(self.view().roster.serving())
                    .into_iter()
                    .for_each(|it| self.ping(it)),
                Chore::HangUp(node) => self.hang_up(Link::Node(node)),
                Chore::FellSilent(node) => self.news.push_back(News::Silent(node)),
            }
        }
        if self.controller.tick(self.now, lull, self.resolved.view.roster.0.len()) {
            self.hang_up(Link::Controller);
        }
        self.chase_rumour();
        self.watch_dealer(lull);
    }

    pub fn is_host_crowded(&self) -> bool {
        self.housemates > MAX_HOUSEMATES
    }

    fn tick_interval(&self) -> Duration {
        let crowded = (TICK_PER_HOUSEMATE * self.housemates as u32).min(MAX_CROWDED_TICK);
        crowded
            .min(self.controller.next_heartbeat.saturating_sub(self.now))
            .max(TICK)
            .max(self.peers.tick_interval())
    }

    pub fn next_tick(&self) -> Time {
        self.next_tick
    }

    /// Puts the next tick off until the next heartbeat, for a machine with nothing to do.
    pub fn doze(&mut self) {
        self.next_tick =
            self.next_tick.max(self.controller.next_heartbeat).min(self.checking.next_look(self.now));
    }

    pub fn wake(&mut self) {
        self.next_tick = self.next_tick.min(self.now + self.tick_interval());
        self.next_tick = self.next_tick.min(self.checking.next_look(self.now));
    }

    /// Whether some source is known to be still at work on the frame.
    pub fn is_arriving(&self, frame: u64) -> bool {
        let is_ahead = |run: &ResolvedRun| (frame + 1) * run.graph.frame > self.view().marks.ingested.0;
        self.has_controller() && self.resolved.run.as_ref().is_some_and(is_ahead)
    }
}
