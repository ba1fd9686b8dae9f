//! How many blocks a source may have in flight: about what it gets acknowledged in half a second.
//!
//! A source that is behind would otherwise put its whole backlog into its sockets. The oldest block would then share the
//! link with all the others, and pings and deals would wait behind them. So the backlog waits here, and leaves in order.
//!
//! A block that later ones have overtaken is not in flight. It waits at a slow node, and must hold up no other.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;
use crate::machine::ms;

/// The queue that a source may build, beyond twice the time that a block takes with none. With less, a source whose
/// receipts come unevenly leaves its link idle, and is slow to catch up.
const QUEUE: Duration = ms(500);
/// So many blocks may always be in flight, and so many bytes. A stream that was at rest starts with these.
const MIN_BLOCKS: usize = 8;
const MIN_BYTES: usize = 16 << 20;
/// The least time of a block is taken over the last one or two spans of this length.
const SPAN: Duration = ms(2000);

#[derive(Default)]
pub(super) struct Flight {
    /// The frames that have set out since the newest that is acknowledged, each with when.
    flying: VecDeque<(u64, Time)>,
    /// When the latest blocks were acknowledged.
    landed: VecDeque<Time>,
    /// The least time that a block took in the last span and in this one, and when that began.
    least: ([Option<Duration>; 2], Time),
}

impl Flight {
    /// Whether a block of this length may set out.
    pub fn has_room(&self, len: usize) -> bool {
        self.flying.len() < self.landed.len().max(MIN_BLOCKS).max(MIN_BYTES / len.max(1))
    }

    pub fn set_out(&mut self, now: Time, frame: u64) {
        if self.flying.back().is_none_or(|&(last, _)| last < frame) {
            self.flying.push_back((frame, now));
        }
    }

    pub fn land(&mut self, now: Time, frame: u64) {
        if let Some(&(_, set_out)) = self.flying.iter().find(|it| it.0 >= frame).filter(|it| it.0 == frame) {
            let ([_, recent], since) = self.least;
            if now >= since + SPAN {
                self.least = ([recent, None], now);
            }
            let least = &mut self.least.0[1];
            *least = Some(least.map_or(now - set_out, |least| least.min(now - set_out)));
        }
        self.drop_before(frame + 1);
        let memory = QUEUE + 2 * self.least.0.into_iter().flatten().min().unwrap_or_default();
        self.landed.push_back(now);
        while self.landed.pop_front_if(|when| *when + memory < now).is_some() {}
    }

    pub fn drop_before(&mut self, frame: u64) {
        while self.flying.pop_front_if(|(first, _)| *first < frame).is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A source with an endless backlog has a link that takes `each` for a block of 1 MiB, and 40 ms for a round trip.
    /// The frame `stuck` is never acknowledged. Returns how many are in 3 s, and the longest time that one took.
    fn drain(each: Duration, stuck: u64) -> (u64, Duration) {
        let (mut flight, mut link) = (Flight::default(), VecDeque::new());
        let (mut next, mut free, mut landed, mut longest) = (0, Time::ZERO, 0, Duration::ZERO);
        for now in (0..3000).map(ms) {
            while let Some((frame, sent, _)) = link.pop_front_if(|&mut (_, _, due)| due <= now) {
                flight.land(now, frame);
                (landed, longest) = (landed + 1, longest.max(now - sent));
            }
            while flight.has_room(1 << 20) {
                flight.set_out(now, next);
                free = free.max(now) + each;
                link.extend((next != stuck).then_some((next, now, free + ms(40))));
                next += 1;
            }
        }
        (landed, longest)
    }

    #[test]
    fn a_backlog_fills_a_link_of_any_rate_and_builds_little_queue() {
        for (each, stuck) in [(1, u64::MAX), (10, u64::MAX), (10, 0)] {
            let (landed, longest) = drain(ms(each), stuck);
            assert!(landed * each > 2400 && longest < ms(800), "{landed} blocks took up to {longest:?}");
        }
    }
}
