//! How much of the control store each section of the view takes. [`limits`](retune_rights::limits) has the budgets.
//!
//! A number takes more bytes as it grows. Records whose numbers change without a check are counted at their largest.

use retune_graph::Rectangle;
use retune_rights::limits::*;

use super::turns::MAX_HOSTS;
use super::{
    Adopted, Fills, Jury, MAX_JURORS, Placements, Profile, SourceEntry, Subscription, TableEntry, Turns, View,
};
use crate::SecretHash;
use crate::wire::bounds::{Checked, at_most, check_packed_run, encoded_bytes};

/// The most that one encoded number takes.
const NUMBER: usize = 10;

impl Profile {
    /// Of the whole member: its boot, its state, and the versions and position that date it.
    pub(crate) fn max_bytes(&self) -> usize {
        encoded_bytes(self) + 5 * NUMBER + 5
    }
}

impl Jury {
    /// The number of a node takes two bytes at most.
    pub(crate) const MAX_BYTES: usize = 1 + 3 * MAX_JURORS + 3;
}

impl SourceEntry {
    /// Without a note, adoptions, a jury or fills.
    pub(crate) fn base_bytes(range: &Rectangle) -> usize {
        let other_axes = range.ranges().nth(1).map_or(0, |_| encoded_bytes(range));
        6 * NUMBER + 3 + size_of::<SecretHash>() + other_axes
    }

    /// What the record of one more adoption takes.
    pub(crate) fn adoption_bytes(adopted: &Adopted) -> usize {
        encoded_bytes(&(u32::MAX, adopted))
    }

    pub(crate) fn max_bytes(&self) -> usize {
        Self::base_bytes(&self.range)
            + self.note.len()
            + encoded_bytes(&self.adoptions)
            + self.jury.as_ref().map_or(0, |_| Jury::MAX_BYTES)
            + Fills::ENTRY_BYTES * self.fills.count()
    }
}

impl Turns {
    /// The most that one slice takes, of the budget of the sources.
    pub(crate) const SLICE_BYTES: usize =
        3 * NUMBER + 2 * (size_of::<SecretHash>() + 2 * NUMBER) + MAX_HOSTS * (NUMBER + 5);
}

impl Subscription {
    pub(crate) fn max_bytes(name: &str, slice: &retune_graph::Slice) -> usize {
        encoded_bytes(&(name, slice)) + 3 * NUMBER + 1
    }
}

impl TableEntry {
    /// With the record of which subscriptions have saved it.
    pub(crate) fn max_bytes(&self) -> usize {
        8 * NUMBER + self.origin.len() + size_of_val(self.chunk_hashes.as_slice())
    }
}

impl Placements {
    pub(crate) fn check_budget(&self) -> Checked {
        at_most("the size of the placements in bytes", encoded_bytes(self), MAX_PLACEMENTS_BYTES)
    }
}

impl View {
    /// Whether every section is within its budget. The controller sees to that, and the simulator checks it.
    pub fn check_budgets(&self) -> Checked {
        let View {
            lineage,
            cluster_version,
            roster,
            spread,
            run,
            amendments,
            fingerprint,
            plans,
            placements,
            sources,
            source_hosts,
            turns,
            losses,
            ends,
            tables,
            inheritance,
            subscriptions,
            marks,
            is_stopping,
            control_ledger,
            feed_ledger,
            read_ledger,
            history,
            intents,
            switches,
        } = self;
        let (history_subscriptions, saved_versions) = history.budgeted_parts();
        at_most("the size of the roster", encoded_bytes(&**roster), MAX_ROSTER_BYTES)?;
        run.iter().try_for_each(check_packed_run)?;
        at_most("the size of the amendments", encoded_bytes(&**amendments), MAX_AMENDMENTS_BYTES)?;
        at_most("the size of the plans", encoded_bytes(&(&**plans, &**switches)), MAX_PLANS_BYTES)?;
        placements.check_budget()?;
        at_most(
            "the size of the sources",
            encoded_bytes(&(
                &**sources,
                &**turns,
                &losses.given_up,
                &ends.unproven,
                &ends.overruling,
                &ends.resumptions,
            )),
            MAX_SOURCES_BYTES,
        )?;
        at_most("the size of the sources' hosts", encoded_bytes(&**source_hosts), MAX_SOURCE_HOSTS_BYTES)?;
        at_most(
            "the size of the table versions",
            encoded_bytes(&(&**tables, &**inheritance, &**intents, saved_versions)),
            MAX_TABLES_BYTES,
        )?;
        at_most("the size of the subscriptions", encoded_bytes(&**subscriptions), MAX_SUBSCRIPTIONS_BYTES)?;
        for request_log in [control_ledger, feed_ledger, read_ledger] {
            at_most("the size of a ledger", encoded_bytes(&**request_log), MAX_LEDGER_BYTES)?;
        }
        at_most(
            "the size of the rest of the view",
            encoded_bytes(&(
                lineage,
                cluster_version,
                fingerprint,
                spread,
                marks,
                is_stopping,
                &losses.suspects,
                (&ends.emptied, &ends.passed_over),
                history_subscriptions,
            )),
            MAX_OTHER_BYTES,
        )
    }
}
