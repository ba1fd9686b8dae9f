//! Fusion: merges stages across the heaviest streams first, so that the lightest are left to cross the network.

use retune_graph::{Graph, StageId, StreamId};

use crate::check::{readers, stranded, writer};
use crate::cost::bytes_per_position;
use crate::waits::reaches;

/// Stages in groups, among which there is no cycle.
pub(super) struct Groups<'a> {
    graph: &'a Graph,
    /// For each stage, the first stage of its group.
    leaders: Vec<StageId>,
}

pub(super) fn is_sequential(graph: &Graph, stages: &[StageId]) -> bool {
    stages.iter().any(|&stage| graph[stage].is_sequential())
}

impl<'a> Groups<'a> {
    /// Each stage alone, but each loop together.
    pub fn new(graph: &'a Graph) -> Groups<'a> {
        let leaders =
            graph.stages.iter().enumerate().map(|(index, stage)| stage.on_loop.unwrap_or(StageId(index)));
        Groups { graph, leaders: leaders.collect() }
    }

    pub fn list(&self) -> Vec<Vec<StageId>> {
        let leaders = self.leaders.iter().enumerate().filter(|(index, leader)| leader.0 == *index);
        leaders.map(|(_, &leader)| self.group(leader)).collect()
    }

    /// Merges groups that share a stream for as long as `wanted` agrees. It is given the writer's group or
    /// the earlier reader's, the other, and the two together.
    pub fn merge(&mut self, wanted: impl Fn(&[StageId], &[StageId], &[StageId]) -> bool) {
        let graph = self.graph;
        let mut streams: Vec<StreamId> = (0..graph.streams.len()).map(StreamId).collect();
        streams.sort_by(|&a, &b| bytes_per_position(graph, b).total_cmp(&bytes_per_position(graph, a)));
        let mut pairs = Vec::new();
        for stream in streams {
            let readers: Vec<_> = readers(graph, stream).collect();
            pairs.extend(
                writer(graph, stream)
                    .iter()
                    .flat_map(|&writer| readers.iter().map(move |&reader| (writer, reader))),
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
    pub fn join(
        &mut self,
        a: StageId,
        b: StageId,
        wanted: impl Fn(&[StageId], &[StageId], &[StageId]) -> bool,
    ) -> bool {
        let (a, b) = (self.leaders[a.0], self.leaders[b.0]);
        if a == b {
            return false;
        }
        let leaders = self.leaders.iter().map(|&leader| if leader == a.max(b) { a.min(b) } else { leader });
        let merged = Groups { graph: self.graph, leaders: leaders.collect() };
        let both = merged.group(a.min(b));
        let strands = is_sequential(self.graph, &both) && stranded(self.graph, &both).is_some();
        let join =
            !strands && wanted(&self.group(a), &self.group(b), &both) && !merged.feeds_itself(a.min(b));
        if join {
            *self = merged;
        }
        join
    }

    fn group(&self, leader: StageId) -> Vec<StageId> {
        (0..self.leaders.len()).filter(|&stage| self.leaders[stage] == leader).map(StageId).collect()
    }

    fn feeds_itself(&self, leader: StageId) -> bool {
        let mut reads_from = vec![Vec::new(); self.leaders.len()];
        for (stage, &own) in self.graph.stages.iter().zip(&self.leaders) {
            let writers = stage.reads.iter().filter_map(|read| writer(self.graph, read.stream));
            reads_from[own.0]
                .extend(writers.map(|writer| self.leaders[writer.0].0).filter(|&other| other != own.0));
        }
        reaches(&reads_from, leader.0, leader.0)
    }
}
