//! How a restarted source learns what its earlier incarnations left, so that it never contradicts them.
//!
//! It asks every node, and concludes once their answers have enough [`Coverage`]. It goes on with less only once
//! the absent nodes are [passed over](crate::model::view::Ends::passed_over), and then says that it relied on that.
//!
//! A damaged block that no other node knows of was never acknowledged. Its bytes are gone, so it is passed over.
//!
//! A source that will repeat no acknowledged token leaves those frames out, so that its scan does not grow with the
//! backlog. It then knows as much of them as a source that had never stopped. But once input may be lost, it asks for all.

use std::collections::{BTreeMap, BTreeSet};

use retune_compiler::NodeId;

use super::writer::Identity;
use crate::agent::Agent;
use crate::model::block::{Holder, Item, Key, Label, Receipt};
use crate::model::coverage::Coverage;
use crate::model::resolved_view::ResolvedView;
use crate::settings::RETRY_INTERVAL;
use crate::wire::inventory::{Condition, Page};
use crate::{Link, Message, Nodes, Time, ViewVersion};

#[derive(Default)]
pub(super) struct RecoveryScan {
    answers: BTreeMap<NodeId, Answer>,
    asked: BTreeMap<NodeId, Time>,
    /// The version of the roster under which they were asked.
    roster: ViewVersion,
    /// The highest that any node has trimmed to.
    pub first_frame: u64,
    /// The frames before this one are left out. `None` until the first node is asked.
    from_frame: Option<u64>,
}

/// The pages that one node has sent so far, all under the same receipt.
struct Answer {
    receipt: Receipt,
    items: Vec<(Item, Condition)>,
    /// `None` once the last page has come.
    next_frame: Option<u64>,
}

/// The block that stands at one frame.
#[derive(Clone)]
pub(super) struct Finding {
    pub label: Label,
    /// How many of its bytes have not been overruled. Only those count as found.
    pub len: usize,
    pub nodes: Vec<NodeId>,
    /// Two or more if the block is replicated, or is synced on nodes that may pair.
    pub copies: usize,
}

#[derive(Default)]
pub(super) struct Conclusion {
    /// All frames before this one are acknowledged, and were not looked for.
    pub from_frame: u64,
    /// By frame.
    pub findings: BTreeMap<u64, Finding>,
    /// The version of the roster under which the nodes answered.
    pub roster: ViewVersion,
    /// Whether too few nodes answered, and the others are passed over.
    pub is_partial: bool,
}

impl RecoveryScan {
    /// A page that is out of turn answers a repeated or outdated request, and is ignored.
    pub fn answer(&mut self, node: NodeId, receipt: Receipt, page: Page, first_frame: u64) {
        self.first_frame = self.first_frame.max(first_frame);
        if self.answers.get(&node).is_some_and(|answer| answer.receipt != receipt) {
            self.answers.remove(&node);
        }
        if self.next_frame(node) == Some(page.from_frame) {
            let answer =
                self.answers.entry(node).or_insert(Answer { receipt, items: Vec::new(), next_frame: None });
            answer.items.extend(page.items);
            answer.next_frame = page.next_frame;
            if page.next_frame.is_some() {
                self.asked.remove(&node);
            }
        }
    }

    /// Has every node asked again, in a while.
    pub fn repeat(&mut self) {
        self.answers.clear();
    }

    /// Where the next page of `node` begins. `None` if it has sent them all.
    fn next_frame(&self, node: NodeId) -> Option<u64> {
        self.answers.get(&node).map_or(self.from_frame, |answer| answer.next_frame)
    }

    /// Asks whoever has not answered, and concludes once enough have. The source will send no token before `needed_from`.
    pub fn advance(&mut self, agent: &mut Agent, id: &Identity, needed_from: u64) -> Option<Conclusion> {
        let (&Identity { run, source, incarnation, .. }, roster) = (id, agent.view().roster.clone());
        // Repair may move a block to a node that has answered, from one that then loses it and answers too.
        // Any such loss shows in the roster, so only answers under the newest roster count.
        if std::mem::replace(&mut self.roster, roster.changed) != roster.changed {
            self.asked.clear();
        }
        // One that is down for its disk still runs. It is asked if it cannot be spared.
        let can_spare_none = !agent.view().can_spare(roster.in_doubt());
        let may_be_lost = can_spare_none || !agent.view().losses.suspects.is_empty();
        let known =
            if may_be_lost { 0 } else { id.frame_of(needed_from.min(agent.resolved.acknowledged(source))) };
        let from_frame = self.from_frame.map_or(known, |frame| frame.min(known));
        if self.from_frame.replace(from_frame) != Some(from_frame) {
            (self.answers, self.asked) = Default::default();
        }
        let is_asked = |node| roster.is_alive(node) || (can_spare_none && roster.is_readable(node));
        self.answers.retain(|&node, Answer { receipt, .. }| {
            let is_standing = is_asked(node) && receipt.holder == Holder { node, since: roster[node].since };
            receipt.roster > roster.changed || (receipt.roster == roster.changed && is_standing)
        });
        let mut coverage = Coverage::new(agent.view());
        for node in Vec::from_iter(coverage.missing()) {
            let is_due = self.asked.get(&node).is_none_or(|&asked| agent.now >= asked + RETRY_INTERVAL);
            match self.next_frame(node) {
                None if self.answers[&node].receipt.roster <= roster.changed => _ = coverage.record(node),
                None => agent.need_view(Link::Node(node), self.answers[&node].receipt.roster),
                Some(_) if !is_asked(node) => {}
                Some(_) if !is_due => agent.watch(node),
                Some(from_frame) => {
                    self.asked.insert(node, agent.now);
                    agent.send(
                        Link::Node(node),
                        Message::RecoveryScan {
                            run,
                            source,
                            incarnation,
                            from_frame,
                            roster: roster.changed,
                        },
                    );
                }
            }
        }
        // A node that is only slow is waited for, or blocks that it shares might look single and be written again.
        let are_absent = coverage.missing_alive().all(|node| agent.peers.is_silent(node));
        let can_spare = are_absent && coverage.is_conclusive();
        let are_passed_over = coverage.missing().all(|node| agent.view().is_passed_over(node));
        let lone = (can_spare || are_passed_over).then(|| {
            self.drop_overruled(&agent.resolved);
            self.lone_damaged()
        })?;
        // An absent node could have the other copy of a damaged block, unless the two share a host.
        let has_lone = |answer: &Answer| answer.items.iter().any(|(item, _)| lone.contains(&item.label));
        let holders = self.answers.iter().filter(|(_, answer)| has_lone(answer)).map(|(&node, _)| node);
        let is_complete = coverage.has_heard_all() || (can_spare && coverage.proves_unreplicated(holders));
        (is_complete || are_passed_over).then(|| Conclusion {
            from_frame,
            findings: self.findings(&agent.resolved, &lone),
            roster: roster.changed,
            is_partial: !is_complete,
        })
    }

    /// A node frees them by itself, but only once it has heard of the adoption that overruled them, or of the loss.
    fn drop_overruled(&mut self, resolved: &ResolvedView) {
        for answer in self.answers.values_mut() {
            answer.items.retain(|&(item, _)| resolved.standing_bytes(item) > 0);
        }
    }

    /// The damaged blocks of which nothing shows that they were ever on two nodes.
    fn lone_damaged(&self) -> BTreeSet<Label> {
        let items = || self.answers.values().flat_map(|answer| &answer.items);
        let damaged =
            || items().filter(|(_, condition)| *condition == Condition::Damaged).map(|(item, _)| item);
        // One pass over the backlog, however many blocks are damaged.
        let mut by_key: BTreeMap<Key, Vec<Label>> =
            damaged().map(|item| (item.label.key, Vec::new())).collect();
        for (item, _) in items() {
            by_key.entry(item.label.key).and_modify(|labels| labels.push(item.label));
        }
        let is_lone = |item: &&Item| {
            let alike = || by_key[&item.label.key].iter();
            // It may have grown out of a shorter block that was replicated, and then that one must stand in for it.
            let is_covered = item.replicated == 0
                || alike().any(|other| item.label.supersedes(other) && other.len >= item.replicated);
            is_covered && alike().filter(|other| !item.label.supersedes(other)).count() == 1
        };
        damaged().filter(is_lone).map(|item| item.label).collect()
    }

    fn findings(&self, resolved: &ResolvedView, lone: &BTreeSet<Label>) -> BTreeMap<u64, Finding> {
        let mut findings: BTreeMap<u64, Finding> = BTreeMap::new();
        let mut synced_on: BTreeMap<Label, Nodes> = BTreeMap::new();
        for (&node, Answer { items, .. }) in &self.answers {
            let items = items.iter().filter(|(item, _)| !lone.contains(&item.label));
            for &(item @ Item { label, replicated }, condition) in items {
                let Key::Input { frame, .. } = label.key else { continue };
                let new = || Finding { label, len: 0, nodes: Vec::new(), copies: 0 };
                let finding = findings.entry(frame).or_insert_with(new);
                if label.supersedes(&finding.label) {
                    *finding = new();
                }
                if label == finding.label {
                    finding.len = finding.len.max(resolved.standing_bytes(item));
                    finding.nodes.push(node);
                    if replicated == label.len {
                        finding.copies = 2;
                    } else if finding.copies < 2 && condition == Condition::Synced {
                        let nodes = synced_on.entry(label).or_default();
                        nodes.push(node);
                        finding.copies = resolved.view.count_copies(nodes);
                    }
                }
            }
        }
        findings
    }
}
