//! One block that is not yet on two nodes, and how far each of its copies has got.

use std::time::Duration;

use bytes::Bytes;
use retune_compiler::NodeId;
use smallvec::SmallVec;

use super::choice::is_gone;
use super::lanes::{Lanes, window};
use crate::agent::Agent;
use crate::model::block::{Key, Label, Receipt, SourceId};
use crate::model::heads::HeadRequest;
use crate::model::view::CANDIDATES;
use crate::rng::mix;
use crate::wire::message::Notice;
use crate::{Link, Message, Nodes, Secret, SignedReceipt, Time, Vote};

/// The blocks of one frame in so many are [announced](Message::Coming), so that its worker can time its link.
const FRAMES_PER_TIMING: u64 = 8;
/// So are about the first so many of each node. No link is found to be slow until the usual one is known.
const FIRST_TIMINGS: u64 = 10;
/// About so many sources announce each other frame. The dealer keeps only just ahead of what workers know to be coming.
const ANNOUNCERS: usize = 3;
/// A node that takes a block more slowly than this, in bytes a second, is not waited for although its bytes move.
const MIN_RATE: f64 = 1e6;

pub(super) struct Block {
    pub label: Label,
    pub body: Bytes,
    pub votes: Vec<Vote>,
    /// Its own head, and whether the home has vouched for that. The next frame's waits here to go with this block.
    pub head: Option<HeadRequest>,
    pub is_vouched: bool,
    pub next_head: Option<Head>,
    /// Since when nodes have said that they can get no copy of the earlier block, with none storing this one.
    pub no_copy_since: Option<Time>,
    /// The nodes that the recovery scan found an earlier block of the frame on.
    pub found_on: Nodes,
    pub copies: SmallVec<[Copy; CANDIDATES]>,
    /// They are asked again only after the others. Full nodes that are slow to refuse would otherwise take turns at it.
    pub refusers: Vec<NodeId>,
    /// When a node was last asked to store it, and when it is to be reviewed next.
    pub asked: Time,
    pub next_review: Option<Time>,
    secret: Secret,
}

/// A [head](crate::model::heads) for which the home has signed.
pub(super) struct Head {
    pub taker: NodeId,
    pub label: Label,
    pub body: Bytes,
    pub partner: SignedReceipt,
}

#[derive(Clone, Copy)]
pub(super) struct Copy {
    pub node: NodeId,
    /// Whether that runs beside the source.
    pub is_local: bool,
    pub state: State,
    /// When it was first offered or sent.
    pub asked: Time,
    /// Whether it is no longer counted on.
    pub is_late: bool,
    /// The other receipt that its node has been shown, with the block or by a relay.
    pub partner: Option<Receipt>,
    /// The holder that has been asked to relay it.
    pub via: Option<NodeId>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum State {
    /// It waits at the source, to take the local copy's receipt along.
    Held,
    Offered,
    Granted,
    Unasked,
    /// Another holder is to pass the block on, and has yet to store it, or has.
    ToRelay,
    Relayed,
    Stored(SignedReceipt),
}

fn is_timed(agent: &Agent, frame: u64) -> bool {
    frame < FIRST_TIMINGS * agent.view().roster.0.len() as u64 || mix(frame).is_multiple_of(FRAMES_PER_TIMING)
}

impl Head {
    /// Nothing is queued for a node that is silent. It fetches the look-ahead if it still has a use for it.
    pub fn send(self, agent: &mut Agent, secret: Secret) {
        let Head { taker, label, body, partner } = self;
        if !agent.peers.is_silent(taker) {
            agent.send_with(Link::Node(taker), Message::Head { label, secret, partner }, body);
        }
    }
}

impl Copy {
    pub fn is_stored(&self) -> bool {
        matches!(self.state, State::Stored(_))
    }

    /// Whether its receipt is due.
    pub fn is_under_way(&self) -> bool {
        !matches!(self.state, State::Held | State::ToRelay | State::Stored(_))
    }

    pub fn is_relay(&self) -> bool {
        matches!(self.state, State::ToRelay | State::Relayed)
    }

    /// Whether its node can be counted on to pass the block to another, at no cost to the source's machine.
    fn can_relay(&self, agent: &Agent) -> bool {
        let is_silent = agent.peers.is_silent(self.node);
        !(self.is_local || self.is_relay() || self.is_late || is_silent || is_gone(agent, self.node))
    }

    /// Whether its node says that a long message is arriving, and a block of `len` bytes may well take this long.
    pub fn is_crossing(&self, agent: &Agent, len: usize) -> bool {
        agent.now < self.asked + Duration::from_secs_f64(len as f64 / MIN_RATE)
            && agent.peers.is_transferring(agent.now, self.node)
    }
}

impl Block {
    pub fn new(
        label: Label,
        body: Bytes,
        found_on: Nodes,
        head: Option<HeadRequest>,
        secret: Secret,
    ) -> Block {
        let (votes, is_vouched, next_head, no_copy_since, copies, refusers, asked, next_review) =
            Default::default();
        Block {
            label,
            body,
            votes,
            head,
            is_vouched,
            next_head,
            no_copy_since,
            found_on,
            copies,
            refusers,
            asked,
            next_review,
            secret,
        }
    }

    pub fn place(&self) -> (u64, SourceId) {
        let Key::Input { frame, source } = self.label.key else { unreachable!("a source writes only input") };
        (frame, source)
    }

    pub fn index_of(&self, is_meant: impl Fn(&Copy) -> bool) -> Option<usize> {
        self.copies.iter().position(is_meant)
    }

    pub fn nodes(&self, is_meant: impl Fn(&Copy) -> bool) -> Nodes {
        self.copies.iter().filter(|it| is_meant(it)).map(|copy| copy.node).collect()
    }

    /// Adds a copy that is held, and returns its index.
    pub fn add_copy(&mut self, agent: &Agent, node: NodeId) -> usize {
        let (frame, source) = self.place();
        let is_local = agent.resolved.homes.beside(agent.view(), frame, source).contains(&node);
        let (state, asked) = (State::Held, agent.now);
        self.copies.push(Copy { node, is_local, state, asked, is_late: false, partner: None, via: None });
        self.asked = asked;
        self.copies.len() - 1
    }

    /// Sends or holds a copy if its node's window has room for it, and otherwise offers it.
    pub fn dispatch(&mut self, agent: &mut Agent, lanes: &mut Lanes, index: usize, may_hold: bool) {
        let (Copy { node, is_local, .. }, (frame, source)) = (self.copies[index], self.place());
        (self.copies[index].asked, self.asked) = (agent.now, agent.now);
        let has_room =
            lanes.ask(agent.now, node, frame, self.label.len, window(agent, frame, node, is_local));
        // Only an offer says where to find the copy to compare with.
        if !has_room || !self.found_on.is_empty() || agent.peers.is_silent(node) {
            return self.offer(agent, index);
        }
        let turns = agent.view().sources.len().div_ceil(ANNOUNCERS) as u64;
        if !is_local
            && (frame + source as u64).is_multiple_of(turns)
            && (may_hold || !is_timed(agent, frame))
            && agent.resolved.runners(frame).first() == Some(&node)
        {
            agent.send(Link::Node(node), Message::Coming { label: self.label, notice: Notice::Soon });
        }
        if !may_hold {
            self.send_unasked(agent, lanes, index);
        }
    }

    pub fn send_unasked(&mut self, agent: &mut Agent, lanes: &Lanes, index: usize) {
        let (Copy { node, is_local, .. }, label) = (self.copies[index], self.label);
        let is_behind = lanes.is_behind(agent.now, node);
        if !is_local && (is_behind || is_timed(agent, self.place().0)) {
            agent.send(Link::Node(node), Message::Coming { label, notice: Notice::Next { is_behind } });
        }
        self.send(agent, index, State::Unasked);
    }

    fn offer(&mut self, agent: &mut Agent, index: usize) {
        let (copy, found_on, version) =
            (&mut self.copies[index], self.found_on.clone(), agent.view().version());
        copy.state = State::Offered;
        let (node, moved_in) = (copy.node, agent.view().turns.moved_in(self.place().1));
        agent.send(Link::Node(node), Message::Offer { label: self.label, found_on, version, moved_in });
    }

    pub fn send(&mut self, agent: &mut Agent, index: usize, state: State) {
        let (Copy { node, is_local, .. }, (frame, source)) = (self.copies[index], self.place());
        let (label, secret) = (self.label, self.secret);
        let partner = self.copies.iter().find_map(|copy| match copy.state {
            State::Stored(receipt) if agent.view().may_pair(copy.node, node) => Some(receipt),
            _ => None,
        });
        (self.copies[index].state, self.copies[index].partner) = (state, partner.map(|it| it.receipt));
        let head = self.head.filter(|_| is_local && agent.resolved.head_taker(frame, source).is_some());
        let message = Message::Write { label, secret, votes: self.votes.clone(), partner, head };
        agent.send_with(Link::Node(node), message, self.body.clone());
        self.next_head.take_if(|it| it.taker == node).into_iter().for_each(|it| it.send(agent, secret));
        // A node that refused the block before has ignored the request that came with it.
        self.copies.iter_mut().for_each(|copy| _ = copy.via.take_if(|via| *via == node));
        self.request_relays(agent);
    }

    /// Whether a new copy is better made by another holder. A source that has a home may have a link that is made for
    /// one crossing.
    pub fn should_relay(&self, agent: &Agent, index: usize) -> bool {
        let (Copy { node, is_local, .. }, (frame, source)) = (self.copies[index], self.place());
        !is_local
            && self.found_on.is_empty()
            && self.copies[..index].iter().any(|copy| copy.can_relay(agent))
            && !agent.resolved.homes.beside(agent.view(), frame, source).is_empty()
            && agent.resolved.runners(frame).contains(&node)
    }

    /// A request follows the block at once. If it waited for the receipt, it would pass through the link's queue again.
    pub fn request_relays(&mut self, agent: &mut Agent) {
        let is_sent = |copy: &Copy| !matches!(copy.state, State::Held | State::Offered);
        while let Some(index) = self.index_of(|copy| copy.state == State::ToRelay && copy.via.is_none())
            && let Some(&holder) = self.copies.iter().find(|copy| is_sent(copy) && copy.can_relay(agent))
        {
            let (label, secret, copy) = (self.label, self.secret, &mut self.copies[index]);
            copy.via = Some(holder.node);
            copy.state = if holder.is_stored() { State::Relayed } else { State::ToRelay };
            agent.send(Link::Node(holder.node), Message::Relay { label, secret, to: copy.node });
        }
    }

    /// If a relay is late, or there can be none, the source sends that copy after all.
    pub fn give_up_relays(&mut self, agent: &mut Agent, lanes: &mut Lanes) {
        for index in 0..self.copies.len() {
            let copy = self.copies[index];
            let will_relay = |it: &Copy| copy.via.is_none_or(|via| via == it.node) && it.can_relay(agent);
            if copy.is_relay() && (copy.is_late || !self.copies.iter().any(will_relay)) {
                let given_up = Copy { state: State::Held, is_late: false, via: None, ..copy };
                self.copies[index] = given_up;
                self.dispatch(agent, lanes, index, false);
            }
        }
        // A holder may have got the block from another node while we only offered it, so no sending has asked it.
        self.request_relays(agent);
    }

    /// Two receipts that still stand and that count as two copies, if it has them.
    pub fn receipts(&mut self, agent: &mut Agent) -> Option<[SignedReceipt; 2]> {
        let mut holders: SmallVec<[SignedReceipt; CANDIDATES]> = SmallVec::new();
        self.copies.retain(|copy| match copy.state {
            State::Stored(SignedReceipt { receipt, .. }) if receipt.needs_view > agent.view().version() => {
                agent.need_view(Link::Node(copy.node), receipt.needs_view);
                true
            }
            State::Stored(signed @ SignedReceipt { receipt, .. }) => {
                let roster = &agent.view().roster;
                // A drain does not wait for blocks that come after it began, so they must not rest on its node.
                let counts = roster.vouches_for(receipt.holder) && roster.serves(receipt.holder.node);
                // An old address may lead to a node that has another number now, and must not count twice.
                let counts = counts && receipt.holder.node == copy.node;
                holders.extend(counts.then_some(signed));
                counts
            }
            _ => true,
        });
        let mut pairs = holders.iter().flat_map(|&first| holders.iter().map(move |&second| [first, second]));
        pairs.find(|[a, b]| agent.view().may_pair(a.receipt.holder.node, b.receipt.holder.node))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{RUN, SECRET, build, view};
    use crate::model::block::{Holder, Receipt};
    use crate::model::resolved_view::ResolvedView;
    use crate::{Incarnation, ViewVersion};

    #[test]
    fn a_holder_that_got_the_block_from_another_node_is_asked_to_relay_it() {
        let mut agent = Agent::new(build, 0);
        agent.resolved = ResolvedView::new(view(), build);
        let label = Label::new(RUN, Key::Input { frame: 0, source: 0 }, Incarnation(1), b"");
        let mut block = Block::new(label, Bytes::new(), Nodes::new(), None, SECRET);
        let [holder, other] = [0, 1].map(|node| block.add_copy(&agent, NodeId(node)));
        (block.copies[holder].state, block.copies[other].state) = (State::Offered, State::ToRelay);
        block.give_up_relays(&mut agent, &mut Lanes::default());
        assert_eq!(block.copies[other].via, None);

        let version = ViewVersion(1);
        let receipt = Receipt {
            holder: Holder { node: NodeId(0), since: version },
            roster: version,
            needs_view: version,
            ending: version,
        };
        block.copies[holder].state = State::Stored(SignedReceipt { receipt, signature: Default::default() });
        block.give_up_relays(&mut agent, &mut Lanes::default());
        assert_eq!(block.copies[other].via, Some(NodeId(0)));
    }
}
