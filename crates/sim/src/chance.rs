//! The one source of chance in a simulation.

use std::ops::Range;
use std::time::Duration;

use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub struct Chance(ChaCha8Rng);

pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

impl Chance {
    /// Different `purpose`s give unrelated numbers.
    pub fn new(seed: u64, purpose: u64) -> Chance {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(purpose);
        Chance(rng)
    }

    pub fn number(&mut self) -> u64 {
        self.0.random()
    }

    pub fn within<T: SampleUniform>(&mut self, range: impl SampleRange<T>) -> T {
        self.0.random_range(range)
    }

    pub fn odds(&mut self, probability: f64) -> bool {
        self.0.random_bool(probability)
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.within(0..choices.len())]
    }

    pub fn millis(&mut self, range: Range<u64>) -> Duration {
        Duration::from_micros(self.within(range.start * 1000..range.end * 1000))
    }

    /// From a millisecond up to `most`, with each doubling as likely as the next.
    pub fn spread(&mut self, most: Duration) -> Duration {
        let limit = (most.as_micros() as u64 >> self.within(0..8)).max(2000);
        Duration::from_micros(self.within(limit / 2..limit))
    }

    /// Mostly about `usual`, but n times that once in about n draws, up to `worst` times.
    pub fn heavy(&mut self, usual: Duration, worst: u32) -> Duration {
        let hundredths = (50_000_000 / self.within(1..=1_000_000u64)).min(u64::from(worst) * 100);
        Duration::from_nanos(usual.as_nanos() as u64 * hundredths / 100)
    }
}
