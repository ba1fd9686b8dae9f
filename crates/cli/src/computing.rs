//! Computing a program on this machine, from files.

use std::num::NonZeroUsize;
use std::sync::Arc;

use miette::{IntoDiagnostic, Result};
use retune_buffer::Buffer;
use retune_exec::{Local, Stretch, Tables};
use retune_formats::Reader;
use retune_graph::{Graph, Name, Part, Writer};

#[derive(clap::Args)]
pub struct ThreadArgs {
    /// How many threads compute [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
}

impl ThreadArgs {
    /// Gives `write` the parts of each output in order. `progress` hears how many positions are done, and of how many.
    pub fn compute<E: From<retune_formats::Error> + std::error::Error + Send + Sync + 'static>(
        &self,
        graph: Graph,
        inputs: &[Reader],
        tables: &dyn Tables,
        mut write: impl FnMut(usize, Part) -> Result<(), E> + Send,
        progress: impl Fn(u64, u64) + Sync,
    ) -> Result<()> {
        let graph = Arc::new(graph);
        let threads =
            self.threads.or_else(|| std::thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
        let stretch = Stretch::whole(&graph, inputs.iter().map(Reader::tokens).collect());
        let read = |name: &Name| -> Result<Part, E> {
            let Writer::Input(input) = graph[name.stream].writer else {
                unreachable!("only inputs are asked for")
            };
            let name = Name { region: graph[name.stream].shape.whole(), ..name.clone() };
            let mut buffer = Buffer::new(graph.bytes(&name));
            inputs[input].read_into(name.tokens.start, &mut buffer)?;
            Ok(Part { name, bytes: buffer.freeze() })
        };
        let mut done = 0;
        let write = |output: usize, part: Part| {
            done = graph.position_of(part.name.stream, part.name.tokens.end - 1).0.max(done);
            progress(done, stretch.positions.end.0);
            write(output, part)
        };
        Local::for_whole(graph.clone(), threads, &stretch)
            .run(&stretch, tables, read, write)
            .map(drop)
            .into_diagnostic()
    }
}
