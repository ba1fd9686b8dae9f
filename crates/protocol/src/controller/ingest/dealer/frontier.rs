//! How far the stream has got, by the dealer's own clock: when any node first had some of each frame.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;
use crate::machine::ms;

/// The frame rate is taken over this long.
pub(super) const RATE_WINDOW: Duration = ms(500);

/// Each frame that was the first that no node had begun to receive, and from when. Both rise.
#[derive(Default)]
pub(super) struct Frontier(VecDeque<(u64, Time)>);

impl Frontier {
    /// The first frame that no node has begun to receive. `None` until a node has spoken.
    pub fn frame(&self) -> Option<u64> {
        self.0.back().map(|&(frame, _)| frame)
    }

    pub fn advance(&mut self, now: Time, frame: u64) {
        if Some(frame) > self.frame() {
            self.0.push_back((frame, now));
        }
    }

    /// When a frame set out, if it has.
    pub fn passed(&self, frame: u64) -> Option<Time> {
        self.0.get(self.0.partition_point(|&(next, _)| next <= frame)).map(|&(_, when)| when)
    }

    /// When it last moved. The first news is only of where the stream stood already.
    pub fn moved(&self) -> Option<Time> {
        self.0.back().filter(|_| self.0.len() > 1).map(|&(_, when)| when)
    }

    /// In frames a second. News from before `since` is no measure of time.
    pub fn rate(&self, now: Time, since: Time) -> f64 {
        let start = now.saturating_sub(RATE_WINDOW).max(since);
        let earlier = self.0.get(self.0.partition_point(|&(_, when)| when <= start).saturating_sub(1));
        let frames = earlier.zip(self.frame()).map_or(0, |(&(earlier, _), frame)| frame - earlier);
        frames as f64 / (now - start).max(RATE_WINDOW / 2).as_secs_f64()
    }

    /// Forgets when the frames before `ingested` set out, unless that counts for the rate.
    pub fn trim(&mut self, now: Time, ingested: u64) {
        let is_old = |&(next, when): &(u64, Time)| next <= ingested && when + RATE_WINDOW <= now;
        while self.0.len() > 2 && is_old(&self.0[1]) {
            self.0.pop_front();
        }
    }
}
