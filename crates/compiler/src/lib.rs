//! Turns a graph and choices into a plan, and a plan into tasks. It does no I/O and knows no particular program.

mod check;
mod compiled;
mod link;
mod plan;
mod task;
mod waits;

pub use check::independent_axes;
pub use compiled::*;
pub use link::*;
pub use plan::*;
pub use task::*;
