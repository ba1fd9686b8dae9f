//! The queue of packets that are stamped ahead of the array clock.
//!
//! They stay out of the frames, so that a wrong clock cannot take the place of the right samples.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::clock::Verdict;
use crate::piece::Span;

/// The memory that an entry takes beside its samples.
const ENTRY_BYTES: usize = 128;

/// What is known of a packet beside its samples.
#[derive(Clone, Copy)]
pub(crate) struct Stamp {
    pub arrival: Duration,
    /// The position at which its samples end.
    pub end: u64,
    /// The positions at which its heap begins and ends.
    pub heap_start: u64,
    pub heap_end: u64,
    pub is_last_of_heap: bool,
    /// Whether a set clock had passed it by more than the tolerance when it arrived.
    pub is_behind: bool,
    /// Whether it has waited for the clock to reach it.
    pub was_early: bool,
}

pub(crate) struct QueuedPacket {
    pub stamp: Stamp,
    pub verdict: Verdict,
    lane: usize,
    start: u64,
    bytes: Box<[u8]>,
}

#[derive(Default)]
pub(crate) struct EarlyQueue {
    /// Sorted by end, and then by a serial number.
    packets: BTreeMap<(u64, u64), QueuedPacket>,
    next_serial: u64,
    sample_bytes: usize,
}

impl QueuedPacket {
    pub fn new(verdict: Verdict, stamp: Stamp, Span { lane, start, bytes }: Span) -> QueuedPacket {
        QueuedPacket { stamp, verdict, lane, start, bytes: bytes.into() }
    }

    pub fn span(&self) -> Span<'_> {
        Span { lane: self.lane, start: self.start, bytes: &self.bytes }
    }
}

impl EarlyQueue {
    /// The memory that a span would take here.
    pub fn cost(span: Span) -> usize {
        span.bytes.len() + ENTRY_BYTES
    }

    pub fn sample_bytes(&self) -> usize {
        self.sample_bytes
    }

    pub fn memory_bytes(&self) -> usize {
        self.sample_bytes + self.packets.len() * ENTRY_BYTES
    }

    pub fn push(&mut self, verdict: Verdict, stamp: Stamp, span: Span) {
        self.sample_bytes += span.bytes.len();
        self.next_serial += 1;
        let stamp = Stamp { was_early: true, ..stamp };
        self.packets.insert((stamp.end, self.next_serial), QueuedPacket::new(verdict, stamp, span));
    }

    /// Judges the packets again, the nearest first, until `judge` returns `None`. Returns the keys of those that are
    /// to leave the queue. The packets of a heap that came within `burst` of an early one share its verdict.
    pub fn review(&mut self, burst: Duration, judge: impl Fn(Stamp) -> Option<Verdict>) -> Vec<(u64, u64)> {
        let judged = self.packets.values_mut().map_while(|packet| {
            packet.verdict = judge(packet.stamp)?;
            Some(packet.stamp.heap_end)
        });
        let Some(last) = judged.max().map(|heap_end| (heap_end, u64::MAX)) else { return Vec::new() };
        // For each lane and heap, the nearest packet so far that is still early.
        let mut early: BTreeMap<(usize, u64), (Duration, Verdict)> = BTreeMap::new();
        let mut leaving = Vec::new();
        for (&key, packet) in self.packets.range_mut(..=last).rev() {
            let (heap, arrival) = ((packet.lane, packet.stamp.heap_end), packet.stamp.arrival);
            if packet.verdict.is_early() {
                early.insert(heap, (arrival, packet.verdict));
            } else if let Some(&(_, verdict)) = early.get(&heap).filter(|it| it.0.abs_diff(arrival) <= burst)
            {
                packet.verdict = verdict;
            }
            leaving.extend(matches!(packet.verdict, Verdict::Place | Verdict::Salvage).then_some(key));
        }
        leaving.reverse();
        leaving
    }

    pub fn remove(&mut self, key: (u64, u64)) -> Option<QueuedPacket> {
        self.packets.remove(&key).inspect(|it| self.sample_bytes -= it.bytes.len())
    }

    pub fn remove_lane(&mut self, lane: usize) -> Vec<QueuedPacket> {
        let keys = Vec::from_iter(self.packets.iter().filter(|(_, it)| it.lane == lane).map(|(key, _)| *key));
        keys.into_iter().filter_map(|key| self.remove(key)).collect()
    }

    pub fn pop_furthest(&mut self) -> Option<QueuedPacket> {
        self.remove(*self.packets.keys().next_back()?)
    }
}
