//! What a decision should gain.

use std::fmt;

/// Each is the new rate over the old.
#[derive(Clone, Copy)]
pub(crate) struct Gain {
    pub expected: f64,
    pub least: f64,
    pub most: f64,
}

impl Gain {
    /// A gain is worked out twice: for what nodes do now, and for what they can be depended on for. The bounds
    /// cover both, and an `error` by this factor beyond them.
    pub fn new(expected: f64, other: f64, error: f64) -> Gain {
        Gain { expected, least: expected.min(other) / error, most: expected.max(other) * error }
    }
}

impl fmt::Display for Gain {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} (between {} and {})", percent(self.expected), percent(self.least), percent(self.most))
    }
}

pub(crate) fn percent(ratio: f64) -> String {
    format!("{:+}%", (100.0 * (ratio - 1.0)).round() as i64)
}
