//! Tells a slow link from a slow disk, and both from a node that is only short of processor time.

use retune_compiler::Resource;

use crate::Usage;
use crate::watch::{AMPLE, Norms, since};

/// By now sources have begun to send third copies.
const LATE_SECONDS: f64 = 0.25;
/// A resource that is in use for this part of the time is what the others wait for.
const DISK_BOUND: f64 = 0.5;
const PROCESSOR_BOUND: f64 = 0.5;
const SEND_BOUND: f64 = 0.8;
/// A node that uses less than this part of its processor is waiting for its input.
const IDLE: f64 = 0.6;
/// A disk or a wait stands out from a good node's by the first factor, and then until it is within the second.
const UNUSUAL: f64 = 2.5;
const STILL_UNUSUAL: f64 = 1.7;

/// One node over about a second. Rates are bytes a second.
#[derive(Clone, Copy, Default)]
pub(crate) struct Traffic {
    /// In the busier direction.
    pub carried: f64,
    written: f64,
    /// Parts of the time: sends could not go on; writes waited for the disk itself; the node needed
    /// the processor at all, and for anything but its tasks.
    pub blocked: f64,
    writing: f64,
    active: f64,
    serving: f64,
    /// The mean seconds from a source's send to its receipt, if there were any.
    pub wait: Option<f64>,
}

impl Traffic {
    /// `granted` is the part of a core that the node gets. `receipts` are their number and their seconds.
    pub fn between(old: &Usage, new: &Usage, granted: f64, receipts: (u64, f64)) -> Traffic {
        let seconds = since(new.clock, old.clock);
        let rate = |bytes: fn(&Usage) -> u64| bytes(new).saturating_sub(bytes(old)) as f64 / seconds;
        let part = |time: fn(&Usage) -> std::time::Duration| since(time(new), time(old)) / seconds;
        let active = part(|it| it.meters.processor) / granted;
        let serving = active - part(|it| it.meters.workers.processor) / granted;
        Traffic {
            carried: rate(|it| it.meters.received_bytes).max(rate(|it| it.meters.sent_bytes)),
            written: rate(|it| it.disk_bytes),
            blocked: part(|it| it.meters.send_blocked),
            // Time in a write includes any wait for the processor, which is no fault of the disk's.
            writing: (part(|it| it.meters.disk_busy) - serving).max(0.0),
            active,
            serving,
            wait: (receipts.0 > 0).then(|| receipts.1 / receipts.0 as f64),
        }
    }

    /// What the disk did while it was in use. It may be able to do more.
    pub fn disk_rate(&self) -> Option<f64> {
        (self.written > 0.0).then(|| (self.written / self.writing).min(AMPLE))
    }

    /// The link or the disk that sources waited for, with its rate, whatever other nodes do.
    pub fn bound(&self, frame_bytes: f64) -> Option<(Resource, f64)> {
        let wait = self.wait.filter(|&wait| wait > LATE_SECONDS)?;
        match self.is_disk_to_blame(frame_bytes, wait) {
            true => Some((Resource::Disk, self.disk_rate()?)),
            false => (self.active < IDLE).then(|| (Resource::Link, self.link_rate(frame_bytes, wait))),
        }
    }

    /// Samples of the link and the disk, unless nothing tried them. Each is ample unless it stands out from
    /// those of good nodes by more than the processor's `slowness` explains. Once it is known to be scarce it
    /// gets less input, so it need no longer be late.
    pub fn rates(
        &self,
        norms: &Norms,
        slowness: f64,
        link: Option<f64>,
        disk: Option<f64>,
    ) -> Option<(f64, f64)> {
        // A slow receiver would block everybody alike.
        if self.blocked > SEND_BOUND + UNUSUAL * norms.blocked && !self.is_starved() {
            return Some((self.carried, AMPLE));
        }
        let wait = self.wait?;
        let is_late = wait > LATE_SECONDS * slowness;
        let stands_out = |factor: f64, known: Option<f64>| match known {
            Some(_) => factor > STILL_UNUSUAL * slowness,
            None => factor > UNUSUAL * slowness && is_late,
        };
        if self.is_disk_to_blame(norms.frame_bytes, wait) {
            return Some((
                AMPLE,
                self.disk_rate().filter(|rate| stands_out(norms.disk / rate, disk)).unwrap_or(AMPLE),
            ));
        }
        let rate = self.link_rate(norms.frame_bytes, wait);
        Some(match link {
            _ if self.is_starved() || !stands_out(wait / norms.wait, link) => (AMPLE, AMPLE),
            Some(known) if !is_late => (rate.max(known), AMPLE),
            _ => (rate, AMPLE),
        })
    }

    fn is_starved(&self) -> bool {
        self.serving > PROCESSOR_BOUND
    }

    /// Whether the disk's own rate explains most of the wait.
    fn is_disk_to_blame(&self, frame_bytes: f64, wait: f64) -> bool {
        let apparent = self.written.max(frame_bytes / (2.0 * wait));
        self.disk_rate().is_some_and(|rate| rate * DISK_BOUND < apparent)
    }

    /// A frame arrives all at once, so even a link that is idle in between shows its rate.
    fn link_rate(&self, frame_bytes: f64, wait: f64) -> f64 {
        self.carried.max(frame_bytes / (2.0 * wait))
    }
}
