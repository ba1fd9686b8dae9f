//! Keeps state that nobody reads up with the readers.
//!
//! Work happens only on request, so such a chain would rest until a snapshot or a switch needed its carry. It would then
//! have to catch up all at once, from values that other chains made long ago, and would have to make again. So each node
//! asks itself for the carry of its own chains, as far as every reader has got, and discards the answers.
//! It does not wait for a reader that trails and is served from the disk, since nothing is made again for that one.

use retune_compiler::TaskId;
use retune_graph::Position;

use super::results::Results;
use super::work::{Chain, Tag, task_of};
use crate::agent::Agent;
use crate::agent::pull::Puller;
use crate::model::route::Origin;
use crate::{Epoch, Job, Urgency};

#[derive(Default)]
pub(super) struct UnreadState {
    /// The plan under which carry is being asked for, and the earliest position at which it is.
    asked: Option<(Epoch, Position)>,
}

impl UnreadState {
    /// Call with each new view. The chains are to get as far as `passed`.
    pub fn follow(
        &mut self,
        agent: &mut Agent,
        puller: &mut Puller<Tag>,
        results: &Results,
        passed: Position,
    ) {
        let view = agent.view().clone();
        // Requests stand until they are answered, because withdrawing them would also withdraw the tasks before them.
        let stands = |(epoch, position)| {
            position > view.marks.floor && view.plans.log.iter().any(|entry| entry.epoch == epoch)
        };
        if self.asked.is_some_and(stands) && puller.is_waiting(Tag::Unread) {
            return;
        }
        self.asked = None;
        puller.cancel(agent, Tag::Unread);
        let entry = view.plans.log.iter().rfind(|entry| entry.cut < passed);
        let (Some(run), Some(entry), Some(me)) = (&agent.resolved.run, entry, agent.me) else { return };
        let Some(plan) = run.plans.get(&entry.epoch).cloned() else { return };
        let epoch = entry.epoch;
        for piece in (0..plan.plan.pieces.len()).filter(|&piece| plan.is_sequential(piece)) {
            let span = plan.plan.pieces[piece].span;
            let position = Position(passed.0 / span * span);
            if position <= agent.resolved.base(epoch) || view.is_spared(me, epoch) {
                continue;
            }
            let unit = position.0 / span - 1;
            for task in (0..plan.shard_count(piece, unit)).map(|shard| TaskId { piece, unit, shard }) {
                let job = Job { epoch, task };
                let is_ours = plan.nodes(task).is_some_and(|nodes| nodes.first() == Some(&me));
                if !is_ours || results.foremost_unit(Chain::of(job)) >= Some(unit) {
                    continue;
                }
                let origin = Origin::Carry { position, epoch: Some(epoch), urgency: Urgency::Replay };
                for name in task_of(agent, job).iter().flat_map(|(_, task)| &task.carry_out) {
                    puller.prompt(agent, Tag::Unread, origin, name);
                }
                self.asked = Some((epoch, self.asked.map_or(position, |(_, other)| position.min(other))));
            }
        }
    }
}
