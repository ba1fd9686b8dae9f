//! Fusion: merges stages across the heaviest streams first, so that the lightest are left to cross the network.
//!
//! It is a union-find in which each group keeps a summary of its stages, so that judging a merge does not visit them.

use std::collections::{BTreeSet, HashSet};

use retune_graph::{Axis, Graph, Numbered, StageId, StreamId};

use crate::check::writer;
use crate::cost::bytes_per_position;
use crate::independent_axes;

/// Stages in groups, among which there is no cycle.
pub(super) struct Groups<'a> {
    graph: &'a Graph,
    /// For each stage, the number of its group.
    group_of: Numbered<usize>,
    /// One that has been merged into another is left empty.
    groups: Numbered<Group>,
}

#[derive(Default)]
pub(super) struct Group {
    /// In no order.
    pub stages: Vec<StageId>,
    pub is_sequential: bool,
    /// The stages that are held.
    pub held: Vec<StageId>,
    axes: Vec<Axis>,
    /// The stages of other groups that read what its stages without state write.
    stateless_readers: Vec<StageId>,
    /// The groups that it reads from, and those that read from it.
    neighbours: [BTreeSet<usize>; 2],
}

const WRITERS: usize = 0;
const READERS: usize = 1;

/// Two groups that could become one.
pub(super) struct Merge<'a> {
    /// The writer's group, or the earlier reader's.
    pub first: &'a Group,
    pub second: &'a Group,
    numbers: [usize; 2],
    group_of: &'a Numbered<usize>,
}

pub(super) fn is_sequential(graph: &Graph, stages: &[StageId]) -> bool {
    stages.iter().any(|&stage| graph[stage].is_sequential())
}

impl Merge<'_> {
    pub fn contains(&self, stage: StageId) -> bool {
        self.numbers.contains(&self.group_of[stage.0])
    }

    pub fn is_sequential(&self) -> bool {
        self.first.is_sequential || self.second.is_sequential
    }

    /// Whether the two together can be split along an axis, unless neither can alone.
    pub fn still_splits(&self) -> bool {
        let (first, second) = (&self.first.axes, &self.second.axes);
        first.iter().any(|axis| second.contains(axis)) || (first.is_empty() && second.is_empty())
    }

    /// Whether a sequential piece would have a stage without state that other pieces read, which no plan may.
    fn strands_a_stage(&self) -> bool {
        let mut readers = self.first.stateless_readers.iter().chain(&self.second.stateless_readers);
        self.is_sequential() && readers.any(|&reader| !self.contains(reader))
    }
}

impl<'a> Groups<'a> {
    /// Each stage alone, but each loop together.
    pub fn new(graph: &'a Graph) -> Groups<'a> {
        let alone = graph.stages.map(|index, stage| {
            let id = StageId(index);
            let readers = || stage.writes.iter().flat_map(|write| &graph[write.stream].readers).copied();
            let writers = stage.reads.iter().filter_map(|read| writer(graph, read.stream));
            let others =
                |stages: Vec<StageId>| stages.into_iter().filter(|&it| it != id).map(|it| it.0).collect();
            Group {
                stages: vec![id],
                is_sequential: stage.is_sequential(),
                held: Vec::from_iter(stage.is_held.then_some(id)),
                axes: independent_axes(graph, &[id]),
                stateless_readers: readers().filter(|_| !stage.is_sequential()).collect(),
                neighbours: [others(writers.collect()), others(readers().collect())],
            }
        });
        let mut groups = Groups { graph, group_of: graph.stages.map(|index, _| index), groups: alone };
        for (index, stage) in graph.stages.iter().enumerate() {
            if let Some(first) = stage.on_loop.filter(|first| first.0 != index) {
                groups.unite(groups.group_of[first.0], index);
            }
        }
        groups
    }

    /// The stages of each group in order, and the groups in the order of their first stages.
    pub fn list(&self) -> Vec<Vec<StageId>> {
        let is_planned =
            |group: &&Group| group.stages.first().is_some_and(|&it| !self.graph[it].life.is_retired());
        let groups = self.groups.iter().filter(is_planned);
        let mut list: Vec<Vec<StageId>> = groups.map(|group| group.stages.clone()).collect();
        list.iter_mut().for_each(|stages| stages.sort_unstable());
        list.sort_unstable();
        list
    }

    /// Merges groups that share a stream for as long as `wanted` agrees.
    pub fn merge(&mut self, wanted: impl Fn(&Merge<'_>) -> bool) {
        let graph = self.graph;
        let mut streams: Vec<StreamId> = graph.streams.numbers().map(StreamId).collect();
        streams.sort_by(|&a, &b| bytes_per_position(graph, b).total_cmp(&bytes_per_position(graph, a)));
        let mut pairs = Vec::new();
        for stream in streams {
            let readers = &graph[stream].readers;
            pairs.extend(
                writer(graph, stream).iter().flat_map(|&from| readers.iter().map(move |&to| (from, to))),
            );
            pairs.extend(readers.windows(2).map(|pair| (pair[0], pair[1])));
        }
        // One merge can clear the way for another that was refused.
        let mut merged = true;
        while std::mem::take(&mut merged) {
            for &(a, b) in &pairs {
                merged |= self.join(a, b, &wanted);
            }
        }
    }

    /// Merges the groups of two stages, unless that would make an unsound plan or `wanted` objects.
    ///
    /// A guest is fused with nobody else. Its cost may be hidden, and all outputs of a piece wait for all its stages.
    pub fn join(&mut self, a: StageId, b: StageId, wanted: impl Fn(&Merge<'_>) -> bool) -> bool {
        let is_one_program = self.graph[a].life.guest == self.graph[b].life.guest;
        let numbers @ [a, b] = [a, b].map(|stage| self.group_of[stage.0]);
        let merge =
            Merge { first: &self.groups[a], second: &self.groups[b], numbers, group_of: &self.group_of };
        let is_allowed = a != b
            && is_one_program
            && wanted(&merge)
            && !merge.strands_a_stage()
            && !self.has_detour(a, b)
            && !self.has_detour(b, a);
        if is_allowed {
            self.unite(a, b);
        }
        is_allowed
    }

    /// Moves the smaller group into the larger.
    fn unite(&mut self, a: usize, b: usize) {
        let is_larger = self.groups[a].stages.len() >= self.groups[b].stages.len();
        let (kept, gone) = if is_larger { (a, b) } else { (b, a) };
        let small = std::mem::take(&mut self.groups[gone]);
        small.stages.iter().for_each(|stage| self.group_of[stage.0] = kept);
        for (side, opposite) in [(WRITERS, READERS), (READERS, WRITERS)] {
            for &other in &small.neighbours[side] {
                self.groups[other].neighbours[opposite].remove(&gone);
                if other != kept {
                    self.groups[other].neighbours[opposite].insert(kept);
                    self.groups[kept].neighbours[side].insert(other);
                }
            }
        }
        let large = &mut self.groups[kept];
        large.stages.extend(small.stages);
        large.held.extend(small.held);
        large.is_sequential |= small.is_sequential;
        large.axes.retain(|axis| small.axes.contains(axis));
        large.stateless_readers.extend(small.stateless_readers);
        large.stateless_readers.retain(|reader| self.group_of[reader.0] != kept);
    }

    /// Whether a path leads from one group to another through a third, so that merging them would close a cycle.
    /// It searches from both ends in turn, since one side is usually exhausted at once.
    fn has_detour(&self, from: usize, to: usize) -> bool {
        // There is no cycle now, so no path runs against a stream.
        if self.groups[to].neighbours[READERS].contains(&from) {
            return false;
        }
        let mut searches = [(READERS, from, to), (WRITERS, to, from)]
            .map(|(side, start, goal)| (side, start, goal, vec![start], HashSet::new()));
        searches.sort_by_key(|&(side, start, ..)| self.groups[start].neighbours[side].len());
        loop {
            for (side, start, goal, open, seen) in &mut searches {
                let Some(group) = open.pop() else { return false };
                let next = &self.groups[group].neighbours[*side];
                if group != *start && next.contains(goal) {
                    return true;
                }
                open.extend(next.iter().filter(|&other| other != goal && seen.insert(*other)));
                if open.is_empty() {
                    return false;
                }
            }
        }
    }
}
