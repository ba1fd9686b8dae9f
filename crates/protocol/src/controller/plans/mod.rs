//! Makes plans, and switches the running program from one to the next.
//!
//! An operator, the tuner, a guest or a change of nodes may call for a new plan. A background job makes it. It is then
//! proposed, prepared by the nodes, and committed at a cut. After its probation the old plan is retired, or it is undone.
//! [`Switcher`] remembers how far that has got, starts the jobs, and decides what comes next. `steps/plans.rs` and
//! `steps/amending.rs` write its decisions into the view.

pub mod amending;
mod crawlers;
pub mod cut;
mod link_tests;
pub mod main_program;
mod old_plans;
pub mod orders;
pub mod panics;
pub mod planner;
pub mod planning;
mod preparation;
pub mod probation;
mod refusals;
pub mod replacing;
mod retirement;
pub mod source_notes;
pub mod switch;
pub mod tuning;

use std::cell::Cell;
use std::sync::Arc;

use retune_compiler::Plan;
use retune_tuner::Tuner;

use self::crawlers::Crawlers;
use self::link_tests::LinkTests;
use self::preparation::Unprepared;
use self::probation::{Probation, Undoing};
use self::retirement::Retirement;
use self::switch::{SwitchRequest, Switching};
use self::tuning::Deliberation;
use crate::Time;

/// The switch that is under way, what is remembered of earlier ones, and the tuner.
#[derive(Default)]
pub struct Switcher {
    /// The plan that has been proposed, and is being prepared.
    switching: Option<Switching>,
    /// What was asked of that switch, unless it only follows the nodes or the tuner.
    order: Option<SwitchRequest>,
    /// The plan that has been committed, until it is kept or undone.
    probation: Option<Probation>,
    undoing: Option<Undoing>,
    /// A plan that has been kept, and has since failed a reader.
    relapsing: Option<Probation>,
    /// When the last plan was committed, or else when this term began.
    switched: Time,
    unprepared: Option<Unprepared>,
    retirement: Retirement,
    /// The plan that ran until the last one that stopped the world.
    plan_before_stop: Option<Arc<Plan>>,
    /// When work on a plan last began, whatever came of it.
    last_planned: Cell<Time>,
    /// When a plan may next be made for a change of nodes.
    next_replan: Time,
    /// When a plan may next be made to leave removed stages out.
    next_retirement: Time,
    /// Whether the last search for a plan on the nodes that are left has found none.
    nothing_fits: bool,
    tuner: Option<Tuner>,
    stopwatch: Option<planner::Stopwatch>,
    deliberation: Option<Deliberation>,
    link_tests: LinkTests,
    crawlers: Crawlers,
    /// See [`Controller::keeping_slow_nodes`](super::Controller::keeping_slow_nodes).
    keeps_slow_nodes: bool,
}

impl Switcher {
    pub fn new(now: Time) -> Switcher {
        Switcher { switched: now, next_replan: now, next_retirement: now, ..Switcher::default() }
    }

    /// Forgets what belongs to the run that has been stopped. A deliberation stays until its background job returns.
    pub fn end_run(&mut self) {
        (self.switching, self.order, self.probation, self.undoing, self.unprepared) = Default::default();
        (self.retirement, self.tuner, self.crawlers, self.relapsing) = Default::default();
    }

    /// Whether a plan is being prepared, is on probation, or is being undone. There is one switch at a time.
    fn is_under_way(&self) -> bool {
        self.switching.is_some() || self.probation.is_some() || self.undoing.is_some()
    }

    /// Whether a switch is under way that somebody has asked for.
    pub fn is_ordered(&self) -> bool {
        self.order.is_some()
    }
}

#[cfg(test)]
mod tests {
    use retune_compiler::NodeId;

    use super::switch::Advance;
    use super::*;
    use crate::controller::background_jobs::{BackgroundJobs, Purpose};
    use crate::controller::log::edit;
    use crate::controller::observed::Scene;
    use crate::fixture;
    use crate::machine::ms;
    use crate::wire::report::NodeReport;

    /// Proposes the fixture's plan again, for its three nodes. Returns the report of a node that has prepared it too.
    fn proposed() -> (Scene, Switcher, NodeReport) {
        let (mut scene, mut switcher) = (Scene::new(fixture::view()), Switcher::new(Time::ZERO));
        let plans = edit!(scene, plans);
        let entry = plans.proposed.insert(plans.log[0].clone());
        entry.epoch = entry.epoch.next();
        let epoch = entry.epoch;
        switcher.begin_preparation(scene.seen(), epoch, (0..3).map(NodeId).collect(), String::new());
        (scene, switcher, NodeReport { prepared: epoch, ..NodeReport::default() })
    }

    #[test]
    fn a_plan_is_committed_once_its_last_node_has_prepared() {
        let ((mut scene, mut switcher, ready), mut jobs) = (proposed(), BackgroundJobs::default());
        (0..3).for_each(|node| scene.hear(node, NodeReport::default()));
        let commits = [0, 1, 2].map(|node| {
            scene.hear(node, ready.clone());
            matches!(switcher.advance(scene.seen(), &mut jobs), Advance::Commit)
        });
        assert_eq!(commits, [false, false, true]);
    }

    #[test]
    fn a_plan_is_placed_again_without_a_node_that_has_had_its_time() {
        let ((mut scene, mut switcher, ready), mut jobs) = (proposed(), BackgroundJobs::default());
        let is_placing = [0, 2000, 4000].map(|now| {
            scene.now = ms(now);
            (0..2).for_each(|node| scene.hear(node, ready.clone()));
            scene.hear(2, NodeReport::default());
            assert!(matches!(switcher.advance(scene.seen(), &mut jobs), Advance::Wait));
            jobs.is_running(Purpose::Membership)
        });
        assert_eq!(is_placing, [false, false, true]);
    }

    #[test]
    fn no_other_plan_is_made_until_the_proposal_has_gone() {
        for end in [Switcher::withdraw, Switcher::end_run] {
            let ((scene, mut switcher, _), jobs) = (proposed(), BackgroundJobs::default());
            assert!(!switcher.may_replan(scene.now, &jobs));
            end(&mut switcher);
            assert!(switcher.may_replan(scene.now, &jobs));
        }
    }
}
