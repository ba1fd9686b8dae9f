//! All that the command line controls. Each answers when the command would return.

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{FromRequestParts, Path, Query};
use axum::http::request::Parts;
use base64::prelude::*;
use bytes::Bytes;
use retune_client::view::{Dealing, RunId};
use retune_client::{AddOptions, Client, NodeSelection, RemoveOptions, SubmitOptions, Switch, Target};
use retune_compiler::{Layout, Plan};
use retune_formats::npy;
use retune_graph::{Graph, Position, Program, TableId, suggest};
use retune_net::limits::MAX_UPLOAD_BYTES;
use retune_stages::Loaded;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::task::block_in_place;

use crate::arguments::{NoArguments, NoQuery};
use crate::problem::{Answer, Problem};
use crate::routes::Shared;
use crate::upload::Upload;

// The switches of these orders are the flags of the same commands. Each flag's definition, in
// crates/cli/src/commands, says what it gains, why it is off and when to turn it on.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Submission {
    /// The text of the program file, and what to call it.
    program: String,
    file: Option<String>,
    #[serde(default)]
    defines: BTreeMap<String, Value>,
    #[serde(default)]
    includes: BTreeMap<String, String>,
    /// Each a `.npy` file in base64.
    #[serde(default)]
    tables: BTreeMap<String, String>,
    fixed_tables: Option<bool>,
    lead: Option<f64>,
    keep: Option<f64>,
    give_up_after: Option<f64>,
    tune: Option<bool>,
    dealing: Option<Dealing>,
    subscriptions: Option<Vec<String>>,
    #[serde(default)]
    first_plan: Choice,
}

/// Its first five fields are those of a submission.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Guest {
    program: String,
    file: Option<String>,
    #[serde(default)]
    defines: BTreeMap<String, Value>,
    #[serde(default)]
    includes: BTreeMap<String, String>,
    #[serde(default)]
    tables: BTreeMap<String, String>,
    #[serde(default)]
    inputs: BTreeMap<String, String>,
    at: Option<Position>,
    subscriptions: Option<Vec<String>>,
    #[serde(default)]
    best_effort: bool,
    #[serde(default)]
    force: bool,
    mends: Option<String>,
    #[serde(default)]
    carry: BTreeMap<String, String>,
    #[serde(default)]
    drop: Vec<String>,
}

/// What a submission and a guest have in common. `serde` cannot both flatten fields and refuse unknown ones.
struct Files {
    program: String,
    file: Option<String>,
    defines: BTreeMap<String, Value>,
    includes: BTreeMap<String, String>,
    tables: BTreeMap<String, String>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Removal {
    at: Option<Position>,
    discard_unread: bool,
    next: Vec<String>,
    drop: Vec<String>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Choice {
    without: Vec<String>,
    layout: Option<String>,
    /// A plan file's text, or its JSON.
    plan: Option<Value>,
    stop_the_world: bool,
    force: bool,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Stop {
    discard_unread: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Change {
    at: Option<u64>,
    origin: Option<String>,
}

/// A client for one order. If the `Retune-Run` header names a run, the order acts on no other.
pub struct Order(Client);

impl FromRequestParts<Arc<Shared>> for Order {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, site: &Arc<Shared>) -> Answer<Order> {
        let client = site.client()?;
        let Some(header) = parts.headers.get("retune-run") else { return Ok(Order(client)) };
        let run: RunId = header.to_str().unwrap_or_default().parse().map_err(Problem::invalid)?;
        Ok(Order(client.for_run(run)))
    }
}

pub async fn submit(Order(client): Order, _: NoQuery, Upload(body, _place): Upload) -> Answer {
    let (loaded, options) = block_in_place(|| parse::<Submission>(&body)?.load())?;
    drop(body);
    let run = client.submit(&loaded, options).await?;
    Ok(Json(json!({ "run": run.to_string() })))
}

pub async fn add(
    Order(client): Order,
    Path(name): Path<String>,
    _: NoQuery,
    Upload(body, _place): Upload,
) -> Answer {
    join(client, name, body, false).await
}

pub async fn replace(
    Order(client): Order,
    Path(name): Path<String>,
    _: NoQuery,
    Upload(body, _place): Upload,
) -> Answer {
    join(client, name, body, true).await
}

async fn join(client: Client, name: String, body: Bytes, replaces: bool) -> Answer {
    let Guest {
        program,
        file,
        defines,
        includes,
        tables,
        inputs,
        at,
        subscriptions,
        best_effort,
        force,
        mends,
        carry,
        drop: dropped,
    } = block_in_place(|| parse(&body))?;
    drop(body);
    let loaded = block_in_place(|| Files { program, file, defines, includes, tables }.load())?;
    let usual = AddOptions::named(&name);
    let subscriptions = subscriptions.unwrap_or(usual.subscriptions);
    let options =
        AddOptions { name, inputs, at, subscriptions, best_effort, force, mends, carry, drop: dropped };
    let added =
        if replaces { client.replace(&loaded, options).await } else { client.add(&loaded, options).await }?;
    let inputs = added
        .inputs
        .into_iter()
        .map(|(input, (stream, first))| (input, json!({ "stream": stream, "first": first })));
    let mut answer =
        json!({ "from": added.from, "inputs": inputs.collect::<Value>(), "outputs": added.outputs });
    if !added.carried.is_empty() {
        answer["carried"] = json!(added.carried);
    }
    if replaces {
        answer["ended"] = json!(added.ended);
    }
    Ok(Json(answer))
}

pub async fn remove(Order(client): Order, Path(name): Path<String>, _: NoQuery, body: Bytes) -> Answer {
    let Removal { at, discard_unread, next, drop } = parse(&body)?;
    Ok(Json(json!({ "at": client.remove(&name, RemoveOptions { at, discard_unread, next, drop }).await? })))
}

pub async fn stop(Order(client): Order, _: NoQuery, body: Bytes) -> Answer {
    let stop = parse::<Stop>(&body)?;
    done(if stop.discard_unread { client.stop_discarding_unread().await } else { client.stop().await })
}

pub async fn switch(Order(client): Order, _: NoQuery, body: Bytes) -> Answer {
    Ok(switch_plan(&client, &body).await?.1)
}

/// Also returns a client for the run that was switched.
async fn switch_plan(client: &Client, body: &[u8]) -> Answer<(Client, Json<Value>)> {
    let choice = parse::<Choice>(body)?;
    let (run, graph) = client.run().await?;
    let client = client.for_run(run);
    let (epoch, cut) = client.switch(choice.switch(&graph)?).await?;
    Ok((client, Json(json!({ "epoch": epoch, "cut": cut }))))
}

pub async fn pause(Order(client): Order, _: NoArguments) -> Answer {
    done(client.tune(false).await)
}

pub async fn release(Order(client): Order, _: NoArguments) -> Answer {
    done(client.tune(true).await)
}

pub async fn pin(Order(client): Order, _: NoQuery, body: Bytes) -> Answer {
    let (client, switched) = switch_plan(&client, &body).await?;
    client.tune(false).await?;
    Ok(switched)
}

pub async fn set(
    Order(client): Order,
    Path(name): Path<String>,
    change: Result<Query<Change>, QueryRejection>,
    Upload(file, _place): Upload,
) -> Answer {
    let Query(change) = change.map_err(Problem::invalid)?;
    let (run, graph) = client.run().await?;
    let client = client.for_run(run);
    let bytes = match block_in_place(|| table(&graph, &name, &file)) {
        Ok((_, bytes)) => bytes,
        Err(problem) => return Err(client.refuse(problem).await.into()),
    };
    let origin = change.origin.as_deref().unwrap_or("the HTTP API");
    Ok(Json(json!({ "from": client.set_table(&name, bytes, origin, change.at.map(Position)).await? })))
}

pub async fn drain(Order(client): Order, Path(node): Path<String>, _: NoArguments) -> Answer {
    done(client.drain(NodeSelection::node(node)).await)
}

pub async fn undrain(Order(client): Order, Path(node): Path<String>, _: NoArguments) -> Answer {
    done(client.undrain(NodeSelection::node(node)).await)
}

pub async fn drain_host(Order(client): Order, Path(host): Path<String>, _: NoArguments) -> Answer {
    done(client.drain(NodeSelection::host(host)).await)
}

pub async fn undrain_host(Order(client): Order, Path(host): Path<String>, _: NoArguments) -> Answer {
    done(client.undrain(NodeSelection::host(host)).await)
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Forget {
    accept_loss: bool,
}

pub async fn forget(Order(client): Order, Path(node): Path<String>, _: NoQuery, body: Bytes) -> Answer {
    let Forget { accept_loss } = parse(&body)?;
    done(client.forget(&node, accept_loss).await)
}

pub async fn give_up(Order(client): Order, _: NoArguments) -> Answer {
    done(client.give_up().await.map(drop))
}

pub async fn unsubscribe(Order(client): Order, Path(name): Path<String>, _: NoArguments) -> Answer {
    done(client.unsubscribe(&name).await)
}

fn done(result: retune_client::Result<()>) -> Answer {
    Ok(result.map(|()| Json(json!({})))?)
}

/// Whatever type it claims to be, so that `curl -d` will do. Nothing counts as `{}`.
fn parse<T: DeserializeOwned>(body: &[u8]) -> Answer<T> {
    let body = if body.is_empty() { b"{}" } else { body };
    // serde would take the items of a list for the fields.
    if !body.trim_ascii_start().starts_with(b"{") {
        return Err(Problem::invalid("the body must be a JSON object"));
    }
    serde_json::from_slice(body).map_err(Problem::invalid)
}

fn text(value: Value) -> String {
    if let Value::String(text) = value { text } else { value.to_string() }
}

fn table(graph: &Graph, name: &str, file: &[u8]) -> Result<(TableId, Bytes), String> {
    let table = graph.table(name).ok_or_else(|| {
        let others = suggest(name, graph.tables.iter().map(|table| table.name.as_str()));
        format!("the program has no table `{name}`; {others}")
    })?;
    let copy = tempfile::NamedTempFile::new().and_then(|mut copy| copy.write_all(file).map(|()| copy));
    let copy = copy.map_err(|error| format!("the controller cannot keep the file: {error}"))?;
    let bytes = npy::read_table(copy.path(), &graph[table].shape);
    Ok((table, bytes.map_err(|error| format!("cannot use that as `{name}`: {}", error.problem))?))
}

impl Files {
    /// Opens no file that the program names, as that would be one of the controller's.
    fn load(self) -> Answer<Loaded> {
        let mut loaded = retune_stages::load_complete(Program {
            file: self.file.unwrap_or("program.toml".into()),
            text: self.program,
            defines: self.defines.into_iter().map(|(name, value)| (name, text(value))).collect(),
            includes: self.includes,
        })?;
        let sizes = loaded.graph.tables.iter().map(|table| table.shape.bytes());
        if sizes.fold(0, usize::saturating_add) > MAX_UPLOAD_BYTES {
            return Err(Problem::invalid("the tables take over 1 GiB, so use the `retune` command"));
        }
        for (name, file) in self.tables {
            let file = BASE64_STANDARD.decode(file).map_err(Problem::invalid)?;
            let (table, bytes) = table(&loaded.graph, &name, &file).map_err(Problem::invalid)?;
            loaded.set_table(table, bytes)?;
        }
        if let Some(table) =
            (0..loaded.graph.tables.len()).map(TableId).find(|&it| loaded.table_file(it).is_some())
        {
            let name = &loaded.graph[table].name;
            return Err(Problem::invalid(format!("`{name}` comes from a file, so put that in `tables`")));
        }
        Ok(loaded)
    }
}

impl Submission {
    fn load(self) -> Answer<(Loaded, SubmitOptions)> {
        let Submission { program, file, defines, includes, tables, .. } = self;
        let loaded = Files { program, file, defines, includes, tables }.load()?;
        if self.fixed_tables == Some(true) && self.lead.is_some() {
            return Err(Problem::invalid("fixed tables have no `lead`; give one or the other"));
        }
        if self.first_plan.stop_the_world {
            return Err(Problem::invalid("`stop_the_world` is for a switch, and not for `first_plan`"));
        }
        let usual = SubmitOptions::default();
        let seconds = |given: Option<f64>, usual| match given {
            Some(seconds) if !(0.0..1e9).contains(&seconds) => {
                Err(Problem::invalid("that is no number of seconds"))
            }
            _ => Ok(given.map_or(usual, Duration::from_secs_f64)),
        };
        let options = SubmitOptions {
            fixed_tables: self.fixed_tables.unwrap_or(usual.fixed_tables),
            lead: seconds(self.lead, usual.lead)?,
            keep: seconds(self.keep, usual.keep)?,
            dealing: self.dealing.unwrap_or(usual.dealing),
            tune: self.tune.unwrap_or(usual.tune),
            first_plan: self.first_plan.switch(&loaded.graph)?,
            subscriptions: self.subscriptions.unwrap_or(usual.subscriptions),
            fill_after: None,
            give_up_after: self.give_up_after.map(|it| seconds(Some(it), Duration::ZERO)).transpose()?,
        };
        Ok((loaded, options))
    }
}

impl Choice {
    fn switch(self, graph: &Graph) -> Answer<Switch> {
        let to = match (self.layout, self.plan) {
            (Some(_), Some(_)) => return Err(Problem::invalid("give `layout` or `plan`, and not both")),
            (Some(name), None) => {
                Target::Layout(name.parse::<Layout>().map_err(Problem::invalid)?.to_string())
            }
            (None, Some(plan)) => Target::Plan(Plan::parse(&text(plan), graph).map_err(Problem::invalid)?),
            (None, None) => Target::Best,
        };
        Ok(Switch { to, without: self.without, stop_the_world: self.stop_the_world, force: self.force })
    }
}
