//! Gets each block synced on two nodes: its first two candidates, or the next if one is slow.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use retune_compiler::NodeId;
use smallvec::SmallVec;

use crate::block::{Holder, Item, Label, Receipt};
use crate::machine::ms;
use crate::report::PutUsage;
use crate::uplink::Uplink;
use crate::{Link, Message, Nodes, Time};

/// A receipt is late after this, plus a multiple of what is usual. So overload does not breed third copies.
const LEAST_PATIENCE: Duration = ms(200);
/// Only a node that has been silent for this long is replaced from beyond the candidates.
const GONE: Duration = ms(700);
const AFTER_REFUSAL: Duration = ms(250);
/// What one node may have of ours without a receipt, if that is more than [`LEAST_BLOCKS`].
const NODE_BYTES: usize = 16 << 20;
const LEAST_BLOCKS: usize = 3;
/// The oldest blocks are the ones that output waits for, and looking no further keeps a backlog cheap.
const MOST_WAITING: usize = 64;

#[derive(Default)]
pub(super) struct Copies {
    blocks: BTreeMap<u64, Block>,
    nodes: BTreeMap<NodeId, Load>,
    usual: Duration,
    pub bytes: usize,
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

#[derive(Default)]
struct Load {
    /// With the time that each was sent. They count until the node answers, even if others answered first.
    pending: BTreeMap<Label, Time>,
    shunned_until: Time,
}

impl Load {
    fn is_late(&self, now: Time, patience: Duration) -> bool {
        self.pending.values().any(|&sent| now >= sent + patience)
    }

    fn is_full(&self) -> bool {
        self.pending.len() >= LEAST_BLOCKS
            && self.pending.keys().map(|label| label.len).sum::<usize>() >= NODE_BYTES
    }
}

impl Copies {
    /// Replaces any shorter block of the frame.
    pub fn add(&mut self, frame: u64, label: Label, bytes: Bytes) {
        self.remove(frame);
        self.bytes += label.len;
        self.blocks.insert(frame, Block { label, bytes, sent: Nodes::new(), receipts: SmallVec::new() });
    }

    fn remove(&mut self, frame: u64) -> Option<Block> {
        self.blocks.remove(&frame).inspect(|block| self.bytes -= block.label.len)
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
        self.usage.entry(node).or_insert(PutUsage {
            node,
            blocks: 0,
            bytes: 0,
            elapsed: Duration::ZERO,
            diverted: 0,
        })
    }

    pub fn take_usage(&mut self) -> Vec<PutUsage> {
        std::mem::take(&mut self.usage).into_values().collect()
    }

    pub fn stored(&mut self, now: Time, node: NodeId, frame: u64, label: Label, receipt: Receipt) {
        let pending = &mut self.nodes.entry(node).or_default().pending;
        let sent = pending.remove(&label);
        pending.retain(|other, _| other.key != label.key || !label.supersedes(other));
        if let Some(sent) = sent {
            // One long pause must not teach us to be patient with the next.
            self.usual = (self.usual * 15 + (now - sent).min(self.patience() * 2)) / 16;
            let usage = self.usage(node);
            (usage.blocks, usage.bytes) = (usage.blocks + 1, usage.bytes + label.len as u64);
            usage.elapsed += now - sent;
        }
        if let Some(block) = self.blocks.get_mut(&frame).filter(|block| block.label == label) {
            block.receipts.retain(|old| old.holder.node != node);
            block.receipts.push(receipt);
        }
    }

    pub fn refused(&mut self, now: Time, node: NodeId, label: Label) {
        let load = self.nodes.entry(node).or_default();
        load.pending.remove(&label);
        load.shunned_until = now + AFTER_REFUSAL;
    }

    pub fn lost(&mut self, node: NodeId) {
        self.nodes.remove(&node);
    }

    fn patience(&self) -> Duration {
        LEAST_PATIENCE + self.usual * 3
    }

    pub fn watch(&self, up: &mut Uplink) {
        let late = self.nodes.iter().filter(|(_, load)| load.is_late(up.now, LEAST_PATIENCE));
        late.map(|(&node, _)| node).collect::<Vec<_>>().into_iter().for_each(|node| up.watch(node));
    }

    /// Sends what can be sent of the frames before `limit`, and returns the blocks that are now on two nodes.
    pub fn advance(&mut self, up: &mut Uplink, limit: u64) -> Vec<(u64, Label)> {
        let (mut settled, mut waiting, mut next) = (Vec::new(), 0, 0);
        while let Some((&frame, block)) =
            self.blocks.range_mut(next..).next().filter(|&(&frame, _)| frame < limit)
        {
            next = frame + 1;
            let roster = up.view().roster.clone();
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
        settled
    }

    /// Returns whether the block is on its way to enough nodes.
    fn send(&mut self, up: &mut Uplink, frame: u64) -> bool {
        let (now, patience, block) = (up.now, self.patience(), &self.blocks[&frame]);
        let idle = Load::default();
        let load = |node| self.nodes.get(&node).unwrap_or(&idle);
        let has = |node| block.receipts.iter().any(|receipt| receipt.holder.node == node);
        let is_pending = |node| load(node).pending.contains_key(&block.label);
        let is_gone = |node| {
            !up.view().roster.is_alive(node)
                || up.peers.is_lost(node)
                || up.peers.silent_for(now, node) > GONE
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
        let (tried, passed_over): (Nodes, Nodes) =
            (usable.iter().take(2).copied().filter(|&node| !is_timely(node)))
                .partition(|&node| is_on_trial(node));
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
        chosen.extend(tried.into_iter().find(is_free));
        let sending: Nodes = chosen.iter().copied().filter(|&node| !load(node).is_full()).collect();

        let block = self.blocks.get_mut(&frame).expect("it was just seen");
        for &node in &sending {
            self.nodes.entry(node).or_default().pending.insert(block.label, now);
            block.sent.retain(|other| *other != node);
            block.sent.push(node);
            up.send_with(
                Link::Node(node),
                Message::Put(Item { label: block.label, settled: 0 }),
                block.bytes.clone(),
            );
        }
        if !sending.is_empty() {
            self.next_frame = self.next_frame.max(frame + 1);
            passed_over.into_iter().for_each(|node| self.usage(node).diverted += 1);
        }
        sending.len() == chosen.len()
    }
}
