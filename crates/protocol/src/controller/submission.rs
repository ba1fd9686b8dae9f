//! Starts a run. A background job checks its program and makes its first plan, and only then does the view change.

use std::time::Duration;

use retune_compiler::NodeId;
use retune_graph::{Position, Slice};

use super::background_jobs::{Prepared, Purpose};
use super::ingest::disks::check_disks;
use super::log::edit;
use super::plans::planner::Approved;
use super::plans::planning::first_planner;
use super::requests::{DONE, Outcome};
use super::{Controller, Pending};
use crate::machine::ms;
use crate::model::resolved_view::{Build, ResolvedRun};
use crate::model::revisions::Revisions;
use crate::model::view::{Run, Subscription, TableEntry, View};
use crate::wire::bounds::{check_axes, check_packed_run};
use crate::wire::request::Submission;

/// A submitter that has been silent for this long has gone.
const SUBMITTER_TIMEOUT: Duration = ms(8000);

/// A submission that can run.
pub(super) struct Accepted {
    run: Run,
    tables: Vec<TableEntry>,
    subscriptions: Vec<Subscription>,
    running: ResolvedRun,
    first_plan: Approved,
}

impl Accepted {
    /// `view` has no run. `nodes` are those that the first plan may use.
    fn new(
        submission: Submission,
        mut view: View,
        build: Build,
        nodes: Result<Vec<NodeId>, String>,
    ) -> Result<Accepted, String> {
        let Submission { run, tables, subscriptions, first_plan, .. } = submission;
        let graph = build(&run.program)?;
        let axes = graph.streams.iter().map(|stream| stream.shape.axes.len()).max();
        check_axes(axes.unwrap_or(0)).map_err(|error| error.to_string())?;
        let sizes = graph.tables.iter().enumerate().map(|(index, table)| (index, table.shape.bytes()));
        if !sizes.eq(tables.iter().map(|entry| (entry.table, entry.bytes)))
            || subscriptions.iter().any(|&(_, output)| output >= graph.outputs.len())
        {
            return Err("the tables or subscriptions do not match the program".into());
        }
        let run = run.packed();
        check_packed_run(&run).map_err(|error| error.to_string())?;
        let tables =
            tables.into_iter().map(|entry| TableEntry { from: Some(Position(0)), expired: false, ..entry });
        let tables: Vec<_> = tables.collect();
        let subscriptions = subscriptions.into_iter().map(|(name, output)| Subscription {
            name,
            output,
            slice: Slice::default(),
            since: 0,
            confirmed: 0,
            is_best_effort: false,
        });
        let subscriptions: Vec<_> = subscriptions.collect();
        // The cost model counts the readers of each output.
        view.subscriptions.edit(0).clone_from(&subscriptions);
        view.tables.edit(0).clone_from(&tables);
        let nodes = nodes?;
        check_disks(&view, &graph, graph.frame)?;
        let running =
            ResolvedRun::new(&view, &run, Revisions::new(run.id, graph), Default::default(), build)?;
        let planner = first_planner(view, running, nodes);
        let first_plan = planner.first_plan(&first_plan.to)?;
        Ok(Accepted { run, tables, subscriptions, running: planner.run, first_plan })
    }
}

impl Controller {
    pub(super) fn submit(&mut self, submission: Submission, pending: &mut Pending) -> Outcome {
        match &*self.view().run {
            Some(old) if old.id == submission.run.id => return DONE,
            Some(old) => {
                let file = &old.program.file;
                return Err(match self.observed().state() {
                    "ended" => format!("{file} has ended, but its run stays until `retune stop` discards it"),
                    "halted" => {
                        format!("{file} has halted, but its run stays until `retune stop` discards it")
                    }
                    state => format!("{file} is {state}; `retune stop` ends it"),
                });
            }
            None => {}
        }
        let Some(Prepared::Submission(accepted)) = pending.prepared.take() else {
            if !self.jobs.is_running(Purpose::Request) {
                let nodes = match self.view().roster.serving().count() {
                    0 | 1 => Err("input is kept on two nodes, and fewer than two are up".into()),
                    _ => self.nodes_for(&submission.first_plan).map(|(_, nodes)| nodes),
                };
                let (request, view, build) =
                    ((pending.link, pending.id), self.view().clone(), self.log.draft.build);
                self.jobs.prepare(request, &self.log.draft.view, move || {
                    let accepted = Accepted::new(submission, view, build, nodes).map(Box::new);
                    Prepared::Submission(accepted)
                });
            }
            return Ok(None);
        };
        let Accepted { run, tables, subscriptions, running, first_plan } = *accepted?;
        let (without, _) = self.nodes_for(&submission.first_plan)?;
        tracing::info!(run = run.id.to_string(), program = run.program.file, "submitted");
        *edit!(self, run) = Some(run);
        *edit!(self, tables) = tables;
        *edit!(self, subscriptions) = subscriptions;
        // These enter the view at once, so that a new leader would make the first plan in the same way.
        let plans = edit!(self, plans);
        (plans.tune, plans.without, plans.target) = (submission.tune, without, submission.first_plan.to);
        self.log.draft.run = Some(running);
        self.start_tuner();
        let nodes = first_plan.nodes.clone();
        self.propose(first_plan);
        self.place(&nodes);
        DONE
    }

    /// Stops a run that can never start, because its submitter has gone with tables that nobody else has.
    /// `pause` is how long this process has just stood still.
    pub(super) fn drop_abandoned_run(&mut self, pause: Duration) {
        let (now, view) = (self.now, &self.log.draft.view);
        // A submitter waits for each answer, and so for the store.
        let pause = if self.is_store_hung() { now } else { pause };
        self.submitters.values_mut().for_each(|heard| *heard = now.min(*heard + pause));
        let loading = view.run_id().filter(|_| view.plans.log.is_empty());
        self.submitters.retain(|&run, heard| Some(run) == loading || now < *heard + SUBMITTER_TIMEOUT);
        let heard = loading.and_then(|run| self.submitters.get(&run));
        let is_stored = |entry: &TableEntry| {
            view.roster
                .serving()
                .filter_map(|node| self.observed().report(node))
                .any(|it| it.tables.contains(&entry.hash))
        };
        // Clients open no source before a run has started. If one has, its input is not ours to discard.
        if heard.is_some_and(|&heard| now >= heard + SUBMITTER_TIMEOUT)
            && view.sources.iter().all(|source| source.incarnation == 0)
            && !view.tables.iter().filter(|entry| entry.from.is_some()).all(is_stored)
        {
            tracing::warn!("the submitter has gone before the tables reached the nodes");
            _ = self.stop();
        }
    }
}
