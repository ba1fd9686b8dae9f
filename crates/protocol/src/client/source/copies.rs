//! Gets each block synced on two nodes: the holders that its frame was dealt to, or a spare if one of them is late.
//! The two must be on different hosts, unless the view [waives](crate::view::Separation) that.
//!
//! A block is first only *offered*. It is sent when the node grants it, so a slow or paused node ties up nothing of
//! the source's link, and an offer that a spare has made needless costs no traffic. Only within the node's
//! [credit](Credit) does a block go at once.

mod head;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use retune_compiler::NodeId;
use smallvec::SmallVec;

use self::head::Head;
use super::ballots::Ballots;
use super::choice::{Chooser, STUCK_TIMEOUT, Vacancy, is_gone};
use super::credit::Credit;
use super::home_use::{HOME_TIMEOUT, crosses_twice};
use super::uplink::{Uplink, longest_crossing};
use crate::agent::Agent;
use crate::estimate::Lateness;
use crate::machine::ms;
use crate::model::block::{Key, Label, Receipt, Refusal};
use crate::model::content::Content;
use crate::model::heads::HeadRequest;
use crate::model::view::{CANDIDATES, Dealing, Jury};
use crate::rng::mix;
use crate::settings::{MAX_OFFERS, TRANSFER_TIMEOUT};
use crate::{Link, Message, Nodes, Secret, SignedReceipt, Time, Vote};

/// A block remembers so many of the nodes that have refused it.
const MAX_REFUSERS: usize = 16;
/// However late they all are, a block is on offer to no more nodes than this, since every copy takes room.
const MAX_COPIES: usize = CANDIDATES + 1;
/// No block is offered while both of these are exceeded. Were seconds of a full link granted at once, the oldest
/// block would be no sooner than the youngest.
const MAX_BLOCKS: usize = 32;
const MAX_BYTES: usize = 256 << 20;
/// The oldest blocks get these. Where every block takes a while, a ping for each would be a fifth of all messages.
const MAX_PINGS_PER_TICK: usize = 4;
/// One of so many blocks is offered to other machines even if there is credit, since a node times its link by its grants.
const TIMED_BLOCKS: u64 = 8;
/// A block that waits is looked at again after one of so many parts of its age, but at least this often. Otherwise a
/// source that has fallen behind would spend its time on its backlog's timeouts.
const AGE_PARTS: u32 = 8;
const MAX_LOOK_INTERVAL: Duration = ms(250);

pub(super) struct Copies {
    secret: Secret,
    pub ballots: Ballots,
    pub credit: Credit,
    /// Acknowledgements for homes. Nothing is computed from those copies, so they go together at the next tick.
    postponed: Vec<(NodeId, Message)>,
    blocks: BTreeMap<u64, Block>,
    /// The frames of those that are on offer nowhere, and the bytes of the others.
    unoffered: BTreeSet<u64>,
    offered_bytes: usize,
    bytes: usize,
    /// The frames that have had a receipt or a refusal since they were last looked at.
    dirty: BTreeSet<u64>,
    chooser: Chooser,
    lateness: Lateness,
    uplink: Uplink,
    /// The frame after the last that was offered, and the last that is on two nodes.
    next_frame: u64,
    newest_stored: u64,
}

struct Block {
    label: Label,
    body: Bytes,
    votes: Vec<Vote>,
    /// Its own head, and whether the home has vouched for that. The next frame's waits here to go with this block.
    head: Option<HeadRequest>,
    is_vouched: bool,
    next_head: Option<Box<Head>>,
    /// Since when nodes have said that they can get no copy of the earlier block, with none storing this one.
    no_copy_since: Option<Time>,
    /// The nodes that the recovery scan found an earlier block of the frame on.
    found_on: Nodes,
    copies: SmallVec<[Copy; CANDIDATES]>,
    /// They are asked again only after the others. Full nodes that are slow to refuse would otherwise take turns at it.
    refusers: Vec<NodeId>,
    /// When it was first seen to wait, and when it was last offered to a node.
    added: Option<Time>,
    offered: Time,
    next_look: Time,
    /// Since when one of its copies, or a younger block, has been stored.
    overtaken: Option<Time>,
}

#[derive(Clone, Copy)]
struct Copy {
    node: NodeId,
    state: State,
    /// When it came into that state.
    since: Time,
    /// The receipt that went with the block. Once the node has synced its copy, it knows of two.
    partner: Option<Receipt>,
}

impl Copy {
    fn new(node: NodeId, state: State, since: Time) -> Copy {
        Copy { node, state, since, partner: None }
    }

    /// When the message was sent whose answer it waits for.
    fn asked(&self) -> Option<Time> {
        (!matches!(self.state, State::ToRelay | State::Stored(_))).then_some(self.since)
    }

    /// Whether its node says that a long message is arriving, and a block of `len` bytes may well take this long.
    fn is_crossing(&self, agent: &Agent, len: usize) -> bool {
        self.asked().is_some_and(|since| agent.now < since + longest_crossing(len))
            && agent.peers.is_transferring(agent.now, self.node)
            && !is_gone(agent, self.node)
    }

    fn is_stored(&self) -> bool {
        matches!(self.state, State::Stored(_))
    }
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Offered,
    Sent,
    SentOnCredit,
    /// The first node to store the block is to pass it on, or has been asked to.
    ToRelay,
    Relayed,
    Stored(SignedReceipt),
}

impl Block {
    fn copy_on(&mut self, node: NodeId, state: State) -> Option<&mut Copy> {
        self.copies.iter_mut().find(|copy| copy.node == node && copy.state == state)
    }

    fn send_offer(&self, agent: &mut Agent, node: NodeId) {
        let (found_on, version) = (self.found_on.clone(), agent.view().version());
        agent.send(Link::Node(node), Message::Offer { label: self.label, found_on, version });
    }

    /// Whether it may only be waiting for its turn on the link of a source that has a home.
    fn waits_for_link(&self, agent: &Agent, uplink: &Uplink, newest_stored: u64) -> bool {
        let Key::Input { frame, source } = self.label.key else { return false };
        let nodes: Nodes = self.copies.iter().map(|copy| copy.node).collect();
        let beside = agent.resolved.homes.beside(agent.view(), frame, source);
        let remote = self.copies.iter().filter(|copy| !beside.contains(&copy.node));
        let sent = remote.clone().filter_map(Copy::asked).min();
        let is_crossing = remote.clone().any(|copy| copy.is_crossing(agent, self.label.len));
        // One copy fits a link that is not tight, so a worker that is late then has itself to blame.
        let is_held_up = (is_crossing || uplink.is_tight(agent.now))
            && remote.clone().count() < nodes.len()
            && remote.clone().any(|copy| !is_gone(agent, copy.node));
        // An offer that has got through still waits for the older blocks that its node has granted.
        (uplink.is_moving(agent.now) || is_crossing)
            && sent.is_some_and(|sent| newest_stored <= frame || !uplink.has_passed(sent))
            && nodes.iter().all(|&node| agent.view().roster.serves(node))
            && (is_held_up || crosses_twice(agent, frame, source, &nodes))
    }

    /// Asks for a relay again once the block is stored, since a node that held the block back has ignored the first
    /// request. If there can be no relay, or it takes longer than `timeout`, the copy is offered directly after all.
    fn advance_relay(&mut self, agent: &mut Agent, secret: Secret, timeout: Duration) {
        let is_relayed = |copy: &Copy| matches!(copy.state, State::ToRelay | State::Relayed);
        let Some(index) = self.copies.iter().position(is_relayed) else { return };
        let (to, holder) = (self.copies[index].node, self.copies.iter().copied().find(Copy::is_stored));
        let can_relay =
            |copy: &Copy| copy.node != to && !is_gone(agent, copy.node) && !agent.peers.is_silent(copy.node);
        if !self.copies.iter().any(can_relay)
            || (self.copies[index].state == State::Relayed && agent.now >= self.offered + timeout)
        {
            (self.copies[index], self.offered) = (Copy::new(to, State::Offered, agent.now), agent.now);
            self.send_offer(agent, to);
        } else if let Some(holder) = holder.filter(|_| self.copies[index].state == State::ToRelay) {
            (self.copies[index], self.offered) = (Copy::new(to, State::Relayed, agent.now), agent.now);
            agent.send(Link::Node(holder.node), Message::Relay { label: self.label, secret, to });
        }
    }

    /// Sends the block, if it is on offer to the node.
    fn send(&mut self, agent: &mut Agent, node: NodeId, secret: Secret, state: State) {
        let partner = self.copies.iter().find_map(|copy| match copy.state {
            State::Stored(receipt) if agent.view().may_pair(copy.node, node) => Some(receipt),
            _ => None,
        });
        if let Some(copy) = self.copy_on(node, State::Offered) {
            *copy = Copy { node, state, since: agent.now, partner: partner.map(|it| it.receipt) };
            let Key::Input { frame, source } = self.label.key else { return };
            let head = self.head.filter(|_| {
                let resolved = &agent.resolved;
                resolved.home(frame, source) == Some(node) && resolved.head_taker(frame, source).is_some()
            });
            let message =
                Message::Write { label: self.label, secret, votes: self.votes.clone(), partner, head };
            agent.send_with(Link::Node(node), message, self.body.clone());
            self.next_head.take_if(|it| it.taker == node).into_iter().for_each(|it| it.send(agent, secret));
            // A request that waited for the receipt would pass through the link's queue again.
            if let Some(second) = self.copies.iter().find(|copy| copy.state == State::ToRelay) {
                agent.send(Link::Node(node), Message::Relay { label: self.label, secret, to: second.node });
            }
        }
    }
}

impl Copies {
    pub fn new(secret: Secret) -> Copies {
        Copies {
            secret,
            ballots: Ballots::default(),
            credit: Credit::default(),
            postponed: Vec::new(),
            blocks: BTreeMap::new(),
            unoffered: BTreeSet::new(),
            offered_bytes: 0,
            bytes: 0,
            dirty: BTreeSet::new(),
            chooser: Chooser::default(),
            lateness: Lateness::default(),
            uplink: Uplink::default(),
            next_frame: 0,
            newest_stored: 0,
        }
    }

    /// Of all blocks that are not yet on two nodes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn block_count(&self) -> usize {
        self.blocks.len()
    }

    /// The number and the bytes of those that lie beyond `frame`.
    pub fn beyond(&self, frame: u64) -> (usize, usize) {
        self.blocks
            .range(frame + 1..)
            .fold((0, 0), |(count, bytes), (_, it)| (count + 1, bytes + it.label.len))
    }

    /// The frame of the oldest of them, and whether a node has refused it.
    pub fn oldest(&self) -> Option<(u64, bool)> {
        self.blocks.first_key_value().map(|(&frame, block)| (frame, !block.refusers.is_empty()))
    }

    pub fn next_frame(&self) -> u64 {
        self.next_frame
    }

    /// Replaces any shorter block of the frame.
    pub fn add(&mut self, frame: u64, label: Label, body: Bytes, found_on: Nodes, head: Option<HeadRequest>) {
        self.remove(frame);
        self.bytes += label.len;
        self.unoffered.insert(frame);
        self.blocks.insert(
            frame,
            Block {
                label,
                body,
                votes: Vec::new(),
                head,
                is_vouched: false,
                next_head: None,
                no_copy_since: None,
                found_on,
                copies: SmallVec::new(),
                refusers: Vec::new(),
                added: None,
                offered: Time::ZERO,
                next_look: Time::ZERO,
                overtaken: None,
            },
        );
    }

    fn remove(&mut self, frame: u64) -> Option<Block> {
        let block = self.blocks.remove(&frame)?;
        self.bytes -= block.label.len;
        if !self.unoffered.remove(&frame) {
            self.offered_bytes -= block.label.len;
        }
        Some(block)
    }

    pub fn label(&self, frame: u64) -> Option<Label> {
        self.blocks.get(&frame).map(|block| block.label)
    }

    /// The tokens of the frame's block, if it is not yet on two nodes.
    pub fn tokens(&self, frame: u64) -> Option<Content> {
        self.blocks.get(&frame).map(|Block { label, body, .. }| label.content(body, label.len))
    }

    pub fn frames(&self) -> impl Iterator<Item = u64> {
        self.blocks.keys().copied()
    }

    /// Whether the oldest block must repeat one that seems to have gone.
    pub fn lacks_original(&self, now: Time) -> bool {
        let since = self.blocks.first_key_value().and_then(|(_, block)| block.no_copy_since);
        since.is_some_and(|since| now > since + TRANSFER_TIMEOUT)
    }

    /// Gets votes for the blocks of the frames before `limit`.
    pub fn consult(&mut self, agent: &mut Agent, jury: &Jury, limit: u64) {
        let is_storing = self.blocks.len() > self.unoffered.len();
        for (frame, votes) in self.ballots.advance(agent, jury, self.secret, limit, is_storing) {
            self.blocks.entry(frame).and_modify(|block| block.votes = votes);
        }
    }

    pub fn drop_before(&mut self, frame: u64) {
        self.ballots.drop_before(frame);
        while let Some((&first, _)) = self.blocks.first_key_value().filter(|&(&first, _)| first < frame) {
            self.remove(first);
        }
    }

    /// The block with exactly this label, if it still waits.
    fn find(&mut self, label: Label) -> Option<(u64, &mut Block)> {
        let Key::Input { frame, .. } = label.key else { return None };
        self.blocks.get_mut(&frame).filter(|block| block.label == label).map(|block| (frame, block))
    }

    /// The answer of a node on the source's own machine says nothing of the link.
    fn note_answer(&mut self, agent: &Agent, node: NodeId, label: Label) {
        let Key::Input { frame, source } = label.key else { return };
        if agent.resolved.homes.beside(agent.view(), frame, source).contains(&node) {
            return;
        }
        let copy = self.find(label).and_then(|(_, block)| block.copies.iter().find(|copy| copy.node == node));
        if let Some(sent) = copy.and_then(Copy::asked) {
            self.uplink.note_answer(agent.now, sent);
        }
    }

    pub fn granted(&mut self, agent: &mut Agent, node: NodeId, label: Label) {
        self.note_answer(agent, node, label);
        let secret = self.secret;
        if let Some((_, block)) = self.find(label) {
            block.send(agent, node, secret, State::Sent);
        }
    }

    pub fn stored(&mut self, agent: &Agent, node: NodeId, label: Label, receipt: SignedReceipt) {
        let Key::Input { frame, .. } = label.key else { return };
        self.credit.answered(node, frame);
        self.note_answer(agent, node, label);
        let now = agent.now;
        let Some((_, block)) = self.find(label) else { return };
        let partner = block.copies.iter().find(|copy| copy.node == node).and_then(|copy| copy.partner);
        block.copies.retain(|copy| copy.node != node);
        block.copies.push(Copy { node, state: State::Stored(receipt), since: now, partner });
        block.no_copy_since = None;
        let trailed = now - *block.overtaken.get_or_insert(now);
        self.lateness.record(trailed);
        self.dirty.insert(frame);
    }

    pub fn refused(&mut self, agent: &mut Agent, node: NodeId, label: Label, why: Refusal) {
        let Key::Input { frame, .. } = label.key else { return };
        self.credit.answered(node, frame);
        // An offer can wait at the node for memory or for a newer view, which a block cannot.
        if let Some((_, block)) = self.find(label)
            && let Some(copy) = block.copy_on(node, State::SentOnCredit)
        {
            (copy.state, copy.since) = (State::Offered, agent.now);
            return block.send_offer(agent, node);
        }
        self.chooser.refused(agent, node, frame, why);
        if let Some((frame, block)) = self.find(label) {
            block.copies.retain(|copy| copy.node != node);
            block.refusers.retain(|&other| other != node);
            block.refusers.insert(0, node);
            block.refusers.truncate(MAX_REFUSERS);
            if why == Refusal::NoCopy {
                block.no_copy_since.get_or_insert(agent.now);
            }
            self.dirty.insert(frame);
        }
    }

    /// The node has forgotten our offers, and may not have got what we sent.
    pub fn lost(&mut self, node: NodeId) {
        self.ballots.lost(node);
        self.credit.lost(node);
        for (&frame, block) in &mut self.blocks {
            block.copies.retain(|copy| copy.node != node || copy.is_stored());
            self.dirty.insert(frame);
        }
    }

    /// Has the blocks that are on offer looked at again, and the silence of the nodes that it waits for noticed.
    pub fn tick(&mut self, agent: &mut Agent) {
        self.chooser.tick(agent.now);
        self.send_postponed(agent);
        let mut pings = 0;
        for (&frame, block) in self.blocks.range_mut(..self.next_frame) {
            if agent.now < block.next_look && block.copies.len() >= 2 {
                continue;
            }
            block.next_look = agent.now + ((agent.now - block.offered) / AGE_PARTS).min(MAX_LOOK_INTERVAL);
            self.dirty.insert(frame);
            for copy in block.copies.iter().filter(|copy| !copy.is_stored()) {
                pings +=
                    usize::from(pings < MAX_PINGS_PER_TICK && agent.watch_since(copy.node, block.offered));
            }
        }
    }

    /// Offers what can be offered of the frames before `limit`, and returns the blocks that are now on two nodes.
    ///
    /// The dealer keeps only a little ahead of the blocks that nodes have begun to receive. So it may never get to a frame
    /// that `follows_a_gap`, in which this input has no token, and such a frame goes by the ring if it has not been dealt.
    pub fn advance(
        &mut self,
        agent: &mut Agent,
        limit: u64,
        follows_a_gap: impl Fn(u64) -> bool,
    ) -> Vec<(u64, Label)> {
        let new_blocks = self.blocks.values_mut().rev().take_while(|block| block.added.is_none());
        new_blocks.for_each(|block| block.added = Some(agent.now));
        let mut replicated = Vec::new();
        while let Some(frame) = self.dirty.pop_first() {
            if !self.blocks.contains_key(&frame) || self.unoffered.contains(&frame) {
                continue;
            }
            match self.receipts(agent, frame) {
                Some(receipts) => {
                    let block = self.remove(frame).expect("it was just seen");
                    let label = block.label;
                    self.acknowledge(agent, block, receipts);
                    self.newest_stored = self.newest_stored.max(frame);
                    replicated.push((frame, label));
                }
                None => self.offer(agent, frame),
            }
        }
        while let Some(&frame) = self.unoffered.first()
            && frame < limit
            && !self.ballots.is_open(frame)
            && (agent.resolved.is_routable(frame) || follows_a_gap(frame))
            && (self.has_room() || self.oldest().is_some_and(|(oldest, _)| oldest == frame))
        {
            self.unoffered.remove(&frame);
            self.offered_bytes += self.blocks[&frame].label.len;
            self.next_frame = self.next_frame.max(frame + 1);
            self.offer(agent, frame);
        }
        // The caller may be about to end the process.
        if self.blocks.is_empty() {
            self.send_postponed(agent);
        }
        replicated
    }

    /// Shows the receipts to every node that has been offered the block, unless it has both already.
    fn acknowledge(&mut self, agent: &mut Agent, block: Block, receipts: [SignedReceipt; 2]) {
        block.point_taker_to(agent, receipts);
        let Block { label, copies, next_head, .. } = block;
        let Key::Input { frame, source } = label.key else { return };
        next_head.into_iter().for_each(|head| head.send(agent, self.secret));
        let (home, counts) =
            (agent.resolved.home(frame, source), |it| receipts.iter().any(|one| one.receipt == it));
        for &Copy { node, state, partner, .. } in &copies {
            let message = Message::Acknowledged { label, receipts };
            match state {
                State::Stored(own) if counts(own.receipt) && partner.is_some_and(counts) => {}
                State::Stored(_) if home == Some(node) => self.postponed.push((node, message)),
                _ => agent.send(Link::Node(node), message),
            }
        }
    }

    fn send_postponed(&mut self, agent: &mut Agent) {
        self.postponed.drain(..).for_each(|(node, message)| agent.send(Link::Node(node), message));
    }

    fn has_room(&self) -> bool {
        let offered = self.blocks.len() - self.unoffered.len();
        offered < MAX_BLOCKS || (self.offered_bytes < MAX_BYTES && offered < MAX_OFFERS / 2)
    }

    /// Two receipts for the frame's block that still stand and that count as two copies, if it has them.
    fn receipts(&mut self, agent: &mut Agent, frame: u64) -> Option<[SignedReceipt; 2]> {
        let (roster, copies) = (agent.view().roster.clone(), &mut self.blocks.get_mut(&frame)?.copies);
        let mut holders: SmallVec<[SignedReceipt; CANDIDATES]> = SmallVec::new();
        copies.retain(|copy| match copy.state {
            State::Stored(SignedReceipt { receipt, .. }) if receipt.needs_view > agent.view().version() => {
                agent.need_view(Link::Node(copy.node), receipt.needs_view);
                true
            }
            State::Stored(signed @ SignedReceipt { receipt, .. }) => {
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

    /// Offers the block to as many more nodes as it takes for two copies to be stored or to be expected.
    fn offer(&mut self, agent: &mut Agent, frame: u64) {
        if let Some(since) = self.blocks.first_key_value().and_then(|(_, block)| block.added) {
            self.uplink.note_wait(agent.now, since);
        }
        let (now, block) =
            (agent.now, self.blocks.get_mut(&frame).expect("only blocks that wait are offered"));
        block.added.get_or_insert(now);
        if block.waits_for_link(agent, &self.uplink, self.newest_stored) {
            // Its timeouts count from when the link has let it through.
            block.offered = now;
            return;
        }
        block.advance_relay(agent, self.secret, self.lateness.timeout());
        if self.newest_stored > frame || (!block.copies.is_empty() && now >= block.offered + STUCK_TIMEOUT) {
            block.overtaken.get_or_insert(now);
        }

        let holders_unless = |is_hopeless: &dyn Fn(NodeId) -> bool| -> Nodes {
            block
                .copies
                .iter()
                .filter(|it| it.is_stored() || !is_hopeless(it.node))
                .map(|it| it.node)
                .collect()
        };
        let (view, possible) = (agent.view(), holders_unless(&|node| is_gone(agent, node)));
        let expected = holders_unless(&|node| agent.peers.is_silent(node));
        let under_way = view.count_copies(&possible);
        let has_spare = under_way < CANDIDATES;
        let home = agent.resolved.home_of(block.label.key).filter(|home| possible.contains(home));
        let usual = self.lateness.timeout().max(home.map_or(Duration::ZERO, |_| HOME_TIMEOUT));
        // A copy that must be moved again is put off for longer. Repair moves one from beyond the candidates. A worker
        // must fetch one that only its spare and the home have, over the very link that made it late.
        let stored = holders_unless(&|_| true);
        let would_be_moved = !has_spare || home.is_some_and(|home| stored.contains(&home));
        let timeout = usual + if would_be_moved { STUCK_TIMEOUT } else { Duration::ZERO };
        let is_late = block.overtaken.is_some_and(|since| now >= since.max(block.offered) + timeout);
        if let Some(home) = home.filter(|_| is_late) {
            self.chooser.home.was_late(now, home, &stored);
        }
        let needs_spare = is_late || (has_spare && view.count_copies(&expected) < 2);
        let wanted = if under_way < 2 { 2 - under_way } else { usize::from(needs_spare) };
        if wanted == 0 || under_way >= MAX_COPIES {
            return;
        }

        // A further copy is of use only if it completes a pair with the copies that we are counting on.
        let unpaired =
            [possible, expected].into_iter().find(|it| view.count_copies(it) < 2).unwrap_or(stored);
        let is_new = |node: NodeId| block.copies.iter().all(|copy| copy.node != node);
        let vacancy = Vacancy {
            key: block.label.key,
            count: wanted,
            partners: &unpaired,
            refusers: &block.refusers,
            may_overflow: under_way < 2 || is_late,
        };
        let chosen = self.chooser.choose(agent, vacancy, is_new);
        let is_pushed = agent.view().run.as_ref().is_some_and(|run| run.dealing == Dealing::Push);
        let Key::Input { source, .. } = block.label.key else { unreachable!("a source writes only input") };
        let is_timed = mix(frame ^ mix(source as u64)).is_multiple_of(TIMED_BLOCKS);
        let relayed = chosen.get(1).copied().filter(|second| {
            self.uplink.is_tight(now)
                && block.found_on.is_empty()
                && crosses_twice(agent, frame, source, &chosen)
                && agent.resolved.runners(frame).contains(second)
        });
        for node in chosen {
            if Some(node) == relayed {
                block.copies.push(Copy::new(node, State::ToRelay, now));
                continue;
            }
            block.copies.push(Copy::new(node, State::Offered, now));
            (block.offered, block.next_look) = (now, now);
            // Only an offer says where to find the copy to compare with.
            let is_new = block.found_on.is_empty();
            let may_use_credit = !is_timed || agent.resolved.home(frame, source) == Some(node);
            if is_new && is_pushed {
                block.send(agent, node, self.secret, State::Sent);
            } else if is_new && may_use_credit && self.credit.spend(node, frame, block.label.len) {
                block.send(agent, node, self.secret, State::SentOnCredit);
            } else {
                block.send_offer(agent, node);
            }
        }
    }
}
