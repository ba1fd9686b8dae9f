//! One rate of one node, followed through noise: what it is now, and what a plan can depend on.

use std::collections::VecDeque;
use std::time::Duration;

use crate::numbers::{apart, quantile};

/// The samples of this long are kept. A fall counts against a plan only once all of them show it.
pub(crate) const MEMORY: Duration = Duration::from_secs(2);
/// No fewer samples are kept, however old. A pause spoils only one or two, so it cannot move the level.
const MIN_SAMPLES: usize = 5;
/// Rates that are closer than this factor differ only by noise.
pub(crate) const NOISE: f64 = 1.25;
/// A change by this factor is a plain one, whatever the noise.
pub(crate) const LARGE_CHANGE: f64 = 1.6;
/// How far each sample moves the dependable level while the two agree.
const SMOOTHING: f64 = 0.05;
/// A node that slows down again within this time of recovering is flapping.
const RELAPSE_WITHIN: Duration = Duration::from_secs(50);

/// A sliding quantile, and behind it a level with hysteresis.
#[derive(Clone, Debug, Default)]
pub(super) struct Level {
    quantile: f64,
    samples: VecDeque<(Duration, f64)>,
    present: Option<f64>,
    dependable: Option<f64>,
    /// When the present level was last no better than the dependable one.
    last_low: Duration,
    /// What it last fell to, and when it recovered from that by a large change.
    fallen_to: Option<f64>,
    recovered: Option<Duration>,
    /// After a relapse, a recovery is believed only once it has lasted this long: twice as long as the last one did.
    hold_down: Duration,
}

impl Level {
    pub fn new(quantile: f64) -> Level {
        Level { quantile, ..Level::default() }
    }

    pub fn present(&self) -> Option<f64> {
        self.present
    }

    pub fn dependable(&self) -> Option<f64> {
        self.dependable
    }

    /// What the dependable level will be in a moment, if the present one lasts. Several nodes often change together, and
    /// a plan that is made as the first of them is believed should already suit the rest.
    pub fn upcoming(&self) -> Option<f64> {
        let (present, dependable) = self.present.zip(self.dependable)?;
        let is_held_down = present > dependable && !self.hold_down.is_zero();
        Some(if apart(present, dependable) < LARGE_CHANGE || is_held_down { dependable } else { present })
    }

    pub fn record(&mut self, now: Duration, sample: f64) {
        if !sample.is_normal() || sample < 0.0 {
            return;
        }
        self.samples.push_back((now, sample));
        while self.samples.len() > MIN_SAMPLES && self.samples[0].0 + MEMORY < now {
            self.samples.pop_front();
        }
        let values = || self.samples.iter().map(|&(_, sample)| sample);
        let Some(present) = quantile(values(), self.quantile).filter(|_| self.samples.len() >= MIN_SAMPLES)
        else {
            return;
        };
        let (best, old) = (values().fold(0.0, f64::max), self.dependable.unwrap_or(present));
        let dependable = if best * NOISE < old {
            self.note_fall(now, present);
            present
        } else if apart(present, old) < NOISE {
            old + SMOOTHING * (present - old)
        } else if present > old && now >= self.last_low + self.hold_down.max(MEMORY / 2) {
            self.note_rise(present);
            present
        } else {
            old
        };
        if present < dependable * NOISE {
            self.last_low = now;
        }
        (self.present, self.dependable) = (Some(present), Some(dependable));
    }

    fn note_fall(&mut self, now: Duration, level: f64) {
        if let Some(spell) = self.recovered.take().map(|then| now - then) {
            self.hold_down = if spell < RELAPSE_WITHIN { 2 * spell } else { Duration::ZERO };
        }
        self.fallen_to = Some(level);
    }

    fn note_rise(&mut self, level: f64) {
        if self.fallen_to.take_if(|low| level > *low * LARGE_CHANGE).is_some() {
            self.recovered = Some(self.last_low);
        }
    }

    fn are_last(&self, count: usize, is_so: impl Fn(f64, f64) -> bool) -> bool {
        let mut last = self.samples.iter().rev().take(count);
        self.present.is_some_and(|present| last.all(|&(_, sample)| is_so(sample, present)))
    }

    pub fn has_fallen(&self, count: usize) -> bool {
        self.are_last(count, |sample, present| sample * LARGE_CHANGE < present)
    }

    /// If the last `count` samples all show the same large change, it is believed now, and the earlier ones are void.
    pub fn believe(&mut self, count: usize) {
        let has_risen = self.are_last(count, |sample, present| sample > present * LARGE_CHANGE);
        let Some(&(now, newest)) = self.samples.back().filter(|_| has_risen || self.has_fallen(count)) else {
            return;
        };
        self.samples.iter_mut().for_each(|(_, sample)| *sample = newest);
        self.record(now, newest);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Feeds it ten samples a second for so long, and returns the dependable level.
    fn feed(level: &mut Level, seconds: u32, sample: f64) -> f64 {
        let start = level.samples.back().map_or(Duration::ZERO, |&(time, _)| time);
        (1..=10 * seconds).for_each(|tenth| level.record(start + Duration::from_millis(100) * tenth, sample));
        level.dependable().unwrap()
    }

    #[test]
    fn a_short_fall_is_ignored_and_a_lasting_one_is_followed_both_ways() {
        let mut level = Level::new(0.5);
        feed(&mut level, 10, 1.0);
        assert_eq!((feed(&mut level, 2, 0.3), level.present()), (1.0, Some(0.3)));
        assert_eq!(feed(&mut level, 1, 0.3), 0.3);
        assert_eq!(feed(&mut level, 3, 1.0), 1.0);
    }

    #[test]
    fn a_small_swing_before_a_fall_does_not_hold_the_recovery_back() {
        let mut level = Level::new(0.5);
        for sample in [1.0, 0.7, 1.0, 0.1] {
            feed(&mut level, 15, sample);
        }
        assert_eq!(feed(&mut level, 3, 1.0), 1.0);
    }

    #[test]
    fn a_node_that_flaps_is_not_depended_on_until_it_has_long_been_sound() {
        let mut level = Level::new(0.5);
        for sample in [1.0, 0.3, 1.0] {
            feed(&mut level, 15, sample);
        }
        for sample in [0.3, 1.0, 0.3, 1.0] {
            assert_eq!(feed(&mut level, 15, sample), 0.3);
        }
        assert_eq!(feed(&mut level, 30, 1.0), 1.0);
    }
}
