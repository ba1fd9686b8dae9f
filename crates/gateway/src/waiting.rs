//! The heaps whose verdict is not final.
//!
//! Their packets stay out of the frames, so that a wrong clock cannot take the place of the right samples. If a heap's
//! place closes or the buffer fills, its samples are salvaged as doubted, and only the notes on it wait here.

use std::collections::{BTreeMap, BTreeSet};

use crate::piece::Span;
use crate::stamp::{Heap, Stamp};
use crate::verdict::Verdict;

/// The memory that a packet takes beside its samples.
const PACKET_OVERHEAD: usize = 128;
/// The most heaps that wait without their samples, in all lanes together. Further ones stay doubted.
const MAX_SALVAGED_HEAPS: usize = 1 << 16;

/// Heaps are sorted by where they begin, and then by their arrival.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key {
    pub start: u64,
    /// It is also the number of the heap's [case](crate::Salvaged::case).
    pub serial: u64,
    pub lane: usize,
}

pub(crate) struct Entry {
    pub heap: Heap,
    pub verdict: Verdict,
    /// It is `None` once the samples have been salvaged.
    packets: Option<Vec<Packet>>,
}

pub(crate) struct Packet {
    pub stamp: Stamp,
    lane: usize,
    start: u64,
    bytes: Box<[u8]>,
}

pub(crate) struct Waiting {
    lanes: Vec<BTreeMap<Key, Entry>>,
    with_samples: BTreeSet<Key>,
    salvaged_heaps: usize,
    last_serial: u64,
    packets: usize,
    sample_bytes: usize,
}

impl Entry {
    pub fn is_salvaged(&self) -> bool {
        self.packets.is_none()
    }
}

impl Packet {
    pub fn span(&self) -> Span<'_> {
        Span { lane: self.lane, start: self.start, bytes: &self.bytes }
    }
}

impl Waiting {
    pub fn new(lanes: usize) -> Waiting {
        Waiting {
            lanes: (0..lanes).map(|_| BTreeMap::new()).collect(),
            with_samples: BTreeSet::new(),
            salvaged_heaps: 0,
            last_serial: 0,
            packets: 0,
            sample_bytes: 0,
        }
    }

    /// The memory that a span would take here.
    pub fn cost(span: Span) -> usize {
        span.bytes.len() + PACKET_OVERHEAD
    }

    pub fn sample_bytes(&self) -> usize {
        self.sample_bytes
    }

    pub fn memory_bytes(&self) -> usize {
        self.sample_bytes + self.packets * PACKET_OVERHEAD
    }

    pub fn insert(&mut self, lane: usize, heap: Heap, verdict: Verdict) -> Key {
        self.last_serial += 1;
        let key = Key { start: heap.start, serial: self.last_serial, lane };
        self.lanes[lane].insert(key, Entry { heap, verdict, packets: Some(Vec::new()) });
        self.with_samples.insert(key);
        key
    }

    pub fn get(&mut self, key: Key) -> Option<&mut Entry> {
        self.lanes[key.lane].get_mut(&key)
    }

    /// A lane's last heap that begins at or before `start`.
    pub fn last_up_to(&mut self, lane: usize, start: u64) -> Option<(Key, &mut Entry)> {
        let found = self.lanes[lane].range_mut(..=Key { start, serial: u64::MAX, lane }).next_back();
        found.map(|(key, entry)| (*key, entry))
    }

    /// A lane's first heap, or that which follows another.
    pub fn next(&self, lane: usize, after: Option<Key>) -> Option<Key> {
        let from = after.map_or(Key { start: 0, serial: 0, lane }, |it| Key { serial: it.serial + 1, ..it });
        self.lanes[lane].range(from..).next().map(|it| *it.0)
    }

    /// The furthest heap whose samples are still here.
    pub fn furthest(&self) -> Option<Key> {
        self.with_samples.last().copied()
    }

    /// Returns whether the heap still keeps its samples here.
    pub fn push(&mut self, key: Key, stamp: Stamp, Span { lane, start, bytes }: Span) -> bool {
        let Some(packets) = self.get(key).and_then(|it| it.packets.as_mut()) else { return false };
        packets.push(Packet { stamp, lane, start, bytes: bytes.into() });
        (self.packets, self.sample_bytes) = (self.packets + 1, self.sample_bytes + bytes.len());
        true
    }

    /// Takes a heap's packets, and leaves the notes on it if there is room for them.
    pub fn take_packets(&mut self, key: Key) -> Vec<Packet> {
        let Some(packets) = self.get(key).and_then(|it| it.packets.take()) else { return Vec::new() };
        self.with_samples.remove(&key);
        self.packets -= packets.len();
        self.sample_bytes -= packets.iter().map(|it| it.bytes.len()).sum::<usize>();
        self.salvaged_heaps += 1;
        if self.salvaged_heaps > MAX_SALVAGED_HEAPS {
            self.remove(key);
        }
        packets
    }

    pub fn remove(&mut self, key: Key) -> Vec<Packet> {
        let packets = self.take_packets(key);
        self.salvaged_heaps -= usize::from(self.lanes[key.lane].remove(&key).is_some());
        packets
    }
}
