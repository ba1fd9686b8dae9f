//! How much the sources offer, and when.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use serde_with::{DeserializeFromStr, SerializeDisplay};

use crate::judge::DEADLINE;

/// A rate counts as sustained only if it is held for so many seconds.
pub const FULL_HOLD: f64 = 60.0;
/// A probe's sources wait only for its gate.
pub const BOUNDLESS: ByteRate = ByteRate(1e13);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Load {
    pub rate: Offer,
    /// Where the search for the sustained rate starts. It then makes no probe and no short trials.
    // Shortens a search: a guess within 5% takes two trials. Off because it needs a rate that you know
    // already. Turn it on to repeat a measurement. journal/harness.md has the search, but no entry covers the
    // guess: see docs/benchmarks.md.
    pub guess: Option<ByteRate>,
    /// The most p99 delay at which a rate counts as held.
    pub max_p99: f64,
    pub warm_up: f64,
    pub hold: f64,
    /// The hold grows by up to so much, if that is what it takes for input to flow through every switch and update,
    /// and every fault that waits until it is safe.
    // Keeps a slow machine from failing by chance: `short/switches` took 12 to 15 s with it, where it holds
    // for 12. Off because it also excuses slow switches and updates. Turn it on for scenarios that run among
    // the tests. See journal/tests-and-chance.md.
    pub overtime: f64,
    pub steps: Vec<Step>,
    /// How long to wait for the rest once the load has ended, the faults are over and nothing moves.
    pub patience: f64,
}

/// From `at` on, the load is the rate times `times`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Step {
    pub at: f64,
    pub times: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, SerializeDisplay, DeserializeFromStr)]
pub enum Offer {
    /// Search for the highest rate that is sustained.
    Sustained,
    /// All that the cluster will deliver: the sources keep about a second ahead of the output.
    FlatOut,
    /// So much of what the cluster sustains undisturbed.
    Share(f64),
    Fixed(ByteRate),
}

/// Bytes a second.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, SerializeDisplay, DeserializeFromStr)]
pub struct ByteRate(pub f64);

impl Default for Load {
    fn default() -> Load {
        Load {
            rate: Offer::Sustained,
            guess: None,
            max_p99: DEADLINE,
            warm_up: 10.0,
            hold: FULL_HOLD,
            overtime: 0.0,
            steps: vec![],
            patience: 30.0,
        }
    }
}

impl Load {
    /// The measured part.
    pub fn window(&self) -> Range<f64> {
        self.warm_up..self.warm_up + self.hold
    }

    pub(super) fn validate(&self) -> Result<()> {
        ensure!(
            self.warm_up >= 0.0 && self.hold > 0.0,
            "`load.hold` must be positive, and `warm_up` not negative"
        );
        ensure!(self.max_p99 > 0.0, "`load.max_p99` must be positive");
        ensure!(self.overtime >= 0.0, "`load.overtime` must not be negative");
        ensure!((self.window().end + self.overtime).is_finite(), "the load must end");
        ensure!(self.steps.is_sorted_by(|a, b| a.at < b.at), "put `load.steps` in order of time");
        ensure!(
            self.steps.iter().all(|step| step.at >= 0.0 && step.times > 0.0),
            "each of `load.steps` needs a time that is not negative, and a positive `times`"
        );
        Ok(())
    }
}

impl FromStr for Offer {
    type Err = String;

    fn from_str(text: &str) -> Result<Offer, String> {
        let share = text.strip_suffix('%').and_then(|number| number.parse::<f64>().ok());
        match share {
            Some(percent) if percent > 0.0 => Ok(Offer::Share(percent / 100.0)),
            _ if text == "sustained" => Ok(Offer::Sustained),
            _ if text == "flat-out" => Ok(Offer::FlatOut),
            _ => text.parse().map(Offer::Fixed).map_err(|it| format!("{it}, 70%, flat-out or sustained")),
        }
    }
}

impl fmt::Display for Offer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Offer::Sustained => write!(f, "sustained"),
            Offer::FlatOut => write!(f, "flat-out"),
            Offer::Share(share) => write!(f, "{}%", share * 100.0),
            Offer::Fixed(rate) => rate.fmt(f),
        }
    }
}

impl FromStr for ByteRate {
    type Err = String;

    fn from_str(text: &str) -> Result<ByteRate, String> {
        let size = text.strip_suffix("/s").and_then(|size| size.parse::<ByteSize>().ok());
        let rate = size.filter(|size| size.0 > 0).map(|size| ByteRate(size.0 as f64));
        rate.ok_or_else(|| format!("`{text}` is no rate; write something like 200MB/s"))
    }
}

impl fmt::Display for ByteRate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}MB/s", self.0 / 1e6)
    }
}
