//! Which tables have been set live, and which tables of later programs carry on from them.

use std::collections::BTreeMap;

use retune_graph::{Graph, Position};
use serde::{Deserialize, Serialize};

use super::TableEntry;
use crate::model::block::Hash;

/// The start of a hash. It only decides whether the operator is asked, so it need not be longer.
type ShortHash = [u8; 8];

fn shortened(hash: &Hash) -> ShortHash {
    *hash.first_chunk().expect("a hash is longer")
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Inheritance {
    /// The contents that each table came with, once it has had others. The record of that version may be gone.
    originals: BTreeMap<usize, ShortHash>,
    /// By the table that inherits.
    links: BTreeMap<usize, Link>,
}

/// A table gets every version that is set for that of an earlier program.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Link {
    pub from_table: usize,
    /// The position of the first version that was set for the heir itself. It inherits none from there on.
    pub until: Option<Position>,
}

/// What the operator has meant by the first contents of the guests' tables. Earlier releases stored none of this.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Intents {
    by_table: BTreeMap<usize, Intent>,
    /// For each table that came with the very contents that were set live for an earlier program, from where it
    /// has inherited them.
    live_from: BTreeMap<usize, Position>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Intent {
    /// The table carries on from whichever program turns out to come before its own.
    Follows,
    /// It carries on from a table that the operator has named, or from one that comes to be in force instead of that.
    Carried,
    /// It keeps the contents that the operator gave it.
    Given,
    /// It keeps those of its program.
    Own,
}

impl Intents {
    pub(crate) fn get(&self, table: usize) -> Option<Intent> {
        self.by_table.get(&table).copied()
    }

    pub(crate) fn set(&mut self, table: usize, intent: Intent) {
        self.by_table.insert(table, intent);
    }

    /// Whether a version counts as set live, even if it has the contents that its table came with.
    pub(crate) fn is_live(&self, entry: &TableEntry) -> bool {
        self.live_from.get(&entry.table).is_some_and(|&from| Some(from) <= entry.from)
    }

    pub(crate) fn note_live(&mut self, table: usize, from: Position) {
        self.live_from.entry(table).and_modify(|it| *it = from.min(*it)).or_insert(from);
    }

    /// Drops the records of tables that the run has forgotten.
    pub(crate) fn prune(&mut self, graph: &Graph) {
        self.by_table.retain(|&table, _| graph.tables.get(table).is_some());
        self.live_from.retain(|&table, _| graph.tables.get(table).is_some());
    }
}

impl Inheritance {
    /// The most that one more table adds to the encoding, and to that of the [`Intents`].
    pub(crate) const TABLE_BYTES: usize = 40;

    pub fn link(&self, heir: usize) -> Option<Link> {
        self.links.get(&heir).copied()
    }

    pub(crate) fn set_link(&mut self, heir: usize, from_table: usize, until: Option<Position>) {
        self.links.insert(heir, Link { from_table, until });
    }

    pub(crate) fn end_link(&mut self, heir: usize, at: Position) {
        self.links.entry(heir).and_modify(|link| link.until = Some(link.until.map_or(at, |it| it.min(at))));
    }

    /// The tables that inherit a version of this one at a position, directly or through others.
    pub(crate) fn heirs(&self, table: usize, at: Position) -> Vec<usize> {
        let (mut family, mut next) = (vec![table], 0);
        while let Some(&member) = family.get(next) {
            let heirs = self.direct_heirs(member, at).filter(|heir| !family.contains(heir));
            family.extend(Vec::from_iter(heirs));
            next += 1;
        }
        family.split_off(1)
    }

    fn direct_heirs(&self, table: usize, at: Position) -> impl Iterator<Item = usize> {
        let inherits =
            move |link: &Link| link.from_table == table && link.until.is_none_or(|until| at < until);
        self.links.iter().filter(move |(_, link)| inherits(link)).map(|(&heir, _)| heir)
    }

    /// Call before a table gets a version other than its first.
    pub(crate) fn note_original(&mut self, tables: &[TableEntry], table: usize) {
        if let Some(original) = self.original(tables, table) {
            self.originals.insert(table, original);
        }
    }

    /// Whether a table has had any version but its first, if only in the place of that.
    pub(crate) fn has_had_updates(&self, table: usize) -> bool {
        self.originals.contains_key(&table)
    }

    /// Whether a table came with these contents.
    pub fn is_original(&self, tables: &[TableEntry], table: usize, hash: &Hash) -> bool {
        self.original(tables, table) == Some(shortened(hash))
    }

    /// Whether a table has a version, or has had one, with other contents than it came with.
    pub fn is_changed(&self, tables: &[TableEntry], table: usize) -> bool {
        let original = self.original(tables, table);
        tables
            .iter()
            .any(|it| it.table == table && it.from.is_some() && Some(shortened(&it.hash)) != original)
    }

    fn original(&self, tables: &[TableEntry], table: usize) -> Option<ShortHash> {
        let first = || tables.iter().find(|it| it.table == table && it.from == Some(Position(0)));
        self.originals.get(&table).copied().or_else(|| first().map(|it| shortened(&it.hash)))
    }

    /// Drops the records of tables that the run has forgotten.
    pub(crate) fn prune(&mut self, graph: &Graph) {
        let is_known = |table: usize| graph.tables.get(table).is_some();
        self.originals.retain(|&table, _| is_known(table));
        self.links.retain(|&heir, link| is_known(heir) && is_known(link.from_table));
    }
}
