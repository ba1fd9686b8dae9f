//! Proof that one view descends from another, in case the control store loses its memory.
//!
//! Each leader draws a random term, and only that leader commits versions in it. So a term and a version
//! stand for the whole history up to there, as the head of a hash chain would.
//!
//! The list of terms is bounded. A term that leaves it is covered by a tombstone, which no head matches, so
//! forgetting can only cause a refusal. Terms that no node has seen go first, since no node can remember them.
//! Then goes the term that is furthest from the newest, and from those in which a node or client was last heard.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::ViewVersion;

/// At most 15 bytes each, within `MAX_OTHER_BYTES`.
const MAX_ENTRIES: usize = 320;
/// Shorter histories do not record which terms nodes have seen, since that costs a commit in each term.
const UNTRACKED_ENTRIES: usize = 64;
/// The newest entries stay even if no node has seen them, for the sake of clients that have.
const RECENT_ENTRIES: usize = 32;
/// So many entries around the bookmark of a client stay although no node has seen them.
const CLIENT_SLACK: usize = 4;
/// In place of a term: what began at this version is forgotten. Just before a term with the same first
/// version, it says that no node has seen that term.
const TOMBSTONE: u64 = 0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub cluster: u64,
    pub term: u64,
    pub version: ViewVersion,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TermHistory {
    /// The first term ever.
    cluster: u64,
    /// Each term with its first version.
    terms: Vec<(u64, ViewVersion)>,
}

impl TermHistory {
    pub(crate) fn begin_term(&mut self, term: u64, version: ViewVersion) {
        if self.terms.is_empty() {
            self.cluster = term;
        }
        if self.terms.len() >= UNTRACKED_ENTRIES {
            self.terms.push((TOMBSTONE, version));
        }
        self.terms.push((term, version));
    }

    /// Forgets terms until the list is within its bound. `nodes` and `clients` are [bookmarks](super::Bookmarks).
    pub(crate) fn trim(&mut self, nodes: &[ViewVersion], clients: &[ViewVersion]) {
        while self.terms.len() > MAX_ENTRIES {
            self.forget_a_term(&self.distances(nodes), &self.distances(clients));
        }
    }

    /// Whether terms may soon be forgotten, so that it is worth a commit to record who has seen this one.
    pub(crate) fn is_long(&self) -> bool {
        self.terms.len() > UNTRACKED_ENTRIES
    }

    /// For each entry, how many entries away the nearest bookmark is. The newest term counts as one.
    fn distances(&self, bookmarks: &[ViewVersion]) -> Vec<usize> {
        let place = |bookmark| self.terms.partition_point(|(_, first)| first <= bookmark).saturating_sub(1);
        let places = BTreeSet::from_iter(bookmarks.iter().map(place));
        let newest = self.terms.len() - 1;
        (0..=newest)
            .map(|index| places.iter().map(|it| it.abs_diff(index)).fold(newest - index, usize::min))
            .collect()
    }

    /// The neighbours of a bookmark matter too: a node's disk may lag, and it may have had later views from its peers.
    fn forget_a_term(&mut self, from_nodes: &[usize], from_clients: &[usize]) {
        let old = || (0..self.terms.len() - RECENT_ENTRIES).filter(|&index| self.terms[index].0 != TOMBSTONE);
        let unseen = old().find(|&index| self.is_unseen_at(index) && from_clients[index] > CLIENT_SLACK);
        // Nodes come first, since they may hold the only copies.
        let distance = |&index: &usize| from_nodes[index].min(from_clients[index] + RECENT_ENTRIES);
        if let Some(index) = unseen.or_else(|| old().rev().max_by_key(distance)) {
            self.terms[index].0 = TOMBSTONE;
        }
        // Adjacent tombstones merge, except for one that marks the next term as unseen.
        for index in (1..self.terms.len() - 1).rev() {
            let is_a_mark = self.terms[index + 1].0 != TOMBSTONE && self.is_unseen_at(index + 1);
            if self.terms[index - 1].0 == TOMBSTONE && self.terms[index].0 == TOMBSTONE && !is_a_mark {
                self.terms.remove(index);
            }
        }
    }

    fn is_unseen_at(&self, index: usize) -> bool {
        index > 0 && self.terms[index - 1] == (TOMBSTONE, self.terms[index].1)
    }

    /// Whether the newest term is recorded as one that no node has seen.
    pub(crate) fn is_unseen(&self) -> bool {
        self.is_unseen_at(self.terms.len().saturating_sub(1))
    }

    /// Must be committed before any node is sent a view of the newest term.
    pub(crate) fn mark_seen(&mut self) {
        if self.is_unseen() {
            self.terms.remove(self.terms.len() - 2);
        }
    }

    pub(crate) fn head(&self, version: ViewVersion) -> Head {
        Head { cluster: self.cluster, term: self.terms.last().map_or(0, |&(term, _)| term), version }
    }

    /// Whether `head` is from the history of another cluster.
    pub(crate) fn is_foreign(&self, head: Head) -> bool {
        head.version != ViewVersion(0) && head.cluster != self.cluster
    }

    /// Whether this history, which has reached `version`, passed through `head`.
    pub(crate) fn extends(&self, version: ViewVersion, head: Head) -> bool {
        if head.version == ViewVersion(0) {
            return true;
        }
        let term = self.terms.iter().rev().find(|&&(_, first)| first <= head.version);
        // Only earlier releases dropped terms without a tombstone. Nothing can be said against those.
        head.cluster == self.cluster
            && head.version <= version
            && term.is_none_or(|&(term, _)| term == head.term)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LATEST: ViewVersion = ViewVersion(1_000_000);

    /// Adds terms of ten versions each, and returns a head from each. Branches differ in their terms.
    fn lead(history: &mut TermHistory, branch: u64, terms: std::ops::Range<u64>, is_seen: bool) -> Vec<Head> {
        let lead = |number| {
            history.begin_term(branch << 32 | number, ViewVersion(10 * number + 1));
            history.trim(&[], &[]);
            if is_seen {
                history.mark_seen();
            }
            assert!(history.terms.len() <= MAX_ENTRIES);
            history.head(ViewVersion(10 * number + 5))
        };
        terms.map(lead).collect()
    }

    #[test]
    fn a_history_that_has_gone_back_is_refused_however_many_terms_follow() {
        for is_seen in [false, true] {
            let mut right = TermHistory::default();
            lead(&mut right, 1, 0..100, true);
            let mut copy = right.clone();
            let mut lost = vec![right.head(ViewVersion(1001))];
            lost.extend(lead(&mut right, 1, 101..200, true));
            for number in 100..1000 {
                lead(&mut copy, 2, number..number + 1, is_seen);
                assert!(lost.iter().all(|&head| !copy.extends(LATEST, head)), "after term {number}");
            }
        }
    }

    #[test]
    fn a_crash_loop_without_nodes_forgets_no_term_that_a_node_may_remember() {
        let mut history = TermHistory::default();
        let seen = lead(&mut history, 1, 0..1000, true);
        let unseen = lead(&mut history, 1, 1000..5000, false);
        assert!(seen[720..].iter().chain(&unseen[3984..]).all(|&head| history.extends(LATEST, head)));
    }
}
