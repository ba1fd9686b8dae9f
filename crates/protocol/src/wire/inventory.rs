//! What a node holds of one source, in pages. A backlog can be millions of blocks, which no one message may list.

use serde::{Deserialize, Serialize};

use crate::model::block::{Item, Key};

/// A page ends with the frame in which it reaches this many blocks. One takes at most 110 bytes on the wire.
const MAX_PAGE_BLOCKS: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    Synced,
    /// It is being written, or could not be read yet. So it exists, but does not count as a copy.
    Pending,
    /// It was there once.
    Damaged,
}

/// All that a node held in a range of frames at one moment. A frame is never split between pages, so a block that
/// changes its condition while the pages are fetched is listed exactly once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    pub from_frame: u64,
    /// Where the next page begins, or `None` if this one is the last.
    pub next_frame: Option<u64>,
    pub items: Vec<(Item, Condition)>,
}

impl Page {
    /// `synced` must be in the order of frames, since only its beginning is looked at. `others` may be in any.
    pub(crate) fn new(
        from_frame: u64,
        synced: impl Iterator<Item = Item>,
        others: impl Iterator<Item = (Item, Condition)>,
    ) -> Page {
        let frame = |&(item, _): &(Item, Condition)| match item.label.key {
            Key::Input { frame, .. } => Some(frame),
            _ => None,
        };
        let is_due = |entry: &(Item, Condition)| frame(entry) >= Some(from_frame);
        let synced = synced.map(|item| (item, Condition::Synced)).filter(is_due).take(MAX_PAGE_BLOCKS);
        let mut items: Vec<_> = synced.chain(others.filter(is_due)).collect();
        items.sort_by_key(frame);
        let last = items.get(MAX_PAGE_BLOCKS - 1).and_then(frame);
        items.retain(|entry| last.is_none() || frame(entry) <= last);
        Page { from_frame, next_frame: last.map(|last| last + 1), items }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Incarnation;
    use crate::model::block::Label;
    use crate::model::view::RunId;

    #[test]
    fn pages_are_bounded_and_list_every_block_once() {
        let item = |frame| Item {
            label: Label::new(RunId(1), Key::Input { frame, source: 0 }, Incarnation(1), b"x"),
            replicated: 0,
        };
        let synced = || (0..5000).filter(|frame| frame % 7 != 0).map(item);
        let others = || (0..9000).rev().step_by(3).map(|frame| (item(frame), Condition::Damaged));

        let (mut listed, mut next, mut pages) = (Vec::new(), Some(0), 0);
        while let Some(from) = next {
            let page = Page::new(from, synced(), others());
            assert!(page.items.len() <= MAX_PAGE_BLOCKS + 1);
            listed.extend(page.items);
            (next, pages) = (page.next_frame, pages + 1);
        }

        let mut all: Vec<_> = synced().map(|item| (item, Condition::Synced)).chain(others()).collect();
        all.sort_by_key(|(item, _)| item.label.key);
        assert!(listed == all && pages > 5);
    }
}
