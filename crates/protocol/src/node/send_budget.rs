//! The answers, or the copies of blocks, that members have yet to read.
//!
//! Members are trusted, but one that is paused, cut off or catching up can ask for far more than it reads. Its further
//! requests then wait, which costs nothing, and not its answers. Unlike a client, it never loses its link for that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;

use super::clients::counted;
use crate::Link;

/// Unread answers may fill one of so many parts of a node's memory, and those of one link one of `SHARES` parts of that.
const MEMORY_PARTS: u64 = 8;
const SHARES: usize = 4;

pub(super) struct SendBudget {
    links: BTreeMap<Link, Arc<AtomicUsize>>,
    total: Arc<AtomicUsize>,
    max_unsent_bytes: usize,
}

impl SendBudget {
    pub fn new(memory_bytes: u64) -> SendBudget {
        let max_unsent_bytes = (memory_bytes / MEMORY_PARTS) as usize;
        SendBudget { links: BTreeMap::new(), total: Arc::default(), max_unsent_bytes }
    }

    pub fn unsent_bytes(&self) -> usize {
        self.total.load(Relaxed)
    }

    /// Whether the link may be sent another answer now. One that has read all always may, whatever the others do.
    pub fn has_room(&self, link: Link) -> bool {
        let unsent = self.links.get(&link).map_or(0, |unsent| unsent.load(Relaxed));
        unsent == 0
            || (unsent <= self.max_unsent_bytes / SHARES && self.unsent_bytes() <= self.max_unsent_bytes)
    }

    /// The same bytes, counted against the link for as long as they live.
    pub fn charge(&mut self, link: Link, body: Bytes) -> Bytes {
        counted(body, [self.links.entry(link).or_default().clone(), self.total.clone()])
    }

    pub fn forget(&mut self, link: Link) {
        self.links.remove(&link);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn members_that_do_not_read_take_a_bounded_part_of_memory_and_stop_nobody_else() {
        let (mut members, mut unread) = (SendBudget::new(32 << 20), Vec::new());
        for link in (0..8).map(Link::Caller) {
            while members.has_room(link) {
                unread.push(members.charge(link, vec![0; 100_000].into()));
            }
        }
        assert_eq!(unread.len(), 3 * 11 + 9 + 4);
        assert!(members.has_room(Link::Caller(8)));
        unread.clear();
        assert!(members.has_room(Link::Caller(0)) && members.unsent_bytes() == 0);
    }
}
