//! `retune forget`

use miette::{IntoDiagnostic, Result};

use crate::cluster::ClusterArgs;

#[derive(clap::Args)]
pub struct Forget {
    node: String,
    /// Also give up any input that only this node has, so that restarted sources stop waiting for it.
    /// Once one goes on, the node stays out until the run ends
    #[arg(long)]
    accept_loss: bool,
}

impl Forget {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        cluster
            .with_client(async |client| client.forget(&self.node, self.accept_loss).await.into_diagnostic())
    }
}
