//! Where an output ends and its heir begins. They meet with no gap and no overlap, going by their tokens' turns.
//!
//! A position alone cannot say that. Behind a stage that peeks, the last tokens need input from beyond the heir's start.
//! And the firing that writes the last token may write more. So an end is a position and a number of tokens.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Endpoint, Graph, Position, StreamId, Turn};

/// The end of an output.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OutputEnd {
    pub output: usize,
    /// All its tokens lie before this position. Its stages may write more by then.
    pub at: Position,
    pub tokens: u64,
}

impl Graph {
    /// The end at which an output has all that can be computed from the input before `at`.
    pub fn plain_end(&self, output: usize, at: Position) -> OutputEnd {
        OutputEnd { output, at, tokens: self.output_before(&self.front(at, &self.open_ends()), output) }
    }

    /// The end of an output that is handed over at `start`, to this `heir`, or else to whichever guests start there.
    /// It has its plain end's tokens, and every other whose turn comes before the heir's first.
    pub fn handover(&self, output: usize, start: Position, heir: Option<u64>) -> OutputEnd {
        let (Endpoint { stream, life, .. }, plain) = (&self.outputs[output], self.plain_end(output, start));
        let guests = self.guests.iter().filter(|it| heir.is_none_or(|heir| heir == it.id));
        let heirs = guests.filter(|it| self.stages[it.first.stage].life.from == start && life.from < start);
        let Some((_, turn)) = heirs.filter_map(|it| self.first_turn(it.id, *stream)).max() else {
            return plain;
        };
        match life.origin.count_before(turn, self[*stream].rate).min(life.max_count()) {
            tokens if tokens <= plain.tokens => plain,
            tokens => {
                let last = self.position_of(*stream, tokens - 1);
                OutputEnd { output, at: Position(last.0.saturating_add(1)).max(start), tokens }
            }
        }
    }

    /// The ends by which a guest that starts at `from` replaces all else.
    pub fn handovers(&self, guest: u64, from: Position) -> Vec<OutputEnd> {
        let older = self.outputs.numbers().filter(|&output| self.outputs[output].life.guest != Some(guest));
        let ends = older.map(|output| self.handover(output, from, Some(guest)));
        ends.filter(|end| self.is_shortened_by(end)).collect()
    }

    /// Whether the output would go on beyond this end.
    pub fn is_shortened_by(&self, end: &OutputEnd) -> bool {
        self.outputs[end.output].life.removal.is_none_or(|it| end.at < it.at || end.tokens < it.count)
    }

    /// Whether the position of this end would leave the output more tokens than the end does.
    pub fn needs_trim(&self, end: &OutputEnd) -> bool {
        end.tokens < self.plain_end(end.output, end.at).tokens
    }

    /// The last position that the input may reach without finishing a token beyond this end.
    pub fn deadline(&self, end: &OutputEnd) -> Position {
        match self.needs_trim(end) {
            true => self.position_of(self.outputs[end.output].stream, end.tokens).min(end.at),
            false => end.at,
        }
    }

    /// Leaves these outputs, which have been removed, no more than so many tokens each. Their stages stay as they are.
    pub fn with_trim(&self, lengths: &[(usize, u64)]) -> Graph {
        let mut graph = self.clone();
        for &(output, tokens) in lengths {
            graph.outputs[output].life.removal.iter_mut().for_each(|it| it.count = it.count.min(tokens));
        }
        graph
    }

    /// The turn from which a guest covers the stretch that `stream` does, and whether it reads what that is made of.
    /// `None` if the two have no input in common.
    ///
    /// On each way upstream, the first stream that the guest reads counts, since all behind that is made anew. Where it
    /// reads none, its other streams of that input do.
    fn first_turn(&self, guest: u64, stream: StreamId) -> Option<(bool, Turn)> {
        let taps = self.taps(guest).filter(|(tap, ..)| tap.life.max_count() > 0);
        let taps = BTreeMap::from_iter(taps.map(|(tap, tapped, _)| (tapped, tap.life.origin)));
        let (mut open, mut reached, mut nearest) = (vec![stream], BTreeSet::new(), Vec::new());
        while let Some(stream) = open.pop() {
            match taps.get(&stream) {
                Some(&turn) => nearest.push(turn),
                None if reached.insert(stream) => open
                    .extend(self.writer(stream).iter().flat_map(|&it| &self[it].reads).map(|it| it.stream)),
                None => {}
            }
        }
        let is_reached = |input: usize| reached.contains(&self.inputs[input].stream);
        let beside = taps.iter().filter(|(tapped, _)| self.inputs_behind(**tapped).any(is_reached));
        Some((!nearest.is_empty(), *nearest.iter().chain(beside.map(|(_, turn)| turn)).min()?))
    }
}
