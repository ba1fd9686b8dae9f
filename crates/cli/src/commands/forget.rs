//! `retune forget`

use miette::{IntoDiagnostic, Result};

use crate::cluster::ClusterArgs;

#[derive(clap::Args)]
pub struct Forget {
    node: String,
    /// Also give up any input that only this node has, so that restarted sources stop waiting for it.
    /// Once one goes on, the node stays out until the run ends
    // Ends the wait of restarted sources for a dead node, which would last until it returned. That gain was
    // not measured. Off because tokens whose acknowledgement never reached the controller can then be written
    // again, with other bytes. Turn it on only when status asks for it and the node will not return. See
    // journal/forgotten-nodes.md.
    #[arg(long)]
    accept_loss: bool,
}

impl Forget {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        cluster
            .with_client(async |client| client.forget(&self.node, self.accept_loss).await.into_diagnostic())
    }
}
