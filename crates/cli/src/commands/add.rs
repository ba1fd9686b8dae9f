//! `retune add`

use miette::{IntoDiagnostic, Result, bail};
use retune_client::{AddOptions, DEFAULT_SUBSCRIPTION};
use retune_graph::Position;

use crate::cluster::ClusterArgs;
use crate::log::{note, say};
use crate::program::{ProgramArgs, assignment};
use crate::progress::waiting;

#[derive(clap::Args)]
pub struct Add {
    #[command(flatten)]
    program: ProgramArgs,
    /// Its outputs and tables are then called NAME.theirs [default: the name of its file]
    #[arg(long)]
    name: Option<String>,
    /// What an input reads in the running program: an output, a stage or an input [default: the one of the same name]
    #[arg(long = "input", value_name = "INPUT=STREAM", value_parser = assignment)]
    inputs: Vec<(String, String)>,
    /// The position from which it reads [default: the earliest possible]
    #[arg(long, value_name = "SAMPLE")]
    at: Option<u64>,
    /// Hold its outputs for this subscription, or with NAME=OUTPUT only that one; may be repeated
    #[arg(long = "subscription", value_name = "NAME", default_value = DEFAULT_SUBSCRIPTION)]
    subscriptions: Vec<String>,
    /// Never make the host wait for it: its readers may miss outputs, and if it has state it is evicted when it falls behind
    // As for `read --best-effort`: the guest's readers can then never fill the disks and stop the array.
    // Nothing was measured. Off because they lose output when they fall behind. Turn it on for a guest that
    // matters less than its host. See journal/best-effort.md.
    #[arg(long)]
    best_effort: bool,
    /// Add it even if the nodes are not expected to carry the load then
    // Gets past a forecast that is too gloomy. That gain was not measured. Off because a guest that is too
    // heavy holds up its host: one took the nodes from 2.11 to 4.02 core-seconds a GB
    // (journal/amending-a-program.md). Turn it on if you know that the nodes have the time, or a backlog is
    // acceptable. journal/switch.md has the rule that it waives.
    #[arg(long)]
    force: bool,
}

impl Add {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        let loaded = self.program.load()?;
        let stem = self.program.program.file_stem().unwrap_or_default().to_string_lossy();
        let name = self.name.unwrap_or(stem.into());
        let options = AddOptions {
            name: name.clone(),
            inputs: self.inputs.into_iter().collect(),
            at: self.at.map(Position),
            subscriptions: self.subscriptions,
            best_effort: self.best_effort,
            force: self.force,
        };
        let added = cluster.with_client(async |client| {
            match waiting(&client, client.add(&loaded, options)).await {
                Err(retune_client::Error::Program(diagnostic)) => bail!(*diagnostic),
                result => result.into_diagnostic(),
            }
        })?;
        say!("{name} starts at position {}", added.from.0);
        for (input, (stream, first)) in &added.inputs {
            say!("input {input} reads {stream} from token {first}");
        }
        added.outputs.iter().for_each(|output| say!("output {output}"));
        if let Some((own, read)) = added.frequencies {
            note!(
                "note: its outputs are labelled with its own frequency, {own} Hz, though what it reads has {read} Hz"
            );
        }
        Ok(())
    }
}
