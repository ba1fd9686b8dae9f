//! The fingerprint of a run's graph, by which a process knows that it means the same by each name as all the others.
//!
//! Every process builds the graph from the program's text. Two releases might number its stages differently, fold a long
//! firing differently, or choose another frame. One name would then stand for different bytes.

use retune_graph::{Endpoint, Graph, Life, Read, Shape, Stride, Writer};
use serde::{Deserialize, Serialize};

/// Raise it if any stage comes to give other bits, or to lay out its state differently. No graph shows that.
const ARITHMETIC_VERSION: u64 = 1;

/// It is stored, so every release must work it out in the same way. It leaves out what only plans depend on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint([u8; 16]);

impl Fingerprint {
    pub fn of(graph: &Graph) -> Fingerprint {
        let mut digest = Digest::default();
        digest.add((ARITHMETIC_VERSION, graph.frame));
        digest.add([graph.inputs.len(), graph.outputs.len(), graph.streams.len(), graph.stages.len()]);
        let gaps =
            [graph.stages.gaps(), graph.streams.gaps(), graph.tables.gaps(), graph.outputs.gaps()].concat();
        gaps.iter().for_each(|gap| digest.add(gap));
        for Endpoint { name, stream, life, .. } in graph.inputs.iter().chain(&graph.outputs) {
            digest.add((name, stream, span(life)));
        }
        for stream in &graph.streams {
            let writer = match stream.writer {
                Writer::Input(input) => (0u8, input),
                Writer::Stage(stage) => (1, stage.0),
                Writer::State(stage) => (2, stage.0),
            };
            digest.add((layout(&stream.shape), writer, stream.rate.count, stream.rate.per));
        }
        for stage in &graph.stages {
            let writes = Vec::from_iter(stage.writes.iter().map(|write| (write.stream, write.push)));
            // Where a retired stage ended may have depended on a guest that is forgotten, and no longer matters.
            let life = if stage.life.is_retired() && !gaps.is_empty() { Life::default() } else { stage.life };
            let held = stage.is_held.then_some(stage.tokens_held);
            digest.add((&stage.name, writes, stage.state, &stage.tables, stage.on_loop, held, span(&life)));
            digest.add(Vec::from_iter(stage.reads.iter().map(window)));
        }
        for table in &graph.tables {
            digest.add((&table.name, layout(&table.shape)));
        }
        let mut bytes = [0; 16];
        digest.0.finalize_xof().fill(&mut bytes);
        Fingerprint(bytes)
    }
}

#[derive(Default)]
struct Digest(blake3::Hasher);

impl Digest {
    fn add(&mut self, value: impl Serialize) {
        self.0.update(&postcard::to_stdvec(&value).expect("numbers and names always encode"));
    }
}

fn layout(shape: &Shape) -> impl Serialize {
    (shape.elem.to_string(), Vec::from_iter(shape.axes.iter().map(|axis| (&axis.name, axis.len))))
}

fn span(life: &Life) -> impl Serialize {
    (life.from, life.origin.floor(), life.removal.map(|it| (it.at, it.count, it.is_retired)))
}

fn window(Read { stream, pop, peek, stride, delay, initial }: &Read) -> impl Serialize {
    let stride = match *stride {
        Stride::Even => vec![0],
        Stride::Last => vec![1],
        Stride::After(first) => vec![2, first],
        Stride::Parts(parts) => vec![3, parts.count(), parts.end(0), parts.end(parts.count() - 1)],
    };
    (stream, pop, peek, stride, delay, initial)
}
