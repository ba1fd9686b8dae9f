//! Runs a program over arrays in memory. Once the outputs are unwanted, they may come back short.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use retune_exec::{Local, LocalError, Stopped, Stretch};
use retune_graph::{Fault, Graph, Name, Part, Position, TableVersion};
use retune_reference::Interpreter;

use crate::arrays::Owned;

type Outputs = Result<Vec<Owned>, Fault>;

pub fn interpreted(
    graph: &Graph,
    tables: &[Vec<TableVersion>],
    inputs: &[Bytes],
    unwanted: Arc<AtomicBool>,
) -> Outputs {
    let graph = graph.as_written();
    let (mut interpreter, mut rest) = (Interpreter::new(graph, tables), inputs.to_vec());
    let (abandoned, mut position) = (|| unwanted.load(Ordering::Relaxed), Position(0));
    loop {
        position.0 += graph.frame;
        for (input, rest) in rest.iter_mut().enumerate() {
            let due = graph.input_before(input, position) - interpreter.fed(input);
            let bytes = (due as usize).saturating_mul(graph[graph.inputs[input].stream].shape.bytes());
            interpreter.feed(input, &rest.split_to(bytes.min(rest.len())));
        }
        interpreter.run_unless(&abandoned)?;
        if abandoned() || rest.iter().all(Bytes::is_empty) {
            return Ok((0..graph.outputs.len()).map(|output| Owned(interpreter.take(output))).collect());
        }
    }
}

pub fn compiled(
    graph: &Graph,
    tables: &Vec<Vec<TableVersion>>,
    inputs: &[Bytes],
    threads: usize,
    unwanted: Arc<AtomicBool>,
) -> Outputs {
    let parts = graph.inputs.iter().zip(inputs).map(|(input, bytes)| {
        let shape = &graph[input.stream].shape;
        let name = Name {
            stream: input.stream,
            tokens: 0..(bytes.len() / shape.bytes()) as u64,
            region: shape.whole(),
        };
        Part { name, bytes: bytes.clone() }
    });
    let parts: Vec<Part> = parts.collect();
    let stretch = Stretch::whole(graph, parts.iter().map(|part| part.name.tokens.end).collect());
    let read = |name: &Name| parts.iter().find(|part| part.name.stream == name.stream).cloned().ok_or(());
    let end = graph.front(stretch.positions.end, &stretch.ends);
    let bytes = |stream| (graph.written(&end, stream) as usize).saturating_mul(graph[stream].shape.bytes());
    let mut outputs = Vec::from_iter(graph.outputs.iter().map(|it| Owned::with_room(bytes(it.stream))));
    let write = |output: usize, part: Part| {
        outputs[output].0.extend_from_slice(&part.bytes);
        Ok(())
    };
    match Local::for_whole(Arc::new(graph.clone()), threads, &stretch)
        .abandoned_by(unwanted)
        .run(&stretch, tables, read, write)
    {
        Err(LocalError::Stopped(Stopped::Fault(fault))) => Err(fault),
        Ok(_) | Err(LocalError::Stopped(Stopped::Abandoned)) => Ok(outputs),
        Err(other) => unreachable!("a whole run with every table at hand cannot fail so: {other:?}"),
    }
}
