//! `retune give-up`

use miette::{IntoDiagnostic, Result};

use crate::cluster::ClusterArgs;
use crate::log::say;

#[derive(clap::Args)]
pub struct GiveUp {}

impl GiveUp {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        cluster.with_client(async |client| {
            let losses = client.give_up().await.into_diagnostic()?;
            if losses.is_empty() {
                say!("no input is known to be lost; new sources wait no longer");
            }
            losses.iter().for_each(|loss| say!("{loss}"));
            Ok(())
        })
    }
}
