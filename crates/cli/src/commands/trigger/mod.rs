//! `retune trigger`

mod checkpoint;
mod dumper;
mod hold;
mod reporter;

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use miette::{IntoDiagnostic, Result};
use retune_client::{
    CandidateFinder, CandidateOptions, Client, Consumer, ConsumerOptions, DEFAULT_SUBSCRIPTION,
    DEFAULT_THRESHOLD, Error, Failure,
};
use tokio::time::timeout;

use crate::cluster::ClusterArgs;
use crate::log::note;
use checkpoint::{Checkpoint, CheckpointFile};
use dumper::Dumper;
use hold::Hold;
use reporter::Reporter;

/// After so long without scores, the trigger looks whether it is what they wait for.
const STALL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Trigger {
    /// The output of a `boxcar` stage
    #[arg(default_value = "scores")]
    output: String,
    /// The least signal-to-noise ratio of a candidate
    #[arg(long, value_name = "SIGMAS", default_value_t = DEFAULT_THRESHOLD)]
    threshold: f64,
    /// The rms of one whitened channel [default: what the program's integration implies]
    #[arg(long, value_name = "RMS")]
    noise: Option<f64>,
    /// Accept a `boxcar` whose block is over 32 spectra, although a burst can then hide another
    #[arg(long)]
    long_blocks: bool,
    /// Save the voltages of each candidate's sweep in this folder
    // Keeps what a burst can be localised from. Off because one dump of the whole array is up to 70 GB. Turn it on
    // where there is room for that. See journal/burst-search.md.
    #[arg(long, value_name = "DIR")]
    dump: Option<PathBuf>,
    /// How many slices of the antennas are dumped side by side, each to a file of its own
    #[arg(long, value_name = "N", default_value = "8", requires = "dump")]
    slices: NonZeroUsize,
    /// Where it saves what a restart needs, if full disks make it let scores go
    /// [default: ~/.local/state/retune, or failing that the current folder]
    #[arg(long, value_name = "DIR")]
    checkpoints: Option<PathBuf>,
    /// Created if it is new. Readers of the same output that run side by side need one each
    #[arg(long, value_name = "NAME", default_value = DEFAULT_SUBSCRIPTION)]
    subscription: String,
}

impl Trigger {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        if let Some(folder) = &self.checkpoints {
            checkpoint::expect_writable(folder)?;
        }
        cluster.with_run(async |client| {
            let Trigger { threshold, noise, long_blocks, .. } = self;
            let options = CandidateOptions { threshold, noise, long_blocks };
            let finder = CandidateFinder::new(&client, &self.output, options).await;
            let (finder, mut dumper) = (finder.into_diagnostic()?, None);
            if let Some(folder) = &self.dump {
                dumper = Some(Dumper::new(&client, folder, finder.inputs(), self.slices).await?);
            }
            warn_of_short_keep(&client, finder.lookback_seconds());
            let options =
                ConsumerOptions { subscription: self.subscription.clone(), ..ConsumerOptions::default() };
            let hold = Hold::new(&client, finder.scores()).await.into_diagnostic()?;
            let consumer = client.consumer(&self.output, options).await.into_diagnostic()?;
            let file =
                CheckpointFile::new(self.checkpoints, consumer.run(), &self.output, &self.subscription);
            search(consumer, finder, Reporter::new(dumper), hold, file).await
        })
    }
}

async fn search(
    mut consumer: Consumer,
    mut finder: CandidateFinder,
    mut reporter: Reporter,
    mut hold: Hold,
    mut file: CheckpointFile,
) -> Result<()> {
    if let Some(checkpoint) = file.load()? {
        if checkpoint.is_rationed {
            hold.ration();
        }
        reporter.backlog.lost_dumps = checkpoint.backlog.lost_dumps;
        // A trigger that confirmed more than it stands for was done with the rest.
        if file.end() >= consumer.position() {
            finder.restore(checkpoint.finder);
            reporter.backlog = checkpoint.backlog;
        }
    }
    let end = loop {
        let (found, is_stalled) = match timeout(STALL, consumer.next()).await {
            Ok(Ok(Some(scores))) => (finder.push(&scores).await.into_diagnostic()?, false),
            Ok(Ok(None)) => break Ok(()),
            Ok(Err(
                end @ Error::Failed(
                    Failure::GuestEnded(_) | Failure::Halted(_) | Failure::Stopped | Failure::NoRun,
                ),
            )) => break Err(end),
            // The scores go on, so what is only half seen is left to the next trigger.
            Ok(Err(error)) => return Err(error).into_diagnostic(),
            Err(_) => (vec![], true),
        };
        let (has_found, lost_before) = (!found.is_empty(), reporter.backlog.lost_dumps);
        for candidate in found {
            reporter.report(candidate).await?;
        }
        if reporter.is_retry_due() {
            reporter.retry(hold.oldest_stored()).await?;
        }
        let needed = reporter.first_needed().min(finder.first_needed());
        let held = hold.first_affordable(needed, consumer.position(), is_stalled);
        if held > needed {
            reporter.report_early(&finder, held).await?;
        }
        let [unneeded, unheld] = [needed, held].map(|it| hold.outputs_before(it, consumer.position()));
        let has_lost = reporter.backlog.lost_dumps > lost_before;
        if has_lost || unheld.min(finder.next_output()) > unneeded.max(file.end()) {
            let (backlog, is_rationed) = (reporter.backlog.clone(), hold.is_rationed());
            file.save(&Checkpoint { finder: finder.state(), backlog, is_rationed });
        }
        // Even if none could be saved: to stop the stream would lose all later bursts, and not just risk one.
        consumer.confirm(unheld);
        // So that a restart repeats few of them. To wait for it would stop the search while no controller leads.
        if has_found {
            consumer.start_commit();
        }
    };
    reporter.retry(hold.oldest_stored()).await?;
    for candidate in finder.pending() {
        reporter.report(candidate).await?;
    }
    // The run outlasts a guest, so scores left unconfirmed would hold its input until the disks are full.
    if !matches!(end, Ok(()) | Err(Error::Failed(Failure::GuestEnded(_)))) {
        return end.into_diagnostic();
    }
    consumer.confirm(hold.outputs_before(reporter.first_needed(), consumer.position()));
    let committed = consumer.commit().await;
    if committed.is_ok() && !reporter.has_unsaved() {
        file.remove();
    }
    end.and(committed).into_diagnostic()?;
    reporter.expect_all_saved()
}

fn warn_of_short_keep(client: &Client, needed: Option<f64>) {
    let kept = client.view().run.as_ref().as_ref().map_or(0.0, |run| run.keep.as_secs_f64());
    if let Some(needed) = needed.filter(|&needed| needed > kept) {
        note!(
            "warning: input is kept for {kept} s, so a burst's voltages may be gone before they are dumped; submit with --keep {}",
            needed.ceil()
        );
    }
}
