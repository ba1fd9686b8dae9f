//! When a leader that is cut off from the nodes leaves the office to a rival.
//!
//! It cannot tell its own deafness from the death of the nodes. So it stands aside every time, but with exponential
//! backoff: if the nodes really are down, the office soon all but stops going round.

use std::time::Duration;

use retune_protocol::Time;

const FIRST_DELAY: Duration = Duration::from_secs(2);
/// A rival that has led for this long beyond a few delays was not cut off.
const CONTENT_AFTER: Duration = Duration::from_secs(60);

/// It outlives a term of office.
#[derive(Default)]
pub struct Handover {
    /// How long to stay in office once cut off.
    delay: Duration,
    cut_off_since: Option<Time>,
    /// When we last stood aside, until the next term begins.
    stood_aside: Option<Time>,
}

impl Handover {
    pub fn begin_term(&mut self, now: Time) {
        self.cut_off_since = None;
        if self.stood_aside.take().is_some_and(|then| now > then + CONTENT_AFTER + self.delay * 4) {
            self.delay = Duration::ZERO;
        }
    }

    /// Returns whether to stand aside now, which is once in a term at most.
    pub fn is_due(&mut self, now: Time, is_cut_off: bool) -> bool {
        self.cut_off_since = is_cut_off.then(|| self.cut_off_since.unwrap_or(now));
        let is_due =
            self.stood_aside.is_none() && self.cut_off_since.is_some_and(|it| now >= it + self.delay);
        if is_due {
            (self.stood_aside, self.delay) = (Some(now), FIRST_DELAY.max(self.delay * 2));
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_stands_aside_in_every_term_ever_later_until_a_rival_has_done_well() {
        let mut handover = Handover::default();
        let mut seconds_in_office = |began: u64| {
            handover.begin_term(Duration::from_secs(began));
            (0..).find(|seconds| handover.is_due(Duration::from_secs(began + seconds), true)).unwrap()
        };
        assert_eq!([0, 20, 40, 60, 1000].map(&mut seconds_in_office), [0, 2, 4, 8, 0]);
    }
}
