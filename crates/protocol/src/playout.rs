//! When a consumer hands on the outputs that have arrived: at once, unless holding them back closes a gap.

use std::collections::VecDeque;
use std::time::Duration;

use retune_graph::Position;

use crate::machine::ms;
use crate::view::View;
use crate::{Delivery, Time};

/// Behind a backlog, cores finish in bursts, and a little more delay costs nothing. So this much is kept in hand.
const CUSHION: Duration = ms(500);
/// The gaps by which the cushion is built up.
const PACE: Duration = ms(250);

#[derive(Default)]
pub(crate) struct Playout {
    /// With the time from which each may be taken, which never falls.
    queue: VecDeque<(Time, Delivery)>,
    last: Option<Time>,
}

impl Playout {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn push(&mut self, now: Time, view: &View, position: Position, delivery: Delivery) {
        let is_behind = view.marks.ingested.0.saturating_sub(position.0) > view.marks.window;
        self.hold(now, view.plans.hold_at(position), is_behind, delivery);
    }

    fn hold(&mut self, now: Time, least: Duration, is_behind: bool, delivery: Delivery) {
        let after_last =
            |last: Time| if is_behind { (last + PACE).min(now + CUSHION).max(last) } else { last };
        let from = self.last.map_or(now, after_last).max(now + least);
        self.last = Some(from);
        self.queue.push_back((from, delivery));
    }

    pub fn take(&mut self, now: Time) -> Option<Delivery> {
        self.queue.pop_front_if(|(from, _)| *from <= now).map(|(_, delivery)| delivery)
    }

    /// The tokens that have arrived and may not be taken yet.
    pub fn held(&self, now: Time) -> u64 {
        let first = self.queue.get(self.queue.partition_point(|&(from, _)| from <= now));
        first
            .zip(self.queue.back())
            .map_or(0, |((_, first), (_, last))| last.first + last.count - first.first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Milliseconds at which outputs are handed on, given those at which they arrive.
    fn played(arrivals: &[u64], is_behind: bool) -> Vec<u128> {
        let mut playout = Playout::default();
        for (first, &at) in (0..).zip(arrivals) {
            let delivery = Delivery { first, count: 1, bytes: Default::default(), epoch: 1 };
            playout.hold(ms(at), Duration::ZERO, is_behind, delivery);
        }
        playout.queue.iter().map(|(from, _)| from.as_millis()).collect()
    }

    #[test]
    fn only_a_backlog_is_smoothed() {
        let arrivals = [0, 10, 20, 30, 800, 810, 820, 830];
        assert_eq!(played(&arrivals, false), arrivals.map(u128::from));
        assert_eq!(played(&arrivals, true), [0, 250, 500, 530, 800, 1050, 1300, 1330]);
    }
}
