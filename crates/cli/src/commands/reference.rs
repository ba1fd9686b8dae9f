//! `retune reference`

use std::path::{Path, PathBuf};

use miette::{IntoDiagnostic, Result, bail, ensure, miette};
use retune_client::RecordedLosses;
use retune_client::status::{LossStatus, LostInput};
use retune_formats::history::GuestRecord;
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
    #[arg(long, value_name = "FILE")]
    losses: Option<PathBuf>,
}

impl Reference {
    pub fn run(self) -> Result<()> {
        let mut loaded = self.program.load()?;
        let recorded = self.losses.as_deref().map(read_losses).transpose()?;
        let withholding =
            recorded.as_ref().map(|it| own_output(&loaded.graph, &it.output, self.files.guest.as_deref()));
        let (withholding, recorded) = (withholding.transpose()?, recorded.unwrap_or_default());
        let Files { inputs, mut outputs, tables, guest } = self.files.open(&mut loaded)?;
        let losses = recorded.losses.iter().map(|it| loss(&loaded.graph, it, guest.as_ref()));
        let losses = losses.collect::<Result<Vec<_>>>()?;
        let (graph, lengths) = (&loaded.graph, Vec::from_iter(inputs.iter().map(|input| input.tokens())));
        let mut interpreter = LossyInterpreter::new(graph, &tables, &losses, &lengths);
        let mut written = 0;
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

/// The program's output that the run calls `name`.
fn own_output(graph: &Graph, name: &str, guest: Option<&str>) -> Result<usize> {
    let scope = guest.and_then(|it| it.split('#').next());
    let own = scope.map_or(Some(name), |scope| name.strip_prefix(scope)?.strip_prefix('.'));
    own.and_then(|own| graph.output(own)).ok_or_else(|| {
        miette!(
            help = "for the output of a guest or a replacement, give --history and that --guest",
            "the recording is of `{name}`, which is no output of this program"
        )
    })
}

/// Lost input of the run, as a guest calls and counts it.
fn own_input(graph: &Graph, guest: &GuestRecord, input: &[LostInput]) -> Result<Vec<LostInput>> {
    let starts = (0..graph.inputs.len()).map(|input| graph.input_before(input, guest.from));
    ensure!(
        starts.eq(guest.taps.iter().map(|it| it.1)),
        "the history does not show that `{}` reads only inputs of the run, at their own rates",
        guest.name
    );
    let taps = graph.inputs.iter().zip(&guest.taps);
    let own = taps.flat_map(|(own, (tapped, start))| {
        input.iter().filter(move |it| it.input == *tapped).map(move |lost| {
            let tokens = lost.tokens.iter().filter(|it| it.1 > *start);
            let tokens = tokens.map(|(first, end)| (first.saturating_sub(*start), end - start)).collect();
            LostInput { input: own.name.clone(), tokens, ..lost.clone() }
        })
    });
    Ok(own.collect())
}

fn loss(graph: &Graph, status: &LossStatus, guest: Option<&GuestRecord>) -> Result<Loss> {
    if status.is_summary {
        bail!("the run had lost so much before this recording began that it kept only a summary of that");
    }
    let mut zeros = Vec::new();
    let own = guest.map(|guest| own_input(graph, guest, &status.input)).transpose()?;
    for lost in own.as_ref().unwrap_or(&status.input) {
        let other = || miette!("the recording is of another program, which has lost {lost}");
        zeros.extend(lost.names(graph).ok_or_else(other)?);
    }
    // Until that position is known, no reader has had a token that was made with the zeros.
    let start = guest.map_or(0, |it| it.from.0);
    let from = Position(status.withheld_until.map_or(u64::MAX, |it| it.saturating_sub(start)));
    let restart = status.state_restarts_at.and_then(|it| it.checked_sub(start));
    Ok(Loss { zeros, restart: restart.map(Position), from })
}
