//! How one slice of a piece is carried out: by the loops of its subgraphs, and by a kernel for each segment.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use retune_compiler::{Segment, segments};
use retune_graph::{Graph, Slice, StageId, TableId};
use retune_lang::{Subgraph, subgraphs_without};

use crate::Stopped;
use crate::versions::Hash;
use crate::workshop::lock;

pub(crate) struct CompiledPiece {
    /// They cover all the stages. Each member of a subgraph is a segment alone, for the firings that its loop leaves.
    pub segments: Vec<Segment>,
    /// The stages after which a segment must end for that, in order.
    pub breaks: Vec<StageId>,
    pub loops: Vec<Loop>,
}

pub(crate) struct Loop {
    pub subgraph: Subgraph,
    /// The versions that were used last.
    tables: Mutex<(Vec<Hash>, Arc<[Bytes]>)>,
}

impl CompiledPiece {
    pub fn new(graph: &Graph, stages: &[StageId], slice: &Slice) -> CompiledPiece {
        let long = segments(graph, stages, slice, &[]).into_iter().filter(|segment| segment.stages.len() > 1);
        let mut fused = Vec::from_iter(long.flat_map(|segment| segment.stages));
        fused.retain(|&stage| graph[stage].writes.iter().any(|write| write.lineage.keeps_values));
        fused.sort_unstable();
        let subgraphs = subgraphs_without(graph, stages, &fused, slice);
        let members = subgraphs.iter().flat_map(|subgraph| &subgraph.members).map(|member| member.stage);
        let writers = members
            .clone()
            .flat_map(|stage| &graph[stage].reads)
            .filter_map(|read| graph.writer(read.stream));
        let mut breaks: Vec<StageId> = members.chain(writers).collect();
        breaks.sort_unstable();
        let loops =
            subgraphs.into_iter().map(|subgraph| Loop { subgraph, tables: Mutex::default() }).collect();
        CompiledPiece { segments: segments(graph, stages, slice, &breaks), breaks, loops }
    }
}

impl Loop {
    /// These versions of the subgraph's tables. `read` is called only if they are not the ones at hand.
    pub fn tables(
        &self,
        hashes: Vec<Hash>,
        read: impl Fn(TableId, &Hash) -> Option<Bytes>,
    ) -> Result<Arc<[Bytes]>, Stopped> {
        let mut kept = lock(&self.tables);
        if kept.0 != hashes {
            let contents = self
                .subgraph
                .tables
                .iter()
                .zip(&hashes)
                .map(|(&table, hash)| read(table, hash).ok_or(Stopped::NoTable(*hash)));
            let contents = contents.collect::<Result<_, _>>()?;
            *kept = (hashes, contents);
        }
        Ok(kept.1.clone())
    }
}

#[cfg(test)]
mod tests {
    use retune_graph::Program;

    use super::*;

    #[test]
    fn no_loop_takes_stages_that_a_kernel_reads_through() {
        let text = "inputs.x = 'ci8[channel=64, antenna=32]'\noutputs.y = 'correct'\n[stages]
            transpose = { from = 'x', axes = ['antenna', 'channel'] }
            cast = { from = 'transpose', type = 'cf32' }
            correct = { from = 'cast' }";
        let graph = retune_stages::build(&Program { text: text.into(), ..Program::default() }).unwrap();
        let piece = CompiledPiece::new(&graph, &[0, 1, 2].map(StageId), &Slice::default());
        assert_eq!((piece.segments.len(), piece.loops.len()), (1, 0));
    }
}
