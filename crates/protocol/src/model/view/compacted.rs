//! Compaction of the log of amendments: its oldest entries are rewritten as fewer that lead to the same graph, without
//! the guests that are forgotten. No revision, stage, stream, table or output gets another number.

use retune_graph::{Graph, Joined, Position};
use serde::{Deserialize, Serialize};

use super::{Amendment, AmendmentEntry, Amendments};
use crate::limits::MAX_FORGOTTEN_NAMES;

/// It follows the rewritten entries. The version of its own entry is that of `revision_at_floor`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Compacted {
    /// The revision that those entries lead to. No plan in force has an older one.
    revision: usize,
    /// [`Amendments::revision_at`] the floor when they were rewritten, so that snapshots keep their names.
    pub(super) revision_at_floor: usize,
    /// Hashes of the names of the latest guests that were forgotten, oldest first.
    names: Vec<[u8; 8]>,
}

fn name_hash(name: &str) -> [u8; 8] {
    *blake3::hash(name.as_bytes()).as_bytes().first_chunk().expect("a hash is longer")
}

impl Amendments {
    /// How many entries are compacted, and the revision that they lead to.
    pub(super) fn compacted_part(&self) -> (usize, usize) {
        self.last_compaction().map_or((0, 0), |(place, compacted)| (place + 1, compacted.revision))
    }

    fn last_compaction(&self) -> Option<(usize, &Compacted)> {
        self.log.iter().enumerate().rev().find_map(|(place, entry)| match &entry.amendment {
            Amendment::Compacted(compacted) => Some((place, compacted)),
            _ => None,
        })
    }

    /// Whether one of the latest guests that were forgotten had this name.
    pub fn has_forgotten(&self, name: &str) -> bool {
        self.last_compaction().is_some_and(|(_, compacted)| compacted.names.contains(&name_hash(name)))
    }

    /// The same without some guests of the newest `graph`. They had retired by the revision of the `oldest` plan.
    pub(crate) fn compacted(
        &self,
        graph: &Graph,
        forgotten: &[Joined],
        oldest: usize,
        floor: Position,
    ) -> Amendments {
        // An amendment that the floor has yet to pass will rename snapshots, so it must keep its own revision.
        let (revision_at_floor, version) = self.last_change_before(floor);
        let passed = revision_at_floor.max(self.compacted_part().1).min(oldest);
        let later = self.between(passed, oldest).expect("no plan is older than the last compaction");
        let revision = passed + later.iter().take_while(|entry| entry.amendment.position().is_none()).count();
        let (old, recent) = self.log.split_at(self.log.len() - (self.revision() - revision));

        // Guests come first. One may read a stage that only a forgotten guest had kept from ending.
        let mut new = Amendments { log: Vec::new(), ..self.clone() };
        let mut names = self.last_compaction().map_or(Vec::new(), |(_, compacted)| compacted.names.clone());
        let mut joined = graph.guests.iter();
        for entry in old {
            let Amendment::Add(guest) = &entry.amendment else { continue };
            let first = joined.next().expect("the graph has every guest of the log").first;
            if forgotten.iter().any(|it| it.id == guest.id) {
                names.push(name_hash(&guest.name));
            } else {
                new.push(entry.version, Amendment::Gap { next: first });
                new.log.push(entry.clone());
            }
        }
        new.push(
            version,
            Amendment::Gap { next: joined.next().map_or(graph.next_numbers(), |guest| guest.first) },
        );
        new.log.extend(endings(old, forgotten));
        if let Some(succession) = &mut new.succession {
            forgotten.iter().for_each(|it| succession.forget(it.id, it.first.output..it.end.output));
        }
        names.drain(..names.len().saturating_sub(MAX_FORGOTTEN_NAMES));
        new.push(version, Amendment::Compacted(Compacted { revision, revision_at_floor, names }));
        new.log.extend_from_slice(recent);
        new
    }
}

/// The removals of the outputs that are not forgotten, and the last retirement after each.
fn endings(log: &[AmendmentEntry], forgotten: &[Joined]) -> Vec<AmendmentEntry> {
    let mut endings: Vec<AmendmentEntry> = Vec::new();
    let is_kept =
        |output: &usize| !forgotten.iter().any(|it| (it.first.output..it.end.output).contains(output));
    for mut entry in log.iter().cloned() {
        match &mut entry.amendment {
            Amendment::Remove { outputs, .. } | Amendment::Evict { outputs, .. } => {
                outputs.retain(is_kept);
                if outputs.is_empty() {
                    continue;
                }
            }
            Amendment::Trim(lengths) => {
                lengths.retain(|(output, _)| is_kept(output));
                if lengths.is_empty() {
                    continue;
                }
            }
            Amendment::Retire { .. } => {
                _ = endings.pop_if(|it| matches!(it.amendment, Amendment::Retire { .. }))
            }
            Amendment::Add(_)
            | Amendment::Gap { .. }
            | Amendment::Compacted(_)
            | Amendment::Fence(_)
            | Amendment::Main(_)
            | Amendment::PastTakeovers(_) => {
                continue;
            }
        }
        endings.push(entry);
    }
    endings
}
