//! From measurements to decisions. It does no I/O, knows no message, and never runs a plan in order to time it.
//!
//! - `watch` turns each node's counters ([`Usage`]) into levels of its processor, link and disk.
//! - `model` puts them together, and corrects the compiler's costs. `flow` says what load they bear.
//! - `sharing` is the cheap move: new *shares* of the input, which follow what a node can do now.
//! - `switching` is the dear one. A *switch* of plan costs kernels and an overlap, so it goes by what a node can be
//!   depended on for, and must repay its cost.
//!
//! The [`Tuner`] takes these in turn. Each move says what it should gain, and a *check* later says what it did.

mod flow;
mod gain;
mod model;
mod numbers;
mod sharing;
mod situation;
mod switching;
mod tuner;
mod usage;
mod watch;
mod words;

pub use situation::*;
pub use tuner::Tuner;
pub use usage::*;
