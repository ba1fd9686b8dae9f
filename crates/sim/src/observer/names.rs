//! A name determines its bytes, whether or not anybody reads them.
//!
//! Comparing outputs finds a breach only if some reader happens to depend on it. These checks find it where it happens:
//! in an amendment, in the marks, or in a task.

use std::collections::HashMap;

use retune_graph::{Graph, Name, Part, Position, StageId, StreamId, TableId, Writer};
use retune_protocol::block::Hash;
use retune_protocol::limits::MAX_TOKEN;
use retune_protocol::node::Assignment;
use retune_protocol::view::{Amendment, GuestEntry, RunId, View};

use super::{Observer, Promise};

/// For each token that a task has made or been given, its bytes and which of them have been seen.
pub(super) type Values = HashMap<(RunId, StreamId, u64), (Vec<u8>, Vec<u8>)>;

/// What an amendment has changed although it must not, if anything. `floor` is the last that was committed before it.
pub(super) fn unduly_changed(
    amendment: &Amendment,
    [old, new]: [&Graph; 2],
    floor: Position,
    ends: &[u64],
) -> Option<String> {
    let end = Position(MAX_TOKEN);
    let positions = match *amendment {
        Amendment::Add(GuestEntry { from: at, .. })
        | Amendment::Remove { at, .. }
        | Amendment::Evict { at, .. } => [floor.min(at), at],
        Amendment::Trim(_) => [floor; 2],
        Amendment::Retire { floor } => [floor, end],
        Amendment::Gap { .. }
        | Amendment::Compacted(_)
        | Amendment::Fence(_)
        | Amendment::Main(_)
        | Amendment::PastTakeovers(_) => return None,
    };
    // Nothing lies before position zero, and it has no snapshot.
    positions.into_iter().filter(|position| position.0 > 0).find_map(|position| {
        let [before, after] = [old, new].map(|graph| graph.front(position, ends));
        let is_count_changed =
            |output| old.output_before(&before, output) != new.output_before(&after, output);
        let what = if old.carry(&before) != new.carry(&after) {
            "the carry"
        } else if (0..old.outputs.len()).any(is_count_changed) {
            "the length of an output"
        } else if new.planned_stages().any(|stage| new[stage].reads.is_empty()) {
            "a retired stage"
        } else {
            return None;
        };
        Some(format!("an amendment has changed {what} at position {}", position.0))
    })
}

impl Observer {
    /// The floor only rises, and no snapshot is kept or planned that the floor does not need.
    pub fn marks_committed(&mut self, view: &View) {
        let Some(run) = view.run_id() else { return };
        let (record, marks) = (&mut self.runs[run.0 as usize - 1], &view.marks);
        let old = std::mem::replace(&mut record.floor, marks.floor);
        let saved = marks.saving.as_ref().map_or(marks.floor, |&(position, _)| position);
        let has_no_state = !record.planned.is_sequential() && view.amendments.changed < marks.changed;
        let is_stale = has_no_state && marks.floor > old && !marks.snapshot.is_empty();
        if let Some(from) = record.freed_without_output(marks.floor).filter(|&from| from >= old) {
            self.violate(
                Promise::NothingDiscarded,
                format!("the input from {} was freed with no output", from.0),
            );
        }
        if marks.floor < old || saved < marks.floor || is_stale {
            let what = format!("the floor was at {}, and now the marks are {:?}", old.0, **marks);
            self.violate(Promise::ExactOutput, what);
        }
    }

    /// Each firing of a task must find the version of each table that `committed` has for it.
    pub fn check_versions(&mut self, work: &Assignment, committed: &View) {
        let graph = &*work.plan.graph;
        let version = |versions: &[(Position, Hash)], stage: StageId, firing: u64| {
            let begun = versions.iter().filter(|(from, _)| graph.first_firing_from(stage, *from) <= firing);
            begun.max().map(|&(_, hash)| hash)
        };
        let history = |table: TableId| {
            let entries = committed.tables.iter().filter(|entry| entry.table == table.0);
            Vec::from_iter(entries.filter_map(|entry| Some((entry.from?, entry.hash))))
        };
        for &stage in &work.plan.plan.pieces[work.task.id.piece].stages {
            for &table in &graph[stage].tables {
                let (given, history) = (work.tables.versions(table), history(table));
                let is_wrong =
                    |&firing: &u64| version(given, stage, firing) != version(&history, stage, firing);
                if let Some(firing) = work.plan.firings(&work.task, stage).find(is_wrong) {
                    let (stage, table) = (&graph[stage].name, &graph[table].name);
                    let what = format!("firing {firing} of `{stage}` lacks its version of `{table}`");
                    return self.violate(Promise::ExactOutput, what);
                }
            }
        }
    }

    /// What a task makes or is given must equal all else of its name. That is slow, so only amended runs are checked.
    pub fn saw_values(&mut self, run: RunId, graph: &Graph, parts: &[Part]) {
        if self.run(run).workload.changes.is_empty() || !self.run(run).losses.is_empty() {
            return;
        }
        for part in parts.iter().filter(|it| !matches!(graph[it.name.stream].writer, Writer::Input(_))) {
            let (stream, shape) = (part.name.stream, &graph[part.name.stream].shape);
            let mask = Part { name: part.name.clone(), bytes: vec![1; part.bytes.len()].into() };
            for token in part.name.tokens.clone() {
                let whole = Name { stream, tokens: token..token + 1, region: shape.whole() };
                let unseen = || (vec![0; shape.bytes()], vec![0; shape.bytes()]);
                let (bytes, is_seen) = self.values.entry((run, stream, token)).or_insert_with(unseen);
                let before = bytes.clone();
                part.copy_into(&whole, bytes);
                if (0..bytes.len()).any(|at| is_seen[at] == 1 && before[at] != bytes[at]) {
                    let what = format!("token {token} of `{}` has two values", graph[stream].name);
                    return self.violate(Promise::ExactOutput, what);
                }
                mask.copy_into(&whole, is_seen);
            }
        }
    }
}
