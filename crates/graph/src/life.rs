//! When a stage or an output is part of a running program. [`crate::Graph::with_guest`] and its kin change that.

use crate::{Position, Rate};

/// What was submitted lives from position zero for ever, which is the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Life {
    /// The [`crate::Guest::id`] of the guest that brought it.
    pub guest: Option<u64>,
    /// Nothing of it lies before this position.
    pub from: Position,
    /// The turn of its first firing or token. A guest that starts between two tokens has it after `from`.
    pub origin: Turn,
    pub removal: Option<Removal>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Removal {
    /// All of it lies before this position.
    pub at: Position,
    /// An output lacks nothing before this position, so its heir starts here. It is `at`, or the one before that
    /// if a fault lies amid the firings of one position.
    pub whole_until: Position,
    /// How many firings a stage has by then, or how many tokens an output has.
    pub count: u64,
    /// Whether only its number is left, which happens once the floor has passed `at`. No plan has such a stage.
    pub is_retired: bool,
}

impl Life {
    /// The most firings or tokens that it can ever have.
    pub fn max_count(&self) -> u64 {
        self.removal.map_or(u64::MAX, |removal| removal.count)
    }

    pub fn has_begun(&self, position: Position) -> bool {
        self.from < position || self.from == Position(0)
    }

    /// Like the end of an input, a removal counts only once it has been passed.
    /// So learning of it changes nothing up to there, and a snapshot at that very position stays valid.
    pub fn is_over(&self, position: Position) -> bool {
        self.removal.is_some_and(|removal| removal.at < position)
    }

    pub fn is_retired(&self) -> bool {
        self.removal.is_some_and(|removal| removal.is_retired)
    }
}

/// Where a token or a firing lies, going by its rate alone. That may be between two positions.
///
/// It is a fixed-point number with 64 bits of fraction. Fractions are rounded up, so the error is lost again when the
/// result is rounded down to a token.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Turn(u128);

impl Turn {
    /// The turn of token `index`, if this is that of token zero.
    pub fn after(self, index: u64, rate: Rate) -> Turn {
        let (parts, count) = (u128::from(index) * u128::from(rate.per), u128::from(rate.count));
        let (whole, fraction) =
            ((parts / count).saturating_mul(1 << 64), ((parts % count) << 64).div_ceil(count));
        Turn(self.0.saturating_add(whole).saturating_add(fraction))
    }

    /// The last position that is not after it.
    pub fn floor(self) -> Position {
        Position((self.0 >> 64) as u64)
    }

    /// How many tokens have their turn before `end`, if this is that of token zero.
    pub fn count_before(self, end: Turn, rate: Rate) -> u64 {
        let parts = end.parts(rate).saturating_sub(self.parts(rate));
        parts.div_ceil(u128::from(rate.per)).try_into().unwrap_or(u64::MAX)
    }

    /// How many tokens a stream that began at position zero has had by then, with their fraction.
    pub fn in_tokens(self, rate: Rate) -> f64 {
        let (parts, per) = (self.parts(rate), u128::from(rate.per));
        (parts / per) as f64 + (parts % per) as f64 / per as f64
    }

    /// In units of which a position has `rate.count`, and a token `rate.per`. It is rounded down.
    fn parts(self, rate: Rate) -> u128 {
        let (whole, fraction, count) = (self.0 >> 64, u128::from(self.0 as u64), u128::from(rate.count));
        whole * count + ((fraction * count) >> 64)
    }
}

impl From<Position> for Turn {
    fn from(position: Position) -> Turn {
        Turn(u128::from(position.0) << 64)
    }
}
