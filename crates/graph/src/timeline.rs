//! Positions: one clock for a whole graph, so that no unit of work or cut is tied to the graph's period.
//!
//! A position counts tokens of the first input. What lies *before* a position is all that can be
//! computed from the input before it, so nothing before a position ever depends on anything after it.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Graph, Name, StageId, StreamId, Writer};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Position(pub u64);

/// A point in every input and every stage.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Front {
    /// Tokens of each input.
    pub inputs: Vec<u64>,
    /// Firings of each stage.
    pub firings: Vec<u64>,
}

impl Graph {
    /// The tokens of an input that lie before `position`.
    pub fn input_before(&self, input: usize, position: Position) -> u64 {
        let rate = self[self.inputs[input].stream].rate;
        saturate(u128::from(position.0) * u128::from(rate.count) / u128::from(rate.per))
    }

    /// Everything that can fire, given this many tokens of each input.
    pub fn front_given(&self, inputs: Vec<u64>) -> Front {
        let mut front = Front { inputs, firings: vec![u64::MAX; self.stages.len()] };
        // Loops are live, so lowering the counts until all agree finds the ones that are really reached.
        let has_loop = self.stages.iter().any(|stage| stage.on_loop.is_some());
        loop {
            let mut lowered = false;
            for (index, stage) in self.stages.iter().enumerate() {
                for read in &stage.reads {
                    let written = self.written(&front, read.stream);
                    let items = written.saturating_add(read.delay);
                    let firings = items.checked_sub(read.peek).map_or(0, |spare| spare / read.pop + 1);
                    if written != u64::MAX && firings < front.firings[index] {
                        front.firings[index] = firings;
                        lowered = true;
                    }
                }
            }
            if !(lowered && has_loop) {
                return front;
            }
        }
    }

    /// What lies before `position`. `ends` has the length of each input, or `u64::MAX` while it is open.
    /// Firings that need only initial tokens lie just after position zero.
    pub fn front(&self, position: Position, ends: &[u64]) -> Front {
        if position.0 == 0 {
            return Front { inputs: vec![0; self.inputs.len()], firings: vec![0; self.stages.len()] };
        }
        self.front_given(
            (0..self.inputs.len()).map(|i| self.input_before(i, position).min(ends[i])).collect(),
        )
    }

    /// How many tokens of `stream` lie before `front`. For state, the number of the token that is current.
    pub fn written(&self, front: &Front, stream: StreamId) -> u64 {
        match self[stream].writer {
            Writer::Input(input) => front.inputs[input],
            Writer::State(stage) => front.firings[stage.0],
            Writer::Stage(stage) => {
                let write = self[stage].writes.iter().find(|write| write.stream == stream);
                front.firings[stage.0].saturating_mul(write.expect("a writer writes its stream").push)
            }
        }
    }

    /// The earliest token of each stream that anything after `front` still needs.
    ///
    /// A stage without state is run again for history that its readers peek at. A sequential stage never
    /// is: what it wrote from here up to `front` is part of the [`Graph::carry`].
    pub fn first_needed(&self, front: &Front) -> Vec<u64> {
        let mut first: Vec<u64> = (0..self.streams.len()).map(|s| self.written(front, StreamId(s))).collect();
        for (index, stage) in self.stages.iter().enumerate().rev() {
            let again = stage.writes.iter().map(|write| first[write.stream.0] / write.push).min();
            let firing = again.filter(|_| !stage.is_sequential()).unwrap_or(front.firings[index]);
            for read in &stage.reads {
                let token = firing.saturating_mul(read.pop).saturating_sub(read.delay);
                first[read.stream.0] = first[read.stream.0].min(token);
            }
        }
        first
    }

    /// All that passes from before `front` to after it, apart from input: each stage's state, and the
    /// tokens of sequential stages that are still needed. No plan changes it. A snapshot is a stored carry.
    pub fn carry(&self, front: &Front) -> Vec<Name> {
        let first = self.first_needed(front);
        let names = self.streams.iter().enumerate().filter_map(|(index, stream)| {
            let written = self.written(front, StreamId(index));
            let tokens = match stream.writer {
                Writer::State(_) => written..written + 1,
                Writer::Stage(stage) if self[stage].is_sequential() => first[index]..written,
                _ => return None,
            };
            (!tokens.is_empty()).then(|| Name {
                stream: StreamId(index),
                tokens,
                region: stream.shape.whole(),
            })
        });
        names.collect()
    }

    /// The latest position that has at most `tokens` tokens of `stream` before it, were no input to end.
    /// So token number `tokens` lies in whichever span of positions contains the result.
    pub fn position_of(&self, stream: StreamId, tokens: u64) -> Position {
        let open = vec![u64::MAX; self.inputs.len()];
        let fits = |position| self.written(&self.front(Position(position), &open), stream) <= tokens;
        let rate = self[stream].rate;
        let guess = saturate(u128::from(tokens) * u128::from(rate.per) / u128::from(rate.count));
        let mut within = 0..guess.saturating_add(self.frame);
        while within.end < u64::MAX && fits(within.end) {
            within = within.end..within.end.saturating_mul(2);
        }
        while within.end - within.start > 1 {
            let middle = within.start.midpoint(within.end);
            *(if fits(middle) { &mut within.start } else { &mut within.end }) = middle;
        }
        Position(within.start)
    }

    /// The first firing of `stage` that uses a table version that takes effect at `position`.
    pub fn first_firing_from(&self, stage: StageId, position: Position) -> u64 {
        let rate = self[stage].rate;
        saturate((u128::from(position.0) * u128::from(rate.count)).div_ceil(u128::from(rate.per)))
    }

    /// The positions at which a new table version would change some of these firings, or all of them.
    pub fn table_positions(&self, stage: StageId, firings: &Range<u64>) -> Range<Position> {
        let rate = self[stage].rate;
        let at = |firing| saturate(u128::from(firing) * u128::from(rate.per) / u128::from(rate.count));
        Position(at(firings.start))..Position(at(firings.end.saturating_sub(1)).saturating_add(1))
    }
}

fn saturate(wide: u128) -> u64 {
    wide.try_into().unwrap_or(u64::MAX)
}
