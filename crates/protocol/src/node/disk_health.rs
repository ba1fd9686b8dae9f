//! How a node's disk is doing, as far as its writes show.

use std::time::Duration;

use crate::Time;
use crate::machine::ms;
use crate::settings::DISK_TIMEOUT;

/// A disk in trouble is given no snapshots, so it might otherwise never show that it has recovered.
const FAILURE_MEMORY: Duration = ms(5000);

#[derive(Default)]
pub(super) struct DiskHealth {
    pub written_bytes: u64,
    failure: Option<(String, Time)>,
    /// Since when writes have been under way, and none has ended.
    waiting_since: Option<Time>,
}

impl DiskHealth {
    pub fn await_write(&mut self, now: Time) {
        self.waiting_since.get_or_insert(now);
    }

    pub fn wrote(&mut self, now: Time, outcome: Result<(), String>) {
        (self.failure, self.waiting_since) = (outcome.err().map(|why| (why, now)), None);
    }

    pub fn trouble(&self, now: Time) -> Option<String> {
        let failed = self.failure.clone().filter(|&(_, when)| now < when + FAILURE_MEMORY);
        let hung = self.waiting_since.map(|since| now - since).filter(|&waited| waited > DISK_TIMEOUT);
        failed
            .map(|(why, _)| why)
            .or(hung.map(|waited| format!("no write has ended for {} s", waited.as_secs())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_hangs_is_in_trouble_and_a_slow_or_idle_one_is_not() {
        let mut disk = DiskHealth::default();
        for second in 0..10 {
            disk.await_write(ms(1000 * second));
            assert_eq!(disk.trouble(ms(1000 * second + 999)), None);
            disk.wrote(ms(1000 * second + 1000), Ok(()));
        }
        assert_eq!(disk.trouble(ms(60_000)), None);
        (60..64).for_each(|second| disk.await_write(ms(1000 * second)));
        assert_eq!(disk.trouble(ms(64_000)).as_deref(), Some("no write has ended for 4 s"));
        disk.wrote(ms(64_000), Ok(()));
        assert_eq!(disk.trouble(ms(64_000)), None);
    }
}
