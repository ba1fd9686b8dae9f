//! `retune reference`

use std::path::{Path, PathBuf};

use miette::{IntoDiagnostic, Result, bail, miette};
use retune_client::RecordedLosses;
use retune_client::status::LossStatus;
use retune_graph::{Graph, Position};
use retune_reference::{Loss, LossyInterpreter};

use crate::files::{FileArgs, Files};
use crate::program::ProgramArgs;

#[derive(clap::Args)]
pub struct Reference {
    #[command(flatten)]
    program: ProgramArgs,
    #[command(flatten)]
    files: FileArgs,
    /// Lose the same input as the run did that `retune read` recorded in this file
    #[arg(long, value_name = "FILE", conflicts_with = "guest")]
    losses: Option<PathBuf>,
}

impl Reference {
    pub fn run(self) -> Result<()> {
        let mut loaded = self.program.load()?;
        let recorded = self.losses.as_deref().map(read_losses).transpose()?.unwrap_or_default();
        let losses = recorded.losses.iter().map(|it| loss(&loaded.graph, it)).collect::<Result<Vec<_>>>()?;
        let Files { inputs, mut outputs, tables } = self.files.open(&mut loaded)?;
        let (graph, lengths) = (&loaded.graph, Vec::from_iter(inputs.iter().map(|input| input.tokens())));
        let mut interpreter = LossyInterpreter::new(graph, &tables, &losses, &lengths);
        let (withholding, mut written) = (graph.output(&recorded.output), 0);
        // A frame at a time, so that files of any length fit in memory.
        for frames in 1.. {
            for (index, input) in inputs.iter().enumerate() {
                let end = graph.input_before(index, Position(frames * graph.frame)).min(input.tokens());
                interpreter.feed(index, input.read(interpreter.fed(index)..end).into_diagnostic()?.into());
            }
            let mut made = interpreter.run().into_diagnostic()?;
            if let Some(output) = withholding {
                for token in made[output].chunks_mut(graph[graph.outputs[output].stream].shape.bytes()) {
                    if recorded.is_withheld(written) {
                        token.fill(0);
                    }
                    written += 1;
                }
            }
            for (output, tokens) in outputs.iter_mut().zip(made) {
                output.iter_mut().try_for_each(|output| output.append(&tokens)).into_diagnostic()?;
            }
            if lengths.iter().enumerate().all(|(index, &length)| interpreter.fed(index) == length) {
                break;
            }
        }
        outputs.into_iter().flatten().try_for_each(|output| output.finish()).into_diagnostic()
    }
}

fn read_losses(recording: &Path) -> Result<RecordedLosses> {
    let why = || miette!("{} has no provenance beside it, as `retune read` leaves one", recording.display());
    RecordedLosses::beside(recording).into_diagnostic()?.ok_or_else(why)
}

fn loss(graph: &Graph, status: &LossStatus) -> Result<Loss> {
    if status.is_summary {
        bail!("the run had lost so much before this recording began that it kept only a summary of that");
    }
    let mut zeros = Vec::new();
    for lost in &status.input {
        let other = || miette!("the recording is of another program, which has lost {lost}");
        zeros.extend(lost.names(graph).ok_or_else(other)?);
    }
    // Until that position is known, no reader has had a token that was made with the zeros.
    let from = Position(status.withheld_until.unwrap_or(u64::MAX));
    Ok(Loss { zeros, restart: status.state_restarts_at.map(Position), from })
}
