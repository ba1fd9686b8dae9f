//! Makes plans, and switches the running program from one to the next.

pub mod amending;
pub mod cut;
pub mod panics;
pub mod planner;
pub mod planning;
pub mod preparation;
pub mod retirement;
pub mod stalls;
pub mod switch;
pub mod trial;
pub mod tuning;
