//! The sequential interpreter: it fires one stage at a time by its plain definition, whenever it can.
//!
//! It is the measure of every plan, so it shares no arithmetic with them. It knows nothing of positions,
//! slices or kernels, and finds what can fire simply by counting tokens.

mod aligned;
mod losses;
mod queue;

use std::ops::Range;

use aligned::Aligned;
pub use losses::{Loss, LossyInterpreter};
use queue::Queue;
use retune_graph::{
    Fault, Firing, Front, Graph, Part, Position, StageId, StreamId, TableVersion, Tokens, Writer,
};

/// Runs a program as it was written over whole inputs, and returns each whole output. `tables` has the versions of each table.
pub fn run(
    graph: &Graph,
    tables: &[Vec<TableVersion>],
    inputs: &[impl AsRef<[u8]>],
) -> Result<Vec<Vec<u8>>, Fault> {
    let mut interpreter = Interpreter::new(graph.as_written(), tables);
    inputs.iter().enumerate().for_each(|(input, bytes)| interpreter.feed(input, bytes.as_ref()));
    interpreter.run()?;
    Ok((0..graph.outputs.len()).map(|output| interpreter.take(output)).collect())
}

/// Computes only some tokens of one output of a graph without state or loops, for a spot check.
/// `read` gives a range of an input's tokens.
pub fn spot(
    graph: &Graph,
    tables: &[Vec<TableVersion>],
    output: usize,
    tokens: Range<u64>,
    mut read: impl FnMut(usize, Range<u64>) -> Vec<u8>,
) -> Result<Vec<u8>, Fault> {
    let graph = graph.as_written();
    assert!(!graph.is_sequential(), "state cannot be skipped");
    let (stream, open) = (graph.outputs[output].stream, graph.open_ends());
    let start = graph.front(graph.position_of(stream, tokens.start), &open);
    let end = graph.front(Position(graph.position_of(stream, tokens.end.saturating_sub(1)).0 + 1), &open);
    let mut interpreter = Interpreter::resume(graph, tables, &start, &[]);
    for input in 0..graph.inputs.len() {
        interpreter.feed(input, &read(input, interpreter.fed(input)..end.inputs[input]));
    }
    interpreter.run()?;
    let (first, size) = (interpreter.taken(output), graph[stream].shape.bytes());
    let at = |token: u64| (token - first) as usize * size;
    Ok(interpreter.take(output)[at(tokens.start)..at(tokens.end)].to_vec())
}

/// Takes input as it comes, and keeps only the tokens that are still needed.
pub struct Interpreter<'a> {
    graph: &'a Graph,
    tables: &'a [Vec<TableVersion>],
    /// One for each stream. That of a state has only its current token.
    queues: Vec<Queue>,
    /// The next firing of each stage.
    firings: Vec<u64>,
    /// The stages that were removed before it began. It has neither their state nor the tokens that they would read.
    removed: Vec<bool>,
    /// The next token of each output.
    taken: Vec<u64>,
}

impl<'a> Interpreter<'a> {
    pub fn new(graph: &'a Graph, tables: &'a [Vec<TableVersion>]) -> Interpreter<'a> {
        assert!(graph.stages.gaps().is_empty(), "the reference runs from the start, so it needs every guest");
        let queues = graph.streams.iter().map(|stream| {
            let mut queue = Queue::new(stream.shape.bytes(), 0);
            if let Writer::State(_) = stream.writer {
                queue.push(&vec![0; stream.shape.bytes()]);
            }
            queue
        });
        let (firings, taken) = (vec![0; graph.stages.len()], vec![0; graph.outputs.len()]);
        let removed = vec![false; graph.stages.len()];
        Interpreter { graph, tables, queues: queues.collect(), firings, removed, taken }
    }

    /// Starts at `front`, given parts that cover its [`Graph::carry`]. Each input is wanted from
    /// [`Interpreter::fed`], which is early enough for what stages peek at.
    pub fn resume(
        graph: &'a Graph,
        tables: &'a [Vec<TableVersion>],
        front: &Front,
        carry: &[Part],
    ) -> Interpreter<'a> {
        let mut this = Interpreter::new(graph, tables);
        let mut first = graph.first_needed(front);
        for (index, stage) in graph.stages.iter().enumerate() {
            this.firings[index] = front.firings[index];
            this.removed[index] = stage.life.is_over(front.position());
            if !stage.is_sequential() {
                let again = stage.writes.iter().map(|write| first[write.stream.0] / write.push).min();
                this.firings[index] = again.expect("a stage writes something");
                stage
                    .writes
                    .iter()
                    .for_each(|write| first[write.stream.0] = this.firings[index] * write.push);
            }
        }
        this.queues =
            graph.streams.iter().zip(&first).map(|(s, &first)| Queue::new(s.shape.bytes(), first)).collect();
        for name in graph.carry(front) {
            let mut bytes = vec![0; graph.bytes(&name)];
            retune_graph::gather(carry, &name, &mut bytes);
            this.queues[name.stream.0].push(&bytes);
        }
        for state in
            graph.stages.iter().filter(|it| !it.life.has_begun(front.position())).filter_map(|it| it.state)
        {
            this.queues[state.0].push(&vec![0; graph[state].shape.bytes()]);
        }
        this.taken = graph.outputs.iter().map(|output| graph.written(front, output.stream)).collect();
        this
    }

    /// The number of the token that an input is to go on with.
    pub fn fed(&self, input: usize) -> u64 {
        self.queues[self.graph.inputs[input].stream.0].end()
    }

    /// Adds whole tokens to an input.
    pub fn feed(&mut self, input: usize, bytes: &[u8]) {
        self.queues[self.graph.inputs[input].stream.0].push(bytes);
    }

    /// The number of the token that [`Interpreter::take`] will start with.
    pub fn taken(&self, output: usize) -> u64 {
        self.taken[output]
    }

    /// The tokens of an output that have been made since the last call.
    pub fn take(&mut self, output: usize) -> Vec<u8> {
        let queue = &self.queues[self.graph.outputs[output].stream.0];
        let tokens = self.taken[output]..queue.end().max(self.taken[output]);
        self.taken[output] = tokens.end;
        queue.get(tokens).to_vec()
    }

    /// The firings of each stage so far.
    pub fn firings(&self) -> &[u64] {
        &self.firings
    }

    /// The current state of a stage that has one.
    pub fn state(&self, stage: StageId) -> &[u8] {
        let queue = &self.queues[self.graph[stage].state.expect("the stage has state").0];
        queue.get(queue.end() - 1..queue.end())
    }

    /// Fires stages until none can fire.
    pub fn run(&mut self) -> Result<(), Fault> {
        self.run_unless(&|| false)
    }

    /// The same, but it returns soon after `abandoned` has become true for good. An unfinished firing leaves no trace.
    pub fn run_unless(&mut self, abandoned: &dyn Fn() -> bool) -> Result<(), Fault> {
        // The last stage that can fire goes first, so that few tokens wait between stages.
        while let Some(stage) =
            (0..self.graph.stages.len()).rev().map(StageId).find(|&stage| self.can_fire(stage))
            && !abandoned()
        {
            self.fire(stage, abandoned).map_err(|fault| self.graph.locate(fault, &self.graph[stage]))?;
            self.graph[stage].reads.iter().for_each(|read| self.forget(read.stream));
            self.graph[stage].writes.iter().for_each(|write| self.forget(write.stream));
        }
        Ok(())
    }

    fn can_fire(&self, stage: StageId) -> bool {
        let mut reads = self.graph[stage].reads.iter();
        let firing = self.firings[stage.0];
        !self.removed[stage.0]
            && reads.all(|read| {
                read.items(&(firing..firing + 1)).end <= read.delay + self.queues[read.stream.0].end()
            })
    }

    fn fire(&mut self, id: StageId, abandoned: &dyn Fn() -> bool) -> Result<(), Fault> {
        let (graph, stage, index) = (self.graph, &self.graph[id], self.firings[id.0]);
        let reads = stage.reads.iter().map(|read| {
            let items = read.items(&(index..index + 1));
            let initial = items.end.min(read.delay).saturating_sub(items.start) as usize;
            let shape = &graph[read.stream].shape;
            let mut initial = vec![0; initial * shape.bytes()];
            read.fill_initial(shape.elem, items.start, initial.chunks_mut(shape.bytes()));
            let tokens = items.start.saturating_sub(read.delay)..items.end.saturating_sub(read.delay);
            Aligned::joining(&initial, self.queues[read.stream.0].get(tokens))
        });
        let reads: Vec<Aligned> = reads.collect();
        let writes = stage.writes.iter().map(|write| write.push as usize * graph[write.stream].shape.bytes());
        let mut writes: Vec<Aligned> = writes.map(Aligned::zeroed).collect();
        let mut state = stage.state.map(|_| Aligned::joining(&[], self.state(id)));
        let tables = stage.tables.iter().map(|&table| {
            let current = self.tables[table.0]
                .iter()
                .rfind(|version| graph.first_firing_from(id, version.from) <= index);
            Tokens {
                shape: &graph[table].shape,
                bytes: &current.expect("a table has a version from the start").bytes,
            }
        });
        let shape = |stream: StreamId| &graph[stream].shape;
        let read_tokens = stage
            .reads
            .iter()
            .zip(&reads)
            .map(|(read, it)| Tokens { shape: shape(read.stream), bytes: it.bytes() });
        let write_tokens =
            stage.writes.iter().zip(&mut writes).map(|(write, it)| it.tokens(shape(write.stream)));
        stage.op.fire(Firing {
            index,
            reads: &read_tokens.collect::<Vec<_>>(),
            writes: &mut write_tokens.collect::<Vec<_>>(),
            state: stage.state.zip(state.as_mut()).map(|(stream, it)| it.tokens(shape(stream))),
            tables: &tables.collect::<Vec<_>>(),
            abandoned,
        })?;
        if abandoned() {
            return Ok(());
        }
        stage.writes.iter().zip(&writes).for_each(|(write, it)| self.queues[write.stream.0].push(it.bytes()));
        if let Some((stream, state)) = stage.state.zip(state) {
            self.queues[stream.0].push(state.bytes());
            self.queues[stream.0].forget_before(index + 1);
        }
        self.firings[id.0] += 1;
        Ok(())
    }

    /// Drops the tokens of a stream that all its readers have passed.
    fn forget(&mut self, stream: StreamId) {
        let stages = self.graph.stages.iter().zip(&self.firings).zip(&self.removed);
        let reads = stages.filter(|(_, is_removed)| !**is_removed).flat_map(|((stage, firing), _)| {
            let reads = stage.reads.iter().filter(|read| read.stream == stream);
            reads.map(move |read| read.first_item(*firing).saturating_sub(read.delay))
        });
        let outputs =
            self.graph.outputs.iter().zip(&self.taken).filter(|(output, _)| output.stream == stream);
        let needed = reads.chain(outputs.map(|(_, taken)| *taken)).min();
        self.queues[stream.0].forget_before(needed.unwrap_or(u64::MAX));
    }
}
