//! The static schedule: each segment in turn does a tile's worth of firings, so that what passes between segments
//! stays in cache.

use retune_buffer::Buffer;
use retune_compiler::Task;
use retune_graph::{Graph, Name, Part, Worker, Write, Writer, assemble};

use crate::Stopped;
use crate::step::{Bench, Step};
use crate::tape::Tape;

/// One worker's buffers, reused from task to task.
#[derive(Default)]
pub struct Scratch {
    kernel: Option<Buffer>,
    /// In the order in which the last task took them, reversed, so that a like task finds the right sizes.
    tapes: Vec<Buffer>,
}

pub(crate) fn run(
    graph: &Graph,
    tile: u64,
    task: &Task,
    given: &[Part],
    steps: &mut [Step],
    scratch: &mut Scratch,
    worker: &dyn Worker,
) -> Result<Vec<Part>, Stopped> {
    let mut tapes: Vec<Option<Tape>> = graph.streams.iter().map(|_| None).collect();
    for step in steps.iter() {
        for write in &graph[step.segment.last()].writes {
            tapes[write.stream.0] = Some(open_tape(graph, task, given, steps, step, write, scratch));
        }
    }

    let mut reach: u64 = 0;
    while steps.iter().any(|step| step.next < step.firings.end) {
        let held_back = |step: &Step| step.goal(graph, reach) < step.firings.end;
        assert!(steps.iter().any(held_back), "the segments of {task:?} wait on each other");
        reach = reach.saturating_add(tile);
        // Round a loop, a segment gets only as far as the initial tokens let it, so it takes many turns.
        let mut moved = true;
        while std::mem::take(&mut moved) {
            for index in 0..steps.len() {
                let step = &steps[index];
                let batch = step.batch(graph, &tapes, step.goal(graph, reach));
                if batch.is_empty() {
                    continue;
                }
                for write in &graph[step.segment.last()].writes {
                    let first_read =
                        || steps.iter().filter_map(|step| step.first_read(graph, write.stream)).min();
                    let tape = tapes[write.stream.0].as_mut().expect("every write has a tape");
                    tape.make_room((batch.end - batch.start) * write.push, || {
                        first_read().unwrap_or(u64::MAX)
                    });
                }
                let bench = Bench { tapes: &mut tapes, scratch: &mut scratch.kernel, worker };
                let result = steps[index].run(graph, batch, bench);
                if worker.is_abandoned() {
                    return Err(Stopped::Abandoned);
                }
                result.map_err(Stopped::Fault)?;
                moved = true;
            }
        }
    }

    let results = results(graph, task, given, steps, &tapes);
    let written = steps.iter().flat_map(|step| &graph[step.segment.last()].writes);
    scratch.tapes = written.rev().filter_map(|write| tapes[write.stream.0].take()?.into_buffer()).collect();
    Ok(results)
}

/// A stream that the task makes is written straight into the buffer that its result will own.
fn open_tape(
    graph: &Graph,
    task: &Task,
    given: &[Part],
    steps: &[Step],
    step: &Step,
    write: &Write,
    scratch: &mut Scratch,
) -> Tape {
    let is_ours = |name: &&Name| name.stream == write.stream;
    let shape = &graph[write.stream].shape;
    let region = shape.region(&task.slice);
    let token_bytes = region.elements() * shape.elem.bytes();
    let written = step.firings.start * write.push..step.firings.end * write.push;
    let mut carried = task.carry_out.iter().filter(is_ours).filter(|name| !is_passed_on(task, name));
    let results_from = carried.next().map_or(u64::MAX, |name| name.tokens.start);
    let first_read = steps.iter().filter_map(|step| step.first_read(graph, write.stream)).min();
    let first = task.carry_in.iter().find(is_ours).map_or(written.start, |oldest| {
        first_read.unwrap_or(u64::MAX).min(results_from).clamp(oldest.tokens.start, written.start)
    });
    let buffer = match task.makes.iter().find(is_ours) {
        Some(_) => Buffer::new((written.end - first) as usize * token_bytes),
        None => scratch.tapes.pop().unwrap_or_else(|| Buffer::new(retune_buffer::PAGE)),
    };
    let name = Name { stream: write.stream, tokens: first..written.start, region };
    Tape::new(name, token_bytes, buffer, results_from, given)
}

/// Whether some of the carry came to the task in one name, so that it can leave without being copied.
fn is_passed_on(task: &Task, name: &Name) -> bool {
    task.carry_in.iter().any(|carried| carried.contains(name))
}

fn results(
    graph: &Graph,
    task: &Task,
    given: &[Part],
    steps: &mut [Step],
    tapes: &[Option<Tape>],
) -> Vec<Part> {
    let tape = |name: &Name| tapes[name.stream.0].as_ref().expect("a task writes what it makes");
    let made = task.makes.iter().map(|name| tape(name).result(name.tokens.clone()));
    let carried = task.carry_out.iter().map(|name| {
        let buffer = match graph[name.stream].writer {
            Writer::State(stage) => {
                let step = steps.iter_mut().find(|step| step.segment.first() == stage);
                step.and_then(|step| step.state.take()).expect("a task carries only its own state")
            }
            _ if is_passed_on(task, name) => {
                return Part { name: name.clone(), bytes: assemble(given, name, Buffer::new) };
            }
            // Copied, so that a small carry does not keep a large result alive.
            _ => Buffer::copy_of(tape(name).tokens(&name.tokens)),
        };
        Part { name: name.clone(), bytes: buffer.freeze() }
    });
    made.chain(carried).collect()
}
