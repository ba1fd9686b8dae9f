//! The answer to a caller that sends tokens which the nodes have released, so that none has a copy to compare.
//!
//! Such tokens are never acknowledged unseen. A caller has to repeat the strays, which may be released as soon as the gap
//! before them is filled, so their bytes are kept here. It never has to repeat any other tokens, so those are refused.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::failure::Failure;
use crate::model::content::Content;

pub(super) struct ReleasedTokens {
    token_bytes: usize,
    /// The strays that the caller has yet to pass, by their first token. Each lies within one frame.
    strays: BTreeMap<u64, Content>,
    /// Released tokens before this one are left out, at the caller's request.
    skipped_before: u64,
}

impl ReleasedTokens {
    pub fn new(token_bytes: usize) -> ReleasedTokens {
        ReleasedTokens { token_bytes, strays: BTreeMap::new(), skipped_before: 0 }
    }

    pub fn keep_stray(&mut self, first: u64, stray: Content) {
        self.strays.insert(first, stray);
    }

    pub fn stray(&self, first: u64) -> Option<&Content> {
        self.strays.get(&first)
    }

    /// Drops the strays that end by `token`.
    pub fn pass(&mut self, token: u64) {
        while let Some(stray) = self.strays.first_entry()
            && stray.key() + (stray.get().len() / self.token_bytes) as u64 <= token
        {
            stray.remove();
        }
    }

    pub fn skip_before(&mut self, token: u64) {
        self.skipped_before = token;
    }

    /// Judges released `tokens` of one frame, with whose bytes `ours` begins. The nodes have released all before `end`.
    pub fn compare(&self, tokens: Range<u64>, ours: &[u8], end: u64) -> Result<(), Failure> {
        if tokens.is_empty() {
            return Ok(());
        }
        let bytes = |tokens: u64| tokens as usize * self.token_bytes;
        let mut known_end = self.skipped_before;
        if let Some((&first, stray)) = self.strays.range(..=tokens.start).next_back() {
            let end = first + (stray.len() / self.token_bytes) as u64;
            let shared = tokens.start.min(end) - first..tokens.end.min(end) - first;
            if !ours.starts_with(&stray.bytes[bytes(shared.start)..bytes(shared.end)]) {
                return Err(Failure::Different { first, end });
            }
            known_end = known_end.max(end);
        }
        if tokens.end <= known_end { Ok(()) } else { Err(Failure::Released { end }) }
    }
}
