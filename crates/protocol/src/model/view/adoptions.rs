//! What each incarnation of a source found when it took over. That decides which older blocks still count.
//!
//! A recovery scan finds every block that was on two nodes in service. It may miss one that lay on a node which was away,
//! and the new incarnation then writes other bytes there. Such a block is *overruled* for ever, however many copies
//! of it turn up later. It may be overruled only in part, if the recovery scan found a shorter block of the same frame.
//!
//! An incarnation repeats all that it found. So the parts that *stand* of any two blocks of one frame never differ.
//!
//! The node that was missed may not know yet. So no node takes a copy of which nothing stands, and one that has a block
//! which is overruled in part gives [receipts](crate::model::block::Receipt) that count only for those who know that.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Incarnation;

/// What one scan found.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Adopted {
    /// The new incarnation writes nothing before this frame.
    pub from: u64,
    /// How many tokens it found before the first gap.
    pub extent: u64,
    /// The stretches of tokens that it found beyond that, in order.
    pub strays: Vec<Range<u64>>,
}

impl Adopted {
    /// The first token from `start` on that was not found.
    pub(crate) fn first_missing(&self, start: u64) -> u64 {
        let stray = self.strays.get(self.strays.partition_point(|stray| stray.end <= start));
        stray.filter(|stray| stray.start <= start).map_or(start.max(self.extent), |stray| stray.end)
    }

    /// Whether it would overrule any of a block with these tokens.
    pub(crate) fn omits(&self, tokens: Range<u64>) -> bool {
        self.first_missing(tokens.start) < tokens.end
    }

    /// The token after all that was found.
    fn reach(&self) -> u64 {
        self.strays.last().map_or(self.extent, |stray| stray.end)
    }

    /// Whether `later` rules out all that this one does.
    fn is_implied_by(&self, later: &Adopted) -> bool {
        later.from <= self.from
            && later.extent <= self.extent
            && later.strays.iter().all(|stray| self.first_missing(stray.start) >= stray.end)
    }
}

/// The incarnations that got as far as writing, in order, with what each found.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Adoptions(Vec<(Incarnation, Adopted)>);

impl Adoptions {
    /// The newest incarnation that may write.
    pub fn latest(&self) -> Option<Incarnation> {
        self.0.last().map(|&(incarnation, _)| incarnation)
    }

    /// How many tokens the newest found before the first gap. Earlier ones can have had no others acknowledged.
    pub(crate) fn inherited(&self) -> u64 {
        self.0.last().map_or(0, |(_, adopted)| adopted.extent)
    }

    /// The token after all that the newest found, gaps included. No block of an earlier one stands beyond it.
    pub fn reach(&self) -> u64 {
        self.0.last().map_or(0, |(_, adopted)| adopted.reach())
    }

    /// The token after those that the newest found from `start` on, without a gap.
    pub fn found_until(&self, start: u64) -> u64 {
        self.0.last().map_or(start, |(_, adopted)| adopted.first_missing(start))
    }

    /// Whether the newest found this token beyond a gap.
    pub(crate) fn is_stray(&self, token: u64) -> bool {
        self.0
            .last()
            .is_some_and(|(_, adopted)| token > adopted.extent && adopted.first_missing(token) > token)
    }

    fn after(&self, incarnation: Incarnation) -> impl Iterator<Item = &Adopted> {
        self.0.iter().rev().take_while(move |(later, _)| *later > incarnation).map(|(_, adopted)| adopted)
    }

    /// The first frame that an incarnation after this one set out to write, though it may have died before it did.
    pub(crate) fn taken_over_from(&self, incarnation: Incarnation) -> Option<u64> {
        self.after(incarnation).map(|adopted| adopted.from).min()
    }

    /// How many tokens stand, from its start, of a block that `incarnation` wrote.
    pub fn standing(&self, incarnation: Incarnation, tokens: Range<u64>) -> u64 {
        let ends = self.after(incarnation).map(|adopted| adopted.first_missing(tokens.start));
        ends.fold(tokens.end, u64::min) - tokens.start
    }

    pub(crate) fn push(&mut self, incarnation: Incarnation, adopted: Adopted) {
        self.0.retain(|(_, earlier)| !earlier.is_implied_by(&adopted));
        self.0.push((incarnation, adopted));
    }

    /// Drops the records that concern only tokens before `token`, whose blocks must have been freed. The last of
    /// them stays, since it overrules all later blocks of earlier incarnations.
    pub(crate) fn forget_before(&mut self, token: u64) {
        let last_passed = self.0.iter().rposition(|(_, adopted)| adopted.reach() <= token);
        self.0.drain(..last_passed.unwrap_or(0));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With ten tokens in a frame.
    fn adopted(extent: u64, strays: &[(u64, u64)]) -> Adopted {
        Adopted { from: extent / 10, extent, strays: strays.iter().map(|&(start, end)| start..end).collect() }
    }

    fn standing(adoptions: &Adoptions, incarnation: Incarnation) -> [u64; 6] {
        [0, 10, 20, 30, 40, 50].map(|start| adoptions.standing(incarnation, start..start + 10))
    }

    #[test]
    fn a_block_stands_as_far_as_every_later_scan_found_it() {
        let mut adoptions = Adoptions::default();
        adoptions.push(Incarnation(1), adopted(0, &[]));
        adoptions.push(Incarnation(2), adopted(14, &[(30, 45)]));
        assert_eq!(standing(&adoptions, Incarnation(1)), [10, 4, 0, 10, 5, 0]);
        adoptions.push(Incarnation(4), adopted(52, &[]));
        assert_eq!(standing(&adoptions, Incarnation(1)), [10, 4, 0, 10, 5, 0]);
        assert_eq!(standing(&adoptions, Incarnation(2)), [10, 10, 10, 10, 10, 2]);
        assert_eq!(standing(&adoptions, Incarnation(4)), [10; 6]);
    }

    #[test]
    fn a_record_is_dropped_only_if_no_block_can_tell() {
        let mut adoptions = Adoptions::default();
        adoptions.push(Incarnation(1), adopted(0, &[]));
        (2..9).for_each(|incarnation| adoptions.push(Incarnation(incarnation), adopted(14, &[(30, 40)])));
        adoptions.push(Incarnation(9), adopted(17, &[(30, 40)]));
        assert_eq!((adoptions.0.len(), standing(&adoptions, Incarnation(1))), (3, [10, 4, 0, 10, 0, 0]));

        adoptions.push(Incarnation(10), adopted(60, &[]));
        adoptions.forget_before(30);
        assert_eq!(standing(&adoptions, Incarnation(8))[3..], [10, 0, 0]);
        adoptions.forget_before(40);
        assert_eq!((adoptions.0.len(), &standing(&adoptions, Incarnation(1))[4..]), (2, &[0, 0][..]));
    }
}
