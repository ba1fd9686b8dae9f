//! Puts heaps together from packets that come in any order, twice, or never.
//!
//! A heap is awaited while its packets keep coming, and in a pause while its place is open. It is not kept for longer,
//! since it takes memory, and a sender that starts again uses the same numbers for other samples.
//! So after a pause, or once its sender has used a number again, a heap takes only packets that repeat its timestamp.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::ops::{Deref, Range};
use std::time::Duration;

use retune_buffer::Buffer;

use super::packet::{Counter, Items, Packet};
use super::{Arrival, Counts, TIMESTAMP};

/// Senders count their heaps for themselves.
type Key = (SocketAddr, u64);

const MOST_HEAPS: usize = 1 << 16;
const MOST_ITEMS: usize = 1 << 10;
/// Even a heap whose place is open is given up after so many waits with no packet. It may be a stray from the future.
const MOST_IDLE_WAITS: u32 = 32;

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
    wait: Duration,
    most_bytes: usize,
    bytes: usize,
    begun: HashMap<Key, Slot>,
    /// Counts the heaps that have begun. And what that was when each sender was last seen to use a number again.
    serial: u64,
    restarts: HashMap<SocketAddr, u64>,
    /// Those that began less than `wait` ago, by the time of their first packets.
    young: VecDeque<(Duration, Key)>,
    /// The rest, by when they were last found to be worth keeping. They are the first to give way.
    old: VecDeque<(Duration, Key)>,
}

enum Slot {
    Partial(Partial),
    /// With its timestamp. It stays for a while, so that a repeat of one of its packets does not begin it again.
    Whole(Option<Counter>),
}

struct Partial {
    serial: u64,
    /// When its last new piece came.
    heard_at: Duration,
    /// When its last packet reached the machine. Unlike ours, that clock runs on while we are paused.
    arrived_at: Option<Duration>,
    /// Whether its sender may have started again since it began.
    is_doubted: bool,
    items: Items,
    /// Rubbish where no piece has come.
    payload: Buffer,
    lacking: usize,
    /// What has come, in order.
    pieces: Vec<Range<usize>>,
}

impl Heaps {
    pub fn new(wait: Duration, most_bytes: usize) -> Heaps {
        Heaps {
            wait,
            most_bytes,
            bytes: 0,
            begun: HashMap::new(),
            serial: 0,
            restarts: HashMap::new(),
            young: VecDeque::new(),
            old: VecDeque::new(),
        }
    }

    /// Returns the heap that this packet makes whole.
    pub fn add<'a>(
        &mut self,
        now: Duration,
        Arrival { sender, time }: Arrival,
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
            let is_huge = len > self.most_bytes / 64;
            let most_bytes = if is_huge { self.most_bytes / 2 } else { self.most_bytes };
            while self.bytes + len > most_bytes || self.begun.len() >= MOST_HEAPS {
                if is_huge && self.old.is_empty() && self.bytes + len > most_bytes {
                    counts.incomplete += u64::from(packet.offset == 0);
                    return None;
                }
                let (_, oldest) = self.old.pop_front().or_else(|| self.young.pop_front())?;
                self.forget(oldest, counts);
            }
            self.serial += 1;
            self.begun.insert(key, Slot::Partial(Partial::new(self.serial, now, len)));
            self.young.push_back((now, key));
            self.bytes += len;
        }
        let slot = self.begun.get_mut(&key)?;
        // This is the only sign of a restart that was too quick to be a pause.
        if let Slot::Whole(Some(old)) = *slot
            && packet.items.counter(TIMESTAMP, &[]).is_some_and(|new| new != old)
        {
            self.restarts.insert(sender, self.serial);
            counts.incomplete += u64::from(packet.offset == 0);
        }
        let Slot::Partial(partial) = slot else { return None };
        let has_restarted = self.restarts.get(&sender).is_some_and(|&serial| serial >= partial.serial);
        let has_paused = partial.arrived_at.is_some_and(|then| time.abs_diff(then) >= self.wait);
        partial.is_doubted |= has_restarted || has_paused || partial.idle(now) >= self.wait;
        if !partial.may_own(&packet) {
            // Its number may have been used again, and pieces of two heaps must not pass for one.
            self.serial += 1;
            *partial = Partial::new(self.serial, now, partial.payload.len());
            counts.incomplete += 1;
        }
        partial.arrived_at = Some(time);
        partial.add(now, packet);
        let whole = (partial.lacking == 0).then(|| Slot::Whole(partial.timestamp()))?;
        let Slot::Partial(Partial { items, payload, .. }) = std::mem::replace(slot, whole) else {
            return None;
        };
        self.bytes -= payload.len();
        Some(Heap { items, payload: Payload::Assembled(payload) })
    }

    /// `is_open` says whether a heap with that timestamp, and of so many bytes, would still be in time.
    pub fn expire(&mut self, now: Duration, is_open: impl Fn(Counter, usize) -> bool, counts: &mut Counts) {
        let wait = self.wait;
        let is_due = |(since, _): &mut (Duration, Key)| now.saturating_sub(*since) >= wait;
        let is_awaited = |it: &Partial| {
            let is_in_time = || it.timestamp().is_some_and(|timestamp| is_open(timestamp, it.payload.len()));
            it.idle(now) < wait || (it.idle(now) < wait * MOST_IDLE_WAITS && is_in_time())
        };
        while let Some((_, key)) = self.old.pop_front_if(is_due).or_else(|| self.young.pop_front_if(is_due)) {
            if matches!(&self.begun[&key], Slot::Partial(partial) if is_awaited(partial)) {
                self.old.push_back((now, key));
            } else {
                self.forget(key, counts);
            }
        }
    }

    fn forget(&mut self, key: Key, counts: &mut Counts) {
        // Forged senders must not fill the memory.
        if self.restarts.len() > MOST_HEAPS {
            self.restarts.clear();
        }
        if let Some(Slot::Partial(partial)) = self.begun.remove(&key) {
            self.bytes -= partial.payload.len();
            counts.incomplete += 1;
        }
    }
}

impl Partial {
    fn new(serial: u64, now: Duration, len: usize) -> Partial {
        Partial {
            serial,
            heard_at: now,
            arrived_at: None,
            is_doubted: false,
            items: Items::default(),
            payload: Buffer::new(len),
            lacking: len,
            pieces: vec![],
        }
    }

    fn idle(&self, now: Duration) -> Duration {
        now.saturating_sub(self.heard_at)
    }

    /// If that has come.
    fn timestamp(&self) -> Option<Counter> {
        let known = self.pieces.iter().fold(0, |end, piece| if piece.start == end { piece.end } else { end });
        self.items.counter(TIMESTAMP, &self.payload[..known])
    }

    /// Whether the packet can be taken for one of this heap.
    fn may_own(&self, packet: &Packet) -> bool {
        let timestamps =
            packet.items.counter(TIMESTAMP, &[]).and_then(|theirs| Some((theirs, self.timestamp()?)));
        let piece = packet.offset..packet.offset + packet.payload.len();
        let contradicts = || self.pieces.contains(&piece) && self.payload[piece.clone()] != *packet.payload;
        timestamps.map_or_else(|| !self.is_doubted && !contradicts(), |(theirs, ours)| theirs == ours)
    }

    /// Where it belongs among the pieces, unless it overlaps one.
    fn place_for(&self, piece: &Range<usize>) -> Option<usize> {
        let place = self.pieces.partition_point(|other| other.end <= piece.start);
        self.pieces.get(place).is_none_or(|next| piece.end <= next.start).then_some(place)
    }

    fn add(&mut self, now: Duration, packet: Packet) {
        let piece = packet.offset..packet.offset + packet.payload.len();
        if let Some(place) = self.place_for(&piece).filter(|_| packet.heap_bytes == self.payload.len()) {
            self.heard_at = now;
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
