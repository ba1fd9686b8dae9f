//! Joins packets by their sender and heap number.
//!
//! Senders reuse heap numbers, so this is a guess. It is made for descriptors, and for samples only on request.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::SocketAddr;
use std::time::Duration;

use super::packet::{MAX_WORDS, Packet, Word};
use super::{Arrival, Datagram, TIMESTAMP, footprint};

type Key = (SocketAddr, u64);

pub(super) struct Joiner {
    max_idle: Duration,
    max_bytes: usize,
    bytes: usize,
    /// A whole heap stays until it expires, so that a repeat of one of its packets does not begin it again.
    heaps: HashMap<Key, Heap>,
    by_last_arrival: BTreeSet<(Duration, Key)>,
}

#[derive(Clone)]
pub(super) struct Heap {
    /// The fields that all its packets share.
    head: Packet<'static>,
    words: Vec<Word>,
    /// The payload up to the first gap.
    prefix: Vec<u8>,
    /// By where their payloads begin and end.
    datagrams: BTreeMap<(usize, usize), Datagram>,
    /// The keys of those that have been decoded by themselves.
    decoded: BTreeSet<(usize, usize)>,
    last_arrival: Duration,
    bytes: usize,
}

impl Joiner {
    pub fn new(max_idle: Duration, max_bytes: usize) -> Joiner {
        Joiner { max_idle, max_bytes, bytes: 0, heaps: HashMap::new(), by_last_arrival: BTreeSet::new() }
    }

    /// Removes the heap that has this packet's number, if the packet cannot be one of it. Call it before `add`.
    pub fn remove_contradicted(
        &mut self,
        arrival: Arrival,
        packet: &Packet,
        datagram: &[u8],
    ) -> Option<Heap> {
        let key = (arrival.sender, packet.heap_number);
        let heap = self.heaps.get(&key)?;
        let may_own =
            arrival.time.abs_diff(heap.last_arrival) < self.max_idle && heap.may_own(packet, datagram);
        if may_own { None } else { self.remove(key) }
    }

    /// Returns the packet's heap, unless the packet is a repeat.
    pub fn add(&mut self, arrival: Arrival, packet: &Packet, datagram: &[u8]) -> Option<&Heap> {
        let key = (arrival.sender, packet.heap_number);
        let heap = self.heaps.entry(key).or_insert_with(|| Heap::new(packet));
        if heap.datagrams.contains_key(&(packet.offset, packet.end())) {
            return None;
        }
        self.by_last_arrival.remove(&(heap.last_arrival, key));
        self.by_last_arrival.insert((arrival.time, key));
        self.bytes += heap.add(arrival, packet, datagram);
        Some(heap)
    }

    /// Notes that a packet which has been added is also decoded by itself.
    pub fn note_decoded(&mut self, arrival: Arrival, packet: &Packet) {
        if let Some(heap) = self.heaps.get_mut(&(arrival.sender, packet.heap_number)) {
            heap.decoded.insert((packet.offset, packet.end()));
        }
    }

    /// What has arrived of a heap.
    pub fn get(&self, sender: SocketAddr, heap_number: u64) -> Option<Packet<'_>> {
        self.heaps.get(&(sender, heap_number)).map(Heap::joined)
    }

    /// Removes the heap that has been idle longest, if it has expired or memory is short.
    pub fn pop_expired(&mut self, now: Duration) -> Option<Heap> {
        let &(then, key) = self.by_last_arrival.first()?;
        if now.saturating_sub(then) >= self.max_idle || self.bytes > self.max_bytes {
            self.remove(key)
        } else {
            None
        }
    }

    fn remove(&mut self, key: Key) -> Option<Heap> {
        let heap = self.heaps.remove(&key)?;
        self.by_last_arrival.remove(&(heap.last_arrival, key));
        self.bytes -= heap.bytes;
        Some(heap)
    }
}

impl Heap {
    fn new(&Packet { address_bits, heap_number, heap_bytes, .. }: &Packet) -> Heap {
        Heap {
            head: Packet { address_bits, heap_number, heap_bytes, offset: 0, words: &[], payload: &[] },
            words: Vec::new(),
            prefix: Vec::new(),
            datagrams: BTreeMap::new(),
            decoded: BTreeSet::new(),
            last_arrival: Duration::ZERO,
            bytes: 0,
        }
    }

    /// All its pointers, and its payload up to the first gap.
    pub fn joined(&self) -> Packet<'_> {
        Packet { words: &self.words, payload: &self.prefix, ..self.head }
    }

    pub fn datagrams(&self) -> impl Iterator<Item = (Arrival, &[u8])> {
        self.datagrams.values().map(|(arrival, bytes)| (*arrival, &bytes[..]))
    }

    pub fn undecoded(&self) -> impl Iterator<Item = (Arrival, &[u8])> {
        self.datagrams.keys().zip(self.datagrams()).filter(|it| !self.decoded.contains(it.0)).map(|it| it.1)
    }

    fn may_own(&self, packet: &Packet, datagram: &[u8]) -> bool {
        let timestamps = packet.immediate(TIMESTAMP).zip(self.joined().immediate(TIMESTAMP));
        let before = self.datagrams.range(..(packet.end(), 0)).next_back();
        let overlapped = before.filter(|((_, end), _)| *end > packet.offset);
        let fits = match (packet.heap_bytes, self.head.heap_bytes) {
            (Some(theirs), Some(ours)) => theirs == ours,
            (Some(theirs), None) => self.datagrams.keys().all(|&(_, end)| end <= theirs),
            (None, ours) => ours.is_none_or(|it| packet.end() <= it),
        };
        packet.address_bits == self.head.address_bits
            && fits
            && timestamps.is_none_or(|(theirs, ours)| theirs == ours)
            && overlapped.is_none_or(|(_, (_, bytes))| bytes == datagram)
            && self.words.len() + packet.words.len() <= MAX_WORDS
    }

    /// Returns the memory that the packet takes.
    fn add(&mut self, arrival: Arrival, packet: &Packet, datagram: &[u8]) -> usize {
        let new_words: Vec<_> = packet.item_words().filter(|it| !self.words.contains(it)).collect();
        self.words.extend(new_words);
        self.head.heap_bytes = self.head.heap_bytes.or(packet.heap_bytes);
        self.datagrams.insert((packet.offset, packet.end()), (arrival, datagram.to_vec()));
        for (&(start, _), (_, bytes)) in self.datagrams.range((self.prefix.len(), 0)..) {
            if start != self.prefix.len() {
                break;
            }
            self.prefix.extend_from_slice(Packet::parse(bytes).expect("it has been parsed before").payload);
        }
        let bytes = footprint(datagram) + datagram.len();
        (self.last_arrival, self.bytes) = (arrival.time, self.bytes + bytes);
        bytes
    }
}
