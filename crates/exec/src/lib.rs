//! Runs one task of a plan. It does no I/O.

mod lane;
mod plain;
mod schedule;
mod source;
mod step;
mod versions;
mod workshop;

pub use schedule::Scratch;
pub use versions::Tables;
pub use workshop::{Stopped, Workshop};
