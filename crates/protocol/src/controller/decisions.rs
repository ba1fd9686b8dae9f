//! The record behind `retune why`. Each kind of decision is kept apart, so that the frequent never crowd out
//! the rare.

use std::collections::VecDeque;

use super::Controller;
use crate::Time;
use crate::status::{Decision, DecisionKind};

#[derive(Default)]
pub(super) struct Decisions {
    entries: VecDeque<(Time, Decision)>,
    /// How many times the tuner has changed the shares under this leader.
    pub sharings: u64,
}

impl Controller {
    pub(super) fn decide(&mut self, epoch: Option<u64>, reason: String) {
        self.note(if epoch.is_some() { DecisionKind::Switch } else { DecisionKind::Note }, epoch, reason);
    }

    pub(super) fn note(&mut self, kind: DecisionKind, epoch: Option<u64>, reason: String) {
        let Decisions { entries, sharings } = &mut self.decisions;
        let most = match kind {
            DecisionKind::Switch | DecisionKind::Note => 50,
            DecisionKind::Shares => 20,
            DecisionKind::Stay => 1,
        };
        let last = entries.iter().rposition(|(_, old)| old.kind == kind);
        match last.filter(|&last| (entries[last].1.epoch, &entries[last].1.reason) == (epoch, &reason)) {
            Some(repeated) => drop(entries.remove(repeated)),
            None if kind == DecisionKind::Stay => tracing::debug!(reason, "staying"),
            None => tracing::info!(?kind, epoch, reason, "decided"),
        }
        *sharings += u64::from(kind == DecisionKind::Shares);
        entries.push_back((self.now, Decision { seconds_ago: 0.0, kind, epoch, reason }));
        let of_kind = || entries.iter().enumerate().filter(|(_, (_, old))| old.kind == kind);
        if let Some((oldest, _)) = of_kind().nth_back(most) {
            entries.remove(oldest);
        }
    }

    pub(super) fn why(&self) -> Vec<Decision> {
        let entries = self.decisions.entries.iter().cloned();
        entries.map(|(when, old)| Decision { seconds_ago: (self.now - when).as_secs_f64(), ..old }).collect()
    }
}
