//! Requests for whole blocks: by sources that adopt them, by whoever wants a table, and by nodes that lack a copy.
//!
//! A request of a few bytes has megabytes read and sent, and a source can have nodes make such requests on its behalf.
//! So each right has one block read at a time, apart from the reads for tasks, and no more is sent than its asker takes.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::Storage;
use super::block_index::BlockIndex;
use crate::limits::{MAX_FETCHES, MAX_MEMBER_FETCHES};
use crate::model::block::{Key, Label};
use crate::model::view::RunId;
use crate::node::Context;
use crate::settings::FETCHES_IN_FLIGHT;
use crate::wire::report::DiskCondition;
use crate::{Footprint, Link, Message, Right};

/// By the right of those who ask. `None` is for the tables that members need, which are not held back.
#[derive(Default)]
pub(super) struct Fetches(BTreeMap<Option<Right>, Queue>);

#[derive(Default)]
struct Queue {
    waiting: BTreeSet<(Key, Link)>,
    /// The last block that was read for it.
    read: Option<Label>,
}

impl Fetches {
    pub fn is_idle(&self) -> bool {
        self.0.values().all(|queue| queue.waiting.is_empty())
    }

    /// The part of [`BlockIndex::reading_bytes`] that is for these.
    pub fn reading_bytes(&self, block_index: &BlockIndex, footprint: Footprint) -> usize {
        let reads =
            self.0.values().filter_map(|queue| queue.read.filter(|&it| block_index.is_being_read(it)));
        reads.map(|label| footprint.in_memory(label.plain_body_len())).sum()
    }

    pub fn lost(&mut self, link: Link) {
        self.0.values_mut().for_each(|queue| queue.waiting.retain(|&(_, from)| from != link));
    }
}

impl Storage {
    /// Whoever is told that a block is missing asks again.
    pub(super) fn fetch(&mut self, cx: &mut Context, from: Link, run: RunId, key: Key) {
        let is_input = matches!(key, Key::Input { .. });
        let right = cx.clients.right(from).or(is_input.then_some(Right::Member));
        // A source must adopt every block that its recovery scan found, even one whose sync will never end.
        let is_stuck = self.disk.condition() != DiskCondition::Sound && is_input;
        if let Some((item, body)) = self.block_index.unsynced(key).filter(|_| is_stuck && cx.is_current(run))
            && cx.can_answer(from)
        {
            self.send_block(cx, right, from, Message::Fetched(item), body);
        }
        let max_waiting = match right {
            None => usize::MAX,
            Some(Right::Member) => MAX_MEMBER_FETCHES,
            Some(_) => MAX_FETCHES,
        };
        let is_held = cx.is_current(run) && self.block_index.held.contains_key(&key);
        let waiting = &mut self.fetches.0.entry(right).or_default().waiting;
        // A node that restores a backlog, or is paused, must not keep out a source that has a few blocks to adopt.
        let asks_little = || waiting.iter().filter(|it| it.1 == from).nth(FETCHES_IN_FLIGHT - 1).is_none();
        if is_held && (waiting.len() < max_waiting || (right == Some(Right::Member) && asks_little())) {
            waiting.insert((key, from));
        } else {
            cx.agent.send(from, Message::Missing { key });
        }
    }

    pub fn serve_fetches(&mut self, cx: &mut Context) {
        let mut fetches = std::mem::take(&mut self.fetches);
        for (&right, Queue { waiting, read }) in &mut fetches.0 {
            read.take_if(|label| !self.block_index.is_being_read(*label));
            waiting.retain(|&(key, link)| !self.serve_fetch(cx, right, key, link, read));
        }
        self.fetches = fetches;
    }

    /// Returns whether it is done with.
    fn serve_fetch(
        &mut self,
        cx: &mut Context,
        right: Option<Right>,
        key: Key,
        link: Link,
        read: &mut Option<Label>,
    ) -> bool {
        let Some(item) = self.block_index.held.get(&key).map(|held| held.item) else {
            cx.agent.send(link, Message::Missing { key });
            return true;
        };
        if right.is_some() && !cx.can_answer(link) {
            // A client that gets no reply asks again, and one that reads nothing must not keep its places.
            return right != Some(Right::Member);
        }
        if right.is_some() && !self.block_index.is_cached(key) {
            if read.is_some()
                || self.block_index.is_being_read(item.label)
                    && !self.block_index.is_only_checking(item.label)
            {
                return false;
            }
            *read = Some(item.label);
        }
        let Some(body) = self.block_index.body(key) else { return false };
        self.send_block(cx, right, link, Message::Fetched(item), body);
        true
    }

    fn send_block(
        &mut self,
        cx: &mut Context,
        right: Option<Right>,
        link: Link,
        message: Message,
        body: Bytes,
    ) {
        let body = match right {
            None => body,
            Some(Right::Member) => cx.answer_budget.charge(link, body),
            Some(_) => cx.clients.charge(cx.agent.now, link, body),
        };
        cx.agent.send_with(link, message, body);
    }
}
