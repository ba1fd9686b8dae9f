//! A table's versions: staged, given a position beyond the horizon, and at last expired.

use std::collections::BTreeMap;
use std::time::Duration;

use retune_graph::{Position, TableId};

use super::followers::REQUEST_TIMEOUT;
use super::watermarks::oldest_table_use;
use crate::Time;
use crate::controller::ingest::disks::check_disks;
use crate::controller::log::edit;
use crate::controller::requests::{DONE, Outcome};
use crate::controller::{Controller, Pending};
use crate::limits::{MAX_GUEST_TABLES, MAX_TABLES_BYTES};
use crate::machine::ms;
use crate::model::storage::table_bytes;
use crate::model::view::{RunId, TableEntry};
use crate::settings::upload_time;
use crate::wire::request::{Reply, Request};

/// How long an update waits for the last nodes, so that it does not stall them when it takes effect.
const TABLE_TIMEOUT: Duration = ms(5000);
/// The horizon moves on while a refusal is read, so the position that it names allows this long to ask again.
const TIME_TO_ASK_AGAIN: Duration = ms(2000);
/// A version stays staged for this long while no request names it, which is longer than a client tries to reach us.
const STAGING_TIMEOUT: Duration = ms(30_000);

/// The updates whose versions are staged and that no request waits for, each with since when.
#[derive(Default)]
pub(in crate::controller) struct Unawaited(BTreeMap<u64, Time>);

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

impl Controller {
    pub(in crate::controller) fn stage_table(
        &mut self,
        run: RunId,
        entry: TableEntry,
        pending: &Pending,
    ) -> Outcome {
        let graph = &self.current(Some(run))?.graph;
        if self.view().tables.iter().any(|old| old.update == entry.update) {
            return DONE;
        }
        match graph.tables.get(entry.table) {
            // It is for a guest that is yet to join, and must not displace the table of one that is about to.
            None if entry.table < graph.tables.len() + MAX_GUEST_TABLES => {
                if self.view().amendments.proposed.is_some() {
                    return Ok(None);
                }
            }
            Some(table) if table.shape.bytes() == entry.bytes => self.check_is_live(entry.table)?,
            _ => return Err("that is not the size of any such table".into()),
        }
        let mut staged = self.tables_with(&entry);
        if staged.is_err() && self.is_followed() {
            let spare = self.spare_tables();
            if !spare.is_empty() && self.may_wait_for_followers(pending) {
                return Ok(None);
            }
            self.expire(spare);
            staged = self.tables_with(&entry);
        }
        let (tables, forgotten) = staged?;
        *edit!(self, tables) = tables;
        if forgotten > self.view().marks.last_forgotten {
            edit!(self, marks).last_forgotten = forgotten;
        }
        DONE
    }

    /// The versions once this one is staged, if there is room, and the last position that is forgotten to make it.
    fn tables_with(&self, entry: &TableEntry) -> Result<(Vec<TableEntry>, Option<Position>), String> {
        if !self.has_room_for(entry) {
            let problem =
                "the nodes hold as many versions as they have room for; try again once output has passed one";
            return Err(problem.into());
        }
        // One staged version for each table, so that abandoned ones do not pile up.
        let mut view = self.view().clone();
        let tables = view.tables.edit(0);
        tables.retain(|old| old.from.is_some() || old.table != entry.table);
        tables.push(TableEntry { from: None, expired: false, ..entry.clone() });
        let forgotten = forget_oldest(tables);
        check_disks(&view, &self.running().graph, self.running().longest_span()).map_err(|why| {
            format!(
                "with one more version of a table {why}, or try again once output has passed an older one"
            )
        })?;
        Ok((view.tables.to_vec(), forgotten))
    }

    /// Drops the versions of these updates, unless they have been given a position.
    pub(in crate::controller) fn unstage(&mut self, updates: &[u64]) {
        let is_dropped = |entry: &TableEntry| entry.from.is_none() && updates.contains(&entry.update);
        if self.view().tables.iter().any(is_dropped) {
            edit!(self, tables).retain(|entry| !is_dropped(entry));
        }
    }

    /// Drops the staged versions whose clients have gone. They take room, and nodes go on asking for their chunks.
    pub(in crate::controller) fn drop_abandoned_tables(&mut self) {
        let staged = self.log.draft.view.tables.iter().filter(|entry| entry.from.is_none());
        let is_awaited = |update: u64| {
            self.pending.iter().any(|pending| match &pending.request {
                Request::SetTable { update: theirs, .. } => *theirs == update,
                Request::Add(addition) => addition.tables.contains(&update),
                _ => false,
            })
        };
        let unawaited = staged.map(|entry| entry.update).filter(|&update| !is_awaited(update));
        let abandoned = self.unawaited_tables.overdue(self.now, unawaited);
        self.unstage(&abandoned);
    }

    fn check_is_live(&self, table: usize) -> Result<(), String> {
        let mut stages = self.current(None)?.graph.stages.iter();
        if !stages.any(|stage| stage.tables.contains(&TableId(table))) {
            return Err("no stage of the running program uses that table".into());
        }
        let fixed = "this run's tables are fixed; submit it without --fixed-tables to update them";
        self.earliest_update().map(drop).ok_or(fixed.into())
    }

    /// Every version that is still needed lies on every node's disk, and may lie in its memory.
    fn has_room_for(&self, entry: &TableEntry) -> bool {
        let view = self.view();
        let stays = |old: &&TableEntry| !old.expired && (old.from.is_some() || old.table != entry.table);
        let needed = || view.tables.iter().filter(stays).chain([entry]);
        let mut profiles = view.roster.serving().filter_map(|node| Some(&view.roster.get(node)?.profile));
        let fits = profiles.all(|profile| {
            let bytes = needed().map(|it| table_bytes(profile.footprint, it)).fold(0, u64::saturating_add);
            bytes <= profile.memory_bytes.min(profile.disk_bytes) / 2
        });
        // With no room for a second version, a table could never change.
        let fits_nodes = fits || needed().filter(|it| it.table == entry.table).count() == 2;
        fits_nodes && recorded_bytes(needed()) <= MAX_TABLES_BYTES
    }

    pub(in crate::controller) fn set_table(
        &mut self,
        run: RunId,
        update: u64,
        at: Option<Position>,
        safe_since: &mut Option<Time>,
    ) -> Outcome {
        self.current(Some(run))?;
        let (view, horizon) = (self.view(), self.view().marks.horizon);
        let from = at.unwrap_or(horizon);
        let Some(index) = view.tables.iter().position(|entry| entry.update == update) else {
            let displaced = || "another update of that table came in between; try again".into();
            return Err(if from < horizon { self.too_late() } else { displaced() });
        };
        let TableEntry { table, hash, from: settled, .. } = view.tables[index];
        if let Some(from) = settled {
            return Ok(Some(Reply::TableSet { from }));
        }
        self.check_is_live(table)?;
        if from < horizon {
            // Whoever never heard the outcome of an update can simply ask for it again.
            let is_there = view.tables.iter().any(|old| (old.table, old.hash, old.from) == (table, hash, at));
            let outcome = if is_there { Ok(Some(Reply::TableSet { from })) } else { Err(self.too_late()) };
            edit!(self, tables).remove(index);
            return outcome;
        }
        // A node that has yet to hear of this version may have the same contents from an expired one, and drop them.
        let report = |node| self.report(node).filter(|report| report.version >= view.tables.changed);
        let reports = || view.roster.serving().filter(|&node| self.is_expected(node)).map(report);
        if reports().flatten().filter(|report| report.tables.contains(&hash)).count() < 2 {
            return Ok(None);
        }
        let is_everywhere =
            reports().all(|report| report.is_some_and(|report| report.tables_prepared.contains(&hash)));
        let is_closing = at.is_some_and(|at| at < self.horizon_after(TIME_TO_ASK_AGAIN / 2));
        if !is_everywhere && !is_closing && self.now < *safe_since.get_or_insert(self.now) + TABLE_TIMEOUT {
            return Ok(None);
        }
        let tables = edit!(self, tables);
        let entry = TableEntry { from: Some(from), ..tables.remove(index) };
        // Beyond the horizon nothing has been computed, so a version at the same position can be replaced.
        tables.retain(|old| old.table != table || old.from != Some(from));
        tables.push(entry);
        Ok(Some(Reply::TableSet { from }))
    }

    /// The position to name for an update that is about to be asked for. `None` if the tables are fixed.
    pub(in crate::controller) fn earliest_update(&self) -> Option<Position> {
        let largest = self.view().tables.iter().map(|entry| entry.bytes).max()?;
        self.view().run.as_ref()?.lead?;
        let wait = if self.may_update_wait() { REQUEST_TIMEOUT } else { Duration::ZERO };
        // Were it to fall back once the followers have caught up, an older update would outlast a newer one.
        let position = self.horizon_after(TIME_TO_ASK_AGAIN + upload_time(largest) + wait);
        Some(position.max(self.followers.earliest_update))
    }

    pub(in crate::controller) fn may_update_wait(&self) -> bool {
        self.is_followed() && !self.spare_tables().is_empty()
    }

    fn horizon_after(&self, time: Duration) -> Position {
        let (marks, ingress) = (&self.view().marks, &self.flow.ingress);
        let Some(lead) = self.view().run.as_ref().and_then(|run| run.lead).filter(|_| ingress.rate() > 0.0)
        else {
            return marks.horizon;
        };
        Position(marks.horizon.0.max(marks.ingested.0 + ingress.at_pace(lead)) + ingress.at_pace(time))
    }

    fn too_late(&self) -> String {
        let earliest = self.earliest_update().unwrap_or_default().0;
        format!("too late: tables are final up to there; the earliest position that will do is {earliest}")
    }

    pub(in crate::controller) fn expire_tables(&mut self, floor: Position) {
        let mut passed = self.passed_tables(floor);
        passed.retain(|&index| !self.is_kept_for_followers(&self.view().tables[index]));
        self.expire(passed);
    }

    /// The indices of the versions that only a follower can still want.
    fn spare_tables(&self) -> Vec<usize> {
        [self.passed_tables(self.view().marks.floor), self.unused_tables()].concat()
    }

    /// The indices of the versions that the nodes keep, although nothing above `floor` needs them.
    fn passed_tables(&self, floor: Position) -> Vec<usize> {
        let oldest_use = Some(oldest_table_use(&self.running().graph, floor));
        let kept = || self.view().tables.iter().enumerate().filter(|(_, entry)| entry.is_kept());
        let is_passed = |entry: &TableEntry| {
            kept().any(|(_, later)| {
                later.table == entry.table && entry.from < later.from && later.from <= oldest_use
            })
        };
        kept()
            .filter(|(_, entry)| entry.from < oldest_use && is_passed(entry))
            .map(|(index, _)| index)
            .collect()
    }

    fn expire(&mut self, indices: Vec<usize>) {
        for index in indices {
            let entry = &mut edit!(self, tables)[index];
            (entry.expired, entry.chunk_hashes) = (true, Vec::new());
        }
    }
}

/// At least what they take when encoded.
fn recorded_bytes<'a>(entries: impl IntoIterator<Item = &'a TableEntry>) -> usize {
    entries.into_iter().map(TableEntry::max_bytes).sum()
}

/// By position, so that what is left of each table's history has no holes. Returns the last position that went.
fn forget_oldest(tables: &mut Vec<TableEntry>) -> Option<Position> {
    let mut last = None;
    while recorded_bytes(&*tables) > MAX_TABLES_BYTES {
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
        forget_oldest(&mut tables);
        let left: Vec<u64> = tables.iter().map(|entry| entry.update).collect();
        assert_eq!(left, (873..1000).rev().chain([0]).collect::<Vec<_>>());
    }
}
