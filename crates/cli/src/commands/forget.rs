//! `retune forget`

use miette::{IntoDiagnostic, Result};

use crate::cluster::ClusterArgs;

#[derive(clap::Args)]
pub struct Forget {
    node: String,
}

impl Forget {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        cluster.with_client(async |client| client.forget(&self.node).await.into_diagnostic())
    }
}
