//! Shows how far the stream reaches while no controller can say so.
//!
//! A slice that needs only some sources could be computed beyond where another source ends the stream. Its consumer
//! therefore asks only for tokens that are known to exist. As a rule it knows that from the controller. Without
//! one, it first asks for the same tokens across all sources, and throws those answers away.

use std::collections::VecDeque;
use std::ops::Range;

use retune_graph::{Graph, Slice};

use crate::model::frames::is_covered;
use crate::model::view::{SourceEntry, View};
use crate::settings::REQUESTS_IN_FLIGHT;

/// Requests for consecutive tokens across all sources.
#[derive(Default)]
pub(super) struct Scouts {
    /// In order, each with the bytes that have yet to be answered.
    pending: VecDeque<(Range<u64>, usize)>,
    reached: u64,
}

impl Scouts {
    /// The stream is known to have all tokens before this one.
    pub fn reached(&self) -> u64 {
        self.reached
    }

    /// The first token of the oldest request that is not fully answered.
    pub fn oldest(&self) -> Option<u64> {
        self.pending.front().map(|(tokens, _)| tokens.start)
    }

    /// Where another request would begin, if there is room for one. All before `known` need none.
    pub fn next(&self, known: u64) -> Option<u64> {
        let first = self.pending.back().map_or(known.max(self.reached), |(tokens, _)| tokens.end);
        (self.pending.len() < REQUESTS_IN_FLIGHT).then_some(first)
    }

    pub fn asked(&mut self, tokens: Range<u64>, bytes: usize) {
        self.pending.push_back((tokens, bytes));
    }

    /// Tokens behind an unanswered request prove nothing, as a source may yet end in that gap.
    pub fn answered(&mut self, first: u64, bytes: usize) {
        if let Some((_, missing)) = self.pending.iter_mut().find(|(tokens, _)| tokens.start == first) {
            *missing = missing.saturating_sub(bytes);
        }
        while let Some((tokens, _)) = self.pending.pop_front_if(|(_, missing)| *missing == 0) {
            self.reached = tokens.end;
        }
    }

    /// Forgets the pending requests, and returns the first token of each.
    pub fn recall(&mut self) -> impl Iterator<Item = u64> + '_ {
        self.pending.drain(..).map(|(tokens, _)| tokens.start)
    }
}

/// The axes of `slice` along which an input is split among sources. With any such axis, the slice may be computed
/// without some source, and so beyond where that one ends the stream.
pub(super) fn split_axes<'a>(
    graph: &'a Graph,
    view: &'a View,
    slice: &'a Slice,
) -> impl Iterator<Item = &'a String> {
    graph.inputs.iter().enumerate().flat_map(move |(input, endpoint)| {
        let axes = graph[endpoint.stream].shape.axes.iter().enumerate();
        axes.filter(|(_, axis)| slice.0.contains_key(&axis.name)).filter_map(move |(index, axis)| {
            let cuts = |source: &SourceEntry| {
                source.input == input
                    && source.range.ranges().nth(index).is_some_and(|it| it.len() < axis.len)
            };
            // A source that has yet to open may cut any axis.
            (!is_covered(graph, &view.sources, input) || view.sources.iter().any(cuts)).then_some(&axis.name)
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stream_is_known_only_up_to_the_first_gap() {
        let mut scouts = Scouts::default();
        scouts.asked(10..20, 100);
        scouts.asked(20..30, 100);
        scouts.answered(20, 100);
        scouts.answered(10, 60);
        assert_eq!(scouts.reached(), 0);
        scouts.answered(10, 40);
        assert_eq!((scouts.reached(), scouts.next(10)), (30, Some(30)));
    }
}
