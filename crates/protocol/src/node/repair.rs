//! Keeps every input block on two of its frame's candidates.
//!
//! This one loop restores copies after a loss, finds out what is settled after a restart or a source's death,
//! hands over blocks that were placed by an old view, and empties a draining node.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use retune_buffer::PAGE;
use retune_compiler::NodeId;

use super::holdings::{Held, Holdings, keys};
use crate::block::{Holder, Item, Key, Label, Receipt, SourceId};
use crate::machine::ms;
use crate::settings::{MAX_ITEMS_PER_TICK, RETRY_INTERVAL};
use crate::uplink::Uplink;
use crate::{Link, Message, Nodes, Time};

/// How long a new block's source has to say that it is settled.
const SETTLE_TIMEOUT: Duration = ms(1500);
/// And how long while its frame is not yet acknowledged. The second copy is then probably in a queue already.
const BUSY_SETTLE_TIMEOUT: Duration = ms(8000);
/// Most blocks that lose a partner are consumed within this time, and copying them would only add load.
const REPAIR_DELAY: Duration = ms(700);
const COMPARE_DELAY: Duration = ms(60);
const COPY_TIMEOUT: Duration = ms(4000);
/// A node that has refused a copy is probably full, so others are tried for this long.
const REFUSAL_TIMEOUT: Duration = ms(3000);
const COPY_BYTES: usize = 24 << 20;
/// For blocks that can be computed from as they are.
const BYTES_PER_SECOND: f64 = 150e6;

#[derive(Default)]
pub(super) struct Repair {
    worries: BTreeMap<Key, Worry>,
    due: BTreeSet<(Time, Key)>,
    /// Blocks to copy and where to, those that hold up output first.
    to_copy: BTreeMap<(bool, Key), NodeId>,
    copying: BTreeMap<Label, (NodeId, Time)>,
    shunned_until: BTreeMap<NodeId, Time>,
    next_copy: Time,
    repaired: u64,
}

struct Worry {
    due: Time,
    /// Until then it is left to its source, unless its frame has been acknowledged.
    awaited_until: Time,
    /// The candidates that said they lack it, since it was last compared.
    lacking: Nodes,
}

fn frame(key: Key) -> Option<u64> {
    if let Key::Input { frame, .. } = key { Some(frame) } else { None }
}

fn is_safe(up: &Uplink, held: &Held, candidates: &[NodeId]) -> bool {
    held.live_partner(up).is_some_and(|partner| candidates.contains(&partner))
}

/// Whether nobody can compute from the block until it is repaired.
fn is_urgent(up: &Uplink, held: &Held, candidates: &[NodeId]) -> bool {
    held.item.settled < held.item.label.len || !up.me.is_some_and(|me| candidates.contains(&me))
}

impl Repair {
    pub fn is_idle(&self) -> bool {
        self.worries.is_empty()
    }

    pub fn worry(&mut self, key: Key, due: Time) {
        if frame(key).is_some() {
            self.forget(key);
            self.due.insert((due, key));
            self.worries.insert(key, Worry { due, awaited_until: Time::ZERO, lacking: Nodes::new() });
        }
    }

    /// A new block is its source's to settle, for a while.
    pub fn expect(&mut self, now: Time, key: Key) {
        self.await_source(key, now + SETTLE_TIMEOUT, now + BUSY_SETTLE_TIMEOUT);
    }

    /// The source has been replaced, so it will never say which of its blocks are settled. Its successor may need to
    /// read them before any more input can be acknowledged.
    pub fn stop_awaiting(&mut self, now: Time, source: SourceId) {
        let is_theirs = |key: &Key| matches!(*key, Key::Input { source: theirs, .. } if theirs == source);
        let awaited = self.worries.iter().filter(|(key, worry)| is_theirs(key) && worry.awaited_until > now);
        for key in awaited.map(|(&key, _)| key).collect::<Vec<_>>() {
            self.worry(key, now);
        }
    }

    fn await_source(&mut self, key: Key, due: Time, until: Time) {
        self.worry(key, due);
        self.worries.entry(key).and_modify(|worry| worry.awaited_until = until);
    }

    pub fn forget(&mut self, key: Key) {
        if let Some(worry) = self.worries.remove(&key) {
            self.due.remove(&(worry.due, key));
        }
    }

    /// Looks at the blocks of these frames again, because their candidates may have changed.
    pub fn review(&mut self, up: &Uplink, holdings: &Holdings, frames: Range<u64>) {
        let mut candidates = (u64::MAX, Nodes::new());
        for (&key, held) in holdings.held.range(keys(frames)) {
            let Some(frame) = frame(key) else { break };
            if frame != candidates.0 {
                candidates = (frame, up.outlook.candidates(frame));
            }
            if is_safe(up, held, &candidates.1) {
                self.forget(key);
            } else if !self.worries.contains_key(&key) {
                let wait = if is_urgent(up, held, &candidates.1) { Duration::ZERO } else { REPAIR_DELAY };
                self.worry(key, up.now + wait);
            }
        }
    }

    /// Notes that `partner` has our block `label`: the very same, which settles it, or a later one.
    pub fn partner(
        &mut self,
        up: &Uplink,
        holdings: &mut Holdings,
        label: Label,
        partner: Holder,
        is_same: bool,
    ) {
        let (Some(frame), Some(held)) = (frame(label.key), holdings.record(label)) else { return };
        let candidates = up.outlook.candidates(frame);
        if is_same {
            held.item.settled = label.len;
        }
        if !is_safe(up, held, &candidates) {
            held.partner = Some(partner);
        }
        if holdings.held.get(&label.key).is_some_and(|held| is_safe(up, held, &candidates)) {
            self.forget(label.key);
        } else if self.worries.get(&label.key).is_some_and(|worry| worry.due > up.now + RETRY_INTERVAL) {
            self.worry(label.key, up.now + COMPARE_DELAY);
        }
    }

    /// Takes in what another node says it has. Returns the keys that this settled.
    pub fn learn(
        &mut self,
        up: &mut Uplink,
        holdings: &mut Holdings,
        from: Link,
        theirs: &[Label],
        receipt: Receipt,
    ) -> Vec<Key> {
        let roster = &up.view().roster;
        if receipt.roster > roster.changed {
            up.need_view(from, receipt.roster);
            return Vec::new();
        }
        if !roster.vouches_for(receipt.holder) || Some(receipt.holder.node) == up.me {
            return Vec::new();
        }
        let mut settled = Vec::new();
        for label in theirs {
            let Some(ours) = holdings.held.get(&label.key).map(|held| held.item.label) else { continue };
            if ours == *label || (ours.run == label.run && label.supersedes(&ours)) {
                self.partner(up, holdings, ours, receipt.holder, ours == *label);
                settled.extend((ours == *label).then_some(label.key));
            }
        }
        settled
    }

    /// These blocks now wait only for the word of the other candidates, one of which may have them.
    pub fn lacks(&mut self, now: Time, node: NodeId, keys: &[Key]) {
        for &key in keys {
            if let Some(worry) = self.worries.get_mut(&key).filter(|worry| !worry.lacking.contains(&node)) {
                worry.lacking.push(node);
                self.due.remove(&(worry.due, key));
                worry.due = worry.due.min(now + COMPARE_DELAY);
                self.due.insert((worry.due, key));
            }
        }
    }

    /// The copy of `key` has been answered, one way or the other.
    pub fn copied(&mut self, key: Key) {
        self.copying.retain(|label, _| label.key != key);
    }

    pub fn refused(&mut self, now: Time, node: NodeId, key: Key) {
        self.copied(key);
        self.shunned_until.insert(node, now + REFUSAL_TIMEOUT);
    }

    /// Where to copy a block, given the candidates that lack it. `None` if it can wait for one that has refused.
    fn destination(&self, up: &Uplink, held: &Held, frame: u64, lacking: &[NodeId]) -> Option<NodeId> {
        let is_willing = |node: &NodeId| self.shunned_until.get(node).is_none_or(|&until| up.now >= until);
        let mut willing = lacking.iter().copied().filter(is_willing);
        match held.live_partner(up) {
            // Two holders that both hand over choose different candidates.
            Some(partner) => willing.take(1 + usize::from(Some(partner) < up.me)).last(),
            // A second copy in the wrong place is far better than none.
            None => willing.next().or_else(|| {
                let mut anywhere = up.view().placements.order(&up.view().roster, frame);
                anywhere.find(|&node| Some(node) != up.me && is_willing(&node) && !up.peers.is_silent(node))
            }),
        }
    }

    pub fn lost(&mut self, node: NodeId) {
        self.copying.retain(|_, &mut (to, _)| to != node);
    }

    pub fn tick(&mut self, up: &mut Uplink, holdings: &mut Holdings, receipt: Receipt) {
        let mut compare: BTreeMap<NodeId, Vec<Item>> = BTreeMap::new();
        let due: Vec<Key> = self
            .due
            .iter()
            .take_while(|(due, _)| *due <= up.now)
            .take(MAX_ITEMS_PER_TICK)
            .map(|&(_, key)| key)
            .collect();
        for key in due {
            let frame = frame(key).expect("only input is worried about");
            let until = self.worries[&key].awaited_until;
            // Without the deal log, as after a restart, every block would seem to be in the wrong place.
            let is_unplaced = !up.outlook.is_routable(frame) || up.outlook.deals.cursor().term == 0;
            if is_unplaced || (up.now < until && up.is_arriving(frame)) {
                self.await_source(key, up.now + RETRY_INTERVAL, until);
                continue;
            }
            let candidates = up.outlook.candidates(frame);
            let others: Nodes = candidates.iter().copied().filter(|&node| Some(node) != up.me).collect();
            let mut lacking = std::mem::take(&mut self.worries.get_mut(&key).expect("it is due").lacking);
            lacking.sort_by_key(|node| others.iter().position(|other| other == node));
            lacking.retain(|node| others.contains(node));
            match holdings.held.get(&key) {
                Some(held) if is_safe(up, held, &candidates) => self.forget(key),
                Some(held) if !lacking.is_empty() => {
                    if let Some(to) = self.destination(up, held, frame, &lacking) {
                        self.to_copy.insert((!is_urgent(up, held, &candidates), key), to);
                    }
                    self.worry(key, up.now + RETRY_INTERVAL);
                }
                Some(held) => {
                    let is_queued = [false, true].iter().any(|&calm| self.to_copy.contains_key(&(calm, key)));
                    if !is_queued && !self.copying.contains_key(&held.item.label) {
                        others.iter().for_each(|&node| compare.entry(node).or_default().push(held.item));
                    }
                    self.worry(key, up.now + RETRY_INTERVAL);
                }
                None => self.forget(key),
            }
        }
        for (node, items) in compare {
            up.send(Link::Node(node), Message::Compare { items, receipt });
            up.watch(node);
        }
        self.copying.retain(|_, &mut (_, since)| up.now < since + COPY_TIMEOUT);
        self.copy(up, holdings, receipt.holder);
    }

    pub fn copy(&mut self, up: &mut Uplink, holdings: &mut Holdings, me: Holder) {
        while let Some((&(is_calm, key), &to)) = self.to_copy.first_key_value()
            && self.copying.keys().map(|label| label.len.max(PAGE)).sum::<usize>() < COPY_BYTES
            && !(is_calm && up.now < self.next_copy)
        {
            if let Some(item) =
                holdings.held.get(&key).map(|held| held.item).filter(|_| self.worries.contains_key(&key))
            {
                let Some(bytes) = holdings.body(key) else { return };
                let pause = Duration::from_secs_f64(bytes.len() as f64 / BYTES_PER_SECOND);
                self.next_copy = self.next_copy.max(up.now.saturating_sub(ms(100))).min(up.now) + pause;
                self.copying.insert(item.label, (to, up.now));
                up.send_with(Link::Node(to), Message::Put(item), bytes);
                // The receiver would otherwise count its copy as the only one, until it hears from us again.
                if item.settled == item.label.len {
                    up.send(Link::Node(to), Message::Settled { label: item.label, holders: [me, me] });
                }
                up.watch(to);
            }
            self.to_copy.remove(&(is_calm, key));
        }
    }

    /// Returns the newest roster under which all older blocks are safe, and the blocks that have no partner.
    pub fn report(&mut self, up: &Uplink, holdings: &Holdings) -> (u64, u64) {
        let roster = up.view().roster.changed;
        let worried = || self.worries.keys().filter_map(|key| holdings.held.get(key));
        // A copy that waits for room on a candidate is in the wrong place, but it is a second copy.
        let serves = |node: Option<NodeId>| node.is_some_and(|node| up.view().roster.serves(node));
        let is_double = |held: &Held| serves(up.me) && serves(held.live_partner(up));
        // The controller counts the copies of tables and snapshots itself.
        let unreadable = holdings.quarantine().items().filter(|item| frame(item.label.key).is_some()).count();
        if unreadable == 0 && worried().all(|held| held.arrived >= roster || is_double(held)) {
            self.repaired = roster;
        }
        let is_overdue = |held: &&Held| held.item.settled > 0 || held.arrived < roster;
        let singles = worried().filter(is_overdue).filter(|held| held.live_partner(up).is_none()).count();
        (self.repaired, (singles + unreadable) as u64)
    }
}
