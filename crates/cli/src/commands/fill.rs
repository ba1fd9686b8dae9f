//! `retune fill`

use miette::{IntoDiagnostic, Result, bail};
use retune_client::find_input;
use retune_formats::FlagGrid;
use retune_graph::Rectangle;

use crate::cluster::ClusterArgs;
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
            let find = |name: &String| find_input(&graph, name).into_diagnostic();
            let inputs = self.inputs.iter().map(find).collect::<Result<Vec<_>>>()?;
            let mut parts = Vec::new();
            for (name, &(input, shape)) in self.inputs.iter().zip(&inputs) {
                // The slice is given in terms of the samples, and one flag may stand for several of their channels.
                let grids = inputs.iter().filter_map(|it| FlagGrid::of(&graph, it.0, input));
                let range = match grids.max_by_key(|it| it.token().elements()) {
                    Some(grid) => self.flags_of_slice(name, &grid)?,
                    None => self.slice.rectangle(shape)?,
                };
                parts.push((name.as_str(), Some(range)));
            }
            client.for_run(run).declare_all_absent(&parts).await.into_diagnostic()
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
