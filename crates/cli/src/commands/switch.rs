//! `retune switch`

use std::path::{Path, PathBuf};

use miette::{IntoDiagnostic, Result, WrapErr};
use retune_client::Target;
use retune_compiler::{Layout, Plan};
use retune_graph::Graph;

use crate::cluster::ClusterArgs;
use crate::log::say;
use crate::progress::waiting;

#[derive(clap::Args)]
pub struct Switch {
    #[command(flatten)]
    plan: PlanArgs,
    /// Finish the old plan before the new one starts. This stalls output, and so makes a switch that would be refused for that
    // Makes a switch that would be refused as a stall, and is the yardstick for live ones. Off because it
    // stalls output: at 314da62, for 484 ms in the median and 726 at worst over 20 switches, against 192 and
    // 223 ms over 200 live ones. Turn it on when a switch or a drain is refused and a gap is acceptable. See
    // journal/switch-cushion.md.
    #[arg(long)]
    stop_the_world: bool,
    /// Switch even if the nodes cannot carry the load under the new plan
    // Gains nothing that can be measured. Off because a plan whose probation shows that it carries under 90% of the
    // load falls behind. Turn it on to try such a plan, or if a backlog is acceptable. It does not allow a stall.
    // See journal/guard.md.
    #[arg(long)]
    force: bool,
}

/// The words that choose a plan. With none, the controller chooses.
#[derive(clap::Args)]
pub struct PlanArgs {
    /// Give this node no work and no new input; may be repeated
    #[arg(long, value_name = "NODE")]
    without: Vec<String>,
    /// Use this layout: dealt, held-turn, corner-turn, fetched or unfused
    #[arg(long, conflicts_with = "plan")]
    layout: Option<Layout>,
    /// Use exactly this plan, as `retune plan --save` writes it
    #[arg(long, value_name = "FILE")]
    plan: Option<PathBuf>,
}

impl Switch {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        cluster.with_client(async |client| {
            let (run, graph) = client.run().await.into_diagnostic()?;
            let client = client.for_run(run);
            let switch = retune_client::Switch {
                stop_the_world: self.stop_the_world,
                force: self.force,
                ..self.plan.switch(&graph)?
            };
            let (epoch, cut) = waiting(&client, client.switch(switch)).await.into_diagnostic()?;
            say!("epoch {epoch} has taken over from position {}", cut.0);
            Ok(())
        })
    }
}

impl PlanArgs {
    pub fn switch(self, graph: &Graph) -> Result<retune_client::Switch> {
        let to = match (self.layout, self.plan) {
            (Some(layout), _) => Target::Layout(layout.to_string()),
            (None, Some(path)) => Target::Plan(read_plan(&path, graph)?),
            (None, None) => Target::Best,
        };
        Ok(retune_client::Switch { to, without: self.without, ..Default::default() })
    }
}

pub fn read_plan(path: &Path, graph: &Graph) -> Result<Plan> {
    let read = || Plan::parse(&std::fs::read_to_string(path).into_diagnostic()?, graph).into_diagnostic();
    read().wrap_err_with(|| format!("cannot use {}", path.display()))
}
