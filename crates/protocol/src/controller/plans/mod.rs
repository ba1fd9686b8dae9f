//! Makes plans, and switches the running program from one to the next.

pub(super) mod amending;
pub(super) mod panics;
pub(super) mod planner;
pub(super) mod planning;
pub(super) mod preparation;
pub(super) mod retirement;
pub(super) mod stalls;
pub(super) mod switch;
pub(super) mod trial;
pub(super) mod tuning;
