//! Puts heaps together from packets that come in any order, twice, or never.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::ops::{Deref, Range};
use std::time::Duration;

use retune_buffer::Buffer;

use super::Counts;
use super::packet::{Items, Packet};

/// Senders count their heaps for themselves.
type Key = (SocketAddr, u64);

const MOST_HEAPS: usize = 1 << 16;
const MOST_ITEMS: usize = 1 << 10;

pub(super) struct Heap<'a> {
    pub items: Items,
    pub payload: Payload<'a>,
}

pub(super) enum Payload<'a> {
    OnePacket(&'a [u8]),
    Assembled(Buffer),
}

impl Deref for Payload<'_> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Payload::OnePacket(bytes) => bytes,
            Payload::Assembled(buffer) => buffer,
        }
    }
}

pub(super) struct Heaps {
    patience: Duration,
    most_bytes: usize,
    bytes: usize,
    /// `None` once it is whole, so that a repeat of one of its packets does not begin it again.
    begun: HashMap<Key, Option<Partial>>,
    /// By the time of their first packets.
    order: VecDeque<(Duration, Key)>,
}

struct Partial {
    items: Items,
    /// Rubbish where no piece has come.
    payload: Buffer,
    lacking: usize,
    /// What has come, in order.
    pieces: Vec<Range<usize>>,
}

impl Heaps {
    pub fn new(patience: Duration, most_bytes: usize) -> Heaps {
        Heaps { patience, most_bytes, bytes: 0, begun: HashMap::new(), order: VecDeque::new() }
    }

    /// Returns the heap that this packet makes whole.
    pub fn add<'a>(
        &mut self,
        now: Duration,
        sender: SocketAddr,
        packet: Packet<'a>,
        counts: &mut Counts,
    ) -> Option<Heap<'a>> {
        let (key, len) = ((sender, packet.heap), packet.heap_bytes);
        if packet.payload.len() == len {
            return Some(Heap { items: packet.items, payload: Payload::OnePacket(packet.payload) });
        }
        if !self.begun.contains_key(&key) {
            if len > self.most_bytes / 4 {
                counts.malformed_packets += 1;
                return None;
            }
            // Packets that announce huge heaps must not push out those that are half there.
            if len > self.most_bytes / 64 && self.bytes + len > self.most_bytes / 2 {
                counts.incomplete += u64::from(packet.offset == 0);
                return None;
            }
            while self.bytes + len > self.most_bytes || self.order.len() >= MOST_HEAPS {
                self.forget_oldest(counts);
            }
            let partial =
                Partial { items: Items::default(), payload: Buffer::new(len), lacking: len, pieces: vec![] };
            self.begun.insert(key, Some(partial));
            self.order.push_back((now, key));
            self.bytes += len;
        }
        let slot = self.begun.get_mut(&key)?;
        slot.as_mut()?.add(packet);
        let Partial { items, payload, .. } = slot.take_if(|partial| partial.lacking == 0)?;
        self.bytes -= payload.len();
        Some(Heap { items, payload: Payload::Assembled(payload) })
    }

    pub fn expire(&mut self, now: Duration, counts: &mut Counts) {
        while self.order.front().is_some_and(|&(since, _)| now.saturating_sub(since) >= self.patience) {
            self.forget_oldest(counts);
        }
    }

    fn forget_oldest(&mut self, counts: &mut Counts) {
        if let Some(partial) = self.order.pop_front().and_then(|(_, key)| self.begun.remove(&key)?) {
            self.bytes -= partial.payload.len();
            counts.incomplete += 1;
        }
    }
}

impl Partial {
    fn add(&mut self, packet: Packet) {
        let piece = packet.offset..packet.offset + packet.payload.len();
        let place = self.pieces.partition_point(|other| other.end <= piece.start);
        let is_new = self.pieces.get(place).is_none_or(|next| piece.end <= next.start);
        if is_new && packet.heap_bytes == self.payload.len() {
            self.payload[piece.clone()].copy_from_slice(packet.payload);
            self.lacking -= piece.len();
            self.pieces.splice(place..place, Some(piece).filter(|piece| !piece.is_empty()));
            for pointer in packet.items.0 {
                if self.items.0.len() < MOST_ITEMS && !self.items.0.contains(&pointer) {
                    self.items.0.push(pointer);
                }
            }
        }
    }
}
