//! Receiver-driven flow control for answers: nodes offer them, and whoever asked grants them, a part at a time.
//!
//! Sent unasked, large answers would share the link evenly with each other and with input, however urgent each is. So
//! only a window of parts is on its way at any time, and those are granted in the order in which cores run tasks: the
//! oldest live position first. Input never waits for this window, which shrinks while input is behind.
//! It does not shrink for what a runner lacks of its own frames. That is input too, and older than any on offer.
//!
//! Several nodes may offer the same bytes. Each part is then granted to one of them, and to a second only if the first
//! has fallen silent. So work that is done twice still crosses the link once.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use retune_buffer::Buffer;
use retune_compiler::NodeId;
use retune_graph::Position;

use crate::agent::Agent;
use crate::limits::PROGRESS_INTERVAL;
use crate::model::block::CHECKSUM;
use crate::settings::{ANSWER_PART_BYTES, REPLAY_TURN};
use crate::{AnswerOffer, Link, Message, Nodes, Time, Urgency};

/// The bytes that may be on their way, from all senders and from one. One that stalls leaves the rest to the others.
const WINDOW: usize = 8 * ANSWER_PART_BYTES;
const SENDER_WINDOW: usize = 3 * ANSWER_PART_BYTES;
/// The window for what a runner lacks of its own frames, unless input is behind. It competes with younger input.
const OWN_FRAME_WINDOW: usize = 3 * WINDOW;
/// The window while input is behind. It is not shut, since input is freed only once its output has been made.
const YIELDING_WINDOW: usize = ANSWER_PART_BYTES;
/// A shadow is granted nothing while this much is on its way, so a live answer never queues behind much more.
const SHADOW_WINDOW: usize = ANSWER_PART_BYTES;

/// Smaller is granted first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    pub urgency: Urgency,
    pub position: Position,
    /// Whether it gives way while input is behind.
    pub yields: bool,
}

/// A request's id, and the checksum and parts of its answer. One holder may have packed a block that another has not.
type TransferId = (u64, u32, usize, usize);

fn transfer_id(offer: &AnswerOffer) -> TransferId {
    (offer.id, offer.crc, offer.len, offer.parts)
}

fn of_request(id: u64) -> RangeInclusive<TransferId> {
    (id, 0, 0, 0)..=(id, u32::MAX, usize::MAX, usize::MAX)
}

/// No transfer of this urgency comes before this place in the queue.
fn first_of(urgency: Urgency) -> (Rank, TransferId) {
    (Rank { urgency, position: Position(0), yields: false }, TransferId::default())
}

#[derive(Default)]
pub(super) struct Transfers {
    queue: BTreeMap<(Rank, TransferId), Transfer>,
    ranks: BTreeMap<TransferId, Rank>,
    /// The bytes that each node has been granted, and has yet to send.
    owed: BTreeMap<NodeId, usize>,
    grants: u64,
    is_yielding: bool,
    /// Whether anything has happened that may allow another grant.
    has_news: bool,
    next_reassurance: Time,
}

struct Transfer {
    offer: AnswerOffer,
    senders: Nodes,
    /// The parts before this one have been granted at least once.
    next_part: usize,
    /// Those of them that have yet to come, with the nodes that owe each.
    awaited: BTreeMap<usize, Nodes>,
    /// Of the parts that have come.
    checksums: BTreeMap<usize, u32>,
    buffer: Option<Buffer>,
}

/// An answer whose last part has come.
pub(super) struct Assembled {
    pub offer: AnswerOffer,
    pub body: Bytes,
    pub checksum: u32,
}

impl Transfer {
    /// The next part to grant and its sender, which is the one that owes least.
    fn next_grant(&self, agent: &Agent, owed: &BTreeMap<NodeId, usize>) -> Option<(usize, NodeId)> {
        let is_silent = |node| agent.peers.is_silent(node);
        let senders = self.senders.iter().map(|&it| (is_silent(it), owed.get(&it).copied().unwrap_or(0), it));
        let (are_all_silent, _, sender) = senders.min().filter(|&(_, owed, _)| owed < SENDER_WINDOW)?;
        let is_stalled = |owing: &Nodes| owing.iter().all(|&node| is_silent(node) && !are_all_silent);
        let stalled = self.awaited.iter().find(|(_, owing)| is_stalled(owing)).map(|(&part, _)| part);
        let part = stalled.unwrap_or(self.next_part);
        (part < self.offer.parts).then_some((part, sender))
    }

    fn store(&mut self, part: usize, body: Bytes, checksum: u32) -> Option<Assembled> {
        let offer = self.offer;
        if offer.parts == 1 {
            return Some(Assembled { offer, body, checksum });
        }
        self.buffer.get_or_insert_with(|| Buffer::new(offer.len))[offer.part(part)].copy_from_slice(&body);
        self.checksums.insert(part, checksum);
        let body = self.buffer.take_if(|_| self.checksums.len() == offer.parts)?.freeze();
        let checksum = self.checksums.iter().fold(0, |before, (&part, &checksum)| {
            crc_fast::checksum_combine(CHECKSUM, before, checksum.into(), offer.part(part).len() as u64)
        });
        Some(Assembled { offer, body, checksum: checksum as u32 })
    }
}

impl Transfers {
    pub fn offer(&mut self, from: NodeId, offer: AnswerOffer, rank: Rank) {
        let rank = *self.ranks.entry(transfer_id(&offer)).or_insert(rank);
        let transfer = self.queue.entry((rank, transfer_id(&offer))).or_insert_with(|| {
            let (senders, awaited, checksums) = Default::default();
            Transfer { offer, senders, next_part: 0, awaited, checksums, buffer: None }
        });
        if !transfer.senders.contains(&from) {
            transfer.senders.push(from);
        }
        // If it was asked anew, it may have had nothing on offer when our earlier grants reached it.
        let mut regranted = Vec::new();
        for (&part, owing) in transfer.awaited.iter_mut().filter(|(_, owing)| owing.contains(&from)) {
            owing.retain(|node| *node != from);
            regranted.push(offer.part(part).len());
        }
        regranted.into_iter().for_each(|bytes| self.release(&[from], bytes));
        self.has_news = true;
    }

    fn keys(&self, id: u64) -> impl Iterator<Item = (Rank, TransferId)> + '_ {
        self.ranks.range(of_request(id)).map(|(&transfer, &rank)| (rank, transfer))
    }

    /// The nodes that have offered an answer to this request.
    pub fn senders(&self, id: u64) -> impl Iterator<Item = NodeId> + '_ {
        self.keys(id).flat_map(|key| self.queue[&key].senders.iter().copied())
    }

    /// Takes a part, unless it was not granted or has come already.
    pub fn receive(
        &mut self,
        from: NodeId,
        id: u64,
        part: usize,
        body: Bytes,
        checksum: u32,
    ) -> Option<Assembled> {
        let is_awaited = |transfer: &Transfer| {
            transfer.senders.contains(&from)
                && transfer.awaited.contains_key(&part)
                && transfer.offer.part(part).len() == body.len()
        };
        let key = self.keys(id).find(|key| is_awaited(&self.queue[key]))?;
        let owing = self.queue.get_mut(&key)?.awaited.remove(&part)?;
        self.release(&owing, body.len());
        self.queue.get_mut(&key)?.store(part, body, checksum)
    }

    pub fn promote(&mut self, id: u64, urgency: Urgency) {
        for (&transfer_id, rank) in self.ranks.range_mut(of_request(id)) {
            let transfer = self.queue.remove(&(*rank, transfer_id)).expect("it has a rank");
            rank.urgency = urgency;
            self.queue.insert((*rank, transfer_id), transfer);
            self.has_news = true;
        }
    }

    /// The request has been answered or cancelled.
    pub fn close(&mut self, id: u64) {
        for (transfer, rank) in Vec::from_iter(self.ranks.extract_if(of_request(id), |_, _| true)) {
            let Transfer { offer, awaited, .. } =
                self.queue.remove(&(rank, transfer)).expect("it has a rank");
            awaited.iter().for_each(|(&part, owing)| self.release(owing, offer.part(part).len()));
        }
    }

    fn release(&mut self, owing: &[NodeId], bytes: usize) {
        for node in owing {
            let owed = self.owed.get_mut(node).expect("every grant is counted");
            *owed -= bytes;
            if *owed == 0 {
                self.owed.remove(node);
            }
        }
        self.has_news = true;
    }

    /// The parts that have come are kept, since another node may offer the same bytes.
    pub fn lose(&mut self, node: NodeId) {
        for transfer in self.queue.values_mut() {
            transfer.senders.retain(|it| *it != node);
            transfer.awaited.values_mut().for_each(|owing| owing.retain(|it| *it != node));
        }
        self.has_news |= self.owed.remove(&node).is_some();
    }

    pub fn yield_to_input(&mut self, is_input_behind: bool) {
        self.is_yielding = is_input_behind;
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn tick(&mut self, agent: &mut Agent) {
        self.owed.keys().for_each(|&node| agent.watch(node));
        self.has_news = true;
        self.grant(agent);
        // A node hangs up on a client that seems to read nothing, if its answers take memory that others wait for.
        if agent.me.is_none() && agent.now >= self.next_reassurance {
            self.next_reassurance = agent.now + PROGRESS_INTERVAL;
            let senders = self.queue.values().flat_map(|transfer| &transfer.senders);
            for &node in BTreeSet::from_iter(senders) {
                agent.send(Link::Node(node), Message::Receiving);
            }
        }
    }

    /// Fills the window. What silent nodes owe does not count, so that they hold nobody else up.
    pub fn grant(&mut self, agent: &mut Agent) {
        if !std::mem::take(&mut self.has_news) {
            return;
        }
        let moving = self.owed.iter().filter(|&(&node, _)| !agent.peers.is_silent(node));
        let mut in_flight: usize = moving.map(|(_, bytes)| bytes).sum();
        let is_wide = !self.is_yielding && self.ranks.values().any(|rank| !rank.yields);
        while in_flight < if is_wide { OWN_FRAME_WINDOW } else { WINDOW } {
            let must_yield = in_flight >= if self.is_yielding { YIELDING_WINDOW } else { WINDOW };
            let first = if self.grants.is_multiple_of(REPLAY_TURN) { Urgency::Replay } else { Urgency::Live };
            let preferred =
                self.queue.range(first_of(first)..).take_while(|((rank, _), _)| rank.urgency == first);
            let mut in_turn = preferred
                .chain(self.queue.iter().filter(|((rank, _), _)| rank.urgency != first))
                .filter(|((rank, _), _)| !(must_yield && rank.yields))
                .filter(|((rank, _), _)| rank.urgency != Urgency::Shadow || in_flight < SHADOW_WINDOW);
            let next = in_turn.find_map(|(&key, it)| Some((key, it.next_grant(agent, &self.owed)?)));
            let Some((key, (part, sender))) = next else { return };
            let transfer = self.queue.get_mut(&key).expect("it was just found");
            let bytes = transfer.offer.part(part).len();
            transfer.next_part = transfer.next_part.max(part + 1);
            transfer.awaited.entry(part).or_default().push(sender);
            *self.owed.entry(sender).or_default() += bytes;
            in_flight += if agent.peers.is_silent(sender) { 0 } else { bytes };
            self.grants += 1;
            agent.send(Link::Node(sender), Message::AnswerGrant { id: transfer.offer.id, part });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Net;
    use crate::fixture::build;
    use crate::machine::ms;
    use crate::model::block::checksum;

    fn offer(transfers: &mut Transfers, from: u32, id: u64, parts: usize, urgency: Urgency) {
        let offer = AnswerOffer {
            id,
            len: parts * ANSWER_PART_BYTES,
            parts,
            crc: 0,
            epoch: None,
            ending: Default::default(),
        };
        transfers.offer(NodeId(from), offer, Rank { urgency, position: Position(id), yields: true });
    }

    /// Each as its sender, request and part.
    fn grants(transfers: &mut Transfers, agent: &mut Agent) -> Vec<(u32, u64, usize)> {
        transfers.tick(agent);
        let grants = agent.out.drain(..).filter_map(|sent| match sent {
            Net::Send { link: Link::Node(node), message: Message::AnswerGrant { id, part }, .. } => {
                Some((node.0, id, part))
            }
            _ => None,
        });
        grants.collect()
    }

    #[test]
    fn the_oldest_live_position_goes_first_while_replay_has_turns_and_watchers_get_what_is_left() {
        let (mut transfers, mut agent) = (Transfers::default(), Agent::new(build, 1));
        offer(&mut transfers, 0, 0, 1, Urgency::Watch);
        (1..3).for_each(|id| offer(&mut transfers, 0, id, 1, Urgency::Replay));
        (3..8).rev().for_each(|id| offer(&mut transfers, id as u32, id, 1, Urgency::Live));
        transfers.yield_to_input(true);
        for expected in [1, 3, 4, 5, 2, 6, 7, 0] {
            assert!(matches!(grants(&mut transfers, &mut agent)[..], [(_, id, 0)] if id == expected));
            transfers.close(expected);
        }
        assert!(transfers.owed.is_empty() && transfers.queue.is_empty());
    }

    #[test]
    fn what_a_runner_lacks_of_its_frames_does_not_give_way_to_newer_input() {
        let (mut transfers, mut agent) = (Transfers::default(), Agent::new(build, 1));
        offer(&mut transfers, 0, 0, 3, Urgency::Live);
        let block = AnswerOffer {
            id: 1,
            len: 2 * ANSWER_PART_BYTES,
            parts: 2,
            crc: 0,
            epoch: None,
            ending: Default::default(),
        };
        transfers.offer(
            NodeId(1),
            block,
            Rank { urgency: Urgency::Live, position: Position(1), yields: false },
        );
        transfers.yield_to_input(true);
        assert_eq!(grants(&mut transfers, &mut agent), [(0, 0, 0), (1, 1, 0), (1, 1, 1)]);
    }

    #[test]
    fn senders_that_stall_leave_the_window_once_they_are_silent() {
        let (mut transfers, mut agent) = (Transfers::default(), Agent::new(build, 1));
        (0..4).for_each(|node| offer(&mut transfers, node, node.into(), 10, Urgency::Live));
        assert_eq!(grants(&mut transfers, &mut agent).len(), 8);
        agent.advance(ms(100));
        assert_eq!(grants(&mut transfers, &mut agent), []);
        agent.peers.tick(ms(300), ms(0));
        assert!(grants(&mut transfers, &mut agent).ends_with(&[(3, 3, 0), (3, 3, 1), (3, 3, 2)]));
    }

    #[test]
    fn an_answer_that_two_nodes_offer_crosses_once_even_if_one_is_lost_on_the_way() {
        let (mut transfers, mut agent) = (Transfers::default(), Agent::new(build, 1));
        let value = Bytes::from_iter(0..100);
        let offer = AnswerOffer {
            id: 7,
            len: 100,
            parts: 3,
            crc: checksum(&value),
            epoch: None,
            ending: Default::default(),
        };
        let rank = Rank { urgency: Urgency::Live, position: Position(0), yields: true };
        (0..2).for_each(|node| transfers.offer(NodeId(node), offer, rank));
        assert_eq!(grants(&mut transfers, &mut agent), [(0, 7, 0), (1, 7, 1), (0, 7, 2)]);
        let send = |transfers: &mut Transfers, node, part| {
            let body = value.slice(offer.part(part));
            transfers.receive(NodeId(node), 7, part, body.clone(), checksum(&body))
        };
        assert!(send(&mut transfers, 1, 1).is_none() && send(&mut transfers, 0, 0).is_none());
        transfers.lose(NodeId(0));
        assert_eq!(grants(&mut transfers, &mut agent), [(1, 7, 2)]);
        let assembled = send(&mut transfers, 1, 2).unwrap();
        assert_eq!((assembled.body, assembled.checksum), (value, offer.crc));
    }
}
