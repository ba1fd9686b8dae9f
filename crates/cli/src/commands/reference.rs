//! `retune reference`

use miette::{IntoDiagnostic, Result};
use retune_graph::Position;
use retune_reference::Interpreter;

use crate::files::{FileArgs, Files};
use crate::program::ProgramArgs;

#[derive(clap::Args)]
pub struct Reference {
    #[command(flatten)]
    program: ProgramArgs,
    #[command(flatten)]
    files: FileArgs,
}

impl Reference {
    pub fn run(self) -> Result<()> {
        let mut loaded = self.program.load()?;
        let Files { inputs, mut outputs, tables } = self.files.open(&mut loaded)?;
        let graph = loaded.graph.as_written();
        let mut interpreter = Interpreter::new(graph, &tables);
        // A frame at a time, so that files of any length fit in memory.
        for frames in 1.. {
            for (index, input) in inputs.iter().enumerate() {
                let end = graph.input_before(index, Position(frames * graph.frame)).min(input.tokens());
                interpreter.feed(index, &input.read(interpreter.fed(index)..end).into_diagnostic()?);
            }
            interpreter.run().into_diagnostic()?;
            for (index, output) in outputs.iter_mut().enumerate() {
                let tokens = interpreter.take(index);
                output.iter_mut().try_for_each(|output| output.append(&tokens)).into_diagnostic()?;
            }
            if inputs.iter().enumerate().all(|(index, input)| interpreter.fed(index) == input.tokens()) {
                break;
            }
        }
        outputs.into_iter().flatten().try_for_each(|output| output.finish()).into_diagnostic()
    }
}
