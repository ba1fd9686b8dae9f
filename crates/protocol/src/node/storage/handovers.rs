//! The sources' handover notes. A node keeps each source's newest until the run ends, and shows it to recovery scans.
//!
//! A source sends its note to every node, but it may have stopped long before those nodes leave. So a node says that it is
//! repaired under a roster only once the notes that it had before are on two nodes in service.

use std::collections::BTreeMap;

use bytes::Bytes;
use retune_compiler::NodeId;
use retune_rights::limits::MAX_HANDOVER_BYTES;

use super::Storage;
use crate::agent::Agent;
use crate::model::block::{Holder, Item, Key, Label, SourceId};
use crate::node::Context;
use crate::settings::RETRY_INTERVAL;
use crate::{Incarnation, Link, Message, Secret, Time, ViewVersion};

/// What a node knows of the other copies of its notes.
#[derive(Default)]
pub(super) struct NoteCopies {
    /// For each note that it has passed on, who has synced that.
    holders: BTreeMap<Label, Vec<Holder>>,
    /// Each try goes to the next node, since one may be full.
    tries: usize,
    due: Time,
    /// The newest roster under which all older notes are safe.
    repaired: ViewVersion,
}

impl NoteCopies {
    pub fn stored(&mut self, label: Label, holder: Holder) {
        if let Some(holders) = self.holders.get_mut(&label) {
            holders.retain(|it| it.node != holder.node);
            holders.push(holder);
        }
    }

    /// The nodes that would make a note safer, from the one after ours on. There are none once it is safe.
    fn takers(&self, agent: &Agent, label: Label) -> Vec<NodeId> {
        let (view, others) = (agent.view(), self.holders.get(&label).into_iter().flatten());
        let holders = others.filter(|&&it| view.roster.vouches_for(it)).map(|it| it.node).chain(agent.me);
        let holders = Vec::from_iter(holders.filter(|&it| view.roster.serves(it)));
        if view.count_copies(&holders) >= 2 {
            return Vec::new();
        }
        let is_of_use = |&node: &NodeId| holders.iter().all(|&it| view.may_pair(it, node));
        let mut takers = Vec::from_iter(view.roster.serving().filter(is_of_use));
        takers.sort_by_key(|&node| Some(node) < agent.me);
        takers
    }
}

impl Storage {
    /// Only the client that has the slice may leave a note. It sends the note again until it has a receipt.
    pub(super) fn take_handover(
        &mut self,
        cx: &mut Context,
        room: usize,
        from: Link,
        (label, secret): (Label, Secret),
        is_intact: bool,
        body: Bytes,
    ) {
        let Key::Handover { source, incarnation, .. } = label.key else { return };
        let is_opener = cx.agent.view().turn_in(source, incarnation, secret).is_some();
        if is_opener && body.len() <= MAX_HANDOVER_BYTES {
            self.free_old_handovers(source);
            self.put(cx, room, Some(from), Item { label, replicated: label.len }, is_intact, body);
        }
    }

    /// The newest stays until a newer one is synced.
    pub(super) fn free_old_handovers(&mut self, source: SourceId) {
        for old in Vec::from_iter(self.handovers(source).rev().skip(1)) {
            self.block_index.free(old);
        }
    }

    /// Passes on each note that is not safe.
    pub(super) fn copy_handovers(&mut self, agent: &mut Agent) {
        if agent.now < self.note_copies.due {
            return;
        }
        let (unsafe_notes, copies) = (self.unsafe_handovers(agent), &mut self.note_copies);
        copies.holders.retain(|label, _| self.block_index.held.contains_key(&label.key));
        if unsafe_notes.is_empty() {
            copies.tries = 0;
            return;
        }
        for (label, takers) in unsafe_notes {
            if let Some(note) = self.block_index.body(label.key) {
                let (node, item) =
                    (takers[copies.tries % takers.len()], Item { label, replicated: label.len });
                copies.holders.entry(label).or_default();
                agent.send_with(Link::Node(node), Message::Put(item), note);
            }
        }
        (copies.tries, copies.due) = (copies.tries + 1, agent.now + RETRY_INTERVAL);
    }

    /// The newest roster under which all older notes are safe.
    pub(super) fn handovers_repaired(&mut self, agent: &Agent) -> ViewVersion {
        if self.unsafe_handovers(agent).is_empty() {
            self.note_copies.repaired = agent.view().roster.changed;
        }
        self.note_copies.repaired
    }

    /// Each source's newest note, if it is older than the roster and some nodes would make it safer, with those.
    fn unsafe_handovers(&self, agent: &Agent) -> Vec<(Label, Vec<NodeId>)> {
        let mut newest = BTreeMap::new();
        for (key, held) in self.block_index.held.range(first_key(0)..) {
            if let Key::Handover { source, .. } = key {
                newest.insert(source, held);
            }
        }
        let older = newest.into_values().filter(|held| held.arrived < agent.view().roster.changed);
        let notes = older.map(|held| (held.item.label, self.note_copies.takers(agent, held.item.label)));
        notes.filter(|(_, takers)| !takers.is_empty()).collect()
    }

    /// A source's newest note, if it has any. One that may only be unreadable for a while has no bytes. `None` while it is
    /// being read.
    pub(super) fn newest_handover(&mut self, source: SourceId) -> Option<(Option<Label>, Bytes)> {
        let is_theirs = |label: &Label| matches!(label.key, Key::Handover { source: of, .. } if of == source);
        let suspects = self.block_index.quarantine().undecided().map(|item| item.label);
        let (unread, readable) =
            (suspects.filter(is_theirs).max_by_key(|it| it.key), self.handovers(source).next_back());
        match readable.filter(|it| Some(it.key) >= unread.map(|it| it.key)) {
            Some(label) => Some((readable, self.block_index.body(label.key)?)),
            None => Some((unread, Bytes::new())),
        }
    }

    /// The notes of a source that are synced and readable, oldest first.
    fn handovers(&self, source: SourceId) -> impl DoubleEndedIterator<Item = Label> {
        self.block_index.held.range(first_key(source)..first_key(source + 1)).map(|(_, held)| held.item.label)
    }
}

fn first_key(source: SourceId) -> Key {
    Key::Handover { source, incarnation: Incarnation(0), serial: 0 }
}
