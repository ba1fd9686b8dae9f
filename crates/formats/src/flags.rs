//! Flags, which say for each part of a token and each stretch of time whether its samples are real.

use std::ops::Range;

use retune_graph::{Graph, Shape, Slice};

/// How an input of flags covers an input of samples.
///
/// The flags have some of the token's axes, in its order. Each divides its namesake into equal parts.
#[derive(Clone, Debug)]
pub struct FlagGrid {
    token: Shape,
    flags: Shape,
    stretch: u64,
}

/// The flags of a recording's tokens. A stretch is real only if all of it is.
#[derive(Debug)]
pub struct Flags {
    /// For each part of the token: its flags, and the stretches that are not real, in order.
    parts: Vec<(Vec<usize>, Vec<Range<u64>>)>,
    pub(crate) width: usize,
    pub(crate) rows: u64,
}

impl FlagGrid {
    /// It is `None` unless the input `flags` can stand for the input `samples`.
    pub fn of(graph: &Graph, samples: usize, flags: usize) -> Option<FlagGrid> {
        let [token, row] = [samples, flags].map(|it| graph[graph.inputs[it].stream].shape.clone());
        Some(FlagGrid { token, flags: row, stretch: graph.flag_stretch(samples, flags)? })
    }

    pub fn token(&self) -> &Shape {
        &self.token
    }

    pub fn flags(&self) -> &Shape {
        &self.flags
    }

    /// How many tokens one flag stands for.
    pub fn stretch(&self) -> u64 {
        self.stretch
    }

    /// How many places on an axis of the token one flag stands for.
    pub fn span(&self, name: &str) -> usize {
        let len = |shape: &Shape| shape.axis(name).map_or(1, |it| shape.axes[it].len);
        len(&self.token) / len(&self.flags)
    }

    /// The flags that stand for any of a slice of the token.
    pub fn covering(&self, slice: &Slice) -> Slice {
        let ours = slice.0.iter().filter(|(name, _)| self.flags.axis(name).is_some());
        let cover =
            |name, range: &Range<usize>| range.start / self.span(name)..range.end.div_ceil(self.span(name));
        Slice(ours.map(|(name, range)| (name.clone(), cover(name, range))).collect())
    }

    /// The grid of a slice of the token. It is `None` if the slice shares a flag with the rest.
    pub fn sliced(&self, slice: &Slice) -> Option<FlagGrid> {
        let is_aligned = slice.0.iter().all(|(name, range)| {
            range.start.is_multiple_of(self.span(name)) && range.end.is_multiple_of(self.span(name))
        });
        let (token, flags) = (self.token.sliced(slice), self.flags.sliced(&self.covering(slice)));
        is_aligned.then_some(FlagGrid { token, flags, ..*self })
    }

    /// For each element of a slice of the token, the index of its flag among those [covering](Self::covering) the slice.
    pub fn flag_of_each(&self, slice: &Slice) -> Vec<usize> {
        self.token.axes.iter().zip(self.token.region(slice).0).fold(vec![0], |outer, (axis, range)| {
            let span = self.span(&axis.name);
            let (first, end) = (range.start / span, range.end.div_ceil(span));
            let inner = |outer: usize| range.clone().map(move |at| outer * (end - first) + at / span - first);
            outer.into_iter().flat_map(inner).collect()
        })
    }
}

impl Flags {
    /// `holes` divides a token into equal runs of elements, and has for each the tokens that are not real, in order.
    pub(crate) fn new(grid: &FlagGrid, tokens: u64, holes: &[Vec<Range<u64>>]) -> Flags {
        let (flags, stretch) = (grid.flag_of_each(&Slice::default()), grid.stretch);
        let parts = flags.chunks(flags.len() / holes.len()).zip(holes).map(|(flags, holes)| {
            let mut flags = flags.to_vec();
            flags.dedup();
            (flags, holes.iter().map(|it| it.start / stretch..it.end.div_ceil(stretch)).collect())
        });
        Flags { parts: parts.collect(), width: grid.flags.elements(), rows: tokens / stretch }
    }

    pub(crate) fn read_into(&self, first: u64, into: &mut [u8]) {
        let end = first + (into.len() / self.width) as u64;
        into.fill(1);
        for (flags, holes) in &self.parts {
            let later = &holes[holes.partition_point(|it| it.end <= first)..];
            let ours = later.iter().take_while(|it| it.start < end);
            for row in ours.flat_map(|it| it.start.max(first)..it.end.min(end)) {
                flags.iter().for_each(|flag| into[(row - first) as usize * self.width + flag] = 0);
            }
        }
    }
}
