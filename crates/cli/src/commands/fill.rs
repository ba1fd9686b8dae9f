//! `retune fill`

use miette::{IntoDiagnostic, Result};
use retune_client::find_input;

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
            let range = |input| self.slice.rectangle(find_input(&graph, input).into_diagnostic()?.1);
            let ranges = self.inputs.iter().map(|input| range(input)).collect::<Result<Vec<_>>>()?;
            for (input, range) in self.inputs.iter().zip(ranges) {
                client.for_run(run).declare_absent(input, Some(range)).await.into_diagnostic()?;
            }
            Ok(())
        })
    }
}
