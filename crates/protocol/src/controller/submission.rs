//! Starts a run. A background job checks its program and makes its first plan, and only then does the view change.

use std::collections::BTreeMap;
use std::time::Duration;

use retune_compiler::NodeId;
use retune_graph::{Position, Slice};

use super::ingest::disks::check_disks;
use super::observed::Observed;
use super::plans::planner::Approved;
use super::plans::planning::first_planner;
use super::waiting::is_store_hung;
use crate::machine::ms;
use crate::model::resolved_view::{Build, ResolvedRun};
use crate::model::revisions::{ProgramError, Revisions};
use crate::model::view::{Run, RunId, Subscription, TableEntry, View};
use crate::wire::bounds::{check_axes, check_packed_run};
use crate::wire::request::{RequestError, Submission};
use crate::{Incarnation, Time, ViewVersion};

/// A submitter that has been silent for this long has gone.
const SUBMITTER_TIMEOUT: Duration = ms(8000);

/// A submission that can run.
pub(super) struct Accepted {
    pub run: Run,
    pub tables: Vec<TableEntry>,
    pub subscriptions: Vec<Subscription>,
    pub running: ResolvedRun,
    pub first_plan: Approved,
}

impl Accepted {
    /// `view` has no run. `nodes` are those that the first plan may use.
    pub fn new(
        submission: Submission,
        mut view: View,
        build: Build,
        nodes: Result<Vec<NodeId>, RequestError>,
    ) -> Result<Accepted, RequestError> {
        let Submission { run, tables, subscriptions, first_plan, .. } = submission;
        let graph = build(&run.program).map_err(ProgramError::Invalid)?;
        let axes = graph.streams.iter().map(|stream| stream.shape.axes.len()).max();
        check_axes(axes.unwrap_or(0))?;
        let sizes = graph.tables.iter().enumerate().map(|(index, table)| (index, table.shape.bytes()));
        if !sizes.eq(tables.iter().map(|entry| (entry.table, entry.bytes)))
            || subscriptions.iter().any(|&(_, output)| output >= graph.outputs.len())
        {
            return Err("the tables or subscriptions do not match the program".into());
        }
        let run = run.packed();
        check_packed_run(&run)?;
        let tables =
            tables.into_iter().map(|entry| TableEntry { from: Some(Position(0)), expired: false, ..entry });
        let tables: Vec<_> = tables.collect();
        let subscriptions = subscriptions.into_iter().map(|(name, output)| Subscription {
            name,
            output,
            slice: Slice::default(),
            since: ViewVersion(0),
            confirmed: 0,
            is_best_effort: false,
        });
        let subscriptions: Vec<_> = subscriptions.collect();
        // The cost model counts the readers of each output.
        view.subscriptions.edit(ViewVersion(0)).clone_from(&subscriptions);
        view.tables.edit(ViewVersion(0)).clone_from(&tables);
        let nodes = nodes?;
        check_disks(&view, &graph, graph.frame)?;
        let running =
            ResolvedRun::new(&view, &run, Revisions::new(run.id, graph), Default::default(), build)?;
        let planner = first_planner(view, running, nodes);
        let first_plan = planner.first_plan(&first_plan.to)?;
        Ok(Accepted { run, tables, subscriptions, running: planner.run, first_plan })
    }
}

/// When the client that is submitting each run was last heard.
pub struct Submitters(BTreeMap<RunId, Time>);

impl Submitters {
    /// The last leader may have been the only one to hear the submitter of the present `run`.
    pub fn of_new_leader(now: Time, run: Option<RunId>) -> Submitters {
        Submitters(run.map(|run| (run, now)).into_iter().collect())
    }

    pub fn hear(&mut self, now: Time, run: RunId) {
        self.0.insert(run, now);
    }

    /// When a client last said that it is still sending tables for this run.
    pub fn last_heard(&self, run: Option<RunId>) -> Option<Time> {
        self.0.get(&run?).copied()
    }

    /// Whether the run can never start, because its submitter has gone with tables that nobody else has. `pause` is how
    /// long this process has just stood still.
    pub fn has_abandoned_run(&mut self, seen: Observed, pause: Duration) -> bool {
        let (now, view) = (seen.now, &seen.log.draft.view);
        // A submitter waits for each answer, and so for the store.
        let pause = if is_store_hung(seen) { now } else { pause };
        self.0.values_mut().for_each(|heard| *heard = now.min(*heard + pause));
        let loading = view.run_id().filter(|_| view.plans.log.is_empty());
        self.0.retain(|&run, heard| Some(run) == loading || now < *heard + SUBMITTER_TIMEOUT);
        let heard = loading.and_then(|run| self.0.get(&run));
        let is_stored = |entry: &TableEntry| {
            view.roster
                .serving()
                .filter_map(|node| seen.report(node))
                .any(|it| it.tables.contains(&entry.hash))
        };
        // Clients open no source before a run has started. If one has, its input is not ours to discard.
        heard.is_some_and(|&heard| now >= heard + SUBMITTER_TIMEOUT)
            && view.sources.iter().all(|source| source.incarnation == Incarnation(0))
            && !view.tables.iter().filter(|entry| entry.from.is_some()).all(is_stored)
    }
}
