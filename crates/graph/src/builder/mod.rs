//! From defined stages to a [`Graph`]: the checks that need the whole program, one file for each.

mod frame;
mod guest;
mod liveness;
pub(crate) mod lower;
mod order;
mod rates;
mod sizes;

use std::collections::BTreeMap;
use std::sync::Arc;

pub(crate) use order::unreached;
pub use sizes::MAX_BYTES;
pub(crate) use sizes::{check_definition, check_size};

use crate::{
    Definition, Diagnostic, Endpoint, Graph, Life, Rate, Read, ReadPort, Shape, Span, Stage, StageId, Stream,
    StreamId, Table, TableId, Write, Writer, suggest,
};

/// What a stage reads on one port.
#[derive(Clone, Debug, Default)]
pub struct Edge {
    pub stream: String,
    pub delay: u64,
    /// See [`Read::initial`]. Zero if empty.
    pub initial: Vec<u8>,
    pub span: Span,
}

impl Edge {
    pub fn new(stream: &str) -> Edge {
        Edge::delayed(stream, 0)
    }

    pub fn delayed(stream: &str, delay: u64) -> Edge {
        Edge { stream: stream.into(), delay, ..Edge::default() }
    }
}

/// Collects a program's items in any order. Streams are found by name at the end, so loops need no care.
#[derive(Clone, Default)]
pub struct Builder {
    inputs: Vec<(String, Shape, Span)>,
    /// For the inputs that state it, the positions from one token to the next.
    every: BTreeMap<usize, u64>,
    stages: Vec<Declared>,
    outputs: Vec<(String, String, Span)>,
    frame: Option<(u64, Span)>,
    /// Where the next item was written.
    span: Span,
}

impl std::fmt::Debug for Builder {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Builder").finish_non_exhaustive()
    }
}

#[derive(Clone)]
struct Declared {
    name: String,
    definition: Definition,
    edges: Vec<Edge>,
    /// The name of each of its tables.
    tables: Vec<String>,
    span: Span,
}

/// Until rates are solved.
const ONE: Rate = Rate { count: 1, per: 1 };

impl Builder {
    /// Says where the next item was written, for errors to point at.
    pub fn at(&mut self, span: Span) -> &mut Builder {
        self.span = span;
        self
    }

    pub fn input(&mut self, name: &str, shape: Shape) -> &mut Builder {
        self.inputs.push((name.into(), shape, self.span.clone()));
        self
    }

    /// Gives the input that was added last one token for so many positions.
    pub fn every(&mut self, positions: u64) -> &mut Builder {
        assert!(positions > 0 && !self.inputs.is_empty(), "an input has a token now and then");
        self.every.insert(self.inputs.len() - 1, positions);
        self
    }

    /// Adds a stage whose tables are named after their arguments.
    pub fn stage(&mut self, name: &str, definition: Definition, edges: Vec<Edge>) -> &mut Builder {
        let tables = definition.tables.iter().map(|table| table.argument.clone()).collect();
        self.stage_with_tables(name, definition, edges, tables)
    }

    /// Adds a stage. Stages that name the same table share it.
    pub fn stage_with_tables(
        &mut self,
        name: &str,
        definition: Definition,
        edges: Vec<Edge>,
        tables: Vec<String>,
    ) -> &mut Builder {
        assert!(!edges.is_empty() && edges.len() == definition.reads.len(), "one edge for each read");
        self.stages.push(Declared { name: name.into(), definition, edges, tables, span: self.span.clone() });
        self
    }

    pub fn output(&mut self, name: &str, stream: &str) -> &mut Builder {
        self.outputs.push((name.into(), stream.into(), self.span.clone()));
        self
    }

    pub fn frame(&mut self, positions: u64) -> &mut Builder {
        self.frame = Some((positions, self.span.clone()));
        self
    }

    pub fn finish(&self) -> Result<Graph, Diagnostic> {
        Ok(Graph { declared: Arc::new(self.clone()), ..self.build()? }.with_backlogs())
    }

    fn build(&self) -> Result<Graph, Diagnostic> {
        let (mut graph, order) = self.solve()?;
        graph.frame = frame::choose(&graph, self)?;
        let (fits, lowered) = (sizes::check_reads(&graph, self), lower::lower(self, &graph));
        let written = fits.and_then(|()| {
            liveness::check(&graph, &order, self)?;
            Ok(order::apply(graph.clone(), &order))
        });
        let Some(lowered) = lowered else { return written };
        let (short, order) = lowered.solve()?;
        sizes::check_reads(&short, &lowered)?;
        liveness::check(&short, &order, &lowered)?;
        Ok(Graph { frame: graph.frame, original: written.ok().map(Arc::new), ..order::apply(short, &order) })
    }

    /// The graph with its rates, and the order that its stages are to be put in.
    fn solve(&self) -> Result<(Graph, Vec<usize>), Diagnostic> {
        let mut graph = self.connect()?;
        sizes::check_independent_axes(&graph, self)?;
        let order = order::find(&mut graph, self)?;
        rates::solve(&mut graph, self)?;
        Ok((graph, order))
    }

    /// The graph with its stages still as they were declared, and no rates.
    fn connect(&self) -> Result<Graph, Diagnostic> {
        let mut graph = Graph {
            stages: Default::default(),
            streams: Default::default(),
            tables: Default::default(),
            inputs: vec![],
            outputs: Default::default(),
            frame: 1,
            original: None,
            declared: Arc::default(),
            expense: Default::default(),
            guests: Vec::new(),
            succession: Default::default(),
        };
        for (index, (name, shape, span)) in self.inputs.iter().enumerate() {
            check_size(shape, 1, "a token").map_err(|error| error.at(span.clone(), ""))?;
            let stream = add_stream(&mut graph, name.clone(), shape, Writer::Input(index));
            graph.inputs.push(Endpoint { name: name.clone(), stream, life: Life::default() });
        }
        for declared in &self.stages {
            add_stage(&mut graph, declared).map_err(|error| error.at(declared.span.clone(), ""))?;
        }
        let mut names = BTreeMap::new();
        for (index, stream) in graph.streams.iter().enumerate() {
            let readable = !matches!(stream.writer, Writer::State(_));
            if readable && names.insert(stream.name.as_str(), StreamId(index)).is_some() {
                return Err(Diagnostic::new(format!("two streams are called `{}`", stream.name)));
            }
        }
        let lone_writes = graph.stages.iter().zip(&self.stages).filter_map(|(stage, declared)| {
            Some((declared.definition.alias(&declared.name)?, stage.writes[0].stream))
        });
        let aliases: BTreeMap<String, StreamId> = lone_writes.collect();
        let find = |name: &str, span: &Span| {
            names
                .get(name)
                .or(aliases.get(name))
                .copied()
                .ok_or_else(|| unknown_stream(name, span, names.keys().copied()))
        };
        for (stage, declared) in graph.stages.iter_mut().zip(&self.stages) {
            for (edge, port) in declared.edges.iter().zip(&declared.definition.reads) {
                let stream = find(&edge.stream, &edge.span)?;
                let mut initial = edge.initial.clone();
                initial.resize(initial.len().max(graph.streams[stream.0].shape.elem.bytes()), 0);
                let ReadPort { pop, peek, stride } = *port;
                stage.reads.push(Read { stream, pop, peek, stride, delay: edge.delay, initial });
            }
        }
        for (name, stream, span) in &self.outputs {
            let stream = find(stream, span)?;
            let message = match graph.outputs.iter().find(|other| other.stream == stream) {
                Some(other) => format!("`{}` and `{name}` are the same stream", other.name),
                None if stream.0 < self.inputs.len() => format!("the output `{name}` is an input"),
                None => {
                    graph.outputs.push(Endpoint { name: name.clone(), stream, life: Life::default() });
                    continue;
                }
            };
            return Err(Diagnostic::new(message).at(span.clone(), "").help("pass it through a `copy` stage"));
        }
        for (index, stage) in graph.stages.iter().enumerate() {
            stage.reads.iter().for_each(|read| graph.streams[read.stream.0].readers.push(StageId(index)));
        }
        for read in graph.stages.iter().flat_map(|stage| stage.reads.clone()).collect::<Vec<_>>() {
            if let Some(writer) = graph.writer(read.stream).filter(|&writer| graph[writer].is_held) {
                let held = &mut graph.stages[writer.0].tokens_held;
                *held = read.peek.saturating_add(read.delay).max(*held);
            }
        }
        Ok(graph)
    }
}

fn add_stream(graph: &mut Graph, name: String, shape: &Shape, writer: Writer) -> StreamId {
    graph.streams.push(Stream {
        name,
        shape: shape.clone(),
        writer,
        readers: vec![],
        rate: ONE,
        most_kept: 0,
        band: None,
    });
    StreamId(graph.streams.len() - 1)
}

fn add_stage(graph: &mut Graph, declared: &Declared) -> Result<(), Diagnostic> {
    let (id, Declared { name, definition, .. }) = (StageId(graph.stages.len()), declared);
    check_definition(definition)?;
    let writes = definition.stream_names(name).zip(&definition.writes).map(|(name, port)| Write {
        stream: add_stream(graph, name, &port.signal.shape, Writer::Stage(id)),
        push: port.push,
        lineage: port.lineage,
    });
    let writes = writes.collect();
    let state = definition.state.as_ref();
    let state = state.map(|shape| add_stream(graph, format!("{name}.state"), shape, Writer::State(id)));
    let tables = declared.tables.iter().zip(&definition.tables);
    let tables =
        tables.map(|(name, port)| share_table(graph, name, &port.shape)).collect::<Result<_, _>>()?;
    graph.stages.push(Stage {
        name: name.clone(),
        op: definition.op.clone(),
        reads: vec![],
        former_reads: vec![],
        writes,
        state,
        tables,
        independent: definition.independent.clone(),
        rate: ONE,
        on_loop: None,
        is_held: definition.is_held,
        tokens_held: 0,
        life: Life::default(),
    });
    Ok(())
}

fn share_table(graph: &mut Graph, name: &str, shape: &Shape) -> Result<TableId, Diagnostic> {
    let Some(id) = graph.table(name) else {
        graph.tables.push(Table { name: name.into(), shape: shape.clone() });
        return Ok(TableId(graph.tables.len() - 1));
    };
    let theirs = &graph[id].shape;
    if theirs != shape {
        let message = format!("this stage needs `{name}` to be {shape}, but an earlier one needs {theirs}");
        return Err(Diagnostic::new(message).help("give each stage a table of its own"));
    }
    Ok(id)
}

pub(crate) fn unknown_stream<'a>(
    name: &str,
    span: &Span,
    known: impl Iterator<Item = &'a str>,
) -> Diagnostic {
    let known: Vec<&str> = known.collect();
    let stage = name.split('.').next();
    let siblings: Vec<String> = known
        .iter()
        .filter(|other| other.split('.').next() == stage)
        .map(|other| format!("`{other}`"))
        .collect();
    let help = match siblings.is_empty() {
        true => suggest(name, known),
        false => format!("choose from {}", siblings.join(", ")),
    };
    Diagnostic::new(format!("there is no stream `{name}`")).at(span.clone(), "").help(help)
}
