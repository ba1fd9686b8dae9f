//! Bounds how many plans are tried. The model ranks the structures, and the best few are proposed in turn.

use std::time::Duration;

use retune_compiler::{Choices, Compiled, Machines};

use super::lessons::structure;
use crate::model::are_alike;

/// No more than so many structures are tried in one round.
const LENGTH: usize = 3;
/// A round lasts this long from its first failure, and each further one four times as long.
const FIRST_ROUND: Duration = Duration::from_secs(60);

/// The structures that have failed on the nodes as they are now. A plan that only had other sizes than the last is listed itself.
#[derive(Clone, Default)]
pub(super) struct Shortlist {
    failed: Vec<Choices>,
    machines: Option<Machines>,
    /// Whether nothing more is tried in this round.
    is_closed: bool,
    round: Duration,
    until: Duration,
}

impl Shortlist {
    /// Ends the round when its time is up, and forgets all rounds if the nodes have changed.
    pub fn follow(&mut self, now: Duration, machines: Machines) {
        if self.round.is_zero() || self.machines.as_ref().is_none_or(|old| !are_alike(old, &machines)) {
            *self = Shortlist { machines: Some(machines), ..Shortlist::default() };
        } else if now >= self.until {
            (self.failed, self.is_closed) = Default::default();
        }
    }

    /// A proposal that is withdrawn costs the output little.
    pub fn strike(&mut self, now: Duration, failed: Choices) {
        self.begin_round(now);
        self.failed.push(failed);
        self.is_closed |= self.failed.len() >= LENGTH;
    }

    /// A plan has run and lost. That has cost the output more, so it closes the round.
    pub fn close(&mut self, now: Duration) {
        self.begin_round(now);
        self.is_closed = true;
    }

    fn begin_round(&mut self, now: Duration) {
        if self.failed.is_empty() && !self.is_closed {
            self.round = FIRST_ROUND.max(self.round.saturating_mul(4));
            self.until = now.saturating_add(self.round);
        }
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    pub fn has_failed(&self, plan: &Compiled) -> bool {
        !self.failed.is_empty()
            && [structure(plan), Choices::of(plan)].iter().any(|it| self.failed.contains(it))
    }
}
