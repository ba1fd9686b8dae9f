//! The gateway between digitisers, which cannot be slowed, and a cluster, which loses nothing.
//!
//! [`retune_gateway`] makes every decision, and this module does its I/O. The threads of `listener` read
//! and decode the packets, and one writes the salvage file. One task reports to the controller, talks to the slice's other gateways,
//! and feeds the cluster.
//!
//! To the cluster, the active gateway is an ordinary source of two inputs: the samples, with zeros where none came, and
//! flags that say where that was. Flags are sent only after their samples are acknowledged. So no crash leaves a flag
//! without its samples, and `mend` can make up the flags that one lacks.

mod active;
mod anchor;
mod arrivals;
mod counts;
mod coverage;
mod decoder;
mod fitting;
pub(crate) mod link;
mod listener;
mod merge;
mod meter;
mod offer;
mod options;
mod placement;
mod post;
mod programs;
mod reader;
mod reporter;
mod salvager;
mod shared;
mod shedder;
mod socket;
mod subnet;
mod unusable;
mod verdict_store;

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use retune_formats::spead::salvage::stream_tag;
use retune_gateway::{Phase, SILENCE_TIMEOUT};
use tokio::time::sleep;

pub use self::counts::{Counts, SalvageCounts};
use self::coverage::Coverage;
use self::link::Links;
use self::listener::Listener;
pub use self::merge::SalvageMerge;
use self::meter::Meter;
use self::offer::Offer;
pub use self::options::GatewayOptions;
use self::options::settings;
use self::placement::Placement;
use self::post::{Inlets, Post, is_deposed, is_handed_over};
use self::reporter::Reporter;
use self::salvager::{SalvageOptions, Salvager};
pub use self::shared::Monitor;
use self::shared::Shared;
pub use self::socket::{Port, bind};
pub use self::subnet::Subnet;
use self::verdict_store::VerdictStore;
use crate::record::{Senders, check_packing};
use crate::{Client, Error, Result};

/// A gateway whose takeover was refused asks again no sooner.
const RETRY_DELAY: Duration = Duration::from_millis(200);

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
    shared: Arc<Shared>,
    reporter: Reporter,
    links: Links,
    listener: Listener,
    role: Role,
    /// The sources that it opened at its start, if it was active then.
    inlets: Option<Inlets>,
}

impl Gateway {
    /// Packets are taken from when this returns.
    pub async fn open(client: &Client, input: &str, port: Port, options: GatewayOptions) -> Result<Gateway> {
        let (epoch, address, socket) = (Instant::now(), port.address(), port.socket);
        let ip = address.ip().to_canonical();
        // Without credentials, a gateway that has joined a group takes only the packets of its own machine.
        let has_credentials = client.access.security.has_credentials();
        if options.senders.is_empty() && !ip.is_loopback() && (has_credentials || !ip.is_multicast()) {
            return Err(Error::Invalid(format!(
                "anybody who reaches {ip} could put samples in, so name the digitisers with --senders, or give \
                 --senders 0.0.0.0/0,::/0"
            )));
        }
        let unix_epoch = UNIX_EPOCH.elapsed().unwrap_or_default();
        let (run, graph) = client.run().await?;
        let client = client.for_run(run);
        client.allow_detours();
        let (coverage, statements) =
            (Coverage::new(&graph, input, &options.flags, options.slice.clone())?, client.statements()?);
        let ([samples, _], token) = (coverage.inputs, coverage.grid.token().clone());
        let stated = statements.of_present(samples);
        let expected = statements.expected(samples, statements.present());
        let layout =
            options.layout.fit(&token, &expected).map_err(|error| Error::Invalid(error.to_string()))?;
        let (packing, present) =
            (options.layout.packing(&token), graph.input_before(samples, statements.present()));
        packing.map_or(Ok(()), |it| check_packing(&graph, samples, it, present..u64::MAX))?;
        let settings = settings(&graph, &coverage, &layout, stated.sample_rate, &options)?;
        let mut decoder = options.decoder(&layout.packets, unix_epoch)?;
        if settings.sample_rate.is_none() {
            tracing::warn!("the program has no parameter `sample_rate`, so a wrong clock cannot be detected");
        }
        socket::fit_buffer(&socket, &settings).map_err(Error::Listen)?;
        // Fresh pages come slower than packets do, so a backlog that needed them would only grow.
        let working_bytes = options.working_bytes(&settings);
        if working_bytes > retune_buffer::usage().resident {
            std::thread::spawn(move || retune_buffer::reserve(working_bytes));
        }
        let name = format!("{input}-{}", coverage.label());
        let path = salvager::new_path(options.salvage.as_deref(), &name)?;
        let (verdict_store, verdicts) = VerdictStore::open(&path, &name, &layout.packets);
        let salvager = Salvager::start(SalvageOptions {
            path,
            max_file_bytes: options.max_salvage_bytes,
            max_queued_bytes: options.queue_bytes(),
            destination: address,
            stream: stream_tag(run.0, samples),
            epoch,
        });
        let links = Links::open(&client, &options, &layout, &coverage, settings.tiling.lanes()).await?;
        let offer = Offer::new(&client, &coverage, &options);
        let mut post = Post {
            client,
            names: [input.into(), options.flags.clone()],
            graph,
            placement: Placement::new(&coverage, &options, &layout, &stated, &expected),
            senders: Senders::default(),
            packing,
            present,
            is_alone: false,
            meter: Arc::new(Meter::new(&coverage.grid, &coverage.slice, expected.unpackings.first())),
            coverage,
            settings,
            unacknowledged_bytes: options.source_bytes(),
            host: options.host.clone(),
            verdict_store,
            offer,
        };
        let reporter = Reporter::new(&post, links.contact(), address);

        let (role, inlets) = choose_role(&mut post, &reporter).await?;
        let handed_over = inlets.iter().flat_map(|it| post.verdict_store.handed_over(&it.samples));
        let verdicts = Vec::from_iter(verdicts.into_iter().chain(handed_over));
        // Any descriptors that are in the socket already are newer than these.
        decoder.handle_verdicts(Duration::ZERO, &verdicts);
        let (Role::Active { first, .. } | Role::Standby { first }) = role;
        // A predecessor's gaps lie before that, and packets for them may still be on their way.
        let (gap, stretch) = (inlets.as_ref().map(|it| it.samples.position()), post.settings.stretch);
        let first = gap.map_or(first, |it| it - it % stretch);
        let shared_token = address.ip().is_multicast().then_some(token);
        let shared =
            Arc::new(Shared::new(post.settings.clone(), first, decoder, salvager, shared_token, epoch));
        programs::tell_programs(&post, &shared);
        fitting::tell_sockets(&post, &shared);
        let anchor = anchor::anchor(&post, &stated, &options, first, unix_epoch);
        shared.change(|machine, _| machine.handle_anchor(anchor));
        if post.senders.is_origin_guessed {
            shared.change(|machine, _| machine.handle_unknown_origin());
        }
        if let Some(inlets) = &inlets {
            post.activate(inlets, &shared);
        }
        reporter.report(&shared, true).await?;

        // Another process may join a multicast group on another interface, and then its packets come to us too.
        let queue_bytes = options.undecoded_bytes();
        let admits = move |sender: IpAddr| {
            (has_credentials || sender.to_canonical().is_loopback())
                && (options.senders.is_empty() || options.senders.iter().any(|it| it.contains(sender)))
        };
        let listener = Listener::start(socket, queue_bytes, &post.settings, admits, shared.clone())?;
        Ok(Gateway { post, shared, reporter, links, listener, role, inlets })
    }

    /// What it began as.
    pub fn role(&self) -> Role {
        self.role
    }

    pub fn monitor(&self) -> Monitor {
        Monitor(self.shared.clone())
    }

    /// Returns when the senders or the [`Monitor`] have ended it. However it ends, all that it heard is acknowledged
    /// or salvaged by then, or else the error says so. `changed` is told of each new role.
    pub async fn run(self, changed: impl FnMut(Role)) -> Result<Counts> {
        let Gateway { post, shared, reporter, mut links, mut listener, inlets, .. } = self;
        let outcome = tokio::select! {
            outcome = follow_phases(&post, &shared, &reporter, inlets, changed) => outcome,
            error = reporter.keep_reporting(&shared) => Err(error),
            Err(error) = programs::follow_programs(&post, &shared) => Err(error),
            Err(error) = fitting::follow_sockets(&post, &shared) => Err(error),
            error = listener.failure() => Err(error),
            () = shared.abandoned.notified() => Err(Error::Abandoned),
            never = links.run(&shared, &reporter) => match never {},
            never = post.verdict_store.keep_saving(&shared) => match never {},
        };
        links.take_leave(&shared, &reporter).await;
        let outcome = outcome.and(listener.finish());
        post.verdict_store.save(&shared).await.unwrap_or_else(|error| post.verdict_store.warn(&error));
        outcome.map(|()| shared.counts())
    }
}

/// Settles the origin, and opens the sources unless another gateway of the slice runs.
async fn choose_role(post: &mut Post, reporter: &Reporter) -> Result<(Role, Option<Inlets>)> {
    let stretch = post.settings.stretch;
    loop {
        let (progress, is_alone) = reporter.probe().await?;
        // Before any source is opened, so that a mistake does not cost a running gateway its place.
        let view = post.client.view();
        post.is_alone = is_alone;
        post.senders = post.placement.choose(&view, is_alone)?;
        post.settings.origin = post.senders.origin;
        let has_predecessor = post.check_record()?;
        // Any gateway that runs may hold samples of the gaps that the last one left, and those are before our time.
        if let Some(progress) = progress.filter(|it| has_predecessor && (it.is_live() || !is_alone)) {
            return Ok((Role::Standby { first: progress.acknowledged / stretch * stretch }, None));
        }
        match post.open_inlets().await {
            Ok(inlets) => {
                reporter.await_live(None).await?;
                return Ok((inlets.role(0, stretch), Some(inlets)));
            }
            // Another gateway is starting too. The pause lets one of the two win.
            Err(error) if is_deposed(&error) => sleep(SILENCE_TIMEOUT.mul_f64(rand::random())).await,
            // It listens meanwhile, and goes on trying.
            Err(error @ Error::Failed(_)) if error.will_pass() => {
                tracing::warn!(%error, "cannot take the slice for now");
                return Ok((
                    Role::Standby { first: progress.map_or(0, |it| it.acknowledged) / stretch * stretch },
                    None,
                ));
            }
            Err(error) => return Err(error),
        }
    }
}

/// Stands by, takes over and serves as the machine says, until it has finished.
async fn follow_phases(
    post: &Post,
    shared: &Shared,
    reporter: &Reporter,
    mut inlets: Option<Inlets>,
    mut changed: impl FnMut(Role),
) -> Result<()> {
    let mut refusal = None;
    loop {
        let term = async {
            let phase = shared.until(|machine| Some(machine.phase()).filter(|it| *it != Phase::Standby));
            let (phase, turn) = tokio::select! {
                biased;
                phase = phase => (phase, None),
                turn = post.await_turn(shared) => (Phase::TakingOver, turn),
            };
            let inlets = match (inlets.take(), turn) {
                (Some(inlets), _) => return post.serve(inlets, shared).await,
                (None, Some(inlets)) => inlets,
                (None, None) if phase == Phase::TakingOver => post.open_inlets().await?,
                (None, None) => return Ok(()),
            };
            let role = post.activate(&inlets, shared);
            let announce = async {
                // Serving reports whatever has gone wrong.
                _ = reporter.await_live(Some(shared)).await;
                changed(role);
            };
            tokio::join!(post.serve(inlets, shared), announce).0
        };
        match term.await {
            Err(error) if is_handed_over(&error) => shared.change(|machine, _| machine.handle_relieved()),
            // The controller, or lost input, may be back long before the buffer is full.
            Err(error) if error.will_pass() => {
                shared.change(|machine, _| machine.handle_deposed());
                if !is_deposed(&error) {
                    if refusal.replace(error.to_string()) != refusal {
                        tracing::warn!(%error, "cannot take the slice over for now");
                    }
                    sleep(RETRY_DELAY).await;
                }
            }
            outcome => return outcome,
        }
        let first = shared.lock().machine.floor();
        changed(Role::Standby { first });
    }
}
