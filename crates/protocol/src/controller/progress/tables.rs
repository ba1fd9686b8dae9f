//! A table's versions: staged, given a position beyond the horizon, and at last expired.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use retune_graph::{Position, StageId, TableId};

use super::StreamProgress;
use super::watermarks::oldest_table_use;
use crate::controller::ingest::disks::check_disks;
use crate::controller::observed::Observed;
use crate::limits::MAX_TABLES_BYTES;
use crate::machine::ms;
use crate::model::block::Hash;
use crate::model::storage::table_bytes;
use crate::model::view::{Inheritance, TableEntry};
use crate::settings::upload_time;
use crate::wire::bounds::encoded_bytes;
use crate::wire::request::RequestError;
use crate::{Time, ViewVersion};

/// How long an update waits for the last nodes, so that it does not stall them when it takes effect.
const TABLE_TIMEOUT: Duration = ms(5000);
/// The horizon moves on while a refusal is read, so the position that it names allows this long to ask again.
const TIME_TO_ASK_AGAIN: Duration = ms(2000);
/// A version stays staged for this long while no request names it, which is longer than a client tries to reach us.
const STAGING_TIMEOUT: Duration = ms(30_000);

/// The updates whose versions are staged and that no request waits for, each with since when.
#[derive(Default)]
pub struct Unawaited(BTreeMap<u64, Time>);

impl Unawaited {
    /// Takes those that are unawaited now, and returns the ones that have been so for too long.
    fn overdue(&mut self, now: Time, updates: impl Iterator<Item = u64>) -> Vec<u64> {
        self.0 = updates.map(|update| (update, self.0.get(&update).copied().unwrap_or(now))).collect();
        self.0
            .iter()
            .filter(|&(_, &since)| now > since + STAGING_TIMEOUT)
            .map(|(&update, _)| update)
            .collect()
    }
}

impl StreamProgress {
    /// Takes the staged updates that no request waits for, and returns those that have been so for too long.
    pub fn abandoned_tables(&mut self, now: Time, unawaited: impl Iterator<Item = u64>) -> Vec<u64> {
        self.unawaited_tables.overdue(now, unawaited)
    }
}

/// The versions once this one is staged, if there is room, and the last position that is forgotten to make it.
pub fn tables_with(
    seen: Observed,
    entry: &TableEntry,
) -> Result<(Vec<TableEntry>, Option<Position>), RequestError> {
    // One staged version for each table, so that abandoned ones do not pile up.
    let mut tables = seen.view().tables.to_vec();
    tables.retain(|old| old.from.is_some() || old.table != entry.table);
    tables.push(TableEntry { from: None, expired: false, ..entry.clone() });
    let reserved =
        encoded_bytes(&(&*seen.view().inheritance, &*seen.view().intents)) + Inheritance::TABLE_BYTES;
    let forgotten = make_room(seen, &mut tables, &[entry.table], reserved)?;
    Ok((tables, forgotten))
}

/// Fails unless there is room for these versions, of which the `grown` tables have new ones, and for so many `reserved`
/// bytes of their budget. Returns the last position that is forgotten to make it.
pub fn make_room(
    seen: Observed,
    tables: &mut Vec<TableEntry>,
    grown: &[usize],
    reserved: usize,
) -> Result<Option<Position>, RequestError> {
    let budget = MAX_TABLES_BYTES.saturating_sub(reserved);
    if !has_room_for(seen, tables, grown, budget) {
        let problem =
            "the nodes hold as many versions as they have room for; try again once output has passed one";
        return Err(problem.into());
    }
    let forgotten = forget_oldest(tables, budget);
    if grown.is_empty() {
        return Ok(forgotten);
    }
    let mut view = seen.view().clone();
    view.tables.edit(ViewVersion(0)).clone_from(tables);
    check_disks(&view, &seen.running().graph, seen.running().longest_span()).map_err(|why| {
        why.refusal(format!(
            "with one more version of a table {why}, or try again once output has passed an older one"
        ))
    })?;
    Ok(forgotten)
}

/// Refuses a version of a table that would act on no firing from this position on.
pub fn check_is_live(seen: Observed, table: usize, from: Position) -> Result<(), RequestError> {
    let graph = &seen.current(None)?.graph;
    // A guest's tables are staged before the guest is added.
    if table >= graph.tables.len() {
        return Err(format!("the running program has no table {table}").into());
    }
    let fires = |stage: &StageId| {
        graph[*stage].life.removal.is_none_or(|it| graph.first_firing_from(*stage, from) < it.count)
    };
    let used = || graph.planned_stages().filter(fires).flat_map(|stage| &graph[stage].tables);
    if !used().any(|&it| it == TableId(table)) {
        let name = &graph.tables[table].name;
        let mut others = used().map(|&it| &graph[it].name);
        let heir = others.find(|other| other.rsplit('.').next() == name.rsplit('.').next());
        let advice = heir.map(|heir| format!("; did you mean `{heir}`?")).unwrap_or_default();
        return Err(format!("no stage of the running program uses `{name}` by then{advice}").into());
    }
    let fixed = "this run's tables are fixed; submit it without --fixed-tables to update them";
    earliest_update(seen).map(drop).ok_or(fixed.into())
}

/// Every version that is still needed lies on every node's disk, and may lie in its memory.
fn has_room_for(seen: Observed, tables: &[TableEntry], grown: &[usize], budget: usize) -> bool {
    let (view, needed) = (seen.view(), || tables.iter().filter(|it| !it.expired));
    let mut profiles = view.roster.serving().filter_map(|node| Some(&view.roster.get(node)?.profile));
    let fits = profiles.all(|profile| {
        let bytes = needed().map(|it| table_bytes(profile.footprint, it)).fold(0, u64::saturating_add);
        bytes <= profile.memory_bytes.min(profile.disk_bytes) / 2
    });
    // With no room for a second version, a table could never change.
    let fits_nodes = fits || grown.iter().all(|&table| needed().filter(|it| it.table == table).count() == 2);
    fits_nodes && recorded_bytes(needed()) <= budget
}

/// The position to name for an update that is about to be asked for. `None` if the tables are fixed.
pub fn earliest_update(seen: Observed) -> Option<Position> {
    let largest = seen.view().tables.iter().map(|entry| entry.bytes).max()?;
    seen.view().run.as_ref()?.lead?;
    Some(horizon_after(seen, TIME_TO_ASK_AGAIN + upload_time(largest)))
}

fn horizon_after(seen: Observed, time: Duration) -> Position {
    let (marks, ingress) = (&seen.view().marks, &seen.flow().ingress);
    let Some(lead) = seen.view().run.as_ref().and_then(|run| run.lead) else { return marks.horizon };
    match seen.flow().trail.reach_in_takeover(seen.now, lead.saturating_add(time), lead) {
        Some(reach) if seen.log.draft.run.as_ref().is_some_and(|run| !run.has_ended()) => {
            marks.horizon.max(Position(reach))
        }
        _ if ingress.rate() == 0.0 => marks.horizon,
        _ => Position(marks.horizon.0.max(marks.ingested.0 + ingress.at_pace(lead)) + ingress.at_pace(time)),
    }
}

pub fn too_late(seen: Observed) -> RequestError {
    let earliest = earliest_update(seen).unwrap_or_default().0;
    format!("too late: tables are final up to there; the earliest position that will do is {earliest}").into()
}

/// The indices of the versions that the nodes keep, although nothing above `floor` needs them.
pub fn passed_tables(seen: Observed, floor: Position) -> Vec<usize> {
    let oldest_use = Some(oldest_table_use(&seen.running().graph, floor));
    let kept = || seen.view().tables.iter().enumerate().filter(|(_, entry)| entry.is_kept());
    let is_passed = |entry: &TableEntry| {
        kept().any(|(_, later)| {
            later.table == entry.table && entry.from < later.from && later.from <= oldest_use
        })
    };
    kept().filter(|(_, entry)| entry.from < oldest_use && is_passed(entry)).map(|(index, _)| index).collect()
}

/// Whether a staged version is on enough nodes to be given its position. `safe_since` is when its copies were first safe.
pub fn is_ready_to_set(
    seen: Observed,
    hash: Hash,
    at: Option<Position>,
    safe_since: &mut Option<Time>,
) -> bool {
    let view = seen.view();
    // A node that has yet to hear of this version may have the same contents from an expired one, and drop them.
    let report = |node| seen.report(node).filter(|report| report.version >= view.tables.changed);
    let nodes = || view.roster.serving().filter(|&node| seen.is_expected(node));
    let has_it = |&node: &_| report(node).is_some_and(|report| report.tables.contains(&hash));
    if !view.roster.is_safe_on(nodes().filter(has_it)) {
        return false;
    }
    let is_everywhere =
        nodes().all(|node| report(node).is_some_and(|report| report.tables_prepared.contains(&hash)));
    let is_closing = at.is_some_and(|at| at < horizon_after(seen, TIME_TO_ASK_AGAIN / 2));
    is_everywhere || is_closing || seen.now >= *safe_since.get_or_insert(seen.now) + TABLE_TIMEOUT
}

/// The indices of the versions that the nodes keep for retired stages.
pub fn unused_tables(seen: Observed) -> Vec<usize> {
    if seen.view().amendments.log().is_empty() {
        return Vec::new();
    }
    let (view, run) = (seen.view(), seen.running());
    let stages = run.plans.values().flat_map(|plan| &plan.graph.stages).chain(&run.graph.stages);
    let used: BTreeSet<usize> = stages.flat_map(|stage| &stage.tables).map(|table| table.0).collect();
    let is_unused = |entry: &TableEntry| entry.is_kept() && !used.contains(&entry.table);
    (0..view.tables.len()).filter(|&index| is_unused(&view.tables[index])).collect()
}

/// At least what they take when encoded.
fn recorded_bytes<'a>(entries: impl IntoIterator<Item = &'a TableEntry>) -> usize {
    entries.into_iter().map(TableEntry::max_bytes).sum()
}

/// By position, so that what is left of each table's history has no holes. Returns the last position that went.
fn forget_oldest(tables: &mut Vec<TableEntry>, budget: usize) -> Option<Position> {
    let mut last = None;
    while recorded_bytes(&*tables) > budget {
        let expired = (0..tables.len()).filter(|&index| tables[index].expired);
        let Some(oldest) = expired.min_by_key(|&index| tables[index].from) else { break };
        last = tables.remove(oldest).from;
    }
    last
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_staged_version_is_abandoned_only_after_a_whole_timeout_with_no_request() {
        let mut unawaited = Unawaited::default();
        assert!(unawaited.overdue(ms(0), [1, 2].into_iter()).is_empty());
        assert!(unawaited.overdue(ms(20_000), [1].into_iter()).is_empty());
        assert_eq!(unawaited.overdue(ms(40_000), [1, 2].into_iter()), [1]);
    }

    #[test]
    fn a_long_history_loses_only_its_oldest_expired_versions() {
        let entry = |table, from, expired| TableEntry {
            update: from,
            table,
            hash: [0; 32],
            chunk_hashes: Vec::new(),
            bytes: 1,
            origin: "x".repeat(944),
            from: Some(Position(from)),
            expired,
        };
        let mut tables: Vec<_> = (0..1000).rev().map(|from| entry(0, from, from < 999)).collect();
        tables.push(entry(1, 0, false));
        forget_oldest(&mut tables, MAX_TABLES_BYTES);
        let left: Vec<u64> = tables.iter().map(|entry| entry.update).collect();
        assert_eq!(left, (873..1000).rev().chain([0]).collect::<Vec<_>>());
    }
}
