//! `retune stop`

use miette::{IntoDiagnostic, Result};
use retune_client::view::RunId;

use crate::cluster::ClusterArgs;

#[derive(clap::Args)]
pub struct Stop {
    /// Stop even if there is finished output that has not been read, which is then lost
    // Stops a run whose output nobody will read. There is nothing to measure. Off because that output, and
    // the acknowledged input behind it, are lost for good. Turn it on when a run is halted or its output is
    // not wanted. See journal/requests.md and journal/bugs/B4-plain-stop-and-remove.md.
    #[arg(long)]
    discard_unread: bool,
    /// Stop only this run, and refuse if another is running
    #[arg(long, value_name = "ID")]
    run: Option<RunId>,
}

impl Stop {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        cluster.with_client(async |client| {
            let client = self.run.map(|run| client.for_run(run)).unwrap_or(client);
            match self.discard_unread {
                true => client.stop_discarding_unread().await.into_diagnostic(),
                false => client.stop().await.into_diagnostic(),
            }
        })
    }
}
