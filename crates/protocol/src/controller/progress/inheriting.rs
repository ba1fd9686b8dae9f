//! Carries the tables that were set live over to the program that takes over, so that no calibration is lost in silence.
//!
//! An heir gets the versions of the older table at their own positions, in the commit that adds it, and later in the
//! commit of each `set`. To nodes and histories they are versions like any other.

use std::collections::BTreeSet;

use retune_graph::{Graph, Position};

use super::tables::{check_is_live, make_room};
use crate::controller::observed::Observed;
use crate::model::view::{GuestEntry, Inheritance, TableEntry};
use crate::rng::mix;
use crate::wire::bounds::encoded_bytes;
use crate::wire::request::{Carrying, RequestError, TableSource};

/// The view's tables as a command is to leave them.
pub struct Tables {
    pub versions: Vec<TableEntry>,
    pub inheritance: Inheritance,
    /// The last position that is forgotten to make room.
    pub forgotten: Option<Position>,
    grown: Vec<usize>,
}

/// Whose tables a guest inherits without being asked to.
#[derive(Clone, Copy, PartialEq)]
pub enum Bequest {
    None,
    /// It mends this program, or takes over from it.
    Of(Option<u64>),
    /// It ends every program.
    All,
}

impl Tables {
    fn of(seen: Observed) -> Tables {
        let (versions, inheritance) = (seen.view().tables.to_vec(), (*seen.view().inheritance).clone());
        Tables { versions, inheritance, forgotten: None, grown: Vec::new() }
    }

    fn fitted(mut self, seen: Observed) -> Result<Tables, RequestError> {
        if !self.grown.is_empty() || self.inheritance != *seen.view().inheritance {
            self.forgotten =
                make_room(seen, &mut self.versions, &self.grown, encoded_bytes(&self.inheritance))?;
        }
        Ok(self)
    }

    /// Beyond the horizon nothing has been computed, so a version at the same position can be replaced.
    fn put(&mut self, entry: TableEntry) {
        self.inheritance.note_original(&self.versions, entry.table);
        self.versions.retain(|old| (old.table, old.from) != (entry.table, entry.from));
        self.versions.push(entry);
    }

    fn put_copy(&mut self, entry: &TableEntry, heir: usize, from: Option<Position>) {
        let before = self.versions.len();
        self.put(TableEntry {
            update: mix(mix(entry.update) ^ heir as u64),
            table: heir,
            from,
            ..entry.clone()
        });
        self.grown.extend((self.versions.len() > before).then_some(heir));
    }

    fn is_changed(&self, table: usize) -> bool {
        self.inheritance.is_changed(&self.versions, table)
    }

    fn first(&self, table: usize) -> Option<&TableEntry> {
        self.versions.iter().find(|it| it.table == table && it.from == Some(Position(0)))
    }

    /// The versions of a table that bear on positions from `start` on, or that a `set` can still come before. In order.
    fn lasting(&self, table: usize, start: Position, horizon: Position) -> Vec<TableEntry> {
        let mut all =
            Vec::from_iter(self.versions.iter().filter(|it| it.table == table && it.from.is_some()).cloned());
        all.sort_by_key(|it| it.from);
        let settled = all.partition_point(|it| it.from <= Some(start) && it.from < Some(horizon));
        all.split_off(settled.saturating_sub(1))
    }

    /// Whether any of those has other contents than the table came with.
    fn is_live(&self, table: usize, start: Position) -> bool {
        let lasting = self.lasting(table, start, Position(u64::MAX));
        lasting.iter().any(|it| !self.inheritance.is_original(&self.versions, table, &it.hash))
    }
}

/// The tables once the staged version at this index is set.
pub fn with_update(seen: Observed, index: usize, from: Position) -> Result<Tables, RequestError> {
    let (mut tables, graph) = (Tables::of(seen), &seen.running().graph);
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
    for heir in tables.inheritance.heirs(entry.table, from) {
        if check_is_live(seen, heir, from).is_ok() {
            tables.put_copy(&entry, heir, entry.from);
        }
    }
    tables.put(entry);
    tables.fitted(seen)
}

/// The tables once a guest has joined. `joined` has it, and `staged` are the updates of its own first versions.
pub fn with_guest(
    seen: Observed,
    joined: &Graph,
    guest: &GuestEntry,
    staged: &[u64],
    carrying: &Carrying,
    bequest: Bequest,
) -> Result<Tables, RequestError> {
    let (mut tables, old) = (Tables::of(seen), &*seen.running().graph);
    for entry in tables.versions.iter_mut().filter(|entry| staged.contains(&entry.update)) {
        entry.from = Some(Position(0));
    }
    let own = tables_of(joined, Some(guest.id));
    let (mains, others) = predecessors(old, guest.from, bequest);
    let dropped = tables_called(old, &carrying.drop)?;
    let mut links = Vec::new();
    for (mine, theirs) in &carrying.carry {
        let heir = own.iter().copied().find(|&it| own_name(joined, it) == mine);
        let heir = heir.ok_or_else(|| format!("`{}` has no table `{mine}`", guest.name))?;
        let in_main =
            predecessors(old, guest.from, Bequest::All).0.into_iter().find(|&it| own_name(old, it) == theirs);
        let table = in_main.or(old.table(theirs).map(|it| it.0)).ok_or_else(|| no_table(theirs))?;
        if dropped.contains(&table) {
            return Err(
                format!("`{}` cannot be both carried over and dropped", old.tables[table].name).into()
            );
        }
        links.push((table, heir, true));
    }
    let mut settled = dropped.clone();
    settled.extend(links.iter().map(|link| link.0));
    for (place, &heir) in own.iter().enumerate() {
        let is_namesake = |table: &usize| own_name(old, *table) == own_name(joined, heir);
        let live_others =
            others.iter().copied().filter(is_namesake).filter(|&it| tables.is_live(it, guest.from));
        let live_others = Vec::from_iter(live_others.filter(|it| !dropped.contains(it)));
        let Some(table) = mains.iter().copied().find(is_namesake).or(live_others.first().copied()) else {
            continue;
        };
        if links.iter().any(|link| link.1 == heir) {
            settled.insert(table);
            continue;
        }
        if dropped.contains(&table) {
            continue;
        }
        settled.insert(table);
        let first = tables.first(heir).ok_or("another guest came in between; try again")?.hash;
        let is_same = tables.inheritance.is_original(&tables.versions, table, &first);
        let is_live = tables.is_live(table, guest.from);
        let is_in_force =
            tables.lasting(table, guest.from, Position(u64::MAX)).first().is_some_and(|it| it.hash == first);
        let source = carrying.sources.get(place).copied().unwrap_or_default();
        let doubt = match source {
            TableSource::Given if !is_same && !is_in_force => continue,
            _ if joined.tables[heir].shape != old.tables[table].shape => {
                if is_live {
                    return Err(other_shape(joined, table, heir));
                }
                continue;
            }
            TableSource::Given if is_live && !is_in_force => "is given the contents that it had before that",
            TableSource::File if !is_same && !is_in_force && !is_live => continue,
            TableSource::File if !is_same && !is_in_force => "comes from a file with other contents",
            _ if !mains.contains(&table) && live_others.len() > 1 => {
                "could carry on from several guests' tables"
            }
            _ => {
                links.push((table, heir, false));
                continue;
            }
        };
        let (name, mine) = (&old.tables[table].name, own_name(joined, heir));
        return Err(format!(
            "`{name}` has been set live, and the new program's `{mine}` {doubt}; give `--carry {mine}={name}` to keep \
             what was set, or `--drop {name}` for the program's own {IN_PYTHON}"
        )
        .into());
    }
    if bequest == Bequest::All {
        let used = used_by_mains(old, guest.from);
        if let Some(&table) = used.iter().find(|it| !settled.contains(it) && tables.is_live(**it, guest.from))
        {
            let name = &old.tables[table].name;
            return Err(format!(
                "`{name}` has been set live, and the new program has no table of that name; give `--carry TABLE={name}` \
                 if it has one of another name, or `--drop {name}` {IN_PYTHON}"
            )
            .into());
        }
    }
    for (table, heir, is_asked) in links {
        carry(&mut tables, (seen, joined), (table, heir), guest.from, is_asked)?;
    }
    if let Bequest::Of(last) = bequest {
        let terms = (0..joined.inputs.len()).flat_map(|input| joined.succession.terms(input));
        if let Some(from) = terms.filter(|term| term.guest == Some(guest.id)).map(|term| term.from).min() {
            come_between(&mut tables, (seen, joined), (last, Some(guest.id)), from);
        }
    }
    tables.fitted(seen)
}

/// Gives an heir the versions of an older table. Unless it `is_asked` for, it keeps its own until one was set live.
fn carry(
    tables: &mut Tables,
    (seen, graph): (Observed, &Graph),
    (table, heir): (usize, usize),
    start: Position,
    is_asked: bool,
) -> Result<(), RequestError> {
    if graph.tables[heir].shape != graph.tables[table].shape {
        return Err(other_shape(graph, table, heir));
    }
    for (place, entry) in tables.lasting(table, start, seen.view().marks.horizon).iter().enumerate() {
        let is_own = tables.first(heir).is_some_and(|it| it.hash == entry.hash);
        let is_original = tables.inheritance.is_original(&tables.versions, table, &entry.hash);
        if place == 0 && (is_own || (is_original && !is_asked && entry.from == Some(Position(0)))) {
            continue;
        }
        if entry.expired {
            let name = &graph.tables[table].name;
            return Err(format!(
                "the nodes no longer have what `{name}` was set to, since its program has left; give the new program \
                 those contents with `-D {}=FILE`, or give `--drop {name}` {IN_PYTHON}",
                own_name(graph, heir)
            )
            .into());
        }
        tables.put_copy(entry, heir, if place == 0 { Some(Position(0)) } else { entry.from });
    }
    tables.inheritance.add_link(heir, table);
    Ok(())
}

/// The scans that are queued behind a program inherit from the `next` one instead, once that takes over before them.
fn come_between(
    tables: &mut Tables,
    (seen, graph): (Observed, &Graph),
    (last, next): (Option<u64>, Option<u64>),
    from: Position,
) {
    let horizon = seen.view().marks.horizon;
    for (table, between) in namesakes(graph, last, next) {
        let queued = tables.inheritance.direct_heirs(table, horizon).filter(|&it| {
            it != between
                && start_of(graph, it) > from
                && graph.tables[it].shape == graph.tables[between].shape
        });
        for heir in Vec::from_iter(queued) {
            tables.inheritance.move_link(heir, between);
        }
        let has_own = tables.inheritance.link(between).is_none_or(|link| link.until.is_some());
        if !has_own || !tables.is_changed(between) {
            continue;
        }
        for entry in tables.lasting(between, horizon, Position(u64::MAX)) {
            let at = entry.from.unwrap_or_default().max(horizon);
            tables
                .inheritance
                .heirs(between, at)
                .into_iter()
                .for_each(|heir| tables.put_copy(&entry, heir, Some(at)));
        }
    }
}

/// The tables of two programs that have the same names there.
fn namesakes(graph: &Graph, last: Option<u64>, next: Option<u64>) -> Vec<(usize, usize)> {
    let old = tables_of(graph, last);
    let pair =
        |heir| Some((old.iter().copied().find(|&it| own_name(graph, it) == own_name(graph, heir))?, heir));
    tables_of(graph, next).into_iter().filter_map(pair).collect()
}

/// The tables once a removal has let other guests take over. Those have joined with their own tables, and may have
/// computed with them already, so a table that was set live cannot be carried over now.
pub fn with_handover(
    seen: Observed,
    ended: &Graph,
    removed: Option<u64>,
    drop: &[String],
) -> Result<Tables, RequestError> {
    let (mut tables, old) = (Tables::of(seen), &*seen.running().graph);
    let dropped = tables_called(old, drop)?;
    let terms = (0..old.inputs.len()).flat_map(|input| {
        ended.succession.terms(input).iter().filter(move |term| !old.succession.terms(input).contains(term))
    });
    for (guest, from) in BTreeSet::from_iter(terms.map(|term| (term.guest, term.from))) {
        for (table, heir) in namesakes(old, removed, guest).into_iter().filter(|it| !dropped.contains(&it.0))
        {
            let Some(first) = tables.first(heir).cloned() else { continue };
            let is_same = tables.inheritance.is_original(&tables.versions, table, &first.hash);
            let has_its_own = !is_same && first.origin != TableEntry::FROM_THE_PROGRAM;
            if has_its_own || tables.is_changed(heir) || tables.inheritance.link(heir).is_some() {
                continue;
            }
            if tables.is_live(table, from) {
                let (name, theirs) = (&old.tables[table].name, &old.tables[heir].name);
                return Err(format!(
                    "`{name}` has been set live, but `{theirs}`, which would follow it, has not; set that first, or add \
                     the guest again with `--carry {}`, or give `--drop {name}` {IN_PYTHON}",
                    own_name(old, heir)
                )
                .into());
            }
            if old.tables[heir].shape == old.tables[table].shape {
                tables.inheritance.add_link(heir, table);
            }
        }
        come_between(&mut tables, (seen, old), (removed, guest), from);
    }
    tables.fitted(seen)
}

const IN_PYTHON: &str = "(`carry` and `drop` in Python and HTTP)";

fn other_shape(graph: &Graph, table: usize, heir: usize) -> RequestError {
    let (old, new) = (&graph.tables[table], &graph.tables[heir]);
    format!(
        "`{}` cannot be carried over, since it is {} and `{}` is {}; give the new program contents with `-D {}=FILE`, or \
         give `--drop {}` {IN_PYTHON}",
        old.name, old.shape, new.name, new.shape, own_name(graph, heir), old.name
    )
    .into()
}

fn no_table(name: &str) -> RequestError {
    format!("the run has no table `{name}`; `retune tables` lists them").into()
}

/// The tables that have one of these names, in the run or in their own program.
fn tables_called(graph: &Graph, names: &[String]) -> Result<BTreeSet<usize>, RequestError> {
    let mut tables = BTreeSet::new();
    for name in names {
        let called = graph
            .tables
            .numbers()
            .filter(|&it| graph.tables[it].name == *name || own_name(graph, it) == name);
        let called = Vec::from_iter(called);
        if called.is_empty() {
            return Err(no_table(name));
        }
        tables.extend(called);
    }
    Ok(tables)
}

fn owner(graph: &Graph, table: usize) -> Option<u64> {
    graph.guests.iter().find(|it| (it.first.table..it.end.table).contains(&table)).map(|it| it.id)
}

fn tables_of(graph: &Graph, guest: Option<u64>) -> Vec<usize> {
    graph.tables.numbers().filter(|&table| owner(graph, table) == guest).collect()
}

fn start_of(graph: &Graph, table: usize) -> Position {
    let guest = graph.guests.iter().find(|it| Some(it.id) == owner(graph, table));
    guest.map_or(Position(0), |it| graph.stages[it.first.stage].life.from)
}

/// What a table is called in its own program.
fn own_name(graph: &Graph, table: usize) -> &str {
    let name = &graph.tables[table].name;
    name.split_once('.').filter(|_| owner(graph, table).is_some()).map_or(name, |(_, own)| own)
}

/// The tables that the main programs' outputs depend on from a position on. They may be another program's.
fn used_by_mains(graph: &Graph, from: Position) -> BTreeSet<usize> {
    let stages =
        (0..graph.inputs.len()).flat_map(|input| graph.stages_needed_by(graph.main_at(input, from), from));
    stages.flat_map(|stage| &graph[stage].tables).map(|table| table.0).collect()
}

/// The tables from which a guest inherits first, in order, and those of the other guests that it ends.
fn predecessors(graph: &Graph, from: Position, bequest: Bequest) -> (Vec<usize>, Vec<usize>) {
    let mains = (0..graph.inputs.len()).flat_map(|input| tables_of(graph, graph.main_at(input, from).guest));
    let mains = mains.chain(used_by_mains(graph, from));
    match bequest {
        Bequest::None => Default::default(),
        Bequest::Of(guest) => (tables_of(graph, guest).into_iter().chain(mains).collect(), Vec::new()),
        Bequest::All => {
            let running = graph.outputs.iter().filter(|it| it.life.removal.is_none_or(|it| it.at > from));
            let running = BTreeSet::from_iter(running.map(|it| it.life.guest));
            (mains.collect(), running.into_iter().flat_map(|guest| tables_of(graph, guest)).collect())
        }
    }
}
