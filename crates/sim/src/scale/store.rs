//! The control store, which also counts what the leader has decided.

use std::collections::BTreeMap;
use std::time::Duration;

use retune_protocol::controller::SideRecords;
use retune_protocol::view::{Roster, Section, State, Update, View};
use retune_protocol::{Epoch, ViewVersion};

use crate::chance::ms;

const KEPT_ROSTERS: usize = 64;

pub struct Store {
    entries: BTreeMap<String, Vec<u8>>,
    /// The last few, by version.
    rosters: BTreeMap<ViewVersion, Section<Roster>>,
    term: u64,
    delay: Duration,
    is_down: Vec<bool>,
    marked_down: u64,
    last_epoch: Epoch,
}

impl Store {
    pub const USUAL_DELAY: Duration = ms(5);

    pub fn new() -> Store {
        let (entries, rosters, is_down) = Default::default();
        Store {
            entries,
            rosters,
            term: 0,
            delay: Self::USUAL_DELAY,
            is_down,
            marked_down: 0,
            last_epoch: Epoch(0),
        }
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    /// How many times a node has been marked down.
    pub fn marked_down(&self) -> u64 {
        self.marked_down
    }

    /// How many nodes are down now.
    pub fn down(&self) -> usize {
        self.is_down.iter().filter(|&&is_down| is_down).count()
    }

    /// How many plans have been proposed.
    pub fn plans(&self) -> u64 {
        self.last_epoch.0
    }

    pub fn set_delay(&mut self, delay: Duration) {
        self.delay = delay;
    }

    /// Returns how long the commit takes.
    pub fn commit(&mut self, entries: Vec<(String, Vec<u8>)>) -> Duration {
        let changes = View::from_entries(&entries).expect("a commit decodes");
        self.last_epoch = self.last_epoch.max(changes.plans.last_epoch);
        self.is_down.resize(self.is_down.len().max(changes.roster.0.len()), false);
        for (member, was_down) in changes.roster.0.iter().zip(&mut self.is_down) {
            let is_down = member.state == State::Down;
            self.marked_down += u64::from(is_down && !std::mem::replace(was_down, is_down));
            *was_down = is_down;
        }
        if changes.roster.changed > ViewVersion(0) {
            self.rosters.insert(changes.roster.changed, changes.roster);
        }
        if self.rosters.len() > KEPT_ROSTERS {
            self.rosters.pop_first();
        }
        self.entries.extend(entries);
        self.delay
    }

    /// Puts a shared copy of the whole roster in place of an update's changes to it. Otherwise every node would make
    /// its own, and 10,000 of those do not fit in one machine's memory.
    pub fn share_roster(&self, update: &mut Update) {
        if let Some(roster) = update.members.as_ref().and_then(|members| self.rosters.get(&members.changed)) {
            (update.roster, update.members) = (Some(roster.clone()), None);
        }
    }

    /// Begins a new term, and returns what its leader starts from.
    pub fn elect(&mut self) -> (View, SideRecords) {
        self.term += 1;
        let entries: Vec<_> = self.entries.clone().into_iter().collect();
        let view = View::from_entries(&entries).expect("the store has what was committed");
        let side_records = SideRecords::from_entries(&entries, &view);
        (view, side_records)
    }
}
