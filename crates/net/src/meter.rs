//! What has passed over a link, and how long it kept us waiting.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// They only rise, so the difference of two readings describes the time between them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    pub sent_bytes: u64,
    pub received_bytes: u64,
    /// How long the socket was full while there was more to send. Bytes sent for each second of this
    /// bound the link's speed from above; a link that is never blocked is not the bottleneck.
    pub blocked: Duration,
}

/// Counts for one link, and at the same time for the switchboard that it belongs to.
#[derive(Default)]
pub struct Meter {
    total: Option<Arc<Meter>>,
    sent: AtomicU64,
    received: AtomicU64,
    blocked: Mutex<Blocked>,
}

#[derive(Default)]
struct Blocked {
    before: Duration,
    since: Option<Instant>,
}

impl Meter {
    pub fn within(total: &Arc<Meter>) -> Meter {
        Meter { total: Some(total.clone()), ..Meter::default() }
    }

    fn with_total(&self) -> impl Iterator<Item = &Meter> {
        [self].into_iter().chain(self.total.as_deref())
    }

    pub fn sent(&self, bytes: usize) {
        self.with_total().for_each(|meter| _ = meter.sent.fetch_add(bytes as u64, Relaxed));
    }

    pub fn received(&self, bytes: usize) {
        self.with_total().for_each(|meter| _ = meter.received.fetch_add(bytes as u64, Relaxed));
    }

    pub fn block(&self) {
        self.blocked.lock().unwrap().since = Some(Instant::now());
    }

    pub fn unblock(&self) {
        let since = self.blocked.lock().unwrap().since.take();
        let waited = since.map_or(Duration::ZERO, |since| since.elapsed());
        self.with_total().for_each(|meter| meter.blocked.lock().unwrap().before += waited);
    }

    pub fn traffic(&self) -> Traffic {
        let blocked = self.blocked.lock().unwrap();
        Traffic {
            sent_bytes: self.sent.load(Relaxed),
            received_bytes: self.received.load(Relaxed),
            blocked: blocked.before + blocked.since.map_or(Duration::ZERO, |since| since.elapsed()),
        }
    }
}
