//! Chooses the structure of the plan: what is fused, how it is split, and where state lives.
//!
//! It does no I/O, and times no node itself. Balancing input over the nodes is the dealer's job.
//!
//! - `model` gathers the rates that nodes report ([`Service`]), names the slow ones, and corrects the compiler's costs.
//! - `flow` says how fast the stream comes and goes, and whether the plan holds it back.
//! - `switching` searches for a better plan, proposes it once that is worth its cost, tries others while the stream falls
//!   behind, and gives up on nodes that crawl.

mod flow;
mod model;
mod numbers;
mod situation;
mod switching;
mod tuner;
mod usage;

pub use model::{Cause, Slowness};
pub use situation::*;
pub use tuner::Tuner;
pub use usage::*;
