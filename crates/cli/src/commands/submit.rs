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
    // With no controller, output then goes on for as long as the disks hold the input, and not only for the
    // lead. No gain in speed was measured. Off because the run then refuses every `set`. Turn it on if no
    // table will ever change. journal/live-tables.md covers the lead, but no entry covers this switch: see
    // docs/live-tables.md.
    #[arg(long)]
    fixed_tables: bool,
    /// How soon a new table can take effect, and so how long output goes on with no controller [default: 10]
    #[arg(long, value_name = "SECONDS", value_parser = seconds, conflicts_with = "fixed_tables")]
    lead: Option<Duration>,
    /// Hold every output for this subscription, or with NAME=OUTPUT only that one; may be repeated
    #[arg(long = "subscription", value_name = "NAME", default_value = DEFAULT_SUBSCRIPTION)]
    subscriptions: Vec<String>,
    /// Keep input for this long after it is needed, as far as the disks allow
    // Lets `dump` fetch input whose output is done. That gain was not measured. Off because it takes up to
    // half of the disk space for input. Turn it on if a trigger may ask for raw samples after the event.
    // journal/live-tables.md records a flaw that it had, but no entry covers the choice: see "Dumps" in
    // docs/formats.md.
    #[arg(long, value_name = "SECONDS", value_parser = seconds, default_value = "0")]
    keep: Duration,
    /// Record flagged zeros for a source that stays away for this long [default: as the program says, or never]
    // Output goes on past a dead source, which would otherwise stop the whole array. That was tested, but not
    // measured at the array's full rate. Off because the zeros are for ever: a source that returns cannot
    // replace them. Turn it on for live sources, where prompt output matters more than every sample. See
    // journal/absent-sources.md.
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    fill_after: Option<Duration>,
    /// Give up input that has lost both its copies after this long [default: wait for `retune give-up`]
    // Output goes on after two nodes are lost together, with no person. Off because the input is then gone for ever,
    // even if a node comes back with it. Turn it on for live sources, with a time that outlasts a reboot if the disks
    // hold that much. See journal/lost-input.md.
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    give_up_after: Option<Duration>,
    /// Start with the tuner paused
    // Keeps the first plan, which makes runs comparable. No gain in speed was measured. Off because, under
    // changing conditions, the tuner delivered 1.3 to 3.6 times what the best frozen plan did in the worst
    // phase, though 0.74 to 1.45 times in the mean (docs/tuner.md). Turn it on to measure one plan, or to
    // choose plans by hand. See journal/tuner-phases.md.
    #[arg(long)]
    no_tune: bool,
    /// How input finds its holders: queue, or as a yardstick ring (without a dealer)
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
            dealing: self.dealing,
            tune: !self.no_tune,
            first_plan: self.plan.switch(&loaded.graph)?,
            subscriptions: self.subscriptions,
            keep: self.keep,
            fill_after: self.fill_after,
            give_up_after: self.give_up_after,
        };
        cluster.with_client(async |client| match waiting(&client, client.submit(&loaded, options)).await {
            Err(retune_client::Error::Program(diagnostic)) => bail!(*diagnostic),
            result => result.map(|run| say!("run {run} has started")).into_diagnostic(),
        })
    }
}
