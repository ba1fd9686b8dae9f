//! Gets each block synced on two nodes: the holders that its frame was dealt to, or a spare if one of them is late.
//! The two must be on different hosts, unless the view [waives](crate::view::Separation) that.
//!
//! As a rule a block is written to its home, and then goes to its worker with the home's receipt and the next block's
//! head. The worker's receipt acknowledges it. If the home is late, the block goes with a request to relay it instead.
//! Either way the worker learns of the second copy with no further word from the source. Only a block that takes longer than usual is ever *reviewed*.
//! [`Lanes`] says whether a copy goes unasked, and whether it is late.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use retune_compiler::NodeId;

use super::ballots::Ballots;
use super::block::{Block, Copy, Head, State};
use super::choice::{Chooser, Vacancy, is_gone};
use super::flight::Flight;
use super::lanes::{Lanes, Verdict};
use crate::agent::Agent;
use crate::machine::ms;
use crate::model::block::{Key, Label, Refusal};
use crate::model::content::Content;
use crate::model::heads::HeadRequest;
use crate::model::view::{CANDIDATES, Jury};
use crate::settings::{MAX_OFFERS, TRANSFER_TIMEOUT};
use crate::{Link, Message, Nodes, Secret, SignedReceipt, Time};

/// A block remembers so many of the nodes that have refused it.
const MAX_REFUSERS: usize = 16;
/// However late they all are, no more nodes than this are asked to store a block, since every copy takes room.
const MAX_COPIES: usize = CANDIDATES + 1;
/// No block sets out while both of these are exceeded.
const MAX_BLOCKS: usize = 32;
const MAX_BYTES: usize = 256 << 20;
/// A block is first reviewed after twice the usual time, and then after one of so many parts of its age, but at least
/// this often. Otherwise a source that has fallen behind would spend its time on its backlog's timeouts.
const AGE_PARTS: u32 = 8;
const MAX_REVIEW_INTERVAL: Duration = ms(400);

pub(super) struct Copies {
    secret: Secret,
    pub ballots: Ballots,
    /// Acknowledgements for homes. Nothing is computed from those copies, so they go together at the next tick.
    postponed: Vec<(NodeId, Message)>,
    blocks: BTreeMap<u64, Block>,
    /// The frames of those that have not set out, and the bytes of the others.
    unstarted: BTreeSet<u64>,
    started_bytes: usize,
    bytes: usize,
    /// The frames that have a copy which is [held](State::Held), in order.
    held: VecDeque<u64>,
    /// The frames to review now, and those to review later. Only a time that is its block's `next_review` counts.
    dirty: BTreeSet<u64>,
    reviews: BinaryHeap<Reverse<(Time, u64)>>,
    chooser: Chooser,
    lanes: Lanes,
    flight: Flight,
    /// The frame after the last that has set out.
    next_frame: u64,
}

/// The block with exactly this label, if it still waits.
fn find(blocks: &mut BTreeMap<u64, Block>, label: Label) -> Option<&mut Block> {
    let Key::Input { frame, .. } = label.key else { return None };
    blocks.get_mut(&frame).filter(|block| block.label == label)
}

impl Copies {
    pub fn new(secret: Secret) -> Copies {
        Copies {
            secret,
            ballots: Ballots::default(),
            postponed: Vec::new(),
            blocks: BTreeMap::new(),
            unstarted: BTreeSet::new(),
            started_bytes: 0,
            bytes: 0,
            held: VecDeque::new(),
            dirty: BTreeSet::new(),
            reviews: BinaryHeap::new(),
            chooser: Chooser::default(),
            lanes: Lanes::default(),
            flight: Flight::default(),
            next_frame: 0,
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
        let mut block = Block::new(label, body, found_on, head, self.secret);
        block.next_head = self.remove(frame).and_then(|old| old.next_head);
        self.bytes += label.len;
        self.unstarted.insert(frame);
        self.blocks.insert(frame, block);
    }

    fn remove(&mut self, frame: u64) -> Option<Block> {
        let block = self.blocks.remove(&frame)?;
        self.bytes -= block.label.len;
        if !self.unstarted.remove(&frame) {
            self.started_bytes -= block.label.len;
        }
        for copy in block.copies.iter().filter(|copy| matches!(copy.state, State::Held | State::Offered)) {
            self.lanes.withdraw(copy.node, frame, block.label.len);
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
        let is_storing = self.blocks.len() > self.unstarted.len();
        for (frame, votes) in self.ballots.advance(agent, jury, self.secret, limit, is_storing) {
            self.blocks.entry(frame).and_modify(|block| block.votes = votes);
        }
    }

    pub fn drop_before(&mut self, frame: u64) {
        self.ballots.drop_before(frame);
        self.flight.drop_before(frame);
        while let Some((&first, _)) = self.blocks.first_key_value().filter(|&(&first, _)| first < frame) {
            self.remove(first);
        }
    }

    pub fn granted(&mut self, agent: &mut Agent, node: NodeId, label: Label) {
        if let Some(block) = find(&mut self.blocks, label)
            && let Some(index) = block.index_of(|copy| copy.node == node && copy.state == State::Offered)
        {
            block.send(agent, index, State::Granted);
        }
    }

    pub fn stored(&mut self, agent: &Agent, node: NodeId, label: Label, receipt: SignedReceipt) {
        let Key::Input { frame, .. } = label.key else { return };
        self.lanes.answered(agent.now, node, frame, label.len, true);
        let Some(block) = find(&mut self.blocks, label) else { return };
        let index = block.index_of(|copy| copy.node == node).unwrap_or_else(|| block.add_copy(agent, node));
        let copy = &mut block.copies[index];
        match (copy.is_under_way(), copy.is_local) {
            (true, true) => self.lanes.note_local(agent.now, copy.asked),
            (true, false) => self.lanes.note_crossing(agent.now, copy.asked),
            (false, _) => {}
        }
        (copy.state, copy.is_late, block.no_copy_since) = (State::Stored(receipt), false, None);
        for copy in block.copies.iter_mut().filter(|it| it.state == State::ToRelay && it.via == Some(node)) {
            copy.state = State::Relayed;
        }
        if block.copies.iter().any(|it| it.node != node && it.is_stored()) {
            self.dirty.insert(frame);
        }
    }

    /// `via` has passed a block on. It has the receipt, or else names the node that has refused the block, or to which
    /// it will not send it after all.
    pub fn relayed(
        &mut self,
        agent: &mut Agent,
        via: NodeId,
        label: Label,
        outcome: Result<SignedReceipt, NodeId>,
    ) {
        let Key::Input { frame, .. } = label.key else { return };
        let to = outcome.map_or_else(|node| node, |signed| signed.receipt.holder.node);
        outcome.into_iter().for_each(|receipt| self.stored(agent, to, label, receipt));
        let Some(block) = find(&mut self.blocks, label) else { return };
        let [Some(first), Some(second)] = [via, to].map(|node| block.index_of(|it| it.node == node)) else {
            return;
        };
        match (block.copies[first].state, outcome) {
            (State::Stored(theirs), Ok(relayed)) => {
                block.copies[first].partner = Some(relayed.receipt);
                block.copies[second].partner = Some(theirs.receipt);
            }
            (_, Err(_)) if block.copies[second].is_relay() => {
                self.lanes.answered(agent.now, to, frame, 0, false);
                block.dispatch(agent, &mut self.lanes, second, false)
            }
            _ => {}
        }
    }

    /// A head follows the previous frame's block to its taker, so that it holds up no older input.
    pub fn vouched(&mut self, agent: &mut Agent, label: Label, partner: SignedReceipt) {
        let Key::Input { frame, source } = label.key else { return };
        let request = Some(HeadRequest { len: label.len, crc: label.crc });
        let block = self.blocks.get_mut(&frame).filter(|it| it.label.incarnation == label.incarnation);
        let Some(block) = block.filter(|it| it.head == request && !it.is_vouched) else { return };
        let is_holder = |node| block.copies.iter().any(|copy| copy.node == node);
        let Some(taker) = agent.resolved.head_taker(frame, source).filter(|&it| !is_holder(it)) else {
            return;
        };
        block.is_vouched = true;
        let head = Head { taker, label, body: block.label.head_body(&block.body, label.len).1, partner };
        let is_unsent =
            |copy: &Copy| copy.node == taker && matches!(copy.state, State::Held | State::Offered);
        match self.blocks.get_mut(&(frame - 1)).filter(|previous| previous.copies.iter().any(is_unsent)) {
            Some(previous) => previous.next_head = Some(head),
            None => head.send(agent, self.secret),
        }
    }

    pub fn refused(&mut self, agent: &mut Agent, node: NodeId, label: Label, why: Refusal) {
        let Key::Input { frame, .. } = label.key else { return };
        self.lanes.answered(agent.now, node, frame, label.len, false);
        // An offer can wait at the node for memory or for a newer view, which a block cannot.
        if let Some(block) = find(&mut self.blocks, label)
            && let Some(index) = block.index_of(|copy| copy.node == node && copy.state == State::Unasked)
        {
            return block.dispatch(agent, &mut self.lanes, index, false);
        }
        self.chooser.refused(agent, node, frame, why);
        if let Some(block) = find(&mut self.blocks, label) {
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
        self.lanes.lost(node);
        for (&frame, block) in &mut self.blocks {
            block.copies.retain(|copy| copy.node != node || copy.is_stored());
            self.dirty.insert(frame);
        }
    }

    pub fn fell_silent(&mut self, node: NodeId) {
        self.dirty.extend(self.lanes.unanswered(node).map(|(frame, _)| frame));
    }

    pub fn tick(&mut self, agent: &mut Agent) {
        self.chooser.tick(agent.now);
        self.send_postponed(agent);
        while let Some(&Reverse((due, frame))) = self.reviews.peek().filter(|it| it.0.0 <= agent.now) {
            self.reviews.pop();
            if self.blocks.get_mut(&frame).and_then(|it| it.next_review.take_if(|it| *it == due)).is_some() {
                self.dirty.insert(frame);
            }
        }
    }

    /// Starts what it can of the frames before `limit`, and calls `on_stored` for each block that is now on two nodes.
    ///
    /// The dealer keeps only a little ahead of the blocks that nodes have begun to receive. So it may never get to a frame
    /// that `follows_a_gap`, in which this input has no token, and such a frame goes by the ring if it has not been dealt.
    pub fn advance(
        &mut self,
        agent: &mut Agent,
        limit: u64,
        follows_a_gap: impl Fn(u64) -> bool,
        mut on_stored: impl FnMut(u64, Label),
    ) {
        while let Some(frame) = self.dirty.pop_first() {
            let Some(block) = self.blocks.get_mut(&frame).filter(|_| !self.unstarted.contains(&frame)) else {
                continue;
            };
            match block.receipts(agent) {
                Some(receipts) => {
                    on_stored(frame, block.label);
                    self.flight.land(agent.now, frame);
                    self.acknowledge(agent, frame, receipts);
                }
                None => self.review(agent, frame),
            }
        }
        // A block that is free to go must not be held again, for the head of one that only now sets out.
        self.release_held(agent);
        while let Some(&frame) = self.unstarted.first()
            && frame < limit
            && !self.ballots.is_open(frame)
            && (agent.resolved.is_routable(frame) || follows_a_gap(frame))
            && (self.has_room(frame) || self.oldest().is_some_and(|(oldest, _)| oldest == frame))
        {
            self.unstarted.remove(&frame);
            self.flight.set_out(agent.now, frame);
            self.started_bytes += self.blocks[&frame].label.len;
            self.next_frame = self.next_frame.max(frame + 1);
            self.review(agent, frame);
        }
        self.release_held(agent);
        // The caller may be about to end the process.
        if self.blocks.is_empty() {
            self.send_postponed(agent);
        }
    }

    /// Lets a copy go once it can take along the local receipt, and the next block's head if that is on its way.
    fn release_held(&mut self, agent: &mut Agent) {
        while let Some(&frame) = self.held.front() {
            let is_awaited = |copy: &Copy| copy.is_local && copy.is_under_way();
            let timeout = self.lanes.local_timeout();
            let is_prompt = |copy: &Copy| is_awaited(copy) && agent.now < copy.asked + timeout;
            let mut awaited =
                self.blocks.range(frame..frame + 2).filter(|(at, it)| **at == frame || it.head.is_some());
            if awaited.any(|(_, block)| block.copies.iter().any(is_prompt)) {
                return;
            }
            self.held.pop_front();
            if self.blocks.get(&frame).is_some_and(|block| block.copies.iter().any(is_awaited)) {
                self.review(agent, frame);
            }
            if let Some(block) = self.blocks.get_mut(&frame)
                && let Some(index) = block.index_of(|copy| copy.state == State::Held)
            {
                block.send_unasked(agent, &self.lanes, index);
            }
        }
    }

    /// Shows the receipts to every node that has been asked to store the block, unless it has both already.
    fn acknowledge(&mut self, agent: &mut Agent, frame: u64, receipts: [SignedReceipt; 2]) {
        let block = self.remove(frame).expect("it has receipts");
        let ((_, source), Block { label, copies, is_vouched, next_head, .. }) = (block.place(), block);
        next_head.into_iter().for_each(|head| head.send(agent, self.secret));
        // A node that waits in vain for the head then fetches it.
        if !is_vouched
            && agent.resolved.head_tokens(frame, source).is_some()
            && let Some(taker) = agent.resolved.head_taker(frame, source)
            && copies.iter().all(|copy| copy.node != taker)
        {
            agent.send(Link::Node(taker), Message::Acknowledged { label, receipts });
        }
        let counts = |it| receipts.iter().any(|one| one.receipt == it);
        for &Copy { node, state, partner, .. } in &copies {
            let message = Message::Acknowledged { label, receipts };
            match state {
                State::Stored(own) if counts(own.receipt) && partner.is_some_and(counts) => {}
                State::Stored(_) if agent.resolved.home(frame, source) == Some(node) => {
                    self.postponed.push((node, message))
                }
                _ => agent.send(Link::Node(node), message),
            }
        }
    }

    fn send_postponed(&mut self, agent: &mut Agent) {
        self.postponed.drain(..).for_each(|(node, message)| agent.send(Link::Node(node), message));
    }

    fn has_room(&self, frame: u64) -> bool {
        let started = self.blocks.len() - self.unstarted.len();
        (started < MAX_BLOCKS || (self.started_bytes < MAX_BYTES && started < MAX_OFFERS / 2))
            && (frame < self.next_frame || self.flight.has_room(self.blocks[&frame].label.len))
    }

    /// Gives up on the copies that are late, asks for those that the block lacks, and says when to look again.
    fn review(&mut self, agent: &mut Agent, frame: u64) {
        self.judge_copies(agent, frame);
        self.add_copies(agent, frame);
        let (now, block) =
            (agent.now, self.blocks.get_mut(&frame).expect("only blocks that wait are reviewed"));
        let expected = block.nodes(|copy| copy.is_stored() || !agent.peers.is_silent(copy.node));
        let (age, usual) = (now - block.asked, self.lanes.usual());
        let is_ordinary = expected.len() >= 2 && !block.copies.iter().all(Copy::is_stored);
        let wait = if is_ordinary { (2 * usual).saturating_sub(age) } else { Duration::ZERO };
        let wait = if block.copies.len() < 2 { wait } else { wait.max(age / AGE_PARTS) };
        let due = now + wait.min(MAX_REVIEW_INTERVAL);
        if block.next_review.is_none_or(|planned| due < planned) {
            block.next_review = Some(due);
            self.reviews.push(Reverse((due, frame)));
        }
    }

    /// A node that is only slow is relieved within a budget, since a spare's copy costs more than the wait as a rule.
    fn judge_copies(&mut self, agent: &mut Agent, frame: u64) {
        let block = self.blocks.get_mut(&frame).expect("only blocks that wait are reviewed");
        for index in 0..block.copies.len() {
            let copy @ Copy { node, asked, .. } = block.copies[index];
            let verdict = self.lanes.judge(agent, (!copy.is_relay()).then_some(node), asked);
            // A ping would queue behind the same blocks.
            if !copy.is_under_way() || (verdict == Verdict::Queued && !copy.is_local) {
                continue;
            }
            agent.watch_since(node, asked);
            if copy.is_late || copy.is_crossing(agent, block.label.len) {
                continue;
            }
            let is_home = copy.is_local && agent.resolved.home_of(block.label.key) == Some(node);
            block.copies[index].is_late = match verdict {
                // Later blocks pass a late home over, so this needs no budget.
                _ if is_home => agent.now >= asked + self.lanes.local_timeout(),
                Verdict::Queued | Verdict::OnTime => false,
                Verdict::Overdue => self.lanes.take_hedge(),
                Verdict::Stalled => true,
            };
        }
        block.give_up_relays(agent, &mut self.lanes);
    }

    /// Asks as many more nodes as it takes for two copies to be stored or to be expected.
    fn add_copies(&mut self, agent: &mut Agent, frame: u64) {
        let block = self.blocks.get_mut(&frame).expect("only blocks that wait are reviewed");
        let possible = block.nodes(|it| it.is_stored() || !is_gone(agent, it.node));
        let expected = block.nodes(|it| {
            it.is_stored() || !(it.is_late || agent.peers.is_silent(it.node) || is_gone(agent, it.node))
        });
        let (view, is_late) = (agent.view(), block.copies.iter().any(|copy| copy.is_late));
        let under_way = view.count_copies(&possible);
        // Repair moves a copy from beyond the candidates, so a short silence is not worth one.
        if view.count_copies(&expected) >= 2 || under_way >= if is_late { MAX_COPIES } else { CANDIDATES } {
            return;
        }
        let vacancy = Vacancy {
            key: block.label.key,
            count: if under_way < 2 { 2 - under_way } else { 1 },
            // A further copy is of use only if it completes a pair with the copies that we are counting on.
            partners: if under_way < 2 { &possible } else { &expected },
            refusers: &block.refusers,
            may_overflow: under_way < 2 || is_late,
        };
        let chosen = self
            .chooser
            .choose(agent, &self.lanes, vacancy, |node| block.copies.iter().all(|it| it.node != node));
        let first = block.copies.len();
        chosen.iter().for_each(|&node| _ = block.add_copy(agent, node));
        let holds_one = first == 0 && matches!(block.copies[..], [a, b] if a.is_local != b.is_local);
        for index in first..block.copies.len() {
            let Copy { node, is_local, .. } = block.copies[index];
            match block.should_relay(agent, index) && !self.lanes.has_refused(node) {
                true => block.copies[index].state = State::ToRelay,
                false => block.dispatch(agent, &mut self.lanes, index, holds_one && !is_local),
            }
            self.held.extend((block.copies[index].state == State::Held).then_some(frame));
        }
        block.request_relays(agent);
    }
}
