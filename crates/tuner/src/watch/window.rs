//! A second of one node's traffic, from its own counters and from what sources say of it.

use std::time::Duration;

use crate::numbers::{median, since};
use crate::{PutUsage, Usage};

/// Enough for a median. A window stays open while its node is silent, and sources go on reporting.
const MAX_WAITS: usize = 16_384;
const LENGTH: Duration = Duration::from_secs(1);
/// A node that spends this part of its processor outside its workers is too busy to show what its link can do.
const STARVED: f64 = 0.5;
/// A node whose own clock shows so many times the last gap between two reports has not been running.
const PAUSED: u32 = 3;

/// Rates are bytes a second, and parts are of the window's length.
pub(crate) struct Window {
    pub seconds: f64,
    /// The part of the processor time that it could have had which it used.
    pub active: f64,
    pub is_starved: bool,
    /// In the busier direction. Input counts as unpacked, as it does in the cost model.
    pub carried: f64,
    /// The part for which sends could not go on.
    pub blocked: f64,
    pub written: f64,
    pub disk_busy: f64,
    /// Of bytes that wait to be written.
    pub longest_queue: f64,
    /// Seconds since the disk was last idle or finished a write.
    pub stuck: f64,
    /// Seconds for a receipt, at the median source. A few whose own links are full say nothing of the node.
    pub wait: Option<f64>,
    /// Whether sources took any block elsewhere because this node was late.
    pub is_passed_over: bool,
    /// Whether the node stood still for as long as a window, which is no fault of its link or disk.
    pub has_paused: bool,
}

/// The one that is being gathered.
pub(crate) struct NextWindow {
    from: Usage,
    waits: Vec<f64>,
    is_passed_over: bool,
    longest_queue: u64,
    /// When the disk last moved, by the node's clock, and how much it had written.
    moved: (Duration, u64),
    /// The last report by that clock, and the gap before it.
    reported: (Duration, Duration),
}

impl NextWindow {
    pub fn new(usage: &Usage) -> NextWindow {
        NextWindow {
            from: usage.clone(),
            waits: Vec::new(),
            is_passed_over: false,
            longest_queue: usage.disk_queue,
            moved: (usage.clock, usage.disk_bytes),
            reported: (usage.clock, LENGTH),
        }
    }

    pub fn observe_puts(&mut self, puts: &PutUsage) {
        self.waits.extend(
            (puts.blocks > 0 && self.waits.len() < MAX_WAITS)
                .then(|| puts.elapsed.as_secs_f64() / puts.blocks as f64),
        );
        self.is_passed_over |= puts.diverted > 0;
    }

    /// Returns a window once one is complete. `granted` is the part of a core that the node gets.
    pub fn observe(&mut self, new: &Usage, granted: f64) -> Option<Window> {
        if new.disk_queue == 0 || new.disk_bytes != self.moved.1 {
            self.moved = (new.clock, new.disk_bytes);
        }
        self.longest_queue = self.longest_queue.max(new.disk_queue);
        let (gap, last_gap) = (new.clock - self.reported.0, self.reported.1);
        self.reported = (new.clock, gap);
        if new.clock < self.from.clock + LENGTH {
            return None;
        }
        let done = std::mem::replace(
            self,
            NextWindow { moved: self.moved, reported: self.reported, ..NextWindow::new(new) },
        );
        let seconds = since(new.clock, done.from.clock);
        let rate = |bytes: fn(&Usage) -> u64| bytes(new).saturating_sub(bytes(&done.from)) as f64 / seconds;
        let part = |time: fn(&Usage) -> Duration| since(time(new), time(&done.from)) / seconds;
        let active = part(|it| it.meters.processor) / granted;
        let (written, sent) = (rate(|it| it.disk_bytes), rate(|it| it.meters.sent_bytes));
        Some(Window {
            seconds,
            active,
            is_starved: active - part(|it| it.meters.workers.processor) / granted > STARVED,
            carried: rate(|it| it.meters.received_bytes).max(written).max(sent),
            blocked: part(|it| it.meters.send_blocked),
            written,
            disk_busy: part(|it| it.meters.disk_busy),
            longest_queue: done.longest_queue as f64,
            stuck: since(new.clock, done.moved.0),
            wait: median(done.waits.iter().copied()),
            is_passed_over: done.is_passed_over,
            has_paused: gap > LENGTH.max(last_gap * PAUSED),
        })
    }
}
