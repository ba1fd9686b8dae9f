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
pub struct Fills(Vec<Fill>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Fill {
    /// Empty if the source returned before any zero was stored.
    tokens: Range<u64>,
    /// The incarnations that decided where it starts, and where it ends.
    opened_by: u32,
    closed_by: u32,
}

impl Fills {
    /// The most that one fill takes in the view.
    pub(crate) const ENTRY_BYTES: usize = 30;

    pub(crate) fn count(&self) -> usize {
        self.0.len()
    }

    /// The last may end at [`OPEN_END`].
    pub fn ranges(&self) -> impl Iterator<Item = Range<u64>> {
        self.0.iter().map(|fill| fill.tokens.clone()).filter(|tokens| !tokens.is_empty())
    }

    /// Where the last one ends, or zero. Every token before that has its content decided.
    pub(crate) fn end(&self) -> u64 {
        self.0.last().map_or(0, |fill| fill.tokens.end)
    }

    /// Where the open one starts, if there is one.
    pub(crate) fn open_from(&self) -> Option<u64> {
        self.0.last().filter(|fill| fill.tokens.end == OPEN_END).map(|fill| fill.tokens.start)
    }

    pub(crate) fn overlapping(&self, tokens: &Range<u64>) -> Option<Range<u64>> {
        self.ranges().find(|filled| overlap(filled, tokens).is_some())
    }

    /// Returns false, and changes nothing, unless the ranges are in order and lie beyond all others.
    pub(crate) fn extend(&mut self, ranges: &[Range<u64>], incarnation: u32) -> bool {
        let bounds = ranges.iter().flat_map(|tokens| [tokens.start, tokens.end]);
        let is_ordered = [self.end()].into_iter().chain(bounds).is_sorted();
        if is_ordered {
            let fill = |tokens| Fill { tokens, opened_by: incarnation, closed_by: incarnation };
            self.0.extend(ranges.iter().cloned().map(fill));
        }
        is_ordered
    }

    /// Ends the open one, if there is one.
    pub(crate) fn close(&mut self, end: u64, incarnation: u32) {
        if let Some(fill) = self.0.last_mut().filter(|fill| fill.tokens.end == OPEN_END) {
            (fill.tokens.end, fill.closed_by) = (end.max(fill.tokens.start), incarnation);
        }
    }

    /// Whether a block that reaches up to token `end` was overruled by a fill. Such a block lay on the one node
    /// that a survey may miss, so it was never acknowledged. To adopt it now would put samples where the record
    /// says zeros, or a filler's zeros where the record says samples.
    pub(crate) fn overrules(&self, incarnation: u32, end: u64) -> bool {
        self.0.iter().any(|fill| {
            (incarnation < fill.opened_by && end > fill.tokens.start)
                || (incarnation < fill.closed_by && end > fill.tokens.end)
        })
    }

    /// Drops the records that concern only tokens before `token`, whose blocks must have been freed. The last
    /// stays, since it may still overrule later blocks.
    pub(crate) fn forget_before(&mut self, token: u64) {
        let passed = self.0.partition_point(|fill| fill.tokens.end <= token);
        self.0.drain(..passed.min(self.0.len().saturating_sub(1)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fill_overrules_only_what_its_deciders_did_not_see() {
        let mut fills = Fills::default();
        assert!(fills.extend(&[10..20, 30..OPEN_END], 2));
        assert!(!fills.extend(&[50..60, 70..OPEN_END], 3));
        fills.close(50, 4);
        assert_eq!(fills.ranges().collect::<Vec<_>>(), [10..20, 30..50]);
        // The first source's blocks before and within the gap; the filler's within and beyond; the new source's.
        let blocks = [(1, 10), (1, 20), (2, 50), (2, 60), (3, 60), (4, 60)];
        let overruled = blocks.map(|(incarnation, end)| fills.overrules(incarnation, end));
        assert_eq!(overruled, [false, true, false, true, true, false]);
    }
}
