//! `retune fill`

use miette::{IntoDiagnostic, Result, bail};
use retune_client::{check_fill, find_input};
use retune_formats::FlagGrid;
use retune_graph::{Graph, Rectangle, Shape};

use crate::cluster::ClusterArgs;
use crate::files::FLAGS;
use crate::slice::SliceArgs;

#[derive(clap::Args)]
pub struct Fill {
    /// For a gateway, name both its samples and its flags
    #[arg(required = true, value_name = "INPUT")]
    inputs: Vec<String>,
    #[command(flatten)]
    slice: SliceArgs,
}

impl Fill {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        cluster.with_client(async |client| {
            let (run, graph) = client.run().await.into_diagnostic()?;
            let view = client.view();
            let find = |name: &String| find_input(&graph, name).into_diagnostic();
            let inputs = self.inputs.iter().map(find).collect::<Result<Vec<_>>>()?;
            let mut ranges = Vec::new();
            for (name, &(input, shape)) in self.inputs.iter().zip(&inputs) {
                // The slice is given in terms of the samples, and one flag may stand for several of their channels.
                let grids = inputs.iter().filter_map(|it| FlagGrid::of(&graph, it.0, input));
                let range = match grids.max_by_key(|it| it.token().elements()) {
                    Some(grid) => self.flags_of_slice(name, &grid)?,
                    None => self.slice.rectangle(shape)?,
                };
                let sources = view.sources.iter().filter(|it| it.input == input).map(|it| &it.range);
                check_whole_sources(name, shape, &range, sources)?;
                ranges.push(range);
            }
            for ((name, &(input, _)), range) in self.inputs.iter().zip(&inputs).zip(&ranges) {
                let named =
                    inputs.iter().map(|it| it.0).find(|&it| FlagGrid::of(&graph, input, it).is_some());
                let flags = named.or_else(|| default_flags(&graph));
                check_fill(&client.for_run(run), name, range, flags).await.into_diagnostic()?;
            }
            for (input, range) in self.inputs.iter().zip(ranges) {
                client.for_run(run).declare_absent(input, Some(range)).await.into_diagnostic()?;
            }
            Ok(())
        })
    }

    fn flags_of_slice(&self, name: &str, grid: &FlagGrid) -> Result<Rectangle> {
        let slice = self.slice.rectangle(grid.token())?.slice(grid.token());
        if grid.sliced(&slice).is_none() {
            bail!(
                help = format!("leave out `{name}`"),
                "this slice shares its flags in `{name}` with another"
            );
        }
        Ok(Rectangle::of(grid.flags(), &grid.covering(&slice)))
    }
}

/// The input that takes flags unless another is named, if it can stand for only one input.
fn default_flags(graph: &Graph) -> Option<usize> {
    let flags = graph.input(FLAGS)?;
    let samples = (0..graph.inputs.len()).filter(|&it| FlagGrid::of(graph, it, flags).is_some());
    (samples.count() == 1).then_some(flags)
}

/// The controller checks this too, but for one input at a time, when the earlier ones are being filled already.
fn check_whole_sources<'a>(
    name: &str,
    shape: &Shape,
    range: &Rectangle,
    sources: impl Iterator<Item = &'a Rectangle>,
) -> Result<()> {
    let met = Vec::from_iter(sources.filter(|it| it.overlaps(range)));
    let cut = met.iter().find(|it| !range.region(shape).contains(&it.region(shape)));
    let is_covered = met.iter().map(|it| it.elements(shape)).sum::<usize>() == range.elements(shape);
    if let Some(theirs) = cut.or(met.first().filter(|_| !is_covered)) {
        bail!(
            "`{name}` already has a source for {theirs}; a fill must take whole sources, or a part that has none"
        );
    }
    Ok(())
}
