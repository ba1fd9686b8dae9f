//! The antenna of a heap that does not name one. Only the plain layout allows that, and only on request.
//!
//! In SPEAD an item keeps its value until it is sent again, and spead2 by default sends only what has changed. But a
//! lost heap may have named another antenna. So a heap inherits its sender's antenna only if every heap since the
//! sender's first has arrived, with no gap in heap numbers or in time, and the sender has never named another.
//!
//! That relies on one series of heap numbers for each socket, as a stream of spead2 has. So the sender must also have
//! begun with descriptors, as spead2 does. Firmware that has none may well count each antenna's heaps apart.

use std::collections::VecDeque;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use super::packet::{Number, Packet};
use super::{FIRST_ANTENNA, Layout, TIMESTAMP};

/// How many heaps are remembered, and so how far they may be reordered without breaking the chain.
const MAX_RECENT: usize = 64;
/// A heap is recognised by its pointers, which usually hold its timestamp, and by this much of its payload.
const FINGERPRINT_BYTES: usize = 256;

/// What one sender has said of its antenna.
#[derive(Default)]
pub(super) struct Naming {
    antenna: Option<u64>,
    /// Whether it sends for several antennas, which may each have been named only once.
    is_shared: bool,
    /// The number of the first heap that has not arrived. `None` if the chain is broken.
    next: Option<u64>,
    /// The number of the chain's last heap of samples, with its timestamp.
    last: Option<(u64, u64)>,
    /// The numbers and fingerprints of the last heaps that named no antenna.
    recent: VecDeque<(u64, u64)>,
    /// The timestamp and fingerprint of the first heap of samples that named no antenna, since one was last named.
    first_unnamed: Option<(Number, u64)>,
}

impl Naming {
    pub fn name(&mut self, heap_number: u64, antenna: u64, is_described: bool) {
        self.is_shared |= self.antenna.replace(antenna).is_some_and(|it| it != antenna);
        // Each packet of a heap names it again. Senders count from 0 or 1.
        let follows = self.next.is_some_and(|next| [heap_number, heap_number + 1].contains(&next));
        let is_unbroken = follows || (is_described && (1..heap_number).all(|it| self.has_seen(it)));
        (self.next, self.last) = (is_unbroken.then_some(heap_number + 1), None);
    }

    /// Looks at a heap as it arrives, and returns whether it is the first to name no antenna. That one should be held
    /// for a moment: if the sender has an antenna whose name was lost, another heap of the same time will follow.
    pub fn preview(&mut self, heap: &Packet, layout: &Layout) -> bool {
        if heap.has(FIRST_ANTENNA) {
            // Some senders leave the item out for antenna 0 only.
            let unnamed = self.first_unnamed.take();
            self.is_shared |= unnamed.is_some_and(|it| Some(it.0) == heap.number(TIMESTAMP, None));
        } else if heap.may_be_whole()
            && let Some(timestamp) = heap.samples_extent(layout).and(heap.number(TIMESTAMP, None))
        {
            let is_first = self.first_unnamed.is_none();
            let first = *self.first_unnamed.get_or_insert_with(|| (timestamp, fingerprint(heap)));
            self.is_shared |= first.0 == timestamp && first.1 != fingerprint(heap);
            return is_first;
        }
        false
    }

    /// Notes a whole heap that names no antenna, and returns its antenna if that is certain.
    pub fn inherit(&mut self, heap: &Packet) -> Option<u64> {
        let entry @ (number, _) = (heap.heap_number, fingerprint(heap));
        if !self.recent.contains(&entry) {
            // A number that is used again shows that the sender has restarted, perhaps with another antenna.
            if self.next.take_if(|next| number < *next).is_some() || self.has_seen(number) {
                self.recent.clear();
            }
            self.recent.truncate(MAX_RECENT - 1);
            self.recent.push_front(entry);
        }
        let next = (self.next?..=number).find(|&it| !self.has_seen(it)).unwrap_or(number + 1);
        self.next = self.next.max(Some(next));
        self.antenna.filter(|_| number < next && !self.is_shared)
    }

    /// Notes a heap of so many `samples` whose antenna is named or inherited, and returns whether that still holds.
    /// Numbers alone would miss a sender that restarted, and was not heard until it had counted up to the same number.
    pub fn is_continuous(&mut self, number: u64, timestamp: Number, samples: u64) -> bool {
        let (last_number, last_timestamp) = *self.last.get_or_insert((number, timestamp.value));
        if number > last_number {
            let advance = timestamp.value.wrapping_sub(last_timestamp) & (u64::MAX >> (64 - timestamp.bits));
            self.next.take_if(|_| !(1..=samples.saturating_mul(number - last_number)).contains(&advance));
            self.last = Some((number, timestamp.value));
        }
        self.next.is_some()
    }

    fn has_seen(&self, number: u64) -> bool {
        self.recent.iter().any(|it| it.0 == number)
    }
}

fn fingerprint(heap: &Packet) -> u64 {
    let tail = &heap.payload[heap.payload.len().saturating_sub(FINGERPRINT_BYTES)..];
    BuildHasherDefault::<DefaultHasher>::default().hash_one((heap.words, tail))
}
