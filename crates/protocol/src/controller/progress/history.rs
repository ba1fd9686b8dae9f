//! What the subscriptions to the history of the tables hold back.
//!
//! No version is dropped before it is saved. A request that needs its room, or that would discard it, is refused instead.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::tables::{passed_tables, unused_tables};
use crate::Time;
use crate::controller::observed::Observed;
use crate::machine::ms;
use crate::model::view::View;
use crate::wire::request::RequestError;

/// A running follower is always a moment behind, so a plain `stop` waits this long for it before it is refused.
const STOP_WAIT: Duration = ms(5000);

/// Those of these versions, by index, that every subscription has saved together with all earlier ones of their table.
/// Versions must expire in order, or the nodes would take an earlier one to hold in the place of both.
pub fn saved_tables(view: &View, mut indices: Vec<usize>) -> Vec<usize> {
    let mut first_unsaved = BTreeMap::new();
    for entry in view.tables.iter().filter(|entry| view.history.lacking(entry).next().is_some()) {
        let first = first_unsaved.entry(entry.table).or_insert(entry.from);
        *first = entry.from.min(*first);
    }
    indices.retain(|&index| {
        let entry = &view.tables[index];
        first_unsaved.get(&entry.table).is_none_or(|&first| entry.from < first)
    });
    indices
}

/// Adds to a refusal for lack of room, if some of the room is taken by versions that only a subscription needs.
pub fn explain_lack_of_room(seen: Observed, refusal: RequestError) -> RequestError {
    let view = seen.view();
    let spare = [passed_tables(seen, view.marks.floor), unused_tables(seen)].concat();
    let names = spare.into_iter().flat_map(|index| view.history.lacking(&view.tables[index]));
    match unsaved_by(names.collect()) {
        Some(cause) => {
            format!("{refusal}; versions that output has passed are still kept, since {cause}").into()
        }
        None => refusal,
    }
}

/// Whether a plain `stop` that `arrived` then may act now. It is refused if a saved history could not replay the run.
pub fn is_history_saved(seen: Observed, arrived: Time) -> Result<bool, String> {
    let (view, Some(run)) = (seen.view(), &seen.log.draft.run) else { return Ok(true) };
    let needed = || view.marks.horizon.min(run.graph.tables_needed(&view.ingested_front(&run.graph)));
    let behind = view.history.horizons().filter(|&(_, horizon)| horizon < needed()).map(|(name, _)| name);
    let lacking = view.tables.iter().flat_map(|entry| view.history.lacking(entry));
    let may_wait = seen.now < arrived + STOP_WAIT;
    match unsaved_by(behind.chain(lacking).collect()) {
        // Nothing would be lost, but a follower that has yet to see the end of the stream would fail.
        None => Ok(!(may_wait && run.has_ended() && view.history.horizons().next().is_some())),
        Some(_) if may_wait => Ok(false),
        Some(cause) => Err(format!("{cause}; to stop all the same, add --discard-unread")),
    }
}

fn unsaved_by(names: BTreeSet<&str>) -> Option<String> {
    let first = *names.first()?;
    Some(format!(
        "the history of the tables is not saved for the subscription `{}`; run `retune tables --save DIR --follow` \
         on its folder, or `retune unsubscribe {first}`",
        Vec::from_iter(names).join("` or `")
    ))
}

#[cfg(test)]
mod tests {
    use retune_graph::Position;

    use super::*;
    use crate::ViewVersion;
    use crate::model::view::TableEntry;

    #[test]
    fn a_saved_version_stays_while_an_earlier_one_of_its_table_is_unsaved() {
        let mut view = View::default();
        for (update, (table, from)) in (0..).zip([(0, 0), (0, 20), (0, 10), (1, 30)]) {
            let entry = TableEntry::new(update, table, &[0], String::new());
            view.tables.edit(ViewVersion(1)).push(TableEntry { from: Some(Position(from)), ..entry });
        }
        assert_eq!(saved_tables(&view, vec![0, 1, 2, 3]), [0, 1, 2, 3]);
        view.history.edit(ViewVersion(1)).subscribe("a").unwrap();
        view.history.edit(ViewVersion(1)).confirm("a", &[0, 1, 3], Position(0)).unwrap();
        assert_eq!(saved_tables(&view, vec![0, 1, 2, 3]), [0, 3]);
    }
}
