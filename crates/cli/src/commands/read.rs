//! `retune read`

use std::path::PathBuf;

use miette::{IntoDiagnostic, Report, Result, miette};
use retune_client::{ConsumerOptions, DEFAULT_SUBSCRIPTION, Error, Format, Recording, RecordingEvent};
use retune_formats::has_extension;

use crate::cluster::ClusterArgs;
use crate::observation::ObservationArgs;
use crate::overwrite::expect_extension;
use crate::progress::{byte_counter, explaining};
use crate::slice::SliceArgs;

#[derive(clap::Args)]
pub struct Read {
    output: String,
    /// A .npy file, or .fil files with {beam} for each beam's number, which are continued if they are from this
    /// run; or `-` for raw tokens on standard output
    #[arg(long, value_name = "FILE")]
    to: PathBuf,
    /// Created if it is new. Readers of the same output that run side by side need one each
    #[arg(long, value_name = "NAME", default_value = DEFAULT_SUBSCRIPTION)]
    subscription: String,
    /// Hold no input back: skip the tokens that are gone when this falls behind, and name them on standard error
    #[arg(long)]
    best_effort: bool,
    /// Overwrite a file that is not an earlier part of this recording, and accept a stream with nothing left to read
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    slice: SliceArgs,
    #[command(flatten)]
    observation: ObservationArgs,
}

impl Read {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        if self.to.as_os_str() != "-" {
            expect_extension(&self.to, &["npy", "fil"])?;
        }
        if !has_extension(&self.to, "fil") {
            self.observation.expect_none("only a .fil file has a time in its header")?;
        }
        let options = ConsumerOptions {
            subscription: self.subscription,
            slice: self.slice.slice()?,
            best_effort: self.best_effort,
            ..ConsumerOptions::default()
        };
        cluster.with_client(async |client| {
            let format = if has_extension(&self.to, "fil") {
                client.run().await.into_diagnostic()?;
                Format::Filterbank(self.observation.observation(&client)?)
            } else {
                Format::Npy
            };
            let recording = match self.to.to_str() {
                Some("-") => {
                    Recording::to_pipe(&client, &self.output, options, std::io::stdout(), self.force).await
                }
                _ => Recording::to_file(&client, &self.output, options, &self.to, format, self.force).await,
            };
            let recording = recording.map_err(with_remedy)?;
            if recording.first() > 0 {
                eprintln!("note: this begins at token {} of `{}`", recording.first(), self.output);
            }
            let bar = byte_counter(None);
            let report = |event| match event {
                RecordingEvent::Written { bytes } => bar.inc(bytes),
                RecordingEvent::Filled(filled) => bar.suspend(|| eprintln!("note: {filled}")),
                RecordingEvent::Missed(tokens) => {
                    bar.suspend(|| eprintln!("missed tokens {tokens:?} of `{}`", self.output))
                }
            };
            explaining(&client, &bar, recording.run(report)).await.into_diagnostic()
        })
    }
}

/// Adds to a refusal the flag that overrides it.
fn with_remedy(error: Error) -> Report {
    let help = match error {
        Error::FileExists(_) | Error::FileHoldsOtherOutput(_) => {
            "name another file, or add --force to overwrite it"
        }
        Error::NothingToRead { .. } => {
            "output is gone once it has been read; add --force to accept an empty result"
        }
        _ => return Report::from_err(error),
    };
    miette!(help = help, "{error}")
}
