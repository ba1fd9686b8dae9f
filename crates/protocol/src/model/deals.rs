//! The deal log: which nodes the dealer has chosen to hold each frame.
//!
//! The leading controller deals frames a fraction of a second before they are sent, and tells everybody at once,
//! without waiting for a commit. So the log is only advice. Safety rests on any two nodes having a block, and a
//! block in the wrong place is handed over by ordinary repair. Frames that nobody dealt go by the committed ring.

use std::collections::VecDeque;
use std::ops::Range;

use retune_compiler::NodeId;
use serde::{Deserialize, Serialize};

use crate::Nodes;
use crate::limits::MAX_DEALS_BYTES;
use crate::model::view::RunId;

/// The control store keeps the log in pages, so that a commit writes only its end.
const PAGE_DEALS: u64 = 128;
const PAGES: u64 = 512;
/// A deal takes no more than 20 bytes.
const MAX_PAGES_IN_A_COMMIT: usize = MAX_DEALS_BYTES / (20 * PAGE_DEALS as usize);
const PAGE_KEY: &str = "deals/";
/// Every batch names the nodes that are spared, so there are no more than these.
pub(crate) const MAX_SPARED: usize = 64;

/// The holders of all frames from this one to the next deal's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Deal {
    pub from_frame: u64,
    /// The node that should compute these frames, their second holder, and a spare. Empty means "by the ring".
    pub holders: Nodes,
}

/// How much of the log a process has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DealCursor {
    /// The version of the view with which the dealer took office. A later dealer's log replaces an earlier one's.
    pub term: u64,
    /// The first frame that is not dealt.
    pub end: u64,
}

/// The part of the log that somebody lacks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DealBatch {
    pub run: RunId,
    /// The frame from which it continues the log. `None` if it is the whole log.
    since: Option<u64>,
    deals: Vec<Deal>,
    through: DealCursor,
    spared: Nodes,
}

#[derive(Clone, Debug, Default)]
pub struct DealLog {
    cursor: DealCursor,
    deals: VecDeque<Deal>,
    /// How many deals have been dropped from the front.
    trimmed: u64,
    /// The homes that sources should pass over for now, since their machines are weak. This is not stored.
    spared: Nodes,
}

#[derive(Serialize, Deserialize)]
struct Page {
    run: RunId,
    first_index: u64,
    deals: Vec<Deal>,
    end: u64,
}

impl DealBatch {
    pub fn deals(&self) -> &[Deal] {
        &self.deals
    }

    pub(crate) fn spared(&self) -> &[NodeId] {
        &self.spared
    }

    /// All that it names.
    pub(crate) fn frames(&self) -> impl Iterator<Item = u64> {
        self.deals.iter().map(|deal| deal.from_frame).chain([self.through.end])
    }
}

impl DealLog {
    pub fn cursor(&self) -> DealCursor {
        self.cursor
    }

    /// `None` if the frame has not been dealt, and empty if it goes by the ring.
    pub fn holders(&self, frame: u64) -> Option<&Nodes> {
        let after = self.deals.partition_point(|deal| deal.from_frame <= frame);
        self.deals.get(after.saturating_sub(1)).filter(|_| frame < self.cursor.end).map(|deal| &deal.holders)
    }

    /// The deals that cover any of `frames`, each with the number of those frames that it covers.
    pub(crate) fn within(&self, frames: Range<u64>) -> impl Iterator<Item = (&Nodes, u64)> {
        let first = self.deals.partition_point(|deal| deal.from_frame <= frames.start).saturating_sub(1);
        (first..self.deals.len()).map_while(move |index| {
            let Deal { from_frame, holders } = &self.deals[index];
            let end = self.deals.get(index + 1).map_or(self.cursor.end, |next| next.from_frame);
            let covered = end.min(frames.end).saturating_sub(frames.start.max(*from_frame));
            (*from_frame < frames.end).then_some((holders, covered))
        })
    }

    /// Whether another deal might take the place of a page that is still needed.
    pub(crate) fn is_full(&self) -> bool {
        self.deals.len() as u64 >= (PAGES - 2) * PAGE_DEALS
    }

    pub fn is_spared(&self, node: NodeId) -> bool {
        self.spared.contains(&node)
    }

    pub(crate) fn spare(&mut self, nodes: Nodes) {
        self.spared = nodes;
    }

    pub(crate) fn begin_term(&mut self, term: u64) {
        self.cursor.term = term;
    }

    /// Deals all frames that are left before `end`.
    pub(crate) fn deal(&mut self, holders: Nodes, end: u64) {
        assert!(end > self.cursor.end, "a frame is dealt once");
        if self.deals.back().is_none_or(|last| last.holders != holders) {
            self.deals.push_back(Deal { from_frame: self.cursor.end, holders });
        }
        self.cursor.end = end;
    }

    pub(crate) fn trim(&mut self, first_frame: u64) {
        while self.deals.get(1).is_some_and(|next| next.from_frame <= first_frame) {
            self.deals.pop_front();
            self.trimmed += 1;
        }
    }

    /// What to send to somebody who has `have`.
    pub(crate) fn batch_for(&self, run: RunId, have: DealCursor) -> DealBatch {
        let since = match have.term.cmp(&self.cursor.term) {
            std::cmp::Ordering::Less => None,
            std::cmp::Ordering::Equal => Some(have.end),
            std::cmp::Ordering::Greater => Some(u64::MAX),
        };
        let first = self.deals.partition_point(|deal| Some(deal.from_frame) < since);
        let deals = self.deals.range(first..).cloned().collect();
        DealBatch { run, since, deals, through: self.cursor, spared: self.spared.clone() }
    }

    /// Returns the frames whose holders may have changed, if the batch brought anything new that fits.
    pub(crate) fn apply(&mut self, batch: DealBatch) -> Option<Range<u64>> {
        let (old, new) = (self.cursor, batch.through);
        let changed = match batch.since {
            None if new.term > old.term => {
                self.deals = batch.deals.into();
                0..u64::MAX
            }
            _ if new.term == old.term && batch.since <= Some(old.end) && new.end > old.end => {
                self.deals.extend(batch.deals.into_iter().filter(|deal| deal.from_frame >= old.end));
                old.end..new.end
            }
            _ => return None,
        };
        (self.cursor, self.spared) = (new, batch.spared);
        Some(changed)
    }

    /// Keys and values for the control store: the first pages that have changed since the log ended at `saved`,
    /// which is moved to their end.
    pub(crate) fn entries(&self, run: RunId, saved: &mut u64) -> Vec<(String, Vec<u8>)> {
        let mut entries = Vec::new();
        while *saved < self.cursor.end && entries.len() < MAX_PAGES_IN_A_COMMIT {
            let changed = self.deals.partition_point(|deal| deal.from_frame <= *saved).saturating_sub(1);
            let number = (self.trimmed + changed as u64) / PAGE_DEALS;
            let first_index = (number * PAGE_DEALS).max(self.trimmed);
            let [from, to] =
                [first_index, (number + 1) * PAGE_DEALS].map(|index| (index - self.trimmed) as usize);
            *saved = self.deals.get(to).map_or(self.cursor.end, |next| next.from_frame);
            let deals = self.deals.range(from..to.min(self.deals.len())).cloned().collect();
            let value = postcard::to_stdvec(&Page { run, first_index, deals, end: *saved });
            entries.push((format!("{PAGE_KEY}{}", number % PAGES), value.expect("a page always encodes")));
        }
        entries
    }

    /// Reads back what the dealers of `run` gave to the control store.
    pub fn from_entries(entries: &[(String, Vec<u8>)], run: Option<RunId>) -> DealLog {
        let pages = entries.iter().filter(|(key, _)| key.starts_with(PAGE_KEY));
        let pages = pages.filter_map(|(_, value)| postcard::from_bytes::<Page>(value).ok());
        let mut pages: Vec<Page> = pages.filter(|page| Some(page.run) == run).collect();
        pages.sort_by_key(|page| page.first_index);
        let mut log = DealLog::default();
        for page in pages {
            // Whatever comes before a gap had been trimmed.
            if page.first_index != log.trimmed + log.deals.len() as u64 {
                log = DealLog { trimmed: page.first_index, ..DealLog::default() };
            }
            log.deals.extend(page.deals);
            log.cursor.end = page.end;
        }
        log
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    const RUN: RunId = RunId(7);

    fn holders(frame: u64) -> Nodes {
        (0..3).map(|rank| NodeId((frame + rank) as u32 % 5)).collect()
    }

    fn dealt(term: u64, frames: u64) -> DealLog {
        let mut log = DealLog::default();
        log.begin_term(term);
        (0..frames).for_each(|frame| log.deal(holders(frame + term), frame + 1));
        log
    }

    #[test]
    fn a_follower_takes_batches_that_overlap_and_not_those_that_leave_a_gap() {
        let mut follower = dealt(1, 4);
        let since = |end| dealt(1, 10).batch_for(RUN, DealCursor { term: 1, end });
        assert_eq!(follower.apply(since(6)), None);
        assert_eq!(follower.apply(since(2)), Some(4..10));
        assert_eq!(follower.apply(since(2)), None);
        assert_eq!(follower.deals, dealt(1, 10).deals);
    }

    #[test]
    fn the_later_of_two_dealers_wins_however_far_the_earlier_has_got() {
        let (mut follower, earlier, later) = (dealt(1, 8), dealt(1, 20), dealt(2, 5));
        assert_eq!(follower.apply(later.batch_for(RUN, DealCursor { term: 2, end: 3 })), None);
        assert_eq!(follower.apply(later.batch_for(RUN, follower.cursor())), Some(0..u64::MAX));
        assert_eq!(follower.apply(earlier.batch_for(RUN, DealCursor::default())), None);
        assert_eq!((follower.holders(4), follower.holders(5)), (later.holders(4), None));
    }

    #[test]
    fn the_store_gives_back_all_that_is_not_trimmed_after_its_pages_have_gone_round() {
        let (mut log, mut store) = (DealLog::default(), BTreeMap::new());
        let (step, kept) = (97, 1000);
        for saved in (0..2 * PAGES * PAGE_DEALS).step_by(step) {
            (saved..saved + step as u64).for_each(|frame| log.deal(holders(frame), frame + 1));
            log.trim(saved.saturating_sub(kept));
            store.extend(log.entries(RUN, &mut saved.clone()));
        }
        let entries = Vec::from_iter(store);
        let (read, end) = (DealLog::from_entries(&entries, Some(RUN)), log.cursor.end);
        assert!((end - kept..=end).all(|frame| read.holders(frame) == log.holders(frame)));
        assert_eq!(DealLog::from_entries(&entries, Some(RunId(8))).holders(0), None);
    }
}
