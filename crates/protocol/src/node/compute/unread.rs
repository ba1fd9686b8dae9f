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
use crate::model::view::PlanEntry;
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
        for OwnChain { job, position, reached } in own_chains(agent, results, passed) {
            if reached < position {
                let origin = Origin::Carry { position, epoch: Some(job.epoch), urgency: Urgency::Replay };
                for name in task_of(agent, job).iter().flat_map(|(_, task)| &task.carry_out) {
                    puller.prompt(agent, Tag::Unread, origin, name);
                }
                self.asked = Some((job.epoch, self.asked.map_or(position, |(_, other)| position.min(other))));
            }
        }
    }
}

/// How far the hindmost of this node's chains has got, if it is behind the readers.
/// What feeds it must stay pinned from there on.
pub(super) fn hindmost_state(agent: &Agent, results: &Results) -> Option<Position> {
    let passed = agent.view().marks.passed;
    own_chains(agent, results, passed)
        .into_iter()
        .filter(|chain| chain.reached < chain.position)
        .map(|chain| chain.reached)
        .min()
}

struct OwnChain {
    /// Its last task before the readers, and where that ends.
    job: Job,
    position: Position,
    reached: Position,
}

/// This node's chains under the plan that has served up to `passed`.
fn own_chains(agent: &Agent, results: &Results, passed: Position) -> Vec<OwnChain> {
    let log = &agent.view().plans.log;
    let entry = log.iter().rfind(|entry| entry.cut < passed).or(log.first());
    let (Some(run), Some(&PlanEntry { epoch, .. }), Some(me)) = (&agent.resolved.run, entry, agent.me) else {
        return Vec::new();
    };
    let Some(plan) = run.plans.get(&epoch).filter(|_| !agent.view().is_spared(me, epoch)) else {
        return Vec::new();
    };
    let mut chains = Vec::new();
    for piece in (0..plan.plan.pieces.len()).filter(|&piece| plan.is_sequential(piece)) {
        let span = plan.plan.pieces[piece].span;
        let (position, unit) = (Position(passed.0 / span * span), (passed.0 / span).saturating_sub(1));
        let tasks = (0..plan.shard_count(piece, unit)).map(|shard| TaskId { piece, unit, shard });
        for task in tasks.filter(|&task| plan.nodes(task).is_some_and(|nodes| nodes.first() == Some(&me))) {
            let job = Job { epoch, task };
            let done = results.foremost_unit(Chain::of(job)).map_or(0, |unit| (unit + 1) * span);
            chains.push(OwnChain { job, position, reached: agent.resolved.base(epoch).max(Position(done)) });
        }
    }
    chains
}
