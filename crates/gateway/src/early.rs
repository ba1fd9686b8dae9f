//! The queue of packets that are stamped ahead of the array clock.
//!
//! They stay out of the frames, so that a wrong clock cannot take the place of the right samples.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::piece::Span;

/// The memory that an entry takes beside its samples.
const ENTRY_BYTES: usize = 128;

/// What is known of a packet beside its samples.
#[derive(Clone, Copy)]
pub(crate) struct Stamp {
    pub arrival: Duration,
    /// The position at which its samples end.
    pub end: u64,
    pub is_last_of_heap: bool,
}

pub(crate) struct EarlyPacket {
    pub stamp: Stamp,
    lane: usize,
    start: u64,
    bytes: Box<[u8]>,
}

#[derive(Default)]
pub(crate) struct EarlyQueue {
    /// Sorted by end, and then by a serial number.
    packets: BTreeMap<(u64, u64), EarlyPacket>,
    next_serial: u64,
    sample_bytes: usize,
}

impl EarlyPacket {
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

    pub fn push(&mut self, stamp: Stamp, Span { lane, start, bytes }: Span) {
        self.sample_bytes += bytes.len();
        self.next_serial += 1;
        self.packets
            .insert((stamp.end, self.next_serial), EarlyPacket { stamp, lane, start, bytes: bytes.into() });
    }

    /// The key and stamp of each packet, the nearest first.
    pub fn stamps(&self) -> impl Iterator<Item = ((u64, u64), Stamp)> {
        self.packets.iter().map(|(key, packet)| (*key, packet.stamp))
    }

    pub fn remove(&mut self, key: (u64, u64)) -> Option<EarlyPacket> {
        self.packets.remove(&key).inspect(|it| self.sample_bytes -= it.bytes.len())
    }

    pub fn pop_furthest(&mut self) -> Option<EarlyPacket> {
        self.remove(*self.packets.keys().next_back()?)
    }
}
