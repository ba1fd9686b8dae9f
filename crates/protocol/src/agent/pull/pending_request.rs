//! One name that is being asked for: ask, wait, ask the next.

use std::time::Duration;

use retune_compiler::NodeId;
use retune_graph::Position;
use smallvec::SmallVec;

use crate::agent::Agent;
use crate::estimate::SLACK;
use crate::limits::MAX_NODES_AHEAD;
use crate::model::block::Key;
use crate::model::resolved_view::ResolvedRun;
use crate::model::route::{Origin, Route};
use crate::model::view::CANDIDATES;
use crate::rng::mix;
use crate::{Link, Message, Nodes, Time, Urgency, ValueRequest, Via};

/// Each round of a search for a block asks this many times as many nodes as the last.
const SEARCH_GROWTH: usize = 4;
/// A search begins after so many times the wait for a ping. As a rule a holder has pointed to the block by then.
const SEARCH_PATIENCE: u32 = 3;
/// Not counting those whose links are lost. When so many are silent too, the cause is overload, and more would add to it.
const MAX_STAND_INS: usize = 2;

pub(super) struct PendingRequest<T> {
    pub id: u64,
    pub tag: T,
    pub origin: Origin,
    pub route: Route,
    /// The other request for the same name, if one is to its owner and one to a mirror. They end together.
    pub rival: Option<u64>,
    /// The route's nodes, and any stand-ins after them.
    nodes: Nodes,
    /// How many of them are no longer relied on. Their requests still stand: the first answer wins.
    given_up: usize,
    pub width: usize,
    /// How many rounds of a search there have been.
    pub searches: u32,
    /// Who has the request, and how many nodes it named as being ahead.
    sent: SmallVec<[(NodeId, usize); 3]>,
    /// Who was sent it before the view last changed.
    outdated: Nodes,
    /// Whether a node has dropped it for a view that we have yet to see.
    is_dropped: bool,
    /// Since when it has been the first of its stream with all its input there. Until then it only stands ahead.
    pub awaited: Option<Time>,
    /// When something no older was first answered, or when we last gave a node up.
    pub overtaken: Option<Time>,
}

impl<T> PendingRequest<T> {
    pub fn new(id: u64, tag: T, origin: Origin, route: Route) -> PendingRequest<T> {
        let (nodes, width) = (route.nodes.clone(), route.width);
        PendingRequest {
            id,
            tag,
            origin,
            route,
            nodes,
            rival: None,
            given_up: 0,
            width,
            searches: 0,
            sent: SmallVec::new(),
            outdated: Nodes::new(),
            is_dropped: false,
            awaited: None,
            overtaken: None,
        }
    }

    pub fn position(&self, agent: &Agent) -> Option<Position> {
        if let Origin::Carry { position, .. }
        | Origin::Mirrored { position, .. }
        | Origin::Borrowed { position, .. } = self.origin
        {
            return Some(position);
        }
        let (graph, name) = (&agent.resolved.run.as_ref()?.graph, &self.route.name);
        (name.stream.0 < graph.streams.len()).then(|| graph.position_of(name.stream, name.tokens.start))
    }

    pub fn urgency(&self, agent: &Agent) -> Option<Urgency> {
        let stated = self.origin.urgency().filter(|_| agent.me.is_some() || self.is_shadow());
        if agent.is_viewer { Some(Urgency::Watch) } else { stated }
    }

    pub fn is_shadow(&self) -> bool {
        self.origin.urgency() == Some(Urgency::Shadow)
    }

    /// Whoever stands in for a task with state must first do all since the snapshot, and so must those that it asks.
    pub fn is_costly(&self, run: &ResolvedRun) -> bool {
        let Some(Via::Job(job)) = self.route.via else { return false };
        // News of a node can come just before that of a new run, in whose plans the task means nothing.
        let plan = run.plans.get(&job.epoch).filter(|plan| job.task.piece < plan.plan.pieces.len());
        plan.is_some_and(|plan| plan.is_sequential(job.task.piece))
    }

    /// Whether it has been waited for, or has trailed another answer, for longer than is usual for stored input.
    pub fn is_overdue(&self, now: Time) -> bool {
        self.awaited.or(self.overtaken).is_some_and(|since| now >= since + SLACK)
    }

    /// Whether it is time for the next round of a search. The wait grows with the square of the nodes that have been asked.
    pub fn is_search_due(&self, now: Time, patience: Duration) -> bool {
        let factor = SEARCH_PATIENCE.saturating_mul((SEARCH_GROWTH as u32).saturating_pow(2 * self.searches));
        self.awaited.is_some_and(|since| now >= since + patience * factor)
    }

    pub fn relied_on(&self) -> Option<NodeId> {
        self.nodes.get(self.given_up).copied()
    }

    pub fn nodes(&self) -> &[NodeId] {
        &self.nodes
    }

    /// Whether a stand-in has since been spared the task. It would set the request aside, and yet answer pings.
    pub fn has_spared_stand_in(&self, agent: &Agent) -> bool {
        let Some(Via::Job(job)) = self.route.via else { return false };
        self.nodes[self.route.nodes.len()..].iter().any(|&node| agent.view().is_spared(node, job.epoch))
    }

    pub fn widen(&mut self, agent: &mut Agent) {
        self.width = self.width.max(CANDIDATES);
        self.send(agent);
    }

    /// Asks more nodes for a block of `frame`: those out of service, and then those to which its source would have
    /// turned next. This is the last resort, for when the block's holders cannot point to it, as when they are cut off.
    pub fn search(&mut self, agent: &mut Agent, frame: u64) {
        self.searches += 1;
        self.width = self.width.max(CANDIDATES * SEARCH_GROWTH.pow(self.searches));
        let view = agent.view();
        let out_of_service = view.roster.readable().filter(|&node| !view.roster.serves(node));
        for node in out_of_service.chain(view.placements.order(&view.roster, frame)) {
            if self.nodes.len() >= self.width {
                break;
            }
            if !self.nodes.contains(&node) {
                self.nodes.push(node);
            }
        }
        self.send(agent);
    }

    pub fn is_for_input(&self) -> bool {
        matches!(self.route.via, Some(Via::Block(Key::Input { .. })))
    }

    /// Whether it is for input of a frame that this node is a runner of, as the look-ahead of its tasks is.
    /// A block with no home does not count, since two runners are sent it.
    pub fn is_for_own_frame(&self, agent: &Agent) -> bool {
        let Some(Via::Block(key @ Key::Input { frame, .. })) = self.route.via else { return false };
        agent.resolved.home_of(key).is_some()
            && agent.me.is_some_and(|me| agent.resolved.runners(frame).contains(&me))
    }

    /// Asks these nodes too, and all that come before them, from the next [`PendingRequest::send`] on.
    pub fn include(&mut self, others: impl Iterator<Item = NodeId>) {
        for node in others {
            if !self.nodes.contains(&node) {
                self.nodes.push(node);
            }
            self.width = self.width.max(self.nodes.len());
        }
    }

    /// Asks `node` in place of this one, unless it has been tried. Returns whether it did.
    pub fn prefer(&mut self, agent: &mut Agent, node: NodeId) -> bool {
        let is_next = self.given_up == 0 && self.width == 1 && self.nodes.get(1) == Some(&node);
        if is_next {
            self.nodes.swap(0, 1);
            self.restart(agent);
        }
        is_next
    }

    /// Turns to the next node, if there is one.
    pub fn give_up(&mut self, agent: &mut Agent) -> bool {
        let is_next = self.given_up + 1 < self.nodes.len();
        if is_next {
            self.given_up += 1;
            self.overtaken = self.overtaken.map(|_| agent.now);
            self.send(agent);
        }
        is_next
    }

    /// Passes over silent nodes, and brings what each node has been told up to date.
    pub fn send(&mut self, agent: &mut Agent) {
        let (Some(via), Some(run)) = (self.route.via, &agent.resolved.run) else { return };
        let (run, is_costly) = (run.id, self.is_costly(run));
        let is_out = |node| if is_costly { agent.peers.is_absent(node) } else { agent.peers.is_silent(node) };
        let stand_ins =
            self.nodes[self.route.nodes.len()..].iter().filter(|&&node| !agent.peers.is_lost(node));
        let needs_stand_in = self.nodes.iter().all(|&node| is_out(node)) && stand_ins.count() < MAX_STAND_INS;
        if let (Via::Job(job), true) = (via, needs_stand_in) {
            // Any node can run any task. All who want this shard try the same stand-ins in the same order.
            let view = agent.view();
            let others =
                view.roster.serving().filter(|&node| !is_out(node) && !view.is_spared(node, job.epoch));
            let shard = (job.task.piece as u64) << 48 | (job.task.shard as u64) << 32;
            self.nodes.extend(others.min_by_key(|node| mix(shard | u64::from(node.0))));
        }
        while self.given_up + 1 < self.nodes.len() && is_out(self.nodes[self.given_up]) {
            self.given_up += 1;
        }
        // A silent holder's partner may be the block's home, which is often the last of the route.
        if self.is_for_input() && self.nodes.iter().take(self.given_up + self.width).any(|&node| is_out(node))
        {
            self.width = self.width.max(self.route.nodes.len());
        }
        let answering: Nodes =
            self.nodes.iter().skip(self.given_up).copied().filter(|&node| !is_out(node)).collect();
        let is_repeat = self.nodes[..self.given_up].iter().any(|&node| !agent.peers.is_lost(node));
        for (rank, &node) in self.nodes.iter().enumerate() {
            if rank >= self.given_up + self.width {
                continue;
            }
            // A faulty deal can name a node twice. Told two things in turn, it would be sent requests without end.
            if self.nodes[..rank].contains(&node) {
                continue;
            }
            // Nobody may leave the answer to a silent node.
            let ahead: Nodes = answering
                .iter()
                .copied()
                .filter(|it| self.nodes[..rank].contains(it))
                .take(MAX_NODES_AHEAD)
                .collect();
            let told = (node, ahead.len());
            if self.sent.contains(&told) || agent.peers.is_lost(node) {
                continue;
            }
            self.sent.retain(|(other, _)| *other != node);
            self.sent.push(told);
            self.outdated.retain(|other| *other != node);
            let urgency = self.urgency(agent);
            let name = self.route.name.clone();
            let routing = agent.routing;
            let want = ValueRequest { id: self.id, run, routing, name, via, ahead, urgency, is_repeat };
            agent.send(Link::Node(node), Message::ValueRequest(want));
        }
    }

    /// Whether it is the request to a mirror, which is routed with its rival.
    pub fn is_to_mirror(&self) -> bool {
        self.rival.is_some() && self.route.rival.is_none()
    }

    /// It goes on standing under a new view.
    pub fn keep(&mut self, agent: &mut Agent) {
        self.outdated = self.sent.iter().map(|&(node, _)| node).collect();
        if std::mem::take(&mut self.is_dropped) {
            self.send(agent);
        }
    }

    /// A node has no such job under its view. Under ours the job may have a new name by now, or else soon will.
    pub fn dropped_by(&mut self, agent: &mut Agent, node: NodeId) {
        self.forget(node);
        if self.outdated.contains(&node) { self.send(agent) } else { self.is_dropped = true }
    }

    pub fn forget(&mut self, node: NodeId) {
        self.sent.retain(|(other, _)| *other != node);
    }

    /// Has every node drop what it has offered, and answer anew.
    pub fn restart(&mut self, agent: &mut Agent) {
        self.cancel(agent);
        self.resend(agent);
    }

    pub fn resend(&mut self, agent: &mut Agent) {
        self.sent.clear();
        self.send(agent);
    }

    pub fn cancel(&self, agent: &mut Agent) {
        for &(node, _) in &self.sent {
            agent.send(Link::Node(node), Message::Cancel { id: self.id });
        }
    }
}
