//! When a stage or an output is part of a running program. [`crate::Graph::with_guest`] and its kin change that.

use crate::Position;

/// What was submitted lives from position zero for ever, which is the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Life {
    /// The [`crate::Guest::id`] of the guest that brought it.
    pub guest: Option<u64>,
    /// Nothing of it lies before this position.
    pub from: Position,
    pub removal: Option<Removal>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Removal {
    /// All of it lies before this position.
    pub at: Position,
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
