//! What the connections with one right share. Each right has pools of its own, so none can starve another.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use retune_rights::limits::Quota;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use crate::outbox::UnreadReplies;
use crate::turns::Turns;
use crate::{Limits, Right};

/// What a connection takes once it has been busy, mostly for TLS.
const CONNECTION_BYTES: usize = 40 << 10;

pub struct Pools {
    /// The switchboard's, tightened to the right's quota.
    pub limits: Limits,
    pub intake: Intake,
    pub replies: Arc<UnreadReplies>,
    pub turns: Turns,
    /// A larger body is read and thrown away, unless it fits the main lane of the intake.
    pub useful_body_bytes: AtomicUsize,
    seats: Arc<Semaphore>,
    queue: Arc<Semaphore>,
}

impl Pools {
    pub fn new(right: Right, limits: &Limits) -> Pools {
        let (limits, quota) = (limits.for_right(right), Quota::of(right));
        let outsize_bytes =
            if right == Right::Member { usize::MAX } else { limits.head_bytes + limits.body_bytes };
        Pools {
            intake: Intake::new(limits.intake_bytes, outsize_bytes),
            replies: Arc::default(),
            turns: Turns::new(limits.turn),
            useful_body_bytes: AtomicUsize::new(usize::MAX),
            seats: Arc::new(Semaphore::new(limits.callers)),
            queue: Arc::new(Semaphore::new(quota.queued_messages)),
            limits,
        }
    }

    /// About how much memory its connections and their messages take, without the large bodies that are being sent.
    ///
    /// From the first call on, an outsize message waits for the next call, so that its owner can make room for it.
    pub fn meter(&self) -> usize {
        self.intake.is_metered.store(true, Relaxed);
        self.intake.metered.notify_waiters();
        let connections = self.limits.callers - self.seats.available_permits();
        connections * CONNECTION_BYTES + self.replies.bytes() + self.intake.held.load(Relaxed)
    }

    pub fn has_use_for(&self, body_bytes: usize) -> bool {
        body_bytes <= self.useful_body_bytes.load(Relaxed).max(self.intake.main.bytes)
    }

    /// Room for one more caller, if there is any.
    pub fn seat(&self) -> Option<OwnedSemaphorePermit> {
        self.seats.clone().try_acquire_owned().ok()
    }

    /// A place among the messages that wait for the shell. Connections get them in turn.
    pub async fn place_in_queue(&self) -> OwnedSemaphorePermit {
        self.queue.clone().acquire_owned().await.expect("the queue is never closed")
    }
}

/// Memory for large messages that are arriving, given out in turn.
///
/// A message that arrives slowly while others wait is moved to a second, smaller lane, and so frees its room.
pub struct Intake {
    main: Lane,
    slow: Lane,
    /// A message that is larger than the main lane needs its true size here as well. Each lane could take one, and
    /// a client's may be half of a node's memory.
    outsize: Lane,
    /// The true size of all the messages that have room.
    held: Arc<AtomicUsize>,
    waiting: AtomicUsize,
    /// See [`Pools::meter`].
    is_metered: AtomicBool,
    metered: Notify,
}

struct Lane {
    room: Arc<Semaphore>,
    bytes: usize,
}

/// One message's part of the intake.
pub struct Room {
    permit: OwnedSemaphorePermit,
    _outsize: Option<OwnedSemaphorePermit>,
    held: Arc<AtomicUsize>,
    bytes: usize,
    is_in_slow_lane: bool,
}

impl Drop for Room {
    fn drop(&mut self) {
        self.held.fetch_sub(self.bytes, Relaxed);
    }
}

impl Room {
    pub fn is_in_slow_lane(&self) -> bool {
        self.is_in_slow_lane
    }
}

impl Lane {
    fn new(bytes: usize) -> Lane {
        let bytes = bytes.min(u32::MAX as usize);
        Lane { room: Arc::new(Semaphore::new(bytes)), bytes }
    }

    /// A message that is larger than the lane takes all of it.
    fn permits(&self, bytes: usize) -> u32 {
        bytes.min(self.bytes) as u32
    }

    fn try_reserve(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        self.room.clone().try_acquire_many_owned(self.permits(bytes)).ok()
    }
}

impl Intake {
    fn new(bytes: usize, outsize_bytes: usize) -> Intake {
        let [main, slow, outsize] = [bytes, bytes.div_ceil(2), outsize_bytes].map(Lane::new);
        let (held, waiting, is_metered, metered) = Default::default();
        Intake { main, slow, outsize, held, waiting, is_metered, metered }
    }

    pub async fn reserve(&self, bytes: usize) -> Room {
        // In this order, so that smaller messages pass one that waits for another of its kind.
        let outsize =
            if bytes > self.main.bytes { Some(self.enter(&self.outsize, bytes).await) } else { None };
        let permit = self.enter(&self.main, bytes).await;
        self.held.fetch_add(bytes, Relaxed);
        let room = Room { permit, _outsize: outsize, held: self.held.clone(), bytes, is_in_slow_lane: false };
        if bytes > self.main.bytes && self.is_metered.load(Relaxed) {
            self.metered.notified().await;
        }
        room
    }

    async fn enter(&self, lane: &Lane, bytes: usize) -> OwnedSemaphorePermit {
        struct Waiting<'a>(&'a AtomicUsize);
        impl Drop for Waiting<'_> {
            fn drop(&mut self) {
                self.0.fetch_sub(1, Relaxed);
            }
        }
        if let Some(permit) = lane.try_reserve(bytes) {
            return permit;
        }
        self.waiting.fetch_add(1, Relaxed);
        let _waiting = Waiting(&self.waiting);
        lane.room.clone().acquire_many_owned(lane.permits(bytes)).await.expect("the intake is never closed")
    }

    /// Whether another message is waiting for room.
    pub fn is_awaited(&self) -> bool {
        self.waiting.load(Relaxed) > 0
    }

    /// Moves a message to the slow lane. Returns false if that is full.
    pub fn demote(&self, room: &mut Room) -> bool {
        let Some(permit) = self.slow.try_reserve(room.bytes) else { return false };
        (room.permit, room.is_in_slow_lane) = (permit, true);
        true
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Waker};

    use super::*;

    const MIB: usize = 1 << 20;

    #[tokio::test]
    async fn the_largest_messages_of_clients_arrive_one_at_a_time_and_count_in_full() {
        let limits = Limits { intake_bytes: 16 * MIB, client_body_bytes: 128 * MIB, ..Limits::default() };
        let pools = Pools::new(Right::Feed, &limits);
        let mut first = pools.intake.reserve(128 * MIB).await;
        assert!(pools.intake.demote(&mut first));
        let mut second = pin!(pools.intake.reserve(100 * MIB));
        assert!(second.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
        let small = pools.intake.reserve(MIB).await;
        assert_eq!(pools.intake.held.load(Relaxed), 129 * MIB);
        drop((first, small));
        let _second = second.await;
        assert_eq!(pools.meter(), 100 * MIB);
    }

    #[tokio::test]
    async fn an_outsize_message_takes_no_memory_until_its_owner_has_counted_it() {
        let pools = Pools::new(Right::Feed, &Limits { intake_bytes: 16 * MIB, ..Limits::default() });
        assert_eq!(pools.meter(), 0);
        drop(pools.intake.reserve(16 * MIB).await);
        let (mut room, mut context) =
            (pin!(pools.intake.reserve(100 * MIB)), Context::from_waker(Waker::noop()));
        assert!(room.as_mut().poll(&mut context).is_pending());
        assert_eq!(pools.meter(), 100 * MIB);
        assert!(room.as_mut().poll(&mut context).is_ready());
    }
}
