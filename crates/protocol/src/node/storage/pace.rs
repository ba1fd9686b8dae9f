//! Keeps a queue that we cannot reorder short, such as a disk's or a link's.
//!
//! By Little's law, a queue holds about a given time's work if it has as many items as lately ended in that time. So
//! this suits a device of any speed, and needs no estimate of that.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;

/// When the latest items ended.
#[derive(Default)]
pub(super) struct Pace(VecDeque<Time>);

impl Pace {
    pub fn note_end(&mut self, now: Time) {
        self.0.push_back(now);
    }

    /// How many items make a queue of about `time`.
    pub fn items_in(&mut self, now: Time, time: Duration) -> usize {
        while self.0.pop_front_if(|ended| *ended + time < now).is_some() {}
        self.0.len()
    }
}
