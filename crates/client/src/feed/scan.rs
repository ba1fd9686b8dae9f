//! When a slice's tokens were taken, so that slices can be compared.

use std::fmt;
use std::ops::Range;

use retune_formats::Timestamp;

/// Tokens of a stream that were taken without a break, going by the headers of their files.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Scan {
    pub tokens: Range<u64>,
    /// When the first was taken.
    pub time: Timestamp,
}

impl Scan {
    pub fn parse(word: &str) -> Option<Scan> {
        let (tokens, time) = word.split_once('@')?;
        let (start, end) = tokens.split_once("..")?;
        let time = Timestamp::from_nanosecond(time.parse().ok()?).ok()?;
        Some(Scan { tokens: start.parse().ok()?..end.parse().ok()?, time })
    }

    /// Whether both would give any token the same time. With no `rate` of tokens, that is not always known.
    pub fn is_aligned_with(&self, other: &Scan, rate: Option<f64>) -> Option<bool> {
        let tokens = (i128::from(self.tokens.start) - i128::from(other.tokens.start)) as f64;
        let seconds = self.time.duration_since(other.time).as_secs_f64();
        // Times are rounded to nanoseconds.
        let slack = rate.map_or(0.0, |it| 0.5 / it).max(1.5e-9);
        match rate {
            Some(rate) => Some((seconds - tokens / rate).abs() <= slack),
            None if tokens == 0.0 => Some(seconds.abs() <= slack),
            None => (seconds.abs() <= slack).then_some(false),
        }
    }
}

impl fmt::Display for Scan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}..{}@{}", self.tokens.start, self.tokens.end, self.time.as_nanosecond())
    }
}
