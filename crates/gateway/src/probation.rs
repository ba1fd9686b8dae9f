//! New senders whose descriptors have yet to come.
//!
//! Their samples may have another layout than the input. So no frame is closed from their first sample on, until the
//! descriptors come or are overdue. A sender that never sends any costs one such delay.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

/// Further senders are not waited for.
const MAX_ENTRIES: usize = 1 << 12;

#[derive(Default)]
pub(crate) struct Probation {
    /// By lane and sender.
    entries: BTreeMap<(usize, SocketAddr), Entry>,
}

struct Entry {
    due: Duration,
    /// The first position that is held back. It is `None` once the wait has been given up.
    first: Option<u64>,
}

impl Probation {
    /// Holds back all from `position` on, until the time `due`.
    pub fn hold(&mut self, lane: usize, sender: SocketAddr, position: u64, due: Duration) {
        if self.entries.len() < MAX_ENTRIES {
            let entry = self.entries.entry((lane, sender)).or_insert(Entry { due, first: Some(position) });
            entry.first = entry.first.map(|it| it.min(position));
        }
    }

    pub fn pass(&mut self, lane: usize, sender: SocketAddr) {
        self.entries.remove(&(lane, sender));
    }

    pub fn expire(&mut self, now: Duration) {
        self.entries.retain(|_, it| now < it.due);
    }

    /// Waits no longer for the senders that are chosen by their lane and their first position.
    pub fn give_up(&mut self, is_chosen: impl Fn(usize, u64) -> bool) {
        for (&(lane, _), entry) in &mut self.entries {
            entry.first.take_if(|first| is_chosen(lane, *first));
        }
    }

    /// The first position that is held back.
    pub fn first(&self) -> Option<u64> {
        self.entries.values().filter_map(|it| it.first).min()
    }
}
