//! Has a paused plan treat a node that crawls as it does a silent one.
//!
//! The node is first only spared its tasks, so stand-ins do them and the plan stays. If it still crawls after as long as
//! a node may be paused, the same structure is placed on the others, until it has recovered. It stays in service, and is
//! dealt frames by its speed, since nothing else would show that recovery.

use std::collections::BTreeMap;

use retune_compiler::NodeId;

use crate::Time;
use crate::controller::membership::detector::MAX_PAUSE;
use crate::model::view::View;
use crate::wire::request::Target;

#[derive(Default)]
pub struct Crawlers {
    /// When each was found to crawl.
    since: BTreeMap<NodeId, Time>,
    /// Whether the plan does without a node that has recovered. A new leader does not know.
    has_recovered: Option<bool>,
}

/// Whether it is spared the newest plan for its speed. One that has less memory is marked with a later version.
fn is_bypassed(view: &View, node: NodeId) -> bool {
    let member = view.roster.get(node);
    view.plans.log.last().zip(member).is_some_and(|(plan, member)| member.shrunk == plan.since)
}

impl Crawlers {
    pub fn insert(&mut self, now: Time, node: NodeId) {
        self.since.entry(node).or_insert(now);
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.since.contains_key(&node)
    }

    /// Whether it crawls, but not yet for so long that the plan is to do without it.
    pub fn is_recent(&self, now: Time, node: NodeId) -> bool {
        self.since.get(&node).is_some_and(|&since| now < since + MAX_PAUSE)
    }

    /// Forgets those that no longer crawl, or that a running tuner sees to. Returns those that get their tasks back.
    pub fn release(&mut self, view: &View, is_slow: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        let is_over = |&node: &NodeId, _: &mut Time| {
            !is_slow(node) || !view.roster.is_alive(node) || (view.plans.tune && !is_bypassed(view, node))
        };
        let (bypassed, left_out): (Vec<_>, Vec<_>) =
            self.since.extract_if(.., is_over).map(|(node, _)| node).partition(|&it| is_bypassed(view, it));
        if left_out.iter().any(|&node| view.roster.serves(node)) {
            self.has_recovered = Some(!view.plans.tune);
        }
        bypassed
    }

    /// Whether the plan is to be placed again, for a node that may have recovered.
    pub fn is_return_due(&self, view: &View) -> bool {
        let may_be_off_its_pin = || {
            let (plans, roster) = (&view.plans, &view.roster);
            plans.basis.iter().any(|&node| roster.get(node).is_some_and(|it| it.shrunk.0 > 0))
                && matches!((&plans.target, plans.log.last()), (Target::Plan(pin), Some(last)) if *pin != *last.plan)
        };
        !view.plans.tune && self.has_recovered.unwrap_or_else(may_be_off_its_pin)
    }

    /// Call when a plan has been committed or kept for the nodes as they are.
    pub fn note_plan(&mut self) {
        self.has_recovered = Some(false);
    }
}
