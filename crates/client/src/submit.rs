//! The requests that come with tables: starting a run, and changing a table in it.

use std::fmt::Display;
use std::time::Duration;

use bytes::Bytes;
use retune_graph::{Graph, Position, TableId};
use retune_protocol::Failure;
use retune_protocol::controller::start_timeout;
use retune_protocol::limits::MAX_PROGRAM_BYTES;
use retune_protocol::request::{Reply, Request, Submission, Switch};
use retune_protocol::view::{Dealing, Run, RunId, TableEntry};
use retune_stages::{Loaded, check_table};

use crate::client::unexpected;
use crate::endpoint::find_output;
use crate::{Client, DEFAULT_SUBSCRIPTION, Error, Result};

/// How often the controller hears that a submitter is still there.
const SUBMITTING_EVERY: Duration = Duration::from_secs(1);

// When to turn on those that are off: see crates/cli/src/commands/submit.rs.
#[derive(Clone, Debug)]
pub struct SubmitOptions {
    /// A promise that no table will change, which lets output go on with no controller at all.
    pub fixed_tables: bool,
    /// How soon a change of table can act, and so how long output goes on with no controller.
    pub lead: Duration,
    pub dealing: Dealing,
    pub tune: bool,
    pub first_plan: Switch,
    /// Output is held for each of these from the start: every output for `NAME`, and only one for `NAME=OUTPUT`.
    pub subscriptions: Vec<String>,
    /// How long input is kept after it is needed, as far as the disks allow.
    pub keep: Duration,
    /// Zeros stand in for any source that stays away for this long, whatever the program says.
    pub fill_after: Option<Duration>,
    /// How long input that has lost both its copies is waited for. If not given, until [`Client::give_up`].
    pub give_up_after: Option<Duration>,
}

impl Default for SubmitOptions {
    fn default() -> SubmitOptions {
        SubmitOptions {
            fixed_tables: false,
            lead: Run::USUAL_LEAD,
            dealing: Dealing::default(),
            tune: true,
            first_plan: Switch::default(),
            subscriptions: vec![DEFAULT_SUBSCRIPTION.into()],
            keep: Duration::ZERO,
            fill_after: None,
            give_up_after: None,
        }
    }
}

impl Client {
    /// Returns once the tables are safe on the nodes and the first plan runs.
    pub async fn submit(&self, loaded: &Loaded, options: SubmitOptions) -> Result<RunId> {
        let SubmitOptions {
            fixed_tables,
            lead,
            dealing,
            tune,
            first_plan,
            subscriptions,
            keep,
            fill_after,
            give_up_after,
        } = options;
        let program = loaded.program.clone();
        if program.includes.values().chain([&program.text]).map(String::len).sum::<usize>()
            > MAX_PROGRAM_BYTES
        {
            let problem =
                format!("the program is over {MAX_PROGRAM_BYTES} bytes; move its tables to .npy files");
            return Err(Error::Invalid(problem));
        }
        let (tables, contents): (Vec<_>, Vec<_>) = first_versions(loaded)?.into_iter().unzip();
        let subscriptions = held_outputs(&loaded.graph, &subscriptions)?;

        let id = RunId(rand::random());
        let lead = (!fixed_tables && !tables.is_empty()).then_some(lead);
        let stated = program.fill_timeouts().map_err(Box::new)?;
        let fill_after = stated.into_iter().map(|stated| fill_after.or(stated)).collect();
        let run = Run { id, program, lead, hedging: true, keep, dealing, fill_after };
        let submission = Submission { run, tables, subscriptions, first_plan, tune, give_up_after };
        let stay_in_touch = async {
            loop {
                // Whatever is wrong, the submission meets it too.
                _ = self.order(Request::Submitting { run: id }).await;
                tokio::time::sleep(SUBMITTING_EVERY).await;
            }
        };
        tokio::select! {
            // So that the controller knows of us before it has the submission.
            biased;
            never = stay_in_touch => never,
            started = self.start(submission, contents) => started.map(|()| id),
        }
    }

    /// `contents` are those of the submission's tables.
    async fn start(&self, submission: Submission, contents: Vec<Bytes>) -> Result<()> {
        let (id, tables) = (submission.run.id, submission.tables.clone());
        self.order(Request::Submit(submission)).await?;
        for (entry, bytes) in tables.iter().zip(contents) {
            self.operator.act(|operator| operator.upload(id, entry.hash, bytes));
        }
        let running = self.until(|operator| match &operator.resolved().view {
            view if view.run_id() != Some(id) => Err(Failure::Stopped.into()),
            view => match &view.marks.fault {
                Some(fault) => Err(Failure::Halted(fault.clone()).into()),
                None => Ok((!view.plans.log.is_empty()).then_some(())),
            },
        });
        let limit = start_timeout(tables.iter().map(|entry| entry.bytes).sum());
        let (mut running, mut left) = (std::pin::pin!(running), limit);
        let outcome = loop {
            if let Ok(outcome) = tokio::time::timeout(left, &mut running).await {
                break outcome;
            }
            left = limit.saturating_sub(self.operator.act(|operator| operator.upload_lull()));
            if left.is_zero() {
                return Err(self.withdraw_run(id, limit).await);
            }
        };
        // The run has been accepted, and may start whether or not we hear of it.
        outcome.map_err(|error| {
            let may_start = matches!(error, Error::Unreachable { .. });
            error.giving_up(may_start)
        })
    }

    /// Stops a run that has not started in time, and returns what to tell its submitter. A plain stop loses nothing
    /// if the run has started after all.
    async fn withdraw_run(&self, id: RunId, waited: Duration) -> Error {
        let causes = self.status().await.map(|status| status.waiting_for.join("; ")).unwrap_or_default();
        let why = format!("the run did not start in {} s, as it waited for {causes}", waited.as_secs());
        match self.request_for(Some(id), Request::Stop { discard_unread: false }).await {
            Ok(_) => Error::Rejected(format!("{why}; it has been withdrawn")),
            Err(_) => Error::Rejected(why).giving_up(true),
        }
    }

    /// Gives a table new contents from position `at`, or from the earliest possible, which it returns.
    /// `origin` is for people who read the history.
    pub async fn set_table(
        &self,
        name: &str,
        bytes: Bytes,
        origin: &str,
        at: Option<Position>,
    ) -> Result<Position> {
        let (run, graph) = self.run().await?;
        let names = graph.tables.iter().map(|table| table.name.as_str());
        let table = graph.table(name).ok_or_else(|| Error::unknown("table", name, names))?;
        let (wanted, given) = (graph[table].shape.bytes(), bytes.len());
        if given != wanted {
            let shape = &graph[table].shape;
            return Err(self
                .refuse(format!("`{name}` is {shape}, which takes {wanted} bytes and not {given}"))
                .await);
        }
        if let Err(diagnostic) = check_table(&bytes, &graph[table].shape) {
            return Err(self.refuse(diagnostic).await);
        }

        let entry = entry(table.0, &bytes, origin.into());
        let (update, hash) = (entry.update, entry.hash);
        self.for_run(run).order(Request::StageTable { run, entry }).await?;
        self.operator.act(|operator| operator.upload(run, hash, bytes));
        match self.for_run(run).request(Request::SetTable { run, update, at }).await? {
            Reply::TableSet { from } => Ok(from),
            other => Err(unexpected(other)),
        }
    }

    /// Takes back the versions of a table that begin at these positions. Those up to the horizon stay.
    pub async fn withdraw_tables(&self, name: &str, positions: Vec<Position>) -> Result<()> {
        let (run, graph) = self.run().await?;
        let names = graph.tables.iter().map(|table| table.name.as_str());
        let table = graph.table(name).ok_or_else(|| Error::unknown("table", name, names))?.0;
        self.for_run(run).order(Request::WithdrawTables { run, table, positions }).await
    }

    /// Turns down the contents of an update, and says from where better ones could take effect.
    pub async fn refuse(&self, problem: impl Display) -> Error {
        let earliest = self.status().await.ok().and_then(|status| status.run?.earliest_update);
        let advice =
            earliest.map(|at| format!("; once that is mended, the earliest position that will do is {at}"));
        Error::Invalid(format!("{problem}{}", advice.unwrap_or_default()))
    }
}

/// The first version of each of a program's tables, with its contents.
pub(crate) fn first_versions(loaded: &Loaded) -> Result<Vec<(TableEntry, Bytes)>> {
    let versions = loaded.tables().map_err(Box::new)?.into_iter().enumerate().map(|(table, bytes)| {
        let file = loaded.table_file(TableId(table)).and_then(|file| std::path::absolute(file).ok());
        let origin = match file {
            Some(file) => file.display().to_string(),
            None if loaded.is_replaced(TableId(table)) => "an array".into(),
            None => TableEntry::FROM_THE_PROGRAM.into(),
        };
        (entry(table, &bytes, origin), bytes)
    });
    Ok(versions.collect())
}

/// Each subscription's name, paired with every output that is held for it.
pub(crate) fn held_outputs(graph: &Graph, subscriptions: &[String]) -> Result<Vec<(String, usize)>> {
    let mut pairs = Vec::new();
    for subscription in subscriptions {
        let (name, outputs) = match subscription.split_once('=') {
            Some((name, output)) => (name, find_output(graph, output).map(|(index, _)| index..index + 1)?),
            None => (subscription.as_str(), 0..graph.outputs.len()),
        };
        for pair in outputs.map(|output| (name.to_owned(), output)) {
            if !pairs.contains(&pair) {
                pairs.push(pair);
            }
        }
    }
    Ok(pairs)
}

fn entry(table: usize, bytes: &[u8], origin: String) -> TableEntry {
    TableEntry::new(rand::random(), table, bytes, origin)
}
