//! Carries the tables that were set live over to the program that takes over, so that no calibration is lost in silence.
//!
//! These are the rules for what a table does with [its forebear](super::forebears). Contents that the operator gave are
//! never replaced. Contents that were set live are carried over, or the order is refused.

use std::collections::BTreeSet;

use retune_graph::{Graph, Position};

use super::forebears::{Forebears, own_name, owner, tables_of, takeovers};
use super::table_draft::{IN_PYTHON, Tables};
use crate::controller::observed::Observed;
use crate::model::view::{GuestEntry, Intent, TableEntry};
use crate::wire::request::{Carrying, RequestError, TableSource};

/// The tables during an order that changes the succession.
struct Change<'a> {
    tables: Tables,
    /// The graph as the order leaves it.
    graph: &'a Graph,
    dropped: BTreeSet<usize>,
}

/// The tables once a guest has joined. `joined` has it and the new succession, and `staged` are the updates of its own
/// first versions.
pub fn with_guest(
    seen: Observed,
    joined: &Graph,
    guest: &GuestEntry,
    staged: &[u64],
    carrying: &Carrying,
    replaces: bool,
) -> Result<Tables, RequestError> {
    let mut change = Change::new(seen, joined, &carrying.drop)?;
    for entry in change.tables.versions.iter_mut().filter(|entry| staged.contains(&entry.update)) {
        entry.from = Some(Position(0));
    }
    change.admit(&seen.running().graph, guest, carrying, replaces)?;
    change.finish(seen)
}

/// The tables once a removal has left this graph and succession.
pub fn with_removal(seen: Observed, ended: &Graph, drop: &[String]) -> Result<Tables, RequestError> {
    Change::new(seen, ended, drop)?.finish(seen)
}

impl<'a> Change<'a> {
    fn new(seen: Observed, graph: &'a Graph, drop: &[String]) -> Result<Change<'a>, RequestError> {
        Ok(Change {
            tables: Tables::of(seen.view()),
            graph,
            dropped: tables_called(&seen.running().graph, drop)?,
        })
    }

    fn name(&self, table: usize) -> &'a str {
        &self.graph.tables[table].name
    }

    fn have_one_shape(&self, table: usize, heir: usize) -> bool {
        self.graph.tables[table].shape == self.graph.tables[heir].shape
    }

    fn admit(
        &mut self,
        old: &Graph,
        guest: &GuestEntry,
        carrying: &Carrying,
        replaces: bool,
    ) -> Result<(), RequestError> {
        let (graph, own) = (self.graph, tables_of(self.graph, Some(guest.id)));
        let forebears = Forebears::at_start(graph, guest.id, guest.from);
        let inherits = is_mend(graph, Some(guest.id)) || !takeovers(graph, guest.id).is_empty();
        let beside = if replaces { forebears.beside(graph, guest.id, guest.from) } else { Vec::new() };
        let mut settled = self.dropped.clone();
        for (mine, theirs) in &carrying.carry {
            let heir = own.clone().find(|&it| own_name(graph, it) == mine);
            let heir = heir.ok_or_else(|| format!("`{}` has no table `{mine}`", guest.name))?;
            let table = forebears.called(graph, theirs).or(old.table(theirs).map(|it| it.0));
            let table = table.ok_or_else(|| no_table(theirs))?;
            if self.dropped.contains(&table) {
                return Err(format!("`{}` cannot be both carried over and dropped", self.name(table)).into());
            }
            if !self.have_one_shape(table, heir) {
                return Err(self.other_shape(table, heir));
            }
            self.tables.carry(graph, (table, heir), true)?;
            self.tables.intents.set(heir, Intent::Carried);
            settled.insert(table);
        }
        for (place, heir) in own.enumerate() {
            let is_rival = |it: &usize| {
                own_name(graph, *it) == own_name(graph, heir)
                    && self.tables.is_live(*it, guest.from)
                    && !self.dropped.contains(it)
            };
            let rivals = match forebears.of_table(graph, heir).filter(|_| inherits) {
                Some(table) => vec![table],
                None => Vec::from_iter(beside.iter().copied().filter(is_rival)),
            };
            settled.extend(rivals.first());
            if self.tables.intents.get(heir).is_none() {
                let is_dropped = carrying.drop.iter().any(|it| it == own_name(graph, heir));
                let source = carrying.sources.get(place).copied().unwrap_or_default();
                let intent = match self.inherit(heir, source, &rivals, guest.from)? {
                    Intent::Follows if is_dropped || (inherits && forebears.borrows_for(graph, heir)) => {
                        Intent::Own
                    }
                    intent => intent,
                };
                self.tables.intents.set(heir, intent);
            }
        }
        if replaces { self.check_none_is_lost(&forebears, &settled, guest) } else { Ok(()) }
    }

    /// Decides what the table of a guest that joins does with the best of the tables that it could carry on from.
    fn inherit(
        &mut self,
        heir: usize,
        source: TableSource,
        rivals: &[usize],
        start: Position,
    ) -> Result<Intent, RequestError> {
        let alone = match source {
            TableSource::Program => Intent::Follows,
            TableSource::File => Intent::Own,
            TableSource::Given => Intent::Given,
        };
        let Some(&table) = rivals.first() else { return Ok(alone) };
        if self.dropped.contains(&table) {
            return Ok(if source == TableSource::Given { alone } else { Intent::Own });
        }
        let first = self.tables.at(heir, Position(0)).ok_or("another guest came in between; try again")?;
        let is_same = self.tables.inheritance.is_original(&self.tables.versions, table, &first.hash);
        let in_force = self.tables.at(table, start).filter(|it| it.hash == first.hash).cloned();
        let is_live = self.tables.is_live(table, start);
        let doubt = match source {
            TableSource::Given if is_same && is_live && in_force.is_none() => {
                "is given the contents that it had before that"
            }
            TableSource::Given => {
                in_force.iter().for_each(|entry| self.tables.pass_on_liveness(entry, heir, Position(0)));
                return Ok(alone);
            }
            _ if !self.have_one_shape(table, heir) => {
                return if is_live { Err(self.other_shape(table, heir)) } else { Ok(alone) };
            }
            TableSource::File if !is_same && in_force.is_none() && !is_live => return Ok(alone),
            TableSource::File if !is_same && in_force.is_none() => "comes from a file with other contents",
            _ if rivals.len() > 1 => "could carry on from several guests' tables",
            _ => return self.tables.carry(self.graph, (table, heir), false).and(Ok(Intent::Follows)),
        };
        let (name, mine) = (self.name(table), own_name(self.graph, heir));
        Err(format!(
            "`{name}` has been set live, and the new program's `{mine}` {doubt}; give `--carry {mine}={name}` to keep \
             what was set, or `--drop {name}` for the program's own {IN_PYTHON}"
        )
        .into())
    }

    /// Refuses a replacement that has no place for a live table which the outputs use until it starts.
    fn check_none_is_lost(
        &self,
        forebears: &Forebears,
        settled: &BTreeSet<usize>,
        guest: &GuestEntry,
    ) -> Result<(), RequestError> {
        let Some(table) = self.left_out(forebears, settled, guest.from).next() else { return Ok(()) };
        let (graph, name) = (self.graph, self.name(table));
        let mut own = tables_of(graph, Some(guest.id)).map(|it| own_name(graph, it));
        let problem = match own.any(|it| it == own_name(graph, table)) {
            true => "the new program's table of that name would carry on from another",
            false => "the new program has no table of that name",
        };
        Err(format!(
            "`{name}` has been set live, and {problem}; give `--carry TABLE={name}` to keep it in a table of the new \
             program, or `--drop {name}` {IN_PYTHON}"
        )
        .into())
    }

    /// The live tables that are in use until a takeover, but for the `settled` ones, and those that a mend among these
    /// has carried on.
    fn left_out(
        &self,
        forebears: &Forebears,
        settled: &BTreeSet<usize>,
        at: Position,
    ) -> impl Iterator<Item = usize> {
        let mut settled = settled.clone();
        // A mend is younger than what it mends.
        for &table in &forebears.used {
            let is_mends = settled.contains(&table) && is_mend(self.graph, owner(self.graph, table));
            settled.extend(self.tables.inheritance.link(table).filter(|_| is_mends).map(|it| it.from_table));
        }
        forebears.used.iter().copied().filter(move |it| !settled.contains(it) && self.tables.is_live(*it, at))
    }

    /// Looks at each scan of a guest that had joined before the order, in case another program now comes before it.
    fn finish(mut self, seen: Observed) -> Result<Tables, RequestError> {
        let (old, graph) = (&*seen.running().graph, self.graph);
        let start = |guest| takeovers(graph, guest).iter().map(|place| place.1).min();
        let mut scans = Vec::from_iter(old.guests.iter().filter_map(|it| Some((start(it.id)?, it.id))));
        scans.sort_unstable();
        for (at, guest) in scans {
            let now = Forebears::of_scan(graph, guest).expect("it begins a scan");
            let before = Forebears::of_scan(old, guest);
            for heir in tables_of(graph, Some(guest)) {
                let link = self.tables.inheritance.link(heir);
                let is_linked = link.is_some();
                // An earlier release has stored no intents.
                let follows = self.tables.intents.get(heir).map_or(is_linked, |it| it == Intent::Follows);
                match (now.of_table(graph, heir), &before) {
                    (Some(table), None) if !is_linked => self.take_over(&now, (table, heir), at)?,
                    (None, None)
                        if follows && (self.dropped.contains(&heir) || now.borrows_for(graph, heir)) =>
                    {
                        self.tables.intents.set(heir, Intent::Own)
                    }
                    (_, Some(_)) if at < seen.view().marks.floor => {}
                    (_, Some(before)) if self.tables.intents.get(heir) == Some(Intent::Carried) => {
                        let named = link.map(|it| it.from_table);
                        if let Some(table) = named.and_then(|it| now.instead_of(graph, it, (old, before))) {
                            self.follow(table, heir, at)?;
                        }
                    }
                    (table, Some(before)) if before.of_table(old, heir) == table => {}
                    (Some(table), _) if follows => self.follow(table, heir, at)?,
                    _ => {}
                }
                let is_emptied = |&table: &usize| {
                    owner(graph, table)
                        .is_some_and(|it| start(it).is_none() && !takeovers(old, it).is_empty())
                };
                if let Some(gone) = link.map(|it| it.from_table).filter(|it| follows && is_emptied(it)) {
                    self.check_none_is_left(gone, now.of_table(graph, heir), heir, at)?;
                }
            }
        }
        self.tables.fitted(seen)
    }

    /// Refuses to leave a scan with what it has inherited from one that is `gone` and will never run. The nodes may have
    /// dropped its own contents, so it cannot go back to those.
    fn check_none_is_left(
        &self,
        gone: usize,
        forebear: Option<usize>,
        heir: usize,
        at: Position,
    ) -> Result<(), RequestError> {
        if self.dropped.contains(&heir) || !self.tables.has_strays(heir, forebear, at) {
            return Ok(());
        }
        let [name, theirs] = [gone, heir].map(|it| self.name(it));
        Err(format!(
            "`{theirs}` has inherited what was set live for `{name}`, whose program would never run; set `{theirs}` \
             first, or queue its scan again with `--drop {name}`, or give `--drop {theirs}` to leave it as it is {IN_PYTHON}"
        )
        .into())
    }

    /// For the table of a side guest that becomes the main program. It has joined with its own contents, and may have
    /// computed with them already, so what was set live cannot be carried over now.
    fn take_over(
        &mut self,
        forebears: &Forebears,
        (table, heir): (usize, usize),
        at: Position,
    ) -> Result<(), RequestError> {
        let (graph, updated) = (self.graph, self.tables.first_update(heir));
        let is_given = self.tables.intents.get(heir) == Some(Intent::Given);
        let first = self.tables.at(heir, Position(0)).filter(|_| updated != Some(Position(0)));
        let has_its_own = first.is_none_or(|first| {
            let is_same = self.tables.inheritance.is_original(&self.tables.versions, table, &first.hash);
            !is_same && (is_given || first.origin != TableEntry::FROM_THE_PROGRAM)
        });
        let mut settled = self.dropped.clone();
        settled.extend((!self.tables.is_live(table, at)).then_some(table));
        let others = self.left_out(forebears, &settled, at).filter(|&it| !forebears.is_shared(it));
        let lost = [table].into_iter().filter(|it| !settled.contains(it)).chain(others);
        let is_missed = |&it: &usize| {
            own_name(graph, it) == own_name(graph, heir)
                && updated.is_none_or(|until| self.tables.is_live_within(it, at..until))
        };
        let lost = Vec::from_iter(lost).into_iter().find(is_missed);
        if let Some(lost) = lost.filter(|_| !has_its_own) {
            let (name, theirs) = (self.name(lost), self.name(heir));
            let advice = match updated {
                None => "has not; set that first".into(),
                Some(Position(from)) => {
                    format!("only from position {from}; hand over there with `--at {from}`")
                }
            };
            return Err(format!(
                "`{name}` has been set live, but `{theirs}`, which would follow it, {advice}, or add \
                 the guest again with `--carry {}`, or give `--drop {name}` {IN_PYTHON}",
                own_name(graph, heir)
            )
            .into());
        }
        if let Some(entry) = self.tables.at(table, at).cloned() {
            self.tables.pass_on_liveness(&entry, heir, Position(0));
        }
        if is_given || has_its_own || self.dropped.contains(&table) {
            self.tables.intents.set(heir, if is_given { Intent::Given } else { Intent::Own });
        } else if self.have_one_shape(table, heir) {
            self.tables.inheritance.set_link(heir, table, updated);
            self.tables.intents.set(heir, Intent::Follows);
        }
        Ok(())
    }

    /// For the table of a scan before which another program now comes.
    fn follow(&mut self, table: usize, heir: usize, at: Position) -> Result<(), RequestError> {
        if !self.have_one_shape(table, heir) {
            let is_lost =
                self.tables.is_live(table, at) && [table, heir].iter().all(|it| !self.dropped.contains(it));
            let [name, theirs] = [table, heir].map(|it| self.name(it));
            let problem = format!(
                "`{name}` has been set live, but `{theirs}`, which would follow it, has another shape; give \
                 `--drop {theirs}` {IN_PYTHON}"
            );
            return if is_lost { Err(problem.into()) } else { Ok(()) };
        }
        let until = self.tables.inheritance.link(heir).map_or(self.tables.first_update(heir), |it| it.until);
        self.tables.inheritance.set_link(heir, table, until);
        self.tables.catch_up(self.graph, heir, &self.dropped)
    }

    fn other_shape(&self, table: usize, heir: usize) -> RequestError {
        let (old, new) = (&self.graph.tables[table], &self.graph.tables[heir]);
        format!(
            "`{}` cannot be carried over, since it is {} and `{}` is {}; give the new program contents with `-D {}=FILE`, or \
             give `--drop {}` {IN_PYTHON}",
            old.name, old.shape, new.name, new.shape, own_name(self.graph, heir), old.name
        )
        .into()
    }
}

fn is_mend(graph: &Graph, program: Option<u64>) -> bool {
    graph.succession.mends.iter().any(|it| Some(it.guest) == program)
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
