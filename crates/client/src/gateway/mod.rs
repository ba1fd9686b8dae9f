//! The gateway between digitisers, which cannot be slowed, and a cluster, which loses nothing.
//!
//! It decides once what each position holds, and is from then on an ordinary source of two inputs: the samples,
//! with zeros where none came, and flags that say where that was. Flags are sent only after their samples are
//! acknowledged. So no crash leaves a flag without its samples, and `mend` can make up the flags that one lacks.

mod listener;
mod mend;
mod socket;

use std::convert::Infallible;
use std::net::UdpSocket;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use retune_formats::spead::{Counts, Settings, Settled};
use retune_graph::{Elem, Graph};
use retune_protocol::frames::input_width;
use retune_protocol::status::Status;
use retune_protocol::view::SourceEntry;
use tokio::sync::mpsc;

pub use self::listener::Monitor;
pub use self::socket::bind;
use crate::{Client, Error, Receipts, Result, Source, SourceOptions, find_input};

/// Begins the note of every gateway's source.
const ORIGIN_NOTE: &str = "spead from timestamp ";
const FOLLOW_EVERY: Duration = Duration::from_millis(250);

#[derive(Clone, Debug)]
pub struct GatewayOptions {
    /// The input that takes the flags.
    pub flags: String,
    /// Along the input's first axis. All of it, if not given.
    pub antennas: Option<Range<usize>>,
    pub heap_antennas: usize,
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
}

/// Opening one ends any earlier gateway of the same antennas. Once open, it waits out any outage.
pub struct Gateway {
    client: Client,
    samples: Supply,
    flags: Supply,
    settings: Settings,
    close: bool,
    first: u64,
    settled: mpsc::Receiver<Settled>,
    monitor: Monitor,
}

/// One of the two inputs.
struct Supply {
    input: usize,
    source: Source,
}

impl Gateway {
    /// Packets are taken from when this returns.
    pub async fn open(
        client: &Client,
        input: &str,
        socket: UdpSocket,
        options: GatewayOptions,
    ) -> Result<Gateway> {
        let graph = client.graph().await?;
        let inputs = (find_input(&graph, input)?.0, find_flags(&graph, input, &options.flags)?);
        let mut settings = settings(&graph, inputs, &options)?;
        // Before any source is opened, so that a mistake does not cost a running gateway its place.
        let sources = client.view().sources.clone();
        let earlier = sources.iter().find(|old| old.input == inputs.0 && old.range == settings.antennas);
        let noted = earlier.and_then(|old| old.note.strip_prefix(ORIGIN_NOTE)?.parse().ok());
        if let Some((noted, _)) = noted.zip(options.origin).filter(|(noted, given)| noted != given) {
            return Err(Error::Invalid(format!(
                "this stream began at timestamp {noted}, and keeps that origin"
            )));
        }
        settings.origin = noted.or(options.origin).unwrap_or(0);

        let unacknowledged_bytes =
            SourceOptions::default().unacknowledged_bytes.min(options.buffer_bytes / 2);
        settings.buffer_bytes -= unacknowledged_bytes;
        let supply = async |name: &str, input| {
            let options = SourceOptions {
                range: Some(settings.antennas.clone()),
                unacknowledged_bytes,
                ..SourceOptions::default()
            };
            Ok::<_, Error>(Supply { input, source: client.source(name, options).await? })
        };
        let (mut samples, flags) =
            tokio::try_join!(supply(input, inputs.0), supply(&options.flags, inputs.1))?;
        if noted.is_none() {
            samples.source.mark(&format!("{ORIGIN_NOTE}{}", settings.origin)).await?;
        }
        let first = samples.reach().next_multiple_of(settings.stretch);
        if flags.reach() * settings.stretch > first {
            return Err(Error::Invalid(format!(
                "`{}` has flags for samples that were never fed",
                options.flags
            )));
        }
        let (settled, monitor) = listener::start(socket, settings.clone(), first, options.close);
        Ok(Gateway {
            client: client.clone(),
            samples,
            flags,
            settings,
            close: options.close,
            first,
            settled,
            monitor,
        })
    }

    /// The first sample that is this gateway's to decide.
    pub fn first(&self) -> u64 {
        self.first
    }

    /// How many gaps a crashed gateway left among the samples before that. They are filled with zeros.
    pub fn gaps(&self) -> usize {
        let (source, strays) = (&self.samples.source, self.samples.source.strays());
        let ends = [source.position()].into_iter().chain(strays.iter().map(|stray| stray.end));
        ends.zip(strays).filter(|(end, stray)| *end < stray.start).count()
    }

    pub fn monitor(&self) -> Monitor {
        self.monitor.clone()
    }

    /// Returns when the senders or the [`Monitor`] have ended it, and all that it settled is acknowledged.
    pub async fn run(mut self) -> Result<Counts> {
        mend::mend(&self.client, &mut self.samples, &mut self.flags, &self.settings, self.first).await?;
        let (samples, flags) = (&mut self.samples.source, &mut self.flags.source);
        // The samples' source bounds what is unacknowledged, and so what waits here.
        let (sender, receiver) = mpsc::unbounded_channel();
        let (receipts, frame) = (samples.receipts(), self.settings.frame);
        let send = async {
            tokio::try_join!(
                send_samples(&mut self.settled, samples, sender, frame),
                send_flags(receiver, receipts, flags, frame),
            )
        };
        tokio::select! {
            outcome = send => outcome?,
            never = follow_others(&self.client, self.samples.input, &self.settings, &self.monitor) => match never {},
        };
        let counts = self.monitor.outcome()?;
        if self.close && !self.monitor.was_stopped() {
            // The flags first: a stream ends with its shortest input, so this alone is already the end.
            flags.close().await?;
            samples.close().await?;
        }
        Ok(counts)
    }
}

impl Supply {
    /// The end of the last token that the cluster has, be it beyond a gap.
    fn reach(&self) -> u64 {
        self.source.strays().last().map_or(self.source.position(), |stray| stray.end)
    }
}

/// Output waits for every antenna. So while all our digitisers are silent, we go by the other gateways.
async fn follow_others(client: &Client, input: usize, settings: &Settings, monitor: &Monitor) -> Infallible {
    loop {
        let heaps = monitor.counts().heaps;
        tokio::time::sleep(FOLLOW_EVERY).await;
        let sources = client.view().sources;
        let is_other = |source: &SourceEntry| {
            source.input == input && source.range != settings.antennas && source.note.starts_with(ORIGIN_NOTE)
        };
        if monitor.counts().heaps == heaps
            && sources.iter().any(is_other)
            && let Ok(Status { run: Some(run), .. }) = client.status().await
        {
            let others = sources
                .iter()
                .zip(run.sources)
                .filter(|(source, it)| is_other(source) && (it.connected || it.end.is_some()));
            let mut positions: Vec<u64> = others.map(|(_, status)| status.acknowledged).collect();
            positions.sort_unstable();
            // The furthest but one, if there are enough: a single gateway may have been misled.
            let trusted = positions.len().saturating_sub(if positions.len() > 2 { 2 } else { 1 });
            monitor.follow(positions.get(trusted).copied().unwrap_or(0));
        }
    }
}

/// Passes each stretch's flags on, with the position at which it ends.
async fn send_samples(
    settled: &mut mpsc::Receiver<Settled>,
    source: &mut Source,
    flags: mpsc::UnboundedSender<(Bytes, u64)>,
    frame: u64,
) -> Result<()> {
    while let Some(settled) = settled.recv().await {
        source.send(settled.samples).await?;
        if !source.position().is_multiple_of(frame) {
            source.dispatch();
        }
        // If nobody listens, that is for a reason which is about to be reported.
        _ = flags.send((settled.flags, source.position()));
    }
    Ok(())
}

async fn send_flags(
    mut flags: mpsc::UnboundedReceiver<(Bytes, u64)>,
    samples: Receipts,
    source: &mut Source,
    frame: u64,
) -> Result<()> {
    while let Some((flags, end)) = flags.recv().await {
        samples.beyond(end - 1).await?;
        source.send(flags).await?;
        if !end.is_multiple_of(frame) {
            source.dispatch();
        }
    }
    source.flush().await
}

fn find_flags(graph: &Graph, samples: &str, flags: &str) -> Result<usize> {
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

fn settings(graph: &Graph, (samples, flags): (usize, usize), options: &GatewayOptions) -> Result<Settings> {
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
        let &GatewayOptions { heap_antennas, wait, longest_gap, buffer_bytes, .. } = options;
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
            buffer_bytes,
        });
    };
    Err(Error::Invalid(problem))
}
