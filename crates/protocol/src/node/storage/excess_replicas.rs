//! Frees copies of input beyond the second. Spares, repair and nodes that return all make such copies, and the limit
//! of ingress has no room for them. It has for [heads](crate::model::heads), which stay.
//!
//! A holder that is not one of the two best candidates asks the others whether they have the block. If two better
//! ones do, it asks those *keepers* to let it go, and frees its copy once both have agreed. A keeper agrees only if
//!
//! - it is not itself waiting to let the block go. So however views differ, the last node to ask leaves two copies;
//! - it has just read its copy from the disk, which may have rotted unnoticed;
//! - it has the other keeper for its partner, so that it will notice the loss of that one;
//! - no recovery scan of the source is under way, and the controller knows that the block was acknowledged. A recovery scan or a
//!   inventory poll could otherwise miss a block that moves from nodes that have yet to answer to nodes that have.
//!
//! All of this must happen under one roster, so nobody relies on a node that is known to be lost or draining.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use retune_buffer::PAGE;
use retune_compiler::NodeId;

use super::block_index::{BlockIndex, keys};
use crate::agent::Agent;
use crate::machine::ms;
use crate::model::block::{Item, Key, Label, Receipt};
use crate::model::view::Roster;
use crate::settings::MAX_ITEMS_PER_TICK;
use crate::wire::message::Release;
use crate::{Link, Message, Nodes, Time};

/// Most input is consumed within this time, and is not worth a message. It is also the time between questions.
const CHECK_INTERVAL: Duration = ms(1500);
/// Both keepers must agree within this time.
pub const RELEASE_TIMEOUT: Duration = ms(2000);
/// Bounds the blocks that a node asks to let go at once, and those that it reads for others.
const RELEASE_BYTES: usize = 8 << 20;
const MAX_RELEASES: usize = 256;

/// A node as the holder of copies that may be needless.
#[derive(Default)]
pub(super) struct ExcessReplicas {
    suspects: BTreeMap<Key, Suspect>,
    due: BTreeSet<(Time, Key)>,
    attempts: BTreeMap<Key, Attempt>,
    last_attempt: u64,
}

#[derive(Default)]
struct Suspect {
    due: Time,
    /// The nodes that have said whether they have it, and those of them that do.
    answered: Nodes,
    holders: Nodes,
}

struct Attempt {
    id: u64,
    label: Label,
    /// The keepers that have yet to agree.
    awaited: Nodes,
    deadline: Time,
}

/// The first two of `nodes` that are on different hosts, or the first two if all `candidates` are on one.
fn best_pair(roster: &Roster, nodes: &[NodeId], candidates: &[NodeId]) -> Option<[NodeId; 2]> {
    let (&first, rest) = nodes.split_first()?;
    let is_one_host = candidates.iter().all(|&node| roster.share_a_host(first, node));
    Some([first, *rest.iter().find(|&&node| is_one_host || !roster.share_a_host(first, node))?])
}

/// The best pair among `me` and the other `holders`, unless `me` is one of it. Two nodes that each asked the other to
/// keep a block would both refuse, again and again.
fn keepers(roster: &Roster, me: NodeId, holders: &[NodeId], candidates: &[NodeId]) -> Option<[NodeId; 2]> {
    let ranked: Nodes =
        candidates.iter().copied().filter(|node| *node == me || holders.contains(node)).collect();
    best_pair(roster, &ranked, candidates).filter(|pair| !pair.contains(&me))
}

/// Whether this node keeps its copy of a frame, whoever else has one.
fn is_preferred(agent: &Agent, candidates: &[NodeId]) -> bool {
    let pair = best_pair(&agent.view().roster, candidates, candidates);
    pair.zip(agent.me).is_none_or(|(pair, me)| pair.contains(&me))
}

fn has_room(labels: impl ExactSizeIterator<Item = Label>) -> bool {
    labels.len() < MAX_RELEASES && labels.map(|label| label.len.max(PAGE)).sum::<usize>() < RELEASE_BYTES
}

impl ExcessReplicas {
    pub fn is_idle(&self) -> bool {
        self.suspects.is_empty()
    }

    /// Whether this node is waiting to let the block go.
    pub fn is_releasing(&self, key: Key) -> bool {
        self.attempts.contains_key(&key)
    }

    /// Has the other candidates asked about a block, which also tells them of our copy.
    pub fn check(&mut self, now: Time, key: Key) {
        if matches!(key, Key::Input { .. }) && !self.suspects.contains_key(&key) {
            self.schedule(key, now + CHECK_INTERVAL);
        }
    }

    /// The same, unless this node is one of the two that should have it.
    pub fn suspect(&mut self, agent: &Agent, key: Key) {
        if !is_preferred(agent, &agent.resolved.holders_of(key)) {
            self.check(agent.now, key);
        }
    }

    /// Starts afresh with the blocks of these frames, because the roster or their candidates have changed.
    pub fn review(&mut self, agent: &Agent, block_index: &BlockIndex, frames: Range<u64>) {
        self.attempts.retain(|key, _| !keys(frames.clone()).contains(key));
        for (_, suspect) in self.suspects.range_mut(keys(frames.clone())) {
            (suspect.answered, suspect.holders) = Default::default();
        }
        let mut holders_of = agent.resolved.holders_in_turn();
        for (&key, _) in block_index.held.range(keys(frames)).filter(|(_, held)| !held.is_head) {
            if !is_preferred(agent, &holders_of(key)) {
                self.check(agent.now, key);
            }
        }
    }

    /// Notes whether `node` has the block, as it has said under the present roster.
    pub fn heard(&mut self, now: Time, key: Key, node: NodeId, has_it: bool) {
        let Some(suspect) = self.suspects.get_mut(&key) else { return };
        let is_news = has_it && !suspect.holders.contains(&node);
        suspect.answered.extend(Some(node).filter(|node| !suspect.answered.contains(node)));
        suspect.holders.retain(|holder| *holder != node);
        suspect.holders.extend(has_it.then_some(node));
        if is_news && suspect.holders.len() >= 2 && !self.attempts.contains_key(&key) {
            self.schedule(key, now);
        }
    }

    /// A keeper has agreed, under the present roster. Returns the block to free, if the other has too.
    pub fn agreed(&mut self, now: Time, key: Key, id: u64, keeper: NodeId) -> Option<Label> {
        let attempt = self.attempts.get_mut(&key).filter(|it| it.id == id && now < it.deadline)?;
        attempt.awaited.retain(|node| *node != keeper);
        let label = attempt.awaited.is_empty().then_some(attempt.label)?;
        self.attempts.remove(&key);
        Some(label)
    }

    pub fn tick(&mut self, agent: &mut Agent, block_index: &BlockIndex, receipt: Receipt) {
        self.attempts.retain(|_, attempt| agent.now < attempt.deadline);
        let mut compare: BTreeMap<NodeId, Vec<Item>> = BTreeMap::new();
        for _ in 0..MAX_ITEMS_PER_TICK {
            let Some(&(_, key @ Key::Input { frame, .. })) =
                self.due.first().filter(|(due, _)| *due <= agent.now)
            else {
                break;
            };
            // All that serve are then on one other host, so this copy is the only one that would outlive that.
            let awaits_room = agent.view().roster[receipt.holder.node].awaits_room();
            if awaits_room || block_index.latest(key).is_none() {
                self.forget(key);
                continue;
            }
            // Without the deal log, as after a restart, every block would seem to be in the wrong place.
            let is_placed = agent.resolved.is_routable(frame) && agent.resolved.deals.cursor().term > 0;
            let Some(item) = block_index.held.get(&key).map(|held| held.item).filter(|_| is_placed) else {
                self.schedule(key, agent.now + CHECK_INTERVAL);
                continue;
            };
            let (suspect, candidates) = (&self.suspects[&key], agent.resolved.holders_of(key));
            let others = || candidates.iter().copied().filter(|&node| node != receipt.holder.node);
            let keepers = keepers(&agent.view().roster, receipt.holder.node, &suspect.holders, &candidates)
                .filter(|&[a, b]| agent.view().may_pair(a, b) && !is_preferred(agent, &candidates));
            let is_needed = candidates.contains(&receipt.holder.node)
                && others().all(|node| suspect.answered.contains(&node));
            match keepers {
                Some(_) if !has_room(self.attempts.values().map(|attempt| attempt.label)) => break,
                Some(keepers) => self.release(agent, item.label, keepers, receipt),
                None if is_needed => self.forget(key),
                None => {
                    others().for_each(|node| compare.entry(node).or_default().push(item));
                    self.schedule(key, agent.now + CHECK_INTERVAL);
                }
            }
        }
        for (node, items) in compare {
            agent.send(Link::Node(node), Message::Compare { items, receipt });
        }
    }

    fn release(&mut self, agent: &mut Agent, label: Label, keepers: [NodeId; 2], receipt: Receipt) {
        self.last_attempt += 1;
        let (id, deadline) = (self.last_attempt, agent.now + RELEASE_TIMEOUT);
        self.attempts
            .insert(label.key, Attempt { id, label, awaited: keepers.into_iter().collect(), deadline });
        for (keeper, partner) in [(keepers[0], keepers[1]), (keepers[1], keepers[0])] {
            agent.send(Link::Node(keeper), Message::Release(Release { id, label, partner, receipt }));
        }
        // If this comes to nothing, it begins again with the question.
        self.forget(label.key);
        self.schedule(label.key, deadline);
    }

    fn schedule(&mut self, key: Key, due: Time) {
        let old = std::mem::replace(&mut self.suspects.entry(key).or_default().due, due);
        self.due.remove(&(old, key));
        self.due.insert((due, key));
    }

    fn forget(&mut self, key: Key) {
        if let Some(suspect) = self.suspects.remove(&key) {
            self.due.remove(&(suspect.due, key));
        }
    }
}

/// A node as a keeper: the requests to let go that it has yet to agree to.
#[derive(Default)]
pub(super) struct Keeper {
    requests: Vec<Request>,
    /// Who has asked to let go of which block, under the present roster. What they say of it may be out of date.
    leavers: BTreeMap<(Key, NodeId), Label>,
}

pub(super) struct Request {
    pub from: Link,
    pub release: Release,
    /// Our copy, which may be a later block.
    pub label: Label,
    is_read: bool,
    deadline: Time,
}

impl Keeper {
    pub fn is_idle(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn is_leaving(&self, label: Label, node: NodeId) -> bool {
        self.leavers.get(&(label.key, node)).is_some_and(|left| !label.supersedes(left))
    }

    /// Returns false if too many are waiting. If not, our copy `label` is to be read.
    pub fn take(&mut self, now: Time, from: Link, release: Release, label: Label) -> bool {
        let has_room = has_room(self.requests.iter().map(|request| request.label));
        if has_room {
            let left = self.leavers.entry((label.key, release.receipt.holder.node)).or_insert(release.label);
            if release.label.supersedes(left) {
                *left = release.label;
            }
            self.requests.push(Request {
                from,
                release,
                label,
                is_read: false,
                deadline: now + RELEASE_TIMEOUT,
            });
        }
        has_room
    }

    pub fn read_succeeded(&mut self, label: Label) {
        self.requests.iter_mut().filter(|request| request.label == label).for_each(|it| it.is_read = true);
    }

    /// Removes and returns the requests whose block has been read, and that `may_agree` allows.
    pub fn take_ready(&mut self, now: Time, may_agree: impl Fn(&Request) -> bool) -> Vec<Request> {
        self.requests.retain(|request| now < request.deadline);
        self.requests.extract_if(.., |request| request.is_read && may_agree(request)).collect()
    }

    pub fn forget_before(&mut self, frame: u64) {
        self.leavers = self.leavers.split_off(&(Key::Input { frame, source: 0 }, NodeId(0)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::view_of_hosts;
    use crate::model::view::Separation;

    #[test]
    fn of_any_three_of_four_candidates_exactly_one_lets_go() {
        let candidates = [0, 1, 2, 3].map(NodeId);
        for hosts in ["abcd", "abbc", "abab"] {
            let roster = view_of_hosts(hosts, Separation::Verified).roster;
            for lacking in candidates {
                let holders: Nodes = candidates.into_iter().filter(|&node| node != lacking).collect();
                let leavers = holders.iter().filter(|&&me| {
                    let others: Nodes = holders.iter().copied().filter(|&node| node != me).collect();
                    keepers(&roster, me, &others, &candidates).is_some()
                });
                assert_eq!(leavers.count(), 1, "{hosts} without {lacking:?}");
            }
        }
    }
}
