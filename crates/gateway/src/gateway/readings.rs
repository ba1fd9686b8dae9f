//! What a gateway tells of itself, without changing.

use std::time::Duration;

use super::Gateway;
use crate::origin::UnknownOrigin;
use crate::{Arrivals, Counts};

impl Gateway {
    /// Whether it still wants packets. Time must go on being passed after it does not.
    pub fn is_listening(&self) -> bool {
        self.ending.is_listening()
    }

    /// Whether a majority of the antennas has agreed with the array clock.
    pub fn is_clock_set(&self) -> bool {
        self.intake.clock().is_set()
    }

    /// Whether the antennas are split in two halves, of which either may have the wrong time. Neither is believed.
    pub fn is_clock_disputed(&self) -> bool {
        self.intake.clock().is_disputed()
    }

    /// The least and the greatest position that the array clock may show at some time, if it is set.
    pub fn clock_reading(&self, time: Duration) -> Option<[u64; 2]> {
        self.is_clock_set().then(|| self.intake.clock().reading(time))
    }

    /// Whether the last packet of a lane is held back because no majority has set the array clock.
    pub fn is_holding_back(&self, lane: usize) -> bool {
        self.intake.is_holding_back(self.now, lane)
    }

    /// The first position that it has not released.
    pub fn floor(&self) -> u64 {
        self.window.floor()
    }

    /// Whether it has a whole stretch of any antenna that it has not released.
    pub fn holds_samples(&self) -> bool {
        self.window.has_real_samples(0) || self.intake.is_holding_first_votes()
    }

    /// Whether packets beyond its frames can only be salvaged.
    pub fn is_full(&self) -> bool {
        self.window.is_full()
    }

    /// The memory that frames and waiting packets take.
    pub fn memory_bytes(&self) -> usize {
        self.window.memory_bytes() + self.unknown_origin.as_ref().map_or(0, UnknownOrigin::memory_bytes)
    }

    pub fn arrivals(&self) -> Arrivals {
        self.window.arrivals()
    }

    /// Whether its first packets still wait for their votes to be counted, and so are in none of its counts.
    pub fn is_holding_first_votes(&self) -> bool {
        self.intake.is_holding_first_votes()
    }

    pub fn counts(&self) -> Counts {
        self.window.counts()
    }
}
