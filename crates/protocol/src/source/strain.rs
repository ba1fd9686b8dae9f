//! How many of its blocks a source should leave to the holders to forward.
//!
//! A slow node delays its own receipts. When nearly all are slow the queue is more likely on our own link, and
//! forwarding halves what that has to carry. A wrong guess only moves the work of sending to the nodes.

use std::time::Duration;

use crate::Time;
use crate::dice::mix;
use crate::machine::ms;
use crate::view::Forwarding;

const WINDOW: Duration = ms(250);
const LEAST_RECEIPTS: u32 = 8;
/// A frame reaches its holder from all sources at once, so even on idle links receipts can take as long as `QUICK`.
const SLOW: Duration = ms(250);
const QUICK: Duration = ms(150);
/// It rises in four windows, and falls one step in each.
const STEPS: u64 = 32;

#[derive(Default)]
pub(super) struct Strain {
    /// Out of [`STEPS`].
    level: u64,
    since: Time,
    receipts: u32,
    slow: u32,
    quick: u32,
}

impl Strain {
    /// Only for blocks that went straight to the node.
    pub fn receipt(&mut self, now: Time, took: Duration) {
        self.receipts += 1;
        self.slow += u32::from(took >= SLOW);
        self.quick += u32::from(took < QUICK);
        if now < self.since + WINDOW || self.receipts < LEAST_RECEIPTS {
            return;
        }
        let level = match self.slow * 4 >= self.receipts * 3 {
            true => STEPS.min(self.level + STEPS / 4),
            false => self.level.saturating_sub(u64::from(self.quick * 4 >= self.receipts)),
        };
        *self = Strain { level, since: now, ..Strain::default() };
    }

    pub fn forwards(&self, policy: Forwarding, frame: u64) -> bool {
        match policy {
            Forwarding::Never => false,
            Forwarding::Auto => mix(frame) % STEPS < self.level,
            Forwarding::Always => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_forwards_while_all_receipts_are_slow_and_not_for_some_slow_nodes() {
        let (mut strain, mut now) = (Strain::default(), Time::ZERO);
        let mut forwarded_after = |seconds: usize, millis: [u64; 2]| {
            for &took in millis.iter().cycle().take(seconds * 100) {
                now += ms(10);
                strain.receipt(now, ms(took));
            }
            (0..100).filter(|&frame| strain.forwards(Forwarding::Auto, frame)).count()
        };
        assert_eq!(forwarded_after(5, [20, 900]), 0);
        assert_eq!(forwarded_after(2, [300, 900]), 100);
        assert_eq!(forwarded_after(10, [20, 900]), 0);
    }
}
