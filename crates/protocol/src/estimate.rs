//! The few statistics by which every part of the protocol judges time.

use std::time::Duration;

use crate::machine::ms;

/// An exponentially weighted moving average, in which samples have weights: seconds, bytes or just one each.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Average {
    sum: f64,
    weight: f64,
}

impl Average {
    /// The past fades to about a third with each `memory` of weight that is recorded.
    pub fn record(&mut self, value: f64, weight: f64, memory: f64) {
        let kept = memory / (memory + weight);
        (self.sum, self.weight) = (self.sum * kept + value * weight, self.weight * kept + weight);
    }

    /// `None` before the first sample.
    pub fn get(&self) -> Option<f64> {
        (self.weight > 0.0).then(|| self.sum / self.weight)
    }
}

/// A silent node is expected to stay silent for this many times as long again, since pauses have heavy tails.
pub(crate) const SILENCE_FACTOR: u32 = 3;

/// How much later than its neighbours something may be, before it is worth work or traffic to hasten it.
pub(crate) const SLACK: Duration = ms(150);

/// Says when an answer is late against its neighbours: the answers that were asked for with it, or after it.
///
/// The timeout grows with the usual lateness, so overload does not breed repeated work. A fixed deadline would.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Lateness(Average);

impl Lateness {
    /// In answers.
    const MEMORY: f64 = 32.0;
    const TIMES_USUAL: f64 = 3.0;

    /// `trailed` is the time from a neighbour's answer to this one, and zero if this one came first.
    pub fn record(&mut self, trailed: Duration) {
        // One long pause must not teach us to wait longer for the next.
        self.0.record(trailed.min(self.timeout() * 2).as_secs_f64(), 1.0, Self::MEMORY);
    }

    /// How long an answer may trail a neighbour.
    pub fn timeout(&self) -> Duration {
        SLACK + Duration::from_secs_f64(Self::TIMES_USUAL * self.0.get().unwrap_or(0.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_average_starts_at_its_first_sample_and_forgets_by_weight() {
        let mut average = Average::default();
        assert_eq!(average.get(), None);
        average.record(8.0, 0.5, 10.0);
        assert_eq!(average.get(), Some(8.0));
        (0..100).for_each(|_| average.record(8.0, 1.0, 10.0));
        (0..10).for_each(|_| average.record(0.0, 1.0, 10.0));
        assert!((2.7..3.3).contains(&average.get().unwrap()));
    }

    #[test]
    fn the_timeout_follows_lasting_lateness_and_not_one_pause() {
        let mut lateness = Lateness::default();
        (0..100).for_each(|_| lateness.record(Duration::ZERO));
        lateness.record(ms(3000));
        assert!(lateness.timeout() < ms(200));
        (0..100).for_each(|_| lateness.record(ms(3000)));
        assert!(lateness.timeout() > ms(6000));
    }
}
