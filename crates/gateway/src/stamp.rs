//! What is known of a packet, and of a heap, beside the samples.

use std::ops::Range;
use std::time::Duration;

/// A packet as a reading of its antenna's clock.
///
/// Its *lead* is its end, less the sample rate times its arrival. A delay can only lower that, so of several packets
/// of one clock, that with the greatest lead tells the time best.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sighting {
    pub arrival: Duration,
    /// The position at which its samples end.
    pub end: u64,
}

impl Sighting {
    pub fn lead(self, sample_rate: f64) -> f64 {
        self.end as f64 - sample_rate * self.arrival.as_secs_f64()
    }
}

/// One packet.
#[derive(Clone, Copy)]
pub(crate) struct Stamp {
    pub seen: Sighting,
    /// The positions at which its heap begins and ends.
    pub heap_start: u64,
    pub heap_end: u64,
    pub is_last_of_heap: bool,
    /// Whether it was over the wait ahead of the clock when it arrived.
    pub is_ahead: bool,
    /// Whether it was over the wait behind a set clock then.
    pub is_behind: bool,
    /// The least lead that was in time then.
    pub timely_lead: f64,
}

/// The packets of one heap that came together, and so share one verdict.
#[derive(Clone)]
pub(crate) struct Heap {
    /// The positions at which the whole heap begins and ends.
    pub start: u64,
    pub end: u64,
    /// The bytes of its lane from the first to the last that these packets have, and the position of that last.
    pub bytes: Range<u64>,
    pub reach: u64,
    pub first_arrival: Duration,
    pub last_arrival: Duration,
    /// The packet with the greatest lead.
    pub best: Sighting,
    /// Whether any of the packets was ahead when it arrived, and whether all were behind.
    pub was_ahead: bool,
    pub was_behind: bool,
    /// The least lead that was in time when they came. What vouches for it must do so by that clock.
    pub timely_lead: f64,
    /// Whether the rest of the array is known not to have been as late.
    pub is_overtaken: bool,
    /// Whether a packet of their heap has come in time, and not much before them.
    pub has_timely_mate: bool,
    /// When its antenna was seen to have filled every place from it up to the clock.
    pub caught_up_at: Option<Duration>,
}

impl Heap {
    pub fn of(stamp: Stamp, bytes: Range<u64>, is_overtaken: bool) -> Heap {
        Heap {
            start: stamp.heap_start,
            end: stamp.heap_end,
            bytes,
            reach: stamp.seen.end,
            first_arrival: stamp.seen.arrival,
            last_arrival: stamp.seen.arrival,
            best: stamp.seen,
            was_ahead: stamp.is_ahead,
            was_behind: stamp.is_behind,
            timely_lead: stamp.timely_lead,
            is_overtaken,
            has_timely_mate: false,
            caught_up_at: None,
        }
    }

    /// Adds packets that came later.
    pub fn absorb(&mut self, later: &Heap, sample_rate: f64) {
        self.end = self.end.max(later.end);
        self.bytes = self.bytes.start.min(later.bytes.start)..self.bytes.end.max(later.bytes.end);
        self.reach = self.reach.max(later.reach);
        self.last_arrival = self.last_arrival.max(later.last_arrival);
        if later.best.lead(sample_rate) > self.best.lead(sample_rate) {
            self.best = later.best;
        }
        self.was_ahead |= later.was_ahead;
        // One that is in time only because the clock has just gone back says nothing of those before it.
        self.was_behind &= later.was_behind || later.best.lead(sample_rate) < self.timely_lead;
        self.timely_lead = self.timely_lead.max(later.timely_lead);
        self.is_overtaken |= later.is_overtaken;
        self.caught_up_at = None;
    }
}
