//! Carries the copies that repair has decided on, through offers and grants.
//!
//! The blocks of a dead worker's frame lie on all the homes, which all turn to the same replacement. So a copy waits
//! for its receiver's grant as a source's block does, and both ends pace the *calm* ones, which hold up no output.
//! A *move* is a calm copy of a block that has two already, as in a drain. Moves come last, keep no queue on a link,
//! and take a part of it at most.
//! Only a [relay](super::relays) goes unasked, as the source's own copy would have.
//!
//! Output waits for a relay, so it goes first, on the disk and on the link. Repair looks again at any copy that is dropped
//! here, but a source does not, so every relay that is dropped is listed for its source to be told.

use std::collections::BTreeMap;
use std::time::Duration;

use retune_compiler::NodeId;

use super::block_index::BlockIndex;
use super::pace::Pace;
use crate::agent::Agent;
use crate::estimate::SLACK;
use crate::machine::ms;
use crate::model::block::{Holder, Key, Label};
use crate::node::send_budget::SendBudget;
use crate::settings::FETCHES_IN_FLIGHT;
use crate::token_bucket::TokenBucket;
use crate::{Link, Message, Time};

/// An offer waits this long for its grant, and a granted copy for its receipt. Repair then starts afresh.
const COPY_TIMEOUT: Duration = ms(4000);
/// The urgent copies that may be under way to one node, and likewise the calm ones: in bytes, and in number.
const WINDOW_BYTES: usize = 4 << 20;
const WINDOW_COPIES: usize = 256;
/// How many blocks are looked at for one whose window is not full.
const LOOKAHEAD: usize = 64;
/// Only so many moves are under way as are answered in this time, which includes two round trips and a sync.
const MOVE_TIME: Duration = SLACK;
/// All moves to a node together take this part of its link. Their senders cannot know of each other.
const MOVES_SHARE: f64 = 1.0 / 3.0;
/// The rate at which a node sends calm copies, and at which it takes them from all others together.
const BYTES_PER_SECOND: f64 = 150e6;
const BURST: Duration = ms(100);
/// Beyond these the youngest offers are dropped. Their senders repeat them after the timeout.
const MAX_CALM_OFFERS: usize = 4096;

/// The copies that this node is to send.
pub(super) struct CopySender {
    /// Blocks to copy and where to.
    queued: BTreeMap<(Need, Key), NodeId>,
    moves: Pace,
    transfers: BTreeMap<Key, Transfer>,
    bandwidth: TokenBucket,
    dropped_relays: Vec<(Key, NodeId)>,
}

/// Why a block is copied, the most pressing first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    Relay,
    Urgent,
    Calm,
    Move,
}

struct Transfer {
    label: Label,
    to: NodeId,
    need: Need,
    step: Step,
    deadline: Time,
}

#[derive(PartialEq)]
enum Step {
    Offered,
    Granted,
    Sent,
}

fn window_bytes(label: Label) -> usize {
    label.len.max(WINDOW_BYTES / WINDOW_COPIES)
}

impl Default for CopySender {
    fn default() -> CopySender {
        let bandwidth = TokenBucket::new(BYTES_PER_SECOND, BURST);
        let (queued, moves, transfers, dropped_relays) = Default::default();
        CopySender { queued, moves, transfers, bandwidth, dropped_relays }
    }
}

impl CopySender {
    pub fn queue(&mut self, key: Key, to: NodeId, is_calm: bool) {
        self.queued.insert((if is_calm { Need::Calm } else { Need::Urgent }, key), to);
    }

    /// It takes the place of any copy that is under way, since the source has given that up.
    pub fn queue_relay(&mut self, key: Key, to: NodeId) {
        self.transfers.remove(&key);
        self.queued.insert((Need::Relay, key), to);
    }

    pub fn queue_move(&mut self, key: Key, to: NodeId) {
        self.queued.insert((Need::Move, key), to);
    }

    pub fn contains(&self, key: Key) -> bool {
        self.transfers.contains_key(&key)
            || [Need::Relay, Need::Urgent, Need::Calm, Need::Move]
                .iter()
                .any(|&need| self.queued.contains_key(&(need, key)))
    }

    /// `node` has stored or refused a block. That says nothing of a copy to another node, or of a longer block.
    pub fn answered(&mut self, now: Time, node: NodeId, label: Label) {
        let is_answered = |_: &Key, it: &mut Transfer| it.to == node && !it.label.supersedes(&label);
        let answered = self.transfers.extract_if(label.key..=label.key, is_answered).next();
        if answered.is_some_and(|(_, transfer)| transfer.need == Need::Move) {
            self.moves.note_end(now);
        }
    }

    pub fn lost(&mut self, node: NodeId) {
        self.drop_transfers(|transfer| transfer.to == node);
    }

    fn drop_transfers(&mut self, is_meant: impl Fn(&Transfer) -> bool) -> Vec<Transfer> {
        let dropped = Vec::from_iter(self.transfers.extract_if(.., |_, it| is_meant(it)).map(|(_, it)| it));
        dropped.iter().for_each(|it| self.note_dropped(it.need, it.label.key, it.to));
        dropped
    }

    fn note_dropped(&mut self, need: Need, key: Key, to: NodeId) {
        self.dropped_relays.extend((need == Need::Relay).then_some((key, to)));
    }

    /// The relays that will not be made after all, each with where it was to go.
    pub fn take_dropped_relays(&mut self) -> Vec<(Key, NodeId)> {
        std::mem::take(&mut self.dropped_relays)
    }

    pub fn granted(&mut self, agent: &mut Agent, node: NodeId, label: Label) {
        match self.transfers.get_mut(&label.key).filter(|it| (it.label, it.to) == (label, node)) {
            Some(transfer) if transfer.step == Step::Offered => {
                (transfer.step, transfer.deadline) = (Step::Granted, agent.now + COPY_TIMEOUT)
            }
            Some(_) => {}
            None => agent.send(Link::Node(node), Message::WithdrawCopy { label }),
        }
    }

    /// Gives up the overdue copies, and those that are queued behind them, so that they hold up no others.
    /// Repair can be overdue for its own length, so that costs no relay.
    pub fn expire(&mut self, agent: &mut Agent) {
        let now = agent.now;
        let mut late = Vec::new();
        for Transfer { label, to, need, .. } in self.drop_transfers(|it| now >= it.deadline) {
            agent.send(Link::Node(to), Message::WithdrawCopy { label });
            late.extend(Some((need == Need::Relay, to)).filter(|it| !late.contains(it)));
        }
        if !late.is_empty() {
            let behind =
                self.queued.extract_if(.., |&(need, _), to| late.contains(&(need == Need::Relay, *to)));
            Vec::from_iter(behind).into_iter().for_each(|((need, key), to)| self.note_dropped(need, key, to));
        }
    }

    /// Offers as many of the queued copies as the windows allow, if their blocks still `need_repair`.
    pub fn offer(&mut self, agent: &mut Agent, block_index: &BlockIndex, need_repair: impl Fn(Key) -> bool) {
        if self.queued.is_empty() {
            return;
        }
        let mut windows: BTreeMap<(Need, NodeId), usize> = BTreeMap::new();
        for transfer in self.transfers.values() {
            *windows.entry((transfer.need, transfer.to)).or_default() += window_bytes(transfer.label);
        }
        let moving = self.transfers.values().filter(|transfer| transfer.need == Need::Move).count();
        let mut moves_left = (self.moves.items_in(agent.now, MOVE_TIME) + 1).saturating_sub(moving);
        while let Some((&(need, key), &to)) = self
            .queued
            .iter()
            .take(LOOKAHEAD)
            .find(|&(&(need, _), &to)| windows.get(&(need, to)) < Some(&WINDOW_BYTES))
            && let is_calm = need > Need::Urgent
            && (need != Need::Move || moves_left > 0)
            && (!is_calm || self.bandwidth.has_credit(agent.now))
        {
            self.queued.remove(&(need, key));
            let is_due = need_repair(key) && !self.transfers.contains_key(&key);
            let Some(item) = block_index.held.get(&key).map(|held| held.item).filter(|_| is_due) else {
                self.note_dropped(need, key, to);
                continue;
            };
            let (label, deadline) = (item.label, agent.now + COPY_TIMEOUT);
            // Urgent copies exceed the rate, which must not hold up the others afterwards.
            self.bandwidth.forgive_debt(agent.now);
            self.bandwidth.spend(agent.now, label.len);
            *windows.entry((need, to)).or_default() += window_bytes(label);
            moves_left -= usize::from(need == Need::Move);
            let is_unasked = need == Need::Relay && label.len <= WINDOW_BYTES;
            let step = if is_unasked { Step::Granted } else { Step::Offered };
            self.transfers.insert(key, Transfer { label, to, need, step, deadline });
            if !is_unasked {
                agent.send(Link::Node(to), Message::OfferCopy { item, is_calm, is_move: need == Need::Move });
                agent.watch(to);
            }
        }
    }

    /// Sends the copies that have been granted. `unsent` counts those that are still in memory, which on a slow link
    /// outlast their timeout.
    pub fn send(
        &mut self,
        agent: &mut Agent,
        block_index: &mut BlockIndex,
        unsent: &mut SendBudget,
        me: Holder,
    ) {
        self.send_granted(agent, block_index, unsent, me, true);
        self.send_granted(agent, block_index, unsent, me, false);
    }

    /// Sends the relays or the others. A relay that is in memory waits for no read, and the disk is given a few of the
    /// rest at once. Repair has it read one block at a time.
    fn send_granted(
        &mut self,
        agent: &mut Agent,
        block_index: &mut BlockIndex,
        unsent: &mut SendBudget,
        me: Holder,
        are_relays: bool,
    ) {
        let is_due = |it: &Transfer| it.step == Step::Granted && (it.need == Need::Relay) == are_relays;
        let mut reading_bytes = 0;
        for (&key, transfer) in self.transfers.iter_mut().filter(|(_, it)| is_due(it)) {
            let (link, label) = (Link::Node(transfer.to), transfer.label);
            let Some(item) = block_index.held.get(&key).map(|held| held.item).filter(|it| it.label == label)
            else {
                transfer.deadline = agent.now;
                continue;
            };
            if !unsent.has_room(link) || (reading_bytes >= WINDOW_BYTES && !block_index.is_cached(key)) {
                continue;
            }
            let body = match block_index.body(key) {
                Some(body) => body,
                None if are_relays => {
                    reading_bytes += label.len.max(WINDOW_BYTES / FETCHES_IN_FLIGHT);
                    continue;
                }
                None => return,
            };
            transfer.step = Step::Sent;
            agent.send_with(link, Message::Put(item), unsent.charge(link, body));
            // The receiver would otherwise count its copy as the only one, until it hears from us again.
            if item.replicated == label.len {
                agent.send(link, Message::Replicated { label, holders: [me, me] });
            }
        }
    }
}

/// Offers of calm copies that wait for their turn to join the grant queue. That queue serves the oldest frame first,
/// so the repair of a backlog would otherwise shut out all new input.
pub(super) struct CalmOffers {
    /// First by whether each is a move.
    waiting: BTreeMap<(bool, Key, Link), Label>,
    bandwidth: TokenBucket,
    /// Counts the microseconds of the link that moves take.
    moves: TokenBucket,
}

impl Default for CalmOffers {
    fn default() -> CalmOffers {
        let [bandwidth, moves] =
            [BYTES_PER_SECOND, 1e6 * MOVES_SHARE].map(|rate| TokenBucket::new(rate, BURST));
        CalmOffers { waiting: BTreeMap::new(), bandwidth, moves }
    }
}

impl CalmOffers {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn add(&mut self, from: Link, label: Label, is_move: bool) {
        self.withdraw(from, label.key);
        self.waiting.insert((is_move, label.key, from), label);
        if self.waiting.len() > MAX_CALM_OFFERS {
            self.waiting.pop_last();
        }
    }

    pub fn withdraw(&mut self, from: Link, key: Key) {
        for is_move in [false, true] {
            self.waiting.remove(&(is_move, key, from));
        }
    }

    pub fn lost(&mut self, link: Link) {
        self.waiting.retain(|&(.., from), _| from != link);
    }

    /// The next offer, if the rates allow another. `link_rate` is in bytes a second, once it has been measured.
    pub fn take(&mut self, now: Time, link_rate: Option<f64>) -> Option<(Link, Label)> {
        let next = self.waiting.first_entry().filter(|_| self.bandwidth.has_credit(now));
        let ((is_move, _, from), label) =
            next.filter(|it| !it.key().0 || self.moves.has_credit(now))?.remove_entry();
        if let Some(rate) = link_rate.filter(|_| is_move) {
            self.moves.spend(now, (1e6 * label.len as f64 / rate) as usize);
        }
        self.bandwidth.spend(now, label.len);
        Some((from, label))
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::model::block::Item;
    use crate::model::view::RunId;
    use crate::node::Effect;
    use crate::{Incarnation, Net, ViewVersion, fixture};

    fn label(frame: u64, source: usize, bytes: &[u8]) -> Label {
        Label::new(RunId(1), Key::Input { frame, source }, Incarnation(1), bytes)
    }

    #[test]
    fn copies_that_a_node_grants_but_does_not_read_take_little_memory_and_hold_up_no_others() {
        let (mut agent, mut unsent) = (Agent::new(fixture::build, 0), SendBudget::new(128 << 20));
        let (mut sender, mut block_index) = (CopySender::default(), BlockIndex::default());
        agent.resolved.view = fixture::view();
        let (bytes, me) = (Bytes::from(vec![7; 1 << 20]), Holder { node: NodeId(0), since: ViewVersion(1) });
        let labels = Vec::from_iter((0..100).map(|frame| label(frame, 0, &bytes)));
        for &label in &labels {
            block_index.put(Item { label, replicated: 0 }, bytes.clone(), None).unwrap();
            block_index.written(label, true, ViewVersion(1));
        }
        // Returns the megabytes that the node has been sent so far.
        let mut copy = |now, labels: &[Label], to, grants: usize| {
            agent.now = now;
            sender.expire(&mut agent);
            labels.iter().for_each(|label| sender.queue(label.key, NodeId(to), false));
            sender.offer(&mut agent, &block_index, |_| true);
            labels.iter().take(grants).for_each(|&label| sender.granted(&mut agent, NodeId(to), label));
            sender.send(&mut agent, &mut block_index, &mut unsent, me);
            let sent = agent.out.iter().filter_map(|net| match net {
                Net::Send { link, body, .. } if *link == Link::Node(NodeId(to)) => Some(body.len()),
                _ => None,
            });
            sent.sum::<usize>() >> 20
        };
        assert_eq!(copy(Time::ZERO, &labels[..40], 1, 0), 0);
        assert_eq!(copy(Time::ZERO, &labels[..40], 1, 40), 4);
        assert_eq!(copy(Time::ZERO, &labels[98..99], 2, 1), 1);
        assert_eq!(copy(COPY_TIMEOUT, &labels[..98], 1, 98), 5);
        assert_eq!(copy(2 * COPY_TIMEOUT, &labels[99..], 2, 1), 2);
    }

    /// A sender with ten blocks, of which only the last is in memory.
    struct Holding(CopySender, Agent, BlockIndex);

    impl Holding {
        fn new() -> Holding {
            let (mut agent, mut block_index) = (Agent::new(fixture::build, 0), BlockIndex::default());
            agent.resolved.view = fixture::view();
            for label in (0..10).map(block) {
                block_index.put(Item { label, replicated: 0 }, "samples!".into(), None).unwrap();
                block_index.written(label, true, ViewVersion(1));
            }
            block_index.uncache_frames(0..9);
            Holding(CopySender::default(), agent, block_index)
        }

        /// Every offer is granted. Returns the blocks that have been sent.
        fn send(&mut self) -> Vec<Label> {
            let Holding(sender, agent, block_index) = self;
            sender.offer(agent, block_index, |_| true);
            (0..10).for_each(|frame| sender.granted(agent, NodeId(1), block(frame)));
            let me = Holder { node: NodeId(0), since: ViewVersion(1) };
            sender.send(agent, block_index, &mut SendBudget::new(128 << 20), me);
            let sent = agent.out.drain(..).filter_map(|net| match net {
                Net::Send { message: Message::Put(item), .. } => Some(item.label),
                _ => None,
            });
            sent.collect()
        }
    }

    fn block(frame: u64) -> Label {
        label(frame, 0, b"samples!")
    }

    #[test]
    fn a_relay_waits_for_no_read_of_an_older_block() {
        let mut it = Holding::new();
        (0..3).for_each(|frame| it.0.queue(block(frame).key, NodeId(1), true));
        (3..10).for_each(|frame| it.0.queue_relay(block(frame).key, NodeId(1)));
        assert_eq!(it.send(), [block(9)]);
        let reads = it.2.out.iter().filter_map(|it| if let Effect::Read(it) = it { Some(*it) } else { None });
        assert_eq!(Vec::from_iter(reads), [3, 4, 5, 6, 0].map(block));
    }

    #[test]
    fn every_relay_that_is_dropped_is_listed_and_overdue_repair_drops_none() {
        let (mut it, relay) = (Holding::new(), |frame| (block(frame).key, NodeId(1)));
        it.0.queue(block(0).key, NodeId(1), true);
        it.send();
        it.0.queue_relay(block(1).key, NodeId(1));
        it.1.now = COPY_TIMEOUT;
        it.0.expire(&mut it.1);
        assert!(it.0.contains(block(1).key) && it.0.take_dropped_relays().is_empty());

        it.send();
        it.0.queue_relay(block(2).key, NodeId(1));
        it.1.now = 2 * COPY_TIMEOUT;
        it.0.expire(&mut it.1);
        it.0.queue_relay(block(3).key, NodeId(1));
        it.send();
        it.0.lost(NodeId(1));
        it.0.queue_relay(block(10).key, NodeId(1));
        it.send();
        assert_eq!(it.0.take_dropped_relays(), [1, 2, 3, 10].map(relay));
    }

    #[test]
    fn a_crowd_of_homes_sends_calm_copies_no_faster_than_one_would() {
        let mut offers = CalmOffers::default();
        for home in 0..1000 {
            offers.add(Link::Caller(home as u64), Label { len: 1_000_000, ..label(0, home, &[]) }, false);
        }
        let taken = (0..100).map(|tick| std::iter::from_fn(|| offers.take(ms(10 * tick), None)).count());
        assert!((140..=170).contains(&taken.sum::<usize>()));
    }

    #[test]
    fn moves_take_a_third_of_a_slow_link_and_hold_up_no_repair() {
        let mut offers = CalmOffers::default();
        for home in 0..20 {
            offers.add(Link::Caller(home as u64), Label { len: 300_000, ..label(0, home, &[]) }, home < 15);
        }
        let mut taken = |now| std::iter::from_fn(|| offers.take(ms(now), Some(1e6))).count();
        assert_eq!([0, 700, 1000, 1600, 1900].map(&mut taken), [6, 0, 1, 0, 1]);
    }
}
