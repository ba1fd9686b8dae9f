//! Decides when to save the head of the view, by which a restarted node knows a control store that has gone back.
//!
//! The marks move several times a second, and each save costs two syncs. So a view is saved at once only if output
//! could change by its loss.

use std::time::Duration;

use retune_compiler::seat;
use retune_graph::Position;

use super::Memo;
use super::storage::BlockIndex;
use crate::Time;
use crate::agent::Agent;
use crate::machine::ms;
use crate::model::view::Head;

const SAVE_INTERVAL: Duration = ms(5000);

pub(super) struct MemoSchedule {
    /// Of the view that was last given to the disk.
    head: Head,
    horizon: Position,
    saved_at: Time,
    due: Option<Memo>,
}

impl MemoSchedule {
    pub fn new(head: Head) -> MemoSchedule {
        MemoSchedule { head, horizon: Position(0), saved_at: Time::ZERO, due: None }
    }

    pub fn review(&mut self, agent: &Agent, block_index: &BlockIndex) {
        // Each node has its own phase, so that those which share a disk do not all sync together.
        let phase = SAVE_INTERVAL.mul_f64(agent.me.map_or(0, seat) as f64 / u64::MAX as f64);
        let round = |time: Time| (time + phase).as_millis() / SAVE_INTERVAL.as_millis();
        if agent.head != self.head
            && (round(agent.now) > round(self.saved_at) || self.is_urgent(agent, block_index))
        {
            let (head, horizon) = (agent.head, agent.view().marks.horizon);
            *self = MemoSchedule { head, horizon, saved_at: agent.now, due: Some(Memo { head }) };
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

    pub fn take_due(&mut self) -> Option<Memo> {
        self.due.take()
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
            schedule.take_due() == Some(Memo { head: agent.head })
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
