//! `retune read`

use std::path::PathBuf;

use miette::{IntoDiagnostic, Result};
use retune_client::{ConsumerOptions, DEFAULT_SUBSCRIPTION, Format, Recording};
use retune_formats::has_extension;

use crate::cluster::ClusterArgs;
use crate::observation::ObservationArgs;
use crate::progress::{byte_counter, explaining};
use crate::slice::SliceArgs;

#[derive(clap::Args)]
pub struct Read {
    output: String,
    /// A .npy file, or .fil files with {beam} for each beam's number, which are continued if they are from this
    /// run; or `-` for raw tokens on standard output
    #[arg(long, value_name = "FILE")]
    to: PathBuf,
    /// Created if it is new. Readers that run side by side need one each
    #[arg(long, value_name = "NAME", default_value = DEFAULT_SUBSCRIPTION)]
    subscription: String,
    #[command(flatten)]
    slice: SliceArgs,
    #[command(flatten)]
    observation: ObservationArgs,
}

impl Read {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        let options = ConsumerOptions {
            subscription: self.subscription,
            slice: self.slice.slice(),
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
                Some("-") => Recording::to_pipe(&client, &self.output, options, std::io::stdout()).await,
                _ => Recording::to_file(&client, &self.output, options, &self.to, format).await,
            };
            let recording = recording.into_diagnostic()?;
            if recording.first() > 0 {
                eprintln!("note: this begins at token {} of `{}`", recording.first(), self.output);
            }
            let bar = byte_counter(None);
            explaining(&client, &bar, recording.run(|bytes| bar.inc(bytes))).await.into_diagnostic()
        })
    }
}
