//! A gateway's options, and how they are checked against the program.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use retune_formats::layout::{Fitted, Layout, Packets};
use retune_formats::spead::{self, DecoderOptions};
use retune_gateway::Settings;
use retune_graph::{Graph, Slice};

use super::Subnet;
use super::coverage::Coverage;
use super::decoder::Decoder;
use crate::{Error, Result};

const MIN_QUEUE_BYTES: usize = 16 << 20;

// When to turn on those that are off: see crates/cli/src/commands/gateway.rs.
#[derive(Clone, Debug)]
pub struct GatewayOptions {
    /// The input that takes the flags.
    pub flags: String,
    pub slice: Slice,
    pub layout: Layout,
    /// Whether the operator has stated it. If not, a sender's samples are used only if its own descriptors fit.
    pub is_layout_stated: bool,
    /// See [`SourceOptions::host`].
    pub host: Option<String>,
    /// The timestamp of sample zero. If not given, what an earlier gateway of this slice had. Failing that it is
    /// zero once the heaps show that, or for VDIF the program's `start`.
    pub origin: Option<u64>,
    /// The Unix time at which live senders reach the origin, to within half a wrap of their timestamps.
    pub origin_time: Option<f64>,
    /// Whether the senders go on within half a wrap of where the stream stands, whatever the time.
    pub is_playback: bool,
    /// The code of the slice's earlier ids, if the layout's are meant to replace them. A refusal states it.
    pub replaced_ids: Option<u32>,
    /// Whether the slice may have other ids, another layout or another clock than the input's other slices.
    pub has_own_senders: bool,
    /// Whether every timestamp may be believed, as it must be if the program has no `sample_rate`.
    pub trusts_clocks: bool,
    /// How long a heap may trail the others.
    pub wait: Duration,
    /// In samples. A heap from further ahead than this is taken for a mistake.
    pub longest_gap: u64,
    /// For samples that the cluster has not yet acknowledged.
    pub buffer_bytes: usize,
    /// Whether the stream ends when the senders say that it stops.
    pub close: bool,
    /// Packets are taken only from these, or from anywhere if there are none.
    pub senders: Vec<Subnet>,
    /// Where it takes calls from the other gateways of its slice. If not given, on any free port of the address from
    /// which it reaches the controllers.
    pub link: Option<SocketAddr>,
    /// Where they are to call it, if not there.
    pub advertise: Option<String>,
    /// The folder for the salvage file. If not given, the current one.
    pub salvage: Option<PathBuf>,
    /// If not given, the file grows while its disk has room to spare.
    pub max_salvage_bytes: Option<u64>,
    /// Whether packets are joined by their heap's number, at the risk of wrong samples.
    pub joins_heaps: bool,
    /// Whether a heap that names no antenna has that of its sender's earlier ones, at the same risk.
    pub inherits_antennas: bool,
    /// Whether the leader may move the slice between this gateway and others that say the same, when one is late.
    pub is_placed: bool,
}

impl GatewayOptions {
    /// The memory, besides the buffer, for transposed copies of the frames that are on their way to the nodes.
    pub(super) fn source_bytes(&self) -> usize {
        2 * self.queue_bytes() - self.undecoded_bytes()
    }

    /// The same for packets that have been read, and wait for the decoder.
    pub(super) fn undecoded_bytes(&self) -> usize {
        self.queue_bytes() / 2
    }

    /// The same for packets that wait in the decoder, and again for those that wait for the salvage disk.
    /// All the queues together take four times this, which the manual promises.
    pub(super) fn queue_bytes(&self) -> usize {
        MIN_QUEUE_BYTES.max(self.buffer_bytes / 16)
    }

    /// The memory that a second of samples would fill, within what the gateway may use.
    pub(super) fn working_bytes(&self, settings: &Settings) -> usize {
        let most = self.buffer_bytes + self.source_bytes() + self.queue_bytes();
        most.min(settings.bytes_in(Duration::from_secs(1)))
    }

    /// `epoch` is the Unix time from which arrivals count.
    pub(super) fn decoder(&self, packets: &Packets, epoch: Duration) -> Result<Decoder> {
        let refuse = |option, why| Err(Error::Invalid(format!("{option} is only for {why}")));
        let guesses = [("--join-heaps", self.joins_heaps), ("--inherit-antennas", self.inherits_antennas)];
        let is_plain = matches!(packets, Packets::Spead(layout) if layout.items.is_none());
        if let Some((option, _)) = guesses.into_iter().find(|it| it.1 && !is_plain) {
            return refuse(option, "the plain layout");
        }
        match packets.clone() {
            Packets::Spead(layout) => {
                let options = DecoderOptions {
                    layout,
                    wait: self.wait,
                    buffer_bytes: self.queue_bytes(),
                    joins_heaps: self.joins_heaps,
                    inherits_names: self.inherits_antennas,
                    is_layout_stated: self.is_layout_stated,
                };
                Ok(Decoder::Spead(spead::Decoder::with_epoch(options, epoch).into()))
            }
            Packets::Vdif(_) if self.close => refuse("--close", "SPEAD, since VDIF has no end of stream"),
            Packets::Vdif(decoder) => Ok(Decoder::Vdif(decoder.with_epoch(epoch).into())),
        }
    }
}

/// The origin is left at zero, since it may have to be learnt from the cluster.
pub(super) fn settings(
    graph: &Graph,
    coverage: &Coverage,
    layout: &Fitted,
    sample_rate: Option<f64>,
    options: &GatewayOptions,
) -> Result<Settings> {
    let (stream, stretch, frame) =
        (&graph[graph.inputs[coverage.inputs[0]].stream], coverage.grid.stretch(), graph.frame);
    let alignment = match layout.order {
        Some((_, samples)) => samples as u64,
        None if layout.has_known_length => 1,
        None => stretch,
    };
    // A lone clock is its own majority, so no rate could show it to be wrong.
    let has_several_clocks = coverage.grid.token().axes.first().is_some_and(|it| layout.heap[0] < it.len);
    let problem = if (stream.rate.count, stream.rate.per) != (1, 1) {
        format!("a gateway feeds a token for each position, and `{}` has rate {}", stream.name, stream.rate)
    } else if !frame.is_multiple_of(stretch) {
        format!(
            "a flag stands for {stretch} samples, so make the program's frame, now {frame}, a multiple of that"
        )
    } else if !stretch.is_multiple_of(alignment) {
        let flags = &options.flags;
        format!(
            "a flag must stand for whole heaps, so make `every` of `{flags}`, now {stretch}, a multiple of {alignment}"
        )
    } else if options.origin_time.is_some() && sample_rate.is_none() {
        "--origin-time needs a program with the parameter `sample_rate`".into()
    } else if sample_rate.is_none() && has_several_clocks && !options.trusts_clocks {
        "the program has no parameter `sample_rate`, so a digitiser with a wrong clock would be believed; \
         state the rate in the program, or add --trust-clocks"
            .into()
    } else {
        let &GatewayOptions { wait, longest_gap, buffer_bytes, close, .. } = options;
        let (tiling, step) = (coverage.tiling(layout)?, layout.step);
        return Ok(Settings {
            tiling,
            alignment,
            stretch,
            frame,
            origin: 0,
            step,
            wait,
            longest_gap,
            sample_rate,
            buffer_bytes,
            close,
            array_antennas: stream.shape.axes[0].len,
            has_neighbours: stream.shape.region(&coverage.slice) != stream.shape.whole(),
        }
        .less_overhead());
    };
    Err(Error::Invalid(problem))
}
