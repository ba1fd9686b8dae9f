//! The sources' handover notes. A node keeps each source's newest until the run ends, and shows it to recovery scans.

use bytes::Bytes;
use retune_rights::limits::MAX_HANDOVER_BYTES;

use super::Storage;
use crate::model::block::{Item, Key, Label, SourceId};
use crate::node::Context;
use crate::{Incarnation, Link, Secret};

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
            // The newest stays until a newer one is synced.
            for old in Vec::from_iter(self.handovers(source).rev().skip(1)) {
                self.block_index.free(old);
            }
            self.put(cx, room, Some(from), Item { label, replicated: label.len }, is_intact, body);
        }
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
        let first = |source| Key::Handover { source, incarnation: Incarnation(0), serial: 0 };
        self.block_index.held.range(first(source)..first(source + 1)).map(|(_, held)| held.item.label)
    }
}
