//! A source's handover note: a few bytes that it leaves with the nodes for whoever opens its slice later.
//!
//! It is for what a successor must know although no controller may be there to record it, and no block may follow.
//! Every node stores the note, so any recovery scan that could find an acknowledged block finds it too.

use bytes::Bytes;
use retune_compiler::NodeId;

use super::writer::Identity;
use crate::agent::Agent;
use crate::limits::MAX_FRAME;
use crate::model::block::{Holder, Key, Label, checksum};
use crate::settings::RETRY_INTERVAL;
use crate::{Link, Message, Time};

const NOTES_PER_TURN: u64 = u64::MAX / MAX_FRAME;

#[derive(Default)]
pub(super) struct Handover {
    /// The newest note that a scan has found.
    found: Option<(Key, Bytes)>,
    /// The newest that a node has, and could not read.
    unread: Option<Key>,
    /// Our own, and how many we have left.
    note: Option<Bytes>,
    serial: u64,
    /// The label under which it was last sent, who has synced that, and when the others are asked again.
    label: Option<Label>,
    holders: Vec<Holder>,
    due: Time,
}

impl Handover {
    /// The notes of a sender must rank above those of all earlier senders of its incarnation.
    pub fn of_turn(from_frame: u64) -> Handover {
        Handover { serial: from_frame * NOTES_PER_TURN, ..Handover::default() }
    }

    pub fn found(&self) -> Option<Bytes> {
        self.found.as_ref().map(|(_, note)| note.clone())
    }

    /// Takes the note that a node has sent with its answer to a scan.
    pub fn find(&mut self, label: Label, note: Bytes) {
        if checksum(&note) != label.crc {
            self.unread = self.unread.max(Some(label.key));
        } else if self.found.as_ref().is_none_or(|(key, _)| *key < label.key) {
            self.found = Some((label.key, note));
        }
    }

    /// Whether the scan must be repeated, since no node could read the newest note. Reads may fail on all at once, and pass.
    pub fn take_is_unread(&mut self) -> bool {
        self.unread.take() > self.found.as_ref().map(|(key, _)| *key)
    }

    pub fn leave(&mut self, note: Bytes) {
        (self.note, self.serial, self.label) = (Some(note), self.serial + 1, None);
    }

    pub fn stored(&mut self, label: Label, holder: Holder) {
        if self.label == Some(label) {
            self.holders.retain(|it| it.node != holder.node);
            self.holders.push(holder);
        }
    }

    /// Whether our last note is as safe as an acknowledged block.
    pub fn is_safe(&self, agent: &Agent) -> bool {
        let nodes = Vec::from_iter(self.holders.iter().map(|it| it.node));
        self.note.is_none() || (self.label.is_some() && agent.view().count_copies(&nodes) >= 2)
    }

    /// Sends the note to the nodes that lack it, which include any that are new or have restarted. A new note waits while
    /// the source `is_yielding`, since its successor's rank above it, although they may be older.
    pub fn send(&mut self, agent: &mut Agent, id: &Identity, is_yielding: bool) {
        let Some(note) = self.note.as_ref().filter(|_| self.label.is_some() || !is_yielding) else { return };
        let key = Key::Handover { source: id.source, incarnation: id.incarnation, serial: self.serial };
        let label = self.label.filter(|it| it.key == key).unwrap_or_else(|| {
            (self.holders, self.due) = Default::default();
            Label::new(id.run, key, id.incarnation, note)
        });
        self.label = Some(label);
        if agent.now >= self.due {
            self.due = agent.now + RETRY_INTERVAL;
            let roster = &agent.view().roster;
            self.holders.retain(|&it| roster.vouches_for(it));
            let lacks = |&node: &NodeId| !self.holders.contains(&Holder { node, since: roster[node].since });
            for node in Vec::from_iter(roster.alive().filter(lacks)) {
                agent.send_with(
                    Link::Node(node),
                    Message::Handover { label, secret: id.secret },
                    note.clone(),
                );
            }
        }
    }
}
