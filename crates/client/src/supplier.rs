//! Feeding whichever slices of an input the cluster asks for.

use std::collections::HashSet;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use retune_graph::{Graph, Rectangle, Slice};
use retune_protocol::frames::input_shape;
use retune_protocol::limits::MAX_SUPPLIERS;
use retune_protocol::request::{Reply, Request};
use retune_protocol::supply::{Order, OrderId, REPORT_INTERVAL, SupplierReply, SupplierReport, Takeover};
use retune_protocol::view::RunId;
use retune_protocol::{Packing, Source as StateMachine};
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet};

use crate::client::unexpected;
use crate::driver::Driver;
use crate::endpoint::check_slice;
use crate::record::SliceId;
use crate::{Client, Error, Result, Source, SourceOptions, find_input};

/// An order that was refused stands, and is tried again after this long. Each try is a commit and a scan.
const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub struct SupplierOptions {
    /// It can supply every slice that lies within one of these. Any slice of the input, if there are none.
    pub reach: Vec<Slice>,
    /// The slices that it begins, unless they have had a source already. Each slice of the input must be begun by
    /// some supplier or source, since that is how the cluster learns of it.
    pub first: Vec<Slice>,
    /// As in [`SourceOptions`], for each slice.
    pub unacknowledged_bytes: Option<usize>,
    pub packing: Packing,
    pub host: Option<String>,
}

/// Offers this host as a place from which slices of an input can be sent.
///
/// The leader moves a slice here when its supplier elsewhere stays late or has gone. All suppliers of a slice must be
/// able to give the same samples for it, from any position that is not yet acknowledged.
///
/// ```no_run
/// # use retune_client::{Client, Result, Source, Supplier, SupplierOptions};
/// # async fn samples(slice: retune_graph::Slice, position: u64) -> Option<bytes::Bytes> { None }
/// async fn send(mut source: Source) -> Result<()> {
///     while let Some(tokens) = samples(source.part(), source.position()).await {
///         source.send(tokens).await?;
///     }
///     source.close().await
/// }
///
/// # async fn example(client: Client, options: SupplierOptions) -> Result<()> {
/// let mut supplier = Supplier::open(&client, "antennas", options).await?;
/// while let Some(source) = supplier.next().await? {
///     tokio::spawn(async move {
///         if let Err(error) = send(source).await && !error.will_pass() {
///             eprintln!("{error}");
///         }
///     });
/// }
/// # Ok(()) }
/// ```
pub struct Supplier {
    sources: mpsc::Receiver<Result<Source>>,
    refusal: Refusal,
    /// Dropping it ends the reports.
    _reporter: JoinSet<()>,
}

/// Why a slice last could not be opened.
type Refusal = Arc<Mutex<Option<String>>>;

/// Reports to the leader, and opens the slices that it names.
struct Reporter {
    client: Client,
    run: RunId,
    graph: Arc<Graph>,
    options: SourceOptions,
    report: SupplierReport,
    standby: Option<Arc<Driver<StateMachine>>>,
    duties: Vec<Duty>,
    /// Those that are over, for as long as the caller holds their sources.
    ended: Vec<Duty>,
    /// Each says whether it got its slice. It fails if that was refused for good.
    openings: JoinSet<Result<bool>>,
    refusal: Refusal,
    sources: mpsc::Sender<Result<Source>>,
}

/// An order that has been taken up. It lasts as long as its source does.
struct Duty {
    order: Order,
    source: Weak<Driver<StateMachine>>,
    opening: AbortHandle,
}

impl Supplier {
    /// Returns once the leader has accepted the offer. From then on the supplier waits out any outage.
    pub async fn open(client: &Client, input: &str, options: SupplierOptions) -> Result<Supplier> {
        let SupplierOptions { mut reach, first, unacknowledged_bytes, packing, host } = options;
        client.allow_detours();
        let (run, graph) = client.run().await?;
        let (input, whole) = find_input(&graph, input)?;
        if reach.is_empty() {
            reach.push(Slice::default());
        }
        let rectangles = |slices: &[Slice]| -> Result<Vec<Rectangle>> {
            slices.iter().map(|it| check_slice(whole, it).map(|()| Rectangle::of(whole, it))).collect()
        };
        let host = host.unwrap_or_else(retune_net::host_name);
        let report = SupplierReport {
            id: rand::random(),
            input,
            host: host.clone(),
            reach: rectangles(&reach)?,
            first: rectangles(&first)?,
            sending: Vec::new(),
            awaited: Vec::new(),
            is_ready: false,
        };
        client.until_loaded(run).await?;
        let ((sender, sources), refusal) = (mpsc::channel(1), Refusal::default());
        let mut reporter = Reporter {
            client: client.for_run(run),
            run,
            graph,
            options: SourceOptions { unacknowledged_bytes, packing, host: Some(host), ..Default::default() },
            report,
            standby: None,
            duties: Vec::new(),
            ended: Vec::new(),
            openings: JoinSet::new(),
            refusal: refusal.clone(),
            sources: sender,
        };
        let reply = reporter.exchange().await?;
        if reply.is_turned_away {
            return Err(Error::Rejected(format!("the run has {MAX_SUPPLIERS} suppliers already")));
        }
        let mut task = JoinSet::new();
        task.spawn(reporter.run(reply));
        Ok(Supplier { sources, refusal, _reporter: task })
    }

    /// Waits for the next slice to send. `None` once all within reach have been closed. It may be cancelled.
    ///
    /// Send [`Source::part`] from [`Source::position`] on, while you go on calling this, since a supplier may have
    /// several slices at once. When a slice moves on, its source fails with an error that [`Error::is_slice_taken`].
    /// The slice of a source that is dropped goes to another supplier, or comes back here. Drop one that has failed:
    /// until then this supplier counts as waiting for that slice's samples, and does not end a fill of it.
    ///
    /// A slice that cannot be opened is logged, and tried again. This fails for that only if the refusal will not
    /// [pass](Error::will_pass), and the slice is one that this supplier was to begin, or it has no other.
    pub async fn next(&mut self) -> Result<Option<Source>> {
        self.sources.recv().await.transpose()
    }

    /// The last refusal that has been logged since the last call, for a caller that keeps a log of its own.
    pub fn take_refusal(&self) -> Option<String> {
        self.refusal.lock().expect("nothing panics with it").take()
    }
}

impl Reporter {
    async fn run(mut self, mut reply: SupplierReply) {
        while !reply.has_ended {
            reply.orders.into_iter().for_each(|order| self.take_up(order));
            if self.standby.is_none() {
                self.standby = Some(self.new_standby());
            }
            let refusal = tokio::time::timeout(REPORT_INTERVAL, self.next_opening()).await;
            let next = match refusal {
                Ok(Err(error)) => Err(error),
                _ => self.exchange().await,
            };
            reply = match next {
                Err(error) if error.will_pass() => SupplierReply::default(),
                Err(error) => return self.sources.send(Err(error)).await.unwrap_or_default(),
                Ok(reply) => reply,
            };
        }
    }

    /// Waits for a slice to open, which is then reported at once, or for a refusal that ends this supplier.
    async fn next_opening(&mut self) -> Result<()> {
        while let Some(outcome) = self.openings.join_next().await {
            match outcome {
                Ok(Ok(true)) => return Ok(()),
                Ok(Err(error)) if !self.duties.iter().any(Duty::is_open) => return Err(error),
                _ => {}
            }
        }
        std::future::pending().await
    }

    async fn exchange(&mut self) -> Result<SupplierReply> {
        let mut sending = Vec::new();
        let ended = self.duties.extract_if(.., |duty| {
            let state = duty.source.upgrade().and_then(|it| it.look(|source| source.sending(duty.order.id)));
            state.map(|it| sending.push(it)).is_none() && duty.opening.is_finished()
        });
        self.ended.extend(ended);
        self.ended.retain(Duty::is_open);
        let awaited = HashSet::<_>::from_iter(self.ended.iter().map(|duty| duty.order.slice.clone()));
        let awaited = Vec::from_iter(awaited);
        let is_ready = self.standby.as_ref().is_some_and(|it| it.look(StateMachine::is_warm));
        let report = SupplierReport { sending, awaited, is_ready, ..self.report.clone() };
        match self.client.request(Request::Supply(Box::new(report))).await? {
            Reply::Supply(reply) => Ok(reply),
            other => Err(unexpected(other)),
        }
    }

    /// It is fitted for the widest slice that is known.
    fn new_standby(&self) -> Arc<Driver<StateMachine>> {
        let (view, input) = (self.client.view(), self.report.input);
        let whole = input_shape(&self.graph, input);
        let known = view.sources.iter().filter(|it| it.input == input).map(|it| &it.range);
        let widest = known.chain(&self.report.first).max_by_key(|it| it.elements(whole));
        let slice = SliceId { input, range: widest.cloned().unwrap_or_else(|| Rectangle::whole(whole)) };
        self.client.start_source(self.run, &self.graph, &slice, &self.options, StateMachine::standing_by)
    }

    fn take_up(&mut self, order: Order) {
        if self.duties.iter().any(|duty| duty.order == order) {
            return;
        }
        self.duties.extract_if(.., |duty| duty.order.slice == order.slice).for_each(|it| it.opening.abort());
        let driver = self.standby.take().unwrap_or_else(|| self.new_standby());
        let slice = SliceId { input: self.report.input, range: order.slice.clone() };
        driver.act(|source| source.assign(&order, self.options.packing_of(&self.graph, &slice)));
        let (client, graph, options) = (self.client.clone(), self.graph.clone(), self.options.clone());
        let (source, sources, takeover) = (Arc::downgrade(&driver), self.sources.clone(), order.takeover);
        let (is_first, refusal) = (order.id == OrderId::FIRST, self.refusal.clone());
        let opening = self.openings.spawn(async move {
            let open = async {
                let mut source = client.finish_opening(driver, graph, slice, &options).await?;
                source.check_as_flags(&client).await.map(|()| source)
            };
            match open.await {
                Ok(source) => Ok(sources.send(Ok(source)).await.is_ok()),
                // The leader sees that the order came to nothing, and gives another.
                Err(error) if takeover == Takeover::AtEdge || error.is_slice_taken() => {
                    tracing::info!(%error, "did not get a slice");
                    Ok(false)
                }
                Err(error) if is_first && !error.will_pass() => {
                    _ = sources.send(Err(error)).await;
                    Ok(false)
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot open a slice");
                    *refusal.lock().expect("nothing panics with it") = Some(error.to_string());
                    tokio::time::sleep(RETRY_DELAY).await;
                    if error.will_pass() { Ok(false) } else { Err(error) }
                }
            }
        });
        self.duties.push(Duty { order, source, opening });
    }
}

impl Duty {
    /// Whether the caller has been given its source, and still holds that.
    fn is_open(&self) -> bool {
        self.opening.is_finished() && self.source.strong_count() > 0
    }
}
