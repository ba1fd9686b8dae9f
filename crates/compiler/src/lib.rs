//! Turns a graph and choices into a plan, and a plan into tasks. It does no I/O and knows no particular program.
//!
//! [`best`] makes a plan: a [`Style`] gives [`Choices`], [`compile`] places them on [`Machines`], and
//! [`predict`] says how fast the result will run. [`Compiled`] checks a plan and names its [`Task`]s.

mod check;
mod circuit;
mod compiled;
mod cost;
mod epoch;
mod file;
mod making;
mod plan;
mod print;
mod segment;
mod task;
mod waits;

pub use check::independent_axes;
pub use circuit::{Circuit, seat};
pub use compiled::*;
pub use cost::*;
pub use epoch::Epoch;
pub use making::*;
pub use plan::*;
pub use print::{bytes_text, rate_text};
pub use segment::*;
pub use task::*;
