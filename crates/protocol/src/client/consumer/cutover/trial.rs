//! A new plan is on trial with each reader, until it has answered on time for a while with no help from the old one.
//!
//! Till then the old plan stays in force, and makes whatever is late (see [`super::fallback`]). The controller calls
//! the switch off if that happens too often.

use std::time::Duration;

use retune_graph::StreamId;

use crate::machine::ms;
use crate::model::resolved_view::ResolvedRun;
use crate::model::view::View;
use crate::settings::{MAX_HELPS, TRIAL_TIMEOUT};
use crate::wire::report::TrialReport;
use crate::{Epoch, Time};

/// A plan passes once it has made all outputs for this long, and in enough deliveries for every node to have had a turn.
const MIN_STREAK: Duration = ms(750);
/// In a large cluster, so many turns stand for all.
const MAX_TURNS: usize = 16;
/// In a stream that is slow or at rest, this long will do however few the deliveries.
const AMPLE_STREAK: Duration = ms(8000);
/// A trial lasts until the start of a guest that is no more than this many windows ahead.
const GUEST_WINDOWS: u64 = 4;

/// What an answer of the plan in charge shows about it.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::client::consumer) enum Evidence {
    /// The old plan cannot stand in for it, so there is nothing to try.
    Final,
    /// Nothing, as its guest has yet to begin.
    Premature,
    /// That one of so many nodes is on time.
    OneOf(usize),
}

#[derive(Default)]
pub(super) struct Trial {
    /// The epoch of the newest plan that has passed, or zero before the first delivery.
    passed: Epoch,
    /// The epoch of the plan that was late, when the old one was last asked.
    late: Epoch,
    candidate: Option<Candidate>,
}

/// The plan that is on trial.
#[derive(Default)]
struct Candidate {
    epoch: Epoch,
    /// How often the old plan has made what this one was late with.
    helps: u32,
    has_answered: bool,
    /// The helps since it first answered. They show that it is uneven, so each asks for another turn of all nodes.
    relapses: usize,
    /// Since when it has needed no help, and for how many deliveries.
    streak: Option<(Time, usize)>,
    /// The first tick since it began.
    since: Option<Time>,
    /// No streak counts once it has failed, since in the end one would come by luck. The switch is then called off,
    /// or the old plan is kept for us.
    has_failed: bool,
}

/// Whether the switch from the plan of this epoch was made by choice: not for a guest, a drain or a lost node.
/// Otherwise the old plan must soon go, and a new one is better passed late than never.
pub(super) fn is_by_choice(view: &View, epoch: Epoch) -> bool {
    view.plans.log.iter().find(|entry| entry.epoch == epoch).is_some_and(|old| {
        old.revision == view.amendments.revision()
            && view.roster.iter().all(|(node, member)| view.roster.serves(node) || member.changed < old.since)
    })
}

impl Trial {
    pub fn passed(&self) -> Epoch {
        self.passed
    }

    pub fn has_answered(&self) -> bool {
        self.candidate.as_ref().is_some_and(|it| it.has_answered)
    }

    pub fn has_needed_help(&self) -> bool {
        self.candidate.as_ref().is_some_and(|it| it.helps > 0)
    }

    pub fn report(&self) -> Option<TrialReport> {
        self.candidate.as_ref().map(|it| TrialReport { epoch: it.epoch, helps: it.helps })
    }

    /// What it would show if the plan in charge made token `next` of `stream`.
    pub fn evidence(&self, view: &View, run: &ResolvedRun, stream: StreamId, next: u64) -> Evidence {
        // An old plan's state stops where the new one takes over, and a replay would be later than any answer.
        let old = run.plans.get(&self.passed);
        if old.is_none_or(|old| old.piece_of(stream).is_none_or(|piece| old.follows_state(piece))) {
            return Evidence::Final;
        }
        let to_guest = run.graph.last_arrival().0.saturating_sub(run.graph.position_of(stream, next).0);
        match (1..=view.marks.window.saturating_mul(GUEST_WINDOWS)).contains(&to_guest) {
            true => Evidence::Premature,
            false => Evidence::OneOf(view.plans.basis.len().min(MAX_TURNS)),
        }
    }

    /// The plan in charge, which has this epoch, has made the next tokens.
    pub fn answered(&mut self, now: Time, epoch: Epoch, evidence: Evidence) {
        let Some(candidate) = self.candidate(epoch) else { return };
        candidate.has_answered = true;
        let has_passed = match evidence {
            Evidence::Final => true,
            Evidence::Premature => false,
            Evidence::OneOf(_) if candidate.has_failed => false,
            Evidence::OneOf(nodes) => {
                let (since, count) = candidate.streak.get_or_insert((now, 0));
                *count += 1;
                now >= *since + MIN_STREAK && *count >= nodes * (1 + candidate.relapses)
            }
        };
        if has_passed {
            (self.passed, self.candidate) = (epoch, None);
        }
    }

    /// The plan of this epoch is late, and the old one has been asked.
    pub fn is_late(&mut self, epoch: Epoch) {
        self.late = epoch;
    }

    /// The old plan has made what it was asked for, before the late one did.
    pub fn helped(&mut self) {
        if let Some(candidate) = self.candidate(self.late) {
            (candidate.helps, candidate.streak) = (candidate.helps + 1, None);
            candidate.relapses += usize::from(candidate.has_answered);
        }
    }

    pub fn tick(&mut self, now: Time, is_by_choice: impl FnOnce() -> bool) {
        let Some(it) = &mut self.candidate else { return };
        let is_over = now > *it.since.get_or_insert(now) + TRIAL_TIMEOUT;
        it.has_failed = it.helps > if is_over { 0 } else { MAX_HELPS } && is_by_choice();
        let is_ample = |it: &mut Candidate| {
            it.streak.is_some_and(|(since, _)| now >= since + AMPLE_STREAK) && !it.has_failed
        };
        if let Some(candidate) = self.candidate.take_if(is_ample) {
            self.passed = candidate.epoch;
        }
    }

    /// Puts the plan of this epoch on trial, unless it or a newer one is on trial already or has passed.
    fn candidate(&mut self, epoch: Epoch) -> Option<&mut Candidate> {
        if epoch > self.candidate.as_ref().map_or(self.passed, |it| it.epoch) {
            self.candidate = Some(Candidate { epoch, ..Candidate::default() });
        }
        self.candidate.as_mut().filter(|it| it.epoch == epoch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The plan of epoch 1 has passed, and that of epoch 2 is in charge.
    fn begun() -> Trial {
        let mut trial = Trial::default();
        trial.answered(Time::ZERO, Epoch(1), Evidence::Final);
        trial
    }

    /// How many answers the second plan needs, if one comes every `spacing` milliseconds.
    fn answers_to_pass(trial: &mut Trial, spacing: u64, evidence: Evidence) -> Option<u64> {
        (1..1000).find(|count| {
            trial.answered(ms(count * spacing), Epoch(2), evidence);
            trial.tick(ms(count * spacing), || true);
            trial.passed() == Epoch(2)
        })
    }

    #[test]
    fn a_plan_needs_both_time_and_a_turn_for_each_node() {
        let needed = |spacing, evidence| answers_to_pass(&mut begun(), spacing, evidence);
        assert_eq!([10, 1000, 4000].map(|it| needed(it, Evidence::OneOf(4))), [76, 4, 3].map(Some));
        assert_eq!([Evidence::Final, Evidence::Premature].map(|it| needed(100, it)), [Some(1), None]);
    }

    #[test]
    fn help_after_a_first_answer_asks_for_another_turn() {
        let mut trial = begun();
        trial.is_late(Epoch(2));
        trial.helped();
        trial.answered(Time::ZERO, Epoch(2), Evidence::OneOf(4));
        trial.helped();
        assert_eq!(trial.report().map(|it| (it.epoch, it.helps)), Some((Epoch(2), 2)));
        assert_eq!(answers_to_pass(&mut trial, 500, Evidence::OneOf(4)), Some(8));
        assert!(trial.report().is_none());
    }

    #[test]
    fn a_plan_that_has_failed_passes_only_if_the_old_one_cannot_stay() {
        let mut trial = begun();
        trial.is_late(Epoch(2));
        (0..=MAX_HELPS).for_each(|_| trial.helped());
        assert_eq!(answers_to_pass(&mut trial, 500, Evidence::OneOf(4)), None);
        trial.tick(ms(500_000), || false);
        assert_eq!(trial.passed(), Epoch(2));
    }
}
