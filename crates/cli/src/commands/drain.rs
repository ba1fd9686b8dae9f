//! `retune drain`

use miette::{IntoDiagnostic, Result};
use retune_client::NodeSelection;

use crate::cluster::ClusterArgs;
use crate::log::say;
use crate::progress::waiting;

#[derive(clap::Args)]
pub struct Drain {
    #[arg(value_name = "NODE", required_unless_present = "hosts")]
    nodes: Vec<String>,
    /// All the nodes that have this host; may be repeated
    #[arg(long = "host", value_name = "HOST")]
    hosts: Vec<String>,
    /// Put the nodes back in service
    #[arg(long)]
    undo: bool,
}

impl Drain {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        let names = [&self.nodes[..], &self.hosts].concat().join(", ");
        let selection = NodeSelection { nodes: self.nodes, hosts: self.hosts };
        cluster.with_client(async |client| {
            if self.undo {
                return client.undrain(selection).await.into_diagnostic();
            }
            waiting(&client, client.drain(selection)).await.into_diagnostic()?;
            say!("{names} can now be turned off");
            Ok(())
        })
    }
}
