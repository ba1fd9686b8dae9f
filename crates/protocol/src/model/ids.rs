//! Counters that must not be confused with each other, or with frames and tokens. Each encodes as its bare number.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Each opening of a source gets the next incarnation, from 1 on, and fences all earlier ones. Blocks that no source
/// wrote have the default, zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Incarnation(pub u32);

impl Incarnation {
    #[must_use]
    pub fn next(self) -> Incarnation {
        Incarnation(self.0 + 1)
    }

    /// For a number that a client has sent, which may be the largest.
    #[must_use]
    pub fn wrapping_add(self, steps: u32) -> Incarnation {
        Incarnation(self.0.wrapping_add(steps))
    }
}

impl fmt::Display for Incarnation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Each commit to the control store makes the next version of the view. The default, zero, is the empty view.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ViewVersion(pub u64);

impl ViewVersion {
    #[must_use]
    pub fn next(self) -> ViewVersion {
        ViewVersion(self.0 + 1)
    }
}

impl fmt::Display for ViewVersion {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}
