//! `retune set`

use miette::{IntoDiagnostic, Result, bail};
use retune_formats::npy;
use retune_graph::suggest;

use crate::cluster::ClusterArgs;
use crate::log::say;
use crate::moment::{Moment, resolve};
use crate::program::assignment;
use crate::progress::waiting;

#[derive(clap::Args)]
pub struct Set {
    /// The table, and the file with its new contents
    #[arg(value_name = "TABLE=FILE.npy", value_parser = assignment)]
    table: (String, String),
    /// The sample, or the time in UTC, from which it takes effect [default: the earliest possible]
    #[arg(long, value_name = "WHEN")]
    at: Option<Moment>,
}

impl Set {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        let (name, path) = self.table;
        cluster.with_run(async |client| {
            let (client, at) = resolve(client, self.at).await?;
            let graph = client.graph().await.into_diagnostic()?;
            let Some(table) = graph.table(&name) else {
                let help = suggest(&name, graph.tables.iter().map(|table| table.name.as_str()));
                bail!(help = help, "the program has no table `{name}`");
            };
            let bytes = match npy::read_table(&path, &graph[table].shape) {
                Ok(bytes) => bytes,
                Err(problem) => return Err(client.refuse(problem).await).into_diagnostic(),
            };
            let origin = std::path::absolute(&path).into_diagnostic()?.display().to_string();
            let set = client.set_table(&name, bytes, &origin, at);
            let from = waiting(&client, set).await.into_diagnostic()?;
            say!("{name} changes at position {}", from.0);
            Ok(())
        })
    }
}
