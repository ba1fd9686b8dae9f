//! New senders whose descriptors have yet to come.
//!
//! Their samples may have another layout than the input. So no frame is closed from their first sample on, until the
//! descriptors come or are overdue. A sender that never sends any costs one such delay.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

/// Further senders are not waited for.
const MAX_ENTRIES: usize = 1 << 12;

#[derive(Default)]
pub(crate) struct Probation {
    /// By lane and sender.
    entries: BTreeMap<(usize, SocketAddr), Entry>,
}

struct Entry {
    heard_at: Duration,
    due: Duration,
    /// The first position that is held back. It is `None` once the wait has been given up.
    first: Option<u64>,
}

impl Probation {
    /// Holds back all from `position` on, for the `time` that begins with its arrival.
    pub fn hold(&mut self, lane: usize, sender: SocketAddr, position: u64, time: Range<Duration>) {
        if self.entries.len() < MAX_ENTRIES {
            let entry = self.entries.entry((lane, sender)).or_insert(Entry {
                heard_at: time.start,
                due: time.end,
                first: Some(position),
            });
            entry.heard_at = time.start;
            entry.first = entry.first.map(|it| it.min(position));
        }
    }

    pub fn pass(&mut self, lane: usize, sender: SocketAddr) {
        self.entries.remove(&(lane, sender));
    }

    /// A sender that has kept `silence` may have finished, and is waited for only if it sends again.
    pub fn expire(&mut self, now: Duration, silence: Duration) {
        self.entries.retain(|_, it| now < it.due.min(it.heard_at + silence));
    }

    /// Waits no longer for the senders that are chosen by their lane and their first position.
    pub fn give_up(&mut self, is_chosen: impl Fn(usize, u64) -> bool) {
        for (&(lane, _), entry) in &mut self.entries {
            entry.first.take_if(|first| is_chosen(lane, *first));
        }
    }

    /// Those for whom a lane is held back.
    pub fn senders_of(&self, lane: usize) -> impl Iterator<Item = SocketAddr> {
        let least = SocketAddr::from(([0; 4], 0));
        self.entries.range((lane, least)..(lane + 1, least)).filter_map(|(key, it)| it.first.map(|_| key.1))
    }

    /// The first position that is held back.
    pub fn first(&self) -> Option<u64> {
        self.entries.values().filter_map(|it| it.first).min()
    }
}
