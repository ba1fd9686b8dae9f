//! Keeps every input block on two of its candidates, on different hosts if they allow. The candidates are the block's
//! [holders](crate::model::resolved_view::ResolvedView::holders): its frame's runners and its source's home.
//!
//! This one loop restores copies after a loss, finds out what is replicated after a restart or a source's death,
//! hands over blocks that were placed by an old view, and empties a draining node.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use retune_compiler::NodeId;
use retune_graph::Position;

use super::block_index::{BlockIndex, Held, keys};
use super::copying::CopySender;
use crate::agent::Agent;
use crate::backoff::Backoff;
use crate::machine::ms;
use crate::model::block::{Holder, Item, Key, Label, Receipt, SourceId};
use crate::model::frames::first_frame_needed;
use crate::model::view::State;
use crate::node::send_budget::SendBudget;
use crate::settings::{IDLE_TIMEOUT, MAX_ITEMS_PER_TICK, RETRY_INTERVAL};
use crate::{Link, Message, Nodes, Time, ViewVersion};

/// How long a new block's source has to say that it is replicated.
const SETTLE_TIMEOUT: Duration = ms(1500);
/// While its frame is not yet acknowledged, the second copy is probably in a queue, which another would only lengthen.
/// The block is then left to its source until that has got no further for this long.
const BUSY_SETTLE_TIMEOUT: Duration = ms(8000);
/// Most blocks that lose a partner are consumed within this time, and copying them would only add load.
const REPAIR_DELAY: Duration = ms(700);
const COMPARE_DELAY: Duration = ms(60);
/// A node that has refused a copy is probably full, so others are tried for this long.
const REFUSAL_TIMEOUT: Duration = ms(3000);

#[derive(Default)]
pub(super) struct Repair {
    repair_tasks: BTreeMap<Key, RepairTask>,
    due: BTreeSet<(Time, Key)>,
    pub sender: CopySender,
    /// The oldest frame that each node has refused. A full node keeps room for older ones, so those are still offered.
    backoff: Backoff<u64>,
    /// When each node last refused a copy.
    last_refusals: BTreeMap<NodeId, Time>,
    repaired: ViewVersion,
    /// When each source last had a block synced here, or settled one.
    last_progress: BTreeMap<SourceId, Time>,
    /// How far the foremost reader has got, and since when.
    delivered: (Position, Time),
}

#[derive(Default)]
struct RepairTask {
    due: Time,
    /// Since when it has been left to its source, if it is.
    awaited_since: Option<Time>,
    /// The candidates that said they lack it, since it was last compared.
    lacking: Nodes,
}

fn frame(key: Key) -> Option<u64> {
    if let Key::Input { frame, .. } = key { Some(frame) } else { None }
}

/// What a partner's copy is worth, from least to most.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Worth {
    Nothing,
    /// The partner is being drained.
    Passing,
    /// It shares our host although it need not.
    TooNear,
    /// Readers would not look for it there first.
    Misplaced,
    Safe,
}

fn worth(agent: &Agent, partner: Option<Holder>, candidates: &[NodeId]) -> Worth {
    match partner.filter(|&partner| agent.view().roster.vouches_for(partner)) {
        None => Worth::Nothing,
        Some(Holder { node, .. }) if !agent.view().roster.serves(node) => Worth::Passing,
        Some(Holder { node, .. }) if is_too_near(agent, node, candidates) => Worth::TooNear,
        Some(Holder { node, .. }) if candidates.contains(&node) => Worth::Safe,
        Some(_) => Worth::Misplaced,
    }
}

/// Whether `node` would fail together with us, although some candidate would not.
fn is_needlessly_near(agent: &Agent, node: NodeId, candidates: &[NodeId]) -> bool {
    let is_near = |node| agent.me.is_some_and(|me| agent.view().roster.share_a_host(me, node));
    is_near(node) && !candidates.iter().all(|&it| is_near(it))
}

/// Whether a copy on `node` counts as a second one beside ours.
fn may_pair(agent: &Agent, node: NodeId) -> bool {
    agent.me.is_some_and(|me| agent.view().may_pair(me, node))
}

/// Whether a copy on `node` will not do, because of its host. A holder that is no candidate only hands its copy over,
/// and any candidate that it may pair with will do for that.
fn is_too_near(agent: &Agent, node: NodeId, candidates: &[NodeId]) -> bool {
    let is_candidate = agent.me.is_some_and(|me| candidates.contains(&me));
    !may_pair(agent, node) || (is_candidate && is_needlessly_near(agent, node, candidates))
}

fn is_safe(agent: &Agent, held: &Held, candidates: &[NodeId]) -> bool {
    worth(agent, held.partner, candidates) == Worth::Safe
}

/// Whether a copy on `partner` *settles* ours, which then counts as replicated. A recovery scan relies on a second
/// copy of every replicated block, so it must be on a node in service, or else on one whose drain has to
/// wait for this block. Its host matters only until the view shows that the frame was acknowledged. From then on, a
/// block that waits for room on another host must be read, or that room might never come.
fn can_settle(agent: &Agent, held: &Held, partner: NodeId) -> bool {
    let roster = &agent.view().roster;
    let is_awaited = roster[partner].state == State::Draining && held.arrived < roster[partner].changed;
    agent.me.is_some_and(|me| roster.serves(me))
        && (roster.serves(partner) || is_awaited)
        && (may_pair(agent, partner) || is_acknowledged(agent, held.item.label.key))
}

fn is_acknowledged(agent: &Agent, key: Key) -> bool {
    let frames = agent.resolved.run.as_ref().map_or(0, |run| agent.view().marks.ingested.0 / run.graph.frame);
    frame(key).is_some_and(|frame| frame < frames)
}

/// Whether no task needs the frame any more.
fn is_only_kept(agent: &Agent, frame: u64) -> bool {
    let run = agent.resolved.run.as_ref();
    run.is_some_and(|run| frame < first_frame_needed(&run.graph, agent.view().marks.floor))
}

/// Whether nobody can compute from the block until it is repaired.
fn is_urgent(agent: &Agent, held: &Held, candidates: &[NodeId]) -> bool {
    held.item.replicated < held.item.label.len || !agent.me.is_some_and(|me| candidates.contains(&me))
}

impl Repair {
    pub fn is_idle(&self) -> bool {
        self.repair_tasks.is_empty()
    }

    pub fn schedule(&mut self, key: Key, due: Time) {
        if frame(key).is_some() {
            self.forget(key);
            self.due.insert((due, key));
            self.repair_tasks.insert(key, RepairTask { due, ..RepairTask::default() });
        }
    }

    /// A new block is its source's to settle, for a while.
    pub fn expect(&mut self, now: Time, key: Key) {
        let Key::Input { source, .. } = key else { return };
        self.last_progress.insert(source, now);
        self.await_source(key, now + SETTLE_TIMEOUT, Some(now));
    }

    /// The source has been replaced, so it will never say which of its blocks are replicated. Its successor may need to
    /// read them before any more input can be acknowledged.
    pub fn stop_awaiting(&mut self, now: Time, source: SourceId) {
        let is_theirs = |key: &Key| matches!(*key, Key::Input { source: theirs, .. } if theirs == source);
        let awaited = self
            .repair_tasks
            .iter()
            .filter(|(key, repair_task)| is_theirs(key) && repair_task.awaited_since.is_some());
        for key in awaited.map(|(&key, _)| key).collect::<Vec<_>>() {
            self.schedule(key, now);
        }
    }

    fn await_source(&mut self, key: Key, due: Time, since: Option<Time>) {
        self.schedule(key, due);
        self.repair_tasks.entry(key).and_modify(|repair_task| repair_task.awaited_since = since);
    }

    /// Whether a block of a frame that is arriving is its source's to settle. After a loss, only its own age counts, since it may have been
    /// acknowledged with a copy on the lost node.
    fn is_awaited(&self, agent: &Agent, held: &Held) -> bool {
        let key @ Key::Input { source, .. } = held.item.label.key else { return false };
        let active = self.last_progress.get(&source).filter(|_| held.arrived == agent.view().roster.changed);
        let since = self.repair_tasks[&key].awaited_since.map(|own| *active.unwrap_or(&own));
        since.is_some_and(|since| agent.now < since + BUSY_SETTLE_TIMEOUT)
    }

    /// Whether tasks are about to use a frame up. They fetch what they lack, so to move a block would send it twice.
    fn is_being_consumed(&self, agent: &Agent, frame: u64) -> bool {
        let (Some(run), (delivered, since)) = (&agent.resolved.run, self.delivered) else { return false };
        agent.now < since + IDLE_TIMEOUT && frame * run.graph.frame < delivered.0 + agent.view().marks.window
    }

    pub fn forget(&mut self, key: Key) {
        if let Some(repair_task) = self.repair_tasks.remove(&key) {
            self.due.remove(&(repair_task.due, key));
        }
    }

    /// Looks at the blocks of these frames again, because their candidates may have changed.
    pub fn review(&mut self, agent: &Agent, block_index: &BlockIndex, frames: Range<u64>) {
        let mut holders_of = agent.resolved.holders_in_turn();
        for (&key, held) in block_index.held.range(keys(frames)) {
            let candidates = holders_of(key);
            if is_safe(agent, held, &candidates) {
                self.forget(key);
            } else if !self.repair_tasks.contains_key(&key) {
                let wait = if is_urgent(agent, held, &candidates) { Duration::ZERO } else { REPAIR_DELAY };
                self.schedule(key, agent.now + wait);
            }
        }
    }

    /// Notes that `partner` has our block `label`: the very same, which may settle it, or a later one.
    pub fn partner(
        &mut self,
        agent: &Agent,
        block_index: &mut BlockIndex,
        label: Label,
        partner: Holder,
        settles: bool,
    ) {
        let Some(held) = frame(label.key).and(block_index.record(label)) else { return };
        let candidates = agent.resolved.holders_of(label.key);
        if settles && agent.resolved.standing_bytes(held.item) == label.len {
            held.item.replicated = label.len;
            if let Key::Input { source, .. } = label.key
                && self.repair_tasks.get(&label.key).is_some_and(|it| it.awaited_since.is_some())
            {
                self.last_progress.insert(source, agent.now);
            }
        }
        // The newest word wins. Whoever comes to rely on us is then our partner too, in place of one that may have
        // freed its copy without telling us.
        if worth(agent, Some(partner), &candidates) >= worth(agent, held.partner, &candidates) {
            held.partner = Some(partner);
        }
        if block_index.held.get(&label.key).is_some_and(|held| is_safe(agent, held, &candidates)) {
            self.forget(label.key);
        } else if self
            .repair_tasks
            .get(&label.key)
            .is_some_and(|repair_task| repair_task.due > agent.now + RETRY_INTERVAL)
        {
            self.schedule(label.key, agent.now + COMPARE_DELAY);
        }
    }

    /// Takes in that `partner` says that it has `label`. Returns whether this settles our block.
    pub fn learn(
        &mut self,
        agent: &Agent,
        block_index: &mut BlockIndex,
        label: Label,
        partner: Holder,
    ) -> bool {
        let Some(held) = block_index.covered_by(label) else { return false };
        let (ours, is_whole) =
            (held.item.label, agent.resolved.standing_bytes(held.item) == held.item.label.len);
        let settles = ours == label && is_whole && can_settle(agent, held, partner.node);
        self.partner(agent, block_index, ours, partner, settles);
        settles
    }

    /// These blocks now wait only for the word of the other candidates, one of which may have them.
    pub fn lacks(&mut self, now: Time, block_index: &mut BlockIndex, node: NodeId, keys: &[Key]) {
        for &key in keys {
            if block_index
                .held
                .get_mut(&key)
                .and_then(|held| held.partner.take_if(|it| it.node == node))
                .is_some()
            {
                self.schedule(key, now + COMPARE_DELAY);
            }
            if let Some(repair_task) =
                self.repair_tasks.get_mut(&key).filter(|repair_task| !repair_task.lacking.contains(&node))
            {
                repair_task.lacking.push(node);
                self.due.remove(&(repair_task.due, key));
                repair_task.due = repair_task.due.min(now + COMPARE_DELAY);
                self.due.insert((repair_task.due, key));
            }
        }
    }

    pub fn refused(&mut self, now: Time, node: NodeId, key: Key) {
        self.last_refusals.insert(node, now);
        if let Some(oldest) = frame(key).into_iter().chain(self.backoff.reason(node).copied()).min() {
            self.backoff.begin(node, now + REFUSAL_TIMEOUT, oldest);
        }
    }

    /// Where to copy a block, given the candidates that lack it. `None` if it can wait for one that has refused.
    fn destination(&self, agent: &Agent, held: &Held, frame: u64, lacking: &[NodeId]) -> Option<NodeId> {
        let is_willing = |node: &NodeId| self.backoff.reason(*node).is_none_or(|&refused| frame < refused);
        let mut willing = lacking.iter().copied().filter(is_willing);
        let candidates = agent.resolved.holders_of(held.item.label.key);
        let apart = willing.clone().find(|&node| !is_too_near(agent, node, &candidates));
        let is_candidate = |node: Option<NodeId>| node.is_some_and(|node| candidates.contains(&node));
        let worth = worth(agent, held.partner, &candidates);
        let is_fit =
            |node: NodeId| Some(node) != agent.me && is_willing(&node) && !agent.peers.is_silent(node);
        // A copy in the wrong place is far better than none on a second host, or than one that holds up a drain.
        let elsewhere = || {
            let is_fit = |node| is_fit(node) && !is_too_near(agent, node, &candidates);
            (worth <= Worth::TooNear).then(|| self.any_node(agent, frame, is_fit))?
        };
        let chosen = match held.live_partner(agent) {
            // Only the host is wrong, which another copy on this one would not mend.
            partner if is_candidate(partner) => apart.or_else(elsewhere),
            // Two holders that both hand over choose different candidates.
            Some(partner) if !is_candidate(agent.me) => {
                willing.take(1 + usize::from(Some(partner) < agent.me)).last().or_else(elsewhere)
            }
            Some(_) => apart.or_else(elsewhere),
            None => apart.or_else(elsewhere).or(willing.next()),
        };
        chosen.or_else(|| (worth == Worth::Nothing).then(|| self.any_node(agent, frame, is_fit))?)
    }

    /// A serving node that `is_fit`. Those that have refused copies take turns, after all others. Many full nodes could
    /// otherwise hide an empty one for good, as the first would be tried again before the last had been.
    fn any_node(&self, agent: &Agent, frame: u64, is_fit: impl Fn(NodeId) -> bool) -> Option<NodeId> {
        let (view, refusal) = (agent.view(), |node| self.last_refusals.get(&node));
        let oldest = view.roster.serving().filter(|&node| is_fit(node)).map(refusal).min()?;
        view.placements.order(&view.roster, frame).find(|&node| refusal(node) == oldest && is_fit(node))
    }

    pub fn tick(
        &mut self,
        agent: &mut Agent,
        block_index: &mut BlockIndex,
        unsent: &mut SendBudget,
        receipt: Receipt,
    ) {
        self.backoff.expire(agent.now);
        if self.delivered.0 != agent.view().marks.delivered {
            self.delivered = (agent.view().marks.delivered, agent.now);
        }
        let mut compare: BTreeMap<NodeId, Vec<Item>> = BTreeMap::new();
        let due: Vec<Key> = self
            .due
            .iter()
            .take_while(|(due, _)| *due <= agent.now)
            .take(MAX_ITEMS_PER_TICK)
            .map(|&(_, key)| key)
            .collect();
        for key in due {
            let frame = frame(key).expect("only input is repaired");
            // Without the deal log, as after a restart, every block would seem to be in the wrong place.
            let is_unplaced = !agent.resolved.is_routable(frame) || agent.resolved.deals.cursor().term == 0;
            let is_awaited = |held| agent.is_arriving(frame) && self.is_awaited(agent, held);
            if is_unplaced || block_index.held.get(&key).is_some_and(is_awaited) {
                self.await_source(key, agent.now + RETRY_INTERVAL, self.repair_tasks[&key].awaited_since);
                continue;
            }
            let (candidates, runners) = (agent.resolved.holders_of(key), agent.resolved.runners(frame));
            let others: Nodes = candidates.iter().copied().filter(|&node| Some(node) != agent.me).collect();
            let mut lacking =
                std::mem::take(&mut self.repair_tasks.get_mut(&key).expect("it is due").lacking);
            // A runner may compute from its copy, so a block goes back home only if no runner will take it.
            lacking
                .sort_by_key(|node| runners.iter().position(|runner| runner == node).unwrap_or(usize::MAX));
            lacking.retain(|node| others.contains(node));
            match block_index.held.get(&key) {
                Some(held) if is_safe(agent, held, &candidates) => self.forget(key),
                Some(held) if !lacking.is_empty() => {
                    let is_calm = !is_urgent(agent, held, &candidates);
                    let to = self.destination(agent, held, frame, &lacking);
                    match (to, worth(agent, held.partner, &candidates)) {
                        (None, _) => {}
                        (_, Worth::Misplaced) if is_calm && self.is_being_consumed(agent, frame) => {}
                        (Some(to), Worth::Misplaced | Worth::Passing)
                            if is_calm || is_only_kept(agent, frame) =>
                        {
                            self.sender.queue_move(key, to)
                        }
                        (Some(to), _) => self.sender.queue(key, to, is_calm),
                    }
                    self.schedule(key, agent.now + RETRY_INTERVAL);
                }
                Some(held) => {
                    if !self.sender.contains(key) {
                        others.iter().for_each(|&node| compare.entry(node).or_default().push(held.item));
                    }
                    self.schedule(key, agent.now + RETRY_INTERVAL);
                }
                None => self.forget(key),
            }
        }
        for (node, items) in compare {
            agent.send(Link::Node(node), Message::Compare { items, receipt });
            agent.watch(node);
        }
        self.sender.expire(agent);
        self.copy(agent, block_index, unsent, receipt.holder);
    }

    /// Offers the copies that are queued, and sends those that have been granted.
    pub fn copy(
        &mut self,
        agent: &mut Agent,
        block_index: &mut BlockIndex,
        unsent: &mut SendBudget,
        me: Holder,
    ) {
        self.sender.offer(agent, block_index, |key| self.repair_tasks.contains_key(&key));
        self.sender.send(agent, block_index, unsent, me);
    }

    /// Returns the newest roster under which all older blocks are safe, and how many have no partner or only one
    /// that is drained or needlessly near. Our own copies of `unproven` blocks are not known to be sound.
    pub fn report(&mut self, agent: &Agent, block_index: &BlockIndex, unproven: u64) -> (ViewVersion, u64) {
        let roster = agent.view().roster.changed;
        let under_repair = || self.repair_tasks.keys().filter_map(|key| block_index.held.get(key));
        // A copy that waits for room on a candidate is in the wrong place, but it is a second copy.
        let counts = |node| agent.view().roster.serves(node) && may_pair(agent, node);
        let is_double = |held: &Held| held.live_partner(agent).is_some_and(counts);
        // The controller counts the copies of tables and snapshots itself.
        let unreadable =
            block_index.quarantine().items().filter(|item| frame(item.label.key).is_some()).count();
        let unsound = unreadable as u64 + unproven;
        // Our partners count on our copies while we serve, so damage takes back what was said before it was found.
        if unsound > 0 && agent.me.is_some_and(|me| agent.view().roster.serves(me)) {
            self.repaired = ViewVersion(0);
        } else if unreadable == 0 && under_repair().filter(|held| held.arrived < roster).all(is_double) {
            self.repaired = roster;
        }
        let is_overdue = |held: &&Held| held.item.replicated > 0 || held.arrived < roster;
        let is_single = |held: &&Held| {
            let candidates = agent.resolved.holders_of(held.item.label.key);
            let partner = held.live_partner(agent).filter(|&node| agent.view().roster.is_staying(node));
            partner.is_none_or(|partner| is_needlessly_near(agent, partner, &candidates))
        };
        let singles = under_repair().filter(is_overdue).filter(is_single).count();
        (self.repaired, singles as u64 + unsound)
    }
}

#[cfg(test)]
mod tests;
