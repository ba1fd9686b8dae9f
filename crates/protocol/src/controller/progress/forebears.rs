//! Which tables a program inherits from: those that are in force as it takes over.
//!
//! Every order asks this of the succession as it will be after that order. So a scan that is cancelled passes nothing on,
//! and a guest that comes between two scans does.

use std::collections::BTreeSet;
use std::ops::Range;

use retune_graph::{Graph, Position, StageId, TermKind};

use crate::model::kept_input::last_turn;

/// The programs of the scan that a guest takes over from, and their tables.
#[derive(Default)]
pub struct Forebears {
    /// Best first. The latest program's come first, and a table that an output uses comes before one that none does.
    tables: Vec<usize>,
    /// Those that the scan's outputs depend on up to the takeover. They may be any program's.
    pub used: Vec<usize>,
    /// Those that the guest itself depends on through the streams that it reads. It would apply them twice.
    shared: Vec<usize>,
    /// `None` is the submitted program.
    programs: Vec<Option<u64>>,
}

impl Forebears {
    /// Of a guest that joins at `start`, whatever its role.
    pub fn at_start(graph: &Graph, guest: u64, start: Position) -> Forebears {
        let mend = graph.succession.mends.iter().find(|it| it.guest == guest);
        let mut places = takeovers(graph, guest);
        if mend.is_some() || places.is_empty() {
            places = Vec::from_iter((0..graph.inputs.len()).map(|it| (it, mend.map_or(start, |it| it.from))));
        }
        Forebears::new(graph, guest, &places, mend.map_or(&[], |it| &it.outputs))
    }

    /// Of a guest that begins a scan. `None` if it does not.
    pub fn of_scan(graph: &Graph, guest: u64) -> Option<Forebears> {
        let places = takeovers(graph, guest);
        (!places.is_empty()).then(|| Forebears::new(graph, guest, &places, &[]))
    }

    fn new(graph: &Graph, guest: u64, places: &[(usize, Position)], mended: &[usize]) -> Forebears {
        let owner = |&output: &usize| graph.outputs[output].life.guest;
        let scans = places.iter().flat_map(|&(input, at)| scan_before(graph, guest, input, at));
        let mut programs = Vec::from_iter(scans.chain(mended.iter().map(owner)));
        programs.sort_by_key(|&it| std::cmp::Reverse(age(graph, it)));
        programs.dedup();

        let mut outputs = Vec::from_iter(programs.iter().flat_map(|&it| outputs_of(graph, it)));
        outputs.retain(|it| graph.succession.mends.iter().all(|mend| !mend.outputs.contains(it)));
        // The scan may have ended before the guest takes over.
        let end =
            outputs.iter().map(|&output| last_turn(graph, &graph.outputs[output])).max().unwrap_or_default();
        let end = places.iter().map(|place| place.1).fold(end, Position::min);
        outputs.retain(|&output| !graph.outputs[output].life.is_over(end));
        let stages = stages_behind(graph, outputs.into_iter().chain(mended.iter().copied()));
        let used = tables_used_by(graph, &stages);
        let first = mended.iter().rev().flat_map(|it| tables_of(graph, owner(it)));
        let tables =
            first.chain(used.iter().copied()).chain(programs.iter().flat_map(|&it| tables_of(graph, it)));
        let shared = tables_used_by(graph, &stages_behind(graph, outputs_of(graph, Some(guest))));
        Forebears { tables: tables.collect(), used, shared, programs }
    }

    /// The best table that has this name in its own program.
    pub fn called(&self, graph: &Graph, name: &str) -> Option<usize> {
        self.tables.iter().copied().find(|&it| own_name(graph, it) == name)
    }

    /// The table that one of the guest's own carries on from, unless the operator says otherwise.
    pub fn of_table(&self, graph: &Graph, heir: usize) -> Option<usize> {
        self.called(graph, own_name(graph, heir)).filter(|it| !self.is_shared(*it))
    }

    /// The table that is in force instead of one that was `before`, if that is now another.
    pub fn instead_of(&self, graph: &Graph, table: usize, before: (&Graph, &Forebears)) -> Option<usize> {
        let was_in_force = before.1.of_table(before.0, table) == Some(table);
        self.of_table(graph, table).filter(|&it| was_in_force && it != table)
    }

    /// Whether the guest has that table already, through a stream that it reads.
    pub fn borrows_for(&self, graph: &Graph, heir: usize) -> bool {
        self.called(graph, own_name(graph, heir)).is_some_and(|it| self.is_shared(it))
    }

    pub fn is_shared(&self, table: usize) -> bool {
        self.shared.contains(&table)
    }

    /// The tables of the other guests that a replacement ends at `start`.
    pub fn beside(&self, graph: &Graph, replacement: u64, start: Position) -> Vec<usize> {
        // Those that joined before an earlier replacement have been ended by it, although their last tokens may be due.
        let latest_first = graph.guests.iter().rev().filter(|it| it.id != replacement);
        let guests = latest_first.take_while(|it| !it.is_replacement || takeovers(graph, it.id).is_empty());
        let runs = |output: usize| {
            let life = graph.outputs[output].life;
            life.from < start && !life.is_over(start)
        };
        let guests = guests.filter(|it| takeovers(graph, it.id).is_empty()).map(|it| Some(it.id));
        let guests = guests.filter(|&it| !self.programs.contains(&it) && outputs_of(graph, it).any(runs));
        guests.flat_map(|guest| tables_of(graph, guest)).collect()
    }
}

/// Each input of which a guest begins a scan, and where.
pub fn takeovers(graph: &Graph, guest: u64) -> Vec<(usize, Position)> {
    let first = |input| {
        let mut terms = graph.succession.terms(input).iter();
        Some((input, terms.find(|it| it.guest == Some(guest) && it.kind == TermKind::Scan)?.from))
    };
    (0..graph.inputs.len()).filter_map(first).collect()
}

/// The main programs and the mends of the scan that a guest finds at a position.
fn scan_before(graph: &Graph, guest: u64, input: usize, at: Position) -> Vec<Option<u64>> {
    let precedes = |other: Option<u64>, from: Position| {
        other != Some(guest) && (from < at || (from == at && age(graph, other) < age(graph, Some(guest))))
    };
    let terms = Vec::from_iter(graph.succession.terms(input).iter().filter(|it| precedes(it.guest, it.from)));
    let head = terms.iter().rposition(|it| it.kind == TermKind::Scan);
    let start = head.map_or(Position(0), |head| terms[head].from);
    let mends =
        graph.succession.mends.iter().filter(|it| start <= it.from && precedes(Some(it.guest), it.from));
    // A term with no guest is that of a forgotten one.
    let guests = terms[head.unwrap_or(0)..].iter().filter_map(|it| it.guest).chain(mends.map(|it| it.guest));
    guests.map(Some).chain(head.is_none().then_some(None)).collect()
}

/// Programs that joined later have greater numbers.
fn age(graph: &Graph, program: Option<u64>) -> Option<usize> {
    graph.guests.iter().position(|it| Some(it.id) == program)
}

fn stages_behind(graph: &Graph, outputs: impl IntoIterator<Item = usize>) -> BTreeSet<StageId> {
    graph.stages_behind(outputs.into_iter().map(|output| graph.outputs[output].stream))
}

/// The latest program's come first. A retired stage no longer says which of its program's it used, so all those count.
fn tables_used_by(graph: &Graph, stages: &BTreeSet<StageId>) -> Vec<usize> {
    let mut tables = BTreeSet::new();
    for stage in stages.iter().map(|&stage| &graph[stage]) {
        match stage.life.is_retired() {
            true => tables.extend(tables_of(graph, stage.life.guest)),
            false => tables.extend(stage.tables.iter().map(|it| it.0)),
        }
    }
    tables.into_iter().rev().collect()
}

fn outputs_of(graph: &Graph, program: Option<u64>) -> impl Iterator<Item = usize> {
    graph.outputs.numbers().filter(move |&output| graph.outputs[output].life.guest == program)
}

pub fn tables_of(graph: &Graph, program: Option<u64>) -> Range<usize> {
    match (graph.guests.iter().find(|it| Some(it.id) == program), program) {
        (Some(guest), _) => guest.first.table..guest.end.table,
        (None, Some(_)) => 0..0,
        (None, None) => 0..graph.tables.numbers().take_while(|&it| owner(graph, it).is_none()).count(),
    }
}

pub fn owner(graph: &Graph, table: usize) -> Option<u64> {
    graph.guests.iter().find(|it| (it.first.table..it.end.table).contains(&table)).map(|it| it.id)
}

/// Where the program starts that has this table.
pub fn start_of(graph: &Graph, table: usize) -> Position {
    let guest = graph.guests.iter().find(|it| Some(it.id) == owner(graph, table));
    guest.map_or(Position(0), |it| graph.stages[it.first.stage].life.from)
}

/// What a table is called in its own program.
pub fn own_name(graph: &Graph, table: usize) -> &str {
    let name = &graph.tables[table].name;
    name.split_once('.').filter(|_| owner(graph, table).is_some()).map_or(name, |(_, own)| own)
}
