//! Requests to a cluster.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use retune_client::view::RunId;
use retune_client::{
    AddOptions, Added, ConsumerOptions, NodeSelection, RemoveOptions, SourceOptions, SubmitOptions,
    SupplierOptions, Switch, Target,
};
use retune_formats::parse_time;
use retune_graph::{Position, Slice};
use retune_stages::chain::{NoCommonDelays, tracking_before};

use crate::arrays::{Lent, Owned, Token, token};
use crate::consumer::Consumer;
use crate::labels::{Labels, labels};
use crate::program::{Loaded, table_tokens};
use crate::recording::{Observed, Recording};
use crate::source::Source;
use crate::supplier::Supplier;
use crate::waiting::wait;

#[pyclass(frozen)]
pub struct Client(retune_client::Client);

fn switch_to(layout: Option<String>, without: Vec<String>) -> Switch {
    Switch { to: layout.map_or(Target::Best, Target::Layout), without, ..Switch::default() }
}

fn json(value: impl serde::Serialize) -> String {
    serde_json::to_string(&value).expect("plain data")
}

#[pymethods]
impl Client {
    #[new]
    fn new(py: Python<'_>, file: PathBuf) -> PyResult<Client> {
        wait(py, retune_client::Client::open(file)).map(Client)
    }

    #[expect(clippy::too_many_arguments, reason = "they are keywords in Python")]
    fn submit(
        &self,
        py: Python<'_>,
        program: &Loaded,
        fixed_tables: bool,
        lead: Option<Duration>,
        tune: bool,
        layout: Option<String>,
        subscriptions: Vec<String>,
        fill_after: Option<Duration>,
        keep: Duration,
        give_up_after: Option<Duration>,
    ) -> PyResult<()> {
        let (usual, first_plan) = (SubmitOptions::default(), switch_to(layout, vec![]));
        let lead = lead.unwrap_or(usual.lead);
        let options = SubmitOptions {
            fixed_tables,
            lead,
            tune,
            first_plan,
            subscriptions,
            fill_after,
            keep,
            give_up_after,
            ..usual
        };
        wait(py, self.0.submit(&program.0, options)).map(drop)
    }

    #[expect(clippy::too_many_arguments, reason = "they are keywords in Python")]
    fn add(
        &self,
        py: Python<'_>,
        program: &Loaded,
        name: String,
        inputs: BTreeMap<String, String>,
        at: Option<u64>,
        subscriptions: Vec<String>,
        best_effort: bool,
        force: bool,
        mends: Option<String>,
        carry: BTreeMap<String, String>,
        drop: Vec<String>,
    ) -> PyResult<Guest> {
        let options = AddOptions {
            name,
            inputs,
            at: at.map(Position),
            subscriptions,
            best_effort,
            force,
            mends,
            carry,
            drop,
        };
        wait(py, self.0.add(&program.0, options)).map(guest)
    }

    #[expect(clippy::too_many_arguments, reason = "they are keywords in Python")]
    fn replace(
        &self,
        py: Python<'_>,
        program: &Loaded,
        name: String,
        inputs: BTreeMap<String, String>,
        at: Option<u64>,
        subscriptions: Vec<String>,
        force: bool,
        carry: BTreeMap<String, String>,
        drop: Vec<String>,
    ) -> PyResult<Guest> {
        let options = AddOptions {
            name,
            inputs,
            at: at.map(Position),
            subscriptions,
            best_effort: false,
            force,
            mends: None,
            carry,
            drop,
        };
        wait(py, self.0.replace(&program.0, options)).map(guest)
    }

    fn remove(
        &self,
        py: Python<'_>,
        name: &str,
        at: Option<u64>,
        discard_unread: bool,
        next: Vec<String>,
        drop: Vec<String>,
    ) -> PyResult<u64> {
        let options = RemoveOptions { at: at.map(Position), discard_unread, next, drop };
        wait(py, self.0.remove(name, options)).map(|at| at.0)
    }

    fn source(
        &self,
        py: Python<'_>,
        input: &str,
        range: Option<(usize, usize)>,
        ranges: Ranges,
        host: Option<String>,
    ) -> PyResult<Source> {
        let options = SourceOptions { host, ..part_options(range, ranges) };
        wait(py, self.0.source(input, options)).map(Source::new)
    }

    fn input_token(&self, py: Python<'_>, input: &str) -> PyResult<Token> {
        wait(py, async { Ok(token(retune_client::find_input(&*self.0.graph().await?, input)?.1)) })
    }

    /// With the start and end of the tokens that zeros have stood in for.
    fn source_to_append(&self, py: Python<'_>, input: &str, count: u64) -> PyResult<(Source, u64, u64)> {
        let (source, covered) = wait(py, retune_client::source_to_append(&self.0, input, count))?;
        Ok((Source::new(source), covered.start, covered.end))
    }

    fn supplier(
        &self,
        py: Python<'_>,
        input: &str,
        first: Vec<Ranges>,
        reach: Vec<Ranges>,
        host: Option<String>,
    ) -> PyResult<Supplier> {
        let [first, reach] = [first, reach].map(|parts| parts.into_iter().map(slice_of).collect());
        let options = SupplierOptions { first, reach, host, ..SupplierOptions::default() };
        wait(py, retune_client::Supplier::open(&self.0, input, options)).map(Supplier::new)
    }

    fn consumer(
        &self,
        py: Python<'_>,
        output: &str,
        subscription: String,
        from: Option<u64>,
        ranges: Ranges,
        best_effort: bool,
    ) -> PyResult<Consumer> {
        let slice = slice_of(ranges);
        let options =
            ConsumerOptions { subscription, slice, from, best_effort, ..ConsumerOptions::default() };
        wait(py, self.0.consumer(output, options)).map(Consumer::new)
    }

    /// `part` is the first token of files that have yet to be begun, and the slice.
    fn record(
        &self,
        py: Python<'_>,
        output: &str,
        subscription: String,
        part: (u64, Ranges),
        path: PathBuf,
        observed: Observed,
    ) -> PyResult<Recording> {
        let (from, ranges) = part;
        let options = ConsumerOptions {
            subscription,
            from: Some(from),
            slice: slice_of(ranges),
            ..ConsumerOptions::default()
        };
        Recording::open(py, &self.0, output, &path, options, observed)
    }

    fn skip(&self, py: Python<'_>, output: &str, subscription: &str, end: u64) -> PyResult<()> {
        wait(py, self.0.skip(output, subscription, end))
    }

    /// The text of the program that was submitted, and its settings.
    fn program(&self, py: Python<'_>) -> PyResult<(String, BTreeMap<String, String>)> {
        let program = wait(py, async { Ok(self.0.for_this_run().await?.statements()?.program().clone()) })?;
        Ok((program.text, program.defines))
    }

    fn position_at(&self, py: Python<'_>, time: &str) -> PyResult<u64> {
        let time = parse_time(time).map_err(|error| PyValueError::new_err(error.to_string()))?;
        wait(py, async { Ok(self.0.for_this_run().await?.statements()?.position_at(time)?.0) })
    }

    /// With a client for the run that they belong to.
    fn tables(&self, py: Python<'_>) -> PyResult<(Client, Vec<(String, Token)>)> {
        wait(py, self.0.run()).map(|(run, graph)| (Client(self.0.for_run(run)), table_tokens(&graph)))
    }

    /// How the spectra to which a table of gains is applied follow the sky: the name of their table of delays, their
    /// `max_delay`, and the positions from one to the next.
    fn tracking(&self, py: Python<'_>, gains: &str) -> PyResult<Option<(String, usize, f64)>> {
        let graph = wait(py, self.0.graph())?;
        let tracked = graph.table(gains).map_or(Ok(None), |table| tracking_before(&graph, table));
        let tracked = tracked.map_err(|NoCommonDelays| {
            let problem = "have no one table of delays on the run's clock; give `max_delay` and `delays`";
            PyValueError::new_err(format!("the spectra to which `{gains}` is applied {problem}"))
        })?;
        Ok(tracked.map(|it| (graph[it.delays].name.clone(), it.max_delay, it.positions_per_spectrum)))
    }

    /// The horizon, and the position and hash of each version of a table, in order.
    fn versions(&self, py: Python<'_>, table: &str) -> PyResult<(u64, Vec<(u64, String)>)> {
        let (horizon, versions) = self.history(py)?;
        Ok((horizon, versions.into_iter().filter(|it| it.0 == table).map(|it| (it.1, it.2)).collect()))
    }

    /// The horizon, and the versions of all tables in the order of their positions.
    fn history(&self, py: Python<'_>) -> PyResult<(u64, Vec<Version>)> {
        let history = wait(py, self.0.history())?;
        let versions = history.versions.into_iter().map(|it| (it.table, it.from.0, it.blake3, it.origin));
        Ok((history.horizon.map_or(u64::MAX, |it| it.0), versions.collect()))
    }

    /// The contents of the version with this hash, unless the nodes have let them go.
    fn contents(&self, py: Python<'_>, hash: &str) -> PyResult<Option<Owned>> {
        let hash = blake3::Hash::from_hex(hash).map_err(|error| PyValueError::new_err(error.to_string()))?;
        let bytes = wait(py, async { self.0.retriever().await?.table(hash.into()).await })?;
        Ok(bytes.map(|it| Owned::copy_of(&it)))
    }

    fn labels(&self, py: Python<'_>, output: &str, start: Option<&str>) -> PyResult<Labels> {
        let (graph, stated) = wait(py, async {
            let (run, graph) = self.0.run().await?;
            Ok((graph, self.0.for_run(run).statements()?.of_output(output)?))
        })?;
        labels(&graph, stated, output, start)
    }

    fn set_table(
        &self,
        py: Python<'_>,
        name: &str,
        contents: Lent,
        at: Option<u64>,
        origin: &str,
    ) -> PyResult<u64> {
        let set = async { self.0.set_table(name, contents.copied(), origin, at.map(Position)).await };
        wait(py, set).map(|from| from.0)
    }

    fn withdraw_tables(&self, py: Python<'_>, name: &str, positions: Vec<u64>) -> PyResult<()> {
        wait(py, self.0.withdraw_tables(name, positions.into_iter().map(Position).collect()))
    }

    fn switch(
        &self,
        py: Python<'_>,
        layout: Option<String>,
        without: Vec<String>,
        force: bool,
    ) -> PyResult<u64> {
        wait(py, self.0.switch(Switch { force, ..switch_to(layout, without) })).map(|(epoch, _)| epoch.0)
    }

    fn fill(
        &self,
        py: Python<'_>,
        input: &str,
        range: Option<(usize, usize)>,
        ranges: Ranges,
    ) -> PyResult<()> {
        wait(py, async {
            let graph = self.0.graph().await?;
            let part =
                part_options(range, ranges).rectangle(input, retune_client::find_input(&graph, input)?.1)?;
            self.0.declare_absent(input, Some(part)).await
        })
    }

    fn drain(&self, py: Python<'_>, nodes: Vec<String>, hosts: Vec<String>) -> PyResult<()> {
        wait(py, self.0.drain(NodeSelection { nodes, hosts }))
    }

    fn undrain(&self, py: Python<'_>, nodes: Vec<String>, hosts: Vec<String>) -> PyResult<()> {
        wait(py, self.0.undrain(NodeSelection { nodes, hosts }))
    }

    fn give_up(&self, py: Python<'_>) -> PyResult<()> {
        wait(py, self.0.give_up()).map(drop)
    }

    fn tune(&self, py: Python<'_>, on: bool) -> PyResult<()> {
        wait(py, self.0.tune(on))
    }

    fn waiting_for(&self, py: Python<'_>, timeout: Duration) -> PyResult<Vec<String>> {
        wait(py, async {
            Ok(match tokio::time::timeout(timeout, self.0.latest_status()).await {
                Ok(Ok(status)) => status.waiting_for,
                _ => vec!["a controller to answer".into()],
            })
        })
    }

    fn status(&self, py: Python<'_>) -> PyResult<String> {
        wait(py, self.0.latest_status()).map(json)
    }

    fn why(&self, py: Python<'_>) -> PyResult<String> {
        wait(py, self.0.why()).map(json)
    }

    fn unsubscribe(&self, py: Python<'_>, subscription: &str) -> PyResult<()> {
        wait(py, self.0.unsubscribe(subscription))
    }

    fn stop(&self, py: Python<'_>, discard_unread: bool, run: Option<&str>) -> PyResult<()> {
        let run =
            run.map(RunId::from_str).transpose().map_err(|error| PyValueError::new_err(error.to_string()))?;
        let client = run.map_or_else(|| self.0.clone(), |run| self.0.for_run(run));
        if discard_unread { wait(py, client.stop_discarding_unread()) } else { wait(py, client.stop()) }
    }
}

/// The start and end of a range, for each axis by name.
type Ranges = BTreeMap<String, (usize, usize)>;

fn slice_of(ranges: Ranges) -> Slice {
    Slice(ranges.into_iter().map(|(axis, (start, end))| (axis, start..end)).collect())
}

fn part_options(first: Option<(usize, usize)>, ranges: Ranges) -> SourceOptions {
    SourceOptions {
        range: first.map(|(start, end)| start..end),
        slice: slice_of(ranges),
        ..SourceOptions::default()
    }
}

/// A version of a table: the table's name, the position, the hash and the origin.
type Version = (String, u64, String, String);

/// The fields of `retune.Guest`.
type Guest = (u64, BTreeMap<String, u64>, Vec<String>, BTreeMap<String, String>);

fn guest(Added { from, inputs, outputs, carried, .. }: Added) -> Guest {
    (from.0, inputs.into_iter().map(|(input, (_, first))| (input, first)).collect(), outputs, carried)
}
