//! Puts heaps together from packets that come in any order, twice, or never.
//!
//! A heap is awaited while its packets keep coming, and in a pause while its place is open. It is not kept for longer,
//! since it takes memory, and a sender that starts again uses the same numbers for other samples.
//! Such a sender shows itself by a packet that contradicts what has come, or by going back to a lower number. All
//! those packets may be lost, but it cannot be back at a number much sooner than it got there before.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::net::SocketAddr;
use std::ops::{Deref, Range};
use std::time::Duration;

use retune_buffer::Buffer;

use super::packet::{Counter, Items, Packet};
use super::{Counts, TIMESTAMP};

/// Senders count their heaps for themselves.
type Key = (SocketAddr, u64);

const MOST_HEAPS: usize = 1 << 16;
const MOST_ITEMS: usize = 1 << 10;
/// Even a heap whose place is open is given up after so many waits with no packet. It may be a stray from the future.
const MOST_IDLE_WAITS: u32 = 32;
const MOST_SENDERS: usize = 1 << 14;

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
    /// `None` once it is whole, so that a repeat of one of its packets does not begin it again.
    begun: HashMap<Key, Option<Partial>>,
    /// Those that began less than `wait` ago, by the time of their first packets.
    young: VecDeque<(Duration, Key)>,
    /// The rest, by when they were last found to be worth keeping. They are the first to give way.
    old: VecDeque<(Duration, Key)>,
    /// The old ones, less those whose senders have begun a lower number since they were last looked at.
    undoubted: BTreeSet<Key>,
    lives: HashMap<SocketAddr, Life>,
}

/// A sender's counting, since it last may have started again.
struct Life {
    began: Duration,
    /// The latest heap that it has begun.
    number: u64,
    heard_at: Duration,
}

struct Partial {
    /// When its last new piece came.
    heard_at: Duration,
    /// For how long its sender had been counting when it began.
    sender_age: Duration,
    /// Whether it was ever without a packet for a whole wait.
    has_paused: bool,
    /// Whether its sender may have started again in that pause. It then takes only packets that have its timestamp.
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
            young: VecDeque::new(),
            old: VecDeque::new(),
            undoubted: BTreeSet::new(),
            lives: HashMap::new(),
        }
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
        let is_new = !self.begun.contains_key(&key);
        if is_new || self.begin_anew(now, key, &packet, counts) {
            self.doubt_beyond(now, key);
        }
        if packet.payload.len() == len {
            return Some(Heap { items: packet.items, payload: Payload::OnePacket(packet.payload) });
        }
        if is_new {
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
            let sender_age = self.sender_age(now, key);
            self.begun.insert(key, Some(Partial { sender_age, ..Partial::new(now, len) }));
            self.young.push_back((now, key));
            self.bytes += len;
        }
        let slot = self.begun.get_mut(&key)?;
        slot.as_mut()?.add(now, packet);
        let Partial { items, payload, .. } = slot.take_if(|partial| partial.lacking == 0)?;
        self.bytes -= payload.len();
        Some(Heap { items, payload: Payload::Assembled(payload) })
    }

    /// Notes that a sender begins a heap, and returns for how long it has been counting at the least.
    fn sender_age(&mut self, now: Duration, (sender, number): Key) -> Duration {
        if self.lives.len() >= MOST_SENDERS {
            self.lives.clear();
        }
        let life = self.lives.entry(sender).or_insert(Life { began: now, number, heard_at: now });
        if number <= life.number && now.saturating_sub(life.heard_at) >= self.wait {
            life.began = now;
        }
        (life.number, life.heard_at) = (number, now);
        now.saturating_sub(life.began)
    }

    /// Does so if the heap's number may have been used again, since pieces of two heaps must not pass for one.
    fn begin_anew(&mut self, now: Duration, key: Key, packet: &Packet, counts: &mut Counts) -> bool {
        let Some(Some(partial)) = self.begun.get_mut(&key) else { return false };
        partial.has_paused |= partial.idle(now) >= self.wait;
        partial.is_doubted |= partial.idle(now) >= self.wait.max(partial.sender_age / 2);
        let is_other = (partial.has_paused || partial.is_doubted) && !partial.may_own(packet);
        if is_other {
            *partial = Partial::new(now, partial.payload.len());
            counts.incomplete += 1;
        }
        is_other
    }

    /// A sender that has only stalled goes on where it was. So if it begins this heap, its later ones that have paused
    /// may be from before it started again.
    fn doubt_beyond(&mut self, now: Duration, (sender, number): Key) {
        while let Some(&key) = self.undoubted.range((sender, number)..=(sender, u64::MAX)).next() {
            self.undoubted.remove(&key);
            if let Some(Some(partial)) = self.begun.get_mut(&key) {
                partial.is_doubted |= partial.idle(now) >= self.wait;
            }
        }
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
            if self.begun[&key].as_ref().is_some_and(is_awaited) {
                self.old.push_back((now, key));
                self.undoubted.insert(key);
            } else {
                self.forget(key, counts);
            }
        }
    }

    fn forget(&mut self, key: Key, counts: &mut Counts) {
        self.undoubted.remove(&key);
        if let Some(partial) = self.begun.remove(&key).flatten() {
            self.bytes -= partial.payload.len();
            counts.incomplete += 1;
        }
    }
}

impl Partial {
    fn new(now: Duration, len: usize) -> Partial {
        Partial {
            heard_at: now,
            sender_age: Duration::ZERO,
            has_paused: false,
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
        let piece = packet.offset..packet.offset + packet.payload.len();
        let is_repeat = || self.pieces.contains(&piece) && self.payload[piece.clone()] == *packet.payload;
        let timestamps = packet.items.counter(TIMESTAMP, &[]).zip(self.timestamp());
        timestamps.map_or(!self.is_doubted, |(theirs, ours)| theirs == ours)
            && packet.heap_bytes == self.payload.len()
            && (self.place_for(&piece).is_some() || is_repeat())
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
