//! `retune gateway`

use std::convert::Infallible;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use miette::{IntoDiagnostic, Result};
use retune_client::find_input;
use retune_client::gateway::{self, Counts, GatewayOptions, Monitor, Role, Subnet};
use retune_local::Allowance;
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use crate::cluster::ClusterArgs;
use crate::layout::LayoutArgs;
use crate::log::STDOUT;
use crate::progress::waiting;
use crate::slice::SliceArgs;
use crate::units::{bytes, seconds};

/// In seconds.
const USUAL_LONGEST_GAP: f64 = 600.0;
const USUAL_BUFFER_TIME: f64 = 2.0;
/// The least that `--buffer` is by default, if the machine has the memory.
const MIN_BUFFER: f64 = (1 << 30) as f64;

/// So much memory is touched before the first packet, since that takes longer than the socket can wait.
const WARM_BYTES: usize = 192 << 20;

#[derive(clap::Args)]
pub struct Gateway {
    input: String,
    /// Where the packets come: an address of this machine, or a multicast group. Beyond loopback this needs credentials
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// If another process has that port, start all the same, and listen from the moment when it is free
    // Replaces a gateway on its own port without the gap of its whole start. Off because a port that is taken is more often
    // a slip. Turn it on for an upgrade. See journal/bugs/B425-a-gap-between-two-gateways.md.
    #[arg(long)]
    await_port: bool,
    /// The address of the interface on which to join a multicast group [default: as the system routes it]
    #[arg(long, value_name = "IP")]
    interface: Option<Ipv4Addr>,
    /// Take packets only from these addresses or subnets, such as 10.0.3.0/24 [needed beyond loopback]
    // Keeps a stranger's heaps from being stored in place of a digitiser's. Its cost was not measured. It has no
    // default because only the site knows its addresses. Note that those can be forged.
    // See journal/bugs/D10-gateway-port-and-table-hashes.md.
    #[arg(long, value_name = "SUBNET", value_delimiter = ',')]
    senders: Vec<Subnet>,
    /// Where it takes calls from other gateways of its slice [default: any port, on the controllers' network]
    #[arg(long, value_name = "IP:PORT")]
    link: Option<SocketAddr>,
    /// Where they reach it [default: at --link]
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// The input that is told which samples arrived
    #[arg(long, value_name = "INPUT", default_value = crate::files::FLAGS)]
    flags: String,
    /// The timestamp of sample 0 [default: what an earlier gateway of this slice had, or 0 if heap 0 is heard, or for VDIF `start`]
    #[arg(long, value_name = "TIMESTAMP")]
    origin: Option<u64>,
    /// When live senders reach --origin, to within half a wrap of their timestamps, such as 2027-01-04T10:00:00Z
    // This and --playback settle a wrap that the gateway has refused to guess. See journal/wraps-of-timestamps.md.
    #[arg(long, value_name = "TIME")]
    origin_time: Option<jiff::Timestamp>,
    /// The senders go on within half a wrap of where the stream stands, whatever the time of day
    #[arg(long, conflicts_with = "origin_time")]
    playback: bool,
    /// Take other --antenna-ids, --stations or --threads than the slice had. The refusal to do so states the code
    // Lets a run go on after a digitiser is replaced. It names the old ids, so that it allows no later slip if it
    // stays in a script. See journal/bugs/A58-options-that-change-in-a-run.md.
    #[arg(long, value_name = "CODE")]
    replace_ids: Option<u32>,
    /// Let a new slice have other ids, another layout or another clock than the input's other slices
    // For an array of unlike senders. Off because a difference is more often a slip, which would misplace samples.
    // See journal/bugs/A58-options-that-change-in-a-run.md.
    #[arg(long)]
    own_senders: bool,
    /// Take a program with no `sample_rate`. Risk: samples of a digitiser with a wrong clock are flagged as real
    // For senders that have no steady pace. Off because the array clock needs a rate to tell a clock that is ahead.
    // See journal/bugs/A94-a-clock-that-is-ahead-is-believed.md.
    #[arg(long)]
    trust_clocks: bool,
    /// How long a heap may trail the others before zeros take its place
    #[arg(long, value_name = "SECONDS", value_parser = seconds, default_value = "0.2")]
    wait: Duration,
    /// A heap from further ahead is taken for a mistake, and not the end of an outage [default: 10 minutes' worth]
    #[arg(long, value_name = "SAMPLES")]
    longest_gap: Option<u64>,
    /// Memory for samples that the cluster has not yet acknowledged
    /// [default: 1GiB, or two seconds' worth if that is more, within a sixth of the memory of the machine or control group]
    #[arg(long, value_name = "SIZE", value_parser = bytes)]
    buffer: Option<f64>,
    /// How often the counts are printed, as a line of JSON
    #[arg(long, value_name = "SECONDS", value_parser = seconds, default_value = "10")]
    report: Duration,
    /// End the stream when a sender says that it stops, and all have fallen silent
    // Lets readers finish when the digitisers do, with no operator. There is nothing to measure. Off because
    // an end is final, and a stop heap may come from a digitiser that only restarts. Turn it on if each run
    // is one observation. See journal/bugs/B17-old-stop-heap.md.
    #[arg(long)]
    close: bool,
    /// The folder for a pcap file of all that was heard and could not be stored [default: the current one]
    #[arg(long, value_name = "FOLDER")]
    salvage: Option<PathBuf>,
    /// The most that file may take. Packets beyond it are lost, and the gateway then ends with an error
    /// [default: 4GiB, and more while a tenth of its disk stays free]
    #[arg(long, value_name = "SIZE", value_parser = bytes)]
    salvage_limit: Option<f64>,
    /// Join packets by heap number, for senders that cannot repeat their item pointers. Risk: if a sender restarts or
    /// reuses a number while packets are lost or reordered, wrong samples are stored and flagged as real
    // Streams heaps of several packets of which only the first has a timestamp; the rest are otherwise salvaged.
    // Off because no receiver can tell such a packet from one of another heap with the same number: in a model
    // with restarts and loss, 476 of 1,000 runs stored wrong samples. Turn it on only for a sender that cannot
    // be changed, and that stays silent for --wait when it restarts. See journal/gateway-decoding.md.
    #[arg(long)]
    join_heaps: bool,
    /// Give a heap that names no antenna that of its socket's first heap. Risk: if a socket sends for several antennas
    /// and heaps are lost, samples are stored under the wrong one and flagged as real
    // Streams senders that name their antenna only once, as spead2 does by default; their heaps are otherwise salvaged.
    // Off because lost heaps can leave just what a sender of one antenna sends. Turn it on if each socket has one antenna
    // and cannot be changed. See journal/bugs/A410-heaps-that-name-no-antenna.md.
    #[arg(long)]
    inherit_antennas: bool,
    /// Let the cluster move the slice to a standby that has this option too, when the active gateway stays late
    // Takes a slice off a machine that is short of processor time. Off because no gain has been measured for gateways.
    // Turn it on where gateways share their machines with other work. See journal/moving-a-slice.md.
    #[arg(long)]
    placed: bool,
    /// The --host of the node on this machine, which keeps the first copy of each block [default: the machine's name]
    #[arg(long)]
    host: Option<String>,
    #[command(flatten)]
    slice: SliceArgs,
    #[command(flatten)]
    layout: LayoutArgs,
}

impl Gateway {
    pub fn run(self, cluster: &ClusterArgs) -> Result<()> {
        let is_group = self.listen.is_ipv4() && self.listen.ip().is_multicast();
        if self.interface.is_some() && !is_group {
            let help = "to listen on one interface, give its address to --listen";
            miette::bail!(help = help, "--interface is only for an IPv4 multicast group");
        }
        let max_buffer = Allowance::share(4, Path::new(".")).memory_bytes as f64;
        retune_buffer::reserve(WARM_BYTES.min(self.buffer.unwrap_or(max_buffer) as usize));
        cluster.with_sender(None, async |client| {
            let graph = client.graph().await.into_diagnostic()?;
            let (input, shape) = find_input(&graph, &self.input).into_diagnostic()?;
            let (sample_rate, slice) =
                (client.statements().into_diagnostic()?.of_present(input).sample_rate, self.slice.slice()?);
            let usual_gap = sample_rate.map_or(1 << 32, |rate| (rate * USUAL_LONGEST_GAP) as u64);
            let byte_rate = sample_rate.unwrap_or(0.0)
                * shape.check_slice(&slice).map_or(0, |()| shape.sliced(&slice).bytes()) as f64;
            let usual_buffer = (USUAL_BUFFER_TIME * byte_rate).max(MIN_BUFFER).min(max_buffer);
            let options = GatewayOptions {
                flags: self.flags,
                slice,
                is_layout_stated: self.layout.is_stated(),
                layout: self.layout.layout(shape)?,
                host: self.host,
                origin: self.origin,
                origin_time: self.origin_time.map(|it| it.as_duration().as_secs_f64()),
                is_playback: self.playback,
                replaced_ids: self.replace_ids,
                has_own_senders: self.own_senders,
                trusts_clocks: self.trust_clocks,
                wait: self.wait,
                longest_gap: self.longest_gap.unwrap_or(usual_gap),
                buffer_bytes: self.buffer.unwrap_or(usual_buffer) as usize,
                close: self.close,
                senders: self.senders,
                link: self.link,
                advertise: self.advertise,
                salvage: self.salvage,
                max_salvage_bytes: self.salvage_limit.map(|it| it as u64),
                joins_heaps: self.join_heaps,
                inherits_antennas: self.inherit_antennas,
                is_placed: self.placed,
            };
            let socket =
                gateway::bind(&client, self.listen, self.interface, self.await_port).into_diagnostic()?;
            let address = socket.address();
            let open = gateway::Gateway::open(&client, &self.input, socket, options);
            let gateway = waiting(&client, open).await.into_diagnostic()?;
            let mut interrupt = signal(SignalKind::interrupt()).into_diagnostic()?;
            let mut terminate = signal(SignalKind::terminate()).into_diagnostic()?;
            let mut summons = signal(SignalKind::user_defined1()).into_diagnostic()?;
            let hangup = (!is_ignored(SignalKind::hangup())).then(|| signal(SignalKind::hangup()));
            let hangup = hangup.transpose().into_diagnostic()?;
            let announce = |role| {
                let (name, first, gaps) = match role {
                    Role::Active { first, gaps } => ("active", first, gaps),
                    Role::Standby { first } => ("standby", first, 0),
                };
                let line = json!({ "listening": address, "role": name, "first": first, "gaps": gaps });
                STDOUT.line(&line.to_string());
            };
            announce(gateway.role());

            let monitor = gateway.monitor();
            // A second signal is for when the cluster is not there to take the last samples.
            let stop = async {
                for action in [Monitor::stop, Monitor::abandon] {
                    tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
                    action(&monitor);
                }
                std::future::pending::<Infallible>().await
            };
            // A terminal that closes may send SIGHUP twice, so that never counts as a second signal.
            let hang_up = async {
                if let Some(mut hangup) = hangup {
                    hangup.recv().await;
                    monitor.stop();
                }
                std::future::pending::<Infallible>().await
            };
            let take_turns = async {
                while summons.recv().await.is_some() {
                    monitor.take_turn();
                }
                std::future::pending::<Infallible>().await
            };
            let outcome = tokio::select! {
                outcome = gateway.run(announce) => outcome,
                never = keep_reporting(&monitor, self.report) => match never {},
                never = stop => match never {},
                never = hang_up => match never {},
                never = take_turns => match never {},
            };
            report(&monitor.counts());
            outcome.map(drop).into_diagnostic()
        })
    }
}

/// Whether the process was started with a signal ignored, as `nohup` does with SIGHUP. A handler would undo that.
fn is_ignored(kind: SignalKind) -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask =
        status.lines().find_map(|line| u128::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    mask.is_some_and(|mask| mask >> (kind.as_raw_value() - 1) & 1 == 1)
}

async fn keep_reporting(monitor: &Monitor, every: Duration) -> Infallible {
    loop {
        tokio::time::sleep(every).await;
        monitor.judged_counts().inspect(report);
    }
}

fn report(counts: &Counts) {
    STDOUT.line(&serde_json::to_string(counts).expect("counts are plain data"));
}
