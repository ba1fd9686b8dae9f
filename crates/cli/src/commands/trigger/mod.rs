//! `retune trigger`

mod dumper;
mod hold;
mod reporter;

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use miette::{IntoDiagnostic, Result};
use retune_client::{
    CandidateFinder, CandidateOptions, Client, Consumer, ConsumerOptions, CrowdedWindow,
    DEFAULT_SUBSCRIPTION, DEFAULT_THRESHOLD, Error, Failure, Findings, Touch,
};
use retune_graph::Position;
use tokio::time::timeout;

use crate::cluster::ClusterArgs;
use crate::log::note;
use dumper::Dumper;
use hold::Hold;
use reporter::Reporter;

/// After so long without events, the trigger looks whether it is what they wait for.
const STALL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Trigger {
    /// The output of a `bursts` stage
    #[arg(default_value = "scores")]
    output: String,
    /// The least signal-to-noise ratio of a candidate
    #[arg(long, value_name = "SIGMAS", default_value_t = DEFAULT_THRESHOLD)]
    threshold: f64,
    /// Save the voltages of each candidate's sweep in this folder
    // Keeps what a burst can be localised from. Off because one dump of the whole array is up to 70 GB. Turn it on
    // where there is room for that. See journal/burst-search.md.
    #[arg(long, value_name = "DIR")]
    dump: Option<PathBuf>,
    /// How many slices of the antennas are dumped side by side, each to a file of its own
    #[arg(long, value_name = "N", default_value = "8", requires = "dump")]
    slices: NonZeroUsize,
    /// Created if it is new. Readers of the same output that run side by side need one each
    #[arg(long, value_name = "NAME", default_value = DEFAULT_SUBSCRIPTION)]
    subscription: String,
}

impl Trigger {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        cluster.with_run(async |client| {
            let options = CandidateOptions { threshold: self.threshold };
            let finder = CandidateFinder::new(&client, &self.output, options).await;
            let (finder, mut dumper) = (finder.into_diagnostic()?, None);
            if let Some(folder) = &self.dump {
                dumper = Some(Dumper::new(&client, folder, finder.inputs(), self.slices).await?);
            }
            warn_of_short_keep(&client, finder.lookback_seconds());
            let options =
                ConsumerOptions { subscription: self.subscription.clone(), ..ConsumerOptions::default() };
            let hold = Hold::new(&client, finder.events()).await.into_diagnostic()?;
            let consumer = client.consumer(&self.output, options).await.into_diagnostic()?;
            search(consumer, finder, Reporter::new(dumper), hold).await
        })
    }
}

async fn search(
    mut consumer: Consumer,
    mut finder: CandidateFinder,
    mut reporter: Reporter,
    mut hold: Hold,
) -> Result<()> {
    let end = loop {
        let (found, is_stalled) = match timeout(STALL, consumer.next()).await {
            Ok(Ok(Some(events))) => {
                consumer.take_void().inspect(|void| note!("warning: in the events, {}", void.describe()));
                if events.touch == Some(Touch::Withheld) {
                    let tokens = events.first..events.first + events.count;
                    note!(
                        "warning: input was lost, so bursts in tokens {tokens:?} of the events go unreported"
                    );
                }
                (finder.push(&events), false)
            }
            Ok(Ok(None)) => break Ok(()),
            Ok(Err(
                end @ Error::Failed(
                    Failure::GuestEnded(_) | Failure::Halted(_) | Failure::Stopped | Failure::NoRun,
                ),
            )) => break Err(end),
            // The events go on, so what is only half seen is left to the next trigger.
            Ok(Err(error)) => return Err(error).into_diagnostic(),
            Err(_) => (Findings::default(), true),
        };
        for CrowdedWindow { spectra, beams, snr } in found.crowded {
            note!(
                "warning: in spectra {spectra:?}, the search used up its rounds in {beams} of the beams, and may have missed bursts \
                 with an snr of up to {snr:.0}; mask the interference, or give `bursts` more `rounds`"
            );
        }
        let has_found = !found.candidates.is_empty();
        for candidate in found.candidates {
            reporter.report(candidate).await?;
        }
        if reporter.is_retry_due() {
            reporter.retry(hold.oldest_stored()).await?;
        }
        let needed = reporter.first_needed().min(finder.first_needed());
        let held = hold.first_affordable(needed, consumer.position(), is_stalled);
        let done = hold.outputs_before(held, consumer.position());
        // Full disks may let go of the only token that tells of a pending candidate, or of the samples for its dump.
        if done == consumer.position() || reporter.dumps() {
            for candidate in finder.take_pending(held) {
                reporter.report(candidate).await?;
            }
        }
        consumer.confirm(done);
        // So that a restart repeats few of them. To wait for it would stop the search while no controller leads.
        if has_found {
            consumer.start_commit();
        }
    };
    reporter.retry(hold.oldest_stored()).await?;
    for candidate in finder.take_pending(Position(u64::MAX)) {
        reporter.report(candidate).await?;
    }
    // The run outlasts a guest, so events left unconfirmed would hold its input until the disks are full.
    if !matches!(end, Ok(()) | Err(Error::Failed(Failure::GuestEnded(_)))) {
        return end.into_diagnostic();
    }
    consumer.confirm(hold.outputs_before(reporter.first_needed(), consumer.position()));
    end.and(consumer.commit().await).into_diagnostic()?;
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
