//! `retune unsubscribe`

use miette::{IntoDiagnostic, Result};

use crate::cluster::ClusterArgs;

#[derive(clap::Args)]
pub struct Unsubscribe {
    subscription: String,
}

impl Unsubscribe {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        cluster.with_client(async |client| client.unsubscribe(&self.subscription).await.into_diagnostic())
    }
}
