//! `retune remove`

use miette::{IntoDiagnostic, Result};
use retune_client::RemoveOptions;

use crate::cluster::ClusterArgs;
use crate::log::say;
use crate::moment::{Moment, resolve};

#[derive(clap::Args)]
pub struct Remove {
    /// An output, or a guest for all its outputs
    name: String,
    /// The sample, or the time in UTC, at which it ends [default: the earliest possible]
    #[arg(long, value_name = "WHEN")]
    at: Option<Moment>,
    /// Let it end in the past, so that output which has not been read is lost, and a stage that hangs is given up
    // Gives up a guest that hangs, which would hold up the whole run in the end. That gain was not measured.
    // Off because its unread output is lost for good. Turn it on for such a guest, or for output that is not
    // wanted. See journal/amending-a-program.md and journal/bugs/B4-plain-stop-and-remove.md.
    #[arg(long)]
    discard_unread: bool,
    /// The guest that takes over if this ends the main program; repeat it if the inputs need different ones [default: the ordinary guest that starts there, or else the only one]
    #[arg(long, value_name = "GUEST")]
    next: Vec<String>,
    /// Let the guest that takes over do without this table, although it was set live; may be repeated
    #[arg(long, value_name = "TABLE")]
    drop: Vec<String>,
}

impl Remove {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        let at = cluster.with_client(async |client| {
            let (client, at) = resolve(client, self.at).await?;
            let options =
                RemoveOptions { at, discard_unread: self.discard_unread, next: self.next, drop: self.drop };
            client.remove(&self.name, options).await.into_diagnostic()
        })?;
        say!("{} ends at position {}", self.name, at.0);
        Ok(())
    }
}
