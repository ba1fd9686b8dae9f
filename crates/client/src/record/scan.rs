//! When a slice's tokens were taken, so that slices can be compared.

use std::fmt;
use std::ops::Range;

use retune_formats::Timestamp;
use serde::{Deserialize, Serialize};

/// Tokens of a stream that were taken without a break, going by the headers of their files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Scan {
    pub tokens: Range<u64>,
    /// When the first was taken, in nanoseconds since 1970.
    pub time: i128,
    /// In tokens a second.
    pub rate: Option<f64>,
    pub band: Tuning,
}

/// As much of a band as headers state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Tuning {
    /// In hertz, with how far another recorder's figure for it may differ.
    pub middle: Option<(f32, f32)>,
    pub is_inverted: Option<bool>,
}

impl Tuning {
    pub fn contradicts(&self, other: &Tuning) -> bool {
        let are_apart =
            |((a, slack), (b, _)): ((f32, f32), (f32, f32))| (a - b).abs() > slack + 1e-6 * a.abs();
        self.middle.zip(other.middle).is_some_and(are_apart)
            || self.is_inverted.zip(other.is_inverted).is_some_and(|(a, b)| a != b)
    }
}

impl fmt::Display for Tuning {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(if self.is_inverted == Some(true) { "an inverted band" } else { "a band" })?;
        self.middle.map_or(Ok(()), |(middle, _)| write!(out, " at {} MHz", (middle / 1e3).round() / 1e3))
    }
}

impl Scan {
    pub fn timestamp(&self) -> Timestamp {
        Timestamp::from_nanosecond(self.time).unwrap_or(Timestamp::MAX)
    }

    /// When the last token was taken, or with no rate, the first.
    pub fn last_time(&self) -> i128 {
        let tokens = self.tokens.end.saturating_sub(self.tokens.start).saturating_sub(1);
        self.time.saturating_add(self.rate.map_or(0, |rate| (tokens as f64 / rate * 1e9) as i128))
    }

    /// Whether both give `token` the same time. If neither has a rate, that is not always known.
    pub fn agrees_at(&self, other: &Scan, token: u64) -> Option<bool> {
        let [ours, theirs] = [self, other].map(|it| (i128::from(token) - i128::from(it.tokens.start)) as f64);
        let seconds = self.time.saturating_sub(other.time) as f64 / 1e9;
        let rates = self.rate.or(other.rate).zip(other.rate.or(self.rate));
        // Times are rounded to nanoseconds.
        let slack = rates.map_or(0.0, |it| 0.5 / it.0.max(it.1)).max(1.5e-9);
        match rates {
            Some(rates) => Some((seconds + (ours / rates.0 - theirs / rates.1)).abs() <= slack),
            None if ours == theirs => Some(seconds.abs() <= slack),
            None => (seconds.abs() <= slack).then_some(false),
        }
    }

    /// Whether they are known to give any of `tokens` different times.
    pub fn contradicts(&self, other: &Scan, tokens: Range<u64>) -> bool {
        !tokens.is_empty()
            && [tokens.start, tokens.end - 1].iter().any(|&it| self.agrees_at(other, it) == Some(false))
    }
}
