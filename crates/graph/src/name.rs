//! Names for values. Within a run a name means the same bytes whoever computes it, under any plan.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::StreamId;

/// A box within a token: one range for each axis of its shape.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Region(pub SmallVec<[Range<usize>; 2]>);

/// The same region of consecutive tokens of one stream.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Name {
    pub stream: StreamId,
    pub tokens: Range<u64>,
    pub region: Region,
}

/// What two ranges share, if anything.
pub fn overlap<T: Ord + Copy>(a: &Range<T>, b: &Range<T>) -> Option<Range<T>> {
    let shared = a.start.max(b.start)..a.end.min(b.end);
    (shared.start < shared.end).then_some(shared)
}

impl Region {
    pub fn elements(&self) -> usize {
        self.0.iter().map(Range::len).product()
    }

    pub fn overlap(&self, other: &Region) -> Option<Region> {
        self.0.iter().zip(&other.0).map(|(a, b)| overlap(a, b)).collect::<Option<_>>().map(Region)
    }

    pub fn contains(&self, other: &Region) -> bool {
        self.0.len() == other.0.len()
            && self
                .0
                .iter()
                .zip(&other.0)
                .all(|(a, b)| a.start <= b.start && b.start <= b.end && b.end <= a.end)
    }
}

impl Name {
    pub fn token_count(&self) -> u64 {
        self.tokens.end.saturating_sub(self.tokens.start)
    }

    pub fn elements(&self) -> usize {
        self.token_count() as usize * self.region.elements()
    }

    pub fn overlap(&self, other: &Name) -> Option<Name> {
        if self.stream != other.stream {
            return None;
        }
        let tokens = overlap(&self.tokens, &other.tokens)?;
        Some(Name { stream: self.stream, tokens, region: self.region.overlap(&other.region)? })
    }

    pub fn contains(&self, other: &Name) -> bool {
        self.stream == other.stream
            && self.tokens.start <= other.tokens.start
            && other.tokens.start <= other.tokens.end
            && other.tokens.end <= self.tokens.end
            && self.region.contains(&other.region)
    }
}
