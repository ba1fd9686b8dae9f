//! `retune why`

use miette::{IntoDiagnostic, Result};
use retune_client::status::DecisionKind;

use crate::cluster::ClusterArgs;
use crate::text::print;

#[derive(clap::Args)]
pub struct Why {}

impl Why {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        cluster.with_client(async |client| {
            let decisions = client.why().await.into_diagnostic()?;
            let lines = decisions.into_iter().map(|decision| {
                let label = match (decision.epoch, decision.kind) {
                    (Some(epoch), _) => format!("epoch {epoch}: "),
                    (None, DecisionKind::Slow) => "slow: ".into(),
                    (None, DecisionKind::Stay) => "no switch: ".into(),
                    (None, _) => String::new(),
                };
                format!("{:>7.1} s ago  {label}{}\n", decision.seconds_ago, decision.reason)
            });
            print(&lines.collect::<String>())
        })
    }
}
