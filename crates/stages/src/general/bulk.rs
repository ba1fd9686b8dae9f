//! Stages whose plain definition does any number of firings in a row, and so is its own kernel.

use std::fmt::Debug;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use retune_graph::{
    Batch, Chain, Fault, Firing, Formula, Kernel, Op, Recipe, Shape, Signature, StreamId, Tokens, TokensMut,
    Window, gather,
};
use smallvec::SmallVec;

use crate::chain::Variant;

/// A batch that moves this much has made the cost of starting it negligible, and still fits in a cache.
const BATCH_BYTES: usize = 16 << 10;

/// A batch that would take longer, as one of a very long filter does, is cut up so that it can be abandoned.
const MAX_CHUNK_SECONDS: f64 = 0.05;

/// Firings in a row. Each port holds the tokens of them all, with any alignment.
pub(crate) struct Work<'a, 'b> {
    pub first: u64,
    pub count: usize,
    pub reads: &'a [Tokens<'b>],
    pub writes: &'a mut [TokensMut<'b>],
    pub state: Option<TokensMut<'b>>,
    pub tables: &'a [Tokens<'b>],
    pub scratch: &'a mut [u8],
}

pub(crate) trait Bulk: Debug + Send + Sync + 'static {
    fn run(&self, work: Work<'_, '_>);

    /// The aligned scratch that it needs for each real number on its ports, in its state and in its tables.
    fn scratch_per_number(&self) -> usize {
        0
    }

    /// See [`Op::formula`].
    fn formula(&self, _ports: &Signature) -> Option<Formula> {
        None
    }
}

#[derive(Debug)]
pub(crate) struct BulkOp {
    bulk: Arc<dyn Bulk>,
    seconds: f64,
    offers_kernel: bool,
}

impl BulkOp {
    /// `steps` is roughly how many numbers a firing touches, counting each as often as it is used.
    pub fn new(bulk: impl Bulk, steps: f64) -> BulkOp {
        BulkOp { bulk: Arc::new(bulk), seconds: 1e-9 + steps * 0.3e-9, offers_kernel: true }
    }

    pub fn offering_kernel(self, offers_kernel: bool) -> BulkOp {
        BulkOp { offers_kernel, ..self }
    }
}

impl Op for BulkOp {
    fn fire(&self, firing: Firing<'_>) -> Result<(), Fault> {
        let given = firing.reads.iter().chain(firing.tables).map(|it| (it.shape, it.bytes.len()));
        let made = firing.writes.iter().chain(&firing.state).map(|it| (it.shape, it.bytes.len()));
        let numbers: usize = given.chain(made).map(|(shape, bytes)| bytes / shape.elem.real().bytes()).sum();
        let mut scratch: SmallVec<[u128; 16]> =
            smallvec::smallvec![0; (numbers * self.bulk.scratch_per_number()).div_ceil(16)];
        let (Firing { index, reads, writes, state, tables, .. }, scratch) =
            (firing, bytemuck::cast_slice_mut(&mut scratch));
        self.bulk.run(Work { first: index, count: 1, reads, writes, state, tables, scratch });
        Ok(())
    }

    fn seconds(&self) -> f64 {
        self.seconds
    }

    fn formula(&self, ports: &Signature) -> Option<Formula> {
        self.bulk.formula(ports)
    }

    fn recipe(&self, chain: &Chain<'_>) -> Option<Box<dyn Recipe>> {
        let (graph, stage) = (chain.graph, &chain.graph[chain.stages[0]]);
        if stage.writes[0].lineage.keeps_values
            && let Some(fused) = Variant::in_use().recipe(chain)
        {
            return Some(fused);
        }
        let port = |stream: StreamId, step: u64, span: u64| Port {
            shape: graph[stream].shape.sliced(chain.slice),
            step: step as usize,
            span: span as usize,
        };
        let whole = &graph[stage.writes[0].stream].shape;
        let kernel = BulkKernel {
            bulk: self.bulk.clone(),
            seconds: self.seconds * whole.sliced(chain.slice).elements() as f64 / whole.elements() as f64,
            reads: stage.reads.iter().map(|read| port(read.stream, read.pop, read.peek)).collect(),
            writes: stage.writes.iter().map(|write| port(write.stream, write.push, write.push)).collect(),
            state: stage.state.map(|state| port(state, 0, 1)),
            tables: stage.tables.iter().map(|&table| graph[table].shape.sliced(chain.slice)).collect(),
            contents: vec![],
        };
        self.offers_kernel.then(|| Box::new(kernel) as _)
    }
}

#[derive(Clone)]
struct Port {
    shape: Shape,
    /// Tokens from one firing to the next.
    step: usize,
    /// Tokens of one firing.
    span: usize,
}

impl Port {
    fn bytes(&self, firings: u64) -> usize {
        (firings.saturating_sub(1) as usize * self.step + self.span) * self.shape.bytes()
    }

    /// Where the tokens of `count` firings lie, after the first `done` of a batch.
    fn byte_range(&self, done: u64, count: u64) -> Range<usize> {
        let start = done as usize * self.step * self.shape.bytes();
        start..start + self.bytes(count)
    }
}

#[derive(Clone)]
struct BulkKernel {
    bulk: Arc<dyn Bulk>,
    seconds: f64,
    reads: Vec<Port>,
    writes: Vec<Port>,
    state: Option<Port>,
    tables: Vec<Shape>,
    contents: Vec<Bytes>,
}

impl BulkKernel {
    fn own_scratch(&self, firings: u64) -> usize {
        let ports = self.reads.iter().chain(&self.writes).chain(&self.state);
        let ports = ports.map(|port| (&port.shape, port.bytes(firings)));
        let all = ports.chain(self.tables.iter().map(|shape| (shape, shape.bytes())));
        all.map(|(shape, bytes)| bytes / shape.elem.real().bytes()).sum::<usize>()
            * self.bulk.scratch_per_number()
    }
}

impl Recipe for BulkKernel {
    fn stages(&self) -> usize {
        1
    }

    fn seconds(&self) -> f64 {
        self.seconds
    }

    fn best_batch(&self) -> u64 {
        let moved: usize =
            self.reads.iter().chain(&self.writes).map(|port| port.step * port.shape.bytes()).sum();
        BATCH_BYTES.div_ceil(moved) as u64
    }

    fn scratch_bytes(&self, firings: u64) -> usize {
        self.own_scratch(firings) + self.reads.iter().map(|port| port.bytes(firings)).sum::<usize>()
    }

    fn resident_bytes(&self) -> usize {
        self.tables.iter().map(Shape::bytes).sum()
    }

    fn build(&self, tables: &[Bytes]) -> Box<dyn Kernel> {
        Box::new(BulkKernel { contents: tables.to_vec(), ..self.clone() })
    }
}

impl Kernel for BulkKernel {
    fn run(&self, batch: Batch<'_>) -> Result<(), Fault> {
        let count = batch.firings.end - batch.firings.start;
        let (scratch, mut spare) = batch.scratch.split_at_mut(self.own_scratch(count));
        let in_place = |window: &Window<'_>| window.parts.iter().find_map(|part| part.stretch(&window.name));
        let stretches: SmallVec<[_; 4]> = batch.reads.iter().map(in_place).collect();
        let reads = self.reads.iter().zip(batch.reads).zip(&stretches).map(|((port, window), stretch)| {
            stretch.as_deref().unwrap_or_else(|| {
                let gathered = spare.split_off_mut(..port.bytes(count)).expect("the scratch has room");
                gather(window.parts, &window.name, gathered);
                gathered
            })
        });
        let reads: SmallVec<[&[u8]; 4]> = reads.collect();
        let tables = self.tables.iter().zip(&self.contents).map(|(shape, bytes)| Tokens { shape, bytes });
        let tables: SmallVec<[_; 2]> = tables.collect();

        let chunk = ((MAX_CHUNK_SECONDS / self.seconds) as u64).min(count).max(1);
        for done in
            (0..count).step_by(chunk as usize).take_while(|&done| done == 0 || !batch.worker.is_abandoned())
        {
            let count = chunk.min(count - done);
            let reads = self.reads.iter().zip(&reads).map(|(port, bytes)| Tokens {
                shape: &port.shape,
                bytes: &bytes[port.byte_range(done, count)],
            });
            let writes = self.writes.iter().zip(batch.writes.iter_mut()).map(|(port, bytes)| TokensMut {
                shape: &port.shape,
                bytes: &mut bytes[port.byte_range(done, count)],
            });
            self.bulk.run(Work {
                first: batch.firings.start + done,
                count: count as usize,
                reads: &reads.collect::<SmallVec<[_; 4]>>(),
                writes: &mut writes.collect::<SmallVec<[_; 4]>>(),
                state: self.state.as_ref().map(|port| TokensMut { shape: &port.shape, bytes: batch.state }),
                tables: &tables,
                scratch,
            });
        }
        Ok(())
    }
}
