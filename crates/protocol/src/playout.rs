//! When a consumer hands on the outputs that have arrived: at once, unless holding them back closes a gap.

use std::collections::VecDeque;
use std::time::Duration;

use retune_graph::Position;

use crate::machine::ms;
use crate::view::{Ramp, View};
use crate::{Delivery, Time};

/// Behind a backlog, cores finish in bursts, and a little more delay costs nothing. So this much is kept in hand.
const CUSHION: Duration = ms(500);
/// The gaps by which the cushion is built up.
const PACE: Duration = ms(250);
/// Once the new plan answers, outputs follow each other after this part of their natural spacing.
const DESCENT: f64 = 0.9;
/// Should the stream be quicker than a ramp says, no output is held for this much longer than the one before.
const STEEPEST: Duration = ms(300);
/// The old plan's last outputs come early, as it has less and less to do. So they are held for longer than a ramp is high.
const EARLINESS: Duration = ms(150);

#[derive(Default)]
pub(crate) struct Playout {
    queue: VecDeque<(Slot, Delivery)>,
    last: Option<Slot>,
}

#[derive(Clone, Copy)]
struct Slot {
    position: Position,
    arrived: Time,
    /// When it may be taken, which never falls from one output to the next.
    from: Time,
}

impl Playout {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn push(&mut self, now: Time, view: &View, position: Position, delivery: Delivery) {
        let ramps = view.plans.log.iter().filter_map(|entry| Some((entry.ramp?, entry.cut)));
        self.hold(now, position, ramps, view.marks.is_behind(position), delivery);
    }

    fn hold(
        &mut self,
        now: Time,
        position: Position,
        ramps: impl Iterator<Item = (Ramp, Position)>,
        is_behind: bool,
        delivery: Delivery,
    ) {
        let mut from = now;
        for (ramp, cut) in ramps.filter(|(ramp, _)| (ramp.from..ramp.until).contains(&position)) {
            if position >= cut && !is_behind && self.last.is_some_and(|last| last.position < cut) {
                self.level_off(now, ramp);
            }
            let Some(last) = self.last else { continue };
            let climb = |to: Position| ramp.height.mul_f64(last.distance(to) / (cut.0 - ramp.from.0) as f64);
            let gap = match position < cut {
                true => last.spacing(position, ramp) + climb(position).min(STEEPEST),
                false => last.spacing(position, ramp).mul_f64(DESCENT),
            };
            // It is reckoned from the last output's turn, so one that comes late is not held as well.
            let longest = (last.from - last.arrived + STEEPEST).min(ramp.height + EARLINESS);
            from = from.max((last.from + gap).min(now + longest));
        }
        if let Some(last) = self.last {
            let cushioned = if is_behind { (last.from + PACE).min(now + CUSHION) } else { now };
            from = from.max(cushioned).max(last.from);
        }
        let slot = *self.last.insert(Slot { position, arrived: now, from });
        self.queue.push_back((slot, delivery));
    }

    /// A ramp's height is a generous forecast. The new plan's first output shows that the rest of it is not needed.
    fn level_off(&mut self, now: Time, ramp: Ramp) {
        let mut held = self.queue.iter_mut().map(|(slot, _)| slot).skip_while(|slot| slot.from <= now);
        let Some(&mut first) = held.next() else { return };
        self.last = Some(held.fold(first, |last, slot| {
            slot.from = slot.from.min(last.from + last.spacing(slot.position, ramp).mul_f64(DESCENT));
            *slot
        }));
    }

    pub fn take(&mut self, now: Time) -> Option<Delivery> {
        self.queue.pop_front_if(|(slot, _)| slot.from <= now).map(|(_, delivery)| delivery)
    }

    /// The tokens that have arrived and may not be taken yet.
    pub fn held(&self, now: Time) -> u64 {
        let first = self.queue.get(self.queue.partition_point(|(slot, _)| slot.from <= now));
        first
            .zip(self.queue.back())
            .map_or(0, |((_, first), (_, last))| last.first + last.count - first.first)
    }
}

impl Slot {
    fn distance(self, to: Position) -> f64 {
        to.0.saturating_sub(self.position.0) as f64
    }

    fn spacing(self, to: Position, ramp: Ramp) -> Duration {
        Duration::from_secs_f64(self.distance(to) / ramp.rate.max(1) as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Milliseconds at which outputs are handed on, given those at which they arrive. Each covers one position.
    fn played(arrivals: &[u64], ramp: Option<(Ramp, Position)>, is_behind: bool) -> Vec<u64> {
        let mut playout = Playout::default();
        for (first, &at) in (0..).zip(arrivals) {
            let delivery = Delivery { first, count: 1, bytes: Default::default(), epoch: 1 };
            playout.hold(ms(at), Position(first), ramp.into_iter(), is_behind, delivery);
        }
        playout.queue.iter().map(|(slot, _)| (slot.from.as_secs_f64() * 1e3).round() as u64).collect()
    }

    fn ramp(rate: u64) -> Option<(Ramp, Position)> {
        Some((Ramp { from: Position(1), until: Position(11), height: ms(600), rate }, Position(5)))
    }

    #[test]
    fn only_a_backlog_is_smoothed() {
        let arrivals = [0, 10, 20, 30, 800, 810, 820, 830];
        assert_eq!(played(&arrivals, None, false), arrivals);
        assert_eq!(played(&arrivals, None, true), [0, 250, 500, 530, 800, 1050, 1300, 1330]);
    }

    #[test]
    fn a_ramp_hides_the_step_at_the_cut_and_a_straggler_after_it() {
        let arrivals = [0, 100, 200, 300, 400, 800, 900, 1400, 1400, 1400, 1400];
        let expected = [0, 250, 500, 750, 1000, 1090, 1180, 1400, 1490, 1580, 1670];
        assert_eq!(played(&arrivals, ramp(10), false), expected);
    }

    #[test]
    fn a_ramp_ends_when_the_new_plan_answers() {
        let arrivals = [0, 100, 200, 300, 400, 480, 600];
        assert_eq!(played(&arrivals, ramp(10), false), [0, 250, 500, 590, 680, 770, 860]);
    }

    #[test]
    fn a_ramp_that_takes_the_stream_for_slower_than_it_is_makes_no_long_gap() {
        let arrivals: Vec<u64> = (0..12).map(|index| index * 100).collect();
        assert!(played(&arrivals, ramp(1), false).windows(2).all(|pair| pair[1] - pair[0] <= 400));
    }
}
