//! `retune read`

use std::io::Write;
use std::net::ToSocketAddrs;
use std::ops::Range;
use std::path::PathBuf;

use miette::{IntoDiagnostic, Report, Result, miette};
use retune_client::{
    ConsumerOptions, DEFAULT_SUBSCRIPTION, Error, Format, Recording, RecordingEvent, SpeadOptions, Touch,
    Transport, Void,
};
use retune_formats::beam_files::Kind;
use retune_formats::spead::{DEFAULT_PACKET_BYTES, MIN_PACKET_BYTES};

use crate::cluster::ClusterArgs;
use crate::filterbank::FilterbankArgs;
use crate::log::{self, note};
use crate::observation::ObservationArgs;
use crate::overwrite::expect_extension;
use crate::progress::{byte_counter, explaining};
use crate::slice::SliceArgs;
use crate::units::rate;

const SCHEMES: [(&str, Transport); 2] = [("spead://", Transport::Udp), ("spead+tcp://", Transport::Tcp)];
/// In bytes a second. It is what a 10 Gb/s link carries.
const DEFAULT_RATE: f64 = 1.2e9;
/// The most that one UDP datagram holds.
const MAX_PACKET_BYTES: u64 = 65_507;

#[derive(clap::Args)]
pub struct Read {
    output: String,
    /// A .npy file, or .fil or .dada files with {beam} for each beam's number, which are continued if they are from this
    /// run; spead://HOST:PORT for UDP or spead+tcp://HOST:PORT; or `-` for raw tokens on standard output
    #[arg(long, value_name = "FILE")]
    to: PathBuf,
    /// Created if it is new. Readers of the same output that run side by side need one each
    #[arg(long, value_name = "NAME", default_value = DEFAULT_SUBSCRIPTION)]
    subscription: String,
    /// Hold no input back: skip the tokens that are gone when this falls behind, and name them on standard error
    // A reader that is slow or gone can then never fill the disks and stop the array. Nothing was measured:
    // the options were weighed on paper. Off because that reader loses output when it falls behind. Turn it
    // on for displays and monitors, and not for an archive. See journal/best-effort.md.
    #[arg(long)]
    best_effort: bool,
    /// Overwrite a file that is not an earlier part of this recording, and accept a stream with nothing left to read
    // Saves removing a file by hand; nothing was timed. Off because a cluster's output cannot be made again,
    // and an empty recording would look like a success. Turn it on when the old file is not wanted, or an
    // empty one is. See journal/refusals.md.
    #[arg(long)]
    force: bool,
    /// For SPEAD, the most to send in a second [default: 1.2GB/s]
    #[arg(long, value_parser = rate)]
    rate: Option<f64>,
    /// For SPEAD, the size of a packet [default: 1472]
    #[arg(long, value_name = "BYTES", value_parser = clap::value_parser!(u64).range(MIN_PACKET_BYTES as u64..=MAX_PACKET_BYTES))]
    packet_bytes: Option<u64>,
    #[command(flatten)]
    slice: SliceArgs,
    #[command(flatten)]
    observation: ObservationArgs,
    #[command(flatten)]
    filterbank: FilterbankArgs,
}

impl Read {
    /// Where to send, if `--to` is a SPEAD address.
    fn spead(&self) -> Result<Option<SpeadOptions>> {
        let to = self.to.to_string_lossy();
        let scheme =
            SCHEMES.iter().find_map(|&(scheme, transport)| Some((to.strip_prefix(scheme)?, transport)));
        let Some((host, transport)) = scheme else {
            let is_plain = self.rate.is_none() && self.packet_bytes.is_none();
            miette::ensure!(is_plain, "--rate and --packet-bytes are only for --to spead://HOST:PORT");
            return Ok(None);
        };
        let address = host.to_socket_addrs().ok().and_then(|mut addresses| addresses.next());
        Ok(Some(SpeadOptions {
            address: address
                .ok_or_else(|| miette!(help = "write it as HOST:PORT", "cannot find the address `{host}`"))?,
            transport,
            packet_bytes: self.packet_bytes.map_or(DEFAULT_PACKET_BYTES, |bytes| bytes as usize),
            max_rate: self.rate.unwrap_or(DEFAULT_RATE),
        }))
    }

    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        let spead = self.spead()?;
        if self.to.as_os_str() != "-" && spead.is_none() {
            expect_extension(&self.to, &["npy", "fil", "dada"])?;
        }
        let kind = Kind::of(&self.to);
        if kind.is_none() && spead.is_none() {
            self.observation.expect_none("only .fil and .dada files and SPEAD have times in them")?;
        }
        self.filterbank.check(kind)?;
        let options = ConsumerOptions {
            subscription: self.subscription,
            slice: self.slice.slice()?,
            best_effort: self.best_effort,
            ..ConsumerOptions::default()
        };
        cluster.with_run(async |client| {
            let stated = || client.statements().and_then(|it| it.of_output(&self.output)).into_diagnostic();
            let (output, force) = (&self.output, self.force);
            let recording = match (spead, kind) {
                (Some(spead), _) => {
                    let observation = self.observation.observation_if_stated(stated()?)?;
                    Recording::to_spead(&client, output, options, spead, observation, force).await
                }
                (None, Some(kind)) => {
                    let observation = self.observation.observation(stated()?)?;
                    let source = client.statements().and_then(|it| it.source_of(output)).into_diagnostic()?;
                    let format = self.filterbank.format(kind, observation, source)?;
                    Recording::to_file(&client, output, options, &self.to, format, force).await
                }
                _ if self.to.as_os_str() == "-" => {
                    Recording::to_pipe(&client, output, options, std::io::stdout(), force).await
                }
                _ => Recording::to_file(&client, output, options, &self.to, Format::Npy, force).await,
            };
            let recording = recording.map_err(with_remedy)?;
            if recording.first() > 0 {
                note!("note: this begins at token {} of `{}`", recording.first(), self.output);
            }
            let bar = byte_counter(None);
            let report = |event| {
                match event {
                    RecordingEvent::Written { bytes } => bar.inc(bytes),
                    RecordingEvent::Filled(filled) if bar.is_hidden() => note!("note: {filled}"),
                    RecordingEvent::Filled(filled) => bar.println(format!("note: {filled}")),
                    // This line is no log. It is part of the output, which without it would have a silent gap.
                    RecordingEvent::Missed(ref tokens)
                    | RecordingEvent::Touched(ref tokens, _)
                    | RecordingEvent::Void(Void { taken: ref tokens, .. }) => {
                        let line = gap_line(&event, tokens, &self.output);
                        let written = bar.suspend(|| {
                            // The bar is cleared through the queue, which this line must not overtake.
                            log::flush();
                            std::io::stderr().write_all(line.as_bytes())
                        });
                        written.map_err(|reason| Error::Write { path: "standard error".into(), reason })?
                    }
                }
                Ok(())
            };
            explaining(&client, &bar, recording.run(report)).await.into_diagnostic()
        })
    }
}

fn gap_line(event: &RecordingEvent, tokens: &Range<u64>, output: &str) -> String {
    match event {
        RecordingEvent::Touched(_, Touch::Withheld) => {
            format!("withheld tokens {tokens:?} of `{output}`: input was lost, so they have no values\n")
        }
        RecordingEvent::Touched(_, Touch::ThroughState) => format!(
            "tokens {}.. of `{output}` come from state that has taken in zeros for lost input\n",
            tokens.start
        ),
        RecordingEvent::Void(void) => format!("in `{output}`, {}\n", void.describe()),
        _ => format!("missed tokens {tokens:?} of `{output}`\n"),
    }
}

/// Adds to a refusal the flag that overrides it.
fn with_remedy(error: Error) -> Report {
    let help = match error {
        Error::FileExists(_) | Error::FileHoldsOtherOutput(_) => {
            "name another file, or add --force to overwrite it"
        }
        Error::FileOfOtherSubscription { ref own, .. } => {
            return miette!(help = format!("give --subscription {own}"), "{error}");
        }
        Error::NothingToRead { .. } => {
            "output is gone once it has been read; add --force to accept an empty result"
        }
        _ => return Report::from_err(error),
    };
    miette!(help = help, "{error}")
}
