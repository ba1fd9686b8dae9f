//! What has been added to the running program and removed from it. Every process applies these to its graph in order.

use std::collections::BTreeMap;

use retune_graph::{Fault, Graph, Numbers, OutputEnd, Position, Succession, Takeover};
use serde::{Deserialize, Serialize};

use super::{Compacted, Fence, PackedProgram, Section};
use crate::ViewVersion;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub struct Amendments {
    /// The graph after the run's first n amendments is *revision* n. The oldest may have been [compacted](Compacted).
    pub(super) log: Vec<AmendmentEntry>,
    /// What the proposed plan brings with it. The two are committed together, or dropped together.
    pub proposed: Option<Amendment>,
    /// Empty before cluster version 30.
    pub fence: Fence,
    /// `None` before the first amendment, and in a run that an earlier release stored until a leader has opened it.
    pub succession: Option<Succession>,
}

/// [`Amendments`] as they are sent and stored. A released form cannot gain a field, so the newer ones are the log's last entries.
#[derive(Serialize, Deserialize)]
struct Encoded {
    log: Vec<AmendmentEntry>,
    proposed: Option<Amendment>,
}

impl From<Amendments> for Encoded {
    fn from(mut amendments: Amendments) -> Encoded {
        if let Some(succession) = amendments.succession.take() {
            amendments.push(ViewVersion(0), Amendment::Main(succession));
        }
        if !amendments.fence.is_empty() {
            amendments.push(ViewVersion(0), Amendment::Fence(amendments.fence.clone()));
        }
        Encoded { log: amendments.log, proposed: amendments.proposed }
    }
}

impl From<Encoded> for Amendments {
    fn from(Encoded { mut log, proposed }: Encoded) -> Amendments {
        let fence = match log.pop_if(|it| matches!(it.amendment, Amendment::Fence(_))) {
            Some(AmendmentEntry { amendment: Amendment::Fence(fence), .. }) => fence,
            _ => Fence::default(),
        };
        let succession = match log.pop_if(|it| matches!(it.amendment, Amendment::Main(_))) {
            Some(AmendmentEntry { amendment: Amendment::Main(succession), .. }) => Some(succession),
            _ => None,
        };
        Amendments { log, proposed, fence, succession }
    }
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
    /// It stands for guests that are forgotten, and gives the numbers that follow theirs.
    Gap {
        next: Numbers,
    },
    Compacted(Compacted),
    /// Only the encoding of [`Amendments::fence`].
    Fence(Fence),
    /// The record of the main programs that compactions wrote up to c374c22e. It is read only to write the succession.
    PastTakeovers(Vec<Takeover>),
    /// Only the encoding of [`Amendments::succession`].
    Main(Succession),
    /// It follows a removal whose position would leave these outputs more than so many tokens each, so that they would
    /// overlap their heirs. It changes no stage.
    Trim(Vec<(usize, u64)>),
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
    /// After a compaction, an entry's place here is not its revision.
    pub fn log(&self) -> &[AmendmentEntry] {
        &self.log
    }

    pub fn push(&mut self, version: ViewVersion, amendment: Amendment) {
        self.log.push(AmendmentEntry { version, amendment });
    }

    /// How many amendments the run has had.
    pub fn revision(&self) -> usize {
        let (entries, revision) = self.compacted_part();
        revision + self.log.len() - entries
    }

    /// The entries that lead from one revision to a later one. `None` if a compaction has left no way from there.
    pub fn between(&self, from: usize, to: usize) -> Option<&[AmendmentEntry]> {
        let (entries, oldest) = self.compacted_part();
        let place = |revision: usize| {
            if revision == 0 { Some(0) } else { Some(entries + revision.checked_sub(oldest)?) }
        };
        self.log.get(place(from)?..place(to)?)
    }

    pub fn guests(&self) -> impl DoubleEndedIterator<Item = &GuestEntry> {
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
        self.last_change_before(position).0
    }

    /// The first version of the view that has that revision.
    pub(crate) fn version_at(&self, position: Position) -> ViewVersion {
        self.last_change_before(position).1
    }

    /// A compaction leaves this as it is from the floor on.
    pub(super) fn last_change_before(&self, position: Position) -> (usize, ViewVersion) {
        let mut entries = self.log.iter().rev().zip((1..=self.revision()).rev());
        let last = entries.find_map(|(AmendmentEntry { version, amendment }, revision)| match amendment {
            Amendment::Compacted(compacted) => Some((compacted.revision_at_floor, *version)),
            _ => amendment.position().is_some_and(|at| at < position).then_some((revision, *version)),
        });
        last.unwrap_or_default()
    }
}

impl Section<Amendments> {
    /// A version of the view that has every end of an output that is proposed or committed, and is seldom newer.
    pub(crate) fn last_ending(&self) -> ViewVersion {
        let may_end =
            |it: &&AmendmentEntry| !matches!(it.amendment, Amendment::Add(_) | Amendment::Retire { .. });
        let fenced = (!self.fence.is_empty()).then_some(self.changed);
        self.log.iter().filter(may_end).map(|it| it.version).chain(fenced).max().unwrap_or_default()
    }
}

impl Amendment {
    /// Those that give outputs these ends.
    pub fn ending(graph: &Graph, ends: &[OutputEnd]) -> Vec<Amendment> {
        let mut by_position = BTreeMap::<_, Vec<_>>::new();
        ends.iter().for_each(|end| by_position.entry(end.at).or_default().push(end.output));
        let removals =
            by_position.into_iter().map(|(at, outputs)| Amendment::Remove { outputs, at, fault: None });
        let trimmed = ends.iter().filter(|end| graph.needs_trim(end));
        let lengths = Vec::from_iter(trimmed.map(|end| (end.output, end.tokens)));
        removals.chain((!lengths.is_empty()).then_some(Amendment::Trim(lengths))).collect()
    }

    /// The position beyond which it changes the carry.
    pub fn position(&self) -> Option<Position> {
        match self {
            Amendment::Add(GuestEntry { from: at, .. })
            | Amendment::Remove { at, .. }
            | Amendment::Evict { at, .. } => Some(*at),
            Amendment::Retire { .. }
            | Amendment::Gap { .. }
            | Amendment::Compacted(_)
            | Amendment::PastTakeovers(_)
            | Amendment::Main(_)
            | Amendment::Trim(_)
            | Amendment::Fence(_) => None,
        }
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
        let mut amendments = Amendments { log: log.collect(), ..Amendments::default() };
        let names = |it: &Amendments| {
            [100, 101, 301].map(|at| (it.revision_at(Position(at)), it.version_at(Position(at)).0))
        };
        assert_eq!(names(&amendments), [(0, 0), (3, 9), (3, 9)]);
        amendments.log.pop();
        assert_eq!(names(&amendments), [(0, 0), (0, 0), (1, 7)]);
    }
}
