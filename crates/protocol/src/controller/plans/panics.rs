//! A plan that causes a panic, while it is made or while a node prepares for it, is refused. The old plan runs on, and
//! nothing of the new one stays in the view for a restart to meet.
//!
//! A plan that stops the world is prepared only after its commit. Another takes its place in the same way.

use std::time::Duration;

use retune_graph::Fault;

use crate::controller::Controller;
use crate::controller::background_jobs::{Finished, Prepared, Purpose};
use crate::controller::log::edit;
use crate::machine::ms;
use crate::model::view::Amendment;
use crate::wire::request::{Request, Target};

/// A plan that nobody asked for is not made again for this long, since it is likely to fail in the same way.
const RETRY_TIMEOUT: Duration = ms(5000);

impl Controller {
    /// Drops the switch that is under way if a node could not build its kernels, and tells whoever asked for it.
    pub(in crate::controller) fn refuse_unbuildable_plan(&mut self) {
        let view = self.view();
        let Some(proposed) = &view.plans.proposed else { return };
        let Some((why, fault)) = self.failure_to_build(proposed.epoch) else { return };
        let guest = match &view.amendments.proposed {
            Some(Amendment::Add(guest)) => Some(guest.id),
            _ => None,
        };
        let is_ordered = self.order.is_some() && view.amendments.proposed.is_none();
        let (is_first, last_ordered) = (view.plans.log.is_empty(), view.plans.last_ordered);
        for pending in &mut self.pending {
            let has_asked = match &pending.request {
                Request::Add(addition) => Some(addition.id) == guest,
                _ => is_ordered && pending.epoch.is_some_and(|epoch| epoch > last_ordered),
            };
            if has_asked {
                pending.prepared = Some(Prepared::Panicked(why.clone()));
            }
        }
        // With no old plan to run on, the run cannot begin, and `submit` is waiting to hear that.
        if is_first {
            edit!(self, marks).fault = Some(fault);
        }
        self.drop_switch(&why);
        self.next_replan = self.now + RETRY_TIMEOUT;
        self.hold_tuner();
    }

    /// Replaces a plan that has stopped the world, if a node could not build its kernels.
    pub(in crate::controller) fn replace_unbuildable_plan(&mut self) {
        let log = &self.view().plans.log;
        let mut held = log.iter().filter(|entry| entry.held);
        let Some((epoch, (why, _))) = held.find_map(|it| Some((it.epoch, self.failure_to_build(it.epoch)?)))
        else {
            return;
        };
        let Some(last) = log.last().filter(|last| last.epoch == epoch).cloned() else {
            // The plan after it then serves from the floor.
            edit!(self, plans).log.retain(|entry| entry.epoch != epoch);
            return self.log.draft.refresh();
        };
        for pending in self.pending.iter_mut().filter(|pending| pending.epoch == Some(epoch)) {
            pending.prepared = Some(Prepared::Panicked(why.clone()));
        }
        if self.switching.is_some()
            || self.jobs.is_running(Purpose::Membership)
            || self.now < self.next_replan
        {
            return;
        }
        if !matches!(self.view().plans.target, Target::Best) {
            edit!(self, plans).target = Target::Best;
        }
        self.hold_tuner();
        let mut nodes = self.usable(&last);
        nodes.retain(|node| self.view().plans.basis.contains(node));
        if !nodes.is_empty() {
            let (planner, before) = (self.planner(nodes), self.plan_before_stop.clone());
            self.jobs.start(Purpose::Membership, &self.log.draft.view, move || {
                Finished::Replanned(planner.replacement(before, why))
            });
        }
    }

    /// Call before a plan that stops the world is committed.
    pub(in crate::controller) fn note_plan_before_stop(&mut self) {
        let present = self.view().plans.log.last().filter(|it| self.failure_to_build(it.epoch).is_none());
        self.plan_before_stop = present.map(|entry| entry.plan.clone());
    }

    /// In words, and as the fault that a node has reported.
    fn failure_to_build(&self, epoch: u64) -> Option<(String, Fault)> {
        let roster = &self.view().roster;
        roster.alive().find_map(|node| {
            let (_, fault) = self.observed().report(node)?.unbuildable.as_ref().filter(|it| it.0 == epoch)?;
            let why = format!("{} could not prepare `{}`, as {}", roster.name(node), fault.stage, fault.what);
            Some((why, fault.clone()))
        })
    }

    /// For a background job that has panicked, and that served no request.
    pub(in crate::controller) fn give_up_job(&mut self, purpose: Purpose, why: &str) {
        self.decide(None, format!("no plan could be made, as {why}"));
        match purpose {
            Purpose::Membership => {
                if self.view().plans.proposed.is_some() {
                    self.drop_switch("no plan could be made without the slow nodes");
                }
                self.next_replan = self.now + RETRY_TIMEOUT;
            }
            Purpose::Tuning => {
                self.deliberation = None;
                self.start_tuner();
                self.hold_tuner();
            }
            Purpose::Request | Purpose::Retirement => {}
        }
    }
}
