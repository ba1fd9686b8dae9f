//! Subscriptions to the history of the tables, which `tables --save --follow` makes.
//!
//! Like a subscription to an output, one lasts whether or not its client runs. The nodes keep each version of a table
//! until every subscription has confirmed that it is saved. Only confirmations are recorded, so a new version is held
//! however it came to be.

use std::collections::{BTreeMap, BTreeSet};

use retune_graph::Position;
use serde::{Deserialize, Serialize};

use super::TableEntry;
use crate::limits::MAX_HISTORY_SUBSCRIPTIONS;

/// A set of subscriptions, with one bit for each. A list for each version would not fit the control store.
type Bits = u16;
const _: () = assert!(MAX_HISTORY_SUBSCRIPTIONS <= Bits::BITS as usize);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HistorySubscriptions {
    by_name: BTreeMap<String, Subscription>,
    /// Which subscriptions have saved each version that the nodes keep, by its [`TableEntry::update`].
    saved: BTreeMap<u64, Bits>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Subscription {
    bit: Bits,
    /// Its saved history is complete before this position. A replay refuses to go further.
    horizon: Position,
}

impl HistorySubscriptions {
    /// Each subscription's name, and the horizon that it has saved.
    pub(crate) fn horizons(&self) -> impl Iterator<Item = (&str, Position)> {
        self.by_name.iter().map(|(name, subscription)| (name.as_str(), subscription.horizon))
    }

    /// The subscriptions that have yet to save this version.
    pub(crate) fn lacking(&self, entry: &TableEntry) -> impl Iterator<Item = &str> + use<'_> {
        let saved =
            if entry.is_kept() { self.saved.get(&entry.update).copied().unwrap_or(0) } else { Bits::MAX };
        self.by_name.iter().filter(move |(_, it)| saved & it.bit == 0).map(|(name, _)| name.as_str())
    }

    /// Creates the subscription unless it exists.
    pub(crate) fn subscribe(&mut self, name: &str) -> Result<(), String> {
        if !self.by_name.contains_key(name) {
            let is_free = |&bit: &Bits| self.by_name.values().all(|old| old.bit != bit);
            let bit = (0..MAX_HISTORY_SUBSCRIPTIONS).map(|index| 1 << index).find(is_free).ok_or(format!(
                "the history of the tables has {MAX_HISTORY_SUBSCRIPTIONS} subscriptions, which is the most; \
                 `retune status` lists them, and `retune unsubscribe` ends one"
            ))?;
            self.by_name.insert(name.into(), Subscription { bit, horizon: Position(0) });
        }
        Ok(())
    }

    pub(crate) fn confirm(&mut self, name: &str, updates: &[u64], horizon: Position) -> Result<(), String> {
        let subscription = self.by_name.get_mut(name).ok_or_else(|| {
            format!("the subscription `{name}` was ended, so the nodes keep no more versions for it")
        })?;
        subscription.horizon = subscription.horizon.max(horizon);
        updates.iter().for_each(|&update| *self.saved.entry(update).or_default() |= subscription.bit);
        Ok(())
    }

    pub(crate) fn unsubscribe(&mut self, name: &str) {
        if let Some(Subscription { bit, .. }) = self.by_name.remove(name) {
            self.saved.values_mut().for_each(|bits| *bits &= !bit);
        }
    }

    /// Drops the records of all versions but those that the nodes keep.
    pub(crate) fn prune(&mut self, tables: &[TableEntry]) {
        let kept = BTreeSet::from_iter(tables.iter().filter(|it| it.is_kept()).map(|it| it.update));
        self.saved.retain(|update, bits| *bits != 0 && kept.contains(update));
    }

    /// The part that grows with the subscriptions, and the part that grows with the versions.
    pub(super) fn budgeted_parts(&self) -> (impl Serialize, impl Serialize) {
        (&self.by_name, &self.saved)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn version(update: u64) -> TableEntry {
        TableEntry { from: Some(Position(update)), ..TableEntry::new(update, 0, &[0], String::new()) }
    }

    #[test]
    fn a_version_is_held_until_every_subscription_has_saved_it_or_has_ended() {
        let mut all = HistorySubscriptions::default();
        let lacking =
            |all: &HistorySubscriptions| [1, 2].map(|it| String::from_iter(all.lacking(&version(it))));
        ["a", "b"].into_iter().for_each(|name| all.subscribe(name).unwrap());
        all.confirm("a", &[1], Position(5)).unwrap();
        all.subscribe("a").unwrap();
        assert_eq!(lacking(&all), ["b", "ab"]);

        // A newcomer inherits nothing from the one whose bit it takes, and a late confirmation revives nothing.
        all.unsubscribe("a");
        all.subscribe("c").unwrap();
        assert!(all.confirm("a", &[2], Position(5)).is_err());
        assert_eq!(lacking(&all), ["bc", "bc"]);
    }

    #[test]
    fn the_section_is_bounded_whatever_clients_say() {
        let mut all = HistorySubscriptions::default();
        let granted = (0..100).filter(|name| all.subscribe(&name.to_string()).is_ok()).count();
        assert_eq!(granted, MAX_HISTORY_SUBSCRIPTIONS);
        all.confirm("0", &[1, 2, 3], Position(0)).unwrap();
        all.prune(&[version(1), TableEntry { expired: true, ..version(2) }]);
        assert_eq!(all.saved, [(1, 1)].into());
    }
}
