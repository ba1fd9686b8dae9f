//! A plan that causes a panic, while it is made or while a node prepares for it, is refused. The old plan runs on, and
//! nothing of the new one stays in the view for a restart to meet.

use std::time::Duration;

use super::Controller;
use super::errands::{Prepared, Purpose};
use super::log::edit;
use crate::machine::ms;
use crate::request::Request;
use crate::view::Amendment;

/// A plan that nobody asked for is not made again for this long, since it is likely to fail in the same way.
const RETRY_TIMEOUT: Duration = ms(5000);

impl Controller {
    /// Drops the switch that is under way if a node could not build its kernels, and tells whoever asked for it.
    pub(super) fn refuse_unbuildable_plan(&mut self) {
        let view = self.view();
        let Some(proposed) = &view.plans.proposed else { return };
        let failure = view.roster.alive().find_map(|node| {
            let (epoch, fault) = self.report(node)?.unbuildable.as_ref()?;
            (*epoch == proposed.epoch).then(|| (view.roster.name(node), fault.clone()))
        });
        let Some((node, fault)) = failure else { return };
        let why = format!("{node} could not prepare `{}`, as {}", fault.stage, fault.what);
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

    /// For an errand that has panicked, and that served no request.
    pub(super) fn give_up_errand(&mut self, purpose: Purpose, why: &str) {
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
