//! `retune run`

use indicatif::{ProgressBar, ProgressStyle};
use miette::{IntoDiagnostic, Result};
use retune_graph::Part;

use crate::computing::ThreadArgs;
use crate::files::{FileArgs, Files};
use crate::program::ProgramArgs;

#[derive(clap::Args)]
pub struct Run {
    #[command(flatten)]
    program: ProgramArgs,
    #[command(flatten)]
    files: FileArgs,
    #[command(flatten)]
    threads: ThreadArgs,
}

impl Run {
    pub fn run(self) -> Result<()> {
        let mut loaded = self.program.load()?;
        let Files { inputs, mut outputs, tables, .. } = self.files.open(&mut loaded)?;
        let style = ProgressStyle::with_template("{wide_bar} {percent:>3}%, {eta} left").into_diagnostic()?;
        let progress = ProgressBar::no_length().with_style(style);
        let write =
            |output: usize, part: Part| outputs[output].as_mut().map_or(Ok(()), |it| it.append(&part.bytes));
        let result = self.threads.compute(loaded.graph, &inputs, &tables, write, |done, all| {
            progress.set_length(all);
            progress.set_position(done)
        });
        progress.finish_and_clear();
        result?;
        outputs.into_iter().flatten().try_for_each(|output| output.finish()).into_diagnostic()
    }
}
