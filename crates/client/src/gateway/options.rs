//! A gateway's options, and how they are checked against the program.

use std::net::SocketAddr;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use retune_formats::spead::{DecoderOptions, Layout};
use retune_gateway::Settings;
use retune_graph::{Elem, Graph, Shape};
use retune_protocol::frames::input_width;

use super::Subnet;
use crate::{Error, Result, SourceOptions, find_input};

const MIN_QUEUE_BYTES: usize = 16 << 20;

// When to turn on those that are off: see crates/cli/src/commands/gateway.rs.
#[derive(Clone, Debug)]
pub struct GatewayOptions {
    /// The input that takes the flags.
    pub flags: String,
    /// Along the input's first axis. All of it, if not given.
    pub antennas: Option<Range<usize>>,
    pub heap_antennas: usize,
    /// See [`SourceOptions::host`].
    pub host: Option<String>,
    /// The timestamp of sample zero. If not given, what an earlier gateway of these antennas had, or zero.
    pub origin: Option<u64>,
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
    pub max_salvage_bytes: u64,
    /// Whether packets are joined by their heap's number, at the risk of wrong samples.
    pub joins_heaps: bool,
    /// Whether a sender is refused until it has described its samples.
    pub requires_descriptors: bool,
}

impl GatewayOptions {
    /// The memory, besides the buffer, for transposed copies of the frames that are on their way to the nodes.
    pub(super) fn source_bytes(&self) -> usize {
        SourceOptions::default().unacknowledged_bytes.min(2 * self.queue_bytes() - self.undecoded_bytes())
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
        let token_bytes = settings.antennas.len() * settings.sample_bytes;
        let most = self.buffer_bytes + self.source_bytes() + self.queue_bytes();
        most.min((settings.sample_rate.unwrap_or(0.0) * token_bytes as f64) as usize)
    }

    /// `token` is the input's, which has been checked to have a first axis.
    pub(super) fn decoder(&self, token: &Shape) -> DecoderOptions {
        let mut sample = token.clone();
        sample.axes[0].len = self.heap_antennas;
        DecoderOptions {
            layout: Layout { covers_array: sample == *token, sample },
            wait: self.wait,
            buffer_bytes: self.queue_bytes(),
            joins_heaps: self.joins_heaps,
            requires_descriptors: self.requires_descriptors,
        }
    }
}

pub(super) fn find_flags(graph: &Graph, samples: &str, flags: &str) -> Result<usize> {
    let axis = find_input(graph, samples)?.1.axes.first();
    let found = graph.input(flags).filter(|&input| {
        let stream = &graph[graph.inputs[input].stream];
        let fits = axis.is_some_and(|axis| stream.shape.axes.as_slice() == std::slice::from_ref(axis));
        flags != samples && fits && stream.shape.elem == Elem::U8 && stream.rate.count == 1
    });
    found.ok_or_else(|| {
        Error::Invalid(format!(
            "lost samples must be flagged, so the program needs an input `{flags}` with a u8 for each place on \
             the first axis of `{samples}`; programs/live.toml shows how"
        ))
    })
}

/// The origin is left at zero, since it may have to be learnt from the cluster.
pub(super) fn settings(
    graph: &Graph,
    (samples, flags): (usize, usize),
    sample_rate: Option<f64>,
    options: &GatewayOptions,
) -> Result<Settings> {
    let (stream, stretch) =
        (&graph[graph.inputs[samples].stream], graph[graph.inputs[flags].stream].rate.per);
    let (width, frame) = (input_width(graph, samples), graph.frame);
    let antennas = options.antennas.clone().unwrap_or(0..width);
    let problem = if (stream.rate.count, stream.rate.per) != (1, 1) {
        format!("a gateway feeds a token for each position, and `{}` has rate {}", stream.name, stream.rate)
    } else if !frame.is_multiple_of(stretch) {
        format!(
            "a flag stands for {stretch} samples, so make the program's frame, now {frame}, a multiple of that"
        )
    } else if antennas.is_empty() || antennas.end > width {
        format!("`{}` is {}, whose first axis has no {antennas:?}", stream.name, stream.shape)
    } else if !antennas.len().is_multiple_of(options.heap_antennas) {
        format!("{} antennas do not make whole heaps of {}", antennas.len(), options.heap_antennas)
    } else {
        let &GatewayOptions { heap_antennas, wait, longest_gap, close, .. } = options;
        let sample_bytes = stream.shape.bytes() / width;
        return Ok(Settings {
            antennas,
            heap_antennas,
            sample_bytes,
            stretch,
            frame,
            origin: 0,
            wait,
            longest_gap,
            sample_rate,
            buffer_bytes: options.buffer_bytes,
            close,
        });
    };
    Err(Error::Invalid(problem))
}
