//! When a consumer hands on the outputs that have arrived: at once, unless holding them back closes a gap.

use std::collections::VecDeque;
use std::time::Duration;

use retune_graph::Position;

use crate::machine::ms;
use crate::view::{Ramp, View};
use crate::{Delivery, Time};

/// Behind a backlog, cores finish in bursts, and a little more delay costs nothing. So an output is kept in
/// hand until another has come this much later.
const CUSHION: Duration = ms(500);
/// While none comes, those in hand are doled out at this pace. The quicker the stream, the longer a gap they bridge.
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
    /// When the last output was taken.
    taken: Option<Time>,
}

#[derive(Clone, Copy)]
struct Slot {
    position: Position,
    arrived: Time,
    /// When it may be taken, which never falls from one output to the next.
    from: Time,
    is_behind: bool,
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
            if position >= cut && self.last.is_some_and(|last| last.position < cut) {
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
        let from = self.last.map_or(from, |last| from.max(last.from));
        let slot = *self.last.insert(Slot { position, arrived: now, from, is_behind });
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
        let (slot, _) = self.queue.front()?;
        let is_overdue = self.taken.is_none_or(|taken| now >= taken + PACE);
        if slot.from > now || (self.is_cushion(slot) && !is_overdue) {
            return None;
        }
        self.taken = Some(now);
        self.queue.pop_front().map(|(_, delivery)| delivery)
    }

    fn is_cushion(&self, slot: &Slot) -> bool {
        self.last.is_some_and(|last| last.is_behind && last.arrived < slot.arrived + CUSHION)
    }

    /// The tokens that have arrived and may not be taken yet.
    pub fn held(&self, now: Time) -> u64 {
        let first = self
            .queue
            .get(self.queue.partition_point(|(slot, _)| slot.from <= now && !self.is_cushion(slot)));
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
        let (mut playout, mut played) = (Playout::default(), Vec::new());
        for now in 0..10_000 {
            for (first, _) in (0..).zip(arrivals).filter(|&(_, &at)| at == now) {
                let delivery = Delivery { first, count: 1, bytes: Default::default(), epoch: 1 };
                playout.hold(ms(now), Position(first), ramp.into_iter(), is_behind, delivery);
            }
            played.extend(std::iter::from_fn(|| playout.take(ms(now))).map(|_| now));
        }
        played
    }

    fn ramp(rate: u64) -> Option<(Ramp, Position)> {
        Some((Ramp { from: Position(1), until: Position(11), height: ms(600), rate }, Position(5)))
    }

    #[test]
    fn only_a_backlog_is_smoothed() {
        let arrivals = [0, 10, 20, 30, 800, 810, 820, 830];
        assert_eq!(played(&arrivals, None, false), arrivals);
        assert_eq!(played(&arrivals, None, true), [0, 250, 500, 750, 1000, 1250, 1500, 1750]);
    }

    #[test]
    fn a_quick_backlog_bridges_a_gap_of_seconds_and_then_catches_up() {
        let arrivals: Vec<u64> = (0..100).map(|index| index * 30 + index / 50 * 3000).collect();
        let played = played(&arrivals, None, true);
        assert!(played.windows(2).all(|pair| pair[1] - pair[0] <= 250));
        assert_eq!(played[80] - arrivals[80], 510);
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
