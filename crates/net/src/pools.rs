//! What the connections with one right share. Each right has pools of its own, so none can starve another.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use retune_rights::limits::Quota;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{Limits, Right};

/// What an idle connection takes, mostly for TLS.
const CONNECTION_BYTES: usize = 16 << 10;

pub struct Pools {
    /// The switchboard's, tightened to the right's quota.
    pub limits: Limits,
    pub intake: Intake,
    /// The bytes of replies that have yet to be read.
    pub replies: Arc<AtomicUsize>,
    seats: Arc<Semaphore>,
    queue: Arc<Semaphore>,
}

impl Pools {
    pub fn new(right: Right, limits: &Limits) -> Pools {
        let (limits, quota) = (limits.for_right(right), Quota::of(right));
        Pools {
            intake: Intake::new(limits.intake_bytes),
            replies: Arc::default(),
            seats: Arc::new(Semaphore::new(limits.callers)),
            queue: Arc::new(Semaphore::new(quota.queued_messages)),
            limits,
        }
    }

    /// About how much memory its connections and their messages take, without the large bodies that are being sent.
    pub fn bytes(&self) -> usize {
        let connections = self.limits.callers - self.seats.available_permits();
        connections * CONNECTION_BYTES
            + self.replies.load(Relaxed)
            + self.intake.main.used()
            + self.intake.slow.used()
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
    waiting: AtomicUsize,
}

struct Lane {
    room: Arc<Semaphore>,
    bytes: usize,
}

/// One message's part of the intake.
pub struct Room {
    _permit: OwnedSemaphorePermit,
    bytes: usize,
    is_in_slow_lane: bool,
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

    fn used(&self) -> usize {
        self.bytes - self.room.available_permits()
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
    fn new(bytes: usize) -> Intake {
        Intake { main: Lane::new(bytes), slow: Lane::new(bytes.div_ceil(2)), waiting: AtomicUsize::new(0) }
    }

    pub async fn reserve(&self, bytes: usize) -> Room {
        struct Waiting<'a>(&'a AtomicUsize);
        impl Drop for Waiting<'_> {
            fn drop(&mut self) {
                self.0.fetch_sub(1, Relaxed);
            }
        }
        let permit = match self.main.try_reserve(bytes) {
            Some(permit) => permit,
            None => {
                self.waiting.fetch_add(1, Relaxed);
                let _waiting = Waiting(&self.waiting);
                let permit = self.main.room.clone().acquire_many_owned(self.main.permits(bytes));
                permit.await.expect("the intake is never closed")
            }
        };
        Room { _permit: permit, bytes, is_in_slow_lane: false }
    }

    /// Whether another message is waiting for room.
    pub fn is_awaited(&self) -> bool {
        self.waiting.load(Relaxed) > 0
    }

    /// Moves a message to the slow lane. Returns false if that is full.
    pub fn demote(&self, room: &mut Room) -> bool {
        let Some(permit) = self.slow.try_reserve(room.bytes) else { return false };
        *room = Room { _permit: permit, bytes: room.bytes, is_in_slow_lane: true };
        true
    }
}
