//! What has been added to the running program and removed from it. Every process applies these to its graph in order.

use retune_graph::{Fault, Position};
use serde::{Deserialize, Serialize};

use super::PackedProgram;
use crate::ViewVersion;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Amendments {
    /// It only grows. The graph after the first n is *revision* n.
    pub log: Vec<AmendmentEntry>,
    /// What the proposed plan brings with it. The two are committed together, or dropped together.
    pub proposed: Option<Amendment>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AmendmentEntry {
    /// Of the view in which it was committed.
    pub version: ViewVersion,
    pub amendment: Amendment,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Amendment {
    Add(GuestEntry),
    /// It needs no new plan: the stages stay where they are, and stop firing.
    Remove {
        outputs: Vec<usize>,
        at: Position,
        /// Why, if it was not the operator who asked. The sound firings that share its position are kept.
        fault: Option<Fault>,
    },
    /// From here on, plans leave out what was removed before this floor.
    Retire {
        floor: Position,
    },
    /// A removal that the controller has made, because the state of a best-effort guest fell behind.
    Evict {
        outputs: Vec<usize>,
        at: Position,
    },
}

/// Why an output has ended although nobody removed it.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum GuestEnd {
    #[error(transparent)]
    Fault(Fault),
    #[error("its best-effort guest fell behind, and was evicted at position {}", .0.0)]
    Evicted(Position),
}

/// See [`retune_graph::Guest`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GuestEntry {
    pub id: u64,
    pub name: String,
    pub program: PackedProgram,
    pub taps: Vec<String>,
    pub from: Position,
}

impl Amendments {
    pub fn guests(&self) -> impl Iterator<Item = &GuestEntry> {
        self.log.iter().filter_map(|entry| match &entry.amendment {
            Amendment::Add(guest) => Some(guest),
            _ => None,
        })
    }

    /// Why an output has ended. `None` if it goes on, or if the operator removed it.
    pub fn end_of(&self, output: usize) -> Option<GuestEnd> {
        let removals = self.log.iter().filter_map(|entry| match &entry.amendment {
            Amendment::Remove { outputs, at, fault } if outputs.contains(&output) => {
                Some((at, fault.clone().map(GuestEnd::Fault)))
            }
            Amendment::Evict { outputs, at } if outputs.contains(&output) => {
                Some((at, Some(GuestEnd::Evicted(*at))))
            }
            _ => None,
        });
        // Of two faults at one position, the second was met although the first had been cured. So it comes sooner.
        let first = removals.reduce(|old, new| {
            let are_faults = matches!((&old.1, &new.1), (Some(GuestEnd::Fault(_)), Some(GuestEnd::Fault(_))));
            if new.0 < old.0 || (new.0 == old.0 && are_faults) { new } else { old }
        });
        first?.1
    }

    /// The first revision whose carry at `position` is as it is now. It is part of the name of a snapshot's blocks,
    /// so that those which were stored before an amendment are never mixed with those that are stored after.
    pub fn revision_at(&self, position: Position) -> usize {
        let changes_carry = |entry: &AmendmentEntry| match &entry.amendment {
            Amendment::Add(GuestEntry { from: at, .. })
            | Amendment::Remove { at, .. }
            | Amendment::Evict { at, .. } => *at < position,
            Amendment::Retire { .. } => false,
        };
        self.log.iter().rposition(changes_carry).map_or(0, |last| last + 1)
    }

    /// The first version of the view that has that revision.
    pub(crate) fn version_at(&self, position: Position) -> ViewVersion {
        self.revision_at(position).checked_sub(1).map_or(ViewVersion(0), |last| self.log[last].version)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_amendment_renames_only_the_snapshots_beyond_it() {
        let removal = |at| Amendment::Remove { outputs: vec![0], at: Position(at), fault: None };
        let all = [removal(300), Amendment::Retire { floor: Position(50) }, removal(100)];
        let log = all
            .into_iter()
            .zip((7..).map(ViewVersion))
            .map(|(amendment, version)| AmendmentEntry { version, amendment });
        let mut amendments = Amendments { log: log.collect(), proposed: None };
        let names = |it: &Amendments| {
            [100, 101, 301].map(|at| (it.revision_at(Position(at)), it.version_at(Position(at)).0))
        };
        assert_eq!(names(&amendments), [(0, 0), (3, 9), (3, 9)]);
        amendments.log.pop();
        assert_eq!(names(&amendments), [(0, 0), (0, 0), (1, 7)]);
    }
}
