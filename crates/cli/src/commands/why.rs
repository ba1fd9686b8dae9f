//! `retune why`

use miette::{IntoDiagnostic, Result};

use crate::cluster::ClusterArgs;
use crate::text::print;

#[derive(clap::Args)]
pub struct Why {}

impl Why {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        cluster.with_client(async |client| {
            let decisions = client.why().await.into_diagnostic()?;
            let lines = decisions.into_iter().map(|decision| {
                let epoch = decision.epoch.map_or(String::new(), |epoch| format!("epoch {epoch}: "));
                format!("{:>7.1} s ago  {epoch}{}\n", decision.seconds_ago, decision.reason)
            });
            print(&lines.collect::<String>())
        })
    }
}
