//! The bits of a run that has given up some of its input.
//!
//! Each loss has a position before which readers got only what was made without it. From there on, outputs are those of
//! a run that had zeros in place of the lost tokens all along. So one interpreter runs for each loss, until the next
//! one's position has passed.

use retune_graph::{Fault, Graph, Name, Part, Position, TableVersion};

use crate::Interpreter;

#[derive(Clone, Debug)]
pub struct Loss {
    /// The tokens of inputs that are zeros.
    pub zeros: Vec<Name>,
    /// Where all state begins again from zeros, if it does.
    pub restart: Option<Position>,
    /// Outputs have its effect from here on.
    pub from: Position,
}

/// An interpreter of a run with any number of losses.
pub struct LossyInterpreter<'a> {
    graph: &'a Graph,
    losses: &'a [Loss],
    /// By how many of the losses each knows of.
    runs: Vec<Run<'a>>,
    /// The next token of each input and of each output.
    fed: Vec<u64>,
    taken: Vec<u64>,
}

struct Run<'a> {
    /// `None` once all its tokens have been taken.
    interpreter: Option<Interpreter<'a>>,
    /// For each output, the first token that comes from a later run.
    ends: Vec<u64>,
}

impl<'a> LossyInterpreter<'a> {
    /// `losses` are in order, and `lengths` has the number of tokens of each input.
    pub fn new(
        graph: &'a Graph,
        tables: &'a [Vec<TableVersion>],
        losses: &'a [Loss],
        lengths: &[u64],
    ) -> LossyInterpreter<'a> {
        let runs = (0..=losses.len()).map(|known| {
            let interpreter = match losses[..known].iter().rev().find_map(|loss| loss.restart) {
                Some(position) => {
                    let front = graph.front(position, lengths);
                    let carry =
                        Vec::from_iter(graph.carry(&front).into_iter().map(|name| zeros(graph, name)));
                    Interpreter::resume(graph, tables, &front, &carry)
                }
                None => Interpreter::new(graph.as_written(), tables),
            };
            let end = losses.get(known).map(|next| graph.steady_front(next.from));
            let ends = graph
                .outputs
                .iter()
                .map(|it| end.as_ref().map_or(u64::MAX, |end| graph.written(end, it.stream)));
            Run { interpreter: Some(interpreter), ends: ends.collect() }
        });
        let (fed, taken) = (vec![0; graph.inputs.len()], vec![0; graph.outputs.len()]);
        LossyInterpreter { graph, losses, runs: runs.collect(), fed, taken }
    }

    /// The number of the token that an input is to go on with.
    pub fn fed(&self, input: usize) -> u64 {
        self.fed[input]
    }

    /// Adds whole tokens to an input, as its sources sent them.
    pub fn feed(&mut self, input: usize, mut bytes: Vec<u8>) {
        let stream = self.graph.inputs[input].stream;
        let (shape, first) = (&self.graph[stream].shape, self.fed[input]);
        self.fed[input] += (bytes.len() / shape.bytes()) as u64;
        let whole = Name { stream, tokens: first..self.fed[input], region: shape.whole() };
        for (known, run) in self.runs.iter_mut().enumerate() {
            let lost = self.losses[..known].last().into_iter().flat_map(|loss| &loss.zeros);
            for name in lost.filter_map(|lost| lost.overlap(&whole)) {
                zeros(self.graph, name).copy_into(&whole, &mut bytes);
            }
            if let Some(interpreter) = &mut run.interpreter {
                let skipped = (interpreter.fed(input).min(whole.tokens.end) - first) as usize;
                interpreter.feed(input, &bytes[skipped * shape.bytes()..]);
            }
        }
    }

    /// Fires stages until none can fire, and returns the new tokens of each output.
    pub fn run(&mut self) -> Result<Vec<Vec<u8>>, Fault> {
        let mut outputs = vec![Vec::new(); self.taken.len()];
        for Run { interpreter: slot, ends } in &mut self.runs {
            let Some(interpreter) = slot else { continue };
            interpreter.run()?;
            for (output, (taken, tokens)) in self.taken.iter_mut().zip(&mut outputs).enumerate() {
                let size = self.graph[self.graph.outputs[output].stream].shape.bytes();
                let (first, made) = (interpreter.taken(output), interpreter.take(output));
                let end = interpreter.taken(output).min(ends[output]);
                if (first..end).contains(taken) {
                    tokens.extend(&made[(*taken - first) as usize * size..(end - first) as usize * size]);
                    *taken = end;
                }
            }
            slot.take_if(|_| self.taken.iter().zip(ends).all(|(taken, end)| taken >= end));
        }
        Ok(outputs)
    }
}

fn zeros(graph: &Graph, name: Name) -> Part {
    Part { bytes: vec![0; graph.bytes(&name)].into(), name }
}
