//! Makes plans, and switches the running program from one to the next.
//!
//! An operator, the tuner, a guest or a change of nodes may call for a new plan. A background job makes it. It is then
//! proposed, prepared by the nodes, committed at a cut and tried by the readers, and at last the old plan is retired.
//! [`Switcher`] remembers how far that has got, starts the jobs, and decides what comes next. `steps/plans.rs` and
//! `steps/amending.rs` write its decisions into the view.

pub mod amending;
pub mod cut;
mod old_plans;
pub mod orders;
pub mod panics;
pub mod planner;
pub mod planning;
mod preparation;
mod retirement;
mod stalls;
pub mod switch;
pub mod trial;
pub mod tuning;

use std::sync::Arc;

use retune_compiler::Plan;
use retune_tuner::Tuner;

use self::preparation::Unprepared;
use self::retirement::Retirement;
use self::switch::{SwitchRequest, Switching};
use self::trial::Trials;
use self::tuning::Deliberation;
use crate::Time;

/// The switch that is under way, what is remembered of earlier ones, and the tuner.
#[derive(Default)]
pub struct Switcher {
    /// The plan that has been proposed, and is being prepared.
    switching: Option<Switching>,
    /// What was asked of that switch, unless it only follows the nodes or the tuner.
    order: Option<SwitchRequest>,
    /// When the last plan was committed, or else when this term began.
    switched: Time,
    trials: Trials,
    unprepared: Option<Unprepared>,
    retirement: Retirement,
    /// The plan that ran until the last one that stopped the world.
    plan_before_stop: Option<Arc<Plan>>,
    /// When a plan may next be made for a change of nodes.
    next_replan: Time,
    /// When a plan may next be made to leave removed stages out.
    next_retirement: Time,
    tuner: Option<Tuner>,
    deliberation: Option<Deliberation>,
    /// When the stream first moved with a reader, since the tuner started.
    read_since: Option<Time>,
}

impl Switcher {
    pub fn new(now: Time) -> Switcher {
        Switcher { switched: now, next_replan: now, next_retirement: now, ..Switcher::default() }
    }

    /// Forgets what belongs to the run that has been stopped. A deliberation stays until its background job returns.
    pub fn end_run(&mut self) {
        (self.switching, self.order, self.trials, self.unprepared) = Default::default();
        (self.retirement, self.tuner, self.read_since) = Default::default();
    }

    /// Whether a switch is under way that somebody has asked for.
    pub fn is_ordered(&self) -> bool {
        self.order.is_some()
    }
}
