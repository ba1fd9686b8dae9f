//! Decides which guests a run forgets, so that it can have any number of them one after another.

use std::collections::BTreeSet;

use retune_graph::{Graph, Joined, Position, Program, Writer};

use crate::controller::observed::Observed;
use crate::limits::{MAX_AMENDMENTS_BYTES, MAX_RETIRED_GUESTS};
use crate::model::kept_input::KeptInput;
use crate::model::view::{Amendments, GuestEntry, TableEntry, View};
use crate::wire::bounds::encoded_bytes;

/// The retired guests that are remembered take no more than this of the log's room, and of the run's allowance.
const RETIRED_SHARE: f64 = 0.25;

pub struct Compaction {
    pub amendments: Amendments,
    /// The latest position of a table version that goes with those guests, and that may have been used.
    pub last_forgotten: Option<Position>,
}

/// Forgets all but the latest of the retired guests. Those stay so that `status` and late readers can tell how they ended.
pub fn due_compaction(seen: Observed) -> Option<Compaction> {
    let (view, run) = (seen.view(), seen.running());
    if view.amendments.proposed.is_some() || view.amendments.changed == seen.log.next() {
        return None;
    }
    let oldest = view.plans.log.iter().min_by_key(|entry| entry.revision)?;
    let (graph, oldest_graph) = (&run.graph, &run.plans.get(&oldest.epoch)?.graph);
    if !graph.guests.iter().any(|guest| has_retired(oldest_graph, guest)) {
        return None;
    }
    // Only the record of a guest's fault shows that input is kept for it.
    let failed = KeptInput::all(view, graph).filter_map(|kept| graph.outputs[kept.output].life.guest);
    let (mut count, mut share, mut needed, mut forgotten) = (0, 0.0, BTreeSet::from_iter(failed), Vec::new());
    // The last main program labels the input until another takes over, although it has ended.
    let mains = (0..graph.inputs.len()).flat_map(|input| graph.mains_from(input, view.marks.floor));
    needed.extend(mains.filter_map(|main| main.guest));
    for (guest, entry) in graph.guests.iter().rev().zip(view.amendments.guests().rev()) {
        if has_retired(oldest_graph, guest) {
            count += 1;
            share += guest.expense.share().max(encoded_bytes(entry) as f64 / MAX_AMENDMENTS_BYTES as f64);
            let is_surplus = count > MAX_RETIRED_GUESTS || share > RETIRED_SHARE;
            if is_surplus
                && !needed.contains(&guest.id)
                && is_history_saved(view, guest)
                && !labels_another(view, graph, guest)
            {
                forgotten.push(*guest);
                continue;
            }
        }
        needed.extend(graph.guests_read_by(guest));
    }
    (!forgotten.is_empty()).then(|| Compaction {
        amendments: view.amendments.compacted(graph, &forgotten, oldest.revision, view.marks.floor),
        last_forgotten: forgotten.iter().filter_map(|guest| last_used_version(view, guest)).max(),
    })
}

fn has_retired(graph: &Graph, guest: &Joined) -> bool {
    (guest.first.stage..guest.end.stage)
        .all(|stage| graph.stages.get(stage).is_some_and(|it| it.life.is_retired()))
}

/// Whether a guest that has not retired may have its frequency from this one, which was the main program before its start.
fn labels_another(view: &View, graph: &Graph, old: &Joined) -> bool {
    let entries = || graph.guests.iter().zip(view.amendments.guests());
    let mut heirs = entries().filter(|(guest, _)| !guest.is_replacement && !has_retired(graph, guest));
    heirs.any(|(heir, entry)| {
        let tapped = entry.taps.first().and_then(|tap| graph.tapped(tap));
        let Some(Writer::Input(input)) = tapped.map(|stream| graph[stream].writer) else { return false };
        let older = |id| entries().take_while(|it| it.0.id != heir.id).find(|it| it.0.id == id);
        let mains = graph.mains_back_from(input, entry.from).filter_map(|main| older(main.guest?));
        let mains = Vec::from_iter(mains);
        let place = mains.iter().position(|main| main.0.id == old.id);
        place.is_some() && mains.into_iter().position(settles_frequency) == place
    })
}

fn settles_frequency((guest, entry): (&Joined, &GuestEntry)) -> bool {
    let states_one = |program: Program| {
        program.band().is_ok_and(|band| band.is_some())
            || program.parameters().is_ok_and(|it| it.real("frequency").is_some())
    };
    guest.is_replacement || entry.program.unpack().is_some_and(states_one)
}

fn versions<'a>(view: &'a View, guest: &Joined) -> impl Iterator<Item = &'a TableEntry> {
    view.tables.iter().filter(|entry| (guest.first.table..guest.end.table).contains(&entry.table))
}

/// A history that lacks an update of a table would replay wrongly, even one that took the place of the first version.
/// One that lacks the first itself has no such table.
fn last_used_version(view: &View, guest: &Joined) -> Option<Position> {
    let is_update =
        |it: &&TableEntry| it.from > Some(Position(0)) || view.inheritance.has_had_updates(it.table);
    let updates = versions(view, guest).filter(is_update).filter_map(|entry| entry.from);
    updates.filter(|&from| from < view.marks.floor.min(view.marks.horizon)).max()
}

/// Whether no subscription to the history of the tables needs the records of this guest any more.
fn is_history_saved(view: &View, guest: &Joined) -> bool {
    versions(view, guest).all(|entry| !entry.is_kept())
        && view.history.horizons().all(|(_, horizon)| Some(horizon) > last_used_version(view, guest))
}
