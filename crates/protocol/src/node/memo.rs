//! Decides when to save the head of the view, by which a restarted node knows a control store that has gone back.
//!
//! The marks move several times a second, and each save costs two syncs. So a view is saved at once only if output
//! could change by its loss.
//!
//! Input that the floor has passed stays on the disk until a memo says so. Otherwise a restarted node could follow a
//! store with an older floor, and tell a source that nothing was ever written there. Nobody else counts that input, so
//! the memo is saved early once its room may be needed.

use std::collections::VecDeque;
use std::time::Duration;

use retune_compiler::seat;
use retune_graph::Position;

use super::storage::{BlockIndex, Storage};
use super::{Context, Effect, Memo};
use crate::agent::Agent;
use crate::machine::ms;
use crate::model::block::{Key, Label};
use crate::model::view::Head;
use crate::{Footprint, Time};

const SAVE_INTERVAL: Duration = ms(5000);
/// The most input that waits for a memo. A save costs little beside writing this much.
const MAX_KEPT_BYTES: u64 = 1 << 30;

#[derive(Default)]
pub(super) struct MemoSchedule {
    /// Of the view that was last given to the disk.
    head: Head,
    horizon: Position,
    first_frame: u64,
    saved_at: Time,
    /// Input to free after the next save, with the disk that it takes and the disk that it may take.
    kept: Vec<Label>,
    kept_bytes: u64,
    room_bytes: u64,
    out: VecDeque<Effect>,
}

impl MemoSchedule {
    pub fn new(head: Head) -> MemoSchedule {
        MemoSchedule { head, ..MemoSchedule::default() }
    }

    /// Kept input may only use what others leave of the first half of a sound disk.
    pub fn measure_room(&mut self, cx: &Context, storage: &Storage, spilled_bytes: u64) {
        let used_bytes = storage.blocks().disk_bytes() + storage.snapshot_bytes() + spilled_bytes;
        let max_bytes = if storage.disk().trouble().is_none() { MAX_KEPT_BYTES } else { 0 };
        self.room_bytes = (cx.profile.disk_bytes / 2).saturating_sub(used_bytes).min(max_bytes);
    }

    pub fn review(&mut self, agent: &Agent, block_index: &BlockIndex) {
        // Each node has its own phase, so that those which share a disk do not all sync together.
        let phase = SAVE_INTERVAL.mul_f64(agent.me.map_or(0, seat) as f64 / u64::MAX as f64);
        let round = |time: Time| (time + phase).as_millis() / SAVE_INTERVAL.as_millis();
        if agent.head != self.head
            && (round(agent.now) > round(self.saved_at)
                || self.kept_bytes > self.room_bytes
                || self.is_urgent(agent, block_index))
        {
            self.save(agent);
        }
    }

    fn save(&mut self, agent: &Agent) {
        let marks = &agent.view().marks;
        (self.head, self.horizon, self.first_frame) = (agent.head, marks.horizon, marks.first_frame);
        (self.saved_at, self.kept_bytes) = (agent.now, 0);
        self.out.push_back(Effect::Remember(Memo { head: agent.head }));
        self.out.extend(self.kept.drain(..).map(Effect::Free));
    }

    /// Takes an effect for the disk, and returns what to do now in its place.
    pub fn pass(&mut self, agent: &Agent, footprint: Footprint, effect: Effect) -> Option<Effect> {
        let Effect::Free(label @ Label { key: Key::Input { frame, .. }, .. }) = effect else {
            return Some(effect);
        };
        let view = agent.view();
        if view.run_id() != Some(label.run) || !(self.first_frame..view.marks.first_frame).contains(&frame) {
            return Some(effect);
        }
        self.kept.push(label);
        self.kept_bytes += footprint.on_disk(label.len);
        if self.kept_bytes > self.room_bytes {
            self.save(agent);
        }
        self.poll()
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

    pub fn poll(&mut self) -> Option<Effect> {
        self.out.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{build, view};
    use crate::model::resolved_view::ResolvedView;
    use crate::model::view::View;
    use crate::{Incarnation, ViewVersion};

    #[test]
    fn a_view_is_saved_at_once_if_output_may_depend_on_it_and_otherwise_in_a_while() {
        let (mut agent, mut schedule) = (Agent::new(build, 1), MemoSchedule::new(Head::default()));
        agent.resolved = ResolvedView::new(view(), build);
        let mut is_saved = |millis, change: &dyn Fn(&mut View, ViewVersion)| {
            (agent.now, agent.head.version) = (ms(millis), agent.head.version.next());
            change(&mut agent.resolved.view, agent.head.version);
            schedule.review(&agent, &BlockIndex::default());
            matches!(schedule.poll(), Some(Effect::Remember(memo)) if memo.head == agent.head)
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

    #[test]
    fn input_below_the_floor_is_freed_only_after_a_memo_and_early_if_room_is_short() {
        for (millis, room_bytes) in [(5000, MAX_KEPT_BYTES), (0, 0)] {
            let (mut agent, mut schedule) = (Agent::new(build, 1), MemoSchedule::new(Head::default()));
            agent.resolved = ResolvedView::new(view(), build);
            agent.head.version = ViewVersion(100);
            (schedule.head, schedule.room_bytes) = (agent.head, MAX_KEPT_BYTES);
            schedule.horizon = agent.view().marks.horizon;
            agent.head.version = agent.head.version.next();
            agent.resolved.view.marks.edit(agent.head.version).first_frame = 1;
            let (run, key) = (agent.view().run_id().unwrap(), Key::Input { frame: 0, source: 0 });
            let label = Label::new(run, key, Incarnation(1), &bytes::Bytes::from("input"));
            assert!(schedule.pass(&agent, Footprint::default(), Effect::Free(label)).is_none());
            schedule.review(&agent, &BlockIndex::default());
            assert!(schedule.poll().is_none());

            (agent.now, schedule.room_bytes) = (ms(millis), room_bytes);
            schedule.review(&agent, &BlockIndex::default());
            assert!(matches!(schedule.poll(), Some(Effect::Remember(memo)) if memo.head == agent.head));
            assert!(matches!(schedule.poll(), Some(Effect::Free(freed)) if freed == label));
        }
    }
}
