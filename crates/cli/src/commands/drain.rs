//! `retune drain`

use miette::{IntoDiagnostic, Result};

use crate::cluster::ClusterArgs;
use crate::log::say;
use crate::progress::waiting;

#[derive(clap::Args)]
pub struct Drain {
    node: String,
    /// Put the node back in service
    #[arg(long)]
    undo: bool,
}

impl Drain {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        cluster.with_client(async |client| {
            if self.undo {
                return client.undrain(&self.node).await.into_diagnostic();
            }
            waiting(&client, client.drain(&self.node)).await.into_diagnostic()?;
            say!("{} can now be turned off", self.node);
            Ok(())
        })
    }
}
