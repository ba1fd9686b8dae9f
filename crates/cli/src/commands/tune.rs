//! `retune tune`

use std::path::{Path, PathBuf};

use miette::{IntoDiagnostic, Result};
use retune_client::{Client, Switch, Target};

use super::switch::read_plan;
use crate::cluster::ClusterArgs;
use crate::log::say;
use crate::progress::waiting;

#[derive(clap::Args)]
pub struct Tune {
    #[command(subcommand)]
    order: Order,
}

#[derive(clap::Subcommand)]
enum Order {
    /// Keep the present plan. Input is still dealt by speed, and nodes that fail are still routed round
    Pause,
    /// Pause, and switch to exactly this plan
    Pin {
        /// As `retune plan --save` writes it
        plan: PathBuf,
    },
    /// Let the tuner decide again
    Release,
}

impl Tune {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        cluster.with_client(async |client| match self.order {
            Order::Pause => client.tune(false).await.into_diagnostic(),
            Order::Pin { plan } => pin(&client, &plan).await,
            Order::Release => client.tune(true).await.into_diagnostic(),
        })
    }
}

async fn pin(client: &Client, path: &Path) -> Result<()> {
    let (run, graph) = client.run().await.into_diagnostic()?;
    let (client, plan) = (&client.for_run(run), read_plan(path, &graph)?);
    // A plan that is turned down leaves the tuner as it was, and one that is taken up holds it off meanwhile.
    let switch = client.switch(Switch { to: Target::Plan(plan), ..Switch::default() });
    let (epoch, _) = waiting(client, switch).await.into_diagnostic()?;
    client.tune(false).await.into_diagnostic()?;
    say!("epoch {epoch} is pinned until `retune tune release`");
    Ok(())
}
