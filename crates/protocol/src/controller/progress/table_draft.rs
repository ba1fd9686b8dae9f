//! The view's tables as an order is to leave them, and how versions pass from a table to its heirs.
//!
//! An heir gets copies of the older table's versions at their own positions, in the commit that makes it the heir, and
//! later in the commit of each `set`. To nodes and histories they are versions like any other.

use std::collections::BTreeSet;

use retune_graph::{Graph, Joined, Position};

use super::forebears::{own_name, owner, start_of};
use super::tables::make_room;
use crate::controller::observed::Observed;
use crate::model::view::{Inheritance, Intents, TableEntry, View};
use crate::rng::mix;
use crate::wire::bounds::encoded_bytes;
use crate::wire::request::RequestError;

pub const IN_PYTHON: &str = "(`carry` and `drop` in Python and HTTP)";
const NEVER: Position = Position(u64::MAX);

pub struct Tables {
    pub versions: Vec<TableEntry>,
    pub inheritance: Inheritance,
    pub intents: Intents,
    /// The last position that is forgotten to make room.
    pub forgotten: Option<Position>,
    horizon: Position,
    grown: Vec<usize>,
}

/// The tables once the staged version at this index is set.
pub fn with_update(seen: Observed, index: usize, from: Position) -> Result<Tables, RequestError> {
    let (mut tables, graph) = (Tables::of(seen.view()), &seen.running().graph);
    let entry = TableEntry { from: Some(from), ..tables.versions.remove(index) };
    // What is set for a program that has yet to start comes before all that it has inherited for its start.
    if let Some(link) = tables.inheritance.link(entry.table) {
        let start = start_of(graph, entry.table);
        let is_overruled = |at: Position| from < at && at <= start && link.until.is_none_or(|it| it > start);
        let overruled = tables.versions.iter().filter(|it| it.table == entry.table).filter_map(|it| it.from);
        for at in Vec::from_iter(overruled.filter(|&at| is_overruled(at))) {
            let heirs = tables.inheritance.heirs(entry.table, at);
            tables
                .versions
                .retain(|it| it.from != Some(at) || (it.table != entry.table && !heirs.contains(&it.table)));
        }
        tables.inheritance.end_link(entry.table, from);
    }
    // An heir that ends before the version still passes it on to those that join later, unless it is cancelled or gone.
    let is_wanted = |&heir: &usize| {
        let guest = graph.guests.iter().find(|it| Some(it.id) == owner(graph, heir));
        let has_stages = |it: &Joined| {
            let mut lives = (it.first.stage..it.end.stage).map(|stage| graph.stages[stage].life);
            lives.any(|life| !life.is_retired() && life.max_count() > 0)
        };
        // The draft may just have lost its only version that the nodes keep.
        let is_kept = seen.view().tables.iter().any(|it| it.table == heir && it.is_kept());
        is_kept && guest.is_some_and(has_stages)
    };
    for heir in Vec::from_iter(tables.inheritance.heirs(entry.table, from).into_iter().filter(is_wanted)) {
        tables.put_copy(&entry, heir, from);
    }
    tables.put(entry);
    tables.fitted(seen)
}

/// The tables without the versions of one that begin at these positions, and without the copies that its heirs have.
/// Only those beyond the horizon can go. One at the horizon may have let the version before it expire.
pub fn without_versions(view: &View, table: usize, positions: &[Position]) -> Tables {
    let mut tables = Tables::of(view);
    for &at in positions.iter().filter(|&&at| at > view.marks.horizon.max(view.marks.floor)) {
        let Some(hash) = tables.of_table(table).find(|it| it.from == Some(at)).map(|it| it.hash) else {
            continue;
        };
        let heirs = tables.inheritance.heirs(table, at);
        let is_kin = |it: &TableEntry| it.table == table || heirs.contains(&it.table);
        tables.versions.retain(|it| (it.from, it.hash) != (Some(at), hash) || !is_kin(it));
    }
    tables
}

impl Tables {
    pub(super) fn of(view: &View) -> Tables {
        Tables {
            versions: view.tables.to_vec(),
            inheritance: (*view.inheritance).clone(),
            intents: (*view.intents).clone(),
            forgotten: None,
            horizon: view.marks.horizon,
            grown: Vec::new(),
        }
    }

    pub(super) fn fitted(mut self, seen: Observed) -> Result<Tables, RequestError> {
        let view = seen.view();
        if !self.grown.is_empty() || self.inheritance != *view.inheritance || self.intents != *view.intents {
            let reserved = encoded_bytes(&(&self.inheritance, &self.intents));
            self.forgotten = make_room(seen, &mut self.versions, &self.grown, reserved)?;
        }
        Ok(self)
    }

    /// The version that a table has at a position.
    pub(super) fn at(&self, table: usize, position: Position) -> Option<&TableEntry> {
        self.of_table(table).filter(|it| it.from <= Some(position)).max_by_key(|it| it.from)
    }

    fn of_table(&self, table: usize) -> impl Iterator<Item = &TableEntry> {
        self.versions.iter().filter(move |it| it.table == table && it.from.is_some())
    }

    /// The version of a table at a position, and all later ones, in order.
    fn from(&self, table: usize, position: Position) -> Vec<TableEntry> {
        let first = self.at(table, position).and_then(|it| it.from);
        let mut all = Vec::from_iter(self.of_table(table).filter(|it| it.from >= first).cloned());
        all.sort_by_key(|it| it.from);
        all
    }

    /// The versions that an heir needs which starts here, since a `set` can still come between any beyond the horizon.
    fn lasting(&self, table: usize, start: Position) -> Vec<TableEntry> {
        self.from(table, start.min(Position(self.horizon.0.saturating_sub(1))))
    }

    /// Whether a version has contents that were set live, for its own table or for one that this carries on from.
    pub(super) fn is_set(&self, entry: &TableEntry) -> bool {
        !self.inheritance.is_original(&self.versions, entry.table, &entry.hash) || self.intents.is_live(entry)
    }

    /// Whether a table has such contents anywhere from a position on.
    pub(super) fn is_live(&self, table: usize, start: Position) -> bool {
        self.from(table, start).iter().any(|it| self.is_set(it))
    }

    /// Whether it has them anywhere in a stretch.
    pub(super) fn is_live_within(&self, table: usize, stretch: std::ops::Range<Position>) -> bool {
        let is_within = |it: &TableEntry| !stretch.is_empty() && it.from < Some(stretch.end);
        self.from(table, stretch.start).iter().any(|it| is_within(it) && self.is_set(it))
    }

    /// Where the first version lies that is not the one which a table came with.
    pub(super) fn first_update(&self, table: usize) -> Option<Position> {
        let is_update = |it: &&TableEntry| {
            it.from > Some(Position(0)) || !self.inheritance.is_original(&self.versions, table, &it.hash)
        };
        self.of_table(table).filter(is_update).filter_map(|it| it.from).min()
    }

    /// Beyond the horizon nothing has been computed, so a version at the same position can be replaced.
    fn put(&mut self, entry: TableEntry) {
        self.inheritance.note_original(&self.versions, entry.table);
        self.versions.retain(|old| (old.table, old.from) != (entry.table, entry.from));
        self.versions.push(entry);
    }

    fn put_copy(&mut self, entry: &TableEntry, heir: usize, from: Position) {
        self.pass_on_liveness(entry, heir, from);
        let (before, update) = (self.versions.len(), mix(mix(entry.update ^ mix(from.0)) ^ heir as u64));
        self.put(TableEntry { update, table: heir, from: Some(from), ..entry.clone() });
        self.grown.extend((self.versions.len() > before).then_some(heir));
    }

    /// Contents that were set live stay so, even in an heir that came with the same.
    pub(super) fn pass_on_liveness(&mut self, entry: &TableEntry, heir: usize, from: Position) {
        if self.is_set(entry) && self.inheritance.is_original(&self.versions, heir, &entry.hash) {
            self.intents.note_live(heir, from);
        }
    }

    /// The version with the record by which the nodes keep its contents, which may be another table's.
    fn kept(&self, graph: &Graph, entry: &TableEntry, heir: usize) -> Result<TableEntry, RequestError> {
        let Some(kept) = self.versions.iter().find(|it| it.is_kept() && it.hash == entry.hash) else {
            let name = &graph.tables[entry.table].name;
            return Err(format!(
                "the nodes no longer have what `{name}` was set to, since its program has left; give the new program \
                 those contents with `-D {}=FILE`, or give `--drop {name}` {IN_PYTHON}",
                own_name(graph, heir)
            )
            .into());
        };
        Ok(TableEntry { chunk_hashes: kept.chunk_hashes.clone(), expired: false, ..entry.clone() })
    }

    /// Those of these versions that the nodes have, but for any that a later one hides from a program at its `start`.
    fn needed(versions: Vec<TableEntry>, start: Position) -> impl Iterator<Item = (usize, TableEntry)> {
        let hidden = versions.partition_point(|it| it.from <= Some(start)).saturating_sub(1);
        versions.into_iter().enumerate().filter(move |(place, it)| *place >= hidden || !it.expired)
    }

    /// Gives the table of a guest that joins the versions of an older one. Unless that `is_asked` for, it keeps its own
    /// contents until some were set live.
    pub(super) fn carry(
        &mut self,
        graph: &Graph,
        (table, heir): (usize, usize),
        is_asked: bool,
    ) -> Result<(), RequestError> {
        let start = start_of(graph, heir);
        for (place, entry) in Tables::needed(self.lasting(table, start), start) {
            let (from, is_own) = (entry.from.unwrap_or_default(), self.is_first(heir, &entry));
            if place == 0 && (is_own || (!is_asked && from == Position(0) && !self.is_set(&entry))) {
                self.pass_on_liveness(&entry, heir, Position(0));
                continue;
            }
            self.put_copy(
                &self.kept(graph, &entry, heir)?,
                heir,
                if place == 0 { Position(0) } else { from },
            );
        }
        self.inheritance.set_link(heir, table, None);
        Ok(())
    }

    /// Whether a table has the contents of this version at first.
    pub(super) fn is_first(&self, table: usize, entry: &TableEntry) -> bool {
        self.at(table, Position(0)).is_some_and(|it| it.hash == entry.hash)
    }

    /// Gives a table that has joined already, and its own heirs, what was set live for the one that it now follows.
    /// Up to the horizon it can no longer get that, which fails unless the operator has `dropped` one of the two.
    pub(super) fn catch_up(
        &mut self,
        graph: &Graph,
        heir: usize,
        dropped: &BTreeSet<usize>,
    ) -> Result<(), RequestError> {
        for heir in [heir].into_iter().chain(self.inheritance.heirs(heir, Position(0))) {
            let link = self.inheritance.link(heir).expect("an heir has a link");
            let (table, start, until) = (link.from_table, start_of(graph, heir), link.until.unwrap_or(NEVER));
            let mut live = self.lasting(table, start);
            live.drain(..live.iter().position(|it| self.is_set(it)).unwrap_or(live.len()));
            let Some(first) = live.first().and_then(|it| it.from).filter(|_| start < until) else { continue };
            let is_waived = dropped.contains(&table) || dropped.contains(&heir);
            if !is_waived && self.differ([table, heir], first.max(start)..self.horizon.min(until)) {
                let [name, theirs] = [table, heir].map(|it| &graph.tables[it].name);
                return Err(format!(
                    "`{name}` has been set live, but `{theirs}`, which would follow it, is final up to position {}; \
                     give `--drop {theirs}` to leave it as it is up to there {IN_PYTHON}",
                    self.horizon.0
                )
                .into());
            }
            let open = first.max(self.horizon)..until;
            let wanted = self.from(table, open.start).into_iter().filter(|it| it.from < Some(until));
            let wanted = Tables::needed(wanted.filter(|_| !open.is_empty()).collect(), start);
            let wanted = wanted.map(|(_, entry)| self.kept(graph, &entry, heir));
            let wanted = match wanted.collect::<Result<Vec<_>, _>>() {
                Err(_) if is_waived => continue,
                wanted => wanted?,
            };
            self.inheritance.note_original(&self.versions, heir);
            let is_replaced = |at: Position| at > Position(0) && open.contains(&at);
            self.versions.retain(|it| it.table != heir || !it.from.is_some_and(is_replaced));
            for entry in wanted {
                let from = entry.from.unwrap_or_default().max(open.start);
                // A second copy of the same contents would take room.
                match self.at(heir, from).is_some_and(|it| it.is_kept() && it.hash == entry.hash) {
                    true if from == self.horizon => self.pass_on_liveness(&entry, heir, Position(0)),
                    _ => self.put_copy(&entry, heir, from),
                }
            }
        }
        Ok(())
    }

    /// Whether an heir has inherited live contents, for anywhere from its start on, that its forebear does not have there.
    pub(super) fn has_strays(&self, heir: usize, forebear: Option<usize>, start: Position) -> bool {
        let inherited = start..self.inheritance.link(heir).and_then(|it| it.until).unwrap_or(NEVER);
        let changes = self.of_table(heir).filter_map(|it| it.from);
        changes.chain([start]).filter(|at| inherited.contains(at)).any(|at| {
            let theirs = forebear.and_then(|it| self.at(it, at)).map(|it| it.hash);
            self.at(heir, at).is_some_and(|it| self.is_set(it) && Some(it.hash) != theirs)
        })
    }

    /// Whether two tables have different contents anywhere in a stretch.
    fn differ(&self, tables: [usize; 2], stretch: std::ops::Range<Position>) -> bool {
        let changes = tables.iter().flat_map(|&table| self.of_table(table)).filter_map(|it| it.from);
        changes.chain([stretch.start]).filter(|at| stretch.contains(at)).any(|at| {
            let [first, second] = tables.map(|table| self.at(table, at).map(|it| it.hash));
            first != second
        })
    }
}
