//! Runs a chain of written stages both ways: by the reference, and as one compiled kernel.

use std::ops::Range;

use bytes::Bytes;
use retune_graph::{
    Batch, Chain, Diagnostic, Fault, Graph, Name, Part, Position, Program, Slice, StageId, StreamId,
    TableVersion, Window,
};

/// A program that passes its input through these functions of `source`, in order.
pub fn chain(token: &str, source: &str, functions: &[&str], arguments: &str) -> Result<Graph, Diagnostic> {
    let (mut text, mut from) = (format!("[inputs]\nx = \"{token}\"\n"), "x");
    for function in functions {
        text += &format!("[stages.{function}]\nkind = \"own.py\"\nfrom = \"{from}\"\n");
        text += &arguments.replace("STAGE", function);
        from = function;
    }
    text += &format!("\n[outputs]\ny = \"{from}\"\n");
    let includes = [("own.py".into(), source.into())].into();
    retune_stages::build(&Program { file: "test.toml".into(), text, includes, ..Program::default() })
}

pub struct Rig {
    pub graph: Graph,
    pub input: Bytes,
    pub tables: Vec<Bytes>,
}

/// The output, and then the last stage's final state.
pub type Outcome = Result<[Vec<u8>; 2], Fault>;

impl Rig {
    fn last(&self) -> StageId {
        StageId(self.graph.stages.len() - 1)
    }

    fn tokens(&self) -> u64 {
        (self.input.len() / self.graph[self.graph.inputs[0].stream].shape.bytes()) as u64
    }

    pub fn interpreted(&self) -> Outcome {
        self.interpreted_unless(&|| false)
    }

    pub fn interpreted_unless(&self, abandoned: &dyn Fn() -> bool) -> Outcome {
        let versions = self.tables.iter().map(|bytes| vec![TableVersion::new(Position(0), bytes.clone())]);
        let versions: Vec<_> = versions.collect();
        let mut interpreter = retune_reference::Interpreter::new(&self.graph, &versions);
        interpreter.feed(0, &self.input);
        interpreter.run_unless(abandoned)?;
        let state = self.graph[self.last()].state.map(|_| interpreter.state(self.last()).to_vec());
        Ok([interpreter.take(0), state.unwrap_or_default()])
    }

    /// The part of a whole outcome that lies in `slice`.
    pub fn sliced(&self, [output, state]: &[Vec<u8>; 2], slice: &Slice) -> [Vec<u8>; 2] {
        let cut = |stream: StreamId, bytes: &[u8]| {
            let whole = self.whole(stream, bytes.to_vec().into());
            whole.extract(&self.name(stream, whole.name.tokens.clone(), slice)).bytes.to_vec()
        };
        let state = self.graph[self.last()].state.map(|stream| cut(stream, state));
        [cut(self.graph.outputs[0].stream, output), state.unwrap_or_default()]
    }

    fn name(&self, stream: StreamId, tokens: Range<u64>, slice: &Slice) -> Name {
        Name { stream, tokens, region: self.graph[stream].shape.region(slice) }
    }

    fn whole(&self, stream: StreamId, bytes: Bytes) -> Part {
        let tokens = (bytes.len() / self.graph[stream].shape.bytes()) as u64;
        Part { name: self.name(stream, 0..tokens, &Slice::default()), bytes }
    }

    /// Runs `batch` firings at a time, on input that comes in two parts.
    pub fn compiled(&self, slice: &Slice, batch: u64) -> Outcome {
        self.compiled_unless(slice, batch, &|| false)
    }

    pub fn compiled_unless(
        &self,
        slice: &Slice,
        batch: u64,
        abandoned: &(dyn Fn() -> bool + Sync),
    ) -> Outcome {
        let (graph, last) = (&self.graph, &self.graph[self.last()]);
        let stages: Vec<StageId> = (0..graph.stages.len()).map(StageId).collect();
        let recipe = graph.stages[0].op.recipe(&Chain { graph, stages: &stages, slice }).expect("a recipe");
        assert_eq!(recipe.stages(), stages.len(), "the chain should be one loop");
        let tables = graph.stages.iter().flat_map(|stage| &stage.tables).map(|&table| {
            let name =
                |slice| Name { stream: StreamId(0), tokens: 0..1, region: graph[table].shape.region(slice) };
            Part { name: name(&Slice::default()), bytes: self.tables[table.0].clone() }
                .extract(&name(slice))
                .bytes
        });
        let kernel = recipe.build(&tables.collect::<Vec<_>>());

        let (stream, tokens, read) = (graph.inputs[0].stream, self.tokens(), &graph.stages[0].reads[0]);
        let whole = self.whole(stream, self.input.clone());
        let parts = [0..tokens / 3, tokens / 3..tokens]
            .map(|t| whole.extract(&self.name(stream, t, &Slice::default())));
        let firings = graph.front_given(vec![tokens]).firings[self.last().0];
        let turns = graph.stages[0].rate.count * last.rate.per / (graph.stages[0].rate.per * last.rate.count);
        let bytes = |stream: StreamId| graph[stream].shape.sliced(slice).bytes();
        let (mut output, mut state) = (vec![], vec![0; last.state.map_or(0, bytes)]);
        for start in (0..firings).step_by(batch as usize) {
            let end = firings.min(start + batch);
            let tokens = start * turns * read.pop..(end * turns - 1) * read.pop + read.peek;
            let mut made =
                vec![0xa5; ((end - start) * last.writes[0].push) as usize * bytes(last.writes[0].stream)];
            kernel
                .run(Batch {
                    firings: start..end,
                    reads: &[Window::new(self.name(stream, tokens, slice), &parts)],
                    writes: &mut [&mut made],
                    state: &mut state,
                    scratch: &mut vec![0x5a; recipe.scratch_bytes(end - start)],
                    worker: &abandoned,
                })
                .map_err(|fault| graph.locate(fault, last))?;
            output.extend(made);
        }
        Ok([output, state])
    }
}
