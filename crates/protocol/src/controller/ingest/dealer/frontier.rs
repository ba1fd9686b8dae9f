//! How far the stream has got, by the dealer's own clock: when any node first had some of each frame.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;
use crate::machine::ms;

/// The frame rate is taken over this long.
pub(super) const RATE_WINDOW: Duration = ms(500);

#[derive(Default)]
pub(super) struct Frontier {
    /// Each frame that was the first that no node had begun to receive, and from when. Both rise.
    begun: VecDeque<(u64, Time)>,
    /// The first frame that was not acknowledged at the start of the last window and of this one, and when that began.
    ingested: ([u64; 2], Time),
}

impl Frontier {
    /// The first frame that no node has begun to receive. `None` until a node has spoken.
    pub fn frame(&self) -> Option<u64> {
        self.begun.back().map(|&(frame, _)| frame)
    }

    pub fn advance(&mut self, now: Time, frame: u64) {
        if Some(frame) > self.frame() {
            self.begun.push_back((frame, now));
        }
    }

    /// When a frame set out, if it has.
    pub fn passed(&self, frame: u64) -> Option<Time> {
        self.begun.get(self.begun.partition_point(|&(next, _)| next <= frame)).map(|&(_, when)| when)
    }

    /// When it last moved. The first news is only of where the stream stood already.
    pub fn moved(&self) -> Option<Time> {
        self.begun.back().filter(|_| self.begun.len() > 1).map(|&(_, when)| when)
    }

    /// In frames a second. News from before `since` is no measure of time.
    pub fn rate(&self, now: Time, since: Time) -> f64 {
        let start = now.saturating_sub(RATE_WINDOW).max(since);
        let earlier =
            self.begun.get(self.begun.partition_point(|&(_, when)| when <= start).saturating_sub(1));
        let frames = earlier.zip(self.frame()).map_or(0, |(&(earlier, _), frame)| frame - earlier);
        frames as f64 / (now - start).max(RATE_WINDOW / 2).as_secs_f64()
    }

    /// Takes the first frame that is not acknowledged, and returns what that was a window or two ago.
    pub fn long_ingested(&mut self, now: Time, ingested: u64) -> u64 {
        let ([_, recent], since) = self.ingested;
        if now >= since + RATE_WINDOW {
            self.ingested = ([recent, ingested], now);
        }
        self.ingested.0[0]
    }

    /// Forgets when the frames before `old` set out, unless that counts for the rate.
    pub fn trim(&mut self, now: Time, old: u64) {
        let is_old = |&(next, when): &(u64, Time)| next <= old && when + RATE_WINDOW <= now;
        while self.begun.len() > 2 && is_old(&self.begun[1]) {
            self.begun.pop_front();
        }
    }
}
