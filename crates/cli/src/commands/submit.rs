//! `retune submit`

use std::time::Duration;

use miette::{IntoDiagnostic, Result, bail};
use retune_client::view::Dealing;
use retune_client::{DEFAULT_SUBSCRIPTION, SubmitOptions};

use super::switch::PlanArgs;
use crate::cluster::ClusterArgs;
use crate::log::say;
use crate::program::ProgramArgs;
use crate::progress::waiting;
use crate::units::seconds;

#[derive(clap::Args)]
pub struct Submit {
    #[command(flatten)]
    program: ProgramArgs,
    /// Promise never to `set` a table, so that output goes on even with no controller
    #[arg(long)]
    fixed_tables: bool,
    /// How soon a new table can take effect, and so how long output goes on with no controller [default: 10]
    #[arg(long, value_name = "SECONDS", value_parser = seconds, conflicts_with = "fixed_tables")]
    lead: Option<Duration>,
    /// Hold every output for this subscription, or with NAME=OUTPUT only that one; may be repeated
    #[arg(long = "subscription", value_name = "NAME", default_value = DEFAULT_SUBSCRIPTION)]
    subscriptions: Vec<String>,
    /// Keep input for this long after it is needed, as far as the disks allow
    #[arg(long, value_name = "SECONDS", value_parser = seconds, default_value = "0")]
    keep: Duration,
    /// Record flagged zeros for a source that stays away for this long [default: as the program says, or never]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    fill_after: Option<Duration>,
    /// Start with the tuner paused
    #[arg(long)]
    no_tune: bool,
    /// Never ask a second node for work that is late
    #[arg(long)]
    no_hedging: bool,
    /// How input finds its holders: queue, or as yardsticks push (without grants) or ring (without a dealer)
    #[arg(long, value_name = "HOW", default_value = "queue")]
    dealing: Dealing,
    #[command(flatten)]
    plan: PlanArgs,
}

impl Submit {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        let loaded = self.program.load()?;
        let usual = SubmitOptions::default();
        let options = SubmitOptions {
            fixed_tables: self.fixed_tables,
            lead: self.lead.unwrap_or(usual.lead),
            hedging: !self.no_hedging,
            dealing: self.dealing,
            tune: !self.no_tune,
            first_plan: self.plan.switch(&loaded.graph)?,
            subscriptions: self.subscriptions,
            keep: self.keep,
            fill_after: self.fill_after,
        };
        cluster.with_client(async |client| match waiting(&client, client.submit(&loaded, options)).await {
            Err(retune_client::Error::Program(diagnostic)) => bail!(*diagnostic),
            result => result.map(|run| say!("run {run} has started")).into_diagnostic(),
        })
    }
}
