//! `retune tune`

use miette::{IntoDiagnostic, Result};

use crate::cluster::ClusterArgs;

#[derive(clap::Args)]
pub struct Tune {
    #[arg(value_parser = ["on", "off"])]
    state: String,
}

impl Tune {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        cluster.with_client(async |client| client.tune(self.state == "on").await.into_diagnostic())
    }
}
