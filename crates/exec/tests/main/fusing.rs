//! Makes any stage offer a kernel for a whole chain, so that random graphs meet fused kernels too.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use retune_buffer::Buffer;
use retune_graph::{
    Batch, Chain, Fault, Firing, Graph, Kernel, Op, Recipe, Slice, StageId, Tokens, TokensMut, gather,
};

#[derive(Debug)]
struct Fusing(Arc<dyn Op>);

/// Fires its stages one after another, by their plain definitions.
#[derive(Clone)]
struct Fused {
    graph: Graph,
    stages: Vec<StageId>,
    slice: Slice,
    tables: Vec<Bytes>,
}

pub fn offer_fused_kernels(graph: &mut Graph) {
    graph.stages.iter_mut().for_each(|stage| stage.op = Arc::new(Fusing(stage.op.clone())));
}

impl Op for Fusing {
    fn fire(&self, firing: Firing<'_>) -> Result<(), Fault> {
        self.0.fire(firing)
    }

    fn seconds(&self) -> f64 {
        self.0.seconds()
    }

    fn recipe(&self, chain: &Chain<'_>) -> Option<Box<dyn Recipe>> {
        let Chain { graph, stages: stages @ [_, _, ..], slice } = *chain else { return None };
        Some(Box::new(Fused {
            graph: graph.clone(),
            stages: stages.to_vec(),
            slice: slice.clone(),
            tables: vec![],
        }))
    }
}

impl Recipe for Fused {
    fn stages(&self) -> usize {
        self.stages.len()
    }

    fn seconds(&self) -> f64 {
        1e-6
    }

    fn best_batch(&self) -> u64 {
        1
    }

    fn scratch_bytes(&self, _: u64) -> usize {
        0
    }

    fn resident_bytes(&self) -> usize {
        0
    }

    fn build(&self, tables: &[Bytes]) -> Box<dyn Kernel> {
        Box::new(Fused { tables: tables.to_vec(), ..self.clone() })
    }
}

impl Kernel for Fused {
    fn run(&self, batch: Batch<'_>) -> Result<(), Fault> {
        let written = self.fire(&self.stages, batch.firings.clone(), &batch)?;
        batch.writes.iter_mut().zip(written).for_each(|(place, bytes)| place.copy_from_slice(&bytes));
        Ok(())
    }
}

impl Fused {
    /// What these firings of the last of `stages` write.
    fn fire(&self, stages: &[StageId], firings: Range<u64>, batch: &Batch) -> Result<Vec<Buffer>, Fault> {
        let (graph, (&last, before)) = (&self.graph, stages.split_last().unwrap());
        let stage = &graph[last];
        let read_shapes: Vec<_> =
            stage.reads.iter().map(|read| graph[read.stream].shape.sliced(&self.slice)).collect();
        let write_shapes: Vec<_> =
            stage.writes.iter().map(|write| graph[write.stream].shape.sliced(&self.slice)).collect();
        let table_shapes: Vec<_> =
            stage.tables.iter().map(|&table| graph[table].shape.sliced(&self.slice)).collect();
        let tables = self.tables.iter().skip(before.iter().map(|&stage| graph[stage].tables.len()).sum());
        let tables: Vec<_> =
            table_shapes.iter().zip(tables).map(|(shape, bytes)| Tokens { shape, bytes }).collect();

        // For each read, the number of its first item, and the items.
        let mut items = Vec::new();
        if let Some(&writer) = before.last() {
            let (push, tokens) = (graph[writer].writes[0].push, stage.reads[0].tokens(&firings));
            let earlier = tokens.start / push..tokens.end.div_ceil(push);
            items.push((earlier.start * push, self.fire(before, earlier, batch)?.remove(0)));
        } else {
            for window in batch.reads {
                let mut bytes = Buffer::new(graph.bytes(&window.name));
                gather(window.parts, &window.name, &mut bytes);
                items.push((window.name.tokens.start, bytes));
            }
        }

        let count = (firings.end - firings.start) as usize;
        let sizes =
            stage.writes.iter().zip(&write_shapes).map(|(write, shape)| write.push as usize * shape.bytes());
        let mut written: Vec<_> = sizes.map(|size| Buffer::new(count * size)).collect();
        for (done, index) in firings.enumerate() {
            let reads =
                stage.reads.iter().zip(&read_shapes).zip(&items).map(|((read, shape), (first, bytes))| {
                    let items = read.items(&(index..index + 1));
                    let offset = |item: u64| (item - first) as usize * shape.bytes();
                    Tokens { shape, bytes: &bytes[offset(items.start)..offset(items.end)] }
                });
            let writes = written.iter_mut().zip(&write_shapes).map(|(all, shape)| {
                let size = all.len() / count;
                TokensMut { shape, bytes: &mut all[done * size..][..size] }
            });
            let (reads, writes) = (&reads.collect::<Vec<_>>(), &mut writes.collect::<Vec<_>>());
            stage.op.fire(Firing {
                index,
                reads,
                writes,
                state: None,
                tables: &tables,
                abandoned: &|| false,
            })?;
        }
        Ok(written)
    }
}
