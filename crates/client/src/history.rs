//! Saving the history of a run's tables, contents and all.
//!
//! The controller remembers each version's position and hash, but nodes keep its contents only while they are
//! needed. So contents are sought in the folder, then in the file that they came from, and then on the nodes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use retune_formats::history::{Folder, GuestRecord, History, Version};
use retune_graph::{Graph, Position, Rate, Stage, StageId, TableId};
use retune_protocol::Failure;
use retune_protocol::request::Request;
use retune_protocol::view::{TableEntry, View};

use crate::{Client, Error, Result};

const SAVE_INTERVAL: Duration = Duration::from_millis(500);

/// What [`Client::save_history`] found.
pub struct SavedHistory {
    /// The versions whose contents are nowhere to be found.
    pub lost: Vec<Version>,
    /// Whether the stream has ended, and no table can change any more in a way that bears on it.
    pub is_final: bool,
    /// The updates that the nodes keep and the folder now has, and the position before which the history is complete.
    updates: Vec<u64>,
    horizon: Position,
}

impl Client {
    /// Every version that has been committed.
    pub async fn history(&self) -> Result<History> {
        let (graph, view) = self.fresh_view().await?;
        Ok(history(&graph, &view))
    }

    /// The same as of the leader's last answer, without asking it again. `None` if nothing was running.
    pub fn known_history(&self) -> Option<History> {
        self.operator.look(|operator| {
            let resolved = operator.resolved();
            Some(history(&resolved.run.as_ref()?.graph, &resolved.view))
        })
    }

    /// Brings a folder up to date.
    pub async fn save_history(&self, folder: &Folder) -> Result<SavedHistory> {
        let (graph, view) = self.fresh_view().await?;
        let client = self.for_run(view.run_id().expect("the view has a run"));
        let history = continued_history(folder, &graph, &view)?;
        let (mut retriever, mut lost) = (None, Vec::new());
        for (entry, version) in versions(&graph, &view) {
            if folder.path(&version).exists() {
                continue;
            }
            let shape = &graph[TableId(entry.table)].shape;
            let mut bytes = folder.contents(&version, shape);
            if bytes.is_none() && view.tables.iter().any(|it| it.hash == entry.hash && !it.expired) {
                let retriever = match &mut retriever {
                    Some(retriever) => retriever,
                    none => none.insert(client.retriever().await?),
                };
                bytes = retriever.table(entry.hash).await?;
            }
            match bytes {
                Some(bytes) => folder.keep(&version, shape, &bytes)?,
                // Whoever replays the history has the program.
                None if version.origin == TableEntry::FROM_THE_PROGRAM => {}
                None => lost.push(version),
            }
        }
        folder.write_history(&history)?;
        let (saved, unsaved): (Vec<_>, Vec<_>) = versions(&graph, &view)
            .into_iter()
            .filter(|(entry, _)| entry.is_kept())
            .partition(|(_, version)| folder.path(version).exists());
        let updates = saved.into_iter().map(|(entry, _)| entry.update).collect();
        let is_final = unsaved.is_empty() && is_final(&graph, &view);
        Ok(SavedHistory { lost, is_final, updates, horizon: view.marks.horizon })
    }

    /// Keeps a folder up to date until its history is final, under a subscription that the folder names. The nodes keep
    /// each version until it is saved. If this fails or is cancelled, they go on doing so for the next call.
    pub async fn follow_history(&self, folder: &Folder) -> Result<SavedHistory> {
        let (graph, view) = self.fresh_view().await?;
        let client = self.for_run(view.run_id().expect("the view has a run"));
        // A folder that will not do must leave no subscription behind.
        continued_history(folder, &graph, &view)?;
        let name = folder.subscription(&format!("history-{:08x}", rand::random::<u32>()))?;
        client.allow_detours();
        client.order(Request::SubscribeToHistory { name: name.clone() }).await?;
        loop {
            match client.save_and_confirm(folder, name.clone()).await {
                Ok(saved) if saved.is_final => return Ok(saved),
                Err(error) if !matches!(error, Error::Unreachable { .. }) && !error.is_outcome_unknown() => {
                    return Err(error);
                }
                _ => tokio::time::sleep(SAVE_INTERVAL).await,
            }
        }
    }

    async fn save_and_confirm(&self, folder: &Folder, name: String) -> Result<SavedHistory> {
        // The folder may have been moved away, and the next follower here must find this subscription.
        folder.subscription(&name)?;
        let saved = self.save_history(folder).await?;
        let request = match saved.is_final {
            true => Request::LeaveHistory { name },
            false => Request::ConfirmHistory { name, updates: saved.updates.clone(), horizon: saved.horizon },
        };
        self.order(request).await.and(Ok(saved))
    }

    /// A view that is no older than this call, and the graph of its run.
    async fn fresh_view(&self) -> Result<(Arc<Graph>, View)> {
        let (run, graph) = self.run().await?;
        let view = self.view();
        if view.run_id() == Some(run) { Ok((graph, view)) } else { Err(Failure::Stopped.into()) }
    }
}

/// An input's end is known as soon as one of its slices is closed, while the others may be far behind.
fn is_final(graph: &Graph, view: &View) -> bool {
    let ends = Vec::from_iter((0..graph.inputs.len()).map(|input| view.input_end(input)));
    if ends.contains(&u64::MAX) {
        return false;
    }
    let (ingested, whole) = (view.ingested_front(graph), graph.front(Position(1 << 56), &ends));
    let is_fixed = view.run.as_ref().is_some_and(|run| run.lead.is_none());
    ingested.firings == whole.firings && (is_fixed || view.marks.horizon >= graph.tables_needed(&whole))
}

/// The view's history, with the older versions that only the folder still lists.
fn continued_history(folder: &Folder, graph: &Graph, view: &View) -> Result<History> {
    let mut history = history(graph, view);
    if folder.has_history() {
        let (earlier, name) = (folder.history()?, folder.0.display());
        if earlier.run != history.run {
            return Err(Error::Invalid(format!("{name} has the history of another run; name a new folder")));
        }
        if !history.extend_back(&earlier, view.marks.last_forgotten) {
            let problem = format!("versions have been forgotten since {name} was saved; name a new folder");
            return Err(Error::Invalid(problem));
        }
    }
    Ok(history)
}

fn history(graph: &Graph, view: &View) -> History {
    let run = view.run.as_ref().expect("the view has a run");
    History {
        run: run.id.to_string(),
        program: run.program.file.clone(),
        defines: run.program.defines.clone(),
        horizon: run.lead.map(|_| view.marks.horizon),
        removed: removed_tables(graph, view.marks.horizon),
        guests: guests(graph, view),
        versions: versions(graph, view).into_iter().map(|(_, version)| version).collect(),
    }
}

fn guests(graph: &Graph, view: &View) -> Vec<GuestRecord> {
    let guests = view.amendments.guests().filter_map(|entry| {
        let joined = graph.guests.iter().find(|it| it.id == entry.id && it.first.table < it.end.table)?;
        let mut origins = (joined.first.stage..joined.end.stage).map(|stage| graph.stages[stage].life.origin);
        let rates = Vec::from_iter(entry.taps.iter().filter_map(|tap| Some(graph[graph.tapped(tap)?].rate)));
        let taps = entry.taps.iter().map(|name| {
            let stream = graph.tapped(name)?;
            let input = graph.inputs.iter().position(|it| it.stream == stream)?;
            Some((graph.inputs[input].name.clone(), graph.input_before(input, entry.from)))
        });
        Some(GuestRecord {
            taps: taps.collect::<Option<_>>().unwrap_or_default(),
            id: format!("{:016x}", entry.id),
            name: entry.name.clone(),
            alias: None,
            program: entry.program.file.clone(),
            defines: entry.program.defines.clone(),
            from: entry.from,
            is_aligned: rates.first() == Some(&Rate { count: 1, per: 1 })
                && origins.all(|it| it == entry.from.into()),
            rates: rates.iter().map(Rate::to_string).collect(),
        })
    });
    guests.collect()
}

/// The tables that no firing from `horizon` on will use, however long the input is.
fn removed_tables(graph: &Graph, horizon: Position) -> Vec<String> {
    let is_over = |index, stage: &Stage| match stage.life.max_count() {
        0 => true,
        u64::MAX => false,
        firings => graph.table_positions(StageId(index), &(0..firings)).end <= horizon,
    };
    let stages = graph.stages.iter().enumerate().filter(|&(index, stage)| !is_over(index, stage));
    let used = BTreeSet::from_iter(stages.flat_map(|(_, stage)| &stage.tables).map(|table| table.0));
    let removed = graph.tables.iter().enumerate().filter(|(index, _)| !used.contains(index));
    removed.map(|(_, table)| table.name.clone()).collect()
}

fn versions<'a>(graph: &Graph, view: &'a View) -> Vec<(&'a TableEntry, Version)> {
    let versions = view.tables.iter().filter_map(|entry| {
        let (table, blake3) =
            (graph.tables.get(entry.table)?.name.clone(), blake3::Hash::from(entry.hash).to_string());
        Some((entry, Version { table, from: entry.from?, blake3, origin: entry.origin.clone(), alias: None }))
    });
    let mut versions: Vec<_> = versions.collect();
    versions.sort_by_key(|(_, version)| version.from);
    versions
}
