//! Proof that one view descends from another, in case the control store loses its memory.
//!
//! Each leader draws a random term, and only that leader commits versions in it. So a term and a version
//! stand for the whole history up to there, as the head of a hash chain would.

use serde::{Deserialize, Serialize};

use crate::ViewVersion;

const TERMS_KEPT: usize = 64;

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
        self.terms.push((term, version));
        self.terms.drain(..self.terms.len().saturating_sub(TERMS_KEPT));
    }

    pub(crate) fn head(&self, version: ViewVersion) -> Head {
        Head { cluster: self.cluster, term: self.terms.last().map_or(0, |&(term, _)| term), version }
    }

    /// Whether this history, which has reached `version`, passed through `head`.
    pub(crate) fn extends(&self, version: ViewVersion, head: Head) -> bool {
        if head.version == ViewVersion(0) {
            return true;
        }
        let term = self.terms.iter().rev().find(|&&(_, first)| first <= head.version);
        head.cluster == self.cluster
            && head.version <= version
            && term.is_none_or(|&(term, _)| term == head.term)
    }
}
