//! When a consumer hands on the outputs that have arrived: at once, unless holding them back closes a gap.

use std::collections::VecDeque;
use std::time::Duration;

use retune_graph::Position;

use crate::machine::ms;
use crate::view::{Ramp, View};
use crate::{Delivery, Time};

/// A *cushion* keeps an output in hand until another has come so much later. Behind a backlog, cores finish in
/// bursts, and a little more delay costs nothing.
const BACKLOG_CUSHION: Duration = ms(500);
/// During a switch, nodes build kernels and run two plans, so any unit may be late. Here delay does count. But
/// the further output trails, the less the nodes have to spare, and from half a window on it counts as a backlog.
const SWITCH_CUSHION: Duration = ms(150);
/// It grows by this much with each output, and outlasts the old plan by this long.
const GROWTH: Duration = ms(50);
const AFTERMATH: Duration = ms(1000);
/// While none comes, those in hand are doled out at this pace. The quicker the stream, the longer a gap they bridge.
const PACE: Duration = ms(250);
/// Output may also slow to a trickle. So as much is kept as a cushion held at the rate of about this long.
const RATE_MEMORY: Duration = ms(4000);
/// What is in hand is not confirmed, so its input stays on the disks. It may take this part of them, and nothing
/// if they are full while output is within this part of a window of the input.
const OF_THE_DISKS: f64 = 1.0 / 6.0;
const CAUGHT_UP: f64 = 1.0 / 8.0;
/// The natural spacing of outputs is the median of so many.
const SPACINGS: usize = 5;
/// A gap of so many cushions is a failure or the input's own, and holding back serves nobody any more.
const LONGEST_GAP: u32 = 8;
/// Once the new plan answers, outputs follow each other after this part of their natural spacing.
const DESCENT: f64 = 0.9;
/// Should the stream be quicker than a ramp says, no output is held for this much longer than the one before.
const STEEPEST: Duration = ms(300);
/// The old plan's last outputs come early, as it has less and less to do. So they are held for longer than a ramp is high.
const EARLINESS: Duration = ms(150);

#[derive(Default)]
pub(crate) struct Playout {
    /// The most tokens in a cushion. One that filled the consumer's buffer would keep it from asking for more.
    deepest: u64,
    /// And the most positions.
    widest: u64,
    queue: VecDeque<(Slot, Delivery)>,
    last: Option<Slot>,
    /// When the last output was taken.
    taken: Option<Time>,
    /// When an output last came during a switch, and while the disks were full.
    switching: Option<Time>,
    full: Option<Time>,
    /// The latest times from one token's arrival to the next one's.
    spacings: VecDeque<Duration>,
    /// The tokens that came within the rate's memory.
    recent: f64,
}

#[derive(Clone, Copy)]
struct Slot {
    first: u64,
    end: u64,
    position: Position,
    arrived: Time,
    /// When it may be taken, which never falls from one output to the next.
    from: Time,
    cushion: Duration,
}

impl Playout {
    pub fn new(buffered_tokens: u64) -> Playout {
        Playout { deepest: buffered_tokens / 2, widest: u64::MAX, ..Playout::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn push(&mut self, now: Time, view: &View, position: Position, delivery: Delivery) {
        let ramps = view.plans.log.iter().filter_map(|entry| Some((entry.ramp?, entry.cut)));
        let (marks, mut behind) = (&view.marks, view.marks.windows_behind(position));
        let is_in_the_way = marks.is_nearly_full() && behind < CAUGHT_UP;
        // Sources that wait for room have a backlog too, which only they can see.
        self.full = marks.is_nearly_full().then_some(now).or(self.full);
        if self.full.is_some_and(|then| now < then + RATE_MEMORY) {
            behind = f64::INFINITY;
        }
        let cushion = self.cushion(now, behind, view.plans.is_switching());
        let cushion = if is_in_the_way { Duration::ZERO } else { cushion };
        self.widest = (marks.limit.0.saturating_sub(marks.floor.0) as f64 * OF_THE_DISKS) as u64;
        self.hold(now, position, ramps, cushion, delivery);
    }

    /// No more will come, so there is no gap left to bridge.
    pub fn finish(&mut self) {
        self.last = self.last.map(|last| Slot { cushion: Duration::ZERO, ..last });
    }

    fn cushion(&mut self, now: Time, windows_behind: f64, is_switching: bool) -> Duration {
        self.switching = if is_switching { Some(now) } else { self.switching };
        match self.last {
            _ if windows_behind > 1.0 => BACKLOG_CUSHION,
            Some(last) if self.switching.is_some_and(|then| now < then + AFTERMATH) => {
                let wanted = BACKLOG_CUSHION.mul_f64(2.0 * windows_behind);
                (last.cushion + GROWTH).min(wanted.clamp(SWITCH_CUSHION, BACKLOG_CUSHION).max(last.cushion))
            }
            _ => Duration::ZERO,
        }
    }

    fn hold(
        &mut self,
        now: Time,
        position: Position,
        ramps: impl Iterator<Item = (Ramp, Position)>,
        cushion: Duration,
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
        self.note_arrival(now, delivery.count as f64);
        let (first, end) = (delivery.first, delivery.first + delivery.count);
        let slot = *self.last.insert(Slot { first, end, position, arrived: now, from, cushion });
        self.queue.push_back((slot, delivery));
    }

    fn note_arrival(&mut self, now: Time, tokens: f64) {
        let Some(gap) = self.last.map(|last| now - last.arrived) else { return };
        let recent = self.recent * (1.0 - gap.div_duration_f64(RATE_MEMORY)).max(0.0) + tokens;
        // A switch that slows output down must not use up the cushion by that.
        self.recent = if self.switching == Some(now) { recent.max(self.recent) } else { recent };
        self.spacings.push_back(gap.div_f64(tokens));
        self.spacings.drain(..self.spacings.len().saturating_sub(SPACINGS));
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
        if slot.from > now || (self.is_cushion(now, slot) && !self.is_overdue(now, slot)) {
            return None;
        }
        self.taken = Some(now);
        self.queue.pop_front().map(|(_, delivery)| delivery)
    }

    /// In a slow stream no second output comes in time to be a cushion. There each that is punctual waits one pace.
    fn is_overdue(&self, now: Time, slot: &Slot) -> bool {
        let mut spacings = Vec::from(self.spacings.clone());
        spacings.sort();
        let median = spacings.get(spacings.len().saturating_sub(1) / 2).copied();
        // The outputs of a backlog are all overdue, and have no natural spacing.
        let spacing = median.filter(|_| slot.cushion < BACKLOG_CUSHION).unwrap_or_default();
        self.taken.is_none_or(|taken| now >= slot.arrived.clamp(taken, taken + spacing) + PACE)
    }

    fn is_cushion(&self, now: Time, slot: &Slot) -> bool {
        let Some(last) = self.last else { return false };
        let (cushion, tokens) = (last.cushion.min(slot.cushion), last.end - slot.first);
        let is_recent = last.arrived < slot.arrived + cushion
            || tokens as f64 <= self.recent * cushion.div_duration_f64(RATE_MEMORY);
        let fits = tokens <= self.deepest && last.position.0 - slot.position.0 <= self.widest;
        is_recent && fits && now < last.arrived + last.cushion * LONGEST_GAP
    }

    /// The tokens that have arrived and may not be taken yet.
    pub fn held(&self, now: Time) -> u64 {
        let first = self
            .queue
            .get(self.queue.partition_point(|(slot, _)| slot.from <= now && !self.is_cushion(now, slot)));
        first.zip(self.queue.back()).map_or(0, |((first, _), (last, _))| last.end - first.first)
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
        played_around(0..0, arrivals, ramp, is_behind)
    }

    fn played_around(
        switch: std::ops::Range<u64>,
        arrivals: &[u64],
        ramp: Option<(Ramp, Position)>,
        is_behind: bool,
    ) -> Vec<u64> {
        let (mut playout, mut played) = (Playout::new(1000), Vec::new());
        for now in 0..10_000 {
            for (first, _) in (0..).zip(arrivals).filter(|&(_, &at)| at == now) {
                let delivery = Delivery { first, count: 1, bytes: Default::default(), epoch: 1 };
                let cushion = playout.cushion(ms(now), 2.0 * f64::from(is_behind), switch.contains(&now));
                playout.hold(ms(now), Position(first), ramp.into_iter(), cushion, delivery);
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
    fn a_late_unit_in_a_switch_is_bridged_and_the_delay_goes_afterwards() {
        let due = |index: u64| index * 80;
        let arrivals: Vec<u64> =
            (0..60).map(|index| due(index).max(if index < 15 { 0 } else { 1900 })).collect();
        let played = played_around(500..2000, &arrivals, None, false);
        let gaps =
            |range: std::ops::Range<usize>| played[range].windows(2).map(|pair| pair[1] - pair[0]).max();
        assert_eq!((gaps(0..13), gaps(0..60)), (Some(160), Some(280)));
        assert_eq!((&played[..7], &played[40..]), (&arrivals[..7], &arrivals[40..]));
    }

    #[test]
    fn a_slow_stream_takes_a_late_unit_in_two_steps() {
        let arrivals = [0, 1000, 2000, 3000, 4700, 5000, 6000, 7000];
        let expected = [0, 1000, 2250, 3250, 4700, 5250, 6000, 7000];
        assert_eq!(played_around(1500..4900, &arrivals, None, false), expected);
    }

    #[test]
    fn a_backlog_that_slows_to_a_trickle_does_not_spend_its_cushion_at_the_first_gap() {
        let arrivals: Vec<u64> =
            (0..150).map(|index| index * 30).chain((1..5).map(|index| 4470 + index * 900)).collect();
        assert!(played(&arrivals, None, true).windows(2).all(|pair| pair[1] - pair[0] <= 450));
    }

    #[test]
    fn a_cushion_leaves_half_of_a_small_buffer_free() {
        let mut playout = Playout::new(6);
        for first in 0..6 {
            let delivery = Delivery { first, count: 1, bytes: Default::default(), epoch: 1 };
            playout.hold(ms(first), Position(first), std::iter::empty(), BACKLOG_CUSHION, delivery);
        }
        assert_eq!(std::iter::from_fn(|| playout.take(ms(6))).count(), 3);
    }

    #[test]
    fn input_that_pauses_in_a_switch_leaves_nothing_in_hand_for_long() {
        let arrivals: Vec<u64> = (0..500).collect();
        assert_eq!(played_around(0..10_000, &arrivals, None, false).last(), Some(&1699));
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
