//! Watches a plan that the tuner has just switched to, and says whether the earlier one would do better.

use std::time::Duration;

use retune_compiler::{Choices, Compiled, Machines, Proposal, predict};

use super::Standing;
use super::search::MODEL_ERROR;
use crate::flow::WINDOW;
use crate::model::{Costs, NOISE};

/// A plan that was never driven to its limit is taken to be good for this part of what the model gave it.
const SURELY_DELIVERED: f64 = 0.8;

/// A switch that may still be undone.
#[derive(Clone)]
pub(super) struct Probation {
    earlier: Compiled,
    /// As measured under the earlier plan.
    costs: Costs,
    before: Standing,
    /// The positions a second that the new plan was to carry.
    expected: f64,
    failing_since: Option<Duration>,
}

impl Probation {
    pub fn new(earlier: &Compiled, costs: &Costs, before: Standing, expected: f64) -> Probation {
        Probation { earlier: copy(earlier), costs: costs.clone(), before, expected, failing_since: None }
    }

    /// Whether the nodes have changed so much that `plan` cannot be blamed for falling short.
    pub fn is_void(&self, plan: &Compiled, present: &Machines) -> bool {
        predict(plan, &self.costs.apply(present.clone())).positions_per_second * NOISE < self.expected
    }

    /// The positions a second that the earlier plan carried, or less if it would suffer from the nodes as they are now.
    fn earlier_rate(&self, present: &Machines) -> f64 {
        let least = if self.before.is_behind { 0.0 } else { SURELY_DELIVERED };
        let realised = (self.before.delivery / self.before.modelled).clamp(least, 1.0);
        let now = predict(&self.earlier, &self.costs.apply(present.clone())).positions_per_second;
        realised * now.min(self.before.modelled)
    }

    /// Returns what the earlier plan would carry, once the new one has done worse for longer than a pause lasts.
    pub fn judge(&mut self, now: Duration, after: &Standing, present: &Machines) -> Option<f64> {
        let earlier = self.earlier_rate(present);
        let was_enough = !self.before.is_behind && earlier >= after.ingest;
        let cannot_carry = after.is_behind && after.delivery < after.ingest && was_enough;
        let is_failing = cannot_carry || after.limit() * MODEL_ERROR < earlier;
        self.failing_since = self.failing_since.or(Some(now)).filter(|_| is_failing);
        self.failing_since.is_some_and(|since| now >= since + WINDOW).then_some(earlier)
    }

    pub fn is_failing(&self) -> bool {
        self.failing_since.is_some()
    }

    /// The earlier plan: as it was if its nodes are still there, or else placed again.
    pub fn way_back(&self, machines: &Machines) -> Option<Proposal> {
        let same = Proposal::of(copy(&self.earlier), machines).ok().filter(|it| it.runs_on(machines));
        same.or_else(|| Proposal::new(&self.earlier.graph, &Choices::of(&self.earlier), machines).ok())
    }
}

fn copy(plan: &Compiled) -> Compiled {
    Compiled::new(plan.graph.clone(), plan.plan.clone()).expect("it was checked before it ran")
}
