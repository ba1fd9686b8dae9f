//! `retune trigger`

use std::io::Write;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

use miette::{IntoDiagnostic, Result, WrapErr, ensure};
use retune_client::view::RunId;
use retune_client::{
    Candidate, CandidateFinder, Client, ClusterFile, Consumer, ConsumerOptions, DEFAULT_SUBSCRIPTION,
    DEFAULT_THRESHOLD, Delivery,
};
use retune_graph::{Axis, Elem};
use serde::Serialize;
use tokio::task::spawn_blocking;

use super::dump::Dump;
use crate::cluster::{ClusterArgs, runtime};
use crate::log::note;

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
    /// The rms of one whitened channel [default: what the program's integration implies, or else 6]
    #[arg(long, value_name = "RMS")]
    noise: Option<f64>,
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

#[derive(Serialize)]
struct Line {
    #[serde(flatten)]
    candidate: Candidate,
    files: Vec<String>,
}

impl Trigger {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        cluster.with_run(async |client| {
            let finder = CandidateFinder::new(&client, &self.output, self.threshold, self.noise).await;
            let (mut finder, mut dumper) = (finder.into_diagnostic()?, None);
            if let Some(folder) = &self.dump {
                dumper = Some(Dumper::new(&client, cluster.file()?, folder, self.slices).await?);
            }
            warn_of_short_keep(&client, finder.lookback_seconds());
            let options = ConsumerOptions { subscription: self.subscription, ..ConsumerOptions::default() };
            let mut consumer = client.consumer(&self.output, options).await.into_diagnostic()?;
            let mut failed_slices = 0;
            loop {
                // However the scores end, the candidates that were still open are printed.
                let delivery = next_scores(&client, &mut consumer, finder.first_needed()).await;
                let found =
                    if let Ok(Some(scores)) = &delivery { finder.push(scores) } else { finder.finish() };
                let has_found = !found.is_empty();
                for candidate in found {
                    failed_slices += report(candidate, dumper.as_ref()).await?;
                }
                let has_ended = delivery.into_diagnostic()?.is_none();
                consumer.confirm(finder.first_needed());
                // So that a restart does not print them again.
                if has_found || has_ended {
                    consumer.commit().await.into_diagnostic()?;
                }
                if has_ended {
                    ensure!(failed_slices == 0, "{failed_slices} of the dumps' files could not be saved");
                    return Ok(());
                }
            }
        })
    }
}

/// A candidate that is still open leaves scores unconfirmed until later ones come. If that has filled the disks, none
/// would ever come, so they are confirmed early.
async fn next_scores(
    client: &Client,
    consumer: &mut Consumer,
    confirmed: u64,
) -> retune_client::Result<Option<Delivery>> {
    while confirmed < consumer.position() {
        if let Ok(scores) = tokio::time::timeout(STALL, consumer.next()).await {
            return scores;
        }
        let marks = client.view().marks;
        if marks.ingested >= marks.limit {
            note!(
                "warning: the disks are full, so scores before {} are let go ahead of their candidate",
                consumer.position()
            );
            consumer.confirm(consumer.position());
            break;
        }
    }
    consumer.next().await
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

/// Dumps a candidate and prints it. Returns how many slices failed, since that must not stop the search.
async fn report(candidate: Candidate, dumper: Option<&Dumper>) -> Result<usize> {
    let (mut files, mut failed) = (vec![], 0);
    for slice in dumper.map(|dumper| dumper.start(&candidate)).unwrap_or_default() {
        match slice.await.expect("a dump panicked") {
            Ok(path) => files.push(path.display().to_string()),
            Err(error) => {
                note!("warning: cannot dump samples {:?}: {error:#}", candidate.samples);
                failed += 1;
            }
        }
    }
    let line = serde_json::to_string(&Line { candidate, files }).expect("plain data");
    // A closed pipe is an error here, or candidates that nobody saw would be confirmed.
    let printed =
        spawn_blocking(move || writeln!(std::io::stdout(), "{line}")).await.expect("printing panicked");
    printed.into_diagnostic().wrap_err("cannot print a candidate")?;
    Ok(failed)
}

/// Saves stretches of the first input. Each slice has a thread and a client, since one of those is far slower than a link.
struct Dumper {
    cluster: ClusterFile,
    run: RunId,
    folder: PathBuf,
    axis: Option<Axis>,
    slices: usize,
    /// DADA needs a start, a band and complex bytes. All else goes into NumPy files.
    extension: &'static str,
}

impl Dumper {
    async fn new(
        client: &Client,
        cluster: ClusterFile,
        folder: &Path,
        slices: NonZeroUsize,
    ) -> Result<Dumper> {
        // The first burst is too late to learn that the folder will not do.
        let probe = std::fs::create_dir_all(folder).and_then(|()| tempfile::tempfile_in(folder));
        probe.into_diagnostic().wrap_err_with(|| format!("cannot write to {}", folder.display()))?;
        let (run, graph) = client.run().await.into_diagnostic()?;
        let (shape, stated) = (&graph[graph.inputs[0].stream].shape, client.stated().into_diagnostic()?);
        let is_baseband = shape.elem == Elem::Ci8 && shape.axis("channel").is_none();
        let is_dated = stated.start.is_some_and(|start| stated.observation(start).is_ok());
        let extension = if is_baseband && is_dated { "dada" } else { "npy" };
        let axis = shape.axes.first().cloned();
        let slices = slices.get().min(axis.as_ref().map_or(1, |axis| axis.len));
        Ok(Dumper { cluster, run, folder: folder.into(), axis, slices, extension })
    }

    fn start(&self, candidate: &Candidate) -> Vec<tokio::task::JoinHandle<Result<PathBuf>>> {
        let (Candidate { sample, beam, trial, samples, .. }, &Dumper { run, extension, .. }) =
            (candidate, self);
        let start_slice = |index: usize| {
            let slice = self.axis.as_ref().map(|Axis { name, len }| {
                (name.clone(), len * index / self.slices..len * (index + 1) / self.slices)
            });
            let part =
                slice.as_ref().map(|(axis, range)| format!("-{axis}{:04}", range.start)).unwrap_or_default();
            let path = self.folder.join(format!("{run}-{sample}-beam{beam}-trial{trial}{part}.{extension}"));
            let (dump, cluster) =
                (Dump::of(samples.clone(), slice.into_iter().collect(), path.clone()), self.cluster.clone());
            spawn_blocking(move || {
                // A file gets its name only when it is whole, so this one is from before a restart.
                if !path.exists() {
                    runtime(async {
                        dump.fetch(&Client::new(&cluster).into_diagnostic()?.for_run(run)).await
                    })?;
                }
                Ok(path)
            })
        };
        (0..self.slices).map(start_slice).collect()
    }
}
