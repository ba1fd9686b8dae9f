//! Puts answers, which cover parts of a slice and come in any order, together into whole tokens.

use std::collections::BTreeMap;

use retune_buffer::Buffer;
use retune_graph::{Name, Part, Region, StreamId, assemble};

use super::Delivery;
use crate::Epoch;

/// The answers that have not been delivered in full. No two of them overlap.
#[derive(Default)]
pub(super) struct Assembly {
    /// By first token, with the epochs that made them.
    parts: BTreeMap<u64, Vec<(Part, Epoch)>>,
}

impl Assembly {
    pub fn insert(&mut self, part: Part, epoch: Epoch) {
        self.parts.entry(part.name.tokens.start).or_default().push((part, epoch));
    }

    /// Forgets the answers that begin before token `end`.
    pub fn discard_before(&mut self, end: u64) {
        self.parts = self.parts.split_off(&end);
    }

    /// Forgets the answers that lie wholly before token `first`.
    pub fn discard_delivered(&mut self, first: u64) {
        let used = self.parts.extract_if(..=first, |_, parts| {
            parts.retain(|(part, _)| part.name.tokens.end > first);
            parts.is_empty()
        });
        used.for_each(drop);
    }

    /// Drops all before token `first`, and returns the tokens from there on that are whole, if any are.
    pub fn next(&mut self, stream: StreamId, region: &Region, first: u64) -> Option<Delivery> {
        self.discard_delivered(first);
        let here = || self.parts.range(..=first).flat_map(|(_, parts)| parts);
        if here().map(|(part, _)| part.name.region.elements()).sum::<usize>() < region.elements() {
            return None;
        }
        let end = here().map(|(part, _)| part.name.tokens.end).min()?;
        let epoch = here().map(|&(_, epoch)| epoch).max()?;
        let name = Name { stream, tokens: first..end, region: region.clone() };
        let parts: Vec<Part> = here().map(|(part, _)| part.clone()).collect();
        Some(Delivery {
            first,
            count: end - first,
            bytes: assemble(&parts, &name, Buffer::new),
            epoch,
            touch: None,
        })
    }
}
