//! Turns a graph and choices into a plan, and a plan into tasks. It does no I/O and knows no particular program.

mod plan;
mod task;

pub use plan::*;
pub use task::*;
