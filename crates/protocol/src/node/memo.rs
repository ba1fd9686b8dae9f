//! Decides when to save the head of the view, by which a restarted node knows a control store that has gone back.
//!
//! Every write and free takes the newest head to the disk with it. So a node that has freed input never follows a store
//! with an older floor, whose sources would write that input again.
//!
//! A disk that is at rest needs a sync for the head alone. The marks move several times a second, so it gets one at
//! once only if output could change by the view's loss.

use std::time::Duration;

use retune_compiler::seat;
use retune_graph::Position;

use super::storage::BlockIndex;
use super::{Effect, Memo};
use crate::Time;
use crate::agent::Agent;
use crate::machine::ms;
use crate::model::view::Head;

const SAVE_INTERVAL: Duration = ms(5000);

pub(super) struct MemoSchedule {
    /// The last that the disk was given.
    given: Head,
    /// Of the view for which a sync was last asked.
    head: Head,
    horizon: Position,
    saved_at: Time,
    is_sync_due: bool,
}

impl MemoSchedule {
    pub fn new(head: Head) -> MemoSchedule {
        MemoSchedule { given: head, head, horizon: Position(0), saved_at: Time::ZERO, is_sync_due: false }
    }

    pub fn review(&mut self, agent: &Agent, block_index: &BlockIndex) {
        // Each node has its own phase, so that those which share a disk do not all sync together.
        let phase = SAVE_INTERVAL.mul_f64(agent.me.map_or(0, seat) as f64 / u64::MAX as f64);
        let round = |time: Time| (time + phase).as_millis() / SAVE_INTERVAL.as_millis();
        if agent.head != self.head
            && (round(agent.now) > round(self.saved_at) || self.is_urgent(agent, block_index))
        {
            let (head, horizon) = (agent.head, agent.view().marks.horizon);
            *self = MemoSchedule { head, horizon, saved_at: agent.now, is_sync_due: true, ..*self };
        }
    }

    fn is_urgent(&self, agent: &Agent, block_index: &BlockIndex) -> bool {
        let view = agent.view();
        if agent.head.term != self.head.term || view.run.changed > self.head.version {
            return true;
        }
        let Some(run) = &agent.resolved.run else { return false };
        // Output may now pass the saved horizon, and a store that went back to that would let its tables be changed.
        let input_end = || view.marks.ingested.0.max((block_index.newest_frame() + 1) * run.graph.frame);
        // No plan changes any output. If a switch had all nodes sync at once, it would hold up every receipt.
        view.routing_without_plans() > self.head.version
            || (view.marks.horizon > self.horizon && input_end() >= self.horizon.0)
    }

    /// Call it before every other effect on the disk.
    pub fn poll(&mut self, head: Head) -> Option<Effect> {
        if std::mem::replace(&mut self.given, head) != head {
            return Some(Effect::Remember(Memo { head }));
        }
        std::mem::take(&mut self.is_sync_due).then_some(Effect::SyncMemo)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ViewVersion;
    use crate::fixture::{build, view};
    use crate::model::resolved_view::ResolvedView;
    use crate::model::view::View;

    #[test]
    fn a_view_is_saved_at_once_if_output_may_depend_on_it_and_otherwise_in_a_while() {
        let (mut agent, mut schedule) = (Agent::new(build, 1), MemoSchedule::new(Head::default()));
        agent.resolved = ResolvedView::new(view(), build);
        let mut is_saved = |millis, change: &dyn Fn(&mut View, ViewVersion)| {
            (agent.now, agent.head.version) = (ms(millis), agent.head.version.next());
            change(&mut agent.resolved.view, agent.head.version);
            schedule.review(&agent, &BlockIndex::default());
            assert!(
                matches!(schedule.poll(agent.head), Some(Effect::Remember(memo)) if memo.head == agent.head)
            );
            matches!(schedule.poll(agent.head), Some(Effect::SyncMemo))
        };
        let marks = |ingested, horizon| {
            move |view: &mut View, version| {
                let marks = view.marks.edit(version);
                (marks.ingested, marks.horizon) = (Position(ingested), Position(horizon));
            }
        };
        assert!(is_saved(0, &marks(0, 100)));
        assert!(!is_saved(0, &marks(50, 150)));
        assert!(is_saved(0, &marks(101, 150)));
        assert!(is_saved(0, &|view, version| _ = view.tables.edit(version)));
        assert!(!is_saved(0, &|view, version| _ = view.plans.edit(version)));
        assert!(!is_saved(4999, &marks(200, 150)));
        assert!(is_saved(5000, &marks(200, 150)));
    }
}
