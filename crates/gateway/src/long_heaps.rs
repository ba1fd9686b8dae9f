//! The first packets of heaps that end ahead of the array clock.
//!
//! A right sender may send each packet as soon as it is sampled, so such a heap is no fault. But if any packet of it is
//! early, they all have a wrong timestamp. So each waits a moment for the rest of a burst.

use std::collections::{BTreeMap, VecDeque};

use crate::clock::Verdict;
use crate::early::{EarlyQueue, QueuedPacket, Stamp};
use crate::piece::Span;

pub(crate) struct LongHeaps {
    /// For each lane, in the order of arrival.
    waiting: Vec<VecDeque<QueuedPacket>>,
    /// How many of them begin at each byte of their lanes.
    starts: BTreeMap<u64, usize>,
    sample_bytes: usize,
    memory_bytes: usize,
}

impl LongHeaps {
    pub fn new(lanes: usize) -> LongHeaps {
        LongHeaps {
            waiting: (0..lanes).map(|_| VecDeque::new()).collect(),
            starts: BTreeMap::new(),
            sample_bytes: 0,
            memory_bytes: 0,
        }
    }

    pub fn sample_bytes(&self) -> usize {
        self.sample_bytes
    }

    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn push(&mut self, stamp: Stamp, span: Span) {
        self.sample_bytes += span.bytes.len();
        self.memory_bytes += EarlyQueue::cost(span);
        *self.starts.entry(span.start).or_default() += 1;
        self.waiting[span.lane].push_back(QueuedPacket::new(Verdict::Place, stamp, span));
    }

    /// Removes the packets of a lane's heaps that are chosen by their ends.
    pub fn remove_heaps(&mut self, lane: usize, is_chosen: impl Fn(u64) -> bool) -> Vec<QueuedPacket> {
        let removed;
        (removed, self.waiting[lane]) =
            self.waiting[lane].drain(..).partition(|it| is_chosen(it.stamp.heap_end));
        self.forget(removed.into())
    }

    /// Removes each lane's oldest packets, as long as they are ready.
    pub fn remove_ready(&mut self, is_ready: impl Fn(&QueuedPacket) -> bool) -> Vec<QueuedPacket> {
        let mut removed = Vec::new();
        for lane in self.waiting.iter_mut().take_while(|_| self.memory_bytes > 0) {
            removed.extend(std::iter::from_fn(|| lane.pop_front_if(|it| is_ready(it))));
        }
        self.forget(removed)
    }

    /// The first byte of any lane that a waiting packet has.
    pub fn first_byte(&self) -> Option<u64> {
        self.starts.keys().next().copied()
    }

    fn forget(&mut self, packets: Vec<QueuedPacket>) -> Vec<QueuedPacket> {
        for span in packets.iter().map(QueuedPacket::span) {
            if let Some(count @ 2..) = self.starts.remove(&span.start) {
                self.starts.insert(span.start, count - 1);
            }
            self.sample_bytes -= span.bytes.len();
            self.memory_bytes -= EarlyQueue::cost(span);
        }
        packets
    }
}
