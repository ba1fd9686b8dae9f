//! Which pages of the file are free.
//!
//! The lowest gap that fits is taken, so the file grows only when the backlog does. Where no gap fits, a
//! request is spread over several: a few records that live for ever cannot then block a large one.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

/// Pages of the file.
pub type Extent = Range<u64>;

/// Few enough that a record's place fits in one leaf of the journal.
const MAX_EXTENTS: usize = 128;

pub fn pages(extents: &[Extent]) -> u64 {
    extents.iter().map(|extent| extent.end - extent.start).sum()
}

/// The part of `extents` that `wanted` covers, counting their pages from 0.
pub fn window(extents: &[Extent], wanted: Range<u64>) -> Vec<Extent> {
    let mut before = 0;
    let clip = |extent: &Extent| {
        let len = extent.end - extent.start;
        let inside = |page: u64| extent.start + page.saturating_sub(before).min(len);
        let part = inside(wanted.start)..inside(wanted.end);
        before += len;
        part
    };
    extents.iter().map(clip).filter(|part| !part.is_empty()).collect()
}

pub struct Space {
    /// Start to end. No two gaps touch, and all lie below `limit`.
    gaps: BTreeMap<u64, u64>,
    limit: u64,
}

impl Space {
    /// All pages below `limit` but those in `used`.
    pub fn around(mut used: Vec<Extent>, limit: u64) -> Space {
        used.sort_by_key(|extent| extent.start);
        let (mut space, mut next) = (Space { gaps: BTreeMap::new(), limit }, 0);
        for extent in used {
            space.give_back(next..extent.start);
            next = next.max(extent.end);
        }
        space.give_back(next..limit);
        space
    }

    pub fn gaps(&self) -> impl Iterator<Item = Extent> {
        self.gaps.iter().map(|(&start, &end)| start..end)
    }

    pub fn gaps_within(&self, range: Extent) -> impl Iterator<Item = Extent> {
        let clip = move |gap: Extent| gap.start.max(range.start)..gap.end.min(range.end);
        self.gaps().map(clip).filter(|gap| !gap.is_empty())
    }

    /// The page below which so many are free, or the limit.
    pub fn end_of_lowest(&self, mut pages: u64) -> u64 {
        for gap in self.gaps() {
            if pages <= gap.end - gap.start {
                return if pages == 0 { 0 } else { gap.start + pages };
            }
            pages -= gap.end - gap.start;
        }
        self.limit
    }

    pub fn take(&mut self, pages: u64, range: Extent) -> Option<Vec<Extent>> {
        let whole = self.gaps_within(range.clone()).find(|gap| gap.end - gap.start >= pages);
        let gaps = whole.map_or_else(|| self.largest_gaps(range), |gap| vec![gap]);
        let taken = window(&gaps, 0..pages);
        if self::pages(&taken) < pages {
            return None;
        }
        for extent in &taken {
            let (&start, &end) = self.gaps.range(..=extent.start).next_back().expect("taken from a gap");
            self.gaps.remove(&start);
            self.give_back(start..extent.start);
            self.give_back(extent.end..end);
        }
        Some(taken)
    }

    fn largest_gaps(&self, range: Extent) -> Vec<Extent> {
        let mut gaps: Vec<_> = self.gaps_within(range).collect();
        gaps.sort_by_key(|gap| Reverse(gap.end - gap.start));
        gaps.truncate(MAX_EXTENTS);
        gaps
    }

    pub fn give_back(&mut self, extent: Extent) {
        let (start, end) = (extent.start, extent.end.min(self.limit));
        if start >= end {
            return;
        }
        let end = self.gaps.remove(&end).unwrap_or(end);
        match self.gaps.range_mut(..start).next_back() {
            Some((_, before)) if *before == start => *before = end,
            _ => drop(self.gaps.insert(start, end)),
        }
    }
}
