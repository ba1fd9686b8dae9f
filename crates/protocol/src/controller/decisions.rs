//! The record behind `retune why`. Each kind of decision is kept apart, so that the frequent never crowd out
//! the rare.

use std::collections::VecDeque;

use crate::wire::status::{Decision, DecisionKind};
use crate::{Epoch, Time};

/// Of each kind.
pub(super) const MAX_DECISIONS: usize = 50;

#[derive(Default)]
pub(super) struct Decisions {
    entries: VecDeque<(Time, Decision)>,
}

impl Decisions {
    /// Records a decision. One that repeats the last of its kind replaces it.
    pub fn note(&mut self, now: Time, kind: DecisionKind, epoch: Option<Epoch>, reason: String) {
        let entries = &mut self.entries;
        let most = if kind == DecisionKind::Stay { 1 } else { MAX_DECISIONS };
        let last = entries.iter().rposition(|(_, old)| old.kind == kind);
        match last.filter(|&last| (entries[last].1.epoch, &entries[last].1.reason) == (epoch, &reason)) {
            Some(repeated) => drop(entries.remove(repeated)),
            None if kind == DecisionKind::Stay => tracing::debug!(reason, "staying"),
            None => tracing::info!(?kind, epoch = epoch.map(|epoch| epoch.0), reason, "decided"),
        }
        entries.push_back((now, Decision { seconds_ago: 0.0, kind, epoch, reason }));
        let of_kind = || entries.iter().enumerate().filter(|(_, (_, old))| old.kind == kind);
        if let Some((oldest, _)) = of_kind().nth_back(most) {
            entries.remove(oldest);
        }
    }

    /// All the decisions together with `others`, oldest first.
    pub fn list(&self, now: Time, others: impl Iterator<Item = (Time, Decision)>) -> Vec<Decision> {
        let mut entries = Vec::from_iter(self.entries.iter().cloned().chain(others));
        entries.sort_by_key(|&(when, _)| when);
        let entries = entries.into_iter();
        entries.map(|(when, old)| Decision { seconds_ago: (now - when).as_secs_f64(), ..old }).collect()
    }
}
