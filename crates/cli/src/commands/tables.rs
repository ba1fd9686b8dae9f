//! `retune tables`

use miette::{IntoDiagnostic, Result};

use crate::cluster::ClusterArgs;
use crate::text::{columns, print};

#[derive(clap::Args)]
pub struct Tables {}

impl Tables {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        cluster.with_client(async |client| {
            let graph = client.graph().await.into_diagnostic()?;
            let view = client.view();
            let rows = view.tables.iter().map(|entry| {
                [
                    graph.tables[entry.table].name.clone(),
                    entry.from.map_or("staged".into(), |from| from.0.to_string()),
                    entry.hash[..8].iter().map(|byte| format!("{byte:02x}")).collect(),
                    entry.origin.clone(),
                ]
            });
            print(&columns(["TABLE", "FROM", "BLAKE3", "ORIGIN"], rows))
        })
    }
}
