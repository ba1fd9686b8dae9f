//! Frames from one connection, with bodies read straight into aligned buffers.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use crc_fast::Digest;
use retune_buffer::Buffer;
use serde::de::DeserializeOwned;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

use crate::frame::{CHECKSUM, HEADER_BYTES, Header};
use crate::meter::Meter;
use crate::transport::Transport;
use crate::{Limits, LinkError};

/// How far each connection reads ahead. Messages no larger need no room in the intake, so that bulk
/// data on other links never holds them up.
const SMALL_BYTES: usize = 4 << 10;
/// A body is read in stretches that are still in the core's cache when they are summed.
const STRETCH_BYTES: usize = 256 << 10;
/// A message that gains less than `TRICKLE_BYTES` in a `TICK` is stalled.
const TICK: Duration = Duration::from_millis(500);
const TRICKLE_BYTES: usize = 1 << 10;

/// Room for large messages, shared by all the connections of a switchboard, and given out in turn.
pub struct Intake {
    room: Arc<Semaphore>,
    bytes: usize,
    waiting: AtomicUsize,
}

impl Intake {
    pub fn new(bytes: usize) -> Intake {
        let bytes = bytes.min(u32::MAX as usize);
        Intake { room: Arc::new(Semaphore::new(bytes)), bytes, waiting: AtomicUsize::new(0) }
    }

    async fn reserve(&self, bytes: usize) -> OwnedSemaphorePermit {
        struct Waiting<'a>(&'a AtomicUsize);
        impl Drop for Waiting<'_> {
            fn drop(&mut self) {
                self.0.fetch_sub(1, Relaxed);
            }
        }
        let bytes = bytes.min(self.bytes) as u32;
        if let Ok(room) = self.room.clone().try_acquire_many_owned(bytes) {
            return room;
        }
        self.waiting.fetch_add(1, Relaxed);
        let _waiting = Waiting(&self.waiting);
        self.room.clone().acquire_many_owned(bytes).await.expect("the intake is never closed")
    }
}

pub struct Received<M> {
    pub message: M,
    pub body: Bytes,
    pub checksum: u32,
    /// Held until the shell has taken the message.
    _room: Option<OwnedSemaphorePermit>,
}

pub struct Reader<'a> {
    transport: &'a Transport,
    intake: &'a Intake,
    limits: &'a Limits,
    meter: &'a Meter,
    ahead: Vec<u8>,
    unread: Range<usize>,
}

impl<'a> Reader<'a> {
    pub fn new(transport: &'a Transport, intake: &'a Intake, limits: &'a Limits, meter: &'a Meter) -> Self {
        Reader { transport, intake, limits, meter, ahead: vec![0; SMALL_BYTES], unread: 0..0 }
    }

    pub async fn next<M: DeserializeOwned>(&mut self) -> Result<Received<M>, LinkError> {
        // Between messages a peer may be silent for as long as it likes.
        if self.unread.is_empty() {
            self.unread = 0..self.transport.read(&mut self.ahead, 1).await?;
            self.meter.received(self.unread.end);
        }
        let mut header = [0; HEADER_BYTES];
        self.fill(&mut header, false, |_| {}).await?;
        let header = Header::parse(&header, self.limits)?;

        let bytes = header.head_bytes + header.body_bytes;
        let large = bytes > SMALL_BYTES;
        let room = if large { Some(self.intake.reserve(bytes).await) } else { None };
        let mut head = vec![0; header.head_bytes];
        self.fill(&mut head, large, |_| {}).await?;
        let message = header.decode(&head)?;
        let (mut body, mut checksum) = (Bytes::new(), 0);
        if header.body_bytes > 0 {
            let (mut buffer, mut digest) = (Buffer::new(header.body_bytes), Digest::new(CHECKSUM));
            self.fill(&mut buffer, large, |bytes| digest.update(bytes)).await?;
            (body, checksum) = (buffer.freeze(), digest.finalize() as u32);
        }
        Ok(Received { message, body, checksum, _room: room })
    }

    /// Shows each stretch to `see` as it arrives.
    async fn fill(
        &mut self,
        into: &mut [u8],
        holds_room: bool,
        mut see: impl FnMut(&[u8]),
    ) -> Result<(), LinkError> {
        let mut filled = self.take_unread(into);
        see(&into[..filled]);
        if filled == into.len() {
            return Ok(());
        }
        let (mut tick, mut filled_at_tick) = (Instant::now() + TICK, filled);
        let (mut slow, mut stalled) = (false, Duration::ZERO);
        while filled < into.len() {
            let rest = &mut into[filled..];
            let direct = rest.len() >= SMALL_BYTES;
            // A slow message wakes us for every packet, or we could not tell it from a stalled one.
            let promised = if direct && !slow { rest.len() } else { 1 };
            let stretch = rest.len().min(STRETCH_BYTES);
            let read =
                self.transport.read(if direct { &mut rest[..stretch] } else { &mut self.ahead }, promised);
            if let Ok(count) = timeout_at(tick, read).await {
                let count = count?;
                self.meter.received(count);
                self.unread = 0..if direct { 0 } else { count };
                let count = if direct { count } else { self.take_unread(&mut into[filled..]) };
                see(&into[filled..][..count]);
                filled += count;
                continue;
            }
            // Ticks are counted, not timed, so that a pause of our own is not held against the peer.
            stalled = if filled - filled_at_tick < TRICKLE_BYTES { stalled + TICK } else { Duration::ZERO };
            let in_the_way = holds_room && stalled > TICK && self.intake.waiting.load(Relaxed) > 0;
            if in_the_way || stalled > self.limits.patience {
                return Err(LinkError::Slow("finish a message"));
            }
            (tick, filled_at_tick, slow) = (Instant::now() + TICK, filled, true);
        }
        Ok(())
    }

    fn take_unread(&mut self, into: &mut [u8]) -> usize {
        let count = self.unread.len().min(into.len());
        into[..count].copy_from_slice(&self.ahead[self.unread.start..][..count]);
        self.unread.start += count;
        count
    }
}
