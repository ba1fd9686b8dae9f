//! Paths between machines, which a network forgets when they are idle, and takes time to find again.

use std::collections::HashMap;
use std::time::Duration;

use retune_protocol::Time;

use super::network::Pid;
use crate::chance::{Chance, ms};

/// A path that has carried nothing for this long is cold.
const IDLE_TIMEOUT: Duration = ms(30_000);

pub struct Paths {
    max_delay: Duration,
    chance: Chance,
    known: HashMap<(Pid, Pid), Path>,
}

#[derive(Default)]
struct Path {
    warm_from: Time,
    warm_until: Time,
}

impl Paths {
    pub fn new(seed: u64) -> Paths {
        Paths { max_delay: Duration::ZERO, chance: Chance::new(seed, 1), known: HashMap::new() }
    }

    /// From now on, the first packet on a cold path is late by anything up to this.
    pub fn set_max_delay(&mut self, delay: Duration) {
        self.max_delay = delay;
    }

    /// Returns when a packet that is sent now can leave.
    pub fn take(&mut self, now: Time, from: Pid, to: Pid) -> Time {
        if from == to {
            return now;
        }
        let path = self.known.entry((from.min(to), from.max(to))).or_default();
        if now >= path.warm_until {
            path.warm_from = now + self.max_delay.mul_f64(self.chance.within(0.0..1.0));
        }
        path.warm_until = now + IDLE_TIMEOUT;
        if self.max_delay.is_zero() { now } else { now.max(path.warm_from) }
    }
}
