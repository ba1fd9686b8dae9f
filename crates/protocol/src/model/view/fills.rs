//! The stretches of a source's tokens that are zeros, because the source was absent.
//!
//! A fill is committed before any of its zeros is written, and binds every later incarnation. So the record is
//! exact even if the filler dies halfway: whoever comes next writes the rest.

use std::ops::Range;

use retune_graph::overlap;
use serde::{Deserialize, Serialize};

/// The end of a fill whose source has not returned.
pub const OPEN_END: u64 = u64::MAX;

/// In order, and not overlapping. Only the last can be open.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Fills(
    /// One is empty if the source returned before any zero was stored.
    Vec<Range<u64>>,
);

impl Fills {
    /// The most that one fill takes in the view.
    pub(crate) const ENTRY_BYTES: usize = 20;

    pub(crate) fn count(&self) -> usize {
        self.0.len()
    }

    /// The last may end at [`OPEN_END`].
    pub fn ranges(&self) -> impl Iterator<Item = Range<u64>> {
        self.0.iter().filter(|tokens| !tokens.is_empty()).cloned()
    }

    /// Where the last one ends, or zero. Every token before that has its content decided.
    pub(crate) fn end(&self) -> u64 {
        self.0.last().map_or(0, |fill| fill.end)
    }

    /// Where the open one starts, if there is one.
    pub fn open_from(&self) -> Option<u64> {
        self.0.last().filter(|fill| fill.end == OPEN_END).map(|fill| fill.start)
    }

    pub(crate) fn overlapping(&self, tokens: &Range<u64>) -> Option<Range<u64>> {
        self.ranges().find(|filled| overlap(filled, tokens).is_some())
    }

    /// Returns false, and changes nothing, unless the ranges are in order and lie beyond all others.
    pub(crate) fn extend(&mut self, ranges: &[Range<u64>]) -> bool {
        let bounds = ranges.iter().flat_map(|tokens| [tokens.start, tokens.end]);
        let is_ordered = [self.end()].into_iter().chain(bounds).is_sorted();
        if is_ordered {
            self.0.extend_from_slice(ranges);
        }
        is_ordered
    }

    /// Ends the open one, if there is one.
    pub(crate) fn close(&mut self, end: u64) {
        if let Some(fill) = self.0.last_mut().filter(|fill| fill.end == OPEN_END) {
            fill.end = end.max(fill.start);
        }
    }

    /// Drops the records that concern only tokens before `token`, whose blocks must have been freed. The last
    /// stays, since no later fill may begin before its end.
    pub(crate) fn forget_before(&mut self, token: u64) {
        let passed = self.0.partition_point(|fill| fill.end <= token);
        self.0.drain(..passed.min(self.0.len().saturating_sub(1)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fills_are_taken_only_in_order() {
        let mut fills = Fills::default();
        assert!(fills.extend(&[10..20, 30..OPEN_END]));
        assert!(!fills.extend(&[50..60, 70..OPEN_END]));
        fills.close(50);
        assert_eq!(fills.ranges().collect::<Vec<_>>(), [10..20, 30..50]);
    }
}
