//! Gets each block synced on two nodes: its first two candidates, or the next if one is slow.
//!
//! A block's first sending may go to one holder only, which forwards it. Any later one goes straight to its node.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use retune_compiler::NodeId;
use smallvec::SmallVec;

use super::load::{Load, Pending, Way};
use super::strain::Strain;
use crate::block::{Holder, Item, Key, Label, Receipt};
use crate::machine::ms;
use crate::report::PutUsage;
use crate::uplink::Uplink;
use crate::view::Forwarding;
use crate::{Link, Message, Nodes, Time};

/// A receipt is late after this, plus a multiple of what is usual. So overload does not breed third copies.
const LEAST_PATIENCE: Duration = ms(200);
/// Only a node that has been silent for this long, plus the same multiple, is replaced from beyond the candidates.
const GONE: Duration = ms(700);
const AFTER_REFUSAL: Duration = ms(250);
/// The oldest blocks are the ones that output waits for, and looking no further keeps a backlog cheap.
const MOST_WAITING: usize = 64;
/// No block is begun while more than both of these are under way. Hundreds of nodes would together take seconds of a
/// full link, and then all look dead, as pings wait in the same queue.
const MOST_BLOCKS: usize = 32;
const MOST_BYTES: usize = 256 << 20;
/// Hundreds of blocks may be under way, too many to look at for each receipt. A tick is never skipped.
const REVIEW_EVERY: Duration = ms(10);

#[derive(Default)]
pub(super) struct Copies {
    blocks: BTreeMap<u64, Block>,
    nodes: BTreeMap<NodeId, Load>,
    usual: Duration,
    strain: Strain,
    /// The frames that are new or have a new receipt, and when all are next looked at.
    stirred: BTreeSet<u64>,
    next_review: Time,
    pub bytes: usize,
    /// Those that have been sent somewhere: how many, and their bytes.
    begun: (usize, usize),
    pub next_frame: u64,
    usage: BTreeMap<NodeId, PutUsage>,
}

struct Block {
    label: Label,
    bytes: Bytes,
    /// Everyone that it went to.
    sent: Nodes,
    receipts: SmallVec<[Receipt; 3]>,
}

impl Copies {
    /// Replaces any shorter block of the frame.
    pub fn block_count(&self) -> usize {
        self.blocks.len()
    }

    pub fn add(&mut self, frame: u64, label: Label, bytes: Bytes) {
        self.remove(frame);
        self.bytes += label.len;
        self.stirred.insert(frame);
        self.blocks.insert(frame, Block { label, bytes, sent: Nodes::new(), receipts: SmallVec::new() });
    }

    fn remove(&mut self, frame: u64) -> Option<Block> {
        let block = self.blocks.remove(&frame)?;
        self.bytes -= block.label.len;
        if !block.sent.is_empty() {
            self.begun = (self.begun.0 - 1, self.begun.1 - block.label.len);
        }
        Some(block)
    }

    pub fn label(&self, frame: u64) -> Option<Label> {
        self.blocks.get(&frame).map(|block| block.label)
    }

    pub fn drop_before(&mut self, frame: u64) {
        while let Some((&first, _)) = self.blocks.first_key_value().filter(|&(&first, _)| first < frame) {
            self.remove(first);
        }
    }

    fn usage(&mut self, node: NodeId) -> &mut PutUsage {
        self.usage.entry(node).or_insert(PutUsage { node, blocks: 0, elapsed: Duration::ZERO, diverted: 0 })
    }

    pub fn take_usage(&mut self) -> Vec<PutUsage> {
        std::mem::take(&mut self.usage).into_values().collect()
    }

    pub fn stored(&mut self, now: Time, node: NodeId, label: Label, receipt: Receipt) {
        let pending = &mut self.nodes.entry(node).or_default().pending;
        let sent = pending.remove(&label);
        pending.retain(|other, _| other.key != label.key || !label.supersedes(other));
        if let Some(Pending { since, way: Way::Direct }) = sent {
            // One long pause must not teach us to be patient with the next.
            self.usual = (self.usual * 15 + (now - since).min(self.patience() * 2)) / 16;
            self.strain.receipt(now, now - since);
            let usage = self.usage(node);
            usage.blocks += 1;
            usage.elapsed += now - since;
        }
        for other in self.count(node, label, receipt) {
            let pending = self.nodes.get_mut(&other).and_then(|load| load.pending.get_mut(&label));
            if let Some(pending) = pending.filter(|it| it.way == Way::Behind(node)) {
                *pending = Pending { since: now, way: Way::Through(node) };
            }
        }
    }

    /// Its time is not noted, since that could be either node's. Without a receipt, `to` will be sent its own copy.
    pub fn forwarded(&mut self, by: NodeId, to: NodeId, label: Label, receipt: Option<Receipt>) {
        let pending = &mut self.nodes.entry(to).or_default().pending;
        if pending.get(&label).is_some_and(|it| it.forwarder() == Some(by)) {
            pending.remove(&label);
        }
        match receipt.filter(|receipt| receipt.holder.node == to) {
            Some(receipt) => drop(self.count(to, label, receipt)),
            None => self.next_review = Time::ZERO,
        }
    }

    /// Returns everyone that the block went to, if it still waits.
    fn count(&mut self, node: NodeId, label: Label, receipt: Receipt) -> Nodes {
        let Key::Input { frame, .. } = label.key else { return Nodes::new() };
        let Some(block) = self.blocks.get_mut(&frame).filter(|block| block.label == label) else {
            return Nodes::new();
        };
        block.receipts.retain(|old| old.holder.node != node);
        block.receipts.push(receipt);
        self.stirred.insert(frame);
        block.sent.clone()
    }

    pub fn refused(&mut self, now: Time, node: NodeId, label: Label) {
        let load = self.nodes.entry(node).or_default();
        load.pending.remove(&label);
        load.shunned_until = now + AFTER_REFUSAL;
        self.next_review = Time::ZERO;
    }

    pub fn lost(&mut self, node: NodeId) {
        self.nodes.remove(&node);
        self.nodes.values_mut().for_each(|load| load.pending.retain(|_, it| it.forwarder() != Some(node)));
        self.next_review = Time::ZERO;
    }

    fn patience(&self) -> Duration {
        LEAST_PATIENCE + self.usual * 3
    }

    /// Also stops relying on forwarders that are late. A node that answers us is not blamed for long for one of those.
    pub fn watch(&mut self, up: &mut Uplink) {
        let (now, patience) = (up.now, self.patience());
        for (&node, load) in self.nodes.iter_mut().filter(|(_, load)| !load.pending.is_empty()) {
            load.pending.retain(|_, it| match it.way {
                Way::Direct => true,
                Way::Behind(by) => now < it.since + patience && up.peers.silent_for(now, by) <= GONE,
                Way::Through(_) => now < it.since + patience * 2 || up.peers.is_silent(node),
            });
            if load.is_late(now, LEAST_PATIENCE) {
                up.watch(node);
            }
        }
    }

    /// Sends what can be sent of the frames before `limit`, and returns the blocks that are now on two nodes.
    pub fn advance(&mut self, up: &mut Uplink, limit: u64) -> Vec<(u64, Label)> {
        let mut frames =
            Vec::from_iter(std::mem::take(&mut self.stirred).into_iter().filter(|&frame| frame < limit));
        if up.now >= self.next_review {
            self.next_review = up.now + REVIEW_EVERY;
            frames = self.blocks.range(..limit).map(|(&frame, _)| frame).collect();
        }
        let (roster, mut settled, mut waiting) = (up.view().roster.clone(), Vec::new(), 0);
        for frame in frames {
            let Some(block) = self.blocks.get_mut(&frame) else { continue };
            block
                .receipts
                .retain(|receipt| receipt.roster > roster.changed || roster.vouches_for(receipt.holder));
            let mut holders: SmallVec<[Holder; 3]> = SmallVec::new();
            for receipt in &block.receipts {
                match receipt.roster <= roster.changed {
                    true => holders.push(receipt.holder),
                    false => up.need_view(Link::Node(receipt.holder.node), receipt.roster),
                }
            }
            if let [first, second, ..] = holders[..] {
                let Block { label, sent, .. } = self.remove(frame).expect("it was just seen");
                for node in sent {
                    up.send(Link::Node(node), Message::Settled { label, holders: [first, second] });
                }
                settled.push((frame, label));
            } else if waiting < MOST_WAITING && !self.send(up, frame) {
                waiting += 1;
            }
        }
        // Any receipt may make room for those that wait, and the oldest must have it.
        if waiting > 0 || self.blocks.range(limit..).next().is_some() {
            self.next_review = Time::ZERO;
        }
        settled
    }

    /// Returns whether the block is on its way to enough nodes.
    fn send(&mut self, up: &mut Uplink, frame: u64) -> bool {
        let (now, patience, block) = (up.now, self.patience(), &self.blocks[&frame]);
        if block.sent.is_empty() && self.begun.0 >= MOST_BLOCKS && self.begun.1 >= MOST_BYTES {
            return false;
        }
        let idle = Load::default();
        let load = |node| self.nodes.get(&node).unwrap_or(&idle);
        let has = |node| block.receipts.iter().any(|receipt| receipt.holder.node == node);
        let is_pending = |node| load(node).pending.contains_key(&block.label);
        let is_gone = |node| {
            !up.view().roster.is_alive(node)
                || up.peers.is_lost(node)
                || up.peers.silent_for(now, node) > GONE + self.usual * 3
        };
        let is_on_trial = |node| up.view().placements.is_on_trial(node, frame);
        let is_timely = |node| !is_gone(node) && !load(node).is_late(now, patience) && !is_on_trial(node);
        let in_hand =
            block.sent.iter().filter(|&&node| has(node) || (is_pending(node) && is_timely(node))).count();
        if in_hand >= 2 {
            return true;
        }

        let is_usable = |node| has(node) || !(is_gone(node) || now < load(node).shunned_until);
        let mut usable: Nodes =
            up.outlook.candidates(frame).into_iter().filter(|&node| is_usable(node)).collect();
        let mut others = up.view().placements.order(&up.view().roster, frame);
        while usable.len() < 2
            && let Some(node) = others.find(|&node| is_usable(node) && !usable.contains(&node))
        {
            usable.push(node);
        }
        drop(others);
        let tried = usable.iter().copied().find(|&node| is_on_trial(node));
        let passed_over: Nodes =
            usable.iter().take(2).copied().filter(|&node| !is_timely(node) && !is_on_trial(node)).collect();
        let under_way =
            block.sent.iter().filter(|&&node| has(node) || (is_pending(node) && !is_gone(node))).count();
        usable.retain(|node| !has(*node) && !is_pending(*node));
        usable.sort_by_key(|&node| !is_timely(node));
        // A late node is still better than none. A full one is waited for, which is what slows a source down.
        let chosen = usable
            .iter()
            .take(2 - in_hand)
            .enumerate()
            .filter(|&(i, &node)| is_timely(node) || under_way + i < 2);
        let mut chosen: Nodes = chosen.map(|(_, &node)| node).collect();
        let is_free =
            |node: &NodeId| block.sent.is_empty() && load(*node).pending.is_empty() && !chosen.contains(node);
        chosen.extend(tried.filter(is_free));
        let sending: Nodes = chosen.iter().copied().filter(|&node| !load(node).is_full()).collect();

        let policy = up.view().run.as_ref().map_or(Forwarding::Never, |run| run.forwarding);
        let may_forward = block.sent.is_empty() && self.strain.forwards(policy, frame);
        let pair =
            sending.first_chunk().filter(|pair| may_forward && pair.iter().all(|&node| is_timely(node)));

        let Block { label, bytes, sent, .. } = self.blocks.get_mut(&frame).expect("it was just seen");
        if sent.is_empty() && !sending.is_empty() {
            self.begun = (self.begun.0 + 1, self.begun.1 + label.len);
        }
        for &node in &sending {
            let (way, message) = match pair {
                Some(&[first, to]) if node == first => {
                    (Way::Direct, Some(Message::Forward { label: *label, to }))
                }
                Some(&[first, to]) if node == to => (Way::Behind(first), None),
                _ => (Way::Direct, Some(Message::Put(Item { label: *label, settled: 0 }))),
            };
            self.nodes.entry(node).or_default().pending.insert(*label, Pending { since: now, way });
            sent.retain(|other| *other != node);
            sent.push(node);
            message.into_iter().for_each(|message| up.send_with(Link::Node(node), message, bytes.clone()));
        }
        if !sending.is_empty() {
            self.next_frame = self.next_frame.max(frame + 1);
            passed_over.into_iter().for_each(|node| self.usage(node).diverted += 1);
        }
        sending.len() == chosen.len()
    }
}
