//! One capacity of one node, followed through noise: what it is now, and what it can be depended on for.
//!
//! A pause spoils one sample however long it lasts, so medians by count ignore it. A real change spoils all.

use std::collections::VecDeque;
use std::time::Duration;

use super::swings::Swings;
use crate::numbers::{apart, median};

/// The present level is the median of the samples in this time, or else of the last few.
const RECENT: Duration = Duration::from_millis(1500);
const FEWEST_SAMPLES: usize = 3;
const FIRST_SAMPLES: usize = 6;
/// A fall counts against a plan once no sample has contradicted it for this long.
const SUSTAINED: Duration = Duration::from_millis(2500);
/// A median this far from the level is a change. Anything less is averaged in.
const JUMP: f64 = 1.25;
const SMOOTHING: Duration = Duration::from_secs(4);

/// How long a recovery must last to be believed. Each relapse triples it, until the node has long been sound.
const FIRST_DOUBT: Duration = Duration::from_secs(10);
const LONGEST_DOUBT: Duration = Duration::from_secs(270);
const FORGIVEN_AFTER: Duration = Duration::from_secs(300);

#[derive(Clone, Debug)]
pub(crate) struct Level {
    samples: VecDeque<(Duration, f64)>,
    /// How many more samples it takes before the level has a past to be judged by.
    unripe: usize,
    present: f64,
    swings: Swings,
    dependable: f64,
    /// When it was last no better than `dependable`.
    last_low: Duration,
    recovered: Option<Duration>,
    doubt: Duration,
}

impl Level {
    pub fn new(usual: f64) -> Level {
        Level {
            samples: VecDeque::new(),
            unripe: 0,
            present: usual,
            swings: Swings::new(usual),
            dependable: usual,
            last_low: Duration::ZERO,
            recovered: None,
            doubt: FIRST_DOUBT,
        }
    }

    /// It is whatever its first samples say.
    pub fn unknown() -> Level {
        Level { unripe: FIRST_SAMPLES, ..Level::new(1.0) }
    }

    pub fn is_known(&self) -> bool {
        self.samples.len() >= FEWEST_SAMPLES
    }

    pub fn present(&self) -> f64 {
        self.present
    }

    /// The best guess for the next few seconds.
    pub fn expected(&self) -> f64 {
        self.swings.restless.unwrap_or(self.present)
    }

    /// For the next moment. It follows a change as soon as two samples agree on it.
    pub fn latest(&self) -> f64 {
        let newest = self.samples.iter().rev().take(FEWEST_SAMPLES).map(|&(_, sample)| sample);
        median(newest).filter(|_| self.is_known()).unwrap_or(self.present)
    }

    pub fn dependable(&self) -> f64 {
        self.dependable
    }

    pub fn is_restless(&self) -> bool {
        self.swings.restless.is_some()
    }

    pub fn last_sample(&self) -> Option<Duration> {
        self.samples.back().map(|&(time, _)| time)
    }

    pub fn record(&mut self, now: Duration, sample: f64) {
        let step = now.saturating_sub(self.last_sample().unwrap_or(now));
        self.samples.push_back((now, sample));
        while self.samples.len() > FEWEST_SAMPLES && self.samples[0].0 + SUSTAINED < now {
            self.samples.pop_front();
        }
        if !self.is_known() {
            return;
        }
        let newest = self.samples.iter().rev().enumerate();
        let recent = newest.take_while(|(age, (time, _))| *age < FEWEST_SAMPLES || *time + RECENT >= now);
        let middle = median(recent.map(|(_, &(_, sample))| sample)).expect("there are samples");
        if self.unripe > 0 {
            let (samples, unripe) = (std::mem::take(&mut self.samples), self.unripe - 1);
            *self = Level { samples, unripe, last_low: now, ..Level::new(middle) };
            return;
        }
        let weight = step.div_duration_f64(SMOOTHING).min(0.5);
        self.present = if apart(middle, self.present) > JUMP {
            middle
        } else {
            self.present + weight * (middle - self.present)
        };
        self.swings.follow(now, self.present);
        self.depend(now, weight);
    }

    fn depend(&mut self, now: Duration, weight: f64) {
        let best = self.samples.iter().map(|&(_, sample)| sample).fold(0.0, f64::max);
        if best * JUMP < self.dependable {
            self.doubt = match self.recovered.take() {
                Some(then) if now < then + FORGIVEN_AFTER => (self.doubt * 3).min(LONGEST_DOUBT),
                Some(_) => FIRST_DOUBT,
                None => self.doubt,
            };
            (self.dependable, self.last_low) = (self.present, now);
        } else if self.present < self.dependable * JUMP {
            self.last_low = now;
            if self.present * JUMP > self.dependable {
                self.dependable += weight / 2.0 * (self.present - self.dependable);
            }
        } else if now >= self.last_low + self.doubt {
            (self.dependable, self.last_low, self.recovered) = (self.present, now, Some(now));
        }
    }
}
