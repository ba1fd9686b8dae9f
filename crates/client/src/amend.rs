//! Adding a guest program to the one that is running, replacing that, and removing outputs from it.

use std::collections::BTreeMap;

use retune_formats::Stated;
use retune_graph::{Diagnostic, Graph, Guest, Position, TableId, input_tap, is_input_tap};
use retune_protocol::KeptInput;
use retune_protocol::request::{Addition, Carrying, Reply, Request, TableSource};
use retune_protocol::view::{RunId, View};
use retune_stages::Loaded;
use tokio::task::JoinSet;

use crate::client::unexpected;
use crate::endpoint::find_input;
use crate::submit::{first_versions, held_outputs};
use crate::{Client, DEFAULT_SUBSCRIPTION, Error, Result};

/// Each table waits for a commit, so this many are staged side by side.
const MAX_STAGING: usize = 32;

// When to turn on those that are off: see crates/cli/src/commands/add.rs.
#[derive(Clone, Debug)]
pub struct AddOptions {
    /// The guest's outputs and tables are then called `name.theirs`. A run has each name once.
    pub name: String,
    /// The stream that an input of the guest reads, where that is not the one of the same name.
    pub inputs: BTreeMap<String, String>,
    /// The position from which it reads. If not given, as soon as it can.
    pub at: Option<Position>,
    /// As in [`crate::SubmitOptions`], with the guest's own names for its outputs.
    pub subscriptions: Vec<String>,
    /// Those subscriptions hold no input back.
    pub best_effort: bool,
    /// Adds it even if the nodes are not expected to carry the load then.
    pub force: bool,
    /// The failed guest or output whose kept input it takes. It then starts there, unless `at` is given.
    pub mends: Option<String>,
    /// Tables of its own, each with the running table whose versions it gets. A guest that takes over gets those of
    /// the same name by default, if they were set live.
    pub carry: BTreeMap<String, String>,
    /// The running tables that it is not to carry over.
    pub drop: Vec<String>,
}

#[derive(Clone, Debug, Default)]
pub struct RemoveOptions {
    /// Where the outputs end. If not given, as soon as they can.
    pub at: Option<Position>,
    /// Lets them end in the past, by default where their input has been freed already.
    pub discard_unread: bool,
    /// If this ends the main program of an input, the first of these guests that reads that input takes over.
    pub next: Vec<String>,
    /// The tables that were set live, and that the guest which takes over is to do without.
    pub drop: Vec<String>,
}

/// A guest that has joined.
#[derive(Clone, Debug)]
pub struct Added {
    pub from: Position,
    /// For each of its inputs, the stream that it reads, and the token of that stream which is its token zero.
    pub inputs: BTreeMap<String, (String, u64)>,
    /// By the names under which they are read.
    pub outputs: Vec<String>,
    /// The outputs that it replaces, and where each ends.
    pub ended: BTreeMap<String, Position>,
    /// Its tables that have contents from the running program, each with the table that it carries on from.
    pub carried: BTreeMap<String, String>,
    /// Its own `frequency`, which labels its outputs, and that of what it reads, if the two differ.
    pub frequencies: Option<(f64, f64)>,
}

impl AddOptions {
    pub fn named(name: &str) -> AddOptions {
        AddOptions {
            name: name.into(),
            inputs: BTreeMap::new(),
            at: None,
            subscriptions: vec![DEFAULT_SUBSCRIPTION.into()],
            best_effort: false,
            force: false,
            mends: None,
            carry: BTreeMap::new(),
            drop: Vec::new(),
        }
    }
}

impl Client {
    /// Returns once the guest is part of the program. Its outputs are then what it would give if it ran alone on the
    /// streams that it reads, from their first tokens at its start.
    pub async fn add(&self, guest: &Loaded, options: AddOptions) -> Result<Added> {
        self.join(guest, options, false).await
    }

    /// Adds a guest that reads the run's inputs, and in the same commit ends every older output where that takes over.
    pub async fn replace(&self, program: &Loaded, options: AddOptions) -> Result<Added> {
        self.join(program, options, true).await
    }

    async fn join(&self, guest: &Loaded, options: AddOptions, replaces: bool) -> Result<Added> {
        let AddOptions { name, inputs, at, subscriptions, best_effort, force, mends, carry, drop: dropped } =
            options;
        let (run, host) = self.run().await?;
        // A mend has the labels of the scan at its start, which may lie well before the present.
        let mended = mends.as_ref().map_or(Vec::new(), |name| host.outputs_called(name));
        let start = at.or(self.operator.look(|operator| {
            let kept = KeptInput::all(&operator.resolved().view, &operator.resolved().run.as_ref()?.graph);
            kept.filter(|kept| mended.contains(&kept.output)).map(|kept| kept.from).min()
        }));
        inputs.keys().try_for_each(|input| find_input(&guest.graph, input).map(drop))?;
        let taps = guest.graph.inputs.iter().map(|it| inputs.get(&it.name).unwrap_or(&it.name).clone());
        let taps = taps.map(|tap| if replaces { input_tap(&tap) } else { tap });
        let (id, taps) = (rand::random(), Vec::from_iter(taps));
        if let Some(tap) = taps.iter().find(|tap| !replaces && is_input_tap(tap)) {
            return Err(Error::Invalid(format!("the running program has no stream `{tap}`")));
        }
        let statements = self.for_run(run).statements()?;
        let beside = (!replaces).then(|| start.unwrap_or(statements.present()));
        let (own, read, tap_rate) = statements.of_guest(&guest.program, &taps, beside)?;
        own.check_guest_of(&read, tap_rate).map_err(Box::new)?;
        let stated = own.as_guest_of(&read, tap_rate);
        let rebuilt = with_values_of_run(guest, &host, &stated, tap_rate).map_err(Box::new)?;
        let guest = rebuilt.as_ref().unwrap_or(guest);
        let join = |from: Position| {
            let graph = host.with_guest(&Guest { id, name: &name, graph: &guest.graph, taps: &taps, from });
            graph.map_err(|diagnostic| Error::Program(Box::new(guest.program.locate(diagnostic))))
        };
        // The controller would find the same mistakes, but only after the upload, and could not show their lines.
        let joined = join(start.unwrap_or(host.last_arrival()))?;
        retune_stages::check_bands(&joined, &stated, Some(id)).map_err(Box::new)?;
        let frequencies = own.frequency.zip(read.frequency).filter(|(own, read)| own != read);
        let subscriptions = held_outputs(&guest.graph, &subscriptions)?;

        let client = self.for_run(run);
        let tables = client.stage_tables(run, guest, host.tables.len()).await?;
        let addition = Addition {
            id,
            name: name.clone(),
            program: guest.program.clone(),
            taps: taps.clone(),
            at,
            tables,
            subscriptions,
            is_best_effort: best_effort,
            force,
            replaces,
            mends,
            carrying: Carrying { carry: carry.into_iter().collect(), drop: dropped, sources: sources(guest) },
        };
        match client.request(Request::Add(addition)).await? {
            Reply::Amended { at } => {
                let joined = join(at)?;
                let carried =
                    self.operator.until_seen(|it| Ok(carried(&it.resolved().view, run, id, &joined))).await?;
                Ok(Added { frequencies, carried, ..Added::of(&joined, id, &name, at, replaces) })
            }
            other => Err(unexpected(other)),
        }
    }

    /// Stages a guest's tables under the numbers from `first` on, and begins to upload them. Returns their updates.
    async fn stage_tables(&self, run: RunId, guest: &Loaded, first: usize) -> Result<Vec<u64>> {
        let (mut versions, mut staging, mut updates) =
            (first_versions(guest)?.into_iter(), JoinSet::new(), Vec::new());
        loop {
            for (mut entry, bytes) in versions.by_ref().take(MAX_STAGING - staging.len()) {
                entry.table += first;
                updates.push(entry.update);
                let (client, hash) = (self.for_run(run), entry.hash);
                staging.spawn(async move {
                    client.order(Request::StageTable { run, entry }).await.map(|()| (hash, bytes))
                });
            }
            let Some(staged) = staging.join_next().await else { return Ok(updates) };
            let (hash, bytes) = staged.expect("staging a table panicked")?;
            self.operator.act(|operator| operator.upload(run, hash, bytes));
        }
    }

    /// Ends an output, or all those of a guest, and with them the stages that nothing else needs. Returns the position
    /// at which they end. What lies before it can still be read.
    pub async fn remove(&self, name: &str, options: RemoveOptions) -> Result<Position> {
        let RemoveOptions { at, discard_unread, next, drop } = options;
        match self.request(Request::Remove { name: name.into(), at, discard_unread, next, drop }).await? {
            Reply::Amended { at } => Ok(at),
            other => Err(unexpected(other)),
        }
    }
}

fn sources(guest: &Loaded) -> Vec<TableSource> {
    let source = |table: TableId| match guest.table_file(table) {
        _ if guest.is_given(table) => TableSource::Given,
        Some(_) => TableSource::File,
        None => TableSource::Program,
    };
    guest.graph.tables.numbers().map(TableId).map(source).collect()
}

/// See [`Added::carried`]. `None` until the view has the guest, which is the last of `joined`.
fn carried(view: &View, run: RunId, guest: u64, joined: &Graph) -> Option<BTreeMap<String, String>> {
    if view.run_id() == Some(run) && view.amendments.guests().all(|it| it.id != guest) {
        return None;
    }
    let own = joined.guests.last().map_or(0..0, |it| it.first.table..it.end.table);
    let links = own.filter(|&it| view.inheritance.is_changed(&view.tables, it)).filter_map(|heir| {
        let from = joined.tables.get(view.inheritance.link(heir)?.from_table)?;
        Some((joined.tables[heir].name.clone(), from.name.clone()))
    });
    Some(links.collect())
}

/// Builds a guest again, with the values that overrule its defaults, since its stages' arguments may be worked out from
/// them. `stated` is what labels its outputs. `None` if it is right as it is.
fn with_values_of_run(
    guest: &Loaded,
    host: &Graph,
    stated: &Stated,
    tap_rate: f64,
) -> std::result::Result<Option<Loaded>, Diagnostic> {
    // A declared band has parameters of its own, and `check_bands` refuses a search that contradicts the host's.
    if guest.program.band()?.is_some() && host[host.inputs[0].stream].band.is_some() {
        return Ok(None);
    }
    let parameters = guest.program.parameters()?;
    let (own_rate, own_frequency) = (parameters.real("sample_rate"), parameters.real("frequency"));
    let has_other_rate =
        Stated { sample_rate: own_rate, ..*stated }.check_guest_of(stated, tap_rate).is_err();
    let (rate, frequency) =
        (stated.sample_rate.filter(|_| has_other_rate), own_frequency.and(stated.frequency));
    if rate.is_none() && frequency == own_frequency {
        return Ok(None);
    }
    let build = |rate: Option<f64>| {
        let values = [("sample_rate", rate), ("frequency", frequency)].into_iter();
        let defines = Vec::from_iter(
            values.filter_map(|(name, value)| Some((name.to_owned(), format!("{:?}", value?)))),
        );
        let listed = String::from_iter(defines.iter().map(|(name, value)| format!(" -D {name}={value}")));
        guest.with_defines(defines).map_err(|error| {
            Diagnostic::new(format!("the guest cannot have the run's values,{listed}"))
                .help(error.in_one_line())
        })
    };
    let rebuilt = build(rate.map(|rate| rate * tap_rate))?;
    // The guest may mean the rate of its own input, or that of the run.
    let ops = |loaded: &Loaded| Vec::from_iter(loaded.graph.stages.iter().map(|it| format!("{:?}", it.op)));
    match rate.filter(|_| tap_rate != 1.0 && build(rate).is_ok_and(|other| ops(&other) != ops(&rebuilt))) {
        Some(rate) => {
            Err(Diagnostic::new("the guest's stages depend on its `sample_rate`, which is not the run's")
                .help(format!(
                    "add -D sample_rate={rate}, or {} if it is that of the guest's input",
                    rate * tap_rate
                )))
        }
        None => Ok(Some(rebuilt)),
    }
}

impl Added {
    fn of(graph: &Graph, id: u64, name: &str, from: Position, replaces: bool) -> Added {
        let inputs = graph.taps(id).map(|(tap, stream, first)| {
            (tap.name[name.len() + 1..].to_owned(), (graph[stream].name.clone(), first))
        });
        let outputs = graph.outputs_called(name).into_iter().map(|output| graph.outputs[output].name.clone());
        let ends = graph.handovers(id, from).into_iter().filter(|_| replaces);
        let ends = ends.map(|end| (graph.outputs[end.output].name.clone(), end.at));
        Added {
            from,
            inputs: inputs.collect(),
            outputs: outputs.collect(),
            ended: ends.collect(),
            carried: BTreeMap::new(),
            frequencies: None,
        }
    }
}
