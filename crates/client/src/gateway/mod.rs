//! The gateway between digitisers, which cannot be slowed, and a cluster, which loses nothing.
//!
//! It decides once what each position holds, and is from then on an ordinary source of two inputs: the samples,
//! with zeros where none came, and flags that say where that was. Flags are sent only after their samples are
//! acknowledged. So no crash leaves a flag without its samples, and `mend` can make up the flags that one lacks.
//!
//! Several gateways may hear the same heaps. One is *active*. The others *stand by*: each keeps what it has settled
//! until the cluster has acknowledged that position, and takes over if the acknowledgements stop. They also supply
//! what the active one has missed, as `pool` describes.

mod active;
mod backlog;
mod following;
mod holdings;
mod link;
mod listener;
mod mend;
mod note;
mod notice;
mod pool;
mod room;
mod shared;
mod socket;
mod standby;
mod subnet;
mod vouching;

use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use retune_formats::spead::{Counts, Settings, Settled};
use retune_graph::{Elem, Graph};
use retune_protocol::frames::input_width;
use retune_protocol::request::{Notice, Probe, Reply, Request, SourceProgress};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use self::following::follow_others;
use self::link::Links;
pub use self::listener::Monitor;
pub(crate) use self::mend::complete_flags;
use self::note::Note;
use self::pool::{PEER_TIMEOUT, Pool, SILENT_PEER_TIMEOUT};
use self::room::Room;
use self::shared::SharedPool;
pub use self::socket::bind;
use self::standby::{Observation, PROBE_INTERVAL, SILENCE_TIMEOUT, Standby};
pub use self::subnet::Subnet;
use self::vouching::vouch;
use crate::client::unexpected;
use crate::{Client, Error, Failure, Result, Source, SourceOptions, find_input};

/// The sources of a gateway that has been deposed say so within this time.
const DEPOSITION_TIMEOUT: Duration = Duration::from_secs(1);

// When to turn on those that are off: see crates/cli/src/commands/gateway.rs.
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
    /// Packets are taken only from these, or from anywhere if there are none.
    pub senders: Vec<Subnet>,
    /// Where it takes calls from the other gateways of its slice. If not given, on any free port of the address from
    /// which it reaches the controllers.
    pub link: Option<SocketAddr>,
    /// Where they are to call it, if not there.
    pub advertise: Option<String>,
}

/// What a gateway is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It decides the samples from `first` on. Its predecessor left `gaps` among those before, which it fills with
    /// what it heard, or else with zeros.
    Active { first: u64, gaps: usize },
    /// Another gateway is active, and has had the samples before `first` acknowledged.
    Standby { first: u64 },
}

/// Stands by if another gateway of the same antennas is active. Once open, it waits out any outage.
pub struct Gateway {
    post: Post,
    pool: Pool,
    links: Links,
    settled: mpsc::Receiver<Settled>,
    monitor: Monitor,
    role: Role,
    /// The sources that it opened at its start, if it was active then.
    supplies: Option<Supplies>,
    opened_at: Instant,
}

/// The part of the array that a gateway is responsible for.
struct Post {
    client: Client,
    /// The samples and then the flags: each input's index and name.
    inputs: [(usize, String); 2],
    settings: Settings,
    unacknowledged_bytes: usize,
    close: bool,
}

/// One of the two inputs.
struct Supply {
    input: usize,
    source: Source,
}

struct Supplies {
    samples: Supply,
    flags: Supply,
}

/// How the gateway that is active, if any, is getting on.
#[derive(Clone, Copy)]
struct Progress {
    samples: SourceProgress,
    flags: SourceProgress,
    can_store: bool,
}

impl Gateway {
    /// Packets are taken from when this returns.
    pub async fn open(
        client: &Client,
        input: &str,
        socket: UdpSocket,
        options: GatewayOptions,
    ) -> Result<Gateway> {
        let opened_at = Instant::now();
        let (run, graph) = client.run().await?;
        let inputs = (find_input(&graph, input)?.0, find_flags(&graph, input, &options.flags)?);
        let mut settings = settings(&graph, inputs, &options)?;
        let unacknowledged_bytes =
            SourceOptions::default().unacknowledged_bytes.min(options.buffer_bytes / 2);
        settings.buffer_bytes -= unacknowledged_bytes;
        let links = Links::open(&client.access, &options, &settings).await?;
        let inputs = [(inputs.0, input.into()), (inputs.1, options.flags)];
        let mut post = Post {
            client: client.for_run(run),
            inputs,
            settings,
            unacknowledged_bytes,
            close: options.close,
        };

        let (role, supplies) = loop {
            let probe = post.probe(Some(post.notice(false, Bytes::new()))).await?;
            // Any gateway that runs may hold samples of the gaps that the last one left, and those are before our time.
            let is_alone = probe
                .notices
                .iter()
                .all(|it| it.body.is_empty() || it.hung_up_for.is_some() || it.age >= SILENT_PEER_TIMEOUT);
            let progress = post.progress(&probe).filter(|progress| progress.is_live() || !is_alone);
            // Before any source is opened, so that a mistake does not cost a running gateway its place.
            let noted = post.noted_origin();
            post.settings.origin = options.origin.or(noted).unwrap_or(0);
            post.check_origin(noted)?;
            if let Some(progress) = progress.filter(|_| noted.is_some()) {
                let first = progress.samples.acknowledged;
                break (Role::Standby { first: first - first % post.settings.stretch }, None);
            }
            match post.open_supplies().await {
                Ok(supplies) => {
                    post.await_first_report().await?;
                    break (supplies.role(0, post.settings.stretch), Some(supplies));
                }
                // Another gateway is starting too. The pause lets one of the two win.
                Err(error) if is_deposed(&error) => sleep(SILENCE_TIMEOUT.mul_f64(rand::random())).await,
                Err(error) => return Err(error),
            }
        };
        let (Role::Active { first, .. } | Role::Standby { first }) = role;
        // Another process may join a multicast group on another interface, and then its packets come to us too.
        let has_credentials = client.access.security.has_credentials();
        let admits = move |sender: IpAddr| {
            (has_credentials || sender.to_canonical().is_loopback())
                && (options.senders.is_empty() || options.senders.iter().any(|it| it.contains(sender)))
        };
        let (settled, monitor) = listener::start(socket, admits, post.settings.clone(), first, post.close);
        let mut pool = Pool::new(links.contact(), first, &post.settings, unacknowledged_bytes);
        pool.is_active = supplies.is_some();
        Ok(Gateway { post, pool, links, settled, monitor, role, supplies, opened_at })
    }

    /// What it began as.
    pub fn role(&self) -> Role {
        self.role
    }

    pub fn monitor(&self) -> Monitor {
        self.monitor.clone()
    }

    /// Returns when the senders or the [`Monitor`] have ended it. If it is active then, all that it settled is
    /// acknowledged first. `changed` is told of each new role.
    pub async fn run(self, mut changed: impl FnMut(Role)) -> Result<Counts> {
        let Gateway { post, pool, links, settled, monitor, mut supplies, opened_at, .. } = self;
        let (pool, (probe_sender, mut probes)) = (SharedPool::new(pool), mpsc::channel(1));
        let floor = || pool.look(|pool| pool.backlog.floor());
        let mut standby = Standby::new(post.settings.wait);
        let serve = async {
            loop {
                let is_taking_over = supplies.is_none();
                if is_taking_over && !post.stand_by(&mut standby, &pool, &mut probes, &monitor).await? {
                    return Ok(());
                }
                pool.change(|pool| pool.is_active = true);
                let mut has_opened = false;
                let term = async {
                    let supplies = match supplies.take() {
                        Some(supplies) => supplies,
                        None => post.open_supplies().await?,
                    };
                    has_opened = true;
                    let role = supplies.role(floor(), post.settings.stretch);
                    let announce = async {
                        if is_taking_over {
                            // Serving reports whatever has gone wrong.
                            _ = post.await_first_report().await;
                            changed(role);
                        }
                    };
                    tokio::join!(post.serve(supplies, &pool, &monitor), announce).0
                };
                match term.await {
                    Err(error) if is_deposed(&error) => standby.deposed(has_opened),
                    // The controller may be back long before the buffer is full.
                    Err(error) if is_unanswered(&error) => {}
                    outcome => return outcome,
                }
                pool.change(|pool| (pool.is_active, pool.room) = (false, Room::default()));
                changed(Role::Standby { first: floor() });
            }
        };
        tokio::select! {
            outcome = serve => outcome?,
            never = pool.maintain(&post, settled, &monitor, probe_sender) => match never {},
            never = links.run(&pool, &monitor) => match never {},
            never = follow_others(&post.client, post.inputs[0].0, &post.settings, &monitor) => match never {},
            never = vouch(&post, &pool, &monitor, opened_at) => match never {},
        };
        monitor.outcome()
    }
}

fn is_deposed(error: &Error) -> bool {
    match error {
        Error::Failed(Failure::Fenced | Failure::Absent) => true,
        // The controller's refusals come as text.
        Error::Failed(Failure::Refused(why)) => *why == Failure::Fenced.to_string(),
        Error::OutcomeUnknown(cause) => is_deposed(cause),
        _ => false,
    }
}

/// An error may come of having been deposed. If so, that is returned in its place.
async fn or_deposed(error: Error, source_failure: impl Future<Output = Error>) -> Error {
    timeout(DEPOSITION_TIMEOUT, source_failure).await.ok().filter(is_deposed).unwrap_or(error)
}

fn is_unanswered(error: &Error) -> bool {
    match error {
        Error::Unreachable { .. } | Error::Failed(Failure::OutcomeUnknown) => true,
        Error::OutcomeUnknown(cause) => is_unanswered(cause),
        _ => false,
    }
}

async fn probe(client: &Client, antennas: &Range<usize>, notice: Option<Notice>) -> Result<Probe> {
    match client.request(Request::Probe { range: antennas.clone(), notice }).await? {
        Reply::Probed(probe) => Ok(probe),
        other => Err(unexpected(other)),
    }
}

impl Progress {
    /// Whether a gateway holds both sources, and has been heard from lately.
    fn is_live(&self) -> bool {
        let is_live =
            |it: &SourceProgress| !it.is_absent && it.silence.is_some_and(|it| it < SILENCE_TIMEOUT);
        is_live(&self.samples) && is_live(&self.flags)
    }
}

impl Post {
    fn notice(&self, holds_samples: bool, body: Bytes) -> Notice {
        Notice { inputs: self.inputs.each_ref().map(|(input, _)| *input), holds_samples, body }
    }

    async fn probe(&self, notice: Option<Notice>) -> Result<Probe> {
        probe(&self.client, &self.settings.antennas, notice).await
    }

    /// `None` if no gateway has opened both sources yet.
    fn progress(&self, probe: &Probe) -> Option<Progress> {
        let [samples, flags] =
            self.inputs.each_ref().map(|(input, _)| probe.sources.iter().find(|it| it.input == *input));
        samples.zip(flags).map(|(&samples, &flags)| Progress { samples, flags, can_store: probe.can_store })
    }

    /// Until the controller has heard from both our sources, a gateway that starts after us would take us for dead.
    async fn await_first_report(&self) -> Result<()> {
        let deadline = Instant::now() + SILENCE_TIMEOUT;
        while Instant::now() < deadline
            && !self.progress(&self.probe(None).await?).is_some_and(|it| it.is_live())
        {
            sleep(PROBE_INTERVAL / 5).await;
        }
        Ok(())
    }

    fn noted_origin(&self) -> Option<u64> {
        let sources = self.client.view().sources;
        let ours =
            sources.iter().find(|it| it.input == self.inputs[0].0 && it.range == self.settings.antennas);
        Some(Note::parse(&ours?.note)?.origin)
    }

    fn check_origin(&self, noted: Option<u64>) -> Result<()> {
        match noted.filter(|&noted| noted != self.settings.origin) {
            Some(noted) => {
                Err(Error::Invalid(format!("this stream began at timestamp {noted}, and keeps that origin")))
            }
            None => Ok(()),
        }
    }

    /// Fences whoever had them.
    async fn open_supplies(&self) -> Result<Supplies> {
        let supply = async |(input, name): &(usize, String)| {
            let options = SourceOptions {
                range: Some(self.settings.antennas.clone()),
                unacknowledged_bytes: self.unacknowledged_bytes,
                ..SourceOptions::default()
            };
            Ok::<_, Error>(Supply { input: *input, source: self.client.source(name, options).await? })
        };
        let (mut samples, flags) = tokio::try_join!(supply(&self.inputs[0]), supply(&self.inputs[1]))?;
        let noted = Note::parse(samples.source.note());
        self.check_origin(noted.map(|note| note.origin))?;
        let note = Note { origin: self.settings.origin, flags: Some(flags.input) };
        if noted != Some(note) {
            samples.source.mark(&note.to_string()).await?;
        }
        // Only zeros that stood in for an absent gateway may have run ahead of the samples.
        let stretch = self.settings.stretch;
        let filled = flags.source.filled().last().map_or(0, |filled| filled.end);
        if flags.reach() > samples.reach().div_ceil(stretch).max(filled) {
            // Or else another gateway took over and wrote, between the opening of the two.
            let error =
                Error::Invalid(format!("`{}` has flags for samples that were never fed", self.inputs[1].1));
            return Err(or_deposed(error, samples.source.receipts().failure()).await);
        }
        Ok(Supplies { samples, flags })
    }

    /// Returns true when it is time to take over, and false if there is no more to do.
    async fn stand_by(
        &self,
        standby: &mut Standby,
        pool: &SharedPool,
        probes: &mut mpsc::Receiver<Result<Option<Progress>>>,
        monitor: &Monitor,
    ) -> Result<bool> {
        // This one may be from long ago.
        _ = probes.try_recv();
        let (mut last, mut stopped_at) = (Instant::now(), None);
        while !monitor.has_failed() {
            // One that is told to stop stays until the cluster has its samples, which the active gateway may lack.
            let is_done = pool.look(|pool| pool.has_ended() && !pool.backlog.has_real_samples());
            if monitor.was_stopped() && (is_done || stopped_at.get_or_insert(last).elapsed() > PEER_TIMEOUT) {
                monitor.count_abandoned(pool.look(|pool| pool.backlog.real_samples()));
                break;
            }
            let progress = probes.recv().await.expect("probing never ends");
            let elapsed = std::mem::replace(&mut last, Instant::now()).elapsed();
            let progress = match progress {
                Ok(Some(progress)) => progress,
                Ok(None) => return Ok(true),
                Err(error) if is_unanswered(&error) => continue,
                Err(error) => return Err(error),
            };
            let Progress { samples, flags, can_store } = progress;
            if samples.has_ended {
                break;
            }
            let acknowledged =
                samples.acknowledged.min(flags.acknowledged.saturating_mul(self.settings.stretch));
            let seen = pool.look(|pool| Observation {
                acknowledged,
                is_active_silent: !progress.is_live(),
                can_store,
                // The backlog may be empty all the same, if the active gateway is cut off only from the controller.
                is_ahead: pool.backlog.end() > samples.acknowledged
                    || acknowledged < samples.acknowledged
                    || (self.close && pool.has_ended()),
                has_real_samples: pool.backlog.has_real_samples(),
                comparison: pool.compare(),
            });
            if standby.should_take_over(elapsed, seen) || samples.is_absent || flags.is_absent {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Supplies {
    /// The first position that no predecessor has decided, and that a backlog which starts at `start` can supply.
    fn first(&self, start: u64, stretch: u64) -> u64 {
        self.samples.reach().max(self.flags.reach() * stretch).max(start).next_multiple_of(stretch)
    }

    fn role(&self, start: u64, stretch: u64) -> Role {
        let (source, strays) = (&self.samples.source, self.samples.source.strays());
        let ends = [source.position()].into_iter().chain(strays.iter().map(|stray| stray.end));
        let gaps = ends.zip(strays).filter(|(end, stray)| *end < stray.start).count();
        Role::Active { first: self.first(start, stretch), gaps }
    }
}

impl Supply {
    /// The end of the last token that the cluster has, be it beyond a gap.
    fn reach(&self) -> u64 {
        self.source.strays().last().map_or(self.source.position(), |stray| stray.end)
    }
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
