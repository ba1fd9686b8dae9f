//! Decides when an old plan may leave the view.
//!
//! A plan goes once every reader is done with it. Without state, a reader that trails can simply be served by a
//! newer plan. With state it would first have to wait for a replay from the snapshot, so the plan stays for as long
//! as that reader advances. Plans need not go in order: those between a trailing reader's and the newest go first.
//! Nor is a reader moved while it closes in on the cut, however long that takes: it would lose all that it has asked for.
//! Nor does a timer take its guard from a reader that advances.
//! If no reader passes the cut, as all are blocked or away, it goes once nothing has advanced through it for a while.

use std::collections::BTreeMap;
use std::time::Duration;

use retune_graph::Position;

use crate::machine::ms;
use crate::settings::RETIRE_TIMEOUT;
use crate::{Epoch, Time};

/// Within this time, a reader that comes back finds the state where it left it. Later it may wait for a replay.
const ABANDONED_TIMEOUT: Duration = ms(20_000);
/// A plan without state goes after this long even if no consumer has passed the cut or closes in on it: the one that set
/// the cut may have left, or lied.
pub(super) const OVERLAP_TIMEOUT: Duration = ms(7000);

/// How an old plan is being used.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::controller) struct Usage {
    /// Whether a newer plan is answering.
    pub is_superseded: bool,
    /// Whether it has no state to lose, and the switch is [`OVERLAP_TIMEOUT`] old.
    pub is_overdue: bool,
    /// A number that changes whenever a reader that depends on the plan advances. `None` if no reader does.
    pub progress: Option<u64>,
    /// The same for those of them that are near the cut, or beyond it and still guarded.
    pub approach: Option<u64>,
    /// Whether one of those is guarded or is waiting for output. Outputs may be seconds apart.
    pub is_awaited: bool,
    /// How far its quickest state has got. `None` until input has come for the next plan.
    pub state_reached: Option<Position>,
    /// Whether it has state that no snapshot has yet.
    pub has_unsaved_state: bool,
    /// Whether stand-ins do some of its work. A replay is then better than going on with it.
    pub has_lost_nodes: bool,
    /// Whether a newer plan cannot start until it has gone.
    pub is_in_the_way: bool,
    /// Whether it has a guest that the plan before it lacks.
    pub has_new_guest: bool,
}

#[derive(Default)]
pub(in crate::controller) struct Retirement {
    /// By epoch.
    plans: BTreeMap<Epoch, Countdown>,
}

#[derive(Default)]
struct Countdown {
    deadline: Option<Time>,
    progress: Option<u64>,
    approach: Option<u64>,
    /// When that last changed.
    approached: Time,
    state_reached: Option<Position>,
    /// When a reader or the state last advanced.
    advanced: Time,
}

impl Retirement {
    /// Takes the epoch and usage of every plan but the newest, oldest first. Returns one that may go now.
    pub fn next(&mut self, now: Time, old: &[(Epoch, Usage)]) -> Option<Epoch> {
        self.plans.retain(|epoch, _| old.iter().any(|(kept, _)| kept == epoch));
        let mut due = None;
        for (index, &(epoch, usage)) in old.iter().enumerate() {
            let has_timed_out = self.plans.entry(epoch).or_default().has_timed_out(now, usage);
            let is_unused = usage.progress.is_none();
            let is_due = match index {
                0 => has_timed_out || (is_unused && (!usage.has_unsaved_state || usage.is_in_the_way)),
                // The plan before it takes over its positions, so that one must be fit to.
                _ => {
                    is_unused
                        && (usage.is_superseded || usage.is_overdue)
                        && !old[index - 1].1.has_lost_nodes
                        && !usage.has_new_guest
                }
            };
            due = due.or(is_due.then_some(epoch));
        }
        due
    }
}

impl Countdown {
    fn has_timed_out(&mut self, now: Time, usage: Usage) -> bool {
        let has_advanced = usage.progress.is_some() && usage.progress != self.progress;
        if has_advanced && usage.has_unsaved_state && !usage.has_lost_nodes {
            self.deadline = None;
        }
        if usage.approach.is_some() && usage.approach != self.approach && !usage.has_lost_nodes {
            (self.deadline, self.approached) = (None, now);
        }
        if usage.is_awaited && !usage.has_lost_nodes && now < self.approached + ABANDONED_TIMEOUT {
            self.deadline = None;
        }
        if has_advanced || usage.state_reached != self.state_reached {
            self.advanced = now;
        }
        (self.progress, self.approach) = (usage.progress, usage.approach);
        self.state_reached = usage.state_reached;
        let is_abandoned = usage.state_reached.is_some() && now > self.advanced + ABANDONED_TIMEOUT;
        let is_overdue = usage.is_overdue && now > self.approached + OVERLAP_TIMEOUT;
        self.deadline = self.deadline.or((usage.is_superseded || is_overdue).then_some(now + RETIRE_TIMEOUT));
        is_abandoned || self.deadline.is_some_and(|deadline| now > deadline)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::machine::ms;

    const LEFT: Usage = Usage {
        is_superseded: true,
        is_overdue: false,
        progress: None,
        approach: None,
        is_awaited: false,
        state_reached: None,
        has_unsaved_state: false,
        has_lost_nodes: false,
        is_in_the_way: false,
        has_new_guest: false,
    };

    /// The first second at which a plan goes, and which.
    fn first_retirement(old: impl Fn(u64) -> Vec<(Epoch, Usage)>) -> Option<(u64, u64)> {
        let mut retirement = Retirement::default();
        (0..60).find_map(|second| Some((second, retirement.next(ms(1000 * second), &old(second))?.0)))
    }

    fn trailed(progress: u64) -> Usage {
        Usage { progress: Some(progress), has_unsaved_state: true, ..LEFT }
    }

    #[test]
    fn a_plan_stays_until_a_newer_one_answers() {
        let serving = Usage { is_superseded: false, progress: Some(0), ..LEFT };
        assert_eq!(
            first_retirement(|second| vec![(Epoch(1), if second < 9 { serving } else { LEFT })]),
            Some((9, 1))
        );
    }

    #[test]
    fn only_state_is_worth_keeping_for_a_reader_that_trails_and_only_while_it_advances() {
        let stateless = |second| Usage { has_unsaved_state: false, ..trailed(second) };
        assert_eq!(first_retirement(|second| vec![(Epoch(1), stateless(second))]), Some((3, 1)));
        assert_eq!(first_retirement(|second| vec![(Epoch(1), trailed(second))]), None);
        assert_eq!(first_retirement(|second| vec![(Epoch(1), trailed(second.min(20)))]), Some((23, 1)));
        let damaged = |second| Usage { has_lost_nodes: true, ..trailed(second) };
        assert_eq!(first_retirement(|second| vec![(Epoch(1), damaged(second))]), Some((3, 1)));
    }

    #[test]
    fn a_plan_without_state_stays_while_a_reader_closes_in_on_the_cut() {
        let retirement = |is_superseded, has_lost_nodes, approach: fn(u64) -> Option<u64>| {
            first_retirement(|second| {
                let (is_overdue, progress, approach) = (second > 7, Some(second), approach(second));
                vec![(
                    Epoch(1),
                    Usage { is_superseded, is_overdue, progress, approach, has_lost_nodes, ..LEFT },
                )]
            })
        };
        // Behind a backlog, seconds may pass between outputs.
        assert_eq!(retirement(false, false, |second| Some(second / 5)), None);
        assert_eq!(retirement(true, false, Some), None);
        assert_eq!(retirement(false, false, |second| Some(second.min(20))), Some((31, 1)));
        assert_eq!(retirement(false, false, |_| None), Some((11, 1)));
        assert_eq!(retirement(false, true, Some), Some((11, 1)));
    }

    #[test]
    fn a_plan_stays_through_the_gaps_of_a_reader_that_waits_for_it_although_another_has_left_it() {
        let retirement = |is_awaited, approach: fn(u64) -> u64| {
            first_retirement(|second| {
                let (progress, approach) = (Some(approach(second)), Some(approach(second)));
                vec![(Epoch(1), Usage { progress, approach, is_awaited, ..LEFT })]
            })
        };
        assert_eq!(retirement(true, |second| second / 14), None);
        assert_eq!(retirement(false, |second| second / 14), Some((3, 1)));
        assert_eq!(retirement(true, |_| 0), Some((22, 1)));
    }

    #[test]
    fn a_plan_that_no_reader_leaves_goes_once_nothing_advances_through_it() {
        let left = |progress, state: Option<u64>| {
            let state_reached = state.map(Position);
            vec![(Epoch(1), Usage { is_superseded: false, progress, state_reached, ..trailed(0) })]
        };
        assert_eq!(first_retirement(|_| left(None, Some(0))), Some((21, 1)));
        assert_eq!(first_retirement(|second| left(Some(second.min(9)), Some(0))), Some((30, 1)));
        assert_eq!(first_retirement(|second| left(Some(0), Some(second))), None);
        assert_eq!(first_retirement(|_| left(Some(0), None)), None);
    }

    #[test]
    fn a_plan_between_a_trailing_reader_and_the_punctual_ones_goes_first() {
        let middle =
            |second| if second < 5 { trailed(second) } else { Usage { progress: None, ..trailed(0) } };
        assert_eq!(
            first_retirement(|second| vec![(Epoch(1), trailed(second)), (Epoch(2), middle(second))]),
            Some((5, 2))
        );
    }
}
