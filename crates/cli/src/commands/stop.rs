//! `retune stop`

use miette::{IntoDiagnostic, Result};

use crate::cluster::ClusterArgs;

#[derive(clap::Args)]
pub struct Stop {
    /// Stop even if there is finished output that has not been read, which is then lost
    #[arg(long)]
    discard_unread: bool,
}

impl Stop {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        cluster.with_client(async |client| match self.discard_unread {
            true => client.stop_discarding_unread().await.into_diagnostic(),
            false => client.stop().await.into_diagnostic(),
        })
    }
}
