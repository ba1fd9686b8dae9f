//! Operating a cluster.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use retune_compiler::Compiled;
use retune_graph::{Graph, Position};
use retune_net::{ClusterFile, Security};
use retune_protocol::request::{NodeSelection, Reply, Request, Switch};
use retune_protocol::status::{Decision, LossStatus, Status};
use retune_protocol::view::{ClusterVersion, OtherVersion, RunId, Versions, View};
use retune_protocol::{Epoch, Failure, Operator, REQUEST_LEASE, StateMachine, ViewRefusal};
use retune_shell::build;
use tokio::time::timeout;

use crate::driver::{Access, Driver};
use crate::{Error, Result};

/// Long enough for etcd and then the controllers each to elect a leader.
const PATIENCE: Duration = Duration::from_secs(15);
// Once a client gives up, its request must have acted or lapsed, even if the two clocks run at other rates.
const _: () = assert!(PATIENCE.as_secs() >= REQUEST_LEASE.as_secs() * 3 / 2);
/// Decisions that were asked for with a confirmed status come with it, unless the control store hangs just then.
const WHY_TIMEOUT: Duration = Duration::from_secs(1);

/// Cheap to clone.
///
/// A request is meant for the run that the client knows of when it is made, and acts at most once. After an error it
/// never acts, though it may have acted already if [`Error::is_outcome_unknown`]. One that is dropped is not sent
/// again, and has acted or lapsed within [`REQUEST_LEASE`].
#[derive(Clone)]
pub struct Client {
    pub(crate) access: Access,
    pub(crate) operator: Arc<Driver<Operator>>,
    /// The run that every request is meant for, if one has been chosen.
    pub(crate) run: Option<RunId>,
    /// How long a request, or the opening of a source or consumer, goes on with no controller in reach.
    pub patience: Duration,
}

impl Client {
    /// Connects to the cluster that a `cluster.toml` describes.
    pub async fn open(path: impl AsRef<Path>) -> Result<Client> {
        Client::connect(&ClusterFile::read(path.as_ref())?).await
    }

    /// Returns once the leading controller has answered.
    pub async fn connect(file: &ClusterFile) -> Result<Client> {
        let client = Client::new(file)?;
        client.latest_status().await?;
        Ok(client)
    }

    /// Connects in the background.
    pub fn new(file: &ClusterFile) -> Result<Client> {
        let access = Access { controllers: file.controllers.clone(), security: Security::new(file)? };
        let operator = Arc::new(Driver::start(&access, Operator::new(build, rand::random())));
        Ok(Client { access, operator, run: None, patience: PATIENCE })
    }

    /// Another client for the same run, with connections of its own in the present runtime.
    pub fn apart(&self) -> Client {
        let operator = Driver::start(&self.access, self.with_detours(Operator::new(build, rand::random())));
        Client { operator: Arc::new(operator), ..self.clone() }
    }

    /// From now on it goes through nodes if it cannot reach the leader. They have room for few, so call this only if a
    /// stream depends on this client's own view or requests.
    pub(crate) fn allow_detours(&self) {
        self.operator.act(|operator| operator.allow_detours(operator.carriers()));
    }

    pub(crate) fn with_detours<M: StateMachine>(&self, mut machine: M) -> M {
        machine.allow_detours(self.operator.look(Operator::carriers));
        machine
    }

    /// A client whose requests are meant for `run`, and are refused while another is running.
    pub fn for_run(&self, run: RunId) -> Client {
        Client { run: Some(run), ..self.clone() }
    }

    /// A client for the run that is running now. Whatever takes several steps must use one.
    pub async fn for_this_run(&self) -> Result<Client> {
        Ok(self.for_run(self.run().await?.0))
    }

    /// What the controller has committed, as of a moment ago.
    pub fn view(&self) -> View {
        self.operator.look(|operator| operator.resolved().view.clone())
    }

    pub(crate) fn submitted_program(&self) -> Result<retune_graph::Program> {
        let view = self.view();
        if self.run.is_some_and(|meant| view.run_id() != Some(meant)) {
            return Err(Failure::Stopped.into());
        }
        Ok(view.run.as_ref().and_then(|run| run.program.unpack()).ok_or(Failure::NoRun)?)
    }

    /// The newest plan in force, as of a moment ago.
    pub fn plan(&self) -> Option<Arc<Compiled>> {
        self.operator.look(|operator| {
            let resolved = operator.resolved();
            resolved.run.as_ref()?.plans.get(&resolved.view.plans.log.last()?.epoch).cloned()
        })
    }

    /// The program that is running.
    pub async fn graph(&self) -> Result<Arc<Graph>> {
        Ok(self.run().await?.1)
    }

    /// Asks the controller, so that a run which has only just begun or ended is not missed.
    pub async fn run(&self) -> Result<(RunId, Arc<Graph>)> {
        self.status().await?;
        let run = self
            .operator
            .look(|operator| operator.resolved().run.as_ref().map(|run| (run.id, run.graph.clone())));
        match run {
            Some((id, _)) if self.run.is_some_and(|meant| meant != id) => Err(Failure::Stopped.into()),
            run => run.ok_or(Failure::NoRun.into()),
        }
    }

    /// Never older than this call. So it waits while the control store hangs.
    pub async fn status(&self) -> Result<Status> {
        self.ask_status(Request::Status).await
    }

    /// The same, to show to people and never to act on. While the control store hangs it is not [`Status::confirmed`].
    pub async fn latest_status(&self) -> Result<Status> {
        let mut unconfirmed = Vec::new();
        loop {
            let status = self.ask_status(Request::LatestStatus).await?;
            // Each call goes to the next controller. If one answers again, none of the others can do better.
            if status.confirmed
                || self.access.controllers.len() == 1
                || unconfirmed.contains(&status.controller)
            {
                return Ok(status);
            }
            unconfirmed.push(status.controller);
            self.operator.act(Operator::leave_controller);
        }
    }

    /// The [latest status](Client::latest_status), and the controller's recent decisions if they can be had.
    pub async fn overview(&self) -> Result<(Status, Option<Vec<Decision>>)> {
        let id = self.operator.act(|operator| operator.request(Request::Why));
        let _in_flight = InFlight { operator: &self.operator, id };
        let status = self.latest_status().await?;
        let wait = if status.confirmed { WHY_TIMEOUT } else { Duration::ZERO };
        match timeout(wait, self.until(|operator| Ok(operator.reply(id)))).await {
            Ok(Ok(Ok(Reply::Why(decisions)))) => Ok((status, Some(decisions))),
            _ => Ok((status, None)),
        }
    }

    async fn ask_status(&self, request: Request) -> Result<Status> {
        match self.request(request).await? {
            Reply::Status(status) => Ok(*status),
            other => Err(unexpected(other)),
        }
    }

    /// The controller's recent decisions.
    pub async fn why(&self) -> Result<Vec<Decision>> {
        match self.request(Request::Why).await? {
            Reply::Why(decisions) => Ok(decisions),
            other => Err(unexpected(other)),
        }
    }

    /// Returns the new plan's epoch and cut, once it has taken over.
    pub async fn switch(&self, switch: Switch) -> Result<(Epoch, Position)> {
        match self.request(Request::Switch(switch)).await? {
            Reply::Switched { epoch, cut } => Ok((epoch, cut)),
            other => Err(unexpected(other)),
        }
    }

    /// Pauses or releases the tuner. Dead nodes are routed round either way.
    pub async fn tune(&self, on: bool) -> Result<()> {
        self.order(Request::Tune { on }).await
    }

    /// Returns once the nodes can be turned off without loss or delay.
    pub async fn drain(&self, selection: NodeSelection) -> Result<()> {
        self.order(Request::Drain { selection, undo: false }).await
    }

    /// Puts drained nodes back in service.
    pub async fn undrain(&self, selection: NodeSelection) -> Result<()> {
        self.order(Request::Drain { selection, undo: true }).await
    }

    /// Drops a node that is down from the status. This is refused if the node may have the last copy of
    /// acknowledged input, unless `accept_loss` gives that input up.
    pub async fn forget(&self, node: &str, accept_loss: bool) -> Result<()> {
        self.order(Request::Forget { node: node.into(), accept_loss }).await
    }

    /// Goes on without the input that no node in service has, and has sources wait no longer for the nodes that are
    /// down. Returns what was given up.
    pub async fn give_up(&self) -> Result<Vec<LossStatus>> {
        let loss = match self.request(Request::GiveUp).await? {
            Reply::GivenUp { loss } => loss.map(|version| version.0),
            other => return Err(unexpected(other)),
        };
        // It has acted, so nothing may fail from here on.
        let losses = self.operator.look(|operator| operator.resolved().losses());
        Ok(losses.into_iter().filter(|it| Some(it.number) == loss).collect())
    }

    /// Commits this release's newest cluster version, and returns it. This is refused unless every process is known
    /// to speak it. With `force`, only the leader and the live nodes need to.
    pub async fn finish_upgrade(&self, force: bool) -> Result<ClusterVersion> {
        let to = Versions::OURS.newest;
        self.order(Request::FinishUpgrade { to, force }).await.map(|()| to)
    }

    /// Why the leader has shut this process out, if it has.
    pub(crate) fn other_version(&self) -> Option<OtherVersion> {
        match self.operator.look(Operator::refusal)? {
            ViewRefusal::OtherVersion(why) => Some(why),
            _ => None,
        }
    }

    /// Stops holding output for a subscription.
    pub async fn unsubscribe(&self, name: &str) -> Result<()> {
        self.order(Request::Unsubscribe { name: name.into() }).await
    }

    /// Ends the run. Refused if it has finished output that has not been read.
    pub async fn stop(&self) -> Result<()> {
        self.order(Request::Stop { discard_unread: false }).await
    }

    /// Ends the run and discards all its data, read or not.
    pub async fn stop_discarding_unread(&self) -> Result<()> {
        self.order(Request::Stop { discard_unread: true }).await
    }

    pub(crate) async fn order(&self, request: Request) -> Result<()> {
        self.request(request).await.map(drop)
    }

    pub(crate) async fn request(&self, request: Request) -> Result<Reply> {
        self.request_for(self.run, request).await
    }

    pub(crate) async fn request_for(&self, run: Option<RunId>, request: Request) -> Result<Reply> {
        let id = self.operator.act(|operator| operator.request_for(run, request));
        let in_flight = InFlight { operator: &self.operator, id };
        let answer = self.until(|operator| match (operator.reply(id), operator.refusal()) {
            (None, Some(why)) => Err(Error::Rejected(why.to_string())),
            (reply, _) => Ok(reply),
        });
        match answer.await.map_err(|error| error.giving_up(in_flight.withdraw()))? {
            Ok(Reply::OutcomeUnknown) => Err(Failure::OutcomeUnknown.into()),
            reply => reply.map_err(|error| Error::Rejected(error.to_string())),
        }
    }

    pub(crate) async fn until<T>(
        &self,
        attempt: impl FnMut(&mut Operator) -> Result<Option<T>>,
    ) -> Result<T> {
        self.operator.until_or_alone(self.patience, attempt).await
    }
}

/// A request that is withdrawn when its caller stops waiting, for whatever reason.
struct InFlight<'a> {
    operator: &'a Driver<Operator>,
    id: u64,
}

impl InFlight<'_> {
    /// Returns whether the request may act all the same.
    fn withdraw(&self) -> bool {
        self.operator.act(|operator| operator.withdraw(self.id))
    }
}

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        // If the machine has panicked, its lock would panic again.
        if !std::thread::panicking() {
            self.withdraw();
        }
    }
}

pub(crate) fn unexpected(reply: Reply) -> Error {
    Error::Rejected(format!("the controller's reply does not fit the request: {reply:?}"))
}
