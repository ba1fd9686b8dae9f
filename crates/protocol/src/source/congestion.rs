//! Congestion control for a source's own link: how many blocks it may have on offer.
//!
//! Grants protect the receivers. But a source that has fallen behind has the oldest block at every node, and they
//! would all grant at once. Its blocks would then share its link, none would arrive in time, and the spares that it
//! asked would only add to the load. So the window shrinks while the link has a standing queue, as in LEDBAT.

use std::time::Duration;

use crate::Time;
use crate::estimate::SLACK;

/// The window never closes further.
pub(super) const MIN_BLOCKS: usize = 32;
/// The window changes no more often than this, and by a quarter.
const INTERVAL: Duration = SLACK;

pub(super) struct CongestionWindow {
    blocks: usize,
    /// The shortest time from sending a block to its receipt: with no queue, and in this interval. A slow node
    /// delays only its own blocks, so only our link, or a cluster that is full everywhere, can raise the latter.
    base_delay: Duration,
    least_delay: Duration,
    /// When the window last changed. Blocks that were sent before say nothing about it.
    since: Time,
    /// The interval begins with its first receipt, so a pause of our own cannot make up all of it.
    interval_end: Option<Time>,
}

impl Default for CongestionWindow {
    fn default() -> CongestionWindow {
        let unknown = Duration::MAX;
        CongestionWindow {
            blocks: usize::MAX,
            base_delay: unknown,
            least_delay: unknown,
            since: Time::ZERO,
            interval_end: None,
        }
    }
}

impl CongestionWindow {
    pub fn blocks(&self) -> usize {
        self.blocks
    }

    /// Call with each receipt for a block that was sent at `sent`, while `offered` blocks are on offer.
    pub fn record(&mut self, now: Time, sent: Time, offered: usize) {
        if sent < self.since {
            return;
        }
        self.least_delay = self.least_delay.min(now - sent);
        if now < *self.interval_end.get_or_insert(now + INTERVAL) {
            return;
        }
        let delay = std::mem::replace(&mut self.least_delay, Duration::MAX);
        // A delay that outlasts the smallest window is not of our making.
        self.base_delay = if self.blocks == MIN_BLOCKS { delay } else { self.base_delay.min(delay) };
        let queue = delay - self.base_delay;
        self.blocks = match queue > SLACK {
            // A long queue is cut down at once, since each interval lasts as long as the queue.
            true => (self.blocks.min(offered) as f64 * SLACK.div_duration_f64(queue).min(0.75)) as usize,
            false => self.blocks.saturating_add(self.blocks / 4),
        }
        .max(MIN_BLOCKS);
        (self.since, self.interval_end) = (now, None);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;
    use crate::machine::ms;

    /// A source with an endless backlog, whose link sends one block at a time.
    #[derive(Default)]
    struct Link {
        window: CongestionWindow,
        now: Time,
        /// When each block was sent, and when its receipt comes.
        blocks: VecDeque<(Time, Time)>,
        free: Time,
    }

    impl Link {
        /// Returns the blocks that were stored in the last second, and how long the last took.
        fn run(&mut self, seconds: u64, per_block: Duration, latency: Duration) -> (usize, Duration) {
            let (end, mut stored, mut took) = (self.now + ms(1000 * seconds), 0, Duration::ZERO);
            while self.now < end {
                // It starts gently, so that it has seen the link without a queue.
                let most = if self.now < ms(500) { 1 } else { 1000 };
                while self.blocks.len() < self.window.blocks().min(most) {
                    self.free = self.free.max(self.now) + per_block;
                    self.blocks.push_back((self.now, self.free + latency));
                }
                let (sent, receipt) = self.blocks[0];
                self.now = self.now.max(receipt);
                self.window.record(self.now, sent, self.blocks.len());
                self.blocks.pop_front();
                (stored, took) = (stored + usize::from(self.now + ms(1000) > end), self.now - sent);
            }
            (stored, took)
        }
    }

    #[test]
    fn a_slow_link_stays_full_with_a_short_queue_and_is_used_again_once_it_recovers() {
        let mut link = Link::default();
        let (stored, took) = link.run(12, ms(3), ms(20));
        assert!(stored > 320 && took < ms(300), "{stored} blocks a second, each in {took:?}");
        assert!(link.run(3, ms(1) / 2, ms(20)).0 > 1900);
    }

    #[test]
    fn a_pause_of_the_source_is_no_congestion() {
        let mut window = CongestionWindow::default();
        [(20, 0), (200, 180), (3000, 210), (3020, 3000), (3200, 3180)]
            .into_iter()
            .for_each(|(now, sent)| window.record(ms(now), ms(sent), 100));
        assert!(window.blocks() > 1000);
    }

    #[test]
    fn a_lasting_delay_beyond_the_link_does_not_keep_the_window_shut() {
        let mut link = Link::default();
        link.run(2, ms(1), ms(20));
        assert!(link.run(20, ms(1), ms(400)).0 > 900);
    }
}
