//! A switch that an operator has asked for: when it may begin, and when it is answered.

use std::time::Duration;

use retune_compiler::NodeId;
use retune_graph::Position;

use super::Switcher;
use super::old_plans::is_served_by;
use super::planner::{Approved, Refusal};
use super::switch::{MAX_PLANS, SwitchRequest};
use crate::controller::background_jobs::{BackgroundJobs, Prepared, Purpose};
use crate::controller::observed::Observed;
use crate::controller::requests::{Outcome, Pending};
use crate::machine::ms;
use crate::wire::request::{Reply, RequestError, Switch, Target};
use crate::{Epoch, Time};

/// A switch has taken over when output passes its cut, or after this long if none does.
const TAKEOVER_TIMEOUT: Duration = ms(1000);
const FLOWING_TAKEOVER_TIMEOUT: Duration = ms(10_000);
/// A switch that would stall output waits this long for a better moment, and is then refused.
pub const STALL_TIMEOUT: Duration = ms(15_000);
/// Meanwhile it is planned again this often.
pub const REPLAN_INTERVAL: Duration = ms(200);
/// A switch to long units waits this long for the first input, whose rate shows whether they are too long.
const FIRST_INPUT_TIMEOUT: Duration = ms(2500);

impl Switcher {
    /// Whether an operator's switch can begin now.
    pub fn can_switch(&self, seen: Observed) -> bool {
        // One plan too many would push out the oldest before its work is done.
        let plans = seen.view().plans.log.len();
        let has_room = plans < MAX_PLANS || seen.now > self.switched + FLOWING_TAKEOVER_TIMEOUT;
        self.switching.is_none() && plans > 0 && has_room
    }

    /// Has the plan made that a request has asked for from `since` on, and returns it to be proposed. `None` until its
    /// background job is done, or while it waits for a moment at which it would not stall output.
    pub fn plan_switch(
        &mut self,
        seen: Observed,
        switch: Switch,
        pending: &mut Pending,
        since: Time,
        jobs: &mut BackgroundJobs,
    ) -> Result<Option<Approved>, RequestError> {
        let can_wait = seen.now < since + STALL_TIMEOUT;
        let (without, nodes) = nodes_for(seen, &switch)?;
        match pending.prepared.take() {
            Some(Prepared::Switch(Ok(approved))) => {
                self.order = Some(SwitchRequest::new(without, switch.to));
                return Ok(Some(approved));
            }
            Some(Prepared::Switch(Err(Refusal { is_temporary: true, .. }))) if can_wait => {
                pending.next_job = seen.now + REPLAN_INTERVAL;
            }
            Some(Prepared::Switch(Err(Refusal { why, .. }))) => return Err(why),
            _ if seen.now < pending.next_job || jobs.is_running(Purpose::Request) => {}
            _ => {
                let (request, planner) = ((pending.link, pending.id), self.planner(seen, nodes));
                jobs.prepare(request, &seen.log.draft.view, move || {
                    Prepared::Switch(planner.ordered_plan(&switch))
                });
            }
        }
        Ok(None)
    }

    /// The reply to a request whose plan was proposed with `epoch`, once that has taken over.
    pub fn await_takeover(&self, seen: Observed, epoch: Epoch, pending: &mut Pending) -> Outcome {
        let plans = &seen.view().plans;
        let Some(entry) = plans.log.iter().find(|entry| entry.epoch >= epoch && plans.last_ordered >= epoch)
        else {
            // If it was dropped, it is begun again, even if the controller has made a switch of its own since.
            pending.epoch.take_if(|_| self.switching.is_none());
            return Ok(None);
        };
        // A reader that keeps up has had all that there is for most of the time, so the input tells more.
        let is_due =
            seen.flow().delivery.position() < seen.view().marks.ingested || seen.flow().ingress.rate() > 0.0;
        let is_flowing = seen.flow().delivery.rate() > 0.0 && is_due;
        let patience = if is_flowing { FLOWING_TAKEOVER_TIMEOUT } else { TAKEOVER_TIMEOUT };
        let has_taken_over = seen.consumers().next().is_none()
            || seen.consumers().any(|reader| is_served_by(seen, entry, reader))
            || seen.now > self.switched + patience;
        Ok(has_taken_over.then_some(Reply::Switched { epoch: entry.epoch, cut: entry.cut }))
    }
}

/// Whether `target` has units of more than a frame, while no input has shown yet how long those take to fill.
/// A request that has waited from `since` does not wait for ever.
pub fn is_too_early_to_judge(seen: Observed, target: &Target, since: Time) -> bool {
    let (Target::Plan(plan), Some(run)) = (target, &seen.log.draft.run) else { return false };
    seen.now < since + FIRST_INPUT_TIMEOUT
        && seen.view().marks.ingested == Position(0)
        && plan.pieces.iter().any(|piece| piece.span > run.graph.frame)
}

/// The nodes that a switch leaves out, and those that it uses.
pub fn nodes_for(seen: Observed, switch: &Switch) -> Result<(Vec<NodeId>, Vec<NodeId>), RequestError> {
    let without = switch.without.iter().map(|name| seen.node_named(name)).collect::<Result<Vec<_>, _>>()?;
    let nodes: Vec<NodeId> = seen.view().roster.serving().filter(|node| !without.contains(node)).collect();
    if nodes.is_empty() { Err("that leaves no node to do the work".into()) } else { Ok((without, nodes)) }
}
