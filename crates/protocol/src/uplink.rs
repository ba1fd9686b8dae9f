//! What nodes and clients have in common: a link to the controller, a view kept fresh, and peers.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use retune_compiler::NodeId;

use crate::dice::Dice;
use crate::machine::ms;
use crate::outlook::{Build, Outlook, Running};
use crate::peers::{Chore, Peers};
use crate::report::ClientReport;
use crate::request::{Reply, Request};
use crate::view::{Head, Update, View};
use crate::{Link, Message, Net, Time};

/// The link on which a node hears itself, so that local and remote work take the same path.
pub(crate) const MYSELF: Link = Link::Caller(u64::MAX);

pub(crate) const TICK: Duration = ms(20);
const CLIENT_BEAT: Duration = ms(100);
const CONTROLLER_SILENT: Duration = ms(2000);
const CONTROLLER_REDIAL: Duration = ms(50);
/// How long the controller gets to tell us of a version before we ask a peer: if we need it, and if not.
const NEEDED_VIEW: Duration = ms(150);
const OTHER_VIEW: Duration = ms(1000);

pub(crate) enum News {
    /// With the view before.
    View(View),
    /// All that was asked of it is forgotten.
    Lost(NodeId),
    Back(NodeId),
    Silent(NodeId),
}

pub(crate) struct Uplink {
    pub now: Time,
    pub outlook: Outlook,
    pub peers: Peers,
    pub dice: Dice,
    /// Set on a node once it has joined.
    pub me: Option<NodeId>,
    pub out: VecDeque<Net>,
    pub loopback: VecDeque<(Link, Message, Bytes)>,
    pub news: VecDeque<News>,
    /// The newest head that was ever believed, on disk or in memory.
    pub head: Head,
    pub refusal: Option<&'static str>,
    controller: ControllerLink,
    requests: BTreeMap<u64, Request>,
    replies: BTreeMap<u64, Result<Reply, String>>,
    next_request: u64,
    rumour: Option<Rumour>,
    next_tick: Time,
}

#[derive(Default)]
struct ControllerLink {
    open: bool,
    next_beat: Time,
    unanswered_since: Option<Time>,
    heard: Option<Time>,
    failed_dials: u32,
}

/// Someone has a newer view than ours.
struct Rumour {
    version: u64,
    from: Link,
    ask_at: Time,
}

impl Uplink {
    pub fn new(build: Build, seed: u64) -> Uplink {
        Uplink {
            now: Time::ZERO,
            outlook: Outlook::new(View::default(), build),
            peers: Peers::default(),
            dice: Dice(seed),
            me: None,
            out: VecDeque::new(),
            loopback: VecDeque::new(),
            news: VecDeque::new(),
            head: Head::default(),
            refusal: None,
            controller: ControllerLink::default(),
            requests: BTreeMap::new(),
            replies: BTreeMap::new(),
            next_request: 0,
            rumour: None,
            next_tick: Time::ZERO,
        }
    }

    pub fn view(&self) -> &View {
        &self.outlook.view
    }

    pub fn address(&self, node: NodeId) -> Option<&str> {
        self.view().roster.get(node).map(|member| member.profile.address.as_str())
    }

    pub fn advance(&mut self, now: Time) {
        self.now = self.now.max(now);
    }

    pub fn send(&mut self, link: Link, message: Message) {
        self.send_with(link, message, Bytes::new());
    }

    /// Nothing goes to a node whose link is lost, until [`News::Back`].
    pub fn send_with(&mut self, link: Link, message: Message, body: Bytes) {
        match (link, self.me) {
            (MYSELF, Some(me)) => self.loopback.push_back((Link::Node(me), message, body)),
            (Link::Node(node), Some(me)) if node == me => self.loopback.push_back((MYSELF, message, body)),
            (Link::Node(node), _) if self.peers.is_lost(node) => {}
            _ => self.out.push_back(Net::Send { link, message, body }),
        }
    }

    /// Says that we are waiting on `node`, so that its silence will be noticed.
    pub fn watch(&mut self, node: NodeId) {
        if self.me != Some(node) && self.peers.watch(self.now, node) {
            self.ping(node);
        }
    }

    fn ping(&mut self, node: NodeId) {
        let message = Message::Ping { version: self.view().version() };
        self.out.push_back(Net::Send { link: Link::Node(node), message, body: Bytes::new() });
    }

    /// Returns the message unless it was the uplink's own business.
    pub fn receive(&mut self, now: Time, link: Link, message: Message) -> Option<Message> {
        self.advance(now);
        match link {
            Link::Node(node) if self.me != Some(node) && self.peers.heard(self.now, node) => {
                self.news.push_back(News::Back(node));
            }
            Link::Controller => {
                let link = &mut self.controller;
                (link.heard, link.unanswered_since, link.failed_dials) = (Some(self.now), None, 0);
            }
            _ => {}
        }
        match message {
            Message::Ping { version } => {
                self.hear_of(link, version, OTHER_VIEW);
                self.send(link, Message::Pong { version: self.view().version() });
            }
            Message::Pong { version } => self.hear_of(link, version, OTHER_VIEW),
            Message::Tell { have } if have.version < self.view().version() => {
                self.send(link, Message::Update(Box::new(self.view().update_for(have))));
            }
            Message::Tell { .. } => {}
            Message::Update(update) => self.update(link, *update),
            Message::Reply { id, reply } if link == Link::Controller => {
                if self.controller.open && self.requests.remove(&id).is_some() {
                    self.replies.insert(id, *reply);
                }
            }
            other => return Some(other),
        }
        None
    }

    pub fn lost(&mut self, now: Time, link: Link) {
        self.advance(now);
        match link {
            Link::Node(node) => {
                self.peers.lose(self.now, node);
                self.news.push_back(News::Lost(node));
            }
            Link::Controller => {
                let link = &mut self.controller;
                link.failed_dials += 1;
                link.next_beat = self.now + CONTROLLER_REDIAL * link.failed_dials.min(6);
                (link.open, link.unanswered_since) = (false, None);
            }
            Link::Caller(_) => {}
        }
    }

    fn hang_up(&mut self, link: Link) {
        self.out.push_back(Net::Close(link));
        self.lost(self.now, link);
    }

    fn update(&mut self, link: Link, update: Update) {
        let version = self.view().version();
        // The first view comes from the controller, because only that one is sure to be fresh.
        let trusted = link == Link::Controller || (matches!(link, Link::Node(_)) && version > 0);
        if !trusted || update.since > version {
            return;
        }
        let lineage = update.lineage.as_ref().unwrap_or(&self.view().lineage);
        if lineage.head(update.head.version) != update.head
            || !lineage.extends(update.head.version, self.head)
        {
            // A peer or a deposed leader may simply be behind. A newer term that is behind has forgotten.
            if link == Link::Controller && !self.view().lineage.extends(version, update.head) {
                self.refusal = Some(if update.head.cluster == self.head.cluster {
                    "the controller's history does not continue ours: its store was rolled back"
                } else {
                    "the controller belongs to another cluster than this process and its data"
                });
            } else if link == Link::Controller && update.head.term != self.head.term {
                // It would answer requests by what it last knew, such as that our run does not exist.
                self.hang_up(link);
            }
            return;
        }
        self.refusal = None;
        if update.head.version > version {
            let old = self.outlook.view.clone();
            self.head = update.head;
            self.outlook.view.apply(update);
            self.outlook.refresh();
            self.redial_restarted(&old);
            self.news.push_back(News::View(old));
        }
    }

    fn redial_restarted(&mut self, old: &View) {
        let new = &self.outlook.view.roster;
        if new.changed == old.roster.changed {
            return;
        }
        let boot = |roster: &crate::view::Roster, node| roster.get(node).map(|member| member.boot);
        let restarted: Vec<_> =
            self.peers.known().filter(|&node| boot(new, node) != boot(&old.roster, node)).collect();
        for node in restarted {
            self.hang_up(Link::Node(node));
            self.peers.pardon(self.now, node);
        }
    }

    /// Notes that we cannot go on until we have `version`, which `from` has.
    pub fn need_view(&mut self, from: Link, version: u64) {
        self.hear_of(from, version, NEEDED_VIEW);
    }

    fn hear_of(&mut self, from: Link, version: u64, wait: Duration) {
        let (mine, ask_at) = (self.view().version(), self.now + wait);
        if version > mine && self.rumour.as_ref().is_none_or(|old| old.version <= mine || ask_at < old.ask_at)
        {
            self.rumour = Some(Rumour { version, from, ask_at });
        }
    }

    pub fn tick(&mut self, now: Time) {
        self.advance(now);
        let lull = self.now.saturating_sub(self.next_tick + TICK);
        self.next_tick = self.now + TICK;
        let roster = &self.outlook.view.roster;
        for chore in self.peers.tick(self.now, lull, |node| roster.is_alive(node)) {
            match chore {
                Chore::Ping(node) => self.ping(node),
                Chore::HangUp(node) => self.hang_up(Link::Node(node)),
                Chore::FellSilent(node) => self.news.push_back(News::Silent(node)),
            }
        }
        if let Some(since) = &mut self.controller.unanswered_since {
            *since += lull;
            if self.now >= *since + CONTROLLER_SILENT {
                self.hang_up(Link::Controller);
            }
        }
        let (now, version) = (self.now, self.view().version());
        if let Some(rumour) =
            self.rumour.take_if(|rumour| now >= rumour.ask_at).filter(|r| r.version > version)
        {
            // A caller may be a client, whose word on the view is not taken.
            let anyone = self.dice.pick(self.outlook.view.roster.alive()).map(Link::Node);
            if let Some(link) = Some(rumour.from).filter(|from| matches!(from, Link::Node(_))).or(anyone) {
                self.send(link, Message::Tell { have: self.view().head() });
            }
            self.rumour = Some(Rumour { from: MYSELF, ask_at: now + NEEDED_VIEW * 2, ..rumour });
        }
    }

    pub fn next_tick(&self) -> Time {
        self.next_tick
    }

    /// Puts the next tick off until the next beat, for a machine with nothing to do.
    pub fn doze(&mut self) {
        self.next_tick = self.next_tick.max(self.controller.next_beat);
    }

    pub fn wake(&mut self) {
        self.next_tick = self.next_tick.min(self.now + TICK);
    }

    pub fn has_controller(&self) -> bool {
        self.controller.heard.is_some_and(|heard| self.now < heard + CONTROLLER_SILENT)
    }

    /// Whether some source is known to be still at work on the frame.
    pub fn is_arriving(&self, frame: u64) -> bool {
        let is_ahead = |run: &Running| (frame + 1) * run.graph.frame > self.view().marks.ingested.0;
        self.has_controller() && self.outlook.run.as_ref().is_some_and(is_ahead)
    }

    pub fn controller_silence(&self) -> Duration {
        self.now - self.controller.heard.unwrap_or_default()
    }

    pub fn is_connected(&self) -> bool {
        self.controller.open
    }

    pub fn beat_is_due(&self) -> bool {
        self.now >= self.controller.next_beat
    }

    /// Brings the next beat forward, because the controller is waiting for its news.
    pub fn hurry(&mut self) {
        if self.controller.open {
            self.controller.next_beat = self.now;
            self.wake();
        }
    }

    pub fn beat(&mut self, message: Message, next_in: Duration) {
        self.send(Link::Controller, message);
        self.controller.next_beat = self.now + next_in;
        self.controller.unanswered_since.get_or_insert(self.now);
        if !std::mem::replace(&mut self.controller.open, true) {
            for (id, request) in self.requests.clone() {
                self.send(Link::Controller, Message::Request { id, request: Box::new(request) });
            }
        }
    }

    pub fn beat_as_client(&mut self, report: ClientReport) {
        // Sources may be as many as nodes.
        let sources = if matches!(report, ClientReport::Source(_)) { self.view().sources.len() } else { 0 };
        let interval = ms(3 * sources as u64).clamp(CLIENT_BEAT, CLIENT_BEAT * 2);
        self.beat(Message::Watch { have: self.view().head(), report }, interval);
    }

    /// It is sent again to each new leader until one replies. The view is at least as new as the reply.
    pub fn request(&mut self, request: Request) -> u64 {
        self.next_request += 1;
        let id = self.next_request;
        if self.controller.open {
            self.send(Link::Controller, Message::Request { id, request: Box::new(request.clone()) });
        }
        self.requests.insert(id, request);
        id
    }

    pub fn reply(&mut self, id: u64) -> Option<Result<Reply, String>> {
        self.replies.remove(&id)
    }
}
