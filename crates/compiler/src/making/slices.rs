//! Cuts an axis into slices for the members of a team. Kernels work on whole vectors, so a shorter slice can take longer.

use std::cell::RefCell;
use std::collections::HashMap;

use retune_graph::{Axis, Graph, Slice, StageId};

use super::fuse::is_sequential;
use crate::Machines;
use crate::cost::{bytes_per_position, seconds_of_slice};

/// Slices start on multiples of this where the axis is long enough. It is the lanes of the widest vector.
const GRAIN: usize = 16;

/// An axis that runs along the vectors is cut only between them if it has at least this many.
const MIN_VECTORS: usize = 4;

/// Times within this factor are equal but for rounding.
const TIE: f64 = 1.01;

pub(super) struct Slicer<'a> {
    graph: &'a Graph,
    stages: &'a [StageId],
    machines: &'a Machines,
    pub axis: Axis,
    /// The finest cut.
    min_grain: usize,
    /// The seconds that one position takes, by the length of the slice.
    seconds: RefCell<HashMap<usize, f64>>,
}

impl<'a> Slicer<'a> {
    pub fn new(graph: &'a Graph, stages: &'a [StageId], axis: Axis, machines: &'a Machines) -> Slicer<'a> {
        let min_grain = min_grain(graph, stages, &axis);
        Slicer { graph, stages, machines, axis, min_grain, seconds: RefCell::default() }
    }

    pub fn most_slices(&self) -> usize {
        self.axis.len.div_ceil(self.min_grain)
    }

    /// A length for each of these abilities, which may be zero.
    ///
    /// It starts from a grain of which each member gets one on average, or two in a sequential piece, which has no other
    /// team to even out what rounding leaves uneven. A coarser one is taken if its slowest slice is done sooner, or as soon
    /// and with less work in all. Only state may thereby go to fewer members: any other piece is split in order to have them.
    pub fn cut(&self, abilities: &[f64]) -> Vec<usize> {
        let is_sequential = is_sequential(self.graph, self.stages);
        let grains = abilities.len() * if is_sequential { 2 } else { 1 };
        let finest = (1 << (self.axis.len / grains).max(1).ilog2()).clamp(self.min_grain, GRAIN);
        let grains = std::iter::successors(Some(finest), |&grain| (grain < GRAIN).then_some(2 * grain));
        let cuts = grains.map(|grain| apportion(self.axis.len, abilities, grain));
        let best = cuts.reduce(|best, next| {
            let [(old, old_sum), (new, new_sum)] = [&best, &next].map(|lens| self.times(lens, abilities));
            let members = |lens: &[usize]| lens.iter().filter(|&&len| len > 0).count();
            let is_better = new * TIE < old || (new < old * TIE && new_sum * TIE < old_sum);
            if is_better && (is_sequential || members(&next) >= members(&best)) { next } else { best }
        });
        best.expect("there is a finest grain")
    }

    /// The seconds for one position of the slowest slice, among so many equal members.
    pub fn slowest_of(&self, members: usize) -> f64 {
        let equal = vec![1.0; members.clamp(1, self.most_slices())];
        self.times(&self.cut(&equal), &equal).0
    }

    /// The time of the slowest member, and the work of all.
    fn times(&self, lens: &[usize], abilities: &[f64]) -> (f64, f64) {
        let members = lens.iter().zip(abilities).filter(|&(&len, _)| len > 0);
        members.fold((0.0, 0.0), |(slowest, sum), (&len, ability)| {
            let seconds = *self.seconds.borrow_mut().entry(len).or_insert_with(|| {
                let slice = Slice([(self.axis.name.clone(), 0..len)].into());
                seconds_of_slice(self.graph, self.stages, &slice, self.machines)
            });
            (f64::max(slowest, seconds / ability), sum + seconds)
        })
    }
}

/// A whole vector if `axis` is the innermost of the piece's heaviest stream, and otherwise 1. Kernels take lanes that do
/// not fill a vector one at a time, so 24 lanes cost more than 32.
fn min_grain(graph: &Graph, stages: &[StageId], axis: &Axis) -> usize {
    let written = stages.iter().flat_map(|&stage| &graph[stage].writes).map(|write| write.stream);
    let heaviest =
        written.max_by(|&a, &b| bytes_per_position(graph, a).total_cmp(&bytes_per_position(graph, b)));
    let innermost = heaviest.and_then(|stream| graph[stream].shape.axes.last());
    let is_vectorised = innermost.is_some_and(|it| it.name == axis.name);
    if is_vectorised && axis.len >= MIN_VECTORS * GRAIN { GRAIN } else { 1 }
}

/// Cuts `len` into whole grains so that the largest length for its weight is as small as it can be.
fn apportion(len: usize, weights: &[f64], grain: usize) -> Vec<usize> {
    let (grains, total) = (len.div_ceil(grain), weights.iter().sum::<f64>());
    // Rounded down with a margin, so that no error of rounding can hand out more than there is.
    let mut counts: Vec<usize> =
        weights.iter().map(|weight| (weight / total * grains as f64 * (1.0 - 1e-9)) as usize).collect();
    for _ in counts.iter().sum::<usize>()..grains {
        let with_one_more = |&member: &usize| (counts[member] + 1) as f64 / weights[member];
        let member = (0..counts.len()).min_by(|a, b| with_one_more(a).total_cmp(&with_one_more(b)));
        counts[member.expect("a team has members")] += 1;
    }
    let mut left = len;
    let lens = counts.into_iter().map(|count| {
        let len = left.min(count * grain);
        left -= len;
        len
    });
    lens.collect()
}
