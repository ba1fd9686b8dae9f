//! `retune run`

use std::num::NonZeroUsize;
use std::sync::Arc;

use indicatif::{ProgressBar, ProgressStyle};
use miette::{IntoDiagnostic, Result};
use retune_buffer::Buffer;
use retune_exec::{Local, Stretch};
use retune_formats::{Error, Reader};
use retune_graph::{Name, Part, Writer};

use crate::files::{FileArgs, Files};
use crate::program::ProgramArgs;

#[derive(clap::Args)]
pub struct Run {
    #[command(flatten)]
    program: ProgramArgs,
    #[command(flatten)]
    files: FileArgs,
    /// How many threads compute [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
}

impl Run {
    pub fn run(self) -> Result<()> {
        let mut loaded = self.program.load()?;
        let Files { inputs, mut outputs, tables } = self.files.open(&mut loaded)?;
        let graph = Arc::new(loaded.graph);
        let threads =
            self.threads.or_else(|| std::thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
        let stretch = Stretch::whole(&graph, inputs.iter().map(Reader::tokens).collect());

        let style = ProgressStyle::with_template("{wide_bar} {percent:>3}%, {eta} left").into_diagnostic()?;
        let progress = ProgressBar::new(stretch.positions.end.0).with_style(style);
        let read = |name: &Name| -> Result<Part, Error> {
            let Writer::Input(input) = graph[name.stream].writer else {
                unreachable!("only inputs are asked for")
            };
            let name = Name { region: graph[name.stream].shape.whole(), ..name.clone() };
            let mut buffer = Buffer::new(graph.bytes(&name));
            inputs[input].read_into(name.tokens.start, &mut buffer)?;
            Ok(Part { name, bytes: buffer.freeze() })
        };
        let write = |output: usize, Part { name, bytes }| {
            progress
                .set_position(graph.position_of(name.stream, name.tokens.end - 1).0.max(progress.position()));
            outputs[output].as_mut().map_or(Ok(()), |file| file.append(&bytes))
        };
        let result = Local::for_whole(graph.clone(), threads, &stretch).run(&stretch, &tables, read, write);
        progress.finish_and_clear();
        result.into_diagnostic()?;
        outputs.into_iter().flatten().try_for_each(|output| output.finish()).into_diagnostic()
    }
}
