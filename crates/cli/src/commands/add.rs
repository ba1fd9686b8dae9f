//! `retune add` and `retune replace`

use miette::{IntoDiagnostic, Result, bail};
use retune_client::{AddOptions, DEFAULT_SUBSCRIPTION};

use crate::cluster::ClusterArgs;
use crate::log::{note, say};
use crate::moment::{Moment, resolve};
use crate::program::{ProgramArgs, assignment};
use crate::progress::waiting;

#[derive(clap::Args)]
pub struct Add {
    #[command(flatten)]
    guest: GuestArgs,
    /// What an input reads in the running program: an output, a stage or an input [default: the one of the same name]
    #[arg(long = "input", value_name = "INPUT=STREAM", value_parser = assignment)]
    inputs: Vec<(String, String)>,
    /// Never make the host wait for it: its readers may miss outputs, and if it has state it is evicted when it falls behind
    // As for `read --best-effort`: the guest's readers can then never fill the disks and stop the array.
    // Nothing was measured. Off because they lose output when they fall behind. Turn it on for a guest that
    // matters less than its host. See journal/best-effort.md.
    #[arg(long)]
    best_effort: bool,
    /// The failed guest or output whose kept input it takes; it then starts there [default: those for which input is kept at its start]
    #[arg(long, value_name = "GUEST", conflicts_with = "best_effort")]
    mends: Option<String>,
}

#[derive(clap::Args)]
pub struct Replace {
    #[command(flatten)]
    guest: GuestArgs,
    /// Which input of the run an input reads [default: the one of the same name]
    #[arg(long = "input", value_name = "INPUT=INPUT", value_parser = assignment)]
    inputs: Vec<(String, String)>,
}

#[derive(clap::Args)]
struct GuestArgs {
    #[command(flatten)]
    program: ProgramArgs,
    /// Its outputs and tables are then called NAME.theirs [default: the name of its file]
    #[arg(long)]
    name: Option<String>,
    /// The sample, or the time in UTC, from which it reads [default: the earliest possible]
    #[arg(long, value_name = "WHEN")]
    at: Option<Moment>,
    /// Hold its outputs for this subscription, or with NAME=OUTPUT only that one; may be repeated
    #[arg(long = "subscription", value_name = "NAME", default_value = DEFAULT_SUBSCRIPTION)]
    subscriptions: Vec<String>,
    /// Give this table the versions of the running one of the same name, or of THEIRS; may be repeated [default, if it takes over: each that was set live]
    #[arg(long, value_name = "TABLE[=THEIRS]")]
    carry: Vec<String>,
    /// Do not carry over this running table, although it was set live; may be repeated
    #[arg(long, value_name = "TABLE")]
    drop: Vec<String>,
    /// Start it even if the nodes are not expected to carry the load then
    // Gets past a forecast that is too gloomy. That gain was not measured. Off because a guest that is too
    // heavy holds up its host: one took the nodes from 2.11 to 4.02 core-seconds a GB
    // (journal/amending-a-program.md). Turn it on if you know that the nodes have the time, or a backlog is
    // acceptable. journal/switch.md has the rule that it waives.
    #[arg(long)]
    force: bool,
}

/// How a program joins the running one.
#[derive(PartialEq)]
enum Role {
    Guest { mends: Option<String> },
    BestEffortGuest,
    Replacement,
}

impl Add {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        self.guest.join(
            cluster,
            self.inputs,
            if self.best_effort { Role::BestEffortGuest } else { Role::Guest { mends: self.mends } },
        )
    }
}

impl Replace {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        self.guest.join(cluster, self.inputs, Role::Replacement)
    }
}

impl GuestArgs {
    fn join(self, cluster: &ClusterArgs, inputs: Vec<(String, String)>, role: Role) -> Result<()> {
        let loaded = self.program.load()?;
        let stem = self.program.program.file_stem().unwrap_or_default().to_string_lossy();
        let name = self.name.unwrap_or(stem.into());
        let carry = self.carry.iter().map(|it| it.split_once('=').unwrap_or((it, it)));
        let options = |at| AddOptions {
            name: name.clone(),
            inputs: inputs.into_iter().collect(),
            at,
            subscriptions: self.subscriptions,
            best_effort: role == Role::BestEffortGuest,
            force: self.force,
            carry: carry.map(|(mine, theirs)| (mine.into(), theirs.into())).collect(),
            drop: self.drop,
            mends: if let Role::Guest { mends } = &role { mends.clone() } else { None },
        };
        let added = cluster.with_client(async |client| {
            let (client, at) = resolve(client, self.at).await?;
            let options = options(at);
            let result = match role {
                Role::Replacement => waiting(&client, client.replace(&loaded, options)).await,
                Role::Guest { .. } | Role::BestEffortGuest => {
                    waiting(&client, client.add(&loaded, options)).await
                }
            };
            match result {
                Err(retune_client::Error::Program(diagnostic)) => bail!(*diagnostic),
                result => result.into_diagnostic(),
            }
        })?;
        say!("{name} starts at position {}", added.from.0);
        for (input, (stream, first)) in &added.inputs {
            say!("input {input} reads {stream} from token {first}");
        }
        added.outputs.iter().for_each(|output| say!("output {output}"));
        added.carried.iter().for_each(|(table, from)| say!("table {table} carries on from {from}"));
        added.ended.iter().for_each(|(output, at)| say!("{output} ends at position {}", at.0));
        if let Some((own, read)) = added.frequencies {
            note!(
                "note: its outputs are labelled with its own frequency, {own} Hz, though what it reads has {read} Hz"
            );
        }
        Ok(())
    }
}
