//! A set of integers, kept as sorted ranges.

use std::ops::Range;

use smallvec::SmallVec;

/// The ranges are not empty, and do not touch. Packets that come in order make one range, which needs no allocation.
#[derive(Clone, Debug, Default)]
pub(crate) struct RangeSet(SmallVec<[Range<u64>; 1]>);

impl RangeSet {
    pub fn ranges(&self) -> &[Range<u64>] {
        &self.0
    }

    pub fn insert(&mut self, new: Range<u64>) {
        if new.is_empty() {
            return;
        }
        let first = self.0.partition_point(|it| it.end < new.start);
        let after = self.0.partition_point(|it| it.start <= new.end);
        if first == after {
            self.0.insert(first, new);
        } else {
            self.0[first] = self.0[first].start.min(new.start)..self.0[after - 1].end.max(new.end);
            self.0.drain(first + 1..after);
        }
    }

    /// Forgets all but the last `count` ranges.
    pub fn keep_last(&mut self, count: usize) {
        self.0.drain(..self.0.len().saturating_sub(count));
    }

    /// The parts of `bounds` that are in the set.
    pub fn within(&self, bounds: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let rest = &self.0[self.0.partition_point(|it| it.end <= bounds.start)..];
        rest.iter()
            .map(move |it| it.start.max(bounds.start)..it.end.min(bounds.end))
            .take_while(|it| !it.is_empty())
    }

    pub fn covers(&self, range: Range<u64>) -> bool {
        self.within(range.clone()).next() == Some(range)
    }
}

/// The parts of `bounds` outside `ranges`, which must be sorted and lie within the bounds.
pub(crate) fn gaps(
    bounds: Range<u64>,
    ranges: impl Iterator<Item = Range<u64>>,
) -> impl Iterator<Item = Range<u64>> {
    let mut start = bounds.start;
    let gaps =
        ranges.chain([bounds.end..bounds.end]).map(move |it| std::mem::replace(&mut start, it.end)..it.start);
    gaps.filter(|it| !it.is_empty())
}
