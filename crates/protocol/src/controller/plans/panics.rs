//! A plan that causes a panic, while it is made or while a node prepares for it, is refused. The old plan runs on, and
//! nothing of the new one stays in the view for a restart to meet.
//!
//! A plan that stops the world is prepared only after its commit. Another takes its place in the same way.

use std::time::Duration;

use retune_graph::Fault;

use super::Switcher;
use crate::controller::background_jobs::{BackgroundJobs, Finished, Purpose};
use crate::controller::observed::Observed;
use crate::machine::ms;
use crate::model::view::PlanEntry;
use crate::{Epoch, Time};

/// A plan that nobody asked for is not made again for this long, since it is likely to fail in the same way.
const RETRY_TIMEOUT: Duration = ms(5000);

impl Switcher {
    /// Call when a plan has caused a panic.
    pub fn back_off(&mut self, now: Time) {
        self.next_replan = now + RETRY_TIMEOUT;
    }

    /// Call before a plan that stops the world is committed.
    pub fn note_plan_before_stop(&mut self, seen: Observed) {
        let present = seen.view().plans.log.last().filter(|it| failure_to_build(seen, it.epoch).is_none());
        self.plan_before_stop = present.map(|entry| entry.plan.clone());
    }

    /// Starts to make the plan that takes the place of `last`, which could not be built.
    pub fn plan_replacement(&self, seen: Observed, last: &PlanEntry, why: String, jobs: &mut BackgroundJobs) {
        let mut nodes = self.usable(seen, last);
        nodes.retain(|node| seen.view().plans.basis.contains(node));
        if !nodes.is_empty() {
            let (planner, before) = (self.planner(seen, nodes), self.plan_before_stop.clone());
            jobs.start(Purpose::Membership, &seen.log.draft.view, move || {
                Finished::Replanned(planner.replacement(before, why))
            });
        }
    }
}

/// In words, and as the fault that a node has reported.
pub fn failure_to_build(seen: Observed, epoch: Epoch) -> Option<(String, Fault)> {
    let roster = &seen.view().roster;
    roster.alive().find_map(|node| {
        let (_, fault) = seen.report(node)?.unbuildable.as_ref().filter(|it| it.0 == epoch)?;
        let why = format!("{} could not prepare `{}`, as {}", roster.name(node), fault.stage, fault.what);
        Some((why, fault.clone()))
    })
}
